"""Frames over TLS.

TLS runs here on memory buffers instead of in the event loop's TLS transport. That transport hides a
connection until its TLS handshake ends, so unauthenticated connections could not be counted or evicted.
"""

import asyncio
import logging
import ssl
import time
from functools import partial
from typing import Final, Protocol, cast

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.network.compression import StreamCompressor
from gridquorum.network.framing import FILLER, FrameDecoder, FrameEncoder
from gridquorum.network.interfaces import ConnectionLimits, Handler, Traffic
from gridquorum.network.loss_probes import LossProber
from gridquorum.network.tcp import MAX_ROUND_TRIP_S, configure_socket, count_unanswered_probes
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.errors import DecodeError

HANDSHAKE_TIMEOUT_S: Final = 10.0
HANDSHAKE_TIMEOUT_CAUSE: Final = "the handshake timed out"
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


class _Closable(Protocol):
    remote_key: PublicKey

    def close(self, cause: str) -> None: ...


def close_after_error(connection: _Closable, error: Exception) -> None:
    """Call with what the handling of the connection's input has raised."""
    connection.close(str(error) if isinstance(error, DecodeError) else repr(error))
    if isinstance(error, DecodeError):
        return
    if not isinstance(error, INPUT_ERRORS):
        # Reported here because a transport would discard an OSError, such as a handler's full disk.
        context = {"message": "a connection handler failed", "exception": error}
        asyncio.get_running_loop().call_exception_handler(context)
    elif _log_budget.try_spend(1, time.monotonic()):
        key = connection.remote_key.hex()
        _logger.error("a frame of key %s caused an error; please report it", key, exc_info=error)


class ReceiveBudget:
    """Each byte and frame costs the time that `limits` allow for it. A second's worth may come at once."""

    def __init__(self, limits: ConnectionLimits) -> None:
        self.limits = limits
        self.byte_cost_s = 1 / limits.bytes_per_second
        self.frame_cost_s = 1 / limits.frames_per_second
        self.bucket = TokenBucket(rate=1, capacity=1)


