"""Resumes the ledger by a `Recovery` block, after finalized blocks may have been lost.

That block is a function of its parent and of the handovers that were lost with the later blocks. The parent
is the highest notarized block that any validator holds, since its finalization may have been lost alone. A
witness's proof of a later block, which nobody holds, excludes only the blocks that conflict with it.

The latest committee that the handovers show signs the block, because the keys of earlier ones may be
destroyed, and clients trust them no more. It ends that committee's epoch, in whose last view it is. So no
lost vote or certificate means anything afterwards, and the signers vote from the next epoch's first view.

No block follows a handover in its epoch, and clients follow only a finalized one. So if the parent is a
notarized handover, its committee first signs its finalization, by the same rules. That counts as a loss of
the signers' votes, since the next epoch may have had blocks too. The next committee then signs the recovery.

A validator signs only while its owner accepts the parent's height as the ledger's end. It also waits until

- every seat is connected, since any one may hold the only copy of a later block, and none is ahead; and
- the owner of every seat that cannot vote has accepted that height, since each may yet find a later disk.

Safety. A signer casts no further vote in the old epoch unless it rejoins. Two recoveries of one epoch need a
signer of both, which takes its owner's consent to a second height, or its restart, while the first is hidden.
"""

import logging

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import Context, Header
from gridquorum.protocol.changes import Recovery
from gridquorum.protocol.encoding import Digest, encode, hash_record
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.proofs import Proof, are_conflicting
from gridquorum.protocol.votes import Certificate, Committee, Statement, Vote, VoteKind
from gridquorum.validator.catch_up.handovers import KnownHandovers
from gridquorum.validator.chain import Chain
from gridquorum.validator.execution import ExecutedBlock, execute_batches
from gridquorum.validator.messages import PeerMessage, Status, WitnessProof
from gridquorum.validator.peers import Peers
from gridquorum.validator.voting.joint_recovery import JointRecovery
from gridquorum.validator.voting.recovery import VoteRecovery

_logger = logging.getLogger(__name__)


def _create_statement(header: Header, committee: Committee) -> Statement:
    return Statement(VoteKind.FINALIZE, committee.epoch, committee.last_view, header.digest)


