"""Solves a sequence of programs that differ only in their objective."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from gridquorum.site.forecast import FloatArray
from gridquorum.site.solver.interior_point import is_feasible, solve_interior_point
from gridquorum.site.solver.program import Program
from gridquorum.site.solver.relaxation import relax_program


class SequenceSolver:
    def __init__(self, program: Program, report_relaxation: Callable[[str], None]) -> None:
        self._program = program
        self._report_relaxation = report_relaxation

    def solve_program(self, cost: FloatArray, curvature: FloatArray) -> FloatArray:
        program = replace(self._program, cost=cost, curvature=curvature)
        centre = np.clip(-cost / np.where(curvature > 0, curvature, np.inf), program.lower, program.upper)
        solution = solve_interior_point(program, centre)
        if not is_feasible(program, solution.values):
            self._program, descriptions = relax_program(program)
            for description in descriptions:
                self._report_relaxation(description)
            solution = solve_interior_point(self._program, centre)
        return solution.values
