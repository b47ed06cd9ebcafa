"""Batches, headers and blocks."""

from itertools import chain
from typing import Annotated, Final

import numpy as np
from msgspec import Meta, Raw

from gridquorum.protocol.caching import cached_property
from gridquorum.protocol.changes import Recovery, Upgrade
from gridquorum.protocol.column_encoding import hash_level
from gridquorum.protocol.encoding import Counter, Digest, Index, Record, decode, encode, hash_record
from gridquorum.protocol.entries import Entry, EntryBytes, parse_entry
from gridquorum.protocol.entry_scanner import KIND
from gridquorum.protocol.entry_table import BoolArray, EntryTable
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.merkle import Document, MerkleTree
from gridquorum.protocol.outcome import DocumentKind, Outcome
from gridquorum.protocol.rules import FIRST_RULES_VERSION, RULES_VERSION
from gridquorum.protocol.units import Int64Array
from gridquorum.protocol.votes import Certificate

MAX_BATCH_ENTRY_COUNT: Final = 256
MAX_BLOCK_BATCH_COUNT: Final = 1024
_RULES_VERSION_INDEX: Final = Outcome.__struct_fields__.index("rules_version")

BatchDigests = Annotated[tuple[Digest, ...], Meta(max_length=MAX_BLOCK_BATCH_COUNT)]


class Batch(Record, frozen=True, dict=True):
    """Entries that one relay collected."""

    relay: Index
    # Distinguishes batches with equal entries, such as a resent reading.
    sequence: Counter
    entry_bytes: Annotated[tuple[EntryBytes, ...], Meta(min_length=1, max_length=MAX_BATCH_ENTRY_COUNT)]
    # The entries whose signatures are invalid. Voters check this, so that execution need not.
    forged_indexes: Annotated[tuple[Index, ...], Meta(max_length=MAX_BATCH_ENTRY_COUNT)] = ()

    @cached_property
    def encoded_entries(self) -> bytes:
        return encode(self.entry_bytes)

    @cached_property
    def table(self) -> EntryTable:
        """Raises DecodeError if an entry is malformed."""
        return EntryTable.parse(self.encoded_entries)

    @cached_property
    def entries(self) -> tuple[Entry, ...]:
        return tuple(map(parse_entry, self.entry_bytes))

    @cached_property
    def entry_kinds(self) -> list[int]:
        kinds: list[int] = self.table.rows[:, KIND].tolist()
        return kinds

    @cached_property
    def size(self) -> int:
        """Of the entries, in bytes."""
        return sum(map(len, self.entry_bytes))

    @cached_property
    def digest(self) -> Digest:
        return hash_record(
            b"batch", (self.relay, self.sequence, self.table.list_digests(), self.forged_indexes)
        )

    def select(self, is_kept: BoolArray) -> "Batch":
        """`is_kept` is by entry, and has at least one."""
        if is_kept.all():
            return self
        indexes, forged_indexes = np.flatnonzero(is_kept).tolist(), set(self.forged_indexes)
        return Batch(
            self.relay,
            self.sequence,
            tuple(self.entry_bytes[index] for index in indexes),
            tuple(new_index for new_index, index in enumerate(indexes) if index in forged_indexes),
        )

    def remove_forged(self, indexes: Int64Array) -> Int64Array:
        return np.setdiff1d(indexes, self.forged_indexes) if self.forged_indexes else indexes


Batches = Annotated[tuple[Batch, ...], Meta(max_length=MAX_BLOCK_BATCH_COUNT)]


class Context(Record, frozen=True):
    """What the leader chooses for a block, besides its batches. Height 0 is the genesis."""

    epoch: Counter
    view: Counter
    height: Counter
    parent_view: Counter
    parent_digest: Digest
    time_ms: Counter
    closes_round: bool


