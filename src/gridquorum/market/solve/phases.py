"""Connects a solve to its search (see `search.py`): who is awaited, and which verdicts end it.

1. The solve is *waiting* while a site that may be censored or reconnecting is unheard (see
   `participation.py`). Its search then cannot end. A site that was silent in the last solve delays only the
   verdict, until RETURN_ROUND_COUNT. So does one whose standing answer has expired.
2. The search's deadline is the closing deadline, which drift can advance (see `drift_deadlines.py`). A plan
   that it cuts short is followed by a solve that resumes the search (see `repeats.py`).
3. Before a solve fails, a site that has stopped answering gets its held vector, if that helps.
4. It has FAILED as TIMEOUT after its deadline, and as INTERRUPTED if the ledger has halted meanwhile. If no
   site is heard at all, it times out sooner.
5. Slow sites (see `pacing.py`) set the pace at once if they have over 1/8 of a market's first steps. If the
   search so far has lacked them, it begins again, even if others already set the pace. Smaller ones set it
   from when the search would end or fail, or becomes long. So no solve ends before they have answered its
   last prices. A solve that would fail while one of them is held awaits it while that leaves time for a
   retry. Until their first bids, each round repeats its requests.
6. If the grace period ends without a large supplier, and its market's prices change, the search begins again
   and awaits that site once more.
7. Each site that joins the search disturbs it. So after a quarter of its time, a warm solve admits a
   first bid only in a grace period, or from a slow site. Any other is held, and asks for the next solve.
8. A grid connection without a bid is not held if its tariff is an offer, which then answers each round
   for it (see `grid_offer.py`). Rule 6 applies to it whatever the prices.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.credit.ranges import measure_range
from gridquorum.market.exchange.convexity import derive_answers
from gridquorum.market.exchange.update import (
    Exchange,
    start_exchange,
)
from gridquorum.market.membership.roster import Roster
from gridquorum.market.solve.active_set import include_all_sites
from gridquorum.market.solve.admission import Admission, BidTable
from gridquorum.market.solve.failures import list_lost_suppliers
from gridquorum.market.solve.overdue_prices import limit_overdue_prices
from gridquorum.market.solve.pacing import Pacing
from gridquorum.market.solve.participation import (
    CONNECTING_GRACE_FACTOR,
    MAX_STALE_ROUND_COUNT,
    start_grace,
)
from gridquorum.market.solve.repeats import save_search
from gridquorum.market.solve.search import (
    MISSING_STEP_DIVISOR,
    change_search,
    evaluate_round,
    open_round,
    start_search,
)
from gridquorum.market.solve.search_state import Phase, RoundInput, Search, Verdict
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.market.solve.submissions import Submissions
from gridquorum.protocol.entry_table import SignatureChecker
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import expand_steps
from gridquorum.protocol.units import ELECTRICITY, Int64Array

# Smaller slow sites set the pace of a search with this many steps.
TYPICAL_STEP_COUNT: Final = 40
# A longer gap between two blocks is a halt of the ledger, not a slow round.
MAX_BLOCK_GAP_MS: Final = 10_000
# A solve without any bid ends after this fraction of its timeout, in which a censor would have been removed.
UNHEARD_TIMEOUT_DIVISOR: Final = 3


def advance_time(solve: Solve, block: BlockInput, parameters: MarketParameters) -> Solve:
    """Apply a block's time and term: rule 4, and the start of a grace period."""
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
    """Apply all rules but 4."""
    parameters = roster.parameters
    parent, solve = solve, _admit_bids(solve, submissions, roster, check, findings)
    if absent_sites := _list_absent_suppliers(solve):
        pacing = solve.pacing.await_sites(absent_sites, solve.task.pacing_deadline_ms)
        full = replace(include_all_rows(solve), task=replace(solve.task, lost_sites=absent_sites))
        return _restart_search(full, _create_first_exchange(full, parameters), pacing, parameters)
    is_newly_slow = _find_newly_slow_sites(parent, solve)
    if is_newly_slow.any() and _may_begin_pacing(solve, parameters):
        solve = _await_large_sites(parent, solve, is_newly_slow, parameters)
        if solve.round > parent.round:
            return solve
    solve = _answer_for_grid(solve)
    if solve.lacks_slow_site:
        # The prices would overshoot around its held row, and it has too few answers to undo that.
        return replace(solve, round=solve.round + 1)
    return _advance_search(solve, parameters)


def create_search(
    task: Task,
    exchange: Exchange,
    bids: BidTable,
    parameters: MarketParameters,
    is_cold: bool,
    first_round: int = 1,
) -> Search:
    """A correction's first value may reach the held one, even beyond the site's range."""
    limits_w = np.maximum(bids.limits.allowed_w, measure_range(bids.held_w[..., :1]))
    step_count = task.search.step_count if task.search else 0
    return start_search(
        exchange, bids.answers, task.shift_w, limits_w, parameters, is_cold, first_round, step_count
    )


