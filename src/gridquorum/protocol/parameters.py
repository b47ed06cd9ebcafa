"""The market's rules that a district chooses at its founding."""

from typing import Annotated

from msgspec import Meta

from gridquorum.protocol.encoding import Counter, Record
from gridquorum.protocol.units import PRICE_SCALE

Price = Annotated[int, Meta(ge=-(1 << 34), le=1 << 34)]
Level = Annotated[int, Meta(ge=1 << 8, le=1 << 28)]


class MarketParameters(Record, frozen=True):
    balance_tolerance_w: Counter = 10_000
    # Closing cannot begin before this round.
    min_round_count: Counter = 0
    # A snapshot is due at the first block without an open solve after this many blocks.
    checkpoint_block_count: Counter = 256
    # A roll solve starts this long after the interval boundary, so that boundary readings come first.
    roll_delay_ms: Counter = 3_000
    # Shared by a solve and its retry.
    solve_timeout_ms: Counter = 60_000
    # How long a solve waits for an unheard site: longer than it takes to change relay or remove a censor.
    grace_ms: Counter = 4_000
    # The shortest time between the starts of a solve and of a drift solve after it.
    min_solve_spacing_ms: Counter = 60_000
    # Electricity and heat, in 1 / PRICE_SCALE currency/kWh.
    starting_prices: tuple[Price, Price] = (15 * PRICE_SCALE // 100, 5 * PRICE_SCALE // 100)
    # The first round's step in 2^-16 widths of a site's bounds per currency/kWh. Inverse to the currency.
    cold_level: Level = 1 << 17
    warm_level: Level = 1 << 16
