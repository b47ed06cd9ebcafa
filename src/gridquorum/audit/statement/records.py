"""The verified data from which a site's statement is computed."""

from dataclasses import dataclass, field
from typing import NamedTuple

from gridquorum.audit.statement.flags import RaisedFlag
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.final_bills import FinalBill, FinalDay
from gridquorum.protocol.outcome import ScheduleRow, ScheduleSummary
from gridquorum.protocol.payloads import Reading


class AcceptedReading(NamedTuple):
    height: int
    key: PublicKey
    reading: Reading


class BilledInterval(NamedTuple):
    """A provisional bill, or a final one of an earlier release."""

    height: int
    summary: BillsSummary
    bill: Bill


class BilledDay(NamedTuple):
    height: int
    day: FinalDay
    bill: FinalBill


class Trade(NamedTuple):
    # Of the schedule. The next block books it.
    height: int
    binding_interval: int
    summary: ScheduleSummary
    row: ScheduleRow
    # For a correction: the time of the block after the one that has booked it, once that exists.
    result_ms: int | None = None


@dataclass
class Records:
    """In ascending order. `days` overlap the period, and `intervals` also cover what those depend on."""

    # Of the ledger when it was read, as is the first interval after its final days.
    height: int
    final_end_interval: int
    intervals: list[BilledInterval] = field(default_factory=list)
    days: list[BilledDay] = field(default_factory=list)
    # Of the day before `days`; 0 if there is none, or if its height has been moved.
    earlier_cutoff_height: int = 0
    # Where a reading lies on each boundary, usually only those.
    readings: list[AcceptedReading] = field(default_factory=list)
    trades: list[Trade] = field(default_factory=list)
    flags: list[RaisedFlag] = field(default_factory=list)
    # The last height with an earlier release's rules, and their version; 0 if the records have none.
    earlier_rules_height: int = 0
    earlier_rules_version: int = 0
    # Earlier intervals have trades that the site cannot read: in moved heights, or by its predecessor.
    first_readable_interval: int = 0
    # Earlier intervals may have readings under earlier rules or, with `has_moved_readings`, in moved heights.
    first_measurable_interval: int = 0
    has_moved_readings: bool = False
    # If the flag of a case that the bills show was not found: the moved height that ended the search.
    unreadable_flag_height: int = 0

    def select_intervals(self, period: range) -> list[BilledInterval]:
        """`intervals` are consecutive."""
        first = self.intervals[0].bill.interval if self.intervals else 0
        return self.intervals[max(period.start - first, 0) : max(period.stop - first, 0)]