def _advance_search(solve: Solve, parameters: MarketParameters) -> Solve:
    """Evaluate the admitted bids, and then end `solve` or open its next round."""
    was_searching = solve.search.phase == Phase.SEARCHING
    search = evaluate_round(solve.search, solve.bids.answers, _describe_round(solve, parameters))
    solve = replace(solve, search=search)
    if was_searching and search.phase == Phase.BALANCING:
        solve = replace(solve, unfinished_search=save_search(solve))
    if _is_pacing_due(solve, parameters):
        pacing = replace(solve.pacing, end_ms=solve.task.closing_deadline_ms)
        solve = replace(solve, search=change_search(search), pacing=pacing)
    elif search.verdict is not None and solve.may_end:
        solve = _apply_verdict(solve, parameters.balance_tolerance_w)
    if not solve.has_ended:
        solve = _replace_search(solve, open_round(solve.search))
        solve = replace(
            solve, participation=solve.participation.skip_others(solve.bids.sites, solve.round + 1)
        )
    return replace(solve, round=solve.round + 1)


def _describe_round(solve: Solve, parameters: MarketParameters) -> RoundInput:
    bids, is_at_offer, is_forced = solve.bids, solve.is_at_offer, _is_forced(solve, parameters)
    is_balancing = solve.search.phase == Phase.BALANCING
    return RoundInput(
        round=solve.round,
        answered_rounds=np.where(is_at_offer, solve.round, bids.answered_rounds),
        is_accepted=(bids.accepted_rounds == solve.round) | is_at_offer,
        is_late=_find_late_sites(solve),
        is_held=_find_held_sites(solve) & ~is_at_offer,
        is_contained=bids.is_contained,
        is_at_offer=is_at_offer,
        is_awaited=(solve.participation.is_expected | (bids.accepted_rounds > 0)) & ~bids.is_contained,
        may_close=not (is_forced or solve.is_waiting),
        is_past_deadline=is_balancing or (solve.is_past_closing_deadline and not is_forced),
    )


def _is_forced(solve: Solve, parameters: MarketParameters) -> bool:
    """`min_round_count` counts full rounds, so a late bid that skipped one is made up for."""
    min_round_count = solve.task.get_min_round_count(parameters)
    site_count = 0 if solve.search.uses_active_sets else int(solve.find_responsive_sites().sum())
    is_short = solve.round < min_round_count or solve.submission_count < min_round_count * site_count
    return is_short and solve.search.phase == Phase.SEARCHING


def _apply_verdict(solve: Solve, tolerance_w: int) -> Solve:
    search = solve.search
    if search.verdict in (Verdict.CERTIFIED, Verdict.PROVISIONAL):
        solve = replace(include_all_rows(solve), is_published=True)
        is_overdue = search.phase == Phase.BALANCING and not solve.is_certified
        return limit_overdue_prices(solve, tolerance_w) if is_overdue else solve
    is_proven = search.verdict == Verdict.INFEASIBLE
    # A slow site's answers to the smallest steps are still to come.
    if not is_proven and solve.is_slow.any():
        return solve
    end_ms = solve.extended_pacing_deadline_ms
    if solve.has_stale_slow_site(MAX_STALE_ROUND_COUNT) and solve.time_ms < end_ms:
        return replace(solve, pacing=replace(solve.pacing, end_ms=end_ms))
    if sites := list_obstructing_sites(search, solve.bids.held_w):
        bids = solve.bids.discard_vectors(sites)
        return replace(solve, bids=bids, search=change_search(search, answers=bids.answers))
    return _fail_solve(solve, FailureCause.INFEASIBLE if is_proven else FailureCause.UNCONVERGED)


def list_obstructing_sites(search: Search, held_w: Int64Array) -> list[int]:
    """Return the held sites whose last bids add more to a failure's imbalance than `held_w` would."""
    if search.failing_signs is None or search.evaluation is None:
        return []
    signs = search.exchange.zones.spread_signs(search.failing_signs)
    is_adding = ((search.answers.power_w - held_w) * signs).sum((1, 2)) > 0
    sites: list[int] = np.flatnonzero(search.evaluation.input.is_held & is_adding).tolist()
    return sites


def include_all_rows(solve: Solve) -> Solve:
    """Return `solve` with the rows of all sites, even if the open round is active."""
    return _replace_search(solve, include_all_sites(replace(solve.search, answers=solve.bids.answers)))


def _replace_search(solve: Solve, search: Search) -> Solve:
    return replace(solve, search=search, bids=solve.bids.replace_rows(search.sites, search.answers))


def _answer_for_grid(solve: Solve) -> Solve:
    """Apply rule 8. Every round asks a silent site."""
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
    bids = replace(bids, answers=bids.answers.replace_rows(is_grid, answer))
    return replace(solve, bids=bids, offer_round=solve.round)


