"""What the market itself imposes must neither stop a plan nor set a price, so a solve gives it up.

When a search reaches a result, the first row of RELEASES that applies changes the solve's task. No release
takes back what another has given up, and each has a limit, so they end. A release revises the open solve
(see `revisions.py`). Containment narrows what sites may bid instead, and is a retry under a new number.
"""

from collections.abc import Callable
from enum import Flag, auto
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import stack_shifts_w
from gridquorum.market.balancing.corrections import LEAD_MS, MIN_REMAINING_MS
from gridquorum.market.core.tariffs import get_import_prices
from gridquorum.market.credit.ranges import find_failing_ranges, find_suspended_sites
from gridquorum.market.exchange.infeasibility import find_proven_scarcity
from gridquorum.market.settlement.prices import compute_highest_usual_prices
from gridquorum.market.solve.attendance import find_held_sites
from gridquorum.market.solve.commitment import plan_repair
from gridquorum.market.solve.containment import (
    create_containment,
    find_unannounced_departures,
    plan_containment,
)
from gridquorum.market.solve.correction_releases import drop_later_intervals, reduce_relief, restore_shifts
from gridquorum.market.solve.earlier_plans import is_publishable
from gridquorum.market.solve.failures import find_failing_excesses
from gridquorum.market.solve.fallback_cuts import end_sizing, plan_fallback_cuts, plan_sizing
from gridquorum.market.solve.margin_releases import plan_margin_reduction, plan_margin_removal
from gridquorum.market.solve.opening import find_creditworthy_sites
from gridquorum.market.solve.ramp_releases import relax_ramps
from gridquorum.market.solve.range_extensions import (
    plan_range_extension,
    plan_scarcity_extension,
    plan_switching_extension,
)
from gridquorum.market.solve.repaired_ranges import find_repaired_sites
from gridquorum.market.solve.shifts import (
    compute_price_thresholds,
    find_overloading_shifts,
    find_scarce_shifts,
    reduce_shift,
    release_shift,
)
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.market.state import State
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.outcome import FailureCause, Revision
from gridquorum.protocol.stages import StageKind
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, PRICE_SCALE


class Result(Flag):
    """What a search has reached."""

    BALANCED = auto()
    INFEASIBLE = auto()
    # No result yet, but every site that the search awaits has a bid.
    OPEN = auto()


class Release(NamedTuple):
    # None for a retry.
    revision: Revision | None
    results: Result
    # Returns None if the constraint is not in the way.
    plan_task: Callable[[State, Solve], Task | None]
    is_for_corrections: bool = False


def plan_release(state: State, solve: Solve) -> tuple[Revision | None, Task] | None:
    """Return the kind and the task of the first release that applies to `solve`, if any."""
    result = _classify_result(solve)
    if solve.task.sizing_price is not None:
        # Its result shows nothing about any other constraint.
        if result not in (Result.BALANCED, Result.INFEASIBLE):
            return None
        return Revision.FALLBACKS, end_sizing(solve, _count_covered_intervals(state, solve.task))
    for release in RELEASES if result else ():
        is_eligible = result & release.results and (release.is_for_corrections or solve.correction is None)
        if is_eligible and (task := release.plan_task(state, solve)):
            return release.revision, task
    return None


def has_prior_release(state: State, solve: Solve) -> bool:
    """Whether the relaxed stage of `solve` is to give up a constraint before any device commits."""
    is_relaxed = solve.is_published and solve.task.staging.kind == StageKind.RELAX
    return is_relaxed and solve.has_search_time() and plan_release(state, solve) is not None


def may_publish(state: State, solve: Solve) -> bool:
    """Whether a plan is better than a release that has no time to search, or that needs slow answers."""
    is_due = solve.slow.resumed is not None or not solve.has_search_time()
    return is_due and is_publishable(state.roster.topology, solve)


def _classify_result(solve: Solve) -> Result:
    if solve.failure_cause in (FailureCause.INFEASIBLE, FailureCause.UNCONVERGED):
        return Result.INFEASIBLE
    if solve.is_published:
        return Result.BALANCED
    return Result(0) if solve.has_ended or solve.is_waiting or solve.task.staging.repair else Result.OPEN


