"""Solves a program with binaries by HiGHS, which takes only linear costs.

Tangents replace each quadratic cost. They lie below it, so HiGHS's bound holds for the program itself.
"""

import hashlib
import pickle
import warnings
from typing import NamedTuple

import numpy as np
from scipy import optimize, sparse

from tests.oracle.program import InfeasibleError

TANGENT_COUNT = 12
INFEASIBLE_STATUS = 2
LAST_TIMEOUT_FACTOR = 6


class Limits(NamedTuple):
    timeout_seconds: float = 20.0
    # If given, a directory that keeps the results for identical programs.
    cache_directory: object = None

    def extend_timeout(self):
        return self._replace(timeout_seconds=LAST_TIMEOUT_FACTOR * self.timeout_seconds)


class MixedResult(NamedTuple):
    # The best point that was found, or None after a timeout without any.
    solution: np.ndarray | None
    lower_bound: float


def solve_mixed(program, limits, absolute_gap, tangent_point=None):
    """Raise InfeasibleError only on a proof. The tangents are exact at the bounds and at `tangent_point`."""
    lower, upper, _ = program.get_bounds()
    linear, quadratic = program.get_costs()
    matrix, row_lower, row_upper = program.get_rows()
    (curved,) = np.nonzero(quadratic)
    points = np.linspace(lower[curved], upper[curved], TANGENT_COUNT)
    if tangent_point is not None:
        points = np.sort([*points, tangent_point[curved].clip(lower[curved], upper[curved])], axis=0)
    # A variable is its lower bound plus one segment per tangent. Tangents cross midway between their points.
    widths = np.diff([points[0], *(points[1:] + points[:-1]) / 2, points[-1]], axis=0).ravel()
    offset = quadratic[curved] @ lower[curved] ** 2
    sums = sparse.hstack([-sparse.eye_array(len(curved))] * len(points))
    matrix = sparse.block_array([[matrix, None], [sparse.eye_array(len(lower), format="csr")[curved], sums]])
    problem = (
        np.r_[linear, (2 * quadratic[curved] * points).ravel()],
        np.r_[program.is_binary, np.zeros(len(widths))],
        (np.r_[lower, np.zeros(len(widths))], np.r_[upper, widths]),
        (matrix.tocsc(), np.r_[row_lower, lower[curved]], np.r_[row_upper, lower[curved]]),
        {"time_limit": limits.timeout_seconds, "mip_abs_gap": absolute_gap, "mip_rel_gap": 0.0},
    )
    status, solution, lower_bound = _call_cached(limits.cache_directory, _run_highs, *problem)
    if status == INFEASIBLE_STATUS:
        raise InfeasibleError("no on/off decisions satisfy the constraints")
    return MixedResult(None if solution is None else solution[: len(lower)], lower_bound + offset)


def _run_highs(costs, integrality, bounds, rows, options):
    with warnings.catch_warnings():
        # SciPy passes the options that it does not know on to HiGHS, and warns of it.
        warnings.filterwarnings("ignore", "Unrecognized options")
        result = optimize.milp(
            costs, integrality=integrality, bounds=bounds, constraints=rows, options=options
        )
    # Without a free binary, HiGHS solves a linear program, and gives no separate bound.
    lower_bound = result.mip_dual_bound if integrality.any() else result.fun
    return result.status, result.x, -np.inf if lower_bound is None else lower_bound


def _call_cached(directory, function, *arguments):
    if directory is None:
        return function(*arguments)
    path = directory / hashlib.sha256(pickle.dumps(arguments)).hexdigest()
    if not path.exists():
        result = function(*arguments)
        directory.mkdir(parents=True, exist_ok=True)
        path.write_bytes(pickle.dumps(result))
    return pickle.loads(path.read_bytes())