def _find_newly_slow_sites(parent: Solve, solve: Solve) -> Mask:
    """A first bid in a paced round may be only a few rounds late, though its site has missed many."""
    is_first_bid = (parent.bids.accepted_rounds == 0) & (solve.bids.accepted_rounds > 0)
    has_missed_rounds = parent.is_paced and parent.is_slow.any() and solve.round > MAX_STALE_ROUND_COUNT
    is_newly_slow: Mask = (solve.is_slow | (is_first_bid & has_missed_rounds)) & ~parent.is_slow
    return is_newly_slow


def _may_begin_pacing(solve: Solve, parameters: MarketParameters) -> bool:
    is_overdue = solve.search.phase == Phase.BALANCING or solve.is_past_closing_deadline
    return not is_overdue and solve.round >= solve.task.get_min_round_count(parameters)


def _await_large_sites(
    parent: Solve, solve: Solve, is_newly_slow: Mask, parameters: MarketParameters
) -> Solve:
    """Apply the first part of rule 5. If the search begins again, the result has the next round open."""
    is_first_bid = is_newly_slow & (parent.bids.accepted_rounds == 0)
    is_counted, end_ms = solve.is_slow | is_first_bid, solve.task.pacing_deadline_ms
    if solve.pacing.end_ms is not None and solve.pacing.end_ms >= end_ms:
        # Only further large sites restart the search again, and each of them once.
        is_counted, end_ms = is_first_bid & (parent.participation.heard_rounds == 0), solve.pacing.end_ms
    full = include_all_rows(solve)
    first = _create_first_exchange(full, parameters)
    slow_step_w = first.zones.sum_steps(first.step_bits, is_counted)
    if (MISSING_STEP_DIVISOR * slow_step_w.sum((0, 2)) <= first.total_step_w.sum((0, 2))).all():
        return solve
    pacing = replace(solve.pacing, end_ms=end_ms)
    return (
        _restart_search(full, first, pacing, parameters)
        if is_first_bid.any()
        else replace(solve, pacing=pacing)
    )


def _list_absent_suppliers(solve: Solve) -> tuple[int, ...]:
    """Apply rule 6."""
    is_absent = solve.participation.is_expected & (solve.participation.heard_rounds == 0)
    if solve.is_waiting or solve.search.phase == Phase.BALANCING or not is_absent.any():
        return ()
    return tuple(site for site in list_lost_suppliers(solve) if is_absent[site])


def _create_first_exchange(full: Solve, parameters: MarketParameters) -> Exchange:
    width_w = full.bids.bounds_w.sum(2, keepdims=True)
    return start_exchange(parameters, width_w, full.warm_start, full.task.first_interval, full.exchange.zones)


def _restart_search(full: Solve, first: Exchange, pacing: Pacing, parameters: MarketParameters) -> Solve:
    """Open the next round, which asks all sites. Late answers to the abandoned search would mislead it."""
    search = create_search(full.task, first, full.bids, parameters, full.is_cold, full.round + 1)
    return replace(
        full, search=search, bids=replace(full.bids, rounds={}), pacing=pacing, round=full.round + 1
    )


def _is_pacing_due(solve: Solve, parameters: MarketParameters) -> bool:
    """Apply the second part of rule 5."""
    if not (solve.is_slow.any() and solve.pacing.end_ms is None and _may_begin_pacing(solve, parameters)):
        return False
    search = solve.search
    return solve.is_closing or search.step_count >= TYPICAL_STEP_COUNT or search.failing_signs is not None


def _find_late_sites(solve: Solve) -> Mask:
    """One lost bid does not count, since its site will answer the next request."""
    is_late = solve.participation.punctual_rounds < max(solve.round - 1, 1)
    return is_late & ~solve.is_at_offer


def _admit_bids(
    solve: Solve,
    submissions: Submissions,
    roster: Roster,
    check: SignatureChecker,
    findings: Findings,
) -> Solve:
    is_overdue = solve.search.phase == Phase.BALANCING and bool(solve.bids.accepted_rounds.any())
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
    """Apply rule 7."""
    task = solve.task
    is_early = solve.time_ms < task.strict_deadline_ms or solve.round <= task.get_min_round_count(parameters)
    # A retry has a grace period even after the closing deadline.
    return solve.is_slow | (is_early or solve.is_cold or solve.grace.is_active(solve.time_ms, solve.round))


def _find_held_sites(solve: Solve) -> Mask:
    """Before rule 8."""
    bids = solve.bids
    is_absent = (bids.accepted_rounds == 0) & ~solve.participation.is_expected
    is_held: Mask = (
        bids.is_contained | is_absent | (solve.round - bids.accepted_rounds > MAX_STALE_ROUND_COUNT)
    )
    return is_held


def _fail_solve(solve: Solve, cause: FailureCause) -> Solve:
    return replace(include_all_rows(solve), failure_cause=cause)
