"""The utility's invoice amends the bills by amounts that sum to zero."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import pack_array
from gridquorum.market.settlement.rent import GridTerms, trade_rent
from gridquorum.market.settlement.utility_accounts import (
    MAX_DAILY_WEIGHT_COUNT,
    MAX_UNINVOICED_INTERVAL_COUNT,
    EnergySpan,
    UtilityAccounts,
    _compute_excess_micros,
    _Flow,
    check_invoice,
    record_energy,
    settle_invoice,
)
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import UtilityInvoice
from gridquorum.protocol.units import HORIZON, MAX_POWER_W, QWH_PER_KWH
from tests.final_run.districts import FIRST_INTERVAL, District, start_ledger

GRID, TRUE_PRICE = 6, 50_000
IS_MEMBER = np.arange(GRID + 1) != GRID
END_INTERVAL = FIRST_INTERVAL + HORIZON


def settle_with_tariff(declared_price, revise_position=lambda position: position, own_supply_w=0):
    """Return the ledger, and the true invoice. The utility's price is never above the district's."""
    district = District(0)
    ledger, terms = (
        start_ledger(district),
        GridTerms(declared_price, 0, MAX_POWER_W, 0, own_supply_w=own_supply_w),
    )
    ledger.add_readings(district.sign_all_readings())
    for index in range(district.interval_count):
        position = district.create_position(index)
        rent = trade_rent(
            None, terms, 1, position.prices_micros_per_kwh[0], 0, int(position.power_w[GRID, 0])
        )
        ledger.record_interval(revise_position(replace(position, rents={GRID: rent})))
    ledger.finish_runs()
    energy_wh = -int(district.true_wh[GRID, 0, :HORIZON].sum())
    return ledger, UtilityInvoice(
        0, GRID, FIRST_INTERVAL, END_INTERVAL, energy_wh, energy_wh * TRUE_PRICE // 1000, 0
    )


@pytest.mark.parametrize("declared_price", [60_000, 150_000, 2_000_000])
def test_false_tariff_gains_the_holder_nothing_after_the_invoice(declared_price):
    (honest, invoice), (ledger, _) = settle_with_tariff(TRUE_PRICE), settle_with_tariff(declared_price)
    assert not settle_invoice(honest.days.history.utility, invoice, IS_MEMBER)[1].any()
    amounts_micros = settle_invoice(ledger.days.history.utility, invoice, IS_MEMBER)[1]
    gain_micros = honest.sum_lines()[GRID] - ledger.sum_lines()[GRID]
    assert gain_micros > 100_000_000
    assert amounts_micros[GRID] == pytest.approx(gain_micros, abs=2 * HORIZON)
    assert amounts_micros.sum() == 0
    weights_wh = np.array([sum(item.weight_wh for item in bill.energies) for bill in ledger.bills[:GRID]])
    assert amounts_micros[:GRID] == pytest.approx(
        -amounts_micros[GRID] * weights_wh / weights_wh.sum(), abs=1
    )


def settle_silent_holder(gain, is_silent, tariff):
    """The grid's meter is silent across the first day's end, and differs from the other meters' sum."""
    district, outage = District(0, day_count=2), range(30, 15 * (HORIZON + 20) * is_silent)
    district.gains[GRID, 0], district.prices[:] = gain, 900_000
    ledger, terms = start_ledger(district), GridTerms(tariff, 0, MAX_POWER_W, 0)
    ledger.add_readings(district.sign_all_readings(15, [(GRID, outage)]))
    for index in range(district.interval_count):
        position = district.create_position(index)
        rent = trade_rent(None, terms, 1, 900_000, 0, int(position.power_w[GRID, 0]))
        ledger.record_interval(replace(position, rents={GRID: rent}))
    ledger.finish_runs()
    assert any(bill.energies[0].late_wh for bill in ledger.bills) == is_silent
    return district, ledger


@pytest.mark.parametrize(("gain", "tariff"), [(1.03, 900_000), (1.03, 200_000), (0.97, 200_000)])
def test_holders_late_energy_earns_only_its_tariff_without_an_invoice(gain, tariff):
    timely, late = (settle_silent_holder(gain, is_silent, tariff)[1] for is_silent in (False, True))
    assert late.sum_lines()[GRID] == pytest.approx(timely.sum_lines()[GRID], abs=10_000)


