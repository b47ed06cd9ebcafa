"""Members keep their own suppliers, and share only a limit, which has no agent, meter or account."""

import pytest
from msgspec.structs import replace
from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import ConnectionIncrease, ParameterChange
from gridquorum.protocol.genesis import sign_card
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.shared_limit import SHARED_LIMIT_ID
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.events import LoadStep, SiteAttack
from gridquorum.simulation.scenario import SharedLimitTable
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import Pv, Tariff
from tests.known_bugs import mark_known_bug
from tests.market_scenarios.sites import (
    create_flexible_load,
    create_generator,
    create_load,
    create_profile,
    create_site,
)

FIRST_HOUR = range(4)


def create_member(site_id, import_price, *devices, export_price=0.0, **keys):
    return replace(create_site(site_id, *devices, **keys), tariff=Tariff(import_price, export_price))


def start_hub(start_district, peak_kw=300, limit_kw=600, excess_price=0.0, **keys):
    """The works needs 300 kW, and `peak_kw` in the first hour. The depot's 200 kW are worth 0.60 per kWh."""
    district = start_district(
        create_member("works", 0.2, create_load(1, "load"), electricity=(1000, 0)),
        create_member("depot", 0.25, create_flexible_load(200, 0.6)),
        shared_limit=SharedLimitTable(limit_kw, 0, excess_price),
        profiles={"load": create_profile(300, peak_kw, FIRST_HOUR)},
        **keys,
    )
    district.run_until(-14)
    return district


def get_flow_kw(district, interval):
    return sum(district.get_metered_kw(site_id, interval) for site_id in ("works", "depot"))


def list_corrections(solves):
    return [solve for solve in solves if solve.trigger == Trigger.CORRECTION]


def test_day_within_the_limit_bills_nothing(start_district):
    district = start_hub(start_district)
    assert district.schedule.summary.is_certified
    assert district.schedule.held_sites == []
    district.run_until(1)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=80, duration_minutes=20)
    district.run_until(31)
    assert len(district.bills) == 2, "the bills have waited for a meter"
    assert not district.schedule.shift_kw.any()
    district.finish_day()
    assert [
        bill.lines for bills in district.bills + district.final_bills for bill in bills.values() if bill.lines
    ] == []
    assert district.list_flags() == []
    assert not any(bill.is_estimated for bills in district.bills for bill in bills.values())


def test_bills_have_only_the_congestion_price(start_district):
    """The depot's load is worth 0.35 beyond its tariff. The rent of 210.00 returns by the day's energy."""
    district = start_hub(start_district, peak_kw=500)
    prices = district.schedule.prices[ELECTRICITY]
    assert prices[FIRST_HOUR] == approx(0.35, rel=0.02)
    assert not prices[4:].any()
    assert district.schedule.power_kw["depot"][ELECTRICITY, FIRST_HOUR] == approx(100, abs=1)
    district.finish_day()
    for site_id, trade, energy_kwh in (("works", 175, 7400), ("depot", 35, 4700)):
        assert district.sum_final_lines(site_id, LineKind.TRADE) == approx(trade, rel=0.02)
        assert district.sum_final_lines(site_id, LineKind.RENT) == approx(-210 * energy_kwh / 12100, rel=0.02)
    assert district.sum_final_lines("works") + district.sum_final_lines("depot") == approx(0, abs=1e-5)
    assert not any(bills[SHARED_LIMIT_ID].lines for bills in district.bills + district.final_bills)


def test_export_limit_curtails_the_worse_tariff(start_district):
    roofs = (
        create_member(site_id, 0.2, Pv(1.0, 300), export_price=price, electricity=(0, 300))
        for site_id, price in (("hall", 0.08), ("barn", 0.03))
    )
    district = start_district(*roofs, shared_limit=SharedLimitTable(0, 400))
    district.run_until(-14)
    assert district.schedule.power_kw["barn"][ELECTRICITY] == approx(-100, abs=1)
    assert district.schedule.prices[ELECTRICITY] == approx(-0.03, abs=0.001)


