"""Applies a block's time and bids to a solve, and decides when it awaits its sites (see `site_tracker.py`).

1. Rounds are paced until the balance deadline once the LAGGING sites have over 1/8 of a market's first steps,
   or include the grid connection. If the search so far has lacked them, it begins again. Smaller ones are
   detached (see `renewals.py`). They pace the search only if it fails, or if their renewals move the prices.
2. Until a pacing site's first bid, each round repeats its requests. The detached sites that have answered by
   then become pacing too, unless they are tiny, since they add no delay.
3. A solve that would fail while a LAGGING site's vector is stale awaits that site until the balance deadline,
   unless the detached sites have too little room to prevent that. An overdue search then takes full steps
   again, and one for each answer. After that deadline, it goes on until its timeout while the stale
   LAGGING sites have that room, since nothing shows that no plan exists.
4. Each site that joins the search disturbs it. So a warm solve admits a first bid only early, in a grace
   period, or from a LAGGING site. An overdue one admits only those of EXPECTED sites. Any other is held,
   and asks for the next solve.
5. A grid connection without a bid is not held if it has signed a tariff, whose offer answers each round
   for it (see `grid_offer.py`). The offer also replaces a stale bid, unless that has power which it lacks.
6. A solve has failed as TIMEOUT after its deadline, and as INTERRUPTED if the ledger has halted meanwhile. If
   no site is heard at all, it times out sooner.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.exchange.convexity import derive_answers
from gridquorum.market.exchange.update import Exchange, start_exchange
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.membership.roster import Roster
from gridquorum.market.solve.admission import Admission
from gridquorum.market.solve.budget import Budget, Stage
from gridquorum.market.solve.renewals import find_unsettled_sites, start_detached_sites
from gridquorum.market.solve.search import reopen_search
from gridquorum.market.solve.search_state import Phase
from gridquorum.market.solve.site_tracker import (
    CONNECTING_GRACE_FACTOR,
    MAX_STALE_ROUND_COUNT,
    SiteState,
    SiteTracker,
)
from gridquorum.market.solve.solve import Solve, create_search
from gridquorum.market.solve.submissions import Submissions
from gridquorum.protocol.entry_table import SignatureChecker
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import expand_steps
from gridquorum.protocol.units import ELECTRICITY

# LAGGING sites are large if they have over this fraction of a market's first steps.
LARGE_STEP_DIVISOR: Final = 8
# A longer gap between two blocks is a halt of the ledger, not a slow round.
MAX_BLOCK_GAP_MS: Final = 10_000
# A solve without any bid ends after this fraction of its timeout, in which a censor would have been removed.
UNHEARD_TIMEOUT_DIVISOR: Final = 3


def advance_time(solve: Solve, block: BlockInput, parameters: MarketParameters) -> Solve:
    """Apply a block's time and term: rule 6, and the start of a grace period."""
    gap_ms, budget, tracker = block.time_ms - solve.time_ms, solve.task.budget, solve.tracker
    follows_halt = gap_ms > MAX_BLOCK_GAP_MS
    # A leader that survives a whole grace period is not censoring; a new one has yet to show that.
    is_restarted = block.term != solve.term or follows_halt
    is_unheard = not tracker.heard_rounds.any()
    term_start_ms = block.time_ms if is_restarted else solve.term_start_ms
    if is_unheard or (is_restarted and block.time_ms < budget.due_ms):
        is_connecting = solve.is_cold or gap_ms > parameters.grace_ms
        tracker = tracker.expect_held_sites().start_grace(parameters.grace_ms, block.time_ms, is_connecting)
    is_interrupted = solve.is_interrupted or follows_halt
    solve = replace(
        solve,
        term=block.term,
        time_ms=block.time_ms,
        tracker=tracker,
        stage=max(solve.stage, _find_stage(budget, tracker, block.time_ms)),
        is_interrupted=is_interrupted,
        term_start_ms=term_start_ms,
    )
    # The plan would be due before the sites have reconnected.
    lacks_grace = block.time_ms + CONNECTING_GRACE_FACTOR * parameters.grace_ms > budget.due_ms
    # A correction's deadline can be the first instant of the next interval.
    is_expired = block.time_ms > budget.deadline_ms - (solve.correction is not None)
    if is_expired or (follows_halt and lacks_grace):
        return solve.fail(FailureCause.INTERRUPTED if is_interrupted else FailureCause.TIMEOUT)
    # A returning site asks for another solve, but not for a correction. A first solve's are still connecting.
    is_abandoned = UNHEARD_TIMEOUT_DIVISOR * (block.time_ms - term_start_ms) > parameters.solve_timeout_ms
    if (
        is_unheard
        and is_abandoned
        and solve.round > MAX_STALE_ROUND_COUNT
        and not (solve.is_cold or solve.correction)
    ):
        return solve.fail(FailureCause.TIMEOUT)
    return solve


