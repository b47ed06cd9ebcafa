"""Searches for binary values that make a program feasible, or that need the least relaxation of it."""

from collections.abc import Iterable
from typing import Final

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp

from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.solver.program import Program
from gridquorum.site.solver.relaxation import add_slacks

# The district waits for the site meanwhile. The best solution so far is used after this time.
TIME_LIMIT_S: Final = 2.0
MAX_RELATIVE_GAP: Final = 0.02


def solve_mixed_integer(program: Program, integer_variables: Iterable[int]) -> FloatArray | None:
    """Return the values by variable and interval, or None if it finds none. It ignores the curvature."""
    elastic = add_slacks(program)
    integrality = np.zeros(len(elastic.lower)).reshape(-1, HORIZON)
    integrality[list(integer_variables)] = 1
    result = milp(
        np.concatenate((program.cost, elastic.penalties)),
        integrality=integrality.ravel(),
        bounds=Bounds(elastic.lower, elastic.upper),
        constraints=LinearConstraint(elastic.matrix, program.right_side, program.right_side),
        options={"time_limit": TIME_LIMIT_S, "mip_rel_gap": MAX_RELATIVE_GAP},
    )
    return None if result.x is None else np.asarray(result.x, np.float64).reshape(-1, HORIZON)
