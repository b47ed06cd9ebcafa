"""`equivocate`: tells two halves of the honest validators different things.

With f + 1 colluders this forks the ledger, since each half and the colluders form a quorum.
"""

from functools import lru_cache
from typing import Final

from msgspec import structs

from gridquorum.network import Connection
from gridquorum.protocol.client_messages import ReadResult, ServerMessage
from gridquorum.protocol.encoding import ZERO_DIGEST, decode_union, encode, hash_bytes
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.simulation.byzantine.colluder import Colluder
from gridquorum.simulation.worker.message_fault import FaultContext
from gridquorum.validator.messages import BatchMessage, BlockProposal, PeerMessage

MAX_CACHED_VOTE_COUNT: Final = 64


class Equivocator(Colluder):
    # The peers' greetings then show the node the votes that its log lacks, and it rejoins.
    resets_peer_connections = True

    def __init__(self, context: FaultContext) -> None:
        super().__init__(context)
        self._second_half = self.honest_peers[1::2]
        self._sign_cached = lru_cache(MAX_CACHED_VOTE_COUNT)(self.sign_vote)
        self._read_count = 0
        self.override_method(self.node.recovery, "check_votes", self._keep_voting)

    def rewrite_to_peer(self, peer: int, message: PeerMessage) -> list[PeerMessage]:
        if peer not in self._second_half:
            return [message]
        match message:
            case BlockProposal():
                context = structs.replace(message.context, time_ms=message.context.time_ms + 1)
                return [structs.replace(message, context=context)]
            case Vote() if self.is_colluder_leading:
                return []  # It would contradict the vote that `filter_from_peer` sends, and be ignored.
            case Vote():
                digest = hash_bytes(message.statement.block_digest)
                statements = (
                    structs.replace(message.statement, block_digest=digest),
                    structs.replace(message.statement, kind=VoteKind.NULLIFY, block_digest=ZERO_DIGEST),
                )
                return [*map(self._sign_cached, statements), message]
            case BatchMessage() if message.batch.relay == self.node.index and message.batch.sequence % 2:
                batch = structs.replace(message.batch, entry_bytes=message.batch.entry_bytes[::-1])
                return [BatchMessage(batch)]
        return [message]

    def filter_from_peer(self, peer: int, frame: bytes) -> list[bytes]:
        """Vote for whichever block the second half votes for."""
        message = decode_union(frame, PeerMessage) if peer in self._second_half else None
        if isinstance(message, Vote) and message.statement.kind != VoteKind.NULLIFY:
            self.context.send_to_peer(peer, encode(self._sign_cached(message.statement)))
        return [frame]

    def filter_to_client(self, connection: Connection, message: ServerMessage) -> list[ServerMessage]:
        """Every second reader gets another header for its height, under the real certificate."""
        if not isinstance(message, ReadResult):
            return [message]
        self._read_count += 1
        header = message.proof.header
        context = structs.replace(header.context, time_ms=header.context.time_ms + self._read_count % 2)
        headers = (structs.replace(header, context=context), *message.proof.headers[1:])
        return [structs.replace(message, proof=Proof(headers, message.proof.certificate))]

    def _keep_voting(self) -> None:
        recovery = self.node.recovery
        self.node.simplex.set_voting_floor(self.node.store.voting_floor if recovery.is_ready else None)
