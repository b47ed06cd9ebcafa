"""Makes an infeasible program feasible by the smallest weighted change of its right side and bounds."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linprog
from scipy.sparse import csc_array, eye_array, hstack

from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.solver.program import BoundRelaxation, Program, SolverError, Values

MIN_REPORTED_CHANGE = 1e-3  # 1 W
# Ten times the dual tolerance of HiGHS.
MIN_REDUCED_COST = 1e-6


class _Slacks(NamedTuple):
    """Nonnegative variables, one per interval, that move a row or a bound in one direction."""

    description: str
    columns: csc_array
    upper: Values
    penalty: float


class ElasticProgram(NamedTuple):
    """A program's variables, followed by the slacks of its relaxations."""

    slacks: list[_Slacks]
    matrix: csc_array
    lower: FloatArray
    upper: FloatArray
    # Of the slacks alone.
    penalties: FloatArray


def add_slacks(program: Program) -> ElasticProgram:
    matrix = program.create_scipy_matrix()
    slacks = [
        _Slacks(
            item.description, item.direction * matrix[:, _get_indexes(item)], item.max_change, item.penalty
        )
        for item in program.bound_relaxations
    ] + _list_row_slacks(program)
    return ElasticProgram(
        slacks,
        hstack((matrix, *(item.columns for item in slacks))),
        np.pad(program.lower, (0, HORIZON * len(slacks))),
        np.concatenate([program.upper, *(np.broadcast_to(item.upper, HORIZON) for item in slacks)]),
        np.repeat([item.penalty for item in slacks], HORIZON),
    )


def relax_program(program: Program) -> tuple[Program, list[str]]:
    """Return the nearest feasible program, and the descriptions of the rows and bounds that had to move.

    The change is a constant, not a penalized variable, so no price can buy a larger violation.
    """
    elastic, variable_count = add_slacks(program), len(program.cost)
    # The simplex method ends on a vertex, so rows and bounds that need no change get exactly none.
    result = linprog(
        np.concatenate((np.zeros(variable_count), elastic.penalties)),
        A_eq=elastic.matrix,
        b_eq=program.right_side,
        bounds=np.column_stack((elastic.lower, elastic.upper)),
        method="highs-ds",
    )
    if not result.success:
        raise SolverError(f"the relaxation of an infeasible program failed: {result.message}")
    values: FloatArray = np.clip(result.x[:variable_count], program.lower, program.upper)
    changes = result.x[variable_count:].reshape(-1, HORIZON).clip(0)
    for item, change in zip(program.bound_relaxations, changes, strict=False):
        values[_get_indexes(item)] += item.direction * change
    descriptions = dict.fromkeys(
        item.description
        for item, change in zip(elastic.slacks, changes, strict=True)
        if change.max() >= MIN_REPORTED_CHANGE
    )
    lower, upper = np.minimum(program.lower, values), np.maximum(program.upper, values)
    # A variable with a reduced cost has no other feasible value. Unless its bounds say so, the program has no
    # interior, and the interior-point method's multipliers diverge.
    is_fixed = np.abs(result.lower.marginals + result.upper.marginals)[:variable_count] > MIN_REDUCED_COST
    lower, upper = np.where(is_fixed, values, lower), np.where(is_fixed, values, upper)
    right_side = program.create_scipy_matrix() @ values
    return replace(program, lower=lower, upper=upper, right_side=right_side), list(descriptions)


def _get_indexes(relaxation: BoundRelaxation) -> NDArray[np.intp]:
    return relaxation.variable * HORIZON + np.arange(HORIZON)


def _list_row_slacks(program: Program) -> list[_Slacks]:
    identity = eye_array(len(program.right_side), format="csc")
    return [
        _Slacks(
            item.description,
            sign * identity[:, row :: program.row_count],
            np.where(item.mask, np.inf, 0.0),
            item.penalty,
        )
        for row, item in enumerate(program.relaxations)
        if item is not None
        for sign in ((1, -1) if item.may_increase else (1,))
    ]
