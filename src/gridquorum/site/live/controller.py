"""Decides each device's set-points: an override, else a hard limit, else the schedule, else local control.

It has no clock or socket. Every change is durable when its method returns.
"""

import logging
from collections.abc import Iterator
from typing import Final

from gridquorum.config.times import convert_to_ms, format_time
from gridquorum.config.validation import suggest_name
from gridquorum.protocol.encoding import decode_vector32
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.site.agent_core import rotate_profile
from gridquorum.site.forecast import Forecast
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.live.device_inputs import check_measurement, check_override, compute_protection
from gridquorum.site.live.messages import Measurement, NetPower, Override, SetPoints, Source, TimedSetPoint
from gridquorum.site.live.optimizer import Optimizer, OptimizerPlanner
from gridquorum.site.live.records import Commitment, DeviceRecord, read_site_record, write_site_record
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import W_PER_KW
from gridquorum.site.specification import ThermalZone

_logger: Final = logging.getLogger(__name__)


class Controller:
    def __init__(
        self, setup: SiteSetup, forecast: Forecast, interval: int, optimizer: Optimizer | None = None
    ) -> None:
        self._setup, self._site = setup, setup.specification
        self.record = record = read_site_record(setup.state_directory)
        stored = {(name, item.type_name): item for name, item in record.devices.items()}
        record.devices = {
            name: stored.get((name, device.type_name), DeviceRecord(device.type_name))
            for name, device in zip(setup.device_names, self._site.devices, strict=True)
        }
        # The states are projected over the downtime, but over one day of it at most.
        self.interval = min(max(record.interval or interval, interval - HORIZON), interval)
        record.origin_interval = min(record.origin_interval or self.interval, self.interval)
        if optimizer is None:
            self.planner = SitePlanner(self._site, forecast, self.interval, record.origin_interval)
        else:
            self.planner = OptimizerPlanner(self._site, forecast, self.interval, optimizer)
        self.planner.account_unit_value = setup.genesis.parameters.account_unit.value
        for index, device in enumerate(record.devices.values()):
            self.planner.set_service(index, self.interval, device.is_in_service)
            if device.state is not None:
                self.planner.record_state(index, self.interval, device.state)
        self._replan()
        self.advance_interval(interval)

    def advance_interval(self, interval: int) -> None:
        self.interval = max(self.interval, interval)
        record = self.record
        # Fixing the states keeps a later forecast or schedule from rewriting the past.
        for index, state in enumerate(self.planner.project_states(self.interval)):
            if state is not None:
                self.planner.record_state(index, self.interval, state)
        current = record.find_commitment(self.interval)
        record.commitments = [
            item for item in record.commitments if item is current or item.binding_interval > self.interval
        ]
        if current is None:
            _logger.warning("no schedule covers %s; local control applies", _format_interval(self.interval))
        if not record.commitments:
            self.planner.adopt_fallback(self.interval)
        self._save()

    def record_commitment(self, commitment: Commitment) -> None:
        """Call when the planner has adopted the row."""
        earlier = [
            item for item in self.record.commitments if item.binding_interval < commitment.binding_interval
        ]
        self.record.commitments = [*earlier, commitment]
        self._save()

    def apply_measurement(self, source: str, measurement: Measurement, time_ms: int) -> bool:
        """Return whether the device's service changed, which calls for a re-solve."""
        index, record = self._find_device(source, measurement.device)
        device, location = self._site.devices[index], f"{source}, device {measurement.device!r}"
        state = check_measurement(location, device, measurement, time_ms)
        measured_ms = min(convert_to_ms(measurement.time), time_ms)
        if measured_ms < record.measured_ms:
            raise InputError(
                f"{location}: a later measurement, of {format_time(record.measured_ms)}, is in use"
            )
        record.measured_ms = measured_ms
        if state is not None:
            self._record_state(index, state, measured_ms)
            if isinstance(device, ThermalZone):
                is_active = record.protection is not None and record.protection.expiry_ms > time_ms
                record.protection = compute_protection(device, state, measured_ms, is_active)
                if record.protection is not None and not is_active:
                    _logger.warning("%s is at %g C, past a hard limit", measurement.device, state)
        is_service_changed = measurement.in_service not in (None, record.is_in_service)
        if is_service_changed:
            record.is_in_service = not record.is_in_service
            self.planner.set_service(index, self.interval, record.is_in_service)
        if not self.record.commitments:
            self.planner.adopt_fallback(self.interval)
        self._save()
        return is_service_changed

    def apply_override(self, source: str, override: Override, time_ms: int) -> None:
        index, record = self._find_device(source, override.device)
        location = f"{source}, device {override.device!r}"
        record.override = check_override(location, self._site.devices[index], override, time_ms)
        if record.override is None:
            _logger.info("the override of %s has ended", override.device)
        else:
            _logger.info("%s is set to %s until %s", override.device, override.controls_kw, override.until)
        self._save()

    def compute_set_points(self, time_ms: int) -> SetPoints:
        """Cover the current interval, and the later ones for which there is a schedule."""
        devices: dict[str, list[TimedSetPoint]] = {name: [] for name in self.record.devices}
        schedule = []
        end_interval = max((item.end_interval for item in self.record.commitments[-1:]), default=0)
        for interval in range(self.interval, max(end_interval, self.interval + 1)):
            commitment = self.record.find_commitment(interval)
            planned = self.planner.get_set_points(interval)
            for (name, record), set_point in zip(self.record.devices.items(), planned, strict=True):
                controls_kw = {key: round(value, 3) + 0.0 for key, value in set_point.controls_kw.items()}
                devices[name] += _split_interval(record, interval, controls_kw, commitment, time_ms)
            if commitment is not None:
                power_w = decode_vector32(commitment.power_w)[:, interval - commitment.first_interval]
                times = _format_interval(interval), _format_interval(interval + 1)
                schedule.append(NetPower(*times, commitment.height, *(power_w / W_PER_KW).tolist()))
        return SetPoints(self._site.id, devices, schedule)

    def get_next_change_ms(self, time_ms: int) -> int:
        """Return when the current set-points expire."""
        controls = (
            item for record in self.record.devices.values() for item in (record.override, record.protection)
        )
        expiries_ms = [item.expiry_ms for item in controls if item is not None and item.expiry_ms > time_ms]
        return min([(self.interval + 1) * INTERVAL_MS, *expiries_ms])

    def _replan(self) -> None:
        for commitment in self.record.commitments:
            first_interval = max(commitment.binding_interval, self.interval)
            if first_interval < commitment.end_interval:
                offset = first_interval - commitment.first_interval
                self.planner.adopt_row(
                    first_interval, rotate_profile(decode_vector32(commitment.power_w), offset)
                )

    def _record_state(self, index: int, state: float, measured_ms: int) -> None:
        """The planner's states are at interval boundaries, so take out the change planned since the last."""
        start, end = (self.planner.project_states(self.interval + offset)[index] or 0.0 for offset in (0, 1))
        elapsed_fraction = max(measured_ms / INTERVAL_MS - self.interval, 0.0)
        self.planner.record_state(index, self.interval, state - elapsed_fraction * (end - start))

    def _find_device(self, source: str, name: str) -> tuple[int, DeviceRecord]:
        names = self._setup.device_names
        if name not in names:
            hint = suggest_name(name, names) or f"; the devices are {', '.join(names) or 'none'}"
            raise InputError(f"{source}: unknown device {name[:64]!r}{hint}")
        return names.index(name), self.record.devices[name]

    def _save(self) -> None:
        self.record.interval = self.interval
        states = self.planner.project_states(self.interval)
        for record, state in zip(self.record.devices.values(), states, strict=True):
            record.state = None if state is None else float(state)
        write_site_record(self._setup.state_directory, self.record)


def _split_interval(
    record: DeviceRecord,
    interval: int,
    planned_kw: dict[str, float],
    commitment: Commitment | None,
    time_ms: int,
) -> Iterator[TimedSetPoint]:
    start_ms, end_ms = interval * INTERVAL_MS, (interval + 1) * INTERVAL_MS
    protection = record.protection if record.is_in_service else None
    for source, controls in ((Source.OVERRIDE, record.override), (Source.HARD_LIMIT, protection)):
        if controls is not None and controls.expiry_ms > max(start_ms, time_ms) and start_ms < end_ms:
            expiry_ms = min(controls.expiry_ms, end_ms)
            yield TimedSetPoint(
                format_time(start_ms), format_time(expiry_ms), source, None, controls.controls_kw
            )
            start_ms = expiry_ms
    if start_ms < end_ms:
        source, height = (Source.LOCAL, None) if commitment is None else (Source.SCHEDULE, commitment.height)
        yield TimedSetPoint(format_time(start_ms), format_time(end_ms), source, height, planned_kw)


def _format_interval(interval: int) -> str:
    return format_time(interval * INTERVAL_MS)
