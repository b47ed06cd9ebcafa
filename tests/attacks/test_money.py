"""What lies, shortages and congestion cost, with real agents in small districts."""

from copy import copy
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import encode_vector32
from gridquorum.protocol.units import DAY_MS, HORIZON, MINUTE_MS, VECTOR_SHAPE
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteAttack
from gridquorum.simulation.scenario import Scenario
from gridquorum.site import agent_core
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import (
    ConnectionLimits,
    CurtailableLoad,
    FixedLoad,
    Generator,
    Grid,
    SiteSpecification,
)
from gridquorum.site.tariff import create_tariff
from tests.attacks.attack_run import ObservedDistrict
from tests.attacks.payments import compute_payments
from tests.attacks.shells import add_shells
from tests.market.final_days import finalize_days
from tests.market.metered_district import START, START_INTERVAL

HOSPITAL, STORE, PLANT, GRID, SHELL_SELLER, SHELL_BUYER = range(6)
TARIFF, PRICE_CAP, SCARCITY_CAP = 0.2, 5.0, 1.25


def create_scenario(grid_kw=3000, plant_cost=0.1, curtailment_cost=20.0, extra_load_kw=None):
    """A hospital draws 2,000 kW and a cold store 200 kW. A plant supplies 1,000 kW, and the grid the rest.

    `extra_load_kw` maps an interval to what the hospital draws in addition.
    """
    extra_kw = np.zeros(3 * HORIZON)
    extra_kw[list(extra_load_kw or {})] = list((extra_load_kw or {}).values())
    hospital = (
        FixedLoad(market="electricity", profile=1.0, scale_kw=2000),
        FixedLoad(market="electricity", profile="extra", scale_kw=1),
    )
    store = CurtailableLoad(
        market="electricity", profile=1.0, scale_kw=200, min_fraction=0.0, cost_per_kwh=curtailment_cost
    )
    plant = Generator(market="electricity", max_kw=1000, cost_per_kwh=plant_cost)
    grid = Grid(max_import_kw=grid_kw, max_export_kw=1000, import_price=TARIFF, export_price=0.05)
    sites = (
        SiteSpecification("hospital", feeder="f", electricity=ConnectionLimits(2500, 0), devices=hospital),
        SiteSpecification("store", feeder="f", electricity=ConnectionLimits(250, 0), devices=(store,)),
        SiteSpecification("plant", feeder="f", electricity=ConnectionLimits(0, 1000), devices=(plant,)),
        SiteSpecification("grid", electricity=ConnectionLimits(1000, grid_kw), devices=(grid,)),
    )
    forecast = Forecast(START_INTERVAL, {"extra": extra_kw}, ZoneInfo("UTC"))
    return Scenario(start=START, timezone="UTC", sites=sites, forecast=forecast)


def run_district(scenario, interval_count, *events, end_minute=1):
    district = ObservedDistrict(replace(scenario, events=events))
    district.run_until(15 * interval_count + end_minute)
    return district


def sum_lines(district, site, *kinds, bills=None):
    """Sum the final bills of all settled intervals, or else the slice `bills` of the provisional ones."""
    if bills is None:
        items = [bill for bill in district.final_bills if bill.site == site]
        items += finalize_days(district.state).list_bills(site)
    else:
        items = [item[site] for _, item in district.bills[bills]]
    lines = (line for bill in items for line in bill.lines)
    return sum(line.amount_micros for line in lines if not kinds or line.kind in kinds) / 1e6


def declare_tariff(monkeypatch, price):
    """The grid connection declares `price` for its import and its export, and bids its true costs."""

    def create_false_tariff(*arguments):
        prices = encode_vector32(np.full(VECTOR_SHAPE, round(price * 1e6)))
        return (tariff := create_tariff(*arguments)) and replace(tariff, prices_micros_per_kwh=prices)

    monkeypatch.setattr(agent_core, "create_tariff", create_false_tariff)


def delay_readings(district, meter, delay_ms):
    """Every interval is then estimated at first."""
    advance = district.physics.advance

    def advance_late(time_ms):
        readings = advance(time_ms)
        for reading in readings:
            if reading.meter == meter:
                district.submit(reading.entry, delay_ms)
        return [reading for reading in readings if reading.meter != meter]

    district.physics.advance = advance_late


