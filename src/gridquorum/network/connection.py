"""Frames over TLS.

TLS runs here on memory buffers instead of in the event loop's TLS transport. That transport hides a
connection until its TLS handshake ends, so unauthenticated connections could not be counted or evicted.
"""

import asyncio
import logging
import ssl
import time
from typing import Final, cast

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.network.compression import Compressor
from gridquorum.network.framing import FrameDecoder, FrameEncoder
from gridquorum.network.interfaces import ConnectionLimits, Handler, Traffic
from gridquorum.network.tcp import LISTENER_KEEPALIVE_S, configure_socket
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.errors import DecodeError

HANDSHAKE_TIMEOUT_S: Final = 10.0
# Bytes that a listener receives before authentication, TLS records included.
MAX_HANDSHAKE_SIZE: Final = 16 * 1024
HANDSHAKE_LIMITS: Final = ConnectionLimits(
    max_frame_size=1024, bytes_per_second=1 << 20, frames_per_second=16, max_send_buffer_size=16 * 1024
)
_TLS_RECORD_SIZE: Final = 16 * 1024
# A record's header ends with the 2-byte size of its body.
_TLS_HEADER_SIZE: Final = 5
# A memory BIO never shrinks, so a large frame passes through it in chunks.
_SEND_CHUNK_SIZE: Final = 128 * 1024
# What a handler raises if it lacks a check of its input. No remote end causes others, such as a full disk.
INPUT_ERRORS: Final = (ArithmeticError, AttributeError, LookupError, RecursionError, TypeError, ValueError)

_logger: Final = logging.getLogger(__name__)
# A remote end that can cause such an error can repeat it.
_log_budget: Final = TokenBucket(rate=1 / 60, capacity=10)


class ReceiveBudget:
    """One second's worth of the bytes and frames that `limits` allow."""

    def __init__(self, limits: ConnectionLimits) -> None:
        self.limits = limits
        self.bytes = TokenBucket(limits.bytes_per_second, limits.bytes_per_second)
        self.frames = TokenBucket(limits.frames_per_second, limits.frames_per_second)
        # Of TLS records that are not full. A correct sender ends each of them with a frame.
        self.records = TokenBucket(limits.frames_per_second, limits.frames_per_second)


