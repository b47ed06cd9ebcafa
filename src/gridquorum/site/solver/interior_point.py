"""Estimates the active set by warm-started iterations of Mehrotra's method, for use inside a kernel.

It stops as soon as the estimate is stable. The active-set method then supplies the accuracy and the proof.
"""

from math import inf, sqrt
from typing import NamedTuple

from gridquorum.protocol.units import FloatArray
from gridquorum.site.solver.active_set import (
    Iterate,
    KernelProgram,
    compute_gradient,
    compute_residuals,
    solve_newton_system,
)
from gridquorum.site.solver.banded import copy_vector, dot_column, factor_system

MAX_ITERATION_COUNT = 60
BOUNDARY_FRACTION = 0.99
MIN_FINAL_STEP_LENGTH = 0.8
MAX_FINAL_CHANGE_COUNT = 1
MIN_START_DISTANCE = 1e-3

# The columns of `InteriorPoint.bounds`. A sign of 0 marks a bound that is infinite, or fixes its variable.
SIGN, SLACK, DUAL, SLACK_RESIDUAL, TARGET_DUAL, SLACK_RATE, DUAL_RATE, IS_ACTIVE = range(8)
BOUND_COLUMN_COUNT = 8


class InteriorPoint(NamedTuple):
    """Each finite bound has a slack, `sign * (value - bound)`, and a dual; both stay positive."""

    values: FloatArray
    multipliers: FloatArray
    gradient: FloatArray
    value_step: FloatArray
    # Rows 2 j and 2 j + 1 are the lower and the upper bound of variable j.
    bounds: FloatArray


def start_interior_point(program: KernelProgram, point: InteriorPoint, outputs: range) -> None:
    """Put `point` as far inside its bounds as the values are likely to move."""
    values, bounds, squared_move, count = point.values, point.bounds, 0.0, 0.0
    for index in range(len(values)):
        point.gradient[index] = compute_gradient(program, index, values[index], point.multipliers)
    for index in outputs:
        move = point.gradient[index] / program.curvature[index]
        squared_move, count = squared_move + move * move, count + 1.0
    distance = sqrt(squared_move / count)
    compute_residuals(program, values)
    for residual in program.multiplier_step:
        distance = max(distance, abs(residual))
    slack_scale = distance + MIN_START_DISTANCE
    dual_scale = slack_scale * sqrt(program.curvatures.lowest * program.curvatures.highest)
    for row in range(len(bounds)):
        index = row >> 1
        sign, bound = (-1.0, program.upper[index]) if row & 1 else (1.0, program.lower[index])
        is_bounded = abs(bound) < inf and program.lower[index] < program.upper[index]
        bounds[row, SIGN], bounds[row, IS_ACTIVE] = sign if is_bounded else 0.0, 0.0
        if is_bounded:
            # Keep each pair's difference, and give all pairs the same product.
            slack, dual = sign * (values[index] - bound), max(sign * point.gradient[index], 0.0)
            half_difference = (slack / slack_scale - dual / dual_scale) / 2.0
            ratio = abs(half_difference) + sqrt(half_difference * half_difference + 1.0)
            ratio = ratio if half_difference > 0.0 else 1.0 / ratio
            bounds[row, SLACK], bounds[row, DUAL] = slack_scale * ratio, dual_scale / ratio
            bounds[row, SLACK_RESIDUAL] = slack - bounds[row, SLACK]


def estimate_active_set(program: KernelProgram, point: InteriorPoint, estimate: Iterate) -> bool:
    """Write the next stable estimate; a further call refines it. Fail if the iterations do not converge."""
    bounds = point.bounds
    for iteration in range(MAX_ITERATION_COUNT):
        if not _factor_barrier_system(program, bounds):
            return False
        # The predictor aims at products of 0. The corrector aims at what the predictor showed to be in reach.
        length = 0.0
        for stage in range(2):
            _set_target_duals(bounds, length, stage == 0)
            length = _compute_step(program, point)
        change_count = _take_step(program, point, length)
        if iteration and change_count <= MAX_FINAL_CHANGE_COUNT and length >= MIN_FINAL_STEP_LENGTH:
            copy_vector(point.values, estimate.values)
            copy_vector(point.multipliers, estimate.multipliers)
            for index in range(len(point.values)):
                estimate.sides[index] = bounds[2 * index + 1, IS_ACTIVE] - bounds[2 * index, IS_ACTIVE]
            return True
    return False


