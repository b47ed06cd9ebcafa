"""The rules of switchable units and batches, as checks of set-points. `plant_model` has them as constraints.

A unit's state is `is_on`, `state_minutes` and `output_kw`, which is None at the scenario's start. A batch's
state is `run_start`, the first interval of its latest run, unless that was aborted.
"""

from typing import NamedTuple

import numpy as np

from tests.oracle.horizon import INTERVAL_COUNT, INTERVAL_MINUTES, get_series, list_windows

SET_POINT_TOLERANCE_KW = 0.002


class Unit(NamedTuple):
    """A switchable unit's limits, and its state before the plan. Counts are in intervals."""

    min_on_kw: float
    # Both are infinite without a ramp. `edge_kw` limits a run's first and last interval.
    ramp_kw: float
    edge_kw: float
    min_up_count: int
    min_down_count: int
    is_on: bool
    state_count: int
    output_kw: float | None
    # In a correction, the set-point in force. `is_on` is then that of the present moment.
    set_point_kw: float | None


def is_switchable(device):
    return getattr(device, "min_on_kw", None) is not None


def is_plant(device):
    return is_switchable(device) or device.type_name == "batch_load"


def describe_unit(device, state):
    ramp_kw = np.inf if getattr(device, "ramp_kw", None) is None else device.ramp_kw
    return Unit(
        device.min_on_kw,
        ramp_kw,
        max(device.min_on_kw, ramp_kw),
        (device.min_up_minutes or 15) // INTERVAL_MINUTES,
        (device.min_down_minutes or 15) // INTERVAL_MINUTES,
        bool(state.get("is_on", device.initial_on)),
        int(state.get("state_minutes", device.initial_state_minutes or 1440)) // INTERVAL_MINUTES,
        state.get("output_kw"),
        state.get("set_point_kw"),
    )


def find_commitment(device, power_kw):
    """Return by interval whether the set-point is nearer to on than to off."""
    return np.asarray(power_kw) > (device.min_on_kw if is_switchable(device) else device.power_kw) / 2


def advance_state(device, state, interval, power_kw):
    """Return the state after `interval`, in which the set-point was `power_kw`."""
    is_on = bool(find_commitment(device, power_kw))
    if is_switchable(device):
        unit = describe_unit(device, state)
        state_count = 1 + unit.state_count * (is_on == unit.is_on)
        return {"is_on": is_on, "state_minutes": state_count * INTERVAL_MINUTES, "output_kw": float(power_kw)}
    if count_remaining_intervals(device, state, interval):
        return {"run_start": state["run_start"] if is_on else None}
    return {"run_start": interval if is_on else state.get("run_start")}


def advance_commitment(device, state, first_interval, elapsed_count):
    """Return the state after following the `commitment` of `state` at the lowest power."""
    on_kw = device.min_on_kw if is_switchable(device) else device.power_kw
    for index, is_on in enumerate(state["commitment"][:elapsed_count]):
        state = advance_state(device, state, first_interval + index, is_on * on_kw)
    return state


def is_run_state_reached(device, state, first_interval, elapsed_count, next_state):
    """Return whether following the `commitment` of `state` leads to the on/off part of `next_state`."""

    def describe(item):
        """What is longer ago than a day and a clock change has no effect."""
        if is_switchable(device):
            return item["is_on"], min(item["state_minutes"], 1440)
        return max(item["run_start"] or 0, first_interval - INTERVAL_COUNT - 4)

    return describe(advance_commitment(device, state, first_interval, elapsed_count)) == describe(next_state)


def count_remaining_intervals(batch, state, first_interval):
    """Return the intervals that a run in progress still needs."""
    if state.get("run_start") is None:
        return 0
    return max(int(state["run_start"]) + batch.duration_minutes // INTERVAL_MINUTES - first_interval, 0)


def list_start_ranges(batch, state, forecast, first_interval):
    """Return, for each window that needs a run in this plan, the indexes at which it may start."""
    run_start = -np.inf if state.get("run_start") is None else state["run_start"] - first_interval
    # No run starts in an interval that has begun.
    first_index = int("set_point_kw" in state)
    ranges = [
        range(max(start, first_index), end - batch.duration_minutes // INTERVAL_MINUTES + 1)
        for start, end in list_windows(batch, forecast.timezone, first_interval)
        if end <= INTERVAL_COUNT and run_start < start
    ]
    return [starts for starts in ranges if starts]


def count_starts(device, state, commitment):
    was_on = describe_unit(device, state).is_on
    return int(np.sum(np.diff(np.r_[was_on, commitment].astype(int)) > 0))


def list_broken_rules(device, state, forecast, first_interval, power_kw):
    """Return the names of the rules that a plan's set-points break, from `state` on."""
    if state.get("out_of_service"):
        return ["outage"] * bool(np.abs(power_kw).max() > SET_POINT_TOLERANCE_KW)
    if is_switchable(device):
        max_kw = get_series(forecast, device.max_kw, first_interval)
        return _check_unit(describe_unit(device, state), max_kw, power_kw)
    is_on, expected_kw = find_commitment(device, power_kw), np.zeros(INTERVAL_COUNT)
    expected_kw[: count_remaining_intervals(device, state, first_interval)] = device.power_kw
    for starts in list_start_ranges(device, state, forecast, first_interval):
        start = starts[is_on[starts].argmax()]
        expected_kw[start : start + device.duration_minutes // INTERVAL_MINUTES] += device.power_kw
    return ["whole run"] * bool(np.abs(power_kw - expected_kw).max() > SET_POINT_TOLERANCE_KW)


def _check_unit(unit, max_kw, power_kw):
    broken_rules = set()
    was_on, state_count, previous_kw = unit.is_on, unit.state_count, unit.output_kw
    for index, (output_kw, highest_kw) in enumerate(zip(power_kw, max_kw, strict=True)):
        is_on = output_kw > unit.min_on_kw / 2
        error_kw = output_kw - is_on * np.clip(output_kw, unit.min_on_kw, highest_kw)
        if abs(error_kw) > SET_POINT_TOLERANCE_KW:
            broken_rules.add("maximum power" if output_kw > highest_kw else "minimum load")
        # A capacity below the minimum load stops the unit like an outage, but no new run may end early by it.
        is_tripped = highest_kw < unit.min_on_kw
        min_count = unit.min_up_count if was_on else unit.min_down_count
        if is_on != was_on and state_count < min_count and not (is_tripped and state_count > index):
            broken_rules.add("minimum up time" if was_on else "minimum down time")
        max_change_kw = unit.ramp_kw if is_on == was_on else unit.edge_kw
        is_limited = previous_kw is not None and not is_tripped
        if is_limited and abs(output_kw - previous_kw) > max_change_kw + SET_POINT_TOLERANCE_KW:
            broken_rules.add("ramp")
        was_on, state_count, previous_kw = is_on, 1 + state_count * (is_on == was_on), output_kw
    return sorted(broken_rules)
