"""The prices that bills use: a plan's shadow prices within a cap, or the usual ones without a plan."""

from collections.abc import Mapping, Sequence
from statistics import median_low
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arithmetic import PPM
from gridquorum.market.settlement.rent import TARIFF_TOLERANCE_DIVISOR
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import BillingParameters, MarketParameters
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MARKET_COUNT, PRICE_BITS, Int64Array

HISTORY_DAY_COUNT: Final = 7
# No shadow price exceeds this.
MAX_PRICE_MICROS_PER_KWH: Final = 1 << 30


class PriceHistory(Record, frozen=True):
    """By market."""

    # By interval modulo HORIZON: its last prices that were not scarce, oldest first.
    usual_prices: tuple[dict[int, tuple[int, ...]], ...] = ({},) * MARKET_COUNT
    # The scarce intervals of the last week, and of the plan, that have the full cap.
    scarce_intervals: tuple[tuple[int, ...], ...] = ((),) * MARKET_COUNT


def convert_prices(prices: Int64Array) -> Int64Array:
    """Return micros per kWh."""
    return (prices * MICROS_PER_CURRENCY + (1 << PRICE_BITS - 1)) >> PRICE_BITS


def get_scarcity_cap(parameters: BillingParameters) -> int:
    return max(parameters.price_cap_micros_per_kwh * parameters.scarcity_cap_ppm // PPM, 1)


def choose_caps(
    parameters: BillingParameters,
    history: PriceHistory,
    fixed_caps: Mapping[int, tuple[int, ...]],
    first_interval: int,
    shadow_prices: Int64Array,
    import_prices: Int64Array,
) -> tuple[PriceHistory, Int64Array]:
    """Return the caps of the intervals from `first_interval`; 0 where no price has been scarce yet.

    An interval's first scarce price fixes its cap. If a cap could fall, a site could sell at one cap and buy
    back at the next. `shadow_prices` has the largest magnitude of the district's and the feeders' prices.
    `import_prices` has the declared tariff, which is no scarcity within the district. The cap does not fall
    below it, but a tariff that does not explain the price gains nobody the full cap.
    """
    scarcity_cap, caps = get_scarcity_cap(parameters), np.zeros_like(shadow_prices)
    for column in range(caps.shape[1]):
        caps[:, column] = fixed_caps.get(first_interval + column, 0)
    oldest_interval = first_interval - HISTORY_DAY_COUNT * HORIZON
    scarce = [[item for item in items if item >= oldest_interval] for items in history.scarce_intervals]
    for market, column in np.argwhere((caps == 0) & (shadow_prices > scarcity_cap)).tolist():
        tariff = int(import_prices[column]) * (market == ELECTRICITY)
        tariff += tariff // TARIFF_TOLERANCE_DIVISOR
        if shadow_prices[market, column] > tariff and len(scarce[market]) < parameters.scarce_interval_count:
            scarce[market].append(first_interval + column)
            caps[market, column] = parameters.price_cap_micros_per_kwh
        else:
            caps[market, column] = min(max(tariff, scarcity_cap), parameters.price_cap_micros_per_kwh)
    return replace(history, scarce_intervals=tuple(map(tuple, scarce))), caps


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


def get_reference_prices(
    parameters: MarketParameters,
    history: PriceHistory,
    interval: int,
    prices: tuple[int, ...],
    import_prices: Sequence[int],
) -> tuple[int, ...]:
    """Return the usual prices, as far as the utility's tariff does not explain how `prices` differ."""
    usual_prices = list(get_usual_prices(parameters, history, interval))
    if import_prices:
        candidates = (usual_prices[ELECTRICITY], prices[ELECTRICITY], max(import_prices))
        usual_prices[ELECTRICITY] = median_low(candidates)
    return tuple(usual_prices)


def compute_premiums(prices: Int64Array, reference_prices: Sequence[int], adder: int) -> Int64Array:
    """Return `prices` less the reference, or 0 within half of it plus `adder`. Both end in the market."""
    references = np.array(reference_prices, np.int64)
    premiums = prices - references
    return np.where(np.abs(premiums) > np.abs(references) // 2 + adder, premiums, 0)
