"""One solve: its rounds, its closing phase, and its end in a plan or a failure."""

from collections.abc import Sequence
from functools import cached_property
from typing import Final

import numpy as np
from msgspec import Struct, structs

from gridquorum.market.admission import Admission, Register, Submission, find_forgers, is_round_answerable
from gridquorum.market.arrays import Mask
from gridquorum.market.attendance import Attendance
from gridquorum.market.block import BlockInput, Findings
from gridquorum.market.convexity import Answers
from gridquorum.market.exchange import (
    MIN_LEVEL,
    Exchange,
    has_converged,
    reduce_level,
    set_level,
    update_exchange,
)
from gridquorum.market.roster import Roster
from gridquorum.market.schedule import Plan
from gridquorum.protocol.encoding import encode, encode_vector32, encode_vector64
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import FailureCause, OpenSolve, Request, SolveFailure, Trigger
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import HORIZON, Int64Array

# A site without an accepted vector for more rounds than this is held, and takes no share of the imbalance.
MAX_STALE_ROUND_COUNT: Final = 6
# The convergence test covers the sites accepted in this many rounds.
CONVERGENCE_ROUND_COUNT: Final = 8
MIN_COLD_CLOSING_ROUND: Final = 24
MIN_WARM_CLOSING_ROUND: Final = 8
FORCED_CLOSING_ROUND: Final = 60
# A longer gap between two blocks is a halt of the ledger, not a slow round.
MAX_BLOCK_GAP_MS: Final = 10_000


class Task(Struct, frozen=True):
    """What to solve. The sites' vectors are to sum to shift_w."""

    trigger: Trigger
    first_interval: int
    shift_w: Int64Array
    deadline_ms: int
    # The sites that a retry holds.
    suspects: tuple[int, ...] = ()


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
    grace_end_ms: int
    # The round that sites are to answer now.
    round: int = 1
    # Rounds that waited for an unheard site; they do not count towards forced closing.
    grace_round_count: int = 0
    submission_count: int = 0
    is_closing: bool = False
    is_interrupted: bool = False
    is_balanced: bool = False
    failure_cause: FailureCause | None = None
    # Each site's first accepted answer, by which a failed solve finds a slow drift from any convex cost.
    first_answers: Answers | None = None

    @cached_property
    def imbalance_w(self) -> Int64Array:
        imbalance_w: Int64Array = self.register.power_w.sum(0) - self.task.shift_w
        return imbalance_w

    @property
    def max_imbalance_w(self) -> int:
        return int(np.abs(self.imbalance_w).max())

    @cached_property
    def request_document(self) -> Document:
        requests = self.exchange.requests
        return Document(
            encode(
                Request(
                    site,
                    heard_round,
                    encode_vector32(requests.reference_w[site]),
                    encode_vector64(requests.step_w[site]),
                    self.register.limits.by_site[site],
                )
            )
            for site, heard_round in enumerate(self.attendance.heard_rounds.tolist())
        )

    @cached_property
    def awaited_sites(self) -> frozenset[int]:
        is_awaited = self.attendance.find_awaited(self.round, self.time_ms < self.grace_end_ms)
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

    def get_plan(self) -> Plan:
        return Plan(
            self.number,
            self.task.first_interval,
            self.exchange.requests.prices,
            self.task.shift_w,
            self.register.power_w.astype(np.int32),
            self.register.answered_rounds,
        )


def compute_grace_end_ms(parameters: MarketParameters, task: Task, time_ms: int) -> int:
    return min(time_ms + parameters.grace_ms, _get_forced_closing_time_ms(parameters, task))


def advance_time(solve: Solve, block: BlockInput, parameters: MarketParameters) -> Solve:
    """Apply a block's time and term. The solve fails if its deadline has passed."""
    is_interrupted = solve.is_interrupted or block.time_ms - solve.time_ms > MAX_BLOCK_GAP_MS
    failure_cause = None
    if block.time_ms > solve.task.deadline_ms:
        failure_cause = FailureCause.INTERRUPTED if is_interrupted else FailureCause.TIMEOUT
    grace_end_ms = solve.grace_end_ms
    # A leader that survives a whole grace period is not censoring; a new one has yet to show that.
    if block.term != solve.term or not solve.attendance.heard_rounds.any():
        grace_end_ms = compute_grace_end_ms(parameters, solve.task, block.time_ms)
    return structs.replace(
        solve,
        term=block.term,
        time_ms=block.time_ms,
        grace_end_ms=grace_end_ms,
        is_interrupted=is_interrupted,
        failure_cause=failure_cause,
    )


