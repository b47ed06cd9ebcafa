"""`forge`: invents prices, schedules, receipts, blocks, bids and votes, each in several ways in turn."""

from itertools import count
from typing import Final

from msgspec import structs

from gridquorum.network import Connection
from gridquorum.protocol.blocks import Batch, FinalizedBlock, Header
from gridquorum.protocol.client_messages import (
    ClientMessage,
    EarlyRequest,
    ReadResult,
    Receipt,
    ServerMessage,
    Submit,
    Update,
)
from gridquorum.protocol.encoding import decode_union, encode
from gridquorum.protocol.merkle import Document, Inclusion, Path, hash_leaf
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Certificate, Statement, Vote, VoteKind
from gridquorum.simulation.byzantine.colluder import Colluder
from gridquorum.simulation.worker.message_fault import FaultContext
from gridquorum.validator.messages import BatchMessage, HistoryResponse, PeerMessage, Status, SyncResponse

CLAIMED_HEIGHT_LEAD: Final = 1000
# One in this many submissions is dropped and answered with an invented receipt.
FALSE_RECEIPT_PERIOD: Final = 4


class Forger(Colluder):
    def __init__(self, context: FaultContext) -> None:
        super().__init__(context)
        self._read_numbers, self._update_numbers, self._submission_numbers = count(), count(), count()

    def rewrite_to_peer(self, peer: int, message: PeerMessage) -> list[PeerMessage]:
        """The colluders get real batches, so a colluding leader proposes what honest peers must fetch."""
        match message:
            case BatchMessage() if peer not in self.colluders:
                return [BatchMessage(_alter_batch(message.batch), message.tags)]
            case Vote():
                impersonation = structs.replace(message, signer=self.honest_peers[0])
                return [impersonation, structs.replace(message, signature=_alter(message.signature)), message]
            case Status():
                return [structs.replace(message, height=message.height + CLAIMED_HEIGHT_LEAD)]
            case SyncResponse():
                blocks = tuple(map(self._forge_block, message.finalized_blocks))
                if message.snapshot:
                    return [structs.replace(message, snapshot=_alter(message.snapshot))]
                return [structs.replace(message, finalized_blocks=blocks)]
            case HistoryResponse():
                return [HistoryResponse(tuple(map(self._forge_block, message.finalized_blocks)))]
        return [message]

    def filter_from_client(self, connection: Connection, frame: bytes) -> list[bytes]:
        message = decode_union(frame, ClientMessage)
        if not isinstance(message, Submit) or next(self._submission_numbers) % FALSE_RECEIPT_PERIOD:
            return [frame]
        digest = hash_leaf(message.entry)
        proof = self._certify(structs.replace(self.node.chain.tip.header, entries_root=digest))
        self.context.send_to_client(connection, Update(proof, None, None, (Receipt(digest, Path(0, ())),)))
        return []

    def filter_to_client(self, connection: Connection, message: ServerMessage) -> list[ServerMessage]:
        if isinstance(message, ReadResult):
            return [self._forge_read(message)]
        if isinstance(message, EarlyRequest):
            if next(self._update_numbers) % 2:
                return [structs.replace(message, header=_alter_prices(message.header))]
            return [structs.replace(message, request=_alter_leaf(message.request))]
        if not isinstance(message, Update):
            return [message]
        if next(self._update_numbers) % 2:
            return [structs.replace(message, proof=self._certify(_alter_prices(message.proof.header)))]
        request, row = _alter_leaf(message.request), _alter_leaf(message.schedule_row)
        return [structs.replace(message, request=request, schedule_row=row)]

    def _forge_read(self, result: ReadResult) -> ReadResult:
        header, leaves = result.proof.header, tuple(map(_alter, result.schedule_leaves))
        forged = _alter_prices(header)
        if leaves and (reference := forged.outcome.schedule):
            reference = structs.replace(reference, root=Document(leaves).root)
            outcome = structs.replace(forged.outcome, schedule=reference)
            forged = structs.replace(forged, outcome_bytes=encode(outcome))
        match next(self._read_numbers) % 5:
            case 0:
                proof = Proof((forged,), result.proof.certificate)
            case 1:
                proof = self._certify(forged)
            case 2:  # A real finalization, of a header that is no descendant.
                proof = Proof((forged, *result.proof.headers), result.proof.certificate)
            case 3:  # The real data of another height.
                older_proof = self.node.store.read_proof(max(header.context.height - 1, 1))
                return structs.replace(result, proof=older_proof or result.proof)
            case _:
                batches = tuple(map(_alter_batch, result.batches))
                return structs.replace(result, batches=batches, schedule_leaves=leaves)
        return structs.replace(result, proof=proof, schedule_leaves=leaves)

    def _forge_block(self, finalized: FinalizedBlock) -> FinalizedBlock:
        block = finalized.block
        if block.batches and block.header.context.height % 2:
            batches = tuple(map(_alter_batch, block.batches))
            return structs.replace(finalized, block=structs.replace(block, batches=batches))
        proof = self._certify(_alter_prices(block.header))
        block = structs.replace(block, header=proof.header)
        return structs.replace(finalized, block=block, certificate=proof.certificate)

    def _certify(self, header: Header) -> Proof:
        """A quorum of signatures, all its own: under its own index, or under a quorum's."""
        context, quorum = header.context, self.committee.quorum
        statement = Statement(VoteKind.FINALIZE, context.epoch, context.view, header.digest)
        signers = tuple(range(quorum)) if context.height % 2 else (self.node.index,) * quorum
        signatures = (self.sign_vote(statement).signature,) * quorum
        return Proof((header,), Certificate(statement, signers, signatures))


def _alter(data: bytes) -> bytes:
    """Bids and leaves end in or just after a vector, so the result still decodes."""
    return data[:-4] + bytes([data[-4] ^ 1]) + data[-3:]


def _alter_leaf(inclusion: Inclusion | None) -> Inclusion | None:
    return None if inclusion is None else structs.replace(inclusion, leaf=_alter(inclusion.leaf))


def _alter_batch(batch: Batch) -> Batch:
    return structs.replace(batch, entry_bytes=(_alter(batch.entry_bytes[0]), *batch.entry_bytes[1:]))


def _alter_prices(header: Header) -> Header:
    outcome = structs.replace(header.outcome, prices=_alter(header.outcome.prices))
    return structs.replace(header, outcome_bytes=encode(outcome))
