"""Turns layout 1 into layout 3. Each part of the market migrates its fields in a module of its own."""

from gridquorum.market.migration import layout_1, layout_3
from gridquorum.market.migration.common.sequences import migrate_histories
from gridquorum.market.migration.common.state import copy_state, decode_members
from gridquorum.market.migration.step_1 import metering, money, solve
from gridquorum.protocol.genesis import Genesis


def migrate_state(genesis: Genesis, old: layout_1.State) -> layout_3.State:
    members = decode_members(genesis, old)
    account_fields = metering.migrate_account_fields(old, members) | money.migrate_account_fields(old)
    return copy_state(
        old, account_fields, histories=migrate_histories(old, members), **solve.migrate_state_fields(old)
    )
