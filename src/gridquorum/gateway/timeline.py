"""The solves and flags of consecutive headers."""

from collections import deque
from dataclasses import dataclass, field
from typing import Final

from gridquorum.audit.statement.collection import RaisedFlag
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.outcome import Flag, OpenSolve, SolveEnd, Trigger

MAX_SOLVE_COUNT: Final = 128
# Of flags without an open case. The market bounds the number of open cases.
MAX_FLAG_COUNT: Final = 500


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


class Timeline:
    def __init__(self) -> None:
        self.header: Header | None = None
        self.first_height = 0
        self.solves: deque[SolveRecord] = deque(maxlen=MAX_SOLVE_COUNT)
        self.open_cases: dict[int, RaisedFlag] = {}
        self.other_flags: deque[RaisedFlag] = deque(maxlen=MAX_FLAG_COUNT)

    @property
    def height(self) -> int:
        return self.header.context.height if self.header else 0

    def add_header(self, header: Header) -> SolveRecord | None:
        """Return the solve that `header` ends. A height that was added before is ignored."""
        if header.context.height <= self.height:
            return None
        outcome, ended = header.outcome, None
        if outcome.solve_end:
            ended = self._find_solve(outcome.solve_end, None)
            ended.end, ended.end_ms = outcome.solve_end, header.context.time_ms
            if outcome.solve_end.round_count:
                ended.imbalances_w[outcome.solve_end.round_count] = outcome.solve_end.max_imbalance_w
        if outcome.open_solve:
            self._record_round(header, outcome.open_solve)
        for flag in outcome.flags:
            self._record_flag(header, flag)
        for case in outcome.closed_cases:
            if raised := self.open_cases.pop(case, None):
                raised.closed_height = header.context.height
                self.other_flags.append(raised)
        self.header, self.first_height = header, self.first_height or header.context.height
        return ended

    def _find_solve(self, solve: OpenSolve | SolveEnd, start_ms: int | None) -> SolveRecord:
        if not self.solves or self.solves[-1].solve != solve.solve:
            self.solves.append(SolveRecord(solve.solve, solve.trigger, start_ms))
        return self.solves[-1]

    def _record_round(self, header: Header, solve: OpenSolve) -> None:
        context = header.context
        if not self.solves or self.solves[-1].solve != solve.solve:
            for raised in self.other_flags:
                raised.closed_height = raised.closed_height or context.height
        is_start_seen = self.header is not None or context.height == 1
        record = self._find_solve(solve, context.time_ms if is_start_seen else None)
        if solve.round > 1:
            record.imbalances_w[solve.round - 1] = solve.max_imbalance_w

    def _record_flag(self, header: Header, flag: Flag) -> None:
        raised = RaisedFlag.from_header(header, flag, flag.site)
        if flag.case:
            self.open_cases[flag.case] = raised  # An amended flag replaces its case's earlier one.
        else:
            self.other_flags.append(raised)
