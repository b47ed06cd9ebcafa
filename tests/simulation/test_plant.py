"""Simulated plant refuses what real plant cannot follow, and counts it."""

import datetime

import pytest
from msgspec.structs import replace

from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.physics.equipment import SimulatedDevice
from gridquorum.site import specification as spec
from gridquorum.site.devices.unit import UnitModel
from gridquorum.site.forecast import Forecast
from tests.market.limited_district import FLEXIBLE_SITE, start_district
from tests.site.random_sites import START_INTERVAL as START
from tests.site.random_sites import UTC

ENGINE = spec.Generator("electricity", 100, 0.1, min_on_kw=40, min_up_minutes=45, min_down_minutes=30)
BATCH = spec.BatchLoad("electricity", 50, 45, datetime.time(0), datetime.time(6))


@pytest.mark.parametrize(
    ("device", "set_points_kw", "expected_kw", "expected_rules"),
    [
        (ENGINE, [60, 40, 99, 0, 0, 50], [60, 40, 99, 0, 0, 50], []),
        (ENGINE, [60, 10, 60], [60, 40, 60], ["min_load"]),
        (ENGINE, [60, 0, 0, 0], [60, 40, 40, 0], ["min_up_time"] * 2),
        (ENGINE, [60, 60, 60, 0, 60, 60], [60, 60, 60, 0, 0, 60], ["min_down_time"]),
        (BATCH, [50, 50, 50, 0], [50, 50, 50, 0], []),
        (BATCH, [50, 0, 20, 0], [50, 50, 50, 0], ["batch_run", "min_load"]),
    ],
)
def test_device_follows_only_what_its_interlocks_allow(device, set_points_kw, expected_kw, expected_rules):
    simulated = SimulatedDevice(device, Forecast(START, {}, UTC), START * INTERVAL_MS)
    simulated.set_controls({START + index: {"power_kw": kw} for index, kw in enumerate(set_points_kw)})
    intervals = range(START, START + len(set_points_kw))
    assert abs(simulated.compute_draw_kw(intervals)[0]).tolist() == expected_kw
    simulated.advance(intervals.stop * INTERVAL_MS)
    assert [rule for _, rule in sorted(simulated.plant.broken_set_points)] == expected_rules


@pytest.mark.parametrize(("device", "expected_kw"), [(ENGINE, [60, 40, 40, 40]), (BATCH, [50, 50, 50, 0])])
def test_device_without_set_points_finishes_its_run(device, expected_kw):
    simulated = SimulatedDevice(device, Forecast(START, {}, UTC), START * INTERVAL_MS)
    simulated.set_controls({START: {"power_kw": expected_kw[0]}})
    assert abs(simulated.compute_draw_kw(range(START, START + 4))[0]).tolist() == expected_kw
    simulated.advance((START + 4) * INTERVAL_MS)
    assert not simulated.plant.broken_set_points


def test_district_meters_what_its_plant_does_and_counts_the_broken_set_points(monkeypatch):
    monkeypatch.setattr(UnitModel, "limit_controls", lambda *_: [10.0])
    district = start_district("grid", (replace(ENGINE, cost_per_kwh=0.9),))
    district.run_until(31)
    assert district.physics.buildings.compute_power_w()[FLEXIBLE_SITE, 0] == -40_000
    assert district.broken_set_point_count == 2