def admit_round(
    solve: Solve, submissions: Submissions, roster: Roster, check: SignatureChecker, findings: Findings
) -> Solve:
    """Admit the bids that close the open round. If the search must wait, the result has the next one open."""
    parameters = roster.parameters
    solve = _discard_stale_grid_bid(solve)
    parent, solve = solve, _admit_bids(solve, submissions, roster, check, findings)
    solve = _await_large_sites(parent, _pace_quicker_sites(parent, solve), parameters)
    if solve.round > parent.round:
        return solve
    solve = _answer_for_grid(solve)
    # The prices would overshoot around its held row, and it has too few answers to undo that.
    return replace(solve, round=solve.round + 1) if solve.tracker.lacks_first_bid() else solve


def await_lagging_sites(solve: Solve, parameters: MarketParameters) -> Solve | None:
    """Apply the second part of rule 1 to an evaluated round. Return None unless further sites are pacing."""
    tracker = solve.tracker
    if not (tracker.is_detached.any() and _may_begin_pacing(solve, parameters)):
        return None
    if not (
        is_needed := find_unsettled_sites(solve) | find_relieving_sites(solve, tracker.is_detached)
    ).any():
        return None
    return replace(solve, tracker=tracker.start_pacing(is_needed, Stage.SEARCH))


def defer_failure(solve: Solve, is_proven: bool) -> Solve | None:
    """Apply rule 3. Return None if the solve is to fail."""
    tracker = solve.tracker
    if solve.stage == Stage.FINAL:
        is_stale = tracker.find_sites(SiteState.LAGGING) & find_held_sites(solve)
        if find_relieving_sites(solve, is_stale).any():
            return solve
    elif (is_relieving := find_relieving_sites(solve, _find_outrun_sites(solve, is_proven))).any():
        # The steps have shrunk in rounds that these sites did not answer.
        tracker = replace(tracker.start_pacing(is_relieving, Stage.BALANCE), needs_each_answer=True)
        return replace(solve, tracker=tracker).replace_search(reopen_search(solve.search))
    elif (is_relieving := find_relieving_sites(solve, tracker.is_detached)).any():
        return replace(solve, tracker=tracker.start_pacing(is_relieving, Stage.BALANCE))
    # A pacing site's answers to the smallest steps are still to come.
    if not is_proven and (tracker.find_sites(SiteState.LAGGING) & tracker.is_pacing).any():
        return solve
    if tracker.has_lag(MAX_STALE_ROUND_COUNT) and solve.stage <= Stage.BALANCE:
        return replace(solve, tracker=replace(tracker, paced_stage=Stage.BALANCE))
    return None


def pace_large_sites(full: Solve, is_counted: Mask, parameters: MarketParameters) -> SiteTracker | None:
    """Apply the first part of rule 1. Return None if the sites of `is_counted` are small together.

    The slowest of them stay detached as far as they are small together.
    """
    first, sites = _create_first_exchange(full, parameters), np.flatnonzero(is_counted)
    sites = sites[np.argsort(-full.tracker.latencies_ms[sites], kind="stable")]
    step_w = expand_steps(first.step_bits[sites]).sum(2).cumsum(0)
    is_needed = np.zeros_like(is_counted)
    is_needed[sites] = (LARGE_STEP_DIVISOR * step_w > first.total_step_w.sum((0, 2))).any(1)
    if (offer := full.grid_offer) is not None:
        # Its offer would otherwise answer for it.
        is_needed[offer.site] |= is_counted[offer.site]
    return full.tracker.start_pacing(is_needed, Stage.BALANCE) if is_needed.any() else None


def _find_outrun_sites(solve: Solve, is_proven: bool) -> Mask:
    """Return the LAGGING sites that an overdue search has not awaited, unless its proof covers their bids."""
    tracker = solve.tracker
    is_outrun = solve.search.phase == Phase.BALANCING and not tracker.needs_each_answer
    is_unproved = find_held_sites(solve) | (not is_proven)
    return np.asarray(tracker.find_sites(SiteState.LAGGING) & is_unproved & is_outrun)


