"""The sites that keep a plan from being certified, and those whose silence the next solves still count.

1. A held site *denies* the certificate if its answer could change the prices (see `proofs.py`). If time has
   run out, so does one that has set the pace, a wide one that is late, and one that contradicts itself.
2. A site that falls silent is *missing* until it bids again, or for as long as a trade can stay provisional.
   It counts for rule 1 meanwhile.
3. The prices of a provisional plan say nothing about a silent site's costs. So while it is missing, has no
   bid and is not tiny, rule 1 tests it against the prices from before those plans. A denier denies at any
   prices in a correction, and if it has bid in the solve of its denial or since.
4. A grid connection's offer counts as its answer in a correction, and once a solve has awaited its agent.
5. A repeat awaits the missing deniers. Any solve but a correction awaits the missing sites that have just
   asked for one, since they are running and may be slow. After a wait in vain, no solve awaits that site for
   WAIT_SPACING_MS.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.schedule import MAX_PROVISIONAL_INTERVAL_COUNT
from gridquorum.market.exchange.certificate import find_wide_sites
from gridquorum.market.solve.failures import find_silent_sites
from gridquorum.market.solve.renewals import is_awaited_in_vain
from gridquorum.market.solve.site_tracker import RETURN_TIMEOUT_MS, MissingSite, SiteState
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.units import INTERVAL_MS, VECTOR_SHAPE

# Bounds the size of a schedule's summary, and of the state. The widest sites have priority.
MAX_DENIER_COUNT: Final = 64
# A site that only asks for solves then keeps them open for a thirtieth of the time.
WAIT_SPACING_MS: Final = 30 * RETURN_TIMEOUT_MS


def list_deniers(solve: Solve) -> tuple[int, ...]:
    """Apply rules 1, 3 and 4 to the published `solve`."""
    bids, tracker, proof = solve.bids, solve.tracker, solve.search.proof
    if solve.is_certified:
        return ()
    is_denier = np.zeros(solve.site_count, np.bool_)
    if solve.is_closed and proof is not None:
        is_denier[list(proof.deniers)] = True
    else:
        is_wide = find_wide_sites(bids.bounds_w.sum(2)).any(1)
        is_late = tracker.punctual_rounds < solve.round - 2
        is_slow = tracker.find_sites(SiteState.LAGGING) & tracker.is_pacing
        is_slow[list(solve.renewed_ranks)] = True
        is_absent = find_silent_sites(solve) & (bids.accepted_rounds > 0)
        is_denier |= solve.is_awaited & (
            is_slow | is_absent | (is_wide & is_late) | bids.find_contradictions()
        )
    return _select_widest(solve, (is_denier & ~solve.is_at_offer) | solve.find_unproved_sites())


def update_missing_sites(solve: Solve, has_plan: bool) -> dict[int, MissingSite]:
    """Apply rules 2 and 5 to the ended `solve`. `has_plan` is whether it is published."""
    new, missing_sites = MissingSite(solve.time_ms + MAX_PROVISIONAL_INTERVAL_COUNT * INTERVAL_MS), {}
    is_missing, is_running = solve.is_awaited & find_silent_sites(solve), solve.tracker.is_present
    is_running[[site for site in solve.missing_sites if not solve.may_await(site)]] = True
    # Wider sites that are down must not displace one that rule 5 is to await.
    for site in sorted({*_select_widest(solve, is_missing), *_select_widest(solve, is_missing & is_running)}):
        missing = solve.missing_sites.get(site, new)
        if solve.tracker.heard_rounds[site]:
            missing = replace(missing, end_ms=new.end_ms)
        missing_sites[site] = _record_prices(solve, site, missing, has_plan)
        if is_awaited_in_vain(solve, site):
            missing_sites[site] = replace(missing_sites[site], next_wait_ms=solve.time_ms + WAIT_SPACING_MS)
    return missing_sites


def _record_prices(solve: Solve, site: int, missing: MissingSite, has_plan: bool) -> MissingSite:
    """Apply rule 3."""
    search, is_unheard = solve.search, not solve.tracker.heard_rounds[site]
    if site in solve.earlier_deniers:
        return missing if is_unheard else replace(missing, prices=None)
    is_denier = search.proof is not None and site in search.proof.deniers
    is_outdated = solve.is_certified if solve.correction is None else is_denier
    # A bid in a solve without a plan has left the site's row as it was.
    if is_outdated or (has_plan and not is_unheard) or solve.find_tiny_sites([site])[0]:
        return replace(missing, prices=None)
    if missing.prices is not None:
        return missing
    # An ended solve has the rows of all sites.
    prices = search.exchange.zones.spread(search.first_prices, np.array([site])).reshape(VECTOR_SHAPE)
    return replace(missing, prices=prices, first_interval=solve.task.first_interval)


def _select_widest(solve: Solve, is_selected: Mask) -> tuple[int, ...]:
    sites = np.flatnonzero(is_selected)
    sites = sites[np.argsort(-solve.bids.max_width_w[sites], kind="stable")][:MAX_DENIER_COUNT]
    return tuple(sorted(sites.tolist()))
