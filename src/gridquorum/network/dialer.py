"""Connects to a validator, and reconnects."""

import asyncio
import logging
import random
from collections.abc import Callable
from typing import Final

from gridquorum.network.connection import (
    HANDSHAKE_TIMEOUT_CAUSE,
    HANDSHAKE_TIMEOUT_S,
    ReceiveBudget,
    TlsConnection,
)
from gridquorum.network.handshake import HandshakeError, Verdict, answer_challenge
from gridquorum.network.interfaces import Connection, ConnectionLimits, Handler
from gridquorum.network.shards import format_server_name
from gridquorum.network.tcp import MAX_ROUND_TRIP_S, open_transport
from gridquorum.network.tls import get_client_context, get_server_key
from gridquorum.protocol.encoding import Digest, decode
from gridquorum.protocol.genesis import ValidatorCard
from gridquorum.protocol.keys import SigningKey

MIN_BACKOFF_S: Final = 0.05
MAX_BACKOFF_S: Final = 0.8
# Dialers do not all start at once, so one that has never connected skips `redial_windows_s` this often.
EARLY_REDIAL_COUNT: Final = 4
# An attempt at a closed port costs a validator nothing, but handshakes that begin and fail may mean that it
# gets more than it can finish. Each consecutive one after the first widens the window by this factor.
WINDOW_GROWTH: Final = 2
# A connection that lasted this long resets the backoff.
STABLE_CONNECTION_S: Final = 2.0
# Of TLS, the challenge and the verdict. TCP takes one more.
HANDSHAKE_ROUND_TRIP_COUNT: Final = 3

_logger: Final = logging.getLogger(__name__)


class ConnectTimeoutError(ConnectionError):
    """The address has not answered in time."""


class HandshakeTimeoutError(ConnectTimeoutError):
    """The port is open, but the process behind it is paused, overloaded or no validator."""


class DialedConnection(TlsConnection):
    """A connection that is its own handshake handler."""

    def __init__(
        self,
        card: ValidatorCard,
        key: SigningKey,
        district: Digest,
        limits: ConnectionLimits,
        handler: Handler,
    ) -> None:
        server_name = format_server_name(key.public_key) if limits.is_client else None
        super().__init__(get_client_context(), is_server=False, handshake=self, server_name=server_name)
        self._card, self._key, self._district = card, key, district
        self._limits, self._final_handler = limits, handler
        self._has_responded = False
        self.mismatch: HandshakeError | None = None
        self.handshake_ended = asyncio.Event()
        self.closed = asyncio.Event()

    def connection_lost(self, exc: Exception | None) -> None:
        self.handshake_ended.set()
        self.closed.set()
        super().connection_lost(exc)

    async def wait_for_handshake(self, max_silence_s: float) -> None:
        """Close the connection if the handshake gets no input for `max_silence_s`."""
        while not self.handshake_ended.is_set():
            try:
                async with asyncio.timeout_at(self._handshake_input_s + max_silence_s):
                    await self.handshake_ended.wait()
            except TimeoutError:
                if not (self.remote_key or self.is_opening(max_silence_s)):
                    self.close(HANDSHAKE_TIMEOUT_CAUSE)
                    return

    def handle_connect(self, connection: Connection) -> None:
        if (server_key := get_server_key(self.session)) != self._card.tls_key:
            actual = server_key.hex() if server_key else "not an Ed25519 key"
            self._reject(HandshakeError(f"its TLS key is {actual}, expected {self._card.tls_key.hex()}"))

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        if not self._has_responded:
            self._has_responded = True
            try:
                self.send(answer_challenge(frame, self._key, self._district, self._card.tls_key))
            except HandshakeError as error:
                self._reject(error)
        elif (cause := decode(frame, Verdict).refusal_cause) is not None:
            self._reject(HandshakeError(f"it refused the connection: {cause!r}", is_key_refused=True))
        else:
            self.handshake_ended.set()
            self.attach(self._card.tls_key, ReceiveBudget(self._limits), self._final_handler)

    def handle_disconnect(self, connection: Connection) -> None:
        pass

    def _reject(self, mismatch: HandshakeError) -> None:
        self.mismatch = mismatch
        self.close(str(mismatch))


