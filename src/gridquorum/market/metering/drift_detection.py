"""Decides when drift asks for a solve: its energy has passed a threshold, or its power has made a step.

An energy in quarter Wh is also the power in W that causes it in one interval, so one threshold serves both.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Final

from msgspec.structs import replace

from gridquorum.market.arithmetic import PPM, ZERO_PAIR
from gridquorum.market.members.topology import Topology
from gridquorum.market.settlement.positions import Position
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import INTERVAL_MS

# The threshold in mean absolute drifts per interval; 4 are 3.2 standard deviations.
NOISE_MULTIPLE: Final = 4
NOISE_SMOOTHING_INTERVAL_COUNT: Final = 8
# Noise raises the threshold to at most this share of the root sum of squares of the sites' draws. That is
# 3.3 standard deviations if each site errs independently by 3%.
MAX_NOISE_THRESHOLD_PPM: Final = 100_000
# Drift below this many times the balance tolerance, for one interval, would vanish in the tolerance.
MIN_DRIFT_TOLERANCE_MULTIPLE: Final = 2
# Only a solve in this interval can shift the next. So an interval that had a drift solve gets another, this
# long before it is too late for one, if this share of the threshold has accrued again.
FOLLOW_UP_MARGIN_MS: Final = 5_000
FOLLOW_UP_THRESHOLD_PPM: Final = 250_000


class Detector(Record, frozen=True):
    """Tuples are by market."""

    # By site: metered minus scheduled power between its last two readings, if it has read in this interval.
    site_power_w: dict[int, tuple[int, ...]]
    # The sum of that, now and when the last solve started.
    power_w: tuple[int, ...] = ZERO_PAIR
    planned_power_w: tuple[int, ...] = ZERO_PAIR
    # Counted since the last solve started.
    fresh_qwh: tuple[int, ...] = ZERO_PAIR
    # The running mean of an interval's absolute drift.
    noise_qwh: tuple[int, ...] = ZERO_PAIR
    threshold_qwh: tuple[int, ...] = ZERO_PAIR
    next_trigger_ms: int = 0


def get_min_drift_qwh(topology: Topology) -> int:
    return max(MIN_DRIFT_TOLERANCE_MULTIPLE * topology.members.parameters.balance_tolerance_w, 1)


def record_drift(
    detector: Detector, added_qwh: Sequence[int], site_power_w: Mapping[int, tuple[int, ...]]
) -> Detector:
    powers_w = {**detector.site_power_w, **site_power_w}
    return replace(
        detector,
        site_power_w=powers_w,
        power_w=tuple(map(sum, zip(*powers_w.values(), strict=True))),
        fresh_qwh=tuple(map(sum, zip(detector.fresh_qwh, added_qwh, strict=True))),
    )


def update_threshold(
    topology: Topology, detector: Detector, last_drift_qwh: Sequence[int], position: Position | None
) -> Detector:
    """Learn the honest noise from the last interval's drift, and set the threshold of `position`'s."""
    noise_qwh, threshold_qwh = [], []
    for market, mean_qwh in enumerate(detector.noise_qwh):
        # Clipped, so that a real disturbance hardly raises the threshold.
        sample_qwh = min(abs(last_drift_qwh[market]), detector.threshold_qwh[market])
        noise_qwh.append(mean_qwh + (sample_qwh - mean_qwh) // NOISE_SMOOTHING_INTERVAL_COUNT)
        candidates_qwh = [get_min_drift_qwh(topology)]
        if position is not None:
            draws_w = position.power_w[topology.member_sites, market].clip(0).tolist()
            max_noise_qwh = math.isqrt(sum(w * w for w in draws_w)) * MAX_NOISE_THRESHOLD_PPM // PPM
            candidates_qwh.append(min(NOISE_MULTIPLE * noise_qwh[market], max_noise_qwh))
            candidates_qwh.append(position.draw_w[market] * topology.parameters.drift_threshold_ppm // PPM)
        threshold_qwh.append(max(candidates_qwh))
    return replace(
        detector,
        site_power_w={},
        power_w=ZERO_PAIR,
        noise_qwh=tuple(noise_qwh),
        threshold_qwh=tuple(threshold_qwh),
    )


def get_trigger_ms(topology: Topology, detector: Detector, time_ms: int) -> int | None:
    """Return the earliest time for a drift solve in the interval of `time_ms`, if the drift asks for one.

    A step and a follow-up may come one spacing early. The next solve is later by as much.
    """
    spacing_ms = topology.parameters.drift_solve_spacing_ms
    early_ms, interval_start_ms = detector.next_trigger_ms - spacing_ms, time_ms - time_ms % INTERVAL_MS
    times_ms = []
    for market, threshold_qwh in enumerate(detector.threshold_qwh):
        fresh_qwh, power_w = abs(detector.fresh_qwh[market]), detector.power_w[market]
        # A solve for less drift would have no shift.
        if fresh_qwh < get_min_drift_qwh(topology):
            continue
        if fresh_qwh >= threshold_qwh:
            times_ms.append(detector.next_trigger_ms)
        if min(abs(power_w), abs(power_w - detector.planned_power_w[market])) >= threshold_qwh:
            times_ms.append(early_ms)
        if early_ms > interval_start_ms and fresh_qwh >= threshold_qwh * FOLLOW_UP_THRESHOLD_PPM // PPM:
            deadline_ms = interval_start_ms + INTERVAL_MS - topology.members.parameters.solve_timeout_ms
            times_ms.append(max(early_ms, deadline_ms - FOLLOW_UP_MARGIN_MS))
    return min(times_ms, default=None)


def record_solve(topology: Topology, detector: Detector, time_ms: int) -> Detector:
    """A solve of any trigger plans the drift so far."""
    trigger_ms, next_trigger_ms = get_trigger_ms(topology, detector, time_ms), detector.next_trigger_ms
    if trigger_ms is not None and trigger_ms <= time_ms:
        next_trigger_ms = max(next_trigger_ms, time_ms) + topology.parameters.drift_solve_spacing_ms
    return replace(
        detector, planned_power_w=detector.power_w, fresh_qwh=ZERO_PAIR, next_trigger_ms=next_trigger_ms
    )
