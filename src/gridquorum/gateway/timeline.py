"""The solves, failures and flags of consecutive headers."""

from collections import deque
from dataclasses import dataclass, field
from typing import Final

from gridquorum.gateway.flag_history import FlagHistory
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.outcome import FailureCause, OpenSolve, SolveEnd, SolveFailure, Trigger

MAX_SOLVE_COUNT: Final = 128
MAX_FAILURE_STREAK_COUNT: Final = 16
MAX_STREAK_CAUSE_COUNT: Final = 4


@dataclass
class SolveRecord:
    solve: int
    trigger: Trigger
    # None if the solve began before the timeline's first header.
    start_ms: int | None
    # The largest imbalance after each round, by round.
    imbalances_w: dict[int, int] = field(default_factory=dict)
    end: SolveEnd | None = None
    end_ms: int | None = None
    # Of the plan that it has published.
    is_certified: bool | None = None
    is_repeat: bool = False

    @property
    def duration_s(self) -> float | None:
        return None if self.start_ms is None or self.end_ms is None else (self.end_ms - self.start_ms) / 1000

    @property
    def outcome(self) -> str:
        if self.end is None:
            return "open"
        if self.end.failure is None:
            return "published"
        return "retried" if self.end.is_retried else "failed"


@dataclass
class FailureStreak:
    """Failed solves with no published one between them, except corrections."""

    first: SolveRecord
    latest: SolveRecord
    # The solve of the last schedule in force, and its time; that is None if it precedes the timeline.
    kept_solve: int | None
    kept_time_ms: int | None
    count: int = 0
    correction_count: int = 0
    has_only_corrections: bool = True
    # The published solve that ended the streak.
    recovery: SolveRecord | None = None
    # The solves that were retried at once, and whose retries ended in one of the failures.
    retry_count: int = 0
    # The latest failure of each cause, with the newest last. Those of corrections are evicted first.
    by_cause: dict[tuple[bool, FailureCause, int, int | None], SolveRecord] = field(default_factory=dict)

    def add_failure(self, record: SolveRecord, failure: SolveFailure, retry_count: int) -> None:
        is_correction = record.trigger == Trigger.CORRECTION
        self.latest = record
        self.count += 1
        self.retry_count += retry_count
        self.has_only_corrections &= is_correction
        self.by_cause.pop(key := (is_correction, failure.cause, failure.market, failure.feeder), None)
        if len(self.by_cause) == MAX_STREAK_CAUSE_COUNT:
            del self.by_cause[max(self.by_cause, key=lambda item: item[0])]
        self.by_cause[key] = record


class Timeline:
    def __init__(self) -> None:
        self.header: Header | None = None
        self.first_height = 0
        self.solves: deque[SolveRecord] = deque(maxlen=MAX_SOLVE_COUNT)
        self.failure_streaks: deque[FailureStreak] = deque(maxlen=MAX_FAILURE_STREAK_COUNT)
        self.flags = FlagHistory()
        self._published_ms: int | None = None
        # Of the consecutive retried solves before the open one.
        self._retry_count = 0

    @property
    def height(self) -> int:
        return self.header.context.height if self.header else 0

    def add_header(self, header: Header) -> SolveRecord | None:
        """Return the solve that `header` ends. A height that was added before is ignored."""
        if header.context.height <= self.height:
            return None
        outcome = header.outcome
        ended = self._record_end(header, outcome.solve_end) if outcome.solve_end else None
        self.flags.add_header(header, outcome.open_solve is not None and self._is_new(outcome.open_solve))
        if outcome.open_solve:
            self._record_round(header, outcome.open_solve)
        self.header, self.first_height = header, self.first_height or header.context.height
        return ended

    def _is_new(self, solve: OpenSolve | SolveEnd) -> bool:
        return not self.solves or self.solves[-1].solve != solve.solve

    def _find_solve(self, solve: OpenSolve | SolveEnd, start_ms: int | None) -> SolveRecord:
        if self._is_new(solve):
            self.solves.append(SolveRecord(solve.solve, solve.trigger, start_ms))
        return self.solves[-1]

    def _record_round(self, header: Header, solve: OpenSolve) -> None:
        is_start_seen = self.header is not None or header.context.height == 1
        record = self._find_solve(solve, header.context.time_ms if is_start_seen else None)
        record.is_repeat = solve.is_repeat
        if solve.round > 1:
            record.imbalances_w[solve.round - 1] = solve.max_imbalance_w

    def _record_end(self, header: Header, end: SolveEnd) -> SolveRecord:
        record, streaks = self._find_solve(end, None), self.failure_streaks
        record.end, record.end_ms = end, header.context.time_ms
        if end.round_count:
            record.imbalances_w[end.round_count] = end.max_imbalance_w
        is_failing = bool(streaks) and streaks[-1].recovery is None
        if record.outcome == "published":
            self._published_ms = record.end_ms
            record.is_certified = header.outcome.schedule.is_certified if header.outcome.schedule else None
            # A correction plans no further ahead than the schedule before it, so the rolls may still fail.
            if is_failing and (end.trigger != Trigger.CORRECTION or streaks[-1].has_only_corrections):
                streaks[-1].recovery = record
            elif is_failing:
                streaks[-1].kept_solve, streaks[-1].kept_time_ms = end.solve, record.end_ms
                streaks[-1].correction_count += 1
        elif end.failure and not end.is_retried:
            if not is_failing:
                kept_solve = kept.solve if (kept := header.outcome.schedule) else None
                streaks.append(FailureStreak(record, record, kept_solve, self._published_ms))
            streaks[-1].add_failure(record, end.failure, self._retry_count)
        self._retry_count = self._retry_count + 1 if end.is_retried else 0
        return record
