"""Derives the terms of a solve from the state and its task: the ranges, held vectors, margins and offer."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.corrections import plan_correction
from gridquorum.market.balancing.later_bounds import compute_later_bounds
from gridquorum.market.balancing.limits import list_limits
from gridquorum.market.balancing.margins import compute_margins
from gridquorum.market.core.arrays import Mask, stack_bounds
from gridquorum.market.core.block import BlockInput
from gridquorum.market.core.schedule import Correction
from gridquorum.market.credit.cases import get_flagged_sites, get_quarantined_sites
from gridquorum.market.credit.ranges import (
    BidRanges,
    clip_to_range,
    compute_bid_ranges,
    find_failing_ranges,
    find_trusted_sites,
    measure_range,
)
from gridquorum.market.exchange.update import WarmStart, start_exchange
from gridquorum.market.solve.admission import BidTable
from gridquorum.market.solve.fallback_cuts import apply_fallback_cuts
from gridquorum.market.solve.grid_offers import create_grid_offer
from gridquorum.market.solve.repaired_ranges import project_repaired_ranges
from gridquorum.market.solve.requests import encode_terms
from gridquorum.market.solve.schedule_document import compute_held_vectors
from gridquorum.market.solve.site_tracker import SiteTracker
from gridquorum.market.solve.solve import Solve, Task, create_search
from gridquorum.market.solve.staging import compute_expected_band, create_probe, encode_stages
from gridquorum.market.state import State
from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.stages import StageKind
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, Int64Array


def create_solve(state: State, block: BlockInput, task: Task) -> Solve:
    """Return the next solve, in its first round."""
    parameters, topology = state.roster.parameters, state.roster.topology
    lower_w, upper_w = stack_bounds([standing.bounds for standing in state.membership.declarations])
    bounds_w = np.concatenate((-lower_w, upper_w), -1)
    standing_w = compute_held_vectors(state.schedule, state.membership.declarations, task.first_interval)
    limits = _compute_ranges(state, block.time_ms, task, bounds_w, standing_w)
    contained_sites = get_quarantined_sites(state.credit.cases)
    min_power_w = task.containment.min_power_w if task.containment else {}
    if task.containment is not None:
        for site, min_w in min_power_w.items():
            standing_w[site] = np.maximum(standing_w[site], min_w)
        np.copyto(standing_w, clip_to_range(standing_w, limits.metered_w), where=task.containment.is_clipped)
        kept_w = measure_range(standing_w) * ~task.containment.had_excess
        limits = limits.remove_excess(task.containment.is_narrowed, task.containment.has_no_margin, kept_w)
        contained_sites += task.containment.held_sites
    errors_w = state.balancing.flow_errors_w
    margins = compute_margins(
        topology,
        list_limits(state.balancing_input, task.first_interval),
        errors_w,
        task.shift_w,
        task.margin_cuts,
    )
    correction, warm_start = None, task.staging.relaxed_search or task.search or state.warm_start
    if task.staging.repair is not None and warm_start is not None:
        warm_start = create_probe(topology.tree, task.staging.repair, warm_start)
    later_bounds_w = None
    if task.correction is not None:
        if task.correction.is_single_interval:
            positions = state.settlement.positions
            later_bounds_w = compute_later_bounds(topology, positions, task.first_interval, margins, bounds_w)
        correction, margins, first_shift_w = plan_correction(
            state.balancing_input,
            task.correction,
            margins,
            limits,
            bounds_w,
            block.time_ms,
            task.budget.deadline_ms,
        )
        task = replace(task, shift_w=np.column_stack((first_shift_w, task.shift_w[:, 1:])))
        if correction.is_single_interval:
            standing_w[..., 1:] = 0
            task = replace(task, shift_w=task.shift_w * (np.arange(HORIZON) == 0))
        warm_start = warm_start and _include_current_interval(warm_start, task.first_interval, correction)
    held_w = clip_to_range(standing_w, limits.held_w, out=standing_w)
    apply_fallback_cuts(task, held_w)
    if correction is not None:
        held_w[..., 0] = correction.expected_w
    is_single_interval = correction is not None and correction.is_single_interval
    bids = BidTable.create(bounds_w, held_w, limits, is_single_interval, task.staging.kind == StageKind.FIRM)
    bids = bids.contain_sites(contained_sites)
    grid_sites = topology.grid_sites[-1:] if margins.grid_margins_w.any() else []
    margins_w = {site: encode_power_vector(margins.grid_margins_w) for site in grid_sites}
    zones = margins.create_zones(topology)
    exchange = start_exchange(parameters, upper_w - lower_w, warm_start, task.first_interval, zones)
    search = create_search(task, exchange, bids, parameters, is_cold=warm_start is None)
    is_published_search = task.is_repeat and not state.repeat.has_timed_out
    if warm_start is task.search and warm_start is not None and not is_published_search:
        # A site without a bid is tested against the prices at which it has its row.
        last = start_exchange(parameters, upper_w - lower_w, state.warm_start, task.first_interval, zones)
        search = replace(search, first_prices=last.requests.zone_prices)
    tracker = SiteTracker.create(state.is_site_expected, bids.is_contained, block.time_ms)
    return Solve(
        number=state.solve_count + 1,
        task=task,
        warm_start=warm_start,
        search=search,
        bids=bids,
        tracker=tracker.start_grace(parameters.grace_ms, block.time_ms),
        term=block.term,
        time_ms=block.time_ms,
        term_start_ms=block.time_ms,
        terms=encode_terms(
            limits,
            [standing.salt for standing in state.membership.declarations],
            margins_w,
            correction,
            encode_stages(topology.tree, task.staging),
            later_bounds_w,
            min_power_w,
        ),
        margins=margins,
        correction=correction,
        grid_offer=create_grid_offer(state, task.first_interval, bids, margins, correction is not None),
        expected_band=compute_expected_band(
            topology.tree, task.staging, state.warm_start, task.first_interval
        ),
        missing_sites={
            site: item for site, item in state.missing_sites.items() if item.end_ms > block.time_ms
        },
        earlier_deniers=state.schedule.plan.deniers if state.schedule else (),
    )


def add_first_offer(state: State, block: BlockInput, solve: Solve) -> Solve:
    """A grid connection signs its first tariff with its first bid, when `solve` is already open."""
    site = max(state.roster.topology.grid_sites, default=-1)
    if solve.grid_offer is not None or site not in state.settlement.tariffs or site >= solve.site_count:
        return solve
    return replace(solve, grid_offer=create_solve(state, block, solve.task).grid_offer)


def find_creditworthy_sites(state: State, time_ms: int) -> Mask:
    return find_trusted_sites(
        state.credit.ranges, get_flagged_sites(state.credit.cases), time_ms // INTERVAL_MS
    )


def _compute_ranges(
    state: State, time_ms: int, task: Task, bounds_w: Int64Array, standing_w: Int64Array
) -> BidRanges:
    # Unlike a fallback, a published row has been paid for.
    planned_w = standing_w if state.schedule is None else state.schedule.plan.power_w
    credit, interval = state.credit.ranges, time_ms // INTERVAL_MS
    flagged_sites = get_flagged_sites(state.credit.cases)
    limits = compute_bid_ranges(state.roster.topology, credit, flagged_sites, bounds_w, planned_w, interval)
    # With a narrower range than a correction's, a site would have to buy back what that has sold.
    is_corrected = task.correction is not None or interval in credit.redispatches
    if (repaired_w := project_repaired_ranges(state, time_ms, is_corrected)).any():
        is_trusted = find_creditworthy_sites(state, time_ms)[:, None, None]
        limits = limits.include_rows(np.minimum(repaired_w, bounds_w) * is_trusted)
    if task.correction is not None:
        limits = _keep_ranges_in_force(state, time_ms, limits, bounds_w, task.first_interval)
    for extension_w in task.range_extensions_w:
        limits = limits.add_excess(np.minimum(extension_w, bounds_w - limits.allowed_w))
    if task.min_allowed_w is not None:
        limits = limits.add_excess((np.minimum(task.min_allowed_w, bounds_w) - limits.allowed_w).clip(0))
    return limits


def _keep_ranges_in_force(
    state: State, time_ms: int, limits: BidRanges, bounds_w: Int64Array, interval: int
) -> BidRanges:
    """Finding the extensions again would delay a correction. The current rows may be an older plan's."""
    bounds_w = np.where(find_creditworthy_sites(state, time_ms)[:, None, None], bounds_w, limits.allowed_w)
    extension_w = np.max([np.zeros_like(bounds_w), *state.range_extensions_w.values()], 0)
    limits = limits.add_excess(np.minimum(extension_w, bounds_w - limits.allowed_w))
    # Otherwise each correction's rows would renew an undelivered excess for the next one.
    bounds_w = np.where(find_failing_ranges(state.credit.ranges), limits.allowed_w, bounds_w)
    rows_w = [item.power_w for key, item in state.settlement.positions.items() if key >= interval]
    return limits.include_rows(np.minimum(measure_range(np.stack(rows_w, -1)), bounds_w))


def _include_current_interval(warm_start: WarmStart, interval: int, correction: Correction) -> WarmStart:
    """The last plan usually begins after `interval`, which then starts from its first prices and weights."""
    columns = (np.arange(HORIZON) + interval - warm_start.first_interval).clip(0, HORIZON - 1)
    columns[-1] = HORIZON - 1
    reference_w = warm_start.reference_w.take(columns, -1)
    reference_w[..., 0] = correction.expected_w
    reference_w[..., 1:] *= not correction.is_single_interval
    prices, weights = warm_start.prices.take(columns, -1), warm_start.weights.take(columns, -1)
    premiums = tuple((feeder, premium.take(columns, -1)) for feeder, premium in warm_start.premiums)
    return WarmStart(interval, prices, reference_w, weights, premiums)
