"""The prices that on/off decisions may cause: up to about twice those of the same plan without them.

A plan beyond its band is repaired (see `solve/commitment.py`), and no price beyond it is published (see
`settlement/relaxation_caps.py`).
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.schedule import Premiums, Relaxation
from gridquorum.protocol.units import HORIZON, PRICE_SCALE, Int64Array

BAND_FACTOR: Final = 2
BAND_MARGIN: Final = PRICE_SCALE // 10
# A day moves a usual price by this fraction of the way to its relaxed one, which counts up to the maximum.
USUAL_PRICE_DIVISOR: Final = 4
MAX_USUAL_PRICE: Final = PRICE_SCALE


def compute_band(*references: Int64Array) -> Int64Array:
    """Return the lowest and the highest price that any of `references` allows. They must broadcast."""
    prices = np.stack(np.broadcast_arrays(*references))
    lowest, highest = prices.min(0, initial=0), prices.max(0, initial=0)
    return np.stack((BAND_FACTOR * lowest - BAND_MARGIN, BAND_FACTOR * highest + BAND_MARGIN))


def align_prices(prices: Int64Array, premiums: Premiums, elapsed_count: int) -> tuple[Int64Array, Premiums]:
    """Move a plan's prices by `elapsed_count` intervals. One that it lacks gets those of the nearest."""
    columns = _list_columns(elapsed_count)
    return prices.take(columns, -1), tuple((feeder, item.take(columns, -1)) for feeder, item in premiums)


def align_relaxation(relaxation: Relaxation, elapsed_count: int) -> Relaxation:
    """Move it by `elapsed_count` intervals, whose relaxed prices join the usual ones of the next day.

    The billed prices do not, or a supplier that lies could double its cap again and again.
    """
    usual_prices = relaxation.usual_prices
    if usual_prices is not None:
        changes = relaxation.prices.clip(-MAX_USUAL_PRICE, MAX_USUAL_PRICE) - usual_prices
        usual_prices = usual_prices + changes * (np.arange(HORIZON) < elapsed_count) // USUAL_PRICE_DIVISOR
        usual_prices = np.roll(usual_prices, -elapsed_count, -1)
    prices, premiums = align_prices(relaxation.prices, relaxation.premiums, elapsed_count)
    power_w = {site: item.take(_list_columns(elapsed_count), -1) for site, item in relaxation.power_w.items()}
    return replace(relaxation, prices=prices, premiums=premiums, power_w=power_w, usual_prices=usual_prices)


def _list_columns(elapsed_count: int) -> Int64Array:
    return (np.arange(HORIZON) + elapsed_count).clip(0, HORIZON - 1)
