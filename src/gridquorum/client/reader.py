"""Reads from the validators, over one connection to each that is asked."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Final, TypeVar

from msgspec import Struct

from gridquorum.client.verifier import Verifier
from gridquorum.client.verifying_reader import ReadError, VerifyingReader
from gridquorum.network import Connection, ConnectionLimits, ConnectTimeoutError, HandshakeError, connect
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import (
    Postponement,
    Query,
    Read,
    ReadFailure,
    ReadResult,
    StatusReport,
    StatusRequest,
    WitnessRequest,
)
from gridquorum.protocol.encoding import decode, encode, get_decoder
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.keys import SigningKey

READ_LIMITS: Final = ConnectionLimits(
    # Holds the largest block of 50,000 sites.
    max_frame_size=128 << 20,
    bytes_per_second=256 << 20,
    frames_per_second=16_384,
    max_send_buffer_size=1 << 20,
    is_client=True,
)
# Both apply to an answer, and to each step of a handshake. The link's round trips come on top.
READ_TIMEOUT_S: Final = 5.0
STATUS_TIMEOUT_S: Final = 2.0
# A latest answer that is older is compared with other validators', at most this often.
MAX_UNCHECKED_AGE_S: Final = 10.0
# TCP's slow start delivers about 200 kB in this many round trips.
ANSWER_ROUND_TRIP_COUNT: Final = 4
MAX_STATUS_BYTES: Final = 256 << 10
# Holds the longest proof and all handovers, or the documents of a few thousand sites.
MAX_BASE_ANSWER_BYTES: Final = 16 << 20
# Twice what a site adds to a block or a schedule, for the sites whose joining the reader has yet to see.
MAX_ANSWER_BYTES_PER_SITE: Final = 4096
# Of requests that have timed out too, since their answers may still come.
MAX_UNANSWERED_COUNT: Final = 65_536
_PER_SITE_QUERIES: Final = (Query.BLOCK, Query.SCHEDULE, Query.OWN_ENTRIES, Query.ROSTER, Query.CAPPED_PRICES)

_decode_answer: Final = get_decoder(ReadResult | StatusReport | ReadFailure)
_WITNESS_REQUEST_START: Final = encode(WitnessRequest(b"", 0, 0))[:2]
_POSTPONEMENT: Final = encode(Postponement())

AnswerT = TypeVar("AnswerT", ReadResult, StatusReport)


class _AnswerStart(Struct, array_like=True):
    """Decoding this skips the rest of an answer."""

    tag: int
    request_id: int


class KeyRefusedError(ReadError):
    """The validator runs, and has refused the reader's key in the handshake."""


class ReadTimeoutError(ReadError):
    """The validator has neither answered nor refused the connection."""


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except HandshakeError as error:
        raise (KeyRefusedError if error.is_key_refused else ReadError)(str(error)) from error
    except (ConnectTimeoutError, TimeoutError) as error:
        raise ReadTimeoutError(str(error) or "timed out") from error
    except (DecodeError, OSError) as error:
        raise ReadError(str(error)) from error


class Reader(VerifyingReader):
    def __init__(self, verifier: Verifier, key: SigningKey, timeout_s: float = READ_TIMEOUT_S) -> None:
        super().__init__(verifier, key.public_key)
        self._key, self._timeout_s = key, timeout_s
        self._next_comparison_s = 0.0
        self._sessions: defaultdict[int, ReadSession] = defaultdict(partial(ReadSession, verifier))

    async def open_connection(self, validator: int) -> None:
        """Do nothing if it is open. A paused validator times out soon, and a distant one does not."""
        with _convert_errors():
            await self._open_session(validator, STATUS_TIMEOUT_S)

    async def read_status(self, validator: int) -> StatusReport:
        """Read what a validator claims about itself. One that is catching up admits no clients."""
        timeout_s = min(STATUS_TIMEOUT_S, self._timeout_s)
        with _convert_errors():
            return await self._ask(validator, StatusRequest, StatusReport, MAX_STATUS_BYTES, timeout_s)

    def close(self) -> None:
        for session in self._sessions.values():
            session.close()

    async def _find_later_source(self, header: Header) -> bool:
        """A validator that is cut off keeps serving its last block. One of any `f + 1` is up to date."""
        is_recent = abs(time.time() - header.context.time_ms / 1000) <= MAX_UNCHECKED_AGE_S
        if is_recent or time.monotonic() < self._next_comparison_s:
            return False
        committee, results = self._verifier.committee, []
        reads = [asyncio.create_task(self.read_header(None, validator)) for validator in self._order]
        try:
            for read in asyncio.as_completed(reads):
                with suppress(ReadError):
                    results.append(await read)
                if len(results) > committee.size - committee.quorum:
                    break
        finally:
            for task in reads:
                task.cancel()
            await asyncio.gather(*reads, return_exceptions=True)
        self._next_comparison_s = time.monotonic() + MAX_UNCHECKED_AGE_S
        latest = max(results, key=lambda result: result.height, default=None)
        if latest is None or latest.height <= header.context.height:
            return False
        self._order.sort(key=lambda validator: validator != latest.validator)
        return True

    async def _request(self, validator: int, query: Query, height: int | None) -> ReadResult:
        site_count = len(self.members.sites) if query in _PER_SITE_QUERIES else 0
        max_bytes = min(
            MAX_BASE_ANSWER_BYTES + MAX_ANSWER_BYTES_PER_SITE * site_count, READ_LIMITS.max_frame_size
        )
        create_request = partial(Read, query=query, height=height)
        return await self._ask(validator, create_request, ReadResult, max_bytes, self._timeout_s)

    async def _ask(
        self,
        validator: int,
        create_request: Callable[[int], Read | StatusRequest],
        answer_type: type[AnswerT],
        max_answer_bytes: int,
        timeout_s: float,
    ) -> AnswerT:
        session = await self._open_session(validator, timeout_s)
        round_trip_s = session.connection.round_trip_s if session.connection else 0.0
        async with asyncio.timeout(timeout_s + ANSWER_ROUND_TRIP_COUNT * round_trip_s):
            answer = await session.request(create_request, max_answer_bytes)
        if not isinstance(answer, answer_type):
            raise DecodeError(f"it answered with a {type(answer).__name__}, expected {answer_type.__name__}")
        return answer

    async def _open_session(self, validator: int, timeout_s: float) -> "ReadSession":
        district, session = self._verifier.genesis.fingerprint, self._sessions[validator]
        failure = session.connect_failure
        async with session.connect_lock:
            # Reads that have waited for one attempt share its failure, so that their timeouts do not add up.
            if session.connect_failure is not failure and session.connect_failure is not None:
                raise session.connect_failure
            card = self._verifier.committee.cards[validator]
            # A replaced validator may still run.
            if session.connection is not None and session.connection.remote_key != card.tls_key:
                session.close()
                session = self._sessions[validator] = ReadSession(self._verifier)
            if session.connection is None:
                try:
                    await connect(card, self._key, district, READ_LIMITS, session, timeout_s)
                except ConnectTimeoutError as error:
                    session.connect_failure = error
                    raise
        return session


