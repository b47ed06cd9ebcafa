"""Crashes and power losses lose nothing that was synced, and never cost the right to vote."""

import random
from itertools import count

import pytest

from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.storage.archive import get_segment_name
from gridquorum.storage.frames import SALT_SIZE, FrameKind, Segment, encode_frame, list_segments, scan_frames
from gridquorum.storage.store import MAX_PINNED_SEGMENT_COUNT, StorageError
from tests.storage.builders import (
    assert_complete,
    create_store,
    fill_gaps,
    make_certificate,
    make_finalized,
    make_state,
    make_vote,
    open_store,
    run_maintenance,
    run_rounds,
)
from tests.storage.simulated_disk import SimulatedCrash, SimulatedDisk


def crash_at_each_operation(disk, action):
    """Yield a copy of disk for each operation of action(copy), interrupted just before that operation."""
    for operation_count in count():
        copy = disk.copy()
        copy.schedule_crash(operation_count)
        try:
            action(copy)
        except SimulatedCrash:
            yield copy
        else:
            assert operation_count > 0
            return


def assert_votes_survived(store, synced_votes):
    assert store.voting_floor == 0
    recovered_votes = [record for record in store.recovered_records if isinstance(record, Vote)]
    for vote in synced_votes:
        view = vote.statement.view
        if vote.statement.kind == VoteKind.NULLIFY or view >= store.height:
            assert vote in recovered_votes
        if view > store.height:
            assert make_finalized(view).block in store.recovered_records


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_power_loss", [True, False])
def test_crash_between_every_pair_of_writes(seed, is_power_loss):
    initial_disk, store = create_store(seed)
    nullify = make_vote(VoteKind.NULLIFY, 0)
    store.append(nullify)
    store.sync()
    synced_votes = []

    def run(disk):
        synced_votes[:] = [nullify]
        run_rounds(open_store(disk), 17, synced_votes)

    for disk in crash_at_each_operation(initial_disk, run):
        if is_power_loss:
            disk.crash()
        store = open_store(disk)
        assert_votes_survived(store, synced_votes)
        assert store.height >= synced_votes[-1].statement.view - 2
        if snapshot := store.read_snapshot():
            assert snapshot[0] <= store.height and snapshot[1] == make_state(snapshot[0])
        # Whatever a boot has reported must survive a power loss.
        disk.crash()
        reopened = open_store(disk)
        assert (reopened.height, reopened.recovered_records) == (store.height, store.recovered_records)
        run_rounds(reopened, 18)
        assert_complete(reopened, 18)


@pytest.mark.parametrize("seed", range(20))
def test_repeated_crashes(seed):
    disk, _ = create_store(seed)
    synced_votes = []
    for _ in range(30):
        disk.schedule_crash(disk.rng.randrange(80))
        with pytest.raises(SimulatedCrash):
            store = open_store(disk)
            assert_votes_survived(store, synced_votes)
            run_rounds(store, 1000, synced_votes)
        if disk.rng.random() < 0.7:
            disk.crash()
    store = open_store(disk)
    assert store.height > 10
    assert_complete(store, store.height)


@pytest.mark.parametrize("kind", FrameKind)
def test_write_torn_after_its_salt_revives_no_frame_of_a_recycled_segment(kind):
    dropped, recycled = Segment(100, b"a" * SALT_SIZE), Segment(900, b"b" * SALT_SIZE)
    stale_frame = encode_frame(dropped, kind, 200, b"payload")
    assert len(list(scan_frames(dropped, stale_frame))) == 1
    assert not list(scan_frames(recycled, recycled.salt + stale_frame[SALT_SIZE:]))


def test_unsynced_tail_truncated_at_every_byte():
    disk, store = create_store()
    run_rounds(store, 2)
    store.sync()
    synced_records = [make_vote(VoteKind.NOTARIZE, 2), make_vote(VoteKind.FINALIZE, 2)]
    tail = [make_finalized(3).block, make_vote(VoteKind.NOTARIZE, 3), make_certificate(VoteKind.NOTARIZE, 3)]
    for record in tail:
        store.append(record)
    record_counts = []
    for size in range(disk.count_unsynced_bytes() + 1):
        copy = disk.copy()
        copy.crash(surviving_bytes=size)
        store = open_store(copy)
        record_counts.append(len(store.recovered_records) - len(synced_records))
        assert store.recovered_records == synced_records + tail[: record_counts[-1]]
        assert (store.voting_floor, store.height) == (0, 2)
    assert record_counts == sorted(record_counts) and set(record_counts) == {0, 1, 2, 3}


