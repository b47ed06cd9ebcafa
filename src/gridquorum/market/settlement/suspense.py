"""Keeps the value of a gap that is in doubt, so that no site pays for it until a ruling decides who does.

Each balance has a *suspense account*. A ruling empties it in the final run of the ruling's own interval, when
every reading that the ruling has judged is final. Amounts are in micros.

Interpolated energy is right only in its sum. So if a meter of the balance lacks readings at that time, the
ruling takes effect with its next reading, or at the end of the day. In that case it is *carried*: it also
settles the late energy and the rest of that gap, which therefore refund whoever has paid for the estimate.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.packed_tables import pack_table
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series
from gridquorum.market.settlement.amounts import split_amount
from gridquorum.market.settlement.charges import GapValues
from gridquorum.market.settlement.interval_terms import GapRuling
from gridquorum.market.settlement.restitutions import (
    MAX_RESTITUTION_COUNT,
    Restitution,
    select_recent,
    split_liability,
)
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.feeder_parents import MAX_FEEDER_DEPTH
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# A doubt that began then takes all late energy while it lasts.
UNKNOWN_INTERVAL: Final = 0


class SuspenseAccounts(Record, frozen=True):
    # By node and market: what each has paid for its gap.
    balances_micros: Int64Array = field(default_factory=lambda: np.zeros((0, MARKET_COUNT), np.int64))
    # By site, market and node on its path, from its own upwards: its energy while that node's gap has been in
    # doubt. None while no gap is.
    weights_wh: Int64Array | None = None
    # At most one for each node, or one for each of its liable sites.
    carried_rulings: tuple[GapRuling, ...] = ()
    # By node whose gap is in doubt: since when, or UNKNOWN_INTERVAL.
    first_intervals: dict[int, int] = field(default_factory=dict)
    # Oldest first.
    restitutions: tuple[Restitution, ...] = ()

    def get_balances(self, node_count: int) -> Int64Array:
        return np.pad(self.balances_micros, ((0, node_count - len(self.balances_micros)), (0, 0)))


class GapSettlement(NamedTuple):
    accounts: SuspenseAccounts
    # By node and market: what the sites below it share as losses.
    losses_micros: Int64Array
    postings: list[Posting]


class _ClosedGap(NamedTuple):
    ruling: GapRuling
    # Whether this is the node's first ruling in the interval. A later one has no sites.
    is_first: bool
    # By market.
    amounts_micros: tuple[int, ...]
    # The sites below the node in ascending order, and by market their energy while its gap was in doubt.
    sites: Int64Array
    weights_wh: Int64Array


def select_due_rulings(
    network: MeterNetwork, energy: Series, rulings: Sequence[GapRuling]
) -> list[GapRuling]:
    """Return those whose balance has no meter that lacks readings at the end of `energy`'s interval."""
    if not rulings:
        return []
    is_interpolated = energy.is_open & (energy.quality == Quality.INTERPOLATED)
    open_nodes = _list_nodes(network, is_interpolated) | _list_silent_nodes(network, energy)
    return [ruling for ruling in rulings if ruling.node not in open_nodes]


def carry_rulings(
    network: MeterNetwork, old: SuspenseAccounts, energy: Series, rulings: Sequence[GapRuling]
) -> SuspenseAccounts:
    """`rulings` are of the day whose last interval has `energy`, and have waited until then."""
    silent_nodes = _list_silent_nodes(network, energy)
    carried: list[GapRuling] = []
    for group in (old.carried_rulings, rulings):
        latest = {item.node: item for item in group}
        carried = [item for item in carried if item.node not in latest]
        carried += (
            item
            for item in dict.fromkeys(group)
            if item == latest[item.node] or item.verdict == latest[item.node].verdict == Verdict.SITE_LIABLE
        )
    return replace(old, carried_rulings=tuple(item for item in carried if item.node in silent_nodes))


