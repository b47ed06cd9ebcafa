"""The size of the state while the meters deliver the readings of a halt."""

from gridquorum.market.state import encode_state
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from tests.known_bugs import mark_known_bug
from tests.membership.changing_district import start_district


def measure_state_bytes(halt_day_count):
    """One meter stays silent, so every day waits for its deadline."""
    district = start_district()
    del district.meters[1]
    first_interval, interval_count = district.get_interval() + 1, halt_day_count * HORIZON
    intervals = range(first_interval, first_interval + interval_count)
    readings = [entry for interval in intervals for entry in district._sign_readings(interval * INTERVAL_MS)]
    district.commit(readings, elapsed_ms=interval_count * INTERVAL_MS)
    district.finish_due_work()
    return len(encode_state(district.state))


@mark_known_bug("journal/bugs/bug-large-state-blocks-catch-up.md")
def test_state_does_not_grow_with_a_backlog_beyond_the_open_days():
    assert measure_state_bytes(24) <= 1.1 * measure_state_bytes(12)
