"""The migration from rules version 2. Each part of the market migrates its fields in a module of its own."""

from gridquorum.market.members.roster import Roster
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.from_rules_2 import layout
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.state import State, decode_snapshot
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.genesis import Genesis


def migrate_state(genesis: Genesis, data: bytes) -> State:
    old = decode_snapshot(genesis, data, layout.State)
    roster = Roster(genesis, decode(old.encoded_changes, tuple[AppliedChange, ...]))
    accounts = copy_record(old.accounts, Accounts)
    return copy_record(old, State, roster=roster, accounts=accounts)
