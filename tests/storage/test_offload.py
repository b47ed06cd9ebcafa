"""Moving and restoring segments never removes or overwrites the only copy of a block."""

import itertools
import random
from contextlib import closing
from dataclasses import replace

import pytest
from msgspec import structs

from gridquorum.storage.archive import get_segment_name
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.envelope import read_file
from gridquorum.storage.inspection import LedgerReader, estimate_history_bytes
from gridquorum.storage.offload import move_segments, restore_segments
from gridquorum.storage.store import StorageError, Store
from tests.storage import builders
from tests.storage.builders import (
    DISTRICT,
    SMALL_LIMITS,
    assert_complete,
    create_store,
    make_finalized,
    make_state,
    open_store,
    run_maintenance,
    run_rounds,
)
from tests.storage.simulated_disk import SimulatedCrash, SimulatedDisk

HEIGHT = 18
MOVABLE = [range(1, 5), range(5, 9), range(9, 13)]


def create_disk():
    return SimulatedDisk(random.Random(0))


def create_ledger(district=DISTRICT):
    disk = create_disk()
    run_rounds(store := Store.create(disk, district, SMALL_LIMITS), HEIGHT)
    store.sync()
    return disk, store


def create_recovered_ledger():
    """It has the heights from 13 on, as after a lost disk."""
    disk, store = create_store()
    store.install_snapshot([make_finalized(13)], make_state(13))
    run_rounds(store, HEIGHT)
    return disk, store


def create_fork(monkeypatch):
    blocks, parent_digest = {}, b"x" * 32
    for height in range(1, HEIGHT + 1):
        block = (finalized := make_finalized(height)).block
        context = structs.replace(block.header.context, parent_digest=parent_digest)
        header = structs.replace(block.header, context=context)
        blocks[height] = structs.replace(finalized, block=structs.replace(block, header=header))
        parent_digest = header.digest

    with monkeypatch.context() as patch:
        patch.setattr(builders, "make_finalized", blocks.get)
        return create_ledger()[0]


def read_files(disk):
    return {name: read_file(disk, name) for name in disk.files}


@pytest.fixture
def cold():
    move_segments(create_ledger()[0], cold := create_disk(), DISTRICT, 100)
    return cold


def test_destination_that_holds_the_linked_archive_is_refused(tmp_path):
    (tmp_path / "large/archive").mkdir(parents=True)
    (tmp_path / "data").mkdir()
    (tmp_path / "data/archive").symlink_to(tmp_path / "large/archive")
    with closing(FileDisk(tmp_path / "data")) as disk, closing(FileDisk(tmp_path / "large")) as destination:
        run_rounds(store := Store.create(disk, DISTRICT, SMALL_LIMITS), HEIGHT)
        with pytest.raises(StorageError, match="own archive"):
            move_segments(disk, destination, DISTRICT, 100)
        assert_complete(store, HEIGHT)


@pytest.mark.parametrize("is_fork", [False, True], ids=["district", "fork"])
def test_segments_of_another_ledger_are_not_overwritten(cold, monkeypatch, is_fork):
    district = DISTRICT if is_fork else b"x" * 32
    disk = create_fork(monkeypatch) if is_fork else create_ledger(district)[0]
    before = read_files(disk), read_files(cold)
    with pytest.raises(StorageError, match="already has another file"):
        move_segments(disk, cold, district, 100)
    assert (read_files(disk), read_files(cold)) == before


def test_two_validators_of_one_ledger_can_share_a_destination(cold):
    assert move_segments(create_ledger()[0], cold, DISTRICT, 100) == MOVABLE


def test_full_disk_can_be_relieved():
    disk, _ = create_ledger()
    disk.is_full = True
    assert move_segments(disk, create_disk(), DISTRICT, 100) == MOVABLE
    disk.is_full = False
    assert open_store(disk).get_gap() is None


def test_incomplete_segment_stays_and_the_others_are_moved():
    disk, store = create_store()
    run_rounds(store, 2)
    store.install_snapshot([make_finalized(5)], make_state(5))
    run_rounds(store, HEIGHT)
    incomplete = []
    assert move_segments(disk, create_disk(), DISTRICT, 100, incomplete.append) == MOVABLE[1:]
    assert (incomplete, store.read_block(2)) == (MOVABLE[:1], make_finalized(2))


def test_restore_fills_the_gap_of_a_running_validator_after_a_lost_disk(cold):
    disk, store = create_recovered_ledger()
    assert restore_segments(disk, cold, DISTRICT) == MOVABLE
    run_maintenance(store)
    assert_complete(store, HEIGHT)
    disk.crash()
    assert_complete(open_store(disk), HEIGHT)
    assert restore_segments(disk, cold, DISTRICT) == []


