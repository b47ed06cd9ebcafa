"""A validator's connections from clients, and the limits on what each client may send."""

from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from typing import Final

from gridquorum import network
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.network import Connection
from gridquorum.network.buffer_limit import BufferLimit
from gridquorum.network.listener import MAX_CONNECTIONS_PER_KEY, divide_descriptors
from gridquorum.protocol.client_messages import (
    MAX_CLIENT_MESSAGE_SIZE,
    BranchCheck,
    EarlyRequest,
    RowRequest,
    ServerMessage,
    StatusRequest,
    Submit,
    Subscribe,
    Update,
)
from gridquorum.protocol.encoding import PublicKey, encode
from gridquorum.validator.hosting.stepper import Stepper
from gridquorum.validator.hosting.throttle import ClientThrottle, compute_frame_cost_s, measure_cpu_s
from gridquorum.validator.hosting.waiting_clients import WaitingClients
from gridquorum.validator.node import Node

CLIENT_LIMITS: Final = network.ConnectionLimits(
    MAX_CLIENT_MESSAGE_SIZE,
    bytes_per_second=2 << 20,
    frames_per_second=4000,
    max_send_buffer_size=16 << 20,
    # Only the client can reconnect, so only it needs to notice a dead connection quickly.
    keepalive_s=60,
    probe_idle_s=300,
    is_client=True,
)
PROOF_HISTORY_BYTES: Final = 16_000
# In the buffers of all client connections together, beside room for two answers with a full block.
MAX_BUFFERED_BYTES: Final = 48 << 20
# A connection with this many waiting updates gets no more until it has been sent them.
MAX_QUEUED_UPDATE_COUNT: Final = 16
# Enough to hide a round trip.
MAX_CONCURRENT_READ_COUNT: Final = 8
# File descriptors for the disk, the workers and the interpreter. The store fails without them.
RESERVED_DESCRIPTOR_COUNT: Final = 128

# How the messages of bounded cost begin: a short MessagePack array, and their tag. Any other may be a read.
_CHEAP_FRAME_STARTS: Final = frozenset(
    encode((message_type.__struct_config__.tag, *[None] * field_count))[:2]
    for message_type in (Submit, Subscribe, RowRequest, StatusRequest, BranchCheck)
    for field_count in range(len(message_type.__struct_fields__) + 1)
)


