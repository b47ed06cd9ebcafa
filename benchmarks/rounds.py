"""Counts the rounds of whole solves: the real market and site planners in one process, without consensus.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.rounds 400:winter:31 100:summer:32 SCENARIO_DIRECTORY --check

A district is a scenario directory, SITES:SEASON:SEED for a generated one, or random:SEED for a small one
with arbitrary devices and tariffs. Each letter of --steps is a solve after the cold one: r rolls, d shifts
the target by up to 4% of the draw, and o rolls while the energy centre's CHP units fail or return. --check
measures every schedule with the central oracle.
"""

import argparse
import logging
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import structs

from gridquorum import market
from gridquorum.market.solve.lifecycle import start_solve
from gridquorum.protocol.encoding import decode, decode_vector32, decode_vector64, encode_vector32
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.outcome import Reason, Request, Trigger
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid, Fallback
from gridquorum.protocol.steps import decode_steps
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.simulation.founding import found_district
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.devices import create_model
from gridquorum.site.planner import SitePlanner
from tests.oracle.central import solve_central
from tests.oracle.model import DT, PlanInputs
from tests.oracle.site_fit import fit_site
from tests.scenario.random_districts import RandomDistrict

ROUND_MS = 50
SHIFT_INTERVAL_COUNT = 8
# A step so large that the answer is the site's best response to the prices.
FREE_STEP_PER_WIDTH = 10_000
KINDS = {"c": "cold", "r": "roll", "d": "drift", "o": "outage"}
FAULTS = {
    "none": "every site answers every round",
    "missing": "20% of the bids are lost at random",
    "silent": "10% of the sites never answer",
    "late": "10% of the sites and the energy centre answer 1 to 3 rounds late",
    "grid": "the grid connection misses 12 of every 30 rounds",
}


class Result(NamedTuple):
    kind: str
    round_count: int
    is_published: bool
    execution_ms: list
    cost_gap: float = np.nan
    # What the sites would gain by leaving the schedule at its prices, relative to the cost like the gap.
    lost_opportunity: float = np.nan


