"""Applies a device's override, hard limit and adjustment to its plan, and projects its state along them.

A timeline projects only the plan, since bids anticipate no override in the intervals that they plan.
"""

from collections.abc import Iterator
from typing import NamedTuple

from gridquorum.common.device_state import State
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.control.device_inputs import compute_protection_kw
from gridquorum.site.control.messages import Source
from gridquorum.site.control.records import DeviceRecord, TimedControls
from gridquorum.site.devices.generator import GeneratorModel
from gridquorum.site.devices.model import require_state
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import Device, Storage, ThermalZone
from gridquorum.site.timeline import DeviceTimeline


class Segment(NamedTuple):
    """A part of one interval with constant set-points."""

    start_ms: int
    end_ms: int
    # None where the plan applies.
    source: Source | None
    controls_kw: list[float]
    # At `start_ms`. None if the device's state changes only between intervals.
    state: State
    # Whether the zone is still past its hard limit, even if an override or an outage outranks that.
    is_protected: bool
    # The output from which a generator's ramp goes on, if an override has come before.
    output_kw: float | None


def has_exceptions(record: DeviceRecord, first_interval: int) -> bool:
    """Whether an override, an adjustment or a hard limit applies at any time from `first_interval` on."""
    expiries_ms = [item.expiry_ms for item in (record.override, record.adjustment) if item is not None]
    return max(expiries_ms, default=0) > first_interval * INTERVAL_MS or record.protection is not None


def project_segments(
    record: DeviceRecord, timeline: DeviceTimeline, forecast: Forecast, intervals: range, time_ms: int
) -> Iterator[Segment]:
    """Begin at the state that `timeline` has for the first interval. `time_ms` is the present."""
    model, override, protection = timeline.model, record.override, record.protection
    adjustment = record.adjustment
    elapsed_fraction = timeline.get_elapsed_fraction(intervals.start)
    state = timeline.project_within(forecast, intervals.start, elapsed_fraction)
    # After a step of the clock, a recorded time can be later than the present.
    start_ms = min(round((intervals.start + elapsed_fraction) * INTERVAL_MS), time_ms)
    exceptions = [item for item in (override, protection, adjustment) if item is not None]
    boundaries_ms = {ms for item in exceptions for ms in (min(item.start_ms, time_ms), item.expiry_ms)}
    output_kw: float | None = None
    for interval in intervals:
        interval_end_ms = (interval + 1) * INTERVAL_MS
        for end_ms in [
            *sorted(ms for ms in boundaries_ms if start_ms < ms < interval_end_ms),
            interval_end_ms,
        ]:
            if protection and protection.expiry_ms <= start_ms and _is_back(model.device, state, protection):
                protection = None
            is_in_service = not timeline.is_out_of_service(interval)
            source, limited_end_ms = None, interval_end_ms
            if override and min(override.start_ms, time_ms) <= start_ms < override.expiry_ms:
                source, limited_end_ms = Source.OVERRIDE, end_ms
                controls_kw = [is_in_service * override.controls_kw[name] for name in model.control_names]
                controls_kw = model.limit_to_capacity(forecast, interval, controls_kw)
            elif protection and is_in_service and min(protection.start_ms, time_ms) <= start_ms:
                source, controls_kw = Source.HARD_LIMIT, list(protection.controls_kw.values())
            elif (
                adjustment
                and is_in_service
                and min(adjustment.start_ms, time_ms) <= start_ms < adjustment.expiry_ms
            ):
                source, limited_end_ms = Source.SITE_LIMIT, end_ms
                controls_kw = model.limit_to_capacity(
                    forecast, interval, list(adjustment.controls_kw.values())
                )
            elif state is None or not is_in_service:
                controls_kw = timeline.get_controls(forecast, interval)
            else:
                controls_kw = timeline.get_plan(interval, interval + 1)[:, 0].tolist()
            # An override gives way only to the impossible.
            if state is not None and (source is not Source.OVERRIDE or isinstance(model.device, Storage)):
                fraction = (limited_end_ms - start_ms) / INTERVAL_MS
                controls_kw = model.limit_controls(forecast, interval, state, controls_kw, fraction)
            if source in (Source.OVERRIDE, Source.SITE_LIMIT) and isinstance(model, GeneratorModel):
                output_kw = controls_kw[0]
            elif output_kw is not None:
                controls_kw = model.limit_controls(forecast, interval, output_kw, controls_kw, 1.0)
            yield Segment(start_ms, end_ms, source, controls_kw, state, protection is not None, output_kw)
            if output_kw is not None and end_ms == interval_end_ms:
                output_kw = controls_kw[0]
            if state is not None:
                advance = model.advance_part if end_ms == interval_end_ms else model.advance_within
                state = advance(forecast, interval, state, controls_kw, (end_ms - start_ms) / INTERVAL_MS)
            start_ms = end_ms


def _is_back(device: Device, state: State, protection: TimedControls) -> bool:
    """Whether the projected temperature no longer calls for the power of `protection`."""
    return (
        not isinstance(device, ThermalZone)
        or compute_protection_kw(device, require_state(state), is_active=True)
        != protection.controls_kw["power_kw"]
    )
