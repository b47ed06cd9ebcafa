"""The schedules and bills that one header refers to. Each is read once, and without other sites' leaves."""

import logging
from dataclasses import dataclass, field, replace
from operator import attrgetter
from typing import Final, NamedTuple

import numpy as np

from gridquorum.audit.statement.records import BilledDay
from gridquorum.client import ReadError, VerifyingReader
from gridquorum.market.core.schedule import compute_totals
from gridquorum.market.settlement.capped_prices import select_horizon
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.changes import Upgrade
from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.outcome import (
    CappedPrice,
    DocumentKind,
    ScheduleReference,
    ScheduleRow,
    ScheduleSummary,
    ScheduleTotals,
)
from gridquorum.protocol.units import HORIZON

MAX_SETTLED_INTERVAL_COUNT: Final = 96
MAX_FINAL_DAY_COUNT: Final = 7
# Version 1 has no caps. The first block after the upgrade lists those of this version.
_RULES_VERSION_WITH_UNLISTED_CAPS: Final = 2

_get_references: Final = attrgetter("schedule", "bills", "final_day", "rules_version")
_logger = logging.getLogger(__name__)


class SettledInterval(NamedTuple):
    height: int
    summary: BillsSummary
    # None unless the gateway has a site's key.
    bill: Bill | None
    # Of the block that billed it.
    time_ms: int


class LoadedSchedule(NamedTuple):
    # Of the block that published it.
    time_ms: int
    summary: ScheduleSummary
    totals: ScheduleTotals
    # None unless the gateway has the key of a site that had joined by then.
    row: ScheduleRow | None
    # None until the next block has traded the schedule.
    capped_prices: tuple[CappedPrice, ...] | None = None


@dataclass(frozen=True)
class Documents:
    header: Header
    # By height, the newest first. The first is the schedule in force.
    schedules: dict[int, LoadedSchedule] = field(default_factory=dict)
    # The oldest first.
    settled: list[SettledInterval] = field(default_factory=list)
    # The oldest first. Empty unless the gateway has a site's key.
    final_days: list[BilledDay] = field(default_factory=list)
    # By unsettled interval: the schedule that binds it.
    planned: dict[int, LoadedSchedule] = field(default_factory=dict)
    # A read has failed, so `planned` may lack intervals that an older schedule binds.
    lacks_schedules: bool = False

    @property
    def schedule(self) -> LoadedSchedule | None:
        return next(iter(self.schedules.values()), None)


