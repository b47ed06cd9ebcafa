"""A shift only repays drift, so it gives way before it stops a plan, passes a limit or makes power scarce."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.market.topology.limit_flows import DIRECTION_SIGNS, GRID_LIMIT
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.units import ELECTRICITY, PRICE_SCALE, VECTOR_SHAPE, Int64Array


def compute_price_thresholds(topology: Topology) -> tuple[int, int]:
    """Return the price above which power is scarce, and the price cap, in the unit of a solve's prices."""
    billing = topology.members.parameters.billing
    cap = billing.price_cap_micros_per_kwh * PRICE_SCALE // MICROS_PER_CURRENCY
    return cap * billing.scarcity_cap_ppm // PPM, cap


def find_overloading_shifts(topology: Topology, solve: Solve) -> Mask:
    """Return by market and interval where the shift takes the members' rows past the grid contract."""
    shift_w, is_overloading = solve.task.shift_w[ELECTRICITY], np.zeros(VECTOR_SHAPE, np.bool_)
    import_w = shift_w - solve.bids.answers.power_w[topology.grid_sites, ELECTRICITY].sum(0)
    excess_w = import_w * DIRECTION_SIGNS[:, None] - solve.margins.limits_w[GRID_LIMIT, ELECTRICITY]
    is_shifted = shift_w * DIRECTION_SIGNS[:, None] > 0
    is_overloading[ELECTRICITY] = ((excess_w > MIN_TOLERANCE_W) & is_shifted).any(0)
    return is_overloading


def find_scarce_shifts(topology: Topology, solve: Solve) -> Mask:
    """Return where a price has passed the scarcity price or the cap, in the direction of the shift."""
    signs = -np.sign(solve.task.shift_w)
    prices = solve.first_prices if solve.search.prices is None else solve.search.prices[0]
    is_passed = np.zeros(VECTOR_SHAPE, np.bool_)
    for threshold in compute_price_thresholds(topology):
        is_passed |= (prices * signs > threshold) & (solve.first_prices * signs <= threshold)
    return is_passed


def release_shift(task: Task, shift_w: Int64Array) -> Task:
    old_signs = 0 if task.released_signs is None else task.released_signs
    is_released = (shift_w != task.shift_w) & (old_signs == 0)
    return replace(
        task, shift_w=shift_w, released_signs=np.where(is_released, np.sign(task.shift_w), old_signs)
    )


def reduce_shift(solve: Solve, market: int, old_shift_w: Int64Array) -> Task | None:
    """Return the task for a solve that is infeasible in `market`; None if it has no shift to give up.

    A held row contains `old_shift_w`, the shift in force, so that one is tried before none.
    """
    task, shift_w = solve.task, solve.task.shift_w.copy()
    has_held_row = (solve.bids.accepted_rounds == 0).any()
    is_new = old_shift_w[market].any() and (old_shift_w[market] != shift_w[market]).any()
    if has_held_row and is_new and market not in task.restored_markets:
        shift_w[market] = old_shift_w[market]
        return replace(release_shift(task, shift_w), restored_markets=(*task.restored_markets, market))
    # The other market keeps its shift if `market` has one of its own.
    shift_w *= shift_w[market].any()
    shift_w[market] = 0
    return release_shift(task, shift_w) if task.shift_w.any() else None