class LossRecovery:
    def __init__(
        self,
        index: int,
        key: SigningKey,
        simplex: Simplex,
        chain: Chain,
        peers: Peers,
        handovers: KnownHandovers,
        recovery: VoteRecovery,
        joint_recovery: JointRecovery,
    ) -> None:
        # Set by this validator's owner.
        self.accepted_height: int | None = None
        # While a loss is possible: the block from which the ledger would go on, and the proofs above it.
        self.parent: ExecutedBlock | None = None
        self.lost_handovers_digest: Digest | None = None
        self._index, self._key = index, key
        self._simplex, self._chain, self._peers = simplex, chain, peers
        self._handovers, self._recovery, self._joint_recovery = handovers, recovery, joint_recovery
        # The one that this validator has signed, and the epoch and the accepted height at that time.
        self._header: Header | None = None
        self._signed_position: tuple[int, int] | None = None
        # By seat: the valid ones for `_header`, and the latest one that was checked.
        self._signatures: dict[int, bytes] = {}
        self._checked_signatures: dict[int, bytes] = {}

    @property
    def signature(self) -> bytes | None:
        return self._signatures.get(self._index)

    @property
    def surviving_context(self) -> Context:
        return (self.parent or self._chain.tip).context

    @property
    def is_accepted(self) -> bool:
        return self.accepted_height == self.surviving_context.height

    def get_notarizations(self) -> dict[int, Certificate]:
        """Return those of the candidates for the parent, by view."""
        return self._simplex.superseded_notarizations | self._simplex.notarizations

    def list_peers_without_consent(self) -> list[int]:
        """Return those whose consent is needed. If they are too few for a quorum, any other's will do."""
        committee, cards = self._handovers.epochs.committee, self._simplex.committee.cards
        voting_peers = self._joint_recovery.list_voting_peers()
        peers = [
            index
            for index, peer in self._peers.by_index.items()
            if not peer.status or peer.status.accepted_height != self.surviving_context.height
        ]
        needed = [item for item in peers if item not in voting_peers or cards[item] != committee.cards[item]]
        return needed or (peers if committee.size - len(peers) < committee.quorum else [])

    def list_lacking_messages(self, status: Status) -> list[PeerMessage]:
        """Return what the sender of `status` needs to build the same block. It fetches the parent's body."""
        messages: list[PeerMessage] = []
        if self.parent is None:
            return messages
        if status.surviving_view < self.parent.context.view:
            # A handover may be notarized in a later view than its own.
            notarizations, digest = self.get_notarizations().values(), self.parent.header.digest
            messages += [item for item in notarizations if item.statement.block_digest == digest][-1:]
        if status.lost_handovers_digest not in (None, self.lost_handovers_digest):
            messages += map(WitnessProof, self._handovers.list_later_proofs())
        return messages

    def step(self) -> Proof | None:
        """Return the proof of the recovery, or of the handover before it, once a quorum has signed it."""
        is_loss_possible = self._joint_recovery.is_loss_possible
        self._prune_notarizations(is_loss_possible)
        self.parent = self._find_parent() if is_loss_possible else None
        lost = self._handovers.list_later_proofs() if self.parent else None
        self.lost_handovers_digest = hash_record(b"lost handovers", lost) if lost else None
        committee, height = self._handovers.epochs.committee, self._chain.height
        if self.accepted_height is None or self.accepted_height < height:
            self._withdraw_signature()
            return None
        position = (committee.epoch, self.accepted_height)
        if self._header is None or self._signed_position != position:
            self._header, self._signatures, self._checked_signatures = None, {}, {}
            self._signed_position = position
            if self.parent and self._may_sign():
                self._sign_block(self.parent)
        if self._header is None:
            return None
        self._collect_signatures(statement := _create_statement(self._header, committee))
        if len(self._signatures) < committee.quorum:
            return None
        signers, signatures = zip(*sorted(self._signatures.items())[: committee.quorum], strict=True)
        return Proof((self._header,), Certificate(statement, signers, signatures))

    def _prune_notarizations(self, is_loss_possible: bool) -> None:
        """Keep the superseded ones of held blocks, and during a loss those whose blocks are being fetched."""
        notarizations, chain = self._simplex.superseded_notarizations, self._chain
        for view, notarization in list(notarizations.items()):
            is_held = chain.get_unfinalized_block(notarization.statement.block_digest) is not None
            if view <= chain.tip.context.view or not (is_held or is_loss_possible):
                del notarizations[view]

    def _find_parent(self) -> ExecutedBlock:
        for _, notarization in sorted(self.get_notarizations().items(), reverse=True):
            executed = self._chain.resolve(notarization.statement.block_digest)
            if executed and self._may_be_final(executed.header):
                return executed
        return self._chain.tip

    def _may_be_final(self, header: Header) -> bool:
        """A handover is the last block of its epoch. If a proof names it, the chain finalizes it anyway."""
        witnesses = self._joint_recovery.witnesses
        if header.is_handover and (
            witnesses.known_epoch > header.context.epoch
            or witnesses.witnessed_height >= header.context.height
        ):
            return False
        return not (witnesses.proof and are_conflicting(header, witnesses.proof.header))

    def _may_sign(self) -> bool:
        statuses = filter(None, (peer.status for peer in self._peers.by_index.values()))
        inputs = (self.surviving_context.view, self.lost_handovers_digest)
        return (
            self.is_accepted
            and self._handovers.epochs.committee.cards[self._index].signing_key == self._key.public_key
            and self._joint_recovery.has_all_blocks
            and not self._chain.has_unexecuted_blocks
            and all((status.surviving_view, status.lost_handovers_digest) == inputs for status in statuses)
            and not self.list_peers_without_consent()
        )

    def _sign_block(self, parent: ExecutedBlock) -> None:
        committee, height = self._handovers.epochs.committee, parent.context.height
        if parent.header.is_handover and height > self._chain.height:
            _logger.warning("signing the finalization of the handover at height %d", height)
            self._header = parent.header
            self._recovery.set_voting_floor(None)
        else:
            _logger.warning("signing the recovery from height %d", height)
            self._header = self._create_recovery_header(parent, committee)
            self._recovery.set_voting_floor(committee.last_view + 1)
        vote = committee.sign_vote(_create_statement(self._header, committee), self._index, self._key)
        self._signatures[self._index] = vote.signature

    def _create_recovery_header(self, parent: ExecutedBlock, committee: Committee) -> Header:
        previous = parent.context
        time_ms = max(previous.time_ms, parent.state.time_ms) + 1
        position = (committee.epoch, committee.last_view, previous.height + 1)
        context = Context(*position, previous.view, parent.header.digest, time_ms, closes_round=False)
        recovery = Recovery(tuple(map(encode, self._handovers.list_later_proofs())))
        return execute_batches(parent.state, context, (), recovery=recovery).header

    def _collect_signatures(self, statement: Statement) -> None:
        for index, peer in self._peers.by_index.items():
            signature = peer.status.recovery_signature if peer.status else None
            if signature and signature != self._checked_signatures.get(index):
                self._checked_signatures[index] = signature
                if self._handovers.epochs.committee.is_vote_valid(Vote(statement, index, signature)):
                    self._signatures[index] = signature

    def _withdraw_signature(self) -> None:
        """If a later block has turned up, the old epoch goes on, and a signer must rejoin it."""
        self._header, self._signatures = None, {}
        floor, committee = self._recovery.voting_floor, self._simplex.committee
        is_signers_floor = (
            floor is not None and floor > committee.last_view and committee.is_epoch_start(floor)
        )
        if is_signers_floor and not self._chain.has_unexecuted_blocks:
            self._recovery.set_voting_floor(None)