class TlsConnection(asyncio.Protocol):
    """Its first handler is the handshake, which is connected when TLS is up and which calls `attach`.

    That handler's `handle_disconnect` is also called if TLS never comes up.
    """

    _transport: asyncio.Transport
    _loss_prober: LossProber

    def __init__(
        self, context: ssl.SSLContext, is_server: bool, handshake: Handler, server_name: str | None = None
    ) -> None:
        self.remote_key: PublicKey = b""
        self.close_cause = "the remote end closed the connection"
        self._loop = asyncio.get_running_loop()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self._incoming, self._outgoing, is_server, server_name)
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
        self._deferred_frame: bytes | None = None
        self._is_reading = True
        self._is_tls_up = self._is_paused = self._is_corked = self._is_closed = False
        self._timer: asyncio.TimerHandle | None = None
        self._handshake_input_s = self._loop.time()
        self._has_authenticated_frame = False
        self.round_trip_s = MAX_ROUND_TRIP_S
        self.handshake_timeout_s = HANDSHAKE_TIMEOUT_S
        # Of the handshake's latest write, until its answer arrives.
        self._unanswered_write_s: float | None = None

    def attach(self, remote_key: PublicKey, budget: ReceiveBudget, handler: Handler) -> None:
        """End the handshake and pass the connection to `handler`."""
        self._cancel_timer()
        self.remote_key, self._budget, self._handler = remote_key, budget, handler
        self.max_frame_size = budget.limits.max_frame_size
        self.max_send_buffer_size = budget.limits.max_send_buffer_size
        self.set_probe_idle(budget.limits.probe_idle_s)
        handler.handle_connect(self)

    def set_probe_idle(self, probe_idle_s: int | None) -> None:
        if not self._transport.is_closing():
            tcp_socket = self._transport.get_extra_info("socket")
            configure_socket(tcp_socket, self._budget.limits.keepalive_s, self.round_trip_s, probe_idle_s)

    def is_probe_unanswered(self) -> bool:
        transport = self._transport
        return not transport.is_closing() and count_unanswered_probes(transport.get_extra_info("socket")) > 0

    def is_opening(self, max_silence_s: float) -> bool:
        """Whether the handshake advanced within `max_silence_s`, and no frame has followed it yet."""
        is_advancing = self._loop.time() - self._handshake_input_s < max_silence_s
        return is_advancing and not (self._has_authenticated_frame or self._is_closed)

    def get_unsent_size(self) -> int:
        return 0 if self._is_closed else self._transport.get_write_buffer_size()

    def get_buffered_size(self) -> int:
        if self._is_closed:
            return 0
        return self._transport.get_write_buffer_size() + len(self._ciphertext) + len(self._decoder.buffer)

    def pause_reading(self, duration_s: float) -> None:
        self._requested_pause_s = duration_s

    def defer_frame(self, frame: bytes) -> None:
        self._deferred_frame = frame

    def redeliver_frame(self) -> None:
        frame, self._deferred_frame = self._deferred_frame, None
        if frame is not None and not self._is_closed:
            self._process_input(deferred_frame=frame)

    def send(self, frame: bytes, compressor: StreamCompressor | None = None, prefix_size: int = 0) -> None:
        if self._is_closed:
            return
        if not self.remote_key:
            self._unanswered_write_s = self._loop.time()
        self.traffic.sent_frame_bytes += len(frame)
        data = self._encoder.encode(frame, compressor, prefix_size)
        if self._is_corked:
            self._corked_data += data
        else:
            self._write_frames(data)

    def cork(self) -> None:
        self._is_corked = True

    def uncork(self) -> None:
        data, self._corked_data, self._is_corked = self._corked_data, b"", False
        if data and not self._is_closed:
            self._write_frames(data)

    def _write_frames(self, data: bytes) -> None:
        self._write(data)
        if self.remote_key:
            self._loss_prober.probe_write()

    def _write(self, data: bytes) -> None:
        if (transport := self._transport).is_closing():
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
        configure_socket(transport.get_extra_info("socket"), HANDSHAKE_LIMITS.keepalive_s, self.round_trip_s)
        self._loss_prober = LossProber(self._transport, partial(self._write, FILLER))
        self._timer = self._loop.call_later(self.handshake_timeout_s, self.close, HANDSHAKE_TIMEOUT_CAUSE)
        self.data_received(b"")

    def data_received(self, data: bytes) -> None:
        self.traffic.received_bytes += len(data)
        if not self.remote_key and self.session.server_side:
            self._handshake_size += len(data)
            if self._handshake_size > MAX_HANDSHAKE_SIZE:
                self.close(f"the handshake exceeds {MAX_HANDSHAKE_SIZE} bytes")
                return
        self._ciphertext += data
        if self.remote_key:
            self._process_input(len(data))
        else:
            self._handshake_input_s = now_s = self._loop.time()
            if self._unanswered_write_s is not None:
                self.round_trip_s = min(self.round_trip_s, now_s - self._unanswered_write_s)
                self._unanswered_write_s = None
            self._process_handshake_input()

    def connection_lost(self, exc: Exception | None) -> None:
        if exc is not None and not self._is_closed:
            self.close_cause = str(exc)
        self._is_closed = True
        self._cancel_timer()
        self._decoder, self._ciphertext = FrameDecoder(), b""
        self._handler.handle_disconnect(self)

    def _process_handshake_input(self) -> None:
        """A subclass may call `_process_input` later instead."""
        self._process_input()

    def _process_input(self, received_size: int = 0, deferred_frame: bytes | None = None) -> None:
        pause_s = 0.0
        try:
            if deferred_frame is not None:
                self._handler.handle_frame(self, deferred_frame)
            if not (self._is_tls_up or self._is_closed):
                self._advance_tls_handshake()
            if self._is_tls_up and not (self._is_paused or self._is_closed):
                pause_s = self._deliver_frames(received_size, self._decrypt())
        except Exception as error:
            close_after_error(self, error)
        if self._is_closed:
            return
        if pause_s and self.remote_key:
            self._is_paused = True
            self._timer = self._loop.call_later(pause_s, self._end_pause)
        if self._is_reading != (not self._is_paused and self._deferred_frame is None):
            self._is_reading = not self._is_reading
            (self._transport.resume_reading if self._is_reading else self._transport.pause_reading)()

    def _end_pause(self) -> None:
        self._is_paused = False
        self._process_input()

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
        if flight := self._outgoing.read():
            self._transport.write(flight)
            self._unanswered_write_s = self._loop.time()
        if self._is_tls_up:
            self._handler.handle_connect(self)

    def _encrypt(self, plaintext: bytes | memoryview) -> bytes:
        self.session.write(plaintext)
        ciphertext = self._outgoing.read()
        self.traffic.sent_bytes += len(ciphertext)
        return ciphertext

    def _decrypt(self) -> int:
        """Decrypt the complete records, and return how many of them were not full.

        OpenSSL gets one record at a time, since it would skip any number of those without data. A key
        update takes as long as 16 other records, and a partial one blocks every later write.
        """
        ciphertext, start, short_record_count = self._ciphertext, 0, 0
        while (end := start + _TLS_HEADER_SIZE) <= len(ciphertext):
            if (end := end + (ciphertext[end - 2] << 8) + ciphertext[end - 1]) > len(ciphertext):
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
            start = end
        self._ciphertext = ciphertext[start:]
        return short_record_count

    def _deliver_frames(self, size: int, short_record_count: int) -> float:
        """Deliver complete frames until the peer is over its rate, and return the seconds to pause.

        `size` is that of the new ciphertext, so that padding is not free. A correct sender ends each short
        record with a frame, and any other short record costs as much as one.
        """
        decoder, pause_s = self._decoder, 0.0
        while (buffered_size := len(decoder.buffer)) and self._deferred_frame is None:
            if pause_s or self._is_closed:
                break
            limits = self._budget.limits
            frame = decoder.take_frame(self.max_frame_size, limits.accepts_compression, limits.accepts_deltas)
            if frame is None:
                break
            self.traffic.received_frame_bytes += len(frame)
            self._has_authenticated_frame = bool(self.remote_key)
            self._handler.handle_frame(self, frame)
            if (expansion_size := len(frame) + len(decoder.buffer) - buffered_size) > 0:
                size += expansion_size
            pause_s = self._charge(size, 1)
            size, short_record_count = 0, short_record_count - 1
        if size or short_record_count > 0:
            pause_s = max(pause_s, self._charge(size, max(short_record_count, 0)))
        return pause_s

    def _charge(self, size: int, frame_count: int) -> float:
        """Return the seconds to pause, which include those that the handler has requested."""
        budget, requested_s, self._requested_pause_s = self._budget, self._requested_pause_s, 0.0
        cost_s = size * budget.byte_cost_s + frame_count * budget.frame_cost_s
        return max(budget.bucket.borrow(cost_s, time.monotonic()), requested_s)

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
