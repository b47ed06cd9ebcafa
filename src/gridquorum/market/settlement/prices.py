"""The prices that bills use: a plan's shadow prices within a cap, or the usual ones without a plan."""

from collections.abc import Sequence
from functools import partial
from statistics import median_low
from typing import Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.tariffs import TARIFF_TOLERANCE_DIVISOR
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import BillingParameters, MarketParameters
from gridquorum.protocol.units import (
    ELECTRICITY,
    HORIZON,
    HOUR_MS,
    INTERVAL_MS,
    MARKET_COUNT,
    PRICE_BITS,
    Int64Array,
)

HISTORY_DAY_COUNT: Final = 7
# A shift by an hour counts if it divides the distance from the usual prices by more than this.
MIN_SHIFT_GAIN: Final = 2
# No billed price exceeds this, even without a cap.
MAX_PRICE_MICROS_PER_KWH: Final = 1 << 30

ScarceIntervals = tuple[tuple[int, ...], ...]


class PriceHistory(Record, frozen=True):
    """By market."""

    # By interval modulo HORIZON: its last prices that were not scarce, oldest first.
    usual_prices: tuple[dict[int, tuple[int, ...]], ...] = ({},) * MARKET_COUNT
    # The scarce intervals of the last week, and of the plan, that have the full cap.
    scarce_intervals: ScarceIntervals = ((),) * MARKET_COUNT
    # The same by feeder, of its own price. One feeder's scarcity does not lower the cap elsewhere.
    feeder_scarce_intervals: dict[int, ScarceIntervals] = field(default_factory=dict)


def convert_prices(prices: Int64Array) -> Int64Array:
    """Return micros per kWh."""
    return (prices * MICROS_PER_CURRENCY + (1 << PRICE_BITS - 1)) >> PRICE_BITS


