"""What the members have signed, and their open proposals."""

from gridquorum.market.membership.membership import Membership
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record


def migrate_membership(old: layout_4.State) -> Membership:
    return copy_record(old.membership, Membership)
