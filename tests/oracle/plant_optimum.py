"""Bounds the cost of a district with switchable units and batches from below."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tests.oracle.central import SOLVER_TOLERANCE, build_central
from tests.oracle.mixed_integer import solve_mixed
from tests.oracle.plant_rules import count_starts, is_plant, is_switchable
from tests.oracle.program import InfeasibleError

# Of the absolute cost terms. HiGHS stops at this distance between its plan and its bound.
SOLVER_GAP = 0.0005
# The most by which one plan may cost more than the bound.
MAX_GAP, MAX_OUTAGE_GAP, MAX_LARGE_GAP, LARGE_SITE_COUNT = 0.03, 0.05, 0.005, 400


class PlantOptimum(NamedTuple):
    lower_bound: float
    # The sum of the absolute cost terms of the best plan, or of the relaxation if there is none.
    absolute_cost: float
    # Of the best plan; None without one. `commitments` is by site id and device index.
    cost: float | None = None
    commitments: dict | None = None

    def compute_gap(self, cost):
        return float(cost - self.lower_bound) / self.absolute_cost


def get_max_gap(site_count, is_after_outage):
    if is_after_outage:
        return MAX_OUTAGE_GAP
    return MAX_LARGE_GAP if site_count >= LARGE_SITE_COUNT else MAX_GAP


def list_attempts(limits, max_gap):
    """A miss may be the bound's fault, so HiGHS gets more time before it counts."""
    return [(limits, max_gap), (limits.extend_timeout(), max_gap)]


def refine_bound(scenario, inputs, cost, attempts):
    """Each attempt has its limits, and the gap of `cost` that needs no further one."""
    for limits, max_gap in attempts:
        optimum = solve_plant_optimum(scenario, inputs, limits)
        is_solved = optimum.cost is not None and optimum.compute_gap(optimum.cost) <= 2 * SOLVER_GAP
        if is_solved or optimum.compute_gap(cost) <= max_gap:
            break
    return optimum


def solve_plant_optimum(scenario, inputs, limits=None, imbalance_kw=0.0):
    """Without `limits`, the bound is the relaxation's. With them, InfeasibleError proves infeasibility."""
    program, models, _ = build_central(scenario, inputs, imbalance_kw)

    def sum_costs(solution):
        terms = np.concatenate([model.compute_cost_terms(solution) for model in models.values()])
        return float(terms.sum()), float(np.abs(terms).sum())

    try:
        # The minimum times barely raise the relaxation's cost, and take up to 20 times as long.
        relaxed_solution = program.solve(SOLVER_TOLERANCE, ignores_wide_rows=True)
        optimum = PlantOptimum(*sum_costs(relaxed_solution))
    except InfeasibleError:
        # Clarabel also gives up on feasible programs, so only HiGHS's proof counts.
        relaxed_solution, optimum = None, PlantOptimum(-np.inf, 1.0)
    if limits is None:
        return optimum
    solution, lower_bound = solve_mixed(program, limits, SOLVER_GAP * optimum.absolute_cost, relaxed_solution)
    lower_bound = max(lower_bound, optimum.lower_bound)
    if solution is None:
        return optimum._replace(lower_bound=lower_bound)
    commitments = {
        (site_id, index): on.evaluate(solution) > 0.5
        for site_id, model in models.items()
        for index, on in model.on_vectors.items()
    }
    cost, absolute_cost = sum_costs(solution)
    return PlantOptimum(lower_bound, absolute_cost, cost, commitments)


def list_planned_plant(scenario, inputs):
    """Yield the site, the device index and the state of each unit and batch that is in service."""
    for site in scenario.sites:
        for index, (device, state) in enumerate(zip(site.devices, inputs.get_states(site), strict=True)):
            if is_plant(device) and site.id not in inputs.held_kw and not state.get("out_of_service"):
                yield site, index, state


def fix_commitments(scenario, inputs, commitments):
    """Return `inputs` with `commitments`, which are by site id and device index. None frees a device."""
    states = {site.id: list(inputs.get_states(site)) for site in scenario.sites}
    for (site_id, index), commitment in commitments.items():
        states[site_id][index] = states[site_id][index] | {"commitment": commitment}
    return replace(inputs, states=states)


def count_unit_starts(scenario, inputs, commitments, interval_count=None):
    """Return the starts of all switchable units in the plan's first `interval_count` intervals."""
    return sum(
        count_starts(site.devices[index], state, commitments[site.id, index][:interval_count])
        for site, index, state in list_planned_plant(scenario, inputs)
        if is_switchable(site.devices[index]) and (site.id, index) in commitments
    )
