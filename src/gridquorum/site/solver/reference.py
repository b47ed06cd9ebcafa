"""Solves a program from a cold start with PIQP: the slow, robust last resort."""

import numpy as np
import piqp
from scipy.sparse import csc_matrix

from gridquorum.protocol.units import FloatArray
from gridquorum.site.solver.program import Program, Solution

TOLERANCE = 1e-12
MAX_ITERATION_COUNT = 100
MAX_ROW_ERROR = 1e-5  # 0.01 W


def solve_with_piqp(program: Program) -> Solution:
    """Return PIQP's result. It is meaningless for an infeasible program, which `is_feasible` detects.

    The variables are shifted by a guess of the solution. Otherwise a large curvature makes
    the objective so large that relative tolerances lose the last watts.
    """
    guess, matrix = program.compute_unconstrained_guess(), program.create_scipy_matrix()
    right_side = program.right_side - matrix @ guess
    lower, upper = program.lower - guess, program.upper - guess
    gradient = program.cost + program.curvature * guess
    widths = upper - lower
    scale = max(np.abs(right_side).max(), np.median(widths[widths < np.inf]), 1.0)
    cost_scale = max(np.abs(gradient).mean(), 1e-6)

    diagonal = np.arange(len(guess) + 1, dtype=np.int32)

    solver = piqp.SparseSolver()
    settings = solver.settings
    settings.eps_abs = settings.eps_rel = TOLERANCE
    settings.eps_duality_gap_abs = settings.eps_duality_gap_rel = TOLERANCE
    settings.max_iter = MAX_ITERATION_COUNT
    solver.setup(
        P=csc_matrix((program.curvature * (scale / cost_scale), diagonal[:-1], diagonal)),
        c=gradient / cost_scale,
        A=csc_matrix(matrix),
        b=right_side / scale,
        x_l=lower / scale,
        x_u=upper / scale,
    )
    solver.solve()
    values = np.clip(guess + scale * solver.result.x, program.lower, program.upper)
    return Solution(values, -cost_scale * solver.result.y)


def is_feasible(program: Program, values: FloatArray) -> bool:
    return bool(np.abs(program.create_scipy_matrix() @ values - program.right_side).max() <= MAX_ROW_ERROR)
