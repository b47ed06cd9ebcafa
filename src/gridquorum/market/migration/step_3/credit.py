"""Bid ranges, cases and claims."""

from gridquorum.market.credit.credit import CreditState
from gridquorum.market.credit.ranges import Credit
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record


def migrate_credit(old: layout_3.State) -> CreditState:
    # Existing losses count in both directions.
    ranges = old.accounts.credit
    return copy_record(
        old.accounts,
        CreditState,
        ranges=copy_record(ranges, Credit, buyback_losses_micros=0 * ranges.available_micros),
    )
