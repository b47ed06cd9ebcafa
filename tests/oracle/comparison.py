"""Compares a driver's schedule and prices with those of the central solver, with its commitments fixed."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from gridquorum.market.solve.site_tracker import MAX_STALE_ROUND_COUNT
from gridquorum.protocol.units import PRICE_SCALE
from tests.oracle.central import (
    SOLVER_TOLERANCE,
    build_district,
    compute_overloads,
    list_feeder_flows,
    list_path,
    solve_central,
)
from tests.oracle.model import DT, INTERVAL_COUNT
from tests.oracle.plant_optimum import fix_commitments
from tests.oracle.program import InfeasibleError
from tests.oracle.site_fit import fit_site

MAX_COST_GAP, MAX_LOST_OPPORTUNITY, MAX_PRICE_ERROR = 0.001, 0.002, 0.05
# Small enough to change no optimum, and large enough for the solver to resolve.
ROUNDING_KW = 0.02
# In units of account, in which a typical kWh costs 0.06 to 0.6. A price of 0 has no relative error.
MIN_REFERENCE_PRICE = 0.06
# Selects among the optimal prices. It counts towards MAX_PRICE_ERROR, and is not added to it.
SHARED_PRICE_SPREAD = 0.01


class Comparison(NamedTuple):
    # Both are relative to the sum of the optimum's absolute cost terms.
    cost_gap: float
    # What the sites would gain by leaving the schedule at its prices.
    lost_opportunity: float
    # By market and interval: the relative distance from the nearest optimal prices.
    price_errors: np.ndarray
    # The most by which a site's devices miss its row. The costs are those of the nearest that they can do.
    deviation_kw: float


def is_feasible(driver, imbalance_kw=0.0):
    try:
        solve_central(driver.scenario, driver.describe_solved_inputs(), imbalance_kw)
    except InfeasibleError:
        return False
    return True


def measure_schedule(driver):
    """Raises InfeasibleError if no plan balances exactly.

    Nobody pays more than `infeasible_price`, so the optimum leaves the plan's imbalance at that price too.
    The lost opportunity and the price errors show whether any site could have removed it for less.
    """
    scenario, plan = driver.scenario, driver.state.schedule.plan
    inputs, prices = _describe_inputs(driver), _get_prices(driver)
    is_at_max_price = np.abs(plan.prices) == driver.genesis.parameters.infeasible_price
    signs, premiums = np.sign(plan.prices) * is_at_max_price, get_premiums(driver)
    shortage_kw = signs * (plan.power_w.sum(0) / 1000 - inputs.target_kw)
    inputs.target_kw = inputs.target_kw + signs * shortage_kw.clip(0, scenario.balance_tolerance_kw)
    optimum = solve_central(scenario, inputs, ROUNDING_KW, prices)
    fits = _fit_sites(driver, inputs).values()
    cost = sum(fit.cost for fit in fits)
    optimal_cost = optimum.cost + DT * np.vdot(prices, sum(optimum.draw_kw.values()) - inputs.target_kw)
    imbalance_value = DT * np.vdot(prices, plan.power_w.sum(0) / 1000 - inputs.target_kw)
    for site, row_w in zip(scenario.sites, plan.power_w, strict=True):
        imbalance_value += DT * np.sum(_sum_premiums(scenario, site, premiums) * row_w / 1000)
    lost_opportunity = cost + imbalance_value - _compute_dual_bound(scenario, inputs, prices, premiums)
    return Comparison(
        (cost - optimal_cost) / optimum.absolute_cost,
        lost_opportunity / optimum.absolute_cost,
        _compare_prices(driver, optimum),
        max(fit.deviation_kw for fit in fits),
    )


def list_broken_limits(driver):
    """Return the names of the feeder limits and of the balance that the schedule breaks."""
    scenario, power_kw = driver.scenario, driver.state.schedule.plan.power_w / 1000
    rows_kw = {site.id: row_kw for site, row_kw in zip(scenario.sites, power_kw, strict=True)}
    excesses_kw = {
        f"overload: {feeder}": overload_kw
        for feeder, overload_kw in compute_overloads(scenario, driver.interval, rows_kw).items()
    }
    imbalance_kw = np.abs(power_kw.sum(0) - driver.shift_w / 1000).max()
    excesses_kw["imbalance"] = imbalance_kw - scenario.balance_tolerance_kw
    return [name for name, excess_kw in excesses_kw.items() if excess_kw > 1e-6]


def measure_rows(driver):
    """Return the rows' cost with their imbalance at the prices, their deviations in kW, and the inputs."""
    inputs, plan = _describe_inputs(driver), driver.state.schedule.plan
    fits = _fit_sites(driver, inputs)
    imbalance_value = DT * np.vdot(_get_prices(driver), plan.power_w.sum(0) / 1000 - inputs.target_kw)
    return (
        sum(fit.cost for fit in fits.values()) + imbalance_value,
        {site_id: fit.deviation_kw for site_id, fit in fits.items()},
        replace(driver.describe_inputs(), held_kw=inputs.held_kw),
    )


