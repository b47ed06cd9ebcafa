"""Fetches blocks that a snapshot skipped or the disk damaged, checked against their child's hash."""

from typing import Final

from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.votes import Committee
from gridquorum.storage.store import Store
from gridquorum.validator.catch_up import verification
from gridquorum.validator.catch_up.peer_rotation import PeerRotation
from gridquorum.validator.catch_up.serving import compute_refill_time_ms
from gridquorum.validator.catch_up.sync_server import estimate_size
from gridquorum.validator.chain import Chain
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import HistoryRequest, HistoryResponse, PeerTransport
from gridquorum.validator.peers import Peers
from gridquorum.validator.timer import Timer

HISTORY_TIMEOUT_MS: Final = 2000.0


class Backfill:
    def __init__(
        self,
        nonce: Digest,
        committee: Committee,
        chain: Chain,
        store: Store,
        peers: Peers,
        transport: PeerTransport,
    ) -> None:
        self._chain = chain
        self._store = store
        self._peers = peers
        self._transport = transport
        self._rotation = PeerRotation(nonce, committee)
        self._deadline_ms = 0.0
        self._limits = Limits(len(chain.genesis.sites), committee.size)
        # By peer, the time of its unanswered request.
        self._request_times_ms: dict[int, float] = {}
        # By peer. An earlier request could exceed its budget, and would be dropped and cost a timeout.
        self._refill_times_ms = [0.0] * committee.size
        self._next_peer: int | None = None

    def step(self, timer: Timer) -> None:
        # Fetching is faster than sealing, so the log would otherwise grow with the gap.
        gap = None if self._store.is_sealing else self._store.get_gap()
        if gap and timer.has_passed(self._deadline_ms) and (candidates := self._peers.list_connected()):
            # One peer would serve a long history only at the rate of its budgets for this validator.
            if (peer := self._next_peer) is None or peer not in candidates:
                peer = self._next_peer = self._rotation.select(candidates, keep_current=False)
            if not timer.has_passed(self._refill_times_ms[peer]):
                return
            self._next_peer, self._request_times_ms[peer] = None, timer.now_ms
            self._deadline_ms = timer.now_ms + HISTORY_TIMEOUT_MS
            # Damage shows only on reading, and a gap that grew meanwhile would void the response.
            while self._store.read_block(gap.stop) is None and gap.stop in (self._store.get_gap() or ()):
                gap = range(gap.start, gap.stop + 1)
            self._transport.send(peer, HistoryRequest(gap[0], gap[-1]))

    def receive(self, peer: int, response: HistoryResponse) -> None:
        gap = self._store.get_gap()
        if peer not in self._request_times_ms or not gap:
            return
        request_ms = self._request_times_ms.pop(peer)
        blocks = [item for item in response.finalized_blocks if item.block.header.context.height in gap]
        if not blocks or blocks[-1].block.header.digest != self._get_expected_digest(gap[-1]):
            return
        # While damage keeps the tip below the gap, the gap's committee may be unknown.
        if blocks[-1].block.header.context.epoch > self._chain.epochs.committee.epoch:
            return
        verification.verify_blocks(blocks, self._chain.epochs)
        if not all(finalized.matches_header() for finalized in blocks):
            raise VerificationError(f"a document up to height {gap[-1]} is invalid")
        # Otherwise a peer could strip every certificate, leaving no short proof of these heights.
        if blocks[0].certificate or blocks[0].block.header.context.height == gap[0]:
            self._store.fill_gap(blocks)
            size = estimate_size(finalized.block for finalized in blocks)
            self._refill_times_ms[peer] = request_ms + compute_refill_time_ms(size, self._limits)
            # A peer that trickles blocks must not stay the only one that is asked.
            is_complete = blocks[0].block.header.context.height == gap[0] or verification.is_full_page(blocks)
            self._rotation.record_answer(peer, is_useful=is_complete)
            self._deadline_ms = 0.0

    def _get_expected_digest(self, height: int) -> Digest | None:
        if height == self._chain.height:
            return self._chain.tip.header.digest
        child = self._store.read_header(height + 1)
        return child.context.parent_digest if child else None
