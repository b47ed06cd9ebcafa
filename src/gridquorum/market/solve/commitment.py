"""The stages of the sites' on/off decisions. Each is a convex search, and a revision of one solve.

    keep <--> repair ---scarce---> RELAX ---> WAVE ---> ... ---> FIRM <--> repair

1. A stage with a relaxed bid only estimates the prices, and ends without closing. The next one is a wave. It
   is FIRM after the last wave, or if time is short. So no relaxed bid is published.
2. A wave's threshold falls from one wave to the next, so the devices that are furthest from feasible commit
   while the others can still make up for them. Sites of similar size take turns, since identical units would
   otherwise all round the same way.
3. Decisions are *scarce* if they make the solve infeasible, or take a price beyond the band of the relaxed
   prices. A repair (see `repairs.py`) then seeks some that balance within it, and a FIRM stage follows.
4. If kept decisions are still scarce after that, the relaxed prices are outdated, and all sites relax.
5. New decisions that are still infeasible give way to the published ones, once. Then the repair resumes.
6. A correction has one short repair, and then gives up relief instead. So its own interval has no cap.
   If that repair has ended unforced and the stage after it does not balance, it first resumes, forced.
7. Only a solve without decisions can be proven infeasible. One that fails with them is UNCONVERGED.
8. Probes do not await narrow LAGGING sites without decisions, whose last answers stand for them. The stage
   after the repair does.

journal/commitment.md has the evidence for the constants.
"""

from typing import Final, cast

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.schedule import Relaxation
from gridquorum.market.exchange.certificate import WIDE_SITE_DIVISOR
from gridquorum.market.exchange.zones import Zones
from gridquorum.market.solve.attendance import find_held_sites
from gridquorum.market.solve.failures import find_silent_sites
from gridquorum.market.solve.repairs import SIDE_SIGNS, Repair, advance_repair
from gridquorum.market.solve.search import save_search
from gridquorum.market.solve.search_state import Phase
from gridquorum.market.solve.shifts import compute_price_thresholds
from gridquorum.market.solve.site_tracker import SiteState
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.market.solve.staging import Staging
from gridquorum.market.topology.feeder_limits import UNLIMITED_W
from gridquorum.market.topology.feeder_tree import ROOT, FeederTree, get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.stages import StageKind
from gridquorum.protocol.units import HORIZON, VECTOR_SHAPE, Int64Array

# A stage's prices are accurate enough at the first `Search.gap_percent`, and a wave's at the second.
ACCURATE_GAP_PERCENT: Final = 800
WAVE_GAP_PERCENT: Final = 3000
MIN_STEP_COUNT: Final = 2
# Each wave's threshold is the district's mean draw, shifted by this.
WAVE_SHIFTS: Final = (9, 9, 11, 11)
# The rounds that must be left for a firm stage, and for a wave before it.
FIRM_ROUND_COUNT: Final = 12
WAVE_ROUND_COUNT: Final = 24
# The turns of a repair for each switching site and in all, and those of kept decisions or a correction.
TURN_COUNT_PER_SITE: Final = 64
MAX_TURN_COUNT: Final = 256
MAX_SHORT_TURN_COUNT: Final = 32
# The extreme price is this fraction of the maximum. A stage that passes it counts as infeasible.
EXTREME_PRICE_DIVISOR: Final = 4
# Until the first repair, so does one that passes this multiple of the price cap.
SEVERE_CAP_FACTOR: Final = 4
# Such a price may be an overshoot until the stage has had this many steps.
OVERSHOOT_STEP_COUNT: Final = 6


def plan_next_stage(topology: Topology, solve: Solve) -> Task | None:
    """Return None unless a probe, or a stage with a relaxed bid, has ended."""
    if solve.task.staging.repair is not None:
        return _plan_probe(topology.tree, solve)
    if not (solve.bids.is_relaxed.any() and _has_relaxed_stage_ended(topology, solve)):
        return None
    return replace(solve.task, staging=_open_wave(solve, _record_relaxation(solve)))


def plan_repair(topology: Topology, solve: Solve) -> Task | None:
    """Apply rules 3 to 6. Return None unless the decisions in `solve` are scarce."""
    if (scarce_prices := _find_scarce_prices(solve)) is None or not _is_repair_due(
        topology, solve, scarce_prices
    ):
        return None
    staging, ended = solve.task.staging, solve.task.staging.ended_repair
    if solve.bids.is_relaxed.any():
        staging = _record_relaxation(solve).move_on(StageKind.FIRM)
    elif ended is None:
        staging = _open_repair(solve, _create_repair(topology, solve, scarce_prices))
    elif solve.correction is not None and (ended.is_forced or _is_nearly_balanced(solve)):
        return None
    elif solve.correction is None and staging.relaxed_search is None:
        staging = staging.move_on(StageKind.RELAX)
    elif solve.correction is None and staging.may_keep:
        staging = replace(staging.move_on(None), may_keep=False)
    elif ended.turn_count < ended.max_turn_count and solve.has_search_time():
        # The stage counts as some turns, which limits the stages.
        scarce_w = _measure_scarcity(topology, solve, scarce_prices)
        staging = _open_repair(solve, ended.resume(scarce_w, ended.turn_count + FIRM_ROUND_COUNT))
    else:
        return None
    return replace(solve.task, staging=staging)


