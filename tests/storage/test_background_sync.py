"""A sync that runs beside further appends covers the records before its start, and claims no others."""

import pytest

from gridquorum.protocol.votes import VoteKind
from gridquorum.storage.frames import list_segments
from tests.storage.builders import create_store, make_vote, open_store, run_maintenance, run_rounds

FIRST_VOTE, SECOND_VOTE = (make_vote(kind, 1) for kind in (VoteKind.NOTARIZE, VoteKind.FINALIZE))


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("syncs_again", [False, True])
def test_power_loss_keeps_the_synced_votes_and_is_not_taken_for_damage(seed, syncs_again):
    disk, store = create_store(seed)
    store.append(FIRST_VOTE)
    store.start_sync()()
    store.append(SECOND_VOTE)
    store.finish_sync()
    if syncs_again:
        store.sync()
    disk.crash()
    store = open_store(disk)
    assert store.voting_floor == 0
    assert FIRST_VOTE in store.recovered_records
    assert SECOND_VOTE in store.recovered_records or not syncs_again


@pytest.mark.parametrize("seed", range(20))
def test_inline_sync_does_not_rely_on_one_that_has_only_started(seed):
    disk, store = create_store(seed)
    store.append(FIRST_VOTE)
    store.start_sync()
    store.sync()
    disk.crash()
    assert FIRST_VOTE in open_store(disk).recovered_records


def test_segment_of_a_running_sync_is_not_recycled():
    disk, store = create_store()
    store.append(FIRST_VOTE)
    run_sync, name = store.start_sync(), list_segments(disk)[-1].name
    run_rounds(store, 40)
    run_maintenance(store)
    assert name in disk.list_files()
    run_sync()
    store.finish_sync()
    run_rounds(store, 50)
    run_maintenance(store)
    assert name not in disk.list_files()
