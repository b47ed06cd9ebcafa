"""Reads from the validators, over one connection to each that is asked."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import Final, TypeVar

from gridquorum.client.verifier import Verifier
from gridquorum.client.verifying_reader import ReadError, VerifyingReader
from gridquorum.network import Connection, ConnectionLimits, HandshakeError, connect
from gridquorum.protocol.client_messages import (
    Query,
    Read,
    ReadFailure,
    ReadResult,
    ServerMessage,
    StatusReport,
    StatusRequest,
)
from gridquorum.protocol.encoding import decode_union, encode
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.keys import SigningKey

READ_LIMITS: Final = ConnectionLimits(
    # Holds the largest block of 50,000 sites.
    max_frame_size=128 << 20,
    bytes_per_second=256 << 20,
    frames_per_second=16_384,
    max_send_buffer_size=1 << 20,
)
READ_TIMEOUT_S: Final = 5.0

AnswerT = TypeVar("AnswerT", ReadResult, StatusReport)


class Reader(VerifyingReader):
    def __init__(self, verifier: Verifier, key: SigningKey, timeout_s: float = READ_TIMEOUT_S) -> None:
        super().__init__(verifier, key.public_key)
        self._key, self._timeout_s = key, timeout_s
        self._sessions: defaultdict[int, ReadSession] = defaultdict(ReadSession)

    async def read_status(self, validator: int) -> StatusReport:
        """Read what a validator claims about itself. One that is catching up admits no clients."""
        try:
            return await self._ask(validator, StatusRequest, StatusReport)
        except (DecodeError, HandshakeError, OSError) as error:
            raise ReadError(str(error) or "timed out") from error

    def close(self) -> None:
        for session in self._sessions.values():
            session.close()

    async def _request(self, validator: int, query: Query, height: int | None) -> ReadResult:
        return await self._ask(validator, partial(Read, query=query, height=height), ReadResult)

    async def _ask(
        self,
        validator: int,
        create_request: Callable[[int], Read | StatusRequest],
        answer_type: type[AnswerT],
    ) -> AnswerT:
        genesis, session = self._verifier.genesis, self._sessions[validator]
        async with asyncio.timeout(self._timeout_s):
            async with session.connect_lock:
                if session.connection is None:
                    card = self._verifier.committee.cards[validator]
                    await connect(card, self._key, genesis.fingerprint, READ_LIMITS, session)
            answer = await session.request(create_request)
        if not isinstance(answer, answer_type):
            raise DecodeError(f"it answered with a {type(answer).__name__}, expected {answer_type.__name__}")
        return answer


class ReadSession:
    """Matches one validator's answers to requests."""

    def __init__(self) -> None:
        self.connection: Connection | None = None
        self.connect_lock = asyncio.Lock()
        self._request_count = 0
        self._answers: dict[int, asyncio.Future[ReadResult | StatusReport]] = {}

    async def request(
        self, create_request: Callable[[int], Read | StatusRequest]
    ) -> ReadResult | StatusReport:
        if self.connection is None:
            raise ConnectionError("the connection closed")
        request_id = self._request_count = self._request_count + 1
        answer: asyncio.Future[ReadResult | StatusReport] = asyncio.get_running_loop().create_future()
        self._answers[request_id] = answer
        self.connection.send(encode(create_request(request_id)))
        try:
            return await answer
        finally:
            del self._answers[request_id]

    def close(self) -> None:
        if self.connection is not None:
            self.connection.close()

    def handle_connect(self, connection: Connection) -> None:
        self.connection = connection

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        try:
            message = decode_union(frame, ServerMessage)
        except DecodeError as error:
            self._fail_requests(error)
            raise
        if not isinstance(message, ReadResult | StatusReport | ReadFailure):
            return
        if (answer := self._answers.get(message.request_id)) is None or answer.done():
            return
        if not isinstance(message, ReadFailure):
            answer.set_result(message)
        else:
            answer.set_exception(ReadError(f"{message.cause!r} (its height is {message.latest_height})"))

    def handle_disconnect(self, connection: Connection) -> None:
        if connection is self.connection:
            self.connection = None
            self._fail_requests(ConnectionError("the connection closed"))

    def _fail_requests(self, error: Exception) -> None:
        for answer in self._answers.values():
            if not answer.done():
                answer.set_exception(error)
