"""A grid connection that stops answering in a search leaves a bid for prices that have since moved.

The other sites would balance around that bid at any price. A solve is retried once for such a supplier (see
`list_lost_suppliers`). After that, and in a correction, the connection's offer answers for it.
"""

from msgspec.structs import replace

from gridquorum.market.solve.participation import MAX_STALE_ROUND_COUNT
from gridquorum.market.solve.solve import Phase, Solve


def discard_stale_grid_bid(solve: Solve) -> Solve:
    """Call before the open round closes. The site then counts as silent."""
    offer, bids, participation = solve.grid_offer, solve.bids, solve.participation
    if offer is None or solve.progress.phase != Phase.SEARCHING:
        return solve
    if not solve.task.lost_sites and solve.correction is None:
        return solve
    site = offer.site
    if not bids.accepted_rounds[site] or bids.violation_counts[site] or solve.is_slow[site]:
        return solve
    last_round = max(participation.arrival_rounds[site], participation.skipped_rounds[site])
    if solve.round - 1 - last_round <= MAX_STALE_ROUND_COUNT:
        return solve
    return replace(solve, bids=bids.discard_vectors([site]))
