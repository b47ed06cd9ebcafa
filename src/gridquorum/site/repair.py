"""A site's turn in a repair: each device takes the pattern that best keeps the site within the given limits.

A pattern is judged by the range of vectors that it leaves the site, since the next stage sets the outputs.
"""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.agent_history import StepInput
from gridquorum.site.devices.model import Pattern, PlanContext
from gridquorum.site.devices.unit import UnitModel
from gridquorum.site.problem import W_PER_KW, LocalProblem
from gridquorum.site.rounding import compute_factors, find_scarcity, get_switchable_model
from gridquorum.site.solver.program import create_durations
from gridquorum.site.stage import Repair

# In units of account per kWh of the minimum load: the cost of changing an interval of the pattern.
CHANGE_COST: Final = 0.01
# For the site's draw, and for its supply.
_SIGNS: Final = np.array([1, -1])[:, None, None]


class _Excess(NamedTuple):
    """What a device's power costs beyond the limits. Arrays are by side, market and interval."""

    # If the device is off, and the site's others do their best.
    base_kw: FloatArray
    # The change for each kW of the device's power.
    slopes: FloatArray
    prices: FloatArray

    def compute_costs(self, power_kw: FloatArray | float) -> FloatArray:
        return np.asarray((self.prices * (self.base_kw + self.slopes * power_kw).clip(0)).sum((0, 1)))

    def list_breakpoints_kw(self) -> FloatArray:
        return np.asarray(-self.base_kw / np.where(self.slopes, self.slopes, 1)).reshape(-1, HORIZON)


def repair_patterns(problem: LocalProblem, repair: Repair, step: StepInput, turn: int) -> LocalProblem:
    """Return the committed `problem` with new patterns. `turn` rotates the order of the devices."""
    for index in np.roll(list(problem.patterns), turn).tolist():
        pattern = _choose_pattern(problem, index, repair, step)
        if (pattern != problem.patterns[index]).any():
            candidate = problem.fix_patterns({**problem.patterns, index: pattern})
            candidate.solve_step(*step)
            problem = problem if candidate.has_new_violation(problem) else candidate
    return problem


def _choose_pattern(problem: LocalProblem, index: int, repair: Repair, step: StepInput) -> Pattern:
    model, context = get_switchable_model(problem, index), problem.get_device_context(index)
    factors, durations = compute_factors(model, context), create_durations(context.first_fraction)
    is_on = problem.patterns[index]
    plans = [problem.solve_step(step.reference_w, step.step_w, sign * step.prices) for sign in (1, -1)]
    others_kw = [
        plan.power_w / W_PER_KW - factors * durations * plan.get_controls()[index][0] for plan in plans
    ]
    base_kw = (_SIGNS[:, None] * np.array(others_kw)).min(1) - repair.limits_kw
    excess = _Excess(base_kw, _SIGNS * factors * durations, repair.excess_prices)
    values = -(factors * repair.prices).sum(0)
    if isinstance(model, UnitModel):
        on_costs = _compute_unit_costs(model, context, excess, values, is_on)
    else:
        on_costs = (
            excess.compute_costs(model.min_on_kw)
            - excess.compute_costs(0.0)
            - values * model.min_on_kw * durations
        )
    on_costs += (
        CHANGE_COST * problem.account_unit_value * model.min_on_kw * np.where(is_on, -1, 1) * durations
    )
    return model.choose_pattern(context, problem.devices[index].state, on_costs, model.start_cost)


def _compute_unit_costs(
    model: UnitModel, context: PlanContext, excess: _Excess, values: FloatArray, is_on: Pattern
) -> FloatArray:
    """Return by interval how much more it costs to be on than to be off.

    The relaxed prices would fall if another unit started, so only a running one counts on a profit. Scarce
    ones would fall to their usual level.
    """
    is_scarce, usual_value = find_scarcity(values, context.account_unit_value)
    values = np.where(is_scarce & ~is_on, usual_value, values)
    max_kw, durations = context.get_series(model.device.max_kw), create_durations(context.first_fraction)
    powers_kw = np.vstack((np.zeros(HORIZON), max_kw, excess.list_breakpoints_kw()))
    powers_kw = np.minimum(powers_kw, max_kw).clip(model.min_on_kw)
    losses = model.compute_running_costs(context, powers_kw) - values * powers_kw
    costs = np.where(is_on, losses, losses.clip(0)) * durations + [
        excess.compute_costs(item) for item in powers_kw
    ]
    on_costs, best_kw = (
        costs.min(0) - excess.compute_costs(0.0),
        powers_kw[costs.argmin(0), np.arange(HORIZON)],
    )
    # It does not stop where it is needed, since a larger excess can cost far more than its present price.
    excess_costs = excess.compute_costs(best_kw) - excess.compute_costs(0.0)
    on_costs = np.where(is_on & (excess_costs < 0), np.minimum(on_costs, excess_costs), on_costs)
    # An output beyond a start's needs the unit on for some intervals before and after.
    is_needed, reach_kw = on_costs < 0, model.list_ramp_reaches_kw(float(max_kw.max()))
    ramp_costs = [excess.compute_costs(np.minimum(best_kw, item)) for item in reach_kw]
    for distance, savings in enumerate((-np.diff(ramp_costs, axis=0)).clip(0) * is_needed, 1):
        on_costs[distance:] -= savings[:-distance]
        on_costs[:-distance] -= savings[distance:]
    return np.asarray(on_costs)
