"""Follows every finalized header."""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Final

from gridquorum.client.client import Client
from gridquorum.client.reader import Reader
from gridquorum.client.verifier import Verifier
from gridquorum.client.verifying_reader import ReadError
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import Subscribe, Update
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.errors import SafetyError
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.proofs import are_conflicting

MAX_BUFFERED_HEADER_COUNT: Final = 1024
# While a gap lasts, one more validator is asked after each such delay.
GAP_HEDGE_DELAY_S: Final = 0.5
GAP_RETRY_DELAY_S: Final = 0.1


class Observer(Client):
    """Calls `on_header` for each height in order, from `first_height` or else from the first one pushed.

    All f + 1 validators push, so none of them can delay a header. Heights that were not pushed are read.
    With `max_gap_size`, a longer run of missed heights is skipped instead.
    """

    has_standbys = True

    def __init__(
        self,
        verifier: Verifier,
        key: SigningKey,
        on_header: Callable[[Header], None],
        first_height: int | None = None,
        max_gap_size: int | None = None,
    ) -> None:
        super().__init__(verifier, key)
        self._on_header, self._max_gap_size = on_header, max_gap_size
        self._next_height = first_height or 0
        self._known_height = 0
        self._last_header: Header | None = None
        self._buffered: dict[int, Header] = {}
        self._reader = Reader(verifier, key)
        self._gap_task: asyncio.Task[None] | None = None

    def close(self) -> None:
        super().close()
        self._reader.close()
        if self._gap_task is not None:
            self._gap_task.cancel()

    def handle_connect(self, validator: int) -> None:
        self._check_branch(validator)
        self.links.connections[validator].send(encode(Subscribe(None, is_relay=True)))
        super().handle_connect(validator)

    def handle_update(self, validator: int, update: Update) -> None:
        super().handle_update(validator, update)
        if update.proof.header.context.height >= self._next_height:
            self._add_header(self.verifier.verify_header(update.proof))
        if self._has_gap() and self._gap_task is None:
            self._gap_task = self._loop.create_task(self._fill_gaps())
            self._gap_task.add_done_callback(self._finish_gap_task)

    def _has_gap(self) -> bool:
        return self._known_height >= self._next_height > 0 and not self._is_closed

    def _add_header(self, header: Header) -> None:
        height = header.context.height
        self._next_height = self._next_height or height
        if self._max_gap_size is not None and height - self._next_height > self._max_gap_size:
            self._next_height = height
            self._buffered.clear()
        self._known_height = max(self._known_height, height)
        if 0 <= height - self._next_height < MAX_BUFFERED_HEADER_COUNT:
            self._buffered[height] = header
        while self._next_height in self._buffered and not self._is_closed:
            header = self._buffered[self._next_height]
            # The verifier sees only the first header of each page.
            if self._last_header and are_conflicting(self._last_header, header):
                raise SafetyError(f"the header of height {self._next_height} is on another side of a fork")
            self._last_header = header
            self._next_height += 1
            try:
                self._on_header(self._buffered.pop(self._next_height - 1))
            except Exception as error:
                # The header is verified, so closing its connection would only hide the error.
                self._loop.call_exception_handler({"message": "`on_header` failed", "exception": error})

    async def _fill_gaps(self) -> None:
        """Read from up to f + 1 validators at once, so that a slow one cannot set the pace."""
        connections = self.links.connections
        idle = deque(sorted(self.links.order, key=lambda validator: validator not in connections))
        reads: list[asyncio.Task[None]] = []
        try:
            while self._has_gap():
                if len(reads) < self.links.candidate_count:
                    reads.append(self._loop.create_task(self._read_gap(idle)))
                done, _ = await asyncio.wait(
                    reads, timeout=GAP_HEDGE_DELAY_S, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    reads.remove(task)
                    task.result()
        finally:
            for task in reads:
                task.cancel()
        self._gap_task = None

    async def _read_gap(self, idle_validators: deque[int]) -> None:
        validator = idle_validators.popleft()
        while self._has_gap():
            try:
                page = await self._reader.read_headers(self._next_height, validator)
            except ReadError:
                idle_validators.append(validator)
                validator = idle_validators.popleft()
                await asyncio.sleep(GAP_RETRY_DELAY_S)
            else:
                for header in page.value:
                    self._add_header(header)
        idle_validators.appendleft(validator)

    def _finish_gap_task(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            task.result()  # Passes a SafetyError to the loop's exception handler.
