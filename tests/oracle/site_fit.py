"""Finds the device set-points behind one site's row of a schedule."""

from dataclasses import dataclass

import numpy as np

from tests.oracle.model import DT, INTERVAL_COUNT, MARKETS, SiteModel
from tests.oracle.program import InfeasibleError, Program

MAX_DEVIATION_KW = 0.002
ROW_ROUNDING_KW = 0.0005
SOLVER_TOLERANCE = 1e-9
# Added to the plan's highest price, so that a row's rounding is used only where the devices need it.
DEVIATION_COST_PER_KWH = 1000.0
STATE_TOLERANCES = {"stored_kwh": 0.005, "remaining_kwh": 0.005, "output_kw": 0.005, "temperature_c": 0.002}


@dataclass
class SiteFit:
    deviation_kw: float
    """The largest distance between the row and the nearest draw that the devices can make."""
    cost: float


def fit_site(site, forecast, inputs, row_kw, prices=None):
    """Return how closely the site's devices can follow `row_kw`, and their least cost of doing so.

    With `prices`, the site buys or sells the rounding of `row_kw` at them, and curtails no load for it.
    """
    program = Program()
    model = SiteModel(program, site, forecast, inputs)
    deviations = _list_deviations(model, row_kw)
    if not any(draw.terms for draw in model.draw_kw):
        return SiteFit(_measure_deviation_kw(deviations, None), 0.0)
    bound = _bound_deviations(program, deviations)
    max_price = 0.0 if prices is None else np.abs(prices).max()
    priced_deviations = [] if prices is None else list(zip(deviations, DT * prices, strict=True))
    if priced_deviations:
        program.require_between(bound, lower=ROW_ROUNDING_KW)
    for deviation, weights in priced_deviations:
        program.add_cost(deviation, weights)
    program.add_cost(bound, (DEVIATION_COST_PER_KWH + 4 * max_price) * DT * INTERVAL_COUNT)
    solution = program.solve(SOLVER_TOLERANCE)
    deviation_kw = _measure_deviation_kw(deviations, solution)
    if deviation_kw > MAX_DEVIATION_KW / 2 and priced_deviations:
        # With the lower bound ROW_ROUNDING_KW, the solver's error can exceed MAX_DEVIATION_KW at 40 MW.
        deviation_kw = fit_site(site, forecast, inputs, row_kw).deviation_kw
    elif deviation_kw > MAX_DEVIATION_KW / 2:
        deviation_kw = _minimize_deviation_kw(program, deviations, bound)
    payment = sum(np.vdot(weights, deviation.evaluate(solution)) for deviation, weights in priced_deviations)
    return SiteFit(deviation_kw, float(model.compute_cost_terms(solution).sum() + payment))


def is_state_reachable(site, forecast, inputs, row_kw, elapsed_count, next_states):
    """Return whether set-points that follow `row_kw` reach `next_states` in `elapsed_count` intervals."""
    program = Program()
    model = SiteModel(program, site, forecast, inputs)
    has_state = False
    for device_index, next_state in enumerate(next_states):
        for key, value in model.get_state(device_index, elapsed_count).items():
            if next_state.get(key) is not None:
                tolerance = STATE_TOLERANCES[key] * elapsed_count
                program.require_between(value - next_state[key], -tolerance, tolerance)
                has_state = True
            elif key != "output_kw" or getattr(site.devices[device_index], "ramp_kw", None) is not None:
                return False
    if not has_state:
        return True
    # A site may re-plan the later intervals, so only the elapsed ones are compared.
    deviations = [deviation[:elapsed_count] for deviation in _list_deviations(model, row_kw)]
    try:
        return (
            _minimize_deviation_kw(program, deviations, _bound_deviations(program, deviations))
            <= MAX_DEVIATION_KW
        )
    except InfeasibleError:
        return False


def _list_deviations(model, row_kw):
    return [model.draw_kw[market] - row_kw[market] for market in range(len(MARKETS))]


def _bound_deviations(program, deviations):
    """Return one variable that bounds the deviation in every interval and market that has a choice."""
    bound = program.add_variables(1, lower=0)
    for deviation in deviations:
        if deviation.terms:
            repeated = bound[np.zeros(len(deviation.constant), dtype=int)]
            program.require_between(deviation - repeated, upper=0.0)
            program.require_between(deviation + repeated, lower=0.0)
    return bound


def _minimize_deviation_kw(program, deviations, bound):
    program.clear_costs()
    program.add_cost(bound, 1000.0)
    # The solver may pass a variable's bounds by its relative tolerance, which would hide an excess.
    lower, upper, _ = program.get_bounds()
    return _measure_deviation_kw(deviations, program.solve(SOLVER_TOLERANCE).clip(lower, upper))


def _measure_deviation_kw(deviations, solution):
    return max(float(np.abs(deviation.evaluate(solution)).max()) for deviation in deviations)
