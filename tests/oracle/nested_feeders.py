"""Gives a district a seeded tree of feeders, whose limits bind on several levels at once."""

import numpy as np
from msgspec.structs import replace

from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from tests.oracle.central import (
    SOLVER_TOLERANCE,
    build_district,
    get_feeder_limits,
    list_feeder_flows,
    solve_central,
    sum_flows,
)
from tests.oracle.comparison import get_premiums
from tests.oracle.model import DT, INTERVAL_COUNT, PlanInputs
from tests.oracle.program import InfeasibleError

LEVEL_COUNT = 4
HEAT_FEEDER_PROBABILITY = 0.3
LIMIT_PROBABILITY = 0.8
# A lower peak is not worth a limit.
MIN_RELIEF_KW = 5.0
SLACK_FRACTION = 0.00005
MIN_SLACK_KW = 0.01
SIGNS = (1, -1)


def nest_feeders(scenario, start_interval, seed):
    """The first plan stays feasible. Later ones may not."""
    random = np.random.default_rng([seed, LEVEL_COUNT])
    scenario = _attach_sites(random, scenario)
    try:
        return _limit_feeders(random, scenario, PlanInputs(start_interval))
    except InfeasibleError:
        return scenario


def _attach_sites(random, scenario):
    """The first feeders are a chain of every level. Some feeders get no sites of their own."""
    depths, feeders = {None: 0}, []
    for index in range(LEVEL_COUNT + random.integers(1, 3 + len(scenario.sites) // 10)):
        parents = [name for name, depth in depths.items() if depth < LEVEL_COUNT]
        parent = parents[-1 if index < LEVEL_COUNT else random.integers(len(parents))]
        feeders.append(FeederSpecification(f"feeder-{random.integers(10**6)}-{index}", parent=parent))
        depths[feeders[-1].id] = depths[parent] + 1
    parents = {feeder.parent for feeder in feeders}
    names = [feeder.id for feeder in feeders if feeder.id not in parents or random.random() < 0.5]

    def attach_site(site):
        if any(device.type_name == "grid" for device in site.devices):
            return site
        feeder, heat_feeder = map(str, random.choice(names, 2))
        has_heat_feeder = random.random() < HEAT_FEEDER_PROBABILITY
        return replace(site, feeder=feeder, heat_feeder=heat_feeder if has_heat_feeder else None)

    return replace(scenario, sites=tuple(map(attach_site, scenario.sites)), feeders=tuple(feeders))


def _limit_feeders(random, scenario, inputs):
    """Each limit is between the peak of the optimum and that of the plan with the lowest peaks."""
    optimal_kw = sum_flows(scenario, solve_central(scenario, inputs).draw_kw)
    program, models, excesses_kw = build_district(scenario, inputs)
    program.clear_costs()
    for excess_kw in excesses_kw:
        program.require_zero(excess_kw)
    peaks_kw = {}
    for feeder in scenario.feeders:
        for market, flow_kw in enumerate(list_feeder_flows(scenario, inputs, models, feeder.id)):
            for sign in SIGNS:
                peak_kw = (sign * optimal_kw[feeder.id][market]).max()
                if peak_kw > MIN_RELIEF_KW and random.random() < LIMIT_PROBABILITY:
                    variable = program.add_variables(1, 0, peak_kw + MIN_RELIEF_KW)
                    program.add_cost(variable, 1 / peak_kw)
                    program.require_between(
                        flow_kw * sign - variable[np.zeros(INTERVAL_COUNT, int)], upper=0.0
                    )
                    peaks_kw[feeder.id, market, sign] = peak_kw, variable
    solution, limits_kw = program.solve(SOLVER_TOLERANCE), {}
    for key, (peak_kw, variable) in peaks_kw.items():
        if (relief_kw := peak_kw - float(variable.evaluate(solution)[0])) > MIN_RELIEF_KW:
            limits_kw[key] = round(peak_kw - random.uniform(0.2, 0.8) * relief_kw, 3)

    def limit_feeder(feeder):
        pairs = [[limits_kw.get((feeder.id, market, sign)) for sign in SIGNS] for market in (0, 1)]
        electricity, heat = (FlowLimits(*pair) if any(pair) else None for pair in pairs)
        return replace(feeder, electricity=electricity, heat=heat)

    return replace(scenario, feeders=tuple(map(limit_feeder, scenario.feeders)))


def measure_slack_cost(driver):
    """Return what the schedule pays for aiming below its limits, relative to the optimum as the cost gap is.

    docs/feeders.md states that slack, which the optimum does not keep.
    """
    cost, limits_kw = 0.0, get_feeder_limits(driver.scenario, driver.interval)
    for feeder, premium in get_premiums(driver).items():
        limit_kw = np.abs(np.where(premium > 0, *limits_kw[feeder][::-1]))
        cost += DT * np.sum(np.abs(premium) * np.maximum(SLACK_FRACTION * limit_kw, MIN_SLACK_KW))
    return (
        cost
        / solve_central(
            driver.scenario, driver.describe_inputs(), driver.scenario.balance_tolerance_kw
        ).absolute_cost
    )


def count_binding_levels(driver):
    """Return the most premiums on one path in one market and interval of the schedule."""
    premiums = [(feeder, premium != 0) for feeder, premium in driver.state.schedule.plan.premiums]
    return int(
        driver.state.roster.topology.tree.get_node_prices(np.zeros((2, INTERVAL_COUNT), int), premiums).max()
    )
