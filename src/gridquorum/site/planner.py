"""A site's private planner: it builds each solve's problem and carries device state between plans."""

import contextlib
import sys
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.outcome import RestPower
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import (
    ELECTRICITY,
    HEAT,
    HORIZON,
    INTERVAL_MS,
    MARKET_COUNT,
    PRICE_SCALE,
    FloatArray,
    Int64Array,
)
from gridquorum.site.correction_ramps import get_ramp_kw, limit_to_later_room, limit_to_progress, project_ramp
from gridquorum.site.devices import create_model
from gridquorum.site.devices.ev_fleet import EvFleetModel
from gridquorum.site.devices.model import Pattern, PlanContext
from gridquorum.site.devices.switchable import SwitchableModel
from gridquorum.site.fleet.timeline import FleetTimeline
from gridquorum.site.forecast import Forecast, ForecastError
from gridquorum.site.local_control import compute_rounding_costs
from gridquorum.site.problem import (
    FALLBACK_STEP_PER_WIDTH,
    MAX_TRACKING_ERROR_W,
    W_PER_KW,
    DeviceInput,
    LocalPlan,
    LocalProblem,
    Remainder,
    Rescheduling,
)
from gridquorum.site.rounding import (
    Patterns,
    PlanFunction,
    RoundingGoal,
    continue_patterns,
    solve_committed,
    solve_nearest,
)
from gridquorum.site.solver.program import create_durations
from gridquorum.site.specification import Device, Grid, SiteSpecification
from gridquorum.site.timeline import DeviceTimeline

__all__ = ["LocalPlan", "LocalProblem", "SitePlanner", "get_max_price", "measure_row_error", "rotate_profile"]

HISTORY_INTERVAL_COUNT = HORIZON  # How long past intervals stay accessible.
# A shorter part of an interval would magnify the rounding of its mean.
MIN_PLANNED_FRACTION = 0.02
# By interval, of an error in following a row. Later solves can still plan the later intervals.
ERROR_WEIGHTS = 1 / np.arange(1.0, HORIZON + 1)


class _PricedRow(NamedTuple):
    first_interval: int
    power_w: Int64Array
    prices: Int64Array


class _ProblemInputs(NamedTuple):
    """Everything that can change, and that a problem without a rescheduling cost depends on."""

    forecast: Forecast
    demand_cost_factor: float
    account_unit_value: float
    max_price: float
    devices: list[DeviceInput]
    trading_limits_w: list[list[int]] | None


