"""The part of `python -m tests.oracle.differential` for districts with switchable units and batches."""

import copy
import logging
from dataclasses import dataclass, field

import numpy as np
from msgspec import structs

from gridquorum.market.core.price_bands import compute_band
from tests.oracle.comparison import (
    MAX_COST_GAP,
    MAX_LOST_OPPORTUNITY,
    MAX_PRICE_ERROR,
    list_broken_limits,
    measure_price_error,
    measure_rows,
    measure_schedule,
)
from tests.oracle.driver import KINDS, STOPPING_FAULTS
from tests.oracle.plant_districts import PlantDistrict
from tests.oracle.plant_optimum import (
    count_unit_starts,
    get_max_gap,
    list_attempts,
    refine_bound,
    solve_plant_optimum,
)
from tests.oracle.plant_rules import list_broken_rules
from tests.oracle.program import InfeasibleError
from tests.oracle.site_fit import MAX_DEVIATION_KW

# By whether a device has failed: the mean cost above the lower bound.
MAX_MEAN_GAPS = {False: 0.005, True: 0.015}
MAX_ROUND_RATIO, MAX_START_RATIO = 2.0, 1.5
# Fewer starts than this give no meaningful ratio, so they count as this many.
MIN_START_COUNT = 4
MAX_UNREFINED_GAP = 0.002


@dataclass
class PlantVerdict:
    seed: int
    solve_index: int
    site_count: int
    kind: str
    is_after_outage: bool
    round_count: int
    convex_round_count: int
    is_published: bool
    is_certified: bool = False
    # Whether its commitments can balance exactly. Only then are the certificate's bounds checked.
    is_balanced: bool = False
    # Whether a cap has changed a price. That is not optimal by design, so the search's prices are checked.
    is_capped: bool = False
    # Both are above the lower bound, relative to the absolute cost terms. The second is of HiGHS's plan.
    cost_gap: float = np.nan
    solver_gap: float = np.nan
    # In the whole plan, and in HiGHS's. Both are 0 if HiGHS gave no plan.
    start_count: int = 0
    solver_start_count: int = 0
    # In the intervals since the previous solve; and in the same intervals of HiGHS's first plan.
    executed_start_count: int = 0
    solver_executed_start_count: int = 0
    violations: list = field(default_factory=list)


def run_plant_district(seed, solve_count, variant, limits, fault="none", round_ms=None):
    logging.disable(logging.WARNING)
    district, verdicts = PlantDistrict(seed, variant), []
    driver, first_plan = district.driver, None
    for item in (driver, district.convex_driver):
        item.fault, item.round_ms = fault, round_ms
    for index in range(solve_count):
        previous = driver.describe_inputs()
        step = district.change_inputs()
        result, convex_result = driver.run_solve(step), district.convex_driver.run_solve(step)
        terms = (
            result.kind,
            bool(driver.outages) or step == "o",
            result.round_count,
            convex_result.round_count,
        )
        verdict = PlantVerdict(seed, index, len(driver.keys), *terms, result.is_published)
        optimum = judge_plant_solve(driver, verdict, limits)
        if index == 0 and optimum and optimum.commitments and not variant.has_outages:
            first_plan = previous, optimum.commitments
        if first_plan:
            _count_executed_starts(driver, previous, *first_plan, verdict)
        if verdict.violations:
            print(verdict, flush=True)
        verdicts.append(verdict)
    logging.disable(logging.NOTSET)
    return verdicts


