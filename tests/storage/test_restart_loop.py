"""A validator that is restarted again and again."""

import random
from contextlib import suppress

import pytest

from gridquorum.protocol.votes import VoteKind
from gridquorum.storage.frames import list_segments
from tests.known_bugs import mark_known_bug
from tests.storage.builders import (
    assert_complete,
    create_store,
    make_vote,
    open_store,
    run_maintenance,
    run_rounds,
)
from tests.storage.simulated_disk import SimulatedCrash, SimulatedDisk


@mark_known_bug("every start begins a log file, and only a sealing drops those")
def test_restarts_without_blocks_leave_a_bounded_number_of_log_files():
    disk, _ = create_store()
    for _ in range(50):
        run_maintenance(open_store(disk))
    assert len(list_segments(disk)) < 10


@pytest.mark.parametrize("seed", range(30))
def test_crashes_during_restarts_lose_nothing(seed):
    disk, store = create_store(seed)
    for height in (2, 7, 9):
        run_rounds(store, height)
        store.sync()
        for operation_count in range(24):
            disk.schedule_crash((seed + operation_count) % 12)
            with suppress(SimulatedCrash):
                open_store(disk)
            disk.crash()
        store = open_store(disk)
        assert store.voting_floor == 0
        assert make_vote(VoteKind.FINALIZE, height) in store.recovered_records
        assert_complete(store, height)


@pytest.mark.parametrize("seed", range(20))
def test_backup_that_is_copied_over_a_started_directory_keeps_its_votes(seed):
    backup, store = create_store(seed)
    store.append(vote := make_vote(VoteKind.NULLIFY, 1))
    store.sync()
    open_store(disk := SimulatedDisk(random.Random(seed)))
    for name in backup.list_files():
        if disk.has_file(name):
            disk.remove(name)
        disk.write(name, 0, backup.read(name, 0, backup.get_size(name)))
    assert vote in open_store(disk).recovered_records
