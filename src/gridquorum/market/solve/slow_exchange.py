"""Searches with few answers of the *slow* sites, which are the pacing ones of `site_tracker.py`.

    ASKED --> MODELLED --> ASKED --> ... --> ASKED --> STANDING --> published

1. An ASKED round asks all sites, and is repeated until the slow ones have answered. A repetition asks only
   the sites that have not, and a slow one only once its answer is overdue, since it may be computing that.
2. In MODELLED rounds the other sites converge against the predictions of `exchange/response_model.py`, for
   at most as long as the last answer took. Predictions only choose the next requests. They give no price to
   publish, no proof and no verdict, and never enter the table of bids.
3. The other sites close around the slow sites' STANDING bids, as in an active round (see `active_set.py`).
   If they cannot, the slow ones are asked again.
4. An urgent solve does not wait long for large ones. Once the signed bids are near the optimum, the others
   balance around the STANDING ones, and the repeat resumes the search. So does the solve itself if they
   cannot. A correction's plan is final, so it searches on.
5. Predictions must not cost a plan. There is no model of several large sites, and an answer that has widened
   the duality gap is followed by another ASKED round.

journal/slow-supplier.md has the evidence for the constants.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.response_model import ResponseModel
from gridquorum.market.solve.attendance import LARGE_STEP_DIVISOR
from gridquorum.market.solve.budget import Stage
from gridquorum.market.solve.renewals import renew_requests
from gridquorum.market.solve.search import evaluate_round, observe_answers, open_round, save_search
from gridquorum.market.solve.search_state import Phase, RoundInput, Search
from gridquorum.market.solve.site_tracker import (
    LATE_BID_TIMEOUT_MS,
    MAX_STALE_ROUND_COUNT,
    MIN_LATENCY_MS,
    RETURN_TIMEOUT_MS,
    SiteState,
)
from gridquorum.market.solve.slow_state import SlowExchange, SlowMode
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.units import Int64Array

MAX_MODELLED_ROUND_COUNT: Final = 12
# MODELLED rounds end at this fraction of the signed bids' `Search.gap_percent`, but not below the second
# value. From there on, they end at the third fraction of the balance tolerance.
MODELLED_GAP_DIVISOR: Final = 16
MODELLED_GAP_PERCENT: Final = 25
MODELLED_IMBALANCE_DIVISOR: Final = 4
MAX_STANDING_ROUND_COUNTS: Final = {Phase.SEARCHING: 0, Phase.CLOSING: 12, Phase.BALANCING: 48}
# Closing around STANDING bids has stalled once it has moved a price by this fraction of the maximum.
STALLED_PRICE_DIVISOR: Final = 16
# At most this fraction of the sites stand in a balancing.
LATE_SITE_DIVISOR: Final = 2
# Rule 4 applies after this many answers, if the next could come after this fraction of the timeout.
MIN_ANSWER_COUNT: Final = 2
EARLY_PLAN_TIMEOUT_DIVISOR: Final = 8
# The largest `Search.gap_percent` for rule 4. It is 2% of the traded value.
EARLY_PLAN_GAP_PERCENT: Final = 2048
# Rule 5: above that gap, MODELLED rounds need one of at most this percentage of the least so far.
MAX_GAP_GROWTH_PERCENT: Final = 150


def has_slow_sites(solve: Solve) -> bool:
    """These rules do not apply to an overdue search, unless each of its rounds is paced."""
    is_paced = solve.search.phase != Phase.BALANCING or solve.tracker.needs_each_answer
    is_paced = is_paced and solve.tracker.paced_stage is not None
    return is_paced and bool(_find_slow_sites(solve).any())


def lacks_slow_answer(solve: Solve) -> bool:
    """Whether rule 1 repeats the round that has just closed."""
    is_full = solve.slow.mode == SlowMode.ASKED and solve.search.standing is None
    is_recent = solve.round - solve.request_round < MAX_STALE_ROUND_COUNT
    return is_full and is_recent and has_slow_sites(solve) and bool(_find_pending_sites(solve).any())


def record_pace(parent: Solve, solve: Solve, is_repeated: bool) -> Solve:
    """The time budget counts each slow answer as two rounds, since balancing needs only a few of them."""
    durations_ms = parent.tracker.durations_ms
    if solve.slow.mode == SlowMode.ASKED and not is_repeated and not parent.tracker.lacks_first_bid():
        if solve.slow.model is None and solve.request_round == solve.round:
            return solve
        durations_ms = *durations_ms[1:], _get_elapsed_ms(solve, solve.request_round) // 2
    return replace(solve, tracker=replace(solve.tracker, durations_ms=durations_ms))


def repeat_requests(solve: Solve) -> Solve:
    """Apply rule 1 to the open round of `solve`, which has the requests of the round before it."""
    tracker, sites = solve.tracker, solve.bids.sites
    elapsed_ms = _get_elapsed_ms(solve, solve.request_round)
    is_busy = _find_pending_sites(solve) & (2 * elapsed_ms < 3 * tracker.latencies_ms)
    is_busy &= tracker.latencies_ms > MIN_LATENCY_MS
    is_asked = np.maximum(solve.bids.answered_rounds, tracker.skipped_rounds)[sites] < solve.request_round
    slow = replace(solve.slow, busy_sites=tuple(np.flatnonzero(is_busy).tolist()))
    return _skip_sites(replace(solve, slow=slow), np.delete(np.arange(solve.site_count), sites[is_asked]))


def start_modelling(solve: Solve) -> Solve:
    """The open round of `solve` begins its search again, because a slow site's first bid has arrived."""
    solve = replace(solve, slow=SlowExchange())
    if solve.tracker.lacks_first_bid() or (model := _fit_model(solve)) is None:
        return solve
    latency_ms = int(solve.tracker.latencies_ms[model.sites].max())
    slow = SlowExchange(SlowMode.MODELLED, solve.round, model, answer_count=1, latency_ms=latency_ms)
    return _skip_sites(replace(solve, slow=slow), model.sites)


