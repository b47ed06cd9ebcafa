"""No request for a solve is refused, and no sender can keep a solve open all the time."""

import numpy as np
import pytest

from gridquorum import market
from gridquorum.market.core.allowance import Allowance
from gridquorum.protocol.outcome import FailureCause, Trigger
from gridquorum.protocol.payloads import SolveRequest
from gridquorum.protocol.units import INTERVAL_MS
from tests.known_bugs import mark_known_bug
from tests.market.district import ROUND_MS, District

GRID, SITE = 0, 1


def start_district(**parameters):
    """Return a district that has just published its second roll."""
    district = District(**parameters)
    district.run_solve()
    district.run_solve()
    district.commit()
    return district


def sign_request(district, site, is_urgent=False):
    solve = district.outcome.open_solve
    withdrawn_solve = solve.solve if solve and is_urgent else None
    return district.sign(SolveRequest(site, district.height + 1, withdrawn_solve, is_urgent), site)


def serve_request(district, site, is_urgent=False, excluded=()):
    """Return how long the request has waited for its solve, which then runs without `excluded`."""
    assert district.commit([sign_request(district, site, is_urgent)]).rejections == ()
    time_ms = district.time_ms
    assert district.open_solve().trigger == Trigger.REQUEST
    wait_ms = district.time_ms - time_ms
    assert district.run_solve(lambda: district.create_bids(excluded)).failure is None
    district.commit()
    return wait_ms


def test_allowance_permits_its_burst_and_then_one_use_in_each_period():
    debt_end_ms, permitted_count = 0, 0
    for time_ms in range(0, 20_001, 10):
        debt_end_ms, is_permitted = Allowance(8, 1000).try_spend(debt_end_ms, time_ms)
        permitted_count += is_permitted
    assert permitted_count == 8 + 20


def test_requests_beyond_the_allowance_are_deferred_and_urgent_ones_have_a_reserve():
    district = start_district()
    waits_ms = [serve_request(district, SITE, is_urgent) for is_urgent in [False] * 7 + [True] * 3]
    assert [wait_ms > 0 for wait_ms in waits_ms] == [False] * 6 + [True, False, False, True]
    assert max(waits_ms) <= 45_000


def test_request_beyond_the_allowance_does_not_wait_in_an_idle_district():
    district = start_district()
    for _ in range(10):
        assert serve_request(district, SITE) == 0
        district.commit(elapsed_ms=45_000)


def test_requests_that_share_a_solve_cost_one():
    district = start_district()
    district.commit([district.sign(SolveRequest(SITE, sequence), SITE) for sequence in range(20)])
    assert district.outcome.rejections == ()
    district.run_solve()
    assert [serve_request(district, SITE) for _ in range(5)] == [0] * 5


def test_returns_after_missed_solves_cost_no_allowance():
    district = start_district()
    for other_site in (2, 3) * 5:
        serve_request(district, other_site, excluded=[SITE])
        assert serve_request(district, SITE) == 0
    assert [serve_request(district, SITE) for _ in range(6)] == [0] * 6


def test_grid_connection_waits_no_longer_than_the_last_solve_took():
    district = start_district()
    duration_ms = 0
    for _ in range(20):
        start_ms = district.time_ms
        wait_ms = serve_request(district, GRID)
        assert wait_ms <= duration_ms
        duration_ms = district.time_ms - start_ms - wait_ms


@pytest.mark.parametrize("lead_ms", [50_000, 30_000, 20_000])
def test_deferred_request_still_plans_the_next_interval(lead_ms):
    district = start_district()
    for _ in range(6):
        serve_request(district, SITE)
    district.commit(elapsed_ms=INTERVAL_MS - district.time_ms % INTERVAL_MS - lead_ms)
    interval = district.get_interval()
    for _ in range(2):
        serve_request(district, SITE)
        assert district.outcome.schedule.binding_interval == interval + 1


