"""Answers peers' requests for blocks, certificates and snapshots."""

from collections.abc import Iterable
from typing import Final

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import Block, FinalizedBlock
from gridquorum.storage.store import Store
from gridquorum.validator.chain import Chain
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import (
    MAX_SYNC_BLOCK_COUNT,
    MAX_SYNC_CERTIFICATE_COUNT,
    HistoryRequest,
    HistoryResponse,
    SyncRequest,
    SyncResponse,
)
from gridquorum.validator.reads import read_handovers

# A response ends at the first block with a certificate past this size, so that serving it delays no vote.
TARGET_RESPONSE_BYTES: Final = 1 << 20
# A block's header and certificate, weighted for the signature checks that the receiver owes them.
BLOCK_OVERHEAD_BYTES: Final = 32 * 1024
# In multiples of the largest block, which is over twice a full round.
MAX_PAGE_BLOCK_SIZE_COUNT: Final = 4
# A snapshot is sent in place of at least this many blocks, if those have this many times its file's size.
# Packing shrinks the blocks by about that factor.
MIN_SKIPPED_BLOCK_COUNT: Final = 16
SNAPSHOT_COST_FACTOR: Final = 6


def get_max_page_bytes(limits: Limits) -> int:
    """Of a page that the request extends."""
    return MAX_PAGE_BLOCK_SIZE_COUNT * limits.max_block_bytes


def estimate_size(blocks: Iterable[Block]) -> int:
    return sum(BLOCK_OVERHEAD_BYTES + sum(batch.size for batch in block.batches) for block in blocks)


def answer_sync_request(
    request: SyncRequest, simplex: Simplex, chain: Chain, store: Store, snapshot_lag: int, max_bytes: int = 0
) -> SyncResponse:
    """`max_bytes` limits a page that the request extends.

    A peer gets the snapshot if that is cheaper, or if it is behind an upgrade or over `snapshot_lag` blocks.
    """
    blocks, snapshot, handovers = [], None, None
    first_height, lag = request.height + 1, store.height - request.height

    def read_page() -> list[FinalizedBlock]:
        heights = range(first_height, store.height + 1)
        return _read_blocks(store, heights, TARGET_RESPONSE_BYTES, request.min_block_count, max_bytes)

    if lag <= snapshot_lag and not (
        lag > MIN_SKIPPED_BLOCK_COUNT and _is_snapshot_cheaper(store, first_height)
    ):
        blocks = read_page()
    if blocks and blocks[0].block.header.rules_version < chain.tip.header.rules_version:
        blocks = []
    if not blocks and lag > 0:
        height, snapshot = store.read_compressed_snapshot(first_height + 1) or (0, None)
        if snapshot and (handovers := read_handovers(store, chain.epochs, request.height)) is not None:
            blocks = _read_blocks(store, range(height, store.height + 1), 0)
        else:
            blocks, snapshot = read_page(), None
    if snapshot is None:
        # The receiver executes these blocks, which yields their documents.
        blocks = [FinalizedBlock(finalized.block, (), finalized.certificate) for finalized in blocks]
    held = (simplex.finalization, *simplex.notarizations.values(), *simplex.nullifications.values())
    certificates = [item for item in held if item and item.statement.view >= request.first_view]
    certificates.sort(key=lambda certificate: certificate.statement.view)
    return SyncResponse(
        tuple(blocks),
        snapshot if blocks else None,
        tuple(certificates[:MAX_SYNC_CERTIFICATE_COUNT]),
        tuple(filter(None, map(chain.get_unfinalized_block, dict.fromkeys(request.block_digests)))),
        handovers if handovers and snapshot else (),
        store.read_proof(request.height + 1) if snapshot and request.height else None,
    )


def answer_history_request(request: HistoryRequest, store: Store) -> HistoryResponse:
    if (last_height := request.last_height) is None:
        proof = store.read_proof(request.first_height)
        last_height = proof.headers[-1].context.height if proof else 0
    first_height, blocks = max(request.first_height, 1), list[FinalizedBlock]()
    while not blocks and (top_height := store.find_stored_height(range(first_height, last_height + 1))):
        blocks = _read_run(store, range(top_height, first_height - 1, -1), TARGET_RESPONSE_BYTES)
        last_height = top_height - 1
    return HistoryResponse(tuple(blocks[::-1]), request)


def _is_snapshot_cheaper(store: Store, first_height: int) -> bool:
    height = store.find_smaller_snapshot_height(first_height, SNAPSHOT_COST_FACTOR)
    return height is not None and height >= first_height + MIN_SKIPPED_BLOCK_COUNT


def _read_blocks(
    store: Store, heights: range, target_bytes: int, min_count: int = 0, max_bytes: int = 0
) -> list[FinalizedBlock]:
    blocks = _read_run(store, heights, target_bytes, min_count, max_bytes)
    while blocks and blocks[-1].certificate is None:
        blocks.pop()
    return blocks


def _read_run(
    store: Store, heights: range, target_bytes: int, min_count: int = 0, max_bytes: int = 0
) -> list[FinalizedBlock]:
    """Go on past `target_bytes` up to `min_count` blocks or `max_bytes`."""
    blocks, size = [], 0
    for height in heights[:MAX_SYNC_BLOCK_COUNT]:
        finalized = store.read_block(height)
        if finalized is None:
            break
        blocks.append(finalized)
        size += estimate_size([finalized.block])
        if size >= target_bytes and (len(blocks) >= min_count or size >= max_bytes) and finalized.certificate:
            break
    return blocks
