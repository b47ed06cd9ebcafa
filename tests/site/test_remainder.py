"""A plan for the rest of an interval: its first value is the mean that the equipment then really delivers."""

import numpy as np
import pytest

from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.units import HORIZON
from gridquorum.site.control.records import Commitment
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import Remainder
from gridquorum.site.specification import Grid, Storage
from tests.site.builders import answer_prices, create_steps
from tests.site.random_sites import START_INTERVAL as START
from tests.site.random_sites import create_random_forecast, create_random_site
from tests.site.test_control import FREEZER, GENERATOR, Site

SCARCITY = 0.1 + create_steps((20, 1))


def correct(site, minute, prices=SCARCITY):
    site.set_minute(minute)
    planner, interval = site.controller.planner, site.controller.interval
    remainder = Remainder(1 - minute % 15 / 15, planner.compute_draw_w(interval)[:, 0])
    plan = answer_prices(planner.create_problem(interval, remainder=remainder), prices)
    height = site.controller.record.commitments[-1].height + 1
    commitment = Commitment(height, height, interval, interval, encode_power_vector(plan.power_w))
    site.controller.adopt_commitment(commitment, plan)
    return plan


@pytest.mark.parametrize("seed", range(40))
def test_set_points_deliver_the_bid_s_mean(seed):
    generator = np.random.default_rng(seed)
    specification = create_random_site(generator)
    planner = SitePlanner(specification, create_random_forecast(generator), START)
    planner.adopt_plan(
        START, answer_prices(planner.create_problem(START), generator.uniform(0, 0.3, HORIZON))
    )
    interval, fraction = START + int(generator.integers(1, 40)), generator.uniform(0.04, 0.99)
    before_w, error_w = planner.compute_draw_w(interval)[:, 0], np.array([1000, 0])
    problem = planner.create_problem(interval, remainder=Remainder(fraction, before_w + error_w))
    plan = answer_prices(problem, generator.uniform(-1, 3, HORIZON))
    planner.adopt_plan(interval, plan)
    after_w = planner.compute_draw_w(interval)
    if not any(isinstance(device, Grid) for device in specification.devices) and not problem.warnings:
        mean_w = error_w + (1 - fraction) * before_w + fraction * after_w[:, 0]
        assert plan.power_w[:, 0] == pytest.approx(mean_w, abs=3)
    # The projected states rule out none of the set-points.
    for timeline in planner.timelines:
        state = timeline.project_state(planner.forecast, interval)
        if state is not None:
            timeline.record_state(interval, state, timeline.get_elapsed_fraction(interval))
    assert planner.compute_draw_w(interval) == pytest.approx(after_w, abs=30)


def test_store_gives_only_what_it_has_charged_so_far_also_after_a_restart():
    site = Site(Storage("electricity", 400, 200, 0), prices=0.1 + create_steps((-0.09, 4)))
    assert site.list_set_points("storage", "charge_kw")[0] == pytest.approx(200, abs=0.1)
    plan = correct(site, 5)
    assert plan.power_w[0, 0] == pytest.approx(0, abs=100)
    set_points = site.compute_set_points()
    assert site.list_set_points("storage", "discharge_kw")[0] == pytest.approx(100, abs=0.1)
    site.restart()
    assert site.compute_set_points() == set_points
    assert site.controller.planner.project_states(START + 1) == pytest.approx([0], abs=0.05)


def test_generator_ramps_no_faster_within_an_interval():
    site = Site(GENERATOR, FREEZER, prices=np.zeros(HORIZON))
    correct(site, 21)
    assert site.list_set_points("generator")[:2] == pytest.approx([30, 80], abs=0.1)
    # The first correction has used the ramp of the whole remainder.
    for minute in (21.5, 25):
        correct(site, minute)
        assert site.list_set_points("generator")[0] == pytest.approx(30, abs=0.1)
        site.restart()
