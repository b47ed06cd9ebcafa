"""What the members have signed, and their open proposals."""

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_fields, copy_record
from gridquorum.market.migration.layout_4 import Membership, Quotas, SiteDeclarations

_CHANGE_PERIOD_MS = 2 * 60 * 60 * 1000


def _migrate_declarations(old: layout_3.SiteDeclarations) -> SiteDeclarations:
    """The debt ends at least one period after the latest request."""
    time_ms = old.request_debt_end_ms - _CHANGE_PERIOD_MS if old.request_debt_end_ms else None
    return copy_record(old, SiteDeclarations, return_debt_end_ms=0, request_time_ms=time_ms)


def migrate_membership(old: layout_3.State) -> Membership:
    declarations = tuple(map(_migrate_declarations, old.standings))
    moved = copy_fields(old.accounts, Membership, "proposals", "unproven_keys")
    return copy_record(old, Membership, declarations=declarations, quotas=Quotas(), **moved)
