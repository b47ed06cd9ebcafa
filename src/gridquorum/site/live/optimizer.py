"""The interface for a site that plans with its own optimizer, and its adapter to the agent.

Every array has the shape (2, 96): electricity and heat, for the 96 intervals from `first_interval` on. An
interval's number is its Unix time divided by 900 s. Positive power is draw from the district.
"""

import pkgutil
import sys
from collections.abc import Callable
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.protocol.units import HORIZON, MARKETS, PRICE_SCALE, VECTOR_SHAPE, FloatArray, Int64Array
from gridquorum.site.devices.model import PlanContext
from gridquorum.site.forecast import Forecast
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.planner import LocalPlan, LocalProblem, SitePlanner
from gridquorum.site.problem import W_PER_KW, Remainder
from gridquorum.site.specification import SiteSpecification

StepFunction = Callable[[FloatArray, FloatArray, FloatArray], FloatArray]
"""(reference_kw, step_kw, prices) -> the x, in kW and within the solve's limits, that minimizes

    cost(x) / 0.25 h + sum(prices * x) + sum((x - reference_kw) ** 2 / (2 * step_kw))

for a convex `cost`. Prices are in currency per kWh, and `step_kw` is positive.
"""


class Optimizer(Protocol):
    def start_solve(self, first_interval: int, lower_kw: FloatArray, upper_kw: FloatArray) -> StepFunction:
        """Freeze the inputs of one solve. The returned function is called once per round.

        The limits are the connection's, unless the ledger has narrowed the site's trading.
        """

    def compute_fallback(self, first_interval: int) -> FloatArray:
        """Return the kW at which the district is to hold the site while it is silent."""

    def adopt_schedule(self, first_interval: int, power_kw: FloatArray) -> None:
        """Receive the site's verified row. The same row can arrive again after a restart."""


def load_optimizer(setup: SiteSetup, name: str) -> Optimizer:
    """`name` is "module:name" of a class or a function. The module may be beside the config file."""
    sys.path.append(str(setup.config_path.parent.resolve()))
    try:
        create_optimizer = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"{setup.config_path}, `optimizer`: cannot load {name!r}: {error}") from error
    if not callable(create_optimizer):
        raise InputError(f"{setup.config_path}, `optimizer`: {name!r} is not of the form module:name")
    optimizer: Optimizer = create_optimizer()
    # Otherwise the agent would stop only when it first needs the method, which may be during a solve.
    for method in ("start_solve", "compute_fallback", "adopt_schedule"):
        if not callable(getattr(optimizer, method, None)):
            raise InputError(f"{setup.config_path}, `optimizer`: {name!r} has no method `{method}`")
    return optimizer


class OptimizerPlanner(SitePlanner):
    """A planner of a site without devices, whose vectors come from an Optimizer."""

    def __init__(
        self, site: SiteSpecification, forecast: Forecast, start_interval: int, optimizer: Optimizer
    ) -> None:
        super().__init__(site, forecast, start_interval)
        self._optimizer = optimizer
        self._limits_w: Int64Array = np.array([(limits.lower_w, limits.upper_w) for limits in site.limits])

    def create_problem(
        self,
        first_interval: int,
        shifted_mask: NDArray[np.bool_] | None = None,
        scheduled_w: Int64Array | None = None,
        trading_limits_w: Int64Array | None = None,
        margins_w: Int64Array | None = None,
        remainder: Remainder | None = None,
    ) -> LocalProblem:
        context = PlanContext(self.forecast, first_interval, account_unit_value=self.account_unit_value)
        limits_w = self._limits_w
        if trading_limits_w is not None:
            limits_w = trading_limits_w.clip(limits_w[:, :1], limits_w[:, 1:])
        if remainder is not None:
            # An optimizer plans whole intervals, so the site signs its row in force with the expected mean.
            power_w = np.array(
                self.compute_fallback(first_interval) if scheduled_w is None else scheduled_w, np.int64
            )
            power_w[:, 0] = remainder.expected_w
            power_kw = power_w.clip(limits_w[:, :1], limits_w[:, 1:]) / W_PER_KW
            return _OptimizerProblem(self.specification, context, lambda *_: power_kw, limits_w, remainder)
        lower_kw, upper_kw = (np.tile(limits_w[:, [side]] / W_PER_KW, HORIZON) for side in (0, 1))
        step = self._optimizer.start_solve(first_interval, lower_kw, upper_kw)
        return _OptimizerProblem(self.specification, context, step, limits_w)

    def adopt_plan(self, first_interval: int, plan: LocalPlan) -> None:
        if plan.problem.first_fraction == 1:
            self._optimizer.adopt_schedule(first_interval, plan.power_w / W_PER_KW)

    def adopt_row(self, first_interval: int, power_w: Int64Array) -> LocalPlan:
        plan = LocalPlan(power_w.astype(np.int64), None, super().create_problem(first_interval), None)
        self.adopt_plan(first_interval, plan)
        return plan

    def compute_fallback(self, first_interval: int) -> Int64Array:
        return _convert_to_w(self._limits_w, self._optimizer.compute_fallback(first_interval))

    def _cover_intervals(self, end_interval: int) -> None:
        """There are no devices, so no interval lacks set-points."""


class _OptimizerProblem(LocalProblem):
    def __init__(
        self,
        site: SiteSpecification,
        context: PlanContext,
        step: StepFunction,
        limits_w: Int64Array,
        remainder: Remainder | None = None,
    ) -> None:
        super().__init__(site, context, (), remainder=remainder)
        self._step, self._limits_w, self._unit_value = step, limits_w, context.account_unit_value

    def solve_step(self, reference_w: Int64Array, step_w: Int64Array, prices: Int64Array) -> LocalPlan:
        step_kw = np.maximum(step_w, 1) / (W_PER_KW * self._unit_value)
        power_kw = self._step(reference_w / W_PER_KW, step_kw, prices / (PRICE_SCALE / self._unit_value))
        return LocalPlan(_convert_to_w(self._limits_w, power_kw), prices, self, None)


def _convert_to_w(limits_w: Int64Array, power_kw: FloatArray) -> Int64Array:
    """Raises ServiceError rather than sign a vector that validators would count against the site."""
    power_w = np.rint(np.asarray(power_kw, np.float64) * W_PER_KW)
    if power_w.shape != VECTOR_SHAPE:
        raise ServiceError(f"the optimizer returned the shape {power_w.shape}; expected {VECTOR_SHAPE}")
    bounded_w: FloatArray = power_w.clip(limits_w[:, :1], limits_w[:, 1:])
    if (violations := np.argwhere(~(np.abs(bounded_w - power_w) <= 1))).size:
        market, column = violations[0]
        lower_kw, upper_kw = limits_w[market] / W_PER_KW
        raise ServiceError(
            f"the optimizer returned {power_w[market, column] / W_PER_KW:g} kW of {MARKETS[market]} in "
            f"column {column}, outside the site's limits of {lower_kw:g} to {upper_kw:g} kW"
        )
    return bounded_w.astype(np.int64)
