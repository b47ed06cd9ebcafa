"""Checks the signatures of a round's bids while the round waits for the other batches.

Executing the block then finds them in the cache. On a slow link that hides most of their time, and the leader
knows that no follower can doubt these batches.
"""

from functools import partial
from typing import Final

import numpy as np

from gridquorum.network.clock import Clock
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.pool import PooledBatch
from gridquorum.validator.effects import JobKind, Outbox
from gridquorum.validator.limits import Limits
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.stages import StageTimes, Work

# A site's bid, and a late one. Execution checks one bid per site, so a relay can waste at most as much again.
MAX_CHECKS_PER_NEW_SITE: Final = 2
# Of the district's sites. Input is read between two jobs. A job has at least one batch.
JOB_ENTRY_SHARE: Final = 1 / 8
# Jobs shrink towards the end of a round, since the proposal waits for the last one.
MAX_UNCHECKED_PER_MISSING_SITE: Final = 2


class Prechecker:
    def __init__(
        self, cache: SignatureCache, limits: Limits, stage_times: StageTimes, clock: Clock, outbox: Outbox
    ) -> None:
        self._limits = limits
        self._cache, self._stage_times, self._clock, self._outbox = cache, stage_times, clock, outbox
        self._is_busy = False

    def has_work(self, collection: Collection | None) -> bool:
        return self._is_busy or bool(collection and collection.unchecked_batches)

    def is_job_due(self, collection: Collection, is_full_step: bool) -> bool:
        """A job for each batch would leave lanes unused, and has the fixed cost of a dozen checks."""
        if self._is_busy or not collection.unchecked_batches:
            return False
        tail_count = MAX_UNCHECKED_PER_MISSING_SITE * len(collection.missing_sites)
        min_count = min(JOB_ENTRY_SHARE * self._limits.site_count, tail_count)
        return is_full_step or collection.unchecked_site_count >= min_count

    def start_job(self, collection: Collection) -> None:
        batches, check_count = [], 0
        while collection.unchecked_batches and check_count <= JOB_ENTRY_SHARE * self._limits.site_count:
            pooled, new_site_count = collection.take_unchecked_batch()
            table, max_count = pooled.batch.table, MAX_CHECKS_PER_NEW_SITE * new_site_count
            if (count := len(table)) > max_count:
                count = self._cache.count_unchecked(table, np.arange(count))
            if count <= max_count:
                batches.append(pooled)
                check_count += count
        self._is_busy = True
        finish = partial(self._finish_job, collection, batches, self._clock.get_monotonic_ms())
        self._outbox.start_job(JobKind.SIGNATURES, partial(self._check_batches, batches), finish)

    def _check_batches(self, batches: list[PooledBatch]) -> list[bool]:
        """As one table, whose entries fill the lanes better."""
        tables = [pooled.batch.table for pooled in batches]
        table = EntryTable.concatenate(tables)
        results = iter(self._cache.check_signatures(table, np.arange(len(table))).tolist())
        return [
            tuple(index for index in range(len(table)) if not next(results)) == pooled.batch.forged_indexes
            for pooled, table in zip(batches, tables, strict=True)
        ]

    def _finish_job(
        self, collection: Collection, batches: list[PooledBatch], start_ms: float, results: list[bool]
    ) -> None:
        self._is_busy = False
        collection.precheck_count += 1
        self._stage_times.add_work(Work.PRECHECK, start_ms)
        for pooled, has_valid_signatures in zip(batches, results, strict=True):
            pooled.has_valid_signatures = has_valid_signatures