def advance_model(solve: Solve, model: ResponseModel, round_input: RoundInput) -> Solve:
    """Apply rule 2 to a closed round, and open the next one."""
    old, sites, slow = solve.search, model.sites, replace(solve.slow, has_predictions=True)
    requests = old.exchange.requests.select(sites)
    prices = old.exchange.zones.spread(requests.zone_prices, sites)
    predicted = model.predict_answers(requests.reference_w, requests.step_bits, prices, old.limits_w[sites])
    answers = solve.bids.answers.replace_rows(sites, predicted)
    search = evaluate_round(old, answers, replace(_mark_answered(round_input, sites), may_close=False))
    has_converged = _has_model_converged(search, old.gap_percent)
    # Unless these steps count, nothing damps the prices, which then circle from one answer to the next.
    step_count = old.step_count + (search.step_round == round_input.round and round_input.may_close)
    search = replace(search, prices=old.prices, gap_percent=old.gap_percent, step_count=step_count)
    solve = replace(solve, search=search, slow=slow)
    if _is_early_plan_due(solve):
        return _balance_around(replace(solve, search=replace(search, answers=solve.bids.answers)), model)
    has_time = (
        solve.round + 1 - slow.first_round < MAX_MODELLED_ROUND_COUNT
        and _get_elapsed_ms(solve, slow.first_round) < slow.latency_ms
        and not solve.is_past_search_deadline
    )
    return _open_round(solve, model, SlowMode.MODELLED if has_time and not has_converged else SlowMode.ASKED)


def _has_model_converged(search: Search, signed_gap_percent: int) -> bool:
    """Near the optimum, it is the imbalance that fails the certificate."""
    if search.failing_signs is not None:
        return True
    if signed_gap_percent >= MODELLED_GAP_DIVISOR * max(search.gap_percent, MODELLED_GAP_PERCENT):
        return True
    is_balanced = MODELLED_IMBALANCE_DIVISOR * np.abs(search.imbalance_w).max() <= search.balance_tolerance_w
    return bool(is_balanced) and search.gap_percent <= MODELLED_GAP_PERCENT


