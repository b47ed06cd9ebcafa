"""Votes, the certificates that a quorum of them forms, and the committee that checks both."""

from collections.abc import Container
from enum import IntEnum
from typing import Annotated, Final

from msgspec import Meta

from gridquorum.protocol.encoding import Counter, Digest, Index, PublicKey, Record, Signature, encode
from gridquorum.protocol.genesis import Genesis, ValidatorCard
from gridquorum.protocol.keys import Purpose, SigningKey, is_signature_valid

MAX_VALIDATOR_COUNT: Final = 256
# More views than an epoch can reach: 2^32 terms of the default length.
EPOCH_VIEW_COUNT: Final = 1 << 44


class VoteKind(IntEnum):
    NOTARIZE = 0
    FINALIZE = 1
    NULLIFY = 2


class Statement(Record, frozen=True):
    """What a vote signs. A nullify statement has the zero digest."""

    kind: VoteKind
    epoch: Counter
    view: Counter
    block_digest: Digest


class Vote(Record, frozen=True, tag=1):
    statement: Statement
    signer: Index
    signature: Signature

    def conflicts_with(self, other: "Vote") -> bool:
        """Whether no honest validator signs both votes."""
        first, second = self.statement, other.statement
        if (self.signer, first.epoch, first.view) != (other.signer, second.epoch, second.view):
            return False
        if first.kind == second.kind:
            return first != second
        return {first.kind, second.kind} == {VoteKind.FINALIZE, VoteKind.NULLIFY}


class Certificate(Record, frozen=True, tag=2):
    """A notarization, finalization or nullification: a quorum's signatures, in ascending order of signer."""

    statement: Statement
    signers: Annotated[tuple[Index, ...], Meta(max_length=MAX_VALIDATOR_COUNT)]
    signatures: Annotated[tuple[Signature, ...], Meta(max_length=MAX_VALIDATOR_COUNT)]

    def get_votes(self) -> list[Vote]:
        return [Vote(self.statement, *pair) for pair in zip(self.signers, self.signatures, strict=True)]


def compute_max_faulty(validator_count: int) -> int:
    return (validator_count - 1) // 3


class Committee:
    """The validators of one epoch."""

    def __init__(
        self, district: Digest, epoch: int, cards: tuple[ValidatorCard, ...], term_length: int
    ) -> None:
        self.district = district
        self.epoch = epoch
        self.cards = cards
        self.term_length = term_length
        self._view_count = (EPOCH_VIEW_COUNT // term_length) * term_length
        self.first_view = epoch * self._view_count
        # Only a recovery's block has it.
        self.last_view = self.first_view + self._view_count - 1
        self.size = len(cards)
        self.max_faulty = compute_max_faulty(self.size)
        # Not 2f + 1: two such quorums need not share an honest validator unless size = 3f + 1.
        self.quorum = self.size - self.max_faulty

    @classmethod
    def from_genesis(cls, genesis: Genesis) -> "Committee":
        return cls(genesis.fingerprint, 0, genesis.validators, genesis.term_length)

    def get_term(self, view: int) -> int:
        return view // self.term_length

    def get_term_start(self, term: int) -> int:
        return term * self.term_length

    def get_next_term_start(self, view: int) -> int:
        return self.get_term_start(self.get_term(view) + 1)

    def is_term_start(self, view: int) -> bool:
        return view % self.term_length == 0

    def is_epoch_start(self, view: int) -> bool:
        return view % self._view_count == 0

    def get_leader(self, view: int) -> int:
        return view // self.term_length % self.size

    def sign_vote(self, statement: Statement, signer: int, key: SigningKey) -> Vote:
        return Vote(statement, signer, key.sign(self.district, Purpose.VOTE, encode(statement)))

    def is_vote_valid(self, vote: Vote) -> bool:
        return self.has_signer(vote) and self.is_signed_by(vote, self.cards[vote.signer].signing_key)

    def has_signer(self, vote: Vote) -> bool:
        return vote.statement.epoch == self.epoch and vote.signer < self.size

    def is_signed_by(self, vote: Vote, public_key: PublicKey) -> bool:
        return is_signature_valid(
            public_key, vote.signature, self.district, Purpose.VOTE, encode(vote.statement)
        )

    def is_certificate_valid(self, certificate: Certificate, attesters: Container[int] = ()) -> bool:
        """The caller knows that `attesters`, who are of this committee, have cast this vote."""
        statement, signers = certificate.statement, certificate.signers
        return (
            len(signers) == len(certificate.signatures) == self.quorum
            and list(signers) == sorted(set(signers))
            and all(
                signer in attesters or self.is_vote_valid(Vote(statement, signer, signature))
                for signer, signature in zip(signers, certificate.signatures, strict=True)
            )
        )
