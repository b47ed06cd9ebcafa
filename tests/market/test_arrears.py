"""Arrears add up over many periods, each of which is within the limit on amounts."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.settlement.clearing import clear_period, create_clearing
from gridquorum.protocol.amount_limits import MAX_UNCLEARED_MICROS
from tests.known_bugs import mark_known_bug
from tests.market.test_clearing import DAILY


@mark_known_bug("arrears are a 64-bit sum without a bound")
def test_arrears_do_not_overflow():
    clearing, invoice_micros = create_clearing(np.zeros(2, np.int64), 0), MAX_UNCLEARED_MICROS // 2
    amounts_micros, energy_qwh = np.array([invoice_micros, -invoice_micros]), np.ones(2, np.int64)
    period = replace(clearing.open_period, amounts_micros=amounts_micros, energy_qwh=energy_qwh)
    for period_count in range(1, 6):
        clearing, _ = clear_period(DAILY, replace(clearing, closed_periods=(period,)), 0)
        assert int(clearing.arrears_micros[0]) == period_count * invoice_micros
