"""Arrears add up over many periods, each of which is within the limit on amounts."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.settlement.clearing import (
    MAX_ARREARS_MICROS,
    MAX_DEPOSIT_MICROS,
    clear_period,
    create_clearing,
    recover_arrears,
)
from gridquorum.protocol.amount_limits import MAX_UNCLEARED_MICROS
from tests.market.test_clearing import DAILY


def test_arrears_stop_at_their_limit_and_stay_recoverable():
    clearing, invoice_micros = create_clearing(np.zeros(2, np.int64), 0), MAX_UNCLEARED_MICROS // 8
    amounts_micros, energy_qwh = np.array([invoice_micros, -invoice_micros]), np.ones(2, np.int64)
    period = replace(clearing.open_period, amounts_micros=amounts_micros, energy_qwh=energy_qwh)
    for period_count in range(1, 40):
        clearing = replace(clearing, open_period=replace(period, amounts_micros=0 * amounts_micros))
        clearing, lines_micros = clear_period(DAILY, replace(clearing, closed_periods=(period,)), 0)
        assert lines_micros.tolist() == [-invoice_micros, invoice_micros]
        expected_micros = min(period_count * invoice_micros, MAX_ARREARS_MICROS)
        assert clearing.arrears_micros.tolist() == [expected_micros, 0]
        assert sum(int(item.charges_micros[1]) for item in clearing.allocations) == expected_micros
    _, lines_micros = recover_arrears(replace(clearing, deposits_micros=np.array([MAX_DEPOSIT_MICROS, 0])))
    assert lines_micros.tolist() == [MAX_DEPOSIT_MICROS, -MAX_DEPOSIT_MICROS]
