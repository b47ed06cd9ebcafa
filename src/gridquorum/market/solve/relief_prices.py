"""The price of a correction that is published with a shortage, since no release could give as much relief.

The shortage has kept raising the price, long after the sites reached their last values. The price
returns to the highest marginal cost at which a site first signed its value, so each site has accepted it.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.solve.shifts import compute_price_thresholds
from gridquorum.market.solve.solve import FirstValues, Solve
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import MARKET_COUNT

# Two answers at the same bound differ by at most this rounding error.
MAX_ROUNDING_W: Final = 4


def record_first_values(solve: Solve) -> Solve:
    """Record the marginal cost of each value that the last round of a correction has changed."""
    if solve.correction is None:
        return solve
    power_w, prices = np.empty((2, solve.site_count, MARKET_COUNT), np.int64)
    for sites, answers in replace(solve.search.rows, answers=solve.bids.answers).layers:
        power_w[sites], prices[sites] = answers.power_w[..., 0], -answers.gradient[..., 0]
    if (old := solve.first_values) is not None:
        is_unchanged = np.abs(power_w - old.power_w) <= MAX_ROUNDING_W
        power_w, prices = np.where(is_unchanged, (old.power_w, old.prices), (power_w, prices))
    return replace(solve, first_values=FirstValues(power_w, prices))


def limit_relief_prices(topology: Topology, solve: Solve) -> Solve:
    """Limit the first interval's prices beyond the scarcity price, in the markets of threatened limits."""
    task, values, prices = solve.task.correction, solve.first_values, solve.search.prices
    if task is None or values is None or prices is None:
        return solve
    prices, zones = prices.copy(), solve.exchange.zones
    scarcity_price, _ = compute_price_thresholds(topology)
    for market in np.flatnonzero(task.is_threatened.any((0, 2))).tolist():
        for sign in (1, -1):
            zone_prices = sign * prices[:, market, 0]
            is_scarce = zone_prices > scarcity_price
            limits = np.full_like(zone_prices, sign * solve.first_prices[market, 0])
            np.maximum.at(limits, zones.site_zones[:, market], sign * values.prices[:, market])
            limits = np.where(is_scarce, np.minimum(limits, zone_prices), zone_prices)
            # No feeder's premium may change its sign.
            for parent, children in reversed(zones.tree.families):
                if is_scarce[parent]:
                    limits[parent] = max(limits[parent], limits[children].max())
            limits = zones.tree.reduce_paths(np.maximum, limits)
            prices[is_scarce, market, 0] = sign * np.minimum(limits, zone_prices)[is_scarce]
    return replace(solve, search=replace(solve.search, prices=prices))
