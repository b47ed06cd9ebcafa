"""When a solve re-dispatches the rest of the current interval, and what it asks for.

1. A limit is *threatened* if the meters project this interval's mean past it. Its own meter must show the
   power after the last correction, and the sites' meters must agree (see `metering/limit_flows.py`).
2. The solve plans from the current interval. A site's first value is its *expected* mean, plus what it
   changes in the rest of the interval. Behind a threatened limit the meter gives the expected mean, so the
   deviation becomes part of the trade. Elsewhere it is the row in force, and the deviation stays drift.
3. The first interval's margin is what a limit's meter shows beyond the sites' expected means.
4. If that is infeasible, a retry corrects only the share that the failure has shown to be in reach. The limit
   is then given up for this interval, so that it cannot block the correction of another.
"""

from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arithmetic import PPM
from gridquorum.market.arrays import Mask
from gridquorum.market.credit.cases import get_flagged_sites
from gridquorum.market.credit.ranges import clip_to_range
from gridquorum.market.exchange.zones import UNLIMITED_W
from gridquorum.market.limits import list_current_limits
from gridquorum.market.margins import Margins
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering import limit_flows
from gridquorum.market.metering.drift import get_rest_power_w
from gridquorum.market.metering.limit_flows import GRID_LIMIT, split_directions, sum_by_limit
from gridquorum.market.metering.projection import project_limit_meters, project_site_deviations
from gridquorum.market.schedule import Correction
from gridquorum.market.solve.solve import CorrectionTask, Solve
from gridquorum.market.state import CorrectionCounts, State
from gridquorum.protocol.outcome import SolveFailure
from gridquorum.protocol.units import INTERVAL_MS, Int64Array

# From the block that opens the solve until the set-points are assumed to change.
LEAD_MS: Final = 3_000
# Later in the interval, a small excess would need a very large power.
MIN_REMAINING_MS: Final = 30_000
# Per limit and interval.
MAX_CORRECTION_COUNT: Final = 12
MAX_RETRY_COUNT: Final = 3
# A correction aims this fraction of the limit below it.
GUARD_DIVISOR: Final = 400


class _Projection(NamedTuple):
    """The current interval's means if no set-point changes."""

    # By site and market: the deviation from the row, and that of the latest power.
    deviations_w: Int64Array
    power_deviations_w: Int64Array
    # By limit and direction.
    flows_w: Int64Array


def find_due_correction(state: State, time_ms: int) -> CorrectionTask | None:
    """Apply rule 1."""
    topology, metering, interval = state.roster.topology, state.accounts.metering, time_ms // INTERVAL_MS
    position = state.accounts.positions.get(interval)
    if position is None or _is_too_late(interval, time_ms) or state.rolled_interval <= interval:
        return None
    limits_w = list_current_limits(state, interval)
    limits_w[_list_exhausted_limits(state, interval)] = UNLIMITED_W
    if (limits_w == UNLIMITED_W).all():
        return None
    # The rows balance only within the tolerance, and the connection's site may have devices of its own.
    scheduled_w = split_directions(sum_by_limit(topology, position.power_w.astype(np.int64)))
    limits_w[GRID_LIMIT] = np.maximum(limits_w[GRID_LIMIT], scheduled_w[GRID_LIMIT])
    own = project_limit_meters(topology, metering, interval)
    limits_w += own.resolution_w[:, None, None]
    is_threatened = own.is_known[:, None, None] & (split_directions(own.flows_w) > limits_w)
    if is_threatened.any():
        is_threatened &= _project_interval(state, interval, time_ms).flows_w > limits_w
    return CorrectionTask(is_threatened) if is_threatened.any() else None


def count_correction(state: State, task: CorrectionTask, interval: int) -> State:
    counts = _get_counts(state, interval)
    counts |= {limit: counts.get(limit, 0) + 1 for limit in _list_threatened_limits(task)}
    return replace(state, correction_counts=CorrectionCounts(interval, counts))


def plan_correction(
    state: State, task: CorrectionTask, margins: Margins, range_w: Int64Array, time_ms: int, deadline_ms: int
) -> tuple[Correction, Margins]:
    """Apply rules 2 and 3. No expected mean exceeds `range_w`."""
    topology, interval = state.roster.topology, time_ms // INTERVAL_MS
    position, projection = state.accounts.positions[interval], _project_interval(state, interval, time_ms)
    row_w, is_threatened = position.power_w.astype(np.int64), np.asarray(task.is_threatened.any(2))
    site_limits = 1 + topology.meter_feeders[: topology.site_count]
    # A feeder that is given up could not carry its sites' deviations.
    is_exhausted = np.isin(site_limits, _list_exhausted_limits(state, interval))
    is_traded = is_threatened[site_limits] | (is_threatened[GRID_LIMIT] & ~is_exhausted[:, None])
    limits_w = list_current_limits(state, interval)
    shares_ppm = (
        _find_confirmed_shares(topology, projection, is_traded, row_w, limits_w) * task.share_ppm // PPM
    )
    expected_w = row_w + projection.deviations_w * shares_ppm // PPM
    expected_w = clip_to_range(expected_w[..., None], range_w)[..., 0]
    power_w = get_rest_power_w(state.accounts.metering.drift, interval, row_w)
    power_w = power_w + projection.power_deviations_w * shares_ppm // PPM

    finite_w = limits_w * (limits_w < UNLIMITED_W)
    scheduled_w, sums_w = (split_directions(sum_by_limit(topology, item)) for item in (row_w, expected_w))
    excess_w = projection.flows_w + finite_w // GUARD_DIVISOR - scheduled_w
    margins_w = np.where(
        task.is_threatened,
        scheduled_w + excess_w * task.share_ppm // PPM - sums_w,
        np.minimum(projection.flows_w, limits_w) - sums_w,
    )
    margins_w[GRID_LIMIT] += split_directions(np.array(position.shift_w, np.int64))
    margins = margins.replace_first_interval(limits_w, margins_w.clip(0, finite_w))
    return Correction(time_ms + LEAD_MS, deadline_ms, expected_w, power_w), margins


