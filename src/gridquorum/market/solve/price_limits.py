"""An imbalance at `infeasible_price` does not prove that no plan exists, so the solve raises that limit.

A ramp or a store can make 1 kWh in one interval cost as much as 1 kWh in every interval. That price can be
HORIZON times the highest cost.

1. Before an infeasible solve fails or contains a bid, its search continues with its scarce prices and their
   limit multiplied by RAISED_PRICE_FACTOR. A search that starts from such prices has that limit too.
2. Without the time for that, the solve is only UNCONVERGED. A correction gives up relief instead.
3. An imbalance within the tolerance takes its price to any limit. That price is published, and starts the
   next search, as at the ordinary limit.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.exchange.update import RAISED_PRICE_FACTOR
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.parameters import MarketParameters

# A price beyond this fraction of the limit is taken to follow from that limit, and not from a cost.
SCARCE_PRICE_DIVISOR: Final = 4


def lacks_proof(solve: Solve, parameters: MarketParameters) -> bool:
    """Whether `solve` has failed only at `infeasible_price`."""
    is_infeasible = solve.failure_cause == FailureCause.INFEASIBLE and solve.correction is None
    return is_infeasible and solve.exchange.max_price <= parameters.infeasible_price


def raise_prices(solve: Solve) -> Solve:
    """Return `solve` with the prices from which rule 1 continues."""
    exchange = solve.exchange
    prices = exchange.requests.zone_prices
    is_scarce = SCARCE_PRICE_DIVISOR * np.abs(prices) > exchange.max_price
    requests = replace(exchange.requests, zone_prices=prices * np.where(is_scarce, RAISED_PRICE_FACTOR, 1))
    return replace(solve, search=replace(solve.search, exchange=replace(exchange, requests=requests)))


def lower_shortage_prices(solve: Solve, parameters: MarketParameters) -> Solve:
    """Apply rule 3 in each market with a price at the raised limit, unless a feeder's premium reverses."""
    max_price, zones = solve.exchange.max_price, solve.exchange.zones
    if (prices := solve.search.prices) is None or max_price <= parameters.infeasible_price:
        return solve
    has_shortage = (np.abs(prices) >= max_price).any((0, 2), keepdims=True)
    is_scarce = has_shortage & (SCARCE_PRICE_DIVISOR * np.abs(prices) > max_price)
    lowered = np.where(is_scarce, prices // RAISED_PRICE_FACTOR, prices)
    if (np.sign(zones.compute_premiums(lowered)) * np.sign(zones.compute_premiums(prices)) < 0).any():
        return solve
    return replace(solve, search=replace(solve.search, prices=lowered))
