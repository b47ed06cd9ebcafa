"""Open days, positions and clearing. The total of every account must stay the same."""

from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.settlement.settlement import Settlement


def migrate_settlement(old: layout_4.State) -> Settlement:
    return copy_record(old.settlement, Settlement)
