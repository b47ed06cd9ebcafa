"""Charges the sites that `credit/claims.py` finds liable for a failed solve."""

from itertools import chain

import numpy as np

from gridquorum.market.core.postings import Posting
from gridquorum.market.credit.claims import Claim, Liability, list_liabilities
from gridquorum.market.credit.credit import CreditState
from gridquorum.market.settlement.penalties import compute_fee_micros
from gridquorum.market.settlement.positions import Position
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import HORIZON, QWH_PER_KWH, Int64Array


def charge_claims(
    topology: Topology, credit: CreditState, interval: int, position: Position, metered_w: Int64Array
) -> tuple[tuple[Claim, ...], Posting, list[int]]:
    redispatch = credit.ranges.redispatches.get(interval)
    corrected_w = position.power_w - (redispatch.row_w if redispatch else position.power_w)
    # By first interval of the failed solve, which is charged for only one of its claims.
    charges: dict[int, list[Liability]] = {}
    for claim in credit.claims:
        if claim.interval == interval:
            charges[claim.first_interval] = charges.get(claim.first_interval) or [
                item
                for item in list_liabilities(topology, claim, metered_w, position.power_w, corrected_w)
                if not _was_stopped(topology, item.site, claim)
            ]
    liabilities = list(chain.from_iterable(charges.values()))
    cap = topology.members.parameters.billing.price_cap_micros_per_kwh
    amounts_micros = np.zeros(topology.site_count, np.int64)
    for site, power_w, _ in liabilities:
        amounts_micros[site] += max(power_w * cap // QWH_PER_KWH, compute_fee_micros(topology, site))
    claims = tuple(
        item for item in credit.claims if item.interval > interval and not charges.get(item.first_interval)
    )
    false_sites = [item.site for item in liabilities if item.is_false]
    return claims, Posting(LineKind.FAILED_SOLVE, None, amounts_micros), false_sites


def _was_stopped(topology: Topology, site: int, claim: Claim) -> bool:
    """Whether the site had left, so that the ledger itself held it at 0 in the failed solve."""
    final_interval = topology.members.final_intervals.get(site)
    return final_interval is not None and claim.first_interval >= final_interval - HORIZON
