"""Faulty leaders and relays that meet every timeout add only a fraction to a long solve, in virtual time."""

from functools import cache

import pytest

from tests.simulator.timing.run import time_solves

ROUND_COUNT = 120


@cache
def time_long_solve(mode, **settings):
    (solve_time,) = time_solves(mode, 0, 4, ROUND_COUNT, solve_count=1, latency_ms=10.0, **settings)
    assert solve_time.held_site_count == 0
    return solve_time


@pytest.mark.parametrize(("mode", "max_ratio"), [("delay", 1.7), ("delay-greedy", 1.5), ("delay-relay", 1.4)])
def test_delays_are_bounded_by_the_healthy_pace(mode, max_ratio):
    assert time_long_solve(mode).duration_ms < max_ratio * time_long_solve("none").duration_ms


@pytest.mark.parametrize("mode", ["postpone", "postpone-some"])
def test_leader_that_postpones_bids_is_replaced(mode):
    solve_time = time_long_solve(mode)
    assert solve_time.leader_change_count == 1
    assert solve_time.duration_ms < 1.15 * time_long_solve("none").duration_ms


@pytest.mark.parametrize("mode", ["none", "overload"])
def test_honest_leader_on_the_slowest_machine_stays_in_office(mode):
    assert time_long_solve(mode, max_cost_factor=3.0).leader_change_count == 0
