"""A small slice of `python -m tests.oracle.differential`, and that its checks can fail."""

import pytest
from msgspec.structs import replace

from gridquorum.market.core.columns import Axis, add_rows
from gridquorum.market.solve import releases
from gridquorum.market.solve.repeats import MAX_OVERDUE_REPEAT_COUNT
from gridquorum.market.state import State, decode_snapshot, encode_state
from tests.known_bugs import mark_known_bug
from tests.oracle import driver as driver_module
from tests.oracle.comparison import is_feasible, measure_price_error, measure_schedule
from tests.oracle.differential import (
    MAX_LOST_OPPORTUNITY,
    MAX_PRICE_ERROR,
    Verdict,
    judge_solve,
    run_district,
)
from tests.oracle.stressed_districts import StressedDistrict


@pytest.mark.parametrize("seed", range(1, 7))
def test_solves_agree_with_the_central_solver(seed):
    verdicts = run_district(seed, solve_count=8, max_site_count=12)
    assert [verdict for verdict in verdicts if verdict.list_violations()] == []


@pytest.mark.parametrize(
    ("seed", "solve_count"), [(20124, 7), (20020, 6)], ids=["peak charge", "shortage within the tolerance"]
)
def test_districts_that_earlier_rules_missed(seed, solve_count):
    assert [verdict for verdict in run_district(seed, solve_count) if verdict.list_violations()] == []


@pytest.mark.parametrize(
    ("seed", "solve_count"),
    [(46, 9), (154, 3), (217, 5), (225, 9), (131, 1), (209, 6), (175, 7)],
    ids=[
        "estimate above a dominant supplier's cost",
        "imbalance after round 1",
        "imbalance of a drift solve",
        "intervals tied by storage",
        "price near 0.01",
        "steps at the rounding",
        "tolerance as free energy, and a search that cycles",
    ],
)
def test_search_does_not_end_at_inaccurate_prices(seed, solve_count):
    assert [verdict for verdict in run_district(seed, solve_count) if verdict.list_violations()] == []


@pytest.mark.parametrize(
    ("seed", "round_ms"),
    [
        (39, 1000),
        (54, 1000),
        (31, 1000),
        (31, 1200),
        (31, 1500),
        (225, 1500),
    ],
)
def test_overdue_solve_is_repeated_until_its_prices_are_accurate(seed, round_ms, monkeypatch):
    monkeypatch.setattr(driver_module, "ROUND_MS", round_ms)
    district = StressedDistrict(seed, max_site_count=12)
    driver = district.driver
    driver.run_solve(district.change_inputs())
    repeat_count = 0
    while driver.state.is_repeat_due:
        repeat_count += 1
        assert driver.run_solve("d", is_repeat=True).is_published
        assert repeat_count <= MAX_OVERDUE_REPEAT_COUNT
    assert driver.state.warm_start.overdue_count == 0
    assert measure_price_error(driver, measure_schedule(driver).price_errors) <= MAX_PRICE_ERROR


def test_due_repeat_survives_a_snapshot_and_a_new_site(monkeypatch):
    monkeypatch.setattr(driver_module, "ROUND_MS", 1000)
    district = StressedDistrict(31, max_site_count=12)
    driver, site_count = district.driver, len(district.driver.keys)
    driver.run_solve(district.change_inputs())
    snapshot = encode_state(driver.state)
    restored = decode_snapshot(driver.genesis, snapshot, State)
    assert encode_state(restored) == snapshot
    repeat = add_rows(restored.repeat, Axis.SITE)
    assert len(repeat.search.reference_w) == len(repeat.min_allowed_w) == site_count + 1


def test_overdue_solve_keeps_the_prices_of_its_search(monkeypatch):
    """Its shrinking steps moved them by 105%."""
    monkeypatch.setattr(driver_module, "ROUND_MS", 1000)
    district = StressedDistrict(31, max_site_count=12)
    driver = district.driver
    driver.run_solve(district.change_inputs())
    assert driver.state.is_repeat_due
    assert measure_price_error(driver, measure_schedule(driver).price_errors) <= 4 * MAX_PRICE_ERROR


