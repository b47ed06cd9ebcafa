"""A device's present set-point as the one number that its equipment takes."""

from collections.abc import Iterable
from typing import Final, TypeGuard

from gridquorum.protocol.units import MARKETS
from gridquorum.site.control.messages import Source, TimedSetPoint
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import CurtailableLoad, Device, EvCharger, EvFleet, Pv, SiteSpecification
from gridquorum.site.timeline import DeviceTimeline

# The weather, the demand or a vehicle can keep these below their set-points.
UPPER_LIMIT_TYPES: Final = (Pv, CurtailableLoad, EvCharger, EvFleet)


def compute_net_kw(controls_kw: Iterable[float]) -> float:
    """Return the only control, or else charge less discharge, or import less export."""
    first_kw, *others_kw = controls_kw
    return first_kw - sum(others_kw)


def has_peak_rating(device: Device) -> TypeGuard[Pv]:
    """Whether `device` is solar plant whose `peak_kw` is a rating. Up to 1, its profile is in kW."""
    return isinstance(device, Pv) and device.peak_kw > 1


def get_rating_kw(site: SiteSpecification, device: Device, forecast: Forecast, interval: int) -> float:
    """Return the device's highest power in `interval`. The connection stands in for an unknown one."""
    if has_peak_rating(device):
        return max(
            device.peak_kw, device.peak_kw * float(forecast.get_series(device.profile, interval, 1)[0])
        )
    if (max_kw := getattr(device, "max_kw", getattr(device, "power_kw", None))) is not None:
        return float(forecast.get_series(max_kw, interval, 1)[0])
    limits = site.limits[MARKETS.index(getattr(device, "market", "electricity"))]
    return limits.max_draw_kw + limits.max_supply_kw


def compute_ceiling_kw(
    site: SiteSpecification, timeline: DeviceTimeline, forecast: Forecast, interval: int, planned_kw: float
) -> float:
    """Return `planned_kw`, unless that is merely a forecast, which must not limit the real sun or demand."""
    device = timeline.model.device
    if not isinstance(device, Pv | CurtailableLoad) or interval in timeline.curtailed_intervals:
        return planned_kw
    return max(get_rating_kw(site, device, forecast, interval), planned_kw)


def compute_present_kw(
    site: SiteSpecification,
    timeline: DeviceTimeline,
    forecast: Forecast,
    interval: int,
    set_point: TimedSetPoint,
    is_in_service: bool,
) -> float:
    power_kw = compute_net_kw(set_point.controls_kw.values())
    if is_in_service and set_point.source in (Source.SCHEDULE, Source.LOCAL):
        power_kw = compute_ceiling_kw(site, timeline, forecast, interval, power_kw)
    return round(power_kw, 3) + 0.0
