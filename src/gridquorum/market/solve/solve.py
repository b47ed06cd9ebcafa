"""One solve: its rounds, its closing phase, and its end in a plan or a failure."""

from collections.abc import Sequence
from functools import cached_property
from typing import Final

import numpy as np
from msgspec import Struct, structs

from gridquorum.market.arrays import Mask, split_rows
from gridquorum.market.block import BlockInput, Findings
from gridquorum.market.exchange.update import Exchange, Observation, WarmStart, observe_round, update_exchange
from gridquorum.market.members.roster import Roster
from gridquorum.market.schedule import Plan
from gridquorum.market.solve.admission import (
    Admission,
    Register,
    Submission,
    find_forgers,
    is_round_answerable,
    reject_forgeries,
)
from gridquorum.market.solve.attendance import MAX_LATE_ROUND_COUNT, MAX_STALE_ROUND_COUNT, Attendance
from gridquorum.market.solve.closing import (
    Closing,
    get_strictness,
    has_converged,
    is_imbalance_negligible,
    reduce_level,
)
from gridquorum.protocol.encoding import encode, encode_vector32
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import FailureCause, OpenSolve, Request, SolveFailure, Trigger
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.steps import expand_steps
from gridquorum.protocol.units import HORIZON, Int64Array

MIN_COLD_CLOSING_ROUND: Final = 16
# Applies while a site has not answered, so that one which returns from silence can still join.
MIN_WARM_CLOSING_ROUND: Final = 8
FORCED_CLOSING_ROUND: Final = 60
# Closing while a shortage is still raising prices would fix a plan far from the optimum.
FORCED_SCARCITY_CLOSING_ROUND: Final = 160
MAX_CLOSING_ROUND_COUNT: Final = 64
# From this round of closing on, any imbalance within the tolerance ends the solve.
MAX_REFINING_ROUND_COUNT: Final = 20
# The level stays while sites with this share of all steps have missed this many rounds, and may yet return.
PAUSE_STEP_DIVISOR: Final = 8
PAUSE_STALE_ROUND_COUNT: Final = 4
# Three of the longest pauses. After that and the grace period, a site that is away keeps its last vector.
MAX_PAUSED_ROUND_COUNT: Final = 3 * (MAX_LATE_ROUND_COUNT - PAUSE_STALE_ROUND_COUNT + 1)
# A longer gap between two blocks is a halt of the ledger, not a slow round.
MAX_BLOCK_GAP_MS: Final = 10_000
# Enough to change relay and to remove a censor, both of which count rounds.
MIN_GRACE_ROUND_COUNT: Final = 16
# Multiples of grace_ms: the period while sites may still be connecting, and the longest one.
CONNECTING_GRACE_FACTOR: Final = 2
MAX_GRACE_FACTOR: Final = 4


class Task(Struct, frozen=True):
    """What to solve. The sites' vectors are to sum to shift_w."""

    trigger: Trigger
    first_interval: int
    shift_w: Int64Array
    deadline_ms: int
    # In a retry, by market and direction: where the sites may bid only their metered ranges.
    is_narrowed: Mask | None = None


class Grace(Struct, frozen=True):
    """The period in which a solve waits for unheard sites.

    A leader can advance block time by twice the allowed clock skew at once, which is more than the default
    grace_ms. So the period also lasts until end_round, unless block time has reached max_end_ms.
    """

    end_ms: int
    end_round: int
    max_end_ms: int


