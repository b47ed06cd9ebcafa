"""Solves a whole district's plan as one program."""

import itertools
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.shared_limit import SHARED_LIMIT_ID
from gridquorum.site.specification import ConnectionLimits, Grid, SiteSpecification
from tests.oracle.model import DT, INTERVAL_COUNT, PlanInputs, SiteModel
from tests.oracle.program import Program, sum_affines

SOLVER_TOLERANCE = 1e-9
# A feeder limit of 0 holds only to the rounding of its sites' rows.
MIN_LIMIT_KW = 0.1
UNLIMITED_KW = 1e9


@dataclass
class Optimum:
    """The optimal plan. Held sites have no cost terms."""

    cost: float
    absolute_cost: float
    """The sum of the absolute cost of each device in each interval."""
    draw_kw: dict
    """Site id to its draw, shaped (market, interval)."""
    next_states: dict
    """Site id to its devices' states after the first interval."""
    solution: np.ndarray
    """The value of every variable. The sites' variables come first, in the scenario's order."""
    prices: np.ndarray
    """The shadow prices per kWh, shaped (market, interval)."""


def add_limit_site(scenario):
    """Return `scenario` with any shared limit as a last site, whose grid costs nothing."""
    if (limit := scenario.shared_limit) is None:
        return scenario
    excess_price = limit.excess_price_per_kwh or None
    grid = Grid(limit.max_import_kw, limit.max_export_kw, 0.0, 0.0, 0.0, excess_price_per_kwh=excess_price)
    width_kw = sum(site.electricity.max_draw_kw + site.electricity.max_supply_kw for site in scenario.sites)
    site = SiteSpecification(
        SHARED_LIMIT_ID, electricity=ConnectionLimits(2 * width_kw, 2 * width_kw), devices=(grid,)
    )
    return replace(scenario, sites=(*scenario.sites, site))


def get_feeder_limits(scenario, first_interval):
    """Return by feeder id its lowest and its highest flow in kW, each shaped (market, interval)."""
    limits_by_feeder = {}
    for feeder in scenario.feeders:
        limits_kw = limits_by_feeder[feeder.id] = np.full((2, 2, INTERVAL_COUNT), UNLIMITED_KW)
        for market, limits in enumerate((feeder.electricity, feeder.heat)):
            for side, series in enumerate((limits.max_supply_kw, limits.max_draw_kw) if limits else ()):
                if series is not None:
                    limits_kw[side, market] = scenario.forecast.get_series(
                        series, first_interval, INTERVAL_COUNT
                    )
        limits_kw[0] *= -1
    return limits_by_feeder


def list_path(scenario, site, market):
    """Return the ids of the feeders that carry the site's flow."""
    parents, path = {feeder.id: feeder.parent for feeder in scenario.feeders}, []
    feeder = site.heat_feeder if market and site.heat_feeder else site.feeder
    while feeder is not None:
        path.append(feeder)
        feeder = parents.get(feeder)
    return path


def sum_flows(scenario, rows_kw):
    """Return by feeder id its flow by market and interval, given the rows by site id."""
    flows_kw = defaultdict(lambda: np.zeros((2, INTERVAL_COUNT)))
    for site, market in itertools.product(scenario.sites, (0, 1)):
        for feeder in list_path(scenario, site, market):
            flows_kw[feeder][market] += rows_kw[site.id][market]
    return flows_kw


def compute_overloads(scenario, first_interval, rows_kw):
    """Return by feeder id the most by which the rows, which are by site id, pass one of its limits."""
    overloads_kw, flows_kw = {}, sum_flows(scenario, rows_kw)
    for feeder, (lowest_kw, highest_kw) in get_feeder_limits(scenario, first_interval).items():
        flow_kw = flows_kw[feeder]
        overloads_kw[feeder] = np.abs(
            flow_kw - flow_kw.clip(lowest_kw.clip(max=-MIN_LIMIT_KW), highest_kw.clip(MIN_LIMIT_KW))
        ).max()
    return overloads_kw


def list_feeder_flows(scenario, inputs, models, feeder):
    """Return the feeder's flow in each market."""
    flows_kw = []
    for market in (0, 1):
        site_ids = [site.id for site in scenario.sites if feeder in list_path(scenario, site, market)]
        held_kw = sum((inputs.held_kw[item][market] for item in site_ids if item in inputs.held_kw), 0.0)
        draws_kw = (models[item].draw_kw[market] for item in site_ids if item in models)
        flows_kw.append(sum_affines(draws_kw, INTERVAL_COUNT) + held_kw)
    return flows_kw


