"""What a failed solve's last vectors show: where the imbalance is, and which sites to name."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.credit.ranges import SUPPLY, clip_to_range
from gridquorum.market.exchange.weights import SCARCITY_PRICE
from gridquorum.market.membership.declarations import CHANGE_ALLOWANCE, SiteDeclarations
from gridquorum.market.solve.budget import Stage
from gridquorum.market.solve.site_tracker import MAX_STALE_ROUND_COUNT, RETURN_TIMEOUT_MS
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.outcome import FailureCause, MissedSolve, SolveFailure
from gridquorum.protocol.units import Int64Array

# Bounds the size of the block's header.
MAX_NAMED_SITE_COUNT: Final = 64
# A large supplier has this fraction of a market's supply bounds.
LARGE_SUPPLY_DIVISOR: Final = 4


def describe_failure(solve: Solve, standing_w: Int64Array, tolerance_w: int) -> SolveFailure | None:
    """Return the largest imbalance that caused the failure, if any. `standing_w` has the last rows."""
    if solve.failure_cause is None:
        return None
    excess_w = find_failing_excesses(solve, tolerance_w)
    if not excess_w.any():
        excess_w[0] = solve.imbalance_w
    zone, market, offset = map(int, np.unravel_index(np.abs(excess_w).argmax(), excess_w.shape))
    is_blameless = solve.failure_cause in (FailureCause.INTERRUPTED, FailureCause.ERROR)
    return SolveFailure(
        market,
        solve.task.first_interval + offset,
        int(excess_w[zone, market, offset]),
        solve.failure_cause,
        () if is_blameless else _rank_sites(solve, standing_w, tolerance_w),
        solve.exchange.zones.feeders[zone - 1] if zone else None,
    )


def describe_missed_solve(solve: Solve, is_failed: bool) -> MissedSolve | None:
    """Name the sites that an ended solve has lacked, if they broke no rule and had a choice."""
    if solve.failure_cause == FailureCause.ERROR:
        return None
    bids = solve.bids
    sites = np.flatnonzero(find_silent_sites(solve) & ((bids.accepted_rounds > 0) | is_failed))
    # The widest, which are the likeliest to change the result.
    sites = sites[np.argsort(-bids.max_width_w[sites], kind="stable")][:MAX_NAMED_SITE_COUNT]
    return MissedSolve(solve.number, tuple(sites.tolist())) if len(sites) else None


def list_lost_suppliers(
    solve: Solve, standings: Sequence[SiteDeclarations], tolerance_w: int
) -> tuple[int, ...]:
    """Return the silent large suppliers that the infeasible `solve` has not awaited, if it has time to.

    Those are the ones that it has expected, and those whose `standings` show a recent request for a solve.
    """
    stage = solve.task.budget.get_stage(solve.time_ms + RETURN_TIMEOUT_MS, solve.tracker.round_ms)
    is_infeasible = solve.failure_cause in (FailureCause.INFEASIBLE, FailureCause.UNCONVERGED)
    if not is_infeasible or stage != Stage.SEARCH or solve.correction is not None:
        return ()
    is_failing = find_failing_excesses(solve, tolerance_w).any((0, 2))
    supply_w = solve.bids.bounds_w[..., SUPPLY]
    is_large = (supply_w * (LARGE_SUPPLY_DIVISOR * supply_w >= supply_w.sum(0)) * is_failing).any(1)
    # A slow supplier stops being expected like a dead one, but it requests a solve whenever it is held.
    return tuple(
        site
        for site in np.flatnonzero(is_large & find_silent_sites(solve)).tolist()
        if solve.may_await(site)
        and (
            solve.tracker.is_present[site]
            or standings[site].has_recent_request(solve.time_ms, CHANGE_ALLOWANCE.period_ms)
        )
    )


def find_silent_sites(solve: Solve) -> Mask:
    bids = solve.bids
    is_stale = (solve.round - 1 - bids.accepted_rounds > MAX_STALE_ROUND_COUNT) & ~solve.tracker.is_detached
    is_stale |= bids.accepted_rounds == 0
    is_missing: Mask = is_stale & ~(bids.is_contained | solve.is_shared_limit) & (bids.max_width_w > 0)
    return is_missing


def exceeds_shift(solve: Solve, excess_w: Int64Array, tolerance_w: int) -> bool:
    unshifted_w = (excess_w[0] + solve.task.shift_w) * np.sign(excess_w[0])
    return bool(excess_w[1:].any() or (unshifted_w > tolerance_w).any())


def _rank_sites(solve: Solve, standing_w: Int64Array, tolerance_w: int) -> tuple[int, ...]:
    """Return the violators and the sites beyond their metered ranges, in this attempt or an earlier one, then
    those that moved towards the imbalance from `standing_w`, then those without a recent bid."""
    bids, signs = (
        solve.bids,
        solve.exchange.zones.spread_signs(np.sign(find_failing_excesses(solve, tolerance_w))),
    )
    movement_w = ((bids.answers.power_w - standing_w) * signs).clip(0).sum((1, 2))
    is_implicated = (bids.violation_counts > 0) | _compute_excess(solve, signs).any((1, 2))
    if (containment := solve.task.containment) is not None:
        is_implicated |= containment.has_added.any((1, 2)) & (movement_w > tolerance_w)
    is_named = is_implicated | (bids.accepted_rounds == 0) | (movement_w > tolerance_w)
    is_named = (is_named | find_silent_sites(solve)) & ~solve.is_shared_limit
    order = np.lexsort((-movement_w, ~is_implicated))
    return tuple(order[is_named[order]][:MAX_NAMED_SITE_COUNT].tolist())


def _compute_excess(solve: Solve, signs: Int64Array) -> Int64Array:
    """Return what each site adds to the imbalance beyond its metered range."""
    power_w = solve.bids.answers.power_w
    return ((power_w - clip_to_range(power_w, solve.bids.limits.metered_w)) * signs).clip(0)


def find_failing_excesses(solve: Solve, tolerance_w: int) -> Int64Array:
    """Return the imbalances and overloads by zone, or 0 where they do not cause the failure.

    A solve can be proven infeasible before the intervals at ordinary prices have converged.
    """
    excess_w = solve.find_excesses(tolerance_w)
    is_scarce = solve.exchange.requests.zone_prices * np.sign(excess_w) >= SCARCITY_PRICE
    excess_w = excess_w * is_scarce if is_scarce.any() else excess_w
    # What a feeder cannot carry also overloads its ancestors, and is missing from the district's balance.
    is_failing = np.abs(np.sign(excess_w))
    return np.where(solve.exchange.zones.tree.accumulate_subtrees(is_failing) > is_failing, 0, excess_w)