async def connect(
    card: ValidatorCard,
    key: SigningKey,
    district: Digest,
    limits: ConnectionLimits,
    handler: Handler,
    timeout_s: float = HANDSHAKE_TIMEOUT_S,
    on_open: Callable[[DialedConnection, float], object] = lambda *_: None,
) -> DialedConnection:
    """Make one attempt. Raises HandshakeError on a mismatch of key, version or district, else OSError.

    Each step of the handshake may take `timeout_s` beyond the round trip that TCP took to connect.
    `on_open` gets the connection before its handshake, and that round trip.
    """
    name = f"validator {card.name!r} at {card.host}:{card.port}"
    try:
        transport, round_trip_s = await open_transport(card.host, card.port)
    except TimeoutError as error:
        cause = f"the connection attempt timed out after {MAX_ROUND_TRIP_S:g} s"
        raise ConnectTimeoutError(f"{name}: {cause}") from error
    except (OSError, UnicodeError) as error:  # UnicodeError: `host` is not a valid host name.
        raise ConnectionError(f"{name}: {error}") from error
    if transport.is_closing():
        raise ConnectionError(f"{name}: the remote end closed the connection")
    connection = DialedConnection(card, key, district, limits, handler)
    connection.handshake_timeout_s += HANDSHAKE_ROUND_TRIP_COUNT * round_trip_s
    transport.set_protocol(connection)
    connection.connection_made(transport)
    on_open(connection, round_trip_s)
    try:
        await connection.wait_for_handshake(timeout_s + round_trip_s)
    except asyncio.CancelledError:
        connection.close()
        raise
    if mismatch := connection.mismatch:
        raise HandshakeError(
            f"{name}: {connection.close_cause}", mismatch.rules_version, mismatch.is_key_refused
        )
    if not connection.remote_key:
        has_timed_out = connection.close_cause == HANDSHAKE_TIMEOUT_CAUSE
        error_type = HandshakeTimeoutError if has_timed_out else ConnectionError
        raise error_type(f"{name}: {connection.close_cause}")
    return connection


class Dialer:
    """Keeps one connection to a validator open. Create it inside a running event loop."""

    def __init__(
        self,
        card: ValidatorCard,
        key: SigningKey,
        district: Digest,
        limits: ConnectionLimits,
        handler: Handler,
    ) -> None:
        # Why the latest attempt failed; None before the first failure and while connected.
        self.last_error: Exception | None = None
        self._arguments = (card, key, district, limits, handler)
        self._min_window_s, self._max_window_s = limits.redial_windows_s
        # Set from the start of the handshake on. It may have closed.
        self.connection: DialedConnection | None = None
        # How long the four round trips of a new connection take, judging by TCP's latest one.
        self.opening_duration_s = 0.0
        self._task = asyncio.get_running_loop().create_task(self._run())
        self._task.add_done_callback(_report_failure)

    def close(self) -> None:
        self._task.cancel()
        if self.connection is not None:
            self.connection.close()

    def _set_connection(self, connection: DialedConnection, round_trip_s: float) -> None:
        self.connection = connection
        self.opening_duration_s = (1 + HANDSHAKE_ROUND_TRIP_COUNT) * round_trip_s

    async def _run(self) -> None:
        loop = asyncio.get_running_loop()
        backoff_s, early_count = MIN_BACKOFF_S, EARLY_REDIAL_COUNT
        window_s, has_handshake_failed = self._min_window_s, False
        while True:
            start_s, previous_connection = loop.time(), self.connection
            try:
                connection = await connect(*self._arguments, on_open=self._set_connection)
            except (HandshakeError, ConnectionError) as error:
                if isinstance(error, HandshakeError) and not isinstance(self.last_error, HandshakeError):
                    _logger.warning("%s", error)
                self.last_error = error
                is_repeated, has_handshake_failed = (
                    has_handshake_failed,
                    self.connection is not previous_connection,
                )
                is_widened = is_repeated and has_handshake_failed
                window_s = (
                    min(WINDOW_GROWTH * window_s, self._max_window_s) if is_widened else self._min_window_s
                )
            else:
                self.last_error, early_count = None, 0
                window_s, has_handshake_failed = self._min_window_s, False
                await connection.closed.wait()
                self.connection = None
                if loop.time() - start_s > STABLE_CONNECTION_S:
                    start_s, backoff_s = loop.time(), MIN_BACKOFF_S
            # An attempt that timed out has already waited.
            delay_s = start_s + backoff_s * random.uniform(0.5, 1) - loop.time()
            early_count -= 1
            await asyncio.sleep(max(delay_s, 0 if early_count >= 0 else random.uniform(0, window_s)))
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)


def _report_failure(task: asyncio.Task[None]) -> None:
    if not task.cancelled():
        task.get_loop().call_exception_handler({"message": "a dialer failed", "exception": task.exception()})
