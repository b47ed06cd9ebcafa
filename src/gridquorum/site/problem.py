"""One solve's frozen inputs, and the proximal step that the site answers each round with."""

import logging
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from enum import Enum, auto
from functools import partial
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridquorum.common.device_state import State
from gridquorum.protocol.units import (
    ELECTRICITY,
    HEAT,
    HORIZON,
    INTERVAL_HOURS,
    MARKET_COUNT,
    MARKETS,
    PRICE_SCALE,
    FloatArray,
    Int64Array,
)
from gridquorum.site.devices.model import DeviceModel, Pattern, PlanContext
from gridquorum.site.devices.switchable import SwitchableModel
from gridquorum.site.local_control import add_penalties
from gridquorum.site.solver.active_set import Iterate
from gridquorum.site.solver.program import ProgramBuilder, Relaxation, Term, create_durations
from gridquorum.site.solver.sequence import SequenceSolver
from gridquorum.site.specification import Device, Grid, SiteSpecification, Tariff
from gridquorum.site.stage import Stage

_logger = logging.getLogger(__name__)

W_PER_KW = 1000.0
# A device's energy requirement, or a whole day past a hard limit, gives way before the connection limit does.
CONNECTION_PENALTY = 1e5
# By attempt. In the first, a marginal cost of 5 per kWh moves the result by less than its rounding.
TRACKING_STEPS_W = (0.1, 10.0, 1e3, 1e5)
MAX_TRACKING_ERROR_W = 2
# For a row that is out of reach: by interval, and past the row's end, where the plan only repeats it.
PROJECTION_STEPS_W = np.linspace(1e2, 1e6, HORIZON)
UNBOUND_STEP_W = 1e9
# By attempt. In the first, costs above 0.001 per kWh outweigh the smoothing.
SELF_SCHEDULE_STEPS_PER_WIDTH = (1024.0, 32.0, 1.0)
CUT_STEP_PER_WIDTH = 128  # A load that is worth 0.01 per kWh more than the price is served in full.
FALLBACK_STEP_PER_WIDTH = 1 / 4  # Comfort and curtailment costs outweigh a repeat of the last plan.
# By default, repaying excess draw may raise the price by this share of the import price.
DEMAND_RESPONSE_COST_PER_TARIFF = 0.6
# Any other change. A lower price would pay for waste, and make honest sellers seem to gain from a default.
RESCHEDULING_COST_PER_TARIFF = 0.15
# In units of account. A lower tariff counts as this, or the grid would take every shift at no cost.
MIN_RESCHEDULING_TARIFF = 0.05
_ALL_INTERVALS_MASK = np.ones(HORIZON, dtype=bool)


class Costs(Enum):
    """Which of the devices' costs a step minimizes."""

    ALL = auto()
    WITHOUT_TARIFFS = auto()
    NONE = auto()


class DeviceInput(NamedTuple):
    model: DeviceModel[Device]
    state: State
    # How many of the plan's first intervals the device is out of service for.
    outage_length: int
    # Its set-points in force, if the plan's first interval has begun.
    controls_kw: Sequence[float] = ()
    # In a correction: a generator's lowest and highest first output; see `correction_ramps.py`.
    ramp_range_kw: tuple[float, float] = (-np.inf, np.inf)


class Remainder(NamedTuple):
    """A correction plans the last `fraction` of its first interval."""

    fraction: float
    # By market: the interval's mean if the set-points in force stay.
    expected_w: Int64Array
    # In a single-interval correction: the row in force and its prices, near which the later intervals stay.
    later_terms: tuple[Int64Array, Int64Array] | None = None
    # By market: a first value that the ledger accepts even beyond the trading limits.
    allowed_w: Sequence[int] = (0,) * MARKET_COUNT
    # In a single-interval correction: the lowest and the highest draw that keep the later intervals' limits.
    later_bounds_w: Int64Array | None = None


class Rescheduling(NamedTuple):
    """The sign of each interval's shift, and the site's row in force, aligned with the plan."""

    shift_signs: Int64Array
    scheduled_w: Int64Array

    @property
    def mask(self) -> NDArray[np.bool_]:
        return np.not_equal(self.shift_signs, 0)


