"""A meter's service against the market's own rules."""

import asyncio
import errno
import itertools
import os
import random
from unittest import mock

import pytest

from gridquorum.client import SubmitResult
from gridquorum.client.meter import ReadingChain
from gridquorum.client.readings import SignedReading
from gridquorum.config.client_config import Credentials
from gridquorum.local_io import reading_queue
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.meter import service as service_module
from gridquorum.meter.service import MAX_READING_SPACING_MS, MeterService
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import DAY_MS
from tests.market.district import create_key
from tests.market.ledger_client import LedgerClient
from tests.network.support import wait_until


class Bench(LedgerClient):
    """It is the services' clock too."""

    def __init__(self, directory):
        super().__init__()
        self.directory, self.lead_ms = directory, 0
        self.credentials = Credentials(self.district.genesis, create_key("meter", 1))

    def get_time_ms(self):
        return self.district.time_ms + self.lead_ms

    def get_monotonic_ms(self):
        return self.district.time_ms

    def create_service(self, name):
        (self.directory / name).mkdir(exist_ok=True)
        return MeterService(
            self.credentials, self.directory / name / "meter", self, self.district.genesis.sites[1].meter
        )

    def add_sample(self, service, drawn_wh=0, time_ms=None):
        self.district.time_ms += 65_000
        service.add_sample(time_ms, [drawn_wh, 0, 0, 0])

    def drain(self, service):
        """Return the codes of the service's problems."""

        async def submit_readings():
            task = asyncio.create_task(service.submit_readings())
            async with asyncio.timeout(10):
                while service.get_status().queued_reading_count and not task.done():
                    await asyncio.sleep(0.001)
            assert task.cancel()
            # Unlike a stopped process, `service` could still remove files that its successor has listed.
            await service._queue._disk.wait_until_saved()

        self.runner.run(submit_readings())
        return [problem.code for problem in service.list_problems()]


@pytest.fixture
def bench(tmp_path, monkeypatch):
    bench = Bench(tmp_path)
    monkeypatch.setattr(service_module, "Client", lambda *_: bench)
    with asyncio.Runner() as bench.runner:
        yield bench


def test_new_chain_whose_first_sample_is_misdated_is_saved(bench):
    bench.add_sample(old := bench.create_service("old"))
    bench.drain(old)
    bench.add_sample(new := bench.create_service("new"), time_ms=1000)
    bench.add_sample(new)
    assert bench.drain(new) == []
    assert bench.reasons == [None, Reason.REPLAY, None]


def test_backlog_of_a_chain_that_a_second_copy_has_overtaken_is_saved(bench):
    bench.add_sample(first := bench.create_service("first"))
    bench.drain(first)
    bench.add_sample(second := bench.create_service("second"))
    bench.drain(second)
    for _ in range(5):
        bench.add_sample(first)
    assert bench.drain(first) == []
    assert bench.reasons.count(None) == 7
    bench.add_sample(restarted := bench.create_service("first"))
    bench.add_sample(second)
    assert bench.drain(restarted) == bench.drain(second) == []
    assert (bench.reasons.count(None), bench.district.state.credit.cases.open_cases) == (9, {})


# The chain's file is written first, then the five new readings, and then the old ones are removed.
@pytest.mark.parametrize("write_count", range(7))
def test_renumbering_that_is_interrupted_at_any_write_loses_no_reading(bench, write_count):
    for name in ("first", "second"):
        bench.add_sample(service := bench.create_service(name))
        bench.drain(service)
    first = bench.create_service("first")
    for _ in range(5):
        bench.add_sample(first)
    counter, replace_path = itertools.count(), os.replace

    def replace_until_full(source, destination):
        if next(counter) >= write_count:
            raise OSError(errno.ENOSPC, "the disk is full")
        replace_path(source, destination)

    with (
        mock.patch("os.replace", replace_until_full),
        mock.patch("pathlib.Path.unlink", side_effect=[None] * 6 + [OSError(errno.EIO, "the disk failed")]),
        pytest.raises(ExceptionGroup),
    ):
        bench.runner.run(asyncio.wait_for(first.submit_readings(), 10))
    bench.add_sample(restarted := bench.create_service("first"))
    assert bench.drain(restarted) == []
    assert bench.reasons.count(None) == 2 + 5 + 1


def test_forwarded_readings_whose_numbers_are_used_up_do_not_delay_a_valid_one(bench, monkeypatch):
    monkeypatch.setattr(reading_queue, "MAX_IN_FLIGHT_READING_COUNT", 2)
    first, second = (ReadingChain(bench.credentials, bench.directory / name, bench) for name in "ab")
    entries = [first.sign_reading(bench.get_time_ms() + index, [0] * 4) for index in range(20)]
    bench.district.time_ms += 1000
    bench.district.commit([second.sign_reading(bench.get_time_ms(), [0] * 4)])
    entries.append(second.sign_reading(bench.get_time_ms(), [0] * 4))
    queue = reading_queue.ReadingQueue(bench.directory, DiskThread())
    queue.add_readings([SignedReading(entry, entry.payload) for entry in entries])

    async def drain_queue():
        task = asyncio.create_task(queue.submit_forever(bench))
        await wait_until(lambda: not len(queue))
        assert task.cancel()

    bench.runner.run(drain_queue())
    assert bench.reasons[-1] is None and len(bench.reasons) <= 3


