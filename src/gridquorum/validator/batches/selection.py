"""Which of the candidate batches a block holds, and in which order. Followers predict a block by it too."""

from collections import Counter
from collections.abc import Iterable
from operator import attrgetter

from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT
from gridquorum.validator.batches.pool import PooledBatch
from gridquorum.validator.limits import Limits


def fill_block(candidates: Iterable[PooledBatch], limits: Limits) -> list[PooledBatch]:
    """Earlier `candidates` have priority. Only authentic ones are selected."""
    selected, size = [], 0
    for pooled in _sort_by_quota(candidates, limits):
        if size + pooled.size <= limits.max_block_bytes:
            selected.append(pooled)
            size += pooled.size
    return sorted(selected[:MAX_BLOCK_BATCH_COUNT], key=attrgetter("batch.relay", "batch.sequence"))


def _sort_by_quota(candidates: Iterable[PooledBatch], limits: Limits) -> list[PooledBatch]:
    """A relay can have other batches reported by each validator, so those beyond one pool come last."""
    within_quota, beyond_quota = list[PooledBatch](), list[PooledBatch]()
    counts, sizes = Counter[int](), Counter[int]()
    for pooled in candidates:
        if pooled.is_authentic:
            relay = pooled.batch.relay
            counts[relay] += 1
            sizes[relay] += pooled.size
            is_within_quota = (
                counts[relay] <= limits.max_pool_batches_per_relay
                and sizes[relay] <= limits.max_pool_bytes_per_relay
            )
            (within_quota if is_within_quota else beyond_quota).append(pooled)
    return within_quota + beyond_quota