class Driver:
    def __init__(self, scenario, start_interval, fault="none", min_round_count=0):
        parameters = MarketParameters(min_round_count=min_round_count)
        district = found_district(scenario, [("localhost", 1)], parameters, b"benchmark")
        self.genesis = structs.replace(district.genesis, first_interval=start_interval)
        self.scenario, self.fault, self.interval = scenario, fault, start_interval
        self.keys = [keys.bidding for keys in district.keys.sites]
        self.planners = [SitePlanner(site, scenario.forecast, start_interval) for site in scenario.sites]
        for planner in self.planners:
            planner.account_unit_value = self.genesis.parameters.account_unit.value
        self.random = np.random.default_rng(scenario.seed)
        self.is_centre = np.array([site.kind == "energy_centre" for site in scenario.sites])
        self.is_grid = np.array([card.is_grid_connection for card in self.genesis.sites])
        self.is_faulty = (self.random.random(len(self.keys)) < 0.1) & ~self.is_centre & ~self.is_grid
        self.shift_w = np.zeros(VECTOR_SHAPE, np.int64)
        self.has_outage = False
        self.state = market.create_state(self.genesis)
        self.height, self.time_ms = 0, 0
        self.problems, self.previous_w = [], None

    def run_step(self, step):
        self._change_inputs(step)
        schedule = self.state.schedule
        if schedule is not None:
            self.previous_w = np.roll(schedule.plan.power_w, schedule.plan.first_interval - self.interval, 2)
        self.problems = [
            self.create_problem(site, self.shift_w[ELECTRICITY] != 0) for site in range(len(self.keys))
        ]
        self.time_ms = max(self.time_ms, (self.interval - 1) * INTERVAL_MS)
        faulty_sites = np.flatnonzero(self.is_faulty & (self.fault == "silent")).tolist()
        self._commit([self._sign_fallback(site) for site in faulty_sites], closes_round=False)
        block = market.BlockInput(self.height, 0, self.time_ms, False, ())
        self.state = start_solve(structs.replace(self.state, solve=None), block, Trigger.DRIFT, self.shift_w)
        return Result(KINDS[step], *self._run_rounds())

    def create_problem(self, site, shifted_mask):
        previous_w = None if self.previous_w is None else self.previous_w[site]
        return self.planners[site].create_problem(self.interval, shifted_mask, previous_w)

    def solve_step(self, site, reference_w, step_w, prices):
        return self.problems[site].solve_step(reference_w, step_w, prices)

    def _change_inputs(self, step):
        if step in "ro":
            self.interval += 1
            self.shift_w = np.pad(self.shift_w[:, 1:], ((0, 0), (0, 1)))
        if step == "o":
            self.has_outage = not self.has_outage
            for site in np.flatnonzero(self.is_centre):
                self.planners[site].set_outage("chp", self.interval, self.has_outage)
        if step == "d":
            draw_w = self.state.schedule.plan.power_w[:, :, :SHIFT_INTERVAL_COUNT].clip(0).sum(0).mean(1)
            shares = self.random.uniform([0.005, 0], [0.04, 0.01]) * self.random.choice([-1, -1, 1], 2)
            self.shift_w = np.zeros(VECTOR_SHAPE, np.int64)
            self.shift_w[:, :SHIFT_INTERVAL_COUNT] = (draw_w * shares)[:, None]

    def _run_rounds(self):
        outcome, _ = self._commit([], closes_round=False)
        plans, arrivals, execution_ms = {}, defaultdict(list), []
        busy_until = np.zeros(len(self.keys), np.int64)
        while outcome.solve_end is None:
            solve, prices = outcome.open_solve, decode_vector64(outcome.prices)
            is_answering, delays = self._draw_faults(solve.round)
            for site in np.flatnonzero(is_answering & (busy_until < solve.round)).tolist():
                request = decode(market.get_requests(self.state).leaves[site], Request)
                vectors = decode_vector32(request.reference_w), decode_steps(request.step_bits)
                plan = plans[site, solve.round] = self.solve_step(site, *vectors, prices)
                busy_until[site] = solve.round + delays[site]
                bid = Bid(site, solve.solve, solve.round, encode_vector32(plan.power_w))
                arrivals[busy_until[site]].append(self._sign(bid))
            outcome, elapsed_ms = self._commit(arrivals.pop(solve.round, []), closes_round=True)
            execution_ms.append(elapsed_ms)
            if any(rejection.reason == Reason.NON_CONVEX for rejection in outcome.rejections):
                raise RuntimeError(f"an honest answer to round {solve.round} failed the convexity check")
        is_published = outcome.solve_end.failure is None
        if is_published:
            for site, round_number in enumerate(self.state.schedule.plan.rounds.tolist()):
                if round_number:
                    self.planners[site].adopt_plan(self.interval, plans[site, round_number])
        return outcome.solve_end.round_count, is_published, execution_ms

    def _draw_faults(self, round_number):
        count = len(self.keys)
        is_answering = {
            "missing": self.random.random(count) >= 0.2,
            "silent": ~self.is_faulty,
            "grid": ~self.is_grid | ((round_number - 3) % 30 >= 12),
        }.get(self.fault, np.ones(count, bool))
        is_late = (self.is_faulty | self.is_centre) & (self.fault == "late")
        return is_answering, self.random.integers(1, 4, count) * is_late

    def _sign_fallback(self, site):
        power_w = self.planners[site].compute_fallback(self.interval)
        return self._sign(Fallback(site, self.height, self.interval, encode_vector32(power_w)))

    def _sign(self, payload):
        return sign_entry(payload, self.keys[payload.site], self.genesis.fingerprint)

    def _commit(self, entries, closes_round):
        self.height += 1
        self.time_ms += ROUND_MS
        block = market.BlockInput(self.height, 0, self.time_ms, closes_round, entries)
        start = time.thread_time()
        transition = market.execute_block(self.state, block)
        self.state = transition.state
        return transition.outcome, 1000 * (time.thread_time() - start)


