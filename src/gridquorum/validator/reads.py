"""Answers an authenticated member's reads from the finalized ledger."""

from collections.abc import Collection
from operator import attrgetter
from typing import Final, Protocol

from msgspec import structs

from gridquorum.common.bounded_map import BoundedMap
from gridquorum.market import Roster
from gridquorum.protocol.access import (
    SITE_QUERIES,
    find_denial_cause,
    find_own_site,
    get_own_keys,
    may_read_rows,
)
from gridquorum.protocol.blocks import FinalizedBlock, Header
from gridquorum.protocol.client_messages import HEADER_PAGE_SIZE, Query, Read, ReadFailure, ReadResult
from gridquorum.protocol.encoding import Digest, PublicKey, decode
from gridquorum.protocol.entries import SIGNATURE_OFFSET
from gridquorum.protocol.epochs import Epochs, expand_handover
from gridquorum.protocol.final_bills import FinalDay, FinalDayReference
from gridquorum.protocol.merkle import SUMMARY_INDEX, Document, Inclusion, get_leaf_index
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.proofs import MAX_PROOF_HEADER_COUNT, Proof
from gridquorum.storage.chunks import Documents, Inclusions

# By root.
DocumentCache = BoundedMap[Digest, Document]
# The schedule and the bills in force, and one of each for a reader of the past.
CACHED_DOCUMENT_COUNT: Final = 4
_REFERENCE_GETTERS: Final = {
    **dict.fromkeys((Query.OWN_ROW, Query.SCHEDULE_SUMMARY), attrgetter("schedule")),
    **dict.fromkeys((Query.OWN_BILL, Query.BILLS_SUMMARY), attrgetter("bills")),
    **dict.fromkeys((Query.OWN_FINAL_BILL, Query.FINAL_DAY), attrgetter("final_day")),
}


class Ledger(Protocol):
    """A validator's store, or a copy of its data. A read returns None if the data is missing."""

    @property
    def height(self) -> int: ...

    def read_block(self, height: int) -> FinalizedBlock | None: ...

    def read_header(self, height: int) -> Header | None: ...

    def read_proof(self, height: int) -> Proof | None: ...

    def read_documents(self, height: int) -> Documents | None: ...

    def prove_leaves(self, height: int, document: int, indexes: Collection[int]) -> Inclusions: ...

    def prove_entries(self, height: int, keys: Collection[bytes]) -> Inclusions: ...


def answer_read(
    read: Read, reader_key: PublicKey, store: Ledger, roster: Roster, cache: DocumentCache | None = None
) -> ReadResult | ReadFailure:
    """`cache` spares each site's read of its row or bill the hashing of all the others."""
    cache = DocumentCache(0) if cache is None else cache
    height = store.height if read.height is None else read.height
    if denial := find_denial_cause(read.query, reader_key, roster.members):
        cause = denial
    elif height == 0:
        cause = "height 0 is the genesis, which has no block"
    elif height > store.height:
        cause = f"height {height} is not finalized here yet"
    elif (handovers := read_handovers(store, roster.members.epochs)) is None:
        cause = "this validator does not hold every handover yet"
    elif (proof := store.read_proof(height)) and (
        read.query is Query.SCHEDULE
        and not may_read_rows(reader_key, roster.members, proof.header.context.time_ms)
    ):
        cause = "a site that has left may read only its own row"
    elif proof and (result := _read(read, proof, reader_key, store, roster, cache)):
        return structs.replace(result, handovers=handovers)
    else:
        cause = f"this validator does not hold the data of height {height}"
    return ReadFailure(read.request_id, store.height, cause)


def read_handovers(store: Ledger, epochs: Epochs, known_height: int = 0) -> tuple[Proof, ...] | None:
    """Return the proofs of those above `known_height`; None if one is missing, as below a snapshot."""
    ended = [epoch for epoch, height in enumerate(epochs.handover_heights) if height > known_height]
    proofs = tuple(filter(None, (read_handover(store, epochs, epoch) for epoch in ended)))
    return proofs if len(proofs) == len(ended) else None


def read_handover(store: Ledger, epochs: Epochs, epoch: int) -> Proof | None:
    """Return the proof that has ended `epoch`. That of a lost handover is in the recovery's block."""
    proof = store.read_proof(epochs.handover_heights[epoch])
    return proof and expand_handover(proof)[epoch - proof.header.first_epoch]


