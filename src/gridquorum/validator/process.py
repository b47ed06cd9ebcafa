"""Runs a Node on an event loop, with TLS connections, timers and a maintenance thread."""

import asyncio
import logging
import os
import shutil
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final, cast

from gridquorum import network
from gridquorum.network import Clock, Connection
from gridquorum.protocol.client_messages import (
    MAX_CLIENT_MESSAGE_SIZE,
    ClientMessage,
    ServerMessage,
    StatusReport,
    StatusRequest,
)
from gridquorum.protocol.encoding import DIGEST_SIZE, PublicKey, encode, get_decoder
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.votes import Committee
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.store import Store
from gridquorum.validator.clients import Client
from gridquorum.validator.messages import (
    BatchRequest,
    HistoryRequest,
    HistoryResponse,
    PeerMessage,
    SyncRequest,
    SyncResponse,
)
from gridquorum.validator.node import Node, NodeStatus
from gridquorum.validator.peers import list_peers
from gridquorum.validator.reads import may_read_blocks
from gridquorum.validator.runtime import tune_runtime
from gridquorum.validator.throttle import ALL_PEERS_CPU_SHARE, CLIENT_CPU_SHARE, Throttle

PEER_BYTES_PER_SECOND: Final = 128 << 20
PEER_FRAMES_PER_SECOND: Final = 1000
# Holds the largest batch. A larger frame is read only from a peer that owes a response.
MAX_UNREQUESTED_FRAME_BYTES: Final = 2 << 20
# A peer's requests are ignored while this much is waiting to be sent to it.
MAX_BACKLOG_BYTES: Final = 2 << 20
# Between solves an auditor may take this many times a client's share, to read the whole ledger.
AUDITOR_SHARE_FACTOR: Final = 20
CLIENT_BYTES_PER_SECOND: Final = 2 << 20
CLIENT_FRAMES_PER_SECOND: Final = 4000
CLIENT_SEND_BUFFER_BYTES: Final = 16 << 20
MAINTENANCE_POLL_SECONDS: Final = 0.25

logger = logging.getLogger(__name__)
_decode_peer_message: Final = get_decoder(PeerMessage)
_decode_client_message: Final = get_decoder(ClientMessage)


@dataclass
class Statistics:
    round_count: int
    # Summed over those rounds.
    stage_totals_ms: dict[str, float]
    sent_bytes: int
    received_bytes: int


@dataclass
class _Callbacks:
    handle_connect: Callable[[Connection], None]
    handle_frame: Callable[[Connection, bytes], None]
    handle_disconnect: Callable[[Connection], None]


def initialize_data_directory(genesis: Genesis, data_directory: Path) -> None:
    """Prepare a validator's first boot. Running on an empty directory means that the disk was lost."""
    disk = FileDisk(data_directory)
    Store.create(disk, genesis.fingerprint)
    disk.close()


