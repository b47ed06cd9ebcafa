"""Accepts an HTTP server's connections, and bounds what those without its token can make it hold."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable
from typing import Final, NamedTuple

MAX_ANONYMOUS_COUNT: Final = 128
MAX_AUTHENTICATED_COUNT: Final = 256
# A connection has this long to show the token, and in a flood at least the second time.
ANONYMOUS_TIMEOUT_S: Final = 10.0
MIN_ANONYMOUS_LIFETIME_S: Final = 0.25
ACCEPT_RETRY_DELAY_S: Final = 0.01


class _Connection(NamedTuple):
    socket: socket.socket
    timer: asyncio.TimerHandle


class HttpConnections:
    """A new connection evicts the oldest anonymous one, so a flood cannot lock out a client with the token.

    It accepts the sockets itself, since the event loop's server hides those in a TLS handshake.
    """

    def __init__(
        self,
        create_protocol: Callable[[], asyncio.Protocol],
        get_context: Callable[[], ssl.SSLContext] | None,
    ) -> None:
        self._create_protocol, self._get_context = create_protocol, get_context
        self._loop = asyncio.get_running_loop()
        # In order of their arrival, and of their latest request.
        self._anonymous: dict[asyncio.Protocol, _Connection] = {}
        self._authenticated: dict[asyncio.Protocol, _Connection] = {}
        self._handshakes: set[asyncio.Task[None]] = set()

    async def accept_forever(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        while True:
            while not self._make_room():
                await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
            try:
                connection, _ = listener.accept()
            except BlockingIOError:
                await self._wait_for_connection(listener)
                continue
            except OSError:  # The client has gone, or the process is out of descriptors.
                await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
                continue
            connection.setblocking(False)
            protocol, timer = (
                self._create_protocol(),
                self._loop.call_later(ANONYMOUS_TIMEOUT_S, _end, connection),
            )
            self._anonymous[protocol] = _Connection(connection, timer)
            self._handshakes.add(task := asyncio.create_task(self._connect(protocol, connection)))
            task.add_done_callback(self._handshakes.discard)

    def record_token(self, protocol: asyncio.Protocol) -> None:
        if connection := self._anonymous.pop(protocol, None) or self._authenticated.pop(protocol, None):
            connection.timer.cancel()
            self._authenticated[protocol] = connection
            if len(self._authenticated) > MAX_AUTHENTICATED_COUNT:
                _end(self._authenticated.pop(next(iter(self._authenticated))).socket)

    def close(self) -> None:
        for task in self._handshakes:
            task.cancel()
        for connection in self._anonymous.values():
            connection.timer.cancel()
            _end(connection.socket)

    async def _wait_for_connection(self, listener: socket.socket) -> None:
        """The loop's `sock_accept` accepts even after a cancellation, and then leaks the connection."""
        is_readable = asyncio.Event()
        self._loop.add_reader(listener, is_readable.set)
        try:
            await is_readable.wait()
        finally:
            self._loop.remove_reader(listener)

    def _make_room(self) -> bool:
        for connections in (self._anonymous, self._authenticated):
            for protocol in [key for key, item in connections.items() if item.socket.fileno() < 0]:
                connections.pop(protocol).timer.cancel()
        if len(self._anonymous) < MAX_ANONYMOUS_COUNT:
            return True
        protocol, oldest = next(iter(self._anonymous.items()))
        if oldest.timer.when() - self._loop.time() > ANONYMOUS_TIMEOUT_S - MIN_ANONYMOUS_LIFETIME_S:
            return False
        self._anonymous.pop(protocol).timer.cancel()
        _end(oldest.socket)
        return True

    async def _connect(self, protocol: asyncio.Protocol, connection: socket.socket) -> None:
        context = self._get_context() if self._get_context else None
        with contextlib.suppress(OSError):  # The handshake failed, and the socket is closed.
            await self._loop.connect_accepted_socket(lambda: protocol, connection, ssl=context)


def _end(connection: socket.socket) -> None:
    """The socket's transport then fails to read and to write, and closes it."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
