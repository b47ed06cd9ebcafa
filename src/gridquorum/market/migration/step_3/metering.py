"""The meters, their unsettled energy and their estimates. `tables_3.py` has the columns of the old tables."""

from gridquorum.market.metering.metering import Metering
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_fields, copy_record


def migrate_metering(old: layout_3.State) -> Metering:
    return copy_record(old.accounts.metering, Metering, **copy_fields(old.accounts, Metering, "services"))