def find_relieving_sites(solve: Solve, is_candidate: Mask) -> Mask:
    """Return the candidates with room against a failing search's excess, if it could suffice."""
    search, is_relieving = solve.search, np.zeros(solve.site_count, np.bool_)
    if (signs := search.failing_signs) is None:
        return is_relieving
    rows = np.flatnonzero(is_candidate[search.sites])
    sites, site_signs = search.sites[rows], search.exchange.zones.spread_signs(signs, rows)
    bounds_w, power_w = solve.bids.bounds_w[sites], search.answers.power_w[rows]
    room_w = np.where(site_signs > 0, bounds_w[..., :1] + power_w, bounds_w[..., 1:] - power_w).clip(0)
    room_w *= site_signs != 0
    excess_w = (search.find_excesses() * signs).max(0)
    if (excess_w <= room_w.sum(0) + search.balance_tolerance_w).all():
        is_relieving[sites] = room_w.any((1, 2))
    return is_relieving


def find_held_sites(solve: Solve) -> Mask:
    """Return the sites whose vectors are fixed unless an offer answers for them."""
    bids, tracker = solve.bids, solve.tracker
    is_absent = (bids.accepted_rounds == 0) & tracker.find_sites(SiteState.HELD)
    ages = solve.round - np.maximum(bids.accepted_rounds, tracker.terms_rounds - 1)
    is_fixed: Mask = bids.is_contained | is_absent | (ages > MAX_STALE_ROUND_COUNT)
    # A site that the round has not asked is a standing one.
    is_fixed[bids.sites] |= tracker.is_detached[bids.sites]
    return is_fixed


def _find_stage(budget: Budget, tracker: SiteTracker, time_ms: int) -> Stage:
    """A grace period, the defence against censors, prolongs the search."""
    is_in_grace = tracker.find_sites(SiteState.EXPECTED).any() and tracker.grace.is_active(
        time_ms, tracker.round
    )
    return (
        Stage.SEARCH
        if is_in_grace and tracker.heard_rounds.any()
        else budget.get_stage(time_ms, tracker.round_ms)
    )


def _admit_bids(
    solve: Solve, submissions: Submissions, roster: Roster, check: SignatureChecker, findings: Findings
) -> Solve:
    is_overdue = solve.search.phase == Phase.BALANCING and bool(solve.bids.accepted_rounds.any())
    may_join = _find_joinable_sites(solve, roster.parameters, is_overdue)
    admission = Admission(solve.bids, solve.round, is_overdue, may_join, roster.district, check, findings)
    rejection_count = len(findings.rejections)
    heard_rounds = admission.admit(submissions, solve.exchange, solve.tracker, solve.time_ms)
    accepted_count = len(submissions) - (len(findings.rejections) - rejection_count)
    bids = admission.build_table()
    return replace(
        solve,
        bids=bids,
        tracker=solve.tracker.close_round(heard_rounds, bids.is_contained, solve.time_ms),
        submission_count=solve.submission_count + accepted_count,
    )


def _find_joinable_sites(solve: Solve, parameters: MarketParameters, is_overdue: bool) -> Mask:
    """Apply rule 4. Each site that joins an overdue search makes its steps begin to shrink again."""
    is_early = solve.task.budget.is_early(solve.time_ms) or solve.round <= parameters.min_round_count
    is_open = is_early or solve.is_cold or solve.is_in_grace
    is_expected = solve.tracker.find_sites(SiteState.EXPECTED) & solve.is_in_grace
    return is_expected | (solve.tracker.find_sites(SiteState.LAGGING) | is_open) & (not is_overdue)


def _may_begin_pacing(solve: Solve, parameters: MarketParameters) -> bool:
    is_overdue = solve.search.phase == Phase.BALANCING or solve.is_past_search_deadline
    return not is_overdue and solve.round >= parameters.min_round_count


