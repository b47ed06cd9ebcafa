"""Fetches blocks that a snapshot skipped or the disk damaged.

The blocks that clients need come first, with their certificates, since peers may have moved the segments
above them away. The others follow from the top down, each checked against its child's hash. A peer
skips the heights that it lacks, so that those keep no lower ones from being fetched.
"""

from typing import Final

from gridquorum.protocol.blocks import FinalizedBlock
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.votes import Committee
from gridquorum.storage.store import Store
from gridquorum.validator.catch_up import verification
from gridquorum.validator.catch_up.history_sources import HistorySources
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
from gridquorum.validator.voting.witnesses import WitnessGate

HISTORY_TIMEOUT_MS: Final = 2000.0
# While no peer holds any of the missing blocks.
IDLE_POLL_MS: Final = 250.0
# During a solve, fetching takes this share of the time, whether the link or a processor limits it.
SOLVE_TIME_SHARE: Final = 0.1
# So that a peer that answers slowly cannot stall the backfill for long.
MAX_SOLVE_PAUSE_MS: Final = 2 * HISTORY_TIMEOUT_MS
MAX_PAGE_BLOCK_COUNT: Final = TARGET_RESPONSE_BYTES // BLOCK_OVERHEAD_BYTES


class Backfill:
    def __init__(
        self,
        nonce: Digest,
        committee: Committee,
        chain: Chain,
        store: Store,
        peers: Peers,
        witnesses: WitnessGate,
        limits: Limits,
        outbox: Outbox,
    ) -> None:
        self._chain = chain
        self._store = store
        self._peers = peers
        self._witnesses = witnesses
        self._outbox = outbox
        self._rotation = PeerRotation(nonce, committee)
        self._deadline_ms = 0.0
        self._limits = limits
        self._sources = HistorySources(committee)
        # By peer, its unanswered request and the time of that.
        self._requests: dict[int, tuple[HistoryRequest, float]] = {}
        # By peer. An earlier request could exceed its budget, and would be dropped and cost a timeout.
        self._refill_times_ms = [0.0] * committee.size
        self._next_peer: int | None = None
        # The time of the request that has been answered since the last step.
        self._answered_request_ms: float | None = None
        self._solve_pause_end_ms = 0.0

    @property
    def is_pending(self) -> bool:
        """Whether this validator lacks blocks that a peer may hold."""
        gaps = self._store.gaps
        return bool(gaps.boundaries) and self._sources.may_hold_any(gaps, self._peers.list_connected())

    def step(self, awaited_peer: int | None, is_solve_open: bool, timer: Timer) -> None:
        """`awaited_peer` owes a sync response, whose charge to its budget is not known yet."""
        if self._answered_request_ms is not None:
            pause_ms = (timer.now_ms - self._answered_request_ms) * (1 / SOLVE_TIME_SHARE - 1)
            self._solve_pause_end_ms = timer.now_ms + min(pause_ms, MAX_SOLVE_PAUSE_MS)
            self._answered_request_ms = None
        if is_solve_open and not timer.has_passed(self._solve_pause_end_ms):
            return
        # Fetching is faster than sealing, so the log would otherwise grow with the gap.
        if not self._store.get_gap() or self._store.is_log_full or not timer.has_passed(self._deadline_ms):
            return
        runs = self._sources.find_requestable_runs(
            self._store.gaps, self._peers.list_connected(), timer.now_ms
        )
        if not runs:
            self._deadline_ms = timer.now_ms + IDLE_POLL_MS
            return
        candidates = [peer for peer in runs if peer != awaited_peer] or list(runs)
        # One peer would serve a long history only at the rate of its budgets for this validator.
        if (peer := self._next_peer) is None or peer not in candidates:
            peer = self._next_peer = self._rotation.select(candidates, keep_current=False)
        if not timer.has_passed(self._refill_times_ms[peer]):
            return
        request = self._create_request(peer, runs[peer])
        self._next_peer, self._requests[peer] = None, (request, timer.now_ms)
        self._deadline_ms = timer.now_ms + HISTORY_TIMEOUT_MS + self._peers.get_quorum_round_trip_ms()
        self._sources.record_request(peer)
        self._outbox.send(peer, request)

    def receive(self, peer: int, response: HistoryResponse) -> None:
        if peer not in self._requests:
            return
        request, request_ms = self._requests.pop(peer)
        heights = [item.block.header.context.height for item in response.finalized_blocks]
        # Not always the requested run: a late response or a second snapshot may have changed the gaps.
        gap = next(filter(None, map(self._store.get_gap, reversed(heights))), range(0))
        blocks = [item for item in response.finalized_blocks if item.block.header.context.height in gap]
        # While damage keeps the tip below the gap, the gap's committee may be unknown.
        if blocks and blocks[-1].block.header.context.epoch > self._chain.epochs.committee.epoch:
            return
        if blocks := self._select_provable(blocks, gap):
            self._fill_gap(blocks, gap)
            self._sources.record_blocks(peer, top_height := blocks[-1].block.header.context.height)
            lacking_height = top_height + 1
        else:
            lacking_height = max(min(heights, default=0), request.first_height)
        if is_current := response.request == request:
            self._sources.record_lack(
                peer, range(lacking_height, (request.last_height or request.first_height) + 1)
            )
        # Useless blocks are no answer, or a peer could deny one height at a time and never count as silent.
        if not blocks and (heights or not is_current):
            return
        self._sources.record_answer(peer)
        size = estimate_size(finalized.block for finalized in blocks)
        self._refill_times_ms[peer] = request_ms + compute_refill_time_ms(size, self._limits)
        # A peer that trickles blocks must not stay the only one that is asked.
        is_useful = bool(blocks) and (self._is_at_bottom(blocks, gap) or verification.is_full_page(blocks))
        self._rotation.record_answer(peer, is_useful)
        self._deadline_ms, self._answered_request_ms = 0.0, request_ms

    def record_sync_response(self, peer: int, response: SyncResponse, now_ms: float) -> None:
        """The peer has charged it to the same budget."""
        size = len(response.snapshot or b"") + estimate_size(item.block for item in response.finalized_blocks)
        # A peer that pads its response must not stall the backfill for longer than one that is silent.
        self._refill_times_ms[peer] = now_ms + min(
            compute_refill_time_ms(size, self._limits), HISTORY_TIMEOUT_MS
        )

    def _create_request(self, peer: int, run: range) -> HistoryRequest:
        height = self._chain.find_lacking_height()
        if height and run.stop - height > MAX_PAGE_BLOCK_COUNT and not self._sources.is_lacking(peer, height):
            return HistoryRequest(height, None)
        # Damage shows only on reading, and a gap that grew meanwhile would void the response.
        gaps = self._store.gaps
        while run.stop not in gaps and self._store.read_block(run.stop) is None and run.stop in gaps:
            run = range(run.start, run.stop + 1)
        return HistoryRequest(run[0], run[-1])

    def _select_provable(self, blocks: list[FinalizedBlock], gap: range) -> list[FinalizedBlock]:
        """Drop the highest blocks if nothing proves them, and the lowest if their proofs would be long."""
        certified = [index for index, finalized in enumerate(blocks) if finalized.certificate]
        if blocks and blocks[-1].certificate is None:
            top = blocks[-1].block.header
            if top.digest != self._get_expected_digest(top.context.height):
                blocks = blocks[: max(certified, default=-1) + 1]
        if not blocks or self._is_at_bottom(blocks, gap):
            return blocks
        # A peer could strip every certificate, but its own history may also begin without one.
        proof = self._store.read_proof(blocks[-1].block.header.context.height + 1)
        if len(blocks) <= MAX_PAGE_BLOCK_COUNT and (certified or (proof and len(proof.headers) == 1)):
            return blocks
        return blocks[min(certified, default=len(blocks)) :]

    def _is_at_bottom(self, blocks: list[FinalizedBlock], gap: range) -> bool:
        return blocks[0].block.header.context.height in (gap[0], self._chain.find_lacking_height())

    def _fill_gap(self, blocks: list[FinalizedBlock], gap: range) -> None:
        bottom, top = blocks[0].block.header, blocks[-1].block.header
        verification.verify_blocks(blocks, self._chain.epochs)
        if not all(finalized.matches_header() for finalized in blocks):
            raise VerificationError(f"a document up to height {top.context.height} is invalid")
        if bottom.context.height == gap[0]:
            verification.check_parent(bottom, self._store.read_header(gap[0] - 1))
        if top.context.height == gap[-1] and (child := self._store.read_header(gap.stop)):
            verification.check_parent(child, top)
        self._store.fill_gap(blocks)
        self._witnesses.check_fetched_blocks(blocks)
        # A healthy status tells the operator that this validator's copy is safe.
        if not verification.is_full_page(blocks) or bottom.context.height == gap[0]:
            self._store.sync()

    def _get_expected_digest(self, height: int) -> Digest | None:
        if height == self._chain.height:
            return self._chain.tip.header.digest
        child = self._store.read_header(height + 1)
        return child.context.parent_digest if child else None
