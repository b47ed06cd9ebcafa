"""A sparse quadratic program with a diagonal Hessian, solved by Clarabel with its binaries relaxed."""

from dataclasses import dataclass, field

import clarabel
import numpy as np
from scipy import sparse

FIXED_ROW_TOLERANCE = 1e-6
MIN_SCALE = 1e-3
MAX_SCALED_VALUE = 1e9
ABSOLUTE_COST_TOLERANCE = 1e-4
# Iterative refinement, static regularization, and a factor on the accepted error. The first is fastest.
SOLVER_ATTEMPTS = (
    (False, 1e-10, 1),
    (True, 1e-10, 1),
    (True, 1e-12, 1),
    (True, 1e-8, 100),
    (False, 1e-8, 100),
    (True, 1e-7, 100),
)


class InfeasibleError(Exception):
    """The program has no solution, or the solver found none."""


@dataclass
class Affine:
    """A vector: `constant` plus `coefficient * x[variables]` for each term."""

    constant: np.ndarray
    terms: list = field(default_factory=list)

    def __add__(self, other):
        if isinstance(other, Affine):
            return Affine(self.constant + other.constant, self.terms + other.terms)
        return Affine(self.constant + other, self.terms)

    def __mul__(self, factor):
        terms = [(variables, coefficient * factor) for variables, coefficient in self.terms]
        return Affine(self.constant * factor, terms)

    def __sub__(self, other):
        return self + other * -1.0

    def __getitem__(self, indexes):
        terms = [(variables[indexes], coefficient[indexes]) for variables, coefficient in self.terms]
        return Affine(self.constant[indexes], terms)

    def delay(self, first_value):
        """Return the vector one index later, with `first_value` in front."""
        terms = [
            (np.roll(variables, 1), np.r_[0.0, coefficient[:-1]]) for variables, coefficient in self.terms
        ]
        return Affine(np.r_[first_value, self.constant[:-1]], terms)

    def evaluate(self, solution):
        return self.constant + sum(coefficient * solution[variables] for variables, coefficient in self.terms)


def sum_affines(vectors, size):
    vectors = list(vectors)
    constant = sum((vector.constant for vector in vectors), np.zeros(size))
    return Affine(constant, [term for vector in vectors for term in vector.terms])


class _Rows:
    """Rows `matrix @ x + constant`."""

    def __init__(self):
        empty = np.zeros(0, dtype=int)
        self.entries = [(empty, empty, np.zeros(0))]
        self.constants = [np.zeros(0)]
        self.row_count = 0

    def append(self, vector, is_summed):
        size = len(vector.constant)
        rows = self.row_count + (np.zeros(size, dtype=int) if is_summed else np.arange(size))
        self.entries += [(rows, variables, coefficient) for variables, coefficient in vector.terms]
        self.constants.append(vector.constant.sum(keepdims=True) if is_summed else vector.constant)
        self.row_count += len(self.constants[-1])

    def build(self, is_free, fixed_values):
        rows, columns, values = map(np.concatenate, zip(*self.entries, strict=True))
        constant = np.concatenate(self.constants)
        constant += np.bincount(rows, values * fixed_values[columns], self.row_count)
        is_kept = is_free[columns] & (values != 0)
        free_columns = (np.cumsum(is_free) - 1)[columns[is_kept]]
        shape = (self.row_count, is_free.sum())
        return sparse.csr_array((values[is_kept], (rows[is_kept], free_columns)), shape=shape), constant