class ValidatorProcess:
    def __init__(
        self,
        genesis: Genesis,
        index: int,
        signing_key: SigningKey,
        tls_key: SigningKey,
        data_directory: Path,
        clock: Clock,
        listen_host: str,
        committee: Committee | None = None,
    ) -> None:
        """`committee` has this validator's card, and is needed unless the genesis has it."""
        self._data_directory = data_directory
        self._disk = FileDisk(data_directory)
        store = Store.open(self._disk, genesis.fingerprint)
        self.node = self.create_node(genesis, index, signing_key, store, clock)
        self._roster = self.node.chain.tip.state.roster
        # The latest known: a successor connects to its own committee while it catches up with earlier ones.
        self._committee = committee or Committee.from_genesis(genesis)
        self._port = self._committee.cards[index].port
        self._dialers: dict[int, network.Dialer] = {}
        self._signing_key = signing_key
        self._tls_key = tls_key
        self._clock = clock
        self._listen_host = listen_host
        self._peer_connections: dict[int, Connection] = {}
        self._client_connections: set[Connection] = set()
        self._owed_response_counts: Counter[int] = Counter()
        peer_share = ALL_PEERS_CPU_SHARE / self.node.committee.size
        self._peer_throttles = [Throttle(peer_share) for _ in self.node.committee.cards]
        self._client_throttles = defaultdict[PublicKey, Throttle](lambda: Throttle(CLIENT_CPU_SHARE))
        self._sent_bytes = self._received_bytes = 0
        self._is_step_queued = False
        self._wake_ms = float("inf")
        self._wake_handle: asyncio.TimerHandle | None = None
        self._failure: asyncio.Future[None] | None = None
        frame_bytes = self.node.limits.max_peer_frame_bytes
        self._peer_limits = network.Limits(
            MAX_UNREQUESTED_FRAME_BYTES, PEER_BYTES_PER_SECOND, PEER_FRAMES_PER_SECOND, frame_bytes
        )

    def create_node(self, genesis: Genesis, index: int, key: SigningKey, store: Store, clock: Clock) -> Node:
        return Node(genesis, index, key, store, clock, self, self._send_to_client, os.urandom(DIGEST_SIZE))

    async def run(self) -> None:
        """Run until cancelled. Any error, such as a failed sync, ends the run before another vote."""
        loop = asyncio.get_running_loop()
        self._failure = loop.create_future()
        loop.set_exception_handler(self._handle_exception)
        district = self.node.committee.district
        listener = await network.listen(
            self._listen_host, self._port, self._tls_key, district, self._authorize
        )
        self._connect_committee()
        tune_runtime()
        self._queue_step()
        try:
            while not (await asyncio.wait([self._failure], timeout=MAINTENANCE_POLL_SECONDS))[0]:
                await self._maintain_store()
            self._failure.result()
        finally:
            self._failure.cancel()
            listener.close()
            for dialer in self._dialers.values():
                dialer.close()
            self._disk.close()

    def get_status(self) -> NodeStatus:
        return self.node.get_status()

    def get_statistics(self) -> Statistics:
        stage_times = self.node.stage_times
        totals_ms = {str(stage): total_ms for stage, total_ms in stage_times.totals_ms.items()}
        return Statistics(stage_times.round_count, totals_ms, self._sent_bytes, self._received_bytes)

    def notify_clock_change(self) -> None:
        self._queue_step()

    # The node's transport.

    def send(self, peer: int, message: PeerMessage) -> None:
        if isinstance(message, SyncRequest | HistoryRequest):
            self._set_owed_count(peer, self._owed_response_counts[peer] + 1)
        self.send_to_peer(peer, encode(message))

    def broadcast(self, message: PeerMessage) -> None:
        frame = encode(message)
        for peer in list_peers(self.node.index, self.node.committee.size):
            self.send_to_peer(peer, frame)

    def send_to_peer(self, peer: int, frame: bytes) -> None:
        if connection := self._peer_connections.get(peer):
            self._sent_bytes += len(frame)
            connection.send(frame)

    def send_to_client(self, connection: Connection, message: ServerMessage) -> None:
        frame = encode(message)
        self._sent_bytes += len(frame)
        connection.send(frame)

    def receive_from_peer(self, peer: int, frame: bytes) -> None:
        message = _decode_peer_message(frame)
        if isinstance(message, SyncResponse | HistoryResponse):
            self._set_owed_count(peer, max(self._owed_response_counts[peer] - 1, 0))
        is_request = isinstance(message, SyncRequest | HistoryRequest | BatchRequest)
        # A peer that asks without reading would fill a send buffer that is sized for a snapshot.
        if is_request and self._peer_connections[peer].get_unsent_size() > MAX_BACKLOG_BYTES:
            return
        try:
            self.node.receive_from_peer(peer, message)
        except VerificationError as error:
            logger.warning("validator %d sent invalid data: %s", peer, error)

    def receive_from_client(self, connection: Connection, frame: bytes) -> None:
        message = _decode_client_message(frame)
        if isinstance(message, StatusRequest):
            self.send_to_client(connection, self._create_status_report(message.request_id))
        else:
            self.node.receive_from_client(connection, message)

    def _create_status_report(self, request_id: int) -> StatusReport:
        status, disk_usage = self.get_status(), shutil.disk_usage(self._data_directory)
        return StatusReport(
            request_id,
            status.height,
            status.view,
            status.leader,
            status.is_voting,
            status.connected_peer_count,
            **vars(self.get_statistics()),
            disk_used_bytes=disk_usage.used,
            disk_free_bytes=disk_usage.free,
        )

    def _send_to_client(self, client: Client, message: ServerMessage) -> None:
        self.send_to_client(cast(Connection, client), message)

    # Connections.

    def _set_owed_count(self, peer: int, count: int) -> None:
        self._owed_response_counts[peer] = count
        if connection := self._peer_connections.get(peer):
            max_bytes = self.node.get_max_response_bytes()
            connection.max_frame_size = max_bytes if count else MAX_UNREQUESTED_FRAME_BYTES

    def _authorize(self, key: PublicKey) -> tuple[network.Limits, network.Handler] | None:
        node = self.node
        for peer, card in enumerate(self._committee.cards):
            if card.signing_key == key:
                return (self._peer_limits, self._create_peer_handler(peer)) if peer > node.index else None
        if not (node.recovery.has_seat and node.chain.tip.state.roster.is_member(key)):
            return None
        limits = network.Limits(
            MAX_CLIENT_MESSAGE_SIZE,
            CLIENT_BYTES_PER_SECOND,
            CLIENT_FRAMES_PER_SECOND,
            CLIENT_SEND_BUFFER_BYTES,
        )
        return limits, _Callbacks(self._connect_client, self._handle_client_frame, self._disconnect_client)

    def _connect_committee(self) -> None:
        """Disconnect replaced validators. Each pair shares one connection, which the higher index opens."""
        previous, node = self._committee, self.node
        committee = self._committee = max(previous, node.committee, key=lambda item: item.epoch)
        for peer, card in enumerate(committee.cards):
            if card != previous.cards[peer]:
                if dialer := self._dialers.pop(peer, None):
                    dialer.close()
                if connection := self._peer_connections.pop(peer, None):
                    connection.close()
                    node.disconnect_peer(peer)
            if peer < node.index and peer not in self._dialers:
                handler = self._create_peer_handler(peer)
                self._dialers[peer] = network.Dialer(
                    card, self._signing_key, committee.district, self._peer_limits, handler
                )

    def _create_peer_handler(self, peer: int) -> network.Handler:
        def connect(connection: Connection) -> None:
            if previous := self._peer_connections.get(peer):
                previous.close()
            self._peer_connections[peer] = connection
            self._set_owed_count(peer, 0)
            if self._is_running:
                self.node.connect_peer(peer)
                self._queue_step()

        def handle_frame(connection: Connection, frame: bytes) -> None:
            if self._is_running:
                self._received_bytes += len(frame)
                self._queue_step()
                self._handle_peer_frame(peer, connection, frame)

        def disconnect(connection: Connection) -> None:
            if self._peer_connections.get(peer) is connection:
                del self._peer_connections[peer]
                self.node.disconnect_peer(peer)
                self._queue_step()

        return _Callbacks(connect, handle_frame, disconnect)

    def _handle_peer_frame(self, peer: int, connection: Connection, frame: bytes) -> None:
        node, is_owing = self.node, self._owed_response_counts[peer]
        position, start_cpu_s = is_owing and (node.chain.height, node.store.get_gap()), time.thread_time()
        try:
            self.receive_from_peer(peer, frame)
        finally:
            # Executing the blocks that this validator asked for is not the peer's cost.
            if not is_owing or position == (node.chain.height, node.store.get_gap()):
                self._peer_throttles[peer].charge(connection, frame, start_cpu_s)

    def _connect_client(self, connection: Connection) -> None:
        if self.node.recovery.is_ready and self.node.chain.tip.state.roster.is_member(connection.remote_key):
            self._client_connections.add(connection)
        else:
            connection.close()

    def _handle_client_frame(self, connection: Connection, frame: bytes) -> None:
        if self._is_running and connection in self._client_connections:
            self._received_bytes += len(frame)
            self._queue_step()
            key, start_cpu_s = connection.remote_key, time.thread_time()
            self.receive_from_client(connection, frame)
            is_auditing = self.node.dissemination.collection is None and may_read_blocks(
                key, self._roster.members
            )
            weight = 1 / AUDITOR_SHARE_FACTOR if is_auditing else 1
            self._client_throttles[key].charge(connection, frame, start_cpu_s, weight)

    def _close_revoked_connections(self) -> None:
        self._roster = self.node.chain.tip.state.roster
        for connection in list(self._client_connections):
            if not self._roster.is_member(connection.remote_key):
                self._disconnect_client(connection)
                connection.close()

    def _disconnect_client(self, connection: Connection) -> None:
        self._client_connections.discard(connection)
        self.node.clients.disconnect(connection)

    # Scheduling.

    @property
    def _is_running(self) -> bool:
        return self._failure is not None and not self._failure.done()

    def _queue_step(self) -> None:
        """Step once after all sockets that are ready have been read."""
        if self._is_running and not self._is_step_queued:
            self._is_step_queued = True
            asyncio.get_running_loop().call_soon(self._step)

    def _step(self) -> None:
        self._is_step_queued = False
        if not self._is_running:
            return
        if not self.node.recovery.is_ready:
            for connection in list(self._client_connections):
                connection.close()
        wake_ms = self.node.step()
        if self._roster is not self.node.chain.tip.state.roster:
            self._close_revoked_connections()
            self._connect_committee()
        delay_ms = wake_ms - self._clock.get_monotonic_ms()
        if delay_ms <= 0:
            self._queue_step()
        elif wake_ms < self._wake_ms:
            if self._wake_handle:
                self._wake_handle.cancel()
            self._wake_ms = wake_ms
            self._wake_handle = asyncio.get_running_loop().call_later(max(delay_ms, 1) / 1000, self._wake)

    def _wake(self) -> None:
        self._wake_ms = float("inf")
        self._queue_step()

    async def _maintain_store(self) -> None:
        # Between solves only: compression would compete with a round for the disk and the interpreter.
        store = self.node.store
        if self.node.dissemination.collection is None and (job := store.take_maintenance_job()):
            await asyncio.to_thread(job.run)
            store.finish_maintenance_job(job)

    def _handle_exception(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if self._failure is not None and not self._failure.done() and "exception" in context:
            self._failure.set_exception(context["exception"])
        else:
            loop.default_exception_handler(context)
