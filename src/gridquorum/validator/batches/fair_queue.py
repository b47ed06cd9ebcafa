"""Entries that wait for a relay's batch, in an order in which no key waits behind another's backlog."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from heapq import heapify, heappop, heappush
from typing import Final, NamedTuple

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.protocol.encoding import DIGEST_SIZE, Digest, PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.validator.batches.key_quotas import EntryClass

ENTRIES_PER_KEY_PER_TICK: Final = 3
ENTRY_BURST_PER_KEY: Final = 64
MAX_QUEUED_ENTRIES_PER_KEY: Final = 2 * ENTRY_BURST_PER_KEY
# Beyond this total, a key gets only the smaller share. So a full queue refuses no key with few entries.
MAX_SHARED_BYTES: Final = 64 << 20
RESERVED_ENTRIES_PER_KEY: Final = 2
# In that total and in the queue's order a smaller entry counts as this, since the budget also limits
# the number of entries.
MIN_ENTRY_COST_BYTES: Final = 1024
# A heavier entry counts as this weight, so that a tariff does not wait for every backlog to end.
MAX_ORDER_WEIGHT: Final = 16


class QueuedEntry(NamedTuple):
    entry: Entry
    charged_key: PublicKey
    authenticator: bytes
    # Whether `charged_key` is the signer's, and another key has submitted the entry.
    is_forwarded: bool
    entry_class: EntryClass
    needs_receipt: bool = True
    # See `entry_costs.py`.
    window_weight: int = 1


class _Position(NamedTuple):
    finish_tag: int
    tie_breaker: bytes
    digest: Digest


def _get_charged_bytes(item: QueuedEntry) -> int:
    return max(len(item.entry.data), MIN_ENTRY_COST_BYTES)


class FairQueue:
    """Self-clocked fair queueing. The entries of one key stay in order."""

    def __init__(self, relay: int) -> None:
        # After an outage f + 1 relays hold each entry. In one order, they would all publish the same ones.
        self._tie_offset = relay % DIGEST_SIZE
        self._budgets: defaultdict[PublicKey, TokenBucket] = defaultdict(
            lambda: TokenBucket(ENTRIES_PER_KEY_PER_TICK, ENTRY_BURST_PER_KEY)
        )
        self._items: dict[Digest, QueuedEntry] = {}
        self._item_counts: defaultdict[PublicKey, int] = defaultdict(int)
        self._finish_tags: defaultdict[PublicKey, int] = defaultdict(int)
        self._heap: list[_Position] = []
        self._virtual_time = self._total_bytes = 0

    def __len__(self) -> int:
        return len(self._items)

    def __contains__(self, digest: Digest) -> bool:
        return digest in self._items

    def list_items(self) -> list[QueuedEntry]:
        return list(self._items.values())

    def try_push(self, item: QueuedEntry, tick: float) -> bool:
        """Return False if `item.charged_key` is over its rate or its share of the queue."""
        key, digest = item.charged_key, item.entry.digest
        is_full = self._total_bytes >= MAX_SHARED_BYTES
        max_count = RESERVED_ENTRIES_PER_KEY if is_full else MAX_QUEUED_ENTRIES_PER_KEY
        if self._item_counts[key] >= max_count or not self._budgets[key].try_spend(1, tick):
            return False
        cost_bytes = max(
            len(item.entry.data), MIN_ENTRY_COST_BYTES * min(item.window_weight, MAX_ORDER_WEIGHT)
        )
        self._finish_tags[key] = finish_tag = max(self._finish_tags[key], self._virtual_time) + cost_bytes
        self._items[digest] = item
        self._item_counts[key] += 1
        self._total_bytes += _get_charged_bytes(item)
        heappush(self._heap, _Position(finish_tag, digest[self._tie_offset :], digest))
        return True

    def get_first(self) -> QueuedEntry:
        return self._items[self._heap[0].digest]

    def remove_first(self) -> None:
        position = heappop(self._heap)
        self._virtual_time = max(self._virtual_time, position.finish_tag)
        self._remove_item(position.digest)

    def remove_all(self, digests: Iterable[Digest]) -> None:
        """Ignores the `digests` that are not queued."""
        if queued_digests := self._items.keys() & digests:
            for digest in queued_digests:
                self._remove_item(digest)
            self._heap = [position for position in self._heap if position.digest in self._items]
            heapify(self._heap)

    def retain_keys(self, is_retained: Callable[[PublicKey], bool]) -> None:
        """Forget the other keys, unless they have a queued entry."""
        for key in [key for key, count in self._item_counts.items() if not (count or is_retained(key))]:
            for table in (self._item_counts, self._budgets, self._finish_tags):
                table.pop(key, None)

    def _remove_item(self, digest: Digest) -> None:
        item = self._items.pop(digest)
        self._item_counts[item.charged_key] -= 1
        self._total_bytes -= _get_charged_bytes(item)
