"""Returns restitution for energy that is billed after all. Amounts are in micros.

A backdated exchange can explain a gap that a ruling has already charged. Its late energy then refunds the
liable sites, and not the balance's pool.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.anchors import MAX_BACKLOG_MS
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.settlement.amounts import split_amount, sum_amounts
from gridquorum.market.settlement.charges import sum_residuals
from gridquorum.market.settlement.interval_terms import GapRuling
from gridquorum.market.settlement.pools import sum_by_site
from gridquorum.market.settlement.suspense import Restitution, SuspenseAccounts
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, Int64Array


def record_restitutions(
    old: SuspenseAccounts, interval: int, rulings: Sequence[GapRuling], postings: Sequence[Posting]
) -> SuspenseAccounts:
    """`postings` are those of the `rulings` that have taken effect in `interval`."""
    items = {(item.node, item.site): item for item in old.restitutions}
    for ruling in dict.fromkeys(rulings):
        if ruling.verdict == Verdict.SITE_LIABLE and (site := ruling.liable_site) is not None:
            amounts_micros = sum_by_site(postings, len(postings[0].amounts_micros), LineKind.RESTITUTION)
            earlier = items.get((ruling.node, site))
            amount_micros = int(amounts_micros[site]) + (earlier.amount_micros if earlier else 0)
            items[ruling.node, site] = Restitution(ruling.node, site, interval, amount_micros)
    first_interval = interval - MAX_BACKLOG_MS // INTERVAL_MS
    kept = (item for item in items.values() if item.amount_micros > 0 and item.interval >= first_interval)
    return replace(old, restitutions=tuple(kept))


def refund_restitutions(
    network: MeterNetwork, old: SuspenseAccounts, interval: int, late_micros: Int64Array, counts: Int64Array
) -> tuple[SuspenseAccounts, Int64Array, Posting]:
    """Also return the refunds by node and market. A carried ruling settles its late energy by itself.

    `late_micros` and `counts` are by meter and market: the value, and its intervals before `interval`.
    """
    refunds_micros = np.zeros((network.node_count, MARKET_COUNT), np.int64)
    lines_micros, items = np.zeros(network.site_count, np.int64), []
    carried_nodes = {ruling.node for ruling in old.carried_rulings}
    for node in dict.fromkeys(item.node for item in old.restitutions):
        own = [item for item in old.restitutions if item.node == node]
        paid_micros = np.array([item.amount_micros for item in own], np.int64)
        # No reading dates the late energy, so each of its intervals counts alike.
        ruled_counts = (counts - (interval - 1 - max(item.interval for item in own))).clip(0, counts)
        ruled_micros = np.asarray(late_micros.astype(object) * ruled_counts // counts.clip(1), np.int64)
        explained_micros = (-sum_residuals(network, ruled_micros)[node]).clip(0) * (node not in carried_nodes)
        total_micros = min(sum_amounts(explained_micros), sum_amounts(paid_micros))
        refunds_micros[node] = split_amount(total_micros, explained_micros)
        for item, refund_micros in zip(own, split_amount(total_micros, paid_micros).tolist(), strict=True):
            lines_micros[item.site] -= refund_micros
            items.append(replace(item, amount_micros=item.amount_micros - refund_micros))
    posting = Posting(LineKind.RESTITUTION, None, lines_micros)
    return replace(old, restitutions=tuple(items)), refunds_micros, posting
