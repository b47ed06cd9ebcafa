"""Closes a round: its admitted bids go to the search (see `search.py`), whose verdict can end the solve.

1. The search cannot end while the solve is waiting for a site, or has yet to run `min_round_count` rounds.
2. A verdict also awaits a site that may return, or whose standing answer has expired (see `Solve.may_end`).
3. A site that has stopped answering gets its held vector if its last bid makes the solve fail. So it does if
   that bid denies the certificate and the search has time, since it answers prices that have since moved.
   That bid has shown that the held vector no longer suits the site, which thus denies until it bids again.
4. A site whose bid fits no convex cost with its first can keep a search from converging. So a search that is
   long, or no longer early, holds it for the rest of the solve. A retry could come too late.
"""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.block import Findings
from gridquorum.market.membership.roster import Roster
from gridquorum.market.solve.active_set import include_all_sites
from gridquorum.market.solve.attendance import (
    admit_round,
    await_lagging_sites,
    defer_failure,
    find_held_sites,
)
from gridquorum.market.solve.overdue_prices import limit_overdue_prices
from gridquorum.market.solve.renewals import renew_requests
from gridquorum.market.solve.search import evaluate_round, open_round, reopen_search, save_search
from gridquorum.market.solve.search_state import LONG_STEP_COUNT, Phase, RoundInput, Search, Verdict
from gridquorum.market.solve.slow_exchange import (
    advance_model,
    describe_slow_sites,
    has_slow_sites,
    keep_signed_prices,
    lacks_slow_answer,
    open_slow_round,
    record_pace,
    remove_predictions,
    repeat_requests,
    start_modelling,
)
from gridquorum.market.solve.slow_state import SlowExchange, SlowMode
from gridquorum.market.solve.solve import Solve
from gridquorum.market.solve.submissions import Submissions
from gridquorum.protocol.entry_table import SignatureChecker
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.stages import StageKind
from gridquorum.protocol.units import Int64Array


def close_round(
    solve: Solve, submissions: Submissions, roster: Roster, check: SignatureChecker, findings: Findings
) -> Solve:
    """Return `solve` with its next round open, or ended."""
    admitted = admit_round(solve, submissions, roster, check, findings)
    if solve.task.staging.repair is not None:
        # A probe repeats its requests until `commitment.py` ends it.
        return replace(admitted, round=solve.round + 1)
    if admitted.request_round > solve.round:
        return start_modelling(admitted)
    is_repeated = admitted.round > solve.round or lacks_slow_answer(admitted)
    admitted = record_pace(solve, admitted, is_repeated)
    if is_repeated:
        return repeat_requests(replace(admitted, round=solve.round + 1))
    if admitted.slow.mode == SlowMode.MODELLED and (model := admitted.slow.model) is not None:
        closed = advance_model(admitted, model, _describe_round(admitted, roster.parameters))
    else:
        has_joined = (solve.bids.accepted_rounds == 0) & (admitted.bids.accepted_rounds > 0)
        closed = _advance_search(admitted, roster.parameters, bool(has_joined.any()))
    return replace(closed, opened_round=closed.round)


def _advance_search(solve: Solve, parameters: MarketParameters, has_new_site: bool) -> Solve:
    was_searching, was_overdue = (solve.search.phase == phase for phase in (Phase.SEARCHING, Phase.BALANCING))
    round_input = _describe_round(solve, parameters)
    search = evaluate_round(remove_predictions(solve, round_input), solve.bids.answers, round_input)
    search = keep_signed_prices(solve, search)
    solve = replace(solve, search=search)
    if was_searching and search.phase == Phase.BALANCING:
        # Shrinking steps will move the vectors and weights away from the optimum.
        solve = replace(solve, unfinished_search=save_search(search, solve.task.first_interval))
    exchange = search.exchange
    has_shrunk = search.phase == Phase.BALANCING and exchange.step_scale < exchange.full_step_scale
    if paced := await_lagging_sites(solve, parameters):
        solve = paced.replace_search(reopen_search(search, include_all_sites(search).answers))
    elif has_new_site and has_shrunk and search.verdict is None:
        # Those steps could not follow its vector.
        solve = solve.replace_search(reopen_search(search))
    elif search.verdict is not None and solve.may_end:
        solve = _apply_verdict(solve, parameters.balance_tolerance_w)
    elif sites := _list_contradicting_sites(solve):
        bids = solve.bids.contain_sites(sites).discard_vectors(sites)
        solve = replace(solve, bids=bids, search=reopen_search(search, bids.answers))
    if solve.has_ended:
        return replace(solve, round=solve.round + 1)
    if opened := open_slow_round(solve, was_overdue):
        return opened
    opened_search = open_round(solve.search, is_full=has_slow_sites(solve))
    solve = replace(renew_requests(solve, opened_search), slow=SlowExchange())
    return replace(solve, tracker=solve.tracker.skip_others(solve.bids.sites), round=solve.round + 1)


