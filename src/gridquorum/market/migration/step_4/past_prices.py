"""The prices of the final days, for a join that is backdated into them."""

import numpy as np

from gridquorum.market.migration.layout_3 import PriceHistory
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, Int64Array


def recover_past_prices(history: PriceHistory, first_open_interval: int, next_interval: int) -> Int64Array:
    """Return `OpenDays.past_prices`, as far back as `history` reaches. It ends before `next_interval`.

    Rules 4 kept the last prices of each time of day, without dates. One that was scarce or unplanned is
    missing, so the prices before it are taken from one day earlier.
    """
    columns = [items for prices in history.usual_prices for items in prices.values()]
    first_interval = next_interval - HORIZON * max(map(len, columns), default=0)
    rows = [
        [_find_price(prices, interval, next_interval) for prices in history.usual_prices]
        for interval in range(first_interval, first_open_interval)
    ]
    return np.array(rows, np.int64).reshape(-1, MARKET_COUNT)


def _find_price(prices: dict[int, tuple[int, ...]], interval: int, next_interval: int) -> int:
    """A time of day without any price takes that of the nearest earlier one."""
    columns = ((interval - offset) % HORIZON for offset in range(HORIZON))
    items = next(filter(None, map(prices.get, columns)), (0,))
    return items[max(len(items) - 1 - (next_interval - 1 - interval) // HORIZON, 0)]