@pytest.mark.parametrize(("seed", "solve_count"), [(3099, 4), (6139, 1)])
def test_scarcity_price_is_accurate_enough_for_the_site_that_sets_it(seed, solve_count):
    assert [verdict for verdict in run_district(seed, solve_count) if verdict.list_violations()] == []


def test_every_price_of_a_drift_solve_is_accurate():
    """The premiums of the intervals that share a peak charge sum to slightly more than that charge."""
    assert [verdict for verdict in run_district(7017, 8, 40) if verdict.list_violations()] == []


@pytest.mark.parametrize(
    ("seed", "solve_count"),
    [(53037, 1), (61053, 5), (61071, 2), (130143, 7)],
    ids=[
        "peak that is still falling",
        "small site beside a grid at its peak",
        "turning point of a price",
        "price near the floor",
    ],
)
def test_search_does_not_end_while_a_marginal_cost_differs_from_the_price(seed, solve_count):
    assert [verdict for verdict in run_district(seed, solve_count, 40) if verdict.list_violations()] == []


def test_small_shortage_that_is_costly_to_remove_is_not_left_as_free_energy():
    assert [verdict for verdict in run_district(61264, 10, 40) if verdict.list_violations()] == []


def test_shortage_within_the_tolerance_that_costs_more_than_the_maximum_price_stays():
    assert [verdict for verdict in run_district(160151, 2, 40) if verdict.list_violations()] == []


def test_large_shortage_drops_no_shift_in_the_intervals_beside_it():
    assert [verdict for verdict in run_district(160073, 9, 40) if verdict.list_violations()] == []


@pytest.mark.parametrize(
    ("seed", "solve_count"),
    [(190170, 6), (190178, 1)],
    ids=["moving peak charge", "rounded row"],
)
def test_rounding_and_shared_peaks_cause_no_violation(seed, solve_count):
    assert [verdict for verdict in run_district(seed, solve_count, 40) if verdict.list_violations()] == []


@pytest.mark.parametrize(("seed", "solve_count"), [(190196, 7), (190158, 11)], ids=["store", "charger"])
def test_small_step_hides_no_offset_as_rounding(seed, solve_count):
    assert [verdict for verdict in run_district(seed, solve_count, 40) if verdict.list_violations()] == []


def test_certified_plan_meets_the_bound_on_a_price_that_oscillates():
    """The fourth solve's shift sets the phase of the oscillation at which the fifth ends."""
    for shift_w in (3800, 1600, 4200, 1100):
        district = StressedDistrict(190107, 40)
        driver = district.driver
        for index in range(5):
            step = district.change_inputs()
            driver.shift_w = driver.shift_w.copy()
            driver.shift_w[0, 0] += shift_w * (index == 3)
            driver.run_solve(step)
        assert measure_price_error(driver, measure_schedule(driver).price_errors) <= MAX_PRICE_ERROR


def test_slowly_oscillating_price_is_damped():
    assert [verdict for verdict in run_district(410031, 7, 40) if verdict.list_violations()] == []


def test_missed_rounds_do_not_end_the_test_of_swings():
    assert [verdict for verdict in run_district(314, 12, 40, "grid") if verdict.list_violations()] == []


@mark_known_bug("journal/bugs/bug-sliding-sites-pass-certificate.md")
def test_search_does_not_end_while_two_sites_slide_against_each_other():
    assert [verdict for verdict in run_district(5300118, 11, 40) if verdict.list_violations()] == []


def test_damping_does_not_deny_the_certificate_while_the_grid_connection_misses_rounds():
    verdicts = run_district(150006, 4, 40, "grid")
    assert [verdict for verdict in verdicts if verdict.list_violations() or not verdict.is_certified] == []


@mark_known_bug("no release widens a credit range that binds at a usual price")
def test_credit_range_sets_no_price():
    assert [verdict for verdict in run_district(410033, 4, 40) if verdict.list_violations()] == []