def test_deferred_meter_does_not_delay_another_and_keeps_its_order(bench, monkeypatch):
    monkeypatch.setattr(reading_queue, "MAX_IN_FLIGHT_READING_COUNT", 2)
    new_credentials = Credentials(bench.district.genesis, create_key("meter", 99))
    chain, submitted = ReadingChain(new_credentials, bench.directory / "new", bench), []
    entries = [chain.sign_reading(bench.get_time_ms() + index, [0] * 4) for index in range(9)]
    chain = ReadingChain(bench.credentials, bench.directory / "old", bench)
    installed = chain.sign_reading(bench.get_time_ms() + 9, [0] * 4)
    queue = reading_queue.ReadingQueue(bench.directory, DiskThread())
    queue.add_readings([SignedReading(entry, entry.payload) for entry in (*entries, installed)])

    async def submit_entry(entry):
        submitted.append(entry)
        return SubmitResult(1, 0, None)

    async def drain_queue():
        with queue.defer_meter(new_credentials.key.public_key):
            task = asyncio.create_task(queue.submit_forever(mock.Mock(submit=submit_entry)))
            await wait_until(lambda: submitted)
        await wait_until(lambda: not len(queue))
        assert task.cancel()

    bench.runner.run(drain_queue())
    assert submitted == [installed, *entries]


def test_copies_that_start_in_one_millisecond_do_not_equivocate(bench, monkeypatch):
    monkeypatch.setattr("secrets.randbelow", random.Random(1).randrange)
    chains = [ReadingChain(bench.credentials, bench.directory / name, bench) for name in "ab"]
    entries = [
        chain.sign_reading(bench.get_time_ms() - 1 + index, [0] * 4) for index, chain in enumerate(chains)
    ]
    assert set(bench.district.list_reasons(entries)) <= {Reason.REPLAY}


def test_queued_readings_that_precede_a_standbys_do_not_delay_a_valid_one(bench, monkeypatch):
    monkeypatch.setattr(reading_queue, "MAX_IN_FLIGHT_READING_COUNT", 2)
    service, standby = bench.create_service("meter"), bench.create_service("standby")
    for _ in range(20):
        bench.add_sample(service)
    bench.add_sample(standby)
    bench.drain(standby)
    bench.reasons.clear()
    bench.add_sample(service)
    assert bench.drain(service) == []
    assert bench.reasons[-1] is None and len(bench.reasons) <= 6


def test_copies_that_are_told_the_same_next_sequence_do_not_equivocate(bench):
    services = [bench.create_service(name) for name in ("first", "second", "third")]
    for service in services:
        bench.add_sample(service)
        bench.drain(service)
    next_sequence, entries = 2 * bench.get_time_ms(), []
    for name in ("first", "second"):
        chain = ReadingChain(bench.credentials, bench.directory / name / "meter", bench)
        chain.renumber_readings([], next_sequence)
        entries.append(chain.sign_reading(bench.get_time_ms() + len(entries), [0] * 4))
    assert set(bench.district.list_reasons(entries)) <= {Reason.REPLAY}


def test_reading_that_was_signed_a_day_ahead_is_sent_once(bench):
    bench.lead_ms = DAY_MS
    bench.add_sample(service := bench.create_service("meter"))
    bench.lead_ms = 0
    assert bench.drain(service) == ["readings_unsaved"]
    bench.add_sample(service)
    assert bench.drain(service) == []
    assert bench.reasons == [Reason.FUTURE_READING, None]


def test_meter_is_unhealthy_while_its_readings_are_rejected_wait_or_are_missing(bench, monkeypatch):
    service = bench.create_service("meter")
    for drawn_wh, expected in ((5, []), (0xFFFF_FFFF, ["readings_unsaved"]), (6, [])):
        bench.add_sample(service, drawn_wh)
        assert bench.drain(service) == expected
    monkeypatch.setattr(reading_queue, "MAX_RECEIPT_WAIT_S", -1)
    bench.add_sample(service, 7)
    assert [problem.code for problem in service.list_problems()] == ["readings_unsaved"]
    bench.district.time_ms += MAX_READING_SPACING_MS + 1
    assert bench.drain(service) == ["no_readings"]


@pytest.mark.parametrize(
    "content", [b"", b'{"format": "gridquorum meter chain", "version": 1, "content": 1}']
)
def test_damaged_chain_is_to_be_removed_and_not_restored(bench, content):
    ReadingChain(bench.credentials, bench.directory / "meter").sign_reading(1, [0] * 4)
    (path,) = bench.directory.glob("*.chain")
    path.write_bytes(content)
    with pytest.raises(InputError, match=r"is damaged .*; remove the file"):
        ReadingChain(bench.credentials, bench.directory / "meter")
