"""The billed prices that differ from a schedule's. Readers lack the state to derive them."""

from collections import defaultdict
from collections.abc import Mapping
from typing import Final

from gridquorum.market.core.block import Findings
from gridquorum.market.settlement.positions import FeederTrades, Position
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.index_sets import list_indexes, pack_indexes
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import CappedPrice, DocumentKind
from gridquorum.protocol.units import HORIZON, MARKET_COUNT

# Each takes up to 40 bytes. The district's own prices never exceed this count.
MAX_HEADER_PRICE_COUNT: Final = 256


def publish_capped_prices(prices: tuple[CappedPrice, ...], findings: Findings) -> None:
    if len(prices) <= MAX_HEADER_PRICE_COUNT:
        findings.capped_prices = prices
    else:
        findings.documents[DocumentKind.CAPPED_PRICES] = Document([encode(prices)])


def list_capped_prices(positions: Mapping[int, Position], first_interval: int) -> tuple[CappedPrice, ...]:
    """List the prices of `positions` in the horizon from `first_interval` on."""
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


def select_horizon(prices: tuple[CappedPrice, ...], first_column: int) -> tuple[CappedPrice, ...]:
    """Return `prices` for the horizon that begins `first_column` intervals after their first.

    `prices` are those of the first block of rules version 3, in which each further horizon has its own cells.
    """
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
