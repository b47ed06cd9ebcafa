"""Positions, funds and clearing. The total of every account must stay the same."""

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.step_3.open_days import migrate_open_days
from gridquorum.market.settlement.clearing import Clearing, create_clearing
from gridquorum.market.settlement.final_bills_log import FinalBillsLog
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.settlement import Settlement
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.payments import Tariff


def migrate_settlement(topology: Topology, old: layout_3.State) -> Settlement:
    accounts = old.accounts
    interval, zeros = accounts.unsettled_interval, 0 * accounts.clearing.deposits_micros
    days = migrate_open_days(topology, accounts)
    clearing = copy_record(
        accounts.clearing,
        Clearing,
        resettlements_micros=zeros,
        blocked_micros=zeros,
        provisional_days=create_clearing(zeros, interval).provisional_days,
        default_fund_micros=accounts.funds.default_fund_micros,
    )
    return copy_record(
        accounts,
        Settlement,
        positions={
            interval: copy_record(item, Position, baselines=None)
            for interval, item in accounts.positions.items()
        },
        tariffs={site: copy_record(item, Tariff, offer_steps=()) for site, item in accounts.tariffs.items()},
        days=days,
        final_bills=FinalBillsLog(),
        clearing=clearing,
        peaks=days.history.utility.peaks,
        deadline_ms=accounts.settlement_deadline_ms,
    )
