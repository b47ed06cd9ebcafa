"""Control messages over TCP."""

import asyncio
from typing import Any, Final

from gridquorum.network.framing import FrameDecoder, FrameEncoder
from gridquorum.protocol.encoding import decode_union, encode
from gridquorum.simulation.control import Message

# A site host's setup, with a year of profiles for each of its sites, is the largest message.
MAX_MESSAGE_SIZE: Final = 1 << 30
READ_SIZE: Final = 1 << 20

Address = tuple[str, int]


def encode_frame(message: Message) -> bytes:
    return FrameEncoder().encode(encode(message), None, 0)


class MessageReader(FrameDecoder):
    def add_bytes(self, data: bytes) -> None:
        if not data:
            raise EOFError("the control connection was closed")
        self.buffer += data

    def take_message(self, expected_union: Any) -> Any:
        """Return None until a message is complete."""
        frame = self.take_frame(MAX_MESSAGE_SIZE, accepts_compression=False)
        return None if frame is None else decode_union(frame, expected_union)


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._messages = MessageReader()
        # Makes uvloop write at once, so a process may block right after a notification.
        writer.transport.set_write_buffer_limits(high=0)

    def send(self, message: Message) -> None:
        if not self._writer.is_closing():
            self._writer.write(encode_frame(message))

    async def receive(self, expected_union: Any) -> Any:
        """Raises EOFError or OSError if the connection has ended."""
        while (message := self._messages.take_message(expected_union)) is None:
            self._messages.add_bytes(await self._reader.read(READ_SIZE))
        return message

    def close(self) -> None:
        self._writer.close()
