"""Generators and combined heat and power. The state is the last output in kW."""

from collections.abc import Sequence

import numpy as np

from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, MARKETS
from gridquorum.site.devices.model import (
    Coupling,
    DeviceModel,
    PlanContext,
    State,
    create_first_interval_values,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import Term
from gridquorum.site.specification import Chp, Generator


class GeneratorModel(DeviceModel[Generator | Chp]):
    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        if isinstance(self.device, Chp):
            return [Coupling(0, ELECTRICITY, -1.0), Coupling(0, HEAT, -self.device.heat_to_power_ratio)]
        return [Coupling(0, MARKETS.index(self.device.market), -1.0)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        unit = self.device
        cost = context.get_series(unit.cost_per_kwh)
        output = context.builder.add_variable(unit.min_kw, unit.max_kw, cost, 2 * unit.quadratic_cost)
        if unit.ramp_kw is not None:
            self._add_ramp(context, output, unit.ramp_kw, state)
        return [output]

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        return controls_kw[0]

    def _add_ramp(self, context: PlanContext, output: int, ramp_kw: float, last_output_kw: State) -> None:
        unit = self.device
        limit_kw = np.full(HORIZON, ramp_kw)
        if last_output_kw is None:
            limit_kw[0], start_kw = np.inf, 0.0
        else:
            start_kw = min(max(last_output_kw, unit.min_kw - ramp_kw), unit.max_kw + ramp_kw)
            if start_kw != last_output_kw:
                context.warnings.append(
                    f"{unit.type_name} cannot reach its output range from {last_output_kw:.3f} kW "
                    f"within `ramp_kw` = {ramp_kw:g}; it starts at the nearest allowed output"
                )
        change = context.builder.add_variable(-limit_kw, limit_kw)
        terms = [Term(output, 1.0), Term(output, -1.0, lag=1), Term(change, -1.0)]
        context.builder.add_row(terms, create_first_interval_values(start_kw))