def _add_site(program, site, forecast, inputs):
    model = SiteModel(program, site, forecast, inputs)
    for draw, limits in zip(model.draw_kw, (site.electricity, site.heat), strict=True):
        program.require_between(draw, -limits.max_supply_kw, limits.max_draw_kw)
    model.add_grid_margins(site, inputs)
    return model


def solve_best_response(site, forecast, inputs, prices):
    """Return the draw that costs the site least if it pays `prices`, and its devices' cost terms."""
    program = Program()
    model = _add_site(program, site, forecast, inputs)
    for draw, market_prices in zip(model.draw_kw, prices, strict=True):
        program.add_cost(draw, DT * market_prices)
    solution = program.solve(SOLVER_TOLERANCE)
    return np.array([draw.evaluate(solution) for draw in model.draw_kw]), model.compute_cost_terms(solution)


def build_district(scenario, inputs):
    """Return a program without the balance, its models by site id, and each market's excess draw."""
    program = Program()
    sites = [site for site in scenario.sites if site.id not in inputs.held_kw]
    models = {site.id: _add_site(program, site, scenario.forecast, inputs) for site in sites}
    excesses_kw = [
        sum_affines((model.draw_kw[market] for model in models.values()), INTERVAL_COUNT) - free_target_kw
        for market, free_target_kw in enumerate(inputs.target_kw - sum(inputs.held_kw.values()))
    ]
    return program, models, excesses_kw


def build_central(scenario, inputs, imbalance_kw=0.0, imbalance_prices=(0.0, 0.0), price_spread=0.0):
    """Return the program for a plan within `imbalance_kw` of the target, its models and its balance rows.

    The imbalance is bought at `imbalance_prices`, so among several optimal prices the result has the nearest.
    It also costs `price_spread` of their magnitude in both directions. Where only a sum of prices is
    determined, a difference is then shared among them, instead of falling on any one.
    """
    program, models, excesses_kw = build_district(scenario, inputs)
    for feeder, limits_kw in get_feeder_limits(scenario, inputs.first_interval).items():
        for market, flow_kw in enumerate(list_feeder_flows(scenario, inputs, models, feeder)):
            supply_kw, draw_kw = inputs.subtract_margins(feeder, market, limits_kw[:, market] * [[-1], [1]])
            # Rows with UNLIMITED_KW can make the solver diverge.
            lower_kw, upper_kw = (
                item if abs(item).min() < UNLIMITED_KW / 2 else None for item in (-supply_kw, draw_kw)
            )
            program.require_between(flow_kw, lower_kw, upper_kw)
    balance_rows = []
    for excess_kw, prices in zip(excesses_kw, imbalance_prices, strict=True):
        imbalance = program.add_variables(INTERVAL_COUNT, -imbalance_kw, imbalance_kw)
        program.add_cost(imbalance, DT * prices)
        if price_spread:
            magnitude = program.add_variables(INTERVAL_COUNT, 0.0, imbalance_kw)
            program.add_cost(magnitude, DT * price_spread * np.abs(prices))
            for sign in (1.0, -1.0):
                program.require_between(imbalance * sign - magnitude, upper=0.0)
        balance_rows.append(program.require_zero(excess_kw - imbalance))
    return program, models, balance_rows


def solve_central(scenario, inputs=None, *imbalance_terms, **options):
    """Return the optimum for `inputs` (default: the first plan). Plant without a commitment is relaxed."""
    inputs = inputs or PlanInputs(scenario.start_interval)
    program, models, balance_rows = build_central(scenario, inputs, *imbalance_terms, **options)
    sites = [site for site in scenario.sites if site.id in models]
    solution = program.solve(SOLVER_TOLERANCE)

    terms = [model.compute_cost_terms(solution) for model in models.values()]
    draw_kw = {
        site_id: np.array([draw.evaluate(solution) for draw in model.draw_kw])
        for site_id, model in models.items()
    }
    return Optimum(
        cost=float(sum(site_terms.sum() for site_terms in terms)),
        absolute_cost=float(sum(np.abs(site_terms).sum() for site_terms in terms)),
        draw_kw=draw_kw | inputs.held_kw,
        solution=solution,
        prices=np.array([program.multipliers[rows] for rows in balance_rows]) / DT,
        next_states={
            site.id: [
                {
                    key: float(value.evaluate(solution)[0])
                    for key, value in models[site.id].get_state(index, 1).items()
                }
                for index in range(len(site.devices))
            ]
            for site in sites
        },
    )
