"""The migration from rules version 2. Each part of the market migrates its fields in a module of its own."""

from msgspec.structs import astuple

from gridquorum.market.membership.roster import Roster
from gridquorum.market.metering.metering import Metering
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.estimates import migrate_usage
from gridquorum.market.migration.from_rules_2 import layout, money
from gridquorum.market.migration.from_rules_2.sequences import iterate_used_sequences
from gridquorum.market.migration.sequences import add_reading_verdicts, migrate_histories
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.state import State, decode_snapshot
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.units import MARKET_COUNT


def migrate_state(genesis: Genesis, data: bytes) -> State:
    old = decode_snapshot(genesis, data, layout.State)
    roster = Roster(genesis, decode(old.encoded_changes, tuple[AppliedChange, ...]))
    old_metering = old.accounts.metering
    usage = migrate_usage(roster.topology, old.accounts.unsettled_interval, *astuple(old_metering.usage))
    metering = copy_record(
        old_metering, Metering, usage=usage, table=add_reading_verdicts(old_metering.table)
    )
    accounts = copy_record(
        old.accounts, Accounts, metering=metering, **money.migrate_account_fields(old, roster)
    )
    histories = migrate_histories(old, roster, iterate_used_sequences(old, roster))
    lost_limits_ms = (old.lost_limits_ms,) * MARKET_COUNT
    return copy_record(
        old, State, roster=roster, accounts=accounts, histories=histories, lost_limits_ms=lost_limits_ms
    )
