"""A daily peak of the price stays usual when local time moves, but not when a bid extends it."""

import pytest

from gridquorum.market.settlement.prices import PriceHistory, get_reference_prices, record_prices
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import HORIZON

PEAK_PRICE, PARAMETERS = 500_000, MarketParameters()


def list_unusual_intervals(old_peak, new_peak):
    """Return those of the week after a week with `old_peak`, in which the reference is not the price."""
    peaks = [old_peak] * 7 + [new_peak] * 8
    prices = [(PEAK_PRICE * (index in peak), 0) for peak in peaks for index in range(HORIZON)]
    history, intervals = PriceHistory(), []
    for interval in range(14 * HORIZON):
        if interval >= 7 * HORIZON and prices[interval][0]:
            planned_prices = prices[interval : interval + HORIZON]
            if get_reference_prices(PARAMETERS, history, interval, planned_prices, []) != prices[interval]:
                intervals.append(interval - 7 * HORIZON)
        history = record_prices(PARAMETERS.billing, history, interval, prices[interval])
    return intervals


@pytest.mark.parametrize("shift", [-4, 4])
@pytest.mark.parametrize("peak", [range(28, 32), range(28, 44), range(60, 62)], ids=str)
def test_peak_that_moves_by_an_hour_stays_usual(peak, shift):
    assert list_unusual_intervals(peak, range(peak.start + shift, peak.stop + shift)) == []


@pytest.mark.parametrize("extension", [range(24, 28), range(32, 36)], ids=str)
def test_hour_that_extends_a_peak_is_unusual(extension):
    assert list_unusual_intervals(range(28, 32), [*range(28, 32), *extension])[:4] == list(extension)
