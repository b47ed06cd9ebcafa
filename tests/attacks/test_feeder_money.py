"""What a congested feeder costs, and who may restrict it, with real agents in a small district."""

from zoneinfo import ZoneInfo

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.health.ledger import diagnose_ledger
from gridquorum.market.credit.ranges import record_redispatch
from gridquorum.market.topology.feeder_limits import compute_limits
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.client_messages import LedgerStatus
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Reason, Trigger
from gridquorum.protocol.payloads import MAX_RESTRICTION_LEAD_COUNT, FeederRestriction
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, MARKET_COUNT, MAX_POWER_W
from gridquorum.simulation.events import LoadStep, SiteAttack
from gridquorum.simulation.scenario import Scenario
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import (
    ConnectionLimits,
    CurtailableLoad,
    FixedLoad,
    Grid,
    SiteSpecification,
)
from tests.attacks.payments import compute_payments
from tests.attacks.provoked_corrections import ASKED_PRICE, ATTACKS, Attack, run_attack
from tests.attacks.shells import add_shells
from tests.attacks.test_money import PRICE_CAP, SCARCITY_CAP, TARIFF, run_district, sum_lines
from tests.market.district import District
from tests.market.final_days import finalize_days
from tests.market.metered_district import START, START_INTERVAL
from tests.market.test_error_bounds import set_cards

HOSPITAL, STORE, OFFICE, GRID, SHELL_SELLER, SHELL_BUYER = range(6)
NORTH, FIRM_KW = 0, 300


def create_scenario(limit_kw, curtailment_cost=0.5, import_kw=3000):
    """North has a hospital of 400 kW and a curtailable store of 400 kW. South has an office of 1,000 kW.

    North's limit falls to FIRM_KW long after the tests' plans, which makes that its firm limit.
    """

    def create_site(site_id, feeder, device):
        return SiteSpecification(
            site_id, feeder=feeder, electricity=ConnectionLimits(1200), devices=(device,)
        )

    store = CurtailableLoad("electricity", 1.0, 400, min_fraction=0.0, cost_per_kwh=curtailment_cost)
    grid = Grid("import_limit", 1000, import_price=TARIFF, export_price=0.05)
    sites = (
        create_site("hospital", "north", FixedLoad("electricity", 1.0, 400)),
        create_site("store", "north", store),
        create_site("office", "south", FixedLoad("electricity", 1.0, 1000)),
        SiteSpecification("grid", electricity=ConnectionLimits(1000, 3000), devices=(grid,)),
    )
    columns = {"limit": np.full(3 * HORIZON, float(limit_kw)), "import_limit": np.full(3 * HORIZON, 3000.0)}
    columns["limit"][-1], columns["import_limit"][2:4] = FIRM_KW, import_kw
    return Scenario(
        start=START,
        timezone="UTC",
        sites=sites,
        feeders=(FeederSpecification("north", FlowLimits(max_draw_kw="limit")),),
        forecast=Forecast(START_INTERVAL, columns, ZoneInfo("UTC")),
    )


def sign_restriction(district, sequence, limit_kw, offset=2, key=None, **fields):
    bounds = (Bounds(1000 * limit_kw, MAX_POWER_W),) * 2
    payload = replace(
        FeederRestriction(NORTH, sequence, ELECTRICITY, START_INTERVAL + offset, bounds), **fields
    )
    key = key or district.district.keys.feeders[NORTH].owner
    return sign_entry(payload, key, district.district.genesis.fingerprint)


def commit_entries(district, *entries):
    """Return the reasons of the rejections."""
    district.rejection_counts.clear()
    for entry in entries:
        district.submit(entry)
    district.run_until(district.minute + 0.01)
    return [reason for _, reason in district.rejection_counts.elements()]


def check_zero_sum(district):
    (day,) = finalize_days(district.state).summaries
    accounts_micros = day.balancing_payment_micros + sum(item for _, item in day.suspense_payments_micros)
    total = sum(sum_lines(district, site) for site in range(len(district.agents)))
    assert round(1e6 * total) + accounts_micros == 0


