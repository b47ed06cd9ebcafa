import pytest

from gridquorum.consensus.pace import (
    MIN_PACE_ROUND_COUNT,
    PACE_ROUND_COUNT,
    PACE_TOLERANCE,
    PaceMonitor,
    RoundTiming,
)

MAX_FAULTY = 2
ESTIMATE_MS = 200.0
ROUND_TRIP_MS = 20.0


@pytest.fixture
def monitor():
    return PaceMonitor(MAX_FAULTY)


def record_rounds(monitor, duration_ms, round_count=200):
    for _ in range(round_count):
        monitor.record_round(RoundTiming(duration_ms, ROUND_TRIP_MS))


def get_expected_ms(monitor, round_trip_ms=ROUND_TRIP_MS):
    return monitor.get_expected_ms(ESTIMATE_MS, round_trip_ms)


def test_slow_leader_is_held_to_the_estimate(monitor):
    record_rounds(monitor, 3_600_000.0)
    assert get_expected_ms(monitor) == ESTIMATE_MS


@pytest.mark.parametrize("is_same_leader", [False, True])
def test_best_pace_is_required_below_the_estimate(monitor, is_same_leader):
    record_rounds(monitor, 100.0)
    if not is_same_leader:
        monitor.end_term(0)
    record_rounds(monitor, 190.0)
    assert get_expected_ms(monitor) == PACE_TOLERANCE * 100.0


def test_pace_follows_a_longer_round_trip(monitor):
    record_rounds(monitor, 100.0)
    assert get_expected_ms(monitor, 2 * ROUND_TRIP_MS) > 190.0


def test_pace_of_f_plus_one_different_leaders_is_accepted(monitor):
    record_rounds(monitor, 100.0)
    monitor.end_term(0)
    for leader in [1, 2, 1, 2, 3]:
        assert get_expected_ms(monitor) == PACE_TOLERANCE * 100.0
        record_rounds(monitor, 500.0, MIN_PACE_ROUND_COUNT)
        monitor.end_term(leader)
    assert get_expected_ms(monitor) == PACE_TOLERANCE * 500.0


def test_f_slow_leaders_do_not_raise_the_accepted_pace(monitor):
    for leader, duration_ms in enumerate([300.0, 1000.0, 1000.0]):
        record_rounds(monitor, duration_ms, MIN_PACE_ROUND_COUNT)
        monitor.end_term(leader)
    assert get_expected_ms(monitor) == PACE_TOLERANCE * 300.0


def test_few_quick_rounds_set_no_pace(monitor):
    record_rounds(monitor, 1.0, PACE_ROUND_COUNT // 2 - 1)
    record_rounds(monitor, 180.0, PACE_ROUND_COUNT)
    assert get_expected_ms(monitor) == ESTIMATE_MS
