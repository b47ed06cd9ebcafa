"""Small parks at their import limit, which HiGHS can plan although both roundings of the relaxation fail."""

from tests.known_bugs import mark_known_bug
from tests.oracle.driver import Driver
from tests.oracle.parks import build_park
from tests.oracle.plant_rules import list_broken_rules


def run_park(seed, steps="c"):
    """Return the driver, and whether each solve was published."""
    scenario = build_park(seed)
    driver = Driver(scenario, scenario.start_interval)
    return driver, [driver.run_step(step).is_published for step in steps]


def test_parks_publish_set_points_that_their_plant_can_follow():
    """They need a batch beside an engine, a CHP's heat, another engine than the cheapest, and a ramp."""
    for seed in (1, 5, 20, 27):
        driver, outcomes = run_park(seed, "cr")
        assert outcomes == [True, True], f"seed {seed}"
        scenario, states = driver.scenario, driver.describe_inputs().states
        for (site, index), power_kw in driver.plant.list_planned_set_points(driver.interval).items():
            device, state = scenario.sites[site].devices[index], states[scenario.sites[site].id][index]
            assert not list_broken_rules(device, state, scenario.forecast, driver.interval, power_kw)


@mark_known_bug("journal/bugs/bug-repair-misses-feasible-plan.md")
def test_hardest_parks_publish_in_their_first_solve():
    assert all(run_park(seed)[1] == [True] for seed in (25, 115, 246, 365))
