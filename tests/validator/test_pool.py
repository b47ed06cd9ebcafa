from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.votes import Committee
from gridquorum.validator.batches.pool import BatchPool, PooledBatch
from gridquorum.validator.limits import Limits


def create_pooled_batch(sequence, source, size):
    return PooledBatch(Batch(1, sequence, ()), source, size, True, {}, 0.0)


def test_batch_that_is_fetched_and_then_published_uses_one_quota():
    limits = Limits(site_count=4, validator_count=4)
    pool = BatchPool(Committee(bytes(32), 0, (None,) * 4, 4096), limits)
    published = create_pooled_batch(0, source=1, size=100)
    pool.add(create_pooled_batch(0, source=None, size=100))
    pool.add(published)
    fetched = [create_pooled_batch(sequence, None, limits.max_block_bytes) for sequence in (1, 2)]
    for pooled in fetched:
        pool.add(pooled)
    assert list(pool.batches.values()) == [published, fetched[1]]
