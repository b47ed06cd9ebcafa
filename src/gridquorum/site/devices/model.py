"""The interface between a device's physics and the planner.

Programs use kW for power and currency/kWh for cost, so their objective is the cost divided by the
interval's length. Energy is in kW-intervals, which keeps all coefficients near 1.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import ClassVar, Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from gridquorum.common.device_state import RunState, State
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, FloatArray
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import ProgramBuilder, Term, Values
from gridquorum.site.specification import Device, Series

ENERGY_SHORTFALL_PENALTY = 1.0
MIN_REPORTED_SHORTFALL_KWH = 1e-3

DeviceT = TypeVar("DeviceT", bound=Device, covariant=True)
Pattern = NDArray[np.bool_]
"""By interval of a plan, whether a switchable device is on."""


class Coupling(NamedTuple):
    """The device draws `factor` times its control with the index `control` from `market`."""

    control: int
    market: int
    factor: Values


# The fields of `PlanContext` that the devices fill in.
_PROGRAM_FIELDS = (
    "ramp_excess_terms",
    "unserved_load_terms",
    "final_deficit_terms",
    "builder",
    "warnings",
    "constant_cost",
)


@dataclass(eq=False)
class PlanContext:
    """What the devices share while one plan's program is built."""

    forecast: Forecast
    first_interval: int
    # On the costs of curtailment and of temperature violations.
    demand_cost_factor: float = 1.0
    # The unit of prices and steps, in the currency of the devices' costs.
    account_unit_value: float = 1.0
    # `infeasible_price`, in that currency.
    max_price: float = np.inf
    # Of the device that is being added: its controls will be 0 in this many first intervals.
    outage_length: int = 0
    # Of the first interval, the part that the plan controls. A control's first value is its power times this.
    first_fraction: float = 1.0
    # Of the device that is being added: its set-points in force, if the first interval has begun.
    controls_kw: Sequence[float] = ()
    # Of the device that is being added: the range of a generator's first output in a correction.
    ramp_range_kw: tuple[float, float] = (-np.inf, np.inf)
    # Of the device that is being added: its commitment, or None if it is relaxed or not switchable.
    pattern: Pattern | None = None
    # What a grid keeps free of its export limit, and of its import limit, by interval.
    grid_margins_kw: FloatArray = field(default_factory=lambda: np.zeros((2, HORIZON)))
    # By market: the supply, or if negative its reduction, that a generator may add beyond its first ramp.
    ramp_excesses_kw: FloatArray | None = None
    # By market: each generator's share of that amount.
    ramp_excess_terms: dict[int, list[Term]] = field(default_factory=dict)
    # Under local control: by interval, the row of heat that the site repeats. None in any other plan.
    repeated_heat_kw: FloatArray | None = None
    # By market and interval: the row that a plan may exceed, but not fall below.
    min_draw_kw: FloatArray | None = None
    # For local control's penalties. Up to a constant, each term is energy that a load or a store lacks.
    unserved_load_terms: list[Term] = field(default_factory=list)
    final_deficit_terms: list[Term] = field(default_factory=list)
    builder: ProgramBuilder = field(default_factory=ProgramBuilder)
    warnings: list[str] = field(default_factory=list)
    # The terms of the objective that no variable changes.
    constant_cost: float = 0.0

    def copy_inputs(self) -> "PlanContext":
        """Return a context for another program of the same plan, to which no device has been added."""
        empty = PlanContext(self.forecast, self.first_interval)
        return replace(self, **{name: getattr(empty, name) for name in _PROGRAM_FIELDS})

    def compute_corrected_range_kw(self, ramp_kw: float) -> tuple[float, float]:
        """Within an interval, an output moves only as far as its ramp allows in the rest of it."""
        current_kw, reach_kw = self.controls_kw[0], ramp_kw * self.first_fraction
        lower_kw, upper_kw = self.ramp_range_kw
        return max(current_kw - reach_kw, lower_kw), min(current_kw + reach_kw, upper_kw)

    def get_series(self, series: Series) -> FloatArray:
        return self.forecast.get_series(series, self.first_interval, HORIZON)


