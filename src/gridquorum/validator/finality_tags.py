"""Carries a MAC of each finalize vote to each site, so that the site need not check 21 signatures a round.

A vote's tags travel with it to each site's default relay, which cannot check them. A site checks the
signature of any vote whose tag is missing or wrong, so tags can only save time.
"""

from collections.abc import Callable, Sequence
from typing import Final

import numpy as np

from gridquorum.protocol.authenticators import VOTE_TAG_SIZE, hash_statement
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entry_scanner import ByteArray
from gridquorum.protocol.votes import Certificate, Statement, Vote, VoteKind
from gridquorum.validator.effects import Outbox
from gridquorum.validator.messages import MAX_TAGGED_SITE_COUNT, TaggedVote
from gridquorum.validator.peers import list_peers

_NO_VOTE: Final = (None, b"")


class FinalityTags:
    """Relay `site % size` finds a site's tag at index `site // size` of each vote's tags."""

    def __init__(
        self, index: int, size: int, compute_tags: Callable[[Digest, int], ByteArray], outbox: Outbox
    ) -> None:
        self._index, self._size, self._compute_tags, self._outbox = index, size, compute_tags, outbox
        self._latest_by_signer: dict[int, tuple[Statement, bytes]] = {}
        # The latest certificate that a site was sent, and its signers' tags.
        self._certified: tuple[Certificate | None, list[bytes]] = (None, [])

    def send_votes(self, votes: Sequence[Vote]) -> None:
        """Votes that share a sync share a write too, and are late anyway."""
        statement, signer, signature = votes[0].statement, votes[0].signer, votes[0].signature
        is_tagged = len(votes) == 1 < self._size and statement.kind == VoteKind.FINALIZE
        tags = self._compute_tags(hash_statement(statement), MAX_TAGGED_SITE_COUNT) if is_tagged else None
        if tags is None or not len(tags):
            self._outbox.broadcast(*votes)
            return
        by_site = np.ascontiguousarray(tags[:, :VOTE_TAG_SIZE]).view(f"V{VOTE_TAG_SIZE}")
        for peer in list_peers(self._index, self._size):
            peer_tags = by_site[peer :: self._size].tobytes()
            self._outbox.send(peer, TaggedVote(statement, signer, signature, peer_tags))
        self._latest_by_signer[signer] = statement, by_site[self._index :: self._size].tobytes()

    def take_tags(self, vote: Vote) -> Vote:
        """Return the vote as it is stored. Its signer must be the peer that sent it."""
        if not isinstance(vote, TaggedVote):
            return vote
        self._latest_by_signer[vote.signer] = vote.statement, vote.tags
        return Vote(vote.statement, vote.signer, vote.signature)

    def get_tags(self, site: int, certificate: Certificate) -> bytes:
        """Return the site's tag from each signer, with zeros for a missing one; or nothing."""
        index, relay = divmod(site, self._size)
        if relay != self._index:
            return b""
        if self._certified[0] is not certificate:
            latest = (self._latest_by_signer.get(signer, _NO_VOTE) for signer in certificate.signers)
            self._certified = (
                certificate,
                [tags if item == certificate.statement else b"" for item, tags in latest],
            )
        if not any(by_signer := self._certified[1]):
            return b""
        start = index * VOTE_TAG_SIZE
        return b"".join(
            [tags[start : start + VOTE_TAG_SIZE].ljust(VOTE_TAG_SIZE, b"\0") for tags in by_signer]
        )
