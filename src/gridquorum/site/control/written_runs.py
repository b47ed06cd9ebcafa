"""Finds the runs of on/off plant that the model has, but that the agent's own writes have not caused.

A device that the agent itself controls gets no start while the agent is down or cut off from it, and returns
to its own control at its revert timeout.
"""

from gridquorum.common.device_state import RunState
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.control.records import WrittenSetPoint
from gridquorum.site.devices.batch_load import BatchLoadModel
from gridquorum.site.devices.switchable import MAX_AGE, SwitchableModel
from gridquorum.site.specification import Device

_NOT_STARTED = RunState(False, MAX_AGE, 0.0, has_begun=True)


def find_true_state(
    model: SwitchableModel[Device],
    state: RunState,
    written: WrittenSetPoint | None,
    power_kw: float | None,
    time_ms: int,
    max_delay_ms: float,
) -> RunState | None:
    """Return the device's state if the modelled `state` is wrong. A write may take `max_delay_ms`."""
    switch_ms = (time_ms // INTERVAL_MS - state.age) * INTERVAL_MS
    is_idle = power_kw is not None and power_kw < model.min_on_kw / 2
    if not state.is_on:
        if written is None or not isinstance(model, BatchLoadModel) or state.age >= MAX_AGE:
            return None
        start_ms = switch_ms - model.device.interval_count * INTERVAL_MS
        due_ms = switch_ms - max_delay_ms if written.is_on else start_ms + max_delay_ms
        return _NOT_STARTED if written.end_ms < due_ms and (is_idle or not written.is_on) else None
    if written is not None and written.is_on:
        # Until the revert timeout, a low power is a slow start or a pause.
        return model.switch_state(state, False) if is_idle and time_ms > written.end_ms else None
    if time_ms <= switch_ms + max_delay_ms:
        return None
    if written is None:
        return model.switch_state(state, False) if is_idle else None
    return _NOT_STARTED if is_idle or power_kw is None else None
