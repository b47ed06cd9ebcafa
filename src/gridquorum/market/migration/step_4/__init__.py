"""Turns layout 4 into today's state. Whoever changes a record of the state extends its part's module."""

from gridquorum.market.membership.roster import Roster
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.step_4 import balancing, credit, membership, metering, settlement, solve
from gridquorum.market.state import State
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.genesis import Genesis


def migrate_state(genesis: Genesis, old: layout_4.State) -> State:
    roster = Roster(genesis, decode(old.encoded_changes, tuple[AppliedChange, ...]))
    return copy_record(
        old,
        State,
        roster=roster,
        membership=membership.migrate_membership(old),
        metering=metering.migrate_metering(old),
        credit=credit.migrate_credit(old),
        settlement=settlement.migrate_settlement(roster.members, old),
        balancing=balancing.migrate_balancing(old),
        replay_entry_count=0,
        is_solve_deferred=False,
        **solve.migrate_state_fields(old),
    )
