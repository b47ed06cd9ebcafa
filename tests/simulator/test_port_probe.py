"""What a probe of a connected peer's port reports, on a real listener with scaled timeouts."""

import asyncio
from unittest import mock

import pytest

from gridquorum.validator.hosting import port_probe
from gridquorum.validator.peers import Peer
from tests.network.endpoints import DISTRICT, MEMBER_KEY, RecordingHandler, start_server
from tests.network.support import run_in_loop

PROBE_TIMEOUT_S = 0.1


async def probe_peer(card, monkeypatch, is_alive=True):
    """Return whether the port is reported as unreachable."""
    monkeypatch.setattr(port_probe, "PROBE_TIMEOUT_S", PROBE_TIMEOUT_S)
    peer = Peer(is_connected=True, heard_ms=0 if is_alive else -1000)
    node = mock.Mock(
        committee=mock.Mock(cards={3: card}, district=DISTRICT),
        peers=mock.Mock(by_index={3: peer}),
        clock=mock.Mock(get_monotonic_ms=lambda: 0),
    )
    await port_probe.PortProbe(node, MEMBER_KEY, mock.Mock())._probe_peer(3)
    return peer.is_port_unreachable


@pytest.mark.parametrize("step_s", [0, 3 * PROBE_TIMEOUT_S])
@run_in_loop
async def test_port_that_completes_the_handshake_is_not_unreachable(monkeypatch, step_s):
    listener, card = await start_server(RecordingHandler())
    loop = asyncio.get_running_loop()
    listener.handshakes = mock.Mock(add=lambda _address, _connection, step: loop.call_later(step_s, step))
    assert not await probe_peer(card, monkeypatch)


@pytest.mark.parametrize("is_alive", [False, True])
@pytest.mark.parametrize("is_open", [False, True])
@run_in_loop
async def test_closed_or_silent_port_is_unreachable_if_its_peer_runs(monkeypatch, is_open, is_alive):
    monkeypatch.setattr(port_probe, "HANDSHAKE_TIMEOUT_S", 2 * PROBE_TIMEOUT_S)
    listener, card = await start_server(RecordingHandler())
    listener.handshakes = mock.Mock()
    if not is_open:
        listener.close()
    assert await probe_peer(card, monkeypatch, is_alive) == is_alive
