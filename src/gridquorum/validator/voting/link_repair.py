"""Gives a bare quorum a second path for the proposal, its batches and the certificates.

A bare quorum needs every vote, so one retransmission timeout on any link would delay the block. The
validators that are up therefore form a ring, in which each sends to its next two *successors*:

- The proposal. The leader signs it for that, so a peer can neither forge a proposal nor frame a leader.
- Each certificate, which replaces any of their delayed votes.
- The digests of its batches, while the round waits for the last bids.

A validator fetches a batch that it still lacks half a round trip after a peer or the proposal has named it.
A faulty peer gains nothing by naming useless batches: it could stall a bare quorum by not voting.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from math import inf
from typing import Final, NamedTuple

from msgspec.structs import replace

from gridquorum.consensus.pacemaker import Pacemaker
from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT
from gridquorum.protocol.encoding import Digest, encode
from gridquorum.protocol.keys import Purpose, SigningKey, is_signature_valid
from gridquorum.protocol.votes import Certificate
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.effects import Outbox
from gridquorum.validator.messages import Acknowledgement, BlockProposal
from gridquorum.validator.peers import Peers
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.voter import Voter

SUCCESSOR_COUNT: Final = 2
# A fetched batch is not compressed, so a larger one would take longer than the retransmission.
MAX_ANNOUNCED_BATCH_BYTES: Final = 64 * 1024
# Of the awaited sites. While more are missing, the uplinks are busy with the first copies.
MAX_MISSING_SHARE: Final = 0.15
# In multiples of the delay before the first attempt.
FETCH_TIMEOUT_FACTOR: Final = 2
# After these, the voter's own requests to the leader remain.
MAX_FETCH_ATTEMPT_COUNT: Final = 2
# A fetch also waits for this share of the round's time so far, which grows with the batches' size.
ROUND_DELAY_SHARE: Final = 1 / 16


class _Fetch(NamedTuple):
    due_ms: float
    # A peer that has acknowledged the batch.
    holder: int | None
    attempt_count: int = 0


class LinkRepair:
    def __init__(
        self,
        index: int,
        key: SigningKey,
        simplex: Simplex,
        voter: Voter,
        dissemination: Dissemination,
        peers: Peers,
        pacemaker: Pacemaker,
        outbox: Outbox,
    ) -> None:
        self._index, self._key, self._simplex, self._voter = index, key, simplex, voter
        self._dissemination, self._peers = dissemination, peers
        self._pacemaker, self._outbox = pacemaker, outbox
        # Those that have forwarded an invalid certificate.
        self._ignored_peers: set[int] = set()
        # What follows is of this view.
        self._view = 0
        self._announced_digests: set[Digest] = set()
        self._announcement_ms = -inf
        self._fetches: dict[Digest, _Fetch] = {}

    @property
    def is_fetching(self) -> bool:
        return bool(self._fetches)

    def sign_proposal(self, proposal: BlockProposal) -> BlockProposal:
        if not self._pacemaker.is_quorum_bare:
            return proposal
        signature = self._key.sign(self._simplex.committee.district, Purpose.PROPOSAL, encode(proposal))
        return replace(proposal, signature=signature)

    def receive_proposal(self, sender: int, proposal: BlockProposal, now_ms: float) -> bool:
        """Return whether `proposal` is from its view's leader. Call before `Voter.receive`."""
        simplex, view = self._simplex, proposal.context.view
        leader = simplex.committee.get_leader(view)
        is_new = simplex.view <= view <= simplex.view + 1 and self._voter.get_proposal(view) is None
        if sender != leader and not (is_new and self._is_signed_by_leader(proposal)):
            return False
        if is_new and self._pacemaker.is_quorum_bare and leader == simplex.leader:
            self._schedule_fetches(proposal.batch_digests, None, view, now_ms)
            followers = [peer for peer in self._peers.list_up() if peer not in (leader, sender)]
            for peer in followers[:SUCCESSOR_COUNT] if proposal.signature else ():
                self._outbox.send(peer, proposal)
        return True

    def forward_certificate(self, certificate: Certificate, now_ms: float) -> None:
        successors = self._peers.list_up()[:SUCCESSOR_COUNT] if self._pacemaker.is_quorum_bare else ()
        for peer in dict.fromkeys((*successors, *self._peers.list_fetching(now_ms))):
            self._outbox.send(peer, certificate)

    def receive_certificate(self, sender: int, certificate: Certificate) -> None:
        is_current = certificate.statement.epoch == self._simplex.committee.epoch
        is_expected = self._pacemaker.is_quorum_bare and is_current and sender not in self._ignored_peers
        if is_expected and not self._simplex.add_certificate(certificate):
            self._ignored_peers.add(sender)

    def receive_acknowledgement(self, sender: int, digests: Sequence[Digest], now_ms: float) -> None:
        view = self._simplex.view
        if self._pacemaker.is_quorum_bare and self._get_collection() and not self._voter.get_proposal(view):
            # A leader that fetched a filtered batch would propose it again, and all peers would lack it.
            self._schedule_fetches(self._dissemination.pool.select_unproposed(digests), sender, view, now_ms)

    def step(self, timer: Timer) -> None:
        if self._fetches:
            self._fetch_batches(timer)
        if self._pacemaker.is_quorum_bare and (collection := self._get_collection()):
            self._announce_batches(collection, timer)

    def _announce_batches(self, collection: Collection, timer: Timer) -> None:
        if len(collection.missing_sites) > MAX_MISSING_SHARE * len(collection.awaited_sites):
            return
        self._enter_view(view := self._simplex.view)
        delay_ms = self._get_delay_ms(timer.now_ms)
        if self._voter.get_proposal(view) or not timer.has_passed(self._announcement_ms + delay_ms):
            return
        digests = [
            digest
            for digest, pooled in self._dissemination.pool.batches.items()
            if digest not in self._announced_digests
            and pooled.is_authentic
            and pooled.size <= MAX_ANNOUNCED_BATCH_BYTES
            and collection.get_bidders(pooled)
        ][: MAX_BLOCK_BATCH_COUNT - len(self._announced_digests)]
        if digests:
            self._announcement_ms = timer.now_ms
            self._announced_digests.update(digests)
            for peer in self._peers.list_up()[:SUCCESSOR_COUNT]:
                self._outbox.send(peer, Acknowledgement(tuple(digests)))

    def _fetch_batches(self, timer: Timer) -> None:
        digests_by_peer: defaultdict[int, list[Digest]] = defaultdict(list)
        for digest, fetch in list(self._fetches.items()):
            if digest in self._dissemination.pool.batches or self._view <= self._simplex.finalized.view:
                del self._fetches[digest]
            elif fetch.attempt_count < MAX_FETCH_ATTEMPT_COUNT and timer.has_passed(fetch.due_ms):
                digests_by_peer[self._select_source(fetch)].append(digest)
                due_ms = timer.now_ms + FETCH_TIMEOUT_FACTOR * self._get_delay_ms(timer.now_ms)
                self._fetches[digest] = _Fetch(due_ms, None, fetch.attempt_count + 1)
                timer.request_wake(due_ms)
        for peer, digests in digests_by_peer.items():
            self._dissemination.request(digests, peer, 0.0, timer)

    def _enter_view(self, view: int) -> None:
        if view > self._view:
            self._view, self._announced_digests, self._fetches = view, set(), {}

    def _schedule_fetches(
        self, digests: Iterable[Digest], holder: int | None, view: int, now_ms: float
    ) -> None:
        self._enter_view(view)
        fetch = _Fetch(now_ms + self._get_delay_ms(now_ms), holder)
        for digest in digests:
            if digest not in self._dissemination.pool.batches and len(self._fetches) < MAX_BLOCK_BATCH_COUNT:
                self._fetches.setdefault(digest, fetch)

    def _get_collection(self) -> Collection | None:
        return self._dissemination.early_collection or self._dissemination.collection

    def _get_delay_ms(self, now_ms: float) -> float:
        collection = self._get_collection()
        round_ms = min(now_ms - collection.opened_ms, self._pacemaker.timeout_ms) if collection else 0.0
        return max(self._pacemaker.repair_delay_ms, ROUND_DELAY_SHARE * round_ms)

    def _select_source(self, fetch: _Fetch) -> int:
        """The link that delivered last is not stalled. Only a retry loads the leader's uplink."""
        leader, by_index = self._simplex.leader, self._peers.by_index
        if fetch.holder is not None:
            return fetch.holder
        if fetch.attempt_count and leader != self._index and self._voter.get_proposal(self._view):
            return leader
        return max(by_index, key=lambda peer: (peer != leader, by_index[peer].heard_ms))

    def _is_signed_by_leader(self, proposal: BlockProposal) -> bool:
        committee, context = self._simplex.committee, proposal.context
        if proposal.signature is None or context.epoch != committee.epoch:
            return False
        key = committee.cards[committee.get_leader(context.view)].signing_key
        message = encode(replace(proposal, signature=None))
        return is_signature_valid(key, proposal.signature, committee.district, Purpose.PROPOSAL, message)
