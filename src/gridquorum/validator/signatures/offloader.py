"""Decides which signatures the workers check ahead of their use. The workers only fill the cache."""

from collections.abc import Callable
from functools import partial
from typing import Final

from gridquorum import market
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.payloads import Bid, RoundId
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.effects import JobKind, Outbox
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import BatchMessage
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.check_queue import MAX_JOB_ENTRY_COUNT, CheckQueue, Input

# Of one key's entries and their authenticators, in each of two queues.
MAX_WAITING_BYTES_PER_KEY: Final = 256 << 10


class Offloader:
    def __init__(
        self, cache: SignatureCache, authenticator: BatchAuthenticator, limits: Limits, outbox: Outbox
    ) -> None:
        # Of the signatures that input has asked for, so that its sender can be charged.
        self.check_count = 0
        self._cache = cache
        self._authenticator = authenticator
        self._limits = limits
        self._outbox = outbox
        # Separate, so that neither a backlog of readings nor the other relays delay a bid.
        self._bids, self._submissions, self._batches = (CheckQueue(cache, outbox) for _ in range(3))
        self._standing_round: RoundId | None = None
        self._standing_entries: list[Entry] = []
        self._has_standing_job = False

    def try_add_entry(
        self, key: PublicKey, entry: Entry, size_bytes: int, deliver: Callable[[], None]
    ) -> bool:
        self.check_count += 1
        queue = self._bids if isinstance(entry.payload, Bid) else self._submissions
        return queue.try_add(Input(key, [entry], size_bytes, deliver), MAX_WAITING_BYTES_PER_KEY)

    def add_batch(self, message: BatchMessage, deliver: Callable[[], None]) -> None:
        """A batch of bids passes by its MACs, and is delivered at once. Beyond its quota, one is dropped."""
        batch = message.batch
        if all(isinstance(entry.payload, Bid) for entry in batch.entries):
            deliver()
            return
        untagged_indexes = self._authenticator.find_untagged(batch, message.tags)
        entries = self._cache.list_unchecked([batch.entries[index] for index in untagged_indexes])
        self.check_count += len(entries)
        item = Input(batch.relay, entries, batch.size, deliver)
        self._batches.try_add(item, self._limits.max_pool_bytes_per_relay)

    def record_state(self, state: market.State) -> None:
        """The publishing block checks every bid. Those that stand can be checked during the active rounds."""
        if (round_id := market.find_standing_round(state)) != self._standing_round:
            self._standing_round = round_id
            self._standing_entries = market.list_standing_entries(state) if round_id else []

    def start_jobs(self) -> None:
        for queue in (self._bids, self._submissions, self._batches):
            queue.start_job()
        if self._standing_entries and not self._has_standing_job:
            # From the end, since the publishing block may be checking the same list from its start.
            run = partial(self._cache.check_signatures, self._standing_entries[-MAX_JOB_ENTRY_COUNT:])
            del self._standing_entries[-MAX_JOB_ENTRY_COUNT:]
            self._has_standing_job = True
            self._outbox.start_job(JobKind.SIGNATURES, run, self._finish_standing_job)

    def _finish_standing_job(self, _: object) -> None:
        self._has_standing_job = False
