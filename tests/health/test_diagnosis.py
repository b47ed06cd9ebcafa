import pytest

from gridquorum.health.ledger import diagnose_district
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.client_messages import LedgerStatus
from gridquorum.protocol.outcome import SolveEnd, SolveFailure, Trigger
from gridquorum.protocol.units import HOUR_MS
from gridquorum.protocol.votes import Committee
from tests.client.fake_ledger import create_genesis
from tests.health.support import parse_command

COMMITTEE = Committee.from_genesis(create_genesis(range(1, 32)))
TIME_MS = 1_800_000_000_000


def create_failure():
    return SolveEnd(7, Trigger.ROLL, 40, 400, 50_000, SolveFailure(1, 2_000_000, 50_000))


@pytest.mark.parametrize(
    ("fields", "code", "expected"),
    [
        ({"stall_ms": 360_000}, "halted", "since 2027-01-15T07:54:00Z"),
        ({"failed_solve": create_failure()}, "solve_failed", "shortage of 50 kW of heat at 2027-01-15T08:00"),
        ({"failed_correction": create_failure()}, "correction_failed", "correction in solve 7 failed"),
        ({"schedule_age_ms": 3 * HOUR_MS}, "schedule_stale", "since 2027-01-15T05:00:00Z"),
        ({"lead_ms": HOUR_MS}, "ledger_time_ahead", "60 min ahead"),
    ],
)
def test_problem_needs_more_reports_than_the_faulty_validators_can_make(fields, code, expected):
    def diagnose(count):
        statuses = [LedgerStatus(TIME_MS, **fields)] * count + [LedgerStatus(TIME_MS)] * (31 - count)
        return diagnose_district(statuses, COMMITTEE)

    assert diagnose(10) == []
    [problem] = diagnose(11)
    assert problem.code == code
    assert expected in problem.cause


def test_client_that_reaches_no_quorum_says_so():
    [problem] = diagnose_district([LedgerStatus(TIME_MS)] * 20, COMMITTEE)
    assert problem.message.startswith("only 20 validators answer, and a quorum is 21; check")


@pytest.mark.parametrize("code", ProblemCode)
def test_every_problem_has_a_cause_and_a_remedy(code):
    problem = Problem.from_code(code)
    assert problem.cause
    assert problem.remedy
    for text in problem.remedy.split("`")[1::2]:
        assert not text.startswith(("validator ", "site ", "meter ", "member "))
        if text.startswith("gridquorum "):
            parse_command(text.replace("HEIGHT", "1").split())
