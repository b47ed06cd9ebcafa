"""An agent or a meter on a full disk keeps and delivers its queued readings."""

import asyncio
import errno
from contextlib import closing, suppress
from unittest import mock

import pytest

from gridquorum.client import DistrictMonitor, Verifier
from gridquorum.client.readings import SignedReading
from gridquorum.health.problems import ProblemCode
from gridquorum.local_io import full_disk, reading_queue
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.local_io.proof_store import SLOT_NAMES
from gridquorum.local_io.reading_queue import RESERVED_BLOCK_COUNT, ReadingQueue
from gridquorum.network import SystemClock
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.protocol.payloads import Reading
from gridquorum.site.live import service
from gridquorum.site.live.config import load_site_setup
from tests.client.fake_ledger import create_key
from tests.client.test_forks import GENESIS, create_proof
from tests.client.test_proof_store import open_store, save_proofs
from tests.deployment.founders import run_command
from tests.known_bugs import mark_known_bug
from tests.network.support import run_in_loop, wait_until

FULL_DISK = OSError(errno.ENOSPC, "No space left on device")


@pytest.mark.parametrize("resource", ["f_bavail", "f_favail"])
def test_queue_leaves_space_for_the_other_files_and_reports_that(tmp_path, resource):
    usage = mock.Mock(f_bavail=1000, f_favail=1000, f_files=2000)
    with closing(DiskThread()) as disk, mock.patch("os.statvfs", return_value=usage):
        queue = ReadingQueue(tmp_path, disk)
        setattr(usage, resource, RESERVED_BLOCK_COUNT + 1)
        queue.check_capacity("test", 1)
        assert not queue.list_problems()
        setattr(usage, resource, RESERVED_BLOCK_COUNT)
        with pytest.raises(InputError, match="is full"):
            queue.check_capacity("test", 1)
        assert [problem.code for problem in queue.list_problems()] == [ProblemCode.DISK_SPACE]


@mark_known_bug("journal/bugs/bug-full-queue-never-drains.md")
def test_queue_that_has_filled_its_disk_can_be_signed_again(tmp_path, monkeypatch):
    reading_count, replace_file = 2 * RESERVED_BLOCK_COUNT, reading_queue.replace_file

    def replace_within_capacity(path, *arguments):
        if len(list(path.parent.iterdir())) >= reading_count + RESERVED_BLOCK_COUNT:
            raise FULL_DISK
        replace_file(path, *arguments)

    def sign_readings(first_sequence):
        sequences = range(first_sequence, first_sequence + reading_count)
        readings = [Reading(sequence, sequence, (0, 0, 0, 0), ZERO_DIGEST) for sequence in sequences]
        key = create_key("meter")
        return [SignedReading(sign_entry(item, key, GENESIS.fingerprint), item) for item in readings]

    monkeypatch.setattr(reading_queue, "replace_file", replace_within_capacity)
    with closing(DiskThread()) as disk:
        (queue := ReadingQueue(tmp_path, disk)).add_readings(sign_readings(1)).result()
        with suppress(OSError):
            queue.replace_readings(lambda _: sign_readings(100))
        assert ReadingQueue(tmp_path, disk).list_sequences() == list(range(100, 100 + reading_count))


def test_saving_a_proof_needs_no_further_space(tmp_path):
    with open_store(tmp_path):
        sizes = [(tmp_path / name).stat().st_size for name in SLOT_NAMES]
    save_proofs(tmp_path, create_proof(10, 10), create_proof(20, 20))
    assert [(tmp_path / name).stat().st_size for name in SLOT_NAMES] == sizes


@run_in_loop
async def test_monitor_goes_on_without_its_clock_file(tmp_path):
    monitor = DistrictMonitor(Verifier(GENESIS), create_key("meter"), SystemClock(), tmp_path / "clock.json")
    monitor.poll_validators = polls = mock.AsyncMock()
    with mock.patch("gridquorum.health.clock.replace_file", side_effect=FULL_DISK) as replace_file:
        task = asyncio.create_task(monitor.run())
        await wait_until(lambda: task.done() or polls.await_count > 1)
    assert replace_file.called and not task.done()
    task.cancel()


def test_agent_that_cannot_save_its_state_delivers_its_queue_before_it_exits(root, monkeypatch):
    run_command("site", "init", root / "cold-store" / "site.toml")
    setup = load_site_setup(root / "cold-store" / "site.toml")
    readings = [Reading(sequence, sequence, (0, 0, 0, 0), ZERO_DIGEST) for sequence in (1, 2, 3)]
    entries = [sign_entry(reading, create_key("meter"), GENESIS.fingerprint) for reading in readings]
    with closing(DiskThread()) as disk:
        ReadingQueue(setup.state_directory, disk).add_readings(list(map(SignedReading, entries, readings)))
    submit = mock.AsyncMock(return_value=mock.Mock(min_time_ms=None, next_sequence=None, rejection=None))
    monkeypatch.setattr(full_disk, "Client", lambda *_: mock.Mock(submit=submit))
    monkeypatch.setattr(service, "load_kernels", mock.Mock(side_effect=FULL_DISK))
    with pytest.raises(ServiceError, match="No space left"):
        asyncio.run(service.run_site(setup, SystemClock()))
    assert [call.args[0].digest for call in submit.call_args_list] == [entry.digest for entry in entries]
    assert not list(setup.state_directory.glob("readings/*"))
