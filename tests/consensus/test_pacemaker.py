from math import inf

import pytest

from gridquorum.consensus.pace import MIN_PACE_ROUND_COUNT
from gridquorum.consensus.pacemaker import (
    BARE_QUORUM_FACTOR,
    HEALTHY_BLOCK_COUNT,
    MAX_RECOVERED_SCALE,
    MAX_SCALE,
    MIN_ALLOWANCE_MS,
    MIN_PROBATION_TIMEOUT_MS,
    MIN_TIMEOUT_MS,
    Pacemaker,
)
from gridquorum.validator.voting.postponement import POSTPONEMENT_CHARGE_SHARE

MAX_FAULTY = 10


@pytest.fixture
def pacemaker():
    return Pacemaker(MAX_FAULTY)


def finalize_blocks(pacemaker, block_count, delay_ms, work_ms=0.0, closes_round=True):
    for _ in range(block_count):
        pacemaker.expect_block(1000.0)
        pacemaker.record_block(1000.0 + delay_ms, work_ms, closes_round)


def fail_terms(pacemaker, leaders):
    for leader in leaders:
        pacemaker.expect_block(0.0)
        pacemaker.end_term(leader, pacemaker.timeout_ms)


def test_deadline_runs_from_the_first_time_that_a_block_was_due(pacemaker):
    assert pacemaker.get_deadline_ms() == inf
    pacemaker.expect_block(100.0)
    pacemaker.expect_block(200.0)
    assert pacemaker.get_deadline_ms() == 100.0 + MIN_TIMEOUT_MS
    pacemaker.record_block(105.0, work_ms=0.0, closes_round=True)
    assert pacemaker.get_deadline_ms() == inf


def test_timeout_doubles_only_after_more_than_f_failed_leaders(pacemaker):
    fail_terms(pacemaker, 5 * list(range(MAX_FAULTY)))
    assert pacemaker.timeout_ms == MIN_TIMEOUT_MS
    fail_terms(pacemaker, [MAX_FAULTY])
    assert pacemaker.timeout_ms == 2 * MIN_TIMEOUT_MS
    fail_terms(pacemaker, range(1000))
    assert pacemaker.timeout_ms == MAX_SCALE * MIN_TIMEOUT_MS


def test_terms_that_end_without_a_timeout_leave_the_timeout_alone(pacemaker):
    for leader in range(100):
        pacemaker.expect_block(0.0)
        pacemaker.end_term(leader, pacemaker.leader_timeout_ms - 1)
    assert pacemaker.timeout_ms == MIN_TIMEOUT_MS


def test_healthy_term_resets_the_count_of_failed_leaders(pacemaker):
    fail_terms(pacemaker, range(MAX_FAULTY))
    finalize_blocks(pacemaker, HEALTHY_BLOCK_COUNT, delay_ms=1.0)
    fail_terms(pacemaker, [MAX_FAULTY])
    assert pacemaker.timeout_ms == MIN_TIMEOUT_MS


def test_quick_blocks_halve_the_timeout_again(pacemaker):
    fail_terms(pacemaker, range(2 * (MAX_FAULTY + 1)))
    finalize_blocks(pacemaker, HEALTHY_BLOCK_COUNT, delay_ms=1.0)
    assert pacemaker.timeout_ms == 2 * MIN_TIMEOUT_MS


def test_one_block_that_needed_no_scale_ends_the_longest_timeouts(pacemaker):
    fail_terms(pacemaker, range(1000))
    finalize_blocks(pacemaker, 1, delay_ms=100.0)
    assert pacemaker.timeout_ms == MAX_SCALE * MIN_TIMEOUT_MS
    finalize_blocks(pacemaker, 1, delay_ms=5.0)
    assert pacemaker.timeout_ms == MAX_RECOVERED_SCALE * MIN_TIMEOUT_MS


def test_leader_just_under_the_timeout_fails_within_three_blocks(pacemaker):
    finalize_blocks(pacemaker, 3, delay_ms=MIN_TIMEOUT_MS - 1)
    assert pacemaker.get_deadline_ms() == -inf
    pacemaker.end_term(0, 2000.0)
    assert pacemaker.get_deadline_ms() == inf


