"""Simulated meters: they integrate power with their own errors, and sign hash-chained readings."""

import math
from collections.abc import Iterable, Sequence
from enum import IntEnum
from typing import NamedTuple

import msgspec
import numpy as np

from gridquorum.meter.offsets import OffsetTracker
from gridquorum.meter.policy import POWER_SPAN_MS, Sample, SigningPolicy
from gridquorum.protocol.encoding import ZERO_DIGEST, Digest
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import NO_OFFSETS, NO_POWER_BOUNDS, create_reading
from gridquorum.protocol.registers import NARROW_REGISTER_MODULUS, REGISTER_MODULUS
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MARKET_COUNT, FloatArray
from gridquorum.simulation.physics.meter_adversaries import MeterAdversary
from gridquorum.simulation.physics.register_sampler import RegisterSampler
from gridquorum.simulation.scenario import Scenario
from gridquorum.site.inputs.device_file import is_grid_connection

# A gateway samples every second. A simulated meter's power is piecewise constant, so the policy gets only
# the samples that can matter: those that it has made due, and these around each change of power.
STEP_SAMPLE_DELAYS_MS = (0, 1000, 2000, 3000, 4000, 8000, 16_000, 32_000)
# A meter with coarse or old registers proves a step only gradually, for about this long.
INEXACT_STEP_REPORT_MS = 120_000


class NoiseSource(IntEnum):
    METER_CONSTANTS = 0
    METER_NOISE = 1
    FORECAST_ERROR = 2
    SAMPLE_AGE = 3


def create_generator(seed: int, source: NoiseSource, interval: int = 0) -> np.random.Generator:
    """Return a stream that does not depend on how the caller steps through time."""
    return np.random.default_rng((seed % (1 << 64), int(source), interval))


def list_step_report_delays_ms(scenario: Scenario) -> range:
    """Return the times after a step at which readings may show it. Exact meters report it in two spans."""
    is_exact = scenario.meter_resolution_wh == 1 and not scenario.meter_sample_age_ms
    last_ms = 2 * POWER_SPAN_MS if is_exact else INEXACT_STEP_REPORT_MS
    return range(POWER_SPAN_MS, last_ms + 1, POWER_SPAN_MS)


class DueReading(NamedTuple):
    time_ms: int
    # Sites' meters have their site's index; the feeders' check meters follow in the genesis' order.
    meter: int
    entry: Entry


class MeterStates(msgspec.Struct, frozen=True):
    """By meter."""

    sequences: list[int]
    registers_wh: list[list[float]]


class SimulatedMeter:
    """One meter's key and hash chain."""

    def __init__(self, key: SigningKey, district: Digest) -> None:
        self.adversaries: list[MeterAdversary] = []
        self._key = key
        self._district = district
        self.sequence = 0
        self._previous_digest = ZERO_DIGEST

    def sign_reading(
        self,
        time_ms: int,
        registers_wh: Sequence[int],
        offsets_wh: Sequence[int] = NO_OFFSETS,
        power_bounds_w: Sequence[int] = NO_POWER_BOUNDS,
    ) -> Entry:
        key = self._key
        for adversary in self.adversaries:
            key = adversary.choose_key(key)
        reading = create_reading(
            self.sequence, time_ms, registers_wh, self._previous_digest, offsets_wh, power_bounds_w
        )
        entry = sign_entry(reading, key, self._district)
        self.sequence += 1
        self._previous_digest = entry.digest
        return entry


