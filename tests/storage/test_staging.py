"""A block's body gets its position in the log at once, and is written later, on any thread."""

import pytest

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
