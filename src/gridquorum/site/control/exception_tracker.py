"""Keeps the planner's states true while overrides, hard limits and outages replace its plans."""

import logging
from collections.abc import Collection
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.common.device_state import RunState, State
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.control import device_inputs
from gridquorum.site.control.messages import Source
from gridquorum.site.control.records import DeviceRecord, IssuedControls, SiteRecord, TimedControls
from gridquorum.site.control.segments import Segment, has_exceptions, project_segments
from gridquorum.site.devices.ev_charger import EvChargerModel
from gridquorum.site.devices.generator import GeneratorModel
from gridquorum.site.devices.model import require_state
from gridquorum.site.devices.switchable import SwitchableModel, require_run_state
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import DeviceInput
from gridquorum.site.specification import ThermalZone
from gridquorum.site.timeline import DeviceTimeline

MAX_ISSUED_COUNT: Final = 64

_logger: Final = logging.getLogger(__name__)


def _cut_issued(issued: list[IssuedControls], end_ms: int) -> list[IssuedControls]:
    return [replace(item, end_ms=min(item.end_ms, end_ms)) for item in issued if item.start_ms < end_ms]


def _slice_issued(issued: list[IssuedControls], start_ms: int) -> list[IssuedControls]:
    return [replace(item, start_ms=max(item.start_ms, start_ms)) for item in issued if item.end_ms > start_ms]


