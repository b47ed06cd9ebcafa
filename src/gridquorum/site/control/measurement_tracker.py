"""Applies the devices' measurements to the planner, and asks for a solve when they call for one."""

import logging
from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from gridquorum.config.times import convert_to_ms, format_time
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.control import device_inputs
from gridquorum.site.control.exception_tracker import ExceptionTracker
from gridquorum.site.control.messages import Measurement
from gridquorum.site.control.records import (
    DeviceRecord,
    SiteRecord,
    WrittenSetPoint,
)
from gridquorum.site.control.set_points import MATERIAL_CUT_FRACTION
from gridquorum.site.control.written_runs import find_true_state
from gridquorum.site.devices.batch_load import BatchLoadModel
from gridquorum.site.devices.ev_charger import EvChargerModel, describe_unreachable_session
from gridquorum.site.devices.model import require_state
from gridquorum.site.devices.switchable import SwitchableModel
from gridquorum.site.planner import SitePlanner
from gridquorum.site.specification import Sessions, ThermalZone

# How long a device may take to start or to stop. It counts from the start of the first whole interval.
MAX_SWITCH_DELAY_MS: Final = 600_000

_logger: Final = logging.getLogger(__name__)


def compute_elapsed_fraction(interval: int, time_ms: int) -> float:
    """It is 0 unless `time_ms` is within `interval`."""
    current_interval, elapsed_ms = divmod(time_ms, INTERVAL_MS)
    return elapsed_ms / INTERVAL_MS if current_interval == interval else 0.0


