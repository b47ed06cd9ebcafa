"""Positions, funds, cases, and what limits a site's trading.

Release 0.1.0 recorded no payments. Its bills count as paid, so its deposits are collateral, its accounts'
balances are the reserve, and the first billing period begins with the first unsettled interval. It
collected collateral with a site's first bill, so a site that has had none still owes it.
"""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import unpack_array
from gridquorum.market.credit.cases import Cases
from gridquorum.market.credit.ranges import EXCESS_SCORE_LIMIT, Credit, measure_range
from gridquorum.market.membership.roster import Roster
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.from_rules_1 import layout
from gridquorum.market.settlement.bills import Funds
from gridquorum.market.settlement.clearing import create_clearing
from gridquorum.market.settlement.penalties import Penalties
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.prices import MAX_PRICE_MICROS_PER_KWH, convert_prices
from gridquorum.protocol.units import MARKET_COUNT, Int64Array


def migrate_account_fields(old: layout.State, roster: Roster) -> Fields:
    accounts, funds, clean_prices = old.accounts, old.accounts.funds, old.conduct.clean_prices
    deposits_micros = np.array(funds.deposits_micros, np.int64)
    reserve_micros = sum(funds.held_micros) + funds.balancing_micros - sum(funds.unexplained_micros)
    clearing = create_clearing(deposits_micros, accounts.unsettled_interval)
    return {
        "positions": {interval: _migrate_position(item) for interval, item in accounts.positions.items()},
        "cases": copy_record(accounts.cases, Cases),
        "funds": copy_record(
            funds,
            Funds,
            held_micros=np.array(funds.held_micros, np.int64),
            unexplained_micros=np.array(funds.unexplained_micros, np.int64),
            silent_premiums_micros=np.zeros_like(deposits_micros),
            feeder_weights_qwh=np.zeros_like(deposits_micros),
            district_weights_qwh=np.zeros_like(deposits_micros),
            inherited_gaps_micros=np.zeros((len(deposits_micros), 2), np.int64),
        ),
        "clearing": replace(clearing, reserve_micros=max(reserve_micros, 0)),
        "credit": _migrate_credit(old, deposits_micros),
        "penalties": Penalties(
            accounts.penalties_micros, (), None if clean_prices is None else convert_prices(clean_prices)
        ),
        "tariffs": {},
    }


def _migrate_position(old: layout.Position) -> Position:
    """Its trades were made without a cap, so its further ones have none either."""
    prices = old.prices_micros_per_kwh
    return copy_record(
        old,
        Position,
        shadow_prices=prices,
        lowest_prices=prices,
        highest_prices=prices,
        first_prices=prices,
        price_caps=(MAX_PRICE_MICROS_PER_KWH,) * MARKET_COUNT,
        rents={},
    )


def _migrate_credit(old: layout.State, collateral_micros: Int64Array) -> Credit:
    """A cap on a site that missed its rows becomes the score that removes its excess for as long."""
    history = old.accounts.history
    lowest_w, highest_w = (
        unpack_array(packed, MARKET_COUNT) for packed in (history.packed_lowest_w, history.packed_highest_w)
    )
    delivered_w = np.zeros_like(lowest_w)
    if history.recent:
        delivered_w = unpack_array(history.recent[-1].packed_delivered_w, MARKET_COUNT)
    remaining_counts = (old.conduct.cap_end_intervals - old.accounts.unsettled_interval).clip(0)
    return Credit(
        collateral_micros,
        collateral_micros,
        np.stack((-lowest_w, highest_w), -1),
        unpack_array(history.packed_measured_counts),
        measure_range(delivered_w[..., None]),
        (EXCESS_SCORE_LIMIT + remaining_counts) * (remaining_counts > 0),
        old.conduct.uncovered_end_intervals,
    )
