"""What an infeasible correction gives up: rules 4 and 5 of `balancing/corrections.py`."""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import stack_shifts_w
from gridquorum.market.balancing.corrections import (
    GUARD_DIVISOR,
    LEAD_MS,
    READING_TIMEOUT_MS,
    project_interval,
)
from gridquorum.market.balancing.limits import list_current_limits
from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.solve.correction_shortages import is_at_threatened_limit, may_reduce_correction
from gridquorum.market.solve.failures import find_failing_excesses
from gridquorum.market.solve.publication import find_failure
from gridquorum.market.solve.shifts import find_overloading_shifts, find_scarce_shifts
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.market.state import State
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.market.topology.limit_flows import split_directions, sum_by_limit
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.outcome import FailureCause, SolveFailure
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT

GIVE_UP_MS: Final = 300_000
MIN_SHARE_PPM: Final = 10_000
# The first release, and each later one, leaves this fraction of the relief unused. Otherwise it would be
# feasible only at the maximum price.
RESERVE_DIVISORS: Final = (256, 16)


def restore_shifts(state: State, solve: Solve) -> Task | None:
    """Return to the shifts in force, if the drift that a correction has taken in is in the way."""
    task, topology = solve.task, state.roster.topology
    if solve.correction is None or solve.correction.is_single_interval:
        return None
    old_shift_w = stack_shifts_w(state.settlement.positions, task.first_interval)
    is_new = (task.shift_w != old_shift_w)[:, 1:]
    if solve.failure_cause is None:
        is_new &= (find_overloading_shifts(topology, solve) | find_scarce_shifts(topology, solve))[:, 1:]
    elif not _is_later_infeasible(state, solve):
        return None
    return replace(task, shift_w=old_shift_w) if is_new.any() else None


def drop_later_intervals(state: State, solve: Solve) -> Task | None:
    """Apply rule 5."""
    if (task := solve.task.correction) is None or task.is_single_interval or not may_reduce_correction(solve):
        return None
    if not _is_later_infeasible(state, solve):
        return None
    return replace(solve.task, correction=replace(task, is_single_interval=True))


def reduce_relief(state: State, solve: Solve) -> Task | None:
    """Apply rule 4."""
    task = solve.task.correction
    if task is None or not may_reduce_correction(solve) or (failure := find_failure(state, solve)) is None:
        return None
    share_ppm, base_ppm = task.share_ppm // 2, 0
    if is_at_threatened_limit(solve, failure):
        share_ppm, base_ppm = _compute_reachable_share(state, solve, task.share_ppm, failure)
    if share_ppm < base_ppm + MIN_SHARE_PPM:
        return None
    shortage = task.shortage or (failure if failure.interval == solve.task.first_interval else None)
    return replace(solve.task, correction=replace(task, share_ppm=share_ppm, shortage=shortage))


def give_up_limits(state: State, solve: Solve, failure: SolveFailure | None) -> State:
    """Let the limits wait that the ended `solve` has not kept, if it is a correction."""
    if (task := solve.task.correction) is None:
        return state
    is_infeasible = failure is not None and failure.cause in (
        FailureCause.INFEASIBLE,
        FailureCause.UNCONVERGED,
    )
    if (cause := failure if is_infeasible else task.shortage) is None:
        return state
    is_lost = np.asarray(task.is_threatened.any(2)) & is_infeasible
    if is_at_threatened_limit(solve, cause):
        is_lost[:] = False
        is_lost[get_node(cause.feeder), cause.market] = True
    # Partial relief must show on the meters before the next correction can tell what is left.
    end_ms = solve.time_ms + (GIVE_UP_MS if is_infeasible else READING_TIMEOUT_MS)
    lost_limits_ms = tuple(dict(by_limit) for by_limit in state.balancing.lost_limits_ms)
    for limit, market in np.argwhere(is_lost).tolist():
        lost_limits_ms[market][limit] = min(end_ms, (solve.task.first_interval + 1) * INTERVAL_MS)
    return replace(state, balancing=replace(state.balancing, lost_limits_ms=lost_limits_ms))