def close_round(solve: Solve, submissions: Sequence[Submission], roster: Roster, findings: Findings) -> Solve:
    """Advance by one round. The solve has ended if the result is balanced or has a failure_cause."""
    solve = _admit_bids(solve, submissions, roster, findings)
    solve = structs.replace(solve, exchange=_update_exchange(solve))
    level = solve.exchange.level
    if _is_waiting(solve):
        solve = structs.replace(solve, grace_round_count=solve.grace_round_count + 1)
    elif solve.is_closing or _may_begin_closing(solve, roster.parameters):
        level = reduce_level(level)
        solve = structs.replace(solve, is_closing=True)
        if solve.max_imbalance_w > roster.parameters.balance_tolerance_w:
            if level == MIN_LEVEL:
                solve = structs.replace(solve, failure_cause=FailureCause.INFEASIBLE)
        # The publication check: bids may have been authenticated by MAC only, but a schedule is signed.
        elif forgers := find_forgers(solve.register, roster.district):
            solve, level = _reopen_without(solve, forgers, roster, findings), roster.parameters.warm_level
        else:
            solve = structs.replace(solve, is_balanced=True)
    return structs.replace(solve, exchange=set_level(solve.exchange, level), round=solve.round + 1)


def _admit_bids(solve: Solve, submissions: Sequence[Submission], roster: Roster, findings: Findings) -> Solve:
    admission = Admission(solve.register, solve.round, solve.is_closing, roster.district, findings)
    rejection_count = len(findings.rejections)
    heard_rounds = admission.admit(submissions, solve.exchange.requests, solve.attendance.heard_rounds)
    accepted_count = len(submissions) - (len(findings.rejections) - rejection_count)
    register = admission.build_register()
    return structs.replace(
        solve,
        register=register,
        first_answers=_keep_first_answers(solve, register),
        attendance=solve.attendance.record_bids(heard_rounds, solve.round),
        submission_count=solve.submission_count + accepted_count,
    )


def _keep_first_answers(solve: Solve, register: Register) -> Answers:
    earlier, latest = solve.first_answers, register.history.slots[0]
    if earlier is None:
        return latest
    is_first = ((solve.register.accepted_rounds == 0) & (register.accepted_rounds > 0))[:, None, None]
    if not is_first.any():
        return earlier
    pairs = zip(structs.astuple(latest), structs.astuple(earlier), strict=True)
    return Answers(*(np.where(is_first, new, old) for new, old in pairs))


def _update_exchange(solve: Solve) -> Exchange:
    register = solve.register
    stale_round_counts = solve.round - register.accepted_rounds
    return update_exchange(
        solve.exchange,
        register.power_w,
        solve.task.shift_w,
        is_accepted=stale_round_counts == 0,
        is_held=register.is_contained | (stale_round_counts > MAX_STALE_ROUND_COUNT),
        adapts_weights=not (solve.is_cold and solve.round == 1),
    )


def _is_waiting(solve: Solve) -> bool:
    if not solve.register.accepted_rounds.any():
        return True
    is_unheard = solve.attendance.find_unheard(solve.round) & ~solve.register.is_contained
    return solve.time_ms < solve.grace_end_ms and bool(is_unheard.any())


def _may_begin_closing(solve: Solve, parameters: MarketParameters) -> bool:
    register = solve.register
    # The minimum counts full rounds, so a late bid that skipped one is made up for.
    min_submission_count = parameters.min_round_count * int(solve.find_responsive_sites().sum())
    if solve.round < parameters.min_round_count or solve.submission_count < min_submission_count:
        return False
    if (
        solve.round - solve.grace_round_count >= FORCED_CLOSING_ROUND
        or solve.time_ms >= _get_forced_closing_time_ms(parameters, solve.task)
    ):
        return True
    is_accepted = register.accepted_rounds > 0
    if solve.is_cold:
        is_eligible = solve.round >= MIN_COLD_CLOSING_ROUND
    else:
        is_eligible = solve.round >= MIN_WARM_CLOSING_ROUND or bool(is_accepted.all())
    is_recent = is_accepted & (solve.round - register.accepted_rounds < CONVERGENCE_ROUND_COUNT)
    return is_eligible and has_converged(
        register.history.slots[0].select(is_recent), solve.exchange.requests.prices
    )


def _reopen_without(solve: Solve, forgers: Sequence[int], roster: Roster, findings: Findings) -> Solve:
    admission = Admission(solve.register, solve.round, solve.is_closing, roster.district, findings)
    admission.contain_forgers(forgers)
    return structs.replace(solve, register=admission.build_register(), is_closing=False)


def _get_forced_closing_time_ms(parameters: MarketParameters, task: Task) -> int:
    """Half of the timeout is reserved for closing."""
    return task.deadline_ms - parameters.solve_timeout_ms // 2
