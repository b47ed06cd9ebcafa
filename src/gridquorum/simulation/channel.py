"""Length-prefixed control messages over TCP."""

import asyncio
import socket
from struct import Struct
from typing import Any, Final

from gridquorum.protocol.encoding import decode_union, encode
from gridquorum.protocol.errors import DecodeError
from gridquorum.simulation.control import Message

# A site host's setup, with a year of profiles for each of its sites, is the largest message.
MAX_MESSAGE_SIZE: Final = 1 << 30

_LENGTH: Final = Struct(">I")

Address = tuple[str, int]


def encode_frame(message: Message) -> bytes:
    data = encode(message)
    return _LENGTH.pack(len(data)) + data


def _decode_size(prefix: bytes) -> int:
    size: int = _LENGTH.unpack(prefix)[0]
    if size > MAX_MESSAGE_SIZE:
        raise DecodeError(f"a control message has {size} bytes; the limit is {MAX_MESSAGE_SIZE}")
    return size


def receive_blocking(connection: socket.socket, expected_union: Any) -> Any:
    """Raises EOFError or OSError if the connection has ended."""

    def receive_exactly(size: int) -> bytes:
        data = bytearray()
        while len(data) < size:
            if not (chunk := connection.recv(size - len(data))):
                raise EOFError("the control connection was closed")
            data += chunk
        return bytes(data)

    return decode_union(receive_exactly(_decode_size(receive_exactly(_LENGTH.size))), expected_union)


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        # Makes uvloop write at once, so a process may block right after a notification.
        writer.transport.set_write_buffer_limits(high=0)

    def send(self, message: Message) -> None:
        if not self._writer.is_closing():
            self._writer.write(encode_frame(message))

    async def receive(self, expected_union: Any) -> Any:
        """Raises EOFError or OSError if the connection has ended."""
        size = _decode_size(await self._reader.readexactly(_LENGTH.size))
        return decode_union(await self._reader.readexactly(size), expected_union)

    def close(self) -> None:
        self._writer.close()
