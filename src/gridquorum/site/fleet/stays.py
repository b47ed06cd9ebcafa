"""Which vehicles a fleet has and expects, and the time slots that their stays divide a plan into."""

import datetime
from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple
from zoneinfo import ZoneInfo

import msgspec
import numpy as np

from gridquorum.config.times import convert_to_ms
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS
from gridquorum.site.specification import EvFleet, Vehicle

# A vehicle replaces one that is expected within this time of its arrival. A later one is no longer expected.
MAX_ARRIVAL_ERROR_MS: Final = 2 * HOUR_MS
_DAY: Final = datetime.timedelta(days=1)


class Stay(NamedTuple):
    """One vehicle, or all those of one expected arrival, and the energy that it still needs."""

    key: str
    arrival_ms: int
    departure_ms: int
    energy_kwh: float
    max_kw: float
    # None if it is only expected.
    charger: str | None
    # Whether it draws `max_kw`, whatever the plan.
    is_uncontrolled: bool = False

    def compute_reachable_kwh(self, start_ms: int) -> float:
        return self.max_kw * max(self.departure_ms - max(self.arrival_ms, start_ms), 0) / HOUR_MS


class FleetState(msgspec.Struct, frozen=True):
    """What is known of a fleet at `time_ms`. The dictionaries are by the key of a stay."""

    time_ms: int
    # None until the first report. The device file's vehicles, and the expected ones, then come as written.
    vehicles: tuple[Vehicle, ...] | None = None
    delivered_kwh: dict[str, float] = {}
    # Of the reported vehicles that have left, as long as they replace expected ones.
    past_arrivals_ms: dict[str, int] = {}
    # The part of the fleet's `max_kw` that is kept for chargers at which a vehicle could start unseen.
    reserved_kw: float = 0.0
    # What those chargers may draw in addition, once their lower fallbacks of an override have ended.
    later_reserved_kw: float = 0.0


def get_vehicle_key(vehicle: Vehicle) -> str:
    return _format_key(vehicle.charger, convert_to_ms(vehicle.arrival))


def list_stays(
    fleet: EvFleet, state: FleetState, timezone: ZoneInfo, end_ms: int, present_interval: int
) -> list[Stay]:
    """Return those between `state.time_ms` and `end_ms`, in the order of their departure."""
    next_interval_ms = (present_interval + 1) * INTERVAL_MS
    vehicles = fleet.vehicles if state.vehicles is None else state.vehicles
    stays = [_create_stay(fleet, state, vehicle, next_interval_ms) for vehicle in vehicles]
    arrivals_ms = state.past_arrivals_ms | {stay.key: stay.arrival_ms for stay in stays}
    for stay in _list_expected_stays(fleet, list(arrivals_ms.values()), timezone, state.time_ms, end_ms):
        if state.vehicles is None:
            stays.append(stay._replace(energy_kwh=stay.energy_kwh - state.delivered_kwh.get(stay.key, 0.0)))
        elif stay.arrival_ms + MAX_ARRIVAL_ERROR_MS >= next_interval_ms:
            # The present interval's power is for the vehicles that have really arrived.
            stays.append(stay._replace(arrival_ms=max(stay.arrival_ms, next_interval_ms)))
    return sorted(
        (
            stay._replace(energy_kwh=max(stay.energy_kwh, 0.0))
            for stay in stays
            if max(stay.arrival_ms, state.time_ms) < min(stay.departure_ms, end_ms)
        ),
        key=lambda stay: (stay.departure_ms, stay.arrival_ms, stay.key),
    )