class MeterFleet:
    """The registers and reporting times of all meters."""

    def __init__(
        self, scenario: Scenario, meters: Sequence[SimulatedMeter], cards: Sequence[MeterCard], period_ms: int
    ) -> None:
        if INTERVAL_MS % period_ms:
            raise ValueError(f"`period_ms` = {period_ms} does not divide an interval")
        self.meters = meters
        self._scenario = scenario
        # With one reading per interval, a meter is sampled only at boundaries and around changes.
        self._is_sparse = period_ms == INTERVAL_MS
        count = len(meters)
        generator = create_generator(scenario.seed, NoiseSource.METER_CONSTANTS)
        self._gains = 1 + scenario.meter_error_fraction * generator.uniform(-1, 1, (count, 1))
        # Meters that have been in service, so that some registers pass 2^32 during a run.
        self._registers_wh = generator.uniform(0, NARROW_REGISTER_MODULUS, (count, 2 * MARKET_COUNT))
        guards_limit = [*map(is_grid_connection, scenario.sites), *[True] * (count - len(scenario.sites))]
        self._policies = [
            SigningPolicy(
                meter * (period_ms % INTERVAL_MS) // count,
                period_ms,
                card.resolutions_wh,
                card.max_sample_ages_ms,
                guards_limit[meter] or scenario.shared_limit is not None,
            )
            for meter, card in enumerate(cards)
        ]
        # These meters get every sample.
        self._samplers = {
            meter: RegisterSampler(card, create_generator(scenario.seed, NoiseSource.SAMPLE_AGE, meter))
            for meter, card in enumerate(cards)
            if not self._policies[meter].is_exact
        }
        self._trackers = list(map(OffsetTracker.from_card, cards))
        self._due_times_ms = np.zeros(count, np.int64)
        # By meter: the pending sample times after its latest change of power, in descending order.
        self._step_times_ms: dict[int, list[int]] = {}
        self._last_power_w = np.zeros((count, MARKET_COUNT))

    def get_states(self) -> MeterStates:
        return MeterStates([meter.sequence for meter in self.meters], self._registers_wh.tolist())

    def restore_states(self, states: MeterStates, skipped_count: int) -> None:
        self._registers_wh = np.array(states.registers_wh)
        for meter, sequence in zip(self.meters, states.sequences, strict=True):
            meter.sequence = sequence + skipped_count

    def read_all(self, time_ms: int) -> list[DueReading]:
        return self._sample_meters(
            range(len(self.meters)), np.zeros_like(self._registers_wh), time_ms, time_ms
        )

    def measure(self, power_w: FloatArray, start_ms: int, end_ms: int) -> list[DueReading]:
        """Integrate constant power within one interval. Return the readings signed until `end_ms`."""
        # The policy follows each boundary with a reading anyway.
        if start_ms % INTERVAL_MS:
            for meter in np.flatnonzero((power_w != self._last_power_w).any(axis=1)).tolist():
                self._step_times_ms[meter] = [start_ms + delay for delay in reversed(STEP_SAMPLE_DELAYS_MS)]
        self._last_power_w = power_w
        rates = self._compute_register_rates(power_w, start_ms // INTERVAL_MS)
        meters = {*np.flatnonzero(self._due_times_ms <= end_ms).tolist(), *self._step_times_ms}
        readings = self._sample_meters(meters, rates, start_ms, end_ms)
        self._registers_wh += rates * (end_ms - start_ms)
        return readings

    def _compute_register_rates(self, power_w: FloatArray, interval: int) -> FloatArray:
        """Return each register's advance in Wh per ms."""
        noise = create_generator(self._scenario.seed, NoiseSource.METER_NOISE, interval)
        gains = self._gains * np.maximum(
            noise.normal(1, self._scenario.meter_noise_fraction, power_w.shape), 0
        )
        for index, meter in enumerate(self.meters):
            for adversary in meter.adversaries:
                gains[index] *= adversary.get_gain()
        directed_w = np.stack((np.maximum(power_w, 0), np.maximum(-power_w, 0)), axis=2)
        rates: FloatArray = (directed_w * gains[:, :, None]).reshape(len(power_w), -1) / HOUR_MS
        return rates

    def _sample_meters(
        self, meters: Iterable[int], rates: FloatArray, start_ms: int, end_ms: int
    ) -> list[DueReading]:
        readings = []
        for meter in meters:
            policy, step_times_ms = self._policies[meter], self._step_times_ms.pop(meter, [])
            if sampler := self._samplers.get(meter):
                step_times_ms = []
            lines = list(zip(self._registers_wh[meter].tolist(), rates[meter].tolist(), strict=True))
            due_ms = max(int(self._due_times_ms[meter]), start_ms)
            while (time_ms := min([due_ms, *step_times_ms[-1:]])) <= end_ms:
                if step_times_ms[-1:] == [time_ms]:
                    step_times_ms.pop()
                energies_wh = [wh + rate * (time_ms - start_ms) for wh, rate in lines]
                energies_wh = sampler.read_registers(time_ms, energies_wh) if sampler else energies_wh
                values_wh = [math.floor(wh) % REGISTER_MODULUS for wh in energies_wh]
                offsets_wh = self._trackers[meter].add_sample(time_ms, values_wh)
                for sample in policy.add_sample(Sample(time_ms, tuple(values_wh), offsets_wh)):
                    readings.append(
                        DueReading(sample.time_ms, meter, self.meters[meter].sign_reading(*sample))
                    )
                is_idle = self._is_sparse and not time_ms % INTERVAL_MS
                due_ms = time_ms + INTERVAL_MS if is_idle else max(policy.due_ms, time_ms + 1)
                due_ms = sampler.get_next_time_ms(time_ms) if sampler else due_ms
            self._due_times_ms[meter] = due_ms
            if step_times_ms:
                self._step_times_ms[meter] = step_times_ms
        return sorted(readings, key=lambda reading: reading[:2])