class DocumentLoader:
    def __init__(self, genesis: Genesis, reader: VerifyingReader, site: int | None) -> None:
        self._genesis, self._reader, self._site = genesis, reader, site
        self._schedules: dict[int, LoadedSchedule] = {}
        self._settled: dict[int, SettledInterval] = {}
        self._final_days: dict[int, BilledDay] = {}
        # By a schedule's height: the one that it has replaced.
        self._predecessors: dict[int, ScheduleReference | None] = {}

    async def load(self, header: Header, previous: Documents | None) -> Documents:
        """Raises ReadError without the latest schedule and bills. Older ones may have been moved away."""
        new, old = header.outcome, previous.header.outcome if previous else None
        is_unchanged = old is not None and _get_references(new) == _get_references(old)
        if previous and is_unchanged and not previous.lacks_schedules:
            return replace(previous, header=header)
        documents = Documents(header)
        try:
            await self._load_schedules(documents)
        except ReadError as error:
            if not documents.schedules:
                raise
            _logger.warning("cannot read an older schedule: %s", error)
            documents = replace(documents, lacks_schedules=True)
        else:
            self._schedules = dict(documents.schedules)
            self._predecessors = {
                height: item for height, item in self._predecessors.items() if height in documents.schedules
            }
        try:
            await self._load_bills(documents)
        except ReadError as error:
            if not documents.settled:
                raise
            _logger.warning("cannot read an older bill: %s", error)
        self._settled = {interval.height: interval for interval in documents.settled}
        try:
            await self._load_final_days(documents)
        except ReadError as error:
            if not documents.final_days:
                raise
            _logger.warning("cannot read an older final bill: %s", error)
        self._final_days = {day.height: day for day in documents.final_days}
        return documents

    async def _load_schedules(self, documents: Documents) -> None:
        """Follow the schedules back to the one that binds the first unsettled interval."""
        first_unsettled = self._get_unsettled_interval(documents.header)
        reference = documents.header.outcome.schedule
        while reference:
            height = reference.height
            if (loaded := self._schedules.get(height) or await self._read_schedule(height)) is None:
                return
            if loaded.capped_prices is None and height < documents.header.context.height:
                prices = await self._read_capped_prices(height, loaded.summary, documents.header)
                loaded = loaded._replace(capped_prices=prices)
            documents.schedules[height] = self._schedules[height] = loaded
            first_interval = loaded.summary.first_interval
            binding_interval = reference.binding_interval or first_interval
            for interval in range(max(binding_interval, first_unsettled), first_interval + HORIZON):
                documents.planned.setdefault(interval, loaded)
            if binding_interval <= first_unsettled or height == 1:
                return
            if height not in self._predecessors:
                parent = await self._reader.read_header(height - 1)
                self._predecessors[height] = parent.value.outcome.schedule
            reference = self._predecessors[height]

    def _get_unsettled_interval(self, header: Header) -> int:
        return header.outcome.bills.interval + 1 if header.outcome.bills else self._genesis.first_interval

    async def _read_capped_prices(
        self, height: int, summary: ScheduleSummary, latest: Header
    ) -> tuple[CappedPrice, ...] | None:
        """Return those of the schedule at `height`, or None if no header up to `latest` lists them."""
        header = latest if latest.context.height == height + 1 else await self._read_header(height + 1)
        if DocumentKind.CAPPED_PRICES in header.outcome.document_kinds:
            return (await self._reader.read_capped_prices(height + 1)).value
        if header.outcome.rules_version != _RULES_VERSION_WITH_UNLISTED_CAPS:
            return header.outcome.capped_prices
        for applied in self._reader.members.changes:
            if isinstance(applied.change, Upgrade) and height < applied.height < latest.context.height:
                first_interval = self._get_unsettled_interval(await self._read_header(applied.height))
                prices = (await self._read_header(applied.height + 1)).outcome.capped_prices
                return select_horizon(prices, summary.first_interval - first_interval)
        return None

    async def _read_header(self, height: int) -> Header:
        return (await self._reader.read_header(height)).value

    async def _load_bills(self, documents: Documents) -> None:
        height = reference.height if (reference := documents.header.outcome.bills) else 0
        while height and len(documents.settled) < MAX_SETTLED_INTERVAL_COUNT:
            if (settled := self._settled.get(height) or await self._read_settled(height)) is None:
                return
            self._settled[height] = settled
            documents.settled.insert(0, settled)
            height = settled.summary.previous_height

    async def _load_final_days(self, documents: Documents) -> None:
        height = reference.height if (reference := documents.header.outcome.final_day) else 0
        while self._has_own_leaf(height) and len(documents.final_days) < MAX_FINAL_DAY_COUNT:
            if height not in self._final_days:
                if (final := (await self._reader.read_own_final_bill(height)).value) is None:
                    return
                self._final_days[height] = BilledDay(height, *final)
            documents.final_days.insert(0, self._final_days[height])
            height = documents.final_days[0].day.previous_height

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
        if self._has_own_leaf(height):
            own = await self._reader.read_own_bill(height)
            proof, (summary, bill) = own.proof, own.value or (None, None)
        else:
            public = await self._reader.read_bills_summary(height)
            proof, summary, bill = public.proof, public.value, None
        return (
            None if summary is None else SettledInterval(height, summary, bill, proof.header.context.time_ms)
        )

    def _has_own_leaf(self, height: int) -> bool:
        return self._site is not None and self._reader.members.has_leaf(self._site, height)