class Slots:
    """The periods in which neither the interval nor the set of vehicles changes."""

    def __init__(self, fleet: EvFleet, stays: Sequence[Stay], start_ms: int, end_interval: int) -> None:
        first_interval, end_ms = start_ms // INTERVAL_MS, end_interval * INTERVAL_MS
        times_ms = np.array([(stay.arrival_ms, stay.departure_ms) for stay in stays], np.int64).reshape(-1, 2)
        interval_starts_ms = np.arange(first_interval, end_interval + 1) * INTERVAL_MS
        self.boundaries_ms = np.unique(np.r_[interval_starts_ms, times_ms.ravel()].clip(start_ms, end_ms))
        starts_ms = self.boundaries_ms[:-1]
        self.hours = np.diff(self.boundaries_ms) / HOUR_MS
        self.intervals = starts_ms // INTERVAL_MS
        is_present = (times_ms[:, :1] <= starts_ms) & (starts_ms < times_ms[:, 1:])
        powers_kw = is_present * np.array([stay.max_kw for stay in stays])[:, None]
        is_uncontrolled = np.array([stay.is_uncontrolled for stay in stays], bool)
        self.uncontrolled_kw = powers_kw[is_uncontrolled].sum(axis=0)
        # By stay and slot, for the vehicles that are controlled and need energy.
        has_need = np.array([stay.energy_kwh > 0 for stay in stays], bool)
        self.max_kw = powers_kw * (has_need & ~is_uncontrolled)[:, None]
        # Pulses at the minimum power add up to at most that much above the slot's mean.
        available_kw = (fleet.max_kw - self.uncontrolled_kw).clip(0)
        minimum_kw = fleet.min_charging_kw
        usable_kw = np.maximum(available_kw - minimum_kw, minimum_kw) * (available_kw >= minimum_kw)
        # On the controlled vehicles' sum. It is infinite where they cannot exceed the fleet's `max_kw`.
        self.limit_kw = np.where(self.max_kw.sum(axis=0) > available_kw * (1 + 1e-9), usable_kw, np.inf)


def _format_key(name: str, arrival_ms: int) -> str:
    return f"{name}@{arrival_ms // 1000}"


def _create_stay(fleet: EvFleet, state: FleetState, vehicle: Vehicle, next_interval_ms: int) -> Stay:
    key, departure_ms = get_vehicle_key(vehicle), convert_to_ms(vehicle.departure)
    energy_kwh = vehicle.energy_kwh - state.delivered_kwh.get(key, vehicle.delivered_kwh or 0.0)
    max_kw = fleet.charger_kw if vehicle.max_kw is None else vehicle.max_kw
    stay = Stay(key, convert_to_ms(vehicle.arrival), departure_ms, energy_kwh, max_kw, vehicle.charger)
    if (power_kw := vehicle.uncontrolled_kw) is None:
        return stay
    # It may take more than its stated need, so it keeps its room at least until the next plan begins.
    full_ms = max(stay.arrival_ms, state.time_ms) + round(HOUR_MS * energy_kwh / max(power_kw, 1e-3))
    end_ms = min(departure_ms, max(full_ms, next_interval_ms + INTERVAL_MS))
    return stay._replace(departure_ms=end_ms, max_kw=power_kw, is_uncontrolled=True)


def _list_expected_stays(
    fleet: EvFleet, arrivals_ms: Sequence[int], timezone: ZoneInfo, start_ms: int, end_ms: int
) -> list[Stay]:
    """Each of `arrivals_ms` replaces one vehicle of the nearest expected arrival that has any left."""
    if not (expected := list(_list_occurrences(fleet, timezone, start_ms, end_ms))):
        return []
    counts = np.array([count for _, count in expected])
    expected_ms = np.array([stay.arrival_ms for stay, _ in expected])
    for arrival_ms in sorted(arrivals_ms):
        errors_ms = np.where(counts > 0, np.abs(expected_ms - arrival_ms), np.inf)
        counts[errors_ms.argmin()] -= errors_ms.min() <= MAX_ARRIVAL_ERROR_MS
    return [
        stay._replace(energy_kwh=count * stay.energy_kwh, max_kw=count * stay.max_kw)
        for (stay, _), count in zip(expected, counts.tolist(), strict=True)
        if count
    ]


def _list_occurrences(
    fleet: EvFleet, timezone: ZoneInfo, start_ms: int, end_ms: int
) -> Iterator[tuple[Stay, int]]:
    """Yield one vehicle of each expected arrival, and their count, from the day before `start_ms` on."""
    day, last_day = (datetime.datetime.fromtimestamp(ms / 1000, timezone).date() for ms in (start_ms, end_ms))
    day -= _DAY
    while day <= last_day:
        for number, item in enumerate(fleet.expected, start=1):
            if day.weekday() in item.weekday_indexes:
                departure_day = day + _DAY * (item.departure <= item.arrival)
                arrival_ms = convert_to_ms(datetime.datetime.combine(day, item.arrival, timezone))
                departure_ms = convert_to_ms(
                    datetime.datetime.combine(departure_day, item.departure, timezone)
                )
                max_kw = fleet.charger_kw if item.max_kw is None else item.max_kw
                key = _format_key(f"expected {number}", arrival_ms)
                yield Stay(key, arrival_ms, departure_ms, item.energy_kwh, max_kw, None), item.count
        day += _DAY
