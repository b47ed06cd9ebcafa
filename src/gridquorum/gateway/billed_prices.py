"""A schedule's prices as the bills use them."""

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
    loaded: LoadedSchedule, feeder: int | None, parameters: BillingParameters
) -> ZonePrices:
    """Return the prices on `feeder`, or the district's for None."""
    summary = loaded.summary
    district_shadow = convert_prices(decode_vector64(summary.prices))
    premiums = next((decode_vector64(item) for index, item in summary.premiums if index == feeder), 0)
    shadow = convert_prices(decode_vector64(summary.prices) + premiums)
    if loaded.capped_prices is None:
        # The next block fixes the caps, none of which exceeds this one.
        cap = parameters.price_cap_micros_per_kwh
        return ZonePrices(shadow.clip(-cap, cap), shadow)
    by_zone = {feeder: shadow.copy(), None: district_shadow.copy()}
    for item in loaded.capped_prices:
        if item.feeder in by_zone:
            by_zone[item.feeder].flat[list_indexes(item.cells)] = item.price_micros_per_kwh
    return ZonePrices(np.where(shadow == district_shadow, by_zone[None], by_zone[feeder]), shadow)