def _fit_sites(driver, inputs):
    scenario, prices, premiums = driver.scenario, _get_prices(driver), get_premiums(driver)
    return {
        site.id: fit_site(
            site, scenario.forecast, inputs, row_w / 1000, prices + _sum_premiums(scenario, site, premiums)
        )
        for site, row_w in zip(scenario.sites, driver.state.schedule.plan.power_w, strict=True)
        if site.id not in inputs.held_kw
    }


def measure_price_error(driver, price_errors):
    """Return the largest of `price_errors`, unless that is a miss. Then return the distance from the nearest
    prices that are optimal for a target within the balance tolerance, since those are not unique."""
    error, tolerance_kw = price_errors.max(), driver.scenario.balance_tolerance_kw
    for spread in (0.0, SHARED_PRICE_SPREAD):
        if error > MAX_PRICE_ERROR:
            terms = _describe_inputs(driver), tolerance_kw, _get_prices(driver), spread
            error = _compare_prices(driver, solve_central(driver.scenario, *terms)).max()
    return error


def measure_stall_error(driver):
    """Return the price error against the optimum in which every site that has bid would still answer."""
    inputs = _describe_inputs(driver, driver.stop_rounds == 1)
    terms = inputs, driver.scenario.balance_tolerance_kw, _get_prices(driver), SHARED_PRICE_SPREAD
    try:
        return _compare_prices(driver, solve_central(driver.scenario, *terms)).max()
    except InfeasibleError:
        return np.inf


def _describe_inputs(driver, is_held=None):
    inputs, plan = driver.describe_inputs(), driver.state.schedule.plan
    if is_held is None:
        last_round = driver.solve_end.round_count if driver.solve_end else 0
        is_stale = driver.stop_rounds < last_round - MAX_STALE_ROUND_COUNT
        is_held = (plan.rounds == 0) | (is_stale & ~driver.is_proved)
    for site in np.flatnonzero(is_held):
        inputs.held_kw[driver.scenario.sites[site].id] = plan.power_w[site] / 1000
    return fix_commitments(driver.scenario, inputs, driver.list_commitments())


def _get_prices(driver):
    return driver.state.schedule.plan.prices * driver.genesis.parameters.account_unit.value / PRICE_SCALE


def get_premiums(driver):
    scale = driver.genesis.parameters.account_unit.value / PRICE_SCALE
    premiums = driver.state.schedule.plan.premiums
    return {driver.genesis.feeders[feeder].feeder: premium * scale for feeder, premium in premiums}


def _sum_premiums(scenario, site, premiums):
    total = np.zeros((2, INTERVAL_COUNT))
    for market in (0, 1):
        for feeder in premiums.keys() & list_path(scenario, site, market):
            total[market] += premiums[feeder][market]
    return total


def _compare_prices(driver, optimum):
    min_price = MIN_REFERENCE_PRICE * driver.genesis.parameters.account_unit.value
    return np.abs(_get_prices(driver) - optimum.prices) / np.maximum(np.abs(optimum.prices), min_price)


def _compute_dual_bound(scenario, inputs, prices, premiums):
    """Return the cost of the sites' best responses to `prices`, with their net payments."""
    program, models, excesses_kw = build_district(scenario, inputs)
    for feeder, premium in premiums.items():
        excesses_kw += list_feeder_flows(scenario, inputs, models, feeder)
        prices = np.concatenate((prices, premium))
    for excess_kw, market_prices in zip(excesses_kw, prices, strict=True):
        program.add_cost(excess_kw, DT * market_prices)
    solution = program.solve(SOLVER_TOLERANCE)
    payments = DT * np.vdot(prices, [excess_kw.evaluate(solution) for excess_kw in excesses_kw])
    return payments + sum(model.compute_cost_terms(solution).sum() for model in models.values())
