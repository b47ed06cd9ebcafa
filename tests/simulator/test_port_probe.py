"""What a probe of a connected peer's port reports."""

import asyncio
from unittest import mock

import pytest

from gridquorum import network
from gridquorum.validator.hosting.health import HealthTracker
from gridquorum.validator.hosting.port_probe import PROBE_TIMEOUT_S, PortProbe
from tests.known_bugs import mark_known_bug
from tests.simulator.scripting import run_to_height

SLOW_HANDSHAKE_BUG = mark_known_bug("journal/bug-starved-validator-reports-port.md")


@pytest.mark.parametrize("handshake_s", [0, pytest.param(PROBE_TIMEOUT_S + 0.5, marks=SLOW_HANDSHAKE_BUG)])
def test_port_that_completes_the_handshake_is_not_unreachable(create_cluster, handshake_s):
    async def complete_handshake(*_):
        await asyncio.sleep(handshake_s)

    cluster = create_cluster()
    run_to_height(cluster, 5)
    node = cluster.hosts[0].node
    probe = PortProbe(node, mock.Mock(), HealthTracker(node))
    with mock.patch.object(network, "connect", complete_handshake):
        asyncio.run(probe._probe_peer(3))
    assert not node.peers.by_index[3].is_port_unreachable
