"""Turns frames into a byte stream and back.

A frame is its 4-byte size and its bytes. If the size has the top bit set, those bytes are flags for the start
of a stream and for deltas, a chunk's size, that compressed chunk, and the rest of the frame as it is.
Up to MAX_FILLER_COUNT fillers, each of which is that bit alone, may precede a frame.
"""

from struct import Struct
from typing import Final

from gridquorum.network.compression import MAX_CONTENT_SIZE, Decompressor, StreamCompressor
from gridquorum.network.deltas import DeltaDecompressor
from gridquorum.protocol.errors import DecodeError

_SIZE: Final = Struct(">I")
_CHUNK_HEADER: Final = Struct(">BI")
_START_FLAG: Final = 1
_DELTA_FLAG: Final = 2
_COMPRESSED_FLAG: Final = 1 << 31
FILLER: Final = _SIZE.pack(_COMPRESSED_FLAG)
MAX_FILLER_COUNT: Final = 8


class FrameEncoder:
    def __init__(self) -> None:
        self._compressor: StreamCompressor | None = None
        self._chunk_number = 0

    def encode(self, frame: bytes, compressor: StreamCompressor | None, prefix_size: int) -> bytes:
        if compressor is not None and 0 < prefix_size <= MAX_CONTENT_SIZE:
            previous_number = self._chunk_number if compressor is self._compressor else None
            chunk = compressor.compress(frame[:prefix_size], previous_number)
            flags = _START_FLAG * chunk.starts_stream + _DELTA_FLAG * compressor.is_delta
            body = _CHUNK_HEADER.pack(flags, len(chunk.data)) + chunk.data + frame[prefix_size:]
            self._compressor, self._chunk_number = compressor, chunk.number
            return _SIZE.pack(len(body) | _COMPRESSED_FLAG) + body
        return _SIZE.pack(len(frame)) + frame


class FrameDecoder:
    def __init__(self) -> None:
        self.buffer = bytearray()
        self._decompressor: Decompressor | DeltaDecompressor | None = None

    def take_frame(
        self, max_size: int, accepts_compression: bool, accepts_deltas: bool = False
    ) -> bytes | None:
        """Remove the first frame from `buffer`, if it is complete. Raises DecodeError."""
        buffer = self.buffer
        filler_count = 0
        while buffer.startswith(FILLER) and filler_count < MAX_FILLER_COUNT:
            del buffer[: len(FILLER)]
            filler_count += 1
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
        if is_compressed and len(frame := self._decompress(frame, accepts_deltas)) > max_size:
            raise DecodeError(f"a frame expands to {len(frame)} bytes; `max_frame_size` is {max_size}")
        return frame

    def _decompress(self, body: bytes, accepts_deltas: bool) -> bytes:
        if len(body) < _CHUNK_HEADER.size:
            raise DecodeError(f"a compressed frame of {len(body)} bytes has no chunk header")
        flags, chunk_size = _CHUNK_HEADER.unpack_from(body)
        if flags & _DELTA_FLAG and not accepts_deltas:
            raise DecodeError("a frame has deltas, and `accepts_deltas` is not set")
        decompressor_type = DeltaDecompressor if flags & _DELTA_FLAG else Decompressor
        if self._decompressor is None or not isinstance(self._decompressor, decompressor_type):
            self._decompressor = decompressor_type()
        elif flags & _START_FLAG:
            self._decompressor.restart_stream()
        end = _CHUNK_HEADER.size + chunk_size
        return self._decompressor.decompress(body[_CHUNK_HEADER.size : end], body[end:])