@pytest.mark.parametrize(("gain", "tariff"), [(1.03, 2_000_000), (0.97, 2_000_000), (1.03, 800_000)])
def test_holders_late_energy_counts_at_the_invoiced_price(gain, tariff):
    amounts_micros = []
    for is_silent in (False, True):
        district, ledger = settle_silent_holder(gain, is_silent, tariff)
        energy_wh = -int(district.metered_wh[GRID, 0, : 2 * HORIZON].sum())
        invoice = UtilityInvoice(
            0, GRID, FIRST_INTERVAL, END_INTERVAL + HORIZON, energy_wh, energy_wh * TRUE_PRICE // 1000, 0
        )
        returned_micros = settle_invoice(ledger.days.history.utility, invoice, IS_MEMBER)[1][GRID]
        amounts_micros.append(ledger.sum_lines()[GRID] + returned_micros)
    assert amounts_micros[1] == pytest.approx(amounts_micros[0], abs=10_000)


def sum_holder_micros(ledger):
    """Of its electricity. An honest holder is paid its cost for that."""
    honest, invoice = settle_with_tariff(TRUE_PRICE)
    return ledger.sum_lines()[GRID] - honest.sum_lines()[GRID] - invoice.import_cost_micros


def settle_holder_micros(ledger, invoice):
    return (
        sum_holder_micros(ledger) + settle_invoice(ledger.days.history.utility, invoice, IS_MEMBER)[1][GRID]
    )


@pytest.mark.parametrize("declared_price", [TRUE_PRICE, 150_000])
@pytest.mark.parametrize("markup", [40_000, -5_000])
def test_trades_at_earlier_prices_count_as_they_were_paid(declared_price, markup):
    def trade_earlier(position):
        traded_micros = position.traded_micros.copy()
        traded_micros[:, 0] += position.power_w[:, 0] * markup // QWH_PER_KWH
        traded_micros[GRID, 0] -= traded_micros[:, 0].sum() - position.traded_micros[:, 0].sum()
        return replace(position, packed_traded_micros=pack_array(traded_micros))

    ledger, invoice = settle_with_tariff(declared_price, trade_earlier)
    # A holder that has sold below its cost is not refunded.
    expected_micros = max(-invoice.import_cost_micros, sum_holder_micros(ledger))
    assert settle_holder_micros(ledger, invoice) == pytest.approx(expected_micros, abs=4 * HORIZON)


