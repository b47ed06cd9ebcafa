"""Accepts connections and authenticates their dialers."""

import asyncio
import os
import resource
import time
from collections.abc import Callable
from typing import Final

from gridquorum.network.connection import ReceiveBudget, TlsConnection
from gridquorum.network.handshake import Verdict, encode_challenge, verify_response
from gridquorum.network.interfaces import Connection, ConnectionLimits, Handler
from gridquorum.network.tls import create_server_context
from gridquorum.network.work_queue import WorkQueue
from gridquorum.protocol.encoding import DIGEST_SIZE, Digest, PublicKey, encode
from gridquorum.protocol.keys import SigningKey

MAX_UNAUTHENTICATED_COUNT: Final = 2048
MAX_CONNECTIONS_PER_KEY: Final = 8
ACCEPT_BACKLOG: Final = 4096
# Of the event loop's time. A handshake costs the listener about 1 ms before it knows the dialer's key.
HANDSHAKE_SHARE: Final = 0.5
HANDSHAKE_BURST_S: Final = 0.05

Authorize = Callable[[PublicKey], tuple[ConnectionLimits, Handler] | None]


def divide_descriptors() -> tuple[int, int]:
    """Return how many file descriptors strangers may use, and how many that leaves for everything else."""
    descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    unauthenticated_count = min(MAX_UNAUTHENTICATED_COUNT, descriptor_count // 4)
    return unauthenticated_count, descriptor_count - unauthenticated_count


def describe_unknown_key(key: PublicKey) -> str:
    return f"key {key.hex()} is not a member's, or this validator has no seat"


class Listener:
    """At a limit it evicts an old connection and never refuses a new one.

    Refusing would let a stranger, or a member's own dead connections, lock that member out.
    """

    _server: asyncio.Server

    def __init__(self, tls_key: SigningKey, district: Digest, authorize: Authorize) -> None:
        self.context = create_server_context(tls_key)
        self.public_key = tls_key.public_key
        self.district = district
        self._authorize = authorize
        self._is_closed = False
        # Both map to connections in the order of their arrival.
        self._unauthenticated: dict[str, list[TlsConnection]] = {}
        self._authenticated: dict[PublicKey, list[TlsConnection]] = {}
        self._unauthenticated_count = 0
        self._max_unauthenticated_count = divide_descriptors()[0]
        # One per key, kept across connections, so that reconnecting gains no tokens.
        self._budgets: dict[PublicKey, ReceiveBudget] = {}
        # By the dialer's address.
        self.handshakes = WorkQueue(self.get_handshake_share, HANDSHAKE_BURST_S, time.thread_time)

    @property
    def port(self) -> int:
        return int(self._server.sockets[0].getsockname()[1])

    def get_handshake_share(self) -> float:
        return HANDSHAKE_SHARE

    async def start(self, host: str, port: int) -> None:
        self._server = await asyncio.get_running_loop().create_server(
            self.create_connection, host, port, backlog=ACCEPT_BACKLOG, reuse_address=True
        )

    def create_connection(self) -> "AcceptedConnection":
        return AcceptedConnection(self)

    def close(self) -> None:
        """Stop accepting, and close every accepted connection."""
        self._is_closed = True
        self._server.close()
        for connection in self.list_connections():
            connection.close()

    def list_connections(self) -> list[TlsConnection]:
        groups = (*self._unauthenticated.values(), *self._authenticated.values())
        return [connection for connections in groups for connection in connections]

    def register(self, connection: "AcceptedConnection") -> None:
        if self._unauthenticated_count >= self._max_unauthenticated_count:
            # A flood from one address evicts only that address's connections.
            address = max(self._unauthenticated, key=lambda address: len(self._unauthenticated[address]))
            oldest = self._unauthenticated[address][0]
            self._remove_unauthenticated(address, oldest)
            oldest.close("too many unauthenticated connections")
        self._unauthenticated.setdefault(connection.address, []).append(connection)
        self._unauthenticated_count += 1
        if self._is_closed:
            connection.close()

    def unregister(self, connection: "AcceptedConnection") -> None:
        self._remove_unauthenticated(connection.address, connection)
        if connection in (connections := self._authenticated.get(connection.remote_key, [])):
            connections.remove(connection)

    def admit(self, connection: "AcceptedConnection", key: PublicKey) -> None:
        """Answer a dialer that has proved `key`."""
        if grant := self._authorize(key):
            self.attach(connection, key, *grant)
        else:
            connection.refuse(describe_unknown_key(key))

    def attach(
        self, connection: "AcceptedConnection", key: PublicKey, limits: ConnectionLimits, handler: Handler
    ) -> None:
        self._remove_unauthenticated(connection.address, connection)
        connections = self._authenticated.setdefault(key, [])
        connections.append(connection)
        if len(connections) > MAX_CONNECTIONS_PER_KEY:
            connections.pop(0).close("too many connections with one key")
        if key not in self._budgets or self._budgets[key].limits != limits:
            self._budgets[key] = ReceiveBudget(limits)
        connection.send(encode(Verdict(None)))
        connection.attach(key, self._budgets[key], handler)

    def _remove_unauthenticated(self, address: str, connection: TlsConnection) -> None:
        if connection in (connections := self._unauthenticated.get(address, [])):
            connections.remove(connection)
            self._unauthenticated_count -= 1
            if not connections:
                del self._unauthenticated[address]


class AcceptedConnection(TlsConnection):
    """A connection that is its own handshake handler."""

    def __init__(self, listener: Listener) -> None:
        super().__init__(listener.context, is_server=True, handshake=self)
        self.address = ""
        self._listener = listener
        self._nonce = os.urandom(DIGEST_SIZE)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        # A connection that was reset in the accept queue has no peer name.
        if peer_name := transport.get_extra_info("peername"):
            self.address = peer_name[0]
        self._listener.register(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._listener.handshakes.discard(self.address, self)
        self._listener.unregister(self)
        super().connection_lost(exc)

    def refuse(self, cause: str) -> None:
        self.send(encode(Verdict(cause)))
        self.close(cause)

    def get_descriptor(self) -> int:
        """Return -1 once it is closed."""
        return -1 if self._is_closed else int(self._transport.get_extra_info("socket").fileno())

    def handle_connect(self, connection: Connection) -> None:
        self.send(encode_challenge(self._listener.district, self._nonce))

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        listener = self._listener
        if key := verify_response(frame, listener.district, self._nonce, listener.public_key):
            listener.admit(self, key)
        else:
            self.refuse("the signature is invalid")

    def handle_disconnect(self, connection: Connection) -> None:
        pass

    def _process_handshake_input(self) -> None:
        if self._ciphertext:
            self._listener.handshakes.add(self.address, self, self._process_input)


async def listen(
    host: str, port: int, tls_key: SigningKey, district: Digest, authorize: Authorize
) -> Listener:
    """`authorize` gets a key that the dialer has proved, and returns None to refuse it."""
    listener = Listener(tls_key, district, authorize)
    await listener.start(host, port)
    return listener
