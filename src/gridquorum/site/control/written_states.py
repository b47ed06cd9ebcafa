"""Projects a store, zone or windowed load along the agent's own writes, once those have stopped reaching it.

The device keeps its latest set-point until its revert timeout. Only a poll shows what it has done since.
"""

from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.site.control.records import WrittenState
from gridquorum.site.devices.model import DeviceModel, require_state
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import Device, ThermalZone


def project_written_state(
    model: DeviceModel[Device], forecast: Forecast, written: WrittenState, own_kw: float, time_ms: int
) -> float:
    """Return the state at `time_ms`, if the device has had the power `own_kw` since its revert timeout."""
    state, start_ms = written.state, written.time_ms
    if start_ms // INTERVAL_MS < (first_interval := time_ms // INTERVAL_MS - HORIZON):
        state = model.carry_state(forecast, state, start_ms // INTERVAL_MS, first_interval)
        start_ms = first_interval * INTERVAL_MS
    while start_ms < time_ms:
        interval, is_reverted = start_ms // INTERVAL_MS, start_ms >= written.end_ms
        end_ms = min((interval + 1) * INTERVAL_MS, time_ms if is_reverted else written.end_ms, time_ms)
        power_kw, fraction = own_kw if is_reverted else written.power_kw, (end_ms - start_ms) / INTERVAL_MS
        # A store's second control is its discharge.
        controls_kw = [max(power_kw, 0.0), max(-power_kw, 0.0)][: len(model.control_names)]
        controls_kw = model.limit_controls(forecast, interval, state, controls_kw, fraction)
        advance = model.advance_within if end_ms % INTERVAL_MS else model.advance_part
        idle, state = (
            require_state(advance(forecast, interval, state, item, fraction))
            for item in ([0.0] * len(controls_kw), controls_kw)
        )
        if is_reverted and isinstance(zone := model.device, ThermalZone):
            # A thermostat that is on at the poll has not driven its zone out of the band.
            min_c, max_c = (forecast.get_series(item, interval, 1)[0] for item in (zone.min_c, zone.max_c))
            state = float(min(max(state, min(min_c, idle)), max(max_c, idle)))
        start_ms = end_ms
    return state
