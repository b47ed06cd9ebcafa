"""Solves a sequence of programs that differ only in their objective, each from the last solution.

It tries three methods, each slower and more robust than the one before (journal/local-solver.md):
the active-set method alone, then from an interior-point estimate, then from PIQP's solution.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.solver.active_set import Iterate, create_iterate, solve_active_set
from gridquorum.site.solver.banded import BandedSystem
from gridquorum.site.solver.curvature import CurvatureRange, measure_curvatures
from gridquorum.site.solver.interior_point import InteriorPoint
from gridquorum.site.solver.program import Program, Solution
from gridquorum.site.solver.reference import is_feasible, solve_with_piqp
from gridquorum.site.solver.relaxation import relax_program

MAX_ESTIMATE_COUNT = 10


class SequenceSolver:
    """`outputs` selects the variables whose values must be accurate. They need a positive curvature."""

    def __init__(self, program: Program, outputs: slice, report_relaxation: Callable[[str], None]) -> None:
        self._program = program
        self._outputs = outputs
        self._report_relaxation = report_relaxation
        self._system = BandedSystem(program.matrix)
        self._last: Iterate | None = None

    def start_from(self, optimum: Iterate, interval_shift: int) -> None:
        """Warm-start from the optimum of a like program that began `interval_shift` intervals earlier."""
        program = self._program
        if (len(optimum.values), len(optimum.multipliers)) != (len(program.cost), len(program.right_side)):
            return
        # The last interval has terminal conditions, so it stays last and the one before it is repeated.
        sources = np.clip(np.arange(HORIZON) + interval_shift, 0, HORIZON - 2)
        sources[-1] = HORIZON - 1
        values, sides = (
            array.reshape(-1, HORIZON)[:, sources].ravel() for array in (optimum.values, optimum.sides)
        )
        multipliers = optimum.multipliers.reshape(HORIZON, -1)[sources].ravel()
        self._last = create_iterate(program, self._system, Solution(values, multipliers), sides)

    def solve_program(self, cost: FloatArray, curvature: FloatArray) -> Iterate:
        """Return the optimum, with values within their bounds. An infeasible program is relaxed, once."""
        base = self._program
        program = Program(
            base.lower, base.upper, cost, curvature, base.matrix, base.right_side, base.relaxations
        )
        curvatures = measure_curvatures(curvature[self._outputs])
        start, optimum = self._last, None
        if start is None:
            guess = Solution(program.compute_unconstrained_guess(), np.zeros_like(program.right_side))
            start = create_iterate(program, self._system, guess, np.zeros_like(cost))
        else:
            optimum = solve_active_set(program, self._system, curvatures, start)
        self._last = (
            optimum
            or self._solve_from_estimates(program, curvatures, start)
            or self._solve_from_piqp(program, curvatures)
        )
        return self._last

    def _solve_from_estimates(
        self, program: Program, curvatures: CurvatureRange, start: Iterate
    ) -> Iterate | None:
        # The iterates of an infeasible program overflow, and then fail the active-set method's checks.
        with np.errstate(all="ignore"):
            gradient = program.cost + program.curvature * start.values - start.marginal_values
            moves = gradient[self._outputs] / program.curvature[self._outputs]
            distance = max(
                np.sqrt(np.mean(moves**2)), np.abs(program.matrix @ start.values - program.right_side).max()
            )
            method = InteriorPoint(program, self._system, curvatures, start, distance)
            for _ in range(MAX_ESTIMATE_COUNT):
                estimate = method.estimate_active_set()
                if estimate is None:
                    break
                if optimum := solve_active_set(program, self._system, curvatures, estimate):
                    return optimum
        return None

    def _solve_from_piqp(self, program: Program, curvatures: CurvatureRange) -> Iterate:
        solution = solve_with_piqp(program)
        if not is_feasible(program, solution.values):
            program, descriptions = relax_program(program)
            self._program = replace(self._program, right_side=program.right_side)
            for description in descriptions:
                self._report_relaxation(description)
            solution = solve_with_piqp(program)
        values, multipliers = solution
        gradient = program.cost + program.curvature * values - self._system.transpose @ multipliers
        moved = values - gradient / np.maximum(program.curvature, curvatures.lowest)
        sides = np.sign(moved - np.clip(moved, program.lower, program.upper))
        start = create_iterate(program, self._system, solution, sides)
        if optimum := solve_active_set(program, self._system, curvatures, start):
            return optimum
        if not np.isfinite(values).all():
            raise ArithmeticError("PIQP returned values that are not finite")
        return create_iterate(program, self._system, solution, np.zeros_like(sides))
