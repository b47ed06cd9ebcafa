"""Turns a meter's believed readings into energy per interval.

Energy between two readings is spread evenly over their time. Time that no readings cover when its interval
is settled is estimated at the schedule, and corrected in a later interval if readings then cover it.
"""

from collections.abc import Sequence
from operator import add, sub
from typing import NamedTuple

from gridquorum.market.arithmetic import ZERO_PAIR
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, QWH_PER_WH


class Span(Record, frozen=True):
    start_ms: int
    end_ms: int
    # In the order of a reading's registers.
    steps_wh: tuple[int, ...]

    def cut(self, start_ms: int, end_ms: int) -> tuple[int, ...]:
        """Return the steps between two times. Adjacent cuts sum to the whole exactly."""
        if start_ms <= self.start_ms and self.end_ms <= end_ms:
            return self.steps_wh
        length_ms = self.end_ms - self.start_ms
        first_ms, last_ms = (
            min(max(time_ms - self.start_ms, 0), length_ms) for time_ms in (start_ms, end_ms)
        )
        return tuple([step * last_ms // length_ms - step * first_ms // length_ms for step in self.steps_wh])


class Estimate(Record, frozen=True):
    """The net energy that bills have assumed from `start_ms` until the end of the last settled interval."""

    start_ms: int
    net_wh: tuple[int, ...]
    # The mean over that time.
    prices_micros_per_kwh: tuple[int, ...]


class Usage(Record, frozen=True):
    """What is known of a meter's energy and not settled yet."""

    spans: tuple[Span, ...] = ()
    estimate: Estimate | None = None
    # Consecutive settled intervals without a believed reading at their end.
    incomplete_count: int = 0


class Delivery(NamedTuple):
    """A meter's energy in one interval. Sequences are by market."""

    net_wh: Sequence[int]
    # Draw plus supply.
    gross_wh: Sequence[int]
    is_estimated: bool
    # Whether some time up to the interval's end will never be measured.
    has_gap: bool
    correction_wh: Sequence[int]
    correction_prices_micros_per_kwh: Sequence[int]


# Of a site that has left.
NO_DELIVERY = Delivery(ZERO_PAIR, ZERO_PAIR, False, False, ZERO_PAIR, ZERO_PAIR)


def get_net_wh(steps_wh: Sequence[int]) -> list[int]:
    return list(map(sub, steps_wh[::2], steps_wh[1::2]))


def add_span(usage: Usage, span: Span) -> Usage:
    """Merge spans within one interval, so that their number does not grow with the rate of readings."""
    spans = usage.spans
    if (
        spans
        and (last := spans[-1]).end_ms == span.start_ms
        and last.start_ms // INTERVAL_MS == (span.end_ms - 1) // INTERVAL_MS
    ):
        span = Span(last.start_ms, span.end_ms, tuple(map(add, last.steps_wh, span.steps_wh)))
        spans = spans[:-1]
    return Usage((*spans, span), usage.estimate, usage.incomplete_count)


def settle_usage(
    usage: Usage, interval: int, scheduled_w: Sequence[int], prices_micros_per_kwh: Sequence[int]
) -> tuple[Usage, Delivery]:
    """Take the oldest unsettled interval out of `usage`."""
    start_ms, end_ms = interval * INTERVAL_MS, (interval + 1) * INTERVAL_MS
    estimate, correction_wh, has_gap = _correct_estimate(usage, start_ms)
    correction_prices = usage.estimate.prices_micros_per_kwh if usage.estimate else ZERO_PAIR
    steps_wh = [0] * (2 * MARKET_COUNT)
    covered_ms, covered_until_ms, ends_with_reading = 0, start_ms, False
    for span in usage.spans:
        if span.start_ms < end_ms and span.end_ms > start_ms:
            steps_wh = list(map(add, steps_wh, span.cut(start_ms, end_ms)))
            has_gap |= span.start_ms > covered_until_ms or estimate is not None
            covered_until_ms = min(span.end_ms, end_ms)
            ends_with_reading, estimate = span.end_ms == end_ms, None
            covered_ms += covered_until_ms - max(span.start_ms, start_ms)
    if covered_until_ms < end_ms:
        trailing_wh = _estimate_net_wh(scheduled_w, end_ms - covered_until_ms)
        latest = Estimate(covered_until_ms, trailing_wh, tuple(prices_micros_per_kwh))
        estimate = _join_estimates(estimate, latest, end_ms) if estimate else latest
    estimated_wh = _estimate_net_wh(scheduled_w, INTERVAL_MS - covered_ms)
    delivery = Delivery(
        net_wh=list(map(add, get_net_wh(steps_wh), estimated_wh)),
        gross_wh=list(map(add, map(add, steps_wh[::2], steps_wh[1::2]), map(abs, estimated_wh))),
        is_estimated=bool(usage.incomplete_count or not ends_with_reading or covered_ms < INTERVAL_MS),
        has_gap=has_gap,
        correction_wh=correction_wh,
        correction_prices_micros_per_kwh=correction_prices,
    )
    spans = tuple([span for span in usage.spans if span.end_ms > end_ms])
    return Usage(spans, estimate, 0 if ends_with_reading else usage.incomplete_count + 1), delivery


def _estimate_net_wh(scheduled_w: Sequence[int], duration_ms: int) -> tuple[int, ...]:
    return tuple([power_w * duration_ms // (QWH_PER_WH * INTERVAL_MS) for power_w in scheduled_w])


def _correct_estimate(usage: Usage, settled_until_ms: int) -> tuple[Estimate | None, Sequence[int], bool]:
    """Return what remains estimated, measured minus estimated energy, and whether readings skip any time."""
    estimate, correction_wh, has_gap = usage.estimate, list(ZERO_PAIR), False
    for span in usage.spans:
        if estimate is None or span.start_ms >= settled_until_ms:
            break
        if span.end_ms <= estimate.start_ms:  # From before the first interval.
            continue
        has_gap |= span.start_ms > estimate.start_ms
        assumed = Span(estimate.start_ms, settled_until_ms, estimate.net_wh)
        measured_wh = get_net_wh(span.cut(estimate.start_ms, settled_until_ms))
        difference_wh = map(sub, measured_wh, assumed.cut(span.start_ms, span.end_ms))
        correction_wh = list(map(add, correction_wh, difference_wh))
        remainder = Estimate(
            span.end_ms, assumed.cut(span.end_ms, settled_until_ms), estimate.prices_micros_per_kwh
        )
        estimate = remainder if span.end_ms < settled_until_ms else None
    return estimate, correction_wh, has_gap


def _join_estimates(earlier: Estimate, later: Estimate, end_ms: int) -> Estimate:
    earlier_ms, later_ms = later.start_ms - earlier.start_ms, end_ms - later.start_ms
    prices = zip(earlier.prices_micros_per_kwh, later.prices_micros_per_kwh, strict=True)
    mean_prices = tuple((old * earlier_ms + new * later_ms) // (earlier_ms + later_ms) for old, new in prices)
    return Estimate(earlier.start_ms, tuple(map(add, earlier.net_wh, later.net_wh)), mean_prices)
