"""Compares solves behind a shared limit, with a tariff for each site, with the central solver.

    OPENBLAS_NUM_THREADS=1 python -m tests.oracle.shared_limits --districts 120 --jobs 4

The bounds are those of `differential.py`. Exits 1 on a violation.
"""

import argparse
import logging
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace as replace_fields
from functools import partial
from itertools import chain

import numpy as np
from msgspec.structs import replace

from gridquorum.config.shared_limit_table import SharedLimitTable
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.scenario import find_grid
from gridquorum.site.inputs.device_file import is_grid_connection
from gridquorum.site.specification import Tariff
from tests.oracle.central import add_limit_site, solve_central
from tests.oracle.differential import Verdict, judge_solve, print_summary
from tests.oracle.driver import Driver, load_district

UNLIMITED_KW = 1e6


def create_hub(seed, site_count):
    """Return a generated district's members and its first interval. Half of the tariffs are dynamic."""
    random = np.random.default_rng(seed)
    scenario, start_interval = load_district(f"{site_count}:{random.choice(['winter', 'summer'])}:{seed}")
    columns, grid, sites = dict(scenario.forecast.columns), find_grid(scenario), []
    for site in (site for site in scenario.sites if not is_grid_connection(site)):
        tariff = Tariff(round(random.uniform(0.12, 0.3), 3), round(random.uniform(0, 0.08), 3))
        if random.random() < 0.5:
            tariff = Tariff(f"{site.id} price", grid.export_price)
            columns[tariff.import_price] = columns[grid.import_price] + random.uniform(0, 0.05)
        sites.append(replace(site, tariff=tariff))
    forecast = replace_fields(scenario.forecast, columns=columns)
    hub = replace(
        scenario,
        sites=tuple(sites),
        forecast=forecast,
        shared_limit=SharedLimitTable(UNLIMITED_KW, UNLIMITED_KW),
    )
    flow_kw = _plan_flow_kw(hub)
    # A fifth of the limits never binds.
    limits_kw = (
        max(round(random.uniform(0.7, 1.1) * peak_kw), 1) for peak_kw in (flow_kw.max(), -flow_kw.min())
    )
    return replace(hub, shared_limit=SharedLimitTable(*limits_kw, random.choice([0.0, 0.5]))), start_interval


def _plan_flow_kw(hub):
    rows_kw = solve_central(add_limit_site(hub)).draw_kw
    return sum(rows_kw[site.id][ELECTRICITY] for site in hub.sites)


def run_hub(seed, steps, site_count=None):
    """Return the verdicts, and by published solve the number of intervals with a congestion price."""
    logging.disable(logging.WARNING)
    site_count = site_count or int(np.random.default_rng(seed).integers(5, 41))
    driver, verdicts, priced_counts = Driver(*create_hub(seed, site_count)), [], []
    for index, step in enumerate(steps):
        result = driver.run_step(step)
        terms = seed, index, site_count, result.kind, result.round_count, result.is_published
        verdicts.append(Verdict(*terms, *judge_solve(driver, result.is_published)))
        if violations := verdicts[-1].list_violations():
            print(f"{', '.join(violations)}: {verdicts[-1]}", flush=True)
        if result.is_published:
            priced_counts.append(np.count_nonzero(driver.state.schedule.plan.prices[ELECTRICITY]))
    logging.disable(logging.NOTSET)
    return verdicts, priced_counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--districts", type=int, default=120)
    parser.add_argument("--sites", type=int, help="default: 5 to 40")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.districts)
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = list(pool.map(partial(run_hub, steps="crdror", site_count=options.sites), seeds))
    verdicts, priced_counts = (list(chain(*items)) for items in zip(*runs, strict=True))
    print_summary(verdicts)
    print(f"plans with a congestion price: {np.count_nonzero(priced_counts)} of {len(priced_counts)}")
    sys.exit(any(verdict.list_violations() for verdict in verdicts))


if __name__ == "__main__":
    main()
