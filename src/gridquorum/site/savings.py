"""A site's cost for one day's plan, in the district and as it would be alone. Only the site can compute it.

Alone, the site plans the same day from the same states, and trades electricity at the utility's tariff. It
delivers and pays for the same heat both ways, since heat has no supplier outside the district.
"""

from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import structs

from gridquorum.client import VerifiedRow
from gridquorum.common.device_state import State
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.encoding import PowerVector, Vector64, decode_power_vector
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, INTERVAL_HOURS, FloatArray, Int64Array
from gridquorum.site.devices import create_model
from gridquorum.site.devices.model import PlanContext, convert_state
from gridquorum.site.forecast import Forecast
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import MAX_TRACKING_ERROR_W, W_PER_KW, DeviceInput, LocalPlan, LocalProblem
from gridquorum.site.rounding import Patterns, RoundingGoal, solve_committed
from gridquorum.site.specification import ConnectionLimits, Grid, SiteSpecification, Tariff


class DayPlan(msgspec.Struct, frozen=True):
    """A row with its prices, and by device what it was planned from."""

    first_interval: int
    power_w: PowerVector
    prices: Vector64
    origin_interval: int
    states: list[State]
    outage_lengths: list[int]
    # By the index of a switchable device. Empty if the plan behind the row is lost.
    patterns: dict[int, list[bool]] = {}


class DayCosts(NamedTuple):
    """Each cost has the devices' own, such as fuel and discomfort, and payments. Arrays are by interval."""

    cost: float
    standalone_cost: float
    draw_kw: FloatArray
    standalone_draw_kw: FloatArray
    # How far the site's price is above the import price, or below the export price.
    congestion_prices: FloatArray


def get_day_number(genesis: Genesis, interval: int) -> int:
    return (interval - genesis.first_interval) // HORIZON


def create_day_plan(
    genesis: Genesis, planner: SitePlanner, verified: VerifiedRow, previous_interval: int | None
) -> DayPlan | None:
    """Call after adopting a row. Return its plan if it is a day's first, or replaces that one."""
    row, outcome = verified.row, verified.header.outcome
    first_interval = row.first_interval
    if previous_interval not in (None, first_interval) and (
        get_day_number(genesis, first_interval) <= get_day_number(genesis, previous_interval or 0)
    ):
        return None
    # During a solve, a header has that solve's prices.
    is_correction = outcome.schedule is not None and outcome.schedule.corrected_interval is not None
    if outcome.open_solve is not None or is_correction or first_interval < planner.first_interval:
        return None
    if row.is_held:
        return None
    # An input that arrived during the solve does not fit the row, which would bear its violation costs.
    if (problem := planner.bid_problem) is not None:
        inputs = [(device.state, device.outage_length) for device in problem.devices]
    else:
        lengths = [timeline.get_outage_length(first_interval) for timeline in planner.timelines]
        inputs = list(zip(planner.project_states(first_interval), lengths, strict=True))
    return DayPlan(
        first_interval,
        row.power_w,
        row.add_premiums(outcome.prices),
        planner.origin_interval,
        [convert_state(state) for state, _ in inputs],
        [outage_length for _, outage_length in inputs],
        {} if problem is None else {index: item.tolist() for index, item in problem.patterns.items()},
    )


def compare_costs(
    parameters: MarketParameters, site: SiteSpecification, forecast: Forecast, tariff: Tariff, day: DayPlan
) -> DayCosts:
    has_supplier, site = site.tariff is not None, structs.replace(site, tariff=None)
    unit, power_w = parameters.account_unit, decode_power_vector(day.power_w)
    cap = unit.value * parameters.billing.price_cap_micros_per_kwh / MICROS_PER_CURRENCY
    prices = unit.convert_prices(day.prices).clip(-cap, cap)
    devices = [
        DeviceInput(create_model(device, day.origin_interval), state, outage_length)
        for device, state, outage_length in zip(site.devices, day.states, day.outage_lengths, strict=True)
    ]
    context = PlanContext(forecast, day.first_interval, account_unit_value=unit.value)
    patterns = {index: np.array(item) for index, item in day.patterns.items()}
    plan = _find_cheapest_plan(LocalProblem(site, context, devices), power_w, patterns)

    # Alone, the site has a grid connection of its own in place of the district's electricity market.
    limits = site.electricity
    grid = Grid(limits.max_draw_kw, limits.max_supply_kw, tariff.import_price, tariff.export_price)
    standalone_problem = LocalProblem(
        structs.replace(site, electricity=ConnectionLimits()),
        PlanContext(forecast, day.first_interval, account_unit_value=unit.value),
        [*devices, DeviceInput(create_model(grid, day.origin_interval), None, 0)],
    )
    standalone = _find_cheapest_plan(standalone_problem, power_w * np.array([[0], [1]]), patterns)
    import_kw, export_kw = standalone.get_controls()[-1]

    payments = INTERVAL_HOURS * (prices * power_w).sum(axis=1) / W_PER_KW
    import_prices, export_prices = map(context.get_series, (tariff.import_price, tariff.export_price))
    draw_kw = power_w[ELECTRICITY] / W_PER_KW
    congestion_prices = prices[ELECTRICITY] - prices[ELECTRICITY].clip(export_prices, import_prices)
    if has_supplier:
        supplier_prices = np.where(draw_kw > 0, import_prices, np.minimum(export_prices, import_prices))
        payments[ELECTRICITY] += INTERVAL_HOURS * draw_kw @ supplier_prices
        congestion_prices = prices[ELECTRICITY]
    return DayCosts(
        plan.compute_cost() + float(payments.sum()),
        standalone.compute_cost() + float(payments[HEAT]),
        draw_kw,
        import_kw - export_kw,
        congestion_prices,
    )


def _find_cheapest_plan(problem: LocalProblem, power_w: Int64Array, patterns: Patterns) -> LocalPlan:
    """Switchable devices keep `patterns`, unless others deliver `power_w` as well and cost less."""
    plans = [
        solve_committed(problem, lambda item: item.find_nearest_plan(power_w), RoundingGoal(), planned)
        for planned in ([patterns, {}] if patterns else [patterns])
    ]
    errors_w = [max(np.abs(plan.power_w - power_w).max(), MAX_TRACKING_ERROR_W) for plan in plans]
    return min(zip(errors_w, plans, strict=True), key=lambda item: (item[0], item[1].compute_cost()))[1]
