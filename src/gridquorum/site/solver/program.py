"""A separable quadratic program whose rows link only consecutive intervals.

    minimize    sum(cost * v + curvature * v^2 / 2)
    subject to  matrix @ v = right_side,  lower <= v <= upper

Variables and rows are declared once for the whole horizon. Variable `j` in interval `t` has the index
`j * HORIZON + t`. Row `r` has the index `t * row_count + r`, which makes `matrix @ matrix.T` banded.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.solver.banded import SparseMatrix

if TYPE_CHECKING:
    from scipy.sparse import csc_array

MAX_CACHED_PATTERN_COUNT = 256

Values = float | FloatArray
"""One value per interval, or the same value for all."""


class SolverError(ArithmeticError):
    """No method has solved a program."""


class Term(NamedTuple):
    """`coefficient * variable[t - lag]`. A term with `lag` = 1 is absent from the first interval."""

    variable: int
    coefficient: Values
    lag: int = 0


class Relaxation(NamedTuple):
    """Lets a row's right side move in the intervals of `mask` if the program is infeasible."""

    description: str
    mask: NDArray[np.bool_]
    penalty: float
    # Otherwise the right side can only decrease.
    may_increase: bool = True


class BoundRelaxation(NamedTuple):
    """Lets a variable pass one of its bounds if the program is infeasible. Its rows keep holding."""

    description: str
    variable: int
    # -1 for the lower bound, and 1 for the upper one.
    direction: int
    max_change: Values
    # Per interval in which the bound moves.
    penalty: float


class Solution(NamedTuple):
    """At the optimum, `cost + curvature * values = matrix.T @ multipliers` where no bound is active."""

    values: FloatArray
    multipliers: FloatArray


@dataclass(frozen=True, eq=False)
class Program:
    lower: FloatArray
    upper: FloatArray
    cost: FloatArray
    curvature: FloatArray
    matrix: SparseMatrix
    right_side: FloatArray
    relaxations: Sequence[Relaxation | None]
    bound_relaxations: Sequence[BoundRelaxation] = ()

    @property
    def row_count(self) -> int:
        """The number of rows in each interval."""
        return len(self.relaxations)

    def create_scipy_matrix(self) -> "csc_array":
        """Creating one takes as long as a whole step, so only the slow methods do it."""
        from scipy.sparse import csc_array

        column_starts, rows, entries, _ = self.matrix
        arrays = entries, rows.astype(np.int32), column_starts.astype(np.int32)
        return csc_array(arrays, shape=(len(self.right_side), len(self.cost)))

    def compute_unconstrained_guess(self) -> FloatArray:
        """Return the minimizer without the rows for curved variables, and the value nearest 0 for others."""
        minimizer = -self.cost / np.where(self.curvature > 0, self.curvature, np.inf)
        return np.clip(minimizer, self.lower, self.upper)


