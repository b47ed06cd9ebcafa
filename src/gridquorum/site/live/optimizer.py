"""The interface for a site that plans with its own optimizer, and its adapter to the agent.

Every array has the shape (2, 96): electricity and heat, for the 96 intervals from `first_interval` on. An
interval's number is its Unix time divided by 900 s. Positive power is draw from the district.
"""

from collections.abc import Callable
from functools import partial
from typing import Protocol

import numpy as np

from gridquorum.protocol.errors import ServiceError
from gridquorum.protocol.units import HORIZON, MARKETS, PRICE_SCALE, VECTOR_SHAPE, FloatArray, Int64Array
from gridquorum.site.devices.model import PlanContext
from gridquorum.site.forecast import Forecast
from gridquorum.site.planner import LocalPlan, LocalProblem, SitePlanner
from gridquorum.site.problem import W_PER_KW, Costs, Remainder, expand_limits
from gridquorum.site.solver.program import create_durations
from gridquorum.site.specification import SiteSpecification
from gridquorum.site.stage import Stage

StepFunction = Callable[[FloatArray, FloatArray, FloatArray], FloatArray]
"""(reference_kw, step_kw, prices) -> the x, in kW and within the solve's limits, that minimizes

    cost(x) / 0.25 h + sum(prices * x) + sum((x - reference_kw) ** 2 / (2 * step_kw))

for a convex `cost`. Prices are in currency per kWh, and `step_kw` is positive.
"""


class Optimizer(Protocol):
    """It may also have `start_correction(first_interval, lower_kw, upper_kw, fraction)`.

    That is `start_solve` for a plan whose first interval has begun. Column 0 is then the power in the last
    `fraction` of that interval, and all terms of that column count times `fraction`. Without the method, the
    site keeps its row in a correction.

    With on/off decisions it has `start_stage(stage: Stage) -> bool`, which follows each call of those two. It
    makes the stage's commitments, and returns whether the step function is still relaxed.
    """

    def start_solve(self, first_interval: int, lower_kw: FloatArray, upper_kw: FloatArray) -> StepFunction:
        """Freeze the inputs of one solve. The returned function is called once per round.

        The limits are the connection's, unless the ledger has narrowed the site's trading.
        """

    def compute_fallback(self, first_interval: int) -> FloatArray:
        """Return the kW at which the district is to hold the site while it is silent."""

    def adopt_schedule(self, first_interval: int, power_kw: FloatArray) -> None:
        """Receive the site's verified row. The same row can arrive again after a restart."""


class OptimizerPlanner(SitePlanner):
    """A planner of a site without devices, whose vectors come from an Optimizer."""

    def __init__(
        self, site: SiteSpecification, forecast: Forecast, start_interval: int, optimizer: Optimizer
    ) -> None:
        super().__init__(site, forecast, start_interval)
        self._optimizer = optimizer
        # By interval and market: what the optimizer was last told to draw.
        self._power_w: dict[int, Int64Array] = {}
        self._limits_w: Int64Array = np.array([(limits.lower_w, limits.upper_w) for limits in site.limits])

    def create_problem(
        self,
        first_interval: int,
        shift_signs: Int64Array | None = None,
        scheduled_w: Int64Array | None = None,
        trading_limits_w: Int64Array | None = None,
        margins_w: Int64Array | None = None,
        remainder: Remainder | None = None,
        min_power_w: Int64Array | None = None,
    ) -> LocalProblem:
        context = PlanContext(self.forecast, first_interval, account_unit_value=self.account_unit_value)
        limits_w = self._limits_w
        if trading_limits_w is not None:
            limits_w = trading_limits_w.clip(limits_w[:, :1], limits_w[:, 1:])
        bounds_w = expand_limits(limits_w, self._limits_w, remainder)
        if min_power_w is not None:
            bounds_w[0] = min_power_w.clip(*bounds_w)
        lower_kw, upper_kw = bounds_w / W_PER_KW
        if remainder is None:
            step = self._optimizer.start_solve(first_interval, lower_kw, upper_kw)
            return _OptimizerProblem(self.specification, context, step, bounds_w, self._optimizer)
        fraction, power_w = remainder.fraction, self._power_w.get(first_interval)
        uncontrolled_kw = (
            remainder.expected_w - fraction * (remainder.expected_w if power_w is None else power_w)
        ) / W_PER_KW
        for bounds_kw in (lower_kw, upper_kw):
            bounds_kw[:, 0] = ((bounds_kw[:, 0] - uncontrolled_kw) / fraction).clip(
                *self._limits_w.T / W_PER_KW
            )
        start = None if power_w is None else getattr(self._optimizer, "start_correction", None)
        if correction_step := start and start(first_interval, lower_kw, upper_kw, fraction):
            step = partial(_solve_remainder, correction_step, fraction, uncontrolled_kw)
            problem = _OptimizerProblem(
                self.specification, context, step, bounds_w, self._optimizer, remainder
            )
        else:
            row_w = np.array(
                self.compute_fallback(first_interval) if scheduled_w is None else scheduled_w, np.int64
            )
            row_w[:, 0] = remainder.expected_w
            row_kw = row_w.clip(*bounds_w) / W_PER_KW
            problem = _OptimizerProblem(
                self.specification, context, lambda *_: row_kw, bounds_w, None, remainder
            )
        problem.uncontrolled_kw = uncontrolled_kw
        return problem

    def follow_row(
        self,
        first_interval: int,
        power_w: Int64Array,
        plan: LocalPlan | None,
        row_length: int = HORIZON,
        fraction: float = 1.0,
    ) -> None:
        power_w = power_w.clip(self._limits_w[:, :1], self._limits_w[:, 1:])
        self._power_w = {key: item for key, item in self._power_w.items() if key == first_interval - 1}
        self._power_w |= dict(enumerate(power_w.T, first_interval))
        self._optimizer.adopt_schedule(first_interval, power_w / W_PER_KW)

    def compute_fallback(self, first_interval: int) -> Int64Array:
        bounds_w = expand_limits(self._limits_w, self._limits_w, None)
        return _convert_to_w(bounds_w, self._optimizer.compute_fallback(first_interval))

    def cover_intervals(self, end_interval: int) -> None:
        """There are no devices, so no interval lacks set-points."""


