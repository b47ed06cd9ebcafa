from gridquorum import market
from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT, Batch
from gridquorum.protocol.votes import Committee
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.pool import BatchPool, PooledBatch
from gridquorum.validator.batches.selection import fill_block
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


def test_pinning_evicts_nothing():
    limits = Limits(site_count=4, validator_count=4)
    pool = BatchPool(Committee(bytes(32), 0, (None,) * 4, 4096), limits)
    batches = [create_pooled_batch(sequence, source=1, size=100) for sequence in range(2)]
    for pooled in (create_pooled_batch(2, None, limits.max_block_bytes - 100), *batches):
        pool.add(pooled)
    for pooled in batches:
        pool.pin(pooled)
    assert [pooled.source for pooled in pool.batches.values()] == [None, None, 1]


def test_full_block_starts_with_the_bids_that_the_round_awaits():
    backlog = [
        PooledBatch(Batch(relay, sequence, ()), relay, 100, True, {}, 0.0)
        for relay in range(31)
        for sequence in range(40)
    ]
    bids = PooledBatch(Batch(30, 40, ()), 30, 100, True, {(1, 1, 0): {0}}, 0.0)
    collection = Collection(market.OpenRound(1, 1, frozenset({0})), 0)
    selected = fill_block([*backlog, bids], collection, Limits(400, 31))
    assert selected == [*backlog[: MAX_BLOCK_BATCH_COUNT - 1], bids]


def test_block_omits_every_batch_but_those_with_only_bids_for_later_blocks():
    pool = BatchPool(Committee(bytes(32), 0, (None,) * 4, 4096), Limits(site_count=4, validator_count=4))
    later, unnamed = (1, 3, 8), (1, 3, 0)
    cases = [{later: {0, 1}}, {(1, 2, 7): {0, 1}}, {later: {0}}, {later: {0}, unnamed: {1}}]
    for sequence, bidders in enumerate(cases):
        batch = Batch(1, sequence, (b"first", b"second"))
        batch.__dict__["digest"] = bytes([sequence])
        pool.add(PooledBatch(batch, 1, 100, True, bidders, 0.0))
    pool.record_block((), view=7)
    assert [pooled.omission_count for pooled in pool.batches.values()] == [0, 1, 1, 1]


def test_laggard_counts_no_omission_by_a_block_that_was_final_before_the_batch_arrived():
    pool = BatchPool(Committee(bytes(32), 0, (None,) * 4, 4096), Limits(site_count=4, validator_count=4))
    pool.add(pooled := PooledBatch(Batch(1, 0, ()), 1, 100, True, {}, 0.0, arrival_view=20))
    for view in range(10, 22):
        pool.record_block((), view)
    assert pooled.omission_count == 1