@dataclass(frozen=True, eq=False)
class LocalPlan:
    """`power_w` is the site's vector. `prices` are those that it answers, if any. The rest is private."""

    power_w: Int64Array
    prices: Int64Array | None
    problem: "LocalProblem"
    optimum: Iterate | None
    # False if no attempt of the solver has converged. Such a plan must not be signed.
    is_checked: bool = True

    def get_controls(self) -> list[FloatArray]:
        """Return each device's set-points in kW, with one row for each of its `control_names`."""
        variables = (np.empty(0) if self.optimum is None else self.optimum.values).reshape(-1, HORIZON)
        return [
            np.array([variables[control] if isinstance(control, int) else control for control in controls])
            / create_durations(_get_fraction(device, self.problem.first_fraction))
            for device, controls in zip(self.problem.devices, self.problem.controls, strict=True)
        ]

    def compute_cost(self) -> float:
        """Return the devices' own costs in currency, without any payment in the markets."""
        return 0.0 if self.optimum is None else self.problem.compute_cost(self.optimum.values)

    def compute_marginal_prices(self) -> FloatArray:
        """Return by market and interval what one more kWh is worth within the site, in currency."""
        prices = np.zeros((MARKET_COUNT, HORIZON))
        if self.optimum is not None:
            for market, row in self.problem.balance_rows.items():
                prices[market] = self.optimum.multipliers.reshape(HORIZON, -1)[:, row]
        return prices * self.problem.account_unit_value


