import pytest

from gridquorum.validator.voting.postponement import PostponementMonitor

MAX_FAULTY = 3
ALL_RELAYS = set(range(3 * MAX_FAULTY + 1))
FAULTY_RELAYS = {2, 5, 7}


@pytest.fixture
def monitor():
    return PostponementMonitor(MAX_FAULTY)


def judge_rounds(monitor, omitted_relays_by_round):
    return list(map(monitor.judge_round, omitted_relays_by_round))


def test_each_round_that_omits_all_relays_is_charged(monitor):
    assert all(judge_rounds(monitor, 4 * [ALL_RELAYS]))


def test_leader_cannot_hide_by_omitting_other_relays_in_each_round(monitor):
    assert all(judge_rounds(monitor, [{relay} for relay in ALL_RELAYS])[MAX_FAULTY:])


def test_f_relays_get_no_round_charged(monitor):
    verdicts = judge_rounds(monitor, 20 * (5 * [FAULTY_RELAYS] + [ALL_RELAYS]))
    assert verdicts == 20 * (5 * [False] + [True])


def test_charges_stop_for_the_solve_after_more_than_f_leaders(monitor):
    for leader in [0, 1, 2, 2, 3]:
        assert all(judge_rounds(monitor, 4 * [ALL_RELAYS]))
        monitor.end_term(leader)
    assert not any(judge_rounds(monitor, 8 * [ALL_RELAYS]))
    monitor.end_solve()
    assert all(judge_rounds(monitor, [ALL_RELAYS]))
