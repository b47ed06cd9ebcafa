"""What a relay needs of the ledger."""

from types import SimpleNamespace

from gridquorum.protocol.blocks import Block
from gridquorum.protocol.outcome import Reason, Rejection

# Any key may bid for any site.
STATE = SimpleNamespace(solve=None, roster=SimpleNamespace(is_bidding_key=lambda site, key: True))


def create_block(batches=(), time_ms=0, closes_round=False, is_rejected=False):
    rejected_count = is_rejected * sum(len(batch.entry_bytes) for batch in batches)
    rejections = [Rejection(index, None, Reason.UNKNOWN_CASE) for index in range(rejected_count)]
    context = SimpleNamespace(time_ms=time_ms, closes_round=closes_round)
    return Block(SimpleNamespace(context=context, outcome=SimpleNamespace(rejections=rejections)), batches)
