"""A fleet's local step, its division, and what merging its vehicles costs against the exact optimum."""

import argparse
import logging
import time

import numpy as np

from gridquorum.protocol.units import PRICE_SCALE
from gridquorum.site import specification as spec
from gridquorum.site.fleet import grouping
from tests.fleet.depots import START_MS, Depot, create_vehicle, draw_vehicles
from tests.oracle.fleet import add_fleet
from tests.oracle.program import InfeasibleError, Program
from tests.site.builders import adopt_answer, answer_prices, create_planner, create_vector
from tests.site.random_sites import START_INTERVAL, UTC

ROUND_COUNT = 30
LIMITS = spec.ConnectionLimits(50_000)


def measure_ms(function):
    start_s = time.process_time()
    function()
    return 1000 * (time.process_time() - start_s)


def compute_optimal_cost(fleet, prices):
    program = Program()
    mean_kw = add_fleet(program, fleet, {}, UTC, START_INTERVAL, START_MS / 1000)
    program.add_cost(mean_kw, prices)
    try:
        return float(mean_kw.evaluate(program.solve(1e-7)) @ prices)
    except InfeasibleError:
        return np.nan


def compute_rolling_cost(fleet, prices):
    """Each interval follows the latest plan, as it does in a district. The prices repeat daily."""
    planner, cost = create_planner(fleet, limits=LIMITS), 0.0
    for offset, interval in enumerate(range(START_INTERVAL, START_INTERVAL + 96)):
        adopt_answer(planner, interval, np.roll(prices, -offset))
        cost += prices[offset] * planner.list_controls(range(interval, interval + 1))[0].item()
    return cost


def measure_fleet(seed, count, kind, limit_fraction):
    generator = np.random.default_rng(seed)
    vehicles = draw_vehicles(generator, count, kind)
    fleet = spec.EvFleet(limit_fraction * sum(item.max_kw for item in vehicles), 11, 4.2, vehicles=vehicles)
    phase = generator.uniform(0, 2 * np.pi)
    prices = 0.2 + 0.08 * np.sin(np.arange(96) * np.pi / 24 + phase) + generator.normal(0, 0.01, 96)
    depot = Depot(fleet, limits=LIMITS)
    planner = depot.controller.planner
    build_ms = measure_ms(lambda: planner.create_problem(START_INTERVAL))
    problem, steps_ms = planner.create_problem(START_INTERVAL), []
    plan, step_w = problem.find_self_schedule(), create_vector(round(fleet.max_kw * 4000))
    for number in range(1, ROUND_COUNT + 1):
        round_prices = create_vector(np.rint((prices + generator.normal(0, 0.02 / number, 96)) * PRICE_SCALE))
        start_s = time.process_time()
        plan = problem.solve_step(plan.power_w, step_w, round_prices)
        steps_ms.append(1000 * (time.process_time() - start_s))
    power_kw = answer_prices(problem, prices).power_w[0] / 1000
    missing = 1 - power_kw.sum() / 4 / sum(item.energy_kwh for item in vehicles)
    optimal_cost = compute_optimal_cost(fleet, prices)
    rolling_cost = np.nan if np.isnan(optimal_cost) else compute_rolling_cost(fleet, prices)
    gaps = np.array([power_kw @ prices, rolling_cost]) / optimal_cost - 1
    depot.publish(START_INTERVAL, prices)
    division_ms = measure_ms(depot.compute_set_points)
    depot.run_until(10)
    arrival = create_vehicle("extra", 10, 60, 40, max_kw=50)
    arrival_ms = measure_ms(lambda: (depot.report(*vehicles, arrival), depot.compute_set_points()))
    return *100 * gaps, 100 * missing, build_ms, np.median(steps_ms), max(steps_ms), division_ms, arrival_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vehicles", type=int, nargs="+", default=[10, 200])
    parser.add_argument("--lanes", type=int, default=grouping.MAX_LANE_COUNT)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(5))
    arguments = parser.parse_args()
    grouping.MAX_LANE_COUNT = arguments.lanes
    logging.disable(logging.WARNING)
    measure_fleet(0, 3, "night", 1.0)  # Loads the kernels.
    print("mean / worst; %: plan gap, rolling gap, missing; ms: build, step, slowest, division, arrival")
    for count in arguments.vehicles:
        for kind, limit_fraction in (
            ("night", 1.0),
            ("night", 0.45),
            ("night", 0.25),
            ("mixed", 1.0),
            ("mixed", 0.2),
        ):
            results = np.array([measure_fleet(seed, count, kind, limit_fraction) for seed in arguments.seeds])
            cells = "  ".join(f"{item.mean():6.2f} /{item.max():6.2f}" for item in results.T)
            print(f"{count:4} {kind:5} limit {limit_fraction:4.0%}  {cells}")


if __name__ == "__main__":
    main()
