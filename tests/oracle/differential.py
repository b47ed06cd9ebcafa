"""Compares sequences of solves of fresh random districts with the central solver. Exits 1 on a violation.

    OPENBLAS_NUM_THREADS=1 python -m tests.oracle.differential --first-seed 1 --districts 420 --jobs 8

A price counts as wrong if it is over 5% from every price that is optimal for a target within the balance
tolerance. The summary also gives the share of prices that are over 5% from those of the exact target.
With a fault or slow rounds, the bounds apply to the certified plans. Without, 99.5% of the plans must be so.

With --plant, the districts have on/off units and batches. Their cost is compared with HiGHS's lower bound,
and the bounds above apply with the commitments fixed. tests/oracle/README.md has the targets.
"""

import argparse
import logging
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from tests.oracle.comparison import (
    MAX_COST_GAP,
    MAX_LOST_OPPORTUNITY,
    MAX_PRICE_ERROR,
    is_feasible,
    list_broken_limits,
    measure_price_error,
    measure_schedule,
    measure_stall_error,
)
from tests.oracle.driver import FAULTS, KINDS, STOPPING_FAULTS
from tests.oracle.mixed_integer import Limits
from tests.oracle.nested_feeders import count_binding_levels, measure_slack_cost
from tests.oracle.plant_differential import list_missed_targets, print_plant_summary, run_plant_district
from tests.oracle.plant_districts import FAMILIES, Variant
from tests.oracle.program import InfeasibleError
from tests.oracle.site_fit import MAX_DEVIATION_KW
from tests.oracle.stressed_districts import MAX_SITE_COUNT, MIN_SITE_COUNT, StressedDistrict

MIN_CERTIFIED_SHARE = 0.995


class Verdict(NamedTuple):
    seed: int
    solve_index: int
    site_count: int
    kind: str
    round_count: int
    is_published: bool
    # Whether the central solver balances exactly, and whether it does within the tolerance.
    is_feasible: bool
    is_tolerable: bool
    cost_gap: float = 0.0
    lost_opportunity: float = 0.0
    price_error: float = 0.0
    inexact_price_share: float = 0.0
    is_certified: bool = False
    # The price error if the sites that have stopped after a bid had gone on.
    stall_error: float = 0.0
    deviation_kw: float = 0.0
    fault: str = "none"
    # The most limits that bind on one path at once.
    binding_level_count: int = 0
    # With --nested: the part of a cost gap beyond MAX_COST_GAP that the feeders' slack explains.
    slack_cost: float = 0.0

    def list_violations(self):
        checks = {
            "false failure": self.is_feasible and not self.is_published and self.fault not in STOPPING_FAULTS,
            "false schedule": self.is_published and not self.is_tolerable,
            "row that cannot be followed": self.deviation_kw > MAX_DEVIATION_KW,
        }
        if self.is_certified or self.fault == "none":
            checks |= {
                "cost gap": abs(self.cost_gap) - self.slack_cost > MAX_COST_GAP,
                "cost of the slack": self.cost_gap - self.slack_cost <= MAX_COST_GAP < self.cost_gap,
                "lost opportunity": self.lost_opportunity > MAX_LOST_OPPORTUNITY,
                "price error": self.price_error > MAX_PRICE_ERROR,
                "price that a stalled site has set": self.stall_error > MAX_PRICE_ERROR,
            }
        return [name for name, is_violated in checks.items() if is_violated]


def judge_solve(driver, is_published):
    """Return the fields of a Verdict from `is_feasible` on."""
    tolerance_kw = driver.scenario.balance_tolerance_kw
    if not is_published:
        return is_feasible(driver), True
    is_certified = driver.state.schedule.plan.is_certified
    if list_broken_limits(driver):
        return True, False
    try:
        cost_gap, lost_opportunity, errors, deviation_kw = measure_schedule(driver)
    except InfeasibleError:
        return False, is_feasible(driver, tolerance_kw), 0.0, 0.0, 0.0, 0.0, is_certified
    price_error, inexact_share = measure_price_error(driver, errors), np.mean(errors > MAX_PRICE_ERROR)
    stall_error = measure_stall_error(driver) if is_certified and np.isfinite(driver.stop_rounds).any() else 0
    errors = map(float, (cost_gap, lost_opportunity, price_error, inexact_share))
    return True, True, *errors, is_certified, float(stall_error), deviation_kw


def run_district(
    seed, solve_count, max_site_count=MAX_SITE_COUNT, fault="none", round_ms=None, is_nested=False
):
    logging.disable(logging.WARNING)
    district, verdicts = StressedDistrict(seed, max_site_count, is_nested), []
    driver = district.driver
    driver.fault, driver.round_ms = fault, round_ms
    for index in range(solve_count):
        result = driver.run_solve(district.change_inputs())
        kind = "disturbed" if district.is_disturbed else result.kind
        judgement = judge_solve(driver, result.is_published)
        terms = seed, index, len(driver.keys), kind, result.round_count, result.is_published
        verdicts.append(Verdict(*terms, *judgement, fault="slow" if round_ms and fault == "none" else fault))
        if result.is_published:
            verdicts[-1] = verdicts[-1]._replace(binding_level_count=count_binding_levels(driver))
        if is_nested and verdicts[-1].cost_gap > MAX_COST_GAP:
            verdicts[-1] = verdicts[-1]._replace(slack_cost=measure_slack_cost(driver))
        if violations := verdicts[-1].list_violations():
            print(f"{', '.join(violations)}: {verdicts[-1]}", flush=True)
    logging.disable(logging.NOTSET)
    return verdicts


