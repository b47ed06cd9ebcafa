"""The phases of a solve, and every transition between them.

    SEARCHING <---> CLOSING ---> PUBLISHED
        |              |             ^
        +--> OVERDUE <-+             |        any of the first three ---> FAILED
                +--------------------+

Each block that closes a round admits its bids, measures the error of the standing answers (see
`exchange/accuracy.py`), applies the rules below in order, and computes the next requests.

1. The solve is *waiting* while a site that may be censored or reconnecting is unheard (see
   `participation.py`). A waiting solve is SEARCHING, and ends only by rule 7. A site that was silent in the
   last solve delays only the end, until RETURN_ROUND_COUNT. So does one whose standing answer has expired,
   for at most MAX_STALE_ROUND_COUNT rounds.
2. A round is a *step* if sites with 7/8 of the step weight have answered since the last step. Only steps
   move the prices to publish, use up MAX_STEP_COUNT, or shrink the step scale, so delaying bids gains a
   leader nothing.
3. SEARCHING determines the prices. It becomes CLOSING once the error is within its target, unless an
   imbalance remains at the maximum price, or a price is to be reset (see `price_reset.py`). A solve is
   *strict* for a quarter of its time: it halves that target, and the answers must also nearly balance. In the
   first half of that time, each site's marginal costs must also be near the prices, and a long search's
   error must stay small for several steps.
4. CLOSING keeps those prices, and only removes the imbalance: its requests anchor each site at its answer,
   and push it by its share. When the vectors balance within the feeders' limits the solve is PUBLISHED.
   The search restarts after an error beyond REOPENING_ERROR_PERCENT, which shows that the imbalance costs far
   more than the price, or a closing of over MAX_CLOSING_STEP_COUNT steps. If a bid was missing, both also
   halve the step scale and end strictness, or a site that withholds its bids in closing could repeat the same
   cycle for ever.
5. Both become OVERDUE after MAX_STEP_COUNT steps or at the closing deadline, from which on every round is a
   step. OVERDUE shrinks the steps until the vectors balance, whatever the error, and admits no further site.
   Only a round with a smaller error still moves its prices, within the limits of `overdue_prices.py`.
   Another solve then resumes its search (see `repeats.py`). Drift that waits for a plan advances
   that deadline (see `drift_deadlines.py`).
6. After a full round, the solve has FAILED as INFEASIBLE if an imbalance beyond the tolerance remains at the
   maximum price, and the answers prove that nobody can remove it. Without that proof it has FAILED as
   UNCONVERGED once it is OVERDUE at the smallest step scale. A site that has stopped answering cannot move,
   so its vector is first replaced by its held one if that helps.
7. It has FAILED as TIMEOUT after its deadline, and as INTERRUPTED if the ledger has halted meanwhile. If no
   site is heard at all, it times out sooner.
8. In a large district the next round may be active (see `active_set.py`). It is full if the solve is early in
   a cold start, is overdue and awaits a step, has used LONG_STEP_COUNT steps but not half of its time, has an
   imbalance at the maximum price, or must last a minimum number of rounds.
9. Slow sites (see `pacing.py`) set the pace at once if they have over 1/8 of a market's first steps. If the
   search so far has lacked them, it begins again, even if others already set the pace. Smaller ones set it
   from when the search would end or fail, or becomes long. So no solve ends before they have answered its
   last prices. A solve that would fail while one of them is held awaits it while that leaves time for a
   retry. Until their first bids, each round repeats its requests.
10. If the grace period ends without a large supplier, and its market's prices change, the search begins again
    and awaits that site once more.
11. Each site that joins the search disturbs it. So after a quarter of its time, a warm solve admits a
    first bid only in a grace period, or from a slow site. Any other is held, and asks for the next solve.
12. A grid connection without a bid is not held if its tariff is an offer, which then answers each round
    for it (see `grid_offer.py`). Rule 10 applies to it whatever the prices.

The error covers the last answer of every responsive site, whether or not the block has a new one. So whoever
is heard, published prices agree with the marginal costs that those sites had signed when the search ended.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.exchange.accuracy import (
    TARGET_ERROR_PERCENT,
    Accuracy,
    are_costs_at_prices,
    is_imbalance_cheap,
    is_infeasibility_proven,
    is_nearly_balanced,
    measure_accuracy,
    select_large_supplies,
)
from gridquorum.market.exchange.convexity import derive_answers
from gridquorum.market.exchange.update import (
    Exchange,
    Observation,
    Pace,
    adapt_exchange,
    observe_round,
    start_exchange,
    update_exchange,
)
from gridquorum.market.exchange.weights import damp_weights
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.membership.roster import Roster
from gridquorum.market.solve.active_set import choose_asked_sites, include_all_sites
from gridquorum.market.solve.admission import Admission
from gridquorum.market.solve.failures import list_lost_suppliers
from gridquorum.market.solve.overdue_prices import limit_overdue_prices
from gridquorum.market.solve.pacing import Pacing
from gridquorum.market.solve.participation import (
    CONNECTING_GRACE_FACTOR,
    MAX_LATE_ROUND_COUNT,
    MAX_STALE_ROUND_COUNT,
    start_grace,
)
from gridquorum.market.solve.price_reset import find_unsupported_prices, reset_prices
from gridquorum.market.solve.repeats import save_search
from gridquorum.market.solve.solve import Phase, Progress, Solve
from gridquorum.market.solve.submissions import Submissions
from gridquorum.protocol.entry_table import SignatureChecker
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import expand_steps
from gridquorum.protocol.units import ELECTRICITY, Int64Array

# Closing pushes harder than the search, so this limit on `Accuracy.error_percent` is far above the target.
# A missing bid doubles it, since the other sites are then pushed harder.
REOPENING_ERROR_PERCENT: Final = 3200
# Closing has the search's step scale, shifted by the first of these, and by 1 more per step up to the second.
CLOSING_SCALE_SHIFTS: Final = (3, 10)
LATE_CLOSING_SCALE_SHIFT: Final = 2
MAX_CLOSING_STEP_COUNT: Final = 24
# A round is a step once no more than this fraction of the step weight has yet to answer.
MISSING_STEP_DIVISOR: Final = 8
MAX_STEP_COUNT: Final = 480
# A solve is strict for at most this many steps, and begins with this target. Every second step after
# STRICT_TARGET_STEP_COUNT adds 1%, up to the ordinary one, unless a closing has failed.
STRICT_STEP_COUNT: Final = 360
STRICT_TARGET_STEP_COUNT: Final = 160
STRICT_ERROR_PERCENT: Final = TARGET_ERROR_PERCENT // 2
# Otherwise each step after this many, and after the last strict one, widens the search's target by 3%.
TYPICAL_STEP_COUNT: Final = 40
# From then on, the imbalance that a strict search may leave doubles in this many steps.
IMBALANCE_DOUBLING_STEP_COUNT: Final = 16
# Its prices also tend to swing, with a small error at each turning point. So this many steps in a row must
# meet the ordinary target.
MIN_ACCURATE_STEP_COUNT: Final = 4
# After this many steps, a search adapts the weights slowly.
DAMPED_STEP_COUNT: Final = 48
# A search of this many steps asks all sites, and is not repeated for a price reset.
LONG_STEP_COUNT: Final = 80
MIN_STEP_SCALE: Final = 4
# Each of the first few failed closings halves the step scale, unless the solve is strict and lacks no bid.
# After the second, or after the first if sites withhold their bids, any imbalance within the tolerance is
# published. If they halved nothing, it must also be cheap.
MAX_HALVING_COUNT: Final = 4
MAX_STRICT_CLOSING_COUNT: Final = 2
# From a cold start all sites have far to move. Its rounds are full until they have taken this many bids.
COLD_FULL_BID_COUNT: Final = 20_000
# A longer gap between two blocks is a halt of the ledger, not a slow round.
MAX_BLOCK_GAP_MS: Final = 10_000
# A solve without any bid ends after this fraction of its timeout, in which a censor would have been removed.
UNHEARD_TIMEOUT_DIVISOR: Final = 3


def advance_time(solve: Solve, block: BlockInput, parameters: MarketParameters) -> Solve:
    """Apply a block's time and term: rule 7, and the start of a grace period."""
    gap_ms, task, grace = block.time_ms - solve.time_ms, solve.task, solve.grace
    follows_halt = gap_ms > MAX_BLOCK_GAP_MS
    # A leader that survives a whole grace period is not censoring; a new one has yet to show that.
    is_restarted = block.term != solve.term or follows_halt
    is_unheard = not solve.participation.heard_rounds.any()
    term_start_ms = block.time_ms if is_restarted else solve.term_start_ms
    if is_restarted or is_unheard:
        is_connecting = solve.is_cold or gap_ms > parameters.grace_ms
        grace = start_grace(
            parameters.grace_ms, solve.site_count, block.time_ms, solve.round, is_connecting, grace
        )
    is_interrupted = solve.is_interrupted or follows_halt
    solve = replace(
        solve,
        term=block.term,
        time_ms=block.time_ms,
        grace=grace,
        is_interrupted=is_interrupted,
        term_start_ms=term_start_ms,
    )
    # The solve would be overdue without the sites that have yet to reconnect.
    lacks_grace = block.time_ms + CONNECTING_GRACE_FACTOR * parameters.grace_ms > task.closing_deadline_ms
    if block.time_ms > task.deadline_ms or (follows_halt and lacks_grace):
        return _fail_solve(solve, FailureCause.INTERRUPTED if is_interrupted else FailureCause.TIMEOUT)
    # A returning site asks for another solve, but not for a correction. A first solve's are still connecting.
    is_abandoned = UNHEARD_TIMEOUT_DIVISOR * (block.time_ms - term_start_ms) > parameters.solve_timeout_ms
    if (
        is_unheard
        and is_abandoned
        and solve.round > MAX_STALE_ROUND_COUNT
        and not (solve.is_cold or solve.correction)
    ):
        return _fail_solve(solve, FailureCause.TIMEOUT)
    return solve


