"""The utility's invoice amends the bills by amounts that sum to zero."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.settlement.rent import GridTerms, trade_rent
from gridquorum.market.settlement.utility_accounts import (
    MAX_UNINVOICED_INTERVAL_COUNT,
    check_invoice,
    settle_invoice,
)
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import UtilityInvoice
from gridquorum.protocol.units import HORIZON, MAX_POWER_W
from tests.final_run.districts import FIRST_INTERVAL, District, start_ledger

GRID, TRUE_PRICE = 6, 50_000
WEIGHTS = np.array([1, 2, 3, 4, 5, 6, 0])
END_INTERVAL = FIRST_INTERVAL + HORIZON


def settle_with_tariff(declared_price):
    """Return the ledger, and the true invoice. The utility's price is never above the district's."""
    district = District(0)
    ledger, terms = start_ledger(district), GridTerms(declared_price, 0, MAX_POWER_W, 0)
    ledger.add_readings(district.sign_all_readings())
    for index in range(district.interval_count):
        position = district.create_position(index)
        rent = trade_rent(
            None, terms, 1, position.prices_micros_per_kwh[0], 0, int(position.power_w[GRID, 0])
        )
        ledger.record_interval(replace(position, rents={GRID: rent}))
    ledger.finish_runs()
    energy_wh = -int(district.true_wh[GRID, 0, :HORIZON].sum())
    return ledger, UtilityInvoice(
        0, GRID, FIRST_INTERVAL, END_INTERVAL, energy_wh, energy_wh * TRUE_PRICE // 1000, 0
    )


def sum_amounts_micros(postings):
    return sum(posting.amounts_micros for posting in postings)


@pytest.mark.parametrize("declared_price", [60_000, 150_000, 2_000_000])
def test_false_tariff_gains_the_holder_nothing_after_the_invoice(declared_price):
    (honest, invoice), (ledger, _) = settle_with_tariff(TRUE_PRICE), settle_with_tariff(declared_price)
    assert not sum_amounts_micros(settle_invoice(honest.days.history.utility, invoice, WEIGHTS)[1]).any()
    amounts_micros = sum_amounts_micros(settle_invoice(ledger.days.history.utility, invoice, WEIGHTS)[1])
    gain_micros = honest.sum_lines()[GRID] - ledger.sum_lines()[GRID]
    assert gain_micros > 100_000_000
    assert amounts_micros[GRID] == pytest.approx(gain_micros, abs=2 * HORIZON)
    assert amounts_micros.sum() == 0
    assert amounts_micros[:GRID] == pytest.approx(
        -amounts_micros[GRID] * WEIGHTS[:GRID] / WEIGHTS.sum(), abs=1
    )


def test_invoice_with_the_holders_own_draw_counts_at_its_mean_price():
    ledger, invoice = settle_with_tariff(150_000)
    larger = replace(
        invoice, energy_wh=3 * invoice.energy_wh, energy_cost_micros=3 * invoice.energy_cost_micros
    )
    amounts_micros = [
        sum_amounts_micros(settle_invoice(ledger.days.history.utility, item, WEIGHTS)[1])
        for item in (invoice, larger)
    ]
    assert np.array_equal(*amounts_micros)


def test_invoice_settles_only_final_intervals_of_a_grid_connection_and_each_once():
    ledger, invoice = settle_with_tariff(150_000)
    accounts = ledger.days.history.utility
    for fields in ({"site": 0}, {"end_interval": END_INTERVAL + 1}, {"end_interval": FIRST_INTERVAL}):
        assert (
            check_invoice(accounts, (GRID,), replace(invoice, **fields), END_INTERVAL) == Reason.OUT_OF_BOUNDS
        )
    assert (
        check_invoice(accounts, (GRID,), invoice, END_INTERVAL + MAX_UNINVOICED_INTERVAL_COUNT)
        == Reason.OUT_OF_BOUNDS
    )
    first, second = (
        replace(invoice, end_interval=END_INTERVAL - 40),
        replace(invoice, first_interval=END_INTERVAL - 40),
    )
    whole_micros = sum_amounts_micros(settle_invoice(accounts, invoice, WEIGHTS)[1])
    accounts, first_postings = settle_invoice(accounts, first, WEIGHTS)
    assert [check_invoice(accounts, (GRID,), item, END_INTERVAL) for item in (first, invoice, second)] == [
        Reason.REPLAY,
        Reason.REPLAY,
        None,
    ]
    accounts, second_postings = settle_invoice(accounts, second, WEIGHTS)
    assert sum_amounts_micros(first_postings + second_postings) == pytest.approx(whole_micros, abs=2)
    assert len(accounts.imports) == 0