class ProgramBuilder:
    def __init__(self) -> None:
        self._variables: list[tuple[Values, Values, Values, Values]] = []
        self._terms: list[tuple[int, Term]] = []
        self._right_sides: list[Values] = []
        self._relaxations: list[Relaxation | None] = []
        self.bound_relaxations: list[BoundRelaxation] = []

    def add_variable(self, lower: Values, upper: Values, cost: Values = 0.0, curvature: Values = 0.0) -> int:
        self._variables.append((lower, upper, cost, curvature))
        return len(self._variables) - 1

    def add_cost(self, term: Term, cost: float) -> None:
        """Add `cost` times `term` to the objective."""
        lower, upper, old_cost, curvature = self._variables[term.variable]
        self._variables[term.variable] = (lower, upper, old_cost + cost * term.coefficient, curvature)

    def compute_max_marginal_cost(self, term: Term) -> float:
        """Return the highest cost of raising the variable of `term`, per unit of `term`'s magnitude."""
        _, upper, cost, curvature = self._variables[term.variable]
        marginal_cost = cost + curvature * np.where(curvature, upper, 0.0)
        return float(np.max(marginal_cost / np.where(term.coefficient, np.abs(term.coefficient), np.inf)))

    def zero_first_values(self, control: int | FloatArray, count: int) -> int | FloatArray:
        """Return a variable, or fixed values, that is 0 in the first `count` intervals."""
        is_zero = np.arange(HORIZON) < count
        if not isinstance(control, int):
            return np.where(is_zero, 0.0, control)
        lower, upper, cost, curvature = self._variables[control]
        self._variables[control] = (
            np.where(is_zero, 0.0, lower),
            np.where(is_zero, 0.0, upper),
            cost,
            curvature,
        )
        return control

    def shorten_first_value(self, control: int | FloatArray, fraction: float) -> int | FloatArray:
        """Return a variable, or fixed values, whose first value is its power times `fraction`."""
        durations = create_durations(fraction)
        if not isinstance(control, int):
            return control * durations
        lower, upper, cost, curvature = self._variables[control]
        self._variables[control] = (lower * durations, upper * durations, cost, curvature / durations)
        return control

    def add_row(self, terms: Sequence[Term], right_side: Values, relaxation: Relaxation | None = None) -> int:
        self._terms.extend((len(self._right_sides), term) for term in terms)
        self._right_sides.append(right_side)
        self._relaxations.append(relaxation)
        return len(self._right_sides) - 1

    def add_inequality(self, terms: Sequence[Term], limit: Values) -> None:
        """Require the sum of `terms` to be at most `limit`, which may be infinite."""
        self.add_row([*terms, Term(self.add_variable(-np.inf, limit), -1.0)], 0.0)

    def clear_costs(self) -> None:
        self._variables = [(lower, upper, 0.0, 0.0) for lower, upper, _, _ in self._variables]

    def build_program(self) -> Program:
        lower, upper, cost, curvature = (
            _stack_values([variable[field] for variable in self._variables]).ravel() for field in range(4)
        )
        row_count = len(self._right_sides)
        structure = tuple((row, term.variable, term.lag) for row, term in self._terms)
        order, pattern = _compute_pattern(structure, row_count, len(self._variables))
        coefficients = _stack_values([term.coefficient for _, term in self._terms]).ravel()
        matrix = SparseMatrix(pattern.column_starts, pattern.rows, coefficients[order], pattern.band_width)
        right_side = _stack_values(self._right_sides).T.ravel()
        return Program(
            lower, upper, cost, curvature, matrix, right_side, self._relaxations, self.bound_relaxations
        )


def create_durations(first_fraction: float) -> FloatArray:
    """Return the share of each interval that a plan controls."""
    durations = np.ones(HORIZON)
    durations[0] = first_fraction
    return durations


def _stack_values(rows: Sequence[Values]) -> FloatArray:
    stacked = np.empty((len(rows), HORIZON))
    for index, values in enumerate(rows):
        stacked[index] = values
    return stacked


@lru_cache(MAX_CACHED_PATTERN_COUNT)
def _compute_pattern(
    structure: tuple[tuple[int, int, int], ...], row_count: int, variable_count: int
) -> tuple[NDArray[np.intp], SparseMatrix]:
    """Return the order of the terms' coefficients in CSC storage, and the matrix without its entries."""
    rows, variables, lags = np.array(structure, dtype=np.intp).reshape(-1, 3).T[:, :, None]
    intervals = np.arange(HORIZON)
    row_indices = (intervals * row_count + rows).ravel()
    column_indices = (variables * HORIZON + intervals - lags).ravel()
    present = np.flatnonzero(intervals >= lags)
    order = present[np.lexsort((row_indices[present], column_indices[present]))]
    pointers = np.searchsorted(column_indices[order], np.arange(variable_count * HORIZON + 1))
    rows = row_indices[order]
    band_width = int((rows - rows[pointers[column_indices[order]]]).max()) + 1
    return order, SparseMatrix(pointers.astype(np.uint32), rows.astype(np.uint32), np.empty(0), band_width)