class _OptimizerProblem(LocalProblem):
    def __init__(
        self,
        site: SiteSpecification,
        context: PlanContext,
        step: StepFunction,
        bounds_w: Int64Array,
        optimizer: Optimizer | None,
        remainder: Remainder | None = None,
    ) -> None:
        """`optimizer` is None if `step` is not one of its functions."""
        super().__init__(site, context, (), remainder=remainder)
        self._step, self._bounds_w, self._optimizer = step, bounds_w, optimizer
        self._stage: Stage | None = None
        self._is_relaxed = False

    @property
    def is_relaxed(self) -> bool:
        return self._is_relaxed

    def announce_stage(self, stage: Stage) -> None:
        # A call that is repeated after a PlanPendingError is recognized by its argument's identity.
        self._stage = self._stage or stage
        start_stage = getattr(self._optimizer, "start_stage", None)
        self._is_relaxed = bool(start_stage and start_stage(self._stage))
        if self._is_relaxed and stage.kind == "firm":
            raise ServiceError("the optimizer's `start_stage` returned True in a firm stage; it must commit")

    def _solve_proximal(
        self,
        reference_w: Int64Array,
        step_w: Int64Array | FloatArray,
        prices: Int64Array | None,
        costs: Costs = Costs.ALL,
    ) -> LocalPlan:
        step_kw, scale = step_w / (W_PER_KW * self.account_unit_value), PRICE_SCALE / self.account_unit_value
        power_kw = self._step(reference_w / W_PER_KW, step_kw, np.asarray(prices) / scale)
        return LocalPlan(_convert_to_w(self._bounds_w, power_kw), prices, self, None)


def _solve_remainder(
    step: StepFunction,
    fraction: float,
    uncontrolled_kw: FloatArray,
    reference_kw: FloatArray,
    step_kw: FloatArray,
    prices: FloatArray,
) -> FloatArray:
    """Convert between the first interval's mean, which is bid, and the power in the rest of it."""
    durations, offsets_kw = create_durations(fraction), np.zeros(VECTOR_SHAPE)
    offsets_kw[:, 0] = uncontrolled_kw
    power_kw = np.asarray(
        step((reference_kw - offsets_kw) / durations, step_kw / durations, prices), np.float64
    )
    return offsets_kw + durations * power_kw if power_kw.shape == VECTOR_SHAPE else power_kw


def _convert_to_w(bounds_w: Int64Array, power_kw: FloatArray) -> Int64Array:
    """Raises ServiceError rather than sign a vector that validators would count against the site."""
    power_w = np.rint(np.asarray(power_kw, np.float64) * W_PER_KW)
    if power_w.shape != VECTOR_SHAPE:
        raise ServiceError(f"the optimizer returned the shape {power_w.shape}; expected {VECTOR_SHAPE}")
    bounded_w: FloatArray = power_w.clip(*bounds_w)
    if (violations := np.argwhere(~(np.abs(bounded_w - power_w) <= 1))).size:
        market, column = violations[0]
        lower_kw, upper_kw = bounds_w[:, market, column] / W_PER_KW
        raise ServiceError(
            f"the optimizer returned {power_w[market, column] / W_PER_KW:g} kW of {MARKETS[market]} in "
            f"column {column}, outside the site's limits of {lower_kw:g} to {upper_kw:g} kW"
        )
    return bounded_w.astype(np.int64)
