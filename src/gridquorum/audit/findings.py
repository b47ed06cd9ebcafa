"""What an audit finds."""

from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum
from typing import NamedTuple

from gridquorum.audit.attribution import GainFits
from gridquorum.protocol.changes import Recovery
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.outcome import DocumentKind, Flag, Outcome, SolveEnd


class FaultKind(StrEnum):
    # The data is readable, and contradicts a signature, a digest or the market's rules.
    INVALID = "invalid"
    # Bytes are missing or fail their checksum.
    DAMAGED = "damaged"
    # The copy ends before the ledger does.
    TRUNCATED = "truncated"


class Fault(NamedTuple):
    kind: FaultKind
    # 0 for the genesis; None if the fault is in no block, such as in a stored vote.
    height: int | None
    source: str
    cause: str


class UnsignedBid(NamedTuple):
    """A bid that its relay passed on as authentic, although its signature is invalid."""

    height: int
    entry_index: int
    public_key: PublicKey
    relay: int


@dataclass
class Findings:
    faults: list[Fault] = field(default_factory=list)
    unsigned_bids: list[UnsignedBid] = field(default_factory=list)
    # Each with its height.
    solve_ends: list[tuple[int, SolveEnd]] = field(default_factory=list)
    flags: list[tuple[int, Flag]] = field(default_factory=list)
    recovery_heights: list[int] = field(default_factory=list)
    gain_fits: GainFits = field(default_factory=GainFits)
    # What was checked: "signatures", "certificates", "schedules", "billed intervals" and "final days".
    counts: Counter[str] = field(default_factory=Counter)

    def record_outcome(self, height: int, outcome: Outcome) -> None:
        self.flags += [(height, flag) for flag in outcome.flags]
        if isinstance(outcome.handover, Recovery):
            self.recovery_heights.append(height)
        if outcome.solve_end is not None:
            self.solve_ends.append((height, outcome.solve_end))
        self.counts["schedules"] += outcome.document_kinds.count(DocumentKind.SCHEDULE)
        self.counts["billed intervals"] += outcome.document_kinds.count(DocumentKind.BILLS)
        self.counts["final days"] += outcome.document_kinds.count(DocumentKind.FINAL_DAY)

    def merge(self, other: "Findings") -> None:
        self.faults += other.faults
        self.unsigned_bids += other.unsigned_bids
        self.solve_ends += other.solve_ends
        self.flags += other.flags
        self.recovery_heights += other.recovery_heights
        self.gain_fits.merge(other.gain_fits)
        self.counts.update(other.counts)

    def get_first_fault(self) -> Fault | None:
        return min(self.faults, key=lambda fault: (fault.height is None, fault.height), default=None)


class FaultError(Exception):
    """Ends a check at its first fault."""

    def __init__(self, kind: FaultKind, height: int | None, source: object, cause: str) -> None:
        super().__init__(cause)
        self.fault = Fault(kind, height, str(source), cause)
