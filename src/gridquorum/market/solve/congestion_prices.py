"""The price of a shared limit that does not bind is exactly 0, so that such an interval bills no energy."""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.exchange.certificate import OFFSET_DIVISOR, PRICE_FLOOR
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.units import ELECTRICITY

# Twice what the certificate allows a price to differ from the limit's marginal cost of 0.
MAX_RESIDUAL_PRICE: Final = 2 * PRICE_FLOOR // OFFSET_DIVISOR


def remove_residual_prices(solve: Solve) -> Solve:
    if solve.search.prices is None or not solve.is_shared_limit.any():
        return solve
    prices = solve.search.prices.copy()
    prices[:, ELECTRICITY] *= np.abs(prices[:, ELECTRICITY]) > MAX_RESIDUAL_PRICE
    return replace(solve, search=replace(solve.search, prices=prices))
