"""A schedule's prices as the bills use them."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gridquorum.gateway.documents import LoadedSchedule
from gridquorum.market.settlement.prices import convert_prices
from gridquorum.protocol.encoding import decode_vector64
from gridquorum.protocol.index_sets import list_indexes
from gridquorum.protocol.parameters import BillingParameters
from gridquorum.protocol.units import Int64Array


class ZonePrices(NamedTuple):
    """In micros per kWh, by market and column."""

    billed: Int64Array
    shadow: Int64Array


def compute_zone_prices(
    loaded: LoadedSchedule, path: Sequence[int], parameters: BillingParameters
) -> ZonePrices:
    """Return the prices below `path`, which is a feeder with its ancestors, or empty for the district."""
    premiums = dict(loaded.summary.premiums)
    prices = decode_vector64(loaded.summary.prices)
    billed = _apply_caps(loaded, None, shadow := convert_prices(prices), parameters)
    for feeder in filter(premiums.__contains__, reversed(path)):
        prices = prices + decode_vector64(premiums[feeder])
        parent_shadow, shadow = shadow, convert_prices(prices)
        billed = np.where(shadow == parent_shadow, billed, _apply_caps(loaded, feeder, shadow, parameters))
    return ZonePrices(billed, shadow)


def _apply_caps(
    loaded: LoadedSchedule, feeder: int | None, shadow: Int64Array, parameters: BillingParameters
) -> Int64Array:
    if loaded.capped_prices is None:
        # The next block fixes the caps, none of which exceeds this one.
        return shadow.clip(-parameters.price_cap_micros_per_kwh, parameters.price_cap_micros_per_kwh)
    billed = shadow.copy()
    for item in loaded.capped_prices:
        if item.feeder == feeder:
            billed.flat[list_indexes(item.cells)] = item.price_micros_per_kwh
    return billed
