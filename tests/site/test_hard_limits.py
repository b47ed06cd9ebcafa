import datetime

import pytest

from gridquorum.site import specification as spec
from gridquorum.site.planner import SitePlanner
from tests.site.builders import adopt_answer, create_planner, list_set_points
from tests.site.random_sites import START_INTERVAL


def plan_temperatures(initial_c, hard_max_c, limits_kw=1000):
    """At 1,000 per kWh, cooling costs far more than leaving the band."""
    zone = spec.ThermalZone(
        "electricity", 300, -2.0, 200, 8, 10.0, initial_c, -25.0, -20.0, 1, hard_max_c=hard_max_c
    )
    planner = create_planner(zone, limits=spec.ConnectionLimits(limits_kw, 0))
    adopt_answer(planner, START_INTERVAL, electricity=1000)
    intervals = range(START_INTERVAL, START_INTERVAL + 96)
    powers_kw = [list_set_points(planner, interval)[0].draw_kw[0] for interval in intervals]
    return [planner.project_states(interval + 1)[0] for interval in intervals], powers_kw


def test_no_price_overrides_a_hard_limit():
    assert max(plan_temperatures(-22, None)[0]) > -5
    assert max(plan_temperatures(-22, -18)[0]) == pytest.approx(-18, abs=1e-3)


def test_zone_past_its_hard_limit_cools_at_full_power_until_it_is_back():
    temperatures_c, powers_kw = plan_temperatures(-15, -18)
    assert powers_kw[:5] == pytest.approx([300] * 5, abs=0.01)
    assert max(temperatures_c[6:]) == pytest.approx(-18, abs=1e-3)


def test_connection_limit_outranks_a_hard_limit():
    assert plan_temperatures(-18, -18, limits_kw=50)[1] == pytest.approx([50] * 96, abs=0.01)


def test_restart_inside_a_window_keeps_its_whole_energy():
    load = spec.ShiftableLoad("electricity", 960, 100, datetime.time(0), datetime.time(0))
    first = create_planner(load)
    midnight = START_INTERVAL + 96 - START_INTERVAL % 96
    planner = SitePlanner(first.specification, first.forecast, midnight + 48)
    planner.reset(midnight + 48, START_INTERVAL)
    planner.record_state(0, midnight + 48, 360)
    draws_kw = [list_set_points(planner, midnight + offset)[0].draw_kw[0] for offset in range(48, 96)]
    assert sum(draws_kw) / 4 == pytest.approx(600, abs=0.01)