def resume_rulings(
    network: MeterNetwork, old: SuspenseAccounts, energy: Series, late_wh: Int64Array, is_in_doubt: Mask
) -> tuple[SuspenseAccounts, tuple[GapRuling, ...]]:
    """Return the carried rulings whose gap has ended. `energy` and `is_in_doubt` are of a day's start.

    While the meter stays silent, the balance gives it its energy, and the ruling waits. A new case ends it.
    """
    if not old.carried_rulings:
        return old, ()
    is_enclosed = (energy.quality > Quality.MEASURED) & (energy.extrapolated_ms == 0)
    ended_nodes = _list_nodes(network, (late_wh != 0) | is_enclosed)
    rulings = [ruling for ruling in old.carried_rulings if not is_in_doubt[ruling.node]]
    # One meter's gap may end while another meter of the balance stays silent.
    closed_nodes = ended_nodes - _list_silent_nodes(network, energy)
    return (
        replace(old, carried_rulings=tuple(ruling for ruling in rulings if ruling.node not in closed_nodes)),
        tuple(ruling for ruling in rulings if ruling.node in ended_nodes),
    )


def settle_gaps(
    network: MeterNetwork,
    old: SuspenseAccounts,
    values: GapValues,
    is_in_doubt: Mask,
    gross_wh: Int64Array,
    rulings: Sequence[GapRuling],
    interval: int,
) -> GapSettlement:
    """Add `interval`, and then apply its `rulings`. `is_in_doubt` is by node, and `gross_wh` by site.

    While a node's gap is in doubt, its sites share only the expected losses.
    """
    old_micros, excess_micros = (
        old.get_balances(network.node_count),
        values.gaps_micros - values.losses_micros,
    )
    doubted_micros = (old_micros + excess_micros + values.premiums_micros) * is_in_doubt[:, None]
    balances_micros = _offset_balances(network, old_micros + excess_micros, doubted_micros, is_in_doubt)
    losses_micros = np.where(
        is_in_doubt[:, None], values.losses_micros, values.gaps_micros + old_micros - balances_micros
    )
    postings: list[Posting] = []
    weights_wh, restitutions = None, list(old.restitutions)
    nodes = np.flatnonzero(is_in_doubt).tolist()
    first_intervals = {node: old.first_intervals.get(node, interval) for node in nodes}
    if is_in_doubt.any():
        paths, weights_wh = (
            _list_paths(network),
            np.zeros((network.site_count, MARKET_COUNT, 1 + MAX_FEEDER_DEPTH), np.int64),
        )
        if old.weights_wh is not None:
            # A feeder that was inserted since has moved its ancestors along the paths.
            is_old = paths[: len(old.weights_wh)] < len(old.balances_micros)
            old_indexes = (is_old.cumsum(2) - 1).clip(0)
            weights_wh[: len(is_old)] = np.take_along_axis(old.weights_wh, old_indexes, 2) * is_old
        weights_wh += (gross_wh * network.is_member[:, None])[..., None]
        weights_wh *= is_in_doubt[paths] & (paths >= 0)
        if rulings:
            gaps = _close_gaps(network, paths, balances_micros, weights_wh, rulings)
            postings, new_restitutions = _charge_gaps(network, gaps, rulings, first_intervals, interval)
            restitutions += new_restitutions
            for gap in gaps:
                first_intervals.pop(gap.ruling.node, None)
    # The district's gap is part of what the other lines leave over.
    losses_micros[ROOT] = 0
    accounts = replace(
        old,
        balances_micros=balances_micros,
        weights_wh=weights_wh,
        first_intervals=first_intervals,
        restitutions=select_recent(restitutions, interval),
    )
    return GapSettlement(accounts, losses_micros, postings)


def _list_nodes(network: MeterNetwork, is_selected: Mask) -> set[int]:
    """Return the nodes whose balance has an item of `is_selected`, which is by meter and market."""
    is_selected = is_selected & network.limits_wh.any(2)
    return {*network.downstream_nodes[is_selected].tolist(), *network.upstream_nodes[is_selected].tolist()}


def _list_silent_nodes(network: MeterNetwork, energy: Series) -> set[int]:
    """A slow register of one market is no silence."""
    is_silent = np.asarray((energy.is_open | ~network.limits_wh.any(2)).all(1))
    return _list_nodes(network, energy.is_open & is_silent[:, None])


def _offset_balances(
    network: MeterNetwork, gaps_micros: Int64Array, doubted_micros: Int64Array, is_in_doubt: Mask
) -> Int64Array:
    """A false check meter leaves the opposite of its own gap in the balance above, which waits with it."""
    limits_micros = network.sum_children(np.stack((-doubted_micros.clip(0), (-doubted_micros).clip(0))))
    return np.where(is_in_doubt[:, None], doubted_micros, gaps_micros.clip(*limits_micros))


