"""Damaged and missing files never yield wrong data, and lost votes never go unnoticed."""

from random import Random

import pytest

from gridquorum.storage.archive import list_archive_segments
from gridquorum.storage.frames import FRAME_OVERHEAD_BYTES, FrameKind, list_segments, scan_frames
from gridquorum.storage.inspection import LedgerReader, MissingBlock
from gridquorum.storage.snapshots import list_snapshot_heights
from gridquorum.storage.store import Store, StoreLimits
from tests.storage.builders import (
    DISTRICT,
    assert_complete,
    create_store,
    fill_gaps,
    make_finalized,
    make_state,
    open_store,
    read_all_blocks,
    run_maintenance,
    run_rounds,
)
from tests.storage.simulated_disk import SimulatedDisk

HEIGHT = 18


@pytest.fixture
def disk():
    disk, store = create_store()
    run_rounds(store, HEIGHT)
    store.sync()
    return disk


def list_missing_heights(store):
    missing_heights = []
    for height in range(1, HEIGHT + 1):
        finalized = store.read_block(height)
        assert finalized in (None, make_finalized(height))
        if finalized is None:
            missing_heights.append(height)
    return missing_heights


def assert_repairable(disk, store):
    list_missing_heights(store)
    store.set_voting_floor(77)
    fill_gaps(store)
    run_rounds(store, HEIGHT + 9)
    store.sync()
    disk.crash()
    store = open_store(disk)
    assert store.voting_floor == 77
    assert_complete(store, HEIGHT + 9)


def test_a_flipped_bit_in_any_synced_frame_resets_the_floor(disk):
    frames = [
        (segment, frame)
        for segment in list_segments(disk)
        for frame in scan_frames(segment, disk.read(segment.name, 0, 1 << 20))
        if frame.kind != FrameKind.CONTINUED
    ]
    # The last frame only marks the last sync.
    assert frames.pop()[1].kind == FrameKind.SYNCED
    for segment, frame in frames:
        for offset in (0, 8, 13, 16, FRAME_OVERHEAD_BYTES - 1, frame.location.size - 1):
            copy = disk.copy()
            copy.flip_bit(segment.name, frame.location.position - segment.start + offset)
            assert LedgerReader(copy, DISTRICT).damage
            store = open_store(copy)
            assert store.voting_floor is None
            assert len(list_missing_heights(store)) <= 1
        assert_repairable(copy, store)


def test_random_bit_flips_are_repaired(disk):
    for _ in range(200):
        copy = disk.copy()
        name = copy.flip_bit()
        store = open_store(copy)
        assert store.voting_floor == 0 or name.startswith("log-")
        assert store.read_snapshot() in ((18, make_state(18)), (15, make_state(15)))
        assert_repairable(copy, store)


def test_each_missing_file_is_noticed_and_repaired(disk):
    for name in disk.files:
        copy = disk.copy()
        copy.remove(name)
        store = open_store(copy)
        assert store.voting_floor == (None if name.startswith(("log-", "manifest")) else 0), name
        if name == "manifest":
            assert list_missing_heights(store) == []
        assert_repairable(copy, store)


def test_damage_in_the_archive_becomes_a_gap_when_read(disk):
    disk.flip_bit("archive/000000000005-000000000008.blocks", 10)
    items = read_all_blocks(LedgerReader(disk, DISTRICT))
    assert [item.height for item in items if isinstance(item, MissingBlock)] == [5, 6, 7, 8]
    store = open_store(disk)
    assert store.get_gap() is None
    assert list_missing_heights(store) == [5, 6, 7, 8]
    assert store.get_gap() == range(5, 9)


def test_damage_in_a_running_store_is_not_sealed():
    disk, store = create_store()
    for height in range(1, 5):
        store.commit(make_finalized(height))
    disk.flip_bit(list_segments(disk)[-1].name, 300)
    run_maintenance(store)
    assert store.get_gap() == range(1, 2)
    fill_gaps(store)
    assert_complete(store, 4)


def test_the_spare_snapshot_replaces_a_damaged_one(disk):
    disk.flip_bit("snapshot-000000000018")
    assert open_store(disk).read_snapshot() == (15, make_state(15))


def test_lost_archive_file_is_a_gap_before_any_read(disk):
    disk.remove("archive/000000000005-000000000008.blocks")
    assert open_store(disk).get_gap() == range(5, 9)


def test_gap_within_a_sealed_segment_outlasts_a_lost_manifest():
    disk, store = create_store()
    run_rounds(store, 2)
    store.install_snapshot([make_finalized(5)], make_state(5))
    run_rounds(store, 60)
    disk.remove("manifest")
    assert open_store(disk).get_gap() == range(3, 5)


def test_restart_without_the_log_has_a_recent_snapshot_at_any_height():
    limits = StoreLimits(log_segment_bytes=12_000, archive_block_count=16)
    disk = SimulatedDisk(Random(0))
    store = Store.create(disk, DISTRICT, limits)
    for height in range(20, 70):
        run_rounds(store, height)
        copy = disk.copy()
        for segment in list_segments(copy):
            copy.remove(segment.name)
        last_sealed_height = list_archive_segments(copy)[-1][-1]
        assert Store.open(copy, DISTRICT, limits).read_snapshot()[0] > last_sealed_height - 3
        assert len(list_snapshot_heights(disk)) <= 4


def test_previous_snapshot_is_used_if_the_block_of_the_latest_is_damaged():
    disk, store = create_store()
    run_rounds(store, 17)
    disk.flip_bit("archive/000000000013-000000000016.blocks", 10)
    assert open_store(disk).read_snapshot() == (12, make_state(12))


def test_read_that_a_live_validator_overtakes_is_not_damage(disk, monkeypatch):
    name, read = list_segments(disk)[-1].name, disk.read

    def read_torn(file_name, offset, size):
        """The start of the file is read before it is written, and the rest afterwards."""
        data = read(file_name, offset, size)
        if file_name != name:
            return data
        monkeypatch.undo()
        return bytes(100) + data[100:]

    monkeypatch.setattr(disk, "read", read_torn)
    assert LedgerReader(disk, DISTRICT).damage == []
