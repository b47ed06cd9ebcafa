"""What the market sees of a block, and the findings that executing it collects."""

from dataclasses import dataclass, field
from itertools import repeat

from gridquorum.protocol.changes import Handover
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import EntryTable, SignatureChecker, check_signatures
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import Flag, Reason, Rejection, SolveEnd

# An entry with its index in the block.
IndexedEntry = tuple[int, Entry]


@dataclass(frozen=True)
class BlockInput:
    height: int
    term: int
    time_ms: int
    closes_round: bool
    entries: EntryTable
    # The entries whose signatures are invalid.
    forged_indexes: frozenset[int] = frozenset()
    check_signatures: SignatureChecker = check_signatures


@dataclass
class Findings:
    """The only mutable value of an execution; it becomes the block's outcome and documents."""

    rejections: list[Rejection] = field(default_factory=list)
    flags: list[Flag] = field(default_factory=list)
    solve_end: SolveEnd | None = None
    handover: Handover | None = None
    documents: list[Document] = field(default_factory=list)

    def reject(self, entry_index: int, site: int | None, reason: Reason) -> None:
        self.rejections.append(Rejection(entry_index, site, reason))

    def reject_all(self, entry_indexes: list[int], sites: list[int], reason: Reason) -> None:
        self.rejections += map(Rejection, entry_indexes, sites, repeat(reason))

    def flag(self, site: int, reason: Reason) -> None:
        self.flags.append(Flag(site, reason.name.lower()))
