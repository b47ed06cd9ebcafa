"""A held site's fallback is no trade yet, so it gives way before a roll fails or a signed bid is refused.

That holds in both markets, and whether the site is silent, has stopped answering or is excluded.
The site may not learn of the cut. But without a new schedule it would follow its fallback too, and no other
site would relieve the limit. Its first bid replaces the cut row.

It also gives way where it makes a price scarce. The bids at that price do not show how much they have shed,
so a *sizing* search is limited to the scarcity price, and the cut is the excess that remains.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.solve.attendance import find_held_sites
from gridquorum.market.solve.failures import find_failing_excesses
from gridquorum.market.solve.site_tracker import SiteState
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.protocol.outcome import Revision
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MARKET_COUNT, Int64Array

# For each attempt.
MAX_FALLBACK_CUT_COUNT: Final = 3
# A further cut exceeds the excess by this fraction. With no room to spare, a price can stay at its maximum.
# The first cut has no reserve, since no other site may be able to take it up.
RESERVE_DIVISOR: Final = 8
MAX_SIZING_COUNT: Final = 2
# A sizing search allows this multiple of the tariff, since no cut can lower a price that the tariff sets.
SIZING_TARIFF_FACTOR: Final = 2


def plan_sizing(solve: Solve, covered_count: int, scarcity_price: int, import_price: int) -> Task | None:
    """Return the task of a sizing search, if a fallback adds to a scarce price of the balanced `solve`."""
    task, price = solve.task, max(scarcity_price, SIZING_TARIFF_FACTOR * import_price)
    if (prices := solve.search.prices) is None or task.sizing_count >= MAX_SIZING_COUNT:
        return None
    signs = np.sign(prices) * (np.abs(prices) > price) * (np.arange(HORIZON) >= covered_count)
    if price >= solve.exchange.max_price or task.staging.repair is not None or not signs.any():
        return None
    is_eligible = _find_eligible_sites(solve)
    is_held = np.asarray(is_eligible.any(1))
    added_w = solve.bids.held_w[is_held] * solve.exchange.zones.spread(signs, is_held)
    if not (added_w * is_eligible[is_held, :, None] > MIN_TOLERANCE_W).any():
        return None
    return replace(task, sizing_price=price, sizing_count=task.sizing_count + 1)


def end_sizing(solve: Solve, covered_count: int) -> Task:
    """Return the task that follows the sizing search `solve`, whether or not that has balanced."""
    return replace(plan_fallback_cuts(solve, covered_count) or solve.task, sizing_price=None)


def plan_fallback_cuts(solve: Solve, covered_count: int) -> Task | None:
    """Return a task that cuts the fallbacks which overload a feeder, or which no site can balance.

    An overload within the balance tolerance counts too, since it would be published at the maximum price.
    The last schedule covers the solve's first `covered_count` intervals.
    """
    task, bids, zones = solve.task, solve.bids, solve.exchange.zones
    is_eligible = _find_eligible_sites(solve)
    max_count = MAX_FALLBACK_CUT_COUNT * (1 + (task.containment.count if task.containment else 0))
    cut_count = task.revisions.count(Revision.FALLBACKS) - task.sizing_count
    if cut_count >= max_count or not is_eligible.any():
        return None
    excess_w = find_failing_excesses(solve, 0)
    # A store also spreads an overload into the feeder's slack, where it fails nothing but sets the price.
    excess_w[1:] = zones.find_own_excesses(zones.sum_rows(bids.answers.power_w))[1:]
    is_stuck = 2 * solve.exchange.requests.zone_prices * np.sign(excess_w) > solve.exchange.max_price
    if (failing_signs := solve.search.failing_signs) is not None:
        # Where every site is held, no answer raises the price.
        is_stuck |= failing_signs * excess_w > 0
    if task.sizing_price is not None:
        is_stuck &= np.abs(solve.exchange.requests.zone_prices) >= task.sizing_price
        # A traded interval that was scarce in the last plan has no excess that a store has spread.
        was_ordinary = np.abs(solve.search.first_prices) < task.sizing_price
        is_stuck &= was_ordinary | (np.arange(HORIZON) >= covered_count)
    excess_w *= is_stuck
    # The shift gives way first.
    excess_w[0] = (excess_w[0] + task.shift_w).clip(excess_w[0].clip(max=0), excess_w[0].clip(0))
    cuts_w, is_cut = dict(task.fallback_cuts_w), False
    for zone in np.flatnonzero(excess_w.any((1, 2))).tolist():
        is_covered = zones.find_sites(zone) & is_eligible
        sites = np.flatnonzero(is_covered.any(1))
        fallbacks_w = bids.held_w[sites] * is_covered[sites, :, None] * (np.arange(HORIZON) >= covered_count)
        # The revision replaces a stale bid by the held vector, which may add more than that bid has.
        signs, change_w = np.sign(excess_w[zone]), bids.held_w[sites] - bids.answers.power_w[sites]
        added_w = (change_w * is_covered[sites, :, None]).sum(0) * signs
        # An excess that it removes from a traded interval is none that a store has spread.
        added_w = added_w.clip(-np.abs(excess_w[zone]) * (np.arange(HORIZON) < covered_count))
        shares_w = _share_excess(excess_w[zone] + added_w * signs, fallbacks_w, bool(task.fallback_cuts_w))
        for site, cut_w in zip(sites.tolist(), shares_w, strict=True):
            if cut_w.any():
                cuts_w[site], is_cut = cuts_w.get(site, 0) + cut_w, True
    return replace(task, fallback_cuts_w=cuts_w) if is_cut else None


def apply_fallback_cuts(task: Task, held_w: Int64Array) -> None:
    """Subtract the cuts in place. None changes the sign of a value, which a range may have reduced since."""
    for site, cut_w in task.fallback_cuts_w.items():
        held_w[site] -= cut_w.clip(held_w[site].clip(max=0), held_w[site].clip(0))


def _find_eligible_sites(solve: Solve) -> Mask:
    """Return by site and market whether its vector can be cut. A LAGGING site answers, and signs its row."""
    is_silent = find_held_sites(solve) & ~solve.tracker.find_sites(SiteState.LAGGING)
    is_eligible = np.repeat(is_silent[:, None], MARKET_COUNT, 1)
    is_eligible[solve.is_at_offer, ELECTRICITY] = False
    return is_eligible


def _share_excess(excess_w: Int64Array, fallbacks_w: Int64Array, has_reserve: bool) -> Int64Array:
    """Return each site's cut, in proportion to what its fallback adds to `excess_w`.

    A store spreads an overload over other intervals, so their excesses count too.
    """
    signs = np.sign(excess_w)
    added_w = (fallbacks_w * signs).clip(0)
    total_w, needed_w = added_w.sum(0), np.abs(excess_w)
    for is_in_direction in (signs > 0, signs < 0):
        is_cut = is_in_direction & (total_w > 0)
        spread_w = (np.abs(excess_w) * (is_in_direction & ~is_cut)).sum(-1, keepdims=True)
        needed_w += is_cut * (spread_w // is_cut.sum(-1, keepdims=True).clip(1))
    needed_w += (needed_w // RESERVE_DIVISOR + MIN_TOLERANCE_W) * has_reserve
    shares_ppm = -(-np.minimum(needed_w, total_w) * PPM // total_w.clip(1))
    return np.asarray(-(-added_w * shares_ppm // PPM) * signs)