def describe_slow_sites(solve: Solve, round_input: RoundInput) -> RoundInput:
    """An answer to a repeated request is not late, and only an ASKED round can make the search overdue."""
    if solve.slow.mode != SlowMode.ASKED:
        return replace(round_input, is_past_deadline=solve.search.phase == Phase.BALANCING)
    if solve.tracker.paced_stage is None:
        return round_input
    slow, due_ms = solve.slow, solve.task.budget.due_ms
    if (
        slow.model is not None
        and solve.search.phase == Phase.CLOSING
        and solve.time_ms + slow.latency_ms < due_ms
    ):
        # Balancing would need as many answers, and lose the proof.
        round_input = replace(round_input, is_past_deadline=False)
    has_answered = _find_slow_sites(solve) & (solve.bids.answered_rounds >= solve.request_round)
    return _mark_answered(round_input, np.flatnonzero(has_answered))


def remove_predictions(solve: Solve, round_input: RoundInput) -> Search:
    """Return the search to evaluate for a closed round, without the predictions of the round before.

    Test 3 then finds the slow sites' new bids in both of its rounds, like those of any standing site.
    """
    search, slow = solve.search, solve.slow
    if slow.mode != SlowMode.ASKED or not slow.has_predictions or (model := slow.model) is None:
        return search
    answers = search.answers.replace_rows(model.sites, solve.bids.answers.select(model.sites))
    imbalance_w = observe_answers(replace(search, answers=answers), round_input).accepted_imbalance_w
    return replace(
        search,
        answers=search.answers.replace_rows(model.sites, model.signed),
        exchange=replace(search.exchange, accepted_imbalance_w=imbalance_w),
    )


def keep_signed_prices(solve: Solve, search: Search) -> Search:
    """Balancing around STANDING sites must not move the prices, since its duality gap lacks their regrets."""
    resumed = solve.slow.resumed
    return (
        search if resumed is None else replace(search, prices=resumed.prices, gap_percent=resumed.gap_percent)
    )


def open_slow_round(solve: Solve, was_overdue: bool) -> Solve | None:
    """Open the round after an evaluated one that was not MODELLED. Return None without a model."""
    slow, search = solve.slow, solve.search
    if slow.mode == SlowMode.STANDING and slow.model is not None:
        return _continue_standing(solve, slow.model)
    if solve.tracker.paced_stage is None or was_overdue or _find_pending_sites(solve).any():
        return None
    if (model := _fit_model(solve)) is None:
        return None
    latency_ms = _get_elapsed_ms(solve, solve.request_round)
    slow = SlowExchange(
        model=model,
        answer_count=slow.answer_count + 1,
        latency_ms=latency_ms,
        min_gap_percent=min(slow.min_gap_percent or search.gap_percent, search.gap_percent),
    )
    solve = replace(solve, slow=slow)
    if search.phase == Phase.SEARCHING or not _may_stand(search):
        return _resume_search(solve, model)
    if search.phase == Phase.BALANCING:
        return _balance_around(solve, model)
    return _open_round(solve, model, SlowMode.STANDING)


def _continue_standing(solve: Solve, model: ResponseModel) -> Solve:
    slow, search = replace(solve.slow, has_predictions=False), solve.search
    solve = replace(solve, slow=slow)
    has_time = solve.round + 1 - slow.first_round < MAX_STANDING_ROUND_COUNTS[search.phase]
    has_time = has_time and _get_elapsed_ms(solve, slow.first_round) < LATE_BID_TIMEOUT_MS
    if has_time and _may_stand(search) and not _has_closing_stalled(search):
        return _open_round(solve, model, SlowMode.STANDING)
    if (resumed := slow.resumed) is None:
        return _resume_search(solve, model)
    is_overdue, full = resumed.phase == Phase.BALANCING, solve.include_all_rows()
    solve = replace(
        full.replace_search(resumed),
        slow=replace(slow, resumed=None, answer_count=0),
        unfinished_search=solve.unfinished_search if is_overdue else None,
    )
    solve = _resume_search(solve, model)
    return solve.replace_search(replace(solve.search, answers=full.bids.answers))


