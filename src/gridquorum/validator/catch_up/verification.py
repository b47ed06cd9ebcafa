"""Checks the finalized blocks that a peer sends."""

from collections.abc import Sequence

from gridquorum.protocol.blocks import FinalizedBlock, Header
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import SafetyError, VerificationError
from gridquorum.protocol.proofs import is_finalization_of
from gridquorum.validator.catch_up.sync_server import TARGET_RESPONSE_BYTES, estimate_size


def verify_blocks(blocks: Sequence[FinalizedBlock], epochs: Epochs) -> None:
    """Check that the blocks are linked, and that their bodies and certificates match their headers."""
    for index, finalized in enumerate(blocks):
        header = finalized.block.header
        if index and header.context.parent_digest != blocks[index - 1].block.header.digest:
            raise VerificationError(
                f"the block at height {header.context.height} is not linked to its parent"
            )
        committee = epochs.get_committee(header)
        if finalized.certificate is None and header.context.height in epochs.handover_heights:
            raise VerificationError(f"the handover at height {header.context.height} has no certificate")
        if finalized.certificate and not is_finalization_of(finalized.certificate, header, committee):
            raise VerificationError(f"the certificate at height {header.context.height} is invalid")
        if not finalized.block.matches_header():
            raise VerificationError(f"the body at height {header.context.height} does not match its header")


def is_full_page(blocks: Sequence[FinalizedBlock]) -> bool:
    return estimate_size(finalized.block for finalized in blocks) >= TARGET_RESPONSE_BYTES


def check_parent(header: Header, parent: Header | None) -> None:
    """Both are final, and of consecutive heights. Raises SafetyError if they are on two sides of a fork."""
    if parent is not None and header.context.parent_digest != parent.digest:
        height = header.context.height
        raise SafetyError(
            f"the finalized blocks at heights {height - 1} and {height} are on two sides of a fork"
        )
