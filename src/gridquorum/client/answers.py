"""Checks the content of a read's answer against its header, which the caller has proved final."""

from typing import NamedTuple, TypeVar

from gridquorum.protocol.access import find_own_site, get_own_keys
from gridquorum.protocol.bills import Bill, BillsReference, BillsSummary
from gridquorum.protocol.blocks import Block, Header
from gridquorum.protocol.client_messages import ReadResult
from gridquorum.protocol.encoding import PublicKey, decode
from gridquorum.protocol.entries import Entry, parse_entry
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.final_bills import FinalBill, FinalDay, FinalDayReference
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.members import Members
from gridquorum.protocol.merkle import SUMMARY_INDEX, Document, get_leaf_index
from gridquorum.protocol.outcome import (
    CappedPrice,
    DocumentKind,
    Reason,
    ScheduleReference,
    ScheduleRow,
    ScheduleSummary,
)

SummaryT = TypeVar("SummaryT")
LeafT = TypeVar("LeafT")


class Schedule(NamedTuple):
    summary: ScheduleSummary
    rows: tuple[ScheduleRow, ...]

    @classmethod
    def decode(cls, leaves: tuple[bytes, ...]) -> "Schedule":
        return cls(
            decode(leaves[0], ScheduleSummary), tuple(decode(leaf, ScheduleRow) for leaf in leaves[1:])
        )


def verify_block(header: Header, result: ReadResult) -> Block:
    block = Block(header, result.batches)
    if not block.matches_header():
        raise VerificationError("the batches do not match the header")
    return block


def verify_schedule(header: Header, result: ReadResult) -> Schedule | None:
    if (reference := header.outcome.schedule) is None:
        return None
    if Document(result.schedule_leaves).root != reference.root:
        raise VerificationError("the schedule does not match the header's root")
    return Schedule.decode(result.schedule_leaves)


def verify_bills_summary(header: Header, result: ReadResult) -> BillsSummary | None:
    return _verify_summary(header.outcome.bills, result, BillsSummary)


def verify_final_day(header: Header, result: ReadResult) -> FinalDay | None:
    return _verify_summary(header.outcome.final_day, result, FinalDay)


def verify_schedule_summary(header: Header, result: ReadResult) -> ScheduleSummary | None:
    return _verify_summary(header.outcome.schedule, result, ScheduleSummary)


def verify_capped_prices(header: Header, result: ReadResult) -> tuple[CappedPrice, ...]:
    if (root := header.get_document_root(DocumentKind.CAPPED_PRICES)) is None:
        return header.outcome.capped_prices
    if not result.own_leaves:
        raise VerificationError("the answer lacks the capped prices")
    return result.own_leaves[0].verify_leaf(root, SUMMARY_INDEX, tuple[CappedPrice, ...])


def verify_members(header: Header, result: ReadResult, genesis: Genesis) -> Members:
    if (reference := header.outcome.roster) is None:
        return Members(genesis)
    if Document(result.roster_leaves).root != reference.root:
        raise VerificationError("the changes of membership do not match the header's root")
    return Members.decode(genesis, result.roster_leaves)


def verify_own_entries(
    header: Header, result: ReadResult, reader_key: PublicKey, members: Members
) -> dict[int, Entry]:
    own_keys = get_own_keys(reader_key, members, header.context.height)
    entries = {inclusion.path.index: parse_entry(inclusion.leaf) for inclusion in result.entries}
    if not all(inclusion.proves(header.entries_root) for inclusion in result.entries):
        raise VerificationError("an entry is not under the header's `entries_root`")
    if not all(entry.public_key in own_keys for entry in entries.values()):
        raise VerificationError("an entry is not the reader's")
    # A relay can put anything under the reader's key into a block, which then rejects it.
    rejections = header.outcome.rejections
    forged_indexes = {item.entry_index for item in rejections if item.reason is Reason.BAD_SIGNATURE}
    return {index: entry for index, entry in entries.items() if index not in forged_indexes}


def verify_own_bill(
    header: Header, result: ReadResult, reader_key: PublicKey, members: Members
) -> tuple[BillsSummary, Bill] | None:
    return _verify_own_leaves(header.outcome.bills, result, reader_key, members, BillsSummary, Bill)


def verify_own_final_bill(
    header: Header, result: ReadResult, reader_key: PublicKey, members: Members
) -> tuple[FinalDay, FinalBill] | None:
    """Return None before the first final day, and if the latest one precedes the site's join."""
    if (site := find_own_site(reader_key, members)) is None:
        raise VerificationError("the reader's key belongs to no site")
    if (day := verify_final_day(header, result)) is None or (part := day.find_part(site)) is None:
        return None
    if len(result.own_leaves) != 2:
        raise VerificationError("the answer lacks the final bill of the reader's site")
    return day, result.own_leaves[1].verify_leaf(part.root, site - part.first_site, FinalBill)


def verify_own_row(
    header: Header, result: ReadResult, reader_key: PublicKey, members: Members
) -> tuple[ScheduleSummary, ScheduleRow] | None:
    reference = header.outcome.schedule
    return _verify_own_leaves(reference, result, reader_key, members, ScheduleSummary, ScheduleRow)


def _verify_summary(
    reference: BillsReference | FinalDayReference | ScheduleReference | None,
    result: ReadResult,
    summary_type: type[SummaryT],
) -> SummaryT | None:
    if reference is None:
        return None
    if not result.own_leaves:
        raise VerificationError("the answer lacks the summary")
    return result.own_leaves[0].verify_leaf(reference.root, SUMMARY_INDEX, summary_type)


def _verify_own_leaves(
    reference: BillsReference | ScheduleReference | None,
    result: ReadResult,
    reader_key: PublicKey,
    members: Members,
    summary_type: type[SummaryT],
    leaf_type: type[LeafT],
) -> tuple[SummaryT, LeafT] | None:
    """Return None if there is no document yet, or if it precedes the site's join."""
    site = find_own_site(reader_key, members)
    if reference is None or (site is not None and not members.has_leaf(site, reference.height)):
        return None
    if site is None or len(result.own_leaves) != 2:
        raise VerificationError("the answer lacks a summary and a leaf of the reader's site")
    summary, leaf = result.own_leaves
    return (
        summary.verify_leaf(reference.root, SUMMARY_INDEX, summary_type),
        leaf.verify_leaf(reference.root, get_leaf_index(site), leaf_type),
    )