def close_round(
    solve: Solve,
    submissions: Submissions,
    roster: Roster,
    check: SignatureChecker,
    findings: Findings,
) -> Solve:
    """Apply rules 1 to 6, and 8 to 12."""
    parameters, tolerance_w = roster.parameters, roster.parameters.balance_tolerance_w
    parent, solve = solve, _admit_bids(solve, submissions, roster, check, findings)
    if absent_sites := _list_absent_suppliers(solve):
        pacing = solve.pacing.await_sites(absent_sites, solve.task.pacing_deadline_ms)
        full = replace(include_all_sites(solve), task=replace(solve.task, lost_sites=absent_sites))
        return _restart_search(full, _create_first_exchange(full, parameters), pacing)
    is_newly_slow = _find_newly_slow_sites(parent, solve)
    if is_newly_slow.any() and _may_begin_pacing(solve, parameters):
        solve = _await_large_sites(parent, solve, is_newly_slow, parameters)
        if solve.round > parent.round:
            return solve
    solve = _answer_for_grid(solve)
    if solve.round == 1 and not solve.is_cold:
        solve = replace(solve, first_imbalance_w=solve.imbalance_w)
    if solve.lacks_slow_site:
        # The prices would overshoot around its held row, and it has too few answers to undo that.
        return replace(solve, round=solve.round + 1)
    observation = _observe_round(solve)
    is_counted, is_step = _find_counted_sites(solve), _is_step(solve, observation)
    solve = _adapt_weights(solve, observation, is_step)
    accuracy = _measure_accuracy(solve, observation, is_counted)
    progress = _advance_progress(solve, observation, accuracy, is_step, parameters)
    is_pacing_due = _is_pacing_due(solve, progress, observation, parameters)
    if is_pacing_due:
        solve = replace(solve, pacing=replace(solve.pacing, end_ms=solve.task.closing_deadline_ms))
        progress = replace(progress, phase=Phase.SEARCHING)
    if reset := _plan_price_reset(solve, progress, accuracy, tolerance_w):
        progress = replace(progress, phase=Phase.SEARCHING)
    if (solve.progress.phase, progress.phase) == (Phase.SEARCHING, Phase.OVERDUE):
        solve = replace(solve, unfinished_search=save_search(solve))
    solve, admitted = replace(solve, progress=progress), solve.bids
    is_balanced = not solve.find_excesses(tolerance_w).any() and (
        accuracy.is_imbalance_negligible
        or progress.halving_count + (not is_step) >= MAX_STRICT_CLOSING_COUNT
        or (
            progress.reopening_count >= MAX_STRICT_CLOSING_COUNT
            and (is_imbalance_cheap(observation, accuracy) or not _is_strict(solve, progress))
        )
        or _is_closing_finished(solve)
    )
    step_scale = _choose_step_scale(solve, accuracy, is_step and not is_balanced)
    if solve.may_end and solve.is_closing and is_balanced:
        solve = _publish_solve(include_all_sites(solve), parameters)
    elif solve.may_end and solve.standing is None and not is_pacing_due:
        solve = _try_failing(solve, observation, tolerance_w)
    if solve.has_ended:
        return replace(solve, round=solve.round + 1)
    if solve.bids.entries is not admitted.entries:
        # The other sites need their full steps to follow a jump to a held vector.
        phase = Phase.OVERDUE if progress.phase == Phase.OVERDUE else Phase.SEARCHING
        solve = replace(solve, progress=replace(progress, phase=phase))
        step_scale = solve.exchange.full_step_scale
    elif reset or _needs_full_round(solve, observation, parameters):
        solve = include_all_sites(solve)
    else:
        solve = choose_asked_sites(solve, accuracy, is_counted)
    if solve.bids is not admitted:
        observation = _observe_round(solve)
    pace, is_late = _choose_pace(solve), _find_late_sites(solve)
    exchange = update_exchange(solve.exchange, observation, step_scale, pace, is_late)
    participation = solve.participation.skip_others(solve.bids.sites, solve.round + 1)
    # Frees the previous answers.
    bids = solve.bids.replace_rows(solve.bids.sites, solve.bids.answers)
    solve = replace(solve, exchange=exchange, bids=bids, participation=participation, round=solve.round + 1)
    return reset_prices(solve, *reset) if reset else solve


