"""Reads what a site's statement needs: its bills, its rows, its readings and the headers' flags."""

from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from gridquorum.client import VerifyingReader
from gridquorum.market.metering.gap_checks import RULE_DISTRICT_GAP
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.changes import MeterExchange
from gridquorum.protocol.client_messages import HEADER_PAGE_SIZE
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Flag, Rejection, ScheduleRow, ScheduleSummary
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, Reading
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.protocol.units import HORIZON, INTERVAL_MS


class AcceptedReading(NamedTuple):
    # The number of exchanges and rebases before it. Registers are comparable only if that is equal.
    service_count: int
    reading: Reading


class BilledInterval(NamedTuple):
    height: int
    summary: BillsSummary
    bill: Bill
    # Accepted since the previous bill. Of an interval that was measured exactly, only the last is needed.
    readings: list[AcceptedReading]


class Trade(NamedTuple):
    # Of the schedule. The next block books it.
    height: int
    binding_interval: int
    summary: ScheduleSummary
    row: ScheduleRow


@dataclass
class RaisedFlag:
    height: int
    time_ms: int
    flag: Flag
    # The site's entries that the same block rejected.
    rejections: list[Rejection]
    closed_height: int | None = None

    @classmethod
    def from_header(cls, header: Header, flag: Flag, site: int | None) -> "RaisedFlag":
        rejections = [item for item in header.outcome.rejections if site is not None and item.site == site]
        return cls(header.context.height, header.context.time_ms, flag, rejections)


@dataclass
class Records:
    """In ascending order. The bills may begin before the period, since an estimate is corrected later."""

    # Of the ledger when it was read.
    height: int
    intervals: list[BilledInterval] = field(default_factory=list)
    trades: list[Trade] = field(default_factory=list)
    flags: list[RaisedFlag] = field(default_factory=list)
    # The last height with an earlier release's rules, and their version; 0 if there is none.
    earlier_rules_height: int = 0
    earlier_rules_version: int = 0