class Header(Record, frozen=True, dict=True):
    """What validators sign and every reader gets: a block's position, its content and its result.

    Its layout and that of `Context` are permanent. New results are appended to `Outcome`.
    """

    context: Context
    batches_digest: Digest
    entries_root: Digest
    state_root: Digest
    # Whether state_root is the hash of the whole encoded state, against which a snapshot can be checked.
    is_checkpoint: bool
    document_roots: tuple[Digest, ...]
    outcome_bytes: bytes

    @cached_property
    def digest(self) -> Digest:
        return hash_record(b"header", self)

    @cached_property
    def outcome(self) -> Outcome:
        return decode(self.outcome_bytes, Outcome)

    @cached_property
    def rules_version(self) -> int:
        """Also of a later release's header, whose outcome cannot be decoded. The genesis suits any rules."""
        if self.context.height == 0:
            return RULES_VERSION
        fields = decode(self.outcome_bytes, tuple[Raw, ...])[_RULES_VERSION_INDEX:]
        return decode(memoryview(fields[0]), int) if fields else FIRST_RULES_VERSION

    @property
    def is_handover(self) -> bool:
        """False if the outcome cannot be decoded, as that of the genesis or of a later release."""
        try:
            return self.outcome.handover is not None
        except DecodeError:
            return False

    def get_document_root(self, kind: DocumentKind) -> Digest | None:
        kinds = self.outcome.document_kinds
        return self.document_roots[kinds.index(kind)] if kind in kinds else None

    @property
    def recovery(self) -> Recovery | None:
        handover = self.outcome.handover if self.is_handover else None
        return handover if isinstance(handover, Recovery) else None

    @property
    def first_epoch(self) -> int:
        """The epoch that the parent leaves. It is the block's own, unless a recovery has lost handovers."""
        return self.context.epoch - (len(recovery.lost_handovers) if (recovery := self.recovery) else 0)

    @property
    def next_rules_version(self) -> int:
        """The rules under which this release may build on the block."""
        if self.rules_version == FIRST_RULES_VERSION:
            return RULES_VERSION
        handover = self.outcome.handover if self.context.height else None
        return handover.rules_version if isinstance(handover, Upgrade) else self.rules_version


class Block(Record, frozen=True, tag=3, dict=True):
    header: Header
    batches: Batches

    @cached_property
    def entries(self) -> tuple[Entry, ...]:
        return tuple(entry for batch in self.batches for entry in batch.entries)

    @cached_property
    def entry_indexes(self) -> dict[Digest, int]:
        """By digest, the index of the entry's first occurrence."""
        digests = list(chain.from_iterable(batch.table.list_digests() for batch in self.batches))
        return dict(zip(reversed(digests), reversed(range(len(digests))), strict=True))

    @cached_property
    def entry_tree(self) -> MerkleTree:
        return build_entry_tree(self.batches)

    def matches_header(self) -> bool:
        """Raises DecodeError if an entry is malformed."""
        return hash_batches(self.batches) == self.header.batches_digest


class FinalizedBlock(Record, frozen=True):
    """A block as the ledger stores it, with the leaves of the documents that its execution produced."""

    block: Block
    documents: tuple[tuple[bytes, ...], ...]
    # None if the block was finalized through a descendant. Not part of the block's identity.
    certificate: Certificate | None

    def matches_header(self) -> bool:
        """Raises DecodeError if an entry is malformed."""
        roots = tuple(Document(leaves).root for leaves in self.documents)
        return self.block.matches_header() and roots == self.block.header.document_roots


def list_encoding_parts(batches: tuple[Batch, ...]) -> list[bytes]:
    """Return `encode(batches)` in parts, without another copy of the entries."""
    # None takes one byte.
    parts = [encode((None,) * len(batches))[: -len(batches) or None]]
    for batch in batches:
        start = encode((batch.relay, batch.sequence, None, None))[:-2]
        parts += (start, batch.encoded_entries, encode(batch.forged_indexes))
    return parts


def hash_batches(batches: tuple[Batch, ...]) -> Digest:
    return hash_record(b"batches", [batch.digest for batch in batches])


def build_entry_tree(batches: tuple[Batch, ...]) -> MerkleTree:
    return MerkleTree([batch.table.digests for batch in batches], hash_level)
