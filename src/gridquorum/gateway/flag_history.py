"""The flags of consecutive headers: one by one, and grouped into what a member treats as one case."""

import logging
from collections import Counter, deque
from dataclasses import dataclass, field
from typing import Final

from gridquorum.audit.statement.collection import RaisedFlag
from gridquorum.client import ReadError, VerifyingReader
from gridquorum.protocol.blocks import Header

# Of each kind of record but open cases, whose number the market bounds.
MAX_RECORD_COUNT: Final = 500
# Of blocks with flags that are read from before a timeline's first header.
MAX_EARLIER_BLOCK_COUNT: Final = 4096

_logger = logging.getLogger(__name__)


@dataclass
class Violations:
    """All flags against one site or validator that have no case number, and so end with their solve."""

    first_time_ms: int
    latest: RaisedFlag
    counts_by_rule: Counter[str] = field(default_factory=Counter)
    # Until a whole solve has ended without another one.
    is_recurring: bool = True


class FlagHistory:
    def __init__(self) -> None:
        self.open_cases: dict[int, RaisedFlag] = {}
        self.closed_cases: deque[RaisedFlag] = deque(maxlen=MAX_RECORD_COUNT)
        self.solve_flags: deque[RaisedFlag] = deque(maxlen=MAX_RECORD_COUNT)
        # By site and validator; the party that was flagged last is last.
        self.violations: dict[tuple[int | None, int | None], Violations] = {}

    def add_header(self, header: Header, opens_solve: bool) -> None:
        outcome, height = header.outcome, header.context.height
        if outcome.solve_end:
            for violations in self.violations.values():
                violations.is_recurring = violations.latest.closed_height is None
        if opens_solve:
            for raised in (*self.solve_flags, *(item.latest for item in self.violations.values())):
                raised.closed_height = raised.closed_height or height
        sites_with_case = {flag.site for flag in outcome.flags if flag.case} - {None}
        for flag in outcome.flags:
            raised = RaisedFlag.from_header(header, flag, flag.site)
            if flag.case:
                self.open_cases[flag.case] = raised  # An amended flag replaces its case's earlier one.
                continue
            self.solve_flags.append(raised)
            # A violation that opens a case is that case's evidence, and not a second finding.
            if flag.site not in sites_with_case:
                self._count_violation(raised)
        for case in outcome.closed_cases:
            if closed := self.open_cases.pop(case, None):
                closed.closed_height = height
                self.closed_cases.append(closed)

    def _count_violation(self, raised: RaisedFlag) -> None:
        party = raised.flag.site, raised.flag.validator
        violations = self.violations.pop(party, None) or Violations(raised.time_ms, raised)
        violations.latest, violations.is_recurring = raised, True
        violations.counts_by_rule[raised.flag.rule] += 1
        self.violations[party] = violations
        if len(self.violations) > MAX_RECORD_COUNT:
            del self.violations[next(iter(self.violations))]


async def read_earlier_flags(reader: VerifyingReader, header: Header) -> FlagHistory:
    """Return the flags from before `header`, since an open case can be older than any timeline."""
    headers: list[Header] = []
    while (height := header.outcome.previous_flag_height) and len(headers) < MAX_EARLIER_BLOCK_COUNT:
        try:
            header = (await reader.read_header(height)).value
        except ReadError as error:
            _logger.warning("cannot read the flags up to height %d: %s", height, error)
            break
        headers.append(header)
    history = FlagHistory()
    for earlier in reversed(headers):
        history.add_header(earlier, opens_solve=True)
    return history
