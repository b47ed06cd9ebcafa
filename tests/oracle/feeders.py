"""Compares solves in which a fifth of the feeders bind with the central solver. Exits 1 on a violation.

OPENBLAS_NUM_THREADS=1 python -m tests.oracle.feeders 400:winter:1 100:summer:2 --jobs 2
"""

import argparse
import logging
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from tests.oracle.central import solve_central, sum_flows
from tests.oracle.differential import Verdict, judge_solve, print_summary
from tests.oracle.driver import Driver, load_district


def limit_feeders(driver, peak_share):
    """Limit a fifth of the feeders to a share of their peak without limits."""
    optimum = solve_central(driver.scenario, driver.describe_inputs())
    flows_kw = sum_flows(driver.scenario, optimum.draw_kw)
    peaks_kw = [np.abs(flows_kw[card.feeder][0]).max() for card in driver.genesis.feeders]
    for feeder in driver.random.permutation(len(peaks_kw))[: -(-len(peaks_kw) // 5)].tolist():
        driver.limit_feeder(feeder, peak_share * peaks_kw[feeder])


def run_district(name, steps, peak_share, fault="none", **parameter_values):
    logging.disable(logging.WARNING)
    driver, verdicts = Driver(*load_district(name), fault, **parameter_values), []
    if peak_share:
        limit_feeders(driver, peak_share)
    for index, step in enumerate("c" + steps):
        result = driver.run_step(step)
        judgement = judge_solve(driver, result.is_published)
        fields = len(driver.keys), result.kind, result.round_count, result.is_published
        verdicts.append(Verdict(driver.scenario.seed, index, *fields, *judgement))
        if violations := verdicts[-1].list_violations():
            print(f"{', '.join(violations)}: {verdicts[-1]} {driver.solve_end.failure or ''}", flush=True)
    logging.disable(logging.NOTSET)
    return verdicts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("districts", nargs="+", help="a directory, or SITES:SEASON:SEED")
    parser.add_argument("--steps", default="rdrrdr")
    parser.add_argument("--peak-share", type=float, default=0.85, help="0 for the scenario's limits only")
    parser.add_argument("--fault", default="none")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        run = partial(run_district, steps=options.steps, peak_share=options.peak_share, fault=options.fault)
        verdicts = [verdict for verdicts in pool.map(run, options.districts) for verdict in verdicts]
    print_summary(verdicts)
    sys.exit(any(verdict.list_violations() for verdict in verdicts))


if __name__ == "__main__":
    main()
