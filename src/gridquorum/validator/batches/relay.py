"""Collects clients' entries into this validator's batches.

Bids leave as they come, and late ones with the next batch.

All other entries pass a window, which only finalized blocks reopen, and which is
narrow during a solve. However long an outage lasts, its backlog therefore waits here and at the clients,
while the pools hold one ordinary block. In a large district, whose readings take seconds to check, the other
entries have batches of their own, and wait for the end of a solve unless it is a long one.

The unfinalized batches never exceed the relay's quota in the pools, which would evict the oldest of them.
An entry is charged to its sender or to a key with a quota on the ledger, which bounds the tables of keys.
"""

from collections.abc import Container
from functools import partial
from itertools import accumulate
from math import inf
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from gridquorum import market
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, Batch, Block
from gridquorum.protocol.encoding import Digest, PublicKey
from gridquorum.protocol.entries import Entry, compute_deferral_ms
from gridquorum.protocol.payloads import Bid, Reading, RequestId, ResendRequest
from gridquorum.validator.batches.collection import SLACK_MS, Collection
from gridquorum.validator.batches.entry_costs import EntryCosts
from gridquorum.validator.batches.fair_queue import FairQueue, QueuedEntry
from gridquorum.validator.batches.key_quotas import EntryClass, KeyQuotas
from gridquorum.validator.batches.reading_order import ReadingOrder
from gridquorum.validator.limits import TICK_MS, Limits
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.timer import Timer

# How long an entry waits for others to share its batch.
BATCH_DELAY_MS: Final = 10.0
# A site's bid for a new round restarts that delay, up to this total. A second batch costs
# 2 (n - 1) system calls, and bids arrive spread out when the machines are busy.
MAX_BATCH_DELAY_MS: Final = 30.0
# Both grow with a round that is older than this, or a round of seconds would exhaust the batch limits.
UNSCALED_ROUND_MS: Final = 100.0
# A late bid that no round awaits waits this long for the next round's batch. One of its own would seldom
# reach an earlier block, and would spoil the followers' prediction of it.
MAX_LATE_BID_DELAY_MS: Final = 100.0
# The delay while an earlier batch awaits its block, so that the window's batches last until that block.
FOLLOWING_BATCH_DELAY_MS: Final = 200.0
# During a solve, other entries wait this long for the bids of a full round. A batch of their own would cost
# as many system calls, and near a round's end it would spoil the followers' prediction of the block.
MAX_DELAY_WITHOUT_BIDS_MS: Final = 500.0
# A large district's deferred entries wait this share of their deferral after a solve, while the rows go out.
ROW_DELIVERY_SHARE: Final = 0.05


class RelayedBatch(NamedTuple):
    batch: Batch
    # One per entry.
    authenticators: list[bytes]


class _PublishedBatch(NamedTuple):
    items: dict[Digest, QueuedEntry]
    # Both sizes are as the pools charge them.
    size: int
    # Of the entries other than bids.
    other_size: int
    other_weight: int


def is_obsolete(entry: Entry, state: market.State) -> bool:
    """Whether `entry` is a bid whose solve has ended, or that a later one has replaced.

    Committing it could only reject it. Another bid for the same round is kept, since it proves equivocation.
    """
    if not isinstance(bid := entry.payload, Bid):
        return False
    if (solve := state.solve) is None or bid.solve != solve.number:
        return bid.solve <= state.solve_count
    return bid.site < solve.site_count and bid.round < int(solve.tracker.heard_rounds[bid.site])


def _is_late(bid: Bid, state: market.State) -> bool:
    """Whether `bid` answers an earlier round, and the open one does not await its site."""
    solve = state.solve
    return (
        solve is not None
        and (bid.solve, bid.round) < (solve.number, solve.round)
        and bid.site not in solve.awaited_sites
    )


def _is_chargeable_to_signer(entry: Entry, state: market.State) -> bool:
    """Anyone can generate keys. A ResendRequest is never forwarded, and the state cannot show it stale."""
    return (
        market.has_quota(state, entry.public_key)
        and not isinstance(entry.payload, ResendRequest)
        and market.is_pending(state, entry)
    )


