"""Where the final runs have published their bills."""

from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import BillsPart, FinalDayReference


class FinalBillsLog(Record, frozen=True):
    reference: FinalDayReference | None = None
    # Of the run in progress: the height of its first step, or 0 without one, and its documents so far.
    cutoff_height: int = 0
    parts: tuple[BillsPart, ...] = ()