def _answer_for_grid(solve: Solve) -> Solve:
    """Apply rule 12. Every round asks a silent site."""
    offer, bids = solve.grid_offer, solve.bids
    if offer is None or not (bids.is_silent[offer.site] and _find_held_sites(solve)[offer.site]):
        return solve
    is_grid = bids.sites == offer.site
    request = solve.exchange.requests.select(is_grid)
    prices = request.zone_prices[solve.exchange.zones.site_zones[is_grid]]
    terms = request.reference_w, expand_steps(request.step_bits), prices
    power_w = bids.held_w[[offer.site]]
    power_w[0, ELECTRICITY] = offer.compute_answer(*(item[0, ELECTRICITY] for item in terms))
    answer = derive_answers(power_w, request.reference_w, request.step_bits, prices)
    has_previous = bids.has_previous | solve.is_at_offer[bids.sites]
    bids = replace(bids, answers=bids.answers.replace_rows(is_grid, answer), has_previous=has_previous)
    return replace(solve, bids=bids, offer_round=solve.round)


def _find_newly_slow_sites(parent: Solve, solve: Solve) -> Mask:
    """A first bid in a paced round may be only a few rounds late, though its site has missed many."""
    is_first_bid = (parent.bids.accepted_rounds == 0) & (solve.bids.accepted_rounds > 0)
    has_missed_rounds = parent.is_paced and parent.is_slow.any() and solve.round > MAX_STALE_ROUND_COUNT
    is_newly_slow: Mask = (solve.is_slow | (is_first_bid & has_missed_rounds)) & ~parent.is_slow
    return is_newly_slow


