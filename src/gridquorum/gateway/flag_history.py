"""The flags of consecutive headers: one by one, and grouped into what a member treats as one case."""

import logging
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from typing import Final

from gridquorum.audit.statement.flags import RaisedFlag
from gridquorum.client import ReadError, VerifyingReader
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.outcome import Rejection

# Of each kind of record but open cases, whose number the market bounds.
MAX_RECORD_COUNT: Final = 500
# Of one site in one block, and of one party's flags. A site can cause any number of both.
MAX_EVIDENCE_COUNT: Final = 32
# Of blocks with flags from before a timeline's first header. More are read only for a missing open case.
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
    # The oldest first, and `latest` last.
    recent: deque[RaisedFlag] = field(default_factory=lambda: deque(maxlen=MAX_EVIDENCE_COUNT))


class FlagHistory:
    def __init__(self) -> None:
        self.open_cases: dict[int, RaisedFlag] = {}
        self.closed_cases: deque[RaisedFlag] = deque(maxlen=MAX_RECORD_COUNT)
        self.solve_flags: deque[RaisedFlag] = deque(maxlen=MAX_RECORD_COUNT)
        # By site and validator; the party that was flagged last is last.
        self.violations: dict[tuple[int | None, int | None], Violations] = {}
        # The latest block with flags that precedes all added ones; 0 if there is none, or no header yet.
        self.earlier_height = 0
        self._known_cases: set[int] = set()
        # By case whose flag is in an earlier block.
        self._closed_heights: dict[int, int] = {}
        self._latest_header: Header | None = None

    @property
    def open_case_count(self) -> int:
        """Includes the cases whose flags have not been read. Headers before rules version 3 lack those."""
        count = self._latest_header.outcome.open_case_count if self._latest_header else None
        return len(self.open_cases) if count is None else count

    @property
    def has_all_open_cases(self) -> bool:
        count = self._latest_header.outcome.open_case_count if self._latest_header else None
        return not self.earlier_height or len(self.open_cases) == count

    def add_header(self, header: Header, opens_solve: bool) -> None:
        outcome, height = header.outcome, header.context.height
        if self._latest_header is None:
            self.earlier_height = outcome.previous_flag_height
        self._latest_header = header
        if outcome.solve_end:
            for violations in self.violations.values():
                violations.is_recurring = violations.latest.closed_height is None
        if opens_solve:
            for raised in (*self.solve_flags, *(item.latest for item in self.violations.values())):
                raised.closed_height = raised.closed_height or height
        sites_with_case = {flag.site for flag in outcome.flags if flag.case} - {None}
        for raised in _list_raised_flags(header):
            if (flag := raised.flag).case:
                self._known_cases.add(flag.case)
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
            else:
                self._closed_heights[case] = height

    def add_earlier_header(self, header: Header) -> None:
        """Add the cases of the block at `earlier_height`."""
        self.earlier_height = header.outcome.previous_flag_height
        self._closed_heights |= dict.fromkeys(header.outcome.closed_cases, header.context.height)
        for raised in _list_raised_flags(header):
            if (case := raised.flag.case) and case not in self._known_cases:
                self._known_cases.add(case)
                raised.closed_height = self._closed_heights.pop(case, None)
                if raised.closed_height is None:
                    self.open_cases[case] = raised
                elif len(self.closed_cases) < MAX_RECORD_COUNT:
                    self.closed_cases.appendleft(raised)

    def _count_violation(self, raised: RaisedFlag) -> None:
        party = raised.flag.site, raised.flag.validator
        violations = self.violations.pop(party, None) or Violations(raised.time_ms, raised)
        violations.latest, violations.is_recurring = raised, True
        violations.recent.append(raised)
        violations.counts_by_rule[raised.flag.rule] += 1
        self.violations[party] = violations
        if len(self.violations) > MAX_RECORD_COUNT:
            del self.violations[next(iter(self.violations))]


def _list_raised_flags(header: Header) -> list[RaisedFlag]:
    outcome, context = header.outcome, header.context
    by_site: defaultdict[int | None, list[Rejection]] = defaultdict(list)
    # The first rejections of a flagged site are not packed.
    for rejection in outcome.listed_rejections if outcome.flags else ():
        if rejection.site is not None and len(by_site[rejection.site]) < MAX_EVIDENCE_COUNT:
            by_site[rejection.site].append(rejection)
    return [RaisedFlag(context.height, context.time_ms, flag, by_site[flag.site]) for flag in outcome.flags]


async def read_earlier_cases(reader: VerifyingReader, history: FlagHistory) -> None:
    """An open case can be older than any timeline. After a read error, another call continues."""
    block_count = 0
    while history.earlier_height and (
        block_count < MAX_EARLIER_BLOCK_COUNT or not history.has_all_open_cases
    ):
        try:
            history.add_earlier_header((await reader.read_header(history.earlier_height)).value)
        except ReadError as error:
            _logger.warning("cannot read the flags up to height %d: %s", history.earlier_height, error)
            return
        block_count += 1
