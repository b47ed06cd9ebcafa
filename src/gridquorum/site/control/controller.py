"""Decides each device's set-points: an override, else a hard limit, else the schedule, else local control.

It has no clock, socket or file. A real site stores its record after each change.
"""

import logging
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from typing import Final

import msgspec
import numpy as np

from gridquorum.config.times import convert_to_ms, format_time
from gridquorum.config.validation import suggest_name
from gridquorum.protocol.encoding import decode_power_vector, hash_record
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.site.control import device_inputs
from gridquorum.site.control.messages import Measurement, NetPower, Override, SetPoints, Source, TimedSetPoint
from gridquorum.site.control.records import FILE_NAME, Commitment, DeviceRecord, SiteRecord, TimedControls
from gridquorum.site.control.segments import Segment, has_exceptions, project_segments
from gridquorum.site.devices.ev_charger import EvChargerModel, describe_unreachable_session
from gridquorum.site.devices.model import require_state
from gridquorum.site.forecast import Forecast
from gridquorum.site.planner import LocalPlan, SitePlanner
from gridquorum.site.problem import W_PER_KW
from gridquorum.site.specification import CurtailableLoad, Sessions, SiteSpecification, ThermalZone
from gridquorum.site.timeline import DeviceTimeline

# Replaced schedules are kept this long, since the clock may be set back.
KEPT_INTERVAL_COUNT: Final = 4
# Of a device's rating. A smaller cut in its set-points for this interval and the next waits for the roll.
MATERIAL_CUT_FRACTION: Final = 0.05
MIN_SHED_KW: Final = 0.01
MAX_REMOVED_NAME_COUNT: Final = 256

_logger: Final = logging.getLogger(__name__)


