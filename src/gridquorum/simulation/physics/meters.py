"""Simulated meters: they integrate power with their own errors, and sign hash-chained readings."""

from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

import msgspec
import numpy as np

from gridquorum.protocol.encoding import ZERO_DIGEST, Digest
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import REGISTER_MODULUS, Reading
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MARKET_COUNT, FloatArray
from gridquorum.simulation.physics.meter_adversaries import MeterAdversary
from gridquorum.simulation.scenario import Scenario

READING_PERIOD_MS = 60_000
# A meter reports this long after its power changes by LARGE_STEP_W inside an interval. The first reading
# separates the old power from the new.
STEP_REPORT_DELAYS_MS = (0, 10_000, 50_000)
LARGE_STEP_W = 20_000


class NoiseSource(IntEnum):
    METER_CONSTANTS = 0
    METER_NOISE = 1
    FORECAST_ERROR = 2


def create_generator(seed: int, source: NoiseSource, interval: int = 0) -> np.random.Generator:
    """Return a stream that does not depend on how the caller steps through time."""
    return np.random.default_rng((seed % (1 << 64), int(source), interval))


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

    def sign_reading(self, time_ms: int, registers_wh: Sequence[int]) -> Entry:
        key = self._key
        for adversary in self.adversaries:
            key = adversary.choose_key(key)
        drawn_wh, supplied_wh, heat_drawn_wh, heat_supplied_wh = registers_wh
        registers = (drawn_wh, supplied_wh, heat_drawn_wh, heat_supplied_wh)
        entry = sign_entry(
            Reading(self.sequence, time_ms, registers, self._previous_digest), key, self._district
        )
        self.sequence += 1
        self._previous_digest = entry.digest
        return entry


class MeterFleet:
    """The registers and reporting times of all meters."""

    def __init__(self, scenario: Scenario, meters: Sequence[SimulatedMeter], period_ms: int) -> None:
        if INTERVAL_MS % period_ms:
            raise ValueError(f"`period_ms` = {period_ms} does not divide an interval")
        self.meters = meters
        self._scenario = scenario
        self._period_ms = period_ms
        count = len(meters)
        generator = create_generator(scenario.seed, NoiseSource.METER_CONSTANTS)
        self._gains = 1 + scenario.meter_error_fraction * generator.uniform(-1, 1, (count, 1))
        # Meters that have been in service, so that some registers wrap during a run.
        self._registers_wh = generator.uniform(0, REGISTER_MODULUS, (count, 2 * MARKET_COUNT))
        # With one reading per interval, the boundary reading is that reading.
        self._offsets_ms = np.arange(count) * (period_ms % INTERVAL_MS) // count
        self._step_reports: set[tuple[int, int]] = set()
        self._last_power_w = np.zeros((count, MARKET_COUNT))

    def get_states(self) -> MeterStates:
        return MeterStates([meter.sequence for meter in self.meters], self._registers_wh.tolist())

    def restore_states(self, states: MeterStates, skipped_count: int) -> None:
        self._registers_wh = np.array(states.registers_wh)
        for meter, sequence in zip(self.meters, states.sequences, strict=True):
            meter.sequence = sequence + skipped_count

    def read_all(self, time_ms: int) -> list[DueReading]:
        due = [(time_ms, meter) for meter in range(len(self.meters))]
        return self._sign_readings(due, time_ms, np.zeros_like(self._registers_wh))

    def measure(self, power_w: FloatArray, start_ms: int, end_ms: int) -> list[DueReading]:
        """Integrate constant power within one interval. Return the readings due in (`start_ms`, `end_ms`]."""
        if start_ms % INTERVAL_MS:
            stepped = np.abs(power_w - self._last_power_w).max(axis=1) >= LARGE_STEP_W
            for meter in np.flatnonzero(stepped).tolist():
                self._step_reports.update((start_ms + delay_ms, meter) for delay_ms in STEP_REPORT_DELAYS_MS)
        self._last_power_w = power_w
        rates = self._compute_register_rates(power_w, start_ms // INTERVAL_MS)
        readings = self._sign_readings(self._pop_due(start_ms, end_ms), start_ms, rates)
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

    def _pop_due(self, start_ms: int, end_ms: int) -> list[tuple[int, int]]:
        due = {report for report in self._step_reports if report[0] <= end_ms}
        self._step_reports -= due
        for period_start_ms in range(start_ms - start_ms % self._period_ms, end_ms + 1, self._period_ms):
            times_ms = period_start_ms + self._offsets_ms
            meters = np.flatnonzero((times_ms > start_ms) & (times_ms <= end_ms))
            due.update(zip(times_ms[meters].tolist(), meters.tolist(), strict=True))
        if end_ms % INTERVAL_MS == 0:
            due.update((end_ms, meter) for meter in range(len(self.meters)))
        return sorted(due)

    def _sign_readings(
        self, due: list[tuple[int, int]], start_ms: int, rates: FloatArray
    ) -> list[DueReading]:
        times_ms, meters = np.array(due, np.int64).reshape(-1, 2).T
        registers_wh = self._registers_wh[meters] + rates[meters] * (times_ms - start_ms)[:, None]
        rows = (np.floor(registers_wh).astype(np.int64) % REGISTER_MODULUS).tolist()
        return [
            DueReading(time_ms, meter, self.meters[meter].sign_reading(time_ms, row))
            for (time_ms, meter), row in zip(due, rows, strict=True)
        ]
