"""Carries a MAC of each vote that sites get to each site, which then neither receives nor checks 21
signatures a round. That is the notarize vote of an early block, and the finalize vote of any other.

A vote's tags travel with it to each site's default relay, which cannot check them. A site falls back on the
signature of any vote whose tag is missing or wrong, so tags can only save time.
"""

from collections.abc import Callable, Container, Sequence
from typing import Final

import numpy as np

from gridquorum.protocol.authenticators import VOTE_TAG_SIZE, hash_statement
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entry_scanner import ByteArray
from gridquorum.protocol.votes import Certificate, Statement, Vote, VoteKind
from gridquorum.validator.chain import Chain
from gridquorum.validator.effects import Outbox
from gridquorum.validator.messages import MAX_TAGGED_SITE_COUNT, TaggedVote
from gridquorum.validator.peers import list_peers

_NO_VOTE: Final = (None, b"")


class VoteTags:
    """Relay `site % size` finds a site's tag at index `site // size` of each vote's tags."""

    def __init__(
        self, index: int, chain: Chain, compute_tags: Callable[[Digest, int], ByteArray], outbox: Outbox
    ) -> None:
        self._index, self._chain, self._compute_tags, self._outbox = index, chain, compute_tags, outbox
        self._size = chain.epochs.committee.size
        self._latest_by_signer: dict[int, tuple[Statement, bytes]] = {}
        # The latest certificate that a site was sent, and its signers' tags.
        self._certified: tuple[Certificate | None, list[bytes]] = (None, [])

    def send_votes(self, votes: Sequence[Vote]) -> None:
        """Votes that share a sync share a write too, and are late anyway."""
        statement, signer, signature = votes[0].statement, votes[0].signer, votes[0].signature
        is_tagged = len(votes) == 1 < self._size and self._is_sent_to_sites(statement)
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
        tags = self._list_tags(site, certificate)
        return b"".join([tag.ljust(VOTE_TAG_SIZE, b"\0") for tag in tags]) if any(tags) else b""

    def list_attestations(
        self, site: int, certificate: Certificate, signed_voters: Container[int]
    ) -> tuple[bytes, ...]:
        """Return the site's tag from each signer, or the signature if it is missing or is not expected."""
        votes = zip(
            certificate.signers, self._list_tags(site, certificate), certificate.signatures, strict=True
        )
        return tuple(
            tag if len(tag) == VOTE_TAG_SIZE and signer not in signed_voters else signature
            for signer, tag, signature in votes
        )

    def _list_tags(self, site: int, certificate: Certificate) -> list[bytes]:
        index, relay = divmod(site, self._size)
        if relay != self._index:
            return [b""] * len(certificate.signers)
        if self._certified[0] is not certificate:
            latest = (self._latest_by_signer.get(signer, _NO_VOTE) for signer in certificate.signers)
            self._certified = (
                certificate,
                [tags if item == certificate.statement else b"" for item, tags in latest],
            )
        start = index * VOTE_TAG_SIZE
        return [tags[start : start + VOTE_TAG_SIZE] for tags in self._certified[1]]

    def _is_sent_to_sites(self, statement: Statement) -> bool:
        is_early = self._chain.is_early(statement.block_digest)
        return statement.kind == (VoteKind.NOTARIZE if is_early else VoteKind.FINALIZE)
