"""A site that never answers is held at its last row and fallback, in the market and in the comparison."""

from msgspec.structs import replace
from numpy.testing import assert_array_equal

from gridquorum.market.solve import releases
from tests.oracle.comparison import is_feasible
from tests.oracle.differential import run_district
from tests.oracle.plant_districts import PlantDistrict, Variant
from tests.oracle.test_plant_differential import list_violations


def create_driver(seed):
    driver = PlantDistrict(seed, Variant("random", max_site_count=14)).driver
    driver.fault = "silent"
    return driver


def test_failure_is_not_false_if_only_a_silent_generator_could_balance_the_district():
    driver = create_driver(7120)
    assert not driver.run_step("c").is_published
    assert not is_feasible(driver)
    assert list_violations(driver, is_published=False) == set()
    driver.silent_rows_w.clear()
    assert list_violations(driver, is_published=False) == {"false failure"}


def test_silent_site_follows_its_held_row_with_whole_runs():
    """The window of site 2's batch opens in the last interval of the second plan."""
    driver = create_driver(7123)
    for step in "crr":
        assert driver.run_step(step).is_published
        assert list(driver.silent_rows_w) == [2, 3, 11]
        for site, row_w in driver.silent_rows_w.items():
            assert_array_equal(driver.state.schedule.plan.power_w[site], row_w)
        assert list_violations(driver) == set()
    # The held rows leave a feasible district, so a failure would be false.
    assert list_violations(driver, is_published=False) == {"false failure"}


def test_cut_of_a_fallback_at_a_scarce_price_is_no_failure():
    """With the whole fallbacks, the optimum's heat price reaches 13.9."""
    (verdict,) = run_district(309, 1, 40, "silent")
    assert verdict.is_published
    assert verdict.list_violations() == []


def test_cut_of_a_fallback_at_an_ordinary_price_is_detected(monkeypatch):
    end_sizing = releases.end_sizing

    def cut_last_interval(solve, covered_count):
        task = end_sizing(solve, covered_count)
        cut_w = task.fallback_cuts_w[3].copy()
        cut_w[0, -1] += 5000
        return replace(task, fallback_cuts_w=task.fallback_cuts_w | {3: cut_w})

    monkeypatch.setattr(releases, "end_sizing", cut_last_interval)
    assert run_district(309, 1, 40, "silent")[0].list_violations() == ["false failure"]
