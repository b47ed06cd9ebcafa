"""A primal-dual active-set method. It is exact and fast from a nearby solution, but may diverge.

Each iteration holds some variables at a bound and solves the rows for the others. It then holds those
that crossed a bound, and releases those whose gradient points inwards. A result is returned only after
the optimality conditions have been checked on freshly computed residuals.
"""

from typing import NamedTuple

import numpy as np

from gridquorum.protocol.units import FloatArray
from gridquorum.site.solver.banded import BandedSystem
from gridquorum.site.solver.curvature import CurvatureRange
from gridquorum.site.solver.program import Program, Solution

TOLERANCE = 1e-5  # 0.01 W, for a row's residual and for the move that a gradient's error can cause.
COST_TOLERANCE = 1e-4  # Per kWh. The cheapest device is chosen even if the outputs can barely move.
MAX_ITERATION_COUNT = 12
# An inconsistent active set yields huge multipliers, which release ever more variables.
MAX_CHANGE_GROWTH = 1.5
MIN_DIVERGENT_CHANGE_COUNT = 8


class Iterate(NamedTuple):
    """`sides` is -1 for a variable held at its lower bound, 1 at its upper bound, and otherwise 0.

    `marginal_values` is `matrix.T @ multipliers`.
    """

    values: FloatArray
    multipliers: FloatArray
    sides: FloatArray
    marginal_values: FloatArray


def create_iterate(program: Program, system: BandedSystem, solution: Solution, sides: FloatArray) -> Iterate:
    """Move the variables that `sides` holds to their bounds."""
    held_values = np.where(sides < 0, program.lower, program.upper)
    sides = sides * (np.isfinite(held_values) & (program.lower < program.upper))
    values = np.where(sides == 0, solution.values, held_values)
    values = np.minimum(np.maximum(values, program.lower), program.upper)
    return Iterate(values, solution.multipliers, sides, system.transpose @ solution.multipliers)


def solve_active_set(
    program: Program, system: BandedSystem, curvatures: CurvatureRange, start: Iterate
) -> Iterate | None:
    """Return the optimum, or None if the method does not reach it quickly."""
    lower, upper, cost, curvature = program.lower, program.upper, program.cost, program.curvature
    matrix, transpose, right_side = system.matrix, system.transpose, program.right_side
    is_movable = lower < upper
    full_weights = is_movable / np.maximum(curvature, curvatures.primal_regularization)
    # Converts a gradient's error to a bound on the error that it causes in the values.
    sensitivity = 1 / np.maximum(curvature, min(curvatures.lowest, TOLERANCE / COST_TOLERANCE))

    values, multipliers, sides = start.values, start.multipliers, start.sides.copy()
    gradient = cost + curvature * values - start.marginal_values
    weights = full_weights * (sides == 0)
    change_count, fewest_changes = -1, len(values)
    for _ in range(MAX_ITERATION_COUNT):
        if change_count and not system.factor_system(weights, curvatures.dual_regularization):
            return None
        multiplier_step = system.solve_system(right_side - matrix @ (values - weights * gradient))
        multipliers = multipliers + multiplier_step
        gradient -= transpose @ multiplier_step
        unclipped = values - weights * gradient
        values = np.minimum(np.maximum(unclipped, lower), upper)
        excess = unclipped - values

        marginal_values = transpose @ multipliers
        gradient = cost + curvature * values - marginal_values
        error = gradient * sensitivity
        changed = (np.maximum(np.abs(excess), sides * error) > TOLERANCE / 4).nonzero()[0]
        change_count = len(changed)
        if change_count:
            if change_count > max(MAX_CHANGE_GROWTH * fewest_changes, MIN_DIVERGENT_CHANGE_COUNT):
                return None
            fewest_changes = min(fewest_changes, change_count)
            sides[changed] = np.sign(excess[changed])
            weights = full_weights * (sides == 0)
        elif _is_negligible(error[weights > 0]) and _is_negligible(matrix @ values - right_side):
            return Iterate(values, multipliers, sides, marginal_values)
    return None


def _is_negligible(errors: FloatArray) -> bool:
    """NaN is not negligible. The Euclidean norm also bounds errors that add up over the horizon."""
    return bool(errors.dot(errors) <= TOLERANCE**2)
