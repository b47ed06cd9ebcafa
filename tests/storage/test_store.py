"""The store's interface, on a simulated and on a real disk."""

import random
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from gridquorum.protocol.encoding import encode
from gridquorum.protocol.errors import SafetyError
from gridquorum.protocol.final_bills import FinalDayReference
from gridquorum.protocol.outcome import ScheduleReference
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import VoteKind
from gridquorum.storage import chunks, envelope
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.height_set import HeightSet
from gridquorum.storage.inspection import LedgerReader, MissingBlock, measure_disk_usage
from gridquorum.storage.log import SPARE_NAMES
from gridquorum.storage.offload import move_segments, restore_segments
from gridquorum.storage.store import StorageError, Store
from tests.storage.builders import (
    DISTRICT,
    SMALL_LIMITS,
    assert_complete,
    create_store,
    make_certificate,
    make_finalized,
    make_state,
    make_vote,
    open_store,
    read_all_blocks,
    run_maintenance,
    run_rounds,
)
from tests.storage.simulated_disk import SimulatedDisk


def test_a_foreign_or_used_directory_is_refused_unchanged(monkeypatch):
    disk, _ = create_store()
    sizes = {name: disk.get_size(name) for name in disk.files}
    with pytest.raises(StorageError, match="already holds a ledger"):
        Store.create(disk, DISTRICT)
    with pytest.raises(StorageError, match="belongs to district 6464"):
        Store.open(disk, b"x" * 32)
    monkeypatch.setattr(envelope, "FORMAT_VERSION", 0)
    with pytest.raises(StorageError, match="has format version 1"):
        open_store(disk)
    assert {name: disk.get_size(name) for name in disk.files} == sizes


def test_a_directory_has_one_owner(tmp_path):
    disk = FileDisk(tmp_path / "new" / "data")
    with pytest.raises(StorageError, match="another process uses it"):
        FileDisk(tmp_path / "new" / "data")
    disk.close()
    FileDisk(tmp_path / "new" / "data").close()


@pytest.mark.skipif(sys.platform != "linux", reason="needs Linux's devices")
@pytest.mark.parametrize(
    ("device", "message"), [("/dev/full", "cannot write .*: the disk is full"), ("/dev/null", "cannot sync")]
)
def test_a_kernel_error_stops_the_store_and_loses_nothing(tmp_path, device, message):
    disk, synced_votes = FileDisk(tmp_path), []
    store = Store.create(disk, DISTRICT, SMALL_LIMITS)
    # The next log segment starts in this file. /dev/null accepts writes, and fails fdatasync.
    (tmp_path / SPARE_NAMES[0]).symlink_to(device)
    with pytest.raises(StorageError, match=message):
        run_rounds(store, 20, synced_votes)
    (tmp_path / SPARE_NAMES[0]).unlink()
    with pytest.raises(StorageError, match=message):
        store.sync()
    disk.close()

    disk = FileDisk(tmp_path)
    store = open_store(disk)
    assert store.voting_floor == 0
    assert synced_votes[-1] in store.recovered_records
    run_rounds(store, 20)
    assert_complete(store, 20)
    disk.close()


def test_the_voting_floor_is_durable_on_return():
    disk, store = create_store()
    for floor in (None, 4096):
        store.set_voting_floor(floor)
        disk.crash()
        store = open_store(disk)
        assert store.voting_floor == floor


def test_compaction_preserves_exactly_the_voting_records():
    disk, store = create_store()
    nullify = make_vote(VoteKind.NULLIFY, 2)
    store.append(make_vote(VoteKind.NULLIFY, 1))
    store.append(nullify)
    run_rounds(store, 20)
    above_tip = [make_finalized(40).block, make_certificate(VoteKind.NULLIFY, 41)]
    for record in above_tip:
        store.append(record)
    run_rounds(store, 39)
    store.sync()
    votes = [make_vote(VoteKind.NOTARIZE, 39), make_vote(VoteKind.FINALIZE, 39)]
    assert open_store(disk).recovered_records == [nullify, *above_tip, *votes]


def test_a_body_is_written_once():
    disk, store = create_store()
    run_rounds(store, 1)
    entry = make_finalized(1).block.batches[0].entry_bytes[0]
    assert sum(file.content.count(entry) for file in disk.files.values()) == 1


def test_the_working_files_do_not_grow_with_the_history():
    disk, store = create_store()
    run_rounds(store, 400)
    usage = measure_disk_usage(disk)
    assert usage.working_bytes < 8 * SMALL_LIMITS.log_segment_bytes
    assert usage.archive_segment_count == 100
    assert_complete(open_store(disk), 400)


@pytest.mark.parametrize("height", [4, 5, 20, 25])
def test_reads_from_the_archive_and_the_log(height):
    _, store = create_store()
    run_rounds(store, 26)
    linked = [make_finalized(index) for index in range(height, height + 1 + (height % 5 == 0))]
    assert store.read_header(height) == linked[0].block.header
    assert store.read_documents(height) == linked[0].documents
    assert store.read_proof(height) == Proof(
        tuple(item.block.header for item in linked), linked[-1].certificate
    )
    assert (store.read_block(0), store.read_block(27), store.get_gap()) == (None, None, None)


