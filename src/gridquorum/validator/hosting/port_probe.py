"""Dials the cards' addresses as a site would. Each pair of validators shares one connection, which the higher
index opens, so nothing else shows whether the last validators' ports lead to them.

Of two processes with one key, only the one at the card's address may vote.
"""

import asyncio
from collections.abc import Callable
from typing import Final

from gridquorum import network
from gridquorum.network import Connection, HandshakeError, HandshakeTimeoutError
from gridquorum.network.connection import HANDSHAKE_TIMEOUT_S, TlsConnection
from gridquorum.network.dialer import MAX_BACKOFF_S
from gridquorum.protocol.keys import SigningKey
from gridquorum.validator.hosting.health import HealthTracker
from gridquorum.validator.node import Node
from gridquorum.validator.peers import STATUS_INTERVAL_MS

PROBE_LIMITS: Final = network.ConnectionLimits(
    max_frame_size=1, bytes_per_second=1024, frames_per_second=1, max_send_buffer_size=1024
)
PROBE_TIMEOUT_S: Final = 3.0
PROBE_SPACING_S: Final = 1.0
SEAT_POLL_S: Final = 0.05
# Until a peer that runs sends frequent statuses, once this validator watches it.
WATCH_DELAY_S: Final = 3 * STATUS_INTERVAL_MS / 1000
# Every peer that runs dials again within this time.
GREETING_TIMEOUT_S: Final = 2.5 * MAX_BACKOFF_S
# An address that has answered is probed again after this long, or after its validator has restarted.
PROBE_INTERVAL_MS: Final = 60_000

ListConnections = Callable[[], list[TlsConnection]]