def relax_correction(
    state: State, solve: Solve, task: CorrectionTask, failure: SolveFailure, time_ms: int
) -> tuple[State, CorrectionTask | None]:
    """Apply rule 4 to an infeasible solve. Return the task of the retry, if there is to be one."""
    interval, share_ppm = solve.task.first_interval, task.share_ppm
    limit = GRID_LIMIT if failure.feeder is None else 1 + failure.feeder
    direction, lost_limits = int(failure.imbalance_w > 0), []
    if failure.interval == interval and task.is_threatened[limit, failure.market, direction]:
        row_w = state.accounts.positions[interval].power_w.astype(np.int64)
        scheduled_w = split_directions(sum_by_limit(state.roster.topology, row_w))
        excess_w = _project_interval(state, interval, time_ms).flows_w - scheduled_w
        # The surplus keeps the retry from being feasible only at the maximum price.
        missing_w = abs(failure.imbalance_w) * 9 // 8
        share_ppm -= missing_w * PPM // max(int(excess_w[limit, failure.market, direction]), 1)
        lost_limits = [limit]
    elif not solve.margins.published:
        share_ppm //= 2
    is_retried = share_ppm > 0 and task.retry_count < MAX_RETRY_COUNT and not _is_too_late(interval, time_ms)
    if not is_retried:
        lost_limits = lost_limits or _list_threatened_limits(task)
    counts = _get_counts(state, interval) | dict.fromkeys(lost_limits, MAX_CORRECTION_COUNT)
    retry = replace(task, share_ppm=share_ppm, retry_count=task.retry_count + 1)
    return replace(state, correction_counts=CorrectionCounts(interval, counts)), retry if is_retried else None


def _project_interval(state: State, interval: int, time_ms: int) -> _Projection:
    topology, accounts = state.roster.topology, state.accounts
    position, flagged_sites = accounts.positions[interval], get_flagged_sites(accounts.cases)
    deviations_w, power_deviations_w, is_unknown = project_site_deviations(
        topology, accounts.metering, position, flagged_sites, time_ms
    )
    own = project_limit_meters(topology, accounts.metering, interval)
    site_w = position.power_w + deviations_w
    flows_w = limit_flows.confirm_flows(topology, own.flows_w, ~own.is_known, site_w, is_unknown)
    return _Projection(deviations_w, power_deviations_w, flows_w)


def _find_confirmed_shares(
    topology: Topology, projection: _Projection, is_traded: Mask, row_w: Int64Array, limits_w: Int64Array
) -> Int64Array:
    """Return the share of each deviation to trade, so that their sum passes no limit beyond its own meter.

    A meter could otherwise exaggerate a real step, and have an accomplice paid for the needless relief.
    """
    deviations_w = split_directions(projection.deviations_w * is_traded)
    sums_w = sum_by_limit(topology, split_directions(row_w) + deviations_w)
    unconfirmed_w = (sums_w - np.maximum(projection.flows_w, limits_w)).clip(0)
    totals_w = sum_by_limit(topology, deviations_w.clip(0)).clip(1)
    shares_ppm = PPM - np.minimum(unconfirmed_w, totals_w) * PPM // totals_w
    site_limits = 1 + topology.meter_feeders[: topology.site_count]
    by_direction = np.minimum(shares_ppm[site_limits], shares_ppm[GRID_LIMIT])
    return np.asarray((by_direction * (deviations_w > 0)).sum(2))


def _is_too_late(interval: int, time_ms: int) -> bool:
    return (interval + 1) * INTERVAL_MS - time_ms < LEAD_MS + MIN_REMAINING_MS


def _get_counts(state: State, interval: int) -> dict[int, int]:
    return dict(state.correction_counts.by_limit) if state.correction_counts.interval == interval else {}


def _list_exhausted_limits(state: State, interval: int) -> list[int]:
    return [limit for limit, count in _get_counts(state, interval).items() if count >= MAX_CORRECTION_COUNT]


def _list_threatened_limits(task: CorrectionTask) -> list[int]:
    return np.flatnonzero(task.is_threatened.any((1, 2))).tolist()
