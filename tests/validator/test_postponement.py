import pytest

from gridquorum.validator.voting.postponement import (
    MAX_INCOMPLETE_ROUND_COUNT,
    WINDOW_ROUND_COUNT,
    PostponementMonitor,
)

MAX_FAULTY = 3
ALL_RELAYS = set(range(3 * MAX_FAULTY + 1))
FAULTY_RELAYS = {2, 5, 7}


@pytest.fixture
def monitor():
    return PostponementMonitor(MAX_FAULTY)


def record_rounds(monitor, omitted_relays_by_round):
    """Return the verdict after each round."""
    verdicts = []
    for relays in omitted_relays_by_round:
        monitor.record_round(relays)
        verdicts.append(monitor.is_leader_postponing)
    return verdicts


def test_leader_that_omits_all_relays_fails_in_the_fourth_round(monitor):
    assert record_rounds(monitor, 4 * [ALL_RELAYS]) == [False, False, False, True]


def test_leader_cannot_hide_by_omitting_other_relays_in_each_round(monitor):
    assert any(record_rounds(monitor, [{relay} for relay in ALL_RELAYS]))


def test_f_relays_and_rare_omissions_do_not_accuse_a_leader(monitor):
    period = -(-WINDOW_ROUND_COUNT // MAX_INCOMPLETE_ROUND_COUNT)
    assert not any(record_rounds(monitor, 20 * ((period - 1) * [FAULTY_RELAYS] + [ALL_RELAYS])))


def test_accusations_stop_for_the_solve_after_more_than_f_leaders(monitor):
    for leader in [0, 1, 2, 2, 3]:
        assert record_rounds(monitor, 4 * [ALL_RELAYS]) == [False, False, False, True]
        monitor.end_term(leader)
    assert not any(record_rounds(monitor, 8 * [ALL_RELAYS]))
    monitor.end_solve()
    assert all(record_rounds(monitor, [ALL_RELAYS]))
