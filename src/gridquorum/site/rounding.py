"""Commits a problem's relaxed devices, a few at a time, each to the pattern that best replaces its output.

After each step the problem is solved again, so that the site's other devices make up for it. If a pattern
breaks a limit of the site, a mixed-integer search replaces all patterns.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from types import MappingProxyType
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridquorum.protocol.units import HORIZON, VECTOR_SHAPE, FloatArray
from gridquorum.site.devices.model import Pattern, PlanContext
from gridquorum.site.devices.switchable import RoundingTerms, SwitchableModel
from gridquorum.site.devices.unit import UnitModel
from gridquorum.site.problem import LocalPlan, LocalProblem
from gridquorum.site.specification import Device

# The cost of leaving the relaxed output, as shares of that energy's value in the markets.
DECREASE_WEIGHT: Final = 1 / 4
PUBLISHED_DECREASE_WEIGHT: Final = 1.0
INCREASE_WEIGHT: Final = 1 / 8
# In units of account per kWh: the least that the energy counts as being worth.
MIN_ENERGY_VALUE: Final = 0.02
# A value is scarce above twice this quantile of the plan's values, plus this margin in units of account.
USUAL_VALUE_QUANTILE: Final = 0.25
SCARCITY_MARGIN: Final = 0.1
# The energy at scarce values that a pattern may drop, as a share of the unit's shortest run at minimum load.
MAX_DEFICIT_PER_RUN: Final = 0.25
# One step commits this part of the remaining devices, since the time of a solution grows with their cube.
GROUP_DIVISOR: Final = 3
# In the search, the largest cost of one interval. Any violation of a limit outweighs it.
MAX_SEARCH_COST: Final = 0.01

Patterns = Mapping[int, Pattern]
"""By device index."""
PlanFunction = Callable[[LocalProblem], LocalPlan]


class RoundingGoal(NamedTuple):
    """What a pattern is chosen for. By default, the device's profit near its relaxed output."""

    # By side, market and interval: the currency per kWh of drawing more, and of supplying more.
    extra_costs: FloatArray = np.zeros((2, *VECTOR_SHAPE))
    # Those of the plan in force. They may end before the problem does.
    published: Patterns = MappingProxyType({})
    # Only the distance from the relaxed output counts, as when the site follows a row.
    is_nearest: bool = False


def compute_rounding_terms(plan: LocalPlan, index: int, goal: RoundingGoal) -> RoundingTerms:
    """The prices are the site's own marginal ones, which reflect its limits."""
    model, context = get_switchable_model(plan.problem, index), plan.problem.get_device_context(index)
    prices, factors = plan.compute_marginal_prices(), compute_factors(model, context)
    energy_values = np.abs(factors * prices).sum(0).clip(MIN_ENERGY_VALUE * context.account_unit_value)
    decrease_weights = np.full(HORIZON, INCREASE_WEIGHT)
    if isinstance(model, UnitModel):
        decrease_weights[:] = DECREASE_WEIGHT
        decrease_weights[np.flatnonzero(goal.published.get(index, False))] = PUBLISHED_DECREASE_WEIGHT
    # By side and market: how much more the site draws, and supplies, for each kW more of the control.
    flows = np.stack((factors, -factors)).clip(0)
    return RoundingTerms(
        plan.get_controls()[index][0],
        -(factors * prices).sum(0),
        decrease_weights * energy_values + (goal.extra_costs * flows[::-1]).sum((0, 1)),
        INCREASE_WEIGHT * energy_values + (goal.extra_costs * flows).sum((0, 1)),
    )


def measure_distances_kw(plan: LocalPlan) -> dict[int, float]:
    """Return each relaxed device's rounding distance, by index and from the largest down."""
    problem, distances_kw = plan.problem, {}
    for index in problem.relaxed_indexes:
        model, power_kw = get_switchable_model(problem, index), plan.get_controls()[index][0]
        pattern = _choose_pattern(plan, index, RoundingGoal(is_nearest=True))
        errors_kw = np.abs(power_kw.clip(model.min_on_kw) * pattern - power_kw)
        factors = compute_factors(model, problem.get_device_context(index))
        distances_kw[index] = float((np.abs(factors).sum(0) * errors_kw).mean())
    return dict(sorted(distances_kw.items(), key=lambda item: -item[1]))