@pytest.mark.parametrize(
    "record",
    [
        *(make_vote(kind, 1) for kind in VoteKind),
        *(make_certificate(kind, 1) for kind in VoteKind),
        make_finalized(1).block,
        make_finalized(3).block,
    ],
)
def test_restart_after_each_kind_of_record(record):
    disk, store = create_store()
    store.append(record)
    store.sync()
    disk.crash()
    assert open_store(disk).recovered_records == [record]


def test_crash_while_installing_a_snapshot_and_backfilling():
    initial_disk, store = create_store()
    run_rounds(store, 3)

    def catch_up(disk):
        store = open_store(disk)
        if store.height < 15:
            store.install_snapshot([make_finalized(15), make_finalized(16)], make_state(15))
        fill_gaps(store)
        return store

    for disk in crash_at_each_operation(initial_disk, catch_up):
        disk.crash()
        store = open_store(disk)
        checkpoint = 15 if store.height >= 15 else 3
        assert (store.read_snapshot(), store.voting_floor) == ((checkpoint, make_state(checkpoint)), 0)
        store = catch_up(disk)
        run_rounds(store, 17)
        assert_complete(store, 17)


def start_long_backfill():
    """The tip's range, 201 to 204, is unfinished and pins the log."""
    disk, store = create_store()
    store.install_snapshot([make_finalized(201), make_finalized(202)], make_state(201))
    return disk, store


def test_a_long_backfill_does_not_grow_the_log():
    disk, store = start_long_backfill()
    while gap := store.get_gap():
        store.fill_gap([make_finalized(gap[-1])])
        run_maintenance(store)
        assert len(list_segments(disk)) <= 3 * MAX_PINNED_SEGMENT_COUNT
    # Without the manifest, the height comes from the segment that was sealed unfinished.
    disk.remove("manifest")
    store = open_store(disk)
    assert store.height == 202
    fill_gaps(store)
    run_rounds(store, 210)
    assert_complete(store, 210)


def test_crash_while_sealing_an_unfinished_range():
    disk, store = start_long_backfill()
    while not disk.get_size(get_segment_name(range(201, 205))):
        store.sync()
        initial_disk, height = disk.copy(), store.get_gap()[-1]
        store.fill_gap([make_finalized(height)])
        run_maintenance(store)

    def seal_tip(disk):
        store = open_store(disk)
        store.fill_gap([make_finalized(height - 1), make_finalized(height)])
        run_maintenance(store)
        assert disk.get_size(get_segment_name(range(201, 205)))

    for disk in crash_at_each_operation(initial_disk, seal_tip):
        disk.crash()
        store = open_store(disk)
        assert (store.height, store.voting_floor, store.read_snapshot()[0]) == (202, 0, 201)
        run_rounds(store, 206)
        heights = range(height + 1, 207)
        assert [store.read_block(item) for item in heights] == [make_finalized(item) for item in heights]


@pytest.mark.parametrize("is_wiped", [True, False])
def test_lost_votes_are_remembered_across_a_crash_during_open(is_wiped):
    initial_disk, store = create_store()
    run_rounds(store, 1)
    initial_disk.flip_bit(initial_disk.list_files()[1], 300)
    if is_wiped:
        initial_disk = SimulatedDisk(random.Random(0))
    for disk in crash_at_each_operation(initial_disk, open_store):
        disk.crash()
        assert open_store(disk).voting_floor is None
        assert open_store(disk).voting_floor is None


@pytest.mark.parametrize(
    ("fault", "cause"), [("is_full", "the disk is full"), ("is_sync_failing", "Input/output error")]
)
def test_a_disk_error_stops_the_store(fault, cause):
    disk, store = create_store()
    run_rounds(store, 6)
    setattr(disk, fault, True)
    with pytest.raises(StorageError, match=cause):
        run_rounds(store, 7)
    setattr(disk, fault, False)
    for operation in (store.sync, lambda: store.set_voting_floor(1), lambda: store.read_block(1)):
        with pytest.raises(StorageError, match=cause):
            operation()
    store = open_store(disk)
    run_rounds(store, 9)
    run_maintenance(store)
    assert_complete(store, 9)
