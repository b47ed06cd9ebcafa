"""Compares what a district has traded with a run in which every site was punctual."""

import numpy as np
import pytest

from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.units import INTERVAL_MS


def sum_trades(district):
    """Return by site the cost of the intervals that have not begun, in currency. None may be provisional."""
    interval = district.time_ms // INTERVAL_MS
    positions = [item for key, item in district.state.settlement.positions.items() if key > interval]
    assert [item.provisional for item in positions] == [None] * len(positions)
    return sum(item.traded_micros.sum(1) for item in positions) / MICROS_PER_CURRENCY


def assert_same_trades(district, punctual, tolerance=0.005):
    """`tolerance` is relative to the traded value."""
    expected = sum_trades(punctual)
    assert sum_trades(district) == pytest.approx(expected, abs=tolerance * np.abs(expected).sum() / 2)
