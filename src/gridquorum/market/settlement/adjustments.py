"""Bills the transfers between sites that a quorum has approved."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.postings import Posting
from gridquorum.market.settlement.clearing import Clearing
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import Adjustment, NonrecurringAmounts
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import INTERVAL_MS


def post_adjustments(members: Members, interval: int) -> Posting:
    """Return those that were applied during `interval`. The first interval also has all earlier ones."""
    amounts_micros = np.zeros(len(members.sites), np.int64)
    for applied in members.changes:
        is_due = max(applied.time_ms // INTERVAL_MS, members.genesis.first_interval) == interval
        for transfer in applied.change.transfers if is_due and isinstance(applied.change, Adjustment) else ():
            amounts_micros[transfer.site] += transfer.amount_micros
    return Posting(LineKind.ADJUSTMENT, None, amounts_micros)


def exclude_nonrecurring(clearing: Clearing, stated: NonrecurringAmounts) -> Clearing:
    if stated.first_interval != clearing.open_period.first_interval:
        return clearing
    recurring_micros = clearing.recurring_micros.copy()
    for item in stated.amounts:
        recurring_micros[item.site] -= item.amount_micros
    return replace(clearing, recurring_micros=recurring_micros)
