"""Congestion rent: what a grid connection at its limit earns between the district's price and its tariff."""

from collections.abc import Iterable
from typing import Final

import numpy as np

from gridquorum.market.members.topology import Topology
from gridquorum.protocol.encoding import PublicKey, decode_vector32
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import HORIZON, QWH_PER_KWH, Int64Array

IMPORT, EXPORT = range(2)
# A price within this fraction of the tariff differs from it only by the solve's accuracy.
TARIFF_TOLERANCE_DIVISOR: Final = 64

# By grid connection: its latest.
Tariffs = dict[int, Tariff]


def apply_tariff(topology: Topology, tariffs: Tariffs, signer: PublicKey, tariff: Tariff) -> Tariffs | Reason:
    if tariff.site not in topology.grid_sites or signer != topology.members.sites[tariff.site].bidding_key:
        return Reason.WRONG_KEY
    previous = tariffs.get(tariff.site)
    if previous is not None and previous.sequence >= tariff.sequence:
        return Reason.DUPLICATE if previous == tariff else Reason.REPLAY
    return {**tariffs, tariff.site: tariff}


def get_import_prices(tariffs: Iterable[Tariff], intervals: range) -> Int64Array:
    """Return the highest import price of each interval."""
    prices = np.zeros(len(intervals), np.int64)
    for tariff in tariffs:
        columns = (np.array(intervals, np.int64) - tariff.first_interval) % HORIZON
        prices = np.maximum(prices, decode_vector32(tariff.prices_micros_per_kwh)[IMPORT, columns])
    return prices


def compute_rent_micros(tariff: Tariff, interval: int, price_micros_per_kwh: int, power_w: int) -> int:
    """Return the rent in `power_w` of the connection's electricity, traded at the given price."""
    column = (interval - tariff.first_interval) % HORIZON
    prices: list[int] = decode_vector32(tariff.prices_micros_per_kwh)[:, column].tolist()
    if power_w < 0:
        tariff_price, energy_qwh = prices[IMPORT], min(-power_w, tariff.max_import_w)
        margin = price_micros_per_kwh - tariff_price
    else:
        tariff_price, energy_qwh = prices[EXPORT], min(power_w, tariff.max_export_w)
        margin = tariff_price - price_micros_per_kwh
    return energy_qwh * margin // QWH_PER_KWH if TARIFF_TOLERANCE_DIVISOR * margin > abs(tariff_price) else 0
