"""What the members have signed, and their open proposals."""

from gridquorum.market.membership.declarations import CHANGE_ALLOWANCE, SiteDeclarations
from gridquorum.market.membership.membership import Membership
from gridquorum.market.membership.quotas import Quotas
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_fields, copy_record


def _migrate_declarations(old: layout_3.SiteDeclarations) -> SiteDeclarations:
    """The debt ends at least one period after the latest request."""
    time_ms = old.request_debt_end_ms - CHANGE_ALLOWANCE.period_ms if old.request_debt_end_ms else None
    return copy_record(old, SiteDeclarations, return_debt_end_ms=0, request_time_ms=time_ms)


def migrate_membership(old: layout_3.State) -> Membership:
    declarations = tuple(map(_migrate_declarations, old.standings))
    moved = copy_fields(old.accounts, Membership, "proposals", "unproven_keys")
    return copy_record(old, Membership, declarations=declarations, quotas=Quotas(), **moved)
