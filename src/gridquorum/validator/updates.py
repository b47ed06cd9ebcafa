"""What a client's update holds, given what that client was sent before."""

from dataclasses import dataclass, field

from gridquorum import market
from gridquorum.common.bounded_map import BoundedMap
from gridquorum.protocol.blocks import Block, Header
from gridquorum.protocol.client_messages import MAX_RECEIPT_COUNT, EarlyRequest, Receipt, Subscribe, Update
from gridquorum.protocol.early_requests import continues_solve
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.merkle import Document, Inclusion, get_leaf_index
from gridquorum.protocol.outcome import ScheduleReference
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Certificate
from gridquorum.storage.store import Store
from gridquorum.validator.chain import Chain
from gridquorum.validator.execution import ExecutedBlock
from gridquorum.validator.reads import read_handovers
from gridquorum.validator.vote_tags import VoteTags


@dataclass(slots=True)
class Session:
    subscription: Subscribe | None = None
    # How many validators that are up the client would use before this one. 0 makes this one its relay.
    rank: int = 0
    # The height of the last schedule whose row this client was sent.
    schedule_height: int = 0
    # The same, for a header that also says from which interval that schedule binds.
    binding_schedule_height: int = 0
    # Of this client's latest RowRequest.
    requested_solve: int | None = None
    # A reader would close its connection on a witness request.
    has_only_read: bool = True
    # A client leaves a validator whose witness requests come too often.
    next_witness_request_ms: float = float("-inf")
    # Of this client's unanswered BranchCheck.
    unchecked_height: int | None = None
    # The epoch up to which this client was sent the handovers.
    epoch: int = 0
    # The latest finalized header that this client was sent, and the view of its latest early request.
    header: Header | None = None
    early_view: int = 0
    awaited_digests: BoundedMap[Digest, None] = field(default_factory=lambda: BoundedMap(MAX_RECEIPT_COUNT))

    @property
    def is_acting_relay(self) -> bool:
        return self.rank == 0 and self.subscription is not None and not self.subscription.is_relay

    def lacks_schedule(self, schedule: ScheduleReference | None) -> bool:
        """Whether the client's site has yet to be sent its row, or the row's binding interval."""
        if schedule is None or self.subscription is None or self.subscription.site is None:
            return False
        is_binding = schedule.binding_interval is not None
        return (self.binding_schedule_height if is_binding else self.schedule_height) < schedule.height

    def take_receipts(self, block: Block) -> tuple[Receipt, ...]:
        digests = [digest for digest in self.awaited_digests if digest in block.entry_indexes]
        for digest in digests:
            del self.awaited_digests[digest]
        return tuple(
            Receipt(digest, block.entry_tree.get_path(block.entry_indexes[digest])) for digest in digests
        )


class UpdateBuilder:
    """Keeps the schedule in force and the handovers, which all sessions need."""

    def __init__(self, chain: Chain, store: Store, tags: VoteTags) -> None:
        self._chain = chain
        self._store = store
        self._tags = tags
        self._schedule: Document | None = None
        self._handovers: tuple[Proof, ...] = ()

    def build_update(
        self, session: Session, executed: ExecutedBlock, proof: Proof, receipts: tuple[Receipt, ...]
    ) -> Update | None:
        """`session` records the update as sent."""
        handovers: tuple[Proof, ...] = ()
        if session.epoch < executed.state.roster.committee.epoch:
            handovers = self._take_handovers(session)
            # After a snapshot they have yet to be backfilled, and without them the client can verify nothing.
            if not handovers:
                return None
        request, row, tags, session.header = None, None, b"", executed.header
        if session.subscription and (site := session.subscription.site) is not None:
            if session.early_view != executed.context.view:
                request = market.get_request(executed.state, site)
            tags = self._tags.get_tags(site, proof.certificate)
            row = self._take_schedule_row(session, site, executed)
            if (schedule := executed.header.outcome.schedule) and schedule.binding_interval is not None:
                session.binding_schedule_height = session.schedule_height
        return Update(proof, request, row, receipts, handovers, session.is_acting_relay, tags)

    def build_early_request(
        self, session: Session, executed: ExecutedBlock, notarization: Certificate
    ) -> EarlyRequest | None:
        """Return None if the client needs the finalized block instead. `session` records it as sent."""
        subscription, header = session.subscription, executed.header
        if not (subscription and subscription.accepts_early_requests) or (site := subscription.site) is None:
            return None
        if session.header is None or session.lacks_schedule(header.outcome.schedule):
            return None
        if not continues_solve(header, session.header):
            return None
        if (request := market.get_request(executed.state, site)) is None:
            return None
        session.early_view = executed.context.view
        attestations = self._tags.list_attestations(site, notarization, subscription.signed_voters)
        return EarlyRequest(header, notarization.signers, attestations, request, session.is_acting_relay)

    def answer_branch_check(self, session: Session) -> Update | None:
        """Return None unless one is due. A block that was moved or is missing gets no answer."""
        if (height := session.unchecked_height) is None or height > self._chain.height:
            return None
        session.unchecked_height = None
        proof = self._store.read_proof(height)
        return Update(proof, None, None, (), self._take_handovers(session)) if proof else None

    def _take_handovers(self, session: Session) -> tuple[Proof, ...]:
        epochs = self._chain.epochs
        if len(self._handovers) < epochs.committee.epoch:
            self._handovers = read_handovers(self._store, epochs) or ()
        if not self._handovers:
            return ()
        handovers, session.epoch = self._handovers[session.epoch :], len(self._handovers)
        return handovers

    def _take_schedule_row(self, session: Session, site: int, executed: ExecutedBlock) -> Inclusion | None:
        reference = executed.header.outcome.schedule
        if reference is None or reference.height <= session.schedule_height:
            return None
        if reference.height == executed.context.height and executed.documents:
            self._schedule = executed.documents[0]
        elif self._schedule is None or self._schedule.root != reference.root:
            documents = self._store.read_documents(reference.height)
            self._schedule = Document(documents[0]) if documents else None
        if self._schedule is None or (index := get_leaf_index(site)) >= len(self._schedule.leaves):
            return None
        session.schedule_height = reference.height
        return self._schedule.get_inclusion(index)
