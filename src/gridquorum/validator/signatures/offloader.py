"""Decides which input the workers parse and check before the node gets it. No result depends on them."""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Final

import numpy as np

from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_scanner import BID
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import Int64Array
from gridquorum.validator.batches.authentication import BatchAuthenticator, TagCheck
from gridquorum.validator.effects import Outbox
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import BatchMessage
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.check_queue import CheckQueue, Input

# Of one key's entries and their authenticators, in each of two queues.
MAX_WAITING_BYTES_PER_KEY: Final = 256 << 10
# Parsing the slowest kind of entry takes about this share of the time of a signature check.
PARSING_CHECK_COUNT: Final = 1 / 3
# One job takes all that has arrived, since the next one can start only when the busy event loop gets to it.
MAX_PARSED_ENTRY_COUNT: Final = 8192


@dataclass(slots=True)
class _Arrival:
    message: BatchMessage
    deliver: Callable[[TagCheck], None]
    is_parsed: bool = False
    # None if an entry is malformed.
    tag_check: TagCheck | None = None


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
        self.check_count = 0.0
        # By relay, the checks of its batches that its next batch will add to `check_count`.
        self._owed_counts: Counter[int] = Counter()
        self._cache = cache
        self._authenticator = authenticator
        self._limits = limits
        # Separate, so that neither a backlog of readings nor the other relays delay a bid.
        self._bids = CheckQueue(self._check_entries, worker_count, outbox)
        self._submissions = CheckQueue(self._check_entries, 1, outbox)
        self._arrivals = CheckQueue(self._parse_batches, 1, outbox, MAX_PARSED_ENTRY_COUNT)
        self._bid_batches = CheckQueue(self._check_batches, 1, outbox)
        self._other_batches = CheckQueue(self._check_batches, worker_count, outbox)

    def try_add_entry(
        self, key: PublicKey, entry: Entry, size_bytes: int, deliver: Callable[[], None]
    ) -> bool:
        self.check_count += 1
        queue = self._bids if isinstance(entry.payload, Bid) else self._submissions
        return queue.try_add(Input(key, entry, 1, size_bytes, deliver), MAX_WAITING_BYTES_PER_KEY)

    def add_batch(self, message: BatchMessage, deliver: Callable[[TagCheck], None]) -> None:
        """A batch is dropped if it is malformed, or beyond its relay's quota."""
        batch, arrival = message.batch, _Arrival(message, deliver)
        entry_count = len(batch.entry_bytes)
        self.check_count += PARSING_CHECK_COUNT * entry_count + self._owed_counts.pop(batch.relay, 0)
        item = Input(batch.relay, arrival, entry_count, batch.size, partial(self._queue_signatures, arrival))
        self._arrivals.try_add(item, self._limits.max_pool_bytes_per_relay)

    def start_jobs(self) -> None:
        for queue in (self._bids, self._submissions, self._arrivals, self._bid_batches, self._other_batches):
            queue.start_jobs()

    def _parse_batches(self, arrivals: list[_Arrival]) -> None:
        for arrival in arrivals:
            batch, arrival.is_parsed = arrival.message.batch, True
            with suppress(DecodeError):
                # The batch caches it.
                _ = batch.digest
                arrival.tag_check = self._authenticator.check_tags(batch, arrival.message.tags)

    def _queue_signatures(self, arrival: _Arrival) -> None:
        if not arrival.is_parsed:
            self._parse_batches([arrival])
        if arrival.tag_check is None:
            return
        batch, indexes = arrival.message.batch, arrival.tag_check.untagged_indexes
        if not len(indexes):
            arrival.deliver(arrival.tag_check)
            return
        self._owed_counts[batch.relay] += (entry_count := self._cache.count_unchecked(batch.table, indexes))
        deliver = partial(arrival.deliver, arrival.tag_check)
        queue = (
            self._bid_batches if len(batch.table.find_kind(BID)) == len(batch.table) else self._other_batches
        )
        item = Input(batch.relay, (batch.table, indexes), entry_count, batch.size, deliver)
        queue.try_add(item, self._limits.max_pool_bytes_per_relay)

    def _check_entries(self, entries: list[Entry]) -> None:
        self._cache.check_signatures(EntryTable.from_entries(entries), np.arange(len(entries)))

    def _check_batches(self, selections: list[tuple[EntryTable, Int64Array]]) -> None:
        for table, indexes in selections:
            self._cache.check_signatures(table, indexes)