@pytest.mark.parametrize("resolution_wh", [1, 100])
def test_load_step_is_corrected_from_the_members_meters(start_district, resolution_wh):
    district = start_hub(start_district, meter_resolution_wh=resolution_wh)
    district.run_until(1)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=250, duration_minutes=14)
    corrections = list_corrections(district.run_until(15.1))
    assert 60 * (corrections[0].end_minute - 1) < 60
    assert 585 <= get_flow_kw(district, 0) <= 600 + 0.008 * resolution_wh
    # It buys its whole step at the depot's price.
    assert district.sum_lines("works") == approx(0.35 * 250 * 14 / 60, rel=0.1)


def test_silent_meter_stops_no_correction_and_pays_for_its_room(start_district):
    district = start_hub(start_district, peak_kw=500)
    district.run_until(0.1)
    district.delay_readings("depot", 59.8, is_lost=True)
    district.run_until(16)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=50, duration_minutes=14)
    assert list_corrections(district.run_until(30))
    district.run_until(61)
    district.finish_day()
    works, depot = (district.final_bills[0][site_id].energies[ELECTRICITY] for site_id in ("works", "depot"))
    assert 4 * (works.metered_wh[1] + depot.metered_wh[1]) / 1000 == approx(598, abs=2)
    # Its connection has 400 kW, and it has drawn 88 kWh in that hour.
    assert district.sum_final_lines("depot", LineKind.UNMETERED) == approx(0.35 * (400 - 88), rel=0.03)


def test_late_readings_pay_for_the_overrun_that_they_have_hidden(start_district):
    district = start_hub(start_district)
    district.run_until(15.1)
    district.delay_readings("works", 16)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=300, duration_minutes=14.9)
    assert list_corrections(district.run_until(32)) == []
    district.finish_day()
    excess_kwh = (300 * 14.9 / 15 - 100) / 4
    price_cap = district.genesis.parameters.billing.price_cap_micros_per_kwh / 1e6
    assert district.sum_final_lines("works", LineKind.OVERRUN) == approx(price_cap * excess_kwh, rel=0.01)
    assert district.sum_final_lines("depot", LineKind.OVERRUN, LineKind.UNMETERED) == 0
    assert district.sum_final_lines("depot") == approx(-district.sum_final_lines("works"), abs=1e-5)


def test_meter_that_reads_high_pays_for_the_relief(start_district):
    district = start_hub(start_district)
    district.run_until(1)
    district.start_event(SiteAttack, "works", mode="meter_scale", magnitude=1.7, duration_minutes=14)
    assert list_corrections(district.run_until(15.1))
    assert district.sum_lines("depot") < 0
    assert district.sum_lines("works") >= -district.sum_lines("depot")


def test_margin_follows_the_members_forecast_errors(start_district):
    district = start_hub(start_district)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=20)
    district.run_until(15 * 9 + 1)
    district.change_forecast("works", "load", 500, [20])
    district.run_until(15 * 9 + 2)
    column = 20 - district.schedule.first_interval
    assert district.schedule.power_kw["depot"][ELECTRICITY, column] == approx(600 - 500 - 20, abs=1)


def test_quorum_changes_the_limit(start_district):
    district = start_hub(start_district)
    district.run_until(1)
    district.approve_change(ParameterChange(0, {"shared_limit.max_import_w": 400_000}))
    district.run_until(15.1)
    assert district.schedule.power_kw["depot"][ELECTRICITY] == approx(100, abs=1)
    assert get_flow_kw(district, 0) == approx(399, abs=1.5)


def test_overrun_counts_from_the_limit_at_the_end_of_its_interval(start_district):
    """The limit rises during the second interval, and again just after it, before its provisional run."""
    district = start_hub(start_district)
    district.run_until(15.1)
    district.approve_change(ParameterChange(0, {"shared_limit.max_import_w": 700_000}))
    district.delay_readings("works", 16)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=300, duration_minutes=14.9)
    district.run_until(30.2)
    district.approve_change(ParameterChange(1, {"shared_limit.max_import_w": 900_000}))
    district.run_until(32)
    district.finish_day()
    excess_kwh = (300 * 14.9 / 15 - 200) / 4
    price_cap = district.genesis.parameters.billing.price_cap_micros_per_kwh / 1e6
    assert district.sum_final_lines("works", LineKind.OVERRUN) == approx(price_cap * excess_kwh, rel=0.01)