def test_one_very_late_block_does_not_fail_the_leader(pacemaker):
    finalize_blocks(pacemaker, 1, delay_ms=3_600_000.0)
    assert pacemaker.get_deadline_ms() == inf


def test_slow_network_and_slow_machine_are_not_held_against_the_leader(pacemaker):
    pacemaker.round_trip_ms = 200.0
    finalize_blocks(pacemaker, 100, delay_ms=700.0, work_ms=100.0)
    assert pacemaker.get_deadline_ms() == inf
    assert pacemaker.timeout_ms > 700.0


def test_new_leader_has_a_short_timeout_until_its_first_round(pacemaker):
    fail_terms(pacemaker, [0])
    finalize_blocks(pacemaker, 1, delay_ms=1.0, closes_round=False)
    pacemaker.expect_block(0.0)
    assert pacemaker.get_deadline_ms() == MIN_PROBATION_TIMEOUT_MS
    pacemaker.record_block(1.0, work_ms=0.0, closes_round=True)
    assert pacemaker.leader_timeout_ms == MIN_TIMEOUT_MS


def test_short_timeout_grows_if_more_than_f_leaders_miss_it(pacemaker):
    for leader in range(MAX_FAULTY + 1):
        pacemaker.expect_block(0.0)
        pacemaker.end_term(leader, pacemaker.leader_timeout_ms)
    assert pacemaker.leader_timeout_ms == 2 * MIN_PROBATION_TIMEOUT_MS


def test_idle_blocks_do_not_shorten_the_timeout_of_the_next_solve(pacemaker):
    finalize_blocks(pacemaker, 10, delay_ms=500.0, work_ms=400.0)
    timeout_ms = pacemaker.timeout_ms
    finalize_blocks(pacemaker, 450, delay_ms=5.0, work_ms=2.0, closes_round=False)
    assert pacemaker.timeout_ms == timeout_ms > 500.0


def test_pause_during_a_block_does_not_stretch_the_timeout():
    pacemaker = Pacemaker(max_faulty=1)
    pacemaker.record_block(0, 20, closes_round=True)
    pacemaker.record_block(600_000, 600_000, closes_round=True)
    assert pacemaker.timeout_ms < 5000


def test_timeout_follows_work_that_stays_long():
    pacemaker = Pacemaker(max_faulty=1)
    for number in range(3):
        pacemaker.record_block(number * 10_000, 10_000, closes_round=True)
    assert pacemaker.allowance_ms > 10_000


def test_lateness_of_earlier_blocks_shortens_the_pending_blocks_timeout(pacemaker):
    finalize_blocks(pacemaker, 2, delay_ms=MIN_ALLOWANCE_MS + 50.0)
    pacemaker.expect_block(0.0)
    assert pacemaker.get_deadline_ms() == MIN_TIMEOUT_MS - 100.0


def count_blocks_until_failure(pacemaker, charges_ms):
    """Return None if the leader outlasts `charges_ms`."""
    for block_count, charge_ms in enumerate(charges_ms, start=1):
        pacemaker.record_block(0.0, 0.0, True, charge_ms)
        if pacemaker.get_deadline_ms() == -inf:
            return block_count
    return None


@pytest.mark.parametrize(
    ("charges_ms", "expected_count"),
    [
        (200 * [0.0], None),
        (200 * [7.0], 42),
        (200 * [3_600_000.0], MIN_PACE_ROUND_COUNT),
        (100 * [-30.0] + 100 * [7.0], 142),
        (100 * [100.0, -inf], 7),
    ],
)
def test_charges_add_up_and_punctual_blocks_earn_no_credit(pacemaker, charges_ms, expected_count):
    assert count_blocks_until_failure(pacemaker, charges_ms) == expected_count


