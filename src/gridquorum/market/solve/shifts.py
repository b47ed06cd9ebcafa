"""A shift only repays drift, so it gives way before it stops a plan, passes a limit or makes power scarce."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.solve.participation import MAX_STALE_ROUND_COUNT
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.market.topology.limit_flows import DIRECTION_SIGNS, GRID_LIMIT
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.outcome import SolveFailure
from gridquorum.protocol.units import ELECTRICITY, PRICE_SCALE, VECTOR_SHAPE, Int64Array


def compute_price_thresholds(topology: Topology) -> tuple[int, int]:
    """Return the price above which power is scarce, and the price cap, in the unit of a solve's prices."""
    billing = topology.members.parameters.billing
    cap = billing.price_cap_micros_per_kwh * PRICE_SCALE // MICROS_PER_CURRENCY
    return cap * billing.scarcity_cap_ppm // PPM, cap


def find_harmful_shifts(topology: Topology, solve: Solve) -> Mask:
    """Return by market and interval where a balanced solve is not to be published with its shift.

    That is where the shift takes the members' rows past the grid contract, or where it pushes a price beyond
    the scarcity price or the price cap.
    """
    shift_w, is_harmful = solve.task.shift_w, np.zeros(VECTOR_SHAPE, np.bool_)
    if not solve.is_published or solve.correction or not shift_w.any():
        return is_harmful
    if solve.has_time_for_retry:
        is_harmful |= _find_passed_thresholds(topology, solve)
    import_w = shift_w[ELECTRICITY] - solve.bids.answers.power_w[topology.grid_sites, ELECTRICITY].sum(0)
    excess_w = import_w * DIRECTION_SIGNS[:, None] - solve.margins.limits_w[GRID_LIMIT, ELECTRICITY]
    is_shifted = shift_w[ELECTRICITY] * DIRECTION_SIGNS[:, None] > 0
    is_harmful[ELECTRICITY] |= ((excess_w > MIN_TOLERANCE_W) & is_shifted).any(0)
    return is_harmful


def find_unfollowed_shifts(topology: Topology, solve: Solve) -> Mask:
    """Return where a shift has made power scarce, in an open solve that a large site paces.

    Raising the price to its maximum would prove the shift infeasible, but leave too few rounds for the retry.
    """
    is_paced = (
        solve.pacing.is_active(solve.task.closing_deadline_ms)
        and solve.correction is None
        and solve.is_slow.any()
    )
    if is_paced and not (solve.lacks_slow_site or solve.has_stale_slow_site(MAX_STALE_ROUND_COUNT)):
        return _find_passed_thresholds(topology, solve)
    return np.zeros(VECTOR_SHAPE, np.bool_)


def _find_passed_thresholds(topology: Topology, solve: Solve) -> Mask:
    """Return where a price has passed the scarcity price or the cap, in the direction of the shift."""
    signs = -np.sign(solve.task.shift_w)
    prices = solve.first_prices if solve.search.prices is None else solve.search.prices[0]
    is_passed = np.zeros(VECTOR_SHAPE, np.bool_)
    for threshold in compute_price_thresholds(topology):
        is_passed |= (prices * signs > threshold) & (solve.first_prices * signs <= threshold)
    return is_passed


def describe_harmful_shift(task: Task, is_harmful: Mask) -> SolveFailure:
    """The imbalance is the one that the largest such shift leaves if no site follows it."""
    market, offset = map(int, np.unravel_index(np.abs(task.shift_w * is_harmful).argmax(), VECTOR_SHAPE))
    return SolveFailure(market, task.first_interval + offset, -int(task.shift_w[market, offset]))


def reduce_shift(solve: Solve, market: int, old_shift_w: Int64Array) -> Task | None:
    """Return the retry of a solve that is infeasible in `market`; None if it has no shift to give up.

    A held row contains `old_shift_w`, the shift in force, so that one is tried before none.
    """
    task, shift_w = solve.task, solve.task.shift_w.copy()
    has_held_row = (solve.bids.accepted_rounds == 0).any()
    is_new = old_shift_w[market].any() and (old_shift_w[market] != shift_w[market]).any()
    if has_held_row and is_new and market not in task.restored_markets:
        shift_w[market] = old_shift_w[market]
        return replace(task, shift_w=shift_w, restored_markets=(*task.restored_markets, market))
    # The other market keeps its shift if `market` has one of its own.
    shift_w *= shift_w[market].any()
    shift_w[market] = 0
    return replace(task, shift_w=shift_w) if task.shift_w.any() else None