class PortProbe:
    """Is also the handler of both ends of a probe's connection, which carries nothing."""

    def __init__(self, node: Node, key: SigningKey, tracker: HealthTracker) -> None:
        self._node, self._key, self._tracker = node, key, tracker
        self._has_accepted_own_probe = self._is_own_address_confirmed = False
        # Until the first probe, this process may be a copy of one that runs.
        node.recovery.set_key_exclusive(False)
        # By validator: its instance at the latest successful probe, and the time of the next probe.
        self._successes: dict[int, tuple[int | None, float]] = {}
        self._remaining_greeting_s = 0.0

    def restart_greeting_timeout(self) -> None:
        self._remaining_greeting_s = GREETING_TIMEOUT_S

    def authorize(self, validator: int) -> tuple[network.ConnectionLimits, network.Handler]:
        self._has_accepted_own_probe |= validator == self._node.index
        return PROBE_LIMITS, self

    async def run(self, list_connections: ListConnections = list) -> None:
        """Run until cancelled. `list_connections` returns those on which a peer may yet greet."""
        node = self._node
        await self._wait_for_greetings(list_connections)
        while True:
            # A handshake would delay a round, and a validator without its seat is refused.
            if node.recovery.has_seat:
                if node.dissemination.collection is None:
                    peers = [peer for peer in node.peers.list_connected() if peer > node.index]
                    await asyncio.gather(self._probe_own_address(), *map(self._probe_peer, peers))
                elif not node.recovery.may_rejoin or self._tracker.count_duplicate_reports():
                    await self._probe_own_address()
            await asyncio.sleep(PROBE_SPACING_S if node.recovery.has_seat else SEAT_POLL_S)

    async def fetch_rules_version(self, validator: int) -> int | None:
        """Return None unless it differs from this process's. A new key displaces no connection."""
        committee, key = self._node.committee, SigningKey.generate()
        try:
            card = committee.cards[validator]
            await network.connect(card, key, committee.district, PROBE_LIMITS, self, PROBE_TIMEOUT_S)
        except (HandshakeError, OSError) as error:
            return error.rules_version if isinstance(error, HandshakeError) else None
        return None

    def handle_connect(self, connection: Connection) -> None:
        connection.close()

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        pass

    def handle_disconnect(self, connection: Connection) -> None:
        pass

    async def _wait_for_greetings(self, list_connections: ListConnections = list) -> None:
        """A quorum that starts from backups learns of its lost votes only from the other validators."""
        self.restart_greeting_timeout()
        # Anyone can keep a handshake going, so all extensions share one limit.
        remaining_extension_s = HANDSHAKE_TIMEOUT_S
        connections: list[TlsConnection] = []
        while not self._is_greeting_complete():
            # Polls are counted, since no peer can connect while a slow sync blocks the event loop.
            if self._remaining_greeting_s > 0:
                self._remaining_greeting_s -= SEAT_POLL_S
                connections = list_connections()
            elif remaining_extension_s > 0 and any(
                item.is_opening(GREETING_TIMEOUT_S) for item in connections
            ):
                # The first frame on a connection that began in time may be a greeting or a handover's proof.
                remaining_extension_s -= SEAT_POLL_S
            else:
                return
            await asyncio.sleep(SEAT_POLL_S)

    def _is_greeting_complete(self) -> bool:
        """Any peer may have a successor that has yet to connect, so a quorum must be voting already."""
        peers = self._node.peers.by_index.values()
        voting_count = sum(peer.status.is_voting for peer in peers if peer.status)
        return all(peer.status for peer in peers) and voting_count >= self._node.committee.quorum

    async def _probe_peer(self, index: int) -> None:
        peer = self._node.peers.by_index[index]
        instance = peer.status.instance if peer.status else None
        if self._is_due(index, instance):
            is_answered = await self._try_connect(index)
            if not is_answered:
                peer.is_being_probed = True
                await asyncio.sleep(WATCH_DELAY_S)
            peer.is_being_probed = False
            peer.is_port_unreachable = self._is_alive(index) and not is_answered
            if is_answered:
                self._record_success(index, instance)

    def _is_alive(self, validator: int) -> bool:
        """A peer that is paused fails the probe too, but is also silent."""
        peer, now_ms = self._node.peers.by_index.get(validator), self._node.clock.get_monotonic_ms()
        return peer is not None and now_ms - peer.heard_ms < 2 * STATUS_INTERVAL_MS

    async def _probe_own_address(self) -> None:
        """A failure proves nothing, since many routers do not pass a machine its own public address."""
        node, tracker, recovery = self._node, self._tracker, self._node.recovery
        if self._is_due(node.index, None) or tracker.count_duplicate_reports():
            self._has_accepted_own_probe = False
            # The other process may only be paused or restarting, so a failure changes nothing.
            if await self._try_connect(node.index):
                self._is_own_address_confirmed = self._has_accepted_own_probe
                tracker.is_displaced = not self._has_accepted_own_probe
            if not tracker.is_displaced:
                self._record_success(node.index, None)
        is_reported = tracker.count_duplicate_reports() > node.committee.max_faulty
        is_copy = tracker.is_displaced or (is_reported and not self._is_own_address_confirmed)
        if is_copy and not recovery.has_lost_votes:
            recovery.set_voting_floor(None)
        recovery.set_key_exclusive(not is_copy)

    def _is_due(self, validator: int, instance: int | None) -> bool:
        probed_instance, next_ms = self._successes.get(validator, (None, 0.0))
        return instance != probed_instance or self._node.clock.get_monotonic_ms() >= next_ms

    def _record_success(self, validator: int, instance: int | None) -> None:
        self._successes[validator] = (instance, self._node.clock.get_monotonic_ms() + PROBE_INTERVAL_MS)

    async def _try_connect(self, validator: int) -> bool:
        """The open port of a peer that runs is unreachable only if a site's handshake would time out too."""
        card, district = self._node.committee.cards[validator], self._node.committee.district
        for timeout_s in (PROBE_TIMEOUT_S, HANDSHAKE_TIMEOUT_S):
            try:
                await network.connect(card, self._key, district, PROBE_LIMITS, self, timeout_s)
            except (HandshakeError, OSError) as error:
                if not (isinstance(error, HandshakeTimeoutError) and self._is_alive(validator)):
                    break
            else:
                return True
        return False
