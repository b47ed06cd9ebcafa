"""Timeouts follow a link's round trip. The link's delay and the fixed timeouts are both scaled down."""

import asyncio
import socket
from contextlib import closing

import pytest

from gridquorum.client import Client, Reader, Verifier, links, outbox
from gridquorum.client.monitor import DistrictMonitor
from gridquorum.network import ConnectTimeoutError, SystemClock, connection, tcp
from tests.client.fake_ledger import FakeCluster
from tests.client.test_clients import KEY, finalize_until, sign_solve_request
from tests.client.test_reads import AUDITOR_KEY, start_cluster
from tests.network.endpoints import RecordingHandler, connect_member, start_server
from tests.network.support import run_in_loop, wait_until

ROUND_TRIP_S = 0.4
SHORT_TIMEOUT_S = 0.05


@pytest.fixture
def distant_link(monkeypatch):
    """Delay TCP's handshake, and everything that a dialer receives."""
    connect_address, receive = tcp._connect_address, connection.TlsConnection.data_received

    async def connect_slowly(address, port):
        await asyncio.sleep(ROUND_TRIP_S)
        transport, duration_s = await connect_address(address, port)
        return transport, ROUND_TRIP_S + duration_s

    def receive_later(receiver, data):
        if receiver.session.server_side or not data:
            return receive(receiver, data)
        return asyncio.get_running_loop().call_later(ROUND_TRIP_S, receive, receiver, data)

    monkeypatch.setattr(tcp, "_connect_address", connect_slowly)
    monkeypatch.setattr(tcp, "CONNECT_INTERVAL_S", SHORT_TIMEOUT_S)
    monkeypatch.setattr(connection.TlsConnection, "data_received", receive_later)


@pytest.mark.usefixtures("distant_link")
@run_in_loop
async def test_both_ends_measure_the_round_trip_and_wait_longer_for_acknowledgements():
    listener, card = await start_server(server := RecordingHandler())
    for end in (await connect_member(card), *server.connections):
        assert 0.9 * ROUND_TRIP_S < end.round_trip_s < tcp.MAX_ROUND_TRIP_S
        tcp_socket = end._transport.get_extra_info("socket")
        timeout_ms = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
        assert timeout_ms > tcp.compute_acknowledgement_timeout_ms(1) + 3000 * ROUND_TRIP_S
    # The overlapping attempts have left no connection.
    await wait_until(lambda: len(listener.list_connections()) == 1)


@run_in_loop
async def test_attempt_that_gets_no_answer_does_not_delay_the_next_one(monkeypatch):
    connect_address, attempts = tcp._connect_address, []

    async def connect_after_an_outage(address, port):
        attempts.append(asyncio.current_task())
        return await (connect_address(address, port) if len(attempts) > 2 else asyncio.Future())

    monkeypatch.setattr(tcp, "_connect_address", connect_after_an_outage)
    monkeypatch.setattr(tcp, "CONNECT_INTERVAL_S", SHORT_TIMEOUT_S)
    await connect_member((await start_server(RecordingHandler()))[1])
    assert [attempt.cancelled() for attempt in attempts[:2]] == [True, True]


@pytest.mark.usefixtures("distant_link")
@run_in_loop
async def test_link_beyond_the_limit_is_named_as_a_cause(monkeypatch, tmp_path):
    monkeypatch.setattr(tcp, "MAX_ROUND_TRIP_S", ROUND_TRIP_S / 4)
    with pytest.raises(ConnectTimeoutError, match="timed out"):
        await connect_member((await start_server(RecordingHandler()))[1])
    verifier = Verifier((await start_cluster()).genesis)
    monitor = DistrictMonitor(verifier, AUDITOR_KEY, SystemClock(), tmp_path / "clock")
    await monitor.poll_validators()
    [message] = [problem.message for problem in monitor.list_problems() if problem.code == "no_quorum"]
    assert "4 timed out" in message
    assert "round trip" in message


@pytest.mark.usefixtures("distant_link")
@run_in_loop
async def test_read_succeeds_although_its_round_trips_exceed_the_timeout():
    cluster = await start_cluster()
    with closing(Reader(Verifier(cluster.genesis), AUDITOR_KEY, timeout_s=3 * ROUND_TRIP_S)) as reader:
        assert (await reader.read_header(None, 0)).height > 0


@pytest.mark.usefixtures("distant_link")
@run_in_loop
async def test_client_lets_a_slow_handshake_end_and_waits_for_the_receipt(monkeypatch):
    monkeypatch.setattr(links, "ISOLATED_TIMEOUT_MS", 2000 * ROUND_TRIP_S)
    monkeypatch.setattr(links, "UNREACHABLE_TIMEOUT_MS", 2000 * ROUND_TRIP_S)
    monkeypatch.setattr(outbox, "RECEIPT_TIMEOUTS_S", (0,) * 3)
    cluster = await FakeCluster.start(1)
    with closing(Client(Verifier(cluster.genesis), KEY)) as client:
        moved_validators = []
        monkeypatch.setattr(client.links, "_move", lambda validator, _: moved_validators.append(validator))
        await wait_until(lambda: client.links.connections)
        assert moved_validators == []
        start_s = asyncio.get_running_loop().time()
        result = client.submit(sign_solve_request(cluster, 1))
        assert client.outbox._streams[KEY.public_key].timer.when() > start_s + 0.9 * ROUND_TRIP_S
        assert (await finalize_until(cluster, result)).is_saved