class Controller:
    """Set `on_change` to learn when the set-points or the record may have changed."""

    def __init__(
        self,
        planner: SitePlanner,
        device_names: Sequence[str],
        record: SiteRecord,
        interval: int,
        min_interval: int = 0,
    ) -> None:
        """It plans no interval before `min_interval`, whatever time it is told."""
        self.planner, self.record = planner, record
        self.on_change: Callable[[], object] = lambda: None
        self._min_interval = min_interval
        self._load_devices(device_names, interval)

    @property
    def has_schedule(self) -> bool:
        """Whether a schedule binds the current interval, or one within the next day."""
        return self._get_schedule_end() > self.interval

    @property
    def may_lack_schedule(self) -> bool:
        """Whether a schedule that the site has missed may bind an interval that has not passed."""
        record = self.record
        return (
            record.height > record.complete_height and record.commitments[-1].binding_interval > self.interval
        )

    def set_interval(self, interval: int) -> None:
        if (interval := max(interval, self._min_interval)) == self.interval:
            return
        is_planned = self.planner.first_interval <= interval <= self.interval + HORIZON
        if not is_planned or self.record.is_step_undone(interval):
            self.update_record()
            self._restore_planner(interval)
        elif interval > self.interval:
            self._advance_interval(interval)
        else:
            self._rewind_interval(interval)
        self.on_change()

    def set_forecast(self, forecast: Forecast, is_material: bool) -> None:
        self.planner.project_states(self.interval)
        self.planner.forecast = forecast
        for timeline in self.planner.timelines:
            timeline.reset_projections(self.interval)
        self.record.needs_solve |= is_material
        self.on_change()

    def set_devices(self, specification: SiteSpecification, device_names: Sequence[str]) -> None:
        """It has the effect of a restart with another device file."""
        self.update_record()
        self.planner.specification = specification
        self._load_devices(device_names, self.interval)
        self.on_change()

    def freeze_inputs(self) -> None:
        """Call when a solve's problem is built, which then reflects every input so far."""
        self.record.needs_solve = False
        self._surprises.clear()

    def adopt_commitment(self, commitment: Commitment, plan: LocalPlan | None = None) -> None:
        """`plan` is the one behind the site's bid. If the row is another, the nearest plan to it applies."""
        record, binding_interval = self.record, commitment.binding_interval
        if plan is not None and plan.problem.remainder is not None and binding_interval == self.interval:
            # A correction records the states at its start.
            start_ms = round((self.interval + 1 - plan.problem.first_fraction) * INTERVAL_MS)
            for index in range(len(record.devices)):
                self._record_exceptions(index, self.interval, start_ms)
        self._plan_commitment(commitment, plan)
        is_consecutive = record.commitments and commitment.solve == record.commitments[-1].solve + 1
        if is_consecutive and record.height == record.complete_height:
            record.complete_height = commitment.height
        if abs(binding_interval - self.interval) <= 1:
            record.checkpoint = None
        # A ledger that is ahead binds only later intervals, and the schedule in force must stay.
        kept_interval = min(binding_interval, self.interval + 1)
        oldest = record.find_commitment(kept_interval - KEPT_INTERVAL_COUNT)
        first_interval = oldest.binding_interval if oldest else kept_interval - HORIZON
        kept = [item for item in record.commitments if item.binding_interval >= first_interval]
        record.commitments = _append_commitment(kept, commitment)
        self.on_change()

    def insert_commitments(self, missed: Sequence[Commitment], complete_height: int) -> None:
        """With `missed`, the site has every schedule up to `complete_height` that still binds."""
        record, previous = self.record, self.record.commitments
        by_height = {item.height: item for item in (*missed, *previous)}
        record.commitments, record.complete_height = [], complete_height
        for height in sorted(by_height):
            record.commitments = _append_commitment(record.commitments, by_height[height])
        if inserted := [item for item in record.commitments if item not in previous]:
            self._plan_commitments(inserted[0].binding_interval)
        self.on_change()

    def apply_measurement(self, source: str, measurement: Measurement, time_ms: int) -> None:
        index, record = self.find_device(source, measurement.device)
        device, location = self._site.devices[index], f"{source}, device {measurement.device!r}"
        state = device_inputs.check_measurement(location, device, measurement, time_ms)
        measured_ms = convert_to_ms(measurement.time)
        # A recorded time that is further ahead is from before a step of the agent's clock.
        if measured_ms < record.measured_ms <= time_ms + device_inputs.MAX_MEASUREMENT_LEAD_MS:
            raise InputError(
                f"{location}: a later measurement, of {format_time(record.measured_ms)}, is in use"
            )
        if measurement.sessions is not None:
            self._replace_sessions(location, index, record, measurement.sessions)
        if state is not None and isinstance(device, ThermalZone):
            self._check_temperature_step(location, index, record, state, measured_ms)
            self._update_protection(measurement.device, device, state, measured_ms, time_ms)
        record.measured_ms = measured_ms
        if state is not None:
            record.measured_state = state, measured_ms
            self._record_state(index, state, min(measured_ms, time_ms))
        if measurement.in_service is not None:
            return_time = measurement.expected_return
            return_interval = None if return_time is None else -(-convert_to_ms(return_time) // INTERVAL_MS)
            self._set_service(index, record, measurement.in_service, return_interval)
        if not self.has_schedule:
            self.planner.discard_plan(self.interval)
        self.on_change()

    def apply_override(self, source: str, override: Override, time_ms: int) -> None:
        index, record = self.find_device(source, override.device)
        location = f"{source}, device {override.device!r}"
        controls = device_inputs.check_override(location, self._site.devices[index], override, time_ms)
        self._record_exceptions(index, self.interval, time_ms)
        record.override = controls
        if record.override is None:
            _logger.info("the override of %s has ended", override.device)
        else:
            _logger.info("%s is set to %s until %s", override.device, override.controls_kw, override.until)
        self.on_change()

    def find_device(self, source: str, name: str) -> tuple[int, DeviceRecord]:
        names = list(self.record.devices)
        if name not in names:
            hint = suggest_name(name, names) or f"; the devices are {', '.join(names) or 'none'}"
            raise InputError(f"{source}: unknown device {name[:64]!r}{hint}")
        return names.index(name), self.record.devices[name]

    def compute_set_points(self, time_ms: int) -> SetPoints:
        """Cover the intervals for which there is a schedule, and at least the current one and the next."""
        end_interval = max(self._get_schedule_end(), self.interval + 2)
        intervals = range(self.interval, end_interval)
        self.planner.cover_intervals(end_interval)
        for timeline in self.planner.timelines:
            timeline.enforce_limits(self.interval)
        commitments = list(map(self.record.find_commitment, intervals))
        starts = [_format_interval(interval) for interval in range(intervals.start, intervals.stop + 1)]
        ends, heights = starts[1:], [None if item is None else item.height for item in commitments]
        sources = [Source.LOCAL if item is None else Source.SCHEDULE for item in commitments]
        rows_kw = {
            item.height: (decode_power_vector(item.power_w).T / W_PER_KW).tolist()
            for item in set(commitments)
            if item is not None
        }
        schedule = [
            NetPower(start, end, item.height, *rows_kw[item.height][interval - item.first_interval])
            for interval, item, start, end in zip(intervals, commitments, starts, ends, strict=False)
            if item is not None
        ]
        devices = {}
        for (name, record), timeline, controls_kw in zip(
            self.record.devices.items(),
            self.planner.timelines,
            self.planner.list_controls(intervals),
            strict=True,
        ):
            # Filling them by control is much faster than one `dict(zip(...))` per interval.
            controls: list[dict[str, float]] = [{} for _ in intervals]
            for control, values_kw in zip(
                timeline.model.control_names, controls_kw.round(3) + 0.0, strict=True
            ):
                for by_name, value_kw in zip(controls, values_kw.tolist(), strict=True):
                    by_name[control] = value_kw
            planned = list(map(TimedSetPoint, starts, ends, sources, heights, controls))
            if has_exceptions(record, self.interval):
                segments = project_segments(record, timeline, self.planner.forecast, intervals, time_ms)
                planned = list(_split_set_points(planned, segments, self.interval, time_ms))
            devices[name] = planned
        return SetPoints(self._site.id, devices, schedule)

    def describe_shedding(self) -> list[str]:
        """Return a warning for each load of which the plan in force serves less than the forecast."""
        intervals = range(self.interval, max(self.planner.end_interval, self.interval + 1))
        warnings = []
        for (name, record), device, controls_kw in zip(
            self.record.devices.items(),
            self._site.devices,
            self.planner.list_controls(intervals),
            strict=True,
        ):
            if isinstance(device, CurtailableLoad) and record.is_in_service:
                demand_kw = device.scale_kw * self.planner.forecast.get_series(
                    device.profile, self.interval, len(intervals)
                )
                shed_kw = demand_kw - controls_kw[0]
                if (
                    offsets := np.flatnonzero(shed_kw > MATERIAL_CUT_FRACTION * demand_kw + MIN_SHED_KW)
                ).size:
                    start, end = (
                        format_time((self.interval + item) * INTERVAL_MS)
                        for item in (offsets[0], offsets[-1] + 1)
                    )
                    warnings.append(
                        f"the plan sheds up to {shed_kw.max():,.1f} kW of {name!r} between {start} and {end}"
                    )
        return warnings

    def get_next_change_ms(self, time_ms: int) -> int:
        """Return when the current set-points expire."""
        controls = (
            item for record in self.record.devices.values() for item in (record.override, record.protection)
        )
        expiries_ms = [item.expiry_ms for item in controls if item is not None and item.expiry_ms > time_ms]
        return min([(self.interval + 1) * INTERVAL_MS, *expiries_ms])

    def update_record(self) -> SiteRecord:
        """Return the record with all that a restart needs to give the same set-points."""
        planner, record = self.planner, self.record
        record.interval, record.devices_digest = self.interval, self._devices_digest
        states = planner.project_states(self.interval)
        for device, timeline, state in zip(record.devices.values(), planner.timelines, states, strict=True):
            device.state = None if state is None else float(state)
            device.elapsed_fraction = timeline.get_elapsed_fraction(self.interval)
            device.planned_kw = timeline.get_plan(self.interval, planner.end_interval).tolist()
        return record

    def _load_devices(self, device_names: Sequence[str], interval: int) -> None:
        record, self._site = self.record, self.planner.specification
        removed_names = [
            name for name in (*record.removed_names, *record.devices) if name not in device_names
        ]
        record.removed_names = removed_names[-MAX_REMOVED_NAME_COUNT:]
        stored = {(name, item.type_name): item for name, item in record.devices.items()}
        record.devices = {}
        for name, device in zip(device_names, self._site.devices, strict=True):
            record.devices[name] = stored.get((name, device.type_name), DeviceRecord(device.type_name))
            record.devices[name].definition = device
        self._devices_digest = hash_record(b"devices", msgspec.json.encode(self._site))
        record.needs_solve |= record.devices_digest not in (b"", self._devices_digest)
        self._unconfirmed_states: dict[int, tuple[float, int]] = {}
        # By device, since the inputs of the latest solve were frozen: how far measurements have moved its
        # state, and how much they have cut from its set-points.
        self._surprises: dict[int, tuple[float, float]] = {}
        self._restore_planner(interval)

    def _get_schedule_end(self) -> int:
        """Of the latest schedule that is planned. Those that bind over a day from now are not."""
        planned = [
            item for item in self.record.commitments if item.binding_interval <= self.interval + HORIZON
        ]
        return planned[-1].end_interval if planned else 0

    def _set_present(self, interval: int) -> None:
        self.interval = self.record.interval = self.planner.present_interval = interval

    def _restore_planner(self, interval: int) -> None:
        """The states are projected over a downtime, but over one day of it at most."""
        planner, record = self.planner, self.record
        record.follow_clock_step(interval)
        first_interval = min(max(record.interval or interval, interval - HORIZON), interval)
        is_continued = record.interval == first_interval
        self._set_present(first_interval)
        record.origin_interval = min(record.origin_interval or self.interval, self.interval)
        planner.reset(self.interval, record.origin_interval)
        for timeline, device in zip(planner.timelines, record.devices.values(), strict=True):
            if device.sessions is not None and isinstance(timeline.model, EvChargerModel):
                charger = device_inputs.replace_sessions(FILE_NAME, timeline.model.device, device.sessions)
                timeline.model = EvChargerModel(charger, record.origin_interval)
            timeline.set_service(self.interval, device.is_in_service, device.return_interval)
            if device.state is not None:
                timeline.record_state(self.interval, device.state, is_continued * device.elapsed_fraction)
        if is_continued and record.devices and record.devices_digest == self._devices_digest:
            planner.restore_plan([np.array(device.planned_kw) for device in record.devices.values()])
        else:
            self._plan_commitments()
        if interval > self.interval:
            self._advance_interval(interval)

    def _plan_commitments(self, min_binding_interval: int = 0) -> None:
        """Without the plans behind the rows, as after an edit of the devices, take the nearest ones."""
        current = self.record.find_commitment(self.interval)
        for item in self.record.commitments:
            is_due = item is current or item.binding_interval > self.interval
            if is_due and item.binding_interval >= min_binding_interval:
                self._plan_commitment(item, None)

    def _plan_commitment(self, commitment: Commitment, plan: LocalPlan | None) -> None:
        # A row that arrives late does not change the past.
        first_interval = max(commitment.binding_interval, self.interval)
        if first_interval <= self.interval + HORIZON:
            self.planner.follow_row(first_interval, commitment.compute_power_w(first_interval), plan)

    def _advance_interval(self, interval: int) -> None:
        previous_interval = self.interval
        # Projecting the states now keeps a later forecast from rewriting the past.
        self.planner.project_states(interval)
        self._set_present(interval)
        for index, record in enumerate(self.record.devices.values()):
            self._record_exceptions(index, previous_interval, interval * INTERVAL_MS)
            if record.return_interval is not None and record.return_interval <= interval:
                record.is_in_service, record.return_interval = True, None
        self._plan_commitments(previous_interval + HORIZON + 1)
        if not self.has_schedule:
            self.planner.discard_plan(interval)

    def _rewind_interval(self, interval: int) -> None:
        """The plans stay. What was reported before the clock's step back describes the present."""
        self._set_present(interval)
        for timeline, record in zip(self.planner.timelines, self.record.devices.values(), strict=True):
            if (state := timeline.discard_later_states(interval)) is not None:
                timeline.record_state(interval, state)
            timeline.set_service(interval, record.is_in_service, record.return_interval)

    def _set_service(
        self, index: int, record: DeviceRecord, is_in_service: bool, return_interval: int | None
    ) -> None:
        if return_interval is not None and return_interval <= self.interval:
            is_in_service, return_interval = True, None
        if (is_in_service, return_interval) != (record.is_in_service, record.return_interval):
            record.is_in_service, record.return_interval = is_in_service, return_interval
            self.planner.timelines[index].set_service(self.interval, is_in_service, return_interval)
            self.record.needs_solve = True

    def _get_timeline(self, index: int) -> DeviceTimeline:
        """Its plan covers this interval and the next. A discarded one will do, which saves a solve."""
        if self.planner.timelines[index].end_interval < self.interval + 2:
            self.planner.cover_intervals(self.interval + 2)
        return self.planner.timelines[index]

    def _find_segment(self, index: int, first_interval: int, time_ms: int) -> Segment | None:
        """Return the one that covers `time_ms`, or None if only the plan applies from `first_interval` on."""
        record = list(self.record.devices.values())[index]
        if not has_exceptions(record, first_interval):
            return None
        intervals = range(first_interval, self.interval + 1)
        segments = project_segments(
            record, self._get_timeline(index), self.planner.forecast, intervals, time_ms
        )
        return next((item for item in segments if item.start_ms <= time_ms < item.end_ms), None)

    def _record_exceptions(self, index: int, first_interval: int, time_ms: int) -> None:
        """Record the state at `time_ms` to which an override or a hard limit has led."""
        if (segment := self._find_segment(index, first_interval, time_ms)) is None:
            return
        timeline, (interval, elapsed_ms) = self.planner.timelines[index], divmod(time_ms, INTERVAL_MS)
        if not segment.is_protected:
            list(self.record.devices.values())[index].protection = None
        if segment.state is not None:
            fraction = (time_ms - segment.start_ms) / INTERVAL_MS
            state = timeline.model.advance_within(
                self.planner.forecast, interval, segment.state, segment.controls_kw, fraction
            )
            timeline.record_state(interval, require_state(state), elapsed_ms / INTERVAL_MS)

    def _update_protection(
        self, name: str, zone: ThermalZone, temperature_c: float, measured_ms: int, time_ms: int
    ) -> None:
        index, record = self.find_device(name, name)
        segment = self._find_segment(index, self.interval, time_ms)
        active = record.protection if segment is not None and segment.is_protected else None
        power_kw = device_inputs.compute_protection_kw(zone, temperature_c, is_active=active is not None)
        record.protection = None
        if power_kw is not None:
            expiry_ms = min(measured_ms, time_ms) + device_inputs.MAX_MEASUREMENT_AGE_MS
            start_ms = time_ms if active is None else active.start_ms
            record.protection = TimedControls({"power_kw": power_kw}, expiry_ms, start_ms)
            if active is None:
                _logger.warning("%s is at %g C, past a hard limit", name, temperature_c)
                self.record.needs_solve = True

    def _replace_sessions(self, location: str, index: int, record: DeviceRecord, sessions: Sessions) -> None:
        timeline, forecast = self.planner.timelines[index], self.planner.forecast
        previous = timeline.model
        charger = device_inputs.replace_sessions(location, previous.device, sessions)
        record.sessions = sessions
        if charger == previous.device or not isinstance(previous, EvChargerModel):
            return
        for problem in filter(None, (describe_unreachable_session(charger, item) for item in sessions)):
            _logger.warning("%s: %s", location, problem)
        delivered_kwh = require_state(self.planner.project_states(self.interval)[index])
        timeline.model = model = EvChargerModel(charger, previous.start_interval)
        is_same_stay = model.get_arrival(forecast, self.interval) == previous.get_arrival(
            forecast, self.interval
        )
        timeline.record_state(
            self.interval, delivered_kwh * is_same_stay, timeline.get_elapsed_fraction(self.interval)
        )
        self.record.needs_solve = True

    def _check_temperature_step(
        self, location: str, index: int, record: DeviceRecord, temperature_c: float, measured_ms: int
    ) -> None:
        zone, forecast = self._site.devices[index], self.planner.forecast
        unconfirmed = self._unconfirmed_states.pop(index, None)
        if isinstance(zone, ThermalZone) and record.measured_state is not None:
            band_c = [forecast.get_series(item, self.interval, 1)[0] for item in (zone.min_c, zone.max_c)]
            if device_inputs.is_spike(temperature_c, measured_ms, record.measured_state, unconfirmed, band_c):
                self._unconfirmed_states[index] = temperature_c, measured_ms
                raise InputError(
                    f"{location}: `temperature_c` jumped from {record.measured_state[0]:g} to "
                    f"{temperature_c:g}; check the sensor. The next measurement is used if it agrees"
                )

    def _record_state(self, index: int, state: float, measured_ms: int) -> None:
        """Ask for a solve if the state is far from the plan's, or rules out much of the next set-points."""
        planner, forecast, timeline = self.planner, self.planner.forecast, self._get_timeline(index)
        interval, elapsed_ms = divmod(max(measured_ms, planner.first_interval * INTERVAL_MS), INTERVAL_MS)
        fraction, known_fraction = elapsed_ms / INTERVAL_MS, timeline.get_elapsed_fraction(interval)
        start, end = (require_state(timeline.project_state(forecast, interval + n)) for n in (0, 1))
        expected = start + (end - start) * (fraction - known_fraction) / (1 - known_fraction)
        before_kw = timeline.list_controls(forecast, self.interval, self.interval + 2)
        timeline.discard_later_states(interval)
        timeline.record_state(interval, state, fraction)
        if interval < self.interval:
            self._record_exceptions(index, interval, self.interval * INTERVAL_MS)
        after_kw = timeline.list_controls(forecast, self.interval, self.interval + 2)
        weights = [1 - fraction if interval == self.interval else 1, 1]
        cut_kw = float((before_kw - after_kw).sum(axis=0) @ weights)
        error, total_cut_kw = self._surprises.get(index, (0.0, 0.0))
        self._surprises[index] = error, total_cut_kw = error + state - expected, total_cut_kw + cut_kw
        max_cut_kw = MATERIAL_CUT_FRACTION * getattr(timeline.model.device, "max_kw", np.inf)
        if abs(error) > timeline.model.get_state_tolerance() or abs(total_cut_kw) > max_cut_kw:
            self.record.needs_solve = True


@lru_cache(4 * HORIZON)
def _format_interval(interval: int) -> str:
    return format_time(interval * INTERVAL_MS)


def _append_commitment(commitments: list[Commitment], commitment: Commitment) -> list[Commitment]:
    """It replaces those that do not bind before it."""
    return [item for item in commitments if item.binding_interval < commitment.binding_interval] + [
        commitment
    ]


def _split_set_points(
    planned: list[TimedSetPoint], segments: Iterator[Segment], first_interval: int, time_ms: int
) -> Iterator[TimedSetPoint]:
    """Return one set-point for each segment that has not ended."""
    start = planned[0].start
    for segment in segments:
        if segment.end_ms > time_ms:
            item, end = planned[segment.start_ms // INTERVAL_MS - first_interval], format_time(segment.end_ms)
            controls_kw = dict(
                zip(item.controls_kw, (round(kw, 3) + 0.0 for kw in segment.controls_kw), strict=True)
            )
            source, height = (item.source, item.height) if segment.source is None else (segment.source, None)
            yield TimedSetPoint(start, end, source, height, controls_kw)
            start = end
