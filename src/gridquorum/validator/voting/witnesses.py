"""Keeps a starting validator from voting until clients could show it that its disk was rolled back.

A disk that was restored from a snapshot looks like one after a power loss, and so does a quorum of them. But
agents and meters, the *witnesses*, keep the highest proof that they have verified. A starting validator asks
each client that connects, and passes a proof above its tip on to its peers. A peer's tip is such a proof too,
and precedes that peer's greeting. The validator *has heard* the witnesses once

- f + 1 peers have, and their proofs have arrived;
- an agent or a meter of over half of the sites has answered;
- `WITNESS_TIMEOUT_MS` has passed since the first answer of one, as a solve needs no majority of sites. A
  witness dials only f + 1 validators, so its answer to a peer counts, with that peer's proofs; or
- all validators have greeted it, and running witnesses have had the time to redial.

Its gate opens when it also holds the block of the highest proof that it had by then.

Safety. Simplex takes the proof's certificate as a finalization, and then votes only for descendants of that
block. So no height at or below a proof that arrived before the gate opened is finalized twice. A signer whose
log lacks its vote in the certificate has lost votes (`recovery.py`), also if the proof is at or below its
tip. Any other validator may only lag, and keeps its voting floor.

Liveness. A vote is durable before it is sent, and follows its block in the log. So after mere crashes every
signer has its vote, and f + 1 honest validators can supply the block. A member can only withhold a proof, or
show one of a block that is final. Without any witness no solve could finish.
"""

from collections.abc import Iterable
from contextlib import suppress
from math import inf
from typing import Final

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import FinalizedBlock, Header
from gridquorum.protocol.client_messages import WITNESS_REQUEST_INTERVAL_MS, WitnessAnswer, WitnessRequest
from gridquorum.protocol.encoding import Digest, PublicKey, hash_record
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.proofs import Proof, are_conflicting
from gridquorum.protocol.votes import Vote
from gridquorum.storage.store import Store
from gridquorum.validator.catch_up.handovers import KnownHandovers
from gridquorum.validator.chain import Chain
from gridquorum.validator.effects import Outbox
from gridquorum.validator.messages import WitnessProof
from gridquorum.validator.peers import Peers
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.recovery import VoteRecovery

WITNESS_TIMEOUT_MS: Final = 8000.0
# From the start. A running client dials twice in this time.
REDIAL_TIMEOUT_MS: Final = 2000.0
# Any earlier ones are sent when a status shows the need.
MAX_GREETING_HANDOVER_COUNT: Final = 16


