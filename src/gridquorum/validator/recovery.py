"""Decides from which view this validator may vote after a boot.

A validator that lost votes could contradict them. It follows without voting until a fresh nonce of its own is
finalized. That block was proposed after the loss, so no lost vote is in a later term than its finalization.
"""

import logging
from typing import Final

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import Block
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Rejoin
from gridquorum.protocol.votes import Certificate
from gridquorum.storage.store import Store
from gridquorum.validator.messages import Greeting
from gridquorum.validator.timer import Timer

REJOIN_RETRY_MS: Final = 1000.0

logger = logging.getLogger(__name__)


class Recovery:
    def __init__(self, simplex: Simplex, index: int, key: SigningKey, store: Store, nonce: Digest) -> None:
        self._simplex = simplex
        self._index = index
        self._store = store
        self._rejoin = sign_entry(Rejoin(index, nonce), key, simplex.committee.district)
        self._retry_ms = 0.0
        self._greeted_peers: set[int] = set()
        self.check_votes()

    @property
    def has_lost_votes(self) -> bool:
        return self._store.voting_floor is None

    @property
    def is_ready(self) -> bool:
        """Whether the disk is known to be current, as far as a quorum can tell, so clients may be served."""
        return not self.has_lost_votes and len(self._greeted_peers) >= self._simplex.committee.quorum - 1

    def receive_greeting(self, peer: int, greeting: Greeting) -> None:
        for vote in greeting.votes:
            if vote.signer == self._index and self._simplex.committee.is_vote_valid(vote):
                self._simplex.tally.note_latest(vote)
        self._greeted_peers.add(peer)
        self.check_votes()

    def check_votes(self) -> None:
        """Compare this validator's votes as others have seen them with those in its log."""
        floor = self._store.voting_floor
        for vote in self._simplex.tally.get_latest_votes(self._index) if floor is not None else ():
            seen, logged = vote.statement, self._simplex.own_votes.get(vote.statement.kind)
            is_lost = logged is None or (logged.statement.view <= seen.view and logged.statement != seen)
            if is_lost and floor is not None and seen.view >= floor:
                logger.warning("the log lacks this validator's vote of view %d; rejoining", seen.view)
                self._store.set_voting_floor(floor := None)
        self._simplex.set_voting_floor(floor if self.is_ready else None)

    def take_rejoin_entry(self, timer: Timer) -> Entry | None:
        if not self.has_lost_votes or not timer.has_passed(self._retry_ms):
            return None
        self._retry_ms = timer.now_ms + REJOIN_RETRY_MS
        return self._rejoin

    def record_block(self, block: Block, finalization: Certificate) -> None:
        if self.has_lost_votes and any(entry.digest == self._rejoin.digest for entry in block.entries):
            floor = self._simplex.committee.get_next_term_start(finalization.statement.view)
            logger.info("rejoined at height %d; voting from view %d", block.header.context.height, floor)
            self._store.set_voting_floor(floor)
            self.check_votes()