class MeasurementTracker:
    """It serves one list of devices."""

    def __init__(
        self,
        planner: SitePlanner,
        record: SiteRecord,
        exceptions: ExceptionTracker,
        get_time_ms: Callable[[], int],
    ) -> None:
        self.planner, self.record, self._site = planner, record, planner.specification
        self._exceptions, self._get_time_ms = exceptions, get_time_ms
        self._unconfirmed_states: dict[int, tuple[float, int]] = {}
        # By device, since the inputs of the latest solve were frozen: how far measurements have moved its
        # state, and how much they have cut from its set-points.
        self._surprises: dict[int, tuple[float, float]] = {}

    @property
    def interval(self) -> int:
        return self.planner.present_interval

    def clear_surprises(self) -> None:
        self._surprises.clear()

    def apply_measurement(
        self, location: str, index: int, record: DeviceRecord, measurement: Measurement, time_ms: int
    ) -> bool:
        """Return whether it has set the device's state or sessions."""
        device = self._site.devices[index]
        state = device_inputs.check_measurement(location, device, measurement, time_ms)
        measured_ms = convert_to_ms(measurement.time)
        state, is_in_service, sessions = _drop_outdated_values(location, record, measurement, state, time_ms)
        if state is not None and isinstance(charger := self.planner.timelines[index].model, EvChargerModel):
            if sessions is not None:
                edited = device_inputs.replace_sessions(location, charger.device, sessions)
                charger = EvChargerModel(edited, charger.start_interval)
            device_inputs.check_delivered_energy(location, charger, state, measured_ms)
        self._exceptions.record_issued(index, self.interval, time_ms)
        if sessions is not None:
            self._replace_sessions(location, index, record, sessions)
            record.sessions_ms = measured_ms
        if state is not None and isinstance(device, ThermalZone):
            self._check_temperature_step(location, index, record, state, measured_ms)
            self._exceptions.update_protection(measurement.device, device, state, measured_ms, time_ms)
        if state is not None and measurement.is_on is not None:
            self._record_running(index, record, measurement.is_on, measured_ms, time_ms)
        elif state is not None:
            record.measured_state, model = (state, measured_ms), self.planner.timelines[index].model
            if isinstance(model, EvChargerModel):
                record.session_kwh = state + record.sum_issued_kwh(measured_ms)
                # A vacant charger still shows the energy of the previous session.
                state *= model.is_occupied(measured_ms)
            self.record_state(
                index, *self._exceptions.advance_measurement(index, state, min(measured_ms, time_ms))
            )
        if is_in_service is not None:
            return_time = measurement.expected_return
            if return_time is not None and return_time <= measurement.time:
                return_time = None  # The device is overdue, so its return is unknown.
            return_interval = None if return_time is None else -(-convert_to_ms(return_time) // INTERVAL_MS)
            self.set_service(index, record, is_in_service, return_interval, measured_ms, time_ms)
        return state is not None or sessions is not None

    def _record_running(
        self, index: int, record: DeviceRecord, is_on: bool, measured_ms: int, time_ms: int
    ) -> None:
        """A report that differs from the set-point is a switch, from which the minimum times count."""
        previous, record.measured_state = record.measured_state, (float(is_on), measured_ms)
        model, state = self.planner.timelines[index].model, self._exceptions.project_run_state(index, time_ms)
        if not isinstance(model, SwitchableModel) or state.is_on == is_on or not record.is_in_service:
            return
        # A device takes a while to follow a set-point, unless it has been seen to do so.
        switch_ms = (self.interval - state.age) * INTERVAL_MS
        has_followed = previous is not None and previous[0] == state.is_on and previous[1] >= switch_ms
        if measured_ms < switch_ms + MAX_SWITCH_DELAY_MS and not has_followed:
            return
        # A batch that has not been seen to stop is still in its last run.
        if (
            isinstance(model, BatchLoadModel)
            and not has_followed
            and model.may_overrun(self.planner.forecast, self.interval, state)
        ):
            return
        state = replace(model.switch_state(state, is_on), output_kw=None if is_on else 0.0)
        fraction = compute_elapsed_fraction(self.interval, time_ms)
        self.planner.timelines[index].record_state(self.interval, state, fraction)
        self.record.needs_solve = True

    def check_written_run(
        self, index: int, record: DeviceRecord, power_kw: float | None, time_ms: int, max_delay_ms: float
    ) -> bool:
        """Return whether the device has missed a part of a modelled run, and record its true state."""
        timeline = self.planner.timelines[index]
        if not isinstance(timeline.model, SwitchableModel) or not record.is_in_service:
            return False
        modelled = self._exceptions.project_run_state(index, time_ms)
        state = find_true_state(timeline.model, modelled, record.written, power_kw, time_ms, max_delay_ms)
        if state is None or time_ms // INTERVAL_MS != self.interval:
            return False
        timeline.record_state(self.interval, state, compute_elapsed_fraction(self.interval, time_ms))
        record.written, self.record.needs_solve = WrittenSetPoint(False, time_ms), True
        return True

    def set_service(
        self,
        index: int,
        record: DeviceRecord,
        is_in_service: bool,
        return_interval: int | None,
        measured_ms: int,
        time_ms: int,
    ) -> None:
        return_ms = record.measured_ms = measured_ms
        if return_interval is not None and return_interval <= self.interval:
            if not is_in_service:
                # The outage has ended before its report, and the states must still show it.
                self.set_service(index, record, False, None, measured_ms, time_ms)
                return_ms = return_interval * INTERVAL_MS
            is_in_service, return_interval = True, None
        if (is_in_service, return_interval) != (record.is_in_service, record.return_interval):
            # A device stops at its trip, but restarts only when it gets a set-point.
            if is_in_service and not record.is_in_service:
                self._exceptions.record_return(index, return_ms, time_ms)
            elif record.is_in_service and not is_in_service:
                self._exceptions.record_trip(index, min(record.measured_ms, time_ms), time_ms)
            record.is_in_service, record.return_interval = is_in_service, return_interval
            self.planner.timelines[index].set_service(self.interval, is_in_service, return_interval)
            self.record.needs_solve = True
            self.record.has_new_outage |= not is_in_service

    def _replace_sessions(self, location: str, index: int, record: DeviceRecord, sessions: Sessions) -> None:
        timeline = self.planner.timelines[index]
        previous = timeline.model
        charger = device_inputs.replace_sessions(location, previous.device, sessions)
        record.sessions = sessions
        if charger == previous.device or not isinstance(previous, EvChargerModel):
            return
        for problem in filter(None, (describe_unreachable_session(charger, item) for item in sessions)):
            _logger.warning("%s: %s", location, problem)
        self._exceptions.record_elapsed_part(index, self._get_time_ms())
        delivered_kwh = require_state(self.planner.project_states(self.interval)[index])
        timeline.model = model = EvChargerModel(charger, previous.start_interval)
        old, new = previous.find_stay(self._get_time_ms()), model.find_stay(self._get_time_ms())
        measured_kwh, measured_ms = record.measured_state or (0.0, 0)
        is_continued = old and new and old.intervals and old.intervals.start == new.intervals.start
        fraction = compute_elapsed_fraction(self.interval, self._get_time_ms())
        if old is None or not is_continued or self.interval < old.intervals.start:
            # Only a measurement since its arrival shows that a new vehicle has received the energy.
            is_measured = new is not None and new.arrival_ms <= measured_ms
            is_measured &= measured_kwh <= device_inputs.compute_max_delivered_kwh(model, measured_ms)
            delivered_kwh = is_measured * (measured_kwh + record.sum_issued_kwh(measured_ms))
            if not is_measured and old and new and old.arrival_ms == new.arrival_ms:
                delivered_kwh = record.sum_issued_kwh(new.arrival_ms)
        elif self.interval >= old.intervals.stop:
            # The model's state was reset after the last whole interval of the stay, which now goes on.
            delivered_kwh = record.session_kwh
        else:
            fraction = timeline.get_elapsed_fraction(self.interval)
        record.session_kwh = delivered_kwh
        delivered_kwh *= model.is_occupied(self._get_time_ms())
        timeline.record_state(self.interval, delivered_kwh, fraction)
        self.record.needs_solve = True

    def _check_temperature_step(
        self, location: str, index: int, record: DeviceRecord, temperature_c: float, measured_ms: int
    ) -> None:
        zone, forecast = self._site.devices[index], self.planner.forecast
        unconfirmed = self._unconfirmed_states.pop(index, None)
        if isinstance(zone, ThermalZone) and record.measured_state is not None:
            band_c = [forecast.get_series(item, self.interval, 1)[0] for item in (zone.min_c, zone.max_c)]
            known_c = (
                record.measured_state[0],
                require_state(self.planner.project_states(self.interval)[index]),
            )
            if device_inputs.is_spike(temperature_c, measured_ms, known_c, unconfirmed, band_c):
                self._unconfirmed_states[index] = temperature_c, measured_ms
                raise InputError(
                    f"{location}: `temperature_c` jumped from {record.measured_state[0]:g} to "
                    f"{temperature_c:g}; check the sensor. The next measurement is used if it agrees"
                )

    def record_state(self, index: int, state: float, measured_ms: int) -> None:
        """Ask for a solve if the state is far from the plan's, or rules out much of the next set-points."""
        planner, forecast, timeline = (
            self.planner,
            self.planner.forecast,
            self._exceptions.get_timeline(index),
        )
        interval, elapsed_ms = divmod(max(measured_ms, planner.first_interval * INTERVAL_MS), INTERVAL_MS)
        fraction, known_fraction = elapsed_ms / INTERVAL_MS, timeline.get_elapsed_fraction(interval)
        start, end = (require_state(timeline.project_state(forecast, interval + n)) for n in (0, 1))
        expected = start + (end - start) * (fraction - known_fraction) / (1 - known_fraction)
        before_kw = timeline.list_controls(forecast, self.interval, self.interval + 2)
        timeline.discard_later_states(interval)
        timeline.record_state(interval, state, fraction)
        if interval < self.interval:
            self._exceptions.record_exceptions(index, interval, self.interval * INTERVAL_MS)
        after_kw = timeline.list_controls(forecast, self.interval, self.interval + 2)
        weights = [1 - fraction if interval == self.interval else 1, 1]
        cut_kw = float((before_kw - after_kw).sum(axis=0) @ weights)
        error, total_cut_kw = self._surprises.get(index, (0.0, 0.0))
        self._surprises[index] = error, total_cut_kw = error + state - expected, total_cut_kw + cut_kw
        max_cut_kw = MATERIAL_CUT_FRACTION * timeline.model.get_max_kw(forecast, self.interval, 2).max()
        if abs(error) > timeline.model.get_state_tolerance() or abs(total_cut_kw) > max_cut_kw:
            self.record.needs_solve = True


def _drop_outdated_values(
    location: str, record: DeviceRecord, measurement: Measurement, state: float | None, time_ms: int
) -> tuple[float | None, bool | None, Sessions | None]:
    """Return the state, `in_service` and `sessions`, with None for each that a later report has set.

    Raise an InputError if that leaves nothing new.
    """
    measured_ms, values = (
        convert_to_ms(measurement.time),
        (state, measurement.in_service, measurement.sessions),
    )
    # A recorded time that is further ahead is from before a step of the agent's clock.
    max_time_ms = time_ms + device_inputs.MAX_MEASUREMENT_LEAD_MS
    times_ms = [item if item <= max_time_ms else 0 for item in record.report_times_ms]
    used_times_ms = [item for item, value in zip(times_ms, values, strict=True) if value is not None]
    if min(used_times_ms) >= measured_ms < max(used_times_ms):
        raise InputError(f"{location}: a later measurement, of {format_time(max(used_times_ms))}, is in use")
    state_ms, service_ms, sessions_ms = times_ms
    return (
        state if state_ms <= measured_ms else None,
        measurement.in_service if service_ms <= measured_ms else None,
        measurement.sessions if sessions_ms <= measured_ms else None,
    )
