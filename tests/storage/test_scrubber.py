"""Damage to a sealed segment is found although nobody reads its blocks."""

from random import Random

import pytest

from gridquorum.storage.archive import get_segment_name
from gridquorum.storage.offload import move_segments
from gridquorum.storage.scrubber import PASS_INTERVAL_S, TIME_SHARE, Scrubber
from tests.storage.builders import DISTRICT, assert_complete, create_store, fill_gaps, open_store, run_rounds
from tests.storage.simulated_disk import SimulatedDisk

HEIGHT = 18


@pytest.fixture
def disk():
    disk, store = create_store()
    run_rounds(store, HEIGHT)
    store.sync()
    return disk


def run_pass(scrubber, now_s=0.0):
    """Return the first height of each segment that was checked."""
    heights = []
    while check := scrubber.take_check(now_s):
        check.run()
        scrubber.finish_check(check, 0.0, now_s)
        heights.append(check.heights.start)
    return heights


@pytest.mark.parametrize("heights", [range(1, 5), range(9, 13)])
def test_any_flipped_bit_becomes_a_gap_that_can_be_filled(disk, heights):
    name = get_segment_name(heights)
    for offset in (*range(0, disk.get_size(name), 101), disk.get_size(name) - 1):
        copy = disk.copy()
        store = open_store(copy)
        copy.flip_bit(name, offset)
        run_pass(Scrubber(store))
        assert store.gaps.list_runs() == [heights]
    fill_gaps(store)
    run_pass(Scrubber(store))
    assert not store.get_gap()
    assert_complete(store, HEIGHT)


def test_passes_repeat_and_find_a_file_that_was_removed_meanwhile(disk):
    scrubber = Scrubber(store := open_store(disk))
    assert run_pass(scrubber) == [13, 9, 5, 1]
    disk.remove(get_segment_name(range(5, 9)))
    assert run_pass(scrubber, PASS_INTERVAL_S - 1) == []
    assert run_pass(scrubber, PASS_INTERVAL_S) == [13, 9, 5, 1]
    assert store.gaps.list_runs() == [range(5, 9)]


def test_segment_that_is_moved_during_its_check_is_no_damage(disk):
    store = open_store(disk)
    check = store.create_segment_check(1)
    assert move_segments(disk, SimulatedDisk(Random(0)), DISTRICT, 9)
    check.run()
    store.finish_segment_check(check)
    assert (run_pass(Scrubber(store)), store.get_gap()) == ([13, 9], None)


def test_checks_keep_to_their_share_of_the_time(disk):
    scrubber = Scrubber(open_store(disk))
    scrubber.finish_check(scrubber.take_check(0.0), 10 * TIME_SHARE, 0.0)
    assert scrubber.take_check(9.9) is None
    assert scrubber.take_check(10.1)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_returned_segments_are_no_gap(disk, is_restarted):
    names = [get_segment_name(heights) for heights in (range(1, 5), range(5, 9))]
    for name in names:
        disk.rename(name, f"{name}.away")
    run_rounds(store := open_store(disk), HEIGHT + 8)
    store.sync()
    assert store.gaps.list_runs() == [range(1, 9)]
    for name in names:
        disk.rename(f"{name}.away", name)
    run_pass(Scrubber(store := open_store(disk) if is_restarted else store))
    assert store.find_stored_height(range(1, 9)) == 8
    assert_complete(open_store(disk), HEIGHT + 8)
