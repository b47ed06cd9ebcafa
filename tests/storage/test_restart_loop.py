"""A validator that is restarted again and again."""

from gridquorum.storage.frames import list_segments
from tests.known_bugs import mark_known_bug
from tests.storage.builders import create_store, open_store, run_maintenance


@mark_known_bug("every start begins a log file, and only a sealing drops those")
def test_restarts_without_blocks_leave_a_bounded_number_of_log_files():
    disk, _ = create_store()
    for _ in range(50):
        run_maintenance(open_store(disk))
    assert len(list_segments(disk)) < 10