def print_summary(verdicts):
    print("kind      solves infeasible  rounds: p50  p99  max  max: cost gap  lost opp.  price  inexact")
    for kind in (*KINDS.values(), "disturbed"):
        if group := [verdict for verdict in verdicts if verdict.kind == kind]:
            columns = Verdict(*map(np.array, zip(*group, strict=True)))
            median, tail, maximum = np.percentile(columns.round_count, [50, 99, 100])
            print(
                f"{kind:10}{len(group):6}{np.sum(~columns.is_feasible):11}{median:13.0f}{tail:5.0f}"
                f"{maximum:5.0f}{np.abs(columns.cost_gap).max():15.3%}{columns.lost_opportunity.max():11.3%}"
                f"{columns.price_error.max():7.1%}{columns.inexact_price_share.mean():9.2%}"
            )
    warm_counts = [verdict.round_count for verdict in verdicts if verdict.solve_index > 0] or [0]
    print(
        "rounds of all but the first solves: p50 {:.0f}, p99 {:.0f}".format(
            *np.percentile(warm_counts, [50, 99])
        )
    )
    published = [verdict for verdict in verdicts if verdict.is_published]
    print(f"certified: {sum(verdict.is_certified for verdict in published)} of {len(published)} published")
    if any(level_counts := [verdict.binding_level_count for verdict in published]):
        print(f"published with limits that bind on 0, 1, ... levels at once: {np.bincount(level_counts)}")
    if gaps := [verdict.cost_gap - verdict.slack_cost for verdict in published if verdict.slack_cost]:
        print(f"{len(gaps)} cost gaps exceed {MAX_COST_GAP:.1%}; less the slack, at most {max(gaps):.3%}")
    violations = [name for verdict in verdicts for name in verdict.list_violations()]
    print(f"violations: { ({name: violations.count(name) for name in sorted(set(violations))} or 'none') }")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--districts", type=int, default=420)
    parser.add_argument("--solves", type=int, default=12, help="per district; the first is cold")
    parser.add_argument("--max-sites", type=int, default=MAX_SITE_COUNT)
    parser.add_argument("--fault", choices=FAULTS, default="none")
    parser.add_argument("--round-ms", type=int, help="a round's simulated time, to reach the deadlines")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--nested", action="store_true", help="four levels of feeders, with limits that bind")
    plant = parser.add_argument_group("districts with plant")
    plant.add_argument("--plant", choices=FAMILIES, help="\n".join(map(": ".join, FAMILIES.items())))
    plant.add_argument("--min-sites", type=int, default=MIN_SITE_COUNT)
    plant.add_argument("--outages", action="store_true", help="a third of the solves begin or end an outage")
    plant.add_argument("--no-drift", action="store_true", help="roll instead; 97 solves then cover a day")
    plant.add_argument("--identical-units", action="store_true", help="for generated districts and parks")
    plant.add_argument("--feeders", action="store_true", help="feeder limits, for generated districts")
    plant.add_argument("--milp-seconds", type=float, default=Limits().timeout_seconds, help="for one plan")
    plant.add_argument("--milp-cache", type=Path, help="a directory that keeps HiGHS's results for reruns")
    options = parser.parse_args()
    if (options.outages or options.no_drift) and not options.plant:
        parser.error("--outages and --no-drift need --plant")
    if options.identical_units and options.plant not in ("generated", "parks"):
        parser.error("--identical-units needs --plant generated or --plant parks")
    if options.nested and options.plant not in (None, "generated"):
        parser.error("of the districts with plant, only the generated ones can be --nested")
    if options.feeders and options.plant != "generated":
        parser.error("--feeders needs --plant generated")
    return options


def main():
    options = parse_options()
    run = partial(run_district, max_site_count=options.max_sites, is_nested=options.nested)
    if options.plant:
        sizes = options.min_sites, max(options.min_sites, options.max_sites)
        flags = (
            options.outages,
            options.identical_units,
            options.feeders,
            not options.no_drift,
            options.nested,
        )
        limits = Limits(options.milp_seconds, options.milp_cache)
        run = partial(run_plant_district, variant=Variant(options.plant, *sizes, *flags), limits=limits)
    run = partial(run, solve_count=options.solves, fault=options.fault, round_ms=options.round_ms)
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = pool.map(run, range(options.first_seed, options.first_seed + options.districts))
        verdicts = [verdict for verdicts in runs for verdict in verdicts]
    if options.plant:
        print_plant_summary(verdicts)
        is_missed = list_missed_targets(verdicts) or any(verdict.violations for verdict in verdicts)
    else:
        print_summary(verdicts)
        is_missed = any(verdict.list_violations() for verdict in verdicts)
    certified = [verdict.is_certified for verdict in verdicts if verdict.is_published]
    is_healthy = options.fault == "none" and not options.round_ms
    sys.exit(bool(is_missed) or (is_healthy and sum(certified) < MIN_CERTIFIED_SHARE * len(certified)))


if __name__ == "__main__":
    main()
