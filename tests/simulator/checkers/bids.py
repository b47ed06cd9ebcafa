"""Judges what honest sites sign, and what the ledger makes of it, whichever blocks are abandoned."""

from collections import defaultdict

from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.votes import VoteKind
from tests.simulator.checkers import CheckError

BLAMING_REASONS = (Reason.EQUIVOCATION, Reason.NON_CONVEX, Reason.CONTAINED)


class BidChecker:
    def __init__(self, cluster):
        self._cluster = cluster
        # By site, solve and round: the answered headers by their requests' views.
        self._answered_headers = defaultdict(dict)
        # By entry digest.
        self._headers = {}

    def check_bid(self, entry, header):
        """An honest site has signed `entry` for the request in `header`."""
        bid, context, votes = entry.payload, header.context, self._cluster.votes
        name, view = f"site {bid.site}, in round {bid.round}", header.outcome.open_solve.view
        if not votes.could_be_certified(VoteKind.NOTARIZE, context.view, header.digest):
            raise CheckError(f"{name}, answered a block that no quorum has voted for")
        is_finalized = self._is_finalized(context.height, header.digest)
        if not (is_finalized or self._is_finalized(context.height - 1, context.parent_digest)):
            raise CheckError(f"{name}, answered a block whose parent is not finalized")
        answered = self._answered_headers[bid.site, bid.solve, bid.round]
        if view in answered:
            raise CheckError(f"{name}, answered one request twice")
        if not is_finalized and (answered or bid.round == 1):
            raise CheckError(f"{name}, was probed with a further block that is not finalized")
        answered[view] = self._headers[entry.digest] = header
        self._cluster.coverage["second_answers"] += len(answered) > 1
        self._cluster.coverage["early_answers"] += not is_finalized

    def check_block(self, block):
        """`block` is finalized, and so are the blocks whose requests its accepted bids answer."""
        reasons = {item.entry_index: item.reason for item in block.header.outcome.rejections}
        for index, entry in enumerate(block.entries):
            header = self._headers.get(entry.digest) if isinstance(entry.payload, Bid) else None
            if header is None or entry.public_key in self._cluster.dishonest_keys:
                continue
            name, reason = f"site {entry.payload.site}'s bid", reasons.get(index)
            if reason in BLAMING_REASONS:
                raise CheckError(f"{name} was blamed as {reason.name}")
            known = self._cluster.ledger.headers.get(header.context.height)
            if known is not None and known.digest != header.digest:
                self._cluster.coverage["abandoned_bids"] += 1
                if reason is None:
                    raise CheckError(f"{name} for an abandoned block was accepted")

    def _is_finalized(self, height, digest):
        known = self._cluster.ledger.headers.get(height)
        return known is not None and known.digest == digest
