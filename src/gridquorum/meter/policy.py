"""Selects the register samples that a meter signs. Real and simulated meters run this same policy.

The ledger takes a site's power from its last two readings. A meter therefore signs:

- once per period, and at each interval boundary;
- the last sample before a step in its power;
- POWER_SPAN_MS after a boundary or a step, so that the last two readings show only the new power;
- if its registers are coarse or its samples stale: when the bounds of its power (see `power_bounds.py`)
  exclude those that it last signed, or are half as wide.

The step threshold is relative. The steps that no meter reports then sum to at most that share of the
district's throughput, over however many sites they are spread.
"""

from bisect import bisect_right
from collections.abc import Sequence
from operator import sub
from typing import Final, NamedTuple

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.meter.power_bounds import PowerBounds, PowerTracker
from gridquorum.protocol.payloads import NO_OFFSETS, NO_POWER_BOUNDS
from gridquorum.protocol.registers import (
    NARROW_REGISTER_MODULUS,
    NOT_AVAILABLE_WH,
    compute_steps_wh,
)
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MARKET_COUNT

READING_PERIOD_MS: Final = 60_000
POWER_SPAN_MS: Final = 4_000
STEP_FRACTION: Final = 0.0075
# A correction aims this far below a limit, so the limit's meter must report any larger change.
LIMIT_STEP_FRACTION: Final = 0.0025
# A small step needs a long window to exceed the registers' resolution. 1 ms selects the previous sample.
STEP_WINDOWS_MS: Final = (1, POWER_SPAN_MS, 8_000, 16_000, 32_000)
# Smaller steps spend an allowance, so that a fluctuating load settles at one reading per refill period.
LARGE_STEP_W: Final = 50_000
SMALL_STEP_BURST_COUNT: Final = 48
SMALL_STEP_REFILL_MS: Final = 20_000
# Bounds the retained samples at 600 per minute.
MIN_SAMPLE_SPACING_MS: Final = 100
# Narrower bounds are not worth a further reading.
MIN_REFINED_WIDTH_W: Final = 10_000


class Sample(NamedTuple):
    time_ms: int
    # In the order of a reading's registers.
    registers_wh: tuple[int, ...]
    offsets_wh: tuple[int, ...] = NO_OFFSETS
    # As in a reading. The policy sets them in the samples that it selects.
    power_bounds_w: tuple[int, ...] = NO_POWER_BOUNDS


