"""Keeps a leader's lateness budget. Times are arguments, in milliseconds on a monotonic clock.

A block is expected one allowance after it is due: this validator's own work on it, plus round trips to a
quorum. A leader controls neither. Any further time is lateness, which adds up over the term, and which
punctual blocks slowly repay. The leader has failed while its lateness, with that of the pending block,
exceeds the budget. So one rule removes a leader that stalls, and one that is always a little late.

A leader that takes over during a solve is on probation, with a smaller budget, since f leaders in a row may
stall that solve. Its first round ends that, since faulty validators can second any one late follower.

Stalls of this process or its disk count as work, and the estimates outlast them. So no wait exceeds
`wait_limit_ms`, counted from the end of the latest stall.

A proposal's execution has no limit, and validators differ in speed. So whatever the estimates, a validator
that has executed one waits for the slower ones in proportion to its own time; see `record_execution`.
"""

from math import inf
from typing import Final

from gridquorum.consensus.promptness import PromptnessMonitor

MIN_TIMEOUT_MS: Final = 300.0
MIN_PROBATION_TIMEOUT_MS: Final = 100.0
MIN_ALLOWANCE_MS: Final = 10.0
# In allowances for the costliest recent block, including the one that is not lateness.
TIMEOUT_FACTOR: Final = 3.0
PROBATION_TIMEOUT_FACTOR: Final = 1.5
# Shares of the budget: the most that a finalized block adds and repays, and the most that is remembered.
MAX_CHARGE_SHARE: Final = 0.4
MAX_REFUND_SHARE: Final = 1 / 16
_MAX_LATENESS_SHARE: Final = 1.5
# With f validators down the leader is honest, and each lost segment or slow machine delays the block.
BARE_QUORUM_FACTOR: Final = 4
# Covers scheduling noise on a local network.
MIN_REPAIR_DELAY_MS: Final = 10.0
# Ten faulty leaders in a row must not use up a solve's 60 s. Round trips and work add to the timeout.
MAX_SCALE: Final = 16
# A block that needed no scale at all shows that the timeouts came from an outage that is over.
MAX_RECOVERED_SCALE: Final = 4
# Consecutive punctual blocks that show that the timeouts are long enough.
HEALTHY_BLOCK_COUNT: Final = 8
# Blocks differ by a message delay, so one that just meets the wait limit does not show that the next can.
_SLOW_BLOCK_WAIT_SHARE: Final = 0.8
_WORK_DECAY: Final = 0.75
_ROUND_WORK_DECAY: Final = 0.9
# A pause of this process during a block counts as work, so a sample is limited by the estimate before it.
_MAX_WORK_GROWTH: Final = 4
_MAX_WORK_STEP_MS: Final = 500.0
_MAX_PENDING_WORK_MS: Final = 5000.0
# The most that such a sample postpones a complaint.
_MAX_DEADLINE_EXTENSION_MS: Final = 7000.0
_WORK_FACTOR: Final = 1.5
# How long the other validators get after the own execution, in multiples of its duration and of the scale.
EXECUTION_WAIT_FACTOR: Final = 2