def test_feeder_pays_its_own_price_and_its_rent_returns_to_all_members():
    step = LoadStep(("hospital",), "electricity", -4, at_minute=15, duration_minutes=15)
    district = run_district(create_scenario(600), 4, step)
    traded = [sum_lines(district, site, LineKind.TRADE) for site in range(3)]
    assert traded == pytest.approx([400 * 0.5, 200 * 0.5, 1000 * TARIFF], rel=0.02)
    _, bills = district.bills[1]
    assert bills[HOSPITAL].feeder_prices.prices_micros_per_kwh[0] == pytest.approx(500_000, rel=0.02)
    assert bills[OFFICE].feeder_prices is None
    assert sum_lines(district, HOSPITAL, LineKind.DEVIATION) == pytest.approx(-1 * 0.5, rel=0.05)
    (day,) = finalize_days(district.state).summaries
    assert day.rent_pool.amount_micros / 1e6 == pytest.approx(-599 * (0.5 - TARIFF), rel=0.03)
    assert sum_lines(district, OFFICE, LineKind.RENT) < 0
    check_zero_sum(district)

    payments, hour_count = compute_payments(district.state), (4 + HORIZON + 1) / 4
    assert -payments[GRID] == pytest.approx(hour_count * 1600 * TARIFF, rel=0.01)
    assert payments.sum() == pytest.approx(0, abs=0.1)
    office_share = 1000 / 1600 * 600 * (0.5 - TARIFF)
    assert payments[OFFICE] == pytest.approx(
        hour_count * (1000 * TARIFF - office_share), abs=0.03 * hour_count * office_share
    )


@pytest.mark.parametrize("mode", ["shell_hold", "shell_ahead", "shell_trade"])
@pytest.mark.parametrize("partner", [STORE, OFFICE], ids=["on_the_feeder", "sharing_the_rent"])
def test_coalition_gains_nothing_when_its_shell_congests_a_feeder_and_defaults(mode, partner):
    scenario, coalition = add_shells(create_scenario(1000)), [partner, SHELL_BUYER]
    site_ids = tuple(scenario.sites[site].id for site in coalition)
    honest = run_district(scenario, 9, end_minute=4)
    district = run_district(
        scenario, 9, SiteAttack(site_ids, mode, at_minute=14, duration_minutes=90), end_minute=4
    )
    prices, honest_payments = honest.list_prices(), compute_payments(honest.state)
    collateral = district.state.settlement.clearing.deposits_micros[SHELL_BUYER] / 1e6
    assert compute_payments(district.state)[SHELL_BUYER] > 2 * collateral, "the attack has not moved prices"

    payments = compute_payments(district.state, {SHELL_BUYER: 0})
    gains = district.compute_value(prices) - payments - honest.compute_value(prices) + honest_payments
    assert gains[coalition].sum() < 1


def test_feeder_price_is_billed_within_the_cap():
    summary, bills = run_district(create_scenario(600, curtailment_cost=20.0), 1).bills[0]
    prices = bills[HOSPITAL].feeder_prices
    assert prices.shadow_prices_micros_per_kwh[0] == pytest.approx(20e6, rel=0.05)
    assert prices.prices_micros_per_kwh[0] == summary.feeder_caps_micros_per_kwh[0][1][0] == PRICE_CAP * 1e6
    assert summary.prices_micros_per_kwh[0] == pytest.approx(TARIFF * 1e6, rel=0.05)


def test_feeder_s_scarcity_lowers_only_its_own_cap():
    district = run_district(create_scenario(600, curtailment_cost=20.0), 1)
    settlement = district.state.settlement
    caps = [item.feeders[0].price_caps[0] / 1e6 for item in settlement.positions.values()]
    assert (caps[0], caps[-1]) == (PRICE_CAP, SCARCITY_CAP)
    assert len(settlement.price_history.feeder_scarce_intervals[0][0]) == 16
    assert settlement.price_history.scarce_intervals == ((), ())
    assert not any(item.price_caps[0] for item in settlement.positions.values())


def test_restriction_opens_a_solve_and_its_buyback_costs_other_feeders_nothing():
    district = run_district(create_scenario(1000, curtailment_cost=1.0), 0)
    solve_count, start_ms = len(district.solve_ends), district.time_ms
    assert commit_entries(district, sign_restriction(district, 1, 600)) == []
    assert [end.trigger for end in district.solve_ends[solve_count:]] == [Trigger.REQUEST]
    assert district.time_ms - start_ms < 10_000
    flow_kw = district.state.schedule.plan.power_w[[HOSPITAL, STORE], ELECTRICITY].sum(0) / 1000
    assert flow_kw[:4] == pytest.approx([800, 600, 600, 800], abs=10)
    assert flow_kw[1:3].max() <= 600

    district.run_until(61)
    check_zero_sum(district)
    # Both held half of the feeder, so each pays for half of the 100 kWh that the store sold back.
    for site in (HOSPITAL, STORE):
        assert sum_lines(district, site, LineKind.FEEDER_SHORTFALL) == pytest.approx(
            50 * (1 - TARIFF), rel=0.06
        )
    assert sum_lines(district, OFFICE) == pytest.approx(1000 * TARIFF, rel=0.005)
    assert finalize_days(district.state).summaries[0].balancing_pool.amount_micros == pytest.approx(
        0, abs=1e6
    )


