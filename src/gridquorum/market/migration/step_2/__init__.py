"""Turns layout 2 into layout 3. Each part of the market migrates its fields in a module of its own."""

from msgspec.structs import astuple

from gridquorum.market.migration import layout_2, layout_3
from gridquorum.market.migration.common.estimates import migrate_usage
from gridquorum.market.migration.common.sequences import add_reading_verdicts, migrate_histories
from gridquorum.market.migration.common.state import copy_state, decode_members
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.step_2 import money
from gridquorum.market.migration.step_2.sequences import iterate_used_sequences
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.units import MARKET_COUNT


def migrate_state(genesis: Genesis, old: layout_2.State) -> layout_3.State:
    members, old_metering = decode_members(genesis, old), old.accounts.metering
    usage = migrate_usage(members, old.accounts.unsettled_interval, *astuple(old_metering.usage))
    metering = copy_record(
        old_metering, layout_3.Metering, usage=usage, table=add_reading_verdicts(old_metering.table)
    )
    return copy_state(
        old,
        {"metering": metering, **money.migrate_account_fields(old, members)},
        histories=migrate_histories(old, members, iterate_used_sequences(old, members)),
        lost_limits_ms=(old.lost_limits_ms,) * MARKET_COUNT,
    )