class Solve(Struct, frozen=True, dict=True):
    number: int
    task: Task
    is_cold: bool
    exchange: Exchange
    register: Register
    attendance: Attendance
    # Of the latest block.
    term: int
    time_ms: int
    grace: Grace
    # By site.
    salts: tuple[bytes, ...]
    # The round that sites are to answer now.
    round: int = 1
    # Rounds that waited for an unheard site; they do not count towards forced closing.
    grace_round_count: int = 0
    submission_count: int = 0
    closing: Closing = Closing()
    is_interrupted: bool = False
    # Set by a failed publication check. Otherwise each further forger could restart closing once more.
    checks_signatures: bool = False
    # The prices of closing up to its first pause. Later ones follow whichever sites choose to answer.
    unpaused_prices: Int64Array | None = None
    paused_round_count: int = 0
    # Set when the vectors balance and the solve ends.
    final_prices: Int64Array | None = None
    failure_cause: FailureCause | None = None

    @property
    def is_closing(self) -> bool:
        return self.closing.round_count > 0

    @property
    def is_in_grace(self) -> bool:
        grace = self.grace
        return self.time_ms < (grace.max_end_ms if self.round < grace.end_round else grace.end_ms)

    @cached_property
    def imbalance_w(self) -> Int64Array:
        imbalance_w: Int64Array = self.register.answers.total_w - self.task.shift_w
        return imbalance_w

    @property
    def max_imbalance_w(self) -> int:
        return int(np.abs(self.imbalance_w).max())

    @cached_property
    def request_document(self) -> Document:
        requests = self.exchange.requests
        references = split_rows(requests.reference_w.astype("<i4", copy=False))
        steps = split_rows(requests.step_bits)
        heard_rounds = self.attendance.heard_rounds.tolist()
        limits = self.register.limits.by_site
        columns = (range(len(steps)), heard_rounds, references, steps, limits, self.salts)
        return Document(map(encode, map(Request, *columns)))

    @cached_property
    def awaited_sites(self) -> frozenset[int]:
        is_awaited = self.attendance.find_awaited(self.round, self.is_in_grace)
        return frozenset(np.flatnonzero(is_awaited & ~self.register.is_contained).tolist())

    def is_bid_pending(self, bid: Bid) -> bool:
        return (
            bid.solve == self.number
            and is_round_answerable(bid.round, self.round)
            and bid.round > int(self.attendance.heard_rounds[bid.site])
        )

    def find_responsive_sites(self) -> Mask:
        return self.attendance.find_responsive(self.round)

    def describe(self) -> OpenSolve:
        task = self.task
        return OpenSolve(
            self.number,
            task.trigger,
            task.first_interval,
            self.round,
            self.is_closing,
            self.max_imbalance_w,
            encode_vector32(task.shift_w),
            self.request_document.root,
        )

    def describe_failure(self, sites: tuple[int, ...] = ()) -> SolveFailure | None:
        if self.failure_cause is None:
            return None
        market, offset = divmod(int(np.abs(self.imbalance_w).argmax()), HORIZON)
        imbalance_w = int(self.imbalance_w[market, offset])
        return SolveFailure(market, self.task.first_interval + offset, imbalance_w, self.failure_cause, sites)

    def get_result(self) -> tuple[Plan, WarmStart] | None:
        """Return None unless the solve has ended in balance."""
        task, prices, power_w = self.task, self.final_prices, self.register.answers.power_w
        if prices is None:
            return None
        rounds = self.register.answered_rounds
        return (
            Plan(self.number, task.first_interval, prices, task.shift_w, power_w, rounds),
            WarmStart(task.first_interval, prices, power_w, self.exchange.weights),
        )


def start_grace(
    parameters: MarketParameters, task: Task, time_ms: int, round_number: int, is_connecting: bool = False
) -> Grace:
    duration_ms = parameters.grace_ms * (CONNECTING_GRACE_FACTOR if is_connecting else 1)
    closing_ms = _get_forced_closing_time_ms(parameters, task)
    return Grace(
        min(time_ms + duration_ms, closing_ms),
        round_number + MIN_GRACE_ROUND_COUNT,
        min(time_ms + MAX_GRACE_FACTOR * parameters.grace_ms, closing_ms),
    )


def advance_time(solve: Solve, block: BlockInput, parameters: MarketParameters) -> Solve:
    """Apply a block's time and term. The solve fails past its deadline, or if a halt left it no grace."""
    gap_ms = block.time_ms - solve.time_ms
    follows_halt = gap_ms > MAX_BLOCK_GAP_MS
    grace_end_ms = block.time_ms + CONNECTING_GRACE_FACTOR * parameters.grace_ms
    is_interrupted = solve.is_interrupted or follows_halt
    failure_cause = None
    if block.time_ms > solve.task.deadline_ms:
        failure_cause = FailureCause.INTERRUPTED if is_interrupted else FailureCause.TIMEOUT
    elif follows_halt and grace_end_ms > _get_forced_closing_time_ms(parameters, solve.task):
        # Closing would be forced without the sites that have yet to reconnect.
        failure_cause = FailureCause.INTERRUPTED
    grace = solve.grace
    # A leader that survives a whole grace period is not censoring; a new one has yet to show that.
    if block.term != solve.term or follows_halt or not solve.attendance.heard_rounds.any():
        is_connecting = solve.is_cold or gap_ms > parameters.grace_ms
        renewed = start_grace(parameters, solve.task, block.time_ms, solve.round, is_connecting)
        grace = structs.replace(renewed, end_ms=max(renewed.end_ms, grace.end_ms))
    return structs.replace(
        solve,
        term=block.term,
        time_ms=block.time_ms,
        grace=grace,
        is_interrupted=is_interrupted,
        failure_cause=failure_cause,
    )


