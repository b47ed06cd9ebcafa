"""The stages of the sites' on/off decisions. Each is a convex search, and a revision of one solve.

    keep ---scarce---> RELAX ---> WAVE ---> ... ---> FIRM ---> published
                                   ^                  |
                                   +------scarce------+  a repair

1. A stage with a relaxed bid only estimates the prices, and ends without closing. The next one is a wave. It
   is FIRM after the last wave, or if time is short. So no relaxed bid is published.
2. A wave's threshold falls from one wave to the next, so the devices that are furthest from feasible commit
   while the others can still make up for them. Sites of similar size take turns, since identical units would
   otherwise all round the same way.
3. Decisions are *scarce* if they make the solve infeasible, or take a price beyond the band of the relaxed
   prices. Kept ones are then relaxed.
4. A *repair* returns to the end of the relaxed stage. Its requests add to what a commitment costs that
   deviates in the direction of the scarcity. Those costs accumulate, so each repair tries other decisions.
5. Only a solve without decisions can be proven infeasible. One that fails with them is UNCONVERGED.

journal/commitment.md has the evidence for the constants.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.schedule import Relaxation
from gridquorum.market.solve.search import save_search
from gridquorum.market.solve.search_state import Phase
from gridquorum.market.solve.shifts import compute_price_thresholds
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.market.solve.staging import Staging
from gridquorum.market.topology.feeder_tree import ROOT, get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.stages import StageKind
from gridquorum.protocol.units import HORIZON, Int64Array

# A stage's prices are accurate enough at this `Search.gap_percent`: in the relaxed stage, and in a later one.
RELAXED_GAP_PERCENT: Final = 800
WAVE_GAP_PERCENT: Final = 800
MIN_STEP_COUNT: Final = 2
# Each wave's threshold is the district's mean draw, shifted by this.
WAVE_SHIFTS: Final = (7, 10, 13)
# The rounds that a stage must leave for the firm one, and for a wave before it.
FIRM_ROUND_COUNT: Final = 12
WAVE_ROUND_COUNT: Final = 24
# How often scarce decisions are repaired: if they are infeasible or pass the price cap, and otherwise.
MAX_REPAIR_COUNT: Final = 12
MAX_OPTIONAL_REPAIR_COUNT: Final = 2
# A price beyond the cap may be an overshoot until the stage has had this many steps.
OVERSHOOT_STEP_COUNT: Final = 6


def plan_wave(solve: Solve) -> Task | None:
    """Apply rules 1 and 2. Return None unless a stage with a relaxed bid has ended."""
    if not (solve.bids.is_relaxed.any() and _has_relaxed_stage_ended(solve)):
        return None
    staging, sites = _record_relaxation(solve), np.flatnonzero(solve.bids.is_relaxed)
    return replace(solve.task, staging=_open_wave(solve, staging, sites))


def plan_repair(topology: Topology, solve: Solve) -> Task | None:
    """Apply rules 3 and 4. Return None unless the decisions in `solve` are scarce."""
    staging, (_, cap) = solve.task.staging, compute_price_thresholds(topology)
    if (band := solve.expected_band) is None or (prices := solve.search.prices) is None:
        return None
    zones = solve.exchange.zones
    band = band[:, [ROOT, *map(get_node, zones.feeders)]]
    is_scarce = (prices < band[0]) | (prices > band[1])
    is_severe = solve.failure_cause is not None or bool((np.abs(prices[is_scarce]) > cap).any())
    if staging.repair_count >= (MAX_REPAIR_COUNT if is_severe else MAX_OPTIONAL_REPAIR_COUNT):
        return None
    is_known = solve.has_ended or _is_accurate(solve, WAVE_GAP_PERCENT)
    is_known |= is_severe and solve.search.step_count >= OVERSHOOT_STEP_COUNT
    if not (is_known and (is_severe or is_scarce.any())):
        return None
    if (start := staging.relaxed_search) is None:
        return replace(solve.task, staging=staging.relax())
    changes = (prices - zones.add_premiums(start.prices, start.premiums)).clip(-cap, cap) * is_scarce // 2
    changes = changes[topology.tree.find_zones(zones.feeders)]
    costs = np.stack((changes.clip(0), (-changes).clip(0)))
    if staging.rounding_costs is not None:
        costs += staging.rounding_costs
    staging = replace(staging, repair_count=staging.repair_count + 1, wave_count=0, rounding_costs=costs)
    sites = np.array(staging.switching_sites, np.int64)
    return replace(solve.task, staging=_open_wave(solve, staging, sites), search=start)


def list_staged_sites(old: Solve, staging: Staging) -> list[int]:
    """Return the sites whose local problems may change as `old` moves on to `staging`."""
    if staging.number == old.task.staging.number:
        return []
    # A site without a bid may have read the last stage.
    sites = np.flatnonzero(old.bids.is_relaxed | (old.bids.accepted_rounds == 0)).tolist()
    is_reopened = staging.kind == StageKind.RELAX or staging.repair_count > old.task.staging.repair_count
    return [*sites, *staging.switching_sites * is_reopened]


def _has_relaxed_stage_ended(solve: Solve) -> bool:
    search = solve.search
    if solve.failure_cause is not None or search.prices is None:
        return False
    if solve.is_published or search.phase != Phase.SEARCHING or not _has_time(solve, FIRM_ROUND_COUNT):
        return True
    is_first = solve.task.staging.kind == StageKind.RELAX
    return _is_accurate(solve, RELAXED_GAP_PERCENT if is_first else WAVE_GAP_PERCENT)


def _is_accurate(solve: Solve, gap_percent: int) -> bool:
    """A leader must not shape the decisions by choosing who is heard."""
    search = solve.search
    return search.step_count >= MIN_STEP_COUNT and search.gap_percent <= gap_percent and not solve.is_waiting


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
    relaxation = Relaxation(first_interval, prices[0], solve.exchange.zones.list_premiums(prices), sites)
    search = replace(save_search(solve.search, first_interval), step_count=0)
    return replace(staging, relaxation=relaxation, relaxed_search=search)


def _open_wave(solve: Solve, staging: Staging, sites: Int64Array) -> Staging:
    """`sites` are relaxed as it begins."""
    staging = replace(staging, number=staging.number + 1, wave_count=staging.wave_count + 1)
    if staging.wave_count > len(WAVE_SHIFTS) or not _has_time(solve, WAVE_ROUND_COUNT):
        return replace(staging, kind=StageKind.FIRM, thresholds_w={})
    draw_w = int(solve.include_all_rows().bids.answers.power_w.clip(0).sum()) // HORIZON
    sites = sites[np.argsort(-solve.bids.max_width_w[sites], kind="stable")]
    sites = sites[(staging.wave_count + staging.repair_count + 1) % min(len(sites), 2) :: 2]
    thresholds_w = dict.fromkeys(sites.tolist(), 1 + (draw_w >> WAVE_SHIFTS[staging.wave_count - 1]))
    return replace(staging, kind=StageKind.WAVE, thresholds_w=thresholds_w)