def _contain_contradictions(state: State, solve: Solve) -> Task | None:
    """A site that contradicts itself would use up the time for the releases."""
    task = _contain_excesses(state, solve)
    held_sites = task.containment.held_sites if task and task.containment else []
    if not solve.bids.find_contradictions()[held_sites].any():
        return None
    if task and task.containment and _cut_fallbacks(state, solve):
        # The other sites' excesses may fit once the fallbacks are cut.
        last = solve.task.containment or create_containment(solve.bids)
        return replace(task, containment=replace(last, held_sites=held_sites, count=last.count + 1))
    return task


def _contain_excesses(state: State, solve: Solve) -> Task | None:
    tolerance_w = state.roster.parameters.balance_tolerance_w
    covered_count = _count_covered_intervals(state, solve.task)
    is_unannounced = find_unannounced_departures(
        solve, state.membership.declarations, covered_count, tolerance_w
    )
    is_suspended = find_suspended_sites(state.credit.ranges, solve.time_ms // INTERVAL_MS)
    containment = plan_containment(solve, is_suspended, is_unannounced, tolerance_w)
    # The refused bids may have been the only reason for the cuts.
    return None if containment is None else replace(solve.task, containment=containment, fallback_cuts_w={})


def _extend_ranges(state: State, solve: Solve) -> Task | None:
    task, parameters = solve.task, state.roster.parameters
    is_eligible = find_creditworthy_sites(state, solve.time_ms)
    is_failing = np.asarray(find_failing_ranges(state.credit.ranges).any((1, 2)))
    if task.correction is not None:
        # A correction widens ranges only while it has time, and relies on no site that has missed its rows.
        has_time = solve.time_ms < task.budget.deadline_ms - 2 * (LEAD_MS + MIN_REMAINING_MS)
        is_eligible = is_eligible & ~is_failing & has_time & task.budget.is_early(solve.time_ms)
    if solve.failure_cause is not None:
        extension_w = plan_range_extension(solve, is_eligible, parameters.balance_tolerance_w)
    else:
        prices = compute_highest_usual_prices(parameters, state.settlement.price_history, task.first_interval)
        scarcity_price, _ = compute_price_thresholds(state.roster.topology)
        is_failing = is_failing & ~find_repaired_sites(state, solve.time_ms)
        extension_w = plan_scarcity_extension(solve, is_eligible, is_failing, prices, scarcity_price)
    if extension_w is None:
        return None
    return replace(task, range_extensions_w=(*task.range_extensions_w, extension_w))


def _repair_decisions(state: State, solve: Solve) -> Task | None:
    """A site can make any decisions scarce, so repairs leave time for the rows after this one."""
    is_early = solve.task.budget.defer().is_early(solve.time_ms) and solve.has_search_time()
    return _repair_with_ranges(state, solve) if is_early else None


def _repair_with_ranges(state: State, solve: Solve) -> Task | None:
    task = plan_repair(state.roster.topology, solve)
    if task is None or (repair := task.staging.repair) is None or repair.scarce_w is None:
        return task
    is_failing = find_failing_ranges(state.credit.ranges).any((1, 2))
    # An excess of draw, which is the first side, needs the first direction, which is supply.
    is_scarce = np.asarray(repair.scarce_w.any((1, 3))).T
    extension_w = plan_switching_extension(
        solve, find_creditworthy_sites(state, solve.time_ms) & ~is_failing, is_scarce
    )
    if extension_w is None:
        return task
    return replace(
        task,
        range_extensions_w=(*task.range_extensions_w, extension_w),
        revisions=(*task.revisions, Revision.RANGES),
    )


def _cut_margins(state: State, solve: Solve) -> Task | None:
    plan_cuts = plan_margin_reduction if solve.failure_cause is None else plan_margin_removal
    cuts = plan_cuts(state.roster.topology, solve)
    return None if cuts is None else replace(solve.task, margin_cuts=cuts)


def _relax_ramps(state: State, solve: Solve) -> Task | None:
    """After a relaxed plan, the generators are still catching up with their rows."""
    if state.schedule is not None and not state.is_ramp_relaxed:
        plan = state.schedule.plan
        # A solve was published in the interval in which this one opened, or in the one before.
        if plan.first_interval - (plan.correction is None) >= solve.task.first_interval - 2:
            return None
    return relax_ramps(solve, state.roster.parameters.balance_tolerance_w)


def _cut_fallbacks(state: State, solve: Solve) -> Task | None:
    covered_count = _count_covered_intervals(state, solve.task)
    if (task := plan_fallback_cuts(solve, covered_count)) or not solve.is_published:
        return task
    first_interval, power_w = solve.task.first_interval, solve.bids.answers.power_w[:, ELECTRICITY]
    import_micros = get_import_prices(
        state.settlement.tariffs.values(), range(first_interval, first_interval + HORIZON), power_w
    )
    import_price = int(import_micros.max()) * PRICE_SCALE // MICROS_PER_CURRENCY
    return plan_sizing(solve, covered_count, compute_price_thresholds(state.roster.topology)[0], import_price)


def _drop_harmful_shifts(state: State, solve: Solve) -> Task | None:
    if not solve.task.shift_w.any():
        return None
    topology = state.roster.topology
    is_harmful = find_overloading_shifts(topology, solve) | find_scarce_shifts(topology, solve)
    return release_shift(solve.task, solve.task.shift_w * ~is_harmful) if is_harmful.any() else None


def _drop_scarce_shifts(state: State, solve: Solve) -> Task | None:
    """Once the bids prove scarcity, the rounds that would raise the price to its maximum add nothing."""
    is_scarce, signs = find_scarce_shifts(state.roster.topology, solve), -np.sign(solve.task.shift_w)
    if not is_scarce.any() or solve.task.staging.is_repairable:
        return None
    scarcity_price, cap = compute_price_thresholds(state.roster.topology)
    thresholds = np.where(solve.first_prices * signs <= scarcity_price, scarcity_price, cap)
    full, is_free = solve.include_all_rows(), ~find_held_sites(solve) | solve.is_at_offer
    is_free |= solve.tracker.is_detached
    bids = full.bids.answers.select(is_free), full.search.limits_w[is_free], full.imbalance_w
    is_proven = find_proven_scarcity(*bids, signs, thresholds, full.search.balance_tolerance_w)
    # A larger shortage keeps the stores' marginal values high until the search has found its own price.
    is_proven &= (full.imbalance_w + full.task.shift_w) * signs <= full.search.balance_tolerance_w
    # A wider range has priority, and only the search's result shows whether it is needed.
    if not is_proven[is_scarce].all() or _extend_ranges(state, full):
        return None
    return release_shift(solve.task, solve.task.shift_w * ~is_scarce)


def _drop_market_shift(state: State, solve: Solve) -> Task | None:
    """Give up the shift of the market with the largest shortage."""
    sizes_w = np.abs(find_failing_excesses(solve, state.roster.parameters.balance_tolerance_w)).max(0)
    old_shift_w = stack_shifts_w(state.settlement.positions, solve.task.first_interval)
    return reduce_shift(solve, int(sizes_w.max(1).argmax()), old_shift_w)


def _count_covered_intervals(state: State, task: Task) -> int:
    """Return how many of the first intervals of `task` the last schedule covers."""
    return state.schedule.plan.first_interval + HORIZON - task.first_interval if state.schedule else 0


RELEASES: Final = (
    Release(None, Result.INFEASIBLE, _contain_contradictions),
    Release(Revision.RANGES, Result.BALANCED | Result.INFEASIBLE, _extend_ranges, is_for_corrections=True),
    Release(
        Revision.COMMITMENT,
        Result.BALANCED | Result.INFEASIBLE | Result.OPEN,
        _repair_decisions,
        is_for_corrections=True,
    ),
    Release(Revision.SHIFT, Result.BALANCED, _drop_harmful_shifts),
    Release(Revision.SHIFT, Result.OPEN, _drop_scarce_shifts),
    Release(Revision.MARGINS, Result.BALANCED | Result.INFEASIBLE, _cut_margins),
    Release(Revision.RAMPS, Result.INFEASIBLE, _relax_ramps),
    Release(Revision.FALLBACKS, Result.BALANCED | Result.INFEASIBLE, _cut_fallbacks),
    Release(None, Result.INFEASIBLE, _contain_excesses),
    Release(Revision.SHIFT, Result.INFEASIBLE, _drop_market_shift),
    Release(Revision.SHIFT, Result.BALANCED | Result.INFEASIBLE, restore_shifts, is_for_corrections=True),
    Release(
        Revision.HORIZON, Result.BALANCED | Result.INFEASIBLE, drop_later_intervals, is_for_corrections=True
    ),
    Release(Revision.RELIEF, Result.BALANCED | Result.INFEASIBLE, reduce_relief, is_for_corrections=True),
    Release(Revision.COMMITMENT, Result.INFEASIBLE, _repair_with_ranges, is_for_corrections=True),
)
