"""A small case of `python -m tests.simulator.timing.outage`."""

from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT
from tests.simulator.timing.outage import time_recovery


def test_backlog_of_a_split_stays_out_of_the_pools_and_delays_no_solve():
    recovery = time_recovery(0, validator_count=10, site_count=80, split_ms=20_000, reading_period_ms=1000)
    assert recovery.backlog_count > 1500
    assert recovery.max_pooled_batch_count < MAX_BLOCK_BATCH_COUNT / 4
    assert recovery.schedule_ms < 3000
    assert recovery.drain_ms < 10_000