def _may_begin_pacing(solve: Solve, parameters: MarketParameters) -> bool:
    is_overdue = solve.progress.phase == Phase.OVERDUE or solve.is_past_closing_deadline
    return not is_overdue and solve.round >= solve.task.get_min_round_count(parameters)


def _await_large_sites(
    parent: Solve, solve: Solve, is_newly_slow: Mask, parameters: MarketParameters
) -> Solve:
    """Apply the first part of rule 9. If the search begins again, the result has the next round open."""
    is_first_bid = is_newly_slow & (parent.bids.accepted_rounds == 0)
    is_counted, end_ms = solve.is_slow | is_first_bid, solve.task.pacing_deadline_ms
    if solve.pacing.end_ms is not None and solve.pacing.end_ms >= end_ms:
        # Only further large sites restart the search again, and each of them once.
        is_counted, end_ms = is_first_bid & (parent.participation.heard_rounds == 0), solve.pacing.end_ms
    full = include_all_sites(solve)
    first = _create_first_exchange(full, parameters)
    slow_step_w = first.zones.sum_steps(first.step_bits, is_counted)
    if (MISSING_STEP_DIVISOR * slow_step_w.sum((0, 2)) <= first.total_step_w.sum((0, 2))).all():
        return solve
    pacing = replace(solve.pacing, end_ms=end_ms)
    return _restart_search(full, first, pacing) if is_first_bid.any() else replace(solve, pacing=pacing)


