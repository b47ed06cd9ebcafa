"""Bid ranges, cases and claims."""

from gridquorum.market.credit.credit import CreditState
from gridquorum.market.credit.flag_queue import FlagQueue
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record


def migrate_credit(old: layout_4.State) -> CreditState:
    return copy_record(old.credit, CreditState, flag_queue=FlagQueue())
