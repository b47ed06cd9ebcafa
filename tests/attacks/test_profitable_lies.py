"""A lie about contributions may pay only if an honest site could sign it, and then only within a bound."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.settlement.utility_accounts import settle_invoice
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.payments import UtilityInvoice
from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.events import DeviceOutage, SiteAttack
from gridquorum.site.specification import CurtailableLoad, Generator, HeatPump
from tests.attacks import provoked_corrections
from tests.attacks.payments import compute_payments, deliver_positions
from tests.attacks.shells import add_shells
from tests.attacks.test_money import (
    GRID,
    HOSPITAL,
    PLANT,
    PRICE_CAP,
    SHELL_SELLER,
    STORE,
    TARIFF,
    compute_gains,
    create_scenario,
    declare_tariff,
    run_district,
    sum_lines,
)
from tests.market.final_days import finalize_days
from tests.market.plant_district import create_grid_site, create_load, create_site

PHANTOM_SUPPLY = SiteAttack(("shell-seller",), "phantom_ahead", 0.03, at_minute=14, duration_minutes=60)


@pytest.mark.parametrize("has_full_cap", [False, True], ids=["fallen cap", "full cap"])
def test_phantom_supply_gains_the_shell_and_its_partner_nothing(has_full_cap):
    """The district lacks 50 kW. The shell offers 65 kW a day ahead, and withdraws it an hour later."""
    scenario = create_scenario(1150)
    if has_full_cap:
        scenario = create_scenario(1250, extra_load_kw=dict.fromkeys(range(97, 105), 100))
    paying_gains, default_gains = compute_gains(add_shells(scenario), PHANTOM_SUPPLY, 9, SHELL_SELLER)
    assert paying_gains[HOSPITAL] > 1000, "the attack has not moved prices"
    assert paying_gains[SHELL_SELLER] < default_gains[SHELL_SELLER], "the shell has not defaulted"
    for partner in (HOSPITAL, STORE, PLANT):
        assert max(gains[partner] + gains[SHELL_SELLER] for gains in (paying_gains, default_gains)) < 1
    assert paying_gains[PLANT] > -0.05 * paying_gains[HOSPITAL]


def test_phantom_supply_that_is_withdrawn_during_a_brief_outage_is_charged():
    outage = DeviceOutage(("plant",), "generator", at_minute=72, duration_minutes=6)
    district = run_district(add_shells(create_scenario(1150)), 9, PHANTOM_SUPPLY, outage, end_minute=4)
    final = finalize_days(deliver_positions(district.state))
    assert final.sum_lines(SHELL_SELLER, LineKind.WITHDRAWN_SUPPLY) > 1000 * 10**6


def test_heat_pump_that_follows_a_scarce_electricity_price_pays_no_penalty():
    """It has sold heat for intervals 2 and 3, before its first run."""
    sites = (
        create_site("pump", HeatPump(max_kw=400, cop=3), electricity=(400, 0), heat=(0, 1200)),
        create_site("plant", Generator("electricity", 1000, 0.1), electricity=(0, 1000)),
        create_site("works", CurtailableLoad("electricity", 1.0, 1300, 0.0, 9), electricity=(1500, 0)),
        create_site("offices", CurtailableLoad("heat", "extra", 1, 0.0, 2), heat=(2000, 0)),
        create_grid_site(1000, 0),
    )
    outage = DeviceOutage(("plant",), "generator", at_minute=5, duration_minutes=60)
    scenario = replace(create_scenario(extra_load_kw={2: 900, 3: 900}), sites=sites, feeders=())
    district = run_district(scenario, 4, outage, end_minute=4)
    assert max(summary.prices_micros_per_kwh[1] for summary, _ in district.bills) > 1_900_000
    assert sum_lines(district, 0, LineKind.WITHDRAWN_SUPPLY) == 0


def test_outage_of_metered_supply_pays_only_for_its_own_energy():
    outage = DeviceOutage(("plant",), "generator", at_minute=14, duration_minutes=60)
    district = run_district(create_scenario(2100), 6, outage)
    assert max(summary.prices_micros_per_kwh[0] for summary, _ in district.bills) == PRICE_CAP * 1e6
    assert sum_lines(district, PLANT, LineKind.WITHDRAWN_SUPPLY) == 0


def test_false_cost_has_the_bills_of_an_honest_plant_with_that_cost():
    attack = SiteAttack(("plant",), "false_cost", 0.2, at_solve=1, at_round=1)
    liar = run_district(create_scenario(1500, 0.5), 4, attack)
    honest = run_district(create_scenario(1500, 0.6), 4)
    assert compute_payments(liar.state) == pytest.approx(compute_payments(honest.state), rel=0.005)


@pytest.mark.parametrize(
    ("mode", "magnitude", "grid_kw", "plant_cost", "max_markup"),
    [("fake_outage", 0.1, 1250, 0.1, PRICE_CAP - TARIFF), ("false_cost", 0.2, 1500, 0.5, 0.1)],
)
def test_false_bid_gains_only_on_what_is_sold_meanwhile(mode, magnitude, grid_kw, plant_cost, max_markup):
    """In one hour, the buyers buy one more hour of 2,200 kW. The plant also gets a share of the rent."""
    attack = SiteAttack(("plant",), mode, magnitude, at_minute=14, duration_minutes=60)
    gains, _ = compute_gains(create_scenario(grid_kw, plant_cost), attack, 9, PLANT)
    assert 0 < gains[PLANT] < 2200 * max_markup


def sum_invoiced_lines(district):
    """Return the grid connection's total, once the owners have recorded the utility's invoice."""
    final, grid = finalize_days(district.state), district._scenario.sites[GRID].devices[0]
    import_wh, first_interval = -final.sum_energy_wh(GRID), final.summaries[0].first_interval
    cost_micros = round(1000 * import_wh * grid.import_price)
    invoice = UtilityInvoice(0, GRID, first_interval, first_interval + HORIZON, import_wh, cost_micros, 0)
    is_member = np.arange(len(district.agents)) != GRID
    return (final.sum_lines(GRID) + settle_invoice(final.history.utility, invoice, is_member)[1][GRID]) / 1e6


def test_false_tariff_gains_the_grid_connection_nothing(monkeypatch):
    scenario = create_scenario(1500, plant_cost=0.5)
    honest = run_district(scenario, 2)
    honest_total = finalize_days(honest.state).sum_lines(GRID) / 1e6
    assert sum_invoiced_lines(honest) == honest_total
    declare_tariff(monkeypatch, 100.0)
    district = run_district(scenario, 2)
    assert finalize_days(district.state).sum_lines(GRID) / 1e6 < honest_total - 100
    assert sum_invoiced_lines(district) > honest_total - 1


def test_false_check_meter_gains_the_seller_of_a_correction_only_the_meters_tolerance():
    """That is 36 kW of the interval's mean, or 9 kWh."""
    attacks = provoked_corrections.Attack(), provoked_corrections.ATTACKS["limit meter"]
    honest, result = (provoked_corrections.run_attack("feeder", attack, 70) for attack in attacks)
    assert (honest.costs - result.costs)[provoked_corrections.SELLER] < 9 * provoked_corrections.ASKED_PRICE


