"""Positions, funds and clearing. The total of every account must stay the same."""

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.settlement.bills import Funds
from gridquorum.market.settlement.clearing import Clearing
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.settlement import Settlement
from gridquorum.protocol.payments import Tariff


def migrate_settlement(old: layout_3.State) -> Settlement:
    accounts = old.accounts
    return copy_record(
        accounts,
        Settlement,
        positions={
            interval: copy_record(item, Position, provisional=None)
            for interval, item in accounts.positions.items()
        },
        tariffs={
            site: copy_record(item, Tariff, offer_steps=(), outage=None)
            for site, item in accounts.tariffs.items()
        },
        funds=copy_record(accounts.funds, Funds),
        clearing=copy_record(accounts.clearing, Clearing),
        deadline_ms=accounts.settlement_deadline_ms,
    )
