"""Workers change when a signature is checked, and never the result."""

import signal
from contextlib import closing
from functools import partial

import pytest

from gridquorum.protocol.entries import parse_entry, sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import SolveRequest
from gridquorum.validator.effects import Outbox
from gridquorum.validator.hosting import signature_pool
from gridquorum.validator.hosting.signature_pool import SignaturePool
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.check_queue import MAX_JOB_ENTRY_COUNT, CheckQueue, Input

DISTRICT, KEY = bytes(32), SigningKey(bytes(32))
EXPECTED_RESULTS = [index % 7 != 3 for index in range(700)]


def create_entry(index, is_valid):
    data = sign_entry(SolveRequest(0, index), KEY, DISTRICT).data
    return parse_entry(data if is_valid else data[:40] + bytes([data[40] ^ 1]) + data[41:])


ENTRIES = [create_entry(*item) for item in enumerate(EXPECTED_RESULTS)]


@pytest.fixture(autouse=True)
def allow_slow_start(monkeypatch):
    monkeypatch.setattr(signature_pool, "RESPONSE_TIMEOUT_S", 60)


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("cached_site_count", [1, 1000])
def test_results_depend_on_neither_the_workers_nor_the_cache(worker_count, cached_site_count):
    with closing(SignaturePool(worker_count)) as pool:
        cache = SignatureCache(DISTRICT, cached_site_count, pool.check_signatures)
        for count in (0, 5, 100, len(ENTRIES)):
            assert cache.check_signatures(ENTRIES[:count]) == EXPECTED_RESULTS[:count]
        assert all(worker.process.poll() is None for worker in pool.workers)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "hung"])
def test_failed_worker_changes_no_result_and_is_replaced(monkeypatch, signal_number):
    monkeypatch.setattr(signature_pool, "RESTART_DELAY_S", 0)
    with closing(SignaturePool(1)) as pool:
        (worker,) = pool.workers
        pool.check_signatures(ENTRIES[:1], DISTRICT)
        process = worker.process
        worker._socket.settimeout(0.2)
        process.send_signal(signal_number)
        assert pool.check_signatures(ENTRIES, DISTRICT) == EXPECTED_RESULTS
        assert process.poll() == -signal.SIGKILL
        assert worker.process.poll() is None


def test_signatures_are_checked_although_no_worker_can_start(monkeypatch, tmp_path):
    monkeypatch.setattr("sys.executable", str(tmp_path / "missing"))
    with closing(SignaturePool(2)) as pool:
        assert pool.check_signatures(ENTRIES, DISTRICT) == EXPECTED_RESULTS


def test_worker_exits_when_its_validator_has_gone():
    with closing(SignaturePool(1)) as pool:
        pool.check_signatures(ENTRIES[:1], DISTRICT)
        pool.workers[0]._socket.close()
        assert pool.workers[0].process.wait(60) == 0


def test_flood_is_bounded_stays_in_order_and_delays_another_sender_by_no_job():
    outbox, delivered = Outbox(), []
    queue = CheckQueue(SignatureCache(DISTRICT, 1000), outbox)

    def try_add(sender, index):
        item = Input(sender, [ENTRIES[index]], 1, partial(delivered.append, (sender, index)))
        return queue.try_add(item, max_sender_bytes=600)

    assert [try_add("flooder", index) for index in range(601)] == [True] * 600 + [False]
    assert try_add("honest", 0)
    for expected_count in (MAX_JOB_ENTRY_COUNT, 601):
        queue.start_job()
        queue.start_job()
        (job,) = outbox.take_effects().jobs
        job.finish(job.run())
        assert len(delivered) == expected_count
    assert delivered.pop(1) == ("honest", 0)
    assert delivered == [("flooder", index) for index in range(600)]
    assert try_add("flooder", 600)