def _merge_issued(issued: list[IssuedControls]) -> list[IssuedControls]:
    """Beyond `MAX_ISSUED_COUNT`, replace the most similar neighbours within an interval by their mean."""
    while len(issued) > MAX_ISSUED_COUNT:
        controls_kw = np.array([item.controls_kw for item in issued])
        durations_ms = np.array([item.end_ms - item.start_ms for item in issued])
        errors = np.abs(np.diff(controls_kw, axis=0)).sum(axis=1) * (durations_ms[:-1] + durations_ms[1:])
        errors[np.diff([item.start_ms // INTERVAL_MS for item in issued]) != 0] = np.inf
        index = int(errors.argmin())
        pair = slice(index, index + 2)
        mean_kw = np.average(controls_kw[pair], axis=0, weights=durations_ms[pair].clip(1))
        issued[pair] = [IssuedControls(issued[index].start_ms, issued[index + 1].end_ms, mean_kw.tolist())]
    return issued


class ExceptionTracker:
    def __init__(self, planner: SitePlanner, record: SiteRecord) -> None:
        self._planner, self._record = planner, record
        # Of the devices that are in service, but do not follow their set-points.
        self.unresponsive_names: Collection[str] = ()

    def get_timeline(self, index: int) -> DeviceTimeline:
        """Its plan covers this interval and the next. A discarded one will do, which saves a solve."""
        if self._planner.timelines[index].end_interval < self._planner.present_interval + 2:
            self._planner.cover_intervals(self._planner.present_interval + 2)
        return self._planner.timelines[index]

    def _get_record(self, index: int) -> DeviceRecord:
        return list(self._record.devices.values())[index]

    def _find_segment(self, index: int, first_interval: int, time_ms: int) -> Segment | None:
        """Return the rest of the segment that covers `time_ms`, projected from `first_interval`."""
        timeline, forecast = self.get_timeline(index), self._planner.forecast
        intervals = range(first_interval, self._planner.present_interval + 1)
        segments = project_segments(self._get_record(index), timeline, forecast, intervals, time_ms)
        segment = next((item for item in segments if item.start_ms <= time_ms < item.end_ms), None)
        if segment is None or segment.state is None:
            return segment
        interval, fraction = time_ms // INTERVAL_MS, (time_ms - segment.start_ms) / INTERVAL_MS
        state = timeline.model.advance_within(
            forecast, interval, segment.state, segment.controls_kw, fraction
        )
        return segment._replace(start_ms=time_ms, state=state)

    def project_state(self, index: int, first_interval: int, time_ms: int) -> State:
        """Return the state at `time_ms`; None if it changes only between intervals."""
        segment = self._find_segment(index, first_interval, time_ms)
        return None if segment is None else segment.state

    def project_next_state(self, index: int) -> State:
        """Return the state at the present interval's end, or None if the plan alone leads to it."""
        record, timeline = self._get_record(index), self._planner.timelines[index]
        interval, forecast = self._planner.present_interval, self._planner.forecast
        if not has_exceptions(record, interval):
            return None
        end_ms = (interval + 1) * INTERVAL_MS
        *_, last = project_segments(record, timeline, forecast, range(interval, interval + 1), end_ms)
        if last.state is None:
            return None if last.output_kw is None else last.controls_kw[0]
        fraction = (end_ms - last.start_ms) / INTERVAL_MS
        return timeline.model.advance_part(forecast, interval, last.state, last.controls_kw, fraction)

    def project_run_state(self, index: int, time_ms: int) -> RunState:
        """Return a switchable device's state at `time_ms`, or else at the present interval's start."""
        interval = self._planner.present_interval
        state = self.project_state(index, interval, time_ms)
        return require_run_state(
            state or self.get_timeline(index).project_state(self._planner.forecast, interval)
        )

    def record_switches(self, time_ms: int) -> None:
        """Record each start and stop that the set-points have caused by `time_ms`."""
        planner = self._planner
        for index, timeline in enumerate(planner.timelines):
            if not isinstance(timeline.model, SwitchableModel):
                continue
            if has_exceptions(self._get_record(index), planner.present_interval):
                self.record_elapsed_part(index, time_ms)
            else:
                timeline.record_switch(planner.forecast, planner.present_interval)

    def record_window_end(self, index: int, first_interval: int) -> None:
        """A session whose window has ended since `first_interval` may still be extended."""
        model, forecast = self._planner.timelines[index].model, self._planner.forecast
        if isinstance(model, EvChargerModel):
            interval = self._planner.present_interval
            for window, _ in model.find_windows(forecast.timezone, first_interval, interval):
                if window.stop <= interval:
                    state = self.project_state(index, first_interval, window.stop * INTERVAL_MS - 1)
                    self._get_record(index).session_kwh = require_state(state or 0.0)

    def record_issued(self, index: int, first_interval: int, time_ms: int) -> None:
        """Call before the set-points up to `time_ms` are replaced, or the state that they start from is."""
        record, timeline = self._get_record(index), self._planner.timelines[index]
        intervals = range(first_interval, min(-(-time_ms // INTERVAL_MS), timeline.end_interval))
        forecast = self._planner.forecast
        issued = [
            IssuedControls(item.start_ms, min(item.end_ms, time_ms), list(map(float, item.controls_kw)))
            for item in (
                project_segments(record, timeline, forecast, intervals, time_ms) if intervals else ()
            )
            if item.start_ms < time_ms and item.state is not None
        ]
        start_ms = issued[0].start_ms if issued else time_ms
        earlier = _cut_issued(record.issued, start_ms)
        min_ms = max(time_ms - device_inputs.MAX_MEASUREMENT_AGE_MS, min(record.report_times_ms[0], time_ms))
        record.issued = _merge_issued([item for item in earlier + issued if item.end_ms > min_ms])

    def advance_measurement(self, index: int, state: float, measured_ms: int) -> tuple[float, int]:
        """Return the state and the time to which the set-points since `measured_ms` have led."""
        for item in self._get_record(index).issued:
            if item.end_ms > max(item.start_ms, measured_ms):
                state, measured_ms = self._advance_state(index, state, item, measured_ms), item.end_ms
        return state, measured_ms

    def _advance_state(self, index: int, state: float, item: IssuedControls, start_ms: int) -> float:
        model, duration_ms = self._planner.timelines[index].model, item.end_ms - max(item.start_ms, start_ms)
        advance = model.advance_within if item.end_ms % INTERVAL_MS else model.advance_part
        interval, fraction = item.start_ms // INTERVAL_MS, duration_ms / INTERVAL_MS
        return require_state(advance(self._planner.forecast, interval, state, item.controls_kw, fraction))

    def record_exceptions(self, index: int, first_interval: int, time_ms: int) -> None:
        """Record the state at `time_ms` if an override or a hard limit has led to it."""
        if has_exceptions(self._get_record(index), first_interval):
            self.record_projection(index, first_interval, time_ms)
        else:
            self.record_issued(index, first_interval, time_ms)

    def record_projection(self, index: int, first_interval: int, time_ms: int) -> None:
        if (segment := self._find_segment(index, first_interval, time_ms)) is None:
            return
        self.record_issued(index, first_interval, time_ms)
        if not segment.is_protected:
            self._get_record(index).protection = None
        if segment.state is not None:
            interval, elapsed_ms = divmod(time_ms, INTERVAL_MS)
            self._planner.timelines[index].record_state(interval, segment.state, elapsed_ms / INTERVAL_MS)
        elif segment.output_kw is not None:
            self._planner.timelines[index].record_state(time_ms // INTERVAL_MS, segment.output_kw)

    def record_trip(self, index: int, trip_ms: int, time_ms: int) -> None:
        """Record the state at `time_ms`, less the effect of the set-points after `trip_ms`."""
        record = self._get_record(index)
        self.record_elapsed_part(index, time_ms)
        record.missed = _slice_issued(record.issued, trip_ms)
        idle = [replace(item, controls_kw=[0.0] * len(item.controls_kw)) for item in record.missed]
        self._replace_issued(index, idle)

    def _replace_issued(self, index: int, followed: list[IssuedControls]) -> None:
        """Correct the present state for a period in which the device's controls were `followed`."""
        record, timeline = self._get_record(index), self._planner.timelines[index]
        interval, forecast = self._planner.present_interval, self._planner.forecast
        state = timeline.project_state(forecast, interval)
        # A switchable device's down time counts from the report, which is on the safe side.
        if not followed or state is None or isinstance(state, RunState):
            return
        # A state that was measured since then stays.
        start_ms, start_state = max(followed[0].start_ms, record.report_times_ms[0]), state
        # The models are linear within their ranges, so an estimate of the state at the start is enough.
        for item in reversed([item for item in record.issued if item.end_ms > start_ms]):
            reversal = replace(item, controls_kw=[-power_kw for power_kw in item.controls_kw])
            start_state = self._advance_state(index, start_state, reversal, start_ms)
        assumed_state, _ = self.advance_measurement(index, start_state, start_ms)
        earlier = _cut_issued(record.issued, followed[0].start_ms)
        record.issued = earlier + followed + _slice_issued(record.issued, followed[-1].end_ms)
        corrected_state, _ = self.advance_measurement(index, start_state, start_ms)
        state += corrected_state - assumed_state
        if isinstance(timeline.model, EvChargerModel):
            state = max(state, 0.0)  # The remainder was counted for the previous vehicle.
        timeline.record_state(interval, state, timeline.get_elapsed_fraction(interval))

    def record_return(self, index: int, return_ms: int, time_ms: int) -> None:
        """A device that returned before its trip was reported has found its set-points unchanged."""
        record, timeline = self._get_record(index), self._planner.timelines[index]
        self.record_elapsed_part(index, time_ms)
        if isinstance(timeline.model, EvChargerModel) and (stay := timeline.model.find_stay(time_ms)):
            return_ms = max(return_ms, stay.arrival_ms)
        self._replace_issued(index, _slice_issued(record.missed, return_ms))
        record.missed = []
        timeline.record_switch(self._planner.forecast, self._planner.present_interval)
        if isinstance(timeline.model, GeneratorModel):
            # However short the outage was, the ramp begins at 0.
            timeline.record_state(self._planner.present_interval, 0.0)

    def record_elapsed_part(self, index: int, time_ms: int) -> None:
        """The timeline has outages in whole intervals, so the state at a change is recorded."""
        interval = self._planner.present_interval
        if time_ms > (interval + self._planner.timelines[index].get_elapsed_fraction(interval)) * INTERVAL_MS:
            self.record_projection(index, interval, time_ms)

    def apply_exceptions(
        self, index: int, device: DeviceInput, interval: int, fraction: float
    ) -> DeviceInput:
        """A correction takes what the meters show beyond the set-points in force as uncontrolled."""
        if interval != self._planner.present_interval:
            return device
        is_fixed, segment = list(self._record.devices)[index] in self.unresponsive_names, None
        if has_exceptions(self._get_record(index), interval):
            segment = self._find_segment(index, interval, round((interval + fraction) * INTERVAL_MS))
        if segment is not None:
            state = device.state if segment.state is None else segment.state
            device = device._replace(state=state, controls_kw=segment.controls_kw)
            is_fixed |= segment.source is Source.OVERRIDE
        if not is_fixed:
            return device
        # The correction cannot move it, so all of its power is uncontrolled.
        idle_kw = [0.0] * len(device.controls_kw)
        return device._replace(outage_length=max(device.outage_length, 1), controls_kw=idle_kw)

    def update_protection(
        self, name: str, zone: ThermalZone, temperature_c: float, measured_ms: int, time_ms: int
    ) -> None:
        index, record = list(self._record.devices).index(name), self._record.devices[name]
        segment = (
            self._find_segment(index, self._planner.present_interval, time_ms) if record.protection else None
        )
        active = record.protection if segment is not None and segment.is_protected else None
        power_kw = device_inputs.compute_protection_kw(zone, temperature_c, is_active=active is not None)
        record.protection = None
        if power_kw is not None:
            expiry_ms = min(measured_ms, time_ms) + device_inputs.MAX_MEASUREMENT_AGE_MS
            start_ms = time_ms if active is None else active.start_ms
            record.protection = TimedControls({"power_kw": power_kw}, expiry_ms, start_ms)
            if active is None:
                _logger.warning("%s is at %g C, past a hard limit", name, temperature_c)
                self._record.needs_solve = True