def test_later_connection_changes_no_earlier_bill(start_district):
    district = start_hub(start_district, peak_kw=500)
    district.run_until(0.1)
    district.delay_readings("depot", 59.8, is_lost=True)
    district.run_until(65)
    card = district.genesis.sites[1]
    bounds = (replace(card.bounds[ELECTRICITY], max_draw_w=450_000), *card.bounds[1:])
    card = sign_card(replace(card, bounds=bounds), district.get_site_keys("depot").owner)
    district.approve_change(ConnectionIncrease(card))
    district.run_until(66)
    assert not district.rejection_counts
    district.finish_day()
    assert district.sum_final_lines("depot", LineKind.UNMETERED) == approx(0.35 * (400 - 100), rel=0.03)


def test_excess_price_lets_a_plan_pass_the_limit(start_district):
    district = start_hub(start_district, peak_kw=700, excess_price=0.9)
    assert district.schedule.power_kw[SHARED_LIMIT_ID][ELECTRICITY, FIRST_HOUR] == approx(-700, abs=1)
    assert district.schedule.prices[ELECTRICITY, FIRST_HOUR] == approx(0.9, rel=0.02)


def test_nested_feeders_add_their_premiums_to_the_congestion_price(start_district):
    """Each of the three limits curtails one load. The tariff is 0.20, and all rent returns."""
    district = start_district(
        create_member("inner", 0.2, create_flexible_load(200, 0.9), feeder="inner"),
        create_member("outer", 0.2, create_flexible_load(200, 0.6), feeder="outer"),
        create_member("root", 0.2, create_flexible_load(200, 0.3)),
        shared_limit=SharedLimitTable(350, 0),
        feeders=(
            FeederSpecification("outer", FlowLimits(250, 0)),
            FeederSpecification("inner", FlowLimits(100, 0), parent="outer"),
        ),
    )
    district.run_until(-14)
    district.finish_day()
    terms = {"inner": (100, 0.7), "outer": (150, 0.4), "root": (100, 0.1)}
    for site_id, (power_kw, price) in terms.items():
        assert district.get_metered_kw(site_id, 0) == approx(power_kw, abs=1)
        assert district.sum_final_lines(site_id, LineKind.TRADE) == approx(24 * power_kw * price, rel=0.03)
    assert sum(map(district.sum_final_lines, terms)) == approx(0, abs=1e-5)


def start_switchable_hub(start_district):
    """The first hour lacks 50 kW, and the generator's minimum load is 100 kW."""
    generator = create_generator(300, 0.4, min_on_kw=100, start_cost=5)
    district = start_district(
        create_member("works", 0.2, create_load(1, "load"), electricity=(1000, 0)),
        create_member("plant", 0.2, generator, export_price=0.1),
        shared_limit=SharedLimitTable(600, 0),
        profiles={"load": create_profile(300, 650, FIRST_HOUR)},
    )
    district.run_until(-14)
    return district


def test_switchable_generator_runs_only_while_the_limit_needs_it(start_district):
    supply_kw = -start_switchable_hub(start_district).schedule.power_kw["plant"][ELECTRICITY]
    assert supply_kw[FIRST_HOUR] == approx(100, abs=1)
    assert not supply_kw[4:].any()


@mark_known_bug("the minimum load takes the flow below the limit, whose price is then 0")
def test_switchable_generator_is_paid_for_its_relief(start_district):
    """The 50 kWh that the limit needs cost it 0.30 more than its supplier pays."""
    district = start_switchable_hub(start_district)
    district.finish_day()
    assert district.sum_final_lines("plant", LineKind.TRADE) <= -0.98 * 50 * 0.3
