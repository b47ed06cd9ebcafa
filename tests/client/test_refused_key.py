"""A service whose key the validators refuse reports that cause."""

import asyncio
from contextlib import closing

import pytest

from gridquorum.client import Reader, Verifier
from gridquorum.client.monitor import DistrictMonitor
from gridquorum.gateway.health import Condition, HealthMonitor
from gridquorum.health.ledger import diagnose_district
from gridquorum.network import SystemClock
from gridquorum.protocol.keys import SigningKey
from tests.client.test_reads import start_cluster
from tests.health.test_diagnosis import COMMITTEE
from tests.network.support import run_in_loop, wait_until

REVOKED_KEY = SigningKey(b"revoked!" * 4)


async def start_refusing_cluster():
    cluster = await start_cluster()
    for validator in cluster.validators:
        validator.listener._authorize = lambda _: None
    return cluster


@run_in_loop
async def test_agent_reports_its_refused_key(monkeypatch, tmp_path):
    monkeypatch.setattr("gridquorum.client.reader.STATUS_TIMEOUT_S", 60)
    cluster = await start_refusing_cluster()
    monitor = DistrictMonitor(Verifier(cluster.genesis), REVOKED_KEY, SystemClock(), tmp_path / "clock")
    await monitor.poll_validators()
    assert "key_refused" in [problem.code for problem in monitor.list_problems()]


@run_in_loop
async def test_gateway_reports_its_refused_key():
    verifier = Verifier((await start_refusing_cluster()).genesis)
    monitor = HealthMonitor(verifier.committee, lambda: 0)
    with closing(Reader(verifier, REVOKED_KEY)) as reader:
        tasks = [asyncio.create_task(monitor.poll_validator(reader, index)) for index in range(4)]
        await wait_until(lambda: {item.condition for item in monitor.validators} == {Condition.REFUSES_KEY})
        for task in tasks:
            task.cancel()
    assert [problem.code for problem in monitor.list_problems()] == ["key_refused", "no_quorum"]


@pytest.mark.parametrize(("refusal_count", "expected"), [(10, "no_quorum"), (11, "key_refused")])
def test_refusals_must_outnumber_the_faulty_validators(refusal_count, expected):
    assert diagnose_district([], COMMITTEE, refusal_count)[0].code == expected
