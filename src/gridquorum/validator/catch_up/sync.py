"""Fetches what this validator lacks from one peer at a time, trusting nothing that it cannot prove."""

import logging
from collections.abc import Callable
from itertools import takewhile
from typing import Final

from gridquorum.consensus.pacemaker import TIMEOUT_FACTOR, Pacemaker
from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Certificate
from gridquorum.storage.snapshots import MAX_STATE_BYTES, decompress_state
from gridquorum.storage.store import Store
from gridquorum.validator.catch_up import verification
from gridquorum.validator.catch_up.peer_rotation import PeerRotation
from gridquorum.validator.catch_up.sync_server import (
    MIN_SKIPPED_BLOCK_COUNT,
    TARGET_RESPONSE_BYTES,
    estimate_size,
    get_max_page_bytes,
)
from gridquorum.validator.chain import Chain
from gridquorum.validator.effects import Outbox
from gridquorum.validator.limits import Limits, compute_max_peer_frame_bytes
from gridquorum.validator.messages import (
    MAX_SYNC_CERTIFICATE_COUNT,
    MAX_SYNC_DIGEST_COUNT,
    Status,
    SyncRequest,
    SyncResponse,
)
from gridquorum.validator.peers import Peers
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.witnesses import WitnessGate

MAX_RESPONSE_TIMEOUT_MS: Final = 20_000.0
MAX_FAR_BEHIND_DELAY_MS: Final = 25.0
# A snapshot is awaited while it arrives at 4 Mbit/s, up to over twice its usual size. That bounds the time
# for which a peer can stall. Each further transfer under way halves the rate, down to a sixteenth.
MIN_SNAPSHOT_BYTES_PER_MS: Final = 500
MAX_RATE_HALVING_COUNT: Final = 4
AWAITED_BYTES_PER_SITE: Final = 8 << 10
AWAITED_BASE_BYTES: Final = 2 << 20
# A smaller incomplete frame may be any message.
MIN_TRANSFER_BYTES: Final = 4 << 10
# A page has this many times the blocks that the ledger has finalized since the request before it. So the lag
# shrinks even if an answer takes longer than a round.
PAGE_GAIN_FACTOR: Final = 3
# A validator that is further behind would give its clients stale requests.
MAX_ADMISSION_LAG_BLOCK_COUNT: Final = 8

_logger = logging.getLogger(__name__)


def _is_of_epoch(header: Header, max_epoch: int) -> bool:
    return header.context.epoch <= max_epoch or header.first_epoch <= max_epoch