def _may_stand(search: Search) -> bool:
    """Whether the next round of the evaluated `search` can do without some sites."""
    evaluation = search.get_evaluation()
    is_reopened = evaluation.observation is None or evaluation.resumed is not None
    return not is_reopened and evaluation.is_reset is None and search.failing_signs is None


def _has_closing_stalled(search: Search) -> bool:
    """Further pushes would drive the prices to their maximum, at which the proof is lost."""
    if (proof := search.proof) is None:
        return False
    distances = np.abs(search.exchange.requests.zone_prices - proof.tolerances.prices)
    return bool(STALLED_PRICE_DIVISOR * distances.max() > search.exchange.max_price)


def _resume_search(solve: Solve, model: ResponseModel) -> Solve:
    if _is_early_plan_due(solve):
        return _balance_around(solve, model)
    search = solve.search
    is_searching = search.phase == Phase.SEARCHING and search.failing_signs is None
    is_searching = is_searching and not search.get_evaluation().blocking_sites
    max_gap_percent = max(solve.slow.min_gap_percent * MAX_GAP_GROWTH_PERCENT // 100, EARLY_PLAN_GAP_PERCENT)
    is_modelled = is_searching and search.gap_percent <= max_gap_percent
    return _open_round(solve, model, SlowMode.MODELLED if is_modelled else SlowMode.ASKED)


def _is_early_plan_due(solve: Solve) -> bool:
    slow, search, budget = solve.slow, solve.search, solve.task.budget
    due_ms = budget.start_ms + budget.timeout_ms // EARLY_PLAN_TIMEOUT_DIVISOR
    return (
        budget.is_urgent
        and solve.correction is None
        and solve.task.sizing_price is None
        and solve.tracker.paced_stage == Stage.BALANCE
        and slow.answer_count >= MIN_ANSWER_COUNT
        and solve.time_ms + 2 * slow.latency_ms >= due_ms
        and search.phase == Phase.SEARCHING
        and search.gap_percent <= EARLY_PLAN_GAP_PERCENT
        and _may_stand(search)
        and solve.may_end
        and bool(solve.bids.answered_rounds[solve.tracker.is_detached].all())
        and not solve.bids.is_relaxed.any()
    )


def _balance_around(solve: Solve, model: ResponseModel) -> Solve:
    """Apply rule 4, which is also the quickest way to balance an overdue search."""
    search = solve.search
    solve = replace(
        solve,
        search=replace(search, phase=Phase.BALANCING),
        slow=replace(solve.slow, resumed=search, first_round=solve.round + 1),
        unfinished_search=save_search(search, solve.task.first_interval),
    )
    return _open_round(solve, model, SlowMode.STANDING)


def _open_round(solve: Solve, model: ResponseModel, mode: SlowMode) -> Solve:
    slow, round_number = solve.slow, solve.round + 1
    first_round = slow.first_round if mode == slow.mode else round_number
    sites = model.sites
    if mode == SlowMode.STANDING:
        sites = _list_standing_sites(solve, model)
        solve = renew_requests(solve, open_round(solve.search, standing_sites=sites))
    else:
        # The table keeps the signed answers, which predictions may have replaced in the search.
        bids, search = solve.include_all_rows().bids, _discard_secants(solve.search, sites)
        solve = replace(renew_requests(solve, open_round(search, is_full=True)), bids=bids)
    slow = replace(slow, mode=mode, first_round=first_round, busy_sites=())
    solve = replace(solve, slow=slow, round=round_number)
    return solve if mode == SlowMode.ASKED else _skip_sites(solve, sites)


def _discard_secants(search: Search, sites: Int64Array) -> Search:
    """Their model responds to the changes that `exchange/secants.py` expects `sites` to ignore."""
    evaluation = search.get_evaluation()
    history = evaluation.input.history.discard(np.isin(np.arange(search.site_count), sites))
    return replace(search, evaluation=replace(evaluation, input=replace(evaluation.input, history=history)))


def _list_standing_sites(solve: Solve, model: ResponseModel) -> Int64Array:
    """A site that misses a round of balancing stands too. Its late answers would each undo the balance."""
    if solve.slow.mode != SlowMode.STANDING or solve.slow.resumed is None:
        return model.sites
    bids, round_input = solve.bids, solve.search.get_evaluation().input
    is_standing = np.ones(solve.site_count, np.bool_)
    is_standing[bids.sites] = False
    is_late = (bids.answered_rounds > 0) & (bids.answered_rounds < solve.round) & ~round_input.is_held
    if LATE_SITE_DIVISOR * (is_standing | is_late).sum() <= solve.site_count:
        is_standing |= is_late
    return np.flatnonzero(is_standing)


def _skip_sites(solve: Solve, sites: Int64Array) -> Solve:
    """The open round does not ask `sites`, which stay LAGGING meanwhile if they are."""
    timeouts_ms, lagging_sites = (
        solve.tracker.timeouts_ms.copy(),
        sites[solve.tracker.states[sites] == SiteState.LAGGING],
    )
    waits_ms = (2 * solve.tracker.latencies_ms[lagging_sites]).clip(LATE_BID_TIMEOUT_MS, RETURN_TIMEOUT_MS)
    timeouts_ms[lagging_sites] = np.maximum(timeouts_ms[lagging_sites], solve.time_ms + waits_ms)
    tracker = replace(solve.tracker, timeouts_ms=timeouts_ms)
    return replace(solve, tracker=tracker.skip_others(np.delete(np.arange(solve.site_count), sites)))


def _fit_model(solve: Solve) -> ResponseModel | None:
    """Return the model with the slow sites' latest answers; None by rule 5, or if none or all are slow."""
    sites = np.flatnonzero(_find_slow_sites(solve) & (solve.bids.answered_rounds > 0))
    if not len(sites) or not solve.tracker.find_sites(SiteState.ACTIVE).any():
        return None
    full, model = solve.include_all_rows(), solve.slow.model
    if _has_several_large_sites(full.exchange.width_w[..., 0], sites):
        return None
    signed = full.bids.answers.select(sites)
    if model is None or not np.array_equal(model.sites, sites):
        return ResponseModel.create(sites, signed, full.exchange.step_bits[sites])
    return model.add_answers(signed, full.exchange.width_w[sites])


def _has_several_large_sites(width_w: Int64Array, sites: Int64Array) -> bool:
    """Whether `sites` are large together even without the largest. `width_w` is by site and market."""
    total_w = width_w.sum(0).clip(1)
    largest_index = (100 * width_w[sites] // total_w).max(1).argmax()
    return bool((LARGE_STEP_DIVISOR * width_w[np.delete(sites, largest_index)].sum(0) > total_w).any())


def _find_slow_sites(solve: Solve) -> Mask:
    tracker = solve.tracker
    return tracker.find_sites(SiteState.LAGGING) & tracker.is_pacing & tracker.may_pace(solve.stage)


def _find_pending_sites(solve: Solve) -> Mask:
    """Return the slow sites that the open requests ask, and that have yet to answer them."""
    tracker = solve.tracker
    last_rounds = np.maximum(tracker.heard_rounds, tracker.skipped_rounds)
    return np.asarray(_find_slow_sites(solve) & (last_rounds < solve.request_round))


def _mark_answered(round_input: RoundInput, sites: Int64Array) -> RoundInput:
    answered_rounds, is_late = round_input.answered_rounds.copy(), round_input.is_late.copy()
    answered_rounds[sites], is_late[sites] = round_input.round, False
    return replace(round_input, answered_rounds=answered_rounds, is_late=is_late)


def _get_elapsed_ms(solve: Solve, round_number: int) -> int:
    return solve.time_ms - solve.tracker.start_times_ms[round_number - 1]
