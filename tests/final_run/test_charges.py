"""The charges that no reading decides alone: blackouts, congested feeders, and uncertified prices."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import pack_array
from gridquorum.market.credit.ranges import Redispatch
from gridquorum.market.settlement.charges import charge_interval
from gridquorum.market.settlement.interval_terms import freeze_terms
from gridquorum.market.settlement.positions import FeederTrades, create_empty_position
from gridquorum.market.settlement.rent import GridTerms, Rent
from gridquorum.market.settlement.uncertified_trades import Denial, charge_denials
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import HORIZON, QWH_PER_KWH, QWH_PER_WH
from tests.final_run.districts import (
    FIRST_INTERVAL,
    REFERENCE_PRICES,
    District,
    record_intervals,
    settle_district,
    start_ledger,
)


def settle_blackout(sites, minutes, has_powered_meters, max_depth=1, kinds=(LineKind.DEVIATION_ADDER,)):
    """`sites` draw nothing in `minutes`, and otherwise follow their rows. Sum lines of `kinds` by site."""
    district = District(0, 12, 4, max_depth, 2, error_fraction=0)
    dark_minutes = np.diff(np.clip(15 * np.arange(district.interval_count + 1), minutes.start, minutes.stop))
    district.true_wh[sites] = district.true_wh[sites] * (15 - dark_minutes) // 15
    district.update_flows()
    is_dark = np.abs(district.true_wh[..., minutes.start // 15 + 1]).sum(1) == 0
    outages = [(meter, minutes[1:]) for meter in np.flatnonzero(is_dark) if not has_powered_meters]
    ledger = settle_district(district, district.sign_all_readings(1, outages))
    assert ledger.findings == []
    return ledger.sum_lines(*kinds)


@pytest.mark.parametrize("has_powered_meters", [False, True])
@pytest.mark.parametrize(
    "minutes", [range(604, 663), range(607, 623), range(1385, 1443), range(1425, 1620)], ids=str
)
def test_nobody_pays_a_deviation_fee_for_a_blackout_of_the_district(minutes, has_powered_meters):
    assert not settle_blackout(list(range(12)), minutes, has_powered_meters).any()


@pytest.mark.parametrize(
    "end_minute",
    [1530, 1560, 1620, 2400],
)
def test_blackout_across_the_end_of_a_day_is_billed_alike_with_and_without_readings(end_minute):
    powered, unpowered = (
        settle_blackout(list(range(12)), range(1080, end_minute), has_powered_meters, kinds=())
        for has_powered_meters in (True, False)
    )
    assert unpowered == pytest.approx(powered, rel=0.001)


def test_silent_meter_of_a_site_below_its_rows_is_still_substituted_across_the_end_of_a_day():
    district = District(0, 12, 4, 1, 2, error_fraction=0)
    district.true_wh[2, :, 72:] //= 2
    district.update_flows()
    expected, actual = (
        settle_district(district, district.sign_all_readings(1, outages))
        .stack_energies()[2, 0, :HORIZON]
        .sum()
        for outages in ([], [(2, range(1081, 1800))])
    )
    assert actual == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("max_depth", [1, 4])
def test_blackout_of_a_feeder_waives_the_fees_of_all_sites_below_it(max_depth):
    sites = [site for site in range(12) if site % 4 == 2 or (site % 4 == 3 and max_depth > 1)]
    assert not settle_blackout(sites, range(604, 663), True, max_depth).any()


@pytest.mark.parametrize("sites", [[2], [2, 6], [0, 1, 2, 3, 4, 5]], ids=str)
def test_sites_that_trip_without_most_of_their_feeder_pay_their_fees(sites):
    assert np.flatnonzero(settle_blackout(sites, range(604, 663), True)).tolist() == sites


def test_blackout_waives_no_fee_of_another_feeder_or_time():
    district = District(0, 12, 4)
    expected = settle_district(district)
    district.true_wh[[2, 6, 10], :, 40:44] = 0
    district.update_flows()
    ledger = settle_district(district)
    waived = {
        bill.site: np.subtract(bill.blackout_intervals, FIRST_INTERVAL).tolist()
        for bill in ledger.bills
        if bill.blackout_intervals
    }
    assert waived == {site: list(range(39, 45)) for site in (2, 6, 10)}
    is_changed = ledger.sum_lines(LineKind.DEVIATION_ADDER) != expected.sum_lines(LineKind.DEVIATION_ADDER)
    assert np.flatnonzero(is_changed).tolist() == [2, 6, 10]


def test_congested_feeders_rent_returns_to_all_members_and_prices_its_whole_subtree():
    """Feeder 2 of a chain of four has a premium of 0.1 in interval 40."""
    district = District(0, 12, 4, 4)
    expected, ledger = settle_district(district), start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district, 40)
    position, is_below = district.create_position(40), (district.tree.site_nodes >= 3) * [1, 0]
    prices = (position.prices_micros_per_kwh[0] + 100_000, position.prices_micros_per_kwh[1])
    premiums_micros = position.power_w * is_below * 100_000 // QWH_PER_KWH
    trades = FeederTrades(prices, prices, prices, prices, int(premiums_micros.sum()), (0, 0))
    ledger.record_interval(
        replace(
            position,
            packed_traded_micros=pack_array(position.traded_micros + premiums_micros),
            feeders={2: trades},
        )
    )
    record_intervals(ledger, district)
    ledger.finish_runs()
    paid_micros = (district.true_wh[:13, :, 40] * is_below).sum(1) * 100
    kinds = LineKind.TRADE, LineKind.DEVIATION
    assert np.array_equal(ledger.sum_lines(*kinds) - expected.sum_lines(*kinds), paid_micros)
    weights_wh = np.abs(district.true_wh[:13, :, :HORIZON]).sum((1, 2)) * district.network.is_member
    assert ledger.sum_lines(LineKind.RENT) == pytest.approx(
        -paid_micros.sum() * weights_wh / weights_wh.sum(), abs=2
    )


def compute_denial_cost_micros(change_w, price, other_price, is_denier):
    rows_w, prices = np.array([[40_000, 0]]), np.array([[price, 0]])
    denials = [Denial(0, tuple(rows_w[0]), (other_price, 0), (0, 0))] * is_denier
    postings = charge_denials(denials, rows_w + np.array([change_w, 0]), prices)
    return change_w * price // QWH_PER_KWH + sum(item.amounts_micros[0] for item in postings)


@pytest.mark.parametrize("seed", range(3))
def test_denier_pays_at_least_what_either_price_would_cost_it_and_no_more_than_the_worse(seed):
    for change_w, price, other_price in np.random.default_rng(seed).integers(-1000, 1000, (100, 3)) * [
        4000,
        1000,
        1000,
    ]:
        costs_micros = [compute_denial_cost_micros(change_w, item, 0, False) for item in (price, other_price)]
        assert compute_denial_cost_micros(change_w, price, other_price, True) == max(costs_micros)


def test_held_supplier_that_deviates_at_an_uncertified_price_gets_the_last_certified_one():
    """Site 4 is held at its row, the price rises from 0.2 to 0.9, and the site then supplies 10 kWh more."""
    district = District(0, error_fraction=0)
    district.prices[0, 40] = 900_000
    district.rows_wh[4, 0, 40] = -1000
    district.true_wh[4, 0, 40] = -11_000
    district.update_flows()
    expected, ledger = settle_district(district), start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district, 40)
    denials = [
        Denial(4, tuple((QWH_PER_WH * district.rows_wh[4, :, 40]).tolist()), (200_000, 200_000), (0, 0))
    ]
    record_intervals(ledger, district, 41, denials=denials)
    record_intervals(ledger, district)
    ledger.finish_runs()
    assert ledger.sum_lines(LineKind.DEVIATION, LineKind.DENIAL).tolist()[:6] == [0, 0, 0, 0, -2_000_000, 0]
    assert (
        ledger.summaries[0].balancing_pool.amount_micros
        == expected.summaries[0].balancing_pool.amount_micros - 7_000_000
    )


def charge_lines(position, net_wh, redispatch=None):
    """Sites 0 and 2 are on feeder 0, sites 1 and 3 on feeder 1, and site 4 is the grid connection."""
    network = District(0, 4, 2).network
    terms = freeze_terms(network, position, REFERENCE_PRICES, 0, 0, redispatch)
    charges = charge_interval(network, terms, stack_markets(net_wh), np.zeros(3, np.bool_))
    return {
        (kind, market): amounts.tolist() for kind, market, amounts in charges.postings
    }, charges.rent_micros


def stack_markets(electricity_values):
    return np.column_stack((electricity_values, np.zeros(5, np.int64)))


def create_position(price, rows_wh, traded_micros=(0,) * 5, **fields):
    return replace(
        create_empty_position(5, (price, 200_000)),
        packed_power_w=pack_array(QWH_PER_WH * stack_markets(rows_wh)),
        packed_traded_micros=pack_array(stack_markets(traded_micros)),
        row_count=5,
        **fields,
    )


def test_feeders_negative_rent_is_covered_by_its_sites_that_gained():
    """Its limit has fallen. Sites 0 and 2 have sold back 30 and 10 kWh at 0.3, after buying them at 0.2."""
    rows_wh, prices = [0, 50_000, 0, 50_000, -100_000], (300_000, 200_000)
    trades = FeederTrades(prices, prices, prices, prices, -4_000_000, (0, 0))
    position = create_position(200_000, rows_wh, [-3_000_000, 0, -1_000_000, 0, 0], feeders={0: trades})
    lines, rent_micros = charge_lines(position, rows_wh)
    assert (lines[LineKind.FEEDER_SHORTFALL, None], rent_micros) == ([3_000_000, 0, 1_000_000, 0, 0], 0)


def test_negative_rent_of_the_grid_is_refunded_only_from_missed_rows_and_unused_relief():
    """The grid buys back 30 kWh at 0.9 for which the utility gives it 0.2, and has paid no rent on them."""
    rent = Rent(0, GridTerms(200_000, 0, 10**6, 0))
    position = create_position(900_000, [50_000, 50_000, 0, 0, -100_000], rents={4: rent})
    net_wh, zeros_w = [40_000, 50_000, 0, 0, -70_000], np.zeros((5, 2), np.int64)
    lines, rent_micros = charge_lines(position, net_wh)
    assert lines[LineKind.MISSED_ROW, 0] == [7_000_000, 0, 0, 0, 0]
    assert (lines[LineKind.RENT, 0], rent_micros) == (pytest.approx([0, 0, 0, 0, -7_000_000], abs=1), 0)
    # A correction has bought relief for 5 kWh more of site 1, which it has not drawn.
    lines, _ = charge_lines(position, net_wh, Redispatch(position.power_w, zeros_w, {1: 20_000}))
    assert lines[LineKind.FEEDER_SHORTFALL, 0] == [0, 3_500_000, 0, 0, -3_500_000]
