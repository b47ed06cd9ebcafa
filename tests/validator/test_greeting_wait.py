"""A starting validator waits for handshakes that are under way, on real connections with scaled timeouts."""

import asyncio
from contextlib import asynccontextmanager, closing, suppress
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gridquorum.network import Dialer
from gridquorum.validator.hosting import handover_exchange, port_probe
from tests.network.endpoints import DISTRICT, LIMITS, MEMBER_KEY, RecordingHandler, start_server
from tests.network.support import run_in_loop, wait_until

GREETING_TIMEOUT_S = 1.0
# One way. A greeting arrives after six or seven of these.
LINK_DELAY_S = 0.25


class GreetingHandler(RecordingHandler):
    def handle_connect(self, connection):
        connection.send(b"greeting")


@pytest.fixture
def probe(monkeypatch):
    """Return the probe of a validator with a peer that never greets."""
    monkeypatch.setattr(port_probe, "GREETING_TIMEOUT_S", GREETING_TIMEOUT_S)
    return port_probe.PortProbe(Mock(peers=Mock(by_index={1: Mock(status=None)})), MEMBER_KEY, Mock())


@asynccontextmanager
async def open_slow_link(handler):
    """Yield a listener, and the card of a proxy that delays its traffic by `LINK_DELAY_S`."""
    listener, card = await start_server(handler)

    async def forward_stream(reader, writer):
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                await asyncio.sleep(LINK_DELAY_S)
                if not writer.is_closing():
                    writer.write(data)

    async def forward_connection(reader, writer):
        with suppress(asyncio.CancelledError):
            server_reader, server_writer = await asyncio.open_connection(card.host, card.port)
            await asyncio.gather(forward_stream(reader, server_writer), forward_stream(server_reader, writer))

    with closing(listener), closing(await asyncio.start_server(forward_connection, card.host, 0)) as proxy:
        yield listener, replace(card, port=proxy.sockets[0].getsockname()[1])


@pytest.mark.parametrize("is_dialer", [False, True])
@run_in_loop
async def test_wait_lasts_until_the_greeting_on_a_slow_link(probe, is_dialer):
    server, client = GreetingHandler(), GreetingHandler()
    async with open_slow_link(server) as (listener, card):
        with closing(Dialer(card, MEMBER_KEY, DISTRICT, LIMITS, client)) as dialer:
            await wait_until(lambda: dialer.connection)
            await probe._wait_for_greetings(
                lambda: [dialer.connection] if is_dialer else listener.list_connections()
            )
            assert (client if is_dialer else server).frames == [b"greeting"]
            assert not dialer.connection.is_opening(max_silence_s=60)


@run_in_loop
async def test_paused_peer_does_not_extend_the_wait(probe):
    listener, card = await start_server(RecordingHandler())
    # The connection is accepted, but its input is never processed.
    listener.handshakes = Mock()
    with closing(listener), closing(Dialer(card, MEMBER_KEY, DISTRICT, LIMITS, RecordingHandler())) as dialer:
        await wait_until(lambda: dialer.connection)
        await asyncio.wait_for(probe._wait_for_greetings(lambda: [dialer.connection]), 5 * GREETING_TIMEOUT_S)


@run_in_loop
async def test_endless_handshake_extends_the_wait_for_a_bounded_time(probe, monkeypatch):
    monkeypatch.setattr(port_probe, "HANDSHAKE_TIMEOUT_S", 0.2)
    connection = Mock(is_opening=lambda _: True)
    await asyncio.wait_for(probe._wait_for_greetings(lambda: [connection]), 5 * GREETING_TIMEOUT_S)


@run_in_loop
async def test_handover_proofs_arrive_over_a_slow_link(monkeypatch):
    monkeypatch.setattr(handover_exchange, "CONNECT_TIMEOUT_S", GREETING_TIMEOUT_S)
    server, node = RecordingHandler(), Mock(committee=Mock(district=DISTRICT))
    exchange = handover_exchange.HandoverExchange(node, Mock(), MEMBER_KEY, Mock())
    async with open_slow_link(server) as (_, card):
        await exchange._exchange(card, MEMBER_KEY, [b"proof"])
        await asyncio.wait_for(wait_until(lambda: server.frames == [b"proof"]), 5)
