"""Estimates the active set with a few warm-started iterations of Mehrotra's interior-point method.

It stops as soon as the estimate is stable. The active-set method then supplies the accuracy and the proof.
"""

import numpy as np
from numpy.typing import NDArray

from gridquorum.protocol.units import FloatArray
from gridquorum.site.solver.active_set import Iterate, create_iterate
from gridquorum.site.solver.banded import BandedSystem
from gridquorum.site.solver.curvature import CurvatureRange
from gridquorum.site.solver.program import Program, Solution

MAX_ITERATION_COUNT = 60
BOUNDARY_FRACTION = 0.99
MIN_FINAL_STEP_LENGTH = 0.8
MAX_FINAL_CHANGE_COUNT = 1
MIN_START_DISTANCE = 1e-3


class InteriorPoint:
    """Each finite bound has a slack, `sign * (value - bound)`, and a dual; both stay positive."""

    def __init__(
        self,
        program: Program,
        system: BandedSystem,
        curvatures: CurvatureRange,
        start: Iterate,
        distance: float,
    ) -> None:
        """`distance` estimates how far the values move, and sets how far inside its bounds `start` is put."""
        self._program, self._system, self._curvatures = program, system, curvatures
        self._is_movable = program.lower < program.upper
        bounds = np.array((program.lower, program.upper))
        is_bounded = np.isfinite(bounds) & self._is_movable
        is_upper, self._variables = is_bounded.nonzero()
        self._signs = 1.0 - 2.0 * is_upper
        self._values, self._multipliers = start.values, start.multipliers
        self._gradient = program.cost + program.curvature * start.values - start.marginal_values

        # Keep each pair's difference, and give all pairs the same product.
        slack_scale = distance + MIN_START_DISTANCE
        dual_scale = slack_scale * np.sqrt(curvatures.lowest * curvatures.highest)
        slacks = self._signs * (start.values[self._variables] - bounds[is_bounded])
        duals = np.maximum(self._signs * self._gradient[self._variables], 0.0)
        ratios = np.exp(np.arcsinh((slacks / slack_scale - duals / dual_scale) / 2))
        self._slacks, self._duals = slack_scale * ratios, dual_scale / ratios
        self._slack_residuals = slacks - self._slacks

    def estimate_active_set(self) -> Iterate | None:
        """Return the next stable estimate; a further call refines it. None means no convergence."""
        was_active = None
        for _ in range(MAX_ITERATION_COUNT):
            step = self._take_step()
            if step is None:
                return None
            length, is_active = step
            is_stable = (
                was_active is not None and np.count_nonzero(is_active != was_active) <= MAX_FINAL_CHANGE_COUNT
            )
            if is_stable and length >= MIN_FINAL_STEP_LENGTH:
                sides = np.sign(self._sum_by_variable(-self._signs * is_active))
                return create_iterate(
                    self._program, self._system, Solution(self._values, self._multipliers), sides
                )
            was_active = is_active
        return None

    def _take_step(self) -> tuple[float, NDArray[np.bool_]] | None:
        """Return the step's length, and the bounds whose slack shrinks faster than their dual."""
        program, system = self._program, self._system
        signs, slacks, duals = self._signs, self._slacks, self._duals
        barrier_curvature = duals / slacks
        floor = self._curvatures.primal_regularization
        weights = self._is_movable / (program.curvature + self._sum_by_variable(barrier_curvature) + floor)
        if not system.factor_system(weights, self._curvatures.dual_regularization):
            return None

        # The predictor aims at products of 0. The corrector aims at what the predictor showed to be in reach.
        target_duals: FloatArray | float = 0.0
        for is_predictor in (True, False):
            barrier_gradient = signs * (barrier_curvature * self._slack_residuals - target_duals)
            gradient = self._gradient + self._sum_by_variable(barrier_gradient)
            residual = program.right_side - system.matrix @ (self._values - weights * gradient)
            multiplier_step = system.solve_system(residual)
            marginal_step = system.transpose @ multiplier_step
            value_step = weights * (marginal_step - gradient)
            slack_step = signs * value_step[self._variables] + self._slack_residuals
            slack_rates = slack_step / slacks
            dual_rates = target_duals / duals - 1 - slack_rates
            length = BOUNDARY_FRACTION / -min(slack_rates.min(), dual_rates.min(), -BOUNDARY_FRACTION)
            if is_predictor:
                target_product = slacks.dot(duals) / len(slacks) * (1 - length) ** 3
                target_duals = target_product / slacks - slack_rates * dual_rates * duals

        self._values = self._values + length * value_step
        self._multipliers = self._multipliers + length * multiplier_step
        self._gradient += length * (program.curvature * value_step - marginal_step)
        self._slacks = slacks + length * slack_step
        self._duals = duals * (1 + length * dual_rates)
        self._slack_residuals *= 1 - length
        return length, slack_rates < dual_rates

    def _sum_by_variable(self, bound_values: FloatArray) -> FloatArray:
        return np.bincount(self._variables, bound_values, len(self._values)).astype(np.float64, copy=False)
