"""A margin gives way before it stops a plan or makes power scarce, but only that of the limit concerned."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.margins import MarginCuts
from gridquorum.market.solve.shifts import compute_price_thresholds
from gridquorum.market.solve.solve import Solve
from gridquorum.market.topology.limit_flows import DIRECTION_SIGNS
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import Int64Array


def plan_margin_removal(topology: Topology, solve: Solve) -> MarginCuts | None:
    """Return the cuts for an infeasible solve; None if no margin binds.

    The first release removes those of the overloaded feeders, or else those that bind. The second has none.
    """
    margins, cuts = solve.margins, solve.task.margin_cuts
    tolerance_w = topology.members.parameters.balance_tolerance_w
    is_binding = margins.find_binding(topology, solve.bids.answers.power_w, tolerance_w).any((1, 2, 3))
    if not (binding := set(margins.limits[is_binding].tolist())):
        return None
    zones = np.flatnonzero(solve.find_excesses(tolerance_w)[1:].any((1, 2))).tolist()
    overloaded = {1 + solve.exchange.zones.feeders[zone] for zone in zones}
    limits = margins.limits.tolist() if cuts.removed_limits else binding & overloaded or binding
    return replace(cuts, removed_limits=tuple(sorted(limits)))


def plan_margin_reduction(topology: Topology, solve: Solve) -> MarginCuts | None:
    """Return the cuts for a balanced solve, if an allowance binds in scarcity."""
    if (prices := solve.search.prices) is None:
        return None
    return _plan_error_removal(topology, solve, prices) or _plan_slack_reduction(topology, solve, prices)


def _plan_slack_reduction(topology: Topology, solve: Solve, prices: Int64Array) -> MarginCuts | None:
    """A flow that cannot leave a feeder's slack raises the price to its maximum, within the limit."""
    zones, cuts = solve.exchange.zones, solve.task.margin_cuts
    excess_w = zones.find_excesses(zones.sum_rows(solve.bids.answers.power_w))
    threshold, cap = compute_price_thresholds(topology)
    # A real cost could otherwise cause a release in every solve.
    if solve.warm_start and any(np.abs(item).max() > threshold for _, item in solve.warm_start.premiums):
        threshold = cap
    excess_w *= zones.compute_premiums(prices) * np.sign(excess_w) > threshold
    if cuts.full_feeders or not excess_w.any():
        return None
    feeders = tuple(zones.feeders[zone - 1] for zone in np.flatnonzero(excess_w.any((1, 2))).tolist())
    return replace(cuts, full_feeders=feeders)


def _plan_error_removal(topology: Topology, solve: Solve, prices: Int64Array) -> MarginCuts | None:
    """The allowance for losses stays, since they are certain."""
    task, margins = solve.task, solve.margins
    if task.margin_cuts.reduced_limits or not margins.errors_w.any():
        return None
    zones = {1 + feeder: zone for zone, feeder in enumerate(solve.exchange.zones.feeders, 1)}
    limit_prices = prices[[zones.get(limit, 0) for limit in margins.limits.tolist()]]
    is_scarce = limit_prices[:, :, None] * DIRECTION_SIGNS[:, None] > compute_price_thresholds(topology)[0]
    tolerance_w = topology.members.parameters.balance_tolerance_w
    is_binding = margins.find_binding(topology, solve.bids.answers.power_w, tolerance_w)
    if not (errors_w := margins.errors_w * (is_scarce & is_binding)).any():
        return None
    return replace(task.margin_cuts, reduced_limits=tuple(margins.limits[errors_w.any((1, 2, 3))].tolist()))
