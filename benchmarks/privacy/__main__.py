"""Compares defences by what a validator's operator infers about costs, and by what they cost.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.privacy attack SCENARIO_DIRECTORY [--minutes 60] [--jobs 6]
OPENBLAS_NUM_THREADS=1 python -m benchmarks.privacy cost SCENARIO_DIRECTORY... [--draws 8] [--jobs 6]

With `--import-factor 0.8` the grid's import limit is 80% of the scenario's, as in a partial outage.
With `--curtailment-factor 0.25` curtailment costs about as much as grid electricity.
"""

import argparse
import logging
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.privacy.defences import DEFENCES
from benchmarks.privacy.inference import Operator
from gridquorum.protocol.units import PRICE_SCALE
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.specification import CurtailableLoad, Grid
from tests.oracle.central import solve_central
from tests.oracle.model import DT, INTERVAL_COUNT, PlanInputs, SiteModel
from tests.oracle.program import Program


def load_district(directory, import_factor, curtailment_factor):
    def adjust_device(device):
        if isinstance(device, CurtailableLoad):
            return replace(device, cost_per_kwh=device.cost_per_kwh * curtailment_factor)
        is_grid = isinstance(device, Grid)
        return replace(device, max_import_kw=device.max_import_kw * import_factor) if is_grid else device

    # The defence under test replaces the agents' own mask.
    scenario = load_scenario(directory)
    sites = tuple(
        replace(site, devices=tuple(map(adjust_device, site.devices)), cost_mask_fraction=0.0)
        for site in scenario.sites
    )
    return replace(scenario, sites=sites)


def run_attack(scenario, minute_count, name):
    operator = Operator()
    masked = DEFENCES[name](scenario, np.random.default_rng(1))
    district = InProcessDistrict(masked, on_block=operator.observe_block)
    district.run_until(minute_count)
    cost_errors, tariff_errors, public_errors = [], [], []
    for index, site in enumerate(scenario.sites):
        costs = [device.cost_per_kwh for device in site.devices if isinstance(device, CurtailableLoad)]
        if costs:
            estimate = operator.estimate_curtailment_cost(index)
            cost_errors.append(min(abs((estimate or np.inf) / cost - 1) for cost in costs))
        for grid in (device for device in site.devices if isinstance(device, Grid)):
            estimates = operator.estimate_import_prices(index)
            for interval, price in operator.published_prices.items():
                tariff = scenario.forecast.get_series(grid.import_price, interval, 1)[0]
                tariff_errors.append(abs(estimates.get(interval, np.inf) / tariff - 1))
                public_errors.append(abs(price / tariff - 1))
    round_count = sum(end.round_count for end in district.solve_ends)
    return (
        f"| {name} | {len(district.solve_ends)} / {round_count} | {format_errors(cost_errors)} "
        f"| {format_errors(tariff_errors)} | {format_errors(public_errors)} |"
    )


def format_errors(errors):
    shares = " / ".join(f"{np.mean(np.array(errors) <= limit):.0%}" for limit in (0.01, 0.05, 0.3))
    return f"{shares} of {len(errors)}"


def compute_true_cost(scenario, sites, solution):
    """Evaluate a solution of a program with the same sites, but other costs."""
    program, inputs = Program(), PlanInputs(scenario.start_interval)
    models = [SiteModel(program, site, scenario.forecast, inputs) for site in sites]
    return sum(model.compute_cost_terms(solution).sum() for model in models)


def compute_response(scenario, masked, index, prices):
    """Return the true cost plus payment of the site's best response under masked costs, and its size."""
    program, site = Program(), masked.sites[index]
    model = SiteModel(program, site, masked.forecast, PlanInputs(scenario.start_interval))
    for draw, limits, price in zip(model.draw_kw, site.limits, prices, strict=True):
        exchange = program.add_variables(INTERVAL_COUNT, -limits.max_supply_kw, limits.max_draw_kw)
        program.require_zero(draw - exchange)
        program.add_cost(exchange, DT * price)
    solution = program.solve(1e-9)
    payments = DT * prices * np.array([draw.evaluate(solution) for draw in model.draw_kw])
    cost = compute_true_cost(scenario, [scenario.sites[index]], solution)
    return cost + payments.sum(), np.abs(payments).sum()


def measure_costs(scenario, draw_count, names):
    """Return, by defence, each draw's added cost gap and the largest loss of a site per its payments."""
    optimum, district = solve_central(scenario), InProcessDistrict(scenario)
    district.run_until(-5)
    prices = district.state.schedule.plan.prices / PRICE_SCALE
    indexes = range(len(scenario.sites))
    responses = [compute_response(scenario, scenario, index, prices) for index in indexes]
    results = {}
    for name in names:
        for draw in range(1 if "rounded" in name else draw_count):
            masked = DEFENCES[name](scenario, np.random.default_rng(draw))
            cost = compute_true_cost(scenario, scenario.sites, solve_central(masked).solution)
            losses = [
                (compute_response(scenario, masked, index, prices)[0] - total) / max(size, 1)
                for index, (total, size) in enumerate(responses)
                if masked.sites[index] != scenario.sites[index]
            ]
            gap = (cost - optimum.cost) / optimum.absolute_cost
            results.setdefault(name, []).append((gap, max(losses, default=0)))
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=("attack", "cost"))
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--import-factor", type=float, default=1.0)
    parser.add_argument("--curtailment-factor", type=float, default=1.0)
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--draws", type=int, default=8)
    parser.add_argument("--jobs", type=int, default=6)
    parser.add_argument("--defence", action="append", choices=DEFENCES, help="By default all.")
    arguments = parser.parse_args()
    names = arguments.defence or list(DEFENCES)
    logging.disable(logging.WARNING)
    scenarios = [
        load_district(directory, arguments.import_factor, arguments.curtailment_factor)
        for directory in arguments.directories
    ]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        if arguments.measurement == "attack":
            print("Estimates within 1% / 5% / 30% of the truth")
            print("| Defence | Solves / rounds | Curtailment costs | Tariffs | Tariffs, from prices alone |")
            for scenario in scenarios:
                attack = partial(run_attack, scenario, arguments.minutes)
                print(*pool.map(attack, names), sep="\n", flush=True)
            return
        results = list(pool.map(partial(measure_costs, draw_count=arguments.draws, names=names), scenarios))
    print("| Defence | Added cost gap, median | ... largest | A site's largest loss |")
    for name in results[0]:
        gaps, losses = np.array([pair for result in results for pair in result[name]]).T
        print(f"| {name} | {np.median(gaps):.4%} | {gaps.max():.4%} | {losses.max():.3%} |")


if __name__ == "__main__":
    main()
