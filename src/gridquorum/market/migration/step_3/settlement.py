"""Positions, funds and clearing. The total of every account must stay the same."""

from msgspec.structs import replace

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.layout_3 import Exposure, Period
from gridquorum.market.migration.layout_4 import (
    Calls,
    Clearing,
    Penalties,
    Position,
    Rent,
    RentTrade,
    Settlement,
    Tariff,
)
from gridquorum.market.migration.step_3.open_days import migrate_open_days
from gridquorum.market.migration.step_3.utility_accounts import migrate_grid_terms
from gridquorum.protocol.members import Members

_SUPPLY = 0


def migrate_settlement(members: Members, old: layout_3.State) -> Settlement:
    accounts = old.accounts
    interval, zeros = accounts.unsettled_interval, 0 * accounts.clearing.deposits_micros
    days = migrate_open_days(members, accounts)
    days = replace(days, history=replace(days.history, max_supply_w=accounts.credit.envelope_w[..., _SUPPLY]))
    clearing = copy_record(
        accounts.clearing,
        Clearing,
        calls=copy_record(accounts.clearing.calls, Calls, next_grace_ms=zeros),
        resettlements_micros=zeros,
        blocked_micros=accounts.funds.held_micros,
        inherited_gaps_micros=accounts.funds.inherited_gaps_micros,
        provisional_days=(Period(interval, zeros, zeros, Exposure(zeros, {})),),
        default_fund_micros=accounts.funds.default_fund_micros,
    )
    return copy_record(
        accounts,
        Settlement,
        positions={interval: _migrate_position(item) for interval, item in accounts.positions.items()},
        tariffs={
            site: copy_record(item, Tariff, offer_steps=(), outage=None, excess_price_micros_per_kwh=0)
            for site, item in accounts.tariffs.items()
        },
        days=days,
        penalties=copy_record(accounts.penalties, Penalties, surcharges_micros={}, denied_trades={}),
        clearing=clearing,
        peaks=days.history.utility.peaks,
        deadline_ms=accounts.settlement_deadline_ms,
    )


def _migrate_position(old: layout_3.Position) -> Position:
    rents = {
        site: copy_record(
            rent, Rent, terms=migrate_grid_terms(rent.terms), trades=tuple(map(_migrate_trade, rent.trades))
        )
        for site, rent in old.rents.items()
    }
    trades = tuple(map(_migrate_trade, old.tariffless_trades))
    return copy_record(
        old,
        Position,
        rents=rents,
        tariffless_trades=trades,
        baselines=None,
        provisional=None,
        packed_late_w=None,
    )


def _migrate_trade(old: layout_3.RentTrade) -> RentTrade:
    return copy_record(old, RentTrade, old_terms=old.old_terms and migrate_grid_terms(old.old_terms))
