"""Reads what a site's statement needs: its bills, its rows, its readings and the headers' flags."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Final, NamedTuple

from gridquorum.client import ReadError, VerifyingReader
from gridquorum.market.metering.retired_meters import compute_last_interval
from gridquorum.market.metering.spike_transfers import MAX_TRANSFER_INTERVAL_COUNT
from gridquorum.market.reconciliation.findings import RULE_DISTRICT_GAP
from gridquorum.protocol.bills import Bill, BillsSummary, LineKind
from gridquorum.protocol.blocks import Context, Header
from gridquorum.protocol.changes import MeterExchange, TimedMeterExchange
from gridquorum.protocol.client_messages import HEADER_PAGE_SIZE
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Flag, Reason, Rejection, ScheduleRow, ScheduleSummary
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, Reading
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.protocol.units import HORIZON, INTERVAL_MS

_CASE_KINDS: Final = (LineKind.HELD, LineKind.PENALTY, LineKind.RESTITUTION)
_JUDGED_REASONS: Final = (None, Reason.IMPLAUSIBLE_REGISTER, Reason.METER_SUSPENDED, Reason.STALE_READING)
# The bills that can have the spike of a later fall, and the spikes that compete with it for a meter's slot.
_SPIKE_HISTORY_COUNT: Final = MAX_TRANSFER_INTERVAL_COUNT + 3


class JudgedReading(NamedTuple):
    """A reading whose time or registers the ledger has judged, believed or not."""

    key: PublicKey
    # Of the service records for `key` before it. Only between two of them are registers comparable.
    service_count: int
    reading: Reading
    rejection: Reason | None
    height: int
    # The block's time, or that of the record which has retired `key`.
    arrival_ms: int

    @property
    def is_believed(self) -> bool:
        return self.rejection is None


class BilledInterval(NamedTuple):
    height: int
    summary: BillsSummary
    bill: Bill
    # Since the previous bill. Of an interval that was measured exactly, usually only those at its end.
    readings: list[JudgedReading]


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
    # The last height with an earlier release's rules, and their version; 0 if the records have none.
    earlier_rules_height: int = 0
    earlier_rules_version: int = 0
    # Earlier intervals have trades that the site cannot read: in moved heights, or by its predecessor.
    first_readable_interval: int = 0
    # Earlier bills may depend on readings or estimates in moved heights.
    first_replayable_interval: int = 0
    # If the flag of a case that the bills show was not found: the moved height that ended the search.
    unreadable_flag_height: int = 0


class Collector:
    """`reader` has the site's owner or bidding key. `on_progress` gets the share that is done.

    With `is_cross_checked` no validator can omit a reading, at the cost of asking several for each block.
    Of `complete_intervals` it reads all readings, even if they were measured exactly. So it does of the
    intervals before them whose spikes they may correct.
    """

    def __init__(
        self,
        reader: VerifyingReader,
        members: Members,
        site: int,
        on_progress: Callable[[float], None],
        is_cross_checked: bool = False,
        complete_intervals: Collection[int] = (),
    ) -> None:
        self._complete_intervals = complete_intervals
        self._reader, self._site, self._on_progress = reader, site, on_progress
        self._members, self._card = members, members.sites[site]
        self._read_entries = reader.collect_own_entries if is_cross_checked else reader.read_own_entries
        feeders: list[str | None] = [card.feeder for card in members.feeders]
        self._feeder = feeders.index(self._card.feeder) if self._card.feeder in feeders else None
        # Each with the last interval whose bill can have the previous meter's backlog.
        self._exchanges = [
            (change, compute_last_interval(applied.time_ms))
            for applied in members.changes
            if isinstance(change := applied.change, MeterExchange)
            and members.get_meter_index(change.meter) == site
        ]
        self._first_height = 1

    async def collect_records(self, period: range) -> Records:
        """`period` holds interval numbers. Flags are those from its start until its last bill or the tip."""
        tip = (await self._reader.read_header()).value
        records = Records(tip.context.height)
        grid_sites = self._members.list_grid_sites()
        if self._site in grid_sites[1:]:
            predecessor = grid_sites[grid_sites.index(self._site) - 1]
            records.first_readable_interval = self._members.final_intervals[predecessor]
        last_height = await self._find_height(tip, lambda header: _is_billed(header, period.stop - 1))
        records.intervals, is_truncated = await self._read_bills(last_height, period)
        while True:
            try:
                self._first_height = await self._find_first_height(tip, records.intervals, period)
                break
            except ReadError:
                if not records.intervals or records.intervals[0].bill.interval >= period.start:
                    raise
                records.intervals, is_truncated = records.intervals[1:], True
        if records.intervals:
            await self._read_trades(last_height, records)
        oldest_height = min([self._first_height, *(trade.height for trade in records.trades)])
        if (await self._reader.read_header(oldest_height)).value.rules_version < RULES_VERSION:
            height = await self._find_height(tip, lambda header: header.rules_version == RULES_VERSION)
            records.earlier_rules_height = height - (tip.rules_version == RULES_VERSION)
            earlier = await self._reader.read_header(records.earlier_rules_height)
            records.earlier_rules_version = earlier.value.rules_version
        records.flags, records.unreadable_flag_height = await self._read_flags(
            last_height, any(_shows_case(item.bill) for item in records.intervals)
        )
        await self._read_readings(records.intervals)
        if is_truncated and records.intervals:
            records.first_replayable_interval = max(
                self._find_replayable_interval(records.intervals), self._skip_unread_spikes(records.intervals)
            )
        return records

    async def _find_first_height(self, tip: Header, intervals: list[BilledInterval], period: range) -> int:
        """Return the height from which `intervals` need the readings, and `period` the flags."""
        # The first bill ever also needs the reading before its interval, however old that is.
        if intervals and not intervals[0].summary.previous_height:
            return (await self._reader.read_header(1)).value.context.height
        first_interval = min(period.start, intervals[0].bill.interval) if intervals else period.start
        start_ms = first_interval * INTERVAL_MS - MAX_CLOCK_SKEW_MS
        return await self._find_height(tip, lambda header: header.context.time_ms >= start_ms)

    def _find_replayable_interval(self, intervals: list[BilledInterval]) -> int:
        """Return the first interval whose bill depends on nothing before `intervals`.

        It follows a final bill, or two bills that each had a reading within and after their interval. The
        first of those ends the unread estimates, and the second any that a span without its base has left.
        """
        reported_intervals, last_interval, timely_count = set[int](), -1, 0
        for height, _, bill, readings in intervals:
            new_intervals = {item.reading.time_ms // INTERVAL_MS for item in readings if item.is_believed}
            reported_intervals |= new_intervals
            last_interval = max((last_interval, *new_intervals))
            is_timely = bill.interval in reported_intervals and last_interval > bill.interval
            timely_count = (timely_count + 1) * (is_timely and not self._may_have_backlog(bill, height))
            if timely_count == 2 or self._is_final(bill, height):
                break
        return bill.interval + 1

    def _skip_unread_spikes(self, intervals: list[BilledInterval]) -> int:
        """Return the first interval whose bill cannot correct a spike from before `intervals`, or 0."""
        end_ms = (intervals[0].bill.interval + _SPIKE_HISTORY_COUNT) * INTERVAL_MS
        for index in reversed(range(len(intervals))):
            if any(
                item.rejection == Reason.IMPLAUSIBLE_REGISTER and item.reading.time_ms < end_ms
                for item in intervals[index].readings
            ):
                # A refused reading at a boundary has its transfer in the next bill.
                return self._find_replayable_interval(intervals[index + 1 :] or intervals[index:])
        return 0

    def _count_history(self, count: int, interval: BilledInterval) -> int:
        """Return how many more final bills before `interval` need all readings, if `count` did after it."""
        if interval.bill.interval in self._complete_intervals:
            return _SPIKE_HISTORY_COUNT
        return max(count - self._is_final(interval.bill, interval.height), 0)

    async def _find_height(self, tip: Header, is_reached: Callable[[Header], bool]) -> int:
        """Return the first height at which the monotonic `is_reached` holds, or else the tip's.

        The search goes back from the tip, since the validators may have moved the earliest heights.
        """
        low, high, step, error = 1, tip.context.height, HEADER_PAGE_SIZE, None
        while low < high and is_reached(tip):
            middle, step = max((low + high) // 2, high - step), 2 * step
            try:
                header = (await self._reader.read_header(middle)).value
            except ReadError as read_error:
                low, error = middle + 1, read_error
                continue
            if is_reached(header):
                high = middle
            else:
                low, error = middle + 1, None
        if error is not None:
            raise ReadError(f"the period needs height {low - 1} or earlier ones: {error}") from error
        return high

    async def _has_header(self, height: int) -> bool:
        try:
            await self._reader.read_header(height)
        except ReadError:
            return False
        return True

    async def _has_schedule(self, height: int) -> bool:
        """Whether a validator still serves the block that published the schedule in force at `height`."""
        try:
            reference = (await self._reader.read_header(height)).value.outcome.schedule
            await self._reader.read_header(reference.height if reference else height)
        except ReadError:
            return False
        return True

    async def _read_bills(self, height: int, period: range) -> tuple[list[BilledInterval], bool]:
        """Go back to a bill before the period that ends with a reading, so that no estimate is pending.

        Also return whether a moved height has ended the search before that.
        """
        intervals: list[BilledInterval] = []
        history_count = 0
        while height:
            try:
                result = await self._reader.read_own_bill(height)
            except ReadError:
                if (
                    not intervals
                    or intervals[-1].bill.interval > period.start
                    or await self._has_header(height)
                ):
                    raise
                return intervals[::-1], True
            if result.value is None or (reference := result.proof.header.outcome.bills) is None:
                break
            summary, bill = result.value
            if bill.interval < period.stop:
                intervals.append(BilledInterval(reference.height, summary, bill, []))
                history_count = self._count_history(history_count, intervals[-1])
            if bill.interval < period.start and self._is_final(bill, reference.height) and not history_count:
                break
            height = summary.previous_height
        return intervals[::-1], False

    async def _read_trades(self, height: int, records: Records) -> None:
        trades, first_interval = records.trades, records.intervals[0].bill.interval
        while height:
            try:
                result = await self._reader.read_own_row(height)
            except ReadError:
                if not trades or await self._has_schedule(height):
                    raise
                # The plan before a correction ends one interval later.
                end_interval = trades[-1].summary.first_interval + HORIZON + 1
                records.first_readable_interval = max(records.first_readable_interval, end_interval)
                break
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
        trades.reverse()

    async def _read_flags(self, height: int, has_case: bool) -> tuple[list[RaisedFlag], int]:
        """With `has_case` the bills show a case, which may have opened before their period.

        Also return the height at which the search for that has failed, or 0.
        """
        headers = []
        while height >= self._first_height:
            headers.append((await self._reader.read_header(height)).value)
            height = headers[-1].outcome.previous_flag_height
        earlier_headers: list[Header] = []
        closed_cases: set[int] = set()
        has_case &= not any(
            flag.case and self._concerns_site(flag) for item in headers for flag in item.outcome.flags
        )
        unreadable_height = 0
        try:
            while has_case and height and not earlier_headers:
                header = (await self._reader.read_header(height)).value
                closed_cases.update(header.outcome.closed_cases)
                cases = {
                    flag.case for flag in header.outcome.flags if flag.case and self._concerns_site(flag)
                }
                earlier_headers += [header] if cases - closed_cases else []
                height = header.outcome.previous_flag_height
        except ReadError:  # The height that raised it may have been moved.
            unreadable_height = height
        flags: list[RaisedFlag] = []
        for header in earlier_headers:
            self._record_flags(header, flags)
        flags = [raised for raised in flags if raised.flag.case and raised.flag.case not in closed_cases]
        for header in reversed(headers):
            self._record_flags(header, flags)
        return flags, unreadable_height

    def _concerns_site(self, flag: Flag) -> bool:
        is_on_feeder = flag.site is None and flag.feeder is not None and flag.feeder == self._feeder
        return flag.site == self._site or is_on_feeder or flag.rule == RULE_DISTRICT_GAP

    def _record_flags(self, header: Header, flags: list[RaisedFlag]) -> None:
        outcome, context = header.outcome, header.context
        for flag in outcome.flags:
            if self._concerns_site(flag):
                flags.append(RaisedFlag.from_header(header, flag, self._site))
        for raised in flags if outcome.closed_cases else ():
            if raised.flag.case in outcome.closed_cases:
                raised.closed_height = context.height

    async def _read_readings(self, intervals: list[BilledInterval]) -> None:
        height, last_time_ms = self._first_height, -1
        history_counts = list(accumulate(reversed(intervals), self._count_history, initial=0))[::-1]
        for index, interval in enumerate(intervals):
            end_ms = (interval.bill.interval + 1) * INTERVAL_MS
            # Registers are cumulative, so the readings at both ends give an exact interval's energy.
            is_exact = self._is_final(interval.bill, interval.height) and interval.summary.previous_height > 0
            is_exact &= not history_counts[index]
            skipped_heights = range(0)
            if is_exact:
                skipped_heights = range(
                    height, await self._skip_blocks(height, interval.height, end_ms - MAX_CLOCK_SKEW_MS)
                )
                height = skipped_heights.stop
            while height <= interval.height and not (is_exact and last_time_ms >= end_ms):
                for judged in await self._read_judged_readings(height):
                    interval.readings.append(judged)
                    last_time_ms = max(last_time_ms, judged.reading.time_ms * judged.is_believed)
                height += 1
            # Without a reading at the end itself, the ledger has interpolated from the one before.
            for skipped_height in reversed(skipped_heights):
                if _has_last_reading(interval.readings, end_ms):
                    break
                interval.readings[:0] = await self._read_judged_readings(skipped_height)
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

    def _is_final(self, bill: Bill, height: int) -> bool:
        """Whether `bill`, of `height`, is exact, and outside the time in which a backlog may arrive."""
        return not bill.is_estimated and not self._may_have_backlog(bill, height)

    def _may_have_backlog(self, bill: Bill, height: int) -> bool:
        return any(
            exchange.service_height <= height and bill.interval <= last_interval
            for exchange, last_interval in self._exchanges
        )

    def _describe_reading(
        self, key: PublicKey, reading: Reading, rejection: Reason | None, context: Context
    ) -> JudgedReading:
        service_count, arrival_ms = 0, context.time_ms
        exchanges = [item for item, _ in self._exchanges if item.service_height <= context.height]
        for exchange in exchanges:
            time_ms = exchange.time_ms if isinstance(exchange, TimedMeterExchange) else 0
            if exchange.card.key == key:
                service_count += time_ms <= reading.time_ms
                arrival_ms = context.time_ms
            elif arrival_ms == context.time_ms:
                arrival_ms = min(arrival_ms, time_ms)
        return JudgedReading(key, service_count, reading, rejection, context.height, arrival_ms)

    async def _read_judged_readings(self, height: int) -> list[JudgedReading]:
        result = await self._read_entries(height)
        header = result.proof.header
        reasons = {rejection.entry_index: rejection.reason for rejection in header.outcome.rejections}
        readings = [
            self._describe_reading(entry.public_key, entry.payload, reasons.get(index), header.context)
            for index, entry in result.value.items()
            if isinstance(entry.payload, Reading) and reasons.get(index) in _JUDGED_REASONS
        ]
        return sorted(readings, key=lambda item: (item.key, item.reading.sequence))


def _has_last_reading(readings: list[JudgedReading], end_ms: int) -> bool:
    """Whether the last believed one up to `end_ms` is among them. It may have overtaken the others."""
    believed = [item.reading for item in readings if item.is_believed]
    if not (earlier := [item for item in believed if item.time_ms <= end_ms]):
        return False
    last = max(earlier, key=lambda item: (item.time_ms, item.sequence))
    next_sequence = min((item.sequence for item in believed if item.time_ms > end_ms), default=last.sequence)
    between = {
        item.reading.sequence for item in readings if last.sequence < item.reading.sequence < next_sequence
    }
    return last.time_ms == end_ms or len(between) >= next_sequence - last.sequence - 1


def _shows_case(bill: Bill) -> bool:
    return bill.held_micros > 0 or any(line.kind in _CASE_KINDS for line in bill.lines)


def _is_billed(header: Header, interval: int) -> bool:
    return header.outcome.bills is not None and header.outcome.bills.interval >= interval
