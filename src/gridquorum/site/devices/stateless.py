"""Devices whose intervals are independent of each other."""

from collections.abc import Sequence

import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, MARKETS, FloatArray
from gridquorum.site.devices.model import Coupling, DeviceModel, PlanContext
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import Term
from gridquorum.site.specification import CurtailableLoad, FixedLoad, HeatDump, HeatPump, Pv


class FixedLoadModel(DeviceModel[FixedLoad]):
    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, MARKETS.index(self.device.market), 1.0)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[FloatArray]:
        return [self.device.scale_kw * context.get_series(self.device.profile)]


class CurtailableLoadModel(DeviceModel[CurtailableLoad]):
    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, MARKETS.index(self.device.market), 1.0)]

    def compute_available_kw(self, forecast: Forecast, first_interval: int, count: int) -> FloatArray:
        return self.device.scale_kw * forecast.get_series(self.device.profile, first_interval, count)

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        load = self.device
        demand_kw = self.compute_available_kw(context.forecast, context.first_interval, HORIZON)
        lower_kw = np.minimum(load.min_fraction * demand_kw, demand_kw)
        # The curtailment cost, expanded in the served power.
        linear_cost, quadratic_cost = (
            context.demand_cost_factor * item for item in (load.cost_per_kwh, load.quadratic_cost)
        )
        context.constant_cost += float((linear_cost + quadratic_cost * demand_kw) @ demand_kw)
        cost = -linear_cost - 2 * quadratic_cost * demand_kw
        served = context.builder.add_variable(lower_kw, demand_kw, cost, 2 * quadratic_cost)
        context.unserved_load_terms.append(Term(served, -1.0))
        return [served]


class PvModel(DeviceModel[Pv]):
    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, ELECTRICITY, -1.0)]

    def compute_available_kw(self, forecast: Forecast, first_interval: int, count: int) -> FloatArray:
        return self.device.peak_kw * forecast.get_series(self.device.profile, first_interval, count)

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        available_kw = self.compute_available_kw(context.forecast, context.first_interval, HORIZON)
        return [context.builder.add_variable(0.0, np.maximum(available_kw, 0.0))]


class HeatPumpModel(DeviceModel[HeatPump]):
    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        cop = forecast.get_series(self.device.cop, first_interval, count)
        return [Coupling(0, ELECTRICITY, 1.0), Coupling(0, HEAT, -cop)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        return [context.builder.add_variable(0.0, context.get_series(self.device.max_kw))]


class HeatDumpModel(DeviceModel[HeatDump]):
    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, HEAT, 1.0)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        max_kw = context.get_series(self.device.max_kw)
        return [context.builder.add_variable(0.0, max_kw, self.device.cost_per_kwh)]
