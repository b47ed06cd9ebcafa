"""The migration from rules version 1. Each part of the market migrates its fields in a module of its own."""

from gridquorum.market.membership.roster import Roster
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.from_rules_1 import layout, metering, money, solve
from gridquorum.market.migration.sequences import migrate_histories
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.state import State, decode_snapshot
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.genesis import Genesis


def migrate_state(genesis: Genesis, data: bytes) -> State:
    old = decode_snapshot(genesis, data, layout.State)
    roster = Roster(genesis, decode(old.encoded_changes, tuple[AppliedChange, ...]))
    accounts = copy_record(
        old.accounts,
        Accounts,
        **metering.migrate_account_fields(old, roster),
        **money.migrate_account_fields(old, roster),
    )
    return copy_record(
        old,
        State,
        roster=roster,
        accounts=accounts,
        histories=migrate_histories(old, roster),
        **solve.migrate_state_fields(old, roster),
    )
