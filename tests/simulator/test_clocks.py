"""Clocks that are wrong on some validators or on all of them."""

import pytest

from gridquorum.health.ledger import diagnose_ledger
from gridquorum.protocol.units import DAY_MS, HOUR_MS, MINUTE_MS
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from gridquorum.validator.hosting.health import HealthTracker
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, check_next_solve, check_recovery, wait_until
from tests.simulator.scripting import FOREVER_MS, run_to_height


def start_idle_cluster(create_cluster, **settings):
    cluster = create_cluster(**settings)
    run_to_height(cluster, 20)
    wait_until(cluster, "the solve's end", SOLVE_TIMEOUT_MS, lambda: cluster.is_idle)
    return cluster


def set_skew(hosts, skew_ms):
    for host in hosts:
        host.clock.skew_ms = skew_ms
        host.queue_step()


def get_lead_ms(cluster):
    return cluster.ledger.headers[cluster.ledger.height].context.time_ms - cluster.scheduler.time_ms


@pytest.mark.parametrize("skew_ms", [-DAY_MS, -5000, 10 * MINUTE_MS, DAY_MS])
def test_minority_of_wrong_clocks_neither_halts_nor_moves_the_ledger(create_cluster, skew_ms):
    """Three of seven are more than the two that may fail."""
    cluster = start_idle_cluster(create_cluster, validator_count=7)
    set_skew(cluster.hosts[:3], skew_ms)
    check_recovery(cluster)
    assert abs(get_lead_ms(cluster)) <= MAX_CLOCK_SKEW_MS
    check_next_solve(cluster)
    assert abs(get_lead_ms(cluster)) <= MAX_CLOCK_SKEW_MS


@pytest.mark.parametrize("restarts", [False, True])
def test_ledger_that_is_ahead_goes_on_and_says_so(create_cluster, restarts):
    cluster = start_idle_cluster(create_cluster)
    set_skew(cluster.hosts, HOUR_MS)
    cluster.scheduler.run_for(15_000)
    set_skew(cluster.hosts, 0)
    assert get_lead_ms(cluster) > HOUR_MS - MINUTE_MS
    for host in cluster.hosts[:3] if restarts else ():
        cluster.scheduler.run_for(9000)
        host.crash(restart_delay_ms=100)
    check_recovery(cluster)
    status = HealthTracker(cluster.hosts[0].node).get_ledger_status()
    assert [problem.code for problem in diagnose_ledger(status)] == ["ledger_time_ahead"]

    schedule_count = len(cluster.ledger.schedules)
    cluster.advance_clocks(30 * MINUTE_MS, includes_monotonic=True)
    wait_until(
        cluster, "a schedule", SOLVE_TIMEOUT_MS, lambda: len(cluster.ledger.schedules) > schedule_count
    )
    assert get_lead_ms(cluster) == pytest.approx(45 * MINUTE_MS, abs=MINUTE_MS)

    cluster.advance_clocks(2 * HOUR_MS, includes_monotonic=True)
    cluster.scheduler.run_for(5000)
    check_recovery(cluster)
    assert abs(get_lead_ms(cluster)) <= MAX_CLOCK_SKEW_MS
    assert not diagnose_ledger(HealthTracker(cluster.hosts[0].node).get_ledger_status())


@pytest.mark.parametrize("restarts", [False, True])
def test_minority_of_wrong_clocks_does_not_move_the_ledger_while_others_are_down(create_cluster, restarts):
    cluster = start_idle_cluster(create_cluster, validator_count=7)
    set_skew(cluster.hosts[:3], 6 * HOUR_MS)
    cluster.scheduler.run_for(1000)
    for host in cluster.hosts[5:]:
        host.crash(restart_delay_ms=FOREVER_MS)
    # After a restart, these have never heard the two that are down.
    for host in cluster.hosts[3:5] if restarts else ():
        host.crash(restart_delay_ms=100)
    cluster.scheduler.run_for(10_000)
    height = cluster.ledger.height
    cluster.start_next_interval()
    wait_until(cluster, "a block", 10_000, lambda: cluster.ledger.height > height)
    assert abs(get_lead_ms(cluster)) <= MAX_CLOCK_SKEW_MS


