"""Turns frames into a byte stream and back.

A frame is its 4-byte size and its bytes. If the size has the top bit set, those bytes are a flag for the
start of a stream, a chunk's size, that compressed chunk, and the rest of the frame as it is.
"""

from struct import Struct
from typing import Final

from gridquorum.network.compression import MAX_CONTENT_SIZE, Compressor, Decompressor
from gridquorum.protocol.errors import DecodeError

_SIZE: Final = Struct(">I")
_CHUNK_HEADER: Final = Struct(">?I")
_COMPRESSED_FLAG: Final = 1 << 31


class FrameEncoder:
    def __init__(self) -> None:
        self._compressor: Compressor | None = None
        self._chunk_number = 0

    def encode(self, frame: bytes, compressor: Compressor | None, prefix_size: int) -> bytes:
        if compressor is not None and (prefix_size := min(prefix_size, MAX_CONTENT_SIZE)):
            previous_number = self._chunk_number if compressor is self._compressor else None
            chunk = compressor.compress(frame[:prefix_size], previous_number)
            body = _CHUNK_HEADER.pack(chunk.starts_stream, len(chunk.data)) + chunk.data + frame[prefix_size:]
            self._compressor, self._chunk_number = compressor, chunk.number
            return _SIZE.pack(len(body) | _COMPRESSED_FLAG) + body
        return _SIZE.pack(len(frame)) + frame


class FrameDecoder:
    def __init__(self) -> None:
        self.buffer = bytearray()
        self._decompressor: Decompressor | None = None

    def take_frame(self, max_size: int, accepts_compression: bool) -> bytes | None:
        """Remove the first frame from `buffer`, if it is complete. Raises DecodeError."""
        buffer = self.buffer
        if len(buffer) < _SIZE.size:
            return None
        is_compressed, size = divmod(_SIZE.unpack_from(buffer)[0], _COMPRESSED_FLAG)
        if size > max_size:
            raise DecodeError(f"a frame has {size} bytes; `max_frame_size` is {max_size}")
        if is_compressed and not accepts_compression:
            raise DecodeError("a frame is compressed, and `accepts_compression` is not set")
        if len(buffer) < (end := _SIZE.size + size):
            return None
        frame = bytes(buffer[_SIZE.size : end])
        del buffer[:end]
        if is_compressed and len(frame := self._decompress(frame)) > max_size:
            raise DecodeError(f"a frame expands to {len(frame)} bytes; `max_frame_size` is {max_size}")
        return frame

    def _decompress(self, body: bytes) -> bytes:
        if len(body) < _CHUNK_HEADER.size:
            raise DecodeError(f"a compressed frame of {len(body)} bytes has no chunk header")
        starts_stream, chunk_size = _CHUNK_HEADER.unpack_from(body)
        if self._decompressor is None:
            self._decompressor = Decompressor()
        elif starts_stream:
            self._decompressor.restart_stream()
        end = _CHUNK_HEADER.size + chunk_size
        return self._decompressor.decompress(body[_CHUNK_HEADER.size : end], body[end:])
