"""A margin gives way before it stops a plan or makes power scarce, but only that of the limit concerned."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.margins import MarginCuts
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.limit_flows import DIRECTION_SIGNS
from gridquorum.market.solve.shifts import compute_price_thresholds
from gridquorum.market.solve.solve import Phase, Solve
from gridquorum.protocol.outcome import SolveFailure


def plan_margin_removal(topology: Topology, solve: Solve) -> MarginCuts | None:
    """Return the cuts for the retry of an infeasible solve; None if no margin binds.

    The first retry removes those of the overloaded feeders, or else those that bind. The second has none.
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


def plan_margin_reduction(topology: Topology, solve: Solve) -> tuple[MarginCuts, SolveFailure] | None:
    """Return the cuts and the failure of a balanced solve, if an allowance for errors binds in scarcity.

    The allowance for losses stays, since they are certain.
    """
    task, margins, prices = solve.task, solve.margins, solve.progress.prices
    if solve.progress.phase != Phase.PUBLISHED or prices is None or solve.correction:
        return None
    if task.margin_cuts.reduced_limits or not solve.has_time_for_retry or not margins.errors_w.any():
        return None
    zones = {1 + feeder: zone for zone, feeder in enumerate(solve.exchange.zones.feeders, 1)}
    limit_prices = prices[[zones.get(limit, 0) for limit in margins.limits.tolist()]]
    is_scarce = limit_prices[:, :, None] * DIRECTION_SIGNS[:, None] > compute_price_thresholds(topology)[0]
    tolerance_w = topology.members.parameters.balance_tolerance_w
    is_binding = margins.find_binding(topology, solve.bids.answers.power_w, tolerance_w)
    if not (errors_w := margins.errors_w * (is_scarce & is_binding)).any():
        return None
    _, market, direction, offset = map(int, np.unravel_index(errors_w.argmax(), errors_w.shape))
    imbalance_w = int(errors_w.max() * DIRECTION_SIGNS[direction])
    cuts = replace(task.margin_cuts, reduced_limits=tuple(margins.limits[errors_w.any((1, 2, 3))].tolist()))
    return cuts, SolveFailure(market, task.first_interval + offset, imbalance_w)
