"""What the retries of an infeasible solve refuse, so that no bid beyond a meter's history stops the planning.

A real need and a false one have the same bids. The meter's history decides: a value beyond it may be refused,
and a value within it that its site has announced may not.
"""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.credit.ranges import SUPPLY, clip_to_range, measure_range
from gridquorum.market.membership.declarations import SiteDeclarations
from gridquorum.market.solve.admission import BidTable
from gridquorum.market.solve.failures import exceeds_shift, find_failing_excesses, find_silent_sites
from gridquorum.market.solve.solve import Containment, Solve
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import DAY_MS, HORIZON, MAX_POWER_W, Int64Array

MAX_CONTAINMENT_COUNT: Final = 6
# This many retries narrow only the ranges of sites that have bid beyond them.
TARGETED_CONTAINMENT_COUNT: Final = 2
# This many retries cut sold supply only in the failing intervals.
INTERVAL_CUT_COUNT: Final = MAX_CONTAINMENT_COUNT - 2
# A plan's mean draw has risen if it exceeds the last row's by this fraction of the metered range.
RISE_DIVISOR: Final = 16


def create_containment(bids: BidTable) -> Containment:
    """Return one that refuses nothing."""
    no_ranges, no_cells = np.zeros_like(bids.bounds_w, np.bool_), np.zeros_like(bids.held_w, np.bool_)
    return Containment(no_ranges, no_ranges, no_ranges, no_ranges, [], 0, no_cells)


def plan_containment(
    solve: Solve, is_suspended: Mask, is_unannounced: Mask, tolerance_w: int
) -> Containment | None:
    """Return None if nothing that a retry may refuse adds to the imbalance, or if the shift could end it.

    Only a bid in a failing zone and interval counts. The last plan was balanced, so the excesses that were
    added since then go first, and then the traded ones. The ranges' margins go last, and only those of the
    sites that had an excess, or all if the solve has a violator. A silent site cannot move its excess to
    another interval, so its first cut applies only to the failing ones. So do the cuts of a site that has
    sold supply for other intervals, while it follows them.
    """
    bids, excess_w = solve.bids, find_failing_excesses(solve, tolerance_w)
    last = solve.task.containment or create_containment(bids)
    if last.count >= MAX_CONTAINMENT_COUNT or not exceeds_shift(solve, excess_w, tolerance_w):
        return None
    power_w, signs = bids.answers.power_w, solve.exchange.zones.spread_signs(np.sign(excess_w))

    def compute_excesses(range_w: Int64Array, signs: Int64Array) -> Int64Array:
        beyond_w = power_w - clip_to_range(power_w, range_w)
        return beyond_w * (beyond_w * signs > 0)

    def find_excesses(range_w: Int64Array, signs: Int64Array) -> Mask:
        return measure_range(compute_excesses(range_w, signs)) > 0

    is_added, has_no_margin = (power_w - bids.held_w) * signs > tolerance_w, last.has_no_margin
    has_excess = has_added = find_excesses(bids.limits.metered_w, signs * is_added)
    # What a cut in single intervals leaves of the supply.
    floors_w = np.minimum(-bids.limits.metered_w[..., SUPPLY, None], bids.held_w)
    is_in_margin = np.zeros_like(has_added)
    is_unannounced = is_unannounced & ~has_added.any((1, 2))
    held_sites = np.flatnonzero(
        (is_suspended | is_unannounced | bids.find_contradictions()) & is_added.any((1, 2))
    ).tolist()
    # Once the imbalance has reversed, an earlier retry's limits keep standby plant from ending it.
    is_failing = np.broadcast_to(measure_range(signs) > 0, bids.bounds_w.shape)
    is_narrowed = last.is_narrowed & (is_failing | ~is_failing[..., ::-1]) | last.had_excess
    if not (has_added.any() or held_sites or (last.is_narrowed & ~is_narrowed).any()):
        has_excess = find_excesses(bids.limits.metered_w, signs)
        floors_w = -bids.limits.metered_w[..., SUPPLY, None]
        if not has_excess.any():
            has_violator = (is_suspended & (bids.violation_counts > 0)).any()
            is_cut, floors_w = last.had_excess | has_violator, -bids.limits.history_w[..., SUPPLY, None]
            is_cut[list(last.min_power_w), :, SUPPLY] = True
            is_in_margin = find_excesses(bids.limits.history_w, signs) & is_cut
            # The solve is repeated when a silent site returns, which may make a further cut needless.
            missing_w = (bids.bounds_w.sum(2) * is_failing.any(2))[find_silent_sites(solve)].sum()
            if not is_in_margin.any() or missing_w >= np.abs(excess_w).max():
                return _restore_cut_rows(bids, last, signs)
    is_beyond = (has_excess | is_in_margin)[..., SUPPLY, None] & (signs < 0) & (power_w < floors_w)
    if solve.correction is not None:  # The first value may always reach the held one.
        is_beyond[..., 0] &= floors_w[..., 0] <= bids.held_w[..., 0]
    min_power_w, is_spared = _cut_intervals(bids, last, np.where(is_beyond, floors_w, -MAX_POWER_W), signs)
    is_narrowed, has_excess = is_narrowed | has_excess & is_spared, has_excess & ~is_spared
    has_no_margin = has_no_margin | is_in_margin & ~is_spared
    is_clipped = last.is_clipped
    if last.count < TARGETED_CONTAINMENT_COUNT:
        is_first_cut = (bids.is_silent & has_excess.any((1, 2)) & ~is_clipped.any((1, 2)))[:, None, None]
        is_clipped = is_clipped | is_first_cut & (compute_excesses(bids.limits.metered_w, signs) != 0)
        has_excess = has_excess & ~is_first_cut
    # Liars that take turns would otherwise use up the retries.
    if last.count >= TARGETED_CONTAINMENT_COUNT and has_added.any():
        is_narrowed = is_narrowed | is_failing
    if last.count == MAX_CONTAINMENT_COUNT - 1 and has_excess.any():
        has_excess = is_failing
    return Containment(
        is_narrowed | has_excess,
        last.had_excess | has_excess,
        last.has_added | has_added,
        has_no_margin,
        sorted({*last.held_sites, *held_sites}),
        last.count + 1,
        is_clipped,
        min_power_w,
    )


