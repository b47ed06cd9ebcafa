"""The validator's end of one relay process, and of each connection that it holds."""

import asyncio
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Final, cast

from gridquorum.network.compression import StreamCompressor
from gridquorum.network.connection import close_after_error
from gridquorum.network.interfaces import Connection, ConnectionLimits, Handler, Traffic
from gridquorum.network.relay_processes.channel import (
    FRAME_OVERHEAD_SIZE,
    WINDOW_SIZE,
    Admit,
    Authenticated,
    Channel,
    Close,
    Credit,
    Frame,
    FromRelay,
    Refuse,
    Setup,
    TrafficReport,
)
from gridquorum.protocol.encoding import encode

STALL_CHECK_PERIOD_S: Final = 0.5
# A process reports its traffic every second. It needs a CPU second to start, perhaps on a busy machine.
SILENCE_TIMEOUT_S: Final = 10.0
# While its channel's backlog exceeds the limit, so that each frame for it closes a connection.
BACKLOG_SILENCE_TIMEOUT_S: Final = 2.0
EXIT_POLL_PERIOD_S: Final = 0.01

# Returns the limits and the handler for a client, or the cause of its refusal.
Decide = Callable[[Authenticated], tuple[ConnectionLimits, Handler] | str]


class RelayedConnection:
    """Has the part of `Connection` that the handlers of clients use. Its limits cannot change."""

    def __init__(self, process: "RelayProcess", client: Authenticated, handler: Handler) -> None:
        self.remote_key, self.round_trip_s, self.traffic = client.key, client.round_trip_s, Traffic()
        self._process, self._id, self._handler = process, client.connection_id, handler
        self._connection = cast(Connection, self)
        # Those behind a deferred frame. The window bounds them. An empty deque takes 600 bytes.
        self._waiting_frames: deque[bytes] | None = None
        self._deferred_frame: bytes | None = None
        self._handled_size = 0
        self._is_closed = False

    def open(self) -> None:
        try:
            self._handler.handle_connect(self._connection)
        except Exception as error:
            close_after_error(self, error)

    def receive_frame(self, frame: bytes) -> None:
        self.traffic.received_frame_bytes += len(frame)
        if self._deferred_frame is None:
            self._deliver_frame(frame)
        elif self._waiting_frames is None:
            self._waiting_frames = deque([frame])
        else:
            self._waiting_frames.append(frame)

    def defer_frame(self, frame: bytes) -> None:
        self._deferred_frame = frame

    def redeliver_frame(self) -> None:
        frame, self._deferred_frame = self._deferred_frame, None
        if frame is not None:
            self._deliver_frame(frame)
        while self._waiting_frames and self._deferred_frame is None:
            self._deliver_frame(self._waiting_frames.popleft())

    def get_buffered_size(self) -> int:
        """The relay process limits its own buffers."""
        return sum(map(len, self._waiting_frames)) if self._waiting_frames else 0

    def send(self, frame: bytes, compressor: StreamCompressor | None = None, prefix_size: int = 0) -> None:
        """The relay process has a compressor of its own."""
        if self._process.is_backlogged:
            self.close()
        if not self._is_closed:
            self.traffic.sent_frame_bytes += len(frame)
            self._process.channel.send(Frame(self._id, frame, prefix_size if compressor else 0), len(frame))

    def close(self, cause: str = "") -> None:
        if not self._is_closed:
            self._is_closed, self._waiting_frames = True, None
            del self._process.connections[self._id]
            self._process.channel.send(Close(self._id))
            asyncio.get_running_loop().call_soon(self._handler.handle_disconnect, self._connection)

    def _deliver_frame(self, frame: bytes) -> None:
        if self._is_closed:
            return
        try:
            self._handler.handle_frame(self._connection, frame)
        except Exception as error:
            close_after_error(self, error)
        if self._deferred_frame is None:
            self._handled_size += len(frame) + FRAME_OVERHEAD_SIZE
            if self._handled_size >= WINDOW_SIZE // 2:
                self._process.channel.send(Credit(self._id, self._handled_size))
                self._handled_size = 0


class RelayProcess:
    """Create it on the main thread, since the child ends with the thread that started it."""

    def __init__(self, setup: Setup, decide: Decide, traffic: Traffic) -> None:
        self.connections: dict[int, RelayedConnection] = {}
        self._setup, self._decide, self._traffic = setup, decide, traffic
        self._ended = asyncio.Event()
        self._silence_s = 0.0
        self.channel = Channel(FromRelay, self._handle_message, self._ended.set)
        with ExitStack() as own_sockets, ExitStack() as child_sockets:
            self._channel_socket, child_channel = socket.socketpair()
            own_sockets.enter_context(self._channel_socket)
            child_sockets.enter_context(child_channel)
            self.client_sink, child_source = socket.socketpair(type=socket.SOCK_SEQPACKET)
            own_sockets.enter_context(self.client_sink)
            child_sockets.enter_context(child_source)
            descriptors = [child_channel.fileno(), child_source.fileno()]
            # A new interpreter, since a fork would have the signing key in its memory.
            command = [sys.executable, "-P", "-m", __package__, *map(str, descriptors)]
            self.client_sink.send(encode(setup))
            self._child = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=descriptors)
            own_sockets.pop_all()
        self.client_sink.setblocking(False)
        self.pid = self._child.pid

    @property
    def is_backlogged(self) -> bool:
        return self.channel.transport.get_write_buffer_size() > self._setup.max_buffered_size

    async def run(self) -> None:
        """Return when the process has ended, or is silent."""
        await asyncio.get_running_loop().connect_accepted_socket(lambda: self.channel, self._channel_socket)
        try:
            while not (self._ended.is_set() or self._is_stalled()):
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._ended.wait(), STALL_CHECK_PERIOD_S)
                # Checks are counted, so that a pause of the validator or of the machine is no silence.
                self._silence_s += STALL_CHECK_PERIOD_S
        finally:
            self.channel.transport.abort()

    def kill(self) -> None:
        self._child.kill()
        for connection in list(self.connections.values()):
            connection.close()

    async def wait_for_exit(self) -> int:
        """Return the exit status. A large process takes long to exit, and a thread may fail to start."""
        while (status := self._child.poll()) is None:
            await asyncio.sleep(EXIT_POLL_PERIOD_S)
        return status

    def block_until_exit(self) -> None:
        self._child.wait()

    def _is_stalled(self) -> bool:
        return self._silence_s > (BACKLOG_SILENCE_TIMEOUT_S if self.is_backlogged else SILENCE_TIMEOUT_S)

    def _handle_message(self, message: FromRelay) -> None:
        self._silence_s = 0.0
        match message:
            case Frame():
                if connection := self.connections.get(message.connection_id):
                    connection.receive_frame(message.data)
            case Close():
                if connection := self.connections.get(message.connection_id):
                    connection.close()
            case Authenticated():
                if isinstance(grant := self._decide(message), str):
                    self.channel.send(Refuse(message.connection_id, grant))
                else:
                    self.channel.send(Admit(message.connection_id, grant[0]))
                    connection = RelayedConnection(self, message, grant[1])
                    self.connections[message.connection_id] = connection
                    connection.open()
            case TrafficReport():
                self._traffic.sent_bytes += message.sent_bytes
                self._traffic.received_bytes += message.received_bytes
