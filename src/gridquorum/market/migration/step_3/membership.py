"""What the members have signed, and their open proposals."""

from gridquorum.market.membership.declarations import SiteDeclarations
from gridquorum.market.membership.membership import Membership
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_fields, copy_record


def migrate_membership(old: layout_3.State) -> Membership:
    declarations = tuple(copy_record(item, SiteDeclarations) for item in old.standings)
    moved = copy_fields(old.accounts, Membership, "proposals", "unproven_keys")
    return copy_record(old, Membership, declarations=declarations, **moved)
