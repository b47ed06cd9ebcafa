"""A site's constraints and costs, transcribed from the device table in docs/scenarios.md."""

import datetime
import math
from dataclasses import dataclass, field

import numpy as np

from tests.oracle.fleet import add_fleet
from tests.oracle.horizon import DT, INTERVAL_COUNT, INTERVAL_SECONDS, get_series, list_windows
from tests.oracle.plant_model import add_batch, bound_switches, constrain_unit
from tests.oracle.plant_rules import describe_unit, is_switchable, list_start_ranges
from tests.oracle.program import Affine, sum_affines

MARKETS = ("electricity", "heat")


@dataclass
class PlanInputs:
    """What a plan depends on besides the scenario. Arrays are in kW, shaped (market, interval)."""

    first_interval: int
    target_kw: np.ndarray = field(default_factory=lambda: np.zeros((len(MARKETS), INTERVAL_COUNT)))
    states: dict = field(default_factory=dict)
    """Site id to one dictionary per device. A missing value means the scenario's initial state."""
    held_kw: dict = field(default_factory=dict)
    previous_kw: dict = field(default_factory=dict)
    """Site id to its row of the schedule in force, aligned with this plan; NaN where that has ended."""
    margins: list = field(default_factory=list)
    """As the state file lists them."""
    correction: dict | None = None
    """As the state file has it. The first interval has then begun, and its values are means."""
    first_flows_kw: dict = field(default_factory=dict)
    """In a correction, by feeder id and market: the schedule's flow in the first interval."""
    account_unit_value: float = 1.0
    """In the scenario's currency. Only the cost of leaving `previous_kw` depends on it."""

    def get_states(self, site):
        return self.states.get(site.id) or [{}] * len(site.devices)

    def subtract_margins(self, feeder, market, limits_kw):
        """`limits_kw` has the largest supply and draw by interval. The grid's `feeder` is None."""
        limits_kw, first_kw = self._subtract_usual_margins(feeder, market, limits_kw).copy(), limits_kw[:, 0]
        if self.correction and feeder is None:
            limits_kw[:, 0] = first_kw - sum(
                np.array(item["margins_kw"]) for item in self.correction["sites"].values()
            )
        elif self.correction:
            # The ledger does not publish what a feeder's meter has shown, so the schedule tells the margin.
            limits_kw[:, 0] = first_kw
            if direction := self.correction["congestion"].get(feeder, (0, 0))[market]:
                limits_kw[int(direction > 0), 0] = direction * self.first_flows_kw[feeder][market]
        return limits_kw

    def _subtract_usual_margins(self, feeder, market, limits_kw):
        for margin in self.margins:
            if (margin["feeder"], margin["market"]) == (feeder, MARKETS[market]):
                margins_kw = np.minimum([[margin["supply_kw"]], [margin["draw_kw"]]], limits_kw / 10)
                if feeder is None:
                    margins_kw = margins_kw + (self.target_kw[market] * [[-1], [1]]).clip(0)
                return (limits_kw - margins_kw).clip(0)
        return limits_kw


