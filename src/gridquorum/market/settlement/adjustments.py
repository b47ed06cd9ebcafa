"""Transfers between sites that a quorum has approved. Nothing else amends a final bill."""

import numpy as np

from gridquorum.market.core.postings import Posting
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import Adjustment


def post_adjustment(adjustment: Adjustment, site_count: int) -> Posting | Reason:
    amounts_micros = np.zeros(site_count, np.int64)
    for transfer in adjustment.transfers:
        if transfer.site >= site_count:
            return Reason.OUT_OF_BOUNDS
        amounts_micros[transfer.site] += transfer.amount_micros
    if amounts_micros.sum() or not amounts_micros.any():
        return Reason.OUT_OF_BOUNDS
    return Posting(LineKind.ADJUSTMENT, None, amounts_micros)
