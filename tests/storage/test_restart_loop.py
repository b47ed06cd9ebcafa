"""A validator that is restarted again and again."""

from contextlib import suppress

import pytest

from gridquorum.protocol.votes import VoteKind
from gridquorum.storage.frames import list_segments
from tests.storage.builders import (
    assert_complete,
    create_store,
    make_vote,
    open_store,
    run_maintenance,
    run_rounds,
)
from tests.storage.simulated_disk import SimulatedCrash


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


def test_empty_file_that_a_restore_brings_back_hides_no_vote():
    disk, _ = create_store()
    name = list_segments(disk)[-1].name
    data = disk.read(name, 0, disk.get_size(name))
    store = open_store(disk)
    store.append(vote := make_vote(VoteKind.NULLIFY, 1))
    store.sync()
    assert not disk.has_file(name)
    disk.write(name, 0, data)
    for _ in range(3):
        assert open_store(disk).recovered_records == [vote]


def test_loss_of_the_replacing_file_is_noticed():
    disk, store = create_store()
    run_rounds(store, 2)
    open_store(disk)
    disk.crash(surviving_bytes=0)
    open_store(disk)
    disk.remove(list_segments(disk)[-1].name)
    assert open_store(disk).voting_floor is None
