"""A site agent that follows a schedule only once the ledger has said from when it binds."""

import asyncio
import logging
from typing import Final

from gridquorum.client import Reader, ReadError, VerifiedRow, Verifier
from gridquorum.site.agent import RowCallback, SiteAgent
from gridquorum.site.agent_core import AgentCore

MIN_CONFIRMATION_DELAY_S: Final = 0.25
# During a halt, every site asks every validator at this interval.
MAX_CONFIRMATION_DELAY_S: Final = 4.0
CONFIRMATION_READ_TIMEOUT_S: Final = 1.0

_logger: Final = logging.getLogger(__name__)


class ConfirmingAgent(SiteAgent):
    """The block after the publishing one sets `binding_interval`. A halt can delay it by any time."""

    def __init__(
        self, core: AgentCore, verifier: Verifier, on_adoption: RowCallback, min_height: int
    ) -> None:
        """`min_height` is that of the schedule held before a restart. A lagging relay may send older ones."""
        super().__init__(core, verifier, on_adoption=on_adoption)
        self._min_height = min_height
        self._reader = Reader(verifier, core.key, CONFIRMATION_READ_TIMEOUT_S)
        self._confirmation: asyncio.Task[None] | None = None
        self._logged_solve = 0

    def close(self) -> None:
        super().close()
        self._reader.close()
        if self._confirmation is not None:
            self._confirmation.cancel()

    def _handle_change(self) -> None:
        super()._handle_change()
        header = self.client.request.header if self.client.request else None
        if header and (solve := header.outcome.open_solve) and solve.solve > self._logged_solve:
            self._logged_solve, trigger = solve.solve, solve.trigger.name.lower()
            extra = {"solve": solve.solve, "trigger": trigger, "block_time_ms": header.context.time_ms}
            _logger.info("solve %d (%s) is in round %d", solve.solve, trigger, solve.round, extra=extra)

    def _adopt_row(self, row: VerifiedRow) -> None:
        schedule = row.header.outcome.schedule
        if schedule is None or schedule.height < self._min_height:
            return
        if self._confirmation is not None:
            self._confirmation.cancel()
        if schedule.binding_interval is not None:
            super()._adopt_row(row)
        elif not self._is_closed:
            self._confirmation = self._loop.create_task(self._confirm_row(row))

    async def _confirm_row(self, row: VerifiedRow) -> None:
        delay_s = MIN_CONFIRMATION_DELAY_S
        while True:
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, MAX_CONFIRMATION_DELAY_S)
            try:
                header = (await self._reader.read_header(row.header.context.height + 1)).value
            except ReadError:
                continue
            self._reader.close()
            self._loop.call_soon(super()._adopt_row, VerifiedRow(header, row.row))
            return
