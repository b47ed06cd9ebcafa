"""Decides when a leader is too slow. Times are arguments, in milliseconds on a monotonic clock.

The yardstick is what a block should cost: this validator's own work on it, plus round trips to a quorum.
A leader controls neither. It fails by missing the timeout once, or by a lateness that adds up to the timeout
over several blocks, which removes a leader that stays just under it.

A leader that takes over during a solve is on probation, with a shorter timeout, since f leaders in a row may
stall that solve. Its first round ends that, since faulty validators can second any one late follower.
"""

from typing import Final

MIN_TIMEOUT_MS: Final = 300.0
MIN_PROBATION_TIMEOUT_MS: Final = 100.0
MIN_ALLOWANCE_MS: Final = 10.0
# Ten faulty leaders in a row must not use up a solve's 60 s. Round trips and work add to the timeout.
MAX_SCALE: Final = 16
# A block that needed no scale at all shows that the timeouts came from an outage that is over.
MAX_RECOVERED_SCALE: Final = 4
# Consecutive punctual blocks that show that the timeouts are long enough.
HEALTHY_BLOCK_COUNT: Final = 8
_WORK_DECAY: Final = 0.9
# A pause of this process during a block counts as work, so a sample is limited by the estimate before it.
_MAX_WORK_GROWTH: Final = 4
_MAX_WORK_STEP_MS: Final = 500.0


class Pacemaker:
    def __init__(self, max_faulty: int) -> None:
        self.round_trip_ms = 0.0
        self._max_faulty = max_faulty
        # The recent maximum, and that of rounds alone, which is kept from one solve to the next.
        self._work_ms = self._round_work_ms = 0.0
        self._scale = 1
        # The leaders that have timed out since the timeouts last changed or proved long enough.
        self._failed_leaders: set[int] = set()
        self._has_timed_out = False
        self._punctual_block_count = 0
        self._quick_block_count = 0
        self.lateness_ms = 0.0
        self._due_ms: float | None = None
        self._is_on_probation = False

    @property
    def allowance_ms(self) -> float:
        """How long after it is due an honest leader's block is finalized, with slack."""
        return self._scale * (MIN_ALLOWANCE_MS + 1.5 * self._work_ms + 3 * self.round_trip_ms)

    @property
    def timeout_ms(self) -> float:
        return max(self._scale * MIN_TIMEOUT_MS, 4 * self.allowance_ms)

    @property
    def leader_timeout_ms(self) -> float:
        if self._is_on_probation:
            return max(self._scale * MIN_PROBATION_TIMEOUT_MS, 2 * self.allowance_ms)
        return self.timeout_ms

    def get_deadline_ms(self) -> float | None:
        """When the leader has failed, unless a block is finalized first."""
        if self.lateness_ms > self.timeout_ms:
            return 0.0
        return None if self._due_ms is None else self._due_ms + self.leader_timeout_ms

    def expect_block(self, now_ms: float) -> None:
        if self._due_ms is None:
            self._due_ms = now_ms

    def record_block(self, now_ms: float, work_ms: float, closes_round: bool) -> None:
        """A block was finalized; this validator spent work_ms executing and syncing it."""
        work_ms = min(work_ms, _MAX_WORK_GROWTH * self._work_ms + _MAX_WORK_STEP_MS)
        if closes_round:
            self._round_work_ms = max(work_ms, self._round_work_ms * _WORK_DECAY)
        self._work_ms = max(work_ms, self._work_ms * _WORK_DECAY, self._round_work_ms)
        delay_ms = 0.0 if self._due_ms is None else now_ms - self._due_ms
        self._has_timed_out = delay_ms >= self.leader_timeout_ms
        self._due_ms = None
        # One block cannot exhaust the account: that case is the timeout's, whose complaint is withdrawn.
        excess_ms = min(delay_ms - self.allowance_ms, self.timeout_ms / 2)
        self.lateness_ms = min(max(self.lateness_ms + excess_ms, 0.0), 2 * self.timeout_ms)
        self._punctual_block_count = self._punctual_block_count + 1 if excess_ms <= 0 else 0
        self._is_on_probation &= not closes_round
        self._quick_block_count = self._quick_block_count + 1 if 2 * delay_ms <= self.allowance_ms else 0
        if self._scale * delay_ms <= self.allowance_ms:
            self._scale = min(self._scale, MAX_RECOVERED_SCALE)
        if self._punctual_block_count >= HEALTHY_BLOCK_COUNT:
            self._failed_leaders.clear()
        if self._quick_block_count >= HEALTHY_BLOCK_COUNT:
            self._quick_block_count = 0
            self._scale = max(self._scale // 2, 1)

    def end_probation(self) -> None:
        """Call between solves: a delay matters less then, and the work per block varies more."""
        self._is_on_probation = False

    def end_term(self, leader: int, now_ms: float) -> None:
        """A term that ends for any other cause than a timeout says nothing about the timeouts."""
        deadline_ms = self.get_deadline_ms()
        if self._has_timed_out or (deadline_ms is not None and deadline_ms <= now_ms):
            self._failed_leaders.add(leader)
            self._punctual_block_count = 0
        self._has_timed_out = False
        self._due_ms = None
        self.lateness_ms = 0.0
        self._is_on_probation = True
        # More than f different leaders include an honest one, so the timeouts were too short.
        if len(self._failed_leaders) > self._max_faulty:
            self._failed_leaders.clear()
            self._scale = min(self._scale * 2, MAX_SCALE)
