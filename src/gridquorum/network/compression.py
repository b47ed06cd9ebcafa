"""Compresses a series of similar frames as one zstd stream, once for all of their receivers.

Most of a bid repeats the site's previous one, and a stream refers back to it. A receiver needs every earlier
chunk, so the stream restarts for a connection that has missed one.
"""

from typing import Final, NamedTuple

import zstandard

from gridquorum.protocol.errors import DecodeError

# Of a chunk's content; enough for a full batch of bids.
MAX_CONTENT_SIZE: Final = 256 * 1024
# 4 MiB hold a relay's bids of a full round at 50,000 sites, and those of the active rounds that follow it.
_MAX_WINDOW_LOG: Final = 22
# From this size on, long-distance matching finds a vector that has moved by an interval. Level 1 does not.
_MIN_LDM_WINDOW_LOG: Final = 17
_LDM_MIN_MATCH: Final = 32


class Chunk(NamedTuple):
    # Increases by one with each chunk of a compressor.
    number: int
    starts_stream: bool
    data: bytes


class Compressor:
    def __init__(self, history_size: int) -> None:
        """Each receiver keeps `history_size` bytes, up to a limit. They should hold two frames."""
        window_log = min(history_size.bit_length(), _MAX_WINDOW_LOG)
        # With zstd's default hash table, a large frame evicts the entries of the one before it.
        parameters = zstandard.ZstdCompressionParameters.from_level(
            1,
            window_log=window_log,
            hash_log=window_log - 3,
            enable_ldm=window_log >= _MIN_LDM_WINDOW_LOG,
            ldm_min_match=_LDM_MIN_MATCH,
        )
        self._context = zstandard.ZstdCompressor(compression_params=parameters)
        self._stream = self._context.compressobj()
        self._content = b""
        self._chunk = Chunk(0, True, b"")

    def compress(self, content: bytes, previous_number: int | None) -> Chunk:
        """`previous_number` is that of the receiver's latest chunk, if that came from this compressor."""
        chunk = self._chunk
        if content == self._content and (chunk.starts_stream or previous_number == chunk.number - 1):
            return chunk
        if starts_stream := previous_number != chunk.number:
            self._stream = self._context.compressobj()
        data = self._stream.compress(content) + self._stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
        self._content, self._chunk = content, Chunk(chunk.number + 1, starts_stream, data)
        return self._chunk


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
