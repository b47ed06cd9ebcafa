"""Turns layout 3 into layout 4, as release 0.4.0 did. It never changes.

It discards what rules 4 derive anew (withdrawals' baselines, incomplete intervals, deferred gap checks and
waiting peaks), and the subtotals of rent, silent premiums and rulings that the remaining accounts include.
"""

from gridquorum.market.migration import layout_3, layout_4
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.step_3 import balancing, credit, membership, metering, settlement, solve
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.members import Members


def migrate_state(genesis: Genesis, old: layout_3.State) -> layout_4.State:
    members = Members(genesis, decode(old.encoded_changes, tuple[AppliedChange, ...]))
    money = settlement.migrate_settlement(members, old)
    return copy_record(
        old,
        layout_4.State,
        encoded_changes=encode(members.changes),
        membership=membership.migrate_membership(old),
        metering=metering.migrate_metering(old),
        reconciliation=money.days.history.meters.monitors,
        credit=credit.migrate_credit(old),
        settlement=money,
        balancing=balancing.migrate_balancing(old),
        **solve.migrate_state_fields(old),
    )
