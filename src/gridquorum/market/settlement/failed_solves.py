"""Charges the sites that `credit/claims.py` finds liable for a failed solve."""

from typing import NamedTuple

import numpy as np

from gridquorum.market.core.packed_tables import read_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.credit.claims import Claim, Liability, list_liabilities
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.settlement.interval_terms import FrozenClaim, IntervalTerms
from gridquorum.market.settlement.penalties import FEES_PER_DEPOSIT
from gridquorum.market.topology.topology import compute_deposit_micros
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import HORIZON, QWH_PER_KWH, Int64Array


class ClaimCharges(NamedTuple):
    posting: Posting
    # Those whose claim was false, and not only withdrawn.
    false_sites: list[int]
    # The first intervals of the failed solves that are charged, and whose other claim may still come.
    charged_solves: tuple[int, ...]


def charge_claims(
    network: MeterNetwork,
    terms: IntervalTerms,
    interval: int,
    metered_w: Int64Array,
    charged_solves: tuple[int, ...],
) -> ClaimCharges:
    """A failed solve costs its missing energy at the price cap, and at least a fee, for one of its claims."""
    solves = [first_interval for first_interval in charged_solves if interval < first_interval + HORIZON]
    amounts_micros, false_sites = np.zeros(network.site_count, np.int64), []
    for claim in terms.claims:
        if claim.first_interval in solves:
            continue
        for site, power_w, is_false in _list_liabilities(network, terms, claim, interval, metered_w):
            limits_w = network.connections_w[site].max(1).tolist()
            fee_micros = compute_deposit_micros(limits_w, terms.plan.parameters) // FEES_PER_DEPOSIT
            amounts_micros[site] += max(power_w * claim.price_cap_micros_per_kwh // QWH_PER_KWH, fee_micros)
            false_sites += [site] * is_false
            solves.append(claim.first_interval)
    posting = Posting(LineKind.FAILED_SOLVE, None, amounts_micros)
    return ClaimCharges(posting, false_sites, tuple(sorted(set(solves))))


def _list_liabilities(
    network: MeterNetwork, terms: IntervalTerms, frozen: FrozenClaim, interval: int, metered_w: Int64Array
) -> list[Liability]:
    sites = np.arange(network.site_count)
    bids_w, positions_w, held_w, corrected_w = read_rows(frozen.powers_w, sites).T
    claim = Claim(
        frozen.first_interval,
        interval,
        frozen.market,
        frozen.imbalance_w,
        bids_w,
        positions_w,
        held_w,
        frozen.feeder,
        frozen.is_secondary,
        frozen.moving_sites,
        frozen.moved_w,
    )
    traded_w = read_rows(terms.plan.rows_w, sites)
    liabilities = list_liabilities(network, claim, metered_w, traded_w, corrected_w, frozen.tolerance_w)
    return [item for item in liabilities if item.site not in frozen.stopped_sites]