def get_scarcity_cap(parameters: BillingParameters) -> int:
    return max(parameters.price_cap_micros_per_kwh * parameters.scarcity_cap_ppm // PPM, 1)


def choose_caps(
    parameters: BillingParameters,
    history: PriceHistory,
    tree: FeederTree,
    feeders: Sequence[int],
    first_interval: int,
    fixed_caps: Int64Array,
    shadow_prices: Int64Array,
    import_prices: Int64Array,
) -> tuple[PriceHistory, Int64Array]:
    """Return the caps of the intervals from `first_interval`; 0 where no price has been scarce yet.

    The caps and `shadow_prices` are the district's, and then those of the congested `feeders`. An interval's
    first scarce price fixes its cap. If a cap could fall, a site could sell at one cap and buy back at the
    next. `import_prices` has the declared tariff, which is no scarcity within the district. The cap does not
    fall below it, but a tariff that does not explain the price gains nobody the full cap.
    """
    magnitudes, caps, by_feeder = (
        np.abs(shadow_prices),
        fixed_caps.copy(),
        dict(history.feeder_scarce_intervals),
    )
    magnitudes[1:] *= magnitudes[1:] > magnitudes[tree.select(feeders).parents[1:]]
    fix_caps = partial(_fix_caps, parameters, first_interval, import_prices)
    scarce_intervals = fix_caps(history.scarce_intervals, caps[0], magnitudes[0])
    for zone in np.flatnonzero((magnitudes[1:] > get_scarcity_cap(parameters)).any((1, 2))).tolist():
        earlier = by_feeder.get(feeders[zone], ((),) * MARKET_COUNT)
        by_feeder[feeders[zone]] = fix_caps(earlier, caps[1 + zone], magnitudes[1 + zone])
    return replace(history, scarce_intervals=scarce_intervals, feeder_scarce_intervals=by_feeder), caps


def compute_price_limits(zone_tree: FeederTree, shadow_prices: Int64Array, caps: Int64Array) -> Int64Array:
    """Return the largest magnitudes of the billed prices. The arrays are by node of `zone_tree`.

    A feeder's cap applies only to what its price has beyond its parent's.
    """
    magnitudes, limits = np.abs(shadow_prices), np.where(caps > 0, caps, MAX_PRICE_MICROS_PER_KWH)
    for parent, zones in zone_tree.families:
        own_limits = limits[zones] * (magnitudes[zones] > magnitudes[parent])
        limits[zones] = np.maximum(own_limits, np.minimum(limits[parent], magnitudes[parent]))
    return limits


def _fix_caps(
    parameters: BillingParameters,
    first_interval: int,
    import_prices: Int64Array,
    scarce_intervals: ScarceIntervals,
    caps: Int64Array,
    shadow_prices: Int64Array,
) -> ScarceIntervals:
    """Set in place the missing `caps` of one zone's scarce prices, and return its scarce intervals."""
    scarcity_cap, oldest_interval = get_scarcity_cap(parameters), first_interval - HISTORY_DAY_COUNT * HORIZON
    scarce = [[item for item in items if item >= oldest_interval] for items in scarce_intervals]
    for market, column in np.argwhere((caps == 0) & (shadow_prices > scarcity_cap)).tolist():
        tariff = int(import_prices[column]) * (market == ELECTRICITY)
        tariff += tariff // TARIFF_TOLERANCE_DIVISOR
        if shadow_prices[market, column] > tariff and len(scarce[market]) < parameters.scarce_interval_count:
            scarce[market].append(first_interval + column)
            caps[market, column] = parameters.price_cap_micros_per_kwh
        else:
            caps[market, column] = min(max(tariff, scarcity_cap), parameters.price_cap_micros_per_kwh)
    return tuple(map(tuple, scarce))


def record_prices(
    parameters: BillingParameters, history: PriceHistory, interval: int, shadow_prices: tuple[int, ...]
) -> PriceHistory:
    column = interval % HORIZON
    usual_prices = tuple(
        {**prices, column: (*prices.get(column, ()), price)[-HISTORY_DAY_COUNT:]}
        if abs(price) <= get_scarcity_cap(parameters)
        else prices
        for prices, price in zip(history.usual_prices, shadow_prices, strict=True)
    )
    return replace(history, usual_prices=usual_prices)


def get_usual_prices(parameters: MarketParameters, history: PriceHistory, interval: int) -> tuple[int, ...]:
    """Return the median for the interval's time of day. Failing that, use all times or the starting price."""
    starting_prices = convert_prices(np.array(parameters.starting_prices, np.int64)).tolist()
    return tuple(
        median_low(prices.get(interval % HORIZON) or [items[-1] for items in prices.values()] or [default])
        for prices, default in zip(history.usual_prices, starting_prices, strict=True)
    )


def compute_highest_usual_prices(
    parameters: MarketParameters, history: PriceHistory, first_interval: int
) -> Int64Array:
    """Return by market and interval, in a solve's unit, the most that is neither unusual nor scarce."""
    intervals = range(first_interval, first_interval + HORIZON)
    usual_prices = np.abs([get_usual_prices(parameters, history, interval) for interval in intervals]).T
    prices = usual_prices + usual_prices // 2 + parameters.metering.deviation_adder_micros_per_kwh
    return np.asarray(
        (prices.clip(max=get_scarcity_cap(parameters.billing)) << PRICE_BITS) // MICROS_PER_CURRENCY
    )


def _match_usual_price(
    recorded_prices: dict[int, tuple[int, ...]],
    interval: int,
    usual_price: int,
    planned_prices: Sequence[int],
) -> int:
    """Return `usual_price`, or that of an hour beside `interval` if a clock change has moved the prices.

    The ledger has no time zone. So that hour counts only if the whole day around `interval` is closer to the
    earlier prices with that shift than without it. Extending a daily peak does not achieve that.
    """
    middle = HORIZON // 2
    columns = [
        recorded_prices.get((interval + item) % HORIZON, (usual_price,)) for item in range(-middle, middle)
    ]
    # These still precede the change when the median of all begins to follow it.
    earlier = np.array([median_low(items[: HISTORY_DAY_COUNT // 2]) for items in columns])
    actual = [*(items[-1] for items in columns[:middle]), *planned_prices[:middle]]
    profiles = np.stack([np.roll(earlier, sign * HOUR_MS // INTERVAL_MS) for sign in (0, 1, -1)])
    distances = np.abs(profiles[:, : len(actual)] - actual).sum(1)
    if MIN_SHIFT_GAIN * distances.min() >= distances[0]:
        return usual_price
    return median_low((usual_price, planned_prices[0], int(profiles[distances.argmin(), middle])))


def get_reference_prices(
    parameters: MarketParameters,
    history: PriceHistory,
    interval: int,
    planned_prices: Sequence[Sequence[int]],
    import_prices: Sequence[int],
) -> tuple[int, ...]:
    """Return the usual prices, as far as the utility's tariff does not explain how the interval's differ.

    `planned_prices` is by market for `interval` and the planned intervals after it.
    """
    prices = planned_prices[0]
    usual_prices = [
        _match_usual_price(
            history.usual_prices[market], interval, price, [item[market] for item in planned_prices]
        )
        for market, price in enumerate(get_usual_prices(parameters, history, interval))
    ]
    if import_prices:
        candidates = (usual_prices[ELECTRICITY], prices[ELECTRICITY], max(import_prices))
        usual_prices[ELECTRICITY] = median_low(candidates)
    return tuple(usual_prices)


def compute_premiums(prices: Int64Array, reference_prices: Sequence[int], adder: int) -> Int64Array:
    """Return `prices` less the reference, or 0 within half of it plus `adder`. Both end in the market."""
    references = np.array(reference_prices, np.int64)
    premiums = prices - references
    return np.where(np.abs(premiums) > np.abs(references) // 2 + adder, premiums, 0)
