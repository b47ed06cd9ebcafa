"""Decides which signatures of the input the workers check ahead of their use. They only fill the cache."""

from collections.abc import Callable
from typing import Final

import numpy as np

from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_scanner import BID
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import Int64Array
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.effects import Outbox
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import BatchMessage
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.check_queue import CheckQueue, Input

# Of one key's entries and their authenticators, in each of two queues.
MAX_WAITING_BYTES_PER_KEY: Final = 256 << 10


class Offloader:
    def __init__(
        self,
        cache: SignatureCache,
        authenticator: BatchAuthenticator,
        limits: Limits,
        worker_count: int,
        outbox: Outbox,
    ) -> None:
        # Of the signatures that input has asked for, so that its sender can be charged.
        self.check_count = 0
        self._cache = cache
        self._authenticator = authenticator
        self._limits = limits
        # Separate, so that neither a backlog of readings nor the other relays delay a bid.
        self._bids = CheckQueue(self._check_entries, worker_count, outbox)
        self._submissions = CheckQueue(self._check_entries, 1, outbox)
        self._batches = CheckQueue(self._check_batches, worker_count, outbox)

    def try_add_entry(
        self, key: PublicKey, entry: Entry, size_bytes: int, deliver: Callable[[], None]
    ) -> bool:
        self.check_count += 1
        queue = self._bids if isinstance(entry.payload, Bid) else self._submissions
        return queue.try_add(Input(key, entry, 1, size_bytes, deliver), MAX_WAITING_BYTES_PER_KEY)

    def add_batch(self, message: BatchMessage, deliver: Callable[[], None]) -> None:
        """A batch of bids passes by its MACs, and is delivered at once. Beyond its quota, one is dropped."""
        batch, table = message.batch, message.batch.table
        if len(table.find_kind(BID)) == len(table):
            deliver()
            return
        indexes = self._authenticator.check_tags(batch, message.tags).untagged_indexes
        self.check_count += (entry_count := self._cache.count_unchecked(table, indexes))
        item = Input(batch.relay, (table, indexes), entry_count, batch.size, deliver)
        self._batches.try_add(item, self._limits.max_pool_bytes_per_relay)

    def start_jobs(self) -> None:
        for queue in (self._bids, self._submissions, self._batches):
            queue.start_jobs()

    def _check_entries(self, entries: list[Entry]) -> None:
        self._cache.check_signatures(EntryTable.from_entries(entries), np.arange(len(entries)))

    def _check_batches(self, selections: list[tuple[EntryTable, Int64Array]]) -> None:
        for table, indexes in selections:
            self._cache.check_signatures(table, indexes)