def check_district_time(cluster, hosts):
    """A block is finalized at the right time, and each of the `hosts` knows its own clock's skew."""
    height = cluster.ledger.height
    cluster.sites[0].submit_reading()
    wait_until(cluster, "a block", 30_000, lambda: cluster.ledger.height > height)
    for host in hosts:
        assert host.node.clock.get_time_ms() == pytest.approx(cluster.scheduler.time_ms, abs=500)
        skew_ms = HealthTracker(host.node).get_clock_skew_ms()
        assert skew_ms == pytest.approx(host.clock.skew_ms, abs=500)


@pytest.mark.parametrize("skew_ms", [-5 * MINUTE_MS, 5 * MINUTE_MS])
@pytest.mark.parametrize("wrong_count", [2, 3])
@pytest.mark.parametrize(
    ("restarted_indexes", "loses_file"), [((0,), True), ((0, 4), True), ((0, 1, 2), False), (range(5), False)]
)
def test_bare_quorum_keeps_the_time_whichever_validators_restart(
    create_cluster, skew_ms, wrong_count, restarted_indexes, loses_file
):
    cluster = start_idle_cluster(create_cluster, validator_count=7)
    set_skew(cluster.hosts[:wrong_count], skew_ms)
    cluster.scheduler.run_for(1000)
    for host in cluster.hosts[5:]:
        host.crash(restart_delay_ms=FOREVER_MS)
    for host in (cluster.hosts[index] for index in restarted_indexes):
        host.crash(restart_delay_ms=100)
        host.district_skew_ms = None if loses_file else host.district_skew_ms
    cluster.scheduler.run_for(6000)
    check_district_time(cluster, cluster.hosts[:5])


@pytest.mark.parametrize("skew_ms", [-30_000, 30_000])
@pytest.mark.parametrize("round_trip_ms", [1200, 2900])
def test_wrong_clock_is_corrected_at_any_supported_round_trip(create_cluster, skew_ms, round_trip_ms):
    cluster = start_idle_cluster(create_cluster)
    cluster.hosts[3].crash(restart_delay_ms=FOREVER_MS)
    cluster.network.conditions.append(lambda *_: round_trip_ms / 2)
    cluster.scheduler.run_for(15_000)
    set_skew(cluster.hosts[2:3], skew_ms)
    cluster.scheduler.run_for(6000)
    check_district_time(cluster, cluster.hosts[:3])


def start_cluster_with_one_way_delay(create_cluster, is_upward_slow, skew_ms):
    cluster = create_cluster(min_round_count=200)
    run_to_height(cluster, 4)
    cluster.hosts[3].crash(restart_delay_ms=FOREVER_MS)
    hosts = cluster.hosts[:3]
    set_skew(hosts[2:], skew_ms)

    def get_delay_ms(sender, receiver, message):
        is_peer_link = sender in hosts and receiver in hosts
        return 2700 * (is_peer_link and (sender.index < receiver.index) == is_upward_slow)

    cluster.network.conditions.append(get_delay_ms)
    return cluster


@pytest.mark.parametrize("skew_ms", [0, 30_000])
@pytest.mark.parametrize("is_upward_slow", [False, True])
def test_delay_in_one_direction_neither_moves_a_right_clock_nor_halts_the_ledger(
    create_cluster, is_upward_slow, skew_ms
):
    cluster = start_cluster_with_one_way_delay(create_cluster, is_upward_slow, skew_ms)
    # The estimates of the round trips follow the change gradually.
    cluster.scheduler.run_for(30_000)
    for _ in range(4):
        height = cluster.ledger.height
        cluster.scheduler.run_for(10_000)
        assert cluster.ledger.height > height
    for host in cluster.hosts[: 2 if skew_ms else 3]:
        assert host.node.clock.get_time_ms() == pytest.approx(cluster.scheduler.time_ms, abs=500)
        assert HealthTracker(host.node).get_clock_skew_ms() == pytest.approx(0, abs=500)


@pytest.mark.parametrize("is_upward_slow", [False, True])
def test_sudden_delay_in_one_direction_stalls_no_block(create_cluster, is_upward_slow):
    cluster = start_cluster_with_one_way_delay(create_cluster, is_upward_slow, skew_ms=0)
    for _ in range(4):
        height = cluster.ledger.height
        wait_until(cluster, "a block", 10_000, lambda height=height: cluster.ledger.height > height)
