"""An `ev_fleet`, transcribed from docs/depots.md. Every vehicle has its own variables, so none is merged."""

import datetime
import itertools

import numpy as np

from tests.oracle.program import sum_affines

INTERVAL_COUNT = 96
INTERVAL_SECONDS = 900
MATCHING_SECONDS = 2 * 3600
WEEKDAYS = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")


def list_vehicles(device, timezone, start_s):
    """Return each one's name, arrival and departure in Unix seconds, energy and largest power."""
    vehicles = [
        (item.charger, item.arrival.timestamp(), item.departure.timestamp(), item.energy_kwh, item.max_kw, 1)
        for item in device.vehicles
    ]
    today, expected = datetime.datetime.fromtimestamp(start_s, timezone).date(), []
    for offset, (number, item) in itertools.product(range(-1, 2), enumerate(device.expected, start=1)):
        day = today + datetime.timedelta(offset)
        if WEEKDAYS[day.weekday()] in {name[:3].lower() for name in item.weekdays or WEEKDAYS}:
            last_day = day + datetime.timedelta(item.departure <= item.arrival)
            arrival_s = datetime.datetime.combine(day, item.arrival, timezone).timestamp()
            departure_s = datetime.datetime.combine(last_day, item.departure, timezone).timestamp()
            expected.append(
                [f"expected {number}", arrival_s, departure_s, item.energy_kwh, item.max_kw, item.count]
            )
    for arrival_s in sorted(item[1] for item in vehicles):
        near = [item for item in expected if item[-1] and abs(item[1] - arrival_s) <= MATCHING_SECONDS]
        if near:
            min(near, key=lambda item: abs(item[1] - arrival_s))[-1] -= 1
    return [
        (name, arrival_s, departure_s, count * energy_kwh, count * (max_kw or device.charger_kw))
        for name, arrival_s, departure_s, energy_kwh, max_kw, count in vehicles + expected
    ]


def add_fleet(program, device, state, timezone, first_interval, start_s):
    """Return the fleet's mean power in each interval, of which the first counts only from `start_s` on."""
    edges_s = (first_interval + np.arange(INTERVAL_COUNT + 1)) * INTERVAL_SECONDS
    powers, means, stays = [], [], []
    for name, arrival_s, departure_s, energy_kwh, max_kw in list_vehicles(device, timezone, start_s):
        first_s = max(arrival_s, start_s)
        presence = np.diff(edges_s.clip(first_s, max(departure_s, first_s))) / INTERVAL_SECONDS
        energy_kwh = state.get(f"remaining_kwh of {name}@{int(arrival_s)}", energy_kwh)
        if not presence.any() or energy_kwh * max_kw <= 0:
            continue
        # Each vehicle has a constant power while it is there.
        power = program.add_variables(INTERVAL_COUNT, 0, max_kw * (presence > 0))
        even_kw = min(energy_kwh / ((departure_s - first_s) / 3600), max_kw)
        program.require_zero((power - even_kw) * presence, is_summed=True)
        powers.append(power)
        means.append(power * presence)
        stays.append((first_s, departure_s, max_kw))
    # The connected power only rises at an arrival.
    is_limited = np.zeros(INTERVAL_COUNT, bool)
    for time_s in {*edges_s[:-1].clip(start_s), *(item[0] for item in stays)}:
        connected_kw = sum(max_kw for first_s, last_s, max_kw in stays if first_s <= time_s < last_s)
        is_limited[int(time_s // INTERVAL_SECONDS) - first_interval] |= connected_kw > device.max_kw + 1e-6
    limit_kw = max(device.max_kw - device.min_charging_kw, device.min_charging_kw)
    if is_limited.any():
        program.require_between(sum_affines(powers, INTERVAL_COUNT)[is_limited], upper=limit_kw)
    return sum_affines(means, INTERVAL_COUNT)
