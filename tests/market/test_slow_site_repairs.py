"""A repair's probes do not wait for a small slow site, and the plan still has that site's bid."""

import numpy as np
import pytest

from gridquorum.protocol.outcome import Revision
from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.events import SiteSlow
from gridquorum.site.specification import Generator
from tests.market.plant_district import (
    create_boiler_site,
    create_grid_site,
    create_load,
    create_site,
    list_final_failures,
    start_district,
)


def create_engine_site(site_id, max_kw, min_on_kw, cost_per_kwh):
    engine = Generator(
        "electricity", max_kw, cost_per_kwh, min_on_kw=min_on_kw, start_cost=15, min_up_minutes=60
    )
    return create_site(site_id, engine, electricity=(0, max_kw))


@pytest.mark.parametrize(("delay_ms", "heat_kw"), [(900, 0), (1800, 0), (1200, 1), (1800, 1)])
def test_roll_with_a_repair_is_published_beside_a_slow_fixed_load(delay_ms, heat_kw):
    """Only the smallest engine has a minimum load that fits the rise."""
    sites = (
        create_site("works", create_load(1, profile="load"), electricity=(1500, 0)),
        *(create_engine_site(f"large-{i}", 1000 + 50 * i, 600 + 10 * i, 0.25 + 0.01 * i) for i in range(5)),
        create_engine_site("small", 200, 100, 0.4),
        create_site(
            "kiosk", create_load(1), create_load(heat_kw, "heat"), electricity=(2, 0), heat=(2 * heat_kw, 0)
        ),
        *[create_boiler_site(5)] * heat_kw,
        create_grid_site(500, 0),
    )
    events = (SiteSlow(("kiosk",), delay_ms=delay_ms, at_minute=5),)
    district = start_district(sites, events, {"load": np.full(HORIZON, 400)})
    district.agents[0].planner.forecast.columns["load"][HORIZON + 1 : HORIZON + 12] = 520
    district.run_until(15.2)
    plan = district.state.schedule.plan
    assert list_final_failures(district) == [] and Revision.COMMITMENT in district.solve_ends[-1].revisions
    assert plan.rounds.all() and plan.power_w[0, 0, -1] == 520_000
