"""A grid connection's signed tariff, as the terms of single intervals."""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.encoding import Record, decode_power_vector, decode_vector32
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import HORIZON, MAX_POWER_W, Int64Array

# By grid connection: its latest.
Tariffs = dict[int, Tariff]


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


def get_import_prices(tariffs: Iterable[Tariff], intervals: range) -> Int64Array:
    """Return the highest import price of each interval."""
    prices = np.zeros(len(intervals), np.int64)
    for tariff in tariffs:
        columns = (np.array(intervals, np.int64) - tariff.first_interval) % HORIZON
        prices = np.maximum(prices, decode_vector32(tariff.prices_micros_per_kwh)[0, columns])
    return prices


def get_terms(tariff: Tariff, interval: int) -> GridTerms:
    column = (interval - tariff.first_interval) % HORIZON
    import_price, export_price = decode_vector32(tariff.prices_micros_per_kwh)[:, column].tolist()
    limits_w = decode_power_vector(tariff.limits_w)[:, column].clip(0, MAX_POWER_W).tolist()
    terms = GridTerms(import_price, export_price, *limits_w)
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