class TlsConnection(asyncio.Protocol):
    """Its first handler is the handshake, which is connected when TLS is up and which calls `attach`.

    That handler's `handle_disconnect` is also called if TLS never comes up.
    """

    _transport: asyncio.Transport

    def __init__(self, context: ssl.SSLContext, is_server: bool, handshake: Handler) -> None:
        self.remote_key: PublicKey = b""
        self.keepalive_s = LISTENER_KEEPALIVE_S
        self.close_cause = "the remote end closed the connection"
        self._loop = asyncio.get_running_loop()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self._incoming, self._outgoing, server_side=is_server)
        self._handler = handshake
        self._budget = ReceiveBudget(HANDSHAKE_LIMITS)
        self.max_frame_size = HANDSHAKE_LIMITS.max_frame_size
        self.max_send_buffer_size = HANDSHAKE_LIMITS.max_send_buffer_size
        self._requested_pause_s = 0.0
        self.traffic = Traffic()
        self._encoder, self._decoder = FrameEncoder(), FrameDecoder()
        self._handshake_size = 0
        self._ciphertext = b""
        self._corked_data = b""
        self._is_tls_up = self._is_paused = self._is_corked = self._is_closed = False
        self._timer: asyncio.TimerHandle | None = None

    def attach(self, remote_key: PublicKey, budget: ReceiveBudget, handler: Handler) -> None:
        """End the handshake and pass the connection to `handler`."""
        self._cancel_timer()
        self.remote_key, self._budget, self._handler = remote_key, budget, handler
        self.max_frame_size = budget.limits.max_frame_size
        self.max_send_buffer_size = budget.limits.max_send_buffer_size
        handler.handle_connect(self)

    def get_unsent_size(self) -> int:
        return 0 if self._is_closed else self._transport.get_write_buffer_size()

    def pause_reading(self, duration_s: float) -> None:
        self._requested_pause_s = duration_s

    def send(self, frame: bytes, compressor: Compressor | None = None, prefix_size: int = 0) -> None:
        if self._is_closed:
            return
        self.traffic.sent_frame_bytes += len(frame)
        self._corked_data += self._encoder.encode(frame, compressor, prefix_size)
        if not self._is_corked:
            self.uncork()

    def cork(self) -> None:
        self._is_corked = True

    def uncork(self) -> None:
        transport, data = self._transport, self._corked_data
        self._is_corked, self._corked_data = False, b""
        if not data or self._is_closed or transport.is_closing():
            return
        if transport.get_write_buffer_size() > self.max_send_buffer_size:
            self.close("the send buffer exceeds `max_send_buffer_size`")
            return
        try:
            if len(data) <= _SEND_CHUNK_SIZE:
                transport.write(self._encrypt(data))
            else:
                view, offsets = memoryview(data), range(0, len(data), _SEND_CHUNK_SIZE)
                transport.writelines(
                    [self._encrypt(view[offset : offset + _SEND_CHUNK_SIZE]) for offset in offsets]
                )
        except ssl.SSLError as error:
            # The session's state depends on what the remote end has sent.
            self.close(f"the TLS session refuses to send: {error}")

    def close(self, cause: str = "closed locally") -> None:
        if not self._is_closed:
            self._is_closed, self.close_cause = True, cause
            # The kernel still sends what it has accepted; waiting for more could take forever.
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # Above the high-water mark uvloop writes at once, not at the end of the loop's iteration.
        self._transport.set_write_buffer_limits(high=0)
        configure_socket(transport.get_extra_info("socket"), self.keepalive_s)
        self._timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self.close, "the handshake timed out")
        self.data_received(b"")

    def data_received(self, data: bytes) -> None:
        self.traffic.received_bytes += len(data)
        if not self.remote_key and self.session.server_side:
            self._handshake_size += len(data)
            if self._handshake_size > MAX_HANDSHAKE_SIZE:
                self.close(f"the handshake exceeds {MAX_HANDSHAKE_SIZE} bytes")
                return
        self._ciphertext += data
        # Bytes are charged as ciphertext, so that padding is not free.
        self._process_input(self._budget.bytes.borrow(len(data), time.monotonic()))

    def connection_lost(self, exc: Exception | None) -> None:
        if exc is not None and not self._is_closed:
            self.close_cause = str(exc)
        self._is_closed = True
        self._cancel_timer()
        self._decoder = FrameDecoder()
        self._handler.handle_disconnect(self)

    def _process_input(self, pause_s: float = 0.0) -> None:
        try:
            if not self._is_tls_up:
                self._advance_tls_handshake()
            if self._is_tls_up:
                pause_s = max(pause_s, self._decrypt(), self._deliver_frames())
        except DecodeError as error:
            self.close(str(error))
        except INPUT_ERRORS as error:
            self.close(repr(error))
            if _log_budget.try_spend(1, time.monotonic()):
                _logger.exception(
                    "a frame of key %s caused an error; please report it", self.remote_key.hex()
                )
        except Exception as error:
            # Reported here because a transport would discard an OSError, such as a handler's full disk.
            self.close(repr(error))
            self._loop.call_exception_handler({"message": "a connection handler failed", "exception": error})
        if pause_s and self.remote_key and not self._is_closed:
            self._is_paused = True
            self._transport.pause_reading()
            self._timer = self._loop.call_later(pause_s, self._resume_reading)

    def _resume_reading(self) -> None:
        self._is_paused = False
        self._process_input()
        if not self._is_paused and not self._is_closed:
            self._transport.resume_reading()

    def _advance_tls_handshake(self) -> None:
        self._incoming.write(self._ciphertext)
        try:
            self.session.do_handshake()
            self._is_tls_up = True
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            raise DecodeError(f"the TLS handshake failed: {error}") from error
        self._ciphertext = self._incoming.read()
        self._transport.write(self._outgoing.read())
        if self._is_tls_up:
            self._handler.handle_connect(self)

    def _encrypt(self, plaintext: bytes | memoryview) -> bytes:
        self.session.write(plaintext)
        ciphertext = self._outgoing.read()
        self.traffic.sent_bytes += len(ciphertext)
        return ciphertext

    def _decrypt(self) -> float:
        """Decrypt the complete records, and return the seconds to pause.

        OpenSSL gets one record at a time, since it would skip any number of those without data. A key
        update takes as long as 16 other records, and a partial one blocks every later write.
        """
        ciphertext, end, short_record_count = self._ciphertext, 0, 0
        while True:
            start, body_start = end, end + _TLS_HEADER_SIZE
            if (end := body_start + int.from_bytes(ciphertext[body_start - 2 : body_start])) > len(
                ciphertext
            ):
                break
            self._incoming.write(ciphertext[start:end])
            try:
                plaintext = self.session.read(_TLS_RECORD_SIZE)
            except ssl.SSLWantReadError as error:
                raise DecodeError("a TLS record holds no application data") from error
            except ssl.SSLError as error:
                raise DecodeError(f"invalid TLS record: {error}") from error
            if not plaintext:
                raise DecodeError("the remote end closed the TLS session")
            self._decoder.buffer += plaintext
            short_record_count += len(plaintext) < _TLS_RECORD_SIZE
        self._ciphertext = ciphertext[start:]
        return self._budget.records.borrow(short_record_count, time.monotonic())

    def _deliver_frames(self) -> float:
        """Deliver complete frames until the peer is over its rate, and return the seconds to pause."""
        decoder, pause_s = self._decoder, 0.0
        while (buffered_size := len(decoder.buffer)) and not (pause_s or self._is_closed):
            frame = decoder.take_frame(self.max_frame_size, self._budget.limits.accepts_compression)
            if frame is None:
                break
            self.traffic.received_frame_bytes += len(frame)
            self._handler.handle_frame(self, frame)
            now_s = time.monotonic()
            pause_s = max(self._budget.frames.borrow(1, now_s), self._requested_pause_s)
            if (expansion_size := len(frame) + len(decoder.buffer) - buffered_size) > 0:
                pause_s = max(pause_s, self._budget.bytes.borrow(expansion_size, now_s))
            self._requested_pause_s = 0.0
        return pause_s

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