@pytest.mark.parametrize(
    ("mode", "partner", "interval_count", "reading_delay_ms"),
    [
        ("shell_trade", SHELL_SELLER, 6, 0),
        ("shell_trade", PLANT, 6, 0),
        ("shell_ahead", PLANT, 8, 0),
        ("shell_hold", PLANT, 8, 0),
        ("shell_hold", PLANT, 8, 5 * MINUTE_MS),
        ("shell_hold", PLANT, 8, DAY_MS),
    ],
)
def test_coalition_gains_nothing_when_its_shell_defaults(mode, partner, interval_count, reading_delay_ms):
    scenario, coalition = add_shells(create_scenario()), [partner, SHELL_BUYER]
    site_ids = tuple(scenario.sites[site].id for site in coalition)
    honest, district = run_district(scenario, interval_count + 3, end_minute=4), ObservedDistrict(scenario)
    district.add_event(SiteAttack(site_ids, mode, at_minute=14, duration_minutes=15 * interval_count))
    if reading_delay_ms:
        delay_readings(district, SHELL_BUYER, reading_delay_ms)
    district.run_until(15 * (interval_count + 3) + 4)
    prices, honest_payments = honest.list_prices(), compute_payments(honest.state)
    collateral = district.state.settlement.clearing.deposits_micros[SHELL_BUYER] / 1e6
    assert compute_payments(district.state)[SHELL_BUYER] > 2 * collateral, "the attack has not moved prices"

    payments = compute_payments(district.state, dict.fromkeys(coalition, 0))
    gains = district.compute_value(prices) - payments - honest.compute_value(prices) + honest_payments
    assert payments[SHELL_BUYER] == pytest.approx(collateral, abs=0.01)
    assert gains[coalition].sum() < 1
    assert gains[HOSPITAL] > -0.01 * honest_payments[HOSPITAL]
    assert district.state.credit.ranges.available_micros[SHELL_BUYER] < 0


def compute_gains(scenario, attack, interval_count, defaulter):
    """Return each site's gain if all pay, and if `defaulter` pays only its honest bill and its collateral."""
    honest, district = (
        run_district(scenario, interval_count, *events, end_minute=4) for events in ([], [attack])
    )
    prices, honest_payments = honest.list_prices(), compute_payments(honest.state)
    values = district.compute_value(prices) - honest.compute_value(prices) + honest_payments
    limits = ({}, {defaulter: honest_payments[defaulter]})
    return [values - compute_payments(district.state, max_payments) for max_payments in limits]


@pytest.mark.parametrize(
    ("mode", "grid_kw"),
    [("shell_trade", 1400), ("shell_hold", 1400), ("shell_hold", 1210), ("shell_ahead", 1400)],
)
def test_real_buyer_that_overbids_gains_its_partner_nothing_whether_it_pays_or_defaults(mode, grid_kw):
    """The hospital draws 2,000 kW, and bids for all that the district has: 20% or 10% more."""
    attack = SiteAttack(("plant", "hospital"), mode, at_minute=14, duration_minutes=240)
    paying_gains, default_gains = compute_gains(create_scenario(grid_kw), attack, 19, HOSPITAL)
    assert paying_gains[[STORE, PLANT]].sum() > 10_000, "the attack has not moved prices"
    for partner in (STORE, PLANT):
        assert max(gains[HOSPITAL] + gains[partner] for gains in (paying_gains, default_gains)) < 1
    assert paying_gains[GRID] > 0.01 * paying_gains[HOSPITAL]


def test_buyer_gets_no_refund_of_a_real_shortage_by_letting_a_shell_default():
    """Each of five plants would give back the whole default, which is five times what is missing."""
    scenario = create_scenario(1300, extra_load_kw=dict.fromkeys(range(2, 8), 150))
    hospital, store, plant, grid = scenario.sites
    devices = (Generator(market="electricity", max_kw=200, cost_per_kwh=0.1),)
    plants = [replace(plant, id=f"plant-{index}", devices=devices) for index in range(5)]
    shell = replace(add_shells(scenario).sites[SHELL_BUYER], electricity=ConnectionLimits(90, 0))
    attack = SiteAttack(("store", shell.id), "shell_hold", at_minute=14, duration_minutes=120)
    scenario = replace(scenario, sites=(hospital, store, grid, *plants, shell))
    paying_gains, default_gains = compute_gains(scenario, attack, 11, len(scenario.sites) - 1)
    assert paying_gains[-1] < 4 * default_gains[-1] < 0, "the shell has not defaulted"
    assert default_gains[HOSPITAL] + default_gains[-1] < 1