@pytest.mark.parametrize("operation_count", range(12))
def test_sealing_that_ends_during_a_restore_replaces_no_restored_segment(cold, operation_count, monkeypatch):
    """The job has read only heights 11 and 12, and ends before that many of the restore's syncs."""
    disk, store = create_store()
    store.install_snapshot([make_finalized(11)], make_state(11))
    with monkeypatch.context() as patch:
        patch.setattr(builders, "run_maintenance", lambda _: None)
        run_rounds(store, HEIGHT)
    monkeypatch.setattr("gridquorum.storage.store.MAX_PINNED_SEGMENT_COUNT", 0)
    (job := store.take_maintenance_job()).run()
    jobs, counter, sync_directory = [job], itertools.count(), disk.sync_directory

    def finish_job_and_sync(*arguments):
        if next(counter) == operation_count:
            store.finish_maintenance_job(jobs.pop())
        sync_directory(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(disk, "sync_directory", finish_job_and_sync)
        assert restore_segments(disk, cold, DISTRICT) == MOVABLE
    if jobs:
        store.finish_maintenance_job(job)
    run_maintenance(store)
    assert_complete(store, HEIGHT)


def test_restore_can_be_repeated_after_a_power_loss_at_any_point(cold):
    initial_disk, _ = create_recovered_ledger()
    for operation_count in range(30):
        disk = initial_disk.copy()
        disk.schedule_crash(operation_count)
        try:
            restore_segments(disk, cold, DISTRICT)
        except SimulatedCrash:
            disk.crash()
        disk.schedule_crash(None)
        restore_segments(disk, cold, DISTRICT)
        run_maintenance(store := open_store(disk))
        assert_complete(store, store.height)


def test_restore_refuses_the_other_side_of_a_fork(monkeypatch):
    move_segments(create_fork(monkeypatch), cold := create_disk(), DISTRICT, 100)
    disk, store = create_recovered_ledger()
    with pytest.raises(StorageError, match="conflict with this validator's block at height 13"):
        restore_segments(disk, cold, DISTRICT)
    assert [store.read_block(height) for height in range(1, 13)] == [None] * 12


def test_damaged_cold_segment_does_not_end_the_restore(cold):
    disk, store = create_recovered_ledger()
    cold.flip_bit(get_segment_name(MOVABLE[1]), 10)
    with pytest.raises(StorageError, match="cannot copy heights 5 to 8"):
        restore_segments(disk, cold, DISTRICT)
    run_maintenance(store)
    assert store.gaps.list_runs() == [MOVABLE[1]]


def test_restore_leaves_the_validator_its_free_space(cold):
    disk, _ = create_recovered_ledger()
    before = read_files(disk)
    with pytest.raises(StorageError, match="too little free space"):
        restore_segments(disk, cold, DISTRICT, lambda: 100)
    disk.is_sync_failing = True
    with pytest.raises(StorageError, match="cannot sync"):
        restore_segments(disk, cold, DISTRICT)
    assert read_files(disk) == before


def test_moved_segment_is_not_sealed_again_after_a_lost_manifest():
    # The one log segment still holds the sealed blocks.
    disk = create_disk()
    run_rounds(
        store := Store.create(disk, DISTRICT, replace(SMALL_LIMITS, log_segment_bytes=1 << 20)), HEIGHT
    )
    store.sync()
    move_segments(disk, create_disk(), DISTRICT, 100)
    disk.remove("manifest")
    run_maintenance(store := open_store(disk))
    assert not any(disk.has_file(get_segment_name(heights)) for heights in MOVABLE)
    assert (store.height, store.get_gap(), LedgerReader(disk, DISTRICT).damage) == (HEIGHT, None, [])


def test_size_of_the_history_includes_the_heights_that_are_missing():
    expected_bytes = estimate_history_bytes(create_ledger()[0], DISTRICT)
    assert estimate_history_bytes(create_recovered_ledger()[0], DISTRICT) == pytest.approx(
        expected_bytes, 0.3
    )


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("height", [0, 2, 4, 9])
def test_restored_blocks_above_the_tip_are_held(cold, height, is_running):
    disk, store = create_store()
    run_rounds(store, height)
    store.sync()
    assert restore_segments(disk, cold, DISTRICT)[-1] == MOVABLE[-1]
    run_maintenance(store) if is_running else (store := open_store(disk))
    assert_complete(store, 12)
    run_rounds(store, HEIGHT)
    store.sync()
    assert_complete(open_store(disk), HEIGHT)


def test_restored_blocks_end_at_the_last_certificate():
    disk, store = create_store()
    run_rounds(store, 30)
    move_segments(disk, cold := create_disk(), DISTRICT, 21)
    disk, store = create_store()
    restore_segments(disk, cold, DISTRICT)
    assert_complete(open_store(disk), 19)


def test_restore_refuses_segments_above_the_tip_that_nothing_links_to_it(cold):
    disk, _ = create_store()
    cold.remove(get_segment_name(MOVABLE[1]))
    with pytest.raises(StorageError, match=r"heights 9 to 12: .* lacks height 5"):
        restore_segments(disk, cold, DISTRICT)
    assert_complete(open_store(disk), 4)


def test_discarded_branch_above_the_tip_is_neither_restored_nor_adopted(monkeypatch):
    move_segments(create_fork(monkeypatch), cold := create_disk(), DISTRICT, 100)
    disk, store = create_store()
    run_rounds(store, 4)
    store.sync()
    before = read_files(disk)
    with pytest.raises(StorageError, match="conflict"):
        restore_segments(disk, cold, DISTRICT)
    assert read_files(disk) == before
    disk.write(name := get_segment_name(MOVABLE[1]), 0, read_file(cold, name))
    assert_complete(open_store(disk), 4)


def test_restore_refuses_a_segment_of_an_epoch_that_has_ended_below_it(cold):
    disk, store = create_store()
    block = (finalized := make_finalized(2)).block
    header = structs.replace(block.header, context=structs.replace(block.header.context, epoch=1))
    store.install_snapshot([make_finalized(17)], make_state(17))
    store.fill_gap([structs.replace(finalized, block=structs.replace(block, header=header))])
    store.sync()
    with pytest.raises(StorageError, match="conflict with this validator's block at height 2"):
        restore_segments(disk, cold, DISTRICT)
    assert not any(disk.has_file(get_segment_name(heights)) for heights in MOVABLE)
