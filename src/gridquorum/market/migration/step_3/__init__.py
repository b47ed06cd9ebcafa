"""Turns layout 3 into today's state. Whoever changes a record of the state extends its part's module."""

from gridquorum.market.membership.roster import Roster
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.step_3 import metering, settlement, solve
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.state import State
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.genesis import Genesis


def migrate_state(genesis: Genesis, old: layout_3.State) -> State:
    roster = Roster(genesis, decode(old.encoded_changes, tuple[AppliedChange, ...]))
    accounts = copy_record(
        old.accounts,
        Accounts,
        metering=metering.migrate_metering(old),
        **settlement.migrate_account_fields(old),
    )
    return copy_record(old, State, roster=roster, accounts=accounts, **solve.migrate_state_fields(old))