def measure_schedule(driver):
    """Return the cost gap and the lost opportunity of the schedule in force, by the independent oracle."""
    scenario, plan = driver.scenario, driver.state.schedule.plan
    inputs = PlanInputs(driver.interval, driver.shift_w / 1000)
    prices = plan.prices * driver.genesis.parameters.account_unit.value / PRICE_SCALE
    cost = lost_opportunity = 0.0
    for index, (site, planner) in enumerate(zip(scenario.sites, driver.planners, strict=True)):
        row_kw = plan.power_w[index] / 1000
        if not plan.rounds[index]:
            inputs.held_kw[site.id] = row_kw
            continue
        failed_type = "chp" if driver.has_outage and driver.is_centre[index] else None
        inputs.states[site.id] = describe_states(
            planner, driver.genesis.first_interval, driver.interval, failed_type
        )
        if driver.previous_w is not None:
            inputs.previous_kw[site.id] = driver.previous_w[index] / 1000
        problem = driver.problems[index]
        step_w = np.tile(problem.width_w * FREE_STEP_PER_WIDTH, HORIZON).astype(np.int64)
        best_kw = problem.solve_step(plan.power_w[index], step_w, plan.prices).power_w / 1000
        row_cost, best_cost = (fit_site(site, scenario.forecast, inputs, kw).cost for kw in (row_kw, best_kw))
        cost += row_cost
        lost_opportunity += row_cost - best_cost + DT * np.vdot(prices, row_kw - best_kw)
    optimum = solve_central(scenario, inputs)
    return (cost - optimum.cost) / optimum.absolute_cost, lost_opportunity / optimum.absolute_cost


def describe_states(planner, start_interval, interval, failed_type):
    """Return the device states at the start of interval in the oracle's terms."""
    descriptions = []
    for device, state in zip(planner.specification.devices, planner.project_states(interval), strict=True):
        description = create_model(device, start_interval).describe_state(planner.forecast, interval, state)
        descriptions.append(description | {"out_of_service": device.type_name == failed_type})
    return descriptions


def load_district(name):
    """Return the scenario and the interval to start in, which for a generated one depends on its seed."""
    if Path(name).is_dir():
        scenario = load_scenario(Path(name))
        return scenario, scenario.start_interval
    with tempfile.TemporaryDirectory() as directory:
        if name.startswith("random:"):
            scenario = RandomDistrict(int(name.removeprefix("random:"))).build(Path(directory))
            return scenario, scenario.start_interval
        site_count, season, seed = name.split(":")
        generate_scenario(Path(directory), int(site_count), season, seed=int(seed))
        scenario = load_scenario(Path(directory))
    return scenario, scenario.start_interval + int(np.random.default_rng(int(seed)).integers(HORIZON))


def run_district(options, name):
    logging.disable(logging.WARNING)
    driver, results = Driver(*load_district(name), options.fault, options.min_rounds), []
    for step in "c" + options.steps:
        result = driver.run_step(step)
        if options.check and result.is_published:
            result = Result(*result[:4], *measure_schedule(driver))
        results.append(result)
    counts = " ".join(f"{r.kind[0]}{r.round_count}{'' if r.is_published else '(failed)'}" for r in results)
    print(f"{name}: {counts}; worst gap {np.fmax.reduce([abs(r.cost_gap) for r in results]):.3%}", flush=True)
    return results


def print_summary(results):
    print("kind    solves failed  rounds: p50  p99  max   gap: mean    max   lost opportunity: mean    max")
    groups = {kind: [r for r in results if r.kind == kind] for kind in KINDS.values()}
    for kind, group in (groups | {"warm": groups["roll"] + groups["drift"]}).items():
        if group:
            median, tail, maximum = np.percentile([r.round_count for r in group], [50, 99, 100])
            measures = [(r.cost_gap, r.lost_opportunity) for r in group if r.is_published]
            gaps, losses = np.abs(measures or [(np.nan, np.nan)]).T
            print(
                f"{kind:8}{len(group):6}{sum(not r.is_published for r in group):7}{median:13.0f}{tail:5.0f}"
                f"{maximum:5.0f}{gaps.mean():12.3%}{gaps.max():7.3%}{losses.mean():25.3%}{losses.max():7.3%}"
            )
    rounds_ms = [ms for result in results for ms in result.execution_ms[:-1]]
    last_ms = [result.execution_ms[-1] for result in results]
    print(
        f"execute_block CPU ms: p50 {np.median(rounds_ms):.2f}, p99 {np.percentile(rounds_ms, 99):.2f}; "
        f"a solve's last block, with its signature checks, p50 {np.median(last_ms):.1f}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("districts", nargs="+")
    parser.add_argument("--steps", default="rdrrdrorrordr")
    parser.add_argument(
        "--fault",
        choices=FAULTS,
        default="none",
        help="\n".join(map(": ".join, FAULTS.items())).replace("%", "%%"),
    )
    parser.add_argument("--min-rounds", type=int, default=0)
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = pool.map(partial(run_district, options), options.districts)
        print_summary([result for results in runs for result in results])


if __name__ == "__main__":
    main()
