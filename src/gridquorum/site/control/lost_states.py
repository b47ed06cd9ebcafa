"""Deduces the states of on/off plant from the row that an agent had followed before it lost its own state.

The row is a plan that the plant can follow from its true states, so the states that fit it best are taken.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

from gridquorum.common.device_state import RunState
from gridquorum.protocol.units import Int64Array
from gridquorum.site.devices.switchable import SwitchableModel
from gridquorum.site.planner import LocalPlan, SitePlanner, measure_row_error

# A batch has a candidate for each interval of its run, and a committed plan can take seconds.
MAX_COMMITTED_CANDIDATE_COUNT: Final = 2

RowFunction = Callable[[int, Int64Array, int], LocalPlan]


def deduce_run_states(planner: SitePlanner, power_w: Int64Array, row_length: int, fraction: float) -> None:
    """Record each switchable device's state after `fraction` of the present interval, and follow the row.

    `power_w` begins with that interval, and only its first `row_length` values are due.
    """
    interval, forecast = planner.present_interval, planner.forecast
    models = {
        index: timeline.model
        for index, timeline in enumerate(planner.timelines)
        if isinstance(timeline.model, SwitchableModel)
    }
    candidates = {index: model.list_possible_states(forecast, interval) for index, model in models.items()}
    states = {index: items[0] for index, items in candidates.items()}

    def measure_error(index: int, follow_row: RowFunction, state: RunState) -> float:
        for key, item in (states | {index: state}).items():
            planner.timelines[key].record_state(interval, item)
        return measure_row_error(follow_row(interval, power_w, row_length), power_w[:, :row_length])

    # The first choices are made again, since the other devices' states were wrong then.
    for index in [*models, *list(models)[:-1]]:
        ranked = sorted(candidates[index], key=partial(measure_error, index, planner.follow_row_relaxed))
        measure_exactly = partial(measure_error, index, planner.adopt_row)
        states[index] = min(ranked[:MAX_COMMITTED_CANDIDATE_COUNT], key=measure_exactly)
        if not measure_exactly(states[index]):
            break
    for index, model in models.items():
        timeline = planner.timelines[index]
        pattern = timeline.list_controls(forecast, interval, interval + row_length)[0] > 0
        timeline.record_state(interval, model.deduce_state(states[index], pattern), fraction)