class SiteModel:
    """Adds one site to `program`. `draw_kw` holds the site's net draw in each market."""

    def __init__(self, program, site, forecast, inputs):
        self._program = program
        self._forecast = forecast
        self._first_interval = inputs.first_interval
        self._account_unit_value = inputs.account_unit_value
        self._draws = {market: [] for market in MARKETS}
        self._costs = []
        self._grids = []  # Each one's net export, and its export and import limits.
        self._connection, self._excess_export = site.electricity, 0.0
        self._device_index = 0
        self._trajectories = {}  # Device index to its state key and the value at each interval's end.
        self._windows = {}  # Device index to the power, and each window's start, end and undelivered kWh.
        # By the device index of each switchable unit and batch.
        self.on_vectors, self.power_vectors = {}, {}

        states = inputs.get_states(site)
        in_service = [index for index, state in enumerate(states) if not state.get("out_of_service")]
        correction = inputs.correction["sites"][site.id] if inputs.correction else {}
        # The share of each interval in which the set-points apply.
        self._shares = np.r_[correction.get("fraction", 1.0), np.ones(INTERVAL_COUNT - 1)]
        for index in in_service:
            self._device_index = index
            getattr(self, f"_add_{site.devices[index].type_name}")(site.devices[index], states[index])
        self.draw_kw = [sum_affines(self._draws[market], INTERVAL_COUNT) * self._shares for market in MARKETS]
        if correction:
            self._add_elapsed_part(site, correction["uncontrolled_kw"])
        self.draw_kw[0] = sum_affines([self.draw_kw[0], *(draw for draw, _ in self._grids)], INTERVAL_COUNT)
        if site.tariff is not None and self.draw_kw[0].terms:
            self._device_index = len(site.devices)
            self._add_tariff(site.tariff, site.electricity)
        for index in in_service:
            if site.devices[index].type_name == "grid" and site.id in inputs.previous_kw:
                self._device_index = index
                self._add_rescheduling_cost(
                    site.devices[index], inputs.target_kw[0], inputs.previous_kw[site.id][0]
                )

    def _add_tariff(self, tariff, limits):
        """The cost is the larger of the net draw's value at the two prices."""
        import_price = self._get_series(tariff.import_price)
        export_price = np.minimum(self._get_series(tariff.export_price), import_price)
        scale_kw = max(limits.max_draw_kw, limits.max_supply_kw)
        cost = self._add_variables(-np.inf, np.inf, 1.0, scale=scale_kw * np.abs(import_price).max() + 1e-3)
        for price in (import_price, export_price):
            self._program.require_between(self.draw_kw[0] * price - cost, upper=0.0)

    def _add_elapsed_part(self, site, uncontrolled_kw):
        """The connection also limits the set-points' power in the rest of the first interval."""
        for market, limits in enumerate((site.electricity, site.heat)):
            if self.draw_kw[market].terms and not self._grids:
                rest_kw = self.draw_kw[market][:1] * (1 / self._shares[0])
                self._program.require_between(rest_kw, -limits.max_supply_kw, limits.max_draw_kw)
            self.draw_kw[market] += np.r_[uncontrolled_kw[market], np.zeros(INTERVAL_COUNT - 1)]

    def add_grid_margins(self, site, inputs):
        if not (self._grids and (inputs.margins or inputs.correction)):
            return
        connection_kw = np.array([[site.electricity.max_draw_kw], [site.electricity.max_supply_kw]])
        contract_kw = sum(limits_kw for _, limits_kw in self._grids)
        limits_kw = np.minimum(contract_kw, connection_kw)
        margins_kw = limits_kw - inputs.subtract_margins(None, 0, limits_kw)
        exported = sum_affines((draw for draw, _ in self._grids), INTERVAL_COUNT)
        for draw, (export_kw, import_kw) in (
            (exported - self._excess_export, contract_kw - margins_kw),
            (self.draw_kw[0], connection_kw - margins_kw),
        ):
            self._program.require_between(draw, -import_kw, export_kw)

    def compute_cost_terms(self, solution):
        """Return the cost of each device (rows) in each interval (columns)."""
        terms = np.zeros((1 + max((index for index, *_ in self._costs), default=0), INTERVAL_COUNT))
        for index, vector, linear, quadratic in self._costs:
            values = vector.evaluate(solution)
            terms[index] += linear * values + quadratic * values**2
        return terms

    def get_state(self, device_index, elapsed_count):
        """Return a device's state after `elapsed_count` intervals, as one-element vectors by key."""
        if device_index in self._trajectories:
            key, trajectory = self._trajectories[device_index]
            return {key: trajectory[elapsed_count - 1 : elapsed_count]}
        power, windows = self._windows.get(device_index, (None, []))
        for start, end, undelivered_kwh in windows:
            if start < elapsed_count < end:
                delivered_kw = sum_affines(
                    (power[index : index + 1] for index in range(start, elapsed_count)), 1
                )
                return {"remaining_kwh": delivered_kw * -DT + undelivered_kwh}
        return {}

    def _get_series(self, series):
        return get_series(self._forecast, series, self._first_interval)

    def _add_variables(self, lower, upper, cost_per_hour=None, quadratic_cost=0.0, scale=1.0):
        vector = self._program.add_variables(INTERVAL_COUNT, lower, upper, scale)
        if cost_per_hour is not None:
            self._program.add_cost(vector, DT * cost_per_hour, DT * quadratic_cost)
            self._costs.append((self._device_index, vector, DT * cost_per_hour, DT * quadratic_cost))
        return vector

    def _add_power(self, lower, upper, cost_per_kwh=0.0, quadratic_cost=0.0, scale=1.0):
        """Add a set-point, whose cost counts for the time in which it applies."""
        return self._add_variables(
            lower, upper, cost_per_kwh * self._shares, quadratic_cost * self._shares, scale
        )

    def _add_fixed_load(self, device, state):
        self._draws[device.market].append(Affine(device.scale_kw * self._get_series(device.profile)))

    def _add_curtailable_load(self, device, state):
        demand = device.scale_kw * self._get_series(device.profile)
        highest_shed = (1 - device.min_fraction) * demand
        shed = self._add_power(0, highest_shed, device.cost_per_kwh, device.quadratic_cost)
        self._draws[device.market].append(Affine(demand) - shed)

    def _add_shiftable_load(self, device, state):
        windows = list_windows(device, self._forecast.timezone, self._first_interval)
        self._add_windows(device, state, device.market, [(*item, device.energy_kwh) for item in windows])

    def _add_ev_charger(self, device, state):
        windows = []
        for session in device.sessions:
            start = math.ceil(session.arrival.timestamp() / INTERVAL_SECONDS) - self._first_interval
            end = math.floor(session.departure.timestamp() / INTERVAL_SECONDS) - self._first_interval
            if max(start, 0) < min(end, INTERVAL_COUNT):
                windows.append((max(start, 0), end, session.energy_kwh))
        self._add_windows(device, state, "electricity", windows)

    def _add_ev_fleet(self, device, state):
        start_s = (self._first_interval + 1 - self._shares[0]) * INTERVAL_SECONDS
        mean_kw = add_fleet(
            self._program, device, state, self._forecast.timezone, self._first_interval, start_s
        )
        self._draws["electricity"].append(mean_kw * (1 / self._shares))

    def _add_windows(self, device, state, market, whole_windows):
        upper = np.zeros(INTERVAL_COUNT)
        windows = []
        for start, end, energy_kwh in whole_windows:
            upper[max(start, 0) : end] = self._get_series(device.max_kw)[max(start, 0) : end]
            undelivered_kwh = energy_kwh * (end - max(start, 0)) / (end - start)
            if start <= 0 and state.get("remaining_kwh") is not None:
                undelivered_kwh = state["remaining_kwh"]
            windows.append((max(start, 0), end, undelivered_kwh))
        power = self._add_variables(0, upper)
        for start, end, undelivered_kwh in windows:
            shares = self._shares[start:end]
            elapsed_share = 1 - self._shares[start]
            mean_kw = undelivered_kwh / (end - start - elapsed_share) / DT
            mean_kw = np.clip(mean_kw, 0, np.average(upper[start:end], weights=shares))
            errors_kw = (power - mean_kw) * self._shares
            self._program.require_zero(errors_kw[start:end], is_summed=True)
        self._windows[self._device_index] = (power, windows)
        self._draws[market].append(power)

    def _add_batch_load(self, device, state):
        start_ranges = list_start_ranges(device, state, self._forecast, self._first_interval)
        on = add_batch(self._program, device, state, self._first_interval, start_ranges)
        self.on_vectors[self._device_index], self.power_vectors[self._device_index] = on, on * device.power_kw
        self._draws[device.market].append(on * device.power_kw)

    def _add_pv(self, device, state):
        power = self._add_variables(0, device.peak_kw * self._get_series(device.profile))
        self._draws["electricity"].append(power * -1.0)

    def _add_storage(self, device, state):
        stored_kwh = state.get("stored_kwh", device.initial_kwh)
        retention = 1 - device.loss_per_hour * DT * self._shares
        max_kw, min_kwh = self._get_series(device.max_kw), self._get_series(device.min_kwh)
        reachable_kwh = stored_kwh
        lowest_kwh = np.zeros(INTERVAL_COUNT)
        for index in range(INTERVAL_COUNT):
            charged_kwh = DT * self._shares[index] * device.efficiency * max_kw[index]
            reachable_kwh = min(reachable_kwh * retention[index] + charged_kwh, device.capacity_kwh)
            lowest_kwh[index] = min(min_kwh[index], reachable_kwh)
        lowest_kwh[-1] = min(max(device.initial_kwh, min_kwh[-1]), reachable_kwh)
        # Without power the variables are fixed, so that the program keeps an interior.
        bounds = 0, np.where(max_kw > 0, np.inf, 0)
        charge = self._add_power(*bounds, device.cost_per_kwh, scale=max_kw.max())
        discharge = self._add_power(*bounds, device.cost_per_kwh, scale=max_kw.max())
        energy = self._add_variables(lowest_kwh, device.capacity_kwh)
        self._program.require_between(charge + discharge, upper=max_kw)
        inflow = charge * (DT * device.efficiency) - discharge * (DT / device.efficiency)
        self._program.require_zero(energy.delay(stored_kwh) * retention + inflow * self._shares - energy)
        self._trajectories[self._device_index] = ("stored_kwh", energy)
        self._draws[device.market].append(charge - discharge)

    def _add_switched_power(self, device, state, cost_per_kwh=0.0, quadratic_cost=0.0):
        unit, max_kw = describe_unit(device, state), self._get_series(device.max_kw)
        on_bounds, start_bounds, stop_bounds = bound_switches(unit, max_kw, state.get("commitment"))
        on = self.on_vectors[self._device_index] = self._add_power(
            *on_bounds, device.running_cost_per_hour or 0.0
        )
        start = self._add_variables(*start_bounds, (device.start_cost or 0.0) / DT)
        power = self.power_vectors[self._device_index] = self._add_power(
            unit.min_on_kw * on_bounds[0], max_kw * on_bounds[1], cost_per_kwh, quadratic_cost
        )
        self._program.require_binary(on)
        switches = on, start, self._add_variables(*stop_bounds)
        constrain_unit(self._program, unit, max_kw, power, *switches, self._shares[0])
        self._trajectories[self._device_index] = ("output_kw", power)
        return power

    def _add_output(self, device, state):
        cost_per_kwh = self._get_series(device.cost_per_kwh)
        if is_switchable(device):
            return self._add_switched_power(device, state, cost_per_kwh, device.quadratic_cost)
        previous_kw = state.get("output_kw")
        lower, upper = self._get_series(device.min_kw), self._get_series(device.max_kw)
        if device.ramp_kw is not None and previous_kw is not None:
            # After an outage, the nearest feasible plan ramps up to `min_kw` at the full rate.
            lower = np.minimum(lower, previous_kw + device.ramp_kw * np.arange(1, INTERVAL_COUNT + 1))
        power = self._add_power(lower, upper, cost_per_kwh, device.quadratic_cost)
        if device.ramp_kw is not None:
            change = (power - power.delay(previous_kw or 0.0))[int(previous_kw is None) :]
            self._program.require_between(change, -device.ramp_kw, device.ramp_kw)
            if "set_point_kw" in state:
                reach_kw = device.ramp_kw * self._shares[0]
                self._program.require_between(power[:1] - state["set_point_kw"], -reach_kw, reach_kw)
        self._trajectories[self._device_index] = ("output_kw", power)
        return power

    def _add_generator(self, device, state):
        self._draws[device.market].append(self._add_output(device, state) * -1.0)

    def _add_chp(self, device, state):
        power = self._add_output(device, state)
        self._draws["electricity"].append(power * -1.0)
        self._draws["heat"].append(power * -device.heat_to_power_ratio)

    def _add_heat_pump(self, device, state):
        if is_switchable(device):
            power = self._add_switched_power(device, state)
        else:
            power = self._add_variables(0, self._get_series(device.max_kw))
        self._draws["electricity"].append(power)
        self._draws["heat"].append(power * -self._get_series(device.cop))

    def _add_thermal_zone(self, device, state):
        min_c, max_c = self._get_series(device.min_c), self._get_series(device.max_c)
        power = self._add_variables(0, self._get_series(device.max_kw))
        temperature = self._add_variables(-np.inf, np.inf)
        # max(0, a) + max(0, b) is the largest of 0, a, b and a + b.
        violation = self._add_variables(np.maximum(min_c - max_c, 0), np.inf, device.violation_cost)
        previous = temperature.delay(state.get("temperature_c", device.initial_c))
        exchange = (previous - self._get_series(device.ambient_c)) * device.conductance_kw_per_k
        stored_kw = (temperature - previous) * (device.capacitance_kwh_per_k / DT)
        self._program.require_zero((power * device.gain - exchange) * self._shares - stored_kw)
        self._program.require_between(temperature + violation, lower=min_c)
        self._program.require_between(temperature - violation, upper=max_c)
        self._trajectories[self._device_index] = ("temperature_c", temperature)
        self._draws[device.market].append(power)

    def _add_heat_dump(self, device, state):
        self._draws["heat"].append(self._add_power(0, self._get_series(device.max_kw), device.cost_per_kwh))

    def _add_grid(self, device, state):
        import_price = self._get_series(device.import_price)
        export_price = np.minimum(self._get_series(device.export_price), import_price)
        imported = self._add_variables(0, self._get_series(device.max_import_kw), import_price)
        exported = self._add_variables(0, self._get_series(device.max_export_kw), -export_price)
        limits_kw = np.array(
            [self._get_series(item) for item in (device.max_export_kw, device.max_import_kw)]
        )
        max_import_kw = limits_kw[1].max()
        if surcharge := device.excess_price_per_kwh:
            max_import_kw = self._connection.max_supply_kw
            excess_import = self._add_variables(0, max_import_kw, import_price + surcharge)
            excess_export = self._add_variables(0, self._connection.max_draw_kw, surcharge - export_price)
            self._excess_export = excess_export - excess_import
            imported, exported = imported + excess_import, exported + excess_export
        self._grids.append((exported - imported, limits_kw))
        if device.peak_charge_per_kw:
            self._add_peak_charge(device, imported, state.get("peak_kw") or 0.0, max_import_kw)

    def _add_peak_charge(self, grid, imported, peak_kw, max_import_kw):
        times = ((self._first_interval + index) * INTERVAL_SECONDS for index in range(INTERVAL_COUNT))
        months = [datetime.datetime.fromtimestamp(time, self._forecast.timezone).month for time in times]
        first_indexes = np.array([months.index(month) for month in months])
        is_first = first_indexes == np.arange(INTERVAL_COUNT)
        excess = self._add_variables(0, is_first * max_import_kw, grid.peak_charge_per_kw / DT)
        paid_kw = np.maximum(np.where(first_indexes == 0, peak_kw, 0), grid.base_peak_kw)
        self._program.require_between(imported - excess[first_indexes], upper=paid_kw)

    def _add_rescheduling_cost(self, grid, target_kw, previous_kw):
        is_charged = (target_kw != 0) & ~np.isnan(previous_kw)
        change = (self.draw_kw[0] - previous_kw)[is_charged]
        import_price, export_price = (
            np.maximum(np.abs(self._get_series(price)), 0.05 * self._account_unit_value)
            for price in (grid.import_price, grid.export_price)
        )
        tariff = np.where(previous_kw > 0, export_price, import_price)
        response_cost = np.where(target_kw < 0, 0.6 * import_price, 0.15 * tariff)
        # The site's draw rises when it imports less.
        for sign, default_cost in ((1, 0.15 * tariff), (-1, response_cost)):
            cost = grid.rescheduling_cost_per_kwh
            distance = self._add_variables(
                0,
                np.where(is_charged, np.inf, 0),
                default_cost if cost is None else cost,
                scale=0.05 * self._get_series(grid.max_import_kw).max(),
            )
            self._program.require_between(change * sign - distance[is_charged], upper=0.0)