def _list_paths(network: MeterNetwork) -> Int64Array:
    """Return by site and market the nodes from its own to ROOT, followed by -1."""
    nodes = [network.site_nodes]
    for _ in range(MAX_FEEDER_DEPTH):
        nodes.append(np.where(nodes[-1] > ROOT, network.parents[nodes[-1]], -1))
    return np.stack(nodes, 2)


def _close_gaps(
    network: MeterNetwork,
    paths: Int64Array,
    balances_micros: Int64Array,
    weights_wh: Int64Array,
    rulings: Sequence[GapRuling],
) -> list[_ClosedGap]:
    """Set the ruled nodes' `balances_micros` and `weights_wh` to 0, and return what they had.

    Only a node's first ruling reads its sites. A later one has what a child's ruling has moved there since.
    """
    site_count = network.site_count
    keys = np.unique(paths * site_count + np.arange(site_count)[:, None, None])
    starts = np.searchsorted(keys, np.arange(network.node_count + 1) * site_count).tolist()
    gaps, closed_nodes = [], set()
    for ruling in rulings:
        node, amounts_micros = ruling.node, tuple(balances_micros[ruling.node].tolist())
        is_first = node not in closed_nodes
        if not (is_first or any(amounts_micros)):
            continue
        sites = keys[starts[node] : starts[node + is_first]] % site_count
        own_wh = (weights_wh[sites] * (paths[sites] == node)).sum(2)
        gaps.append(_ClosedGap(ruling, is_first, amounts_micros, sites, own_wh))
        if ruling.verdict == Verdict.CHECK_METER_FALSE and node != ROOT:
            # That energy never existed, so it cancels the opposite gap of the balance above.
            balances_micros[network.parents[node]] += balances_micros[node]
        balances_micros[node] = 0
        closed_nodes.add(node)
    weights_wh[np.isin(paths, list(closed_nodes))] = 0
    return gaps


def _charge_gaps(
    network: MeterNetwork,
    gaps: Sequence[_ClosedGap],
    rulings: Sequence[GapRuling],
    first_intervals: Mapping[int, int],
    interval: int,
) -> tuple[list[Posting], list[Restitution]]:
    """All sites that `rulings` make liable for one node's gap share it."""
    liable_sites: defaultdict[int, set[int]] = defaultdict(set)
    for ruling in rulings:
        if ruling.verdict == Verdict.SITE_LIABLE and ruling.liable_site is not None:
            liable_sites[ruling.node].add(ruling.liable_site)
    losses_micros, restituted_micros = np.zeros((2, network.site_count), np.int64)
    weights_wh, restitutions = np.zeros((network.site_count, MARKET_COUNT), np.int64), []
    liable_gaps = []
    for gap in gaps:
        if gap.ruling.verdict == Verdict.DISMISSED:
            # The balancing pool takes what no site is charged.
            losses_micros[gap.sites] += sum(map(split_amount, gap.amounts_micros, gap.weights_wh.T))
        elif gap.ruling.verdict == Verdict.SITE_LIABLE and any(gap.amounts_micros):
            liable_gaps.append(gap)
    for index, gap in enumerate(liable_gaps):
        node, sites = gap.ruling.node, sorted(liable_sites[gap.ruling.node])
        weights_wh[gap.sites] = gap.weights_wh
        restituted_micros[sites] += split_liability(gap.amounts_micros, weights_wh[sites])
        # Packing the weights reads all sites, and `select_recent` would drop an earlier record.
        if index >= len(liable_gaps) - MAX_RESTITUTION_COUNT:
            first_interval = first_intervals.get(node, interval) if gap.is_first else interval
            restitutions.append(
                Restitution(
                    node,
                    first_interval,
                    interval + 1,
                    gap.amounts_micros,
                    pack_table(weights_wh),
                    tuple(sites),
                    gap.ruling.case_count,
                )
            )
        weights_wh[gap.sites] = 0
    postings = [
        Posting(LineKind.FEEDER_LOSS, None, losses_micros),
        Posting(LineKind.RESTITUTION, None, restituted_micros),
    ]
    return postings, restitutions
