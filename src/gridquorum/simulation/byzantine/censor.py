"""`censor`: keeps the bids of the event's sites off the ledger, and is otherwise prompt."""

from collections.abc import Iterable

from msgspec import structs

from gridquorum.network import Connection
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.client_messages import ClientMessage, ReadResult, ServerMessage, Submit, Update
from gridquorum.protocol.encoding import Digest, decode_union
from gridquorum.protocol.entries import Entry, parse_entry
from gridquorum.protocol.payloads import Bid
from gridquorum.simulation.byzantine.colluder import Colluder
from gridquorum.simulation.worker.message_fault import FaultContext
from gridquorum.validator.batches.pool import PooledBatch
from gridquorum.validator.messages import Acknowledgement, Omission, PeerMessage


class Censor(Colluder):
    def __init__(self, context: FaultContext) -> None:
        super().__init__(context)
        self._sites = frozenset(context.request.sites)
        self._keys = {self.node.genesis.sites[site].bidding_key for site in self._sites}
        self._select_honestly = self.node.dissemination.select_batches
        self.override_method(self.node.dissemination, "select_batches", self._select_batches)

    def filter_from_client(self, connection: Connection, frame: bytes) -> list[bytes]:
        message = decode_union(frame, ClientMessage)
        return [] if isinstance(message, Submit) and self._is_target(parse_entry(message.entry)) else [frame]

    def filter_to_client(self, connection: Connection, message: ServerMessage) -> list[ServerMessage]:
        """A target gets its requests, so that its relay seems to work, but neither its row nor its bids."""
        if isinstance(message, Update) and connection.remote_key in self._keys:
            return [structs.replace(message, schedule_row=None)]
        if isinstance(message, ReadResult) and any(map(self._has_target, message.batches)):
            batches = tuple(batch for batch in message.batches if not self._has_target(batch))
            return [structs.replace(message, batches=batches)]
        return [message]

    def rewrite_to_peer(self, peer: int, message: PeerMessage) -> list[PeerMessage]:
        if isinstance(message, Acknowledgement | Omission):
            return [structs.replace(message, digests=self._omit_targets(message.digests))]
        return [message]

    def _select_batches(self) -> list[PooledBatch]:
        return [pooled for pooled in self._select_honestly() if not self._has_target(pooled.batch)]

    def _omit_targets(self, digests: Iterable[Digest]) -> tuple[Digest, ...]:
        pool = self.node.dissemination.pool.batches
        return tuple(key for key in digests if key not in pool or not self._has_target(pool[key].batch))

    def _has_target(self, batch: Batch) -> bool:
        return any(map(self._is_target, batch.entries))

    def _is_target(self, entry: Entry) -> bool:
        return isinstance(entry.payload, Bid) and entry.payload.site in self._sites
