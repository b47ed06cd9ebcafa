import asyncio
from types import SimpleNamespace

import pytest
from msgspec import structs

from gridquorum.gateway.health import Condition, HealthMonitor, ValidatorHealth, assess_report
from gridquorum.protocol.client_messages import StatusReport
from gridquorum.protocol.votes import Committee
from tests.client.fake_ledger import create_genesis

REPORT = StatusReport(1, 100, 120, 4, True, 20, 0, {}, 0, 0, 0, 0)


def create_monitor(*validators):
    monitor = HealthMonitor(Committee.from_genesis(create_genesis(range(1, 32))), lambda: 100)
    monitor.validators = [*validators, *[ValidatorHealth(Condition.UNREACHABLE)] * (31 - len(validators))]
    return monitor


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"height": 68}, Condition.HEALTHY),
        ({"height": 67}, Condition.LAGGING),
        ({"connected_peer_count": 19}, Condition.ISOLATED),
        ({"problem_codes": ("catching_up",)}, Condition.LACKS_HISTORY),
        ({"is_voting": False}, Condition.NOT_VOTING),
    ],
)
def test_condition_follows_the_report(changes, expected):
    assert assess_report(structs.replace(REPORT, **changes), verified_height=100, quorum=21) == expected


@pytest.mark.parametrize(
    ("healthy_count", "other", "expected"),
    [(30, "healthy", 10), (21, "lagging", 0), (20, "not_voting", -1), (30, "unknown", None)],
)
def test_only_healthy_validators_count_towards_the_quorum(healthy_count, other, expected):
    validators = [ValidatorHealth(Condition.HEALTHY, REPORT)] * healthy_count
    assert (
        create_monitor(*validators, ValidatorHealth(Condition(other))).count_tolerable_failures() == expected
    )


def test_vote_of_a_validator_that_lacks_history_counts():
    monitor = create_monitor(*[ValidatorHealth(Condition.LACKS_HISTORY, REPORT)] * 21)
    assert monitor.count_tolerable_failures() == 0


@pytest.mark.parametrize(("report_count", "expected"), [(0, None), (10, None), (11, 4)])
def test_leader_needs_more_reports_than_the_faulty_validators_can_make(report_count, expected):
    assert (
        create_monitor(*[ValidatorHealth(Condition.HEALTHY, REPORT)] * report_count).find_leader() == expected
    )


def test_poll_ends_if_it_is_cancelled_as_a_report_arrives():
    async def run_poll():
        async def read_status(validator):
            if not task.cancelling():
                task.cancel()
            return REPORT

        task = asyncio.create_task(
            create_monitor().poll_validator(SimpleNamespace(read_status=read_status), 0)
        )
        await asyncio.wait([task], timeout=5)
        return task.cancelled()

    assert asyncio.run(run_poll())