class Pacemaker:
    def __init__(self, max_faulty: int) -> None:
        self.round_trip_ms = self.median_round_trip_ms = 0.0
        self.is_quorum_bare = False
        self.max_wait_ms = inf
        # When the latest stall of this process ended.
        self.resumed_ms = -inf
        self.lateness_ms = 0.0
        self.promptness = PromptnessMonitor()
        self._max_faulty = max_faulty
        # The recent maximum, and that of rounds alone, which is kept from one solve to the next.
        self._work_ms = self._round_work_ms = self._pending_work_ms = 0.0
        # The duration of the pending proposal's execution, without and with the wait after it, and its end.
        self._execution_ms = self.execution_timeout_ms = 0.0
        self._execution_deadline_ms = -inf
        # The longest among the last finalized block and the later proposals.
        self._peak_execution_ms = 0.0
        self._scale = 1
        # The leaders that have timed out since the timeouts last changed or proved long enough.
        self._failed_leaders: set[int] = set()
        # Since a block was last finalized well within `max_wait_ms`.
        self._timed_out_term_count = 0
        self._was_last_block_slow = False
        self._term_start_ms = -inf
        # Of the open solve.
        self._last_block_ms = inf
        self._punctual_block_count = 0
        self._quick_block_count = 0
        self._has_timed_out = False
        self._due_ms: float | None = None
        self._is_on_probation = False

    @property
    def allowance_ms(self) -> float:
        """How long after it is due an honest leader's block is finalized, with slack."""
        return self._compute_allowance_ms(0.0)

    @property
    def peak_allowance_ms(self) -> float:
        """The allowance for a round like the costliest recent one."""
        return self._compute_allowance_ms(self._round_work_ms)

    @property
    def wait_limit_ms(self) -> float:
        """More than f terms include an honest leader's. If they time out, blocks do need more time."""
        return inf if self._timed_out_term_count > self._max_faulty else self.max_wait_ms

    @property
    def timeout_ms(self) -> float:
        return min(self._compute_timeout_ms(is_on_probation=False), self.wait_limit_ms)

    @property
    def leader_timeout_ms(self) -> float:
        """How long after it is due a block is late, if the budget is unused."""
        return min(self._compute_timeout_ms(self._is_on_probation), self.wait_limit_ms)

    @property
    def budget_ms(self) -> float:
        return self._compute_timeout_ms(self._is_on_probation) - self.allowance_ms

    @property
    def full_budget_ms(self) -> float:
        """The budget of a leader that is not on probation."""
        return self._compute_timeout_ms(is_on_probation=False) - self.allowance_ms

    def get_deadline_ms(self) -> float:
        """When the leader has failed, unless a block is finalized first."""
        remaining_ms = self.budget_ms - self.lateness_ms
        deadline_ms = max(self._get_expected_ms() + remaining_ms, self._execution_deadline_ms)
        return -inf if remaining_ms < 0 else min(deadline_ms, self._get_wait_end_ms())

    def has_timed_out(self, now_ms: float) -> bool:
        """Whether the pending or the last block has exhausted the budget, or exceeded `wait_limit_ms`."""
        deadline_ms = max(self.get_deadline_ms(), self._get_expected_ms())
        return self._has_timed_out or min(deadline_ms, self._get_wait_end_ms()) <= now_ms

    def expect_block(self, now_ms: float) -> None:
        if self._due_ms is None:
            self._due_ms = now_ms

    def postpone_block(self, due_ms: float) -> None:
        """A block that was proposed before `due_ms` is charged no more than if it had been proposed then."""
        if self._due_ms is not None:
            self._due_ms = max(self._due_ms, due_ms)

    @property
    def repair_delay_ms(self) -> float:
        """The longest wait for a message that another peer holds, before fetching it from that peer.

        A bare quorum needs every link, so one retransmission timeout would delay the block.
        """
        return max(self.median_round_trip_ms / 2, MIN_REPAIR_DELAY_MS) if self.is_quorum_bare else inf

    def record_pending_work(self, work_ms: float) -> None:
        """What this validator has spent on the next block, which may cost ten times the previous one."""
        allowance_count = PROBATION_TIMEOUT_FACTOR if self._is_on_probation else TIMEOUT_FACTOR
        allowance_count += BARE_QUORUM_FACTOR - 1 if self.is_quorum_bare else 0
        max_growth_ms = _MAX_DEADLINE_EXTENSION_MS / (allowance_count * self._scale * _WORK_FACTOR)
        self._pending_work_ms = min(work_ms, _MAX_PENDING_WORK_MS, self._work_ms + max_growth_ms)

    def record_execution(self, end_ms: float, work_ms: float) -> None:
        """This validator has executed a proposal of this term in `work_ms`.

        A pause of this process looks the same, but does not recur with the next proposal. So the wait
        exceeds `max_wait_ms` only as far as an earlier execution confirms it.
        """
        factor = EXECUTION_WAIT_FACTOR * self._scale
        wait_ms = min(factor * work_ms, max(factor * self._peak_execution_ms, self.max_wait_ms))
        self._execution_ms, self.execution_timeout_ms = work_ms, work_ms + wait_ms
        self._execution_deadline_ms = end_ms + wait_ms
        self._peak_execution_ms = max(self._peak_execution_ms, work_ms)

    def record_block(
        self, now_ms: float, work_ms: float, closes_round: bool, min_charge_ms: float = -inf
    ) -> None:
        """A block was finalized; this validator spent `work_ms` executing and syncing it.

        `min_charge_ms` is the block's lateness by the caller's own, stricter measure.
        """
        self._pending_work_ms = min(work_ms, max(_MAX_PENDING_WORK_MS, self._execution_ms))
        delay_ms = 0.0 if self._due_ms is None else now_ms - self._due_ms
        excess_ms = now_ms - self._get_expected_ms()
        self._has_timed_out = excess_ms > 0 and self.lateness_ms + excess_ms >= self.budget_ms
        # The complaints about this block may end the term only after it has been finalized.
        self._has_timed_out |= now_ms >= self._get_wait_end_ms()
        self._is_on_probation &= not closes_round
        # One block cannot exhaust the budget for good, so a complaint about a single stall is withdrawn.
        budget_ms = self.budget_ms
        charge_ms = min(
            max(excess_ms, min_charge_ms, -MAX_REFUND_SHARE * budget_ms), MAX_CHARGE_SHARE * budget_ms
        )
        self.lateness_ms = min(max(self.lateness_ms + charge_ms, 0.0), _MAX_LATENESS_SHARE * budget_ms)
        self._record_work(work_ms, closes_round)
        self._peak_execution_ms = self._execution_ms
        self._clear_pending_block()
        # A solve's block is due after a varying part of its delays, so only the whole time is a measure.
        duration_ms = max(delay_ms, now_ms - self._last_block_ms)
        self._was_last_block_slow = duration_ms > _SLOW_BLOCK_WAIT_SHARE * self.max_wait_ms
        if not self._was_last_block_slow:
            self._timed_out_term_count = 0
        self._last_block_ms = now_ms
        self._punctual_block_count = self._punctual_block_count + 1 if excess_ms <= 0 else 0
        self._quick_block_count = self._quick_block_count + 1 if 2 * delay_ms <= self.allowance_ms else 0
        if self._scale * delay_ms <= self.allowance_ms:
            self._scale = min(self._scale, MAX_RECOVERED_SCALE)
        if self._punctual_block_count >= HEALTHY_BLOCK_COUNT:
            self._failed_leaders.clear()
        if self._quick_block_count >= HEALTHY_BLOCK_COUNT:
            self._quick_block_count = 0
            self._scale = max(self._scale // 2, 1)

    def end_solve(self) -> None:
        """Call between solves. A delay matters less then, and the work per block varies more."""
        self._is_on_probation, self._last_block_ms = False, inf
        self.promptness.end_solve()

    def end_term(self, leader: int, now_ms: float) -> None:
        """A term that ends for any other cause than a timeout says nothing about the timeouts."""
        has_timed_out = self.has_timed_out(now_ms)
        # Near the wait limit, a different f + 1 validators may time out in each term.
        pending_ms = now_ms - max(self._last_block_ms, self._term_start_ms)
        is_slow = self._was_last_block_slow or pending_ms > _SLOW_BLOCK_WAIT_SHARE * self.max_wait_ms
        self._timed_out_term_count += has_timed_out or is_slow
        self._was_last_block_slow, self._term_start_ms = False, now_ms
        if has_timed_out:
            self._failed_leaders.add(leader)
            self._punctual_block_count = 0
        self._has_timed_out = False
        self._clear_pending_block()
        self.lateness_ms = 0.0
        self._is_on_probation = True
        self.promptness.end_term()
        # More than f different leaders include an honest one, so the timeouts were too short.
        if len(self._failed_leaders) > self._max_faulty:
            self._failed_leaders.clear()
            self._scale = min(self._scale * 2, MAX_SCALE)

    def _clear_pending_block(self) -> None:
        self._due_ms, self._execution_deadline_ms = None, -inf
        self._execution_ms = self.execution_timeout_ms = 0.0

    def _compute_allowance_ms(self, min_work_ms: float) -> float:
        work_ms = max(self._work_ms, self._pending_work_ms, min_work_ms)
        return self._scale * (MIN_ALLOWANCE_MS + _WORK_FACTOR * work_ms + 3 * self.round_trip_ms)

    def _compute_timeout_ms(self, is_on_probation: bool) -> float:
        if is_on_probation:
            return max(
                self._scale * MIN_PROBATION_TIMEOUT_MS, PROBATION_TIMEOUT_FACTOR * self.peak_allowance_ms
            )
        return max(self._scale * MIN_TIMEOUT_MS, TIMEOUT_FACTOR * self.peak_allowance_ms)

    def _get_expected_ms(self) -> float:
        factor = BARE_QUORUM_FACTOR if self.is_quorum_bare else 1
        return inf if self._due_ms is None else self._due_ms + factor * self.allowance_ms

    def _get_wait_end_ms(self) -> float:
        if self._due_ms is None:
            return inf
        return max(max(self._due_ms, self.resumed_ms) + self.wait_limit_ms, self._execution_deadline_ms)

    def _record_work(self, work_ms: float, closes_round: bool) -> None:
        work_ms = min(work_ms, _MAX_WORK_GROWTH * max(self._work_ms, self._round_work_ms) + _MAX_WORK_STEP_MS)
        if closes_round:
            self._round_work_ms = max(work_ms, self._round_work_ms * _ROUND_WORK_DECAY)
        self._work_ms, self._pending_work_ms = max(work_ms, self._work_ms * _WORK_DECAY), 0.0
