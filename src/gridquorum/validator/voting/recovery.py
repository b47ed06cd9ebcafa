"""Decides from which view this validator may vote after a boot.

A validator that lost votes could contradict them. It follows without voting until a fresh nonce of its own is
finalized. That block was proposed after the loss, so no lost vote is in a later term than its finalization.
If no quorum is left to finalize the nonce, `joint_recovery.py` takes over.
"""

import logging
from typing import Final

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import Block
from gridquorum.protocol.encoding import Digest, hash_record
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Rejoin
from gridquorum.protocol.votes import Certificate, Vote
from gridquorum.storage.store import Store
from gridquorum.validator.chain import Chain
from gridquorum.validator.messages import Greeting
from gridquorum.validator.timer import Timer

REJOIN_RETRY_MS: Final = 1000.0

_logger = logging.getLogger(__name__)


def select_records(store: Store, epoch: int) -> list[Vote | Certificate]:
    """Return the stored records from which Simplex resumes in the epoch of the chain's tip."""
    records = [record for record in store.recovered_records if not isinstance(record, Block)]
    # Damage has put the tip before a handover, and the store has kept no votes of that epoch.
    if store.voting_floor is not None and any(record.statement.epoch > epoch for record in records):
        store.set_voting_floor(None)
    return [
        record
        for record in records
        if record.statement.epoch == epoch or (isinstance(record, Vote) and record.statement.epoch < epoch)
    ]


class VoteRecovery:
    def __init__(
        self, simplex: Simplex, index: int, key: SigningKey, chain: Chain, store: Store, nonce: Digest
    ) -> None:
        self._chain = chain
        self._simplex = simplex
        self.index = index
        self._store = store
        self._key, self._public_key = key, key.public_key
        self._set_nonce(nonce)
        self._retry_ms = 0.0
        self._greeted_peers: set[int] = set()
        self._is_key_exclusive = True
        # See `witnesses.py`.
        self.is_gate_open = False
        self.check_votes()

    @property
    def voting_floor(self) -> int | None:
        return self._store.voting_floor

    @property
    def has_lost_votes(self) -> bool:
        return self.voting_floor is None

    @property
    def may_rejoin(self) -> bool:
        return self.has_seat and self._is_key_exclusive

    @property
    def has_seat(self) -> bool:
        """False for a successor before its epoch, and for a validator that has been replaced."""
        return self._simplex.committee.cards[self.index].signing_key == self._public_key

    @property
    def is_ready(self) -> bool:
        """Whether the disk is known to be current, as far as a quorum can tell, so clients may be served."""
        is_greeted = len(self._greeted_peers) >= self._simplex.committee.quorum - 1
        return is_greeted and self.is_gate_open and not self.has_lost_votes and self.may_rejoin

    def set_voting_floor(self, view: int | None) -> None:
        self._store.set_voting_floor(view)
        self.check_votes()

    def open_gate(self) -> None:
        self.is_gate_open = True
        self.check_votes()

    def set_key_exclusive(self, is_exclusive: bool) -> None:
        """Neither vote nor rejoin while another process may be voting with this key."""
        if is_exclusive != self._is_key_exclusive:
            self._is_key_exclusive = is_exclusive
            self.check_votes()

    def receive_greeting(self, peer: int, greeting: Greeting) -> None:
        for vote in greeting.votes:
            if self._is_own(vote):
                self._simplex.tally.note_latest(vote)
        self._greeted_peers.add(peer)
        self.check_votes()

    def check_votes(self) -> None:
        """Compare this validator's votes as others have seen them with those in its log."""
        for vote in self._simplex.tally.get_latest_votes(self.index):
            if self.is_lost_vote(vote):
                view = vote.statement.view
                _logger.warning("the log lacks this validator's vote of view %d; rejoining", view)
                self._store.set_voting_floor(None)
        may_vote = self.is_ready and self._chain.is_extendable
        self._simplex.set_voting_floor(self._store.voting_floor if may_vote else None)

    def is_lost_vote(self, vote: Vote) -> bool:
        """Whether `vote` reveals a new loss. Compaction keeps the log's highest vote of each kind."""
        seen, floor = vote.statement, self._store.voting_floor
        logged = self._simplex.own_votes.get(seen.kind)
        is_unlogged = logged is None or (logged.statement.view <= seen.view and logged.statement != seen)
        return is_unlogged and floor is not None and seen.view >= floor and self._is_own(vote)

    def _is_own(self, vote: Vote) -> bool:
        """In any epoch: a rollback may span a handover, and the seat's earlier holder had another key."""
        return vote.signer == self.index and self._simplex.committee.is_signed_by(vote, self._public_key)

    def take_rejoin_entry(self, timer: Timer) -> Entry | None:
        if not (self.has_lost_votes and self._is_key_exclusive) or not timer.has_passed(self._retry_ms):
            return None
        self._retry_ms = timer.now_ms + REJOIN_RETRY_MS
        return self._rejoin

    def record_block(self, block: Block, finalization: Certificate) -> None:
        if self.has_lost_votes and self._rejoin.digest in block.entry_indexes:
            floor = self._simplex.committee.get_next_term_start(finalization.statement.view)
            _logger.info("rejoined at height %d; voting from view %d", block.header.context.height, floor)
            self.set_voting_floor(floor)
            # Another process with this key can make it rejoin again.
            self._set_nonce(hash_record(b"rejoin", (self._nonce, block.header.digest)))

    def renew_nonce(self) -> None:
        """Call after a snapshot. A skipped block may hold the Rejoin, whose copies the ledger may discard."""
        self._set_nonce(hash_record(b"rejoin", self._nonce))

    def _set_nonce(self, nonce: Digest) -> None:
        self._nonce = nonce
        self._rejoin = sign_entry(Rejoin(self.index, nonce), self._key, self._simplex.committee.district)
