"""Follows every finalized header."""

import asyncio
from collections.abc import Callable
from typing import Final

from gridquorum.client.client import Client
from gridquorum.client.reader import Reader
from gridquorum.client.verifier import Verifier
from gridquorum.client.verifying_reader import ReadError
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import Subscribe, Update
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.keys import SigningKey

MAX_BUFFERED_HEADER_COUNT: Final = 1024
GAP_READ_TIMEOUT_S: Final = 1.0
GAP_RETRY_DELAY_S: Final = 0.1


class Observer(Client):
    """Calls `on_header` for each height in order, from `first_height` or else from the first one pushed.

    All f + 1 validators push, so none of them can delay a header. Heights that were not pushed are read.
    """

    has_standbys = True

    def __init__(
        self,
        verifier: Verifier,
        key: SigningKey,
        on_header: Callable[[Header], None],
        first_height: int | None = None,
    ) -> None:
        super().__init__(verifier, key)
        self._on_header = on_header
        self._next_height = first_height or 0
        self._known_height = 0
        self._buffered: dict[int, Header] = {}
        self._reader = Reader(verifier, key, GAP_READ_TIMEOUT_S)
        self._gap_task: asyncio.Task[None] | None = None

    def close(self) -> None:
        super().close()
        self._reader.close()
        if self._gap_task is not None:
            self._gap_task.cancel()

    def handle_connect(self, validator: int) -> None:
        self.links.connections[validator].send(encode(Subscribe(None, is_relay=True)))
        super().handle_connect(validator)

    def handle_update(self, validator: int, update: Update) -> None:
        super().handle_update(validator, update)
        if update.proof.header.context.height >= self._next_height:
            self._add_header(self.verifier.verify_header(update.proof))
        if self._known_height >= self._next_height > 0 and self._gap_task is None and not self._is_closed:
            self._gap_task = self._loop.create_task(self._fill_gaps())
            self._gap_task.add_done_callback(self._finish_gap_task)

    def _add_header(self, header: Header) -> None:
        height = header.context.height
        self._next_height = self._next_height or height
        self._known_height = max(self._known_height, height)
        if 0 <= height - self._next_height < MAX_BUFFERED_HEADER_COUNT:
            self._buffered[height] = header
        while self._next_height in self._buffered and not self._is_closed:
            self._next_height += 1
            try:
                self._on_header(self._buffered.pop(self._next_height - 1))
            except Exception as error:
                # The header is verified, so closing its connection would only hide the error.
                self._loop.call_exception_handler({"message": "`on_header` failed", "exception": error})

    async def _fill_gaps(self) -> None:
        while self._known_height >= self._next_height and not self._is_closed:
            try:
                result = await self._reader.read_header(self._next_height)
            except ReadError:
                await asyncio.sleep(GAP_RETRY_DELAY_S)
            else:
                self._add_header(result.value)
        self._gap_task = None

    def _finish_gap_task(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            task.result()  # Passes a SafetyError to the loop's exception handler.
