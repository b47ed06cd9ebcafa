"""Shares a day's pools by the sites' energy, and closes its books in double entry. Amounts are in micros.

Every line has one of the district's accounts as its counterparty. The rent account and the feeders' loss
accounts are emptied each day. The suspense accounts are in `suspense.py`. The balancing account takes
everything else, and keeps only what the rounding of the shares leaves.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.settlement.amounts import sum_amounts
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.final_bills import Pool
from gridquorum.protocol.units import MARKET_COUNT, Int64Array


class Shares(NamedTuple):
    postings: list[Posting]
    rent_pool: Pool
    balancing_pool: Pool
    # By node and market.
    loss_weights_wh: Int64Array
    # The balancing account's new balance.
    remainder_micros: int


def share_pools(
    network: MeterNetwork,
    rent_micros: int,
    losses_micros: Int64Array,
    weights_wh: Int64Array,
    surplus_micros: int,
) -> Shares:
    """`losses_micros` is by node and market. `surplus_micros` is the balancing account's so far."""
    total_weights_wh, loss_weights_wh = weights_wh.sum(1), network.tree.sum_subtrees(weights_wh)
    shares = share_losses(network, losses_micros, weights_wh)
    rent_pool = Pool(-rent_micros, sum_amounts(total_weights_wh))
    shares.append(share_pool(LineKind.RENT, rent_pool, total_weights_wh))
    balance_micros = surplus_micros + sum_postings(shares)
    balancing_pool = Pool(-balance_micros, rent_pool.total_weight_wh)
    shares.append(share_pool(LineKind.BALANCING, balancing_pool, total_weights_wh))
    return Shares(
        shares, rent_pool, balancing_pool, loss_weights_wh, balance_micros + sum_postings(shares[-1:])
    )


def share_losses(network: MeterNetwork, losses_micros: Int64Array, weights_wh: Int64Array) -> list[Posting]:
    """Return one posting for each market. `losses_micros` is by node and market, and 0 for ROOT."""
    loss_weights_wh, shares = network.tree.sum_subtrees(weights_wh), []
    for market in range(MARKET_COUNT):
        nodes, lines_micros = network.site_nodes[:, market], np.zeros(network.site_count, np.int64)
        for _ in network.tree.levels:
            pools = losses_micros[nodes, market], loss_weights_wh[nodes, market]
            lines_micros += compute_shares(*pools, weights_wh[:, market])
            nodes = network.parents[nodes]
        shares.append(Posting(LineKind.FEEDER_LOSS, market, lines_micros))
    return shares


def share_pool(kind: LineKind, pool: Pool, weights_wh: Int64Array) -> Posting:
    return Posting(
        kind, None, compute_shares(np.array(pool.amount_micros), np.array(pool.total_weight_wh), weights_wh)
    )


def compute_shares(
    amounts_micros: Int64Array, total_weights_wh: Int64Array, weights_wh: Int64Array
) -> Int64Array:
    """`Pool.compute_share_micros` for arrays."""
    # Python integers, because the product can exceed int64.
    return np.asarray(amounts_micros * weights_wh.astype(object) // np.maximum(total_weights_wh, 1), np.int64)


def sum_postings(postings: Iterable[Posting]) -> int:
    return sum(sum_amounts(posting.amounts_micros) for posting in postings)


def sum_by_site(postings: Iterable[Posting], site_count: int, *kinds: LineKind) -> Int64Array:
    """Sum the lines of `kinds`, or else all. A site that has joined since a posting has 0 in it."""
    sums_micros = np.zeros(site_count, np.int64)
    for kind, _, amounts_micros in postings:
        if kind in kinds or not kinds:
            sums_micros[: len(amounts_micros)] += amounts_micros
    return sums_micros


def remove_limit_lines(network: MeterNetwork, postings: Iterable[Posting]) -> list[Posting]:
    """A shared limit has no account. Its amounts stay in the balancing account, for the pools."""
    if (site := network.shared_limit_site) is None:
        return list(postings)
    has_account = np.arange(network.site_count) != site
    return [
        item._replace(amounts_micros=item.amounts_micros * has_account[: len(item.amounts_micros)])
        for item in postings
    ]


def merge_postings(postings: Iterable[Posting], site_count: int) -> tuple[Posting, ...]:
    """Return one posting for each line that is not 0, in a canonical order."""
    sums: dict[tuple[LineKind, int], Int64Array] = {}
    for kind, market, amounts_micros in postings:
        if amounts_micros.any():
            line = sums.setdefault(
                (kind, MARKET_COUNT if market is None else market), np.zeros(site_count, np.int64)
            )
            line[: len(amounts_micros)] += amounts_micros
    return tuple(
        Posting(kind, None if market == MARKET_COUNT else market, line)
        for (kind, market), line in sorted(sums.items(), key=lambda item: item[0])
        if line.any()
    )