def _list_absent_suppliers(solve: Solve) -> tuple[int, ...]:
    """Apply rule 10."""
    is_absent = solve.participation.is_expected & (solve.participation.heard_rounds == 0)
    if solve.is_waiting or solve.progress.phase == Phase.OVERDUE or not is_absent.any():
        return ()
    return tuple(site for site in list_lost_suppliers(solve) if is_absent[site])


def _create_first_exchange(full: Solve, parameters: MarketParameters) -> Exchange:
    width_w = full.bids.bounds_w.sum(2, keepdims=True)
    return start_exchange(parameters, width_w, full.warm_start, full.task.first_interval, full.exchange.zones)


def _restart_search(full: Solve, first: Exchange, pacing: Pacing) -> Solve:
    """Open the next round, which asks all sites. Late answers to the abandoned search would mislead it."""
    progress, full = Progress(step_round=full.round), replace(full, bids=replace(full.bids, rounds={}))
    return replace(full, exchange=first, pacing=pacing, progress=progress, slack_w=None, round=full.round + 1)


def _is_pacing_due(
    solve: Solve, progress: Progress, observation: Observation, parameters: MarketParameters
) -> bool:
    """Apply the second part of rule 9."""
    if not (solve.is_slow.any() and solve.pacing.end_ms is None and _may_begin_pacing(solve, parameters)):
        return False
    is_failing = bool(_find_failing_signs(solve, observation, parameters.balance_tolerance_w).any())
    return progress.phase == Phase.CLOSING or progress.step_count >= TYPICAL_STEP_COUNT or is_failing


def _plan_price_reset(
    solve: Solve, progress: Progress, accuracy: Accuracy, tolerance_w: int
) -> tuple[Mask, Int64Array] | None:
    """A long search is not repeated."""
    is_search_over = (solve.progress.phase, progress.phase) == (Phase.SEARCHING, Phase.CLOSING)
    if not is_search_over or solve.slack_w is not None or progress.step_count > LONG_STEP_COUNT:
        return None
    is_reset, slack_w = find_unsupported_prices(solve, accuracy, tolerance_w)
    return (is_reset, slack_w) if is_reset.any() else None


def _adapt_weights(solve: Solve, observation: Observation, is_step: bool) -> Solve:
    """Between steps, a late site answers nearly the same request again, and would seem rigid."""
    if solve.is_cold and solve.round == 1:
        return solve
    bids, is_adapted = solve.bids, is_step | ~_find_late_sites(solve)
    exchange = adapt_exchange(solve.exchange, observation, bids.previous, bids.has_previous, is_adapted)
    if solve.progress.phase == Phase.SEARCHING and solve.total_step_count >= DAMPED_STEP_COUNT:
        exchange = replace(exchange, weights=damp_weights(solve.exchange.weights, exchange.weights))
    return replace(solve, exchange=exchange)


def _find_late_sites(solve: Solve) -> Mask:
    """One lost bid does not count, since its site will answer the next request."""
    is_late = solve.participation.punctual_rounds < max(solve.round - 1, 1)
    return (is_late & ~solve.is_at_offer)[solve.bids.sites]


def _measure_accuracy(solve: Solve, observation: Observation, is_counted: Mask) -> Accuracy:
    exchange, bids, prices = solve.exchange, solve.bids, solve.progress.prices
    estimate = exchange.requests.zone_prices if prices is None else prices
    standing = None if solve.standing is None else solve.standing.sums
    max_supply_w = select_large_supplies(bids.bounds_w[:, :, 0])[bids.sites]
    return measure_accuracy(exchange, observation, is_counted, max_supply_w, estimate, standing)


def _choose_step_scale(solve: Solve, accuracy: Accuracy, needs_smaller_steps: bool) -> int:
    exchange, progress = solve.exchange, solve.progress
    if progress.phase == Phase.OVERDUE:
        step_scale = exchange.step_scale * 5 // 8 if needs_smaller_steps else exchange.step_scale
    else:
        shift = min(progress.halving_count, MAX_HALVING_COUNT)
        if solve.is_closing:
            first_shift, last_shift = CLOSING_SCALE_SHIFTS
            # Hard pushes would give a late marginal site's share to costly devices.
            late_step_w = exchange.zones.sum_steps(
                accuracy.step_bits, _find_counted_sites(solve) & _find_late_sites(solve)
            )
            if (4 * late_step_w.sum(0) > accuracy.sums.step_w.sum(0)).any():
                first_shift = last_shift = LATE_CLOSING_SCALE_SHIFT
            shift += min(first_shift + progress.step_count - progress.search_step_count, last_shift)
        step_scale = exchange.full_step_scale >> shift
    return max(step_scale, MIN_STEP_SCALE)


