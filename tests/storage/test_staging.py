"""A block's body gets its position in the log at once, and is written later, on any thread."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.blocks import Batch, list_encoding_parts
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.votes import VoteKind
from gridquorum.storage import frames
from tests.storage.builders import create_store, make_finalized, make_vote, open_store, run_rounds


@pytest.mark.parametrize("batch_count", [0, 1, 16])
def test_parts_are_the_encoding(batch_count):
    batches = tuple(Batch(300, 1 << index, (b"entry",) * index, (0,) * index) for index in range(batch_count))
    assert b"".join(list_encoding_parts(batches)) == encode(batches)


@pytest.mark.parametrize("is_synced", [False, True])
def test_frame_after_an_unwritten_body_is_never_taken_for_damage(is_synced):
    disk, store = create_store()
    run_rounds(store, 3)
    store.append(make_vote(VoteKind.NULLIFY, 100))
    store.start_sync()()
    store.stage_batches(make_finalized(4).block.batches)
    store.finish_sync()
    store.append(vote := make_vote(VoteKind.NULLIFY, 200))
    if is_synced:
        store.start_sync()()
        store.finish_sync()
    # The process is killed, so every write survives.
    reopened = open_store(disk)
    assert (reopened.voting_floor, reopened.height) == (0, 3)
    assert make_vote(VoteKind.NULLIFY, 100) in reopened.recovered_records
    assert (vote in reopened.recovered_records) == is_synced


@pytest.mark.parametrize("is_job_late", [False, True])
def test_body_of_many_pieces_is_read_back_whenever_its_job_runs(monkeypatch, is_job_late):
    monkeypatch.setattr(frames, "_PIECE_BYTES", 5)
    (disk, store), finalized = create_store(), make_finalized(1)
    write_body = store.stage_batches(finalized.block.batches)
    if not is_job_late:
        write_body()
    store.commit(finalized)
    assert store.read_block(1) == finalized
    write_body()
    assert open_store(disk).read_block(1) == finalized


@pytest.mark.parametrize("action", ["job", "read_block", "read_documents", "sync", "next_block", "none"])
def test_large_documents_are_written_before_they_are_needed(monkeypatch, action):
    monkeypatch.setattr(frames, "_PIECE_BYTES", 5)
    disk, store = create_store()
    run_rounds(store, 3)
    store.commit(finalized := replace(make_finalized(4), documents=((b"summary", b"row"),)))
    if action == "job":
        store.write_documents()
    elif action == "read_block":
        assert store.read_block(4) == finalized
    elif action == "read_documents":
        assert store.read_documents(4) == finalized.documents
    elif action == "sync":
        store.start_sync()()
    elif action == "next_block":
        store.commit(make_finalized(5))
    # The process is killed. An unwritten commit is lost like an unsynced one, and leaves no gap.
    reopened = open_store(disk)
    assert (reopened.voting_floor, reopened.get_gap()) == (0, None)
    assert reopened.read_block(4) == (None if action == "none" else finalized)
