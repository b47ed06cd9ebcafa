"""The second clock of a solve: the exchange with its *detached* sites, the LAGGING ones that set no pace.

The other sites search at full speed around a detached site's last bid, which counts in the certificate like
any other. The site is awaited only while that bid is *outdated* (see `certificate.find_outdated_bids`).

1. Each round repeats the site's request in terms of the new prices. So all of its bids that are under way
   have the same vector, and the leader's choice among them changes nothing.
2. Once the others have converged, an outdated bid *blocks* the search, as does a missing one. Its site gets a
   *renewal*: a request at those prices, with the step by which the others would respond to it. One answer
   to that is nearly optimal. Rounds await only the blocking sites.
3. A site whose renewal has left much of its regret moves the prices itself. It needs the whole exchange, and
   becomes pacing (see `attendance.py`).
4. A site blocks in every solve, until it has not answered for RETURN_TIMEOUT_MS. It would otherwise get a row
   that it has not signed, or pay as a denier for a bid that nobody let it renew.
5. A solve begins with the detached sites of the last one, until they answer quickly or have timed out.
6. Rule 1 also applies in closing to any late site, until it has answered its last push. Each of the pushes
   that are under way would otherwise undo the one before it, since all start from the same bid.
7. The bid of a site that has stopped answering stands too. If it is outdated, it blocks for a grace period.

journal/waiting-for-sites.md has the evidence for the constants.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask, find_rows, replace_rows
from gridquorum.market.exchange.renewal_steps import compute_renewal_steps, move_references
from gridquorum.market.exchange.update import Requests
from gridquorum.market.solve.budget import Stage
from gridquorum.market.solve.search_state import Phase, Search
from gridquorum.market.solve.site_tracker import SiteState, SiteTracker
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.steps import StepBits
from gridquorum.protocol.units import Int64Array

# A site becomes pacing unless each renewal divides the rank of its regret by this.
MIN_PROGRESS_FACTOR: Final = 2


def find_unsettled_sites(solve: Solve) -> Mask:
    """Return the sites of rule 3 after an evaluated round."""
    evaluation, old_ranks = solve.search.get_evaluation(), solve.renewed_ranks
    sites = tuple(
        site
        for site in old_ranks.keys() & evaluation.outdated_ranks.keys() & set(evaluation.blocking_sites)
        if MIN_PROGRESS_FACTOR * evaluation.outdated_ranks[site] >= old_ranks[site]
    )
    return _create_mask(solve, sites) & ~solve.tracker.is_renewing


def start_detached_sites(solve: Solve) -> Solve:
    """Give the detached sites a renewal in the open round, which is the first of its search."""
    if not (is_detached := solve.tracker.is_detached).any():
        return solve
    # A first solve's prices are only a guess.
    search = solve.search if solve.is_cold else _renew_rows(solve.search, is_detached, is_detached)
    return replace(solve, search=search, tracker=solve.tracker.start_renewals(is_detached))


def renew_requests(solve: Solve, opened: Search) -> Solve:
    """Apply rules 1, 2 and 6. `opened` is the result of `open_round` for the evaluated search of `solve`."""
    if solve.search.phase == Phase.CLOSING:
        solve, opened = _limit_pushes(solve, opened)
    tracker, evaluation = solve.tracker, solve.search.get_evaluation()
    is_detached = _create_mask(solve, evaluation.input.detached_sites) & tracker.is_detached
    if not is_detached.any():
        return solve.replace_search(opened)
    opened = _repeat_requests(solve.search, opened, is_detached)
    # A search's first request has old prices, so the next one does not wait for its answer.
    is_idle = ~tracker.is_renewing | (tracker.renewal_rounds <= solve.search.first_round)
    is_blocking = _create_mask(solve, evaluation.blocking_sites)
    if (is_due := is_blocking & is_detached & is_idle).any():
        opened = _renew_rows(opened, is_due, evaluation.input.is_held)
        ranks = {site: rank for site, rank in evaluation.outdated_ranks.items() if is_due[site]}
        solve = replace(solve, renewed_ranks=solve.renewed_ranks | ranks)
        tracker = tracker.start_renewals(is_due)
    # A grace period needs rounds, in which a site changes its relay and a censor is removed.
    if is_detached[is_blocking].all():
        tracker = replace(tracker, blocking_sites=evaluation.blocking_sites)
    return replace(solve.replace_search(opened), tracker=tracker)


def is_awaited_in_vain(solve: Solve, site: int) -> bool:
    """Whether the ended `solve` has waited for the silent `site` until its timeout."""
    if solve.is_interrupted:
        # That timeout may have passed in the halt of the ledger, when no bid could arrive.
        return False
    tracker = solve.tracker
    # Only a bid or `await_sites` sets a timeout.
    was_awaited = site in solve.task.awaited_sites or (
        tracker.timeouts_ms[site] and not tracker.heard_rounds[site]
    )
    return bool(was_awaited and not tracker.is_detached[site])


def list_latencies(tracker: SiteTracker) -> dict[int, int]:
    """Apply rule 5 to the tracker of an ended solve. Return the latencies in ms by site."""
    latencies_ms = np.maximum(tracker.latencies_ms, tracker.measure_waits())
    is_small = tracker.find_sites(SiteState.LAGGING) & (
        tracker.is_detached | (tracker.paced_stage == Stage.SEARCH)
    )
    return {site: int(latencies_ms[site]) for site in np.flatnonzero(is_small).tolist()}


def _create_mask(solve: Solve, sites: tuple[int, ...]) -> Mask:
    is_selected = np.zeros(solve.site_count, np.bool_)
    is_selected[list(sites)] = True
    return is_selected


def _limit_pushes(solve: Solve, opened: Search) -> tuple[Solve, Search]:
    """Apply rule 6."""
    tracker, round_input = solve.tracker, solve.search.get_evaluation().input
    # A site whose bids are only lost has none under way.
    is_late = round_input.is_late & ~round_input.is_held & (tracker.heard_rounds < tracker.arrival_rounds)
    if not is_late.any():
        return solve, opened
    is_repeated = is_late & (tracker.heard_rounds < tracker.renewal_rounds) & solve.exchange.is_anchored
    renewal_rounds = np.where(is_late & ~is_repeated, tracker.round, tracker.renewal_rounds)
    solve = replace(solve, tracker=replace(tracker, renewal_rounds=renewal_rounds))
    return solve, _repeat_requests(solve.search, opened, is_repeated)


def _repeat_requests(closed: Search, opened: Search, is_repeated: Mask) -> Search:
    """Apply rule 1 to the sites of `is_repeated` that both rounds ask."""
    sites = np.flatnonzero(is_repeated)
    old_rows, rows = find_rows(closed.sites, sites), find_rows(opened.sites, sites)
    is_asked = (old_rows >= 0) & (rows >= 0)
    old, rows = closed.exchange.requests.select(old_rows[is_asked]), rows[is_asked]
    return _replace_requests(opened, rows, move_references(old, opened.exchange, rows), old.step_bits)


def _renew_rows(search: Search, is_renewed: Mask, is_held: Mask) -> Search:
    """The masks are by site."""
    is_renewed_row = is_renewed[search.sites]
    step_bits = compute_renewal_steps(search.exchange, is_renewed_row, is_held[search.sites])
    rows = np.flatnonzero(is_renewed_row)
    return _replace_requests(search, rows, search.answers.power_w[rows], step_bits)


def _replace_requests(
    search: Search, rows: Int64Array, reference_w: Int64Array, step_bits: StepBits
) -> Search:
    old = search.exchange.requests
    requests = Requests(
        old.zone_prices,
        replace_rows(old.reference_w, rows, reference_w),
        replace_rows(old.step_bits, rows, step_bits),
    )
    return replace(search, exchange=replace(search.exchange, requests=requests))
