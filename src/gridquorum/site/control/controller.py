"""Decides each device's set-points: an override, else a hard limit, else an adjustment, else the plan.

It has no clock, socket or file. A real site stores its record after each change.
"""

import logging
import sys
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Final

import msgspec
import numpy as np

from gridquorum.common.device_state import RunState, State
from gridquorum.config.times import convert_to_ms
from gridquorum.protocol.encoding import hash_record
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, FloatArray
from gridquorum.site.control import device_inputs
from gridquorum.site.control.exception_tracker import ExceptionTracker
from gridquorum.site.control.fleet_tracker import FleetTracker
from gridquorum.site.control.lost_states import deduce_run_states
from gridquorum.site.control.measurement_tracker import MeasurementTracker, compute_elapsed_fraction
from gridquorum.site.control.messages import Measurement, Override, SetPoints, Source
from gridquorum.site.control.records import (
    FILE_NAME,
    Commitment,
    CorrectionBid,
    DeviceRecord,
    SiteRecord,
    TimedControls,
    WrittenSetPoint,
)
from gridquorum.site.control.set_points import describe_shedding, list_set_points
from gridquorum.site.devices.ev_charger import EvChargerModel, get_session_intervals
from gridquorum.site.devices.model import Pattern, convert_state, require_state
from gridquorum.site.devices.switchable import MAX_AGE, SwitchableModel
from gridquorum.site.forecast import Forecast
from gridquorum.site.planner import LocalPlan, SitePlanner
from gridquorum.site.specification import BatchLoad, Device, EvCharger, SiteSpecification, ThermalZone
from gridquorum.site.tariff import (
    MAX_CONTROL_CHANGE_KW,
    compute_mean_offset_kw,
    compute_own_draw_kw,
    has_own_devices,
)

