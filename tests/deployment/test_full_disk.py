"""An agent or a meter on a full disk keeps and delivers its queued readings."""

import asyncio
import errno
import operator
import os
from contextlib import closing
from unittest import mock

import numpy as np
import pytest

from gridquorum.client import DistrictMonitor, Verifier
from gridquorum.client.readings import SignedReading
from gridquorum.config.disk_reserve import (
    RESERVE_FILE_SIZE,
    RESERVE_NAMES,
    allocate_reserve,
    replace_with_reserve,
)
from gridquorum.config.durable_files import ignore_full_disk
from gridquorum.health.problems import ProblemCode
from gridquorum.local_io import full_disk
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.local_io.proof_store import HANDOVERS_NAME, SLOT_NAMES
from gridquorum.local_io.reading_queue import RESERVED_BLOCK_COUNT, ReadingQueue
from gridquorum.network import SystemClock
from gridquorum.protocol.encoding import ZERO_DIGEST, decode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.epochs import Handovers
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.protocol.payloads import Reading
from gridquorum.site.live import service
from gridquorum.site.live.config import load_site_setup
from tests.client.fake_ledger import create_key
from tests.client.test_forks import GENESIS, create_proof
from tests.client.test_proof_store import open_store, save_proofs
from tests.deployment.founders import run_command
from tests.meter.test_first_queue import END_MINUTE, Gateway
from tests.meter.test_service import bench as bench
from tests.network.support import run_in_loop, wait_until

FULL_DISK = OSError(errno.ENOSPC, "No space left on device")
# More than the reserve has blocks.
QUEUED_COUNT = 50


@pytest.mark.parametrize("resource", ["f_bavail", "f_favail"])
def test_queue_leaves_space_for_the_other_files_and_reports_that(tmp_path, resource):
    usage = mock.Mock(f_bavail=1000, f_favail=1000, f_files=2000, f_frsize=4096)
    with closing(DiskThread()) as disk, mock.patch("os.statvfs", return_value=usage):
        queue = ReadingQueue(tmp_path, disk)
        setattr(usage, resource, RESERVED_BLOCK_COUNT + 1)
        queue.check_capacity("test", 1)
        assert not queue.list_problems()
        setattr(usage, resource, RESERVED_BLOCK_COUNT)
        with pytest.raises(InputError, match="is full"):
            queue.check_capacity("test", 1)
        assert [problem.code for problem in queue.list_problems()] == [ProblemCode.DISK_SPACE]


