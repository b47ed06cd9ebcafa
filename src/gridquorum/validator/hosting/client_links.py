"""A validator's connections from clients, and the limits on what each client may send."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Final

from gridquorum import network
from gridquorum.common.token_bucket import TokenBucket
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.network import Connection
from gridquorum.network.listener import MAX_CONNECTIONS_PER_KEY, divide_descriptors
from gridquorum.protocol.access import may_read_blocks
from gridquorum.protocol.client_messages import MAX_CLIENT_MESSAGE_SIZE, ServerMessage, Update
from gridquorum.protocol.encoding import PublicKey, encode
from gridquorum.validator.hosting.stepper import Stepper
from gridquorum.validator.hosting.throttle import CLIENT_CPU_SHARE, CPU_BURST_S, Throttle, measure_cpu_s
from gridquorum.validator.node import Node

CLIENT_LIMITS: Final = network.ConnectionLimits(
    MAX_CLIENT_MESSAGE_SIZE, bytes_per_second=2 << 20, frames_per_second=4000, max_send_buffer_size=16 << 20
)
PROOF_HISTORY_BYTES: Final = 16_000
# Between solves a client may take this many times its share, to read the ledger or a month's statement.
IDLE_SHARE_FACTOR: Final = 20
# For all clients but the auditors together, that is limited to this share of a core.
IDLE_CPU_SHARE: Final = 0.5
# After this much of such work, reading pauses for one iteration of the event loop, so that the node can step.
IDLE_SLICE_S: Final = 0.01
YIELD_PAUSE_S: Final = 0.001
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
        self._throttles = defaultdict[PublicKey, Throttle](lambda: Throttle(CLIENT_CPU_SHARE))
        self._idle_budget = TokenBucket(IDLE_CPU_SHARE, CPU_BURST_S)
        self._idle_slice_s = 0.0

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
        if self._node.recovery.is_ready and self._is_member(key) and self._try_making_room(key):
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
            key, start_s, start_cpu_s = connection.remote_key, time.monotonic(), measure_cpu_s(self._node)
            self._receive(connection, frame)
            is_idle = self._node.dissemination.collection is None
            weight = 1 / IDLE_SHARE_FACTOR if is_idle and self._try_discount(connection, start_s) else 1
            self._throttles[key].charge(connection, frame, measure_cpu_s(self._node) - start_cpu_s, weight)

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

    def _try_discount(self, connection: Connection, start_s: float) -> bool:
        """By wall time: a process that gets under IDLE_CPU_SHARE of a core could never use up CPU time."""
        now_s = time.monotonic()
        self._idle_slice_s += now_s - start_s
        if self._idle_slice_s >= IDLE_SLICE_S:
            self._idle_slice_s = 0.0
            connection.pause_reading(YIELD_PAUSE_S)
        is_exempt = may_read_blocks(connection.remote_key, self._node.roster.members)
        return is_exempt or self._idle_budget.try_spend(now_s - start_s, now_s)

    def _is_member(self, key: PublicKey) -> bool:
        return self._node.chain.tip.state.roster.is_member(key)
