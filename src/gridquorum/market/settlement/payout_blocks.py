"""What an open case, or an uncleared period, keeps a site from withdrawing. Amounts are in micros.

A suspect may be honest, so a case asks it to pay nothing. It only blocks its payouts, up to the value of the
gap. A ruling moves the money in the final run of its own day, so the liable site's block lasts until then.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.credit.cases import (
    RULE_OVERDUE_CALL,
    Cases,
    has_gap_account,
    list_flags,
)
from gridquorum.market.metering.installations import NEVER_MS
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.settlement.clearing import Clearing
from gridquorum.market.settlement.open_days import OpenDays, sum_open_gaps
from gridquorum.market.settlement.restitutions import list_sharing_cases
from gridquorum.market.topology.feeder_tree import ROOT, get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.outcome import Clearance
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS


def block_payouts(network: MeterNetwork, days: OpenDays, cases: Cases, old: Clearing) -> Clearing:
    """Return `old` with today's blocks. `days` has the rulings on the closed cases."""
    gaps_micros = sum_open_gaps(days, network.node_count)
    nodes = np.column_stack((network.site_nodes[:, ELECTRICITY], np.full(network.site_count, ROOT)))
    blocks_micros = np.zeros(network.site_count, np.int64)

    def block_gap(sites: list[int], node: int, unmatched_sites: Sequence[int] = ()) -> None:
        cells = sites, int(node == ROOT)
        amounts_micros = gaps_micros[node] - old.inherited_gaps_micros[cells] * (nodes[cells] == node)
        # Most suspects whose readings do not match the gap are honest, so their collateral counts towards it.
        amounts_micros -= old.required_micros[sites] * np.isin(sites, unmatched_sites)
        blocks_micros[sites] = np.maximum(blocks_micros[sites], amounts_micros)

    for case in cases.open_cases.values():
        flag = case.flag
        named_sites = [] if flag.site is None else [flag.site]
        if has_gap_account(flag):
            block_gap([*named_sites, *case.suspects], get_node(flag.feeder), case.unmatched_suspects)
        # A site that may have lied is paid nothing. Silence and a debt are no lies.
        if flag.clearance != Clearance.COMPLETE_READINGS and flag.rule != RULE_OVERDUE_CALL:
            blocks_micros[named_sites] = np.maximum(
                blocks_micros[named_sites], old.deposits_micros[named_sites]
            )
    restitutions = days.history.suspense.restitutions
    for terms in days.terms.values():
        liable_sites: defaultdict[int, list[int]] = defaultdict(list)
        for ruling in terms.rulings:
            if ruling.verdict == Verdict.SITE_LIABLE and ruling.liable_site is not None:
                liable_sites[ruling.node].append(ruling.liable_site)
        for node, sites in liable_sites.items():
            block_gap(sites, node)
        sharing_cases = list_sharing_cases(restitutions, terms.liable_cases)
        for restitution, liable_cases in zip(restitutions, sharing_cases, strict=True):
            for liable in liable_cases:
                blocks_micros[liable.site] += max(sum(restitution.amounts_micros), 0)
    holders = _list_former_holders(network, days)
    blocks_micros[holders] = np.maximum(blocks_micros[holders], old.deposits_micros[holders])
    inherited_micros = gaps_micros[nodes].clip(0, old.inherited_gaps_micros)
    return replace(old, blocked_micros=blocks_micros, inherited_gaps_micros=inherited_micros)


def _list_former_holders(network: MeterNetwork, days: OpenDays) -> list[int]:
    """Return those that the utility's invoice may still charge, if the district records such invoices.

    A holder has no collateral, and only a sitting one has later income that covers such a charge.
    """
    utility, table = days.history.utility, days.installations
    final_interval = days.run.validation.window.first_interval if days.run else days.first_open_interval
    return [
        site
        for site in (network.grid_sites if utility.invoiced_periods else ())
        if (end_ms := table.ends_ms[table.sites == site].max(initial=0)) != NEVER_MS
        and (end_ms > final_interval * INTERVAL_MS or utility.has_flows(site))
    ]


def block_released_collateral(clearing: Clearing, is_released: Mask) -> Clearing:
    """A period's default falls on every site with energy in it. The collateral may still pay the invoice."""
    periods = (*clearing.closed_periods, clearing.open_period)
    is_exposed = is_released & np.any([period.energy_qwh > 0 for period in periods], 0)
    blocks_micros = np.maximum(clearing.blocked_micros, clearing.deposits_micros * is_exposed)
    return replace(clearing, blocked_micros=blocks_micros)


def find_released_sites(topology: Topology, days: OpenDays, cases: Cases, clearing: Clearing) -> Mask:
    """Return the sites that have left, whose days are all final, and that no ruling can charge any more."""
    has_left = np.zeros(topology.site_count, np.bool_)
    has_left[list(topology.get_departed_sites(clearing.provisional_days[0].first_interval))] = True
    if not has_left.any():
        return has_left
    ruled_nodes = (node for terms in days.terms.values() for node in terms.plan.ruled_nodes)
    tree = topology.tree
    flags = (*list_flags(cases), *(item.flag for item in cases.resolutions))
    # Another site's silence ends with its readings, and charges nobody else.
    gap_nodes = (
        get_node(flag.feeder)
        for flag in flags
        if has_gap_account(flag) and flag.clearance != Clearance.COMPLETE_READINGS
    )
    has_gap = np.isin(np.arange(tree.node_count), [*gap_nodes, *ruled_nodes])
    has_gap = tree.inherit_values(has_gap, ~has_gap & (tree.parents != ROOT))
    is_involved = np.asarray(has_gap[tree.site_nodes].any(1))
    is_involved[[flag.site for flag in list_flags(cases) if flag.site is not None]] = True
    return np.asarray(has_left & (~is_involved | (clearing.required_micros == 0)))
