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
MAX_LATENESS_MS = 400.0
ROUND_TRIP_MS = 20.0


@pytest.fixture
def monitor():
    return PaceMonitor(MAX_FAULTY)


def count_rounds_until_late(monitor, duration_ms, round_trip_ms=ROUND_TRIP_MS):
    """Return None if 200 rounds stay within MAX_LATENESS_MS."""
    for round_count in range(1, 201):
        expected_ms = monitor.get_expected_ms(ESTIMATE_MS, round_trip_ms)
        monitor.record_round(RoundTiming(duration_ms, round_trip_ms), expected_ms, MAX_LATENESS_MS)
        if monitor.lateness_ms > MAX_LATENESS_MS:
            return round_count
    return None


@pytest.mark.parametrize(
    ("duration_ms", "expected_count"), [(200.0, None), (210.0, 41), (3_600_000.0, MIN_PACE_ROUND_COUNT)]
)
def test_excess_over_the_estimate_adds_up(monitor, duration_ms, expected_count):
    assert count_rounds_until_late(monitor, duration_ms) == expected_count


def test_quick_rounds_earn_no_credit(monitor):
    count_rounds_until_late(monitor, 170.0)
    assert count_rounds_until_late(monitor, 210.0) == 41


def test_lateness_ends_with_the_solve(monitor):
    count_rounds_until_late(monitor, 210.0)
    monitor.end_solve()
    assert count_rounds_until_late(monitor, 210.0) == 41


@pytest.mark.parametrize("is_same_leader", [False, True])
def test_best_pace_is_required_below_the_estimate(monitor, is_same_leader):
    count_rounds_until_late(monitor, 100.0)
    if not is_same_leader:
        monitor.end_term(0)
    assert count_rounds_until_late(monitor, PACE_TOLERANCE * 100.0) is None
    assert count_rounds_until_late(monitor, 190.0) == 7


def test_pace_follows_a_longer_round_trip(monitor):
    count_rounds_until_late(monitor, 100.0)
    assert count_rounds_until_late(monitor, 190.0, round_trip_ms=2 * ROUND_TRIP_MS) is None


def test_pace_of_f_plus_one_different_leaders_is_accepted(monitor):
    count_rounds_until_late(monitor, 100.0)
    monitor.end_term(0)
    for leader in [1, 2, 1, 2, 3]:
        assert count_rounds_until_late(monitor, 500.0) == MIN_PACE_ROUND_COUNT
        monitor.end_term(leader)
    assert count_rounds_until_late(monitor, 500.0) is None


def test_f_slow_leaders_do_not_raise_the_accepted_pace(monitor):
    for leader, duration_ms in enumerate([300.0, 1000.0, 1000.0]):
        count_rounds_until_late(monitor, duration_ms)
        monitor.end_term(leader)
    assert monitor.get_expected_ms(ESTIMATE_MS, ROUND_TRIP_MS) == PACE_TOLERANCE * 300.0


def test_few_quick_rounds_set_no_pace(monitor):
    for duration_ms in [1.0] * (PACE_ROUND_COUNT // 2 - 1) + [180.0] * PACE_ROUND_COUNT:
        monitor.record_round(RoundTiming(duration_ms, ROUND_TRIP_MS), ESTIMATE_MS, MAX_LATENESS_MS)
    assert count_rounds_until_late(monitor, 180.0) is None