class LocalProblem:
    def __init__(
        self,
        specification: SiteSpecification,
        context: PlanContext,
        devices: Sequence[DeviceInput],
        rescheduling: Rescheduling | None = None,
        trading_limits_w: Int64Array | None = None,
        remainder: Remainder | None = None,
        patterns: Mapping[int, Pattern] | None = None,
    ) -> None:
        """`trading_limits_w` has a lower and an upper limit by market, within the connection's.

        A switchable device is relaxed unless `patterns` has its index.
        """
        self.patterns = patterns or {}
        self.relaxed_indexes = [
            index
            for index, device in enumerate(devices)
            if isinstance(device.model, SwitchableModel)
            and device.outage_length < HORIZON
            and index not in self.patterns
        ]
        # Only a problem with switchable devices is built again.
        self._inputs = (
            (context, rescheduling, trading_limits_w) if self.patterns or self.relaxed_indexes else None
        )
        self.specification, self.first_interval = specification, context.first_interval
        if remainder is not None:
            context.first_fraction = remainder.fraction
        self.first_fraction = context.first_fraction
        self.devices, self.remainder, self.forecast = devices, remainder, context.forecast
        # In a correction, by market: the part of the first mean that no set-point can still change.
        self.uncontrolled_kw = np.zeros(MARKET_COUNT)
        self.warnings, self.is_ramp_relaxed = context.warnings, context.ramp_excesses_kw is not None
        # The limits that had to give way. Those of a program are known after its first solution.
        self.violations: list[str] = []
        self.controls: list[Sequence[int | FloatArray]] = []
        self.balance_rows: dict[int, int] = {}
        self._site_id = specification.id
        limits_w = np.array([(limits.lower_w, limits.upper_w) for limits in specification.limits])
        self.width_w, connection_w = np.diff(limits_w).astype(np.float64), limits_w
        if trading_limits_w is not None:
            limits_w = trading_limits_w.clip(limits_w[:, :1], limits_w[:, 1:])

        # By market: the largest draw, where the trading range allows less than the connection.
        self._cut_draw_w = np.where(limits_w[:, 1:] < connection_w[:, 1:], limits_w[:, 1:], np.inf)
        bounds_w = expand_limits(limits_w, connection_w, remainder)
        if context.min_draw_kw is not None:  # A cut of the supply also applies to fixed plant.
            bounds_w[0] = np.rint(context.min_draw_kw.clip(max=0) * W_PER_KW).clip(*bounds_w)
        lower_kw, upper_kw = bounds_w / W_PER_KW
        upper_kw[ELECTRICITY] = (upper_kw[ELECTRICITY] - context.grid_margins_kw[0].clip(0)).clip(0)
        lower_kw[ELECTRICITY] = (lower_kw[ELECTRICITY] + context.grid_margins_kw[1].clip(0)).clip(max=0)
        if context.min_draw_kw is not None:
            lower_kw = context.min_draw_kw.clip(lower_kw, upper_kw)
        fixed_kw, terms = self._add_devices(context, devices)
        if remainder is not None:
            self.uncontrolled_kw = uncontrolled_kw = _compute_uncontrolled_kw(context, devices, remainder)
            fixed_kw[:, 0] += uncontrolled_kw
            if not self._grid_variables:  # The connection also limits the power in the rest of the interval.
                reach_w = np.rint(uncontrolled_kw * W_PER_KW + remainder.fraction * connection_w.T)
                lower_kw[:, 0], upper_kw[:, 0] = (reach_w / W_PER_KW).clip(lower_kw[:, 0], upper_kw[:, 0])
        self._fixed_power_w = np.rint(fixed_kw * W_PER_KW).clip(*bounds_w).astype(np.int64)
        markets = [market for market in range(MARKET_COUNT) if terms[market]]
        exchanges = {}
        for market, name in enumerate(MARKETS):
            description = _describe_limit(name, limits_w[market], connection_w[market])
            if market in markets:
                exchanges[market] = context.builder.add_variable(lower_kw[market], upper_kw[market])
                relaxation = Relaxation(description, _ALL_INTERVALS_MASK, CONNECTION_PENALTY)
                self.balance_rows[market] = context.builder.add_row(
                    [Term(exchanges[market], 1.0), *terms[market]], fixed_kw[market], relaxation
                )
            elif np.abs(fixed_kw[market] * W_PER_KW - self._fixed_power_w[market]).max() > 1:
                self.violations.append(description)
                self.warnings.append(_describe_relaxation(description))
        self._tariff_variables = list(self._grid_variables)
        if specification.tariff is not None and ELECTRICITY in exchanges:
            self._tariff_variables += _add_tariff(
                context, specification.tariff, exchanges[ELECTRICITY], -lower_kw[ELECTRICITY].clip(max=0)
            )
        if rescheduling is not None and ELECTRICITY in exchanges:
            _add_rescheduling_cost(context, devices, exchanges[ELECTRICITY], rescheduling)
        if context.repeated_heat_kw is not None:
            add_penalties(context, chain(*terms), exchanges.get(HEAT), context.repeated_heat_kw)
        # Most problems with switchable devices are trials, so only the chosen one logs its warnings.
        logged_id = self._site_id if self._inputs is None else None
        if logged_id is not None:
            self.log_warnings()

        self._constant_cost, self.account_unit_value = context.constant_cost, context.account_unit_value
        self._solver: SequenceSolver | None = None
        if markets:
            # With two markets, any subset of them is a slice, and so are their exchange variables.
            self._markets = slice(markets[0], markets[-1] + 1)
            self._exchanges = slice(exchanges[markets[0]] * HORIZON, (exchanges[markets[-1]] + 1) * HORIZON)
            program, unit_value = context.builder.build_program(), context.account_unit_value
            self._program = replace(
                program, cost=program.cost / unit_value, curvature=program.curvature / unit_value
            )
            # A bound method would form a reference cycle, which keeps the arrays until a full collection.
            report_relaxation = partial(_report_relaxation, logged_id, self.violations, self.warnings)
            self._solver = SequenceSolver(self._program, self._exchanges, report_relaxation)

    @property
    def has_grid(self) -> bool:
        return bool(self._grid_variables)

    @property
    def is_relaxed(self) -> bool:
        return bool(self.relaxed_indexes)

    @property
    def builder(self) -> ProgramBuilder:
        return self._get_inputs()[0].builder

    def announce_stage(self, stage: Stage) -> None:
        """A problem that makes its own on/off decisions overrides this."""

    def fix_patterns(self, patterns: Mapping[int, Pattern]) -> "LocalProblem":
        """Return a new problem of the same inputs, in which only the devices of `patterns` are committed."""
        context, rescheduling, limits_w = self._get_inputs()
        context = context.copy_inputs()
        problem = LocalProblem(
            self.specification, context, self.devices, rescheduling, limits_w, self.remainder, patterns
        )
        if self._solver is not None and problem._solver is not None and self._solver.last is not None:
            problem._solver.start_from(self._solver.last, 0)
        return problem

    def get_device_context(self, index: int) -> PlanContext:
        """Return the context with which the device at `index` was added."""
        device = self.devices[index]
        return replace(
            self._get_inputs()[0],
            outage_length=device.outage_length,
            controls_kw=device.controls_kw,
            ramp_range_kw=device.ramp_range_kw,
        )

    def has_new_violation(self, other: "LocalProblem") -> bool:
        """Whether a limit gives way that holds in `other`. Both must have been solved."""
        return not set(self.violations) <= set(other.violations)

    def log_warnings(self) -> None:
        for warning in self.warnings:
            _logger.warning("site %s: %s", self._site_id, warning)

    def _get_inputs(self) -> tuple[PlanContext, Rescheduling | None, Int64Array | None]:
        if self._inputs is None:
            raise ValueError(f"site {self._site_id} has no switchable device in service")
        return self._inputs

    def start_from(self, plan: LocalPlan) -> None:
        """Speed up the first step with an earlier problem's plan. It does not change any result."""
        if self._solver is not None and plan.optimum is not None:
            self._solver.start_from(plan.optimum, self.first_interval - plan.problem.first_interval)

    def solve_step(self, reference_w: Int64Array, step_w: Int64Array, prices: Int64Array) -> LocalPlan:
        """Return the argmin over x of cost(x) / dt + prices . x + sum((x - reference_w)^2 / (2 step_w)).

        The arrays have the shape (MARKET_COUNT, HORIZON). `step_w` is in W per unit/kWh, and is 0 only where
        the connection limits leave no choice. `prices` are in 1 / PRICE_SCALE units of account per kWh.
        """
        if self.remainder is None or self.remainder.later_terms is None:
            return self._solve_proximal(reference_w, np.maximum(step_w, 1), prices)
        is_first, (row_w, row_prices) = np.arange(HORIZON) == 0, self.remainder.later_terms
        plan = self._solve_proximal(
            np.where(is_first, reference_w, row_w),
            np.where(is_first, step_w, self.width_w * FALLBACK_STEP_PER_WIDTH).clip(1),
            np.where(is_first, prices, row_prices),
        )
        return replace(plan, power_w=plan.power_w * is_first, prices=None)

    def compute_rest_power_w(self, power_w: Int64Array) -> Int64Array:
        """Return by market the set-points' draw in the first interval, if the site's vector is `power_w`."""
        rest_w = (power_w[:, 0] - W_PER_KW * self.uncontrolled_kw) / self.first_fraction
        return power_w[:, 0] if self._grid_variables else np.rint(rest_w).astype(np.int64)

    def find_nearest_plan(self, power_w: Int64Array) -> LocalPlan:
        """Return the feasible plan nearest to `power_w`, with the cheapest set-points that deliver it."""
        steps_w = [np.full(power_w.shape, item) for item in TRACKING_STEPS_W]
        return self._solve_until_feasible(power_w, steps_w, Costs.ALL)

    def follow_power(self, power_w: Int64Array, row_length: int) -> LocalPlan:
        """Return the cheapest plan that draws `power_w`, of which only the first `row_length` values bind.

        What the devices cannot follow moves to later intervals, which the next solve plans again.
        """
        reference_w = np.rint(power_w * create_durations(self.first_fraction)).astype(np.int64)
        plan = self.find_nearest_plan(reference_w)
        if np.abs(plan.power_w - reference_w)[:, :row_length].max() <= MAX_TRACKING_ERROR_W:
            return plan
        # An error is divided among the intervals in proportion to their steps.
        step_w = np.tile(PROJECTION_STEPS_W, (MARKET_COUNT, 1))
        step_w[:, row_length:] = UNBOUND_STEP_W
        uniform_step_w = np.full(step_w.shape, PROJECTION_STEPS_W[-1])
        projection = self._solve_until_feasible(reference_w, [step_w, uniform_step_w], Costs.NONE)
        return self.find_nearest_plan(projection.power_w)

    def find_cut_draw(self, power_w: Int64Array) -> NDArray[np.bool_]:
        """Return by market and interval whether `power_w` draws all that the trading range allows."""
        return np.greater_equal(power_w, self._cut_draw_w)

    def exceed_row(self, power_w: Int64Array, is_cut: NDArray[np.bool_], prices: Int64Array) -> LocalPlan:
        """Return the best plan at `prices` that differs from `power_w` only where `is_cut`."""
        return self._solve_proximal(power_w, np.where(is_cut, self.width_w * CUT_STEP_PER_WIDTH, 1), prices)

    def find_self_schedule(self) -> LocalPlan:
        """Return a smooth plan that serves the site's own loads and earns nothing from the markets."""
        width_w = np.tile(np.maximum(self.width_w, 1.0), HORIZON)
        steps_w = [width_w * factor for factor in SELF_SCHEDULE_STEPS_PER_WIDTH]
        return self._solve_until_feasible(np.zeros(width_w.shape, np.int64), steps_w, Costs.WITHOUT_TARIFFS)

    def compute_cost(self, values: FloatArray) -> float:
        objective = float((self._program.cost + self._program.curvature * values / 2) @ values)
        return INTERVAL_HOURS * (objective * self.account_unit_value + self._constant_cost)

    def _solve_until_feasible(
        self, reference_w: Int64Array, steps_w: Sequence[FloatArray], costs: Costs
    ) -> LocalPlan:
        """An extreme step can be ill-conditioned, so a failure leads to the next of `steps_w`."""
        for step_w in steps_w[:-1]:
            with suppress(ArithmeticError):
                plan = self._solve_proximal(reference_w, step_w, None, costs)
                if self._solver is None or not self._solver.has_failed:
                    return plan
        return self._solve_proximal(reference_w, steps_w[-1], None, costs)

    def _solve_proximal(
        self,
        reference_w: Int64Array,
        step_w: Int64Array | FloatArray,
        prices: Int64Array | None,
        costs: Costs = Costs.ALL,
    ) -> LocalPlan:
        power_w = self._fixed_power_w.copy()
        if self._solver is None:
            return LocalPlan(power_w, prices, self, None)
        markets, exchanges = self._markets, self._exchanges
        cost, curvature = self._program.cost.copy(), self._program.curvature.copy()
        if costs is Costs.NONE:
            cost[:] = curvature[:] = 0.0
        elif costs is Costs.WITHOUT_TARIFFS:
            for variable in self._tariff_variables:
                cost[variable * HORIZON : (variable + 1) * HORIZON] = 0.0
        inverse_step = 1.0 / step_w[markets].ravel()
        curvature[exchanges] = inverse_step * W_PER_KW
        cost[exchanges] = reference_w[markets].ravel() * -inverse_step
        if prices is not None:
            cost[exchanges] += prices[markets].ravel() * (1 / PRICE_SCALE)
        optimum = self._solver.solve_program(cost, curvature)
        # The values are within their bounds, and the bounds are whole watts.
        power_w[markets] = np.rint(optimum.values[exchanges] * W_PER_KW).reshape(-1, HORIZON)
        return LocalPlan(power_w, prices, self, optimum, self._solver.is_checked)

    def _add_devices(
        self, context: PlanContext, devices: Sequence[DeviceInput]
    ) -> tuple[FloatArray, list[list[Term]]]:
        """Return each market's fixed draw, and its variable draw as terms with the opposite sign."""
        fixed_kw = np.zeros((MARKET_COUNT, HORIZON))
        terms: list[list[Term]] = [[] for _ in MARKETS]
        self._grid_variables: list[int] = []
        for device_index, device in enumerate(devices):
            model, state, outage_length, context.controls_kw, context.ramp_range_kw = device
            if outage_length == HORIZON:
                self.controls.append([np.zeros(HORIZON)] * len(model.control_names))
                continue
            context.outage_length, context.pattern = outage_length, self.patterns.get(device_index)
            controls = model.add_controls(context, state)
            if outage_length:
                controls = [context.builder.zero_first_values(item, outage_length) for item in controls]
            if (fraction := _get_fraction(device, context.first_fraction)) < 1:
                controls = [context.builder.shorten_first_value(item, fraction) for item in controls]
            self.controls.append(controls)
            for index, market, factor in model.get_couplings(context.forecast, self.first_interval, HORIZON):
                control = controls[index]
                if not isinstance(control, int):
                    fixed_kw[market] += factor * control
                    continue
                terms[market].append(Term(control, -factor))
                if isinstance(model.device, Grid):
                    self._grid_variables.append(control)
        for shares in context.ramp_excess_terms.values():
            if len(shares) > 1:
                context.builder.add_row([*shares, Term(context.builder.add_variable(0.0, np.inf), 1.0)], 1.0)
        return fixed_kw, terms


