"""Checks that need no market state: the chain of headers, certificates, digests and signatures."""

from collections.abc import Sequence
from contextlib import suppress

from gridquorum.audit.findings import FaultError, FaultKind, Findings, UnsignedBid
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.audit.tasks import Monitor
from gridquorum.protocol.blocks import FinalizedBlock, Header
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.proofs import is_finalization_of
from gridquorum.protocol.rules import FIRST_RULES_VERSION
from gridquorum.protocol.votes import Committee, Vote


class CachingCommittee(Committee):
    """Copies hold different quorums of one block's votes, so each vote is checked only once."""

    def __init__(self, committee: Committee) -> None:
        super().__init__(committee.district, committee.epoch, committee.cards, committee.term_length)
        self._valid_votes: set[Vote] = set()

    def is_vote_valid(self, vote: Vote) -> bool:
        if vote not in self._valid_votes and super().is_vote_valid(vote):
            self._valid_votes.add(vote)
        return vote in self._valid_votes


def check_heights(
    epochs: Epochs,
    genesis_header: Header,
    copies: Sequence[LedgerCopy],
    heights: range,
    monitor: Monitor,
    findings: Findings,
) -> None:
    """Check the first of `copies`, and that the others hold the same blocks as far as they reach."""
    epochs = Epochs(tuple(map(CachingCommittee, epochs.committees)), epochs.handover_heights)
    copy, *others = copies
    parent, is_parent_certified = genesis_header, True
    if heights.start > 1:
        previous = copy.read_block(heights.start - 1)
        parent, is_parent_certified = previous.block.header, previous.certificate is not None
    for height in monitor.iterate_heights(heights):
        stored = copy.read_block(height)
        header = stored.block.header
        _check_certificate(epochs, copy, height, stored, findings)
        if header.context.parent_digest != parent.digest:
            if is_parent_certified:
                raise FaultError(FaultKind.INVALID, height, copy, "the header does not name its parent")
            cause = "the header has no certificate, and the next header does not name it"
            raise FaultError(FaultKind.INVALID, height - 1, copy, cause)
        if error := _find_context_error(height, parent, header) or _find_digest_error(stored):
            raise FaultError(FaultKind.INVALID, height, copy, error)
        _check_signatures(epochs.committee, copy, stored, findings)
        for other in (other for other in others if height <= other.height):
            other_stored = other.read_block(height)
            _check_certificate(epochs, other, height, other_stored, findings)
            if (other_stored.block, other_stored.documents) != (stored.block, stored.documents):
                is_fork = other_stored.block.header != header and other_stored.certificate is not None
                cause = f"the block {'is on a fork' if is_fork else 'differs'} from that of {copy}"
                raise FaultError(FaultKind.INVALID, height, other, cause)
        parent, is_parent_certified = header, stored.certificate is not None


def _check_certificate(
    epochs: Epochs, copy: LedgerCopy, height: int, stored: FinalizedBlock, findings: Findings
) -> None:
    if stored.certificate is not None:
        try:
            committee = epochs.get_committee(stored.block.header)
        except VerificationError as error:
            raise FaultError(FaultKind.INVALID, height, copy, str(error)) from error
        if not is_finalization_of(stored.certificate, stored.block.header, committee):
            raise FaultError(FaultKind.INVALID, height, copy, "the certificate does not finalize the header")
        findings.counts["certificates"] += 1


def _find_context_error(height: int, parent: Header, header: Header) -> str | None:
    context = header.context
    if context.height != height:
        return f"the header has height {context.height}"
    if not context.view > context.parent_view == parent.context.view:
        return f"view {context.view} with parent view {context.parent_view} cannot follow its parent"
    if context.time_ms <= parent.context.time_ms:
        return f"`time_ms` = {context.time_ms} is not after the parent's {parent.context.time_ms}"
    with suppress(DecodeError):
        # Release 0.1.0 does not mark its last block, and any release may follow it.
        is_first_rules = parent.rules_version == FIRST_RULES_VERSION
        if height > 1 and not is_first_rules and header.rules_version != parent.next_rules_version:
            return f"rules version {header.rules_version} was not approved for this height"
    return None


def _find_digest_error(stored: FinalizedBlock) -> str | None:
    try:
        return None if stored.matches_header() else "the batches or documents do not match the header"
    except DecodeError as error:
        return f"an entry is malformed: {error}"


def _check_signatures(
    committee: Committee, copy: LedgerCopy, stored: FinalizedBlock, findings: Findings
) -> None:
    height, offset = stored.block.header.context.height, 0
    for batch in stored.block.batches:
        entries, marked = batch.entries, set(batch.forged_indexes)
        invalid = {i for i, entry in enumerate(entries) if not entry.is_signature_valid(committee.district)}
        if marked - invalid:
            cause = f"entry {offset + min(marked - invalid)} is marked as forged, but is not"
            raise FaultError(FaultKind.INVALID, height, copy, cause)
        for index in sorted(invalid - marked):
            # Voters may authenticate a bid without its signature; every other entry's they must check.
            if not isinstance(entries[index].payload, Bid):
                cause = f"entry {offset + index} has an invalid signature, and is not marked as forged"
                raise FaultError(FaultKind.INVALID, height, copy, cause)
            findings.unsigned_bids.append(
                UnsignedBid(height, offset + index, entries[index].public_key, batch.relay)
            )
        offset += len(entries)
    findings.counts["signatures"] += offset
