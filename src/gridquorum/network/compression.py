"""Compresses a series of similar frames as one stream, once for all of their receivers.

A stream refers back to earlier frames. A receiver needs every earlier chunk, so the stream restarts for a
connection that has missed one.
"""

from abc import ABC, abstractmethod
from typing import ClassVar, Final, NamedTuple

import zstandard

from gridquorum.protocol.errors import DecodeError

# Of a chunk's content; enough for a full batch of bids.
MAX_CONTENT_SIZE: Final = 256 * 1024
_MAX_WINDOW_LOG: Final = 22


class Chunk(NamedTuple):
    # Increases by one with each chunk of a compressor.
    number: int
    starts_stream: bool
    data: bytes


class StreamCompressor(ABC):
    is_delta: ClassVar[bool] = False

    def __init__(self) -> None:
        self._content = b""
        self._chunk = Chunk(0, True, b"")

    def compress(self, content: bytes, previous_number: int | None) -> Chunk:
        """`previous_number` is that of the receiver's latest chunk, if that came from this compressor."""
        chunk = self._chunk
        if content == self._content and (chunk.starts_stream or previous_number == chunk.number - 1):
            return chunk
        if starts_stream := previous_number != chunk.number or self._is_stream_full():
            self._restart_stream()
        data = self._compress_content(content)
        self._content, self._chunk = content, Chunk(chunk.number + 1, starts_stream, data)
        return self._chunk

    def _is_stream_full(self) -> bool:
        return False

    @abstractmethod
    def _restart_stream(self) -> None: ...

    @abstractmethod
    def _compress_content(self, content: bytes) -> bytes: ...


class Compressor(StreamCompressor):
    """Uses zstd. A chunk's size shows how much it repeats earlier ones, so the content must be public."""

    def __init__(self, history_size: int) -> None:
        """Each receiver keeps `history_size` bytes, up to a limit. They should hold two frames."""
        super().__init__()
        window_log = min(history_size.bit_length(), _MAX_WINDOW_LOG)
        # With zstd's default hash table, a large frame evicts the entries of the one before it.
        parameters = zstandard.ZstdCompressionParameters.from_level(
            1, window_log=window_log, hash_log=window_log - 3
        )
        self._context = zstandard.ZstdCompressor(compression_params=parameters)
        self._restart_stream()

    def _restart_stream(self) -> None:
        self._stream = self._context.compressobj()

    def _compress_content(self, content: bytes) -> bytes:
        return self._stream.compress(content) + self._stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)


class _BoundedOutput:
    def __init__(self) -> None:
        self._parts: list[bytes] = []
        self._size = 0

    def take_content(self, suffix: bytes) -> bytes:
        parts, self._parts, self._size = self._parts, [], 0
        return b"".join([*parts, suffix])

    def write(self, data: bytes) -> None:
        self._size += len(data)
        if self._size > MAX_CONTENT_SIZE:
            raise DecodeError(f"a compressed chunk expands to more than {MAX_CONTENT_SIZE} bytes")
        self._parts.append(data)


class Decompressor:
    def __init__(self) -> None:
        self._context = zstandard.ZstdDecompressor(max_window_size=1 << _MAX_WINDOW_LOG)
        self._output = _BoundedOutput()
        self.restart_stream()

    def restart_stream(self) -> None:
        # Of the library's streaming interfaces, only a writer can stop a chunk that expands too far.
        # It holds back output beyond `write_size` until its next input.
        self._stream = self._context.stream_writer(self._output, write_size=MAX_CONTENT_SIZE)  # type: ignore[arg-type]

    def decompress(self, data: bytes, suffix: bytes) -> bytes:
        """Return the chunk's content, followed by `suffix`."""
        try:
            self._stream.write(data)
        except zstandard.ZstdError as error:
            raise DecodeError(f"a compressed chunk is invalid: {error}") from error
        return self._output.take_content(suffix)
