"""Collects clients' entries into this validator's batches."""

from collections import defaultdict
from collections.abc import Container
from itertools import count
from operator import attrgetter
from typing import Final, NamedTuple

from gridquorum import market
from gridquorum.common.token_bucket import TokenBucket
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, Batch, Block
from gridquorum.protocol.encoding import Digest, PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.payloads import Bid, RoundId
from gridquorum.validator.batches.collection import SLACK_MS, Collection
from gridquorum.validator.limits import TICK_MS, Limits, get_entry_weight
from gridquorum.validator.timer import Timer

# How long an entry waits for others to share its batch.
BATCH_DELAY_MS: Final = 10.0
# A site's bid for a new round restarts that delay, up to this total. A second batch costs
# 2 (n - 1) system calls, and bids arrive spread out when the machines are busy.
MAX_BATCH_DELAY_MS: Final = 30.0
# During a solve, other entries wait this long for the next bids. A batch of their own would cost as many
# system calls, and near a round's end it would spoil the followers' prediction of the block.
MAX_DELAY_WITHOUT_BIDS_MS: Final = 500.0
ENTRIES_PER_KEY_PER_TICK: Final = 3
ENTRY_BURST_PER_KEY: Final = 64
MAX_QUEUED_ENTRIES_PER_KEY: Final = 2 * ENTRY_BURST_PER_KEY
# In the queue's order a smaller entry counts as this, since the budget also limits the number of entries.
MIN_ENTRY_COST_BYTES: Final = 1024


class _QueuedEntry(NamedTuple):
    entry: Entry
    is_forged: bool
    charged_key: PublicKey
    authenticator: bytes
    finish_tag: int

    @property
    def is_bid(self) -> bool:
        return isinstance(self.entry.payload, Bid)


class RelayedBatch(NamedTuple):
    batch: Batch
    # One per entry.
    authenticators: list[bytes]