class WitnessGate:
    def __init__(
        self,
        nonce: Digest,
        simplex: Simplex,
        chain: Chain,
        store: Store,
        peers: Peers,
        handovers: KnownHandovers,
        recovery: VoteRecovery,
        outbox: Outbox,
    ) -> None:
        self.has_heard = False
        self.answered_sites: set[int] = set()
        # The highest that was above the tip when it arrived, and that no recovery has discarded.
        self.proof: Proof | None = None
        self._simplex, self._chain, self._peers, self._handovers = simplex, chain, peers, handovers
        self._store, self._recovery, self._outbox = store, recovery, outbox
        self._nonce = hash_record(b"witness", nonce)
        self._gate_height = 0
        self._first_answer_ms = inf
        # Of the latest answer that this validator got itself, and whether that is recent enough for peers.
        self._latest_answer_ms = -inf
        self.has_recent_answer = False
        self._next_request_ms = -inf
        # None until the next step. At a founding there is nothing that a witness could show.
        self._redial_deadline_ms = None if chain.height or simplex.own_votes else -inf

    @property
    def witnessed_height(self) -> int:
        """The highest height that is known to be final."""
        return max(self.proof.header.context.height if self.proof else 0, self._chain.height)

    @property
    def known_epoch(self) -> int:
        return self._handovers.epochs.committee.epoch

    @property
    def has_answer(self) -> bool:
        return self._first_answer_ms < inf

    @property
    def required_site_count(self) -> int:
        members = self._chain.tip.state.roster.members
        return members.agent_count // 2 + 1

    def create_request(self) -> WitnessRequest:
        return WitnessRequest(self._nonce, self.known_epoch, self.witnessed_height)

    def take_request_for_peers(self, timer: Timer) -> WitnessRequest | None:
        """Return one for the connected clients, while peers wait and too few validators can end that wait."""
        if (
            not self._recovery.is_ready
            or timer.now_ms < self._next_request_ms
            or not self._are_peers_waiting()
        ):
            return None
        self._next_request_ms = timer.now_ms + WITNESS_REQUEST_INTERVAL_MS
        return self.create_request()

    def is_asking_for_peers(self, now_ms: float) -> bool:
        return now_ms < self._next_request_ms and self._are_peers_waiting()

    def _are_peers_waiting(self) -> bool:
        peers = self._peers.by_index.values()
        flags = [peer.status.has_heard_witnesses for peer in peers if peer.is_connected and peer.status]
        return not all(flags) and 1 + sum(flags) <= self._simplex.committee.max_faulty

    def receive_answer(self, key: PublicKey, answer: WitnessAnswer, now_ms: float) -> None:
        """Raises VerificationError. Any member's proof is taken, but only a witness's answer counts."""
        if answer.nonce != self._nonce:
            raise VerificationError("the witness's answer has the nonce of another request")
        if answer.proof is not None:
            self.receive_proof(answer.proof)
        # A witness that has only shown the end of the requested epoch is asked again when it redials.
        if answer.epoch < self.known_epoch or not answer.has_stored_proofs:
            return
        roster = self._chain.tip.state.roster
        if (site := roster.get_site(key)) is None:
            is_witness = any(card.check_meter.key == key for card in roster.members.feeders)
        else:
            is_witness = key != roster.sites[site].owner_key
        if is_witness:
            self._first_answer_ms, self._latest_answer_ms = min(self._first_answer_ms, now_ms), now_ms
        if is_witness and site is not None and site not in roster.members.final_intervals:
            self.answered_sites.add(site)

    def receive_proof(self, proof: Proof) -> None:
        """Raises VerificationError. Any proof may show a lost vote, but only a higher one is kept."""
        proof = Proof(proof.headers[-1:], proof.certificate)
        context, tip = proof.header.context, self._chain.tip.context
        if self._handovers.add_proof(proof):
            self._latest_answer_ms = -inf
            if not self.has_heard:
                self.answered_sites.clear()
                self._first_answer_ms, self._redial_deadline_ms = inf, None
        # The time rules out a branch that was discarded without a recovery, as earlier releases did.
        elif (
            context.epoch == self.known_epoch
            and context.height > self.witnessed_height
            and context.time_ms > tip.time_ms
        ):
            self._handovers.epochs.verify_proof(proof)
        else:
            self._check_own_vote(proof)
            return
        self.proof = proof
        self._gate_height = min(self._gate_height, context.height) if self.has_heard else context.height
        # A recovery's signatures are in no log, and must not be resent as votes.
        for vote in () if proof.header.recovery else proof.certificate.get_votes():
            self._simplex.tally.note_latest(vote)
        self._adopt_certificate()
        self._recovery.check_votes()
        for peer in self._peers.list_connected():
            self.inform_peer(peer)

    def check_fetched_blocks(self, blocks: Iterable[FinalizedBlock]) -> None:
        """Simplex never sees the certificates below its tip or of another epoch."""
        for finalized in blocks:
            if finalized.certificate:
                self._check_own_vote(Proof((finalized.block.header,), finalized.certificate))

    def _check_own_vote(self, proof: Proof) -> None:
        """Look for a lost vote in a proof of one header, whose block may have come with other signatures.

        An invalid proof is ignored, and costs a validator with an intact log at most one signature check.
        """
        certificate = proof.certificate
        # A recovery's signatures are in no log.
        if self._recovery.is_ready or proof.header.recovery:
            return
        signatures = dict(zip(certificate.signers, certificate.signatures, strict=False))
        if (signature := signatures.get(index := self._recovery.index)) is None:
            return
        vote = Vote(certificate.statement, index, signature)
        if not self._recovery.is_lost_vote(vote):
            return
        with suppress(VerificationError):
            if not self._is_discarded(self._handovers.epochs.verify_proof(proof)):
                self._simplex.tally.note_latest(vote)
                self._recovery.check_votes()

    def _is_discarded(self, header: Header) -> bool:
        """Whether `header` conflicts with a final one. Views increase along a chain, as times do."""
        context, tip = header.context, self._chain.tip.header
        final_headers = (tip, self._store.read_header(context.height), self.proof and self.proof.header)
        return any(
            are_conflicting(header, final)
            or (context.height < final.context.height and context.view >= final.context.view)
            for final in final_headers
            if final
        )

    def list_greeting_proofs(self, store: Store) -> list[Proof]:
        """Return the latest handovers and the highest proof, in the order in which a peer can verify them."""
        epochs = range(self.known_epoch)[-MAX_GREETING_HANDOVER_COUNT:]
        tip = store.read_proof(store.height)
        is_tip_highest = self.proof is None or self.proof.header.context.height < store.height
        proofs = (*map(self._handovers.get_proof, epochs), tip if is_tip_highest else self.proof)
        return [Proof(proof.headers[-1:], proof.certificate) for proof in proofs if proof]

    def inform_peer(self, peer: int) -> None:
        """Send the next proof that the peer's latest status shows it to lack."""
        if (status := self._peers.by_index[peer].status) is None:
            return
        proof = None
        if status.known_epoch < self.known_epoch:
            proof = self._handovers.get_proof(status.known_epoch)
        elif self.proof and max(status.height, status.proof_height) < self.proof.header.context.height:
            proof = self.proof
        if proof is not None:
            self._outbox.send(peer, WitnessProof(proof))

    def step(self, timer: Timer) -> None:
        if self.proof and self.proof.header.context.epoch < self._simplex.committee.epoch:
            # A recovery may have discarded its block.
            self.proof, self._gate_height = None, min(self._gate_height, self._chain.height)
        if self.witnessed_height > self._chain.height:
            self._adopt_certificate()
        self.has_recent_answer = timer.now_ms < self._latest_answer_ms + REDIAL_TIMEOUT_MS
        if not self._recovery.is_gate_open:
            self.has_heard = self.has_heard or self._has_heard_witnesses(timer)
            if self.has_heard and self._chain.height >= self._gate_height:
                self._recovery.open_gate()

    def _adopt_certificate(self) -> None:
        """Simplex takes only those of its own epoch. The chain finalizes a recovery without it."""
        epoch = self._simplex.committee.epoch
        proof = self._handovers.get_proof(epoch) or self.proof
        if proof and proof.header.context.epoch == epoch and proof.header.recovery is None:
            self._simplex.add_verified_certificate(proof.certificate)

    def _has_heard_witnesses(self, timer: Timer) -> bool:
        if self._redial_deadline_ms is None:
            self._redial_deadline_ms = timer.now_ms + REDIAL_TIMEOUT_MS
        # Until the first block after an upgrade, all witnesses may run a release that cannot connect.
        if self._chain.tip.state.is_migrated:
            self._first_answer_ms = min(self._first_answer_ms, timer.now_ms)
        statuses = [peer.status for peer in self._peers.by_index.values()]
        # A peer counts only once its proof has arrived.
        informed = [
            status
            for status in statuses
            if status
            and status.known_epoch <= self.known_epoch
            and status.proof_height <= self.witnessed_height
        ]
        # The witness has shown that peer only a proof above the peer's tip.
        if any(
            status.has_recent_witness
            and status.known_epoch == self.known_epoch
            and status.height <= self.witnessed_height
            for status in informed
        ):
            self._first_answer_ms = min(self._first_answer_ms, timer.now_ms)
        return (
            sum(status.has_heard_witnesses for status in informed) > self._simplex.committee.max_faulty
            or len(self.answered_sites) >= self.required_site_count
            or timer.has_passed(self._first_answer_ms + WITNESS_TIMEOUT_MS)
            or (len(informed) == len(statuses) and timer.has_passed(self._redial_deadline_ms))
        )
