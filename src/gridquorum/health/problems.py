"""A problem as every status, log and metric reports it."""

import logging
from collections.abc import Iterable
from enum import StrEnum
from typing import NamedTuple

from gridquorum.protocol.units import DAY_MS, HOUR_MS, MINUTE_MS


class ProblemCode(StrEnum):
    # Of the ledger.
    HALTED = "halted"
    SOLVE_FAILED = "solve_failed"
    SCHEDULE_STALE = "schedule_stale"
    LEDGER_TIME_AHEAD = "ledger_time_ahead"
    # Of any service.
    NO_QUORUM = "no_quorum"
    CLOCK_STEP = "clock_step"
    CLOCK_SKEW = "clock_skew"
    # Of one validator.
    PORT_UNREACHABLE = "port_unreachable"
    DUPLICATE_KEY = "duplicate_key"
    NO_SEAT = "no_seat"
    REJOINING = "rejoining"
    NOT_VOTING = "not_voting"
    CATCHING_UP = "catching_up"
    DISK_SPACE = "disk_space"


class Problem(NamedTuple):
    code: ProblemCode
    cause: str
    remedy: str
    # In the ledger's time; None if unknown.
    since_ms: int | None = None

    @property
    def message(self) -> str:
        return f"{self.cause}; {self.remedy}"


class ProblemLog:
    """Logs the start and the end of each problem."""

    def __init__(self, logger: logging.Logger) -> None:
        self._logger = logger
        self._codes: set[ProblemCode] = set()

    def log_changes(self, problems: Iterable[Problem], **extra: object) -> None:
        by_code = {problem.code: problem for problem in problems}
        for code, problem in by_code.items():
            if code not in self._codes:
                self._logger.warning("%s: %s", code, problem.message, extra={**extra, "problem": code})
        for code in sorted(self._codes - by_code.keys()):
            self._logger.info("%s: resolved", code, extra={**extra, "resolved_problem": code})
        self._codes = set(by_code)


def format_problems(problems: Iterable[Problem]) -> dict[str, str]:
    """Return each problem's message by its code, as a status has them."""
    return {str(problem.code): problem.message for problem in problems}


def format_duration(duration_ms: float) -> str:
    """Format the absolute value in the largest unit of which it has at least two."""
    for unit, unit_ms in (("days", DAY_MS), ("h", HOUR_MS), ("min", MINUTE_MS)):
        if abs(duration_ms) >= 2 * unit_ms:
            return f"{abs(duration_ms) / unit_ms:,.0f} {unit}"
    return f"{abs(duration_ms) / 1000:.0f} s"
