"""Checks measurements and overrides against a device, and applies its hard temperature limits."""

import math
from collections.abc import Sequence
from typing import Final

from msgspec.structs import replace

from gridquorum.config.times import convert_to_ms
from gridquorum.config.validation import suggest_name
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_HOURS, INTERVAL_MS
from gridquorum.site.control.messages import Measurement, Override
from gridquorum.site.control.present_power import has_peak_rating
from gridquorum.site.control.records import TimedControls
from gridquorum.site.devices import create_model
from gridquorum.site.devices.ev_charger import EvChargerModel
from gridquorum.site.devices.switchable import SwitchableModel
from gridquorum.site.inputs.input_checks import MAX_TEMPERATURE_C, MIN_TEMPERATURE_C
from gridquorum.site.specification import (
    MAX_POWER_KW,
    BatchLoad,
    Device,
    EvCharger,
    EvFleet,
    Grid,
    Sessions,
    Storage,
    ThermalZone,
)

MAX_MEASUREMENT_AGE_MS: Final = INTERVAL_MS
MAX_MEASUREMENT_LEAD_MS: Final = 60_000
# A store's gauge drifts past both of its ends.
MIN_CHARGE_PER_CAPACITY: Final = -0.05
MAX_CHARGE_PER_CAPACITY: Final = 1.05
# A high voltage raises a charger's power, and its counter is rounded.
MAX_CHARGING_POWER_PER_RATING: Final = 1.1
DELIVERED_RESOLUTION_KWH: Final = 0.1
MAX_PEAK_PER_LIMIT: Final = 2.0
# How far inside a hard limit the temperature must be before its enforcement ends.
HYSTERESIS_K: Final = 0.25
# A zone stays this near to its last measurement or its model, but a sensor that resets reports 85 or 0.
SPIKE_K: Final = 20.0

_STATE_KEYS: Final = ("temperature_c", "stored_kwh", "soc_percent", "delivered_kwh", "peak_kw", "is_on")


def check_device_name(source: str, name: str, names: Sequence[str]) -> None:
    if name not in names:
        hint = suggest_name(name, names) or f"; the devices are {', '.join(names) or 'none'}"
        raise InputError(f"{source}: unknown device {name[:64]!r}{hint}")


def check_time(location: str, measurement: Measurement, time_ms: int) -> None:
    age_ms = time_ms - convert_to_ms(measurement.time)
    if not -MAX_MEASUREMENT_LEAD_MS <= age_ms <= MAX_MEASUREMENT_AGE_MS:
        raise InputError(
            f"{location}: `time` is {abs(age_ms) / 60_000:,.0f} minutes {'old' if age_ms > 0 else 'ahead'}; "
            "check the sender's clock and offset"
        )


def check_measurement(location: str, device: Device, measurement: Measurement, time_ms: int) -> float | None:
    """Return the measured state, or None if there is none."""
    check_time(location, measurement, time_ms)
    ranges = {}
    if isinstance(device, ThermalZone):
        ranges["temperature_c"] = (MIN_TEMPERATURE_C, MAX_TEMPERATURE_C)
    elif isinstance(device, Storage):
        ranges["stored_kwh"] = (
            MIN_CHARGE_PER_CAPACITY * device.capacity_kwh,
            MAX_CHARGE_PER_CAPACITY * device.capacity_kwh,
        )
        ranges["soc_percent"] = (100 * MIN_CHARGE_PER_CAPACITY, 100 * MAX_CHARGE_PER_CAPACITY)
    elif isinstance(device, EvCharger):
        ranges["delivered_kwh"] = (0.0, math.inf)
    elif isinstance(device, Grid) and device.peak_charge_per_kw:
        limit_kw = math.inf if isinstance(device.max_import_kw, str) else device.max_import_kw
        ranges["peak_kw"] = (0.0, MAX_PEAK_PER_LIMIT * limit_kw)
    elif isinstance(create_model(device, start_interval=0), SwitchableModel):
        ranges["is_on"] = (0.0, 1.0)
    state = None
    for key in _STATE_KEYS:
        if (value := getattr(measurement, key)) is None:
            continue
        if key not in ranges:
            hint = " without `min_on_kw`" * (key == "is_on" and hasattr(device, "min_on_kw"))
            raise InputError(f"{location}: a {device.type_name}{hint} has no `{key}`")
        lowest, highest = ranges[key]
        if not lowest <= value <= highest:
            raise InputError(f"{location}: `{key}` = {value:g} is not between {lowest:g} and {highest:g}")
        state = float(value)
        if isinstance(device, Storage):
            stored_kwh = value * device.capacity_kwh / 100 if key == "soc_percent" else value
            state = min(max(stored_kwh, 0.0), device.capacity_kwh)
    for key in ("vehicles", "trips"):
        if getattr(measurement, key) is not None:
            if not isinstance(device, EvFleet):
                raise InputError(f"{location}: a {device.type_name} has no `{key}`")
            return state
    if isinstance(device, EvFleet) and measurement.in_service is None:
        raise InputError(f"{location}: expected `vehicles`, `trips` or `in_service`")
    if state is None and measurement.in_service is None and measurement.sessions is None:
        raise InputError(
            f"{location}: expected `{'`, `'.join(_STATE_KEYS)}`, `power_kw`, `sessions` or `in_service`"
        )
    return state


