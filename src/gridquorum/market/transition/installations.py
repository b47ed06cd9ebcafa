"""Keeps the open days' installations and pages in step with the roster and the accepted readings."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import split_rows
from gridquorum.market.metering.installations import NEVER_MS
from gridquorum.market.metering.meter_table import LAST_TIME_MS
from gridquorum.market.metering.metering import Metering
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.open_days import OpenDays
from gridquorum.market.settlement.settlement import describe_meter
from gridquorum.market.state import State
from gridquorum.protocol.entry_table import ReadingColumns
from gridquorum.protocol.units import INTERVAL_MS, Int64Array


def install_meter(state: State, meter: int, start_ms: int) -> State:
    days = state.settlement.days
    start_ms = max(start_ms, days.first_open_interval * INTERVAL_MS)
    new_meter = describe_meter(state.roster.topology, meter, state.metering.meters[meter].card, start_ms)
    return _replace_days(state, open_days.install_meter(days, new_meter))


def remove_departing_meter(state: State, site: int) -> State:
    days, end_ms = state.settlement.days, state.roster.members.unmetered_intervals[site] * INTERVAL_MS
    installation = int(_list_installations(state, site)[-1])
    end_ms = max(end_ms, int(days.installations.starts_ms[installation]))
    return _replace_days(state, open_days.remove_meter(days, installation, end_ms, None))


def exchange_meter(state: State, old: Metering, meter: int) -> State:
    """`state` has the service record, which `old` lacks."""
    days, installation = state.settlement.days, int(_list_installations(state, meter)[-1])
    end_ms = int(days.installations.ends_ms[installation])
    time_ms = max(
        state.metering.meters[meter].service_time_ms,
        int(old.table[meter, LAST_TIME_MS]),
        int(days.installations.starts_ms[installation]),
        days.first_open_interval * INTERVAL_MS + 1,
    )
    if time_ms >= end_ms:
        return state
    state = _replace_days(state, open_days.remove_meter(days, installation, time_ms, None))
    state = install_meter(state, meter, time_ms)
    return state if end_ms == NEVER_MS else remove_departing_meter(state, meter)


def raise_rating(state: State, site: int) -> State:
    installation, card = int(_list_installations(state, site)[-1]), state.roster.sites[site].meter
    return _replace_days(state, open_days.raise_rating(state.settlement.days, installation, card.rating_w))


def record_readings(state: State, readings: ReadingColumns) -> State:
    """Add the accepted `readings` to their pages."""
    if not len(readings.indexes):
        return state
    days, metering, members = state.settlement.days, state.metering, state.roster.members
    keys, starts_ms = split_rows(readings.public_keys), days.installations.starts_ms
    meters = np.array([metering.meter_by_key.get(key, -1) for key in keys], np.int64)
    latest = np.zeros(len(metering.meters), np.int64)
    latest[days.installations.get_meters(len(members.sites))] = np.arange(len(starts_ms))
    installations = latest[meters]
    for row in np.flatnonzero((meters < 0) | (readings.times_ms < starts_ms[installations])).tolist():
        meter, time_ms = int(meters[row]), int(readings.times_ms[row])
        if meter < 0:
            meter, time_ms = members.get_meter_index(metering.retired_meters[keys[row]].number), time_ms - 1
        candidates = _list_installations(state, meter)
        installations[row] = candidates[starts_ms[candidates] <= time_ms].max(initial=candidates[0])
    rows = np.column_stack((readings.times_ms, readings.registers_wh, 0 * readings.registers_wh))
    return _replace_days(state, open_days.add_readings(days, installations, rows))


def _list_installations(state: State, meter: int) -> Int64Array:
    meters = state.settlement.days.installations.get_meters(state.roster.topology.site_count)
    return np.flatnonzero(meters == meter)


def _replace_days(state: State, days: OpenDays) -> State:
    return replace(state, settlement=replace(state.settlement, days=days))