def _describe_round(solve: Solve, parameters: MarketParameters) -> RoundInput:
    bids, is_at_offer, is_forced = solve.bids, solve.is_at_offer, _is_forced(solve, parameters)
    is_balancing, tracker = solve.search.phase == Phase.BALANCING, solve.tracker
    is_held = find_held_sites(solve) & ~is_at_offer
    has_stopped = is_held & solve.has_stopped
    is_detached = (is_held & tracker.is_detached) | has_stopped
    round_input = RoundInput(
        round=solve.round,
        answered_rounds=np.where(is_at_offer, solve.round, bids.answered_rounds),
        is_accepted=((bids.accepted_rounds == solve.round) & ~is_detached) | is_at_offer,
        # One lost bid does not count, since its site will answer the next request.
        is_late=(tracker.punctual_rounds < max(solve.round - 1, 1)) & ~is_at_offer,
        is_held=is_held,
        is_contained=bids.is_contained,
        is_at_offer=is_at_offer,
        is_awaited=solve.is_awaited,
        may_close=not (is_forced or solve.lacks_bids),
        is_past_deadline=is_balancing or (solve.is_past_search_deadline and not is_forced),
        history=bids.history,
        denier_prices=solve.denier_prices,
        grid_offer=solve.grid_offer,
        is_correction=solve.correction is not None,
        detached_sites=tuple(np.flatnonzero(is_detached).tolist()),
    )
    return describe_slow_sites(solve, round_input)


def _is_forced(solve: Solve, parameters: MarketParameters) -> bool:
    """`min_round_count` counts full rounds, so a late bid that skipped one is made up for."""
    if not (min_round_count := parameters.min_round_count) or solve.search.phase != Phase.SEARCHING:
        return False
    site_count = 0 if solve.search.uses_active_sets else int(solve.tracker.find_responsive_sites().sum())
    return solve.round < min_round_count or solve.submission_count < min_round_count * site_count


def _apply_verdict(solve: Solve, tolerance_w: int) -> Solve:
    search = solve.search
    has_time = search.phase == Phase.CLOSING and search.verdict == Verdict.PROVISIONAL
    deniers = search.proof.deniers if has_time and search.proof else ()
    if sites := [
        site for site in deniers if solve.bids.accepted_rounds[site] and not solve.tracker.is_detached[site]
    ]:
        return _discard_bids(solve, sites)
    if search.verdict in (Verdict.CERTIFIED, Verdict.PROVISIONAL):
        solve = replace(solve.include_all_rows(), is_published=True)
        return solve if solve.is_closed else limit_overdue_prices(solve, tolerance_w)
    is_proven = search.verdict == Verdict.INFEASIBLE
    if deferred := defer_failure(solve, is_proven):
        return deferred
    if sites := _list_obstructing_sites(search, solve.bids.held_w):
        return _discard_bids(solve, sites)
    # Other on/off decisions might be feasible, also instead of those that a retry has contained.
    staging, is_contained = solve.task.staging, solve.task.containment is not None
    is_proven &= staging.kind == StageKind.RELAX and not (is_contained and staging.relaxed_search)
    return solve.fail(FailureCause.INFEASIBLE if is_proven else FailureCause.UNCONVERGED)


def _list_contradicting_sites(solve: Solve) -> list[int]:
    """Apply rule 4 after a full round. In an overdue search, the others could not follow the jump."""
    search = solve.search
    is_long = search.step_count >= LONG_STEP_COUNT or not solve.task.budget.is_early(solve.time_ms)
    if not is_long or search.phase != Phase.SEARCHING or search.standing is not None:
        return []
    sites: list[int] = np.flatnonzero(solve.bids.find_contradictions()).tolist()
    return sites


def _discard_bids(solve: Solve, sites: list[int]) -> Solve:
    bids = solve.include_all_rows().bids.discard_vectors(sites)
    task = replace(solve.task, discarded_sites=tuple(sorted({*solve.task.discarded_sites, *sites})))
    return replace(solve, task=task, bids=bids, search=reopen_search(solve.search, bids.answers))


def _list_obstructing_sites(search: Search, held_w: Int64Array) -> list[int]:
    """Return the held sites whose last bids add more to a failure's imbalance than `held_w` would."""
    if search.failing_signs is None:
        return []
    signs = search.exchange.zones.spread_signs(search.failing_signs)
    is_adding = ((search.answers.power_w - held_w) * signs).sum((1, 2)) > 0
    is_adding[list(search.get_evaluation().input.detached_sites)] = False
    sites: list[int] = np.flatnonzero(search.get_evaluation().input.is_held & is_adding).tolist()
    return sites