def _find_scarce_prices(solve: Solve) -> Int64Array | None:
    """Return by side and zone the magnitudes of the prices beyond the band, and 0 for the others."""
    if (band := solve.expected_band) is None or (prices := solve.search.prices) is None:
        return None
    edges = SIDE_SIGNS * band[::-1, _list_nodes(solve.exchange.zones)]
    if solve.failure_cause is not None:
        edges = edges.clip(max=solve.exchange.max_price // EXTREME_PRICE_DIVISOR)
    return np.asarray(np.abs(prices) * (SIDE_SIGNS * prices > edges))


def _is_repair_due(topology: Topology, solve: Solve, scarce_prices: Int64Array) -> bool:
    is_optional, severe_price = (
        solve.task.staging.is_repairable,
        solve.exchange.max_price // EXTREME_PRICE_DIVISOR,
    )
    if is_optional:
        severe_price = min(severe_price, SEVERE_CAP_FACTOR * compute_price_thresholds(topology)[1])
    is_severe = scarce_prices.max() > severe_price and solve.search.step_count >= OVERSHOOT_STEP_COUNT
    if solve.failure_cause is not None:
        return True
    if is_severe:
        # A site that has just fallen silent may be the cause, and only a failure leads to awaiting it.
        lost_sites = np.flatnonzero(find_silent_sites(solve) & solve.tracker.is_present).tolist()
        return not any(map(solve.may_await, lost_sites))
    return is_optional and bool(scarce_prices.any()) and _is_nearly_balanced(solve)


def _create_repair(topology: Topology, solve: Solve, scarce_prices: Int64Array) -> Repair:
    staging, was_feasible, limits = solve.task.staging, _is_nearly_balanced(solve), scarce_prices.max(1)
    if solve.tracker.is_paced(solve.stage):
        # Paced rounds leave no time for a later stage to show that these decisions are infeasible.
        was_feasible &= not solve.find_excesses(solve.search.balance_tolerance_w).any()
    sites = tuple(_sort_by_width(solve, np.array(staging.switching_sites, np.int64)).tolist())
    is_short = staging.relaxed_search is None or solve.correction is not None
    max_turn_count = MAX_SHORT_TURN_COUNT if is_short else MAX_TURN_COUNT
    limits = np.where(limits > 0, limits, limits.max())
    return Repair(
        sites,
        solve.number,
        min(TURN_COUNT_PER_SITE * len(sites), max_turn_count),
        np.abs(cast(Int64Array, solve.expected_band)).max(0),
        solve.exchange.max_price // EXTREME_PRICE_DIVISOR,
        limits if was_feasible else np.full_like(limits, compute_price_thresholds(topology)[1]),
        was_feasible,
        SIDE_SIGNS * solve.include_all_rows().bids.answers.power_w,
        _measure_scarcity(topology, solve, scarce_prices),
    )


def _measure_scarcity(topology: Topology, solve: Solve, scarce_prices: Int64Array) -> Int64Array:
    """Return `Repair.scarce_w`. A balanced stage's scarce prices count as an excess of the tolerance."""
    excess_w = (SIDE_SIGNS * solve.include_all_rows().find_excesses(0)).clip(
        0
    ) + solve.search.balance_tolerance_w
    scarce_w = np.zeros((2, topology.tree.node_count, *VECTOR_SHAPE), np.int64)
    scarce_w[:, _list_nodes(solve.exchange.zones)] = excess_w * (scarce_prices > 0)
    return scarce_w


def _open_repair(solve: Solve, repair: Repair) -> Staging:
    """Half of the remaining time is left for a firm stage, and for giving up a constraint instead."""
    end_ms = (solve.time_ms + solve.task.budget.deadline_ms) // 2
    return replace(solve.task.staging.move_on(StageKind.FIRM), repair=repair, repair_end_ms=end_ms)


def _is_nearly_balanced(solve: Solve) -> bool:
    return solve.failure_cause is None and (solve.is_published or _is_accurate(solve, ACCURATE_GAP_PERCENT))


def list_staged_sites(old: Solve, staging: Staging) -> list[int]:
    """Return the sites whose local problems may change as `old` moves on to `staging`."""
    if staging.number == old.task.staging.number:
        return []
    if staging.repair is not None and staging.repair.limits_w:
        return list(staging.repair.limits_w)
    # A site without a bid may have read the last stage.
    sites = np.flatnonzero(old.bids.is_relaxed | (old.bids.accepted_rounds == 0)).tolist()
    return [*sites, *staging.switching_sites * (staging.kind in (None, StageKind.RELAX))]


def find_unprobed_sites(old: Solve, staging: Staging) -> Mask:
    """Apply rule 8 as `old` moves on to `staging`."""
    is_unprobed = old.tracker.find_sites(SiteState.LAGGING) & (staging.repair is not None)
    is_unprobed[list(staging.switching_sites)] = False
    width_w = old.bids.bounds_w.sum(2)
    is_small = WIDE_SITE_DIVISOR * width_w[is_unprobed].sum(0) <= width_w.sum(0)
    # No probe changes a market in which no site with decisions trades.
    is_probed = width_w[list(staging.switching_sites)].any(0)
    return np.asarray(is_unprobed & is_small[is_probed].all())


def _plan_probe(tree: FeederTree, solve: Solve) -> Task | None:
    staging, zones = solve.task.staging, solve.exchange.zones
    if (repair := staging.repair) is None or solve.has_ended:
        return None
    has_answered = (solve.bids.answered_rounds >= solve.revision_round) | solve.is_at_offer
    is_missing = ~has_answered & ~find_held_sites(solve)
    is_overdue = solve.time_ms >= staging.repair_end_ms
    if is_missing[repair.list_awaited_sites()].any() and not is_overdue:
        return None
    limits_w = np.full((2, tree.node_count, *VECTOR_SHAPE), UNLIMITED_W)
    limits_w[:, _list_nodes(zones)] = zones.upper_w, -zones.lower_w
    limits_w[:, ROOT] = SIDE_SIGNS[:, 0] * solve.task.shift_w
    advanced = advance_repair(repair, tree, limits_w, solve.bids.answers.power_w, has_answered)
    if advanced is None or is_overdue:
        return replace(solve.task, staging=replace(staging, repair=None, ended_repair=repair))
    is_new_turn = advanced.turn_count > repair.turn_count
    return replace(solve.task, staging=replace(staging, number=staging.number + is_new_turn, repair=advanced))


def _has_relaxed_stage_ended(topology: Topology, solve: Solve) -> bool:
    search = solve.search
    if solve.failure_cause is not None or search.prices is None:
        return False
    if solve.is_published or search.phase == Phase.BALANCING or not _has_time(solve, FIRM_ROUND_COUNT):
        return True
    if solve.task.staging.kind != StageKind.RELAX:
        return _is_accurate(solve, WAVE_GAP_PERCENT)
    if not _is_accurate(solve, ACCURATE_GAP_PERCENT):
        return False
    # Only a balanced search shows whether a release is due, on which the decisions would depend.
    is_scarce = np.abs(search.prices).max() > compute_price_thresholds(topology)[0]
    return not is_scarce and solve.include_all_rows().bids.find_cuts(None) is None


def _is_accurate(solve: Solve, gap_percent: int) -> bool:
    """A leader must not shape the decisions by choosing who is heard."""
    search = solve.search
    is_complete = not (solve.is_waiting or solve.may_be_censored)
    return search.step_count >= MIN_STEP_COUNT and search.gap_percent <= gap_percent and is_complete


def _has_time(solve: Solve, round_count: int) -> bool:
    return solve.has_search_time(round_count * solve.tracker.round_ms)


def _record_relaxation(solve: Solve) -> Staging:
    """Only a stage that relaxes all sites gives the relaxed prices, since one site alone could set them."""
    staging, bids, prices = solve.task.staging, solve.bids, solve.search.prices
    is_switching, known_sites = bids.is_relaxed.copy(), list(staging.switching_sites)
    # A site whose bid is firm although it may be relaxed has no switchable device.
    is_switching[known_sites] |= (bids.accepted_rounds[known_sites] == 0) | (staging.kind != StageKind.RELAX)
    sites, first_interval = tuple(np.flatnonzero(is_switching).tolist()), solve.task.first_interval
    if staging.kind != StageKind.RELAX or prices is None:
        return replace(staging, relaxation=staging.relaxation and replace(staging.relaxation, sites=sites))
    usual_prices = staging.relaxation.usual_prices if staging.relaxation else None
    search = replace(save_search(solve.search, first_interval), step_count=0)
    power_w = {site: search.reference_w[site].copy() for site in np.flatnonzero(bids.is_relaxed).tolist()}
    premiums = solve.exchange.zones.list_premiums(prices)
    relaxation = Relaxation(first_interval, prices[0], premiums, sites, power_w, usual_prices)
    return replace(staging, relaxation=relaxation, relaxed_search=search)


def _open_wave(solve: Solve, staging: Staging) -> Staging:
    if staging.wave_count >= len(WAVE_SHIFTS) or not _has_time(solve, WAVE_ROUND_COUNT):
        return staging.move_on(StageKind.FIRM)
    draw_w = int(solve.include_all_rows().bids.answers.power_w.clip(0).sum()) // HORIZON
    sites = _sort_by_width(solve, np.flatnonzero(solve.bids.is_relaxed))
    sites = sites[staging.wave_count % min(len(sites), 2) :: 2]
    thresholds_w = dict.fromkeys(sites.tolist(), 1 + (draw_w >> WAVE_SHIFTS[staging.wave_count]))
    return replace(
        staging.move_on(StageKind.WAVE), wave_count=staging.wave_count + 1, thresholds_w=thresholds_w
    )


def _sort_by_width(solve: Solve, sites: Int64Array) -> Int64Array:
    return sites[np.argsort(-solve.bids.max_width_w[sites], kind="stable")]


def _list_nodes(zones: Zones) -> list[int]:
    return [ROOT, *map(get_node, zones.feeders)]
