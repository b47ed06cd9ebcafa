"""The messages between a validator and one of its relay processes."""

import asyncio
from collections.abc import Callable
from typing import Any, Final, cast

from msgspec import Struct

from gridquorum.network.framing import FrameDecoder, FrameEncoder
from gridquorum.network.interfaces import ConnectionLimits
from gridquorum.protocol.encoding import encode, get_decoder

# A connection is not read while the validator has this much of it unhandled.
WINDOW_SIZE: Final = 32 << 10
# What a frame counts beyond its bytes, so that empty ones fill the window too.
FRAME_OVERHEAD_SIZE: Final = 64
# A longer batch is written at once, so that the other end works while this one continues.
FLUSH_SIZE: Final = 32 << 10
MAX_BATCH_SIZE: Final = 1 << 30


class Setup(Struct, frozen=True):
    tls_seed: bytes
    district: bytes
    # Of the compressor for the frames that have a `prefix_size`.
    history_size: int
    # In the buffers of all of the process's connections.
    max_buffered_size: int


class Message(Struct, array_like=True, tag=True, gc=False):
    pass


class Authenticated(Message):
    connection_id: int
    key: bytes
    shard: int
    round_trip_s: float


class Admit(Message):
    connection_id: int
    limits: ConnectionLimits


class Refuse(Message):
    connection_id: int
    cause: str


class Frame(Message):
    connection_id: int
    data: bytes
    prefix_size: int = 0


class Credit(Message):
    """The validator has handled this much of the window."""

    connection_id: int
    size: int


class Close(Message):
    connection_id: int


class TrafficReport(Message):
    """Since the previous one. It is also the process's heartbeat."""

    sent_bytes: int
    received_bytes: int


FromRelay = Authenticated | Frame | Close | TrafficReport
ToRelay = Admit | Refuse | Frame | Credit | Close


class Channel(asyncio.Protocol):
    """One write carries all messages of an iteration of the event loop."""

    transport: asyncio.Transport

    def __init__(self, message_union: Any, on_message: Callable[[Any], None], on_end: Callable[[], object]):
        self._decode_batch = get_decoder(list[message_union])
        self._on_message, self._on_end = on_message, on_end
        self._encoder, self._decoder = FrameEncoder(), FrameDecoder()
        self._batch: list[Message] = []
        self._batch_size = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        # Above the high-water mark uvloop writes at once.
        self.transport.set_write_buffer_limits(high=0)

    def data_received(self, data: bytes) -> None:
        self._decoder.buffer += data
        while batch := self._decoder.take_frame(MAX_BATCH_SIZE, accepts_compression=False):
            for message in self._decode_batch(batch):
                self._on_message(message)

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_end()

    def send(self, message: Message, size: int = 0) -> None:
        if not self._batch:
            asyncio.get_running_loop().call_soon(self._flush)
        self._batch.append(message)
        self._batch_size += size
        if self._batch_size >= FLUSH_SIZE:
            self._flush()

    def _flush(self) -> None:
        batch, self._batch, self._batch_size = self._batch, [], 0
        if batch and not self.transport.is_closing():
            self.transport.write(self._encoder.encode(encode(batch), None, 0))
