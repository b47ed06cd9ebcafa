"""Follows a ledger copy's handovers from the genesis."""

from bisect import bisect_right
from contextlib import suppress

from gridquorum.audit.findings import FaultError
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.protocol.epochs import Epochs, expand_handover
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.proofs import Proof
from gridquorum.storage.errors import StorageError


def find_epochs(genesis: Genesis, copy: LedgerCopy) -> Epochs:
    return find_handovers(genesis, copy)[0]


def find_handovers(genesis: Genesis, copy: LedgerCopy) -> tuple[Epochs, list[Proof]]:
    """Stop at the first handover that is damaged or invalid, which the audit of its height then reports."""
    epochs, proofs = Epochs.from_genesis(genesis), []

    def read_epoch(height: int) -> int:
        """A moved segment has no handover, and a damaged end must not hide the handovers before it."""
        return copy.read_next_field(height, lambda header: header.context.epoch, epochs.committee.epoch + 1)

    with suppress(FaultError, DecodeError, StorageError, VerificationError):
        while True:
            epoch = epochs.committee.epoch
            height = bisect_right(range(1, copy.height + 1), epoch, key=read_epoch)
            # A recovery that has lost handovers is of a later epoch than its parent.
            if (
                proof := _read_handover(copy, height, epoch) or _read_handover(copy, height + 1, epoch)
            ) is None:
                break
            epochs = epochs.follow_handovers(ended := expand_handover(proof))
            proofs += ended
    return epochs, proofs


def _read_handover(copy: LedgerCopy, height: int, epoch: int) -> Proof | None:
    if not 0 < height <= copy.height:
        return None
    stored = copy.read_block(height)
    header = stored.block.header
    is_end = header.is_handover and header.first_epoch == epoch
    return Proof((header,), stored.certificate) if is_end and stored.certificate else None