class ReadSession:
    """Matches one validator's answers to requests. It decodes one answer of bounded size for each."""

    def __init__(self, verifier: Verifier | None = None) -> None:
        self._verifier = verifier
        self.connection: Connection | None = None
        self._answered_connection: Connection | None = None
        self.connect_lock = asyncio.Lock()
        self.connect_failure: ConnectTimeoutError | None = None
        self._request_count = 0
        self._answers: dict[int, asyncio.Future[ReadResult | StatusReport]] = {}
        # By unanswered request of this connection.
        self._max_answer_bytes: dict[int, int] = {}

    async def request(
        self, create_request: Callable[[int], Read | StatusRequest], max_answer_bytes: int
    ) -> ReadResult | StatusReport:
        if self.connection is None:
            raise ConnectionError("the connection closed")
        if len(self._max_answer_bytes) >= MAX_UNANSWERED_COUNT:
            self.close()
            raise ConnectionError(f"it has not answered {MAX_UNANSWERED_COUNT:,} requests")
        request_id = self._request_count = self._request_count + 1
        answer: asyncio.Future[ReadResult | StatusReport] = asyncio.get_running_loop().create_future()
        self._answers[request_id], self._max_answer_bytes[request_id] = answer, max_answer_bytes
        self.connection.max_frame_size = max(self.connection.max_frame_size, max_answer_bytes)
        self.connection.send(encode(create_request(request_id)))
        try:
            return await answer
        finally:
            del self._answers[request_id]

    def close(self) -> None:
        if self.connection is not None:
            self.connection.close()

    def handle_connect(self, connection: Connection) -> None:
        self.connection, connection.max_frame_size = connection, MAX_STATUS_BYTES
        self._max_answer_bytes.clear()

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        if frame.startswith(_WITNESS_REQUEST_START):
            self._answer_witness_request(connection, decode(frame, WitnessRequest))
        elif frame == _POSTPONEMENT:
            connection.close()
        else:
            self.handle_answer(connection, frame)

    def handle_answer(self, connection: Connection, frame: bytes) -> None:
        try:
            request_id = decode(frame, _AnswerStart).request_id
            if len(frame) > (max_bytes := self._max_answer_bytes.pop(request_id, 0)):
                raise DecodeError(
                    f"its answer to request {request_id} has {len(frame)} bytes; the limit is {max_bytes}"
                )
            if not self._max_answer_bytes:
                connection.max_frame_size = MAX_STATUS_BYTES
            if (answer := self._answers.get(request_id)) is None or answer.done():
                return
            message = _decode_answer(frame)
        except DecodeError as error:
            self._fail_requests(error)
            raise
        if not isinstance(message, ReadFailure):
            answer.set_result(message)
        else:
            answer.set_exception(ReadError(f"{message.cause!r} (its height is {message.latest_height})"))

    def handle_disconnect(self, connection: Connection) -> None:
        if connection is self.connection:
            self.connection = None
            self._fail_requests(ConnectionError("the connection closed"))

    def _answer_witness_request(self, connection: Connection, request: WitnessRequest) -> None:
        """A command that uses a site's key lacks the agent's proof, and must not answer for it."""
        if self._verifier and self._verifier.is_persistent and connection is not self._answered_connection:
            self._answered_connection = connection
            connection.send(encode(self._verifier.answer_witness_request(request)))
        else:
            connection.close()

    def _fail_requests(self, error: Exception) -> None:
        for answer in self._answers.values():
            if not answer.done():
                answer.set_exception(error)
