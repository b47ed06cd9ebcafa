"""Under local control, a site takes heat that no supplier repeats only if its own sources lack it."""

import pytest

from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.units import HEAT, HORIZON
from gridquorum.site import specification as spec
from gridquorum.site.control.records import Commitment
from tests.known_bugs import mark_known_bug
from tests.site.builders import create_planner, create_vector
from tests.site.random_sites import START_INTERVAL as START
from tests.site.test_control import Site

LOAD = spec.CurtailableLoad("heat", 1.0, 200, 0.0, 2.0)
BOILER = spec.Generator("heat", 300, 0.05, quadratic_cost=0.0001)
SOURCES = [BOILER, spec.Chp(300, 0.2, 1.25), spec.HeatPump(100, 3.0)]
BEFORE_FIRST_ROW = mark_known_bug("before its first row, a site takes the district's heat as free")


def get_heat_draw_kw(planner, interval):
    return planner.compute_draw_w(interval)[HEAT] / 1000


def create_site_with_row(source, draw_kw):
    site, power_w = Site(LOAD, source), create_vector(0)
    power_w[HEAT] = 1000 * draw_kw
    site.controller.adopt_commitment(Commitment(START + 1, 2, START, START, encode_power_vector(power_w)))
    return site


@pytest.mark.parametrize("has_left", [True, pytest.param(False, marks=BEFORE_FIRST_ROW)])
@pytest.mark.parametrize("source", SOURCES)
def test_site_without_a_row_makes_its_own_heat(source, has_left):
    planner = create_planner(LOAD, source)
    planner.has_left = has_left
    assert get_heat_draw_kw(planner, START) == pytest.approx(0, abs=0.01)
    assert planner.list_controls(range(START, START + HORIZON))[0] == pytest.approx(200, abs=0.01)


def test_load_beyond_the_own_sources_is_drawn_and_not_shed():
    planner = create_planner(LOAD, spec.Generator("heat", 120, 0.05))
    planner.has_left = True
    assert get_heat_draw_kw(planner, START) == pytest.approx(80, abs=0.01)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("draw_kw", [-50, 0, 70, 200])
def test_site_repeats_its_trade_of_heat_after_the_schedule(draw_kw, is_restarted):
    site = create_site_with_row(BOILER, draw_kw)
    site.set_minute(15 * (HORIZON + 2))
    if is_restarted:
        site.restart()
    assert site.compute_set_points().devices["generator"][0].source == "local"
    assert site.list_set_points("generator") == pytest.approx([200 - draw_kw] * 2, abs=0.01)
    assert site.list_set_points("curtailable_load") == pytest.approx([200] * 2, abs=0.01)


def test_site_that_has_left_makes_the_heat_that_it_had_bought():
    site = create_site_with_row(BOILER, 200)
    site.controller.set_exit_interval(START + 1)
    assert site.list_set_points("generator") == pytest.approx([0, 200], abs=0.01)