def count_concurrent_block_reads(max_block_bytes: int) -> int:
    """A validator closes a connection whose unread answers exceed its send buffer."""
    return min(max(CLIENT_LIMITS.max_send_buffer_size // max_block_bytes, 1), MAX_CONCURRENT_READ_COUNT)


class ClientLinks:
    def __init__(
        self,
        node: Node,
        stepper: Stepper,
        traffic: network.Traffic,
        receive: Callable[[Connection, bytes], None],
    ) -> None:
        self.connections: set[Connection] = set()
        self._node = node
        reserved_count = RESERVED_DESCRIPTOR_COUNT + MAX_CONNECTIONS_PER_KEY * len(node.genesis.validators)
        self._max_connection_count = divide_descriptors()[1] - reserved_count
        self.waiting = WaitingClients(node, self._max_connection_count)
        self._connection_counts: Counter[PublicKey] = Counter()
        # Those that were opened while their key had another.
        self._extra_connections: dict[Connection, None] = {}
        self._stepper = stepper
        self._traffic = traffic
        self._receive = receive
        self._compressor = network.Compressor(PROOF_HISTORY_BYTES)
        self._throttle = ClientThrottle(node)
        self._buffer_limit = BufferLimit()
        # The connection whose deferred frame has its turn.
        self._admitted_connection: Connection | None = None
        # Those of bidding keys whose deferred frame the next block's allowance may cover.
        self._waiting_bidders: dict[Connection, None] = {}
        self._allowance_height = 0
        self._queued_updates: dict[Connection, deque[Update | EarlyRequest]] = {}

    def authorize(self, key: PublicKey) -> tuple[network.ConnectionLimits, network.Handler] | None:
        return (CLIENT_LIMITS, self) if self._node.recovery.has_seat and self._is_member(key) else None

    def list_problems(self) -> list[Problem]:
        if len(self.connections) < self._max_connection_count:
            return []
        cause = f"its limit on open files allows only {self._max_connection_count:,} client connections"
        return [Problem(ProblemCode.CONNECTION_LIMIT, cause)]

    def close_connections(self) -> None:
        for connection in list(self.connections):
            connection.close()

    def close_revoked_connections(self) -> None:
        for connection in list(self.connections):
            if not self._is_member(connection.remote_key):
                self.handle_disconnect(connection)
                connection.close()

    def release_bidders(self) -> None:
        """Call after each step, so that no other key's excess delays a site's bid by more than a block."""
        if self._allowance_height == self._node.chain.height:
            return
        self._allowance_height = self._node.chain.height
        for connection in list(self._waiting_bidders):
            if self._throttle.has_allowance(connection.remote_key):
                self._discard_deferred_frame(connection)
                connection.redeliver_frame()

    def send_message(self, connection: Connection, message: ServerMessage) -> None:
        if connection not in self.connections:
            return
        key = connection.remote_key
        if (
            not isinstance(message, Update | EarlyRequest)
            or (isinstance(message, Update) and (message.receipts or message.handovers))
            or (self._node.clients.has_site_subscription(connection) and self._throttle.try_spend_update(key))
        ):
            self._write_message(connection, message)
            return
        updates = self._queued_updates.setdefault(connection, deque())
        updates.append(message)
        if len(updates) == 1:
            self._queue_update(connection)
        elif len(updates) == MAX_QUEUED_UPDATE_COUNT:
            self._node.clients.suspend_updates(connection)

    def handle_connect(self, connection: Connection) -> None:
        key = connection.remote_key
        if not self._node.may_admit(key):
            self.waiting.postpone(connection)
        elif self._is_member(key) and self._try_making_room(key):
            self.connections.add(connection)
            if self._connection_counts[key]:
                self._extra_connections[connection] = None
            self._connection_counts[key] += 1
            connection.traffic = self._traffic
        else:
            connection.close()

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        if not (self._stepper.is_running and connection in self.connections):
            return
        key, throttle, is_cheap = connection.remote_key, self._throttle, frame[:2] in _CHEAP_FRAME_STARTS
        self._track_buffers(connection)
        if connection is self._admitted_connection:
            self._admitted_connection = None
            self._stepper.queue_step()
            self._receive(connection, frame)
        elif is_cheap and throttle.has_allowance(key):
            self._stepper.queue_step()
            start_cpu_s = measure_cpu_s(self._node)
            try:
                self._receive(connection, frame)
            finally:
                cost_s = compute_frame_cost_s(frame, measure_cpu_s(self._node) - start_cpu_s)
                throttle.charge_allowance(key, cost_s)
        else:
            connection.defer_frame(frame)
            queue = throttle.excess if is_cheap else throttle.reads
            queue.add(key, connection, partial(self._admit_frame, connection))
            if is_cheap and throttle.is_bidding_key(key):
                self._waiting_bidders[connection] = None

    def handle_disconnect(self, connection: Connection) -> None:
        if connection in self.connections:
            self.connections.remove(connection)
            self._connection_counts[connection.remote_key] -= 1
            self._extra_connections.pop(connection, None)
            self._discard_deferred_frame(connection)
            self._buffer_limit.remove(connection)
            self._queued_updates.pop(connection, None)
            self._throttle.excess.discard(connection.remote_key, (connection, Update))
        self.waiting.discard(connection)
        self._node.clients.disconnect(connection)

    def _admit_frame(self, connection: Connection) -> None:
        self._waiting_bidders.pop(connection, None)
        self._admitted_connection = connection
        connection.redeliver_frame()
        self._admitted_connection = None

    def _discard_deferred_frame(self, connection: Connection) -> None:
        self._waiting_bidders.pop(connection, None)
        for queue in (self._throttle.reads, self._throttle.excess):
            queue.discard(connection.remote_key, connection)

    def _queue_update(self, connection: Connection) -> None:
        send = partial(self._send_queued_update, connection)
        self._throttle.excess.add(connection.remote_key, (connection, Update), send)

    def _send_queued_update(self, connection: Connection) -> None:
        updates = self._queued_updates[connection]
        self._write_message(connection, updates.popleft())
        if updates:
            self._queue_update(connection)
        elif self._node.clients.resume_updates(connection):
            self._stepper.queue_step()

    def _write_message(self, connection: Connection, message: ServerMessage) -> None:
        """Only a round's proof is compressed: a request's compressed size would tell about its site."""
        prefix_size = 0
        if isinstance(message, EarlyRequest):
            prefix_size = len(encode(message.header))
        elif isinstance(message, Update) and message.request:
            prefix_size = len(encode(message.proof))
        connection.send(encode(message), self._compressor, prefix_size)
        self._track_buffers(connection)

    def _track_buffers(self, connection: Connection) -> None:
        self._buffer_limit.track(connection, MAX_BUFFERED_BYTES + 2 * self._node.limits.max_block_bytes)

    def _try_making_room(self, key: PublicKey) -> bool:
        """At the limit, a key's first connection replaces another key's extra one."""
        if len(self.connections) + len(self.waiting) < self._max_connection_count:
            return True
        if self._connection_counts[key] or not self._extra_connections:
            return False
        self.handle_disconnect(evicted := next(iter(self._extra_connections)))
        evicted.close()
        return True

    def _is_member(self, key: PublicKey) -> bool:
        return self._node.chain.tip.state.is_client(key)
