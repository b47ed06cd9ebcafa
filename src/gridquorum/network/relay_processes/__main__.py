"""A relay process. Its arguments are the descriptors of its channel and of the socket that brings clients."""

import asyncio
import logging
import signal
import socket
import sys
from contextlib import suppress
from itertools import count
from typing import Any, Final, cast

import uvloop

from gridquorum.common.runtime import set_parent_death_signal, tune_runtime
from gridquorum.network.buffer_limit import BufferLimit
from gridquorum.network.compression import Compressor
from gridquorum.network.connection import MAX_HANDSHAKE_SIZE
from gridquorum.network.interfaces import Connection, Traffic
from gridquorum.network.listener import AcceptedConnection, Listener
from gridquorum.network.relay_processes.channel import (
    FRAME_OVERHEAD_SIZE,
    WINDOW_SIZE,
    Admit,
    Authenticated,
    Channel,
    Close,
    Credit,
    Frame,
    Refuse,
    Setup,
    ToRelay,
    TrafficReport,
)
from gridquorum.network.shards import find_shard
from gridquorum.protocol.encoding import PublicKey, decode
from gridquorum.protocol.keys import SigningKey

TRAFFIC_REPORT_PERIOD_S: Final = 1.0
# More than a validator's, since the rest of this process's work is small.
HANDSHAKE_SHARE: Final = 0.8


class _ClientConnection(AcceptedConnection):
    def __init__(self, relay: "Relay", connection_id: int, client_hello: bytes) -> None:
        super().__init__(relay)
        self.id, self.shard = connection_id, find_shard(client_hello) or 0
        # Proved, and not yet admitted.
        self.proved_key: PublicKey = b""
        self.unhandled_size = 0
        self._client_hello = client_hello

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        client_hello, self._client_hello = self._client_hello, b""
        self.data_received(client_hello)


class Relay(Listener):
    """The handler of all its connections. The validator decides whom it admits."""

    def __init__(self, setup: Setup) -> None:
        super().__init__(SigningKey(setup.tls_seed), setup.district, lambda _: None)
        self._max_buffered_size = setup.max_buffered_size
        self._compressor, self._buffer_limit = Compressor(setup.history_size), BufferLimit()
        self._traffic = Traffic()
        self._connection_ids = count()
        # Those of which the validator knows.
        self._connections: dict[int, _ClientConnection] = {}
        self._openings: set[asyncio.Task[None]] = set()

    async def run(self, channel_socket: socket.socket, client_source: socket.socket) -> None:
        """Return when the validator has closed the channel. Any error in a callback ends the process."""
        loop = asyncio.get_running_loop()
        self._end: asyncio.Future[None] = loop.create_future()
        loop.set_exception_handler(self._handle_exception)
        self._channel = Channel(ToRelay, self._handle_message, self._end.cancel)
        await loop.connect_accepted_socket(lambda: self._channel, channel_socket)
        loop.add_reader(client_source, self._receive_client, client_source)
        tune_runtime()
        while not (await asyncio.wait([self._end], timeout=TRAFFIC_REPORT_PERIOD_S))[0]:
            self._channel.send(TrafficReport(self._traffic.sent_bytes, self._traffic.received_bytes))
            self._traffic.sent_bytes = self._traffic.received_bytes = 0
        if not self._end.cancelled():
            self._end.result()

    def get_handshake_share(self) -> float:
        return HANDSHAKE_SHARE

    def admit(self, connection: AcceptedConnection, key: PublicKey) -> None:
        client = cast(_ClientConnection, connection)
        if client.proved_key:
            client.close("a frame precedes the verdict")
            return
        client.proved_key, self._connections[client.id] = key, client
        self._channel.send(Authenticated(client.id, key, client.shard, client.round_trip_s))

    def unregister(self, connection: AcceptedConnection) -> None:
        super().unregister(connection)
        self._buffer_limit.remove(connection)
        if client := self._connections.pop(cast(_ClientConnection, connection).id, None):
            self._channel.send(Close(client.id))

    def handle_connect(self, connection: Connection) -> None:
        connection.traffic = self._traffic

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        client = cast(_ClientConnection, connection)
        if client.unhandled_size >= WINDOW_SIZE:
            client.defer_frame(frame)
        else:
            client.unhandled_size += len(frame) + FRAME_OVERHEAD_SIZE
            self._channel.send(Frame(client.id, frame), len(frame))
        self._buffer_limit.track(client, self._max_buffered_size)

    def handle_disconnect(self, connection: Connection) -> None:
        pass

    def _receive_client(self, client_source: socket.socket) -> None:
        client_hello, descriptors, _, _ = socket.recv_fds(client_source, MAX_HANDSHAKE_SIZE, 1)
        # At the limit on open files, the kernel closes the socket instead.
        for descriptor in descriptors:
            task = asyncio.create_task(self._open_client(socket.socket(fileno=descriptor), client_hello))
            self._openings.add(task)
            task.add_done_callback(self._openings.discard)

    async def _open_client(self, client_socket: socket.socket, client_hello: bytes) -> None:
        with suppress(OSError):  # The client has reset the connection.
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: _ClientConnection(self, next(self._connection_ids), client_hello), client_socket
            )

    def _handle_message(self, message: ToRelay) -> None:
        if (client := self._connections.get(message.connection_id)) is None:
            return
        match message:
            case Frame():
                client.send(message.data, self._compressor, message.prefix_size)
                self._buffer_limit.track(client, self._max_buffered_size)
            case Credit():
                client.unhandled_size -= message.size
                client.redeliver_frame()
            case Admit():
                self.attach(client, client.proved_key, message.limits, self)
            case Refuse():
                client.refuse(message.cause)
            case Close():
                client.close()

    def _handle_exception(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "exception" in context and not self._end.done():
            self._end.set_exception(context["exception"])
        else:
            loop.default_exception_handler(context)


def main() -> None:
    set_parent_death_signal()
    # A terminal and systemd signal the whole group, and the validator must stop first.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    logging.basicConfig()
    channel_socket, client_source = (socket.socket(fileno=int(argument)) for argument in sys.argv[1:])
    setup = decode(client_source.recv(MAX_HANDSHAKE_SIZE), Setup)
    uvloop.run(Relay(setup).run(channel_socket, client_source))


if __name__ == "__main__":
    main()
