"""How far a correction may move a generator that has a ramp.

The corrections of an interval share its time. One of a single interval also leaves the site able to return
within its request's bounds, since nobody plans the later intervals again.
"""

from collections.abc import Sequence

import numpy as np

from gridquorum.common.device_state import RampProgress, RunState
from gridquorum.protocol.units import FloatArray
from gridquorum.site.forecast import Forecast
from gridquorum.site.problem import DeviceInput
from gridquorum.site.specification import Chp, Device, Generator


def get_ramp_kw(device: Device) -> float | None:
    return device.ramp_kw if isinstance(device, Generator | Chp) else None


def project_ramp(
    device: DeviceInput, earlier: RampProgress | None, interval: int, fraction: float
) -> RampProgress | None:
    """Return the output before the last `fraction` of `interval`. It follows the set-point at the full rate.

    `earlier` is the result for the last correction.
    """
    if (ramp_kw := get_ramp_kw(device.model.device)) is None:
        return None
    current_kw, state = device.controls_kw[0], device.state
    last_kw = state.output_kw if isinstance(state, RunState) else state
    if earlier is None or earlier.interval != interval:
        # A start may pass the ramp.
        is_start = last_kw is None or (isinstance(state, RunState) and not last_kw)
        earlier = RampProgress(interval, 1.0, current_kw if is_start else last_kw or 0.0)
    elif isinstance(state, RunState) and not earlier.output_kw:
        earlier = RampProgress(interval, earlier.fraction, current_kw)
    reach_kw = ramp_kw * max(earlier.fraction - fraction, 0.0)
    output_kw = min(max(current_kw, earlier.output_kw - reach_kw), earlier.output_kw + reach_kw)
    return RampProgress(interval, fraction, float(output_kw))


def limit_to_progress(device: DeviceInput, progress: RampProgress | None) -> DeviceInput:
    if progress is None or (ramp_kw := get_ramp_kw(device.model.device)) is None:
        return device
    reach_kw = ramp_kw * progress.fraction
    return _narrow_range(device, progress.output_kw - reach_kw, progress.output_kw + reach_kw)


def limit_to_later_room(
    devices: Sequence[DeviceInput],
    forecast: Forecast,
    interval: int,
    planned_kw: Sequence[FloatArray],
    room_kw: FloatArray,
) -> list[DeviceInput]:
    """The arrays end in the intervals from `interval` on. The generators of a market share its room.

    `planned_kw` has each device's set-points, and `room_kw` by market how far the site's supply may fall
    below theirs, and then how far it may rise.
    """
    limited, count = list(devices), room_kw.shape[-1]
    supplies = {
        index: -item.model.compute_draw_kw(forecast, interval, np.ones((1, count)))
        for index, item in enumerate(devices)
        if get_ramp_kw(item.model.device) is not None and not item.outage_length
    }
    counts = np.sum([item > 0 for item in supplies.values()], 0)
    for index, supply in supplies.items():
        changes_kw = np.divide(room_kw, supply * counts, out=np.full(room_kw.shape, np.inf), where=supply > 0)
        fall_kw, rise_kw = changes_kw.min(1) + (get_ramp_kw(devices[index].model.device) or 0) * np.arange(
            count
        )
        lower_kw = (planned_kw[index][0] - fall_kw)[1:].max(initial=-np.inf)
        upper_kw = (planned_kw[index][0] + rise_kw)[1:].min(initial=np.inf)
        limited[index] = _narrow_range(devices[index], float(lower_kw), float(upper_kw))
    return limited


def _narrow_range(device: DeviceInput, lower_kw: float, upper_kw: float) -> DeviceInput:
    """The set-point in force always stays within the range."""
    current_kw, (old_lower_kw, old_upper_kw) = device.controls_kw[0], device.ramp_range_kw
    range_kw = max(min(lower_kw, current_kw), old_lower_kw), min(max(upper_kw, current_kw), old_upper_kw)
    return device._replace(ramp_range_kw=range_kw)
