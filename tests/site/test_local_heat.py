"""Under local control, a site takes heat that no supplier repeats only if its own sources lack it."""

import numpy as np
import pytest

from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.units import HEAT, HORIZON
from gridquorum.site import specification as spec
from gridquorum.site.control.records import Commitment
from tests.site.builders import create_planner, create_steps, create_vector, set_outage
from tests.site.random_sites import START_INTERVAL as START
from tests.site.test_control import Site

LOAD = spec.CurtailableLoad("heat", 1.0, 200, 0.0, 2.0)
BOILER = spec.Generator("heat", 300, 0.05, quadratic_cost=0.0001)
SOURCES = [BOILER, spec.Chp(300, 0.2, 1.25), spec.HeatPump(100, 3.0)]
RAMPED_CHP = spec.Chp(300, 0.2, 1.25, ramp_kw=50)
# It needs 100 kW to stay at its `min_c`.
ZONE = spec.ThermalZone("heat", 400, 1.0, 100, 5, 0, 20, 20, 22, 100)


def get_heat_draw_kw(planner, interval):
    return planner.compute_draw_w(interval)[HEAT] / 1000


def create_site_with_row(source, draw_kw):
    site, power_w = Site(LOAD, source), create_vector(0)
    power_w[HEAT] = 1000 * draw_kw
    site.controller.adopt_commitment(Commitment(START + 1, 2, START, START, encode_power_vector(power_w)))
    return site


@pytest.mark.parametrize("has_left", [True, False])
@pytest.mark.parametrize("source", SOURCES)
def test_site_without_a_row_makes_its_own_heat(source, has_left):
    planner = create_planner(LOAD, source)
    planner.has_left = has_left
    assert get_heat_draw_kw(planner, START) == pytest.approx(0, abs=0.01)
    assert planner.list_controls(range(START, START + HORIZON))[0] == pytest.approx(200, abs=0.01)


@pytest.mark.parametrize("sources", [[RAMPED_CHP, BOILER], [RAMPED_CHP]])
def test_site_with_a_ramped_chp_makes_its_own_heat_before_its_first_row(sources):
    assert get_heat_draw_kw(create_planner(LOAD, *sources), START) == pytest.approx(0, abs=0.01)


@pytest.mark.parametrize("has_left", [True, False])
def test_load_beyond_the_own_sources_is_drawn_and_not_shed(has_left):
    planner = create_planner(LOAD, spec.Generator("heat", 120, 0.05))
    planner.has_left = has_left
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


@pytest.mark.parametrize("supply_kw", [50, 100, 300])
@pytest.mark.parametrize(("load", "load_kw"), [(LOAD, 200), (ZONE, 100)])
@pytest.mark.parametrize("source", [BOILER, spec.Chp(240, 0.2, 1.25), spec.HeatPump(100, 3.0)])
def test_supplier_serves_its_own_load_first_and_supplies_the_rest(source, load, load_kw, supply_kw):
    planner = create_planner(load, source)
    planner.repeat_row = lambda _: create_vector(heat=-1000 * supply_kw)
    assert planner.list_controls(range(START, START + 1))[0] == pytest.approx(load_kw, abs=0.1)
    assert get_heat_draw_kw(planner, START) == pytest.approx(-min(supply_kw, 300 - load_kw), abs=0.1)


def test_supplier_repeats_a_supply_that_needs_its_store():
    planner = create_planner(LOAD, BOILER, spec.Storage("heat", 1000, 200, 500, 0.8, cost_per_kwh=0.05))
    planner.repeat_row = lambda _: create_vector(heat=-1000 * create_steps((250, 4)))
    assert get_heat_draw_kw(planner, START)[:5] == pytest.approx([-250] * 4 + [0], abs=0.1)
    assert planner.list_controls(range(START, START + HORIZON))[0] == pytest.approx(200, abs=0.1)


def test_supplier_without_a_source_pauses_its_zone_for_the_supply():
    planner = create_planner(ZONE, spec.FixedLoad("heat", 1.0, -60))
    planner.repeat_row = lambda _: create_vector(heat=1000 * create_steps((200, 8), (-60, 2), (200, 86)))
    assert get_heat_draw_kw(planner, START)[8:10] == pytest.approx(-60, abs=0.1)


def test_store_replaces_a_tripped_boiler_before_any_unsupplied_draw():
    planner = create_planner(LOAD, BOILER, spec.Storage("heat", 400, 100, 200, 0.95))
    planner.repeat_row = lambda _: create_vector()
    set_outage(planner, "generator", START, True)
    assert get_heat_draw_kw(planner, START)[0] == pytest.approx(100, abs=0.1)


@pytest.mark.parametrize("seed", range(12))
def test_goals_keep_their_order_whatever_the_costs(seed):
    generator = np.random.default_rng(seed)
    load_cost, fuel_cost, cycle_cost = 10 ** generator.uniform(-3, 0.5, 3)
    source_kw, supply_kw, efficiency = generator.uniform((20, 0, 0.7), (280, 100, 1)).tolist()
    planner = create_planner(
        spec.CurtailableLoad("heat", 1.0, 200, 0.0, load_cost),
        spec.Generator("heat", source_kw, fuel_cost),
        spec.Storage("heat", 400, 300, 200, efficiency, cost_per_kwh=cycle_cost),
    )
    planner.repeat_row = lambda _: create_vector(heat=-1000 * supply_kw)
    load_kw, output_kw, _ = planner.list_controls(range(START, START + HORIZON))
    draw_kw, stored_kwh = get_heat_draw_kw(planner, START), planner.project_states(START + HORIZON)[2]
    assert load_kw == pytest.approx(200, abs=0.01)
    # The store covers a deficit until it is empty, and its final level stays if there is none.
    deficit_kwh = 24 * (200 + supply_kw - source_kw)
    assert (draw_kw + supply_kw).sum() / 4 == pytest.approx(max(deficit_kwh - 200 * efficiency, 0), abs=0.1)
    assert stored_kwh == pytest.approx(np.clip(200 - deficit_kwh / efficiency, 0, 200), abs=0.1)
    assert output_kw == pytest.approx(min(source_kw, 200 + supply_kw), abs=0.01)
    if source_kw < 200:
        assert draw_kw.min() >= -0.01 and draw_kw[0] == pytest.approx(0, abs=0.01)
        assert np.diff(draw_kw).min() >= -0.01


def test_heat_that_no_site_takes_is_dumped():
    planner = create_planner(spec.Generator("heat", 300, 0.05, min_kw=100), spec.HeatDump(200, 0.01))
    assert get_heat_draw_kw(planner, START) == pytest.approx(0, abs=0.01)