# Replaced schedules are kept this long, since the clock may be set back.
KEPT_INTERVAL_COUNT: Final = 4
MAX_REMOVED_NAME_COUNT: Final = 256
# A local plan takes its first interval as whole, so after this much of one it is replaced from the next.
MAX_REPLANNING_DELAY_MS: Final = 10_000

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
        elapsed_ms: int = 0,
    ) -> None:
        """It starts `elapsed_ms` into `interval`, and plans none before `min_interval`, whatever the time."""
        self.planner, self.record = planner, record
        self.on_change: Callable[[], object] = lambda: None
        # Of a grid connection whose other devices have joined a row within its interval: that interval, and
        # their mean draw in it less that of their set-points. The agent clears it when it declares it.
        self.late_offset: tuple[int, float] | None = None
        self._min_interval, self._exceptions = min_interval, ExceptionTracker(planner, record)
        planner.apply_exceptions, planner.repeat_row = self._exceptions.apply_exceptions, record.repeat_row
        planner.project_exceptions = self._exceptions.project_next_state
        planner.get_bid_patterns = self._get_bid_patterns
        # The forecast on which the site's latest bids were based, as far as this run knows.
        self.frozen_forecast = planner.forecast
        planner.has_left = record.exit_interval is not None
        self._time_ms = self._rewound_ms = interval * INTERVAL_MS + elapsed_ms
        # By device: its state and elapsed fraction at `_rewound_ms`, from where the clock has stepped back.
        self._rewound_states: dict[int, tuple[State, float]] = {}
        self.fleets = FleetTracker(planner, record, self._follow_row_again)
        rewound, digest = record.rewound, record.devices_digest
        if record.interval is None and elapsed_ms:
            record.unknown_plant_interval = interval
        # The interval of this start, and the first one of the latest bid that the record knew of then.
        self._start_interval, self._known_bid_interval = interval, record.bid_patterns[0]
        # While the first row of this run is a held one: the height after which the site may have bid unknown
        # to the record. Call `apply_latest_bid` with what the ledger shows.
        self.unchecked_height: int | None = None
        self._start_height = record.height
        self._load_devices(device_names, interval)
        if rewound and interval < rewound[0] // INTERVAL_MS and digest == self._devices_digest:
            self._rewound_ms, self._rewound_states = rewound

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

    def set_time(self, time_ms: int) -> None:
        previous_interval, interval = self.interval, time_ms // INTERVAL_MS
        if interval < previous_interval and not self._rewound_states:
            states = self.planner.project_states(previous_interval)
            self._rewound_ms, self._rewound_states = (
                self._time_ms,
                {
                    index: (convert_state(state), timeline.get_elapsed_fraction(previous_interval))
                    for index, (timeline, state) in enumerate(
                        zip(self.planner.timelines, states, strict=True)
                    )
                    if state is not None
                },
            )
        self._time_ms = time_ms
        self.set_interval(interval)
        if self._get_elapsed_fraction():
            self._exceptions.record_switches(time_ms)
        self._set_fleet_time(time_ms)
        if self._rewound_states and self.interval >= (rewound_interval := self._rewound_ms // INTERVAL_MS):
            # A clock that merely runs enters that interval earlier. Otherwise the step back is undone.
            if time_ms >= self._rewound_ms and rewound_interval >= self.planner.first_interval:
                for index, (state, fraction) in self._rewound_states.items():
                    self.planner.timelines[index].discard_later_states(rewound_interval)
                    self.planner.timelines[index].record_state(rewound_interval, state, fraction)
                self.on_change()
            self._rewound_states = {}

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
        self.record.needs_solve = self.record.has_new_outage = False
        self.frozen_forecast = self.planner.forecast
        self._measurements.clear_surprises()
        self.fleets.clear_changes()

    def record_correction_bid(self, bid: CorrectionBid) -> None:
        self.record.correction_bid = bid
        self.on_change()

    def record_bid_patterns(self, first_interval: int, patterns: Mapping[int, Pattern]) -> None:
        """With these, a restarted agent can still follow the row of its bid exactly."""
        names = list(self.record.devices)
        texts = {names[index]: "".join(map(str, item.astype(int))) for index, item in patterns.items()}
        self.record.bid_patterns = first_interval, texts
        self.on_change()

    def _get_bid_patterns(self) -> tuple[int, dict[int, Pattern]]:
        first_interval, texts = self.record.bid_patterns
        return first_interval, {
            index: np.array([character == "1" for character in texts[name]])
            for index, name in enumerate(self.record.devices)
            if name in texts
        }

    def adopt_commitment(self, commitment: Commitment, plan: LocalPlan | None = None) -> None:
        """`plan` is the one behind the site's bid. If the row is another, the nearest plan to it applies."""
        record, binding_interval = self.record, commitment.binding_interval
        is_bid_unknown = plan is None and self._is_bid_unknown(commitment)
        if is_bid_unknown and binding_interval <= self.interval:
            record.unknown_plant_interval = self.interval
        self._deduce_plant_states(commitment, is_own_bid=plan is not None)
        start_ms = 0
        if plan is not None and plan.problem.remainder is not None and binding_interval == self.interval:
            start_ms = round((self.interval + 1 - plan.problem.first_fraction) * INTERVAL_MS)
        if start_ms >= self._time_ms:
            # A correction that is in time records the states at its start.
            for index in range(len(record.devices)):
                self._exceptions.record_exceptions(index, self.interval, start_ms)
            self._plan_commitment(commitment, plan)
        else:
            with self._keep_present_states(binding_interval), self._record_late_offset(plan is None):
                self._plan_commitment(commitment, plan, self._get_elapsed_fraction())
        is_consecutive = record.commitments and commitment.solve == record.commitments[-1].solve + 1
        if 0 < record.height == self._start_height and not (is_consecutive or commitment.is_bid):
            self.unchecked_height = record.height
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
        if is_bid_unknown and self.may_lack_schedule:
            record.unknown_plant_interval = self.interval
        self.on_change()

    def insert_commitments(self, missed: Sequence[Commitment], complete_height: int) -> None:
        """With `missed`, the site has every schedule up to `complete_height` that still binds."""
        record, previous = self.record, self.record.commitments
        by_height = {item.height: item for item in (*missed, *previous)}
        record.commitments, record.complete_height = [], complete_height
        for height in sorted(by_height):
            record.commitments = _append_commitment(record.commitments, by_height[height])
        if inserted := [item for item in record.commitments if item not in previous]:
            if (current := record.find_commitment(self.interval)) in inserted and current is not None:
                if self._is_bid_unknown(current):
                    record.unknown_plant_interval = self.interval
                self._deduce_plant_states(current)
            with self._keep_present_states(inserted[0].binding_interval), self._record_late_offset(True):
                self._plan_commitments(inserted[0].binding_interval, self._get_elapsed_fraction())
        if record.find_commitment(self.interval) is not None:
            record.unknown_plant_interval = None
        self.on_change()

    def apply_latest_bid(self, commitment: Commitment | None) -> None:
        """`commitment` is the latest row after `unchecked_height` that the site has signed, if any."""
        self.unchecked_height, current = None, self.record.find_commitment(self.interval)
        if commitment is not None and current is not None and self._is_bid_unknown(commitment):
            self.record.unknown_plant_interval = self.interval
            self._deduce_plant_states(current)
            with self._keep_present_states(current.binding_interval), self._record_late_offset(True):
                self._plan_commitments(elapsed_fraction=self._get_elapsed_fraction())
            self.on_change()

    def set_exit_interval(self, interval: int) -> None:
        """The rows of a site that has left are 0, but its equipment must go on under local control."""
        self.record.exit_interval, self.planner.has_left = interval, True
        self.planner.discard_plan(max(interval, self.interval))
        self.on_change()

    def apply_measurement(self, source: str, measurement: Measurement, time_ms: int) -> None:
        index, record = self.find_device(source, measurement.device)
        location = f"{source}, device {measurement.device!r}"
        if measurement.vehicles is not None or measurement.trips is not None:
            device_inputs.check_measurement(location, self._site.devices[index], measurement, time_ms)
            self.fleets.apply_measurement(location, measurement)
            if measurement.in_service is None:
                self.on_change()
                return
        if self._measurements.apply_measurement(location, index, record, measurement, time_ms):
            self._rewound_states.pop(index, None)
        record.is_outage_detected &= measurement.in_service is None
        if not self.has_schedule:
            has_begun = time_ms - self.interval * INTERVAL_MS > MAX_REPLANNING_DELAY_MS
            self.planner.discard_plan(self.interval + has_begun)
        self.on_change()

    def infer_start(self, measurement: Measurement, time_ms: int) -> Measurement:
        """Return `measurement` with `is_on` if its power shows a run. A low one may be a mere pause."""
        names, power_kw = list(self.record.devices), measurement.power_kw
        if power_kw is None or measurement.is_on is not None or measurement.device not in names:
            return measurement
        model = self.planner.timelines[index := names.index(measurement.device)].model
        if not isinstance(model, SwitchableModel):
            return measurement
        state, is_running = (
            self._exceptions.project_run_state(index, time_ms),
            power_kw >= model.min_on_kw / 2,
        )
        # The first low power after a batch's run tells a later start from an overrun.
        was_on, reported_ms = self.record.devices[measurement.device].measured_state or (True, 0)
        end_ms = (self.interval - state.age) * INTERVAL_MS
        is_end_new = (was_on or reported_ms < end_ms) and convert_to_ms(measurement.time) > max(
            end_ms, reported_ms
        )
        if not state.is_on and (
            is_running or (isinstance(model.device, BatchLoad) and state.age < MAX_AGE and is_end_new)
        ):
            return msgspec.structs.replace(measurement, is_on=is_running)
        return measurement

    def apply_override(self, source: str, override: Override, time_ms: int) -> None:
        index, record = self.find_device(source, override.device)
        location = f"{source}, device {override.device!r}"
        controls = device_inputs.check_override(location, self._site.devices[index], override, time_ms)
        if (current := record.override) is not None and not override.replaces(current.id):
            _logger.info("%s: ignored the end of `id` = %r, which is not in force", location, override.id)
            return
        self._exceptions.record_exceptions(index, self.interval, time_ms)
        record.override = controls
        if record.override is None:
            _logger.info("the override of %s has ended", override.device)
        else:
            _logger.info("%s is set to %s until %s", override.device, override.controls_kw, override.until)
        self.on_change()

    def set_detected_outage(self, name: str, is_out: bool, time_ms: int) -> None:
        """Begin or end an outage that the agent itself has found."""
        index, record = self.find_device("the agent", name)
        self._measurements.set_service(index, record, not is_out, None, time_ms, time_ms)
        record.is_outage_detected = is_out
        if not self.has_schedule:
            self.planner.discard_plan(self.interval + 1)
        self.on_change()

    def set_unresponsive_devices(self, names: Collection[str]) -> None:
        """Corrections offer nothing of these, and leave their set-points as they are."""
        self._exceptions.unresponsive_names = names

    def record_write(self, name: str, power_kw: float, time_ms: int, revert_timeout_ms: int) -> None:
        """Call when the agent itself has written a set-point to the device."""
        index, record = self.find_device("the agent", name)
        if isinstance(self.planner.timelines[index].model, SwitchableModel):
            was_on, is_on = record.written is None or record.written.is_on, power_kw > 0
            record.written = WrittenSetPoint(is_on, time_ms + is_on * revert_timeout_ms)
            if was_on or is_on:
                self.on_change()

    def check_written_run(self, name: str, power_kw: float | None, time_ms: int, max_delay_ms: float) -> bool:
        """Call between a controlled device's poll and its write. Return whether its state has changed."""
        index, record = self.find_device("the agent", name)
        if not self._measurements.check_written_run(index, record, power_kw, time_ms, max_delay_ms):
            return False
        _logger.warning("%s has not had its planned run, since no set-point has reached it in time", name)
        if not self.has_schedule:
            self.planner.discard_plan(self.interval + 1)
        self.on_change()
        return True

    def get_adjustment(self, name: str, time_ms: int) -> TimedControls | None:
        adjustment = self.record.devices[name].adjustment
        return adjustment if adjustment and time_ms < adjustment.expiry_ms else None

    def set_adjustment(self, name: str, adjustment: TimedControls | None, time_ms: int) -> None:
        """None returns the device to its plan, which its state may then no longer fit."""
        index, record = self.find_device("the site's limit", name)
        self._exceptions.record_exceptions(index, self.interval, time_ms)
        if (adjustment is None) != (self.get_adjustment(name, time_ms) is None):
            _logger.info(
                "%s %s",
                name,
                "leaves its plan to keep the site's limit" if adjustment else "follows its plan",
            )
        record.adjustment = adjustment
        self.record.needs_solve |= adjustment is None
        self.on_change()

    def project_present_state(self, index: int, time_ms: int) -> State:
        return self._exceptions.project_state(index, self.interval, time_ms)

    def find_device(self, source: str, name: str) -> tuple[int, DeviceRecord]:
        names = list(self.record.devices)
        device_inputs.check_device_name(source, name, names)
        return names.index(name), self.record.devices[name]

    def compute_set_points(self, time_ms: int) -> SetPoints:
        """Cover the intervals for which there is a schedule, and at least the current one and the next."""
        end_interval = max(self._get_schedule_end(), self.interval + 2)
        self.planner.cover_intervals(end_interval)
        self._set_fleet_time(time_ms)
        set_points = self._list_set_points(end_interval, time_ms)
        if self.fleets.serve_vehicles(set_points):
            set_points = self._list_set_points(end_interval, time_ms)
        return msgspec.structs.replace(set_points, chargers=self.fleets.list_charger_powers())

    def withhold_unknown_plant(self, set_points: SetPoints) -> SetPoints:
        """Plant whose state may have been lost keeps its own control, unless it has an override."""
        if self.record.unknown_plant_interval != self.interval:
            return set_points
        devices, present_kw = dict(set_points.devices), dict(set_points.present_kw)
        for (name, items), timeline in zip(set_points.devices.items(), self.planner.timelines, strict=True):
            if isinstance(timeline.model, SwitchableModel) and items[0].source is not Source.OVERRIDE:
                devices[name] = []
                del present_kw[name]
        return msgspec.structs.replace(set_points, devices=devices, present_kw=present_kw)

    def describe_shedding(self) -> list[str]:
        """Return a warning for each load of which the plan in force serves less than the forecast."""
        return describe_shedding(self.record, self.planner, self.interval)

    def get_next_change_ms(self, time_ms: int) -> int:
        """Return when the current set-points expire."""
        controls = (
            item
            for record in self.record.devices.values()
            for item in (record.override, record.protection, record.adjustment)
        )
        expiries_ms = [item.expiry_ms for item in controls if item is not None and item.expiry_ms > time_ms]
        return min([(self.interval + 1) * INTERVAL_MS, *expiries_ms, *self.fleets.list_changes_ms(time_ms)])

    def update_record(self) -> SiteRecord:
        """Return the record with all that a restart needs to give the same set-points."""
        planner, record = self.planner, self.record
        record.interval, record.devices_digest = self.interval, self._devices_digest
        record.rewound = (self._rewound_ms, dict(self._rewound_states)) if self._rewound_states else None
        self.fleets.update_records()
        states = planner.project_states(self.interval)
        for device, timeline, state in zip(record.devices.values(), planner.timelines, states, strict=True):
            device.state = convert_state(state)
            device.elapsed_fraction = timeline.get_elapsed_fraction(self.interval)
            device.planned_kw = timeline.get_plan(self.interval, planner.end_interval).tolist()
            device.ramp_progress = timeline.ramp_progress
            device.curtailed_intervals = [
                item for item in timeline.curtailed_intervals if item >= self.interval
            ]
        return record

    def _list_set_points(self, end_interval: int, time_ms: int) -> SetPoints:
        for timeline in self.planner.timelines:
            timeline.enforce_limits(self.interval)
        return list_set_points(self.record, self.planner, range(self.interval, end_interval), time_ms)

    def _load_devices(self, device_names: Sequence[str], interval: int) -> None:
        record, self._site = self.record, self.planner.specification
        removed_names = [
            name for name in (*record.removed_names, *record.devices) if name not in device_names
        ]
        record.removed_names = removed_names[-MAX_REMOVED_NAME_COUNT:]
        stored = {(name, item.type_name): item for name, item in record.devices.items()}
        for name in device_names:
            if (item := record.pending_devices.pop(name, None)) is not None:
                item.elapsed_fraction, item.planned_kw = 0.0, []
                _end_expired_outage(item, interval)
                stored.setdefault((name, item.type_name), item)
        record.devices = {}
        for name, device in zip(device_names, self._site.devices, strict=True):
            record.devices[name] = stored.get((name, device.type_name), DeviceRecord(device.type_name))
            _keep_complete_run(record.devices[name], device, interval - (record.interval or interval))
            _set_definition(record.devices[name], device, interval)
        self._devices_digest = hash_record(b"devices", msgspec.json.encode(self._site))
        record.needs_solve |= record.devices_digest not in (b"", self._devices_digest)
        self._measurements = MeasurementTracker(self.planner, record, self._exceptions, lambda: self._time_ms)
        self._restore_planner(interval)

    def _get_schedule_end(self) -> int:
        """Of the latest schedule that is planned. Those that bind over a day from now are not."""
        planned = [
            item for item in self.record.commitments if item.binding_interval <= self.interval + HORIZON
        ]
        return self.record.get_end_interval(planned[-1]) if planned else 0

    def _set_present(self, interval: int) -> None:
        self.interval = self.record.interval = self.planner.present_interval = interval

    def _restore_planner(self, interval: int) -> None:
        """The states are projected over a downtime, but over one day of it at most."""
        planner, record = self.planner, self.record
        self._rewound_states = {}
        record.follow_clock_step(interval)
        first_interval = min(max(record.interval or interval, interval - HORIZON), interval)
        stored_interval, is_continued = record.interval or interval, record.interval == first_interval
        self._set_present(first_interval)
        record.origin_interval = min(record.origin_interval or self.interval, self.interval)
        planner.reset(self.interval, record.origin_interval)
        self.fleets.restore_states(max(self._time_ms, interval * INTERVAL_MS))
        elapsed_fraction = compute_elapsed_fraction(interval, self._time_ms)
        for timeline, device in zip(planner.timelines, record.devices.values(), strict=True):
            if device.sessions is not None and isinstance(timeline.model, EvChargerModel):
                charger = device_inputs.replace_sessions(FILE_NAME, timeline.model.device, device.sessions)
                timeline.model = EvChargerModel(charger, record.origin_interval)
            timeline.set_service(self.interval, device.is_in_service, device.return_interval)
            if device.state is not None:
                state = timeline.model.restore_state(
                    planner.forecast, device.state, stored_interval, self.interval
                )
                timeline.record_state(self.interval, state, is_continued * device.elapsed_fraction)
            elif isinstance(state := timeline.model.get_initial_state(), RunState) and elapsed_fraction:
                # A run that started now would be shorter than its whole intervals.
                timeline.record_state(self.interval, msgspec.structs.replace(state, has_begun=True))
        if is_continued and record.devices and record.devices_digest == self._devices_digest:
            self._restore_plan([np.array(device.planned_kw) for device in record.devices.values()])
        elif (
            is_continued
            and record.devices_digest
            and any(item.planned_kw for item in record.devices.values())
        ):
            self._replan_edited_devices(interval)
        else:
            self._plan_commitments()
        if interval > self.interval:
            self._advance_interval(interval)
        self._set_fleet_time(self._time_ms)

    def _restore_plan(self, plans_kw: list[FloatArray]) -> None:
        self.planner.restore_plan(plans_kw)
        for timeline, device in zip(self.planner.timelines, self.record.devices.values(), strict=True):
            timeline.ramp_progress = device.ramp_progress
            if device.curtailed_intervals is not None:
                timeline.curtailed_intervals = device.curtailed_intervals

    def _is_bid_unknown(self, commitment: Commitment) -> bool:
        """Whether the row shows that the record is an older copy, whose plant has followed other plans."""
        is_newer = commitment.is_bid and commitment.first_interval > self._known_bid_interval
        return is_newer and self.interval == self._start_interval

    def _deduce_plant_states(self, commitment: Commitment, is_own_bid: bool = False) -> None:
        """A row that bound before the site first planned is from an agent that has lost its state."""
        record, interval = self.record, self.interval
        row_length = commitment.end_interval - interval
        if record.unknown_plant_interval != interval or commitment.binding_interval > interval:
            return
        record.unknown_plant_interval, power_w = None, commitment.compute_power_w(interval)
        has_plant = any(isinstance(item.model, SwitchableModel) for item in self.planner.timelines)
        # A site that has never been heard is held at 0, whatever its plant does.
        if has_plant and not is_own_bid and row_length > 0 and power_w.any():
            deduce_run_states(self.planner, power_w, row_length, self._get_elapsed_fraction())
            for device in record.devices.values():
                device.written = None
            # A bid from before this moment has assumed the initial states.
            record.needs_solve = True

    def _set_fleet_time(self, time_ms: int) -> None:
        start_ms = self.interval * INTERVAL_MS
        self.fleets.set_time(min(max(time_ms, start_ms), start_ms + INTERVAL_MS - 1))

    def _follow_row_again(self) -> None:
        """Without a row, the site keeps as near as it can to the draw of its local plan."""
        planner, elapsed_fraction = self.planner, self._get_elapsed_fraction()
        with self._keep_present_states(self.interval), self._record_late_offset(True):
            if self.record.find_commitment(self.interval) is None:
                planner.cover_intervals(self.interval + 2)
                draw_w = planner.compute_draw_w(self.interval)[:, :HORIZON]
                power_w = np.pad(draw_w, ((0, 0), (0, HORIZON - draw_w.shape[1])), "edge")
                planner.adopt_row(self.interval, power_w, fraction=1 - elapsed_fraction)
            self._plan_commitments(elapsed_fraction=elapsed_fraction)

    def _replan_edited_devices(self, interval: int) -> None:
        """The devices that remain have followed their stored plans until now. New ones start now."""
        planner, devices = self.planner, list(self.record.devices.values())
        length = max(len(item.planned_kw[0]) for item in devices if item.planned_kw)
        plans_kw = [np.zeros((len(timeline.model.control_names), length)) for timeline in planner.timelines]
        new_states = dict(enumerate(planner.project_states(self.interval)))
        for index, device in enumerate(devices):
            if np.shape(device.planned_kw) == plans_kw[index].shape:
                plans_kw[index][:] = device.planned_kw
                del new_states[index]
        self._restore_plan(plans_kw)
        if interval > self.interval:
            self._advance_interval(interval)
        with self._keep_present_states(interval, excluded_indexes=new_states):
            for index, state in new_states.items():
                if state is not None:
                    planner.timelines[index].record_state(interval, state, self._get_elapsed_fraction())
            planner.discard_plan(interval)
            self._plan_commitments()

    @contextmanager
    def _keep_present_states(
        self, binding_interval: int, excluded_indexes: Collection[int] = ()
    ) -> Iterator[None]:
        """A row that is adopted within its interval has had no effect until now."""
        is_late = binding_interval <= self.interval and self._get_elapsed_fraction()
        states = {}
        for index in set(range(len(self.record.devices) if is_late else 0)).difference(excluded_indexes):
            states[index] = self._exceptions.project_state(index, self.interval, self._time_ms)
            self._exceptions.record_exceptions(index, self.interval, self._time_ms)
        yield
        for index, state in states.items():
            if isinstance(state, RunState):
                self.planner.timelines[index].record_state(self.interval, state, self._get_elapsed_fraction())
            elif state is not None:
                self._measurements.record_state(index, state, self._time_ms)

    @contextmanager
    def _record_late_offset(self, is_plan_lost: bool) -> Iterator[None]:
        planner, interval = self.planner, self.interval
        if not (is_plan_lost and has_own_devices(planner)):
            yield
            return
        old_kw = compute_own_draw_kw(planner, interval)
        yield
        if abs(change_kw := compute_own_draw_kw(planner, interval) - old_kw) > MAX_CONTROL_CHANGE_KW:
            self.late_offset = interval, -self._get_elapsed_fraction() * change_kw

    def _get_elapsed_fraction(self) -> float:
        return compute_elapsed_fraction(self.interval, self._time_ms)

    def _plan_commitments(self, min_binding_interval: int = 0, elapsed_fraction: float = 0.0) -> None:
        """Without the plans behind the rows, as after an edit of the devices, take the nearest ones."""
        current = self.record.find_commitment(self.interval)
        for item in self.record.commitments:
            is_due = item is current or item.binding_interval > self.interval
            if is_due and item.binding_interval >= min_binding_interval:
                self._plan_commitment(item, None, elapsed_fraction)

    def _plan_commitment(
        self, commitment: Commitment, plan: LocalPlan | None, elapsed_fraction: float = 0.0
    ) -> None:
        """A late row changes neither past intervals, nor `elapsed_fraction` of the current one."""
        first_interval = max(commitment.binding_interval, self.interval)
        exit_interval = self.record.exit_interval or sys.maxsize
        if first_interval <= self.interval + HORIZON and first_interval < exit_interval:
            power_w, row_length = (
                commitment.compute_power_w(first_interval),
                commitment.end_interval - first_interval,
            )
            fraction = 1 - elapsed_fraction * (first_interval == self.interval)
            rest = commitment.grid_rest if first_interval == commitment.binding_interval else None
            if plan is None and rest is not None and self.planner.has_grid:
                plan = self.planner.adopt_corrected_row(first_interval, power_w, max(row_length, 1), rest)
            else:
                self.planner.follow_row(first_interval, power_w, plan, max(row_length, 1), fraction)
            if plan is not None and plan.problem.remainder is not None and self.planner.has_grid:
                offset_kw = compute_mean_offset_kw(self.planner, plan, first_interval)
                self.record.correction_offset = first_interval, offset_kw
            self.planner.discard_plan(exit_interval)

    def _advance_interval(self, interval: int) -> None:
        previous_interval = self.interval
        # Projecting the states now keeps a later forecast from rewriting the past.
        self.planner.project_states(interval)
        self.update_record().add_earlier_checkpoint(previous_interval)
        self._set_present(interval)
        for index, record in enumerate(self.record.devices.values()):
            self._exceptions.record_window_end(index, previous_interval)
            self._exceptions.record_exceptions(index, previous_interval, interval * INTERVAL_MS)
            _end_expired_outage(record, interval)
        # A plan has no run for a window that its end cuts, so the end of the last row is planned again.
        run_counts = [item.interval_count for item in self._site.devices if isinstance(item, BatchLoad)]
        is_run_due = 0 < self._get_schedule_end() - interval <= max(run_counts, default=0)
        self._plan_commitments(0 if is_run_due else previous_interval + HORIZON + 1)
        if not self.has_schedule:
            self.planner.discard_plan(interval)

    def _rewind_interval(self, interval: int) -> None:
        """The plans stay. What was reported before the clock's step back describes the present."""
        states, step_count = self.planner.project_states(self.interval), self.interval - interval
        self._set_present(interval)
        self.record.restore_outages(interval)
        for timeline, record, state in zip(
            self.planner.timelines, self.record.devices.values(), states, strict=True
        ):
            timeline.discard_later_states(interval)
            if isinstance(state, RunState):
                # A switch cannot be undone, and its minimum time ends at the same time of the clock.
                state = msgspec.structs.replace(state, age=state.age - step_count, has_begun=True)
                timeline.record_state(interval, state, self._get_elapsed_fraction())
            elif record.measured_state is not None and record.measured_state[1] // INTERVAL_MS > interval:
                timeline.record_state(interval, record.measured_state[0], self._get_elapsed_fraction())
            timeline.set_service(interval, record.is_in_service, record.return_interval)


def _end_expired_outage(record: DeviceRecord, interval: int) -> None:
    if record.return_interval is not None and record.return_interval <= interval:
        record.is_in_service, record.return_interval = True, None


def _keep_complete_run(record: DeviceRecord, device: Device, elapsed_count: int) -> None:
    """A batch's complete run keeps its start, and so its window, when an edit changes its duration."""
    old, state = record.definition, record.state
    if not (isinstance(device, BatchLoad) and isinstance(old, BatchLoad) and isinstance(state, RunState)):
        return
    run_age = state.age + (0 if state.is_on else old.interval_count)
    is_complete = not state.is_on or run_age + elapsed_count >= old.interval_count
    if old.interval_count != device.interval_count and state.age < MAX_AGE and is_complete:
        record.state = RunState(False, run_age - device.interval_count, 0.0, state.has_begun)
        record.written = None


def _set_definition(record: DeviceRecord, device: Device, interval: int) -> None:
    """An override and an enforced hard limit follow an edit of the device's limits or rating."""
    old = record.definition
    if isinstance(device, EvCharger) and isinstance(old, EvCharger):
        edited = set(device.sessions) ^ set(old.sessions)
        if any(get_session_intervals(item).stop > interval for item in edited):
            record.sessions = None  # The edit is later than the report.
    if record.override is not None:
        record.override = device_inputs.limit_override(device, record.override)
    if old != device:
        record.adjustment = None
    if isinstance(device, ThermalZone) and record.definition != device and record.protection is not None:
        power_kw = device_inputs.compute_protection_kw(device, require_state(record.state), is_active=True)
        protection, record.protection = record.protection, None
        if power_kw is not None:
            record.protection = TimedControls(
                {"power_kw": power_kw}, protection.expiry_ms, protection.start_ms
            )
    record.definition = device


def _append_commitment(commitments: list[Commitment], commitment: Commitment) -> list[Commitment]:
    """It replaces those that do not bind before it."""
    return [item for item in commitments if item.binding_interval < commitment.binding_interval] + [
        commitment
    ]
