"""The market's rules that a district chooses at its founding."""

from gridquorum.protocol.encoding import Counter, Record


class MarketParameters(Record, frozen=True):
    balance_tolerance_w: Counter = 10_000
    # Closing cannot begin before this round.
    min_round_count: Counter = 0
    # A snapshot is due at the first block without an open solve after this many blocks.
    checkpoint_block_count: Counter = 256
