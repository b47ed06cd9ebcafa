"""Keeps the open days' installations and pages in step with the roster and the accepted readings."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.installations import NEVER_MS, NO_INDEX, UNKNOWN_REGISTER_WH, select_rows
from gridquorum.market.metering.meter_table import (
    CARD_RESOLUTIONS_WH,
    IS_SUSPENDED,
    LAST_TIME_MS,
    MAX_AGES_MS,
    METERING_START_MS,
    get_openings_wh,
)
from gridquorum.market.metering.metering import AcceptedReadings
from gridquorum.market.metering.pages import REGISTERS_WH, TIME_MS
from gridquorum.market.metering.recorded_registers import find_closing_registers_wh
from gridquorum.market.metering.services import ServiceCache, approve_service, find_start_ms
from gridquorum.market.metering.usage import END_MS, START_MS, cut_spans
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.open_days import OpenDays
from gridquorum.market.settlement.settlement import describe_meter
from gridquorum.market.state import State
from gridquorum.protocol.cases import MeterService, get_opening_registers_wh
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.registers import NARROW_REGISTER_MODULUS
from gridquorum.protocol.units import INTERVAL_MS, Int64Array


def install_meter(
    state: State, meter: int, start_ms: int, opening_registers_wh: Sequence[int] | None
) -> State:
    """Without opening registers, it starts no earlier than the first open day."""
    if opening_registers_wh is None:
        start_ms = max(start_ms, state.settlement.days.first_open_interval * INTERVAL_MS)
    return _add_installation(state, meter, start_ms, opening_registers_wh)


def _add_installation(
    state: State, meter: int, start_ms: int, opening_registers_wh: Sequence[int] | None
) -> State:
    days, metering = state.settlement.days, state.metering
    new_meter = describe_meter(state.roster.topology, meter, metering.meters[meter].card, start_ms)._replace(
        resolutions_wh=metering.table[meter, CARD_RESOLUTIONS_WH:MAX_AGES_MS].tolist(),
        opening_registers_wh=opening_registers_wh,
    )
    return _replace_days(state, open_days.install_meter(days, new_meter))


def remove_departing_meter(state: State, site: int) -> State:
    days, end_ms = state.settlement.days, state.roster.members.unmetered_intervals[site] * INTERVAL_MS
    installation = int(_list_installations(state, site)[-1])
    end_ms = max(end_ms, int(days.installations.starts_ms[installation]))
    return _replace_days(state, open_days.remove_meter(days, installation, end_ms, None))


def apply_service(
    state: State, signer: PublicKey, service: MeterService, time_ms: int, height: int, cache: ServiceCache
) -> State | Reason:
    """A record that takes effect ends the meter's installation, and starts the next one."""
    topology, old, days = state.roster.topology, state.metering, state.settlement.days
    if service.meter >= len(old.meters):
        return Reason.WRONG_KEY
    meter = topology.members.get_meter_index(service.meter)
    indexes = _list_installations(state, meter)
    installation = int(indexes[-1])
    first_ms, end_ms = (
        days.installations.starts_ms.item(installation),
        days.installations.ends_ms.item(installation),
    )
    open_times_ms = range(max(first_ms, days.first_open_interval * INTERVAL_MS), end_ms + 1)
    records = select_rows(days.installations, indexes), select_rows(days.history.meters.anchors, indexes)
    # These need the meter's row from before the record.
    start_ms = find_start_ms(old, meter, service, first_ms, open_times_ms)
    closing_wh = find_closing_registers_wh(old.table[meter], service, start_ms)
    metering = approve_service(
        topology, old, *records, open_times_ms, signer, service, time_ms, height, cache
    )
    if isinstance(metering, Reason):
        return metering
    state = replace(state, metering=metering)
    if metering.service_count == old.service_count or start_ms > end_ms:
        return state
    days = open_days.remove_meter(days, installation, max(start_ms, open_times_ms.start), closing_wh)
    if start_ms == end_ms:
        return _replace_days(state, days)
    state = _add_installation(_replace_days(state, days), meter, start_ms, get_opening_registers_wh(service))
    return state if end_ms == NEVER_MS else remove_departing_meter(state, meter)


def replace_refuted_openings(state: State, old_table: Int64Array) -> State:
    """Give the installations the opening registers that readings have changed since `old_table`."""
    days, openings_wh = state.settlement.days, get_openings_wh(state.metering.table)
    for meter in np.flatnonzero((openings_wh != get_openings_wh(old_table)).any(1)).tolist():
        installation = int(_list_installations(state, meter)[-1])
        # A record from after a site's last interval has started no installation.
        if np.array_equal(
            days.installations.opening_registers_wh[installation].ravel(), get_openings_wh(old_table)[meter]
        ):
            days = open_days.record_opening(days, installation, openings_wh[meter].tolist())
    return state if days is state.settlement.days else _replace_days(state, days)


def record_readings(state: State, accepted: AcceptedReadings) -> State:
    """Add the readings to their pages."""
    if not len(accepted.meters):
        return state
    installations, columns = _find_installations(state, accepted), accepted.columns
    days = _interpolate_ends(state, accepted, installations)
    rows = np.column_stack((columns.times_ms, columns.registers_wh, columns.offsets_wh))
    # A reading outside its installation could displace one that counts.
    is_counted = (installations != NO_INDEX) & (
        days.installations.starts_ms[installations] <= columns.times_ms
    )
    is_counted &= columns.times_ms <= days.installations.ends_ms[installations]
    if is_counted.any():
        days = _open_backdated_installations(days, installations[is_counted], rows[is_counted])
        days = open_days.add_readings(days, installations[is_counted], rows[is_counted])
    return _replace_days(state, days)


