"""Compares the work of warm solves with a fifth of the feeders binding, and without feeder limits.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.feeders 400:winter:1 400:summer:2 SCENARIO_DIRECTORY --jobs 3

The market and the planners run in one process. `benchmarks.resolve --feeder-limits` measures wall time, and
`tests.oracle.feeders` the accuracy.
"""

import argparse
import logging
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import load_scenario
from tests.oracle.driver import Driver

COLUMNS = ("rounds", "bids per site", "execution CPU ms", "congested feeders", "published")


def load_limited_scenario(name):
    if Path(name).is_dir():
        return load_scenario(Path(name))
    site_count, season, seed = name.split(":")
    with tempfile.TemporaryDirectory() as directory:
        generate_scenario(Path(directory), int(site_count), season, seed=int(seed), has_feeder_limits=True)
        return load_scenario(Path(directory))


def run_district(steps, case):
    """Return a row of COLUMNS for each warm solve."""
    logging.disable(logging.WARNING)
    name, has_limits = case
    scenario = load_limited_scenario(name)
    driver, rows = (
        Driver(scenario if has_limits else replace(scenario, feeders=()), scenario.start_interval),
        [],
    )
    driver.run_step("c")
    for step in steps:
        result = driver.run_step(step)
        bid_count = driver.solve_end.submission_count / len(scenario.sites)
        feeder_count = len(driver.state.schedule.plan.premiums)
        rows.append(
            (result.round_count, bid_count, sum(result.execution_ms), feeder_count, result.is_published)
        )
    print(
        f"{name}, {'with' if has_limits else 'without'} limits: rounds {[row[0] for row in rows]}", flush=True
    )
    return rows


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("districts", nargs="+", help="a directory, or SITES:SEASON:SEED")
    parser.add_argument("--steps", default="rdrrdr")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = list(pool.map(partial(run_district, options.steps), product(options.districts, (False, True))))
    free, limited = (np.concatenate(runs[offset::2]) for offset in (0, 1))
    print(f"{'per warm solve':20}{'mean without':>14}{'with':>9}{'max without':>14}{'with':>9}")
    for name, free_values, values in zip(COLUMNS, free.T, limited.T, strict=True):
        means, maxima = (
            f"{free_values.mean():14.2f}{values.mean():9.2f}",
            f"{free_values.max():14.2f}{values.max():9.2f}",
        )
        print(f"{name:20}{means}{maxima}")


if __name__ == "__main__":
    main()