def test_only_the_owner_restricts_a_feeder_and_only_within_the_approved_limits():
    district = run_district(create_scenario(1000), 0)
    solve_count, keys = len(district.solve_ends), district.district.keys
    refusals = [
        (sign_restriction(district, 1, 600, key=keys.feeders[1].owner), Reason.WRONG_KEY),
        (sign_restriction(district, 1, 600, feeder=2), Reason.WRONG_KEY),
        (sign_restriction(district, 1, 600, key=keys.feeders[1].owner, feeder=1), Reason.OUT_OF_BOUNDS),
        (sign_restriction(district, 1, 600, market=HEAT), Reason.OUT_OF_BOUNDS),
        (sign_restriction(district, 1, FIRM_KW - 1), Reason.OUT_OF_BOUNDS),
        (sign_restriction(district, 1, 600), Reason.REPLAY),
        (sign_restriction(district, 2, 600, MAX_RESTRICTION_LEAD_COUNT), Reason.OUT_OF_BOUNDS),
    ]
    for entry, reason in refusals:
        assert commit_entries(district, entry) == [reason]
        assert not market.is_pending(district.state, entry)

    # Neither a limit above the approved one nor one beyond the plan changes the plan's limits.
    higher, later = sign_restriction(district, 3, 5000), sign_restriction(district, 4, 600, 2 * HORIZON)
    assert commit_entries(district, higher, later, later, higher) == []
    # Copies within a block are discarded, since the first has the verdict.
    assert commit_entries(district, later, higher) == [Reason.DUPLICATE] * 2
    assert len(district.solve_ends) == solve_count
    state = district.state
    limits_w = compute_limits(state.roster.topology, state.restrictions, START_INTERVAL + 2 * HORIZON - 1)
    assert limits_w[NORTH][1, ELECTRICITY, :4].tolist() == [1_000_000, 600_000, 600_000, 1_000_000]


def test_every_restriction_applies_and_is_planned_within_seconds():
    district = run_district(create_scenario(1000), 0)
    for index in range(20):
        limit_kw = 790 - 10 * index
        assert commit_entries(district, sign_restriction(district, 1 + index, limit_kw)) == []
        district.run_until(district.minute + 0.05)
        plan = district.state.schedule.plan
        flow_w = plan.power_w[[HOSPITAL, STORE], ELECTRICITY, START_INTERVAL + 2 - plan.first_interval].sum()
        assert flow_w == pytest.approx(1000 * limit_kw, abs=5000)


def test_impossible_restriction_fails_the_solve_and_names_its_feeder():
    district = run_district(create_scenario(1000), 0)
    schedule = district.state.schedule
    commit_entries(district, sign_restriction(district, 1, FIRM_KW))
    assert district.state.schedule is schedule
    (problem,) = diagnose_ledger(LedgerStatus(0, 0, 0, 0, district.solve_ends[-1]))
    assert "feeder 'north' would pass its electricity draw limit by 100." in problem.cause


def test_grid_limit_varies_by_interval_and_its_rent_follows():
    district = run_district(create_scenario(1000, import_kw=1600), 5)
    import_kw = [-bills[GRID].scheduled_w[ELECTRICITY] / 1000 for _, bills in district.bills]
    assert import_kw == pytest.approx([1800, 1800, 1600, 1600, 1800], abs=10)
    assert sum_lines(district, GRID, LineKind.RENT) == pytest.approx(2 * 400 * (0.5 - TARIFF), rel=0.05)


def test_silent_site_gains_nothing_when_a_correction_trades_its_attributed_flow_back(monkeypatch):
    """Samples of varying age start a further correction once the site's readings have returned."""
    set_cards(monkeypatch, (1,) * 4, (1000,) * 4)
    attacks = Attack(), ATTACKS["limit meter, silent site"]
    honest, attacked = (run_attack("feeder", attack, 70) for attack in attacks)
    assert attacked.correction_count > 2
    assert (honest.costs - attacked.costs)[:2].sum() < 6 * ASKED_PRICE


@pytest.mark.parametrize("market", [ELECTRICITY, HEAT])
def test_deviation_that_a_later_correction_trades_back_counts_as_resold(market):
    credit, rows_w = District().state.credit.ranges, np.zeros((3, 1, MARKET_COUNT), np.int64)
    rows_w[1, 0, market] = 300_000
    for row_w in rows_w:
        credit = record_redispatch(credit, 0, row_w, 0 * row_w, {})
    assert credit.redispatches[0].compute_resold_w(rows_w[-1]).tolist() == rows_w[1].tolist()


@pytest.mark.parametrize("name", ["site meter", "both meters", "real step", "limit meter, silent site"])
def test_coalition_gains_little_or_nothing_by_selling_a_correction_that_it_provokes(name):
    honest, attack = run_attack("feeder", Attack(), 600), ATTACKS[name]
    gains = honest.costs - run_attack("feeder", attack, 70).costs
    # The limit's own meter is believed within the meters' tolerances, which is 36 kW for 10 minutes.
    assert gains[:2].sum() < (6 * ASKED_PRICE if attack.is_plant_silent else 0)
