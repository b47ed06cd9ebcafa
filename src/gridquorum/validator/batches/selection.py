"""Which of the candidate batches a block holds, and in which order. Followers predict a block by it too."""

from collections import Counter
from collections.abc import Iterable
from operator import attrgetter

from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.pool import PooledBatch
from gridquorum.validator.limits import Limits


def fill_block(
    candidates: Iterable[PooledBatch], collection: Collection | None, limits: Limits
) -> list[PooledBatch]:
    """Only authentic `candidates` are selected. If they do not all fit, earlier ones have priority."""
    selected = [pooled for pooled in candidates if pooled.is_authentic]
    if len(selected) > MAX_BLOCK_BATCH_COUNT or sum(item.size for item in selected) > limits.max_block_bytes:
        ranked, selected, size = _sort_by_priority(selected, collection, limits), [], 0
        for pooled in ranked:
            if size + pooled.size <= limits.max_block_bytes:
                selected.append(pooled)
                size += pooled.size
    return sorted(selected[:MAX_BLOCK_BATCH_COUNT], key=attrgetter("batch.relay", "batch.sequence"))


def _sort_by_priority(
    candidates: Iterable[PooledBatch], collection: Collection | None, limits: Limits
) -> list[PooledBatch]:
    """Batches that the round needs come first.

    A relay can have other batches reported by each validator, so those beyond one pool come last.
    """
    needed, within_quota, beyond_quota = list[PooledBatch](), list[PooledBatch](), list[PooledBatch]()
    counts, sizes = Counter[int](), Counter[int]()
    missing_sites = set(collection.awaited_sites if collection else ())
    for pooled in candidates:
        relay = pooled.batch.relay
        counts[relay] += 1
        sizes[relay] += pooled.size
        if (
            counts[relay] > limits.max_pool_batches_per_relay
            or sizes[relay] > limits.max_pool_bytes_per_relay
        ):
            beyond_quota.append(pooled)
        elif collection and (sites := missing_sites.intersection(collection.get_bidders(pooled))):
            missing_sites -= sites
            needed.append(pooled)
        else:
            within_quota.append(pooled)
    return needed + within_quota + beyond_quota