class SigningPolicy:
    """`offset_ms` shifts the periodic readings, so that a district's meters do not all report at once.

    A meter that `guards_limit` needs no allowance, since every correction waits for its readings.
    """

    def __init__(
        self,
        offset_ms: int = 0,
        period_ms: int = READING_PERIOD_MS,
        resolutions_wh: Sequence[int] = (1,) * 2 * MARKET_COUNT,
        max_ages_ms: Sequence[int] = (0,) * 2 * MARKET_COUNT,
        guards_limit: bool = False,
    ) -> None:
        self._offset_ms, self._period_ms, self._guards_limit = offset_ms, period_ms, guards_limit
        by_market = (map(max, values[::2], values[1::2]) for values in (resolutions_wh, max_ages_ms))
        # By market. The first and the last sample of a span bound an exact meter's power as well as all do.
        self._trackers = {
            market: PowerTracker(*errors)
            for market, errors in enumerate(zip(*by_market, strict=True))
            if errors != (1, 0)
        }
        self._step_fraction = LIMIT_STEP_FRACTION if guards_limit else STEP_FRACTION
        self._large_step_w = 0 if guards_limit else LARGE_STEP_W
        self._allowance = TokenBucket(1 / SMALL_STEP_REFILL_MS, SMALL_STEP_BURST_COUNT)
        # The last signed sample and those after it.
        self._samples: list[Sample] = []
        # The signed sample before that one.
        self._anchor: Sample | None = None
        # The first sample at or after this time is signed.
        self.due_ms = 0

    @property
    def is_exact(self) -> bool:
        """Whether only the samples around a step, and those that are due, can affect the selection."""
        return not self._trackers

    def add_sample(self, sample: Sample) -> list[Sample]:
        """Return the samples to sign, in order. One that is not later than its predecessor is ignored."""
        if not self._samples:
            return [self._select(sample, is_step=True)]
        previous, selected = self._samples[-1], []
        if sample.time_ms <= previous.time_ms:
            return []
        boundary_ms = sample.time_ms - sample.time_ms % INTERVAL_MS
        if previous.time_ms < boundary_ms < sample.time_ms and self._can_interpolate(previous, sample):
            previous = self._select(_interpolate_sample(previous, sample, boundary_ms))
            selected.append(previous)
        if sample.time_ms >= self.due_ms:
            return [*selected, self._select(sample)]
        if sample.time_ms - previous.time_ms < MIN_SAMPLE_SPACING_MS:
            return selected
        bounds = self._measure_bounds(sample)
        if self._has_better_bounds(sample, bounds) and self._may_sign(sample):
            return [*selected, self._select(sample)]
        measured_w = self._measure_step_w(sample)
        step_w = max(measured_w, 0, *map(self._measure_contradiction_w, bounds.values()))
        if step_w > self._large_step_w or (step_w and self._may_sign(sample, 2)):
            if previous.time_ms > self._samples[0].time_ms:
                # If only the bounds show the step, the next reading waits until they show the new power.
                selected.append(self._select(previous, is_step=measured_w > 0))
            if sample.time_ms - previous.time_ms >= POWER_SPAN_MS:
                return [*selected, self._select(sample)]
        elif step_w and self._may_sign(sample):
            return [*selected, self._select(sample)]
        self._retain_sample(sample)
        return selected

    def _may_sign(self, sample: Sample, reading_count: int = 1) -> bool:
        return self._guards_limit or self._allowance.try_spend(reading_count, sample.time_ms)

    def _retain_sample(self, sample: Sample) -> None:
        for market, tracker in self._trackers.items():
            tracker.add_sample(sample.time_ms, *self._compute_advances_wh(sample, market))
        self._samples.append(sample)

    def _compute_advances_wh(self, sample: Sample, market: int) -> list[int]:
        return _compute_valid_steps_wh(self._samples[0], sample)[2 * market : 2 * market + 2]

    def _measure_bounds(self, sample: Sample) -> dict[int, PowerBounds]:
        return {
            market: tracker.measure_bounds(sample.time_ms, *self._compute_advances_wh(sample, market))
            for market, tracker in self._trackers.items()
        }

    def _measure_contradiction_w(self, bounds: PowerBounds) -> int:
        """Return how far the lower bound exceeds the upper, if that is a step, and otherwise 0."""
        return -bounds.width_w * (-bounds.width_w > self._step_fraction * bounds.magnitude_w)

    def _has_better_bounds(self, sample: Sample, bounds: dict[int, PowerBounds]) -> bool:
        if sample.time_ms - self._samples[0].time_ms < POWER_SPAN_MS:
            return False
        for market, new in bounds.items():
            old = self._trackers[market].signed_bounds
            is_narrower = 2 * new.width_w <= old.width_w and self._is_imprecise(market, old, new)
            if new.width_w >= 0 and (is_narrower or self._measure_contradiction_w(new.intersect(old))):
                return True
        return False

    def _is_imprecise(self, market: int, bounds: PowerBounds, latest: PowerBounds) -> bool:
        """A correction acts on a limit's bounds. A site's matter only if its samples are really noisy.

        A span that contains a step has no `bounds`, so `latest` then gives the power.
        """
        if bounds.width_w <= max(2 * self._step_fraction * bounds.magnitude_w, MIN_REFINED_WIDTH_W):
            return False
        bounds = latest if bounds == PowerBounds() else bounds
        rate = max(-bounds.lower_w, bounds.upper_w) / HOUR_MS
        return self._guards_limit or self._trackers[market].estimate_noise_wh(rate) is None

    def _can_interpolate(self, earlier: Sample, later: Sample) -> bool:
        """Across a longer gap the ledger interpolates, and marks the bill as estimated."""
        is_adjacent = later.time_ms - earlier.time_ms <= 2 * READING_PERIOD_MS
        # A value between a false 0 and a true one would not be known as that fault.
        has_zero = list(map(bool, earlier.registers_wh)) != list(map(bool, later.registers_wh))
        has_code = NOT_AVAILABLE_WH in (*earlier.registers_wh, *later.registers_wh)
        return is_adjacent and not (has_zero or has_code) and min(_compute_steps_wh(earlier, later)) >= 0

    def _select(self, sample: Sample, is_step: bool = False) -> Sample:
        if self._trackers and self._samples and sample.time_ms > self._samples[-1].time_ms:
            self._retain_sample(sample)
        self._anchor = self._samples[0] if self._samples else None
        self._samples, bounds_w, is_imprecise = [sample], list(NO_POWER_BOUNDS), False
        for market, tracker in self._trackers.items():
            tracker.begin_span(sample.time_ms)
            if tracker.signed_bounds != PowerBounds():
                bounds_w[2 * market : 2 * market + 2] = tracker.signed_bounds
                is_imprecise |= self._is_imprecise(market, tracker.signed_bounds, tracker.signed_bounds)
        due_ms = sample.time_ms + POWER_SPAN_MS
        # Every schedule steps at a boundary, so a site that keeps its power there has a step in its drift.
        if not is_step and sample.time_ms % INTERVAL_MS:
            # A short span would replace the bounds by wider ones.
            due_ms += is_imprecise * self._period_ms // 2
            due_ms += (self._offset_ms - due_ms) % self._period_ms
        self.due_ms = min(due_ms, (sample.time_ms // INTERVAL_MS + 1) * INTERVAL_MS)
        return sample._replace(power_bounds_w=tuple(bounds_w))

    def _measure_step_w(self, sample: Sample) -> float:
        """Return the first window's change of net power that exceeds the threshold, or 0."""
        anchor, samples = self._anchor, self._samples
        # A reading that follows a step or a boundary is due anyway.
        if anchor is None or self.due_ms - samples[0].time_ms <= POWER_SPAN_MS:
            return 0
        for window_ms in STEP_WINDOWS_MS:
            index = bisect_right(samples, sample.time_ms - window_ms, key=lambda item: item.time_ms)
            start = samples[max(index - 1, 0)]
            span_ms, reference_ms = sample.time_ms - start.time_ms, start.time_ms - anchor.time_ms
            # A short window has the tolerance of a POWER_SPAN_MS one, which absorbs timestamp jitter.
            tolerance_ms = max(span_ms, POWER_SPAN_MS)
            for market, (earlier_wh, later_wh) in enumerate(
                zip(_compute_net_wh(anchor, start), _compute_net_wh(start, sample), strict=True)
            ):
                rate, tracker = earlier_wh / reference_ms, self._trackers.get(market)
                # Otherwise the bounds show a step sooner.
                if (noise_wh := tracker.estimate_noise_wh(rate) if tracker else 1) is None:
                    continue
                error_wh = abs(later_wh - rate * span_ms)
                rounding_wh = noise_wh * (1 + span_ms / reference_ms)
                if error_wh > self._step_fraction * abs(rate) * tolerance_ms + rounding_wh:
                    return error_wh * HOUR_MS / tolerance_ms
        return 0


def _compute_steps_wh(earlier: Sample, later: Sample) -> list[int]:
    return compute_steps_wh(earlier.registers_wh, later.registers_wh)


def _compute_valid_steps_wh(earlier: Sample, later: Sample) -> list[int]:
    """Leave out the steps that no load can have caused (see `offsets.py`)."""
    steps_wh = _compute_steps_wh(earlier, later)
    if earlier.offsets_wh == later.offsets_wh:
        return steps_wh
    return list(map(sub, steps_wh, map(sub, later.offsets_wh, earlier.offsets_wh)))


def _compute_net_wh(earlier: Sample, later: Sample) -> tuple[int, int]:
    drawn_wh, supplied_wh, heat_drawn_wh, heat_supplied_wh = _compute_valid_steps_wh(earlier, later)
    return drawn_wh - supplied_wh, heat_drawn_wh - heat_supplied_wh


def _interpolate_sample(earlier: Sample, later: Sample, time_ms: int) -> Sample:
    elapsed_ms, span_ms = time_ms - earlier.time_ms, later.time_ms - earlier.time_ms
    registers_wh = []
    steps_wh = _compute_steps_wh(earlier, later)
    for old_wh, step_wh in zip(earlier.registers_wh, steps_wh, strict=True):
        value_wh = old_wh + step_wh * elapsed_ms // span_ms
        registers_wh.append(
            value_wh % NARROW_REGISTER_MODULUS if old_wh < NARROW_REGISTER_MODULUS else value_wh
        )
    # Each offset makes the same part of its step as its register, so that their difference never falls.
    offsets_wh = (
        old_wh + (new_wh - old_wh) * part_wh // step_wh if step_wh else old_wh
        for old_wh, new_wh, part_wh, step_wh in zip(
            earlier.offsets_wh,
            later.offsets_wh,
            compute_steps_wh(earlier.registers_wh, registers_wh),
            steps_wh,
            strict=True,
        )
    )
    return Sample(time_ms, tuple(registers_wh), tuple(offsets_wh))