def _pace_quicker_sites(parent: Solve, solve: Solve) -> Solve:
    """Apply rule 2. The pacing sites' latencies are unknown until their first bids."""
    tracker = solve.tracker
    if (
        tracker.paced_stage != Stage.BALANCE
        or tracker.lacks_first_bid()
        or not parent.tracker.lacks_first_bid()
    ):
        return solve
    is_pacing = tracker.find_sites(SiteState.LAGGING) & tracker.is_pacing
    is_needed = tracker.is_detached & (tracker.heard_rounds > 0)
    is_needed &= tracker.latencies_ms <= tracker.latencies_ms.max(initial=0, where=is_pacing)
    is_needed &= ~solve.find_tiny_sites(list(range(solve.site_count)))
    return (
        replace(solve, tracker=tracker.start_pacing(is_needed, Stage.BALANCE)) if is_needed.any() else solve
    )


def _await_large_sites(parent: Solve, solve: Solve, parameters: MarketParameters) -> Solve:
    """Apply the first part of rule 1. If the search begins again, the result has the next round open."""
    was_lagging, is_lagging = (item.tracker.find_sites(SiteState.LAGGING) for item in (parent, solve))
    is_first_bid = (parent.bids.accepted_rounds == 0) & (solve.bids.accepted_rounds > 0) & ~was_lagging
    # A first bid in a paced round may be only a few rounds late, though its site has missed many.
    is_paced = was_lagging.any() and parent.tracker.is_paced(parent.stage)
    is_first_bid &= is_lagging | (is_paced & (parent.tracker.missed_counts >= MAX_STALE_ROUND_COUNT))
    if not ((is_first_bid | (is_lagging & ~was_lagging)).any() and _may_begin_pacing(solve, parameters)):
        return solve
    is_counted = is_lagging | is_first_bid
    full = solve.include_all_rows()
    if (tracker := pace_large_sites(full, is_counted, parameters)) is None:
        return solve
    is_first_bid &= tracker.is_pacing
    if solve.tracker.paced_stage == Stage.BALANCE:
        # Only further large sites restart the search again, and each of them once.
        is_first_bid &= parent.tracker.heard_rounds == 0
        is_first_bid &= pace_large_sites(full, is_first_bid, parameters) is not None
    if is_first_bid.any():
        return _restart_search(replace(full, tracker=tracker), parameters)
    return replace(solve, tracker=tracker)


def _create_first_exchange(full: Solve, parameters: MarketParameters) -> Exchange:
    width_w = full.bids.bounds_w.sum(2, keepdims=True)
    return start_exchange(parameters, width_w, full.warm_start, full.task.first_interval, full.exchange.zones)


def _restart_search(full: Solve, parameters: MarketParameters) -> Solve:
    """Open the next round, which asks all sites. Late answers to the abandoned search would mislead it."""
    exchange, round_number = _create_first_exchange(full, parameters), full.round + 1
    search = create_search(full.task, exchange, full.bids, parameters, full.is_cold, round_number)
    return start_detached_sites(
        replace(full, search=search, bids=replace(full.bids, rounds={}), round=round_number)
    )


def _discard_stale_grid_bid(solve: Solve) -> Solve:
    """Apply rule 5. The other sites would balance around that bid at any price."""
    offer, bids = solve.grid_offer, solve.bids
    if offer is None or solve.is_closing or solve.tracker.states[offer.site] != SiteState.HELD:
        return solve
    if not bids.accepted_rounds[offer.site] or bids.violation_counts[offer.site]:
        return solve
    (power_w,) = bids.answers.power_w[bids.sites == offer.site]
    replaced_w = bids.held_w[offer.site].copy()
    replaced_w[ELECTRICITY] = power_w[ELECTRICITY].clip(-offer.max_import_w, offer.max_export_w)
    if (np.abs(power_w - replaced_w) > MIN_TOLERANCE_W).any():
        return solve
    return replace(solve, bids=bids.discard_vectors([offer.site]))


def _answer_for_grid(solve: Solve) -> Solve:
    """Apply rule 5. Every round asks a silent site."""
    offer, bids = solve.grid_offer, solve.bids
    if offer is None or not (bids.is_silent[offer.site] and find_held_sites(solve)[offer.site]):
        return solve
    is_grid = bids.sites == offer.site
    request = solve.exchange.requests.select(is_grid)
    prices = request.prices[None]
    terms = request.reference_w, expand_steps(request.step_bits), prices
    power_w = bids.held_w[[offer.site]]
    power_w[0, ELECTRICITY] = offer.compute_answer(*(item[0, ELECTRICITY] for item in terms))
    answer = derive_answers(power_w, request.reference_w, request.step_bits, prices)
    bids = replace(bids, answers=bids.answers.replace_rows(is_grid, answer))
    return replace(solve, bids=bids, offer_round=solve.round)