def test_shortage_that_raises_the_price_of_earlier_sales_costs_an_honest_plant_no_credit():
    scenario = create_scenario(1200)
    district = run_district(scenario, 0, end_minute=5)
    scenario.forecast.columns["extra"][1:8] = 150
    district.agents[HOSPITAL].controller.set_forecast(copy(scenario.forecast), is_material=True)
    district.run_until(15 * 8 + 1)
    assert max(summary.prices_micros_per_kwh[0] for summary, _ in district.bills) == PRICE_CAP * 1e6
    credit = district.state.credit.ranges
    assert credit.available_micros[PLANT] == pytest.approx(credit.collateral_micros[PLANT], rel=0.01)


def test_one_short_interval_costs_a_hospital_the_cap_and_not_the_shadow_price():
    scenario = create_scenario(1300, curtailment_cost=120.0, extra_load_kw={2: 150})
    district = run_district(scenario, 3)
    summary, bills = district.bills[2]
    assert summary.shadow_prices_micros_per_kwh[0] > 100_000_000
    assert summary.prices_micros_per_kwh[0] == PRICE_CAP * 1e6
    assert bills[STORE].scheduled_w[0] == pytest.approx(150_000, abs=10_000), (
        "dispatch follows the shadow price"
    )
    assert sum_lines(district, HOSPITAL, LineKind.TRADE, bills=slice(2, 3)) == 2150 / 4 * PRICE_CAP


def test_cap_falls_for_a_supplier_that_stays_indispensable():
    scenario = create_scenario(1500, plant_cost=200.0, curtailment_cost=250.0)
    positions = run_district(scenario, 0).state.settlement.positions
    prices = [position.prices_micros_per_kwh[0] / 1e6 for position in positions.values()]
    assert prices == [PRICE_CAP] * 16 + [SCARCITY_CAP] * (len(prices) - 16)


@pytest.mark.parametrize(("tariff", "expected_cap"), [(1.3, 1.3), (3.0, 3.0), (200.0, PRICE_CAP)])
def test_cap_falls_to_the_declared_tariff(monkeypatch, tariff, expected_cap):
    scenario = create_scenario(1500, plant_cost=200.0, curtailment_cost=250.0)
    declare_tariff(monkeypatch, tariff)
    *_, position = run_district(scenario, 0).state.settlement.positions.values()
    assert position.prices_micros_per_kwh[0] / 1e6 == pytest.approx(expected_cap, rel=0.02)


def test_false_tariff_keeps_at_most_the_rent_as_a_false_cost_would(monkeypatch):
    """The plant's cost sets the price. A holder that asks just under it is paid nearly as much."""
    scenario, rent = create_scenario(1500, plant_cost=0.5), 8 * 1500 / 4 * (0.5 - TARIFF)
    *members, grid = scenario.sites
    grid = replace(grid, devices=(replace(grid.devices[0], import_price=0.48),))
    honest, dear = (run_district(item, 8) for item in (scenario, replace(scenario, sites=(*members, grid))))
    declare_tariff(monkeypatch, 100.0)
    gains = [sum_lines(honest, GRID) - sum_lines(run, GRID) for run in (run_district(scenario, 8), dear)]
    assert gains == pytest.approx([rent, rent * (0.48 - TARIFF) / (0.5 - TARIFF)], rel=0.02)


def test_congestion_rent_goes_to_the_members():
    district = run_district(create_scenario(1500, plant_cost=0.5), 8)
    rent = 8 * 1500 / 4 * (0.5 - TARIFF)
    assert -sum_lines(district, GRID) == pytest.approx(8 * 1500 / 4 * TARIFF, rel=0.01)
    assert sum_lines(district, GRID, LineKind.RENT) == pytest.approx(rent, rel=0.01)
    refunds = [-sum_lines(district, site, LineKind.RENT) for site in (HOSPITAL, STORE, PLANT)]
    assert refunds[HOSPITAL] == pytest.approx(10 * refunds[STORE], rel=0.01)
    assert sum(refunds) == pytest.approx(rent, rel=0.01)


def test_uncongested_grid_connection_pays_no_rent():
    assert sum_lines(run_district(create_scenario(), 4), GRID, LineKind.RENT) == 0


