"""The schedules and bills that one header refers to. Each is read once, and without other sites' leaves."""

import logging
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np

from gridquorum.client import ReadError, VerifyingReader
from gridquorum.market.schedule import compute_totals
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.outcome import ScheduleRow, ScheduleSummary, ScheduleTotals
from gridquorum.protocol.units import HORIZON

MAX_SETTLED_INTERVAL_COUNT: Final = 96
# The schedules that are searched for intervals which have begun and are not settled yet.
MAX_SCHEDULE_COUNT: Final = 16

_logger = logging.getLogger(__name__)


class SettledInterval(NamedTuple):
    height: int
    summary: BillsSummary
    # None unless the gateway has a site's key.
    bill: Bill | None


class LoadedSchedule(NamedTuple):
    # Of the block that published it.
    time_ms: int
    summary: ScheduleSummary
    totals: ScheduleTotals
    # None unless the gateway has the key of a site that had joined by then.
    row: ScheduleRow | None


@dataclass(frozen=True)
class Documents:
    header: Header
    # By height, the newest first. The first is the schedule in force.
    schedules: dict[int, LoadedSchedule] = field(default_factory=dict)
    # The oldest first.
    settled: list[SettledInterval] = field(default_factory=list)
    # By unsettled interval: the schedule that binds it.
    planned: dict[int, LoadedSchedule] = field(default_factory=dict)

    @property
    def schedule(self) -> LoadedSchedule | None:
        return next(iter(self.schedules.values()), None)


class DocumentLoader:
    def __init__(self, genesis: Genesis, reader: VerifyingReader, site: int | None) -> None:
        self._genesis, self._reader, self._site = genesis, reader, site
        self._schedules: dict[int, LoadedSchedule] = {}
        self._settled: dict[int, SettledInterval] = {}

    async def load(self, header: Header, previous: Documents | None) -> Documents:
        """Raises ReadError without the latest schedule and bills. Older ones may have been moved away."""
        new, old = header.outcome, previous.header.outcome if previous else None
        if previous and old and (new.schedule, new.bills) == (old.schedule, old.bills):
            return Documents(header, previous.schedules, previous.settled, previous.planned)
        documents = Documents(header)
        for load, loaded in (
            (self._load_schedules, documents.schedules),
            (self._load_bills, documents.settled),
        ):
            try:
                await load(documents)
            except ReadError as error:
                if not loaded:
                    raise
                _logger.warning("cannot read an older schedule or bill: %s", error)
        self._schedules = dict(documents.schedules)
        self._settled = {interval.height: interval for interval in documents.settled}
        return documents

    async def _load_schedules(self, documents: Documents) -> None:
        outcome = documents.header.outcome
        first_unsettled = outcome.bills.interval + 1 if outcome.bills else self._genesis.first_interval
        while (reference := outcome.schedule) and len(documents.schedules) < MAX_SCHEDULE_COUNT:
            height = reference.height
            if (loaded := self._schedules.get(height) or await self._read_schedule(height)) is None:
                return
            documents.schedules[height] = self._schedules[height] = loaded
            first_interval = loaded.summary.first_interval
            binding_interval = reference.binding_interval or first_interval
            for interval in range(max(binding_interval, first_unsettled), first_interval + HORIZON):
                documents.planned.setdefault(interval, loaded)
            if binding_interval <= first_unsettled or height == 1:
                return
            outcome = (await self._reader.read_header(height - 1)).value.outcome

    async def _load_bills(self, documents: Documents) -> None:
        height = reference.height if (reference := documents.header.outcome.bills) else 0
        while height and len(documents.settled) < MAX_SETTLED_INTERVAL_COUNT:
            if (settled := self._settled.get(height) or await self._read_settled(height)) is None:
                return
            self._settled[height] = settled
            documents.settled.insert(0, settled)
            height = settled.summary.previous_height

    async def _read_schedule(self, height: int) -> LoadedSchedule | None:
        if self._has_own_leaf(height):
            own = await self._reader.read_own_row(height)
            proof, (summary, row) = own.proof, own.value or (None, None)
        else:
            public = await self._reader.read_schedule_summary(height)
            proof, summary, row = public.proof, public.value, None
        if summary is None:
            return None
        totals = summary.totals or await self._sum_rows(height)
        return LoadedSchedule(proof.header.context.time_ms, summary, totals, row)

    async def _sum_rows(self, height: int) -> ScheduleTotals:
        """For a schedule that release 0.1.0 stored."""
        schedule = (await self._reader.read_schedule(height)).value
        rows = schedule.rows if schedule else ()
        return compute_totals(
            np.array([decode_power_vector(row.power_w) for row in rows]),
            np.array([row.round for row in rows]),
            [site for site, card in enumerate(self._genesis.sites) if card.is_grid_connection],
        )

    async def _read_settled(self, height: int) -> SettledInterval | None:
        if not self._has_own_leaf(height):
            summary = (await self._reader.read_bills_summary(height)).value
            return None if summary is None else SettledInterval(height, summary, None)
        own = (await self._reader.read_own_bill(height)).value
        return None if own is None else SettledInterval(height, *own)

    def _has_own_leaf(self, height: int) -> bool:
        return self._site is not None and self._reader.members.has_leaf(self._site, height)
