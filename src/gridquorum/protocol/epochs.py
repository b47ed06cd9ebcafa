"""The committees of all epochs, and the chain of handovers by which anyone follows them from the genesis.

A handover is the block whose outcome replaces a validator seat, or the rules. It ends its epoch:

1. No block of that epoch has it as its parent. If it is notarized but not finalized, later leaders repeat it:
   validators vote for its digest again in the new view. A repetition is a descendant with the same content,
   so the safety argument of Simplex holds, and the handover always gets a finalization of its own.
2. A validator enters the next epoch when it has finalized the handover, which is that epoch's root.
3. Views never restart, and each epoch's are above all of the one before. Stored votes, voting floors and the
   rule that views only increase therefore need no notion of epochs.

A recovery is the handover that follows a loss of blocks. Its parent is the last surviving block, and its
epoch is the latest that lost handovers had started. Those stay in the chain of handovers, where they count as
being at the recovery's height. So epochs and views never repeat, and a client needs no other proof to follow.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Container, Iterable
from typing import Annotated, Final

from msgspec import Meta

from gridquorum.protocol.blocks import Header
from gridquorum.protocol.changes import Handover, Recovery, SeatReplacement
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Committee

# Keeps every view below 2^53, which JSON readers hold exactly.
MAX_HANDOVER_COUNT: Final = 511

# In ascending order. Not verified.
Handovers = Annotated[tuple[Proof, ...], Meta(max_length=MAX_HANDOVER_COUNT)]


def list_lost_handovers(recovery: Recovery) -> list[Proof]:
    """Raises DecodeError. The proofs are not verified."""
    return [decode(frame, Proof) for frame in recovery.lost_handovers]


def expand_handover(proof: Proof) -> list[Proof]:
    """Return one proof for each epoch that the block has ended."""
    recovery = proof.header.recovery
    return [*(list_lost_handovers(recovery) if recovery else ()), proof]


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
        heights = (min(last_height, height) for last_height in self.handover_heights)
        return Epochs((*self.committees, committee), (*heights, height))

    def follow_handovers(self, handovers: Iterable[Proof]) -> "Epochs":
        """Each new handover must be finalized by the committee that the one before it named."""
        epochs = self
        for proof in handovers:
            header = proof.header
            if header.context.epoch >= epochs.committee.epoch:
                # A recovery's height may be below those of the handovers before it.
                last = proof.headers[-1]
                committee = epochs.committee if last.recovery else epochs.get_committee(last)
                if (handover := proof.verify(committee).outcome.handover) is None:
                    raise VerificationError(f"the block at height {header.context.height} is not a handover")
                epochs = epochs.hand_over(header.context.height, handover)
        return epochs

    def get_committee(self, header: Header) -> Committee:
        """Return the only committee that can finalize a block at the header's height."""
        epoch, height = header.context.epoch, header.context.height
        # Several epochs end at the height of a recovery, which is of the last of them.
        heights = self.handover_heights
        if epoch == max(bisect_left(heights, height), bisect_right(heights, height) - 1):
            # A recovery has discarded any other block of its height.
            if epoch < len(heights) and height == heights[epoch] and not header.is_handover:
                raise VerificationError(f"the block at height {height} does not end epoch {epoch}")
            return self.committees[epoch]
        if epoch >= self.committee.epoch and (recovery := header.recovery):
            return self.follow_handovers(list_lost_handovers(recovery)).committee
        raise VerificationError(f"no known handover puts height {height} in epoch {epoch}")

    def verify_proof(self, proof: Proof, attesters: Container[int] = ()) -> Header:
        return proof.verify(self.get_committee(proof.headers[-1]), attesters)