def test_rounding_hides_no_lost_opportunity_at_a_scarcity_price():
    assert [verdict for verdict in run_district(170171, 9, 40) if verdict.list_violations()] == []


def test_cold_solve_leaves_no_gain_beyond_the_bound():
    assert [verdict for verdict in run_district(81041, 1, 40) if verdict.list_violations()] == []


def test_solve_that_a_bid_range_makes_infeasible_is_published_by_its_retry():
    assert [verdict for verdict in run_district(53038, 5, 40) if verdict.list_violations()] == []


@pytest.mark.parametrize(("seed", "solve_count"), [(61375, 8), (61422, 9)], ids=["price", "cost"])
def test_long_search_meets_the_bounds(seed, solve_count):
    assert [verdict for verdict in run_district(seed, solve_count, 40) if verdict.list_violations()] == []


@pytest.mark.parametrize(("seed", "solve_count", "round_ms"), [(53037, 1, 300), (61375, 4, 100)])
def test_search_with_slow_rounds_meets_the_bounds(seed, solve_count, round_ms, monkeypatch):
    monkeypatch.setattr(driver_module, "ROUND_MS", round_ms)
    assert [verdict for verdict in run_district(seed, solve_count, 40) if verdict.list_violations()] == []


@pytest.mark.parametrize(("seed", "solve_count"), [(7020, 6), (140036, 8), (140064, 12)])
def test_losses_do_not_cut_a_real_draw(seed, solve_count):
    assert [verdict for verdict in run_district(seed, solve_count, 40) if verdict.list_violations()] == []


def test_comparison_detects_a_harmless_shift_that_is_dropped(monkeypatch):
    monkeypatch.setattr(releases, "find_overloading_shifts", lambda _, solve: solve.task.shift_w != 0)
    driver = StressedDistrict(1, max_site_count=12).driver
    assert driver.run_step("c").is_published
    assert not driver.run_step("d").is_published and is_feasible(driver)


def test_comparison_detects_prices_that_are_a_tenth_too_high():
    district = StressedDistrict(1, max_site_count=12)
    driver = district.driver
    driver.run_solve(district.change_inputs())
    schedule = driver.state.schedule
    plan = replace(schedule.plan, prices=schedule.plan.prices * 11 // 10)
    driver.state = replace(driver.state, schedule=replace(schedule, plan=plan))
    comparison = measure_schedule(driver)
    assert comparison.lost_opportunity > MAX_LOST_OPPORTUNITY
    assert comparison.price_errors.max() > MAX_PRICE_ERROR


@pytest.mark.parametrize(
    ("site_change_kw", "grid_change_kw", "expected_violation"),
    [(-20, 20, "row that cannot be followed"), (0, 11, "false schedule")],
)
def test_comparison_detects_a_wrong_row_that_costs_little(site_change_kw, grid_change_kw, expected_violation):
    district = StressedDistrict(1, max_site_count=12)
    driver = district.driver
    driver.run_solve(district.change_inputs())
    schedule = driver.state.schedule
    power_w = schedule.plan.power_w.copy()
    power_w[[1, driver.is_grid.argmax()], 0, 40] += [1000 * site_change_kw, 1000 * grid_change_kw]
    driver.state = replace(
        driver.state, schedule=replace(schedule, plan=replace(schedule.plan, power_w=power_w))
    )
    assert Verdict(1, 0, 12, "cold", 1, True, *judge_solve(driver, True)).list_violations() == [
        expected_violation
    ]


def test_driver_detects_a_bid_that_an_agent_would_withhold(monkeypatch):
    driver = StressedDistrict(1, max_site_count=12).driver
    solve_step = driver.solve_step
    monkeypatch.setattr(driver, "solve_step", lambda *arguments: solve_step(*arguments[:3], -arguments[3]))
    with pytest.raises(RuntimeError, match="would withhold a non-convex bid"):
        driver.run_step("c")
