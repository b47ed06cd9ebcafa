"""A correction that reverses a feeder's rows needs the rest of the district to balance that flow."""

from msgspec.structs import replace

from gridquorum.market.solve.solve import Solve
from gridquorum.market.topology.limit_flows import GRID_LIMIT
from gridquorum.protocol.outcome import SolveFailure


def attribute_imbalance(solve: Solve, failure: SolveFailure) -> SolveFailure:
    """Return the district's imbalance as the excess of the feeder whose reversed rows cause it, if any.

    A retry then corrects the share that is in reach, and the final failure names the exceeded limit.
    """
    task, margins = solve.task.correction, solve.margins
    if task is None or failure.feeder is not None or failure.interval != solve.task.first_interval:
        return failure
    if (
        not failure.imbalance_w
        or task.is_threatened[GRID_LIMIT, failure.market, int(failure.imbalance_w > 0)]
    ):
        return failure
    # Relief of a limit on draw causes a surplus, which is a negative imbalance.
    direction = int(failure.imbalance_w < 0)
    margins_w, limits_w = (
        item[:, failure.market, direction, 0] for item in (margins.margins_w, margins.limits_w)
    )
    margins_w = (
        margins_w * (margins_w > limits_w) * task.is_threatened[margins.limits, failure.market, direction]
    )
    margins_w[GRID_LIMIT] = 0
    if not margins_w.any():
        return failure
    # A retry reduces every feeder's relief by the same share, so the largest stands for all.
    index = int(margins_w.argmax())
    excess_w = -failure.imbalance_w * int(margins_w[index]) // int(margins_w.sum())
    return replace(failure, imbalance_w=excess_w, feeder=int(margins.limits[index]) - 1)