def _cut_intervals(
    bids: BidTable, last: Containment, floors_w: Int64Array, signs: Int64Array
) -> tuple[dict[int, Int64Array], Mask]:
    """Return the next `min_power_w`, and the ranges that stay because it has taken in their `floors_w`.

    A narrower range would also cancel the supply that is sold for the other intervals, without a charge.
    """
    min_power_w, is_spared = dict(last.min_power_w), np.zeros_like(last.had_excess)
    if last.count >= INTERVAL_CUT_COUNT:
        return min_power_w, is_spared
    metered_w = -bids.limits.metered_w[..., SUPPLY, None]
    has_sold = ((bids.held_w < metered_w) & (signs >= 0)).any(2)
    is_eligible = has_sold & (floors_w > -MAX_POWER_W).any(2) & ~bids.is_silent[:, None]
    for site in np.flatnonzero(is_eligible.any(1)).tolist():
        last_w = last.min_power_w.get(site, -MAX_POWER_W)
        if (bids.answers.power_w[site] >= last_w).all():
            # A site that could move its excess to another interval would use up the retries.
            sold_w = np.where(
                is_eligible[site, :, None], np.minimum(bids.held_w[site], metered_w[site]), last_w
            )
            min_power_w[site] = np.maximum(np.maximum(last_w, sold_w), floors_w[site])
            is_spared[site, :, SUPPLY] = True
    return min_power_w, is_spared


def _restore_cut_rows(bids: BidTable, last: Containment, signs: Int64Array) -> Containment | None:
    """Widen to their last rows the ranges whose cuts add to the imbalance, or return None if none does.

    The other party of a cut trade may be held at its row, or be unable to leave it.
    """
    allowed_w = bids.limits.allowed_w
    opposing_w = measure_range(bids.held_w * (bids.held_w * signs < 0))
    is_cut = last.had_excess & (opposing_w >= allowed_w.clip(1)) & (allowed_w < bids.bounds_w)
    if not is_cut.any():
        return None
    had_excess, has_no_margin = last.had_excess & ~is_cut, last.has_no_margin & ~is_cut
    return replace(last, had_excess=had_excess, has_no_margin=has_no_margin, count=last.count + 1)


def find_unannounced_departures(
    solve: Solve, standings: Sequence[SiteDeclarations], covered_count: int, tolerance_w: int
) -> Mask:
    """Return the sites that cause a shortage by going back on their rows, without a notice or a request.

    The rows cover the solve's first `covered_count` intervals. More draw in single intervals is no departure,
    since a site may store energy ahead of a shortage.
    """
    bids, is_departing = solve.bids, np.zeros(solve.site_count, np.bool_)
    if solve.failure_cause != FailureCause.INFEASIBLE:
        return is_departing
    is_short = solve.exchange.zones.spread_signs(np.sign(find_failing_excesses(solve, tolerance_w))) > 0
    rise_w = (bids.answers.power_w - bids.held_w) * (np.arange(HORIZON) < covered_count)
    has_withdrawn = (np.minimum(rise_w, -bids.held_w) * is_short).max(-1) > tolerance_w
    has_risen = RISE_DIVISOR * rise_w.sum(-1) > HORIZON * bids.limits.metered_w.max(-1)
    # An older bid may answer ordinary prices, at which it needs no notice.
    is_current = bids.answered_rounds == solve.round - 1
    for site in np.flatnonzero((has_withdrawn | (has_risen & is_short.any(-1))).any(1) & is_current).tolist():
        bid = bids.entries.get_entry(site).payload
        has_requested = standings[site].has_recent_request(solve.time_ms, DAY_MS)
        is_departing[site] = isinstance(bid, Bid) and not (bid.has_notice or has_requested)
    return is_departing
