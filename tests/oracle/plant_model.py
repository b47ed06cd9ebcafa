"""The constraints of switchable units and batches, transcribed from docs/scenarios.md.

Where a state has a `commitment` (on or off, by interval), it fixes the binaries, and the program is convex.
"""

import numpy as np

from tests.oracle.horizon import INTERVAL_COUNT, INTERVAL_MINUTES
from tests.oracle.plant_rules import SET_POINT_TOLERANCE_KW, count_remaining_intervals
from tests.oracle.program import InfeasibleError, sum_affines


def bound_switches(unit, max_kw, commitment=None):
    """Return the lower and upper bounds of `on`, `start` and `stop`, in that order."""
    ages = unit.state_count + np.arange(INTERVAL_COUNT)
    is_available = max_kw >= unit.min_on_kw
    lower = unit.is_on & (ages < unit.min_up_count) & np.logical_and.accumulate(is_available)
    upper = (unit.is_on | (ages >= unit.min_down_count)) & is_available
    if commitment is None:
        return (lower, upper), (0, upper), (0, ~lower)
    if np.any(lower > commitment) or np.any(commitment > upper):
        raise InfeasibleError("`commitment` breaks a minimum time in progress, or a capacity")
    changes = np.diff(np.r_[unit.is_on, commitment].astype(int))
    return [(values, values) for values in (commitment, changes > 0, changes < 0)]


def constrain_unit(program, unit, max_kw, power, on, start, stop, first_share):
    """Uses the tight forms of Gentile, Morales-Espana and Ramos (2017), for a close relaxation."""
    indexes, is_available = np.arange(INTERVAL_COUNT), max_kw >= unit.min_on_kw
    was_on = on.delay(float(unit.is_on))
    program.require_zero(on - was_on - start + stop)
    program.require_wide_bound(_sum_recent(start, unit.min_up_count) - on, 0.0)
    program.require_wide_bound(_sum_recent(stop, unit.min_down_count) + on, 1.0)
    program.require_between(power - on * unit.min_on_kw, lower=0.0)
    is_limited = (indexes >= (unit.output_kw is None)) & is_available
    above_edge_kw = (max_kw - unit.edge_kw).clip(0)
    headroom_kw = on * max_kw - power - start * (above_edge_kw * is_limited)
    program.require_between(headroom_kw, lower=0.0)
    if np.isinf(unit.ramp_kw):
        return
    if unit.min_up_count > 1:
        program.require_between(
            headroom_kw[:-1] - stop[1:] * (above_edge_kw[:-1] * is_limited[1:]), lower=0.0
        )
    previous_kw = unit.output_kw or 0.0
    if unit.is_on and unit.set_point_kw and unit.output_kw is not None:
        # A unit that has started within the interval is beyond a ramp of its last output.
        previous_kw = max(previous_kw, unit.min_on_kw, unit.set_point_kw - unit.ramp_kw)
    change_kw = power - power.delay(previous_kw)
    rise_kw = on * unit.ramp_kw + start * (unit.edge_kw - unit.ramp_kw) - stop * unit.min_on_kw
    fall_kw = was_on * unit.ramp_kw + stop * (unit.edge_kw - unit.ramp_kw) - start * unit.min_on_kw
    # `output_kw` is a site's set-point, with the error of its solver.
    tolerance_kw = SET_POINT_TOLERANCE_KW * (indexes == 0)
    if unit.is_on and (unit.set_point_kw or 0.0) >= unit.min_on_kw:
        reach_kw = unit.ramp_kw * first_share + SET_POINT_TOLERANCE_KW
        program.require_between(power[:1] - on[:1] * unit.set_point_kw, -reach_kw, reach_kw)
    program.require_between((change_kw - rise_kw - tolerance_kw)[is_limited], upper=0.0)
    program.require_between((change_kw + fall_kw + tolerance_kw)[is_limited], lower=0.0)


def add_batch(program, batch, state, first_interval, start_ranges):
    """Return `on` by interval."""
    commitment, lower, upper = state.get("commitment"), *np.zeros((2, INTERVAL_COUNT))
    for starts in start_ranges:
        if commitment is None:
            upper[starts] = 1
        else:
            index = starts[commitment[starts].argmax()]
            lower[index] = upper[index] = 1
    start = program.add_variables(INTERVAL_COUNT, lower, upper)
    program.require_binary(start)
    for starts in start_ranges:
        program.require_zero(start[starts] - 1 / len(starts), is_summed=True)
    is_running = np.arange(INTERVAL_COUNT) < count_remaining_intervals(batch, state, first_interval)
    # A variable of its own keeps the sum out of the district's rows, which then factorize much faster.
    on = program.add_variables(INTERVAL_COUNT, *((0, 1) if commitment is None else (commitment, commitment)))
    program.require_zero(_sum_recent(start, batch.duration_minutes // INTERVAL_MINUTES) + is_running - on)
    return on


def _sum_recent(vector, count):
    """Return at each index the sum of the `count` values that end there."""
    terms = [vector]
    for _ in range(count - 1):
        terms.append(terms[-1].delay(0.0))
    return sum_affines(terms, INTERVAL_COUNT)
