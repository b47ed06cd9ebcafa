"""A step gets its solve in an interval that no schedule covers."""

import pytest

from gridquorum.market.metering import usage
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS
from gridquorum.simulation.events import LoadStep
from tests.known_bugs import mark_known_bug
from tests.market_scenarios.district import District
from tests.market_scenarios.sites import create_generator, create_grid, create_limit, create_load, create_site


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


@pytest.mark.parametrize("delta_kw", [0, -200, 40])
def test_flow_within_the_limits_gets_no_baseline(delta_kw):
    """There is no plan to drift from, and so nothing to repay."""
    district = start_district()
    district.run_until(2)
    assert start_step(district, delta_kw) == []
    assert district.run_until(14) == []
    assert get_position(district) is None


@mark_known_bug("journal/bugs/bug-step-in-unplanned-interval.md")
def test_step_beyond_a_limit_is_corrected_while_rolls_fail():
    district = start_district(profile=(1.0,) * 50 + (1.9,) * 2)
    district.run_until(2)
    assert Trigger.CORRECTION in start_step(district, 220)


def run_with_late_depot(shares, delay_minute, kinds=(), **keys):
    """The depot draws `shares` of 400 kW in interval 0 and later. Its readings wait until `delay_minute`."""
    district = District(
        create_grid(1000),
        create_site("plant", create_load(500)),
        create_site("office", create_load(450 - 400 * shares[0])),
        create_site("depot", create_load(400, "depot")),
        create_site("engine", create_generator(600, 0.8)),
        profiles={"depot": (shares[0],) + (shares[1],) * 95},
        **keys,
    )
    district.halt_ledger(15.3)
    district.delay_readings("depot", delay_minute - district.minute)
    district.run_until(3)
    district.start_event(LoadStep, "plant", market="electricity", delta_kw=220)
    triggers = [solve.trigger for solve in district.run_until(4)]
    district.run_until(18)
    return triggers, {site: district.sum_lines(site, *kinds) for site in ("plant", "office", "depot")}


@pytest.mark.parametrize("delay_minute", [1, 2.5, 19])
@pytest.mark.parametrize("share", [0, 1])
def test_sites_without_a_step_pay_the_usual_price_whatever_their_next_rows_and_delays(share, delay_minute):
    triggers, amounts = run_with_late_depot((share, 1 - share), delay_minute)
    assert (Trigger.CORRECTION in triggers) == (delay_minute < 3)
    assert amounts["office"] == pytest.approx((450 - 400 * share) / 4 * 0.15, abs=0.05)
    if delay_minute < 15:
        assert amounts["depot"] == pytest.approx(400 * share / 4 * 0.15, abs=0.05)


@pytest.mark.parametrize("delta_kw", [-300, -1140])
def test_unused_baseline_is_not_refunded_at_the_correction_s_price(delta_kw):
    """The plant's 1,140 kW start the engine at 0.80, and then fall."""
    district = start_district(profile=(1.2,))
    district.run_until(4)
    district.start_event(LoadStep, "plant", market="electricity", delta_kw=delta_kw)
    district.run_until(18)
    drawn_kwh = (1140 + delta_kw * 11 / 15) / 4
    assert district.sum_lines("plant") >= 0.99 * 0.15 * drawn_kwh


def test_sites_share_an_excess_of_their_means_by_their_draws():
    """By the depot's first reading, the step has lasted 2 of 5 minutes, and the means sum to 1,038 kW."""
    _, amounts = run_with_late_depot((1, 0), 5)
    assert 15 < amounts["depot"] <= 400 / 4 * (0.15 + (0.8 - 0.15) * 38 / 1038)
    assert amounts["office"] == pytest.approx(amounts["depot"] / 8, rel=0.01)


@pytest.mark.parametrize("keys", [{"meter_resolution_wh": 1000}, {"meter_sample_age_ms": 1000}])
def test_meter_s_error_is_not_traded_at_the_correction_s_price(keys):
    """The tolerance is two units of the coarse register at the usual price. Fees are as with a plan."""
    _, amounts = run_with_late_depot((0.3, 1), 0, (LineKind.TRADE, LineKind.DEVIATION), **keys)
    assert (amounts["office"], amounts["depot"]) == pytest.approx((330 / 4 * 0.15, 120 / 4 * 0.15), abs=0.3)


@mark_known_bug("journal/bugs/bug-step-in-unplanned-interval.md")
def test_step_beyond_a_limit_is_corrected_while_a_meter_is_silent():
    assert Trigger.CORRECTION in run_with_late_depot((1, 1), 19)[0]
