"""A validator's connections from clients, and the limits on what each client may send."""

import time
from collections import Counter
from collections.abc import Callable
from typing import Final

from gridquorum import network
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.network import Connection
from gridquorum.network.listener import MAX_CONNECTIONS_PER_KEY, divide_descriptors
from gridquorum.protocol.client_messages import MAX_CLIENT_MESSAGE_SIZE, ServerMessage, Update
from gridquorum.protocol.encoding import PublicKey, encode
from gridquorum.validator.hosting.stepper import Stepper
from gridquorum.validator.hosting.throttle import ClientThrottle, compute_frame_cost_s, measure_cpu_s
from gridquorum.validator.node import Node

CLIENT_LIMITS: Final = network.ConnectionLimits(
    MAX_CLIENT_MESSAGE_SIZE,
    bytes_per_second=2 << 20,
    frames_per_second=4000,
    max_send_buffer_size=16 << 20,
    # Only the client can reconnect, so only it needs to notice a dead connection quickly.
    keepalive_s=60,
)
PROOF_HISTORY_BYTES: Final = 16_000
# A key that is paused for longer gets no new connection, whose first message would escape the pause.
MAX_ADMITTED_PAUSE_S: Final = 1.0
# File descriptors for the disk, the workers and the interpreter. The store fails without them.
RESERVED_DESCRIPTOR_COUNT: Final = 128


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
        self._connection_counts: Counter[PublicKey] = Counter()
        # Those that were opened while their key had another.
        self._extra_connections: dict[Connection, None] = {}
        self._stepper = stepper
        self._traffic = traffic
        self._receive = receive
        self._compressor = network.Compressor(PROOF_HISTORY_BYTES)
        self._throttle = ClientThrottle()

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

    def send_message(self, connection: Connection, message: ServerMessage) -> None:
        """Only a round's proof is compressed: a request's compressed size would tell about its site."""
        prefix_size = len(encode(message.proof)) if isinstance(message, Update) and message.request else 0
        connection.send(encode(message), self._compressor, prefix_size)

    def handle_connect(self, connection: Connection) -> None:
        key = connection.remote_key
        is_welcome = self._is_member(key) and self._throttle.get_pause_s(key) <= MAX_ADMITTED_PAUSE_S
        if self._node.recovery.is_ready and is_welcome and self._try_making_room(key):
            self.connections.add(connection)
            if self._connection_counts[key]:
                self._extra_connections[connection] = None
            self._connection_counts[key] += 1
            connection.traffic = self._traffic
        else:
            connection.close()

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        if self._stepper.is_running and connection in self.connections:
            self._stepper.queue_step()
            node, start_s, start_cpu_s = self._node, time.monotonic(), measure_cpu_s(self._node)
            self._receive(connection, frame)
            cpu_s = compute_frame_cost_s(frame, measure_cpu_s(node) - start_cpu_s)
            is_idle = node.dissemination.collection is None
            self._throttle.charge(connection, cpu_s, start_s, node.chain.height, is_idle)

    def handle_disconnect(self, connection: Connection) -> None:
        if connection in self.connections:
            self.connections.remove(connection)
            self._connection_counts[connection.remote_key] -= 1
            self._extra_connections.pop(connection, None)
        self._node.clients.disconnect(connection)

    def _try_making_room(self, key: PublicKey) -> bool:
        """At the limit, a key's first connection replaces another key's extra one."""
        if len(self.connections) < self._max_connection_count:
            return True
        if self._connection_counts[key] or not self._extra_connections:
            return False
        self.handle_disconnect(evicted := next(iter(self._extra_connections)))
        evicted.close()
        return True

    def _is_member(self, key: PublicKey) -> bool:
        return self._node.chain.tip.state.roster.is_member(key)
