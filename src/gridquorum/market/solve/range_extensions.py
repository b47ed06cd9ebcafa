"""Credit must neither stop a plan nor set an unusual price, so a release widens the bid ranges that do."""

from collections.abc import Callable
from functools import partial
from typing import Final

import numpy as np

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.credit.ranges import measure_range
from gridquorum.market.solve.failures import exceeds_shift, find_failing_excesses
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.units import Int64Array

MAX_RANGE_EXTENSION_COUNT: Final = 3
RANGE_GROWTH_FACTOR: Final = 4
# Of the imbalance. With no room to spare, the price would stay at its maximum.
RANGE_EXTENSION_FACTOR: Final = 2
# The ratio of a site's bounds only estimates that of its plant, so each release multiplies it by this.
COUPLING_GROWTH_FACTOR: Final = 4


def _plan_extension(
    solve: Solve, is_trusted: Mask, get_signs: Callable[[Int64Array], Int64Array], needed_w: Int64Array
) -> Int64Array | None:
    """Return what a release adds to the ranges that keep trusted sites from helping, if any.

    For given sites, `get_signs` is 1 where a market lacks supply, and -1 where it lacks draw. `needed_w` is
    the range to add there. A CHP or a heat pump may be limited in the other market, whose range then grows in
    proportion.
    """
    bids, extension_count = solve.bids, len(solve.task.range_extensions_w)
    if extension_count >= MAX_RANGE_EXTENSION_COUNT:
        return None
    power_w, allowed_w, bounds_w = bids.answers.power_w, bids.limits.allowed_w, bids.bounds_w
    # Few sites are at a range that can grow, and only their vectors need further passes.
    sites = np.flatnonzero(((measure_range(power_w) >= allowed_w) & (allowed_w < bounds_w)).any((1, 2)))
    signs, needed_w = get_signs(sites), np.broadcast_to(needed_w, bounds_w.shape)[sites]
    power_w, allowed_w, bounds_w = power_w[sites], allowed_w[sites], bounds_w[sites]
    is_helping = power_w * signs < 0
    helping_w = measure_range(power_w * is_helping)
    is_limited = (helping_w >= allowed_w) & (measure_range(-signs) > 0)
    coupled_w = measure_range(power_w * (is_helping[:, ::-1] & (power_w * signs <= 0)))
    is_coupled = (coupled_w > 0) & (coupled_w >= allowed_w) & (allowed_w < bounds_w)
    is_limited |= (helping_w > 0) & is_coupled[:, ::-1].any(-1, keepdims=True)
    extension_w = np.minimum(needed_w, bounds_w) * is_limited
    share_ppm = (extension_w * PPM // bounds_w.clip(1)).max(-1, keepdims=True)[:, ::-1]
    share_ppm = (share_ppm * COUPLING_GROWTH_FACTOR**extension_count).clip(max=PPM)
    site_extension_w = np.zeros_like(bids.bounds_w)
    site_extension_w[sites] = np.maximum(extension_w, bounds_w * share_ppm // PPM * is_coupled)
    return _limit_extension(solve, is_trusted, site_extension_w)


def _limit_extension(solve: Solve, is_trusted: Mask, extension_w: Int64Array) -> Int64Array | None:
    bids = solve.bids
    is_eligible = is_trusted & (bids.accepted_rounds > 0) & (bids.violation_counts == 0)
    if (containment := solve.task.containment) is not None:
        # The containment would remove it again.
        extension_w *= ~containment.is_narrowed
    added_w: Int64Array = (
        np.minimum(extension_w, bids.bounds_w - bids.limits.allowed_w) * is_eligible[:, None, None]
    )
    return added_w if added_w.any() else None


def plan_range_extension(solve: Solve, is_trusted: Mask, tolerance_w: int) -> Int64Array | None:
    """Return what to add to the ranges that keep trusted sites from removing the imbalance, if any."""
    excess_w = find_failing_excesses(solve, tolerance_w)
    if not exceeds_shift(solve, excess_w, tolerance_w):
        return None
    # A shortage, which is an excess of draw, needs supply.
    needed_w = RANGE_EXTENSION_FACTOR * measure_range(-excess_w).max(0)
    get_signs = partial(solve.exchange.zones.spread_signs, np.sign(excess_w))
    return _plan_extension(solve, is_trusted, get_signs, needed_w)


def plan_switching_extension(solve: Solve, is_trusted: Mask, is_scarce: Mask) -> Int64Array | None:
    """Return the extension for the switching sites that could help. `is_scarce` is by market and direction.

    A unit whose minimum load is beyond its site's range stays off, so no bid shows how much more it needs.
    """
    bounds_w, sites = solve.bids.bounds_w, list(solve.task.staging.switching_sites)
    is_helping = np.zeros(bounds_w.shape, np.bool_)
    is_helping[sites] = is_scarce & (bounds_w[sites] > 0)
    # A CHP or a heat pump also needs the other market.
    is_helping |= is_helping[:, ::-1].any(-1, keepdims=True)
    return _limit_extension(solve, is_trusted, bounds_w * is_helping)


def plan_scarcity_extension(
    solve: Solve, is_trusted: Mask, is_failing: Mask, usual_prices: Int64Array, scarcity_price: int
) -> Int64Array | None:
    """Return the extension for a balanced solve, if ranges bind at unusual prices.

    No imbalance shows what is needed, so each release multiplies those ranges. A site that `is_failing` has
    missed its rows, so its ranges only double, and only above `scarcity_price`.
    """
    prices = solve.search.prices
    if prices is None:
        return None
    # Containment has removed an excess on purpose.
    if solve.task.containment is not None or not (is_unusual := np.abs(prices) > usual_prices).any():
        return None
    spread, is_failing = solve.exchange.zones.spread, is_failing[:, None, None]

    def get_signs(sites: Int64Array) -> Int64Array:
        site_prices = spread(prices, sites)
        is_high = np.where(is_failing[sites], np.abs(site_prices) > scarcity_price, spread(is_unusual, sites))
        signs: Int64Array = np.sign(site_prices) * is_high
        return signs

    needed_w = solve.bids.limits.allowed_w * np.where(is_failing, 1, RANGE_GROWTH_FACTOR - 1)
    return _plan_extension(solve, is_trusted, get_signs, needed_w)
