"""What an ended solve means for corrections: rules 4 and 5 of `balancing/corrections.py`."""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.corrections import (
    GUARD_DIVISOR,
    LEAD_MS,
    READING_TIMEOUT_MS,
    is_too_late,
    project_interval,
)
from gridquorum.market.balancing.limits import list_current_limits
from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.solve_task import CorrectionTask
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.solve.failures import find_failing_excesses
from gridquorum.market.solve.solve import Solve
from gridquorum.market.state import State
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.market.topology.limit_flows import GRID_LIMIT, split_directions, sum_by_limit
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.outcome import SolveFailure
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT

MAX_RETRY_COUNT: Final = 3
GIVE_UP_MS: Final = 300_000
MIN_SHARE_PPM: Final = 10_000
# The first retry, and each later one, leaves this fraction of the relief unused. Otherwise it would be
# feasible only at the maximum price.
RESERVE_DIVISORS: Final = (256, 16)


def may_retry_correction(task: CorrectionTask, interval: int, time_ms: int) -> bool:
    return task.retry_count < MAX_RETRY_COUNT and not is_too_late(interval, time_ms)


def relax_correction(
    state: State, task: CorrectionTask, solve: Solve, failure: SolveFailure, time_ms: int
) -> tuple[State, CorrectionTask | None]:
    """Apply rules 4 and 5 to an infeasible solve. Return the task of the retry, if there is to be one."""
    retry, lost_limits = replace(task, retry_count=task.retry_count + 1), []
    limit, direction = (
        GRID_LIMIT if failure.feeder is None else 1 + failure.feeder,
        int(failure.imbalance_w > 0),
    )
    interval, min_share_ppm = solve.task.first_interval, MIN_SHARE_PPM
    # A store spreads a shortage over many intervals, of which `failure` names only the worst.
    later_w = find_failing_excesses(solve, state.roster.parameters.balance_tolerance_w)[..., 1:]
    if (failure.interval > interval or later_w.any()) and not solve.bids.is_single_interval:
        retry = replace(retry, is_single_interval=True)
    elif failure.interval == interval and task.is_threatened[limit, failure.market, direction]:
        row_w = state.settlement.positions[interval].power_w.astype(np.int64)
        scheduled_w = split_directions(sum_by_limit(state.roster.topology, row_w))
        limits_w = list_current_limits(state.balancing_input, interval)
        excesses_w = project_interval(state.balancing_input, interval, time_ms).flows_w - np.minimum(
            scheduled_w, limits_w
        )
        excess_w = max(int(excesses_w[limit, failure.market, direction]), 1)
        guard_w = int(limits_w[limit, failure.market, direction]) // GUARD_DIVISOR
        # If only the guard is out of reach, even a small excess can be corrected.
        excess_w += guard_w * (abs(failure.imbalance_w) < guard_w)
        # The rows already leave room for flows that no site trades, so that share is no relief.
        key = limit, failure.market, direction
        expected_w = solve.correction.expected_w if solve.correction else row_w
        traded_w = split_directions(sum_by_limit(state.roster.topology, expected_w - row_w))[key]
        untraded_w = excess_w - int(traded_w) * PPM // task.share_ppm
        base_ppm = max(min(untraded_w, int((limits_w - scheduled_w)[key])), 0) * PPM // excess_w
        share_ppm = task.share_ppm - abs(failure.imbalance_w) * PPM // excess_w - base_ppm
        min_share_ppm += base_ppm
        expired_w = _compute_expired_relief_w(state.roster.topology, solve, failure, time_ms)
        share_ppm -= expired_w * PPM // excess_w
        share_ppm -= share_ppm // RESERVE_DIVISORS[task.share_ppm < PPM]
        retry, lost_limits = replace(retry, share_ppm=base_ppm + share_ppm), [[limit, failure.market]]
    else:
        retry = replace(retry, share_ppm=task.share_ppm // 2)
    is_retried = retry.share_ppm >= min_share_ppm and may_retry_correction(task, interval, time_ms)
    if not is_retried:
        lost_limits = lost_limits or np.argwhere(task.is_threatened.any(2)).tolist()
    end_ms = min(time_ms + (READING_TIMEOUT_MS if is_retried else GIVE_UP_MS), (interval + 1) * INTERVAL_MS)
    lost_limits_ms = tuple(dict(by_limit) for by_limit in state.balancing.lost_limits_ms)
    for limit, market in lost_limits:
        lost_limits_ms[market][limit] = end_ms
    return replace(
        state, balancing=replace(state.balancing, lost_limits_ms=lost_limits_ms)
    ), retry if is_retried else None


def _compute_expired_relief_w(topology: Topology, solve: Solve, failure: SolveFailure, time_ms: int) -> int:
    """Return the part of the relief in `solve` that a retry lacks the time for, and a small reserve."""
    if (correction := solve.correction) is None:
        return 0
    is_behind = topology.tree.find_subtree_sites(get_node(failure.feeder))[:, failure.market]
    sites = topology.member_sites if failure.feeder is None else np.flatnonzero(is_behind).tolist()
    change_w = (correction.expected_w - solve.bids.answers.power_w[..., 0])[sites, failure.market]
    relief_w = int((change_w * np.sign(failure.imbalance_w)).clip(0).sum())
    rest_ms = max((correction.interval + 1) * INTERVAL_MS - correction.start_ms, 1)
    return relief_w * (time_ms + LEAD_MS - correction.start_ms) // rest_ms + MIN_TOLERANCE_W


def reopen_limits(state: State, solve: Solve, time_ms: int) -> State:
    """Stop giving up the limits that a site can relieve which has returned in the ended `solve`."""
    if solve.correction is not None and solve.failure_cause is not None:
        # Otherwise an intermittent site could make two infeasible limits reopen each other.
        return state
    topology, was_missing = state.roster.topology, ~state.is_site_expected
    if state.missed_solve is not None:
        was_missing[list(state.missed_solve.sites)] = True
    has_returned = was_missing & (solve.bids.accepted_rounds > 0)
    if not has_returned.any():
        return state
    counts = topology.tree.sum_subtrees(np.repeat(has_returned[:, None], MARKET_COUNT, 1).astype(np.int64))
    # The grid connection balances the relief of every feeder.
    has_grid_returned = has_returned[topology.grid_sites].any()
    lost_limits_ms = tuple(
        {
            limit: min(end_ms, time_ms + 1) if has_grid_returned or counts[limit, market] else end_ms
            for limit, end_ms in by_limit.items()
        }
        for market, by_limit in enumerate(state.balancing.lost_limits_ms)
    )
    return replace(state, balancing=replace(state.balancing, lost_limits_ms=lost_limits_ms))
