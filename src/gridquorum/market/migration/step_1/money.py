"""Positions, funds, cases, and what limits a site's trading.

Release 0.1.0 recorded no payments. Its bills count as paid, so its deposits are collateral, its accounts'
balances are the reserve, and the first billing period begins with the first unsettled interval. It
collected collateral with a site's first bill, so a site that has had none still owes it.
"""

from typing import Final

import numpy as np

from gridquorum.market.migration import layout_1
from gridquorum.market.migration.copying import Array, Fields, copy_record, unpack_array
from gridquorum.market.migration.layout_3 import (
    Calls,
    Clearing,
    Credit,
    Exposure,
    Funds,
    Penalties,
    Period,
    Position,
)
from gridquorum.protocol.units import MARKET_COUNT

# The values of rules 3.
_MAX_PRICE_MICROS_PER_KWH: Final = 1 << 30
_EXCESS_SCORE_LIMIT: Final = 16
_PRICE_BITS: Final = 24


def migrate_account_fields(old: layout_1.State) -> Fields:
    accounts, funds, clean_prices = old.accounts, old.accounts.funds, old.conduct.clean_prices
    deposits_micros = np.array(funds.deposits_micros, np.int64)
    reserve_micros = sum(funds.held_micros) + funds.balancing_micros - sum(funds.unexplained_micros)
    return {
        "positions": {interval: _migrate_position(item) for interval, item in accounts.positions.items()},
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
        "clearing": _create_clearing(deposits_micros, accounts.unsettled_interval, max(reserve_micros, 0)),
        "credit": _migrate_credit(old, deposits_micros),
        "penalties": Penalties(
            accounts.penalties_micros, (), None if clean_prices is None else _convert_prices(clean_prices)
        ),
        "tariffs": {},
    }


def _create_clearing(deposits_micros: Array, first_interval: int, reserve_micros: int) -> Clearing:
    zeros = np.zeros_like(deposits_micros)
    return Clearing(
        deposits_micros=deposits_micros,
        required_micros=deposits_micros,
        term_debts_micros=zeros,
        arrears_micros=zeros,
        payments_micros=zeros,
        settled_losses_micros=zeros,
        open_losses_micros=zeros,
        recurring_micros=zeros,
        open_period=Period(first_interval, zeros, zeros, Exposure(zeros, {})),
        calls=Calls(zeros, zeros, zeros, zeros, zeros),
        approvals={},
        reserve_micros=reserve_micros,
    )


def _convert_prices(prices: Array) -> Array:
    """Return micros per kWh."""
    return np.asarray((prices * 1_000_000 + (1 << _PRICE_BITS - 1)) >> _PRICE_BITS)


def _migrate_position(old: layout_1.Position) -> Position:
    """Its trades were made without a cap, so its further ones have none either."""
    prices = old.prices_micros_per_kwh
    return copy_record(
        old,
        Position,
        shadow_prices=prices,
        lowest_prices=prices,
        highest_prices=prices,
        first_prices=prices,
        price_caps=(_MAX_PRICE_MICROS_PER_KWH,) * MARKET_COUNT,
        rents={},
    )


def _migrate_credit(old: layout_1.State, collateral_micros: Array) -> Credit:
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
        np.stack((-delivered_w, delivered_w), -1).clip(0),
        (_EXCESS_SCORE_LIMIT + remaining_counts) * (remaining_counts > 0),
        old.conduct.uncovered_end_intervals,
    )