def _read(
    read: Read, proof: Proof, reader_key: PublicKey, store: Ledger, roster: Roster, cache: DocumentCache
) -> ReadResult | None:
    """Return None if the store lacks the data, as it does below a snapshot."""
    if read.query is Query.HEADER:
        return ReadResult(read.request_id, proof)
    if read.query is Query.HEADERS:
        return _read_header_page(read, proof, store)
    if read.query in _REFERENCE_GETTERS:
        site = find_own_site(reader_key, roster.members) if read.query in SITE_QUERIES else None
        leaves = _read_leaves(read.query, proof.header, site, store, cache)
        return None if leaves is None else ReadResult(read.request_id, proof, own_leaves=leaves)
    if read.query is Query.CAPPED_PRICES:
        root, height = proof.header.get_document_root(DocumentKind.CAPPED_PRICES), proof.header.context.height
        leaves = _prove_leaves(height, root, (SUMMARY_INDEX,), store, DocumentCache(0)) if root else ()
        return None if leaves is None else ReadResult(read.request_id, proof, own_leaves=leaves)
    if read.query is Query.ROSTER:
        reference = proof.header.outcome.roster
        if roster.members.is_outdated(reference):
            return None
        changes = tuple(roster.members.document.leaves[: reference.change_count if reference else 0])
        return ReadResult(read.request_id, proof, roster_leaves=changes)
    if read.query is Query.SCHEDULE:
        if (schedule := proof.header.outcome.schedule) is None:
            return ReadResult(read.request_id, proof)
        documents = store.read_documents(schedule.height)
        return ReadResult(read.request_id, proof, schedule_leaves=documents[0]) if documents else None
    height = proof.header.context.height
    own_keys = get_own_keys(reader_key, roster.members, height)
    if read.query is Query.OWN_ENTRIES and (inclusions := store.prove_entries(height, own_keys)) is not None:
        return ReadResult(read.request_id, proof, entries=inclusions)
    if (finalized := store.read_block(height)) is None:
        return None
    block = finalized.block
    if read.query is Query.BLOCK:
        return ReadResult(read.request_id, proof, batches=block.batches)
    inclusions = tuple(
        Inclusion(data, block.entry_tree.get_path(index))
        for index, data in enumerate(data for batch in block.batches for data in batch.entry_bytes)
        if data[:SIGNATURE_OFFSET] in own_keys
    )
    return ReadResult(read.request_id, proof, entries=inclusions)


def _read_header_page(read: Read, proof: Proof, store: Ledger) -> ReadResult | None:
    first_height = proof.header.context.height
    last_height = min(first_height + HEADER_PAGE_SIZE - 1, store.height)
    headers = [header for height in range(first_height, last_height) if (header := store.read_header(height))]
    last = store.read_proof(last_height)
    if last is None or len(headers) < last_height - first_height:
        return None
    if len(headers) + len(last.headers) > MAX_PROOF_HEADER_COUNT:
        return ReadResult(read.request_id, proof)
    return ReadResult(read.request_id, Proof((*headers, *last.headers), last.certificate))


def _read_leaves(
    query: Query, header: Header, site: int | None, store: Ledger, cache: DocumentCache
) -> Inclusions:
    """Return a document's summary, and the leaf of `site` if it has one."""
    if (reference := _REFERENCE_GETTERS[query](header.outcome)) is None:
        return ()
    if not isinstance(reference, FinalDayReference):
        indexes = (SUMMARY_INDEX,) if site is None else (SUMMARY_INDEX, get_leaf_index(site))
        return _prove_leaves(reference.height, reference.root, indexes, store, cache)
    # These documents are small, and a day's parts would evict the large ones from `cache`.
    cache = DocumentCache(0)
    day = _prove_leaves(reference.height, reference.root, (SUMMARY_INDEX,), store, cache)
    if day is None or site is None or (part := decode(day[0].leaf, FinalDay).find_part(site)) is None:
        return day
    bill = _prove_leaves(part.height, part.root, (site - part.first_site,), store, cache)
    return bill and day + bill


def _prove_leaves(
    height: int, root: Digest, indexes: tuple[int, ...], store: Ledger, cache: DocumentCache
) -> Inclusions:
    if (document := cache.get(root)) is None:
        if (header := store.read_header(height)) is None:
            return None
        document_index = header.document_roots.index(root)
        if (inclusions := store.prove_leaves(height, document_index, indexes)) is not None:
            return inclusions
        if not (documents := store.read_documents(height)):
            return None
        document = Document(documents[document_index])
        cache.put(document.root, document)
    # A document from before a site joined has no leaf for it.
    return tuple(document.get_inclusion(index) for index in indexes if index < len(document.leaves))