class SitePlanner:
    """Intervals for which no plan was adopted are under local control.

    Assign `forecast` to use newer forecasts in later problems.
    """

    def __init__(self, specification: SiteSpecification, forecast: Forecast, start_interval: int) -> None:
        self.specification = specification
        self.forecast = forecast
        self.demand_cost_factor = 1.0
        self.account_unit_value = 1.0
        self.max_price = np.inf
        # The open solve's: by market, how far a plan may begin beyond a ramp. The set-points still keep it.
        self.ramp_excesses_w = (0, 0)
        # A site that has left the district trades at none of its prices.
        self.has_left = False
        # If set, no interval from this one on is discarded, and states are projected at most one day past it.
        self.present_interval = sys.maxsize
        # Gets a correction's input of the device at an index, its interval and its elapsed fraction. It
        # returns the input that holds if an override or a hard limit has replaced the device's plan.
        self.apply_exceptions: Callable[[int, DeviceInput, int, float], DeviceInput] = lambda _, item, *__: (
            item
        )
        # Gets a device's index. It returns the state at the present interval's end, or None unless an
        # override, a hard limit or an adjustment has replaced the device's plan.
        self.project_exceptions: Callable[[int], State] = lambda _: None
        # Gets an interval, and returns the latest row that has bound by then, repeated daily from there.
        self.repeat_row: Callable[[int], Int64Array | None] = lambda _: None
        # Returns the first interval and the patterns of the site's latest committed bid, which is stored.
        self.get_bid_patterns: Callable[[], tuple[int, Patterns]] = lambda: (0, {})
        # Behind the latest adopted row, if the site has bid for that with its present devices.
        self.bid_problem: LocalProblem | None = None
        self._trading_limits_w: Int64Array | None = None
        self.reset(start_interval, start_interval)

    @property
    def warnings(self) -> list[str]:
        """What the latest adopted plan cannot meet."""
        return [] if self._last_plan is None else list(self._last_plan.problem.warnings)

    def reset(self, start_interval: int, origin_interval: int) -> None:
        """Forget all plans and states. Only `origin_interval`, the first run's start, cuts a window."""
        self.origin_interval = origin_interval
        self.has_grid = any(isinstance(device, Grid) for device in self.specification.devices)
        self.timelines = [
            self._create_timeline(device, start_interval) for device in self.specification.devices
        ]
        self.first_interval = self.end_interval = start_interval  # The range that has set-points.
        self._last_plan: LocalPlan | None = None
        self._last_priced_row: _PricedRow | None = None
        # The first interval and the patterns of the latest fallback.
        self._fallback_patterns: tuple[int, Patterns] = (start_interval, {})
        self._unshifted_row: _PricedRow | None = None
        # By first interval.
        self._problems: dict[int, tuple[_ProblemInputs, LocalProblem]] = {}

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
        """Freeze the inputs of a solve that plans HORIZON intervals from `first_interval` on.

        `shift_signs` has HORIZON entries: the sign of the electricity target's shift, in the intervals
        which the schedule in force covers. `scheduled_w` is the site's row in that schedule. Both begin at
        `first_interval`, and only a grid connection uses them, as it does its request's `margins_w`.
        """
        self._trading_limits_w = trading_limits_w
        rescheduling = None
        if self.has_grid and shift_signs is not None and scheduled_w is not None:
            rescheduling = Rescheduling(shift_signs, scheduled_w)
        is_ramp_relaxed = any(self.ramp_excesses_w) and self._has_ramp and remainder is None
        if (
            all(item is None for item in (rescheduling, margins_w, remainder, min_power_w))
            and not is_ramp_relaxed
        ):
            return self._reuse_problem(first_interval)
        return self._build_problem(
            first_interval,
            rescheduling,
            trading_limits_w,
            margins_w,
            remainder,
            is_ramp_relaxed,
            min_draw_kw=None if min_power_w is None else min_power_w / W_PER_KW,
        )

    def prepare_problem(self, first_interval: int) -> None:
        """Build a problem ahead of `create_problem`, which returns it if no input has changed by then."""
        with contextlib.suppress(ForecastError):
            self._reuse_problem(first_interval)

    def has_lost_device(self, problem: LocalProblem) -> bool:
        """Whether a device is out of service in an interval in which `problem` may use it."""
        return problem.specification is self.specification and any(
            timeline.get_outage_length(problem.first_interval) > frozen.outage_length
            for timeline, frozen in zip(self.timelines, problem.devices, strict=True)
        )

    def list_published_patterns(self, problem: LocalProblem) -> dict[int, Pattern]:
        """Return the patterns that `problem` may keep. It lacks those that were planned around an outage."""
        first_interval = problem.first_interval
        if not problem.is_relaxed or (self._last_plan is None and self.repeat_row(first_interval) is None):
            return {}
        patterns = self._list_patterns(first_interval)
        last = problem if self._last_plan is None else self._last_plan.problem
        for index, (old, new) in enumerate(zip(last.devices, problem.devices, strict=True)):
            elapsed_count = max(first_interval - last.first_interval, 0)
            if old.outage_length - elapsed_count > new.outage_length:
                patterns.pop(index, None)
        return patterns

    def _list_patterns(self, first_interval: int) -> dict[int, Pattern]:
        """Return by device index where the set-points are on, from `first_interval` to the plan's end."""
        end_interval = min(self.end_interval, first_interval + HORIZON)
        return {
            index: timeline.list_controls(self.forecast, first_interval, end_interval)[0] > 0
            for index, timeline in enumerate(self.timelines)
            if isinstance(timeline.model, SwitchableModel) and first_interval < end_interval
        }

    def has_available_grids(self, interval: int) -> bool:
        """Whether the site has `grid` devices, and all of them are in service from `interval` on."""
        grids = (item for item in self.timelines if isinstance(item.model.device, Grid))
        return self.has_grid and not any(item.get_outage_length(interval) for item in grids)

    def adopt_plan(self, first_interval: int, plan: LocalPlan) -> None:
        """Put the set-points of `plan` in force from `first_interval` on."""
        if first_interval != plan.problem.first_interval:
            raise ValueError(
                f"`first_interval` = {first_interval}, but the plan's is {plan.problem.first_interval}"
            )
        self.cover_intervals(first_interval)
        self._set_controls(plan)
        self._last_plan = plan
        if plan.prices is not None:
            self.record_prices(first_interval, plan.power_w, plan.prices)

    def adopt_row(
        self, first_interval: int, power_w: Int64Array, row_length: int = HORIZON, fraction: float = 1.0
    ) -> LocalPlan:
        """Adopt and return a plan that follows the first `row_length` values of `power_w` as far as it can.

        The first value is the power in the last `fraction` of its interval.
        """
        # A grid's set-point is the mean of the whole interval, so it cannot balance a part of one.
        fraction = 1.0 if self.has_grid else max(fraction, MIN_PLANNED_FRACTION)
        plan = self._solve_nearest(
            self._build_problem(first_interval, fraction=fraction),
            lambda problem: problem.follow_power(power_w, row_length),
            power_w[:, :row_length],
        )
        self.adopt_plan(first_interval, plan)
        return plan

    def follow_row_relaxed(self, first_interval: int, power_w: Int64Array, row_length: int) -> LocalPlan:
        """Return the nearest plan to a row with fractional on/off decisions. It is not adopted."""
        return self._build_problem(first_interval).follow_power(power_w, row_length)

    def adopt_corrected_row(
        self, interval: int, power_w: Int64Array, row_length: int, rest: RestPower
    ) -> LocalPlan:
        """Rebuild a grid connection's plan for a correction of `interval`, whose means are `power_w`.

        The row has only the sum of the grid and the other devices. Their draw before `rest.start_ms` is
        taken from the cheapest plan for the mean until then, and they make up the difference after it.
        """
        self.bid_problem, fraction = None, interval + 1 - rest.start_ms / INTERVAL_MS
        earlier_w = power_w.copy()
        if fraction < 1:
            earlier_w[:, 0] = np.rint((power_w[:, 0] - fraction * np.array(rest.power_w)) / (1 - fraction))
        earlier_plan = self.adopt_row(interval, earlier_w, row_length)
        remainder = Remainder(min(fraction, 1.0), earlier_plan.power_w[:, 0])
        rest_w = power_w.copy()
        rest_w[:, 0] = np.rint(power_w[:, 0] / remainder.fraction)  # `follow_power` reverses this.
        plan = self._solve_nearest(
            self._build_problem(interval, remainder=remainder),
            lambda problem: problem.follow_power(rest_w, row_length),
            rest_w[:, :row_length],
        )
        self.adopt_plan(interval, plan)
        return plan

    def _solve_nearest(self, problem: LocalProblem, solve: PlanFunction, power_w: Int64Array) -> LocalPlan:
        """A row is most likely one that the site has made, so the patterns that it knows are tried first."""
        if not problem.is_relaxed:
            return solve(problem)
        first_interval, row_length = problem.first_interval, power_w.shape[1]
        mean_w = power_w * create_durations(problem.first_fraction)[:row_length]
        candidates = [self._list_patterns(first_interval)] + [
            {index: np.roll(pattern, interval - first_interval) for index, pattern in patterns.items()}
            for interval, patterns in (self.get_bid_patterns(), self._fallback_patterns)
        ]
        return solve_nearest(
            problem, solve, lambda plan: measure_row_error(plan, mean_w), list(filter(None, candidates))
        )

    def follow_row(
        self,
        first_interval: int,
        power_w: Int64Array,
        plan: LocalPlan | None,
        row_length: int = HORIZON,
        fraction: float = 1.0,
    ) -> None:
        """`plan` is behind the site's bid. Where the row is another, `adopt_row` applies."""
        if (
            plan is None
            or plan.problem.first_interval != first_interval
            or plan.problem.specification is not self.specification
        ):
            plan = None
        self.bid_problem = None if plan is None else plan.problem
        if plan is None:
            self.adopt_row(first_interval, power_w, row_length, fraction)
        elif (remainder := plan.problem.remainder) is not None:
            self.adopt_plan(first_interval, plan)
            if remainder.later_terms is not None:
                self.adopt_row(first_interval + 1, rotate_profile(power_w, 1), max(row_length - 1, 1))
        elif np.array_equal(plan.power_w, power_w):
            self.adopt_plan(first_interval, plan)
            self._serve_cut_loads(plan)
        else:
            self.adopt_row(first_interval, power_w, row_length, fraction)

    def _serve_cut_loads(self, plan: LocalPlan) -> None:
        """A trading range limits bids, not set-points. Draw beyond a cut row pays the price, but no fee."""
        is_cut = plan.problem.find_cut_draw(plan.power_w)
        if plan.prices is None or self.has_grid or not is_cut.any():
            return
        # The set-points of `plan` are in force already, and stay if this fails.
        with contextlib.suppress(ArithmeticError, ForecastError):
            # Draw below a row pays a fee. The watt covers the row's rounding.
            min_draw_kw = np.where(is_cut, (plan.power_w - 1) / W_PER_KW, -np.inf)
            problem = self._build_problem(plan.problem.first_interval, min_draw_kw=min_draw_kw)
            if problem.is_relaxed:
                problem = problem.fix_patterns(continue_patterns(problem, plan.problem.patterns))
            if (served := problem.exceed_row(plan.power_w, is_cut, plan.prices)).is_checked:
                self._set_controls(served)

    def record_prices(self, first_interval: int, power_w: Int64Array, prices: Int64Array) -> None:
        """Base later fallbacks on a published row and its prices."""
        self._last_priced_row = _PricedRow(first_interval, power_w, prices.copy())

    def record_own_row(
        self, first_interval: int, power_w: Int64Array, prices: Int64Array, shift_w: Int64Array
    ) -> None:
        """Base the declared fallback on a published bid without `shift_w`, which tomorrow does not repeat.

        In a shifted interval the earlier prices stay, and the row's change is undone up to the shift. A grid
        connection takes the other sites' net draw.
        """
        unshifted_w = power_w.astype(np.int64)
        if (earlier := self._unshifted_row) is not None:
            offset = first_interval - earlier.first_interval
            change_w = unshifted_w - rotate_profile(earlier.power_w, offset)
            unshifted_w -= change_w.clip(shift_w.clip(max=0), shift_w.clip(0))
            prices = np.where(shift_w.any(0), rotate_profile(earlier.prices, offset), prices)
        if self.has_grid:
            unshifted_w[ELECTRICITY] = power_w[ELECTRICITY] - shift_w[ELECTRICITY]
        self._unshifted_row = _PricedRow(first_interval, unshifted_w, prices.copy())

    def discard_plan(self, first_interval: int) -> None:
        """Follow a fresh local plan, which is made when set-points are next needed."""
        self.end_interval = min(self.end_interval, first_interval)

    def restore_plan(self, planned_kw: list[FloatArray]) -> None:
        """Put in force each device's controls, by control and interval from the planner's first."""
        for timeline, controls_kw in zip(self.timelines, planned_kw, strict=True):
            timeline.set_plan(self.first_interval, controls_kw, is_consistent=False)
            timeline.record_curtailment(self.forecast, self.first_interval)
            self.end_interval = self.first_interval + controls_kw.shape[1]

    def compute_fallback(self, first_interval: int) -> Int64Array:
        """Return the standing vector at which the site is held while it is silent."""
        row = self._unshifted_row or self._last_priced_row
        if row is None or self.has_left or not self.has_grid:
            plan = self._plan_fallback(first_interval, row)
        else:
            # An answer to a price above the tariff would import more than the other sites can draw.
            power_w = rotate_profile(row.power_w, first_interval - row.first_interval)
            plan = self._solve_nearest(
                self._build_problem(first_interval), lambda item: item.find_nearest_plan(power_w), power_w
            )
        self._fallback_patterns = first_interval, plan.problem.patterns
        return plan.power_w

    def list_controls(self, intervals: range) -> list[FloatArray]:
        """Return each device's set-points in force, by control and interval."""
        self._check_interval(intervals.start)
        self.cover_intervals(intervals.stop)
        return [item.list_controls(self.forecast, intervals.start, intervals.stop) for item in self.timelines]

    def compute_draw_w(self, first_interval: int) -> Int64Array:
        """Return what the set-points draw, by market and by interval until the end of the plan in force."""
        self.cover_intervals(first_interval + 1)
        intervals = range(first_interval, self.end_interval)
        draw_kw = np.zeros((MARKET_COUNT, len(intervals)))
        for timeline, controls_kw in zip(self.timelines, self.list_controls(intervals), strict=True):
            draw_kw += timeline.model.compute_draw_kw(self.forecast, first_interval, controls_kw)
        return np.rint(W_PER_KW * draw_kw).astype(np.int64)

    def project_states(self, interval: int) -> list[State]:
        """Return each device's state at the start of `interval`, along the set-points in force."""
        self.cover_intervals(interval := self._limit_interval(interval))
        return [timeline.project_state(self.forecast, interval) for timeline in self.timelines]

    def record_state(self, device_index: int, interval: int, state: float) -> None:
        """Record a device's measured `State` at the start of `interval`."""
        self._check_interval(interval)
        if not np.isfinite(state):
            raise ValueError(f"`state` = {state} of device {device_index} is not finite")
        self.timelines[device_index].record_state(interval, state)

    def _create_timeline(self, device: Device, start_interval: int) -> DeviceTimeline:
        model = create_model(device, self.origin_interval)
        if isinstance(model, EvFleetModel):
            return FleetTimeline(model, start_interval, self.forecast.timezone)
        return DeviceTimeline(model, start_interval)

    def _reuse_problem(self, first_interval: int) -> LocalProblem:
        limits_w = self._trading_limits_w
        inputs = _ProblemInputs(
            self.forecast,
            self.demand_cost_factor,
            self.account_unit_value,
            self.max_price,
            self._list_devices(first_interval),
            None if limits_w is None else limits_w.tolist(),
        )
        # A roll's problem is prepared while that of the interval before it may still serve a drift solve.
        problems = self._problems
        if first_interval not in problems or problems[first_interval][0] != inputs:
            self._problems = problems = {
                key: item for key, item in problems.items() if key == first_interval - 1
            }
            problems[first_interval] = (inputs, self._build_problem(first_interval, None, limits_w))
        return problems[first_interval][1]

    def _build_problem(
        self,
        first_interval: int,
        rescheduling: Rescheduling | None = None,
        trading_limits_w: Int64Array | None = None,
        margins_w: Int64Array | None = None,
        remainder: Remainder | None = None,
        is_ramp_relaxed: bool = False,
        repeated_heat_kw: FloatArray | None = None,
        fraction: float = 1.0,
        min_draw_kw: FloatArray | None = None,
    ) -> LocalProblem:
        context = PlanContext(
            self.forecast, first_interval, self.demand_cost_factor, self.account_unit_value, self.max_price
        )
        context.repeated_heat_kw, context.first_fraction = repeated_heat_kw, fraction
        context.min_draw_kw = min_draw_kw
        if is_ramp_relaxed:
            context.ramp_excesses_kw = np.array(self.ramp_excesses_w) / W_PER_KW
        if margins_w is not None:
            context.grid_margins_kw = margins_w / W_PER_KW
        if remainder is None:
            devices = self._list_devices(first_interval, fraction)
        else:
            devices = self._list_corrected_devices(first_interval, remainder)
        problem = LocalProblem(
            self.specification, context, devices, rescheduling, trading_limits_w, remainder
        )
        if self._last_plan is not None:
            problem.start_from(self._last_plan)
        return problem

    def _list_devices(self, interval: int, fraction: float = 1.0) -> list[DeviceInput]:
        """Return the inputs of a plan that begins with the last `fraction` of `interval`."""
        interval = self._limit_interval(interval)
        devices = self._list_projected_devices(interval, fraction)
        return devices if fraction == 1 else self._advance_devices(devices, interval, fraction)

    def _list_projected_devices(self, interval: int, fraction: float) -> list[DeviceInput]:
        states = self.project_states(interval)
        for index in range(len(states) if interval == self.present_interval + 1 else 0):
            if (state := self.project_exceptions(index)) is not None:
                states[index] = state
        return [
            DeviceInput(
                timeline.project_model(interval, fraction), state, timeline.get_outage_length(interval)
            )
            for timeline, state in zip(self.timelines, states, strict=True)
        ]

    def _advance_devices(
        self, devices: list[DeviceInput], interval: int, fraction: float
    ) -> list[DeviceInput]:
        self.cover_intervals(interval + 1)
        states = (item.project_within(self.forecast, interval, 1 - fraction) for item in self.timelines)
        return [
            device if state is None else device._replace(state=state)
            for device, state in zip(devices, states, strict=True)
        ]

    def _list_corrected_devices(self, interval: int, remainder: Remainder) -> list[DeviceInput]:
        """A correction also starts from the set-points in force."""
        interval, fraction = self._limit_interval(interval), remainder.fraction
        devices = self._advance_devices(self._list_projected_devices(interval, fraction), interval, fraction)
        devices = [
            self.apply_exceptions(
                index,
                device._replace(controls_kw=timeline.get_controls(self.forecast, interval)),
                interval,
                1 - fraction,
            )
            for index, (device, timeline) in enumerate(zip(devices, self.timelines, strict=True))
        ]
        if not self._has_ramp:
            return devices
        devices = [
            limit_to_progress(device, project_ramp(device, timeline.ramp_progress, interval, fraction))
            for device, timeline in zip(devices, self.timelines, strict=True)
        ]
        if remainder.later_bounds_w is None:
            return devices
        draw_w = self.compute_draw_w(interval)[:, :HORIZON]
        lower_w, upper_w = remainder.later_bounds_w[..., : draw_w.shape[1]]
        room_kw = np.stack((upper_w - draw_w, draw_w - lower_w)) / W_PER_KW
        planned_kw = self.list_controls(range(interval, interval + draw_w.shape[1]))
        return limit_to_later_room(devices, self.forecast, interval, planned_kw, room_kw)

    @property
    def _has_ramp(self) -> bool:
        return any(get_ramp_kw(device) is not None for device in self.specification.devices)

    def _limit_interval(self, interval: int) -> int:
        """A ledger that is ahead of the site's clock can ask for a plan any number of days later."""
        return min(interval, self.present_interval + HORIZON)

    def _plan_fallback(self, first_interval: int, row: _PricedRow | None) -> LocalPlan:
        """Answer the prices of `row` by time of day, near its power; without a row, self-schedule."""
        problem = self._build_problem(first_interval)
        if row is None or self.has_left:
            return solve_committed(problem, LocalProblem.find_self_schedule, RoundingGoal())
        columns = (np.arange(HORIZON) + first_interval - row.first_interval) % HORIZON
        step_w = np.tile(problem.width_w * FALLBACK_STEP_PER_WIDTH, HORIZON).astype(np.int64)
        step = row.power_w[:, columns], step_w, row.prices[:, columns]
        # A silent site's plant keeps its patterns, on which the other sites' plans are based.
        goal = RoundingGoal(published=self._list_patterns(first_interval))
        plan = solve_committed(problem, lambda item: item.solve_step(*step), goal, goal.published)
        return plan if plan.is_checked else self._plan_fallback(first_interval, None)

    def cover_intervals(self, end_interval: int) -> None:
        """Ensure that every interval before `end_interval` has set-points."""
        self._check_interval(end_interval)
        while self.end_interval < end_interval:
            self._set_controls(self._plan_local_control(self.end_interval))

    def _plan_local_control(self, first_interval: int) -> LocalPlan:
        """Old prices would repeat a past shortage. Heat has no other source, so its trade goes on."""
        power_w = None if self.has_left else self.repeat_row(first_interval)
        heat_kw = np.zeros(HORIZON) if power_w is None else power_w[HEAT] / W_PER_KW
        problem = self._build_problem(first_interval, repeated_heat_kw=heat_kw)
        goal = RoundingGoal(compute_rounding_costs(self.account_unit_value))
        return solve_committed(problem, LocalProblem.find_self_schedule, goal)

    def _set_controls(self, plan: LocalPlan) -> None:
        first_interval, fraction = plan.problem.first_interval, plan.problem.first_fraction
        if (remainder := plan.problem.remainder) is None:
            devices = self._list_devices(first_interval, fraction)
        else:
            devices = self._list_corrected_devices(first_interval, remainder)
        # A measurement or an outage may have come since the problem was built.
        for timeline, controls_kw, frozen, current in zip(
            self.timelines,
            plan.get_controls(),
            plan.problem.devices,
            devices,
            strict=True,
        ):
            # The set-points so far are about to be replaced, so their effect is recorded.
            state = (
                timeline.project_within(self.forecast, first_interval, 1 - fraction) if fraction < 1 else None
            )
            if state is not None:
                timeline.record_state(first_interval, state, 1 - fraction)
            if remainder is not None:
                timeline.ramp_progress = project_ramp(
                    current, timeline.ramp_progress, first_interval, fraction
                )
            is_overridden = frozen.outage_length and not timeline.is_out_of_service(first_interval)
            if is_left_out := bool(plan.problem.remainder is not None and is_overridden):
                # The correction left the device out. Its override may end before the interval does.
                controls_kw[:, :1] = timeline.get_plan(first_interval, first_interval + 1)
            is_beyond_ramp = plan.problem.is_ramp_relaxed and not frozen.outage_length
            planned_kw = (
                timeline.model.apply_ramp(current.state, controls_kw) if is_beyond_ramp else controls_kw
            )
            # Whatever its plan, a switchable device gets only set-points that it can follow.
            is_consistent = frozen == current and not isinstance(timeline.model, SwitchableModel)
            timeline.set_plan(first_interval, planned_kw, is_consistent)
            timeline.record_curtailment(plan.problem.forecast, first_interval + is_left_out)
        self.end_interval = first_interval + HORIZON
        history_start = min(first_interval, self.present_interval) - HISTORY_INTERVAL_COUNT
        if history_start > self.first_interval:
            for timeline in self.timelines:
                timeline.discard_history(self.forecast, history_start)
            self.first_interval = history_start

    def _check_interval(self, interval: int) -> None:
        if interval < self.first_interval:
            raise ValueError(f"`interval` = {interval} precedes the planner's first, {self.first_interval}")


def get_max_price(parameters: MarketParameters) -> float:
    """Return `infeasible_price` in currency per kWh."""
    return parameters.infeasible_price / PRICE_SCALE * parameters.account_unit.value


def measure_row_error(plan: LocalPlan, row_w: FloatArray | Int64Array) -> float:
    """Return the weighted distance of `plan` from `row_w`, which may end before it."""
    row_length = row_w.shape[1]
    errors_w = (np.abs(plan.power_w[:, :row_length] - row_w) - MAX_TRACKING_ERROR_W).clip(0)
    return float((errors_w * ERROR_WEIGHTS[:row_length]).sum())


def rotate_profile(power_w: Int64Array, interval_count: int) -> Int64Array:
    """Return the daily profile that begins `interval_count` intervals later."""
    return np.roll(power_w, -interval_count, axis=1)