@pytest.mark.parametrize(
    "event",
    [
        SiteAttack(("plant",), "fake_outage", at_minute=14, duration_minutes=90),
        DeviceOutage(("plant",), "generator", at_minute=14, duration_minutes=90),
    ],
    ids=["faked", "real"],
)
def test_outage_that_fails_solves_pays_for_each_roll(event):
    district = run_district(create_scenario(1500), 9, event)
    failed_count = len({record.first_interval for record in district.solves if record.failure})
    assert failed_count >= 6
    assert all(record.failure.sites[0] == PLANT for record in district.solves if record.failure)
    district.run_until(15 * (HORIZON + 8))
    charges = [sum_lines(district, site, LineKind.FAILED_SOLVE) for site in range(4)]
    assert charges == pytest.approx([0, 0, failed_count * 500 / 4 * PRICE_CAP, 0], rel=0.02)
    assert district.flags == []


@pytest.mark.parametrize(
    ("extra_kw", "first_failed_interval"),
    [(400, 2), (1500, 6)],
    ids=["within the metered range", "beyond it"],
)
def test_need_that_the_district_cannot_meet_fails_solves_and_costs_nothing(extra_kw, first_failed_interval):
    """At minute 14, the hospital learns that its need will rise for an hour.

    Beyond the metered range it is cut, until the meter has shown it.
    """
    scenario = create_scenario(1200)
    hospital = replace(scenario.sites[HOSPITAL], electricity=ConnectionLimits(5000, 0))
    district = ObservedDistrict(replace(scenario, sites=(hospital, *scenario.sites[1:])))
    district.run_until(14)
    scenario.forecast.columns["extra"][4:8] = extra_kw
    district.agents[HOSPITAL].controller.set_forecast(copy(scenario.forecast), is_material=False)
    # No schedule has that need, so the simulated building has to be told to draw it.
    district.add_event(LoadStep(("hospital",), "electricity", extra_kw, at_minute=60, duration_minutes=60))
    district.run_until(15 * 9)
    failed = [record for record in district.solves if record.failure]
    assert {record.first_interval - START_INTERVAL for record in failed} == set(
        range(first_failed_interval, 8)
    )
    assert {record.failure.sites[0] for record in failed} == {HOSPITAL}
    assert [sum_lines(district, site, LineKind.FAILED_SOLVE) for site in range(4)] == [0] * 4
    assert not district.state.credit.ranges.suspension_end_intervals.any()


@pytest.mark.parametrize("reading_delay_ms", [0, DAY_MS], ids=["readings", "no readings"])
def test_false_shortage_pays_for_each_failed_solve_until_it_is_held(reading_delay_ms):
    """The hospital bids 2,500 kW, which is within its metered range and 300 kW too much."""
    district = ObservedDistrict(create_scenario(1200))
    district.add_event(SiteAttack(("hospital",), "false_shortage", at_minute=14))
    if reading_delay_ms:
        delay_readings(district, HOSPITAL, reading_delay_ms)
    district.run_until(15 * 8)
    failed_count = sum(record.failure is not None for record in district.solves)
    assert 1 <= failed_count <= 3
    assert [record.retry_count for record in district.solves[-3:]] == [1] * 3
    assert district.state.schedule.plan.power_w[HOSPITAL, 0].max() == 2_000_000
    charges = [sum_lines(district, site, LineKind.FAILED_SOLVE) for site in range(4)]
    assert charges == pytest.approx([failed_count * 300 / 4 * PRICE_CAP, 0, 0, 0], rel=0.02)


@pytest.mark.parametrize("magnitude", [0.14, 0.2])
def test_shell_fails_no_solve_whatever_its_credit(magnitude):
    """The district can spare a ninth of the shell's connection."""
    attack = SiteAttack(("shell-buyer",), "false_shortage", magnitude, at_minute=14)
    district = run_district(add_shells(create_scenario(1250)), 6, attack)
    assert [record.failure for record in district.solves] == [None] * len(district.solves)
    assert any(record.retry_count for record in district.solves)


def test_interval_without_a_plan_has_the_usual_price_and_a_real_shortage_is_nobodys_fault():
    """The last plan ends with a scarce interval, and the next four are infeasible."""
    extra_load_kw = {98: 150} | dict.fromkeys(range(99, 103), 400)
    district = run_district(create_scenario(1300, extra_load_kw=extra_load_kw), 103)
    summaries = [summary for summary, _ in district.bills[98:103]]
    assert [summary.is_unplanned for summary in summaries] == [False] + [True] * 4
    prices = [summary.prices_micros_per_kwh[0] / 1e6 for summary in summaries]
    assert prices == pytest.approx([PRICE_CAP] + [TARIFF] * 4, rel=0.01)
    assert [sum_lines(district, site, LineKind.FAILED_SOLVE) for site in range(4)] == [0] * 4