def expand_limits(limits_w: Int64Array, connection_w: Int64Array, remainder: Remainder | None) -> Int64Array:
    """Return the lower and the upper bounds by market and interval. The limits are by market and side."""
    bounds_w = np.repeat(limits_w.T[..., None], HORIZON, -1)
    if remainder is not None:
        allowed_w = np.clip(remainder.allowed_w, *connection_w.T)
        bounds_w[..., 0] = np.minimum(limits_w[:, 0], allowed_w), np.maximum(limits_w[:, 1], allowed_w)
    return bounds_w


def _get_fraction(device: DeviceInput, first_fraction: float) -> float:
    """A grid is not dispatched. Its first value is the mean that balances the whole interval."""
    return 1.0 if isinstance(device.model.device, Grid) else first_fraction


def _compute_uncontrolled_kw(
    context: PlanContext, devices: Sequence[DeviceInput], remainder: Remainder
) -> FloatArray:
    """Return by market the part of the first interval's mean that no set-point can still change."""
    mean_kw = remainder.expected_w / W_PER_KW
    for device in devices:
        controls_kw = np.array(device.controls_kw)[:, None]
        draw_kw = device.model.compute_draw_kw(context.forecast, context.first_interval, controls_kw)
        mean_kw -= _get_fraction(device, remainder.fraction) * draw_kw[:, 0]
    return mean_kw