def _is_later_infeasible(state: State, solve: Solve) -> bool:
    """A store spreads a shortage over many intervals, of which a failure names only the worst."""
    failure = find_failure(state, solve)
    later_w = find_failing_excesses(solve, state.roster.parameters.balance_tolerance_w)[..., 1:]
    return failure is not None and (failure.interval > solve.task.first_interval or bool(later_w.any()))


def _compute_reachable_share(
    state: State, solve: Solve, old_ppm: int, failure: SolveFailure
) -> tuple[int, int]:
    """Return the share that `failure` has shown to be in reach, and the part of it that is no relief."""
    topology, inputs, interval = state.roster.topology, state.balancing_input, solve.task.first_interval
    key = get_node(failure.feeder), failure.market, int(failure.imbalance_w > 0)
    row_w = state.settlement.positions[interval].power_w.astype(np.int64)
    scheduled_w = int(split_directions(sum_by_limit(topology, row_w))[key])
    limit_w = int(list_current_limits(inputs, interval)[key])
    flow_w = int(project_interval(inputs, interval, solve.time_ms).flows_w[key])
    excess_w, guard_w = max(flow_w - min(scheduled_w, limit_w), 1), limit_w // GUARD_DIVISOR
    # If only the guard is out of reach, even a small excess can be corrected.
    excess_w += guard_w * (abs(failure.imbalance_w) < guard_w)
    # The rows already leave room for flows that no site trades, so that share is no relief.
    expected_w = solve.correction.expected_w if solve.correction else row_w
    traded_w = int(split_directions(sum_by_limit(topology, expected_w - row_w))[key])
    base_ppm = max(min(excess_w - traded_w * PPM // old_ppm, limit_w - scheduled_w), 0) * PPM // excess_w
    share_ppm = old_ppm - abs(failure.imbalance_w) * PPM // excess_w - base_ppm
    share_ppm -= _compute_expired_relief_w(topology, solve, failure, solve.time_ms) * PPM // excess_w
    return base_ppm + share_ppm - share_ppm // RESERVE_DIVISORS[old_ppm < PPM], base_ppm


def _compute_expired_relief_w(topology: Topology, solve: Solve, failure: SolveFailure, time_ms: int) -> int:
    """Return the part of the relief in `solve` that a new search lacks the time for, and a small reserve."""
    if (correction := solve.correction) is None:
        return 0
    is_behind = topology.tree.find_subtree_sites(get_node(failure.feeder))[:, failure.market]
    sites = topology.member_sites if failure.feeder is None else np.flatnonzero(is_behind).tolist()
    change_w = (correction.expected_w - solve.bids.answers.power_w[..., 0])[sites, failure.market]
    relief_w = int((change_w * np.sign(failure.imbalance_w)).clip(0).sum())
    rest_ms = max((correction.interval + 1) * INTERVAL_MS - correction.start_ms, 1)
    return relief_w * (time_ms + LEAD_MS - correction.start_ms) // rest_ms + MIN_TOLERANCE_W


def record_request(state: State, site: int) -> State:
    """With its new inputs, `site` may relieve a limit that is given up, or that the open solve gives up."""
    balancing, topology = state.balancing, state.roster.topology
    limits = {limit for by_limit in balancing.lost_limits_ms for limit in by_limit}
    if state.solve is not None and (task := state.solve.task.correction) is not None:
        limits.update(np.flatnonzero(task.is_threatened.any((1, 2))).tolist())
    if limits and site not in topology.grid_sites:
        limits &= {
            node for market in range(MARKET_COUNT) for node in topology.tree.get_site_path(site, market)
        }
    if limits.issubset(balancing.requested_limits):
        return state
    requested_limits = tuple(sorted(limits.union(balancing.requested_limits)))
    return replace(state, balancing=replace(balancing, requested_limits=requested_limits))


def reopen_requested_limits(state: State) -> State:
    """Call it only if no correction is due, so that no request lets an infeasible limit block another."""
    if not (requested_limits := state.balancing.requested_limits):
        return state
    lost_limits_ms = tuple(
        {limit: end_ms for limit, end_ms in by_limit.items() if limit not in requested_limits}
        for by_limit in state.balancing.lost_limits_ms
    )
    return replace(
        state, balancing=replace(state.balancing, lost_limits_ms=lost_limits_ms, requested_limits=())
    )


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