class CatchUp:
    """Certificates, unfinalized blocks, and finalized blocks or a snapshot above the tip."""

    def __init__(
        self,
        nonce: Digest,
        simplex: Simplex,
        chain: Chain,
        store: Store,
        peers: Peers,
        witnesses: WitnessGate,
        pacemaker: Pacemaker,
        limits: Limits,
        outbox: Outbox,
        commit: Callable[[Certificate], None],
    ) -> None:
        # Set by the host. It returns how much of a peer's incomplete frame has arrived.
        self.get_partial_bytes: Callable[[int], int] = lambda peer: 0
        self._simplex = simplex
        self._chain = chain
        self._store = store
        self._peers = peers
        self._witnesses = witnesses
        self._pacemaker = pacemaker
        self._outbox = outbox
        self._commit = commit
        self._limits = limits
        self._rotation = PeerRotation(nonce, simplex.committee)
        self._position = (0, 0)
        self._lacking_since_ms: float | None = None
        self._response_deadline_ms: float | None = None
        # Peers whose answer is still welcome; a large one may come after its timeout.
        self._asked_peers: set[int] = set()
        # Peers that were asked, and so may forward certificates, until they forward an invalid one.
        self._forwarding_peers: set[int] = set()
        # Of the asked peers' incomplete frames, at the latest request.
        self._initial_partial_bytes = 0
        self._failure_count = 0
        self._was_useful = self._was_page_full = False
        # By peer, where its next page of certificates begins.
        self._first_views: dict[int, int] = {}
        # The ledger's height at the latest request.
        self._ledger_height = 0
        # By peer, the time and the `min_block_count` of its latest request.
        self._requests: dict[int, tuple[float, int]] = {}
        # The peer that has sent a full page since the last step.
        self._answering_peer: int | None = None
        # By peer, what its latest full page took, since this validator has fallen behind.
        self._page_durations_ms: dict[int, float] = {}

    @property
    def _is_behind(self) -> bool:
        return self._simplex.finalized != self._chain.tip_id

    @property
    def awaited_peer(self) -> int | None:
        return None if self._response_deadline_ms is None else self._rotation.peer

    @property
    def is_near_tip(self) -> bool:
        return self._get_ledger_height() <= self._chain.height + MAX_ADMISSION_LAG_BLOCK_COUNT

    def get_max_response_bytes(self) -> int:
        """Only a validator that is known to be behind needs room for a snapshot."""
        if not (statuses := self._list_statuses_ahead(MAX_SYNC_DIGEST_COUNT)):
            return (MAX_SYNC_DIGEST_COUNT + 2) * self._limits.max_block_bytes
        # Twice the snapshot also holds a page of a district that has grown meanwhile.
        base_bytes = compute_max_peer_frame_bytes(self._limits.site_count)
        return min(base_bytes + 2 * self._estimate_snapshot_bytes(statuses), MAX_STATE_BYTES)

    def step(self, is_lacking_ancestry: bool, has_proposal: bool, timer: Timer) -> None:
        if self._chain.is_replay_deferred:
            self._finish_deferred_replay()
        simplex, pacemaker, down_peers = self._simplex, self._pacemaker, self._peers.down_indexes
        if (answering_peer := self._answering_peer) is not None:
            self._page_durations_ms[answering_peer] = timer.now_ms - self._requests[answering_peer][0]
            self._answering_peer = None
        ahead = self._peers.list_ahead(self._chain.height, simplex.view)
        # Blocks that an honest peer finalized before its latest one are no longer on their way.
        is_far_behind = len(self._peers.list_ahead(self._chain.height + 1)) > simplex.committee.max_faulty
        # A laggard follows the votes into each new view, which must not postpone its request.
        position = (self._chain.height, 0 if self._is_behind or is_far_behind else simplex.view)
        missing_digests = self._list_missing_digests()
        is_certain = bool(missing_digests) or is_lacking_ancestry or len(ahead) > simplex.committee.max_faulty
        if position != self._position or not (is_certain or ahead):
            self._position, self._lacking_since_ms, self._failure_count = position, None, 0
        if not (is_certain or ahead):
            self._was_useful = False
            self._page_durations_ms.clear()
            return
        if self._response_deadline_ms is not None:
            transfer_ms = self._compute_transfer_time_ms()
            # A large response on a slow link looks like silence, so that ends only the first f requests.
            is_down = self._rotation.peer in down_peers and self._failure_count < simplex.committee.max_faulty
            if not (
                (is_down and not transfer_ms) or timer.has_passed(self._response_deadline_ms + transfer_ms)
            ):
                return
            self._record_response(is_useful=False)
        if self._lacking_since_ms is None:
            self._lacking_since_ms = timer.now_ms
        # What is lacking is usually on its way; a single peer's claim may be a lie.
        delay_ms = pacemaker.timeout_ms
        if is_certain:
            delay_ms = min(pacemaker.allowance_ms, delay_ms / TIMEOUT_FACTOR)
        # Without a proposal, there are no batches under way that a fetched block would duplicate.
        if is_certain and not has_proposal and not self._failure_count:
            delay_ms /= 4
        if len(ahead) > simplex.committee.max_faulty:
            delay_ms = min(delay_ms, pacemaker.repair_delay_ms)
        if is_far_behind:
            delay_ms = min(delay_ms, MAX_FAR_BEHIND_DELAY_MS)
        candidates = [peer for peer in ahead if self._peers.by_index[peer].is_connected]
        # After a loss of blocks, the peers with the latest votes may not be those that hold the most.
        if is_certain and len(candidates) <= max(simplex.committee.max_faulty, self._failure_count):
            candidates = self._peers.list_connected()
        is_continuing = self._was_useful and is_certain
        if candidates and (is_continuing or timer.has_passed(self._lacking_since_ms + delay_ms)):
            # Peers that withhold their votes would withhold the answer too. Any peer may serve a long fetch.
            if is_certain and not (self._failure_count or (is_continuing and self._was_page_full)):
                candidates = self._peers.list_latest_voters()
            candidates = [peer for peer in candidates if peer not in down_peers] or candidates
            peer = self._rotation.select(candidates, keep_current=self._was_useful and self._is_source_fast())
            # Slow links need longer for a snapshot, but f stalling peers in a row are no sign of that.
            factor = 1 + self._failure_count // (simplex.committee.max_faulty + 1)
            timeout_ms = max(factor * pacemaker.timeout_ms, self._get_page_timeout_ms())
            self._response_deadline_ms = timer.now_ms + min(timeout_ms, MAX_RESPONSE_TIMEOUT_MS)
            timer.request_wake(self._response_deadline_ms)
            self._asked_peers.add(peer)
            self._initial_partial_bytes = sum(self._list_transfer_sizes())
            self._forwarding_peers.add(peer)
            first_view = max(self._first_views.pop(peer, 0), simplex.finalized.view + 1)
            request = SyncRequest(self._chain.height, first_view, missing_digests, self._choose_block_count())
            self._requests[peer] = timer.now_ms, request.min_block_count
            self._outbox.send(peer, request)

    def receive(self, peer: int, response: SyncResponse) -> None:
        if peer not in self._asked_peers:
            return
        self._asked_peers.remove(peer)
        before, height = self._summarize(), self._chain.height
        try:
            self._apply(response)
        finally:
            is_useful, new_count = self._summarize() != before, self._chain.height - height
            is_page_full = new_count > 0 and verification.is_full_page(response.finalized_blocks[-new_count:])
            if is_page_full and not response.snapshot and peer in self._requests:
                self._answering_peer = peer
                size = estimate_size(item.block for item in response.finalized_blocks[-new_count:])
                is_page_full = new_count >= self._requests[peer][1] or size >= get_max_page_bytes(
                    self._limits
                )
            if peer == self._rotation.peer:
                self._record_response(is_useful)
                self._was_page_full = is_page_full
        # A peer that trickles blocks must not stay the only one that is asked.
        has_caught_up = len(self._peers.list_ahead(self._chain.height)) <= self._simplex.committee.max_faulty
        self._rotation.record_answer(peer, is_useful and (is_page_full or has_caught_up))
        if len(response.certificates) == MAX_SYNC_CERTIFICATE_COUNT:
            self._first_views[peer] = response.certificates[-1].statement.view

    def receive_certificate(self, peer: int, certificate: Certificate) -> None:
        if peer in self._forwarding_peers and not self._simplex.add_certificate(certificate):
            self._forwarding_peers.remove(peer)

    def _get_ledger_height(self) -> int:
        """Return the height that f + 1 connected peers claim at least. One of them is honest."""
        peers = (peer for peer in self._peers.by_index.values() if peer.is_connected)
        heights = sorted((peer.status.height for peer in peers if peer.status), reverse=True)
        return max(heights[self._simplex.committee.max_faulty :], default=0)

    def _get_page_timeout_ms(self) -> float:
        """The fastest peer sets it, so that a slow one cannot extend it."""
        return 2 * min(self._page_durations_ms.values(), default=0.0)

    def _is_source_fast(self) -> bool:
        """Whether the latest page was full, and came in the usual time or as fast as from an honest peer."""
        max_duration_ms = self._pacemaker.timeout_ms
        if len(self._page_durations_ms) > self._simplex.committee.max_faulty:
            max_duration_ms = max(max_duration_ms, self._get_page_timeout_ms())
        return (
            self._was_page_full and self._page_durations_ms.get(self._rotation.peer, 0.0) <= max_duration_ms
        )

    def _choose_block_count(self) -> int:
        previous_height, self._ledger_height = self._ledger_height, self._get_ledger_height()
        if not (self._page_durations_ms and self._list_statuses_ahead(MAX_SYNC_DIGEST_COUNT)):
            return 0
        return PAGE_GAIN_FACTOR * max(self._ledger_height - previous_height, 0)

    def _list_statuses_ahead(self, lag_block_count: int) -> list[Status]:
        """Return none unless f + 1 peers are further ahead than that, or a proof is.

        A proof counts once a quorum is heard: fewer peers ahead are then the survivors of a loss.
        """
        height = self._chain.height + lag_block_count
        ahead = self._peers.list_ahead(height)
        statuses = [status for peer in ahead if (status := self._peers.by_index[peer].status)]
        is_proved = self._witnesses.witnessed_height > height and self._has_heard_quorum()
        return statuses if is_proved or len(statuses) > self._simplex.committee.max_faulty else []

    def _has_heard_quorum(self) -> bool:
        heard_count = sum(peer.status is not None for peer in self._peers.by_index.values())
        return heard_count + 1 >= self._simplex.committee.quorum

    def _estimate_snapshot_bytes(self, statuses: list[Status]) -> int:
        """One of the f + 1 highest claims is honest.

        Of fewer claims, the highest may be that of a loss's only survivor. Without a loss, at most f - 1
        honest peers lack a proved block, and f - 1 beside a false claimant pretend to.
        """
        claims_mib = sorted((status.snapshot_mib for status in statuses), reverse=True)
        max_faulty, height = self._simplex.committee.max_faulty, self._chain.height + MAX_SYNC_DIGEST_COUNT
        if len(claims_mib) > max_faulty:
            return min(claims_mib[max_faulty] << 20, MAX_STATE_BYTES)
        others = filter(None, (peer.status for peer in self._peers.by_index.values()))
        lacking_count = sum(status.height <= height < status.proof_height for status in others)
        return min(claims_mib[0] << 20, MAX_STATE_BYTES) if lacking_count > 2 * (max_faulty - 1) else 0

    def _list_transfer_sizes(self) -> list[int]:
        return [size for size in map(self.get_partial_bytes, self._asked_peers) if size >= MIN_TRANSFER_BYTES]

    def _compute_transfer_time_ms(self) -> float:
        """Return how much longer to wait for a large response, since another would share the link."""
        checkpoint_block_count = self._chain.tip.state.roster.parameters.checkpoint_block_count
        if not (sizes := self._list_transfer_sizes()):
            return 0.0
        if statuses := self._list_statuses_ahead(min(checkpoint_block_count, MIN_SKIPPED_BLOCK_COUNT)):
            usual_bytes = AWAITED_BASE_BYTES + AWAITED_BYTES_PER_SITE * self._limits.site_count
            max_bytes = max(usual_bytes, self._estimate_snapshot_bytes(statuses))
        else:
            max_bytes = TARGET_RESPONSE_BYTES if self._list_statuses_ahead(MAX_SYNC_DIGEST_COUNT) else 0
        received_bytes = min(max(sum(sizes) - self._initial_partial_bytes, 0), max_bytes)
        return (received_bytes << min(len(sizes) - 1, MAX_RATE_HALVING_COUNT)) / MIN_SNAPSHOT_BYTES_PER_MS

    def _apply(self, response: SyncResponse) -> None:
        blocks = response.finalized_blocks
        if blocks and blocks[-1].block.header.context.height > self._chain.height:
            self._apply_finalized(response)
        for certificate in response.certificates:
            self._simplex.add_certificate(certificate)
        for block in response.blocks:
            if block.header.digest in self._list_missing_digests() and block.matches_header():
                self._chain.add_block(block)

    def _apply_finalized(self, response: SyncResponse) -> None:
        blocks, snapshot, epochs = response.finalized_blocks, response.snapshot, self._chain.epochs
        first_height = blocks[0].block.header.context.height
        is_jump = first_height > self._chain.height + 1
        if is_jump:
            epochs = epochs.follow_handovers(response.handovers)
        # The blocks after a handover are fetched again once it has been executed. Only a prefix is kept:
        # an unverified first block could otherwise pass an old snapshot off as a jump.
        epoch = epochs.committee.epoch
        blocks = tuple(takewhile(lambda item: _is_of_epoch(item.block.header, epoch), blocks))
        if not blocks or blocks[-1].certificate is None or (is_jump and snapshot is None):
            raise VerificationError(f"the blocks from height {first_height} cannot be proved final")
        verification.verify_blocks(blocks, epochs)
        if is_jump and snapshot is not None:
            if not all(finalized.matches_header() for finalized in blocks):
                raise VerificationError(f"a document from height {first_height} on is invalid")
            self._check_link(response.link, epochs)
            self._chain.install_snapshot(blocks, self._decompress_snapshot(snapshot, first_height))
            if self._chain.height > first_height:
                self._finalize_stored_tip()
        for finalized in blocks:
            self._chain.add_block(finalized.block)
            if finalized.certificate:
                self._finalize(finalized.block.header, finalized.certificate)
        self._witnesses.check_fetched_blocks(blocks)

    def _decompress_snapshot(self, snapshot: bytes, height: int) -> bytes:
        try:
            return decompress_state(snapshot, self.get_max_response_bytes())
        except DecodeError as error:
            # The error only closes the connection.
            _logger.warning("refusing the snapshot of height %d: %s", height, error)
            raise

    def _finish_deferred_replay(self) -> None:
        """Once a quorum is heard and none of it is ahead, the own blocks may be the latest."""
        if self._has_heard_quorum() and not self._peers.list_ahead(self._chain.height):
            self._chain.replay_store()
            self._finalize_stored_tip()

    def _finalize_stored_tip(self) -> None:
        """The own store has moved the tip, and restarted peers send no finalization of it."""
        if proof := self._store.read_proof(self._chain.height):
            self._finalize(proof.headers[-1], proof.certificate)

    def _finalize(self, header: Header, certificate: Certificate) -> None:
        # A snapshot of a later epoch is installed before Simplex enters that epoch.
        if (
            header.context.height >= self._chain.height
            and header.first_epoch == self._simplex.committee.epoch
        ):
            # A recovery ends the epoch from outside of Simplex.
            if header.recovery is None:
                self._simplex.add_verified_certificate(certificate)
            self._commit(certificate)

    def _check_link(self, link: Proof | None, epochs: Epochs) -> None:
        """Without `link`, the backfill finds a fork when it reaches the blocks below the jump."""
        if link and (parent := self._store.read_header(link.header.context.height - 1)):
            verification.check_parent(epochs.verify_proof(link), parent)

    def _record_response(self, is_useful: bool) -> None:
        self._response_deadline_ms = None
        self._was_useful = is_useful
        if not is_useful:
            self._failure_count += 1
            self._lacking_since_ms = None

    def _summarize(self) -> tuple[object, ...]:
        simplex = self._simplex
        certificate_count = len(simplex.notarizations) + len(simplex.nullifications)
        # A peer could feed a laggard the latest certificates forever and never a block.
        return (self._chain.height, self._chain.block_count, 0 if self._is_behind else certificate_count)

    def _list_missing_digests(self) -> tuple[Digest, ...]:
        simplex = self._simplex
        targets = [simplex.finalized.digest] if simplex.finalized.view > self._chain.tip.context.view else []
        for view in sorted(simplex.notarizations, reverse=True):
            targets.append(simplex.notarizations[view].statement.block_digest)
        # The candidates for a recovery's parent.
        superseded = sorted(simplex.superseded_notarizations.items(), reverse=True)
        targets += (
            item.statement.block_digest for view, item in superseded if view > self._chain.tip.context.view
        )
        missing_digests = dict.fromkeys(filter(None, map(self._chain.find_missing_digest, targets)))
        return tuple(missing_digests)[:MAX_SYNC_DIGEST_COUNT]