def commit_devices(
    plan: LocalPlan, solve: PlanFunction, goal: RoundingGoal, indexes: Iterable[int] | None = None
) -> LocalPlan:
    """Return the result of `solve` once the devices at `indexes`, by default all, are committed.

    `plan` is the result of `solve` for the problem to start from.
    """
    remaining = list(measure_distances_kw(plan) if indexes is None else indexes)
    while remaining:
        problem, count = plan.problem, max(len(remaining) // GROUP_DIVISOR, 1)
        chosen = {index: _choose_pattern(plan, index, goal) for index in remaining[:count]}
        committed, remaining = solve(problem.fix_patterns({**problem.patterns, **chosen})), remaining[count:]
        if committed.problem.has_new_violation(problem) and (patterns := _search_patterns(plan, goal)):
            return solve(problem.fix_patterns(patterns))
        plan = committed
    return plan


def continue_patterns(problem: LocalProblem, planned: Patterns) -> dict[int, Pattern]:
    """Return the feasible patterns nearest to `planned`. It lacks the devices that must choose a new one."""
    patterns = {}
    for index in problem.relaxed_indexes:
        if len(planned.get(index, ())):
            context, state = problem.get_device_context(index), problem.devices[index].state
            pattern = get_switchable_model(problem, index).continue_pattern(context, state, planned[index])
            if pattern is not None:
                patterns[index] = pattern
    return patterns


def keep_patterns(problem: LocalProblem, solve: PlanFunction, planned: Patterns) -> LocalPlan:
    """Return the result of `solve` with the patterns `planned`, or with none if they break a limit."""
    if not (patterns := continue_patterns(problem, planned)):
        return solve(problem)
    plan = solve(problem.fix_patterns(patterns))
    if plan.problem.violations and plan.problem.has_new_violation((relaxed := solve(problem)).problem):
        return relaxed
    return plan


def solve_committed(
    problem: LocalProblem, solve: PlanFunction, goal: RoundingGoal, planned: Patterns | None = None
) -> LocalPlan:
    """Return the result of `solve` with every device committed, if possible to its pattern in `planned`."""
    if not problem.is_relaxed:
        return solve(problem)
    plan = commit_devices(keep_patterns(problem, solve, planned or {}), solve, goal)
    plan.problem.log_warnings()
    return plan


def solve_nearest(
    problem: LocalProblem,
    solve: PlanFunction,
    measure_error: Callable[[LocalPlan], float],
    candidates: Collection[Patterns] = (),
) -> LocalPlan:
    """Return the committed result of `solve` that has the lowest error.

    It tries the patterns of `candidates`, and rounds the relaxed plan unless one of them has an error of 0.
    """
    if not problem.is_relaxed:
        return solve(problem)
    results, distinct = [], {}
    for patterns in (continue_patterns(problem, item) for item in (*candidates, {})):
        distinct[tuple((index, item.tobytes()) for index, item in patterns.items())] = patterns
    for candidate in distinct.values():
        plan = commit_devices(keep_patterns(problem, solve, candidate), solve, RoundingGoal(is_nearest=True))
        results.append((measure_error(plan), plan))
        if not results[-1][0]:
            break
    _, plan = min(results, key=lambda item: item[0])
    plan.problem.log_warnings()
    return plan


def get_switchable_model(problem: LocalProblem, index: int) -> SwitchableModel[Device]:
    if not isinstance(model := problem.devices[index].model, SwitchableModel):
        raise TypeError(f"device {index} is not switchable")
    return model


def compute_factors(model: SwitchableModel[Device], context: PlanContext) -> FloatArray:
    """Return by market and interval the draw for each kW of the control."""
    return model.compute_draw_kw(context.forecast, context.first_interval, np.ones((1, HORIZON)))


def find_scarcity(values: FloatArray, account_unit_value: float) -> tuple[NDArray[np.bool_], float]:
    """Return where a device's output is worth far more than usual, and that usual value."""
    usual_value = float(np.quantile(values, USUAL_VALUE_QUANTILE))
    return values > 2 * max(usual_value, 0.0) + SCARCITY_MARGIN * account_unit_value, usual_value


def _compute_pattern_costs(plan: LocalPlan, index: int, goal: RoundingGoal) -> tuple[FloatArray, float]:
    """Return the cost of being on by interval, and that of a start."""
    model, context = get_switchable_model(plan.problem, index), plan.problem.get_device_context(index)
    if goal.is_nearest:
        power_kw = plan.get_controls()[index][0]
        return (model.min_on_kw - power_kw).clip(0) - power_kw, 0.0
    on_costs = model.compute_on_costs(context, compute_rounding_terms(plan, index, goal))
    on_costs[0] *= context.first_fraction
    return on_costs, model.start_cost


def _choose_pattern(plan: LocalPlan, index: int, goal: RoundingGoal) -> Pattern:
    """A unit keeps the energy of outputs below its minimum load at scarce prices: nothing cheaper is left.

    Stores spread such a need thinly over many intervals, none of which would pay for the minimum load. So
    shortest runs are added where most of it is, until they supply that energy.
    """
    problem, model = plan.problem, get_switchable_model(plan.problem, index)
    context, state = problem.get_device_context(index), problem.devices[index].state
    on_costs, start_cost = _compute_pattern_costs(plan, index, goal)
    pattern = model.choose_pattern(context, state, on_costs, start_cost)
    if goal.is_nearest or not isinstance(model, UnitModel):
        return pattern
    terms, run_length = compute_rounding_terms(plan, index, goal), model.min_up_count
    is_scarce, _ = find_scarcity(terms.values, context.account_unit_value)
    scarce_kw = terms.power_kw * (is_scarce & (terms.power_kw < model.min_on_kw))
    needed_count = scarce_kw.sum() / model.min_on_kw - MAX_DEFICIT_PER_RUN * run_length
    is_forced, bonus = np.zeros(HORIZON, bool), 1 + np.abs(on_costs).sum() + 2 * start_cost
    while np.count_nonzero(scarce_kw[pattern]) < needed_count:
        if not (uncovered_kw := scarce_kw * ~(pattern | is_forced)).any():
            break
        start = int(np.convolve(uncovered_kw, np.ones(run_length), "valid").argmax())
        is_forced[start : start + run_length] = True
        pattern = model.choose_pattern(context, state, on_costs - bonus * is_forced, start_cost)
    return pattern


def _search_patterns(plan: LocalPlan, goal: RoundingGoal) -> Patterns | None:
    """Return the cheapest patterns of all devices among those that break the site's limits least."""
    problem = plan.problem.fix_patterns({})
    costs = {index: _compute_pattern_costs(plan, index, goal) for index in problem.relaxed_indexes}
    largest_cost = max(max(np.abs(on_costs).max(), start_cost) for on_costs, start_cost in costs.values())
    scale = MAX_SEARCH_COST / largest_cost if largest_cost else 0.0
    builder, variables = problem.builder, {}
    builder.clear_costs()
    for index, (on_costs, start_cost) in costs.items():
        context, state = problem.get_device_context(index), problem.devices[index].state
        if isinstance(control := problem.controls[index][0], int):
            variables[index] = get_switchable_model(problem, index).add_pattern_variable(
                context, state, control, scale * on_costs, scale * start_cost
            )
    from gridquorum.site.solver.mixed_integer import solve_mixed_integer  # See scipy_loading.py.

    if (values := solve_mixed_integer(builder.build_program(), variables.values())) is None:
        return None
    return {index: values[variable] > 0.5 for index, variable in variables.items()}
