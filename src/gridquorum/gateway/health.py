"""The validators' reports about themselves, and how many more of them may fail."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from enum import StrEnum
from typing import Final, NamedTuple

from gridquorum.client import Reader, ReadError
from gridquorum.client.reader import KeyRefusedError
from gridquorum.health.ledger import LEDGER_CODES, diagnose_district, merge_statuses
from gridquorum.health.problems import Problem, ProblemCode, ProblemLog, ProblemSource, collect_problems
from gridquorum.protocol.client_messages import LedgerStatus, StatusReport
from gridquorum.protocol.votes import Committee
from gridquorum.validator.hosting.health import MAX_HEALTHY_LAG_BLOCK_COUNT

POLL_INTERVAL_S: Final = 1.0


class Condition(StrEnum):
    HEALTHY = "healthy"
    # It votes, but lacks blocks that the others hold.
    LACKS_HISTORY = "lacks_history"
    LAGGING = "lagging"
    # It has too few peers for a quorum.
    ISOLATED = "isolated"
    NOT_VOTING = "not_voting"
    UNREACHABLE = "unreachable"
    REFUSES_KEY = "refuses_key"
    # It has not been asked yet, or the district is not running.
    UNKNOWN = "unknown"


class ValidatorHealth(NamedTuple):
    condition: Condition
    report: StatusReport | None = None
    error: str | None = None

    @property
    def problems(self) -> list[Problem]:
        """Those of its own that it reports. The text is this program's, since a validator may lie."""
        codes = self.report.problem_codes if self.report else ()
        return [Problem.from_code(code) for code in ProblemCode if code in codes and code not in LEDGER_CODES]


def assess_report(report: StatusReport, verified_height: int, quorum: int) -> Condition:
    if not report.is_voting:
        return Condition.NOT_VOTING
    if report.connected_peer_count + 1 < quorum:
        return Condition.ISOLATED
    if verified_height - report.height > MAX_HEALTHY_LAG_BLOCK_COUNT:
        return Condition.LAGGING
    return Condition.LACKS_HISTORY if ProblemCode.CATCHING_UP in report.problem_codes else Condition.HEALTHY


class HealthMonitor:
    def __init__(
        self,
        committee: Committee,
        get_height: Callable[[], int],
        problem_sources: Sequence[ProblemSource] = (),
    ) -> None:
        self.validators = [ValidatorHealth(Condition.UNKNOWN)] * committee.size
        self._committee, self._get_height, self._problem_sources = committee, get_height, problem_sources
        self._log = ProblemLog(logging.getLogger(__name__))

    def count_tolerable_failures(self) -> int | None:
        """Negative without a quorum; None while a condition is unknown."""
        conditions = [validator.condition for validator in self.validators]
        if Condition.UNKNOWN in conditions:
            return None
        voter_count = conditions.count(Condition.HEALTHY) + conditions.count(Condition.LACKS_HISTORY)
        return voter_count - self._committee.quorum

    def get_ledger_status(self) -> LedgerStatus | None:
        """Return what f + 1 validators claim; None if fewer answer."""
        return merge_statuses(self._list_statuses(), self._committee.max_faulty)

    def list_problems(self) -> list[Problem]:
        """Return the gateway's own problems, and the district's once every validator has been asked."""
        is_known = self.count_tolerable_failures() is not None
        refusal_count = sum(item.condition is Condition.REFUSES_KEY for item in self.validators)
        problems = (
            diagnose_district(self._list_statuses(), self._committee, refusal_count) if is_known else []
        )
        return problems + collect_problems(self._problem_sources)

    def _list_statuses(self) -> list[LedgerStatus]:
        return [validator.report.ledger for validator in self.validators if validator.report]

    def find_leader(self) -> int | None:
        """Return the leader that f + 1 validators name, since one of those is honest."""
        leaders = [validator.report.leader for validator in self.validators if validator.report]
        leader = max(leaders, key=leaders.count, default=-1)
        return leader if leaders.count(leader) > self._committee.max_faulty else None

    async def poll_validator(
        self, reader: Reader, validator: int, has_run_ended: Callable[[], object] = bool
    ) -> None:
        """Run until cancelled, or until a simulation has ended and stopped its validators."""
        while True:
            height = self._get_height()
            try:
                report = await reader.read_status(validator)
            except ReadError as error:
                if has_run_ended():
                    return
                is_refused = isinstance(error, KeyRefusedError)
                condition = Condition.REFUSES_KEY if is_refused else Condition.UNREACHABLE
                health = ValidatorHealth(condition, error=str(error))
            else:
                health = ValidatorHealth(assess_report(report, height, self._committee.quorum), report)
            self.validators[validator] = health
            self._log.log_changes(self.list_problems())
            await asyncio.sleep(POLL_INTERVAL_S)
