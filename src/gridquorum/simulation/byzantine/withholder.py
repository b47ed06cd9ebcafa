"""`withhold`: sends to some peers and clients only, while its status keeps showing it as up."""

from gridquorum.network import Connection
from gridquorum.protocol.client_messages import ServerMessage
from gridquorum.simulation.byzantine.colluder import Colluder
from gridquorum.simulation.worker.message_fault import FaultContext
from gridquorum.validator.batches.pool import PooledBatch
from gridquorum.validator.messages import BatchMessage, Greeting, PeerMessage, Status


class Withholder(Colluder):
    def __init__(self, context: FaultContext) -> None:
        super().__init__(context)
        self._select_honestly = self.node.dissemination.select_batches
        self.override_method(self.node.dissemination, "select_batches", self._select_batches)

    def rewrite_to_peer(self, peer: int, message: PeerMessage) -> list[PeerMessage]:
        if isinstance(message, Greeting | Status) or peer in self.colluders:
            return [message]
        # A bare quorum keeps a colluder in office while the other honest validators have to fetch each block.
        recipient_count = self.committee.quorum - len(self.colluders)
        if isinstance(message, BatchMessage):
            # Enough for acknowledgements to attest the batch, one too few, or hardly any.
            recipient_count = (recipient_count, recipient_count - 1, 1)[message.batch.sequence % 3]
        return [message] if peer in self.honest_peers[:recipient_count] else []

    def filter_to_client(self, connection: Connection, message: ServerMessage) -> list[ServerMessage]:
        """Each half of the clients is ignored in every second solve."""
        solve_count = self.node.chain.tip.state.solve_count
        return [message] if (connection.remote_key[0] + solve_count) % 2 else []

    def _select_batches(self) -> list[PooledBatch]:
        """Also name the reported batches that too few validators hold, so that the others must fetch them."""
        pool, selected = self.node.dissemination.pool, self._select_honestly()
        digests = dict.fromkeys([*(pooled.batch.digest for pooled in selected), *pool.omissions.attested])
        return [pool.batches[digest] for digest in digests if digest in pool.batches]
