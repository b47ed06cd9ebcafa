"""An overdue search can end while a price overshoots. The grid connection's offer shows where it does.

While the grid connection can supply more, electricity is worth at most its marginal cost. While it can supply
less, it is worth at least that. Its bids and its tariff could be false, so they only move a price back
towards the one at which the solve began.
"""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.solve.grid_offer import GridOffer
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.units import ELECTRICITY, Int64Array


def limit_overdue_prices(solve: Solve, tolerance_w: int) -> Solve:
    """`solve` is balanced, and asks all sites. Intervals with a congested feeder stay unchanged."""
    offer, prices, search = solve.grid_offer, solve.search.prices, solve.unfinished_search
    # A held vector reveals no marginal cost.
    if offer is None or prices is None or not solve.bids.answers.step_bits[offer.site, ELECTRICITY].any():
        return solve
    is_uniform = (prices[:, ELECTRICITY] == prices[0, ELECTRICITY]).all(0)
    min_prices, max_prices = _compute_price_limits(solve, offer, tolerance_w)

    def limit_prices(values: Int64Array) -> Int64Array:
        limited, electricity = values.copy(), values[..., ELECTRICITY, :]
        np.copyto(limited[..., ELECTRICITY, :], electricity.clip(min_prices, max_prices), where=is_uniform)
        return limited

    # A repeat would otherwise begin at the overshoot, and could then keep it.
    search = search and replace(search, prices=limit_prices(search.prices))
    return replace(solve, search=replace(solve.search, prices=limit_prices(prices)), unfinished_search=search)


def _compute_price_limits(solve: Solve, offer: GridOffer, tolerance_w: int) -> tuple[Int64Array, Int64Array]:
    """The last answer's marginal cost is imprecise at small steps, so the tariff bounds it."""
    answers, max_price = solve.bids.answers, solve.exchange.max_price
    import_w = -answers.power_w[offer.site, ELECTRICITY]
    candidates = solve.first_prices[ELECTRICITY], -answers.gradient[offer.site, ELECTRICITY]
    lower_w, upper_w = import_w - tolerance_w, import_w + tolerance_w
    min_prices = np.min((*candidates, offer.get_marginal_costs(lower_w)), 0)
    max_prices = np.max((*candidates, offer.get_marginal_costs(upper_w)), 0)
    has_room = (upper_w < offer.max_import_w) & ((upper_w < offer.paid_peak_w) | (offer.peak_price == 0))
    return (
        np.where(lower_w > -offer.max_export_w, min_prices, -max_price),
        np.where(has_room, max_prices, max_price),
    )
