"""Answers peers' requests for blocks, certificates and snapshots."""

from collections.abc import Iterable
from typing import Final

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import Block, FinalizedBlock
from gridquorum.storage.store import Store
from gridquorum.validator.chain import Chain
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


def estimate_size(blocks: Iterable[Block]) -> int:
    return sum(BLOCK_OVERHEAD_BYTES + sum(batch.size for batch in block.batches) for block in blocks)


def answer_sync_request(
    request: SyncRequest, simplex: Simplex, chain: Chain, store: Store, snapshot_lag: int
) -> SyncResponse:
    """A peer that is more than snapshot_lag blocks behind, or behind an upgrade, gets the snapshot."""
    blocks, snapshot, handovers = [], None, None
    if store.height - request.height <= snapshot_lag:
        blocks = _read_blocks(store, range(request.height + 1, store.height + 1), TARGET_RESPONSE_BYTES)
    if blocks and blocks[0].block.header.rules_version < chain.tip.header.rules_version:
        blocks = []
    if not blocks and store.height > request.height:
        height, snapshot = store.read_compressed_snapshot() or (0, None)
        handovers = read_handovers(store, chain.epochs, request.height)
        if height <= request.height + 1 or handovers is None:
            height, snapshot = request.height + 1, None
        blocks = _read_blocks(
            store, range(height, store.height + 1), 0 if snapshot else TARGET_RESPONSE_BYTES
        )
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


def _read_blocks(store: Store, heights: range, target_bytes: int) -> list[FinalizedBlock]:
    blocks = _read_run(store, heights, target_bytes)
    while blocks and blocks[-1].certificate is None:
        blocks.pop()
    return blocks


def _read_run(store: Store, heights: range, target_bytes: int) -> list[FinalizedBlock]:
    blocks, size = [], 0
    for height in heights[:MAX_SYNC_BLOCK_COUNT]:
        finalized = store.read_block(height)
        if finalized is None:
            break
        blocks.append(finalized)
        size += estimate_size([finalized.block])
        if size >= target_bytes and finalized.certificate:
            break
    return blocks