def _describe_limit(market_name: str, limits_w: Int64Array, connection_w: Int64Array) -> str:
    if np.array_equal(limits_w, connection_w):
        return f"the {market_name} connection limit"
    lower_kw, upper_kw = limits_w / W_PER_KW
    return (
        f"the {market_name} trading range of {lower_kw:,.1f} to {upper_kw:,.1f} kW, "
        "which the district allows by the site's meter history and credit,"
    )


def _report_relaxation(
    logged_id: str | None, violations: list[str], warnings: list[str], description: str
) -> None:
    violations.append(description)
    warnings.append(_describe_relaxation(description))
    if logged_id is not None:
        _logger.warning("site %s: %s", logged_id, warnings[-1])


def _describe_relaxation(description: str) -> str:
    return f"{description} cannot be met; the plan is the nearest one within the site's limits"


def _add_tariff(context: PlanContext, tariff: Tariff, exchange: int, max_export_kw: FloatArray) -> list[int]:
    """Divide the site's electricity into an import and an export, and return those variables."""
    import_price = context.get_series(tariff.import_price)
    # One connection cannot import and export at once, which a higher export price would pay for.
    export_price = np.minimum(context.get_series(tariff.export_price), import_price)
    imported = context.builder.add_variable(0.0, np.inf, import_price)
    exported = context.builder.add_variable(0.0, max_export_kw, -export_price)
    context.builder.add_row([Term(exchange, 1.0), Term(imported, -1.0), Term(exported, 1.0)], 0.0)
    return [imported, exported]