def compute_max_delivered_kwh(charger: EvChargerModel, time_ms: int) -> float:
    """Return what the session at `time_ms` can have received. A vacant charger may show any value."""
    if (stay := charger.find_stay(time_ms)) is None or not charger.is_occupied(time_ms):
        return math.inf
    return compute_max_session_kwh(_get_rating_kw(charger.device), time_ms - stay.arrival_ms)


def check_delivered_energy(location: str, charger: EvChargerModel, energy_kwh: float, time_ms: int) -> None:
    if (stay := charger.find_stay(time_ms)) is not None and charger.is_occupied(time_ms):
        check_session_energy(location, energy_kwh, _get_rating_kw(charger.device), time_ms - stay.arrival_ms)


def check_session_energy(location: str, energy_kwh: float, max_kw: float, elapsed_ms: int) -> None:
    """`elapsed_ms` is the time since the session's arrival."""
    if energy_kwh > (max_kwh := compute_max_session_kwh(max_kw, elapsed_ms)):
        raise InputError(
            f"{location}: `delivered_kwh` = {energy_kwh:g} exceeds the {max_kwh:.1f} kWh that `max_kw` = "
            f"{max_kw:g} can deliver since the session's `arrival`; send this session's "
            "energy, not the lifetime counter or the previous session's, or correct the arrival"
        )


def compute_max_session_kwh(max_kw: float, elapsed_ms: int) -> float:
    hours = max(elapsed_ms + MAX_MEASUREMENT_LEAD_MS, 0) / INTERVAL_MS * INTERVAL_HOURS
    return MAX_CHARGING_POWER_PER_RATING * max_kw * hours + DELIVERED_RESOLUTION_KWH


def replace_sessions(location: str, device: Device, sessions: Sessions) -> EvCharger:
    if not isinstance(device, EvCharger):
        raise InputError(f"{location}: a {device.type_name} has no `sessions`")
    try:
        return EvCharger(device.max_kw, sessions, name=device.name)
    except ValueError as error:
        raise InputError(f"{location}: {error}") from error


def check_override(location: str, device: Device, override: Override, time_ms: int) -> TimedControls | None:
    """Return None for the end of an override."""
    if override.controls_kw is None:
        return None
    model = create_model(device, start_interval=0)
    names = model.control_names
    if not override.controls_kw or not override.controls_kw.keys() <= set(names):
        raise InputError(f"{location}: the keys of `controls_kw` must be among {', '.join(names)}")
    if (total_kw := sum(override.controls_kw.values())) > (max_kw := _get_rating_kw(device)):
        raise InputError(f"{location}: {total_kw:g} kW exceeds the device's {max_kw:g} kW")
    if isinstance(model, SwitchableModel) and 0 < total_kw < model.min_on_kw:
        raise InputError(
            f"{location}: {total_kw:g} kW is below the {model.min_on_kw:g} kW that the device takes while it "
            "is on; 0 switches it off"
        )
    if override.until is None or convert_to_ms(override.until) <= time_ms:
        raise InputError(f"{location}: `until` must be a time in the future")
    controls_kw = {name: override.controls_kw.get(name, 0.0) for name in names}
    return TimedControls(controls_kw, convert_to_ms(override.until), time_ms, override.id)


def limit_override(device: Device, override: TimedControls) -> TimedControls:
    """Scale it to the device's rating or minimum load, which an edit may have changed."""
    model, total_kw = create_model(device, start_interval=0), sum(override.controls_kw.values())
    min_kw = model.min_on_kw if total_kw and isinstance(model, SwitchableModel) else 0.0
    if (limited_kw := min(max(total_kw, min_kw), _get_rating_kw(device))) == total_kw:
        return override
    controls_kw = {name: limited_kw * (kw / total_kw) for name, kw in override.controls_kw.items()}
    return replace(override, controls_kw=controls_kw)


def _get_rating_kw(device: Device) -> float:
    """A `max_kw` that varies has no rating. The device's model applies it to each interval's set-points."""
    rating_kw = device.peak_kw if has_peak_rating(device) else getattr(device, "max_kw", MAX_POWER_KW)
    rating_kw = device.power_kw if isinstance(device, BatchLoad) else rating_kw
    return MAX_POWER_KW if isinstance(rating_kw, str) else rating_kw


def compute_protection_kw(zone: ThermalZone, temperature_c: float, is_active: bool) -> float | None:
    """Return full or zero power while the zone is past a hard limit."""
    margin_k = HYSTERESIS_K if is_active else 0.0
    is_too_warm = zone.hard_max_c is not None and temperature_c > zone.hard_max_c - margin_k
    is_too_cold = zone.hard_min_c is not None and temperature_c < zone.hard_min_c + margin_k
    if is_too_warm == is_too_cold:
        return None
    return _get_rating_kw(zone) if is_too_warm == (zone.gain < 0) else 0.0


def is_spike(
    temperature_c: float,
    time_ms: int,
    known_c: tuple[float, float],
    unconfirmed: tuple[float, int] | None,
    band_c: Sequence[float],
) -> bool:
    """A jump needs a second measurement that agrees, unless it leads back to the comfort band."""
    previous_c, modelled_c = known_c
    plausible_c, nearest_c = [previous_c, modelled_c], min(max(temperature_c, min(band_c)), max(band_c))
    if abs(temperature_c - nearest_c) < max(min(band_c) - previous_c, previous_c - max(band_c)):
        plausible_c.append(nearest_c)
    if unconfirmed is not None and unconfirmed[1] < time_ms:  # A second delivery confirms nothing.
        plausible_c.append(unconfirmed[0])
    return all(abs(temperature_c - value_c) > SPIKE_K for value_c in plausible_c)