@pytest.mark.parametrize(
    ("attackers", "is_silent", "round_ms", "min_round_count", "max_open_share"),
    [
        ([SITE], False, ROUND_MS, 0, 0.05),
        ([SITE], True, 250, 0, 0.15),
        ([1, 2, 3], False, 2000, 20, 0.55),
        ([GRID], False, 2000, 0, 0.55),
        ([GRID], False, 2000, 20, 0.85),
    ],
)
def test_flood_of_requests_leaves_the_district_idle(
    attackers, is_silent, round_ms, min_round_count, max_open_share
):
    """The attackers send any kind of request in every block. The first interval spends their bursts."""
    district, generator = start_district(min_round_count=min_round_count), np.random.default_rng(0)
    first_interval, open_ms = district.get_interval() + 1, 0
    while district.get_interval() <= first_interval:
        is_open = market.get_open_round(district.state) is not None
        entries = [sign_request(district, site, bool(generator.integers(2))) for site in attackers]
        entries += district.create_bids(attackers if is_silent else ()) if is_open else []
        district.commit(entries, round_ms if is_open else 1000)
        open_ms += round_ms * (is_open and district.get_interval() == first_interval)
    assert 0 < open_ms <= max_open_share * INTERVAL_MS


@pytest.mark.parametrize("site", [GRID, SITE])
def test_request_outlasts_solves_that_time_out(site):
    district = start_district()
    district.commit([sign_request(district, site)])
    for max_idle_ms in (0, 10_000, 45_000):
        end_ms = district.time_ms
        assert district.open_solve().trigger == Trigger.REQUEST and district.time_ms - end_ms <= max_idle_ms
        while district.commit(elapsed_ms=1000).solve_end is None:
            pass
        assert district.outcome.solve_end.failure.cause == FailureCause.TIMEOUT
    assert district.run_solve().trigger == Trigger.REQUEST
    assert district.open_solve().trigger == Trigger.ROLL


@pytest.mark.parametrize(
    ("attack", "seed"),
    [
        ("flood", 0),
        ("silent", 1),
        ("alternating", 2),
        pytest.param("silent", 3, marks=mark_known_bug("journal/bugs/bug-silent-requester-delays-limits.md")),
    ],
)
def test_honest_requests_are_planned_beside_a_hostile_site(attack, seed):
    """The honest senders exceed their allowances. An alternating attacker also spends that for returns."""
    district, generator, attacker = start_district(), np.random.default_rng(seed), 4
    end_ms, open_ms, end_count = district.time_ms + INTERVAL_MS, 0, 0
    # By sender: the times of its unplanned requests, and the latest time at which it has frozen its inputs.
    pending_ms, frozen_ms, waits_ms = {GRID: [], SITE: []}, {}, {GRID: [], SITE: []}
    while district.time_ms < end_ms:
        solve = district.outcome.open_solve
        entries = [sign_request(district, attacker, bool(generator.integers(2)))]
        for site in pending_ms:
            is_asked = market.get_request(district.state, site) is not None
            if is_asked and district.get_request(site).terms_round == solve.round:
                frozen_ms[site] = district.time_ms
            if generator.random() < 0.02:
                entries.append(sign_request(district, site))
                pending_ms[site].append(district.time_ms)
        is_silent = attack == "silent" or (attack == "alternating" and end_count % 2)
        entries += district.create_bids([attacker] if is_silent else ()) if solve else []
        end = district.commit(entries, ROUND_MS if solve else 1000).solve_end
        open_ms, end_count = open_ms + ROUND_MS * bool(solve), end_count + bool(end)
        for site, times_ms in pending_ms.items():
            while end and end.failure is None and times_ms and times_ms[0] < frozen_ms[site]:
                waits_ms[site].append(district.time_ms - times_ms.pop(0))
    for site, max_wait_ms in ((GRID, 15_000), (SITE, 60_000)):
        assert len(waits_ms[site]) > 8
        assert max(*waits_ms[site], *(end_ms - time_ms for time_ms in pending_ms[site])) <= max_wait_ms
    assert open_ms <= (0.05 if attack == "flood" else 0.2) * INTERVAL_MS
