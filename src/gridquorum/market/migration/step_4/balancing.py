"""The drift, and each limit's usual error and allowance for corrections."""

from gridquorum.market.balancing.balancing import Balancing
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record


def migrate_balancing(old: layout_4.State) -> Balancing:
    return copy_record(old.balancing, Balancing, backlog_deadlines_ms={}, requested_limits=())
