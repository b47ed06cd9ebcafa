"""Fetches blocks that a snapshot skipped or the disk damaged.

The blocks that clients need come first, with their certificates, since peers may have moved the segments
above them away. The others follow from the top down, each checked against its child's hash.
"""

from typing import Final

from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.votes import Committee
from gridquorum.storage.store import Store
from gridquorum.validator.catch_up import verification
from gridquorum.validator.catch_up.peer_rotation import PeerRotation
from gridquorum.validator.catch_up.serving import compute_refill_time_ms
from gridquorum.validator.catch_up.sync_server import (
    BLOCK_OVERHEAD_BYTES,
    TARGET_RESPONSE_BYTES,
    estimate_size,
)
from gridquorum.validator.chain import Chain
from gridquorum.validator.effects import Outbox
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import HistoryRequest, HistoryResponse, SyncResponse
from gridquorum.validator.peers import Peers
from gridquorum.validator.timer import Timer

HISTORY_TIMEOUT_MS: Final = 2000.0
MAX_PAGE_BLOCK_COUNT: Final = TARGET_RESPONSE_BYTES // BLOCK_OVERHEAD_BYTES


class Backfill:
    def __init__(
        self,
        nonce: Digest,
        committee: Committee,
        chain: Chain,
        store: Store,
        peers: Peers,
        limits: Limits,
        outbox: Outbox,
    ) -> None:
        self._chain = chain
        self._store = store
        self._peers = peers
        self._outbox = outbox
        self._rotation = PeerRotation(nonce, committee)
        self._deadline_ms = 0.0
        self._limits = limits
        # By peer, the time of its unanswered request.
        self._request_times_ms: dict[int, float] = {}
        # By peer. An earlier request could exceed its budget, and would be dropped and cost a timeout.
        self._refill_times_ms = [0.0] * committee.size
        self._next_peer: int | None = None

    def step(self, awaited_peer: int | None, timer: Timer) -> None:
        """`awaited_peer` owes a sync response, whose charge to its budget is not known yet."""
        # Fetching is faster than sealing, so the log would otherwise grow with the gap.
        gap = None if self._store.is_sealing else self._store.get_gap()
        if gap and timer.has_passed(self._deadline_ms) and (candidates := self._peers.list_connected()):
            candidates = [peer for peer in candidates if peer != awaited_peer] or candidates
            # One peer would serve a long history only at the rate of its budgets for this validator.
            if (peer := self._next_peer) is None or peer not in candidates:
                peer = self._next_peer = self._rotation.select(candidates, keep_current=False)
            if not timer.has_passed(self._refill_times_ms[peer]):
                return
            self._next_peer, self._request_times_ms[peer] = None, timer.now_ms
            self._deadline_ms = timer.now_ms + HISTORY_TIMEOUT_MS
            self._outbox.send(peer, self._create_request(gap))

    def receive(self, peer: int, response: HistoryResponse) -> None:
        if peer not in self._request_times_ms:
            return
        request_ms = self._request_times_ms.pop(peer)
        gap = self._find_gap(response)
        blocks = [item for item in response.finalized_blocks if item.block.header.context.height in gap]
        if not blocks:
            return
        top = blocks[-1].block.header
        if blocks[-1].certificate is None and top.digest != self._get_expected_digest(top.context.height):
            return
        # While damage keeps the tip below the gap, the gap's committee may be unknown.
        if top.context.epoch > self._chain.epochs.committee.epoch:
            return
        verification.verify_blocks(blocks, self._chain.epochs)
        if not all(finalized.matches_header() for finalized in blocks):
            raise VerificationError(f"a document up to height {top.context.height} is invalid")
        is_at_bottom = blocks[0].block.header.context.height in (gap[0], self._chain.find_lacking_height())
        # Otherwise a peer could strip every certificate, leaving no short proof of these heights.
        if blocks[0].certificate or is_at_bottom:
            self._store.fill_gap(blocks)
            size = estimate_size(finalized.block for finalized in blocks)
            self._refill_times_ms[peer] = request_ms + compute_refill_time_ms(size, self._limits)
            # A peer that trickles blocks must not stay the only one that is asked.
            self._rotation.record_answer(peer, is_useful=is_at_bottom or verification.is_full_page(blocks))
            self._deadline_ms = 0.0

    def record_sync_response(self, peer: int, response: SyncResponse, now_ms: float) -> None:
        """The peer has charged it to the same budget."""
        size = len(response.snapshot or b"") + estimate_size(item.block for item in response.finalized_blocks)
        # A peer that pads its response must not stall the backfill for longer than one that is silent.
        self._refill_times_ms[peer] = now_ms + min(
            compute_refill_time_ms(size, self._limits), HISTORY_TIMEOUT_MS
        )

    def _create_request(self, gap: range) -> HistoryRequest:
        if (height := self._chain.find_lacking_height()) and gap.stop - height > MAX_PAGE_BLOCK_COUNT:
            return HistoryRequest(height, None)
        # Damage shows only on reading, and a gap that grew meanwhile would void the response.
        while self._store.read_block(gap.stop) is None and gap.stop in (self._store.get_gap() or ()):
            gap = range(gap.start, gap.stop + 1)
        return HistoryRequest(gap[0], gap[-1])

    def _find_gap(self, response: HistoryResponse) -> range:
        """Return the gap that the response fills from its top or at a lacking height, or an empty range."""
        heights = [item.block.header.context.height for item in response.finalized_blocks]
        # Not always the highest gap: a second snapshot may have opened another since the request.
        gap = next(filter(None, map(self._store.get_gap, reversed(heights))), None)
        if gap and (gap[-1] in heights or heights[0] == self._chain.find_lacking_height()):
            return gap
        return range(0)

    def _get_expected_digest(self, height: int) -> Digest | None:
        if height == self._chain.height:
            return self._chain.tip.header.digest
        child = self._store.read_header(height + 1)
        return child.context.parent_digest if child else None
