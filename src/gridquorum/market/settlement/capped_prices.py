"""The billed prices that differ from a schedule's. Readers lack the state to derive them."""

from collections import defaultdict
from collections.abc import Mapping

from gridquorum.market.settlement.positions import FeederTrades, Position
from gridquorum.protocol.index_sets import pack_indexes
from gridquorum.protocol.outcome import CappedPrice
from gridquorum.protocol.units import HORIZON


def list_capped_prices(positions: Mapping[int, Position], first_interval: int) -> tuple[CappedPrice, ...]:
    """`positions` are those after the trades of a plan that begins with `first_interval`."""
    cells: defaultdict[tuple[int | None, int], list[int]] = defaultdict(list)
    for column in range(HORIZON):
        if (position := positions.get(first_interval + column)) is None:
            continue
        zones: list[tuple[int | None, Position | FeederTrades]] = [(None, position)]
        for feeder, zone in (*zones, *sorted(position.feeders.items())):
            for market, price in enumerate(zone.prices_micros_per_kwh):
                if price != zone.shadow_prices[market]:
                    cells[feeder, price].append(market * HORIZON + column)
    return tuple(CappedPrice(*key, pack_indexes(indexes)) for key, indexes in cells.items())
