"""Bid ranges, cases and claims."""

from gridquorum.market.credit.credit import CreditState
from gridquorum.market.credit.ranges import Credit
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record


def migrate_credit(old: layout_3.State) -> CreditState:
    return copy_record(old.accounts, CreditState, ranges=copy_record(old.accounts.credit, Credit))