def _compute_rescheduling_costs(context: PlanContext, grid: Grid, rescheduling: Rescheduling) -> FloatArray:
    """Return by interval the cost per kWh of importing less than the row in force, and of importing more."""
    if grid.rescheduling_cost_per_kwh is not None:
        return np.full((2, HORIZON), grid.rescheduling_cost_per_kwh)
    import_prices, export_prices = (
        np.abs(context.get_series(price)).clip(MIN_RESCHEDULING_TARIFF * context.account_unit_value)
        for price in (grid.import_price, grid.export_price)
    )
    is_exporting = rescheduling.scheduled_w[ELECTRICITY] > 0
    costs = RESCHEDULING_COST_PER_TARIFF * np.where(is_exporting, export_prices, import_prices)
    response_costs = DEMAND_RESPONSE_COST_PER_TARIFF * import_prices
    return np.stack((costs, np.where(rescheduling.shift_signs < 0, response_costs, costs)))


def _add_rescheduling_cost(
    context: PlanContext, devices: Sequence[DeviceInput], exchange: int, rescheduling: Rescheduling
) -> None:
    """Charge a grid connection for leaving its row in force, so that other sites repay the drift."""
    costs = [
        _compute_rescheduling_costs(context, model.device, rescheduling)
        for model, _, outage_length, *_ in devices
        if outage_length < HORIZON and isinstance(model.device, Grid)
    ]
    if not costs or not rescheduling.mask.any():
        return
    increase_cost, decrease_cost = np.where(rescheduling.mask, np.min(costs, 0), 0.0)
    increase = context.builder.add_variable(np.where(rescheduling.mask, 0.0, -np.inf), np.inf, increase_cost)
    decrease = context.builder.add_variable(0.0, np.where(rescheduling.mask, np.inf, 0.0), decrease_cost)
    terms = [Term(exchange, 1.0), Term(increase, -1.0), Term(decrease, 1.0)]
    context.builder.add_row(terms, rescheduling.scheduled_w[ELECTRICITY] / W_PER_KW)
