"""A distant validator is not taken for one that is down, and a paused one delays no read of another."""

import asyncio
from contextlib import closing
from functools import partial

import pytest

from gridquorum.cli.read import _read_members
from gridquorum.client import Reader, ReadError, Verifier
from gridquorum.client.monitor import DistrictMonitor, _Sample
from gridquorum.client.reader import STATUS_TIMEOUT_S
from gridquorum.network import SystemClock
from gridquorum.network.connection import TlsConnection
from gridquorum.protocol.client_messages import LedgerStatus, StatusReport, StatusRequest
from gridquorum.protocol.encoding import decode, encode
from tests.client.test_reads import AUDITOR_KEY, start_cluster
from tests.network.support import IdleTimeLoop, run_in_loop

# Each round trip has most of the timeout to spare, and the four that follow TCP's exceed it.
ROUND_TRIP_S = 0.3 * STATUS_TIMEOUT_S


@partial(run_in_loop, create_loop=IdleTimeLoop)
async def test_distant_validators_are_a_quorum(monkeypatch, tmp_path):
    cluster, receive, clock = await start_cluster(), TlsConnection.data_received, SystemClock()

    def delay_data(connection, data):
        if connection.session.server_side or not data:
            return receive(connection, data)
        return asyncio.get_running_loop().call_later(ROUND_TRIP_S, receive, connection, data)

    def send_report(connection, frame):
        request_id = decode(frame, StatusRequest).request_id
        ledger = LedgerStatus(time_ms := clock.get_time_ms())
        connection.send(
            encode(StatusReport(request_id, 3, 4, 0, True, 3, 0, {}, 0, 0, 0, 0, time_ms, ledger, ()))
        )

    monkeypatch.setattr(TlsConnection, "data_received", delay_data)
    for validator in cluster.validators:
        validator.handle_frame = send_report
    monkeypatch.setattr(DistrictMonitor, "_is_expected", lambda *_: False)
    monitor = DistrictMonitor(Verifier(cluster.genesis), AUDITOR_KEY, clock, tmp_path / "clock")
    await monitor.poll_validators()
    assert "no_quorum" not in [problem.code for problem in monitor.list_problems()]


@run_in_loop
async def test_poll_without_a_quorum_dials_all_validators_at_once(monkeypatch, tmp_path):
    cluster, events = await start_cluster(), []

    async def refuse_connection(reader, validator):
        events.append("dialed")
        await asyncio.sleep(0)
        events.append("refused")
        raise ReadError("refused")

    monkeypatch.setattr(Reader, "open_connection", refuse_connection)
    monitor = DistrictMonitor(Verifier(cluster.genesis), AUDITOR_KEY, SystemClock(), tmp_path / "clock")
    await monitor.poll_validators()
    assert "no_quorum" in [problem.code for problem in monitor.list_problems()]
    events.clear()
    await monitor.poll_validators()
    assert events == ["dialed"] * 4 + ["refused"] * 4


@run_in_loop
async def test_outage_that_ends_before_the_slowest_answer_is_not_reported(monkeypatch, tmp_path):
    cluster, clock, failed, is_retried = await start_cluster(), SystemClock(), set(), asyncio.Event()

    async def read_sample(monitor, reader, validator):
        """Validator 0 is slow, and each other one fails once."""
        if validator == 0:
            await asyncio.wait_for(is_retried.wait(), 10)
        elif validator not in failed:
            return failed.add(validator)
        is_retried.set()
        return _Sample(0, 0, LedgerStatus(clock.get_time_ms()))

    monkeypatch.setattr("gridquorum.client.monitor.MIN_POLL_INTERVAL_MS", 10)
    monkeypatch.setattr(DistrictMonitor, "_read_sample", read_sample)
    monitor = DistrictMonitor(Verifier(cluster.genesis), AUDITOR_KEY, clock, tmp_path / "clock")
    with closing(Reader(monitor.verifier, AUDITOR_KEY)) as reader:
        assert len(await monitor._read_samples(reader)) == 4


@run_in_loop
async def test_status_of_a_validator_that_answers_no_handshake_times_out(monkeypatch):
    cluster = await start_cluster()
    monkeypatch.setattr("gridquorum.client.reader.STATUS_TIMEOUT_S", 0.1)
    monkeypatch.setattr(TlsConnection, "data_received", lambda *_: None)
    with pytest.raises(ReadError, match="timed out"):
        await Reader(Verifier(cluster.genesis), AUDITOR_KEY).read_status(0)


@pytest.mark.parametrize("chosen", range(4))
@run_in_loop
async def test_read_command_asks_other_validators_only_if_the_chosen_one_fails(chosen):
    cluster = await start_cluster()
    with closing(Reader(Verifier(cluster.genesis), AUDITOR_KEY)) as reader:
        await _read_members(reader, chosen)
        assert [bool(item.connections) for item in cluster.validators] == [i == chosen for i in range(4)]
        cluster.validators[chosen].handle_frame = lambda connection, _: connection.close()
        await _read_members(reader, chosen)