class Collector:
    """`reader` has the site's owner or bidding key. `on_progress` gets the share that is done."""

    def __init__(
        self, reader: VerifyingReader, members: Members, site: int, on_progress: Callable[[float], None]
    ) -> None:
        self._reader, self._site, self._on_progress = reader, site, on_progress
        self._card = members.sites[site]
        feeders: list[str | None] = [card.feeder for card in members.feeders]
        self._feeder = feeders.index(self._card.feeder) if self._card.feeder in feeders else None
        self._service_heights = [
            change.service_height
            for applied in members.changes
            if isinstance(change := applied.change, MeterExchange)
            and members.get_meter_index(change.meter) == site
        ]
        self._first_height = 1

    async def collect_records(self, period: range) -> Records:
        """`period` holds interval numbers. Flags are those from its start until its last bill or the tip."""
        tip = (await self._reader.read_header()).value
        records = Records(tip.context.height)
        if (await self._reader.read_header(1)).value.rules_version < RULES_VERSION:
            height = await self._find_height(tip, lambda header: header.rules_version == RULES_VERSION)
            records.earlier_rules_height = height - (tip.rules_version == RULES_VERSION)
            earlier = await self._reader.read_header(records.earlier_rules_height)
            records.earlier_rules_version = earlier.value.rules_version
        last_height = await self._find_height(tip, lambda header: _is_billed(header, period.stop - 1))
        records.intervals = await self._read_bills(last_height, period)
        start_ms = period.start * INTERVAL_MS
        if records.intervals:
            start_ms = min(start_ms, records.intervals[0].bill.interval * INTERVAL_MS)
            records.trades = await self._read_trades(last_height, records.intervals[0].bill.interval)
        # The first bill ever also needs the reading before its interval, however old that is.
        if not records.intervals or records.intervals[0].summary.previous_height:
            start_ms -= MAX_CLOCK_SKEW_MS
            self._first_height = await self._find_height(tip, lambda item: item.context.time_ms >= start_ms)
        records.flags = await self._read_flags(last_height)
        await self._read_readings(records.intervals)
        return records

    async def _find_height(self, tip: Header, is_reached: Callable[[Header], bool]) -> int:
        """Return the first height at which the monotonic `is_reached` holds, or else the tip's."""
        low, high = 1, tip.context.height
        while low < high and is_reached(tip):
            middle = (low + high) // 2
            if is_reached((await self._reader.read_header(middle)).value):
                high = middle
            else:
                low = middle + 1
        return high

    async def _read_bills(self, height: int, period: range) -> list[BilledInterval]:
        """Go back to a bill before the period that ends with a reading, so that no estimate is pending."""
        intervals = []
        while height:
            result = await self._reader.read_own_bill(height)
            if result.value is None or (reference := result.proof.header.outcome.bills) is None:
                break
            summary, bill = result.value
            if bill.interval < period.stop:
                intervals.append(BilledInterval(reference.height, summary, bill, []))
            if bill.interval < period.start and not bill.is_estimated:
                break
            height = summary.previous_height
        return intervals[::-1]

    async def _read_trades(self, height: int, first_interval: int) -> list[Trade]:
        trades = []
        while height:
            result = await self._reader.read_own_row(height)
            if result.value is None or (reference := result.proof.header.outcome.schedule) is None:
                break
            summary, row = result.value
            # The plan before a correction ends one interval later.
            if (
                summary.first_interval + HORIZON + (reference.corrected_interval is not None)
                <= first_interval
            ):
                break
            # Without a binding interval, the plan has not been traded yet.
            if reference.binding_interval is not None:
                trades.append(Trade(reference.height, reference.binding_interval, summary, row))
            height = reference.height - 1
        return trades[::-1]

    async def _read_flags(self, height: int) -> list[RaisedFlag]:
        headers = []
        while height >= self._first_height:
            headers.append((await self._reader.read_header(height)).value)
            height = headers[-1].outcome.previous_flag_height
        flags: list[RaisedFlag] = []
        for header in reversed(headers):
            self._record_flags(header, flags)
        return flags

    def _record_flags(self, header: Header, flags: list[RaisedFlag]) -> None:
        outcome, context = header.outcome, header.context
        for flag in outcome.flags:
            is_on_feeder = flag.site is None and flag.feeder is not None and flag.feeder == self._feeder
            if flag.site == self._site or is_on_feeder or flag.rule == RULE_DISTRICT_GAP:
                flags.append(RaisedFlag.from_header(header, flag, self._site))
        for raised in flags if outcome.closed_cases else ():
            if raised.flag.case in outcome.closed_cases:
                raised.closed_height = context.height

    async def _read_readings(self, intervals: list[BilledInterval]) -> None:
        height, last_time_ms = self._first_height, -1
        for index, interval in enumerate(intervals):
            end_ms = (interval.bill.interval + 1) * INTERVAL_MS
            # Registers are cumulative, so the readings at both ends give an exact interval's energy.
            is_exact = not interval.bill.is_estimated and interval.summary.previous_height > 0
            # A service may end one series of readings and begin another at the same time.
            is_exact &= self._count_services(height - 1) == self._count_services(interval.height)
            if is_exact:
                height = await self._skip_blocks(height, interval.height, end_ms - MAX_CLOCK_SKEW_MS)
            while height <= interval.height and not (is_exact and last_time_ms >= end_ms):
                for reading in await self._read_accepted_readings(height):
                    interval.readings.append(AcceptedReading(self._count_services(height), reading))
                    last_time_ms = reading.time_ms
                height += 1
            self._on_progress((index + 1) / len(intervals))

    async def _skip_blocks(self, first_height: int, last_height: int, time_ms: int) -> int:
        """Return a height from `first_height` on that skips only blocks before `time_ms`."""
        # A bill follows its interval's end by a few blocks, unless another site's reading was late.
        while last_height > first_height:
            last_height = max(last_height - HEADER_PAGE_SIZE, first_height)
            page = (await self._reader.read_headers(last_height)).value
            if early_count := sum(header.context.time_ms < time_ms for header in page):
                return last_height + early_count
        return first_height

    def _count_services(self, height: int) -> int:
        return bisect_right(self._service_heights, height)

    async def _read_accepted_readings(self, height: int) -> list[Reading]:
        result = await self._reader.read_own_entries(height)
        rejected_indexes = {rejection.entry_index for rejection in result.proof.header.outcome.rejections}
        readings = [
            entry.payload
            for index, entry in result.value.items()
            if isinstance(entry.payload, Reading) and index not in rejected_indexes
        ]
        return sorted(readings, key=lambda reading: reading.sequence)


def _is_billed(header: Header, interval: int) -> bool:
    return header.outcome.bills is not None and header.outcome.bills.interval >= interval