def close_round(solve: Solve, submissions: Sequence[Submission], roster: Roster, findings: Findings) -> Solve:
    """Advance by one round. The solve has ended if the result has final_prices or a failure_cause."""
    parameters, previous = roster.parameters, solve.register
    solve = _admit_bids(solve, submissions, roster, findings)
    observation, level = _observe_round(solve, previous), solve.exchange.level
    if _is_waiting(solve):
        solve = structs.replace(solve, grace_round_count=solve.grace_round_count + 1)
    elif solve.is_closing or _may_begin_closing(solve, observation, parameters):
        closing = solve.closing.add_round(solve.exchange, observation, solve.round)
        if _is_balanced(solve, parameters):
            # The publication check: bids may have been authenticated by MAC only, but a schedule is signed.
            forgers = find_forgers(solve.register, roster.district)
            if not forgers:
                prices = closing.get_prices() if solve.unpaused_prices is None else solve.unpaused_prices
                return structs.replace(solve, final_prices=prices, round=solve.round + 1)
            solve, level = _reopen_without(solve, forgers, roster, findings), parameters.warm_level
            observation = _observe_round(solve, previous)
        elif _is_paused(solve):
            solve = _pause_closing(solve)
        elif _is_level_answered(solve, observation, parameters):
            if closing.round_count > MAX_CLOSING_ROUND_COUNT or _is_price_exhausted(solve, parameters):
                return structs.replace(solve, failure_cause=FailureCause.INFEASIBLE, round=solve.round + 1)
            level = reduce_level(level)
            solve = structs.replace(solve, closing=closing)
    exchange = update_exchange(
        solve.exchange,
        observation,
        level,
        is_closing=solve.is_closing,
        is_relaxed=solve.round > 1 and not solve.is_closing,
        adapts_weights=solve.round > 1 or not solve.is_cold,
    )
    return structs.replace(solve, exchange=exchange, round=solve.round + 1)


def _admit_bids(solve: Solve, submissions: Sequence[Submission], roster: Roster, findings: Findings) -> Solve:
    if solve.checks_signatures:
        submissions = reject_forgeries(submissions, roster.district, findings)
    admission = Admission(solve.register, solve.round, solve.is_closing, roster.district, findings)
    rejection_count = len(findings.rejections)
    heard_rounds = admission.admit(submissions, solve.exchange.requests, solve.attendance.heard_rounds)
    accepted_count = len(submissions) - (len(findings.rejections) - rejection_count)
    register = admission.build_register()
    return structs.replace(
        solve,
        register=register,
        attendance=solve.attendance.record_bids(heard_rounds, solve.round),
        submission_count=solve.submission_count + accepted_count,
    )


def _observe_round(solve: Solve, previous: Register) -> Observation:
    register = solve.register
    stale_round_counts = solve.round - register.accepted_rounds
    is_absent = (register.accepted_rounds == 0) & ~solve.attendance.is_expected
    return observe_round(
        solve.exchange,
        solve.task.shift_w,
        register.answers,
        previous.answers,
        is_accepted=stale_round_counts == 0,
        has_previous=previous.accepted_rounds > 0,
        is_held=register.is_contained | is_absent | (stale_round_counts > MAX_STALE_ROUND_COUNT),
    )


def _is_waiting(solve: Solve) -> bool:
    if not solve.register.accepted_rounds.any():
        return True
    is_unheard = solve.attendance.find_unheard(solve.round) & ~solve.register.is_contained
    return solve.is_in_grace and bool(is_unheard.any())


