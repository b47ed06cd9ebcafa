"""Positions, funds and clearing. The total of every account must stay the same."""

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.settlement.bills import Funds
from gridquorum.market.settlement.clearing import Clearing
from gridquorum.market.settlement.positions import Position


def migrate_account_fields(old: layout_3.State) -> Fields:
    accounts = old.accounts
    return {
        "positions": {interval: copy_record(item, Position) for interval, item in accounts.positions.items()},
        "funds": copy_record(accounts.funds, Funds),
        "clearing": copy_record(accounts.clearing, Clearing),
    }