class Relay:
    def __init__(self, index: int, district: Digest, limits: Limits) -> None:
        # The sites that use this validator as their relay.
        self.sites: set[int] = set()
        self._index = index
        self._district = district
        self._budget = limits.create_relay_budget(burst_factor=1)
        self._key_budgets: defaultdict[PublicKey, TokenBucket] = defaultdict(
            lambda: TokenBucket(ENTRIES_PER_KEY_PER_TICK, ENTRY_BURST_PER_KEY)
        )
        self._queue: dict[Digest, _QueuedEntry] = {}
        self._queued_counts: defaultdict[PublicKey, int] = defaultdict(int)
        # Self-clocked fair queueing, so that an entry never waits behind another key's backlog.
        self._finish_tags: defaultdict[PublicKey, int] = defaultdict(int)
        self._virtual_time = 0
        self._first_entry_ms = self._latest_bid_ms = 0.0
        self._first_bid_ms: float | None = None
        self._latest_rounds: dict[int, RoundId] = {}
        self._sequence = 0
        self._max_unfinalized_count = limits.max_unfinalized_entries_per_relay
        # By batch of this relay that is still in the pool, its entries other than bids.
        self._unfinalized_counts: dict[Digest, int] = {}

    def submit(
        self,
        entry: Entry,
        sender_key: PublicKey,
        state: market.State,
        now_ms: float,
        tick: float,
        authenticator: bytes = b"",
    ) -> bool:
        """Queue an entry, unless its key is over its rate. Invalid entries are rejected at commit."""
        if entry.digest in self._queue:
            return True
        is_forged = not entry.is_signature_valid(self._district)
        # Anyone can replay or garble an entry, which must not use up its signer's budget.
        is_own = entry.public_key == sender_key or (not is_forged and market.is_pending(state, entry))
        key = entry.public_key if is_own else sender_key
        if self._queued_counts[key] >= MAX_QUEUED_ENTRIES_PER_KEY or not self._key_budgets[key].try_spend(
            1, tick
        ):
            return False
        if not self._queue:
            self._first_entry_ms = now_ms
        cost_bytes = max(len(entry.data), MIN_ENTRY_COST_BYTES * get_entry_weight(entry))
        self._finish_tags[key] = finish_tag = max(self._finish_tags[key], self._virtual_time) + cost_bytes
        self._queue[entry.digest] = _QueuedEntry(entry, is_forged, key, authenticator, finish_tag)
        self._queued_counts[key] += 1
        bid = entry.payload
        if isinstance(bid, Bid) and self._first_bid_ms is None:
            self._first_bid_ms = now_ms
        if isinstance(bid, Bid) and bid.site in self.sites and state.roster.get_site(key) == bid.site:
            if self._latest_rounds.get(bid.site) != (bid.solve, bid.round):
                self._latest_bid_ms = now_ms
            self._latest_rounds[bid.site] = (bid.solve, bid.round)
        return True

    def take_batch(self, collection: Collection | None, timer: Timer, tick: float) -> RelayedBatch | None:
        if not self._queue or not timer.has_passed(self._get_deadline_ms(collection)):
            return None
        sendable = self._list_sendable()
        queued = sendable[:MAX_BATCH_ENTRY_COUNT]
        del queued[self._budget.count_affordable([item.entry for item in queued], tick) :]
        for item in queued:
            self._dequeue(item)
            self._virtual_time = max(self._virtual_time, item.finish_tag)
        if len(queued) < len(sendable):
            is_throttled = len(queued) < MAX_BATCH_ENTRY_COUNT
            timer.request_wake(timer.now_ms + (TICK_MS if is_throttled else 0))
        else:
            self._first_bid_ms = None
        if not queued:
            return None
        # Starting from the clock keeps a restarted relay from repeating a sequence number.
        self._sequence = max(self._sequence + 1, timer.time_ms)
        forged_indexes = tuple(index for index, item in enumerate(queued) if item.is_forged)
        batch = Batch(self._index, self._sequence, tuple(item.entry.data for item in queued), forged_indexes)
        self._budget.charge(batch.entries)
        if entry_count := sum(not item.is_bid for item in queued):
            self._unfinalized_counts[batch.digest] = entry_count
        return RelayedBatch(batch, [item.authenticator for item in queued])

    def record_block(self, block: Block, pooled_digests: Container[Digest]) -> None:
        """`pooled_digests` are those of the batches that remain in the pool after this finalized block."""
        counts = self._unfinalized_counts
        self._unfinalized_counts = {digest: counts[digest] for digest in counts if digest in pooled_digests}
        # Another relay has committed these, and their clients get the receipts from that block.
        for digest in self._queue.keys() & block.entry_indexes.keys() if self._queue else ():
            if not (item := self._queue[digest]).is_bid:
                self._dequeue(item)

    def _list_sendable(self) -> list[_QueuedEntry]:
        """Return, in fair order, all bids and the other entries that fit the window."""
        free_count, positions = self._max_unfinalized_count - sum(self._unfinalized_counts.values()), count()
        if free_count <= 0 and self._first_bid_ms is None:
            return []
        queued = sorted(self._queue.values(), key=attrgetter("finish_tag"))
        return [item for item in queued if item.is_bid or next(positions) < free_count]

    def _dequeue(self, item: _QueuedEntry) -> None:
        del self._queue[item.entry.digest]
        self._queued_counts[item.charged_key] -= 1

    def _get_deadline_ms(self, collection: Collection | None) -> float:
        if collection is None:
            return self._first_entry_ms + BATCH_DELAY_MS
        if (first_bid_ms := self._first_bid_ms) is None:
            return self._first_entry_ms + MAX_DELAY_WITHOUT_BIDS_MS
        if self._has_all_bids(collection):
            return first_bid_ms
        # A slow site must not make the bids that share its batch miss the window.
        limit_ms = min(first_bid_ms + MAX_BATCH_DELAY_MS, collection.window_end_ms - SLACK_MS)
        return max(first_bid_ms + BATCH_DELAY_MS, min(self._latest_bid_ms + BATCH_DELAY_MS, limit_ms))

    def _has_all_bids(self, collection: Collection) -> bool:
        sites = self.sites & collection.awaited_sites
        return bool(sites) and all(self._latest_rounds.get(site) == collection.round_id for site in sites)
