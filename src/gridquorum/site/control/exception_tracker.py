"""Keeps the planner's states true while overrides, hard limits and outages replace its plans."""

import logging
from typing import Final

from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.control import device_inputs
from gridquorum.site.control.messages import Source
from gridquorum.site.control.records import DeviceRecord, SiteRecord, TimedControls
from gridquorum.site.control.segments import Segment, has_exceptions, project_segments
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import DeviceInput
from gridquorum.site.specification import ThermalZone
from gridquorum.site.timeline import DeviceTimeline

_logger: Final = logging.getLogger(__name__)


class ExceptionTracker:
    def __init__(self, planner: SitePlanner, record: SiteRecord) -> None:
        self._planner, self._record = planner, record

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

    def record_exceptions(self, index: int, first_interval: int, time_ms: int) -> None:
        """Record the state at `time_ms` if an override or a hard limit has led to it."""
        if has_exceptions(self._get_record(index), first_interval):
            self.record_projection(index, first_interval, time_ms)

    def record_projection(self, index: int, first_interval: int, time_ms: int) -> None:
        if (segment := self._find_segment(index, first_interval, time_ms)) is None:
            return
        if not segment.is_protected:
            self._get_record(index).protection = None
        if segment.state is not None:
            interval, elapsed_ms = divmod(time_ms, INTERVAL_MS)
            self._planner.timelines[index].record_state(interval, segment.state, elapsed_ms / INTERVAL_MS)

    def apply_exceptions(
        self, index: int, device: DeviceInput, interval: int, fraction: float
    ) -> DeviceInput:
        """A correction takes what the meters show beyond the set-points in force as uncontrolled."""
        if interval != self._planner.present_interval or not has_exceptions(
            self._get_record(index), interval
        ):
            return device
        if (
            segment := self._find_segment(index, interval, round((interval + fraction) * INTERVAL_MS))
        ) is None:
            return device
        device = device._replace(state=device.state if segment.state is None else segment.state)
        if segment.source is Source.OVERRIDE and segment.end_ms == (interval + 1) * INTERVAL_MS:
            # The correction cannot move it, so all of its power is uncontrolled.
            idle_kw = [0.0] * len(segment.controls_kw)
            return device._replace(outage_length=max(device.outage_length, 1), controls_kw=idle_kw)
        return device._replace(controls_kw=segment.controls_kw)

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
