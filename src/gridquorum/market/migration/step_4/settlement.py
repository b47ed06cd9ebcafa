"""Open days, positions and clearing. The total of every account must stay the same."""

from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.settlement.penalties import FeeCounts, Penalties
from gridquorum.market.settlement.settlement import Settlement


def migrate_settlement(old: layout_4.State) -> Settlement:
    penalties = copy_record(old.settlement.penalties, Penalties, fee_counts=FeeCounts())
    return copy_record(old.settlement, Settlement, penalties=penalties)
