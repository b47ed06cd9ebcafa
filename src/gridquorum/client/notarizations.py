"""Checks that a quorum has voted for the block of an early request; see protocol/early_requests.py."""

from collections.abc import Sequence
from typing import Final

from gridquorum.common.bounded_map import BoundedMap
from gridquorum.protocol.authenticators import VOTE_TAG_SIZE, MacKey, hash_statement
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import EarlyRequest
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.keys import SIGNATURE_SIZE
from gridquorum.protocol.votes import Committee, Statement, Vote, VoteKind

MAX_NOTARIZED_HEADER_COUNT: Final = 4


class InvalidTagsError(Exception):
    """The relay cannot check a vote's tag, so this is no evidence against it."""

    def __init__(self, signers: list[int]) -> None:
        super().__init__(f"the tags of validators {signers} are invalid")
        self.signers = signers


class NotarizedHeaders:
    """Lets the sites of one process check each notarization once. No finalized data is looked up here."""

    def __init__(self) -> None:
        self._headers: BoundedMap[int, Header] = BoundedMap(MAX_NOTARIZED_HEADER_COUNT)

    def verify_header(self, early: EarlyRequest, committee: Committee, mac_keys: Sequence[MacKey]) -> Header:
        """Raises VerificationError or InvalidTagsError. `mac_keys` are the site's keys with `committee`."""
        header, signers = early.header, early.signers
        view = header.context.view
        if (cached := self._headers.get(view)) is not None and cached == header:
            return cached
        is_quorum = len(signers) == len(early.attestations) == committee.quorum
        if not (is_quorum and list(signers) == sorted(set(signers)) and signers[-1] < committee.size):
            raise VerificationError(f"the early request of view {view} does not name a quorum of signers")
        statement = Statement(VoteKind.NOTARIZE, committee.epoch, view, header.digest)
        digest, invalid_signers = hash_statement(statement), []
        for signer, attestation in zip(signers, early.attestations, strict=True):
            if len(attestation) == VOTE_TAG_SIZE:
                if not mac_keys[signer].is_vote_tag_valid(digest, attestation):
                    invalid_signers.append(signer)
            elif len(attestation) != SIGNATURE_SIZE or not committee.is_vote_valid(
                Vote(statement, signer, attestation)
            ):
                raise VerificationError(f"the early request of view {view} has an invalid vote of {signer}")
        if len(invalid_signers) > committee.max_faulty:
            raise VerificationError(f"the early request of view {view} has more than f invalid tags")
        if invalid_signers:
            raise InvalidTagsError(invalid_signers)
        self._headers.put(view, header)
        return header
