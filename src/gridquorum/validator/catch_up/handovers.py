"""The proofs of all handovers that a validator knows, also of those above its tip.

A validator connects to the latest committee that they show. Any source will do, since each proof is checked
under the committee before it: a peer, a witness, or a successor's marker.
"""

from contextlib import suppress

from gridquorum.protocol.encoding import encode
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import SafetyError, VerificationError
from gridquorum.protocol.proofs import Proof
from gridquorum.storage.store import Store
from gridquorum.validator.chain import Chain
from gridquorum.validator.reads import read_handover


class KnownHandovers:
    def __init__(self, chain: Chain, store: Store) -> None:
        self._chain, self._store = chain, store
        self._chain_epoch, self._epochs = chain.epochs.committee.epoch, chain.epochs
        # By the epoch that each has ended.
        self._proofs: dict[int, Proof] = {}

    @property
    def epochs(self) -> Epochs:
        if self._chain_epoch != self._chain.epochs.committee.epoch:
            self._follow_chain()
        return self._epochs

    def add_proof(self, proof: Proof) -> bool:
        """Return whether it ends the latest known epoch. Raises VerificationError.

        Raises SafetyError if it is of a recovery that has discarded blocks of this validator's chain.
        """
        epochs, header, tip = self.epochs, proof.header, self._chain.tip.context
        epoch, height = header.context.epoch, header.context.height
        if epoch < self._chain_epoch and epoch not in self._proofs:
            # A snapshot may have skipped that block. A lost handover comes only with its recovery's block.
            with suppress(VerificationError):
                if height == epochs.handover_heights[epoch] and epochs.verify_proof(proof).is_handover:
                    self._proofs[epoch] = proof
            return False
        if epoch >= self._chain_epoch and (known := self._proofs.get(epoch)):
            # A recovery's block has the lost proofs, so all validators keep the least of a header's.
            if header == known.header and encode(proof) < encode(known):
                proof.verify(epochs.committees[epoch])
                self._proofs[epoch] = proof
            return False
        if epoch != epochs.committee.epoch or not header.is_handover:
            return False
        # The time rules out a branch that was discarded without a recovery, as earlier releases did.
        if header.recovery is None and (height <= tip.height or header.context.time_ms <= tip.time_ms):
            return False
        epochs = epochs.follow_handovers([proof])
        if height <= tip.height:
            raise SafetyError(
                f"the district has recovered from height {height - 1:,}, and so discarded this validator's "
                f"blocks up to height {tip.height:,}; move them away, and start with an empty data directory"
            )
        self._epochs, self._proofs[epoch] = epochs, proof
        return True

    def get_proof(self, epoch: int) -> Proof | None:
        """Return the one that has ended `epoch`; None if its block is missing."""
        epochs = self.epochs
        is_stored = epoch not in self._proofs and epoch < self._chain_epoch
        if is_stored and (proof := read_handover(self._store, epochs, epoch)):
            self._proofs[epoch] = proof
        return self._proofs.get(epoch)

    def list_later_proofs(self) -> list[Proof]:
        """Return those that the chain has not reached."""
        epochs = range(self._chain.epochs.committee.epoch, self.epochs.committee.epoch)
        return [self._proofs[epoch] for epoch in epochs]

    def _follow_chain(self) -> None:
        """The chain has priority, and the later proofs stay only if they continue it."""
        proofs, self._proofs = self._proofs, {}
        self._chain_epoch, self._epochs = self._chain.epochs.committee.epoch, self._chain.epochs
        for epoch in sorted(proofs):
            with suppress(VerificationError):
                self.add_proof(proofs[epoch])
