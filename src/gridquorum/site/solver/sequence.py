"""Solves a sequence of programs that differ only in their objective, each from the last solution.

It tries three methods, each slower and more robust than the one before (journal/local-solver.md):
the active-set method alone, then from an interior-point estimate, then both from PIQP's point.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache
from typing import Annotated

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels import Input, Output, kernel
from gridquorum.protocol.units import HORIZON, FloatArray, Int64Array
from gridquorum.site.solver.active_set import Iterate, KernelProgram, hold_variables, solve_active_set
from gridquorum.site.solver.banded import SparseMatrix, copy_vector
from gridquorum.site.solver.curvature import measure_curvatures
from gridquorum.site.solver.interior_point import (
    BOUND_COLUMN_COUNT,
    InteriorPoint,
    estimate_active_set,
    start_interior_point,
)
from gridquorum.site.solver.program import Program, SolverError

MAX_ESTIMATE_COUNT = 10
# Of the active-set method. Beyond these, a new estimate is usually faster.
MAX_ITERATION_COUNT = 12
# Its limit in the last attempts. A store that stays at a bound can need one iteration for each interval.
MAX_FINAL_ITERATION_COUNT = 2 * HORIZON
# How many vectors by variable, and by row apart from the band, `_solve_program` takes from its buffer.
VARIABLE_BUFFER_COUNT = 5
ROW_BUFFER_COUNT = 2

ByVariable = Annotated[FloatArray, Input(np.float64, "variable")]
NewByVariable = Annotated[FloatArray, Output(np.float64, "variable")]


class SequenceSolver:
    """`outputs` selects the variables whose values must be accurate. They need a positive curvature."""

    def __init__(self, program: Program, outputs: slice, report_relaxation: Callable[[str], None]) -> None:
        self._program = program
        self._outputs = outputs
        self._report_relaxation = report_relaxation
        self.last: Iterate | None = None
        # Whether the last result has passed the check of optimality. Otherwise it is PIQP's point.
        self.is_checked = True
        # Whether that point also violates a constraint.
        self.has_failed = False

    def start_from(self, optimum: Iterate, interval_shift: int) -> None:
        """Warm-start from the optimum of a like program that began `interval_shift` intervals earlier."""
        program = self._program
        if (len(optimum.values), len(optimum.multipliers)) != (len(program.cost), len(program.right_side)):
            return
        sources = _list_source_intervals(interval_shift)
        values, sides = (
            array.reshape(-1, HORIZON).take(sources, 1).ravel() for array in (optimum.values, optimum.sides)
        )
        self.last = Iterate(values, optimum.multipliers.reshape(HORIZON, -1).take(sources, 0).ravel(), sides)

    def solve_program(self, cost: FloatArray, curvature: FloatArray) -> Iterate:
        """Return the optimum, with values within their bounds. An infeasible program is relaxed, once."""
        base, self.is_checked, self.has_failed = self._program, True, False
        program = Program(
            base.lower,
            base.upper,
            cost,
            curvature,
            base.matrix,
            base.right_side,
            base.relaxations,
            base.bound_relaxations,
        )
        start = self.last or _create_cold_start(program)
        optimum = solve_from_start(program, self._outputs, start, self.last is not None, MAX_ITERATION_COUNT)
        self.last = optimum or self._solve_from_piqp(program)
        return self.last

    def _solve_from_piqp(self, program: Program) -> Iterate:
        # See site/scipy_loading.py.
        from gridquorum.site.solver.reference import is_feasible, solve_with_piqp
        from gridquorum.site.solver.relaxation import relax_program

        solution = solve_with_piqp(program)
        if not is_feasible(program, solution.values):
            program, descriptions = relax_program(program)
            self._program = replace(program, cost=self._program.cost, curvature=self._program.curvature)
            for description in descriptions:
                self._report_relaxation(description)
            solution = solve_with_piqp(program)
        values, multipliers = solution
        gradient = program.cost + program.curvature * values - multipliers @ program.create_scipy_matrix()
        moved = values - gradient / np.maximum(program.curvature, program.curvature[self._outputs].min())
        start = Iterate(values, multipliers, np.sign(moved - np.clip(moved, program.lower, program.upper)))
        # PIQP may stop at its iteration limit, far from the optimum, so its point is only a start.
        for iterate, is_warm in ((start, True), (_create_cold_start(program), False)):
            if optimum := solve_from_start(
                program, self._outputs, iterate, is_warm, MAX_FINAL_ITERATION_COUNT
            ):
                return optimum
        if not np.isfinite(values).all():
            raise SolverError("PIQP returned values that are not finite")
        self.is_checked, self.has_failed = False, not is_feasible(program, values)
        return Iterate(values, multipliers, np.zeros_like(values))


def _create_cold_start(program: Program) -> Iterate:
    guess = program.compute_unconstrained_guess()
    return Iterate(guess, np.zeros_like(program.right_side), np.zeros_like(program.cost))


def solve_from_start(
    program: Program, outputs: slice, start: Iterate, is_warm: bool, max_iteration_count: int
) -> Iterate | None:
    """Return the checked optimum, or None. Unless `is_warm`, it begins with an estimate."""
    iterate = Iterate(start.values.copy(), start.multipliers.copy(), start.sides.copy())
    variable_count, row_count, is_solved = len(program.cost), len(program.right_side), np.zeros(1, np.int64)
    row_buffer_count = ROW_BUFFER_COUNT + program.matrix.band_width
    buffer = np.empty(VARIABLE_BUFFER_COUNT * variable_count + row_buffer_count * row_count)
    _solve_program(
        0,
        1,
        program.lower,
        program.upper,
        program.cost,
        program.curvature,
        *program.matrix,
        program.right_side,
        outputs.start,
        outputs.stop,
        is_warm,
        MAX_ESTIMATE_COUNT,
        max_iteration_count,
        *iterate,
        buffer,
        np.empty((2 * variable_count, BOUND_COLUMN_COUNT)),
        is_solved,
    )
    return iterate if is_solved[0] else None


@kernel
def _solve_program(
    start: int,
    stop: int,
    lower: ByVariable,
    upper: ByVariable,
    cost: ByVariable,
    curvature: ByVariable,
    column_starts: Annotated[NDArray[np.uint32], Input(np.uint32, "column start")],
    rows: Annotated[NDArray[np.uint32], Input(np.uint32, "entry")],
    entries: Annotated[FloatArray, Input(np.float64, "entry")],
    band_width: int,
    right_side: Annotated[FloatArray, Input(np.float64, "constraint")],
    first_output: int,
    end_output: int,
    is_warm: int,
    max_estimate_count: int,
    max_iteration_count: int,
    values: NewByVariable,
    multipliers: Annotated[FloatArray, Output(np.float64, "constraint")],
    sides: NewByVariable,
    buffer: Annotated[FloatArray, Output(np.float64, "buffer")],
    bounds: Annotated[FloatArray, Output(np.float64, "bound", BOUND_COLUMN_COUNT)],
    is_solved: Annotated[Int64Array, Output(np.int64, "row")],
) -> None:
    """Its range is the one program. The iterates of an infeasible one overflow, and then fail the checks."""
    size, row_count = len(values), len(multipliers)
    row_buffer = buffer[VARIABLE_BUFFER_COUNT * size :]
    program = KernelProgram(
        lower,
        upper,
        cost,
        curvature,
        SparseMatrix(column_starts, rows, entries, band_width),
        right_side,
        measure_curvatures(curvature[first_output:end_output]),
        buffer[:size],
        buffer[size : 2 * size],
        row_buffer[:row_count],
        row_buffer[ROW_BUFFER_COUNT * row_count :],
    )
    point = InteriorPoint(
        buffer[2 * size : 3 * size],
        row_buffer[row_count : 2 * row_count],
        buffer[3 * size : 4 * size],
        buffer[4 * size : 5 * size],
        bounds,
    )
    iterate = Iterate(values, multipliers, sides)
    for estimate_count in range(max_estimate_count + 1):
        if estimate_count == 1:
            start_interior_point(program, point, range(first_output, end_output))
        if estimate_count and not estimate_active_set(program, point, iterate):
            break
        hold_variables(program, iterate)
        if estimate_count == 0:
            copy_vector(values, point.values)
            copy_vector(multipliers, point.multipliers)
        if (estimate_count or is_warm) and solve_active_set(program, iterate, max_iteration_count):
            is_solved[start] = 1
            break


@lru_cache(HORIZON)
def _list_source_intervals(interval_shift: int) -> NDArray[np.intp]:
    """The last interval has terminal conditions, so it stays last and the one before it is repeated."""
    sources = np.clip(np.arange(HORIZON) + interval_shift, 0, HORIZON - 2)
    sources[-1] = HORIZON - 1
    return sources
