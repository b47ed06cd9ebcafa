"""Lists the set-points that follow from a site's plans and exceptions, and the loads that they shed."""

from collections.abc import Iterator
from functools import lru_cache
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.config.times import format_time
from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.site.control.messages import NetPower, SetPoints, Source, TimedSetPoint
from gridquorum.site.control.present_power import compute_present_kw
from gridquorum.site.control.records import SiteRecord
from gridquorum.site.control.segments import Segment, has_exceptions, project_segments
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import W_PER_KW
from gridquorum.site.specification import CurtailableLoad

# Of a device's rating. A smaller cut in its set-points for this interval and the next waits for the roll.
MATERIAL_CUT_FRACTION: Final = 0.05
MIN_SHED_KW: Final = 0.01


def list_set_points(
    site_record: SiteRecord, planner: SitePlanner, intervals: range, time_ms: int
) -> SetPoints:
    """`intervals` begin with that of `time_ms`."""
    commitments = list(map(site_record.find_commitment, intervals))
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
    devices, present_kw = {}, {}
    for (name, record), timeline, controls_kw in zip(
        site_record.devices.items(),
        planner.timelines,
        planner.list_controls(intervals),
        strict=True,
    ):
        # Filling them by control is much faster than one `dict(zip(...))` per interval.
        controls: list[dict[str, float]] = [{} for _ in intervals]
        for control, values_kw in zip(timeline.model.control_names, controls_kw.round(3) + 0.0, strict=True):
            for by_name, value_kw in zip(controls, values_kw.tolist(), strict=True):
                by_name[control] = value_kw
        planned = list(map(TimedSetPoint, starts, ends, sources, heights, controls))
        if has_exceptions(record, intervals.start):
            segments = project_segments(record, timeline, planner.forecast, intervals, time_ms)
            planned = list(_split_set_points(planned, segments, intervals.start, time_ms))
        devices[name], is_in_service = planned, not timeline.is_out_of_service(intervals.start)
        present_kw[name] = compute_present_kw(
            planner.specification,
            timeline,
            planner.forecast,
            intervals.start,
            planned[0],
            is_in_service,
        )
    return SetPoints(planner.specification.id, devices, schedule, present_kw=present_kw)


def apply_limiter_steps(saved: SetPoints, latest: SetPoints) -> SetPoints:
    """Return `saved` with the `latest` set-points of each device that the site limiter moves in either."""
    names = {
        name
        for set_points in (saved, latest)
        for name, items in set_points.devices.items()
        if items and items[0].source is Source.SITE_LIMIT and name in latest.present_kw
    }
    return replace(
        saved,
        devices=saved.devices | {name: latest.devices[name] for name in names},
        chargers=saved.chargers | {name: latest.chargers[name] for name in names & latest.chargers.keys()},
        present_kw=saved.present_kw | {name: latest.present_kw[name] for name in names},
    )


def drop_expired_set_points(
    set_points: SetPoints, planner: SitePlanner, names: list[str], time_ms: int
) -> SetPoints:
    """Return `set_points` as of `time_ms`. `names` are those of the planner's devices."""
    now, interval = format_time(time_ms), planner.present_interval
    if all(items[0].expires > now for items in set_points.devices.values() if items):
        return set_points
    devices, present_kw, chargers = (
        dict(set_points.devices),
        dict(set_points.present_kw),
        dict(set_points.chargers),
    )
    for name, items in set_points.devices.items():
        if not items or items[0].expires > now:
            continue
        devices[name] = [item for item in items if item.expires > now]
        del present_kw[name]
        if name in chargers:
            chargers[name] = {}
        if devices[name] and name in names:
            timeline = planner.timelines[names.index(name)]
            present_kw[name] = compute_present_kw(
                planner.specification,
                timeline,
                planner.forecast,
                interval,
                devices[name][0],
                not timeline.is_out_of_service(interval),
            )
    schedule = [item for item in set_points.schedule if item.expires > now]
    return SetPoints(set_points.site, devices, schedule, chargers, present_kw)


def describe_shedding(site_record: SiteRecord, planner: SitePlanner, interval: int) -> list[str]:
    intervals = range(interval, max(planner.end_interval, interval + 1))
    warnings = []
    for (name, record), timeline, controls_kw in zip(
        site_record.devices.items(),
        planner.timelines,
        planner.list_controls(intervals),
        strict=True,
    ):
        if isinstance(device := timeline.model.device, CurtailableLoad) and record.is_in_service:
            demand_kw = device.scale_kw * planner.forecast.get_series(
                device.profile, interval, len(intervals)
            )
            shed_kw = (demand_kw - controls_kw[0]) * np.isin(intervals, timeline.curtailed_intervals)
            if (offsets := np.flatnonzero(shed_kw > MATERIAL_CUT_FRACTION * demand_kw + MIN_SHED_KW)).size:
                start, end = (
                    format_time((interval + item) * INTERVAL_MS) for item in (offsets[0], offsets[-1] + 1)
                )
                warnings.append(
                    f"the plan sheds up to {shed_kw.max():,.1f} kW of {name!r} between {start} and {end}"
                )
    return warnings


@lru_cache(4 * HORIZON)
def _format_interval(interval: int) -> str:
    return format_time(interval * INTERVAL_MS)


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