def judge_plant_solve(driver, verdict, limits):
    """Fill in `verdict` for the driver's last solve. Return the optimum, or None if there is none."""
    scenario, inputs, violations = driver.scenario, driver.describe_solved_inputs(), verdict.violations
    if not verdict.is_published:
        optimum = _try_solve_optimum(scenario, inputs, limits)
        if optimum and optimum.cost is None:
            optimum = _try_solve_optimum(scenario, inputs, limits.extend_timeout())
        if optimum and driver.fault not in STOPPING_FAULTS:
            violations.append(
                "false failure" if optimum.cost is not None else "failure that HiGHS left undecided"
            )
        return optimum
    verdict.is_certified = driver.state.schedule.plan.is_certified
    violations += list_broken_limits(driver)
    for (site, index), power_kw in driver.plant.list_planned_set_points(driver.interval).items():
        site = scenario.sites[site]
        terms = site.devices[index], inputs.states[site.id][index], scenario.forecast, driver.interval
        violations += [f"{rule}: {site.id}, device {index}" for rule in list_broken_rules(*terms, power_kw)]
    if violations:
        return None
    cost, deviations_kw, inputs = measure_rows(driver)
    violations += [
        f"row that cannot be followed: {site_id}, by {deviation_kw:.3f} kW"
        for site_id, deviation_kw in deviations_kw.items()
        if deviation_kw > MAX_DEVIATION_KW
    ]
    if violations:
        return None
    verdict.is_balanced = _check_certificate(driver, verdict)
    attempts = list_attempts(limits, get_max_gap(verdict.site_count, verdict.is_after_outage))
    if verdict.kind in ("roll", "drift"):
        # HiGHS takes seconds, so these go without it if they are near the relaxation's bound.
        attempts.insert(0, (None, MAX_UNREFINED_GAP))
    try:
        optimum = refine_bound(scenario, inputs, cost, attempts)
    except InfeasibleError:
        optimum = None
    if optimum:
        _compare_with_optimum(driver, inputs, verdict, cost, optimum)
    elif not _try_solve_optimum(scenario, inputs, limits, scenario.balance_tolerance_kw):
        violations.append("false schedule")
    return optimum


def _try_solve_optimum(*arguments):
    try:
        return solve_plant_optimum(*arguments)
    except InfeasibleError:
        return None


def _check_certificate(driver, verdict):
    """Apply a convex plan's bounds with the commitments fixed. Return whether those can balance exactly."""
    plan, uncapped = driver.state.schedule.plan, driver.uncapped_plan
    verdict.is_capped = _is_capped(driver.state.roster.topology.tree, plan, uncapped)
    if verdict.is_capped:
        plan = structs.replace(plan, prices=uncapped.prices, premiums=uncapped.premiums)
        driver = copy.copy(driver)
        driver.state = structs.replace(
            driver.state, schedule=structs.replace(driver.state.schedule, plan=plan)
        )
    try:
        cost_gap, lost_opportunity, price_errors, _ = measure_schedule(driver)
    except InfeasibleError:
        return False
    if verdict.is_certified:
        errors = {
            "cost gap": (abs(cost_gap), MAX_COST_GAP),
            "lost opportunity": (lost_opportunity, MAX_LOST_OPPORTUNITY),
            "price error": (measure_price_error(driver, price_errors), MAX_PRICE_ERROR),
        }
        verdict.violations += [
            f"{name} with fixed commitments: {error:.3%}"
            for name, (error, limit) in errors.items()
            if error > limit
        ]
    return True


def _is_capped(tree, plan, uncapped):
    """Whether a price has changed, and each of the district's that did is at or beyond its band."""
    if plan.relaxation is None:
        return False
    prices, uncapped_prices = (tree.get_node_prices(item.prices, item.premiums) for item in (plan, uncapped))
    lowest, highest = compute_band(plan.relaxation.prices)
    is_cut_within_band = (plan.prices != uncapped.prices) & (lowest < plan.prices) & (plan.prices < highest)
    return bool((prices != uncapped_prices).any() and not is_cut_within_band.any())


def _compare_with_optimum(driver, inputs, verdict, cost, optimum):
    verdict.cost_gap = optimum.compute_gap(cost)
    if verdict.cost_gap > get_max_gap(verdict.site_count, verdict.is_after_outage):
        verdict.violations.append("cost above the bound")
    # Only commitments that need the balance tolerance can cost less than the bound.
    if verdict.cost_gap < -MAX_COST_GAP and verdict.is_balanced:
        verdict.violations.append("cost below the bound")
    if optimum.commitments:
        verdict.solver_gap = optimum.compute_gap(optimum.cost)
        verdict.start_count = count_unit_starts(driver.scenario, inputs, driver.list_commitments())
        verdict.solver_start_count = count_unit_starts(driver.scenario, inputs, optimum.commitments)