@pytest.mark.parametrize(("period", "expected_count"), [(1, 4), (4, 29), (6, None)])
def test_only_rare_postponements_are_tolerated(pacemaker, period, expected_count):
    charges_ms = [POSTPONEMENT_CHARGE_SHARE * pacemaker.budget_ms] + (period - 1) * [-inf]
    assert count_blocks_until_failure(pacemaker, 100 * charges_ms) == expected_count


def test_leaders_that_only_miss_the_pace_leave_the_timeout_alone(pacemaker):
    for leader in range(100):
        assert count_blocks_until_failure(pacemaker, 10 * [1000.0])
        pacemaker.end_term(leader, 0.0)
    assert pacemaker.timeout_ms == MIN_TIMEOUT_MS


def test_costly_block_after_cheap_ones_extends_its_own_deadline(pacemaker):
    finalize_blocks(pacemaker, 30, delay_ms=20.0, work_ms=15.0)
    pacemaker.expect_block(0.0)
    pacemaker.record_pending_work(3000.0)
    assert pacemaker.get_deadline_ms() > 2 * 3000.0
    pacemaker.record_block(3500.0, 3000.0, closes_round=True)
    assert pacemaker.lateness_ms == 0


@pytest.mark.parametrize("pause_ms", [1000.0, 5000.0, 600_000.0])
@pytest.mark.parametrize("is_quorum_bare", [False, True])
@pytest.mark.parametrize("failed_leader_count", [0, 1, 33])
def test_pause_that_counts_as_work_delays_a_complaint_by_under_8_s(
    pacemaker, pause_ms, is_quorum_bare, failed_leader_count
):
    pacemaker.is_quorum_bare = is_quorum_bare
    for leader in range(failed_leader_count):
        pacemaker.expect_block(0.0)
        pacemaker.end_term(leader, 1e6)
    pacemaker.expect_block(0.0)
    usual_deadline_ms = pacemaker.get_deadline_ms()
    pacemaker.record_pending_work(pause_ms)
    assert pacemaker.has_timed_out(usual_deadline_ms + 8000)


def test_cheap_rounds_do_not_get_the_allowance_of_a_costly_one(pacemaker):
    finalize_blocks(pacemaker, 1, delay_ms=500.0, work_ms=400.0)
    finalize_blocks(pacemaker, 8, delay_ms=50.0, work_ms=40.0)
    assert pacemaker.allowance_ms < 100.0 < 250.0 < pacemaker.peak_allowance_ms


def test_bare_quorum_gets_a_longer_allowance_but_still_a_deadline(pacemaker):
    pacemaker.is_quorum_bare = True
    finalize_blocks(pacemaker, 100, delay_ms=BARE_QUORUM_FACTOR * MIN_ALLOWANCE_MS)
    pacemaker.expect_block(0.0)
    assert pacemaker.get_deadline_ms() == MIN_TIMEOUT_MS + (BARE_QUORUM_FACTOR - 1) * MIN_ALLOWANCE_MS


def test_wait_limit_counts_from_the_end_of_the_latest_stall(pacemaker):
    pacemaker.max_wait_ms = 5000.0
    finalize_blocks(pacemaker, 10, delay_ms=20_000.0, work_ms=20_000.0)
    pacemaker.expect_block(0.0)
    assert pacemaker.get_deadline_ms() == pacemaker.timeout_ms == 5000.0
    pacemaker.resumed_ms = 3000.0
    assert pacemaker.get_deadline_ms() == 8000.0


def test_wait_limit_is_suspended_while_honest_leaders_exceed_it(pacemaker):
    pacemaker.max_wait_ms, pacemaker.round_trip_ms = 5000.0, 3000.0
    fail_terms(pacemaker, range(MAX_FAULTY))
    assert pacemaker.leader_timeout_ms == 5000.0
    fail_terms(pacemaker, [MAX_FAULTY])
    finalize_blocks(pacemaker, 20, delay_ms=6000.0)
    assert pacemaker.leader_timeout_ms > 6000.0
    finalize_blocks(pacemaker, 1, delay_ms=4000.0)
    assert pacemaker.leader_timeout_ms == 5000.0
