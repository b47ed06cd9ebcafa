"""The proof that a header is final."""

from collections.abc import Container
from itertools import pairwise
from typing import Annotated, Final

from msgspec import Meta

from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.votes import Certificate, Committee, Statement, VoteKind

MAX_PROOF_HEADER_COUNT: Final = 4096
# Holds a message with the proof of one header in a district of any size. It also holds each header of
# rules version 4, whose capped prices had no bound, that its validators could show to each other.
MAX_PROOF_FRAME_BYTES: Final = 2 << 20


class Proof(Record, frozen=True):
    """A header, the headers that link it to a descendant, and the finalization of the last of them."""

    headers: Annotated[tuple[Header, ...], Meta(min_length=1, max_length=MAX_PROOF_HEADER_COUNT)]
    certificate: Certificate

    @property
    def header(self) -> Header:
        return self.headers[0]

    def verify(self, committee: Committee, attesters: Container[int] = ()) -> Header:
        height = self.header.context.height
        # The genesis header is every block's ancestor, but it has no outcome.
        if height == 0:
            raise VerificationError("the proof is of height 0, which has no block")
        for parent, child in pairwise(self.headers):
            if child.context.parent_digest != parent.digest:
                raise VerificationError(f"the headers in the proof of height {height} are not linked")
        if not is_finalization_of(self.certificate, self.headers[-1], committee, attesters):
            raise VerificationError(f"the proof of height {height} has no valid finalization")
        return self.header


def is_finalization_of(
    certificate: Certificate, header: Header, committee: Committee, attesters: Container[int] = ()
) -> bool:
    """A handover may be finalized in a later view, in which it was repeated."""
    view = max(certificate.statement.view, header.context.view)
    expected = Statement(VoteKind.FINALIZE, header.context.epoch, view, header.digest)
    return certificate.statement == expected and committee.is_certificate_valid(certificate, attesters)


def are_conflicting(first: Header, second: Header) -> bool:
    """Time increases along a chain, so a branch that begins after a loss shows at its first block."""
    lower, upper = (first, second) if first.context.height <= second.context.height else (second, first)
    if upper.context.height == lower.context.height:
        return upper != lower
    if upper.context.height == lower.context.height + 1:
        return upper.context.parent_digest != lower.digest
    return upper.context.time_ms < lower.context.time_ms
