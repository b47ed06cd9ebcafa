"""Faulty leaders and relays that meet every timeout add only a fraction to a long solve, in virtual time."""

from functools import cache

import pytest

from gridquorum.consensus.pace import PACE_ROUND_COUNT
from gridquorum.validator.batches.collection import LONG_SOLVE_ROUND
from gridquorum.validator.messages import BatchMessage
from tests.simulator.adversaries.steady_slow_leader import SteadySlowLeader
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.scripting import run_to_height
from tests.simulator.timing.run import time_solves

ROUND_COUNT = 120
# A limit that is relative to the healthy solve is stricter if the signatures take no time.
COST_SETTINGS = [{}, {"bid_signatures_ms": 0}]


@cache
def time_long_solve(mode, **settings):
    (solve_time,) = time_solves(mode, 0, 4, ROUND_COUNT, solve_count=1, latency_ms=10.0, **settings)
    assert solve_time.held_site_count == 0
    return solve_time


@pytest.mark.parametrize("validator_count", [4, 7])
def test_slow_leaders_are_replaced_before_any_honest_pace_is_known(create_cluster, validator_count):
    max_faulty, durations_ms = (validator_count - 1) // 3, []
    for adversaries in ({}, {index: [SteadySlowLeader] for index in range(max_faulty)}):
        cluster = create_cluster(
            validator_count=validator_count, latency_ms=10.0, min_round_count=200, adversaries=adversaries
        )
        wait_until(
            cluster, "the first schedule", SOLVE_TIMEOUT_MS, lambda ledger=cluster.ledger: ledger.schedules
        )
        assert cluster.get_leader().index == len(adversaries)
        durations_ms.append(cluster.scheduler.now_ms)
    assert durations_ms[1] < 1.3 * durations_ms[0]


@pytest.mark.parametrize("settings", COST_SETTINGS)
@pytest.mark.parametrize("mode", ["delay-relay", "delay-pulsing"])
def test_slow_relay_costs_neither_the_full_window_nor_many_terms(mode, settings):
    solve_time = time_long_solve(mode, **settings)
    assert solve_time.duration_ms < 1.5 * time_long_solve("none", **settings).duration_ms


@pytest.mark.parametrize("settings", COST_SETTINGS)
@pytest.mark.parametrize("mode", ["postpone", "postpone-some"])
def test_leader_that_postpones_bids_is_replaced(mode, settings):
    solve_time = time_long_solve(mode, **settings)
    assert solve_time.leader_change_count == 1
    assert solve_time.duration_ms < 1.15 * time_long_solve("none", **settings).duration_ms


@pytest.mark.parametrize("mode", ["none", "overload"])
def test_honest_leader_on_the_slowest_machine_stays_in_office(mode):
    assert time_long_solve(mode, max_cost_factor=3.0).leader_change_count == 0


def test_honest_leaders_that_miss_the_pace_follow_each_other_without_a_gap(create_cluster):
    """Slower links make f + 1 leaders miss the earlier pace, and sampled terms would lead past them."""
    cluster = create_cluster(validator_count=13, latency_ms=1.0, min_round_count=200)
    run_to_height(cluster, LONG_SOLVE_ROUND + PACE_ROUND_COUNT)
    cluster.network.conditions.append(lambda _, __, message: 40.0 * (type(message) is BatchMessage))
    wait_until(cluster, "the first schedule", SOLVE_TIMEOUT_MS, lambda: cluster.ledger.schedules)
    terms = {cluster.committee.get_term(header.context.view) for header in cluster.ledger.headers.values()}
    assert len(terms) > 2 and terms == set(range(len(terms)))
