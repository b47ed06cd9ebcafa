"""A grid connection that stops answering in a search leaves a bid for prices that have since moved.

The other sites would balance around that bid at any price. A solve is retried once for such a supplier (see
`list_lost_suppliers`). Where that is no longer possible, the connection's offer answers for it.
"""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.solve.failures import may_await_suppliers
from gridquorum.market.solve.grid_offer import GridOffer
from gridquorum.market.solve.site_tracker import MAX_STALE_ROUND_COUNT, SiteState
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.units import ELECTRICITY


def discard_stale_grid_bid(solve: Solve) -> Solve:
    """Call before the open round closes. The site then counts as silent."""
    offer, bids, tracker = solve.grid_offer, solve.bids, solve.tracker
    if offer is None or solve.is_closing or may_await_suppliers(solve):
        return solve
    site = offer.site
    if not bids.accepted_rounds[site] or bids.violation_counts[site]:
        return solve
    if tracker.states[site] == SiteState.LAGGING or tracker.missed_counts[site] <= MAX_STALE_ROUND_COUNT:
        return solve
    # A first silence may be brief, so it must not cost the district the site's own devices.
    if not solve.task.lost_sites and solve.correction is None and _exceeds_offer(solve, offer):
        return solve
    return replace(solve, bids=bids.discard_vectors([site]))


def _exceeds_offer(solve: Solve, offer: GridOffer) -> bool:
    """Whether the site's last bid has a power that neither `offer` nor its held heat can replace."""
    bids = solve.bids
    (power_w,) = bids.answers.power_w[bids.sites == offer.site]
    replaced_w = bids.held_w[offer.site].copy()
    replaced_w[ELECTRICITY] = power_w[ELECTRICITY].clip(-offer.max_import_w, offer.max_export_w)
    return bool((np.abs(power_w - replaced_w) > MIN_TOLERANCE_W).any())