def mark_delivered_queues(state: State) -> State:
    """No day waits for an installation that has ended, once no further reading can reach it."""
    days, metering = state.settlement.days, state.metering
    ends_ms, reported_until_ms = days.installations.ends_ms, days.reported_until_ms.copy()
    for installation in np.flatnonzero((reported_until_ms < ends_ms) & (ends_ms != NEVER_MS)).tolist():
        key = days.installations.get_key(installation)
        meter = metering.meter_by_key.get(key)
        is_awaited = meter is not None and _can_deliver(metering.table[meter], ends_ms[installation])
        if not is_awaited and key not in metering.retired_meters:
            reported_until_ms[installation] = ends_ms[installation]
    return _replace_days(state, replace(days, reported_until_ms=reported_until_ms))


def _can_deliver(row: Int64Array, end_ms: int) -> bool:
    return bool(row[LAST_TIME_MS] < end_ms and not row[IS_SUSPENDED])


def _find_installations(state: State, accepted: AcceptedReadings) -> Int64Array:
    """Return by reading its key's last installation that has started by its time, or else the first.

    A key has NO_INDEX if it was installed after its site's last interval.
    """
    table, times_ms = state.settlement.days.installations, accepted.columns.times_ms
    latest, keys = np.zeros(len(state.metering.meters), np.int64), accepted.columns.public_keys.view("<i8")
    np.maximum.at(latest, table.get_meters(state.roster.topology.site_count), np.arange(len(table.starts_ms)))
    installations: Int64Array = latest[accepted.meters]
    is_earlier = (times_ms < table.starts_ms[installations]) | (keys != table.keys[installations]).any(1)
    for row in np.flatnonzero(is_earlier).tolist():
        candidates = _list_installations(state, accepted.meters.item(row))
        candidates = candidates[(table.keys[candidates] == keys[row]).all(1)]
        started = candidates[table.starts_ms[candidates] <= times_ms[row]]
        installations[row] = started[-1] if len(started) else candidates[0] if len(candidates) else NO_INDEX
    return installations


def _interpolate_ends(state: State, accepted: AcceptedReadings, installations: Int64Array) -> OpenDays:
    """A span across a join or a departure gives the registers at that time, unless a record states them."""
    days, spans = state.settlement.days, accepted.spans * (installations != NO_INDEX)[:, None]
    table, open_ms = days.installations, days.first_open_interval * INTERVAL_MS
    has_joined = state.metering.table[accepted.meters, METERING_START_MS] > 0
    starts_ms, ends_ms = table.starts_ms[installations], table.ends_ms[installations]
    for row in np.flatnonzero(
        has_joined & (spans[:, START_MS] < starts_ms) & (starts_ms < spans[:, END_MS])
    ).tolist():
        if starts_ms[row] >= open_ms and _is_unknown(table.opening_registers_wh[installations[row]]):
            registers_wh = _interpolate_registers(accepted, row, starts_ms[row])
            days = open_days.record_opening(days, installations.item(row), registers_wh)
    for row in np.flatnonzero((spans[:, START_MS] < ends_ms) & (ends_ms < spans[:, END_MS])).tolist():
        if ends_ms[row] > open_ms and _is_unknown(table.closing_registers_wh[installations[row]]):
            registers_wh = _interpolate_registers(accepted, row, ends_ms[row])
            days = open_days.remove_meter(days, installations.item(row), ends_ms.item(row), registers_wh)
    return days


def _open_backdated_installations(days: OpenDays, installations: Int64Array, rows: Int64Array) -> OpenDays:
    """Pages drop the readings of final days, so the first one stands in for missing opening registers.

    `rows` has the columns of `pages.py`. An estimate that a final run bills for that time stands instead.
    """
    times_ms, anchors = rows[:, TIME_MS], days.history.meters.anchors
    running_count = len(days.run.opening_anchors.times_ms) if days.run else 0
    is_first = (times_ms < days.first_open_interval * INTERVAL_MS) & (installations >= running_count)
    is_first &= days.reported_until_ms[installations] == 0
    for installation in np.unique(installations[is_first]).tolist():
        if _is_unknown(anchors.registers_wh[installation]) and not anchors.billed_wh[installation].any():
            own_rows = rows[installations == installation]
            registers_wh = own_rows[own_rows[:, TIME_MS].argmin(), REGISTERS_WH].tolist()
            days = open_days.record_opening(days, installation, registers_wh)
    return days


def _is_unknown(registers_wh: Int64Array) -> bool:
    return bool((registers_wh == UNKNOWN_REGISTER_WH).all())


def _interpolate_registers(accepted: AcceptedReadings, row: int, time_ms: int) -> list[int]:
    """Return the registers at `time_ms`, which is within the span of the reading in `row`."""
    (later_wh,) = cut_spans(accepted.spans[row : row + 1], time_ms, NEVER_MS)
    registers_wh = accepted.columns.registers_wh[row] - later_wh
    return list(map(int, np.where(registers_wh < 0, registers_wh % NARROW_REGISTER_MODULUS, registers_wh)))


def _list_installations(state: State, meter: int) -> Int64Array:
    meters = state.settlement.days.installations.get_meters(state.roster.topology.site_count)
    return np.flatnonzero(meters == meter)


def _replace_days(state: State, days: OpenDays) -> State:
    return replace(state, settlement=replace(state.settlement, days=days))
