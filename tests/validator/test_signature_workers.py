"""Workers change when a signature is checked, and never the result."""

from functools import partial

import numpy as np
import pytest

from gridquorum import kernels
from gridquorum.protocol.entries import parse_entry, sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import SolveRequest
from gridquorum.validator.effects import Outbox
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.check_queue import MAX_JOB_ENTRY_COUNT, CheckQueue, Input

DISTRICT, KEY = bytes(32), SigningKey(bytes(32))
EXPECTED_RESULTS = [index % 7 != 3 for index in range(3000)]


def create_entry(index, is_valid):
    data = sign_entry(SolveRequest(0, index), KEY, DISTRICT).data
    return parse_entry(data if is_valid else data[:40] + bytes([data[40] ^ 1]) + data[41:])


ENTRIES = [create_entry(*item) for item in enumerate(EXPECTED_RESULTS)]


@pytest.mark.parametrize("thread_count", [1, 3])
@pytest.mark.parametrize("cached_site_count", [1, 1000])
def test_results_depend_on_neither_the_threads_nor_the_cache(request, thread_count, cached_site_count):
    kernels.set_thread_count(thread_count)
    request.addfinalizer(partial(kernels.set_thread_count, 1))
    cache, table = SignatureCache(DISTRICT, cached_site_count), EntryTable.from_entries(ENTRIES)
    for count in (0, 5, 100, len(ENTRIES)):
        assert cache.check_signatures(table, np.arange(count)).tolist() == EXPECTED_RESULTS[:count]
    assert [cache.is_valid(entry) for entry in ENTRIES[:20]] == EXPECTED_RESULTS[:20]


def test_flood_is_bounded_stays_in_order_and_delays_another_sender_by_no_job():
    outbox, delivered = Outbox(), []
    queue, flood_count = CheckQueue(len, 2, outbox), 3 * MAX_JOB_ENTRY_COUNT

    def try_add(sender, index):
        item = Input(sender, ENTRIES[index], 1, 1, partial(delivered.append, (sender, index)))
        return queue.try_add(item, max_sender_bytes=flood_count)

    assert [try_add("flooder", index) for index in range(flood_count + 1)] == [True] * flood_count + [False]
    assert try_add("honest", 0)
    queue.start_jobs()
    queue.start_jobs()
    first, second = outbox.take_effects().jobs
    second.finish(second.run())
    assert not delivered
    first.finish(first.run())
    assert len(delivered) == 2 * MAX_JOB_ENTRY_COUNT
    queue.start_jobs()
    (third,) = outbox.take_effects().jobs
    third.finish(third.run())
    assert delivered.pop(1) == ("honest", 0)
    assert delivered == [("flooder", index) for index in range(flood_count)]
    assert try_add("flooder", flood_count)