def _factor_barrier_system(program: KernelProgram, bounds: FloatArray) -> bool:
    for index in range(len(program.weights)):
        curvature = program.curvature[index] + program.curvatures.primal_regularization
        for row in range(2 * index, 2 * index + 2):
            if bounds[row, SIGN]:
                curvature += bounds[row, DUAL] / bounds[row, SLACK]
        program.weights[index] = 1.0 / curvature if program.lower[index] < program.upper[index] else 0.0
    return factor_system(
        program.matrix, program.weights, program.curvatures.dual_regularization, program.band
    )


def _set_target_duals(bounds: FloatArray, length: float, is_predictor: bool) -> None:
    """For the corrector, `length` and the rates are the predictor's."""
    product_sum = count = 0.0
    for row in range(len(bounds)):
        bounds[row, TARGET_DUAL] = 0.0
        if bounds[row, SIGN]:
            product_sum, count = product_sum + bounds[row, SLACK] * bounds[row, DUAL], count + 1.0
    target_product = product_sum / count * (1.0 - length) * (1.0 - length) * (1.0 - length)
    for row in range(0 if is_predictor else len(bounds)):
        if bounds[row, SIGN]:
            second_order = bounds[row, SLACK_RATE] * bounds[row, DUAL_RATE] * bounds[row, DUAL]
            bounds[row, TARGET_DUAL] = target_product / bounds[row, SLACK] - second_order


def _compute_step(program: KernelProgram, point: InteriorPoint) -> float:
    """Compute the steps and the bounds' rates, and return the length that keeps the point inside."""
    bounds, lowest_rate = point.bounds, -BOUNDARY_FRACTION
    copy_vector(point.gradient, program.gradient)
    for row in range(len(bounds)):
        if bounds[row, SIGN]:
            barrier_gradient = bounds[row, DUAL] / bounds[row, SLACK] * bounds[row, SLACK_RESIDUAL]
            program.gradient[row >> 1] += bounds[row, SIGN] * (barrier_gradient - bounds[row, TARGET_DUAL])
    solve_newton_system(program, point.values)
    for index in range(len(point.values)):
        marginal_step = dot_column(program.matrix, index, program.multiplier_step)
        point.value_step[index] = program.weights[index] * (marginal_step - program.gradient[index])
    for row in range(len(bounds)):
        if bounds[row, SIGN]:
            slack_step = bounds[row, SIGN] * point.value_step[row >> 1] + bounds[row, SLACK_RESIDUAL]
            bounds[row, SLACK_RATE] = slack_rate = slack_step / bounds[row, SLACK]
            bounds[row, DUAL_RATE] = dual_rate = (
                bounds[row, TARGET_DUAL] / bounds[row, DUAL] - 1.0 - slack_rate
            )
            lowest_rate = min(lowest_rate, slack_rate, dual_rate)
    return BOUNDARY_FRACTION / -lowest_rate


def _take_step(program: KernelProgram, point: InteriorPoint, length: float) -> int:
    """Return how many bounds have changed. One is active while its slack shrinks faster than its dual."""
    bounds, change_count = point.bounds, 0
    for index in range(len(point.values)):
        marginal_step = dot_column(program.matrix, index, program.multiplier_step)
        point.values[index] += length * point.value_step[index]
        point.gradient[index] += length * (program.curvature[index] * point.value_step[index] - marginal_step)
    for row in range(len(point.multipliers)):
        point.multipliers[row] += length * program.multiplier_step[row]
    for row in range(len(bounds)):
        if bounds[row, SIGN]:
            bounds[row, SLACK] *= 1.0 + length * bounds[row, SLACK_RATE]
            bounds[row, DUAL] *= 1.0 + length * bounds[row, DUAL_RATE]
            bounds[row, SLACK_RESIDUAL] *= 1.0 - length
            is_active = 1.0 if bounds[row, SLACK_RATE] < bounds[row, DUAL_RATE] else 0.0
            change_count += is_active != bounds[row, IS_ACTIVE]
            bounds[row, IS_ACTIVE] = is_active
    return change_count