def _choose_pace(solve: Solve) -> Pace:
    if solve.progress.phase == Phase.CLOSING:
        return Pace.ANCHORED
    is_relaxed = solve.round > 1 and not (solve.is_closing or solve.exchange.is_anchored)
    return Pace.RELAXED if is_relaxed else Pace.PLAIN


def _uses_active_sets(solve: Solve, parameters: MarketParameters) -> bool:
    min_site_count = parameters.active_set_min_site_count
    return min_site_count == 0 or (solve.site_count >= min_site_count and parameters.min_round_count == 0)


def _needs_full_round(solve: Solve, observation: Observation, parameters: MarketParameters) -> bool:
    return (
        not _uses_active_sets(solve, parameters)
        or (solve.progress.phase == Phase.OVERDUE and solve.progress.step_round < solve.round)
        or (solve.is_cold and solve.submission_count < COLD_FULL_BID_COUNT)
        or (solve.progress.step_count >= LONG_STEP_COUNT and not solve.is_past_closing_deadline)
        or bool(_find_failing_signs(solve, observation, parameters.balance_tolerance_w).any())
    )


def _publish_solve(solve: Solve, parameters: MarketParameters) -> Solve:
    if is_overdue := solve.progress.phase == Phase.OVERDUE:
        # If forced rounds have used up the time of an accurate search, a repeat would only force them again.
        is_forced = parameters.min_round_count > 0 and solve.progress.search_step_count == 0
        is_overdue = not (is_forced and solve.progress.error_percent <= STRICT_ERROR_PERCENT)
        solve = limit_overdue_prices(solve, parameters.balance_tolerance_w)
    return replace(
        solve, progress=replace(solve.progress, phase=Phase.PUBLISHED, is_published_overdue=is_overdue)
    )


def _try_failing(solve: Solve, observation: Observation, tolerance_w: int) -> Solve:
    if not (signs := _find_failing_signs(solve, observation, tolerance_w)).any():
        return solve
    least_excess_w = MIN_TOLERANCE_W if signs[1:].any() else tolerance_w
    is_proven = is_infeasibility_proven(solve.exchange, observation, least_excess_w)
    # A slow site's answers to the smallest steps are still to come.
    is_awaiting = solve.pacing.is_active(solve.time_ms) and solve.is_slow.any()
    if not (is_proven or (_is_closing_finished(solve) and not is_awaiting)):
        return solve
    end_ms = solve.extended_pacing_deadline_ms
    if solve.has_stale_slow_site(MAX_STALE_ROUND_COUNT) and solve.time_ms < end_ms:
        return replace(solve, pacing=replace(solve.pacing, end_ms=end_ms))
    bids, signs = solve.bids, solve.exchange.zones.spread_signs(signs)
    is_obstructing = observation.is_held & (((bids.answers.power_w - bids.held_w) * signs).sum((1, 2)) > 0)
    if is_obstructing.any():
        return replace(solve, bids=bids.discard_vectors(np.flatnonzero(is_obstructing).tolist()))
    return _fail_solve(solve, FailureCause.INFEASIBLE if is_proven else FailureCause.UNCONVERGED)