def _may_begin_closing(solve: Solve, observation: Observation, parameters: MarketParameters) -> bool:
    register = solve.register
    # The minimum counts full rounds, so a late bid that skipped one is made up for.
    min_submission_count = parameters.min_round_count * int(solve.find_responsive_sites().sum())
    if solve.round < parameters.min_round_count or solve.submission_count < min_submission_count:
        return False
    forced_round = FORCED_SCARCITY_CLOSING_ROUND
    if not solve.exchange.has_shortage:
        forced_round = min(FORCED_CLOSING_ROUND * get_strictness(solve.exchange.requests), forced_round)
    if (
        solve.round - solve.grace_round_count >= forced_round
        or solve.time_ms >= _get_forced_closing_time_ms(parameters, solve.task)
        or _is_price_exhausted(solve, parameters)
    ):
        return True
    if solve.is_cold:
        is_eligible = solve.round >= MIN_COLD_CLOSING_ROUND
    else:
        has_answered = (register.accepted_rounds > 0) | register.is_contained
        # A site whose bounds are 0, such as one that has left, has no other answer than its held vector.
        is_eligible = solve.round >= MIN_WARM_CLOSING_ROUND or not solve.exchange.width_w[~has_answered].any()
    return is_eligible and has_converged(solve.exchange.requests, observation)


def _is_balanced(solve: Solve, parameters: MarketParameters) -> bool:
    return solve.max_imbalance_w <= parameters.balance_tolerance_w and (
        solve.closing.round_count >= MAX_REFINING_ROUND_COUNT
        or is_imbalance_negligible(solve.exchange.requests.prices, solve.imbalance_w, solve.register.answers)
    )


def _is_paused(solve: Solve) -> bool:
    """Closing without a large site would fix prices that are far from those with it."""
    exchange = solve.exchange
    return PAUSE_STEP_DIVISOR * _sum_steps(exchange, _find_away(solve)) > int(exchange.total_step_w.sum())


def _find_away(solve: Solve) -> Mask:
    register = solve.register
    stale_round_counts = solve.round - register.accepted_rounds
    is_away = (stale_round_counts >= PAUSE_STALE_ROUND_COUNT) & (stale_round_counts <= MAX_LATE_ROUND_COUNT)
    return is_away & (register.accepted_rounds > 0) & ~register.is_contained


def _pause_closing(solve: Solve) -> Solve:
    if solve.is_closing and solve.unpaused_prices is None:
        solve = structs.replace(solve, unpaused_prices=solve.closing.get_prices())
    if solve.paused_round_count < MAX_PAUSED_ROUND_COUNT or solve.is_in_grace:
        return structs.replace(solve, paused_round_count=solve.paused_round_count + 1)
    # Without a flag, because a leader or the network may be at fault.
    sites = np.flatnonzero(_find_away(solve)).tolist()
    return structs.replace(solve, register=solve.register.contain_sites(sites))


def _is_level_answered(solve: Solve, observation: Observation, parameters: MarketParameters) -> bool:
    """Whether sites with half of the steps have answered a request with the current level.

    A leader may delay bids by four rounds. Steps that shrank meanwhile would make the prices overshoot.
    In the last quarter of the timeout, a schedule matters more.
    """
    if solve.time_ms >= solve.task.deadline_ms - parameters.solve_timeout_ms // 4:
        return True
    exchange, is_held = solve.exchange, observation.is_held
    is_behind = ~is_held & (solve.register.answered_rounds < solve.closing.level_round)
    free_step_w = int(exchange.total_step_w.sum()) - _sum_steps(exchange, is_held)
    return 2 * _sum_steps(exchange, is_behind) <= free_step_w


def _sum_steps(exchange: Exchange, sites: Mask) -> int:
    return int(expand_steps(exchange.requests.step_bits[sites]).sum())


def _is_price_exhausted(solve: Solve, parameters: MarketParameters) -> bool:
    """Whether an imbalance has withstood a price beyond any site's marginal cost."""
    is_unbalanced = np.abs(solve.imbalance_w) > parameters.balance_tolerance_w
    is_resisted = solve.exchange.requests.prices * np.sign(solve.imbalance_w) >= parameters.infeasible_price
    return bool((is_unbalanced & is_resisted).any())


def _reopen_without(solve: Solve, forgers: Sequence[int], roster: Roster, findings: Findings) -> Solve:
    admission = Admission(solve.register, solve.round, solve.is_closing, roster.district, findings)
    admission.contain_forgers(forgers)
    return structs.replace(
        solve,
        register=admission.build_register(),
        closing=Closing(),
        unpaused_prices=None,
        checks_signatures=True,
    )


def _get_forced_closing_time_ms(parameters: MarketParameters, task: Task) -> int:
    """Half of the timeout is reserved for closing."""
    return task.deadline_ms - parameters.solve_timeout_ms // 2
