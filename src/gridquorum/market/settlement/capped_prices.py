"""The billed prices that differ from a schedule's. Readers lack the state to derive them."""

from collections import defaultdict
from collections.abc import Mapping

from gridquorum.market.settlement.positions import FeederTrades, Position
from gridquorum.protocol.index_sets import list_indexes, pack_indexes
from gridquorum.protocol.outcome import CappedPrice
from gridquorum.protocol.units import HORIZON, MARKET_COUNT


def list_capped_prices(
    positions: Mapping[int, Position], first_interval: int, interval_count: int = HORIZON
) -> tuple[CappedPrice, ...]:
    """List the prices of `positions` from `first_interval` on. Each further horizon has its own cells."""
    cells: defaultdict[tuple[int | None, int], list[int]] = defaultdict(list)
    for column in range(interval_count):
        horizon, offset = divmod(column, HORIZON)
        if (position := positions.get(first_interval + column)) is None:
            continue
        zones: list[tuple[int | None, Position | FeederTrades]] = [(None, position)]
        for feeder, zone in (*zones, *sorted(position.feeders.items())):
            for market, price in enumerate(zone.prices_micros_per_kwh):
                if price != zone.shadow_prices[market]:
                    cells[feeder, price].append((horizon * MARKET_COUNT + market) * HORIZON + offset)
    return tuple(CappedPrice(*key, pack_indexes(indexes)) for key, indexes in cells.items())


def list_migrated_prices(
    positions: Mapping[int, Position], unsettled_interval: int
) -> tuple[CappedPrice, ...]:
    """For the first block after an upgrade, since the headers of rules version 2 list none."""
    interval_count = max(positions, default=0) + 1 - unsettled_interval
    return list_capped_prices(positions, unsettled_interval, interval_count)


def select_horizon(prices: tuple[CappedPrice, ...], first_column: int) -> tuple[CappedPrice, ...]:
    """Return `prices` for the horizon that begins `first_column` intervals after their first."""
    selected = []
    for item in prices:
        cells = []
        for cell in list_indexes(item.cells):
            row, offset = divmod(int(cell), HORIZON)
            horizon, market = divmod(row, MARKET_COUNT)
            if 0 <= (column := horizon * HORIZON + offset - first_column) < HORIZON:
                cells.append(market * HORIZON + column)
        if cells:
            selected.append(CappedPrice(item.feeder, item.price_micros_per_kwh, pack_indexes(cells)))
    return tuple(selected)