def test_heights_out_of_order_are_refused():
    _, store = create_store()
    with pytest.raises(SafetyError, match="height 2; expected 1"):
        store.commit(make_finalized(2))
    store.install_snapshot([make_finalized(9)], make_state(9))
    assert store.get_gap() == range(1, 9)
    with pytest.raises(SafetyError, match="height 7; expected 6"):
        store.fill_gap([make_finalized(5), make_finalized(7)])
    with pytest.raises(SafetyError, match="from height 8 do not fit"):
        store.fill_gap([make_finalized(8), make_finalized(9)])
    with pytest.raises(SafetyError, match="ahead of the log"):
        store.save_snapshot(10, b"")


def test_maintenance_and_a_reader_run_beside_a_real_store(tmp_path):
    disk = FileDisk(tmp_path)
    store = Store.create(disk, DISTRICT, SMALL_LIMITS)
    run_rounds(store, 3)
    reader = LedgerReader(FileDisk(tmp_path, is_owner=False), DISTRICT)
    with ThreadPoolExecutor(1) as executor:
        while store.height < 40:
            job = store.take_maintenance_job()
            future = executor.submit(job.run) if job else None
            for height in range(store.height + 1, store.height + 4):
                store.commit(make_finalized(height))
                assert store.read_block(height - 3) == make_finalized(height - 3)
            if future:
                future.result()
                store.finish_maintenance_job(job)
    assert (read_all_blocks(reader), reader.damage) == ([make_finalized(h) for h in (1, 2, 3)], [])
    disk.close()
    disk = FileDisk(tmp_path)
    assert_complete(open_store(disk), 42)
    disk.close()


def test_moved_segments_are_absent_but_not_a_gap():
    disk, store = create_store()
    destination = SimulatedDisk(random.Random(0))
    run_rounds(store, 18)
    with pytest.raises(StorageError, match="destination is a validator's data directory"):
        move_segments(disk, disk, DISTRICT, 100)
    # The spare snapshot, of height 15, needs the fourth segment.
    moved = move_segments(disk, destination, DISTRICT, 100)
    assert moved == [range(1, 5), range(5, 9), range(9, 13)]
    disk.crash()
    destination.crash()
    store = open_store(disk)
    run_maintenance(store)
    assert (store.read_block(12), store.read_proof(1), store.get_gap()) == (None, None, None)
    assert measure_disk_usage(disk).moved_segment_count == 3
    missing = MissingBlock(1, "its archive segment was moved to other storage")
    assert LedgerReader(disk, DISTRICT).read_block(1) == missing
    assert restore_segments(disk, destination, DISTRICT) == moved
    assert_complete(store, 18)


@pytest.mark.parametrize(
    ("final_day", "expected_moved"),
    [
        (None, [range(5, 9), range(13, 17)]),
        (FinalDayReference(96, 13, b"d" * 32, 13), [range(5, 9)]),
        (FinalDayReference(96, 9, b"d" * 32, 8), [range(13, 17)]),
    ],
)
def test_segments_with_a_handover_or_a_document_in_force_are_not_moved(final_day, expected_moved):
    disk, store = create_store()
    for height in range(1, 19):
        stored = make_finalized(height)
        header, schedule = stored.block.header, ScheduleReference(1, 10, b"r" * 32)
        header = structs.replace(
            header,
            context=structs.replace(header.context, epoch=int(height > 2)),
            outcome_bytes=encode(structs.replace(header.outcome, schedule=schedule, final_day=final_day)),
        )
        store.commit(structs.replace(stored, block=structs.replace(stored.block, header=header)))
    store.save_snapshot(18, b"state")
    run_maintenance(store)
    moved = move_segments(disk, SimulatedDisk(random.Random(0)), DISTRICT, 100)
    assert moved == expected_moved


def test_a_damaged_segment_is_not_moved():
    disk, store = create_store()
    run_rounds(store, 18)
    name = disk.flip_bit(disk.list_files("archive")[0], 10)
    with pytest.raises(StorageError, match="cannot copy heights 1 to 4"):
        move_segments(disk, SimulatedDisk(random.Random(0)), DISTRICT, 100)
    assert disk.list_files("archive")[:2] == [name, "archive/000000000005-000000000008.blocks.moved"]


def test_a_segment_of_several_chunks_with_one_damaged(monkeypatch):
    monkeypatch.setattr(chunks, "MAX_CHUNK_BLOCK_COUNT", 3)
    disk, store = create_store()
    run_rounds(store, 8)
    assert_complete(store, 8)
    disk.flip_bit(disk.list_files("archive")[0], 10)
    assert [store.read_block(height) for height in range(1, 5)] == [None, None, None, make_finalized(4)]
    assert store.get_gap() == range(1, 4)


@given(st.lists(st.tuples(st.booleans(), st.integers(0, 20), st.integers(0, 20))))
def test_height_set_agrees_with_a_set(operations):
    heights, expected = HeightSet(), set()
    for is_addition, start, stop in operations:
        (heights.add if is_addition else heights.discard)(start, stop)
        (expected.update if is_addition else expected.difference_update)(range(start, stop))
    assert {height for height in range(21) if height in heights} == expected
    assert heights.boundaries == sorted(set(heights.boundaries))
