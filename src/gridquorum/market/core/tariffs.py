"""A grid connection's signed tariff, as the terms of single intervals."""

from collections.abc import Iterable
from functools import lru_cache
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.encoding import (
    Record,
    decode_power_vector,
    decode_vector32,
    encode_power_vector,
    encode_vector32,
)
from gridquorum.protocol.members import Members
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import HORIZON, MAX_POWER_W, Int64Array

# By grid connection: its latest.
Tariffs = dict[int, Tariff]
# A price within this fraction of the tariff differs from it only by the solve's accuracy.
TARIFF_TOLERANCE_DIVISOR: Final = 64


class GridTerms(Record, frozen=True):
    """One interval of a tariff. Prices are in micros per kWh."""

    import_price: int
    export_price: int
    max_import_w: int
    max_export_w: int
    # Of the tariff's `PeakCharge`.
    peak_price_micros_per_kw: int = 0
    base_peak_w: int = 0
    month_start_interval: int = 0
    masked_base_peak_w: int = 0
    # Of the tariff's `own_flows_w`.
    own_supply_w: int = 0
    own_draw_w: int = 0
    # As in the tariff.
    excess_price: int = 0

    def compute_excess_w(self, power_w: int) -> int:
        """Return how much of the connection's `power_w` pays the excess price."""
        excess_w = max(-power_w - self.max_import_w, power_w - self.max_export_w, 0)
        return excess_w if self.excess_price else 0

    def is_excess_priced(self, price: int, is_import: bool) -> bool:
        """Whether `price` includes the excess price, so that the contract limits no flow at the margin."""
        surcharge = price - self.import_price if is_import else self.export_price - price
        tolerance = (abs(price) + self.excess_price) // TARIFF_TOLERANCE_DIVISOR
        return self.excess_price > 0 and surcharge >= max(self.excess_price - tolerance, 1)


def create_shared_tariffs(members: Members) -> Tariffs:
    """Return the tariff of the district's shared limit, if it has one. It is an offer at a price of 0."""
    if (site := members.shared_limit_site) is None:
        return {}
    limit = members.parameters.shared_limit
    limits_w = np.array([[limit.max_import_w], [limit.max_export_w]], np.int64).repeat(HORIZON, 1)
    vectors = encode_vector32(0 * limits_w), encode_power_vector(limits_w)
    price = limit.excess_price_micros_per_kwh
    return {site: Tariff(site, 0, 0, *vectors, is_offer=True, excess_price_micros_per_kwh=price)}


def get_import_prices(tariffs: Iterable[Tariff], intervals: range, power_w: Int64Array) -> Int64Array:
    """Return the highest import price of each interval, given a plan's electricity by site and interval."""
    prices = np.zeros(len(intervals), np.int64)
    for tariff in tariffs:
        columns = (np.array(intervals, np.int64) - tariff.first_interval) % HORIZON
        is_exceeded = -power_w[tariff.site] > decode_power_vector(tariff.limits_w)[0, columns]
        surcharges = tariff.excess_price_micros_per_kwh * is_exceeded
        prices = np.maximum(prices, decode_vector32(tariff.prices_micros_per_kwh)[0, columns] + surcharges)
    return prices


# Each solve reads all intervals of the same tariffs several times.
@lru_cache(maxsize=8 * HORIZON)
def get_terms(tariff: Tariff, interval: int) -> GridTerms:
    column = (interval - tariff.first_interval) % HORIZON
    import_price, export_price = decode_vector32(tariff.prices_micros_per_kwh)[:, column].tolist()
    limits_w = decode_power_vector(tariff.limits_w)[:, column].clip(0, MAX_POWER_W).tolist()
    terms = GridTerms(import_price, export_price, *limits_w)
    terms = replace(terms, excess_price=tariff.excess_price_micros_per_kwh)
    if tariff.own_flows_w is not None:
        supply_w, draw_w = decode_power_vector(tariff.own_flows_w)[:, column].clip(0, MAX_POWER_W).tolist()
        terms = replace(terms, own_supply_w=supply_w, own_draw_w=draw_w)
    if (charge := tariff.peak_charge) is None:
        return terms
    starts = charge.month_start_intervals
    return replace(
        terms,
        peak_price_micros_per_kw=charge.price_micros_per_kw,
        base_peak_w=charge.base_peaks_w[column],
        month_start_interval=starts[interval >= starts[1]],
        masked_base_peak_w=charge.masked_base_peak_w,
    )