class Program:
    def __init__(self):
        self.variable_count = 0
        self._bounds = [np.zeros((3, 0))]
        self._costs = []
        self._binaries = [np.zeros(0, dtype=int)]
        self._equalities = _Rows()
        self._inequalities = _Rows()
        self._wide_rows = [np.zeros(0, dtype=int)]
        # Of the last solution, by equality: the cost of adding 1 to its vector; NaN if it has no variable.
        self.multipliers = np.zeros(0)

    def add_variables(self, size, lower=-np.inf, upper=np.inf, scale=1.0):
        """Add variables. `scale` is their typical magnitude where `upper` is infinite."""
        bounds = np.empty((3, size))
        bounds[0], bounds[1], bounds[2] = lower, upper, scale
        self._bounds.append(bounds)
        self.variable_count += size
        variables = np.arange(self.variable_count - size, self.variable_count)
        return Affine(np.zeros(size), [(variables, np.ones(size))])

    def add_cost(self, vector, linear, quadratic=0.0):
        """Add `linear * vector + quadratic * vector^2`; `quadratic` only for a result of `add_variables`."""
        self._costs += [(variables, linear * factor, quadratic) for variables, factor in vector.terms]

    def clear_costs(self):
        self._costs = []

    def require_zero(self, vector, is_summed=False):
        """Return the new rows' slice of `multipliers`."""
        start = self._equalities.row_count
        self._equalities.append(vector, is_summed)
        return slice(start, self._equalities.row_count)

    def require_between(self, vector, lower=None, upper=None):
        if upper is not None:
            self._inequalities.append(vector - upper, is_summed=False)
        if lower is not None:
            self._inequalities.append(vector * -1.0 + lower, is_summed=False)

    def require_wide_bound(self, vector, upper):
        """Like `require_between`, for rows that span so many intervals that they slow the factorization."""
        self._wide_rows.append(self._inequalities.row_count + np.arange(len(vector.constant)))
        self.require_between(vector, upper=upper)

    def require_binary(self, vector):
        """`vector` is a result of `add_variables`, with bounds of 0 or 1."""
        self._binaries.append(vector.terms[0][0])

    @property
    def is_binary(self):
        """By variable: whether it is a binary that its bounds leave free."""
        lower, upper, _ = self.get_bounds()
        return np.isin(np.arange(self.variable_count), np.concatenate(self._binaries)) & (lower < upper)

    def get_bounds(self):
        """Return each variable's lower bound, upper bound and scale."""
        return np.concatenate(self._bounds, axis=1)

    def get_costs(self):
        """Return each variable's linear and quadratic cost."""
        linear, quadratic = np.zeros((2, self.variable_count))
        for variables, linear_cost, quadratic_cost in self._costs:
            linear[variables] += linear_cost
            quadratic[variables] += quadratic_cost
        return linear, quadratic

    def get_rows(self):
        """Return the matrix of all rows, and their lower and upper bounds."""
        (equalities, equality_constant), (inequalities, inequality_constant) = (
            rows.build(np.ones(self.variable_count, bool), np.zeros(self.variable_count))
            for rows in (self._equalities, self._inequalities)
        )
        lower = np.r_[-equality_constant, np.full(len(inequality_constant), -np.inf)]
        return (
            sparse.vstack([equalities, inequalities]),
            lower,
            -np.r_[equality_constant, inequality_constant],
        )

    def solve(self, tolerance, ignores_wide_rows=False):
        """Return the minimizer. Fixed variables and redundant rows are removed first, for speed."""
        lower, upper, scale = self.get_bounds()
        is_free = lower < upper
        solution = np.where(is_free, 0.0, lower)
        linear, quadratic = self.get_costs()
        lower, upper, scale = lower[is_free], upper[is_free], scale[is_free]
        scale = np.maximum(np.where(np.isfinite(upper), upper, scale), MIN_SCALE)

        equalities, equality_constant = self._equalities.build(is_free, solution)
        has_variable = np.diff(equalities.indptr) > 0
        inequalities, inequality_constant = self._inequalities.build(is_free, solution)
        highest = inequalities.copy()
        highest.data *= np.where(highest.data > 0, upper[highest.indices], lower[highest.indices])
        can_bind = highest.sum(axis=1) + inequality_constant > FIXED_ROW_TOLERANCE
        can_bind[np.concatenate(self._wide_rows)] &= not ignores_wide_rows
        if np.any(np.abs(equality_constant[~has_variable]) > FIXED_ROW_TOLERANCE) or np.any(
            can_bind & (np.diff(inequalities.indptr) == 0)
        ):
            raise InfeasibleError("a constraint on fixed values does not hold")
        self.multipliers = np.full(len(has_variable), np.nan)
        if not is_free.any():
            return solution

        identity = sparse.eye_array(len(lower), format="csr")
        has_lower, has_upper = np.isfinite(lower), np.isfinite(upper)
        blocks = [
            (equalities[has_variable], -equality_constant[has_variable]),
            (inequalities[can_bind], -inequality_constant[can_bind]),
            (identity[has_upper], upper[has_upper]),
            (-identity[has_lower], -lower[has_lower]),
        ]
        scaled_solution, self.multipliers[has_variable] = _solve_scaled(
            quadratic[is_free] * scale**2,
            linear[is_free] * scale,
            sparse.vstack([block for block, _ in blocks], format="csr"),
            np.concatenate([limit for _, limit in blocks]),
            scale,
            int(has_variable.sum()),
            tolerance,
        )
        solution[is_free] = scale * scaled_solution
        return solution


def _solve_scaled(quadratic, linear, matrix, limits, scale, equality_count, tolerance):
    """Solve with unit variables and rows; in kW, Clarabel stops 0.25% short of a large district's optimum."""
    matrix.data *= scale[matrix.indices]
    row_norms = np.maximum.reduceat(np.abs(matrix.data), matrix.indptr[:-1])
    matrix.data /= np.repeat(row_norms, np.diff(matrix.indptr))
    cones = [clarabel.ZeroConeT(equality_count), clarabel.NonnegativeConeT(len(limits) - equality_count)]
    problem = (sparse.diags_array(2 * quadratic, format="csc"), linear, matrix.tocsc(), limits / row_norms)
    for is_refined, regularization, tolerance_factor in SOLVER_ATTEMPTS:
        settings = clarabel.DefaultSettings()
        settings.verbose = False
        settings.direct_solve_method = "qdldl"
        settings.tol_feas = settings.tol_gap_rel = tolerance
        settings.reduced_tol_feas = 10 * tolerance * tolerance_factor
        settings.reduced_tol_gap_rel = settings.reduced_tol_gap_abs = 1e-6 * tolerance_factor
        settings.tol_gap_abs = ABSOLUTE_COST_TOLERANCE
        settings.static_regularization_constant = regularization
        settings.iterative_refinement_enable = is_refined
        result = clarabel.DefaultSolver(*problem, cones, settings).solve()
        # Its tolerances are relative, so it can accept a diverged point of a barely infeasible program.
        if str(result.status) in ("Solved", "AlmostSolved") and np.abs(result.x).max() < MAX_SCALED_VALUE:
            return np.array(result.x), (np.array(result.z) / row_norms)[:equality_count]
    raise InfeasibleError(f"the solver's status is {result.status}")
