"""The committees of all epochs, and the chain of handovers by which anyone follows them from the genesis.

A handover is the block whose outcome replaces a validator seat, or the rules. It ends its epoch:

1. No block of that epoch has it as its parent. If it is notarized but not finalized, later leaders repeat it:
   validators vote for its digest again in the new view. A repetition is a descendant with the same content,
   so the safety argument of Simplex holds, and the handover always gets a finalization of its own.
2. A validator enters the next epoch when it has finalized the handover, which is that epoch's root.
3. Views never restart, and each epoch's are above all of the one before. Stored votes, voting floors and the
   rule that views only increase therefore need no notion of epochs.
"""

from collections.abc import Container, Iterable
from typing import Annotated, Final

from msgspec import Meta

from gridquorum.protocol.blocks import Header
from gridquorum.protocol.changes import Handover, SeatReplacement
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Committee

# Keeps every view below 2^53, which JSON readers hold exactly.
MAX_HANDOVER_COUNT: Final = 511

# In ascending order. Not verified.
Handovers = Annotated[tuple[Proof, ...], Meta(max_length=MAX_HANDOVER_COUNT)]


class Epochs:
    """Immutable. `handover_heights[epoch]` is the last height of each epoch that has ended."""

    def __init__(self, committees: tuple[Committee, ...], handover_heights: tuple[int, ...] = ()) -> None:
        self.committees, self.handover_heights = committees, handover_heights
        self.committee = committees[-1]

    @classmethod
    def from_genesis(cls, genesis: Genesis) -> "Epochs":
        return cls((Committee.from_genesis(genesis),))

    def hand_over(self, height: int, handover: Handover) -> "Epochs":
        last, cards = self.committee, self.committee.cards
        if isinstance(handover, SeatReplacement):
            cards = (*cards[: handover.seat], handover.card, *cards[handover.seat + 1 :])
        committee = Committee(last.district, last.epoch + 1, cards, last.term_length)
        return Epochs((*self.committees, committee), (*self.handover_heights, height))

    def follow_handovers(self, handovers: Iterable[Proof]) -> "Epochs":
        """Each new handover must be finalized by the committee that the one before it named."""
        epochs = self
        for proof in handovers:
            context = proof.header.context
            if context.epoch >= epochs.committee.epoch:
                if (handover := epochs.verify_proof(proof).outcome.handover) is None:
                    raise VerificationError(f"the block at height {context.height} is not a handover")
                epochs = epochs.hand_over(context.height, handover)
        return epochs

    def get_committee(self, header: Header) -> Committee:
        """Return the only committee that can finalize a block at the header's height."""
        epoch, height = header.context.epoch, header.context.height
        if epoch != sum(last_height < height for last_height in self.handover_heights):
            raise VerificationError(f"no known handover puts height {height} in epoch {epoch}")
        return self.committees[epoch]

    def verify_proof(self, proof: Proof, attesters: Container[int] = ()) -> Header:
        return proof.verify(self.get_committee(proof.headers[-1]), attesters)
