"""A step gets its solve in an interval that no schedule covers."""

import pytest

from gridquorum.market.metering import usage
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS
from gridquorum.simulation.events import LoadStep
from tests.known_bugs import mark_known_bug
from tests.market_scenarios.district import District
from tests.market_scenarios.sites import create_generator, create_limit, create_load, create_site


def start_district(kind="grid", has_row=False, profile=(1.0,)):
    grid, feeders = create_limit(kind, 1000)
    feeder = "east" if feeders else None
    plant = create_site("plant", create_load(950, "plant"), feeder=feeder)
    engine = create_site("engine", create_generator(400, 0.8), feeder=feeder)
    district = District(grid, plant, engine, feeders=feeders, profiles={"plant": profile})
    if not has_row:
        # The first block then follows the start of interval 0.
        district.halt_ledger(15.3)
    return district


def get_position(district):
    return district._simulation.state.settlement.positions.get(district.time_ms // INTERVAL_MS)


def start_step(district, delta_kw):
    district.start_event(LoadStep, "plant", market="electricity", delta_kw=delta_kw)
    return [solve.trigger for solve in district.run_until(district.minute + 1) if solve.schedule]


@pytest.mark.parametrize("has_row", [True, False])
@pytest.mark.parametrize("kind", ["grid", "feeder"])
def test_step_beyond_a_limit_is_corrected_within_60_s(kind, has_row):
    district = start_district(kind, has_row)
    district.run_until(2)
    assert Trigger.CORRECTION in start_step(district, 220)
    _, plant_w, engine_w = get_position(district).power_w[:, ELECTRICITY]
    assert plant_w == pytest.approx(950_000 + 220_000 * 13 / 15, rel=0.01)
    assert 990_000 < plant_w + engine_w <= 1_000_000


def test_step_is_corrected_although_its_spans_are_merged(monkeypatch):
    monkeypatch.setattr(usage, "MAX_SPAN_BATCH_COUNT", 0)
    district = start_district()
    district.run_until(10)
    assert start_step(district, 300)[:1] == [Trigger.CORRECTION]


def test_flow_that_is_beyond_a_limit_from_the_start_is_corrected():
    district = start_district(profile=(1.2,))
    assert Trigger.CORRECTION in [solve.trigger for solve in district.run_until(1.5) if solve.schedule]
    assert 990_000 < get_position(district).power_w[1:, ELECTRICITY].sum() <= 1_000_000


def test_step_within_the_limits_starts_a_drift_solve_within_60_s():
    district = start_district()
    district.run_until(2)
    assert start_step(district, -200) == [Trigger.DRIFT]


def test_constant_flow_gets_no_baseline():
    district = start_district()
    assert [solve.trigger for solve in district.run_until(14)] == [Trigger.ROLL]
    assert get_position(district) is None


@mark_known_bug("journal/bugs/bug-step-in-unplanned-interval.md")
def test_step_beyond_a_limit_is_corrected_while_rolls_fail():
    district = start_district(profile=(1.0,) * 50 + (1.9,) * 2)
    district.run_until(2)
    assert Trigger.CORRECTION in start_step(district, 220)