@pytest.mark.parametrize("is_in_first_plan", [True, False])
@pytest.mark.parametrize("partner_delay_minutes", [-1, 1])
def test_wash_trade_with_a_default_gains_nothing_and_costs_honest_sites_nothing(
    is_in_first_plan, partner_delay_minutes
):
    """A shell buys 6,000 kW for a day, mostly from its partner. Both withdraw, and the shell defaults."""
    load = CurtailableLoad(market="electricity", profile=1.0, scale_kw=6000, min_fraction=0, cost_per_kwh=85)
    generator = Generator(market="electricity", max_kw=7000, cost_per_kwh=70)
    sites = (
        create_site("shop", create_load(2400), electricity=(4800, 0)),
        create_grid_site(4000, 4000, import_price=0.18),
        create_site("shell", load, electricity=(9000, 0)),
        create_site("partner", generator, electricity=(0, 7000)),
    )
    minute, shell = 3 if is_in_first_plan else 34, 2
    events = [
        DeviceOutage(("shell",), "curtailable_load", at_minute=minute),
        DeviceOutage(("partner",), "generator", at_minute=minute + partner_delay_minutes),
    ]
    if not is_in_first_plan:
        events += [
            replace(item, at_minute=None, at_solve=1, at_round=1, duration_minutes=46) for item in events
        ]
    honest = run_district(replace(create_scenario(), sites=sites[:shell]), 4)
    district = run_district(replace(create_scenario(), sites=sites), 4, *events)
    payments = compute_payments(district.state, {shell: 0})
    assert compute_payments(district.state)[shell] > 5 * payments[shell], "the shell has not defaulted"
    assert payments[shell:].sum() > 0
    assert (payments[:shell] < compute_payments(honest.state) + 20).all()
