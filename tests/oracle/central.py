"""Solves a whole district's plan as one program."""

from dataclasses import dataclass

import numpy as np

from tests.oracle.model import INTERVAL_COUNT, PlanInputs, SiteModel
from tests.oracle.program import Program, sum_affines

SOLVER_TOLERANCE = 1e-9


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


def solve_central(scenario, inputs=None, imbalance_kw=0.0):
    """Return the optimum for `inputs` (default: the first plan) within `imbalance_kw` of the target."""
    inputs = inputs or PlanInputs(scenario.start_interval)
    program = Program()
    sites = [site for site in scenario.sites if site.id not in inputs.held_kw]
    models = {site.id: SiteModel(program, site, scenario.forecast, inputs) for site in sites}
    for site in sites:
        for draw, limits in zip(models[site.id].draw_kw, (site.electricity, site.heat), strict=True):
            program.require_between(draw, -limits.max_supply_kw, limits.max_draw_kw)
    for market, free_target_kw in enumerate(inputs.target_kw - sum(inputs.held_kw.values())):
        total = sum_affines((model.draw_kw[market] for model in models.values()), INTERVAL_COUNT)
        imbalance = program.add_variables(INTERVAL_COUNT, -imbalance_kw, imbalance_kw)
        program.require_zero(total - imbalance - free_target_kw)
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
