"""What the market sees of a block, and the findings that executing it collects."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from itertools import repeat
from operator import attrgetter
from typing import Final

from gridquorum.protocol.changes import Handover
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import (
    BidColumns,
    EntryTable,
    ReadingColumns,
    SignatureChecker,
    check_signatures,
)
from gridquorum.protocol.index_sets import IndexSet, pack_indexes
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import CappedPrice, DocumentKind, Flag, Reason, Rejection, SolveEnd
from gridquorum.protocol.payments import InvoiceRecord, PaymentRecord

# For one reason in one block. Each takes 10 to 18 bytes of the header.
MAX_LISTED_REJECTION_COUNT: Final = 128
# Further rejections that are listed as the evidence of a block's flags: in all, and of one site.
MAX_EVIDENCE_COUNT: Final = 1024
MAX_SITE_EVIDENCE_COUNT: Final = 32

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
    view: int = 0

    @cached_property
    def bids(self) -> BidColumns:
        return self.entries.read_bids()

    @cached_property
    def readings(self) -> ReadingColumns | None:
        """None if the block has only bids."""
        return None if len(self.bids.indexes) == len(self.entries) else self.entries.read_readings()


@dataclass
class Findings:
    """The only mutable value of an execution; it becomes the block's outcome and documents."""

    rejections: list[Rejection] = field(default_factory=list)
    flags: list[Flag] = field(default_factory=list)
    solve_end: SolveEnd | None = None
    handover: Handover | None = None
    documents: dict[DocumentKind, Document] = field(default_factory=dict)
    applied_payment_records: list[PaymentRecord] = field(default_factory=list)
    applied_invoice_records: list[InvoiceRecord] = field(default_factory=list)
    capped_prices: tuple[CappedPrice, ...] = ()

    def reject(self, entry_index: int, site: int | None, reason: Reason) -> None:
        self.rejections.append(Rejection(entry_index, site, reason))

    def reject_all(self, entry_indexes: list[int], sites: list[int], reason: Reason) -> None:
        self.rejections += map(Rejection, entry_indexes, sites, repeat(reason))

    def pack_rejections(
        self, flags: Iterable[Flag], height: int
    ) -> tuple[tuple[Rejection, ...], tuple[tuple[Reason, IndexSet], ...]]:
        """Return the outcome's listed and packed rejections. Those of a site in `flags` are its evidence."""
        evidence_counts = {flag.site: 0 for flag in flags if flag.site is not None}
        listed: list[Rejection] = []
        by_reason: defaultdict[Reason, list[Rejection]] = defaultdict(list)
        for rejection in self.rejections:
            site = rejection.site
            if (
                site in evidence_counts
                and evidence_counts[site] < MAX_SITE_EVIDENCE_COUNT
                and len(listed) < MAX_EVIDENCE_COUNT
            ):
                evidence_counts[site] += 1
                listed.append(rejection)
            else:
                by_reason[rejection.reason].append(rejection)
        packed = []
        for reason, rejections in sorted(by_reason.items()):
            if len(rejections) <= MAX_LISTED_REJECTION_COUNT:
                listed += rejections
                continue
            detailed = _select_detailed(rejections, height)
            listed += detailed.values()
            if indexes := [item.entry_index for item in rejections if item.entry_index not in detailed]:
                packed.append((reason, pack_indexes(indexes)))
        return tuple(sorted(listed, key=attrgetter("entry_index"))), tuple(packed)

    def flag(self, site: int, reason: Reason) -> None:
        self.flags.append(Flag(site, reason.name.lower()))


def _select_detailed(rejections: list[Rejection], height: int) -> dict[int, Rejection]:
    """Return by index those to list of the `rejections` that have a `next_sequence` or a `first_height`.

    The others' clients send them again. The selection rotates, so that no position in a block is left out.
    """
    detailed = [item for item in rejections if (item.next_sequence, item.first_height) != (None, None)]
    start = height * MAX_LISTED_REJECTION_COUNT % max(len(detailed), 1)
    selected = (detailed[start:] + detailed[:start])[:MAX_LISTED_REJECTION_COUNT]
    return {item.entry_index: item for item in selected}