@pytest.mark.parametrize("own_supply_w", [100_000, MAX_POWER_W])
def test_own_generator_keeps_its_income_only_as_far_as_the_invoice_lacks_its_energy(own_supply_w):
    ledger, invoice = settle_with_tariff(TRUE_PRICE, own_supply_w=own_supply_w)
    assert settle_holder_micros(ledger, invoice) == pytest.approx(
        -invoice.import_cost_micros, abs=4 * HORIZON
    )
    import_wh = max(invoice.import_wh - HORIZON * own_supply_w // 4, 0)
    true_invoice = replace(invoice, import_wh=import_wh, import_cost_micros=import_wh * TRUE_PRICE // 1000)
    assert (
        settle_holder_micros(ledger, true_invoice) == sum_holder_micros(ledger) < -invoice.import_cost_micros
    )


def test_invoice_replaces_the_advances_of_every_holder_in_its_period():
    flows = np.zeros((4, UtilityAccounts().flows.shape[1]), np.int64)
    flows[:, :3] = (0, 9, 7), (0, 10, 300), (2, 11, 500), (2, 12, 9)
    accounts, amounts_micros = settle_invoice(
        UtilityAccounts(flows), UtilityInvoice(0, 2, 10, 12, 0, 0, 1000), np.arange(3) == 1
    )
    assert amounts_micros.tolist() == [300, 200, -500]
    assert accounts.flows[:, 1].tolist() == [9, 12]


def test_invoice_with_the_holders_own_draw_counts_at_its_mean_price():
    ledger, invoice = settle_with_tariff(150_000)
    larger = replace(
        invoice, import_wh=3 * invoice.import_wh, import_cost_micros=3 * invoice.import_cost_micros
    )
    amounts_micros = [
        settle_invoice(ledger.days.history.utility, item, IS_MEMBER)[1] for item in (invoice, larger)
    ]
    assert np.array_equal(*amounts_micros)


def test_invoice_settles_only_final_intervals_of_a_grid_connection_and_each_once():
    ledger, invoice = settle_with_tariff(150_000)
    accounts = ledger.days.history.utility
    for fields in ({"end_interval": END_INTERVAL + 1}, {"end_interval": FIRST_INTERVAL}):
        assert (
            check_invoice(accounts, range(END_INTERVAL), replace(invoice, **fields), END_INTERVAL)
            == Reason.OUT_OF_BOUNDS
        )
    assert (
        check_invoice(accounts, range(END_INTERVAL), invoice, END_INTERVAL + MAX_UNINVOICED_INTERVAL_COUNT)
        == Reason.OUT_OF_BOUNDS
    )
    assert (
        check_invoice(accounts, range(END_INTERVAL, 2 * END_INTERVAL), invoice, END_INTERVAL)
        == Reason.OUT_OF_BOUNDS
    )
    first, second = (
        replace(invoice, end_interval=END_INTERVAL - 40),
        replace(invoice, first_interval=END_INTERVAL - 40),
    )
    whole_micros = settle_invoice(accounts, invoice, IS_MEMBER)[1]
    accounts, first_micros = settle_invoice(accounts, first, IS_MEMBER)
    assert [
        check_invoice(accounts, range(END_INTERVAL), item, END_INTERVAL) for item in (first, invoice, second)
    ] == [
        Reason.REPLAY,
        Reason.REPLAY,
        None,
    ]
    accounts, second_micros = settle_invoice(accounts, second, IS_MEMBER)
    assert first_micros + second_micros == pytest.approx(whole_micros, rel=1e-6)
    assert len(accounts.flows) == 0


@pytest.mark.parametrize("declared_price", [0, 40_000])
def test_false_export_price_gains_the_holder_nothing_after_the_invoice(declared_price):
    """The members export, and the district's price is 0. The utility pays TRUE_PRICE."""
    district = District(0)
    district.true_wh, district.rows_wh, district.prices = (
        -np.abs(district.true_wh),
        -np.abs(district.rows_wh),
        0 * district.prices,
    )
    district.rows_wh[GRID] = -district.rows_wh[:GRID].sum(0)
    district.update_flows()
    ledger, terms = start_ledger(district), GridTerms(TRUE_PRICE, declared_price, 0, MAX_POWER_W)
    ledger.add_readings(district.sign_all_readings())
    for index in range(district.interval_count):
        position = district.create_position(index)
        ledger.record_interval(
            replace(position, rents={GRID: trade_rent(None, terms, 1, 0, 0, int(position.power_w[GRID, 0]))})
        )
    ledger.finish_runs()
    export_wh = int(ledger.sum_billed_wh()[GRID, 0])
    invoice = UtilityInvoice(
        0, GRID, FIRST_INTERVAL, END_INTERVAL, 0, 0, 0, export_wh, export_wh * TRUE_PRICE // 1000
    )
    amounts_micros = settle_invoice(ledger.days.history.utility, invoice, IS_MEMBER)[1]
    assert invoice.export_credit_micros > 100_000_000
    assert ledger.sum_lines()[GRID] + amounts_micros[GRID] == pytest.approx(
        invoice.export_credit_micros, abs=2 * HORIZON
    )


@pytest.mark.parametrize("site_count", [3, 3 * MAX_DAILY_WEIGHT_COUNT])
def test_members_share_by_their_energy_in_the_invoiced_days(site_count):
    """Site 1 draws only in the first 30 days, and site 2 only in the next 30."""
    accounts = UtilityAccounts()
    for day in range(200):
        weights_wh = np.zeros(site_count, np.int64)
        weights_wh[1:3] = 120 <= day < 150, 150 <= day < 180
        accounts = record_energy(accounts, EnergySpan(day * HORIZON, (day + 1) * HORIZON, weights_wh))
    assert sum(len(span.weights_wh) for span in accounts.energy_spans) <= 130 * MAX_DAILY_WEIGHT_COUNT
    invoice = UtilityInvoice(0, 0, 120 * HORIZON, 156 * HORIZON, 0, 0, 36_000)
    assert settle_invoice(accounts, invoice, np.arange(site_count) > 0)[1][:3].tolist() == [
        -36_000,
        30_000,
        6_000,
    ]


@pytest.mark.parametrize(("price", "is_returned"), [(0.25, False), (3.9, True)])
def test_tolerance_for_undeclared_energy_is_worth_only_the_invoices_price(price, is_returned):
    """The holder declares 2% of an import of 12,000 kWh at 0.20 as its own generator's."""
    own_income_micros = round(240 * price * 1e6)
    flow = _Flow(*[0] * len(_Flow._fields))._replace(
        utility_qwh=4 * 11_760_000,
        utility_income_micros=2352 * 10**6,
        own_qwh=4 * 240_000,
        own_income_micros=own_income_micros,
    )
    excess_micros = _compute_excess_micros(flow, flow, 12_000_000, 2400 * 10**6)
    assert excess_micros == (own_income_micros - 48 * 10**6) * is_returned
