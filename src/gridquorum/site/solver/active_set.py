"""A primal-dual active-set method, for use inside a kernel. It is exact and fast, but may diverge.

Each iteration holds some variables at a bound and solves the rows for the others. It then holds those
that crossed a bound, and releases those whose gradient points inwards. It succeeds only after the optimality
conditions have been checked on freshly computed residuals.
"""

from math import inf
from typing import NamedTuple

from gridquorum.protocol.units import FloatArray
from gridquorum.site.solver.banded import (
    SparseMatrix,
    copy_vector,
    dot_column,
    factor_system,
    solve_system,
    subtract_column,
)
from gridquorum.site.solver.curvature import CurvatureRange

TOLERANCE = 1e-5  # 0.01 W, for a row's residual and for the move that a gradient's error can cause.
COST_TOLERANCE = 1e-4  # Per kWh. The cheapest device is chosen even if the outputs can barely move.
# An inconsistent active set yields huge multipliers, which release ever more variables.
MAX_CHANGE_GROWTH_PERCENT = 150
MIN_DIVERGENT_CHANGE_COUNT = 8


class KernelProgram(NamedTuple):
    """A `Program` as a kernel sees it, with the buffers of a Newton step."""

    lower: FloatArray
    upper: FloatArray
    cost: FloatArray
    curvature: FloatArray
    matrix: SparseMatrix
    right_side: FloatArray
    curvatures: CurvatureRange
    # By variable.
    gradient: FloatArray
    weights: FloatArray
    # By row.
    multiplier_step: FloatArray
    band: FloatArray


class Iterate(NamedTuple):
    """`sides` is -1 for a variable held at its lower bound, 1 at its upper bound, and otherwise 0."""

    values: FloatArray
    multipliers: FloatArray
    sides: FloatArray


def hold_variables(program: KernelProgram, iterate: Iterate) -> None:
    """Move the variables that `sides` holds to their bounds, and the others within theirs."""
    values, _, sides = iterate
    for index in range(len(values)):
        lower, upper = program.lower[index], program.upper[index]
        bound = lower if sides[index] < 0.0 else upper
        if abs(bound) == inf or lower >= upper:
            sides[index] = 0.0
        values[index] = _clip(values[index], lower, upper) if sides[index] == 0.0 else bound


def compute_gradient(program: KernelProgram, index: int, value: float, multipliers: FloatArray) -> float:
    marginal_value = dot_column(program.matrix, index, multipliers)
    gradient: float = program.cost[index] + program.curvature[index] * value - marginal_value
    return gradient


def compute_residuals(program: KernelProgram, values: FloatArray) -> None:
    """Write `right_side - matrix @ values` to the buffer `multiplier_step`."""
    copy_vector(program.right_side, program.multiplier_step)
    for index in range(len(values)):
        subtract_column(program.matrix, index, values[index], program.multiplier_step)


def solve_newton_system(program: KernelProgram, values: FloatArray) -> None:
    """Compute `multiplier_step` from `gradient`, `weights` and the factor in `band`."""
    copy_vector(program.right_side, program.multiplier_step)
    for index in range(len(values)):
        value = values[index] - program.weights[index] * program.gradient[index]
        subtract_column(program.matrix, index, value, program.multiplier_step)
    solve_system(program.matrix.band_width, program.band, program.multiplier_step)


def solve_active_set(program: KernelProgram, iterate: Iterate, max_iteration_count: int) -> bool:
    """Move `iterate`, which `hold_variables` has prepared, to the optimum. Return whether that succeeded."""
    values, multipliers, sides = iterate
    matrix, gradient, weights, step = (
        program.matrix,
        program.gradient,
        program.weights,
        program.multiplier_step,
    )
    min_curvature = min(program.curvatures.lowest, TOLERANCE / COST_TOLERANCE)
    for index in range(len(values)):
        gradient[index] = compute_gradient(program, index, values[index], multipliers)
        weights[index] = _compute_weight(program, index, sides[index])
    change_count, fewest_changes = -1, len(values)
    for _ in range(max_iteration_count):
        if change_count and not factor_system(
            matrix, weights, program.curvatures.dual_regularization, program.band
        ):
            return False
        solve_newton_system(program, values)
        for row in range(len(multipliers)):
            multipliers[row] += step[row]
        change_count, squared_error = 0, 0.0
        for index in range(len(values)):
            excess = 0.0
            if weights[index] != 0.0:
                unclipped = values[index] - weights[index] * (
                    gradient[index] - dot_column(matrix, index, step)
                )
                values[index] = _clip(unclipped, program.lower[index], program.upper[index])
                excess = unclipped - values[index]
            gradient[index] = compute_gradient(program, index, values[index], multipliers)
            # A bound on the error that the gradient causes in the values.
            error = gradient[index] / max(program.curvature[index], min_curvature)
            if max(abs(excess), sides[index] * error) > TOLERANCE / 4:
                change_count += 1
                sides[index] = -1.0 if excess < 0.0 else 1.0 if excess > 0.0 else 0.0
                weights[index] = _compute_weight(program, index, sides[index])
            elif weights[index] != 0.0:
                squared_error += error * error
        if change_count:
            if change_count > max(
                MAX_CHANGE_GROWTH_PERCENT * fewest_changes // 100, MIN_DIVERGENT_CHANGE_COUNT
            ):
                return False
            fewest_changes = min(fewest_changes, change_count)
        # NaN fails both tests. The Euclidean norm also bounds errors that add up over the horizon.
        elif squared_error <= TOLERANCE * TOLERANCE and _are_rows_met(program, values):
            return True
    return False


def _are_rows_met(program: KernelProgram, values: FloatArray) -> bool:
    squared_error = 0.0
    compute_residuals(program, values)
    for residual in program.multiplier_step:
        squared_error += residual * residual
    return squared_error <= TOLERANCE * TOLERANCE


def _compute_weight(program: KernelProgram, index: int, side: float) -> float:
    if side != 0.0 or program.lower[index] >= program.upper[index]:
        return 0.0
    curvature: float = max(program.curvature[index], program.curvatures.primal_regularization)
    return 1.0 / curvature


def _clip(value: float, lower: float, upper: float) -> float:
    """NaN stays NaN."""
    return lower if value < lower else upper if value > upper else value
