"""Makes an infeasible program feasible by the smallest weighted change of its right side."""

from dataclasses import replace

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import eye_array, hstack

from gridquorum.protocol.units import HORIZON
from gridquorum.site.solver.program import Program

MIN_REPORTED_CHANGE = 1e-3  # 1 W


def relax_program(program: Program) -> tuple[Program, list[str]]:
    """Return the nearest feasible program, and the descriptions of the rows that had to move.

    The change is a constant, not a penalized variable, so no price can buy a larger violation.
    """
    matrix, penalties = program.create_scipy_matrix(), np.zeros((HORIZON, program.row_count))
    for row, relaxation in enumerate(program.relaxations):
        if relaxation is not None:
            penalties[relaxation.mask, row] = relaxation.penalty
    relaxable = np.flatnonzero(penalties)
    slack_columns = eye_array(penalties.size, format="csc")[:, relaxable]
    slack_bounds = np.tile((0.0, np.inf), (2 * len(relaxable), 1))
    # The simplex method ends on a vertex, so rows that need no change get exactly none.
    result = linprog(
        np.concatenate((np.zeros_like(program.cost), np.tile(penalties.flat[relaxable], 2))),
        A_eq=hstack((matrix, slack_columns, -slack_columns)),
        b_eq=program.right_side,
        bounds=np.vstack((np.column_stack((program.lower, program.upper)), slack_bounds)),
        method="highs-ds",
    )
    if not result.success:
        raise ArithmeticError(f"the relaxation of an infeasible program failed: {result.message}")
    right_side = matrix @ np.clip(result.x[: len(program.cost)], program.lower, program.upper)
    changes = np.abs(right_side - program.right_side).reshape(HORIZON, -1).max(axis=0)
    descriptions = [
        relaxation.description
        for relaxation, change in zip(program.relaxations, changes, strict=True)
        if relaxation is not None and change >= MIN_REPORTED_CHANGE
    ]
    return replace(program, right_side=right_side), descriptions
