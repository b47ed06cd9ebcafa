"""Counts the rounds of whole solves: the real market and site planners in one process, without consensus.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.rounds 400:winter:31 100:summer:32 SCENARIO_DIRECTORY --check

A district is a scenario directory, SITES:SEASON:SEED for a generated one, which may end in :flat or :limits,
or random:SEED for a small one with arbitrary devices and tariffs. Each letter of --steps is a solve after the
cold one: r rolls, d shifts the target by up to 4% of the draw, and o rolls while the energy centre's CHP
units fail or return. --check measures every schedule with the central oracle.
"""

import argparse
import logging
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from tests.oracle.comparison import MAX_PRICE_ERROR, measure_price_error, measure_schedule
from tests.oracle.driver import FAULTS, KINDS, Driver, Result, load_district


def run_district(options, name):
    logging.disable(logging.WARNING)
    driver, results = Driver(*load_district(name), options.fault, min_round_count=options.min_rounds), []
    for step in "c" + options.steps:
        result = driver.run_step(step)
        if options.check and result.is_published:
            cost_gap, lost_opportunity, errors, _ = measure_schedule(driver)
            price_error = measure_price_error(driver, errors)
            result = Result(*result[:5], cost_gap, lost_opportunity, price_error)
        results.append(result)
    counts = " ".join(f"{r.kind[0]}{r.round_count}{'' if r.is_published else '(failed)'}" for r in results)
    print(f"{name}: {counts}; worst gap {np.fmax.reduce([abs(r.cost_gap) for r in results]):.3%}", flush=True)
    return results


def print_summary(results):
    print(f"{'rounds':>42}{'full rounds':>12}{'asked':>7}{'cost gap':>16}{'lost opp.':>16}{'price':>14}")
    print(
        f"kind    solves failed  mean  p50  p99  max   mean  max   mean{'    mean     max' * 2}  misses   max"
    )
    groups = {kind: [r for r in results if r.kind == kind] for kind in KINDS.values()}
    for kind, group in (groups | {"warm": groups["roll"] + groups["drift"]}).items():
        if group:
            counts, full_counts = np.array([(r.round_count, r.asked_shares.count(1)) for r in group]).T
            median, tail, maximum = np.percentile(counts, [50, 99, 100])
            gaps, losses, errors = np.abs([r[5:] for r in group if r.is_published] or [[np.nan] * 3]).T
            print(
                f"{kind:8}{len(group):6}{sum(not r.is_published for r in group):7}{counts.mean():6.1f}"
                f"{median:5.0f}{tail:5.0f}{maximum:5.0f}{full_counts.mean():7.1f}{full_counts.max():5}"
                f"{np.mean([sum(r.asked_shares) for r in group]):7.1f}{gaps.mean():8.3%}{gaps.max():8.3%}"
                f"{losses.mean():8.3%}{losses.max():8.3%}{sum(errors > MAX_PRICE_ERROR):8}{errors.max():6.1%}"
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
