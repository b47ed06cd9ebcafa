"""Set-points that track a row out of the devices' reach still keep the site's constraints."""

import numpy as np
import pytest

from gridquorum.protocol.units import HORIZON
from gridquorum.site.planner import SitePlanner
from tests.site.builders import answer_prices, create_vector
from tests.site.random_sites import START_INTERVAL as START
from tests.site.random_sites import create_random_forecast, create_random_site


def create_random_planner(generator):
    site = create_random_site(generator, generator.choice([1.0, 4.0]))
    return SitePlanner(site, create_random_forecast(generator), START)


def assert_draw_within_connection(planner):
    for draw_w, limits in zip(planner.compute_draw_w(START), planner.specification.limits, strict=True):
        assert limits.lower_w - 1 <= draw_w.min() and draw_w.max() <= limits.upper_w + 1


@pytest.mark.parametrize("seed", [37, 201])
def test_local_control_keeps_the_connection_limits_if_a_repeated_supply_is_unreachable(seed):
    generator = np.random.default_rng(seed)
    planner = create_random_planner(generator)
    heat_w = np.rint(generator.uniform(-1, 0.3, HORIZON) * -planner.specification.heat.lower_w)
    planner.repeat_row = lambda _: create_vector(heat=heat_w)
    if seed % 3 == 0:
        planner.timelines[0].set_service(START, False)
        planner.timelines[0].set_service(START + 7, True)
    assert_draw_within_connection(planner)


@pytest.mark.parametrize("seed", [398, 2953])
def test_local_control_keeps_its_constraints_if_the_penalties_are_ill_conditioned(seed):
    generator = np.random.default_rng(seed)
    planner = create_random_planner(generator)
    supply_w = -planner.specification.heat.lower_w * (seed % 2 or 0.1)
    heat_w = np.rint(generator.uniform(-1, 0.3, HORIZON) * supply_w)
    plan = planner._build_problem(START, repeated_heat_kw=heat_w / 1000).find_self_schedule()
    planner.adopt_plan(START, plan)
    assert planner.compute_draw_w(START) == pytest.approx(plan.power_w, abs=1)


@pytest.mark.parametrize("seed", [5527, 6777, 7143, 7163])
def test_set_points_draw_the_power_of_the_nearest_plan_after_an_outage(seed):
    generator = np.random.default_rng(seed)
    planner = create_random_planner(generator)
    prices = generator.uniform(0, 0.5, HORIZON), generator.uniform(0, 0.3, HORIZON)
    row_w = answer_prices(planner.create_problem(START), *prices).power_w
    planner.timelines[0].set_service(START, False)
    plan = planner.adopt_row(START, row_w)
    assert planner.compute_draw_w(START) == pytest.approx(plan.power_w, abs=1)
