"""The meters' chains, bases and unsettled spans."""

from gridquorum.market.metering.metering import Metering
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record


def migrate_metering(old: layout_4.State) -> Metering:
    return copy_record(old.metering, Metering)
