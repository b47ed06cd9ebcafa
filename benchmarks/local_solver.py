"""Times the sites' local steps in whole solves, and checks convexity and balance in each.

OPENBLAS_NUM_THREADS=1 python benchmarks/local_solver.py SCENARIO_DIRECTORY [--solves 2] [--min-rounds 0]
"""

import argparse
import gc
import time
from pathlib import Path

import numpy as np

from gridquorum.market import convexity, exchange
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import VECTOR_SHAPE
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.planner import SitePlanner

PROCESS_COUNT = 31
MIN_COLD_ROUND_COUNT = 24
FORCED_CLOSING_ROUND = 60


def time_call(function, *arguments):
    """Return the result and the CPU time in ms."""
    start = time.thread_time()
    return function(*arguments), 1000 * (time.thread_time() - start)


def run_solve(problems, state, min_round_count, tolerance_w):
    """Return the last plans, the exchange's last state, and the CPU time in ms by round and site."""
    sites, is_accepted = np.arange(len(problems)), np.ones(len(problems), dtype=bool)
    history = convexity.History.create(state.weights.shape)
    times_ms, is_closing = [], False
    while True:
        round_number = len(times_ms) + 1
        request = state.requests
        steps = zip(problems, request.reference_w, request.step_w, strict=True)
        results = [time_call(problem.solve_step, *vectors, request.prices) for problem, *vectors in steps]
        plans, round_ms = zip(*results, strict=True)
        times_ms.append(round_ms)
        power_w = np.array([plan.power_w for plan in plans], dtype=np.int64)
        answers = convexity.derive_answers(power_w, request.reference_w, request.step_w, request.prices)
        if history.find_violations(sites, answers).any():
            raise SystemExit(f"the convexity check rejected an answer in round {round_number}")
        history = history.append(sites, answers)
        target_w = np.zeros(VECTOR_SHAPE, dtype=np.int64)
        state = exchange.update_exchange(
            state, power_w, target_w, is_accepted, ~is_accepted, round_number > 1
        )
        is_closing |= round_number >= min_round_count and (
            round_number >= FORCED_CLOSING_ROUND or exchange.has_converged(answers, state.requests.prices)
        )
        if is_closing and np.abs(power_w.sum(0)).max() <= tolerance_w:
            return plans, state, np.array(times_ms)
        if state.level == exchange.MIN_LEVEL:
            raise SystemExit(f"the solve did not balance in {round_number} rounds")
        state = exchange.set_level(state, exchange.reduce_level(state.level) if is_closing else state.level)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("--solves", type=int, default=2)
    parser.add_argument("--min-rounds", type=int, default=0)
    options = parser.parse_args()
    scenario = load_scenario(options.scenario_directory)
    planners = [SitePlanner(site, scenario.forecast, scenario.start_interval) for site in scenario.sites]
    width_w = np.array([[[item.upper_w - item.lower_w] for item in site.limits] for site in scenario.sites])
    gc.disable()  # A full collection over a whole district takes 50 ms, and would be charged to one site.

    print("CPU ms   rounds  create_problem  mean step  slowest site  slowest process  ... in round 1")
    warm_start = None
    for solve in range(options.solves):
        first_interval = scenario.start_interval + solve
        problems, create_ms = zip(
            *(time_call(item.create_problem, first_interval) for item in planners), strict=True
        )
        state = exchange.start_exchange(MarketParameters(), width_w, warm_start, first_interval)
        min_round_count = max(options.min_rounds, 0 if warm_start else MIN_COLD_ROUND_COUNT)
        plans, state, times_ms = run_solve(
            problems, state, min_round_count, 1000 * scenario.balance_tolerance_kw
        )
        process_ms = np.max(
            [times_ms[:, index::PROCESS_COUNT].sum(1) for index in range(PROCESS_COUNT)], axis=0
        )
        print(
            f"solve {solve + 1:<3}{len(times_ms):6}{np.mean(create_ms):16.2f}{times_ms.mean():11.3f}"
            f"{times_ms.max(1).mean():14.2f}{process_ms.mean():17.2f}{process_ms[0]:16.2f}"
        )
        for planner, plan in zip(planners, plans, strict=True):
            planner.adopt_plan(first_interval, plan)
        warm_start = state.get_warm_start(first_interval)


if __name__ == "__main__":
    main()
