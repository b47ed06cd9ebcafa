"""What all Byzantine modes share: the validators of one event know and protect each other."""

from contextlib import ExitStack
from typing import Any

from msgspec import structs

from gridquorum.protocol.encoding import decode_union, encode
from gridquorum.protocol.votes import Statement, Vote, VoteKind
from gridquorum.simulation.worker.message_fault import FaultContext, MessageFault
from gridquorum.validator.messages import PeerMessage, Status


class Colluder(MessageFault):
    """Objects to every honest leader and to no colluder, so one honest complaint ends only an honest term."""

    def __init__(self, context: FaultContext) -> None:
        super().__init__(context)
        self.committee = self.node.committee
        self.colluders = context.request.validators
        self.honest_peers = [peer for peer in range(self.committee.size) if peer not in self.colluders]
        self._overrides = ExitStack()

    @property
    def is_colluder_leading(self) -> bool:
        return self.node.simplex.leader in self.colluders

    def rewrite_to_peer(self, peer: int, message: PeerMessage) -> list[PeerMessage]:
        return [message]

    def filter_to_peer(self, peer: int, frame: bytes) -> list[bytes]:
        message = decode_union(frame, PeerMessage)
        if isinstance(message, Status):
            term = None if self.is_colluder_leading else self.node.simplex.term
            late_view = 0 if self.is_colluder_leading else self.node.chain.tip.context.view
            message = structs.replace(message, complaint_term=term, skipped_term_count=0, late_view=late_view)
        elif self._is_vote_against_colluder(message):
            return []
        return [encode(item) for item in self.rewrite_to_peer(peer, message)]

    def _is_vote_against_colluder(self, message: PeerMessage) -> bool:
        return (
            isinstance(message, Vote)
            and message.statement.kind == VoteKind.NULLIFY
            and self.committee.get_leader(message.statement.view) in self.colluders
        )

    def sign_vote(self, statement: Statement) -> Vote:
        return self.committee.sign_vote(statement, self.node.index, self.context.key)

    def override_method(self, owner: object, name: str, replacement: Any) -> None:
        """Replace a method of one of the node's parts until the event ends."""
        self._overrides.callback(setattr, owner, name, getattr(owner, name))
        setattr(owner, name, replacement)

    def close(self) -> None:
        self._overrides.close()
