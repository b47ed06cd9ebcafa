"""The range of the outputs' curvatures, from which the solvers derive their regularization.

Regularisation is proximal: it shortens a step, but does not move the optimum.
"""

from typing import NamedTuple

from gridquorum.protocol.units import FloatArray

RELATIVE_REGULARIZATION = 1e-8
MAX_PRIMAL_REGULARIZATION = 1e-8  # A cost difference of 1e-4 per kWh still moves 10 MW in one step.
MAX_WEIGHT_RATIO = 1e11  # Beyond this, the Cholesky factor loses the smallest weights to rounding.


class CurvatureRange(NamedTuple):
    lowest: float
    highest: float
    primal_regularization: float
    """The curvature that a Newton step assumes for a variable that has none."""
    dual_regularization: float
    """Added to the diagonal, so that a row whose variables are all held does not make it singular."""


def measure_curvatures(curvature: FloatArray) -> CurvatureRange:
    lowest = highest = curvature[0]
    for value in curvature:
        lowest, highest = min(lowest, value), max(highest, value)
    primal = max(min(RELATIVE_REGULARIZATION * lowest, MAX_PRIMAL_REGULARIZATION), highest / MAX_WEIGHT_RATIO)
    return CurvatureRange(lowest, highest, primal, RELATIVE_REGULARIZATION / highest)
