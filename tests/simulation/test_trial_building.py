"""A trial's building outlasts the scenario's profiles."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.simulation.trial.building import Building
from gridquorum.site import specification as spec
from gridquorum.site.forecast import Forecast
from tests.deployment.test_live_site import ManualClock
from tests.scenario.builders import NIGHT_LOAD, build_document, build_scenario


def test_building_repeats_the_last_day_after_the_profiles_end(tmp_path):
    scenario, clock = build_scenario(tmp_path, build_document([NIGHT_LOAD])), ManualClock()
    start, zone = scenario.start_interval, spec.ThermalZone("heat", 10, 1.0, 1, 1, "ambient", 0, 0, 30, 1)
    ambient_c = np.repeat([5.0, 12.0], HORIZON)
    scenario = replace(
        scenario,
        sites=(spec.SiteSpecification("site", devices=(zone,)),),
        forecast=Forecast(start, {"ambient": ambient_c}, scenario.forecast.timezone),
        end_interval=start + 2 * HORIZON,
    )
    clock.time_ms = start * INTERVAL_MS
    building = Building(scenario, 0, clock, lambda _: None, None)
    clock.time_ms += 3 * HORIZON * INTERVAL_MS
    [measurement] = building._measure_devices(clock.time_ms)
    assert measurement.temperature_c == pytest.approx(12)
    rows = building._format_forecast(start + 3 * HORIZON).splitlines()[1:]
    assert {row.split(b",")[1] for row in rows} == {b"12.0"}