class DeviceModel(Generic[DeviceT]):
    control_names: ClassVar[tuple[str, ...]] = ("power_kw",)
    state_name: ClassVar[str | None] = None

    def __init__(self, device: DeviceT, start_interval: int) -> None:
        self.device = device
        self.start_interval = start_interval

    def get_initial_state(self) -> State:
        return None

    def describe_state(self, forecast: Forecast, interval: int, state: State) -> dict[str, float | None]:
        """Return the state at the start of `interval` under its public name."""
        return (
            {}
            if self.state_name is None
            else {self.state_name: None if state is None else require_state(state)}
        )

    @property
    def label(self) -> str:
        """Names the device in warnings, as in "ev_charger 'bay 3'"."""
        name = self.device.name
        return self.device.type_name if name is None else f"{self.device.type_name} {name!r}"

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        raise NotImplementedError

    def get_max_kw(self, forecast: Forecast, first_interval: int, count: int) -> FloatArray:
        """Return the limit on the sum of the controls, by interval. It is infinite without `max_kw`."""
        return forecast.get_series(getattr(self.device, "max_kw", np.inf), first_interval, count)

    def compute_available_kw(self, forecast: Forecast, first_interval: int, count: int) -> FloatArray | None:
        """Return by interval the forecast power that a plan may curtail; None for any other device."""
        return None

    def limit_to_capacity(self, forecast: Forecast, interval: int, controls_kw: list[float]) -> list[float]:
        """Scale `controls_kw` down to a `max_kw` that varies, since a later forecast may have lowered it."""
        if not isinstance(getattr(self.device, "max_kw", None), str):
            return controls_kw
        total_kw, max_kw = sum(controls_kw), float(self.get_max_kw(forecast, interval, 1)[0])
        return controls_kw if total_kw <= max_kw else [max_kw * (kw / total_kw) for kw in controls_kw]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int | FloatArray]:
        """Add the constraints and costs. Return each control's variable, or its values if it is fixed."""
        raise NotImplementedError

    def simplify_controls(self, controls_kw: FloatArray) -> FloatArray:
        """Return the simplest set-points that have the same draw and lead to the same state."""
        return controls_kw

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        """Return the state at the end of `interval`, given the state at its start."""
        return None

    def carry_state(self, forecast: Forecast, state: float, old_interval: int, new_interval: int) -> float:
        """Return the state after a downtime that is too long to be projected."""
        return state

    def restore_state(self, forecast: Forecast, state: State, old_interval: int, new_interval: int) -> State:
        """Like `carry_state`. A `RunState` is from before an edit that has removed `min_on_kw`."""
        state = state.output_kw if isinstance(state, RunState) else state
        return None if state is None else self.carry_state(forecast, state, old_interval, new_interval)

    def advance_part(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float], fraction: float
    ) -> State:
        """Like `advance_state`, over the last `fraction` of the interval. Below 1 it needs a linear model."""
        if fraction == 1:
            return self.advance_state(forecast, interval, state, controls_kw)
        end, idle_end = (
            require_state(self.advance_state(forecast, interval, state, [share * kw for kw in controls_kw]))
            for share in (fraction, 0.0)
        )
        return end - (1 - fraction) * (idle_end - require_state(state))

    def advance_within(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float], fraction: float
    ) -> State:
        """Return the state after `fraction` of the interval. None if it changes only between intervals."""
        return None

    def limit_controls(
        self, forecast: Forecast, interval: int, state: State, controls_kw: list[float], fraction: float
    ) -> list[float]:
        """Return `controls_kw` less what `max_kw` or `state` rules out in the interval's last `fraction`."""
        return self.limit_to_capacity(forecast, interval, controls_kw)

    def apply_ramp(self, state: State, controls_kw: FloatArray) -> FloatArray:
        """Return the set-points that approach a plan with a relaxed ramp from `state`, at the full rate."""
        return controls_kw

    def get_state_tolerance(self) -> float:
        """Return the largest difference between the measured and the planned state that needs no solve."""
        return np.inf

    def compute_draw_kw(self, forecast: Forecast, first_interval: int, controls_kw: FloatArray) -> FloatArray:
        """Return the draw by market and interval, for set-points by control and interval."""
        draw_kw = np.zeros((MARKET_COUNT, controls_kw.shape[1]))
        for control, market, factor in self.get_couplings(forecast, first_interval, controls_kw.shape[1]):
            draw_kw[market] += factor * controls_kw[control]
        return draw_kw


def create_first_interval_values(value: float) -> FloatArray:
    """Return a right side that carries the state before the plan into its first interval."""
    values = np.zeros(HORIZON)
    values[0] = value
    return values


def net_opposite_flows(controls_kw: FloatArray) -> FloatArray:
    """Reduce two controls of opposite direction until one of them is 0 in each interval."""
    return np.maximum(controls_kw - controls_kw[::-1], 0.0)


def require_state(state: State) -> float:
    if state is None or isinstance(state, RunState):
        raise ValueError(f"`state` = {state} for a device whose state is always a number")
    return float(state)


def convert_state(state: State) -> State:
    """Return `state` without numpy's types, which msgspec cannot encode."""
    return state if state is None or isinstance(state, RunState) else float(state)
