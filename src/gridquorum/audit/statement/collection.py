"""Reads what a site's statement needs: its bills, its rows, its readings and the headers' flags."""

from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from itertools import pairwise
from typing import Final

from gridquorum.audit.heights import find_height, find_time, has_header
from gridquorum.audit.statement.concurrency import gather_results, split_range
from gridquorum.audit.statement.flags import FlagReader
from gridquorum.audit.statement.readings import ReadingScanner, ReadingSpan
from gridquorum.audit.statement.records import BilledDay, BilledInterval, Records, Trade
from gridquorum.audit.statement.trades import create_empty_row
from gridquorum.client import ReadError, VerifyingReader
from gridquorum.market.metering.window import Window
from gridquorum.market.settlement.provisional_run import get_window
from gridquorum.protocol.bills import Bill, LineKind
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import ScheduleReference, ScheduleRow, ScheduleSummary
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.protocol.units import HORIZON, INTERVAL_MS

_CASE_KINDS: Final = (LineKind.HELD, LineKind.PENALTY, LineKind.RESTITUTION)


class Collector:
    """`reader` has the site's owner or bidding key. `on_progress` gets the share that is done."""

    def __init__(
        self, reader: VerifyingReader, members: Members, site: int, on_progress: Callable[[float], None]
    ) -> None:
        self._reader, self._members, self._site, self._on_progress = reader, members, site, on_progress
        self._scanner = ReadingScanner(reader)

    async def collect_records(self, period: range) -> Records:
        """`period` holds interval numbers. Flags are those from its start until its last bill or the tip."""
        reader, tip = self._reader, (await self._reader.read_header()).value
        records = Records(tip.context.height, _get_final_end(tip))
        grid_sites = self._members.list_grid_sites()
        if self._site in grid_sites[1:]:
            predecessor = grid_sites[grid_sites.index(self._site) - 1]
            records.first_readable_interval = self._members.final_intervals[predecessor]
        first_height = (await find_time(reader, tip, period.start * INTERVAL_MS)).require()
        await self._read_days(tip, period, records)
        await self._read_bills(tip, period, records)
        billed = records.select_intervals(period)
        if billed:
            await self._read_all_trades(billed, records)
            await self._read_readings(tip, period, records)
        last_height = await self._find_bills_height(tip, period.stop - 1)
        records.flags, records.unreadable_flag_height = await FlagReader(
            reader, self._members, self._site
        ).read_flags(
            first_height,
            max([last_height, *(item.height for item in records.days)]),
            any(_shows_case(item.bill) for item in billed),
        )
        return records

    async def complete_readings(
        self, records: Records, spans: Iterable[ReadingSpan], is_cross_checked: bool
    ) -> None:
        """Add every reading of `spans`. With `is_cross_checked` no validator can omit one."""
        tip = (await self._reader.read_header(records.height)).value
        for start_ms, last_height in spans:
            first_height = (await find_time(self._reader, tip, start_ms - MAX_CLOCK_SKEW_MS)).require()
            await self._scanner.read_heights(range(first_height, last_height + 1), is_cross_checked)
        records.readings = self._scanner.list_readings()

    async def _find_bills_height(self, tip: Header, interval: int) -> int:
        """Return the tip's height if `interval` has no bills yet."""
        return (await find_height(self._reader, tip, lambda header: _is_billed(header, interval))).require()

    async def _read_days(self, tip: Header, period: range, records: Records) -> None:
        if period.start >= (end_interval := min(period.stop, records.final_end_interval)):
            return
        found = await find_height(self._reader, tip, lambda header: _get_final_end(header) >= end_interval)
        height = found.require()
        while height and (final := (await self._reader.read_own_final_bill(height)).value):
            day, bill = final
            if day.intervals.start < period.stop:
                records.days.insert(0, BilledDay(height, day, bill))
            height = day.previous_height
            if day.intervals.start <= period.start:
                break
        if height and await has_header(self._reader, height):
            earlier = (await self._reader.read_final_day(height)).value
            records.earlier_cutoff_height = earlier.cutoff_height if earlier else 0

    async def _read_bills(self, tip: Header, period: range, records: Records) -> None:
        """Cover the windows of the days and the period, and find the meters of the provisional intervals."""
        first_interval, end_interval = get_window(period.start).first_interval, period.stop
        for day in (item.day.intervals for item in records.days):
            first_interval = min(first_interval, day.start)
            end_interval = max(end_interval, day.start + len(Window(day.start, len(day)).indexes))
        billed_end = min(end_interval, tip.outcome.bills.interval + 1 if tip.outcome.bills else 0)
        parts = split_range(range(max(period.start, self._members.genesis.first_interval), billed_end))
        # The first part also has the intervals before the period.
        first_end = parts[0].stop if parts else end_interval
        results = await gather_results(
            [
                self._read_first_bills(tip, range(first_interval, first_end), period, records),
                *(self._read_later_bills(tip, part) for part in parts[1:]),
            ]
        )
        records.intervals = [item for bills in results for item in reversed(bills)]

    async def _read_first_bills(
        self, tip: Header, part: range, period: range, records: Records
    ) -> list[BilledInterval]:
        """Go back through `part`, and on until a bill has the meters of the first provisional interval."""
        first_provisional, bills = max(period.start, records.final_end_interval), list[BilledInterval]()
        needs_meters = first_provisional < min(period.stop, part.stop + HORIZON)
        try:
            async for item in self._iterate_bills(tip, part[-1]):
                bills.append(item)
                needs_meters &= item.summary.is_provisional
                needs_meters &= item.bill.meters is None or item.bill.interval > first_provisional
                if item.bill.interval <= part.start and not needs_meters:
                    break
        except ReadError:
            if (
                not bills
                or bills[-1].bill.interval > period.start
                or await has_header(self._reader, bills[-1].summary.previous_height)
            ):
                raise
            records.has_moved_readings = True
        return bills

    async def _read_later_bills(self, tip: Header, part: range) -> list[BilledInterval]:
        bills = []
        async for item in self._iterate_bills(tip, part[-1]):
            bills.append(item)
            if item.bill.interval <= part.start:
                break
        return bills

    async def _iterate_bills(self, tip: Header, last_interval: int) -> AsyncIterator[BilledInterval]:
        height = await self._find_bills_height(tip, last_interval)
        while height:
            result = await self._reader.read_own_bill(height)
            if result.value is None or (reference := result.proof.header.outcome.bills) is None:
                return
            yield BilledInterval(reference.height, *result.value)
            height = result.value[0].previous_height

    async def _read_all_trades(self, billed: Sequence[BilledInterval], records: Records) -> None:
        end_heights = [billed[part[-1]].height for part in split_range(range(len(billed)))]
        results = await gather_results(
            self._read_trades(range(low, high), billed[0].bill.interval, records)
            for low, high in pairwise([0, *end_heights])
        )
        records.trades = [trade for trades in results for trade in trades]

    async def _read_trades(self, heights: range, first_interval: int, records: Records) -> list[Trade]:
        """`heights` lies between two bills, whose blocks publish no schedule."""
        height, trades = heights.stop, list[Trade]()
        while height > heights.start:
            try:
                plan = await self._read_plan(height)
            except ReadError:
                if not trades or await self._has_schedule(height):
                    raise
                # The plan before a correction ends one interval later.
                end_interval = trades[-1].summary.first_interval + HORIZON + 1
                records.first_readable_interval = max(records.first_readable_interval, end_interval)
                break
            if plan is None or plan[0].height < heights.start:
                break
            reference, summary, row = plan
            # The plan before a correction ends one interval later.
            if (
                summary.first_interval + HORIZON + (reference.corrected_interval is not None)
                <= first_interval
            ):
                break
            # Without a binding interval, the plan has not been traded yet.
            if reference.binding_interval is not None:
                result_ms = None
                if row.rest is not None and reference.height + 2 <= records.height:
                    result_ms = (await self._reader.read_header(reference.height + 2)).value.context.time_ms
                trades.append(Trade(reference.height, reference.binding_interval, summary, row, result_ms))
            height = reference.height - 1
        return trades[::-1]

    async def _read_plan(self, height: int) -> tuple[ScheduleReference, ScheduleSummary, ScheduleRow] | None:
        """Read the schedule in force. One from before the site's join still affects how later ones trade."""
        result = await self._reader.read_own_row(height)
        if (reference := result.proof.header.outcome.schedule) is None:
            return None
        if result.value is not None:
            return reference, *result.value
        if (summary := (await self._reader.read_schedule_summary(height)).value) is None:
            return None
        return reference, summary, create_empty_row(self._members, self._site, reference, summary)

    async def _has_schedule(self, height: int) -> bool:
        """Whether a validator still serves the block that published the schedule in force at `height`."""
        try:
            reference = (await self._reader.read_header(height)).value.outcome.schedule
            await self._reader.read_header(reference.height if reference else height)
        except ReadError:
            return False
        return True

    async def _read_readings(self, tip: Header, period: range, records: Records) -> None:
        first_intervals = (
            get_window(period.start).first_interval,
            *(item.day.intervals.start for item in records.days),
        )
        first_interval = min(first_intervals)
        first_height, error = await find_time(
            self._reader, tip, first_interval * INTERVAL_MS - MAX_CLOCK_SKEW_MS
        )
        # The readings up to this height cannot be used.
        unusable_height = first_height if error else 0
        records.has_moved_readings |= error is not None
        oldest_height = min([first_height, *(trade.height for trade in records.trades)])
        if (await self._reader.read_header(oldest_height)).value.rules_version < RULES_VERSION:
            found = await find_height(self._reader, tip, lambda header: header.rules_version == RULES_VERSION)
            records.earlier_rules_height = found.require() - (tip.rules_version == RULES_VERSION)
            earlier = await self._reader.read_header(records.earlier_rules_height)
            records.earlier_rules_version = earlier.value.rules_version
            unusable_height = max(unusable_height, records.earlier_rules_height)
        if unusable_height:
            time_ms = (await self._reader.read_header(unusable_height)).value.context.time_ms
            records.first_measurable_interval = (time_ms + MAX_CLOCK_SKEW_MS) // INTERVAL_MS + 1
        intervals = records.select_intervals(
            range(max(first_interval, records.first_measurable_interval - 1), 1 << 62)
        )
        first_height = max(first_height, unusable_height + 1)
        next_height = await self._scanner.read_boundaries(
            first_height, intervals, _list_service_intervals(records), self._on_progress
        )
        for day in records.days[-1:]:
            window = Window(day.day.intervals.start, len(day.day.intervals))
            end_ms = window.start_ms + len(window.indexes) * INTERVAL_MS
            await self._scanner.read_backlog(range(next_height, day.day.cutoff_height + 1), end_ms)
        records.readings = self._scanner.list_readings()


def _list_service_intervals(records: Records) -> set[int]:
    bills = [item.bill.meters or () for item in records.intervals] + [
        item.bill.meters for item in records.days
    ]
    times_ms = (time_ms for meters in bills for meter in meters for time_ms in (meter.start_ms, meter.end_ms))
    return {time_ms // INTERVAL_MS for time_ms in times_ms}


def _shows_case(bill: Bill) -> bool:
    is_blocked = bill.held_micros > 0 or (bill.account is not None and bill.account.blocked_micros > 0)
    return is_blocked or any(line.kind in _CASE_KINDS for line in bill.lines)


def _is_billed(header: Header, interval: int) -> bool:
    return header.outcome.bills is not None and header.outcome.bills.interval >= interval


def _get_final_end(header: Header) -> int:
    return header.outcome.final_day.end_interval if header.outcome.final_day else 0
