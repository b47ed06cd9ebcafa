"""Checks the signatures of a round's bids while the round waits for the other batches.

Executing the block then finds them in the cache. On a slow link that hides most of their time, and the leader
knows that no follower can doubt these batches. Workers check them while the event loop reads further ones.
"""

from functools import partial
from itertools import accumulate
from typing import Final

import numpy as np

from gridquorum.network.clock import Clock
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.pool import PooledBatch
from gridquorum.validator.effects import JobKind, Outbox
from gridquorum.validator.executor import Executor
from gridquorum.validator.limits import Limits
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.stages import StageTimes, Work

# A site's bid, and a late one. Execution checks one bid per site, so a relay can waste at most as much again.
MAX_CHECKS_PER_NEW_SITE: Final = 2
# Of the district's sites. Without workers, input is read between two jobs. A job has at least one batch.
JOB_ENTRY_SHARE: Final = 1 / 8
# With workers, any number of jobs can be pending, so a job is only as large as its fixed cost demands.
WORKER_JOB_ENTRY_COUNT: Final = MAX_BATCH_ENTRY_COUNT // 2
# Jobs shrink towards the end of a round, since the proposal waits for the last one.
MAX_UNCHECKED_PER_MISSING_SITE: Final = 2


class Prechecker:
    def __init__(
        self,
        cache: SignatureCache,
        limits: Limits,
        executor: Executor,
        stage_times: StageTimes,
        clock: Clock,
        outbox: Outbox,
        has_workers: bool,
    ) -> None:
        self._limits, self._executor, self._has_workers = limits, executor, has_workers
        self._cache, self._stage_times, self._clock, self._outbox = cache, stage_times, clock, outbox
        self._job_count = 0
        # From when the pending jobs' time has yet to be counted as work.
        self._start_ms = 0.0

    @property
    def _job_entry_count(self) -> float:
        return WORKER_JOB_ENTRY_COUNT if self._has_workers else JOB_ENTRY_SHARE * self._limits.site_count

    def has_work(self, collection: Collection | None) -> bool:
        return bool(self._job_count or (collection and collection.unchecked_batches))

    def is_job_due(self, collection: Collection, is_full_step: bool) -> bool:
        """A job for each batch would leave lanes unused, and has the fixed cost of a dozen checks."""
        is_busy = self._executor.is_busy or (self._job_count and not self._has_workers)
        if is_busy or not collection.unchecked_batches:
            return False
        tail_count = MAX_UNCHECKED_PER_MISSING_SITE * len(collection.missing_sites)
        return is_full_step or collection.unchecked_site_count >= min(self._job_entry_count, tail_count)

    def start_job(self, collection: Collection) -> None:
        batches, check_count = [], 0
        while collection.unchecked_batches and check_count <= self._job_entry_count:
            pooled, new_site_count = collection.take_unchecked_batch()
            table, max_count = pooled.batch.table, MAX_CHECKS_PER_NEW_SITE * new_site_count
            if (count := len(table)) > max_count:
                count = self._cache.count_unchecked(table, np.arange(count))
            if count <= max_count:
                batches.append(pooled)
                check_count += count
        if not self._job_count:
            self._start_ms = self._clock.get_monotonic_ms()
        self._job_count += 1
        finish = partial(self._finish_job, collection, batches)
        self._outbox.start_job(JobKind.PRECHECK, partial(self._check_batches, batches), finish)

    def _check_batches(self, batches: list[PooledBatch]) -> list[bool]:
        """As one table, whose entries fill the lanes better."""
        if self._executor.is_executing_certified:
            return []
        tables = [pooled.batch.table for pooled in batches]
        table = EntryTable.concatenate(tables)
        is_invalid = ~self._cache.precheck_signatures(table)
        return [
            tuple(is_invalid[end - len(table) : end].nonzero()[0].tolist()) == pooled.batch.forged_indexes
            for pooled, table, end in zip(batches, tables, accumulate(map(len, tables)), strict=True)
        ]

    def _finish_job(self, collection: Collection, batches: list[PooledBatch], results: list[bool]) -> None:
        self._job_count -= 1
        collection.precheck_count += 1
        self._stage_times.add_work(Work.PRECHECK, self._start_ms)
        self._start_ms = self._clock.get_monotonic_ms()
        for pooled, has_valid_signatures in zip(batches, results, strict=False):
            pooled.has_valid_signatures = has_valid_signatures