def _count_executed_starts(driver, previous_inputs, first_inputs, first_commitments, verdict):
    """Units that change their minds in each roll start more often than any one plan shows."""
    elapsed = range(previous_inputs.first_interval, driver.interval)
    if elapsed and elapsed.stop - first_inputs.first_interval <= len(next(iter(first_commitments.values()))):
        commitments = driver.list_commitments(elapsed)
        verdict.executed_start_count = count_unit_starts(driver.scenario, previous_inputs, commitments)
        before, after = (
            count_unit_starts(
                driver.scenario, first_inputs, first_commitments, end - first_inputs.first_interval
            )
            for end in (elapsed.start, elapsed.stop)
        )
        verdict.solver_executed_start_count = after - before


def list_missed_targets(verdicts):
    """Return the misses of the targets that hold for a whole sample."""

    def add_up(name):
        return sum(getattr(verdict, name) for verdict in verdicts)

    misses = []
    for is_after_outage, max_mean_gap in MAX_MEAN_GAPS.items():
        gaps = _list_values(
            [item for item in verdicts if item.is_after_outage == is_after_outage], "cost_gap"
        )
        if gaps and np.mean(gaps) > max_mean_gap:
            misses.append(
                f"mean cost{' after an outage' * is_after_outage}: {np.mean(gaps):.2%} above the bound"
            )
    for name, reference_name, max_ratio, min_count in (
        ("round_count", "convex_round_count", MAX_ROUND_RATIO, 1),
        ("start_count", "solver_start_count", MAX_START_RATIO, MIN_START_COUNT),
        ("executed_start_count", "solver_executed_start_count", MAX_START_RATIO, MIN_START_COUNT),
    ):
        if add_up(name) > max_ratio * max(add_up(reference_name), min_count):
            misses.append(f"{name}: {add_up(name)} against {add_up(reference_name)}")
    return misses


def _list_values(verdicts, name):
    return [value for verdict in verdicts if not np.isnan(value := getattr(verdict, name))]


def _format_gaps(verdicts, name):
    gaps = _list_values(verdicts, name)
    return f"{np.mean(gaps):8.2%}{max(gaps):7.2%}" if gaps else " " * 15


def print_plant_summary(verdicts):
    print(
        "kind    solves failed  rounds: mean  max convex  gap: mean    max  HiGHS's: mean    max"
        "  starts HiGHS's"
    )
    for kind in (*KINDS.values(), "all"):
        if group := [verdict for verdict in verdicts if kind in (verdict.kind, "all")]:
            column = {
                name: np.array([getattr(item, name) for item in group])
                for name in vars(group[0])
                if name != "violations"
            }
            print(
                f"{kind:8}{len(group):6}{np.sum(~column['is_published']):7}{column['round_count'].mean():14.0f}"
                f"{column['round_count'].max():5}{column['convex_round_count'].mean():7.0f}   "
                f"{_format_gaps(group, 'cost_gap')}       {_format_gaps(group, 'solver_gap')}"
                f"{column['start_count'].sum():8}{column['solver_start_count'].sum():8}"
            )
    print(
        f"executed starts: {column['executed_start_count'].sum()}; "
        f"HiGHS's first plans have {column['solver_executed_start_count'].sum()} in those intervals"
    )
    print(f"certified: {column['is_certified'].sum()} of {column['is_published'].sum()} published")
    print(
        f"balanced exactly: {column['is_balanced'].sum()}; with a capped price: {column['is_capped'].sum()}"
    )
    names = [text.partition(":")[0] for verdict in verdicts for text in verdict.violations]
    print(f"violations: { ({name: names.count(name) for name in sorted(set(names))} or 'none') }")
    print(f"missed targets: {'; '.join(list_missed_targets(verdicts)) or 'none'}")