class Relay:
    def __init__(self, index: int, signatures: SignatureCache, limits: Limits) -> None:
        # The sites that use this validator as their relay.
        self.sites: set[int] = set()
        # While this holds the bids wait, since the own state cannot tell whether their solve has ended.
        self.is_lagging = False
        self._index = index
        self._signatures = signatures
        self._limits = limits
        self._budget = limits.create_relay_budget(burst_factor=1)
        self._bids, self._others = FairQueue(index), FairQueue(index)
        self._first_bid_ms = self._latest_bid_ms = self._first_other_ms = 0.0
        # If so, `_first_bid_ms` is that of a late bid, and otherwise that of the first other one.
        self._has_only_late_bids = False
        self._latest_requests: dict[int, RequestId] = {}
        self._awaited_site = -1
        self._last_round_ms = -inf
        self._sequence = 0
        # The one by which the tables of keys were last pruned.
        self._roster: object = None
        self._quotas = KeyQuotas()
        self._reading_order = ReadingOrder()
        self._costs = EntryCosts(limits)
        # The unfinalized batches of this relay.
        self._window: dict[Digest, _PublishedBatch] = {}

    def submit(
        self,
        entry: Entry,
        sender_key: PublicKey,
        state: market.State,
        now_ms: float,
        tick: float,
        authenticator: bytes = b"",
        needs_receipt: bool = True,
    ) -> bool:
        """Queue an entry, unless its key is over a quota. Invalid entries are rejected at commit."""
        bid = entry.payload
        queue = self._bids if isinstance(bid, Bid) else self._others
        if entry.digest in queue:
            return True
        if self._roster is not state.roster:
            self._roster = state.roster
            for table in (self._bids, self._others, self._quotas, self._reading_order):
                table.retain_keys(partial(market.has_quota, state))
        # Nothing here depends on the signature of a sender's own bid, so those of a batch can share lanes.
        is_deferred = self._signatures.has_lanes and isinstance(bid, Bid) and entry.public_key == sender_key
        is_forged = not (is_deferred or self._signatures.is_valid(entry))
        # Anyone can replay or garble an entry, which must not use up its signer's budget.
        if entry.public_key == sender_key and not isinstance(bid, Reading):
            entry_class = EntryClass.OTHER
        elif is_forged or not _is_chargeable_to_signer(entry, state):
            entry_class = EntryClass.REDUNDANT
        else:
            entry_class = EntryClass.READING if isinstance(bid, Reading) else EntryClass.OTHER
        key = sender_key if entry_class is EntryClass.REDUNDANT else entry.public_key
        is_forwarded = key != sender_key
        if is_forwarded and any(entry.digest in published.items for published in self._window.values()):
            return True
        is_own_bid = isinstance(bid, Bid) and state.roster.is_bidding_key(bid.site, key)
        weight = self._costs.estimate_weight(entry, state, entry_class is EntryClass.READING)
        item = QueuedEntry(entry, key, authenticator, is_forwarded, entry_class, needs_receipt, weight)
        if entry_class is EntryClass.READING and self._reading_order.is_blocked(entry, state, now_ms):
            return False
        has_credit = self._quotas.has_credit(key, entry, entry_class, is_own_bid, now_ms)
        is_exempt = False
        if not has_credit and isinstance(bid, Bid) and is_own_bid and market.is_pending(state, entry):
            is_exempt = self._quotas.try_exempt_bid(key, bid)
        is_queued = (has_credit or is_exempt) and queue.try_push(item, tick)
        if entry_class is EntryClass.READING:
            self._reading_order.record_attempt(entry, is_queued, now_ms)
        if not is_queued:
            return False
        if has_credit:
            self._quotas.charge_entry(key, entry, entry_class, is_own_bid)
        if entry_class is EntryClass.READING:
            self._costs.record_reading(entry, state)
        if isinstance(bid, Bid):
            self._record_bid(bid, key, state, now_ms)
        elif len(queue) == 1:
            self._first_other_ms = now_ms
        return True

    def take_batch(self, collection: Collection | None, timer: Timer, tick: float) -> RelayedBatch | None:
        if collection is not None:
            self._last_round_ms = timer.now_ms
        if len(self._window) >= self._limits.max_pool_batches_per_relay:
            return None
        free_weight = self._get_free_weight(collection) if self._others else 0
        has_bids = bool(self._bids) and not self.is_lagging
        deferral_ms = compute_deferral_ms(self._limits.site_count)
        may_go_alone = free_weight > 0 and (deferral_ms or not has_bids)
        if may_go_alone and timer.has_passed(self._get_other_deadline_ms(collection, deferral_ms)):
            if has_bids:
                timer.request_wake(timer.now_ms)
            return self._create_batch(False, free_weight, timer, tick)
        if has_bids and timer.has_passed(self._get_bid_deadline_ms(collection)):
            has_others = not deferral_ms and self._may_others_join_bids(collection, timer)
            return self._create_batch(True, free_weight if has_others else 0, timer, tick)
        return None

    def record_block(self, block: Block, pooled_digests: Container[Digest]) -> None:
        """`pooled_digests` are those of the batches that remain in the pool after this finalized block."""
        self._quotas.record_block(block.header.context)
        self._charge_rejections(block)
        self._window = {digest: item for digest, item in self._window.items() if digest in pooled_digests}
        # Another relay has committed these, and their clients get the receipts from that block.
        if self._others:
            self._others.remove_all(block.entry_indexes.keys())

    def remove_obsolete_bids(self, state: market.State) -> None:
        items = (item for item in self._bids.list_items() if not item.needs_receipt)
        self._bids.remove_all(item.entry.digest for item in items if is_obsolete(item.entry, state))

    def record_snapshot(self) -> None:
        """The skipped blocks may hold the window's batches."""
        self._window.clear()

    def _charge_rejections(self, block: Block) -> None:
        if not self._list_other_weights():
            return
        rejected_indexes = {rejection.entry_index for rejection in block.header.outcome.rejections}
        offsets = accumulate((len(batch.entry_bytes) for batch in block.batches), initial=0)
        for batch, offset in zip(block.batches, offsets, strict=False):
            own = self._window.get(batch.digest)
            for index, item in enumerate(own.items.values() if own else (), offset):
                # Whoever forwards an entry can make it a duplicate, which must not cost its signer more.
                if index in rejected_indexes and not item.is_forwarded:
                    self._quotas.charge_rejection(item.charged_key, item.entry, item.entry_class)

    def _create_batch(
        self, has_bids: bool, free_weight: int, timer: Timer, tick: float
    ) -> RelayedBatch | None:
        items: list[QueuedEntry] = []
        other_weight, queue, bids = 0, self._others, self._bids if has_bids else None
        size, charge, other_size, free_other_bytes = 0, 0, 0, self._get_free_other_bytes()
        free_bytes = self._limits.max_pool_bytes_per_relay - sum(item.size for item in self._window.values())
        while bids or (self._others and other_weight < free_weight):
            # The queues take turns, so that neither can use up the whole budget.
            is_others_turn = self._others and other_weight < free_weight and queue is bids
            queue = self._others if is_others_turn or not bids else bids
            item, is_full = queue.get_first(), len(items) == MAX_BATCH_ENTRY_COUNT
            entry_size, entry_charge = len(item.entry.data), self._limits.get_entry_charge(item.entry)
            if max(size + entry_size, charge + entry_charge) > free_bytes:
                break
            if is_full or not self._budget.try_spend(item.entry, tick):
                timer.request_wake(timer.now_ms + (0 if is_full else TICK_MS))
                break
            queue.remove_first()
            items.append(item)
            size, charge = size + entry_size, charge + entry_charge
            if queue is self._others:
                other_weight += item.window_weight
                other_size += max(entry_size, entry_charge)
                free_weight = free_weight if other_size < free_other_bytes else 0
        if not items:
            return None
        # Starting from the clock keeps a restarted relay from repeating a sequence number.
        self._sequence = max(self._sequence + 1, timer.time_ms)
        batch = Batch(self._index, self._sequence, tuple(item.entry.data for item in items))
        if not (is_valid := self._signatures.check_signatures(batch.table, np.arange(len(items)))).all():
            batch = structs.replace(batch, forged_indexes=tuple(np.flatnonzero(~is_valid).tolist()))
        by_digest = {item.entry.digest: item for item in items}
        self._window[batch.digest] = _PublishedBatch(by_digest, max(size, charge), other_size, other_weight)
        return RelayedBatch(batch, [item.authenticator for item in items])

    def _record_bid(self, bid: Bid, key: PublicKey, state: market.State, now_ms: float) -> None:
        is_late = _is_late(bid, state)
        if len(self._bids) == 1 or (self._has_only_late_bids and not is_late):
            self._first_bid_ms, self._has_only_late_bids = now_ms, is_late
        if not is_late and bid.site in self.sites and state.roster.get_site(key) == bid.site:
            if self._latest_requests.get(bid.site) != (bid.solve, bid.round, bid.view):
                self._latest_bid_ms = now_ms
            self._latest_requests[bid.site] = (bid.solve, bid.round, bid.view)

    def _list_other_weights(self) -> list[int]:
        return [published.other_weight for published in self._window.values() if published.other_weight]

    def _get_free_other_bytes(self) -> int:
        """The other half of the quota is kept for bids."""
        used_bytes = sum(published.other_size for published in self._window.values())
        return self._limits.max_pool_bytes_per_relay // 2 - used_bytes

    def _get_free_weight(self, collection: Collection | None) -> int:
        limits, weights = self._limits, self._list_other_weights()
        if len(weights) >= limits.window_batch_count or self._get_free_other_bytes() <= 0:
            return 0
        capacity = limits.idle_window_weight if collection is None else limits.round_window_weight
        return capacity - sum(weights)

    def _get_other_deadline_ms(self, collection: Collection | None, deferral_ms: int) -> float:
        if collection is not None:
            return self._first_other_ms + (deferral_ms or MAX_DELAY_WITHOUT_BIDS_MS)
        delay_ms = FOLLOWING_BATCH_DELAY_MS if self._list_other_weights() else BATCH_DELAY_MS
        return max(self._first_other_ms + delay_ms, self._last_round_ms + ROW_DELIVERY_SHARE * deferral_ms)

    def _may_others_join_bids(self, collection: Collection | None, timer: Timer) -> bool:
        """A block's first reading would add half to the execution of an active round."""
        is_active = collection is not None and 2 * len(collection.awaited_sites) <= self._limits.site_count
        return not is_active or timer.now_ms >= self._first_other_ms + MAX_DELAY_WITHOUT_BIDS_MS

    def _get_bid_deadline_ms(self, collection: Collection | None) -> float:
        if collection is None:
            return self._first_bid_ms + BATCH_DELAY_MS
        if len(self._bids) >= MAX_BATCH_ENTRY_COUNT:
            return self._first_bid_ms
        lacks_bid = self._lacks_bid(collection)
        if self._has_only_late_bids:
            is_due = self._first_bid_ms <= collection.opened_ms and not lacks_bid
            return self._first_bid_ms + (0 if is_due else MAX_LATE_BID_DELAY_MS)
        if not (lacks_bid or self.sites.isdisjoint(collection.needed_sites)):
            return self._first_bid_ms
        scale = max((self._first_bid_ms - collection.opened_ms) / UNSCALED_ROUND_MS, 1.0)
        # A slow site must not make the bids that share its batch miss the window.
        limit_ms = min(
            self._first_bid_ms + scale * MAX_BATCH_DELAY_MS, collection.window_end_ms - scale * SLACK_MS
        )
        return max(
            self._first_bid_ms + BATCH_DELAY_MS, min(self._latest_bid_ms + scale * BATCH_DELAY_MS, limit_ms)
        )

    def _lacks_bid(self, collection: Collection) -> bool:
        """Runs after every bid, so it first tries the site that was awaited the last time."""

        def is_awaited(site: int) -> bool:
            has_bid = self._latest_requests.get(site) in collection.request_ids
            return site in collection.needed_sites and not has_bid

        if not (self._awaited_site in self.sites and is_awaited(self._awaited_site)):
            self._awaited_site = max(filter(is_awaited, self.sites), default=-1)
        return self._awaited_site >= 0
