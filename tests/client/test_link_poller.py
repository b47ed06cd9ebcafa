"""A running service polls over its own connections, which then need few keepalive probes."""

import asyncio
import socket
from contextlib import asynccontextmanager, closing
from functools import partial
from types import SimpleNamespace

from gridquorum.client import DistrictMonitor, SiteClient, Verifier
from gridquorum.client.links import STANDBY_PROBE_IDLE_S
from gridquorum.network import SystemClock
from gridquorum.protocol.client_messages import ClientMessage, LedgerStatus, StatusReport, StatusRequest
from gridquorum.protocol.encoding import encode, get_decoder
from tests.client.fake_ledger import FakeCluster, create_key
from tests.network.support import run_in_loop, wait_until


@asynccontextmanager
async def connect_site():
    """Seven validators, of which the site has three. Those in `silent` answer no status request."""
    cluster, key = await FakeCluster.start(7), create_key("site", 0)
    district = SimpleNamespace(cluster=cluster, key=key, requests=[], silent=set(), ledger=LedgerStatus())

    def handle_frame(index, handle_other, connection, frame):
        if not isinstance(request := get_decoder(ClientMessage)(frame), StatusRequest):
            return handle_other(connection, frame)
        district.requests.append((index, request.is_brief))
        clock_ms = SystemClock().get_time_ms()
        report = StatusReport(request.request_id, 0, 0, 0, True, 6, clock_ms=clock_ms, ledger=district.ledger)
        return index in district.silent or connection.send(encode(report))

    for index, validator in enumerate(cluster.validators):
        validator.handle_frame = partial(handle_frame, index, validator.handle_frame)
    with closing(SiteClient(Verifier(cluster.genesis), key, 0, lambda: None)) as district.client:
        await wait_until(lambda: len(district.client.links.connections) == 3)
        yield district


def get_option(connection, option):
    return connection._transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, option)


@run_in_loop
async def test_only_the_relay_keeps_its_probes_and_no_timeout_grows():
    async with connect_site() as district:
        links = district.client.links
        timeouts_ms = {item: get_option(item, socket.TCP_USER_TIMEOUT) for item in links.get_connections()}
        district.client.create_poller()
        for _ in range(3):
            idle_times_s = [get_option(item, socket.TCP_KEEPIDLE) for item in links.get_connections()]
            assert idle_times_s == [1, STANDBY_PROBE_IDLE_S, STANDBY_PROBE_IDLE_S]
            assert {item: get_option(item, socket.TCP_USER_TIMEOUT) for item in timeouts_ms} == timeouts_ms
            links.demote_relay()


@run_in_loop
async def test_monitor_opens_connections_only_once_a_poll_shows_a_problem(monkeypatch, tmp_path):
    monkeypatch.setattr("gridquorum.client.monitor.MIN_POLL_INTERVAL_MS", 20)
    monkeypatch.setattr("gridquorum.client.monitor.TICK_S", 0.01)
    async with connect_site() as district:
        monitor = DistrictMonitor(district.client.verifier, district.key, SystemClock(), tmp_path / "clock")
        monitor.use_client(district.client)
        task = asyncio.create_task(monitor.run())
        await wait_until(lambda: len(district.requests) > 30)
        assert set(district.requests[-20:]) == {(index, True) for index in district.client.links.connections}
        assert not monitor.list_problems()
        district.ledger = LedgerStatus(stall_ms=60_000)
        await wait_until(lambda: [item.code for item in monitor.list_problems()] == ["halted"])
        district.ledger = LedgerStatus()
        await wait_until(lambda: not monitor.list_problems())
        task.cancel()


@run_in_loop
async def test_lost_relay_closes_the_standbys_only_if_none_answers():
    async with connect_site() as district:
        links, poller = district.client.links, district.client.create_poller()
        relay, *standbys = links.get_connections()
        district.silent = {links.order[1]}
        relay.close()
        await wait_until(lambda: poller._check and poller._check.done())
        assert links.get_connections()[:2] == standbys
        district.silent = set(range(7))
        standbys[0].close()
        await wait_until(lambda: standbys[1] not in links.get_connections())


@run_in_loop
async def test_poll_waits_for_the_answer_to_a_probe():
    async with connect_site() as district:
        poller, connections = district.client.create_poller(), district.client.links.connections
        connection = connections[min(connections)]
        connection.is_probe_unanswered = lambda: True
        poll = asyncio.create_task(poller.poll_next_validator())
        poller.probe_links()
        await wait_until(lambda: len(district.requests) >= 2)
        await asyncio.sleep(0.3)
        assert min(connections) not in dict(district.requests)
        del connection.is_probe_unanswered
        assert await poll


@run_in_loop
async def test_silent_validator_gets_one_request_and_is_then_skipped(monkeypatch):
    async with connect_site() as district:
        poller, (first, *others) = district.client.create_poller(), sorted(district.client.links.connections)
        district.silent = {first}
        with monkeypatch.context() as patch:
            patch.setattr("gridquorum.client.link_poller.STATUS_TIMEOUT_S", 0.01)
            assert await poller.poll_next_validator() is None
        assert all([await poller.poll_next_validator() for _ in range(4)])
        assert [index for index, _ in district.requests] == [first, *others, *others]