def _advance_progress(
    solve: Solve, observation: Observation, accuracy: Accuracy, is_step: bool, parameters: MarketParameters
) -> Progress:
    """Return the phase by rules 3 to 5, with this round's step and prices."""
    progress, phase = solve.progress, solve.progress.phase
    # Shrinking steps make the marginal costs swing, and the error does not cover a site that is held.
    is_worse = phase == Phase.OVERDUE and (
        accuracy.error_percent > progress.error_percent or solve.has_stale_slow_site(MAX_STALE_ROUND_COUNT)
    )
    if (is_step and not is_worse) or progress.prices is None:
        progress = replace(progress, prices=accuracy.estimate, error_percent=accuracy.error_percent)
    if is_step:
        step_count = progress.step_count + (not solve.is_waiting)
        accurate_count = (progress.accurate_step_count + 1) * (accuracy.error_percent <= TARGET_ERROR_PERCENT)
        progress = replace(
            progress, step_count=step_count, step_round=solve.round, accurate_step_count=accurate_count
        )
    if _is_strict(solve, progress):
        progress = replace(progress, strict_step_count=progress.step_count)
    # The minimum counts full rounds, so a late bid that skipped one is made up for.
    site_count = 0 if _uses_active_sets(solve, parameters) else int(solve.find_responsive_sites().sum())
    min_round_count = solve.task.get_min_round_count(parameters)
    if solve.round < min_round_count or solve.submission_count < min_round_count * site_count:
        return replace(progress, step_count=0)
    if phase == Phase.OVERDUE or progress.step_count >= MAX_STEP_COUNT or solve.is_past_closing_deadline:
        return replace(progress, phase=Phase.OVERDUE)
    if solve.is_waiting:
        return replace(progress, phase=Phase.SEARCHING)
    is_failing = _find_failing_signs(solve, observation, parameters.balance_tolerance_w).any()
    if phase == Phase.SEARCHING:
        is_accurate = accuracy.error_percent <= _get_target_percent(solve, progress) and not is_failing
        if is_accurate and _is_strict(solve, progress):
            factor = 1 << max(progress.step_count - TYPICAL_STEP_COUNT, 0) // IMBALANCE_DOUBLING_STEP_COUNT
            is_accurate = is_nearly_balanced(observation, accuracy, parameters.balance_tolerance_w, factor)
            if solve.time_ms < solve.task.confirmation_deadline_ms:
                is_accurate &= are_costs_at_prices(observation, accuracy, _find_counted_sites(solve))
                is_steady = progress.accurate_step_count >= MIN_ACCURATE_STEP_COUNT
                is_accurate &= is_steady or progress.step_count <= TYPICAL_STEP_COUNT
        return replace(
            progress, phase=Phase.CLOSING if is_accurate else phase, search_step_count=progress.step_count
        )
    is_stalled = progress.step_count - progress.search_step_count > MAX_CLOSING_STEP_COUNT
    lacks_bid = bool((_find_counted_sites(solve) & ~observation.is_accepted).any())
    if is_failing or is_stalled or accuracy.error_percent > REOPENING_ERROR_PERCENT << lacks_bid:
        bids = solve.bids
        has_bid = ((bids.accepted_rounds > 0) & ~bids.is_contained)[bids.sites]
        is_halved = bool((has_bid & ~observation.is_accepted).any()) or not _is_strict(solve, progress)
        return replace(
            progress,
            phase=Phase.SEARCHING,
            reopening_count=progress.reopening_count + 1,
            halving_count=progress.halving_count + is_halved,
        )
    return progress


def _is_strict(solve: Solve, progress: Progress) -> bool:
    """A failed closing that lacked bids ends strictness, or withholding them would prolong the solve.

    A correction is never strict, since a limit is exceeded until it is published.
    """
    has_time = solve.time_ms < solve.task.strict_deadline_ms and progress.step_count < STRICT_STEP_COUNT
    return has_time and progress.halving_count == 0 and solve.task.correction is None


