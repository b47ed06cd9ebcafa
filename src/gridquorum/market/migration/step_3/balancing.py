"""The drift, and each limit's usual error and allowance for corrections."""

from gridquorum.market.balancing.balancing import Balancing
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_fields, copy_record


def migrate_balancing(old: layout_3.State) -> Balancing:
    return copy_record(
        old, Balancing, **copy_fields(old.accounts.metering, Balancing, "drift", "flow_errors_w")
    )
