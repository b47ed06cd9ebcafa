"""What one key may add to the ledger through one relay in the long run. The ledger keeps every entry."""

from collections import defaultdict
from collections.abc import Callable
from enum import Enum, auto
from functools import partial
from typing import Final

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.protocol.blocks import Context
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.payloads import Bid

# A site signs one bid per round, and sends it again when it changes its relay.
BIDS_PER_ROUND: Final = 1.5
BID_BURST: Final = 8
# Without rounds, or for a key that is not a bidding key, this time counts as one round.
IDLE_ROUND_MS: Final = 60_000
# Of each other EntryClass. The rate allows a reading every second.
BYTES_PER_SECOND: Final = 256
BURST_BYTES: Final = 1 << 20
# Holds a meter's full queue of 100,000 readings, and takes a day to refill.
READING_BURST_BYTES: Final = 21 << 20
REJECTED_SIZE_FACTOR: Final = 8


class EntryClass(Enum):
    """A key has a quota for each class, so that a backlog of one cannot delay the entries of another."""

    # A reading that can still take effect.
    READING = auto()
    # Any other reading, and another signer's entry that cannot take effect.
    REDUNDANT = auto()
    OTHER = auto()


class KeyQuotas:
    def __init__(self) -> None:
        self._bids = defaultdict[tuple[PublicKey, bool], TokenBucket](
            lambda: TokenBucket(BIDS_PER_ROUND, BID_BURST)
        )
        bursts = dict.fromkeys(EntryClass, BURST_BYTES) | {EntryClass.READING: READING_BURST_BYTES}
        self._sizes = {
            entry_class: defaultdict[PublicKey, TokenBucket](partial(TokenBucket, BYTES_PER_SECOND, burst))
            for entry_class, burst in bursts.items()
        }
        self._round_count = self._ledger_time_ms = 0
        # By bidding key: the solve and round of its latest bid beyond the quota.
        self._late_rounds: dict[PublicKey, tuple[int, int]] = {}

    def has_credit(
        self, key: PublicKey, entry: Entry, entry_class: EntryClass, is_own_bid: bool, now_ms: float
    ) -> bool:
        """`is_own_bid` says that `key` is the bidding key of the site that `entry` bids for."""
        if isinstance(entry.payload, Bid):
            round_count = self._round_count * is_own_bid + now_ms / IDLE_ROUND_MS
            return self._bids[key, is_own_bid].get_level(round_count) >= 1
        # The mean of two clocks: the ledger's stands during a halt, and runs ahead in a simulation.
        return self._sizes[entry_class][key].get_level((now_ms + self._ledger_time_ms) / 2000) > 0

    def try_exempt_bid(self, key: PublicKey, bid: Bid) -> bool:
        """Allow one pending `bid` of the bidding `key` for each round, in their order, beyond its quota.

        A late site has a bid under way for each quick round. They arrive while the rounds wait for the last.
        """
        is_new = (bid.solve, bid.round) > self._late_rounds.get(key, (0, 0))
        if is_new:
            self._late_rounds[key] = bid.solve, bid.round
        return is_new

    def charge_entry(self, key: PublicKey, entry: Entry, entry_class: EntryClass, is_own_bid: bool) -> None:
        if isinstance(entry.payload, Bid):
            self._bids[key, is_own_bid].charge(1)
        else:
            self._sizes[entry_class][key].charge(len(entry.data))

    def charge_rejection(self, key: PublicKey, entry: Entry, entry_class: EntryClass) -> None:
        if not isinstance(entry.payload, Bid):
            self._sizes[entry_class][key].charge((REJECTED_SIZE_FACTOR - 1) * len(entry.data))

    def retain_keys(self, is_retained: Callable[[PublicKey], bool]) -> None:
        for item in [item for item in self._bids if not is_retained(item[0])]:
            del self._bids[item]
        self._late_rounds = {key: item for key, item in self._late_rounds.items() if is_retained(key)}
        for buckets in self._sizes.values():
            for key in [key for key in buckets if not is_retained(key)]:
                del buckets[key]

    def record_block(self, context: Context) -> None:
        self._round_count += context.closes_round
        self._ledger_time_ms = context.time_ms