def _get_target_percent(solve: Solve, progress: Progress) -> int:
    """In round 1 no site has yet shown that it moves. A long search is better ended early than overdue."""
    if _is_strict(solve, progress):
        extra_count = max(progress.step_count - STRICT_TARGET_STEP_COUNT, 0) * (not progress.reopening_count)
        percent = min(STRICT_ERROR_PERCENT + extra_count // 2, TARGET_ERROR_PERCENT)
    else:
        first_count = max(progress.strict_step_count, TYPICAL_STEP_COUNT)
        percent = TARGET_ERROR_PERCENT + 3 * max(progress.step_count - first_count, 0)
    return percent // 2 if solve.round == 1 else percent


def _admit_bids(
    solve: Solve,
    submissions: Submissions,
    roster: Roster,
    check: SignatureChecker,
    findings: Findings,
) -> Solve:
    is_overdue = solve.progress.phase == Phase.OVERDUE and bool(solve.bids.accepted_rounds.any())
    may_join = _find_joinable_sites(solve, roster.parameters) & (not is_overdue)
    admission = Admission(solve.bids, solve.round, is_overdue, may_join, roster.district, check, findings)
    rejection_count = len(findings.rejections)
    first_open_round = solve.pacing.find_first_open_round(solve.time_ms)
    heard_rounds = admission.admit(submissions, solve.exchange, solve.participation, first_open_round)
    new_rounds = heard_rounds * (heard_rounds > solve.participation.heard_rounds)
    missed_counts = solve.participation.count_missed_rounds(solve.round)
    pacing, task = solve.pacing.close_round(new_rounds, missed_counts, solve.time_ms), solve.task
    if pacing.end_ms == task.pacing_deadline_ms and pacing.has_overrun(new_rounds * solve.is_slow):
        pacing = replace(pacing, end_ms=solve.extended_pacing_deadline_ms)
    accepted_count = len(submissions) - (len(findings.rejections) - rejection_count)
    return replace(
        solve,
        bids=admission.build_table(),
        participation=solve.participation.record_bids(heard_rounds, solve.round),
        pacing=pacing,
        submission_count=solve.submission_count + accepted_count,
    )


def _find_joinable_sites(solve: Solve, parameters: MarketParameters) -> Mask:
    """Apply rule 11."""
    task = solve.task
    is_early = solve.time_ms < task.strict_deadline_ms or solve.round <= task.get_min_round_count(parameters)
    # A retry has a grace period even after the closing deadline.
    return solve.is_slow | (is_early or solve.is_cold or solve.grace.is_active(solve.time_ms, solve.round))


def _find_held_sites(solve: Solve) -> Mask:
    """Before rule 12."""
    bids = solve.bids
    is_absent = (bids.accepted_rounds == 0) & ~solve.participation.is_expected
    is_held: Mask = (
        bids.is_contained | is_absent | (solve.round - bids.accepted_rounds > MAX_STALE_ROUND_COUNT)
    )
    return is_held


def _observe_round(solve: Solve) -> Observation:
    bids, is_at_offer = solve.bids, solve.is_at_offer
    is_held = _find_held_sites(solve) & ~is_at_offer
    is_accepted = ((bids.accepted_rounds == solve.round) | is_at_offer)[bids.sites]
    target_w = solve.target_w if solve.slack_w is None else solve.target_w + solve.slack_w
    return observe_round(solve.exchange, target_w, bids.answers, is_accepted, is_held[bids.sites])


def _find_counted_sites(solve: Solve) -> Mask:
    bids, rounds = solve.bids, solve.bids.accepted_rounds
    is_responsive = (rounds > 0) & (solve.round - rounds <= MAX_LATE_ROUND_COUNT) & ~bids.is_contained
    return (is_responsive | solve.is_at_offer)[bids.sites]


def _is_step(solve: Solve, observation: Observation) -> bool:
    if solve.is_past_closing_deadline:
        return True
    has_answered = (solve.bids.answered_rounds > solve.progress.step_round) | solve.is_at_offer
    is_behind = ~(observation.is_held | has_answered[solve.bids.sites])
    behind_step_w = solve.exchange.zones.sum_steps(solve.exchange.step_bits, is_behind)
    return MISSING_STEP_DIVISOR * int(behind_step_w.sum()) <= int(
        observation.congestion.count_pool_once(observation.free_step_w).sum()
    )


def _find_failing_signs(solve: Solve, observation: Observation, tolerance_w: int) -> Int64Array:
    """A feeder that cannot meet its limit counts only once it is congested, and has its own price.

    The district's imbalance counts without the part that congested feeders' prices can still remove.
    """
    signs: Int64Array = np.sign(solve.find_excesses(tolerance_w)) * observation.is_exhausted
    if signs[0].any() and not _is_closing_finished(solve):
        removable_w = observation.congestion.count_pool_once(observation.accepted_imbalance_w).sum(0)
        signs[0] *= signs[0] * (solve.imbalance_w - removable_w) > tolerance_w
    return observation.congestion.count_pool_once(signs)


def _is_closing_finished(solve: Solve) -> bool:
    return solve.progress.phase == Phase.OVERDUE and solve.exchange.step_scale == MIN_STEP_SCALE


def _fail_solve(solve: Solve, cause: FailureCause) -> Solve:
    progress = replace(solve.progress, phase=Phase.FAILED)
    return replace(include_all_sites(solve), progress=progress, failure_cause=cause)
