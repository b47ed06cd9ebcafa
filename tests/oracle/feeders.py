"""Compares solves in which a fifth of the feeders bind with the central solver. Exits 1 on a violation.

OPENBLAS_NUM_THREADS=1 python -m tests.oracle.feeders 400:winter:1 100:summer:2 --jobs 2
"""

import argparse
import logging
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from tests.oracle.central import compute_overloads, solve_central
from tests.oracle.differential import Verdict, judge_solve, print_summary
from tests.oracle.driver import Driver, load_district


def sum_flows(driver, draw_kw):
    """Return the electricity by feeder and interval, for draws by site."""
    feeder_sites = driver.state.roster.topology.feeder_sites
    return np.array([np.asarray(draw_kw)[sites, 0].sum(0) for sites in feeder_sites])


def limit_feeders(driver, peak_share):
    """Limit a fifth of the feeders to a share of their peak without limits."""
    optimum = solve_central(driver.scenario, driver.describe_inputs())
    peaks_kw = np.abs(sum_flows(driver, list(optimum.draw_kw.values()))).max(1)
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
        if result.is_published:
            site_ids = (site.id for site in driver.scenario.sites)
            rows_kw = dict(zip(site_ids, driver.state.schedule.plan.power_w / 1000, strict=True))
            if max(compute_overloads(driver.scenario, driver.interval, rows_kw).values(), default=0) > 1e-6:
                verdicts[-1] = verdicts[-1]._replace(is_tolerable=False)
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
