import numpy as np
import pytest

from gridquorum.market.balancing.flow_errors import estimate_errors
from gridquorum.market.balancing.margins import MarginCuts, compute_margins
from gridquorum.market.settlement.positions import Position
from gridquorum.market.topology.feeder_limits import UNLIMITED_W
from gridquorum.market.topology.limit_flows import GRID_LIMIT
from gridquorum.protocol.outcome import Margin, Revision
from gridquorum.protocol.units import HORIZON, VECTOR_SHAPE
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from tests.market.limited_district import (
    GRID,
    LIMIT_KINDS,
    LIMIT_KW,
    get_planned_flows_kw,
    list_imports_kw,
    start_district,
)
from tests.market.metered_district import MeteredDistrict, create_scenario

FEEDER_LIMIT, CHECK_METER, GRID_METER = 1, 3, 2


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_a_plan_uses_the_whole_limit_without_losses_or_errors(kind):
    district = start_district(kind)
    district.run_until(150)
    assert district.state.schedule.plan.margins == ()
    assert get_planned_flows_kw(district).max() == pytest.approx(LIMIT_KW, abs=2)


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_the_margin_covers_the_surveyed_losses(kind):
    district = start_district(kind, feeder_loss_fraction=0.02)
    district.run_until(46)
    assert Margin(0 if kind == "feeder" else None, 0, 20_000, 0) in district.state.schedule.plan.margins
    flows_kw, grid_kw = get_planned_flows_kw(district), -district.state.schedule.plan.power_w[GRID, 0] / 1000
    # The grid's margin bounds its own row, from which the sites' sum may differ by the balance tolerance.
    assert (grid_kw if kind == "grid" else flows_kw).max() == pytest.approx(LIMIT_KW - 20, abs=2)
    assert 1000 * np.abs(flows_kw - grid_kw).max() <= district.state.roster.parameters.balance_tolerance_w
    assert flows_kw[0] == pytest.approx(LIMIT_KW - 20, abs=2)
    assert LIMIT_KW - 5 < list_imports_kw(district)[-1] < LIMIT_KW + 1


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_a_margin_that_cannot_be_kept_gives_way(kind):
    district = start_district(kind, plant_kw=645, feeder_loss_fraction=0.02)
    district.run_until(0.11)
    assert not any(end.failure for end in district.solve_ends)
    assert district.solve_ends[-1].revisions == (Revision.MARGINS,)
    feeders = [margin.feeder for margin in district.state.schedule.plan.margins]
    assert feeders == ([None] if kind == "feeder" else [])


def test_a_positive_shift_does_not_raise_the_import_past_the_contract(monkeypatch):
    """An interval gets no such shift if the last plan has already shown the congestion."""
    monkeypatch.setattr(Position, "congested_grid_w", 0)
    step = LoadStep(sites=("plant",), market="electricity", delta_kw=-200, at_minute=1, duration_minutes=10)
    district = start_district("grid", events=(step,))
    district.run_until(16)
    assert district.state.schedule.plan.shift_w[0, 0] > 15_000
    assert get_planned_flows_kw(district).max() < LIMIT_KW + 2


def meter_intervals(interval_count, lying_meter=None, **keys):
    district = MeteredDistrict(create_scenario([500, 500], **keys))
    if lying_meter is not None:
        district.physics.meters[lying_meter].adversaries.append(ScaledMeter(1.9))
    district.publish()
    district.run(interval_count)
    return district, district.state.balancing.flow_errors_w


def test_the_margin_follows_the_forecast_error():
    _, errors_w = meter_intervals(40, forecast_error_fraction=0.05)
    # The flow's standard deviation is 35 kW, and its upper quartile 24 kW.
    assert ((estimate_errors(errors_w)[:, 0] > 10_000) & (estimate_errors(errors_w)[:, 0] < 45_000)).all()


@pytest.mark.parametrize("meter", [0, GRID_METER, CHECK_METER])
def test_one_lying_meter_adds_only_the_meters_tolerance(meter):
    _, errors_w = meter_intervals(12, meter)
    assert estimate_errors(errors_w).max() <= (0 if meter == 0 else 36_100)


def test_no_errors_take_more_than_a_tenth_of_a_limit():
    district, errors_w = meter_intervals(1)
    limits_w = {
        GRID_LIMIT: np.full((2, 2, HORIZON), UNLIMITED_W),
        FEEDER_LIMIT: np.full((2, 2, HORIZON), 1000),
    }
    limits_w[FEEDER_LIMIT][..., 5] = 0
    margins = compute_margins(
        district.topology, limits_w, errors_w + (1 << 40), np.zeros(VECTOR_SHAPE, np.int64), MarginCuts()
    )
    assert not margins.margins_w[GRID_LIMIT].any()
    assert np.array_equal(margins.margins_w[FEEDER_LIMIT], limits_w[FEEDER_LIMIT] // 10)