def fill_disk(monkeypatch, directory, has_other_writer=False):
    """From now on, a file can be replaced only within the blocks and inodes that `directory` now uses.

    With `has_other_writer`, whatever is freed reduces that capacity, and no space is reported as free.
    """

    def measure_usage():
        sizes = {path.stat().st_ino: path.stat().st_size for path in directory.rglob("*") if path.is_file()}
        return len(sizes), sum(-(-size // 4096) for size in sizes.values())

    capacities, replace_path, unlink_path = list(measure_usage()), os.replace, os.unlink

    def unlink_and_reduce_capacity(path):
        unlink_path(path)
        capacities[:] = map(min, capacities, measure_usage())

    def replace_within_capacity(source, destination):
        if any(map(operator.gt, measure_usage(), capacities)):
            raise FULL_DISK
        replace_path(source, destination)
        if has_other_writer:
            capacities[:] = measure_usage()

    monkeypatch.setattr(os, "replace", replace_within_capacity)
    if has_other_writer:
        monkeypatch.setattr(os, "unlink", unlink_and_reduce_capacity)
        monkeypatch.setattr(os, "statvfs", lambda _: mock.Mock(f_bavail=0, f_files=0, f_frsize=4096))


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_queue_on_a_full_disk_is_renumbered_and_delivered(has_other_writer, bench, monkeypatch):
    for name in ("first", "second"):
        bench.add_sample(service := bench.create_service(name))
        bench.drain(service)
    first = bench.create_service("first")
    for _ in range(QUEUED_COUNT):
        bench.add_sample(first)
    queued_count = first.get_status().queued_reading_count
    fill_disk(monkeypatch, bench.directory / "first", has_other_writer)
    assert bench.drain(first) == [ProblemCode.DISK_SPACE] * has_other_writer
    assert bench.reasons.count(None) == 2 + queued_count


def test_queue_on_a_full_disk_gets_its_true_times(tmp_path, monkeypatch):
    gateway = Gateway(tmp_path, np.full(END_MINUTE, 6_000))
    service = gateway.start_service()
    gateway.send_samples(service, 30, 30 + QUEUED_COUNT, 30)
    gateway.lag_minutes = 0
    with monkeypatch.context() as patch:
        fill_disk(patch, tmp_path)
        service.confirm_clock()
    gateway.send_samples(service, 30 + QUEUED_COUNT, END_MINUTE + 0.25, 0)
    gateway.check_true_times(30)


def test_queue_gets_its_true_times_while_another_program_takes_all_freed_space(tmp_path, monkeypatch):
    gateway = Gateway(tmp_path, np.full(END_MINUTE, 6_000))
    service = gateway.start_service()
    gateway.send_samples(service, 30, 30 + QUEUED_COUNT, 30)
    gateway.lag_minutes, has_finished = 0, False
    with monkeypatch.context() as patch, ignore_full_disk():
        fill_disk(patch, tmp_path, has_other_writer=True)
        service.confirm_clock()
        has_finished = True
    assert has_finished
    gateway.send_samples(service, 30 + QUEUED_COUNT, END_MINUTE + 0.25, 0)
    gateway.check_true_times(30)


def test_handover_is_saved_on_a_full_disk_and_the_reserve_is_allocated_again(tmp_path, monkeypatch):
    with closing(DiskThread()) as disk:
        ReadingQueue(tmp_path, disk)
    save_proofs(tmp_path)
    fill_disk(monkeypatch, tmp_path)
    save_proofs(tmp_path, handover := create_proof(5, 50, replaced_seat=0))
    assert decode((tmp_path / HANDOVERS_NAME).read_bytes(), Handovers) == (handover,)
    assert {(tmp_path / name).stat().st_size for name in RESERVE_NAMES} == {RESERVE_FILE_SIZE}


@pytest.mark.parametrize("failing_call_index", range(3))
def test_file_is_whole_after_a_crash_and_any_number_of_writes_on_a_full_disk(
    failing_call_index, tmp_path, monkeypatch
):
    """The first call of `os.replace` finds the disk full. The two after it rename reserve files."""
    allocate_reserve(tmp_path)
    (path := tmp_path / "file").write_bytes(b"old")
    fill_disk(monkeypatch, tmp_path, has_other_writer=True)
    calls = [os.replace] * failing_call_index + [mock.Mock(side_effect=SystemExit)]
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(os, "replace", lambda *paths: calls.pop(0)(*paths))
        replace_with_reserve(tmp_path, path, b"new")
    assert path.read_bytes() == (b"new" if failing_call_index == 2 else b"old")
    for size in range(3 * len(RESERVE_NAMES), 0, -1):
        replace_with_reserve(tmp_path, path, bytes(size))
        assert path.read_bytes() == bytes(size)
        assert path.stat().st_nlink == 1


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


@pytest.mark.parametrize(("block_count", "expected"), [(0, b"new"), (1, b"new"), (12, b"new"), (22, None)])
def test_reserve_releases_only_the_blocks_that_a_growing_directory_needs(
    tmp_path, monkeypatch, block_count, expected
):
    """The three other files keep one block each, so they can release 21."""
    allocate_reserve(tmp_path)
    path, replace_path = tmp_path / "reading", os.replace

    def count_released_blocks():
        sizes = [(tmp_path / name).stat().st_size for name in RESERVE_NAMES[1:]]
        return (len(sizes) * RESERVE_FILE_SIZE - sum(sizes)) // 4096

    def replace_if_directory_can_grow(source, destination):
        if os.path.basename(source) not in RESERVE_NAMES or count_released_blocks() < block_count:
            raise FULL_DISK
        replace_path(source, destination)

    monkeypatch.setattr(os, "replace", replace_if_directory_can_grow)
    with ignore_full_disk():
        replace_with_reserve(tmp_path, path, b"new")
    assert (path.read_bytes() if path.exists() else None) == expected
    assert count_released_blocks() == min(block_count, 21)
