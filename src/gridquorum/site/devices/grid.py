"""The grid connection. With a peak charge, the state is the month's highest import so far, in kW."""

import datetime
from collections.abc import Sequence

import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.payments import MAX_EXCESS_PRICE_DIVISOR, MAX_PEAK_PRICE_SIXTEENTHS
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_HOURS, INTERVAL_SECONDS, FloatArray
from gridquorum.site.devices.model import (
    Coupling,
    DeviceModel,
    PlanContext,
    net_opposite_flows,
    require_state,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import Term
from gridquorum.site.specification import Grid

MAX_PEAK_PRICE_SHARE = MAX_PEAK_PRICE_SIXTEENTHS / 16


class GridModel(DeviceModel[Grid]):
    control_names = ("import_kw", "export_kw")
    state_name = "peak_kw"

    def get_initial_state(self) -> State:
        return 0.0 if self.device.peak_charge_per_kw else None

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, ELECTRICITY, -1.0), Coupling(1, ELECTRICITY, 1.0)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        grid = self.device
        import_price = context.get_series(grid.import_price)
        # One connection cannot import and export at once, which a higher export price would pay for.
        export_price = np.minimum(context.get_series(grid.export_price), import_price)
        limits_kw = np.array([context.get_series(item) for item in (grid.max_export_kw, grid.max_import_kw)])
        # Of several grids, a later one keeps free what an earlier one cannot.
        margins_kw = np.minimum(context.grid_margins_kw, limits_kw)
        context.grid_margins_kw = context.grid_margins_kw - margins_kw
        max_export_kw, max_import_kw = limits_kw - margins_kw
        imported = self._add_flow(context, max_import_kw, import_price)
        exported = self._add_flow(context, max_export_kw, -export_price)
        if grid.peak_charge_per_kw:
            self._add_peak_charge(context, imported, import_price, require_state(state))
        return [imported, exported]

    def simplify_controls(self, controls_kw: FloatArray) -> FloatArray:
        return net_opposite_flows(controls_kw)

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        if state is None:
            return None
        is_month_over = _get_month(forecast, interval + 1) != _get_month(forecast, interval)
        return 0.0 if is_month_over else max(require_state(state), controls_kw[0])

    def carry_state(self, forecast: Forecast, state: float, old_interval: int, new_interval: int) -> float:
        return 0.0 if _get_month(forecast, new_interval) > _get_month(forecast, old_interval) else state

    def advance_part(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float], fraction: float
    ) -> State:
        return self.advance_state(forecast, interval, state, controls_kw)

    def _add_flow(self, context: PlanContext, limit_kw: FloatArray, price: FloatArray) -> int:
        """With an excess price, only the site's connection limits the flow."""
        builder, excess_price = context.builder, self.device.excess_price_per_kwh
        if excess_price is None:
            return builder.add_variable(0.0, limit_kw, price)
        flow, contracted = builder.add_variable(0.0, np.inf, price), builder.add_variable(0.0, limit_kw)
        excess = builder.add_variable(
            0.0, np.inf, min(excess_price, context.max_price / MAX_EXCESS_PRICE_DIVISOR)
        )
        builder.add_row([Term(flow, 1.0), Term(contracted, -1.0), Term(excess, -1.0)], 0.0)
        return flow

    def _add_peak_charge(
        self, context: PlanContext, imported: int, import_price: FloatArray, peak_kw: float
    ) -> None:
        """A month's `excess` over the peak that is already paid for is one value, and bounds each import."""
        builder, base_kw = context.builder, self.device.base_peak_kw or 0.0
        months = np.array(
            [_get_month(context.forecast, context.first_interval + index) for index in range(HORIZON)]
        )
        is_first = np.diff(months, prepend=0) != 0
        paid_kw = np.where(months == months[0], max(peak_kw, base_kw), base_kw)
        excess = builder.add_variable(-np.inf, np.inf)
        peak_price = self.device.peak_charge_per_kw / INTERVAL_HOURS
        rise = builder.add_variable(0.0, np.where(is_first, np.inf, 0.0), peak_price)
        # The coefficient of a lagged term belongs to its row.
        builder.add_row([Term(excess, 1.0), Term(excess, is_first - 1.0, lag=1), Term(rise, -1.0)], 0.0)
        headroom = builder.add_variable(0.0, np.inf)
        terms = [Term(imported, 1.0), Term(headroom, 1.0), Term(excess, -1.0)]
        # A short peak can cost more per kWh than any price, and the solve would take it for a shortage. So an
        # import may pass the peak at nearly the maximum price, by which every other site has given way.
        max_surcharge = (MAX_PEAK_PRICE_SHARE * context.max_price - import_price).clip(0)
        if peak_price > max_surcharge.min():
            terms.append(Term(builder.add_variable(0.0, np.inf, max_surcharge), -1.0))
        builder.add_row(terms, paid_kw)


def _get_month(forecast: Forecast, interval: int) -> int:
    time = datetime.datetime.fromtimestamp(interval * INTERVAL_SECONDS, forecast.timezone)
    return 12 * time.year + time.month
