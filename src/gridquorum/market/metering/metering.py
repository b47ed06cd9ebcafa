"""The meters' part of the market's state, and how a block's readings and an interval's end change it."""

from collections.abc import Sequence
from functools import cached_property
from typing import Annotated, Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask, copy_array, split_rows
from gridquorum.market.core.columns import BY_METER, Axis, add_rows
from gridquorum.market.core.scheduled_interval import ScheduledInterval
from gridquorum.market.membership.approvals import Approvals
from gridquorum.market.metering.meter_table import (
    BASE,
    CARD_RESOLUTIONS_WH,
    HEIGHT,
    IS_SUSPENDED,
    LAST_TIME_MS,
    MAX_AGES_MS,
    METERING_START_MS,
    NEXT_SEQUENCE,
    NO_SAMPLE_MS,
    REBASE_MS,
    TIME_MS,
    Meter,
    create_rows,
    rebase_meter,
    set_opening,
)
from gridquorum.market.metering.readings import ACCEPTED, Violation, judge_readings, predict_change
from gridquorum.market.metering.retired_meters import RetiredMeters, remove_expired_meters, retire_meter
from gridquorum.market.metering.series import Series
from gridquorum.market.metering.usage import END_MS, METER, Usage, add_spans, remove_time_before, settle_spans
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.cases import MeterService, get_opening_registers_wh
from gridquorum.protocol.encoding import MAX_COUNTER, PublicKey, Record
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import EntryTable, ReadingColumns
from gridquorum.protocol.merkle import derive_salt
from gridquorum.protocol.outcome import Clearance, Flag, Reason, Rejection
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, Int64Array

# The reported time of a suspended meter, for which no interval waits.
NEVER_MS: Final = (1 << 63) - 1
# For this long after its site's last interval, a meter can still deliver its queue.
DEPARTED_BACKLOG_INTERVAL_COUNT: Final = HORIZON
_DETAIL_COLUMNS: Final = [NEXT_SEQUENCE, LAST_TIME_MS, BASE + HEIGHT]


class Metering(Record, frozen=True, dict=True):
    meters: tuple[Meter, ...]
    meter_by_key: dict[PublicKey, int]
    # By meter, with the columns of `meter_table.py`.
    table: Annotated[Int64Array, BY_METER]
    usage: Usage
    # The sum of the meters' service counts.
    service_count: int = 0
    # For the audit, by meter: the net energy of the last settled interval, and whether it is estimated.
    last_interval: tuple[Int64Array, Mask] | None = None
    retired_meters: RetiredMeters = field(default_factory=dict)
    # By meter number: the service records that have not taken effect.
    services: dict[int, Approvals] = field(default_factory=dict)

    @cached_property
    def reported_until_ms(self) -> Int64Array:
        """By meter: the time of its latest reading."""
        return np.where(self.table[:, IS_SUSPENDED], NEVER_MS, self.table[:, LAST_TIME_MS])


class AcceptedReadings(NamedTuple):
    """Arrays are by reading."""

    meters: Int64Array
    columns: ReadingColumns
    # Since the meter's previous reading. The end is 0 if there is none.
    spans: Int64Array


def create_metering(topology: Topology) -> Metering:
    cards = topology.meter_cards
    return Metering(
        meters := tuple(map(Meter, cards)),
        {card.key: index for index, card in enumerate(cards)},
        create_rows(meters),
        Usage((), np.zeros(len(cards), np.int64)),
    )


def apply_readings(
    topology: Topology,
    metering: Metering,
    entries: EntryTable,
    readings: ReadingColumns,
    meters: Int64Array,
    time_ms: int,
    height: int,
) -> tuple[Metering, list[Rejection], list[Flag], AcceptedReadings]:
    """Apply the `readings` among `entries`, which `meters` have signed."""
    table = copy_array(metering.table)
    reasons, spans, violations = judge_readings(
        table, meters, readings, time_ms, height, topology.genesis.first_interval
    )
    rejections = _list_rejections(topology, readings, meters, reasons, table[:, _DETAIL_COLUMNS][meters])
    # A meter's first accepted reading gives it a base.
    rows = np.flatnonzero((reasons == ACCEPTED) & (metering.table[meters, BASE + TIME_MS] == NO_SAMPLE_MS))
    rows = rows[np.argsort(readings.sequences[rows], kind="stable")]
    installed = _add_secrets(metering.meters, meters[rows], entries, readings.indexes[rows])
    flags = [create_meter_flag(topology, meter, violation, height) for meter, violation in violations]
    accepted = _select_accepted(meters, readings, spans, reasons)
    return replace(metering, meters=installed, table=table), rejections, flags, accepted


def record_spans(metering: Metering, accepted: AcceptedReadings) -> tuple[Metering, Int64Array]:
    """Also return the new spans, in the order of time."""
    spans = accepted.spans[accepted.spans[:, END_MS] > 0]
    spans = spans[np.argsort(spans[:, END_MS], kind="stable")]
    spans = remove_time_before(spans, metering.table[spans[:, METER], METERING_START_MS])
    return replace(metering, usage=add_spans(metering.usage, spans)), spans


def is_backlog_reading(metering: Metering, key: PublicKey, reading_ms: int) -> bool:
    """Whether `key` is that of a retired meter which was still installed at `reading_ms`."""
    return key in metering.retired_meters and reading_ms <= metering.retired_meters[key].end_ms


def apply_backlogs(
    topology: Topology, metering: Metering, readings: ReadingColumns, time_ms: int, height: int
) -> tuple[Metering, list[Rejection], AcceptedReadings]:
    """Apply `readings` of retired meters, for which `is_backlog_reading` holds."""
    keys = split_rows(readings.public_keys)
    retired = {key: metering.retired_meters[key] for key in keys}
    rows_by_key = {key: row for row, key in enumerate(retired)}
    table, rows = (
        np.vstack([item.table for item in retired.values()]),
        np.array([rows_by_key[key] for key in keys]),
    )
    meters = np.array([topology.members.get_meter_index(item.number) for item in retired.values()])[rows]
    reasons, spans, _ = judge_readings(
        table, rows, readings, time_ms, height, topology.genesis.first_interval
    )
    spans[:, METER] = meters
    judged = {key: replace(retired[key], table=table[[row]]) for key, row in rows_by_key.items()}
    return (
        replace(metering, retired_meters=metering.retired_meters | judged),
        _list_rejections(topology, readings, meters, reasons, table[:, _DETAIL_COLUMNS][rows]),
        _select_accepted(meters, readings, spans, reasons),
    )


def is_reading_pending(row: Int64Array, entry: Entry, time_ms: int) -> bool:
    """`row` is that of the meter which has signed `entry`."""
    if (is_changed := predict_change(row, entry)) is not None:
        return is_changed
    table, reading = row[None].copy(), EntryTable.from_entries([entry]).read_readings()
    judge_readings(table, np.zeros(1, np.int64), reading, time_ms, 0)
    return bool((table != row).any())


def apply_service(
    metering: Metering,
    index: int,
    service: MeterService,
    start_ms: int,
    time_ms: int,
    height: int,
    is_table_owned: bool,
) -> Metering:
    """Forget the base and the chain, but no verdict. The next installation begins at `start_ms`.

    With `is_table_owned`, `metering.table` is changed in place.
    """
    old, table = metering.meters[index], metering.table if is_table_owned else metering.table.copy()
    retired_meters = retire_meter(metering.retired_meters, old.card.key, table[index], service, time_ms)
    meter, row = Meter(service.card, old.service_count + 1, height, old.secret, service.time_ms), table[index]
    (new_row,) = create_rows((meter,), max(service.time_ms, row[LAST_TIME_MS], row[REBASE_MS]))
    set_opening(new_row, service.time_ms, height, get_opening_registers_wh(service))
    # The ledger refused a suspended meter's readings, so that time was no silence.
    silent_counts = metering.usage.silent_counts.copy()
    silent_counts[index] *= not row[IS_SUSPENDED]
    if meter.card.key != old.card.key:
        row[:] = new_row
        # What the old gateway has signed since then must not make the new meter's queue a replay.
        row[LAST_TIME_MS] = min(row[LAST_TIME_MS], start_ms)
    else:
        if not meter.card.has_register_facts:  # The upgrade from rules 3 has given it resolutions.
            new_row[CARD_RESOLUTIONS_WH:MAX_AGES_MS] = row[CARD_RESOLUTIONS_WH:MAX_AGES_MS]
        row[:IS_SUSPENDED] = new_row[:IS_SUSPENDED]
        if row[IS_SUSPENDED] or row[REBASE_MS] or row[LAST_TIME_MS] >= service.time_ms:
            rebase_meter(row, new_row[LAST_TIME_MS])
        else:  # Queued readings from before the record still continue the base.
            row[REBASE_MS] = service.time_ms
    meters, meter_by_key = list(metering.meters), metering.meter_by_key.copy()
    # Meters whose keys were released share one that is unusable.
    meter_by_key.pop(old.card.key, None)
    meters[index], meter_by_key[meter.card.key] = meter, index
    return replace(
        metering,
        meters=tuple(meters),
        meter_by_key=meter_by_key,
        table=table,
        usage=replace(metering.usage, silent_counts=silent_counts),
        service_count=metering.service_count + 1,
        retired_meters=retired_meters,
    )


def replace_meters(metering: Metering, meters: tuple[Meter, ...]) -> Metering:
    """Install meters whose keys may have changed."""
    meter_by_key = {meter.card.key: index for index, meter in enumerate(meters)}
    return replace(metering, meters=meters, meter_by_key=meter_by_key)


def insert_meter(
    topology: Topology,
    metering: Metering,
    index: int,
    start_ms: int,
    height: int,
    opening_registers_wh: Sequence[int] | None,
) -> Metering:
    """Check meters follow the sites' meters, so a new site's meter moves theirs."""
    meter, metering = Meter(topology.meter_cards[index]), add_rows(metering, Axis.METER, index)
    # The table is new.
    metering.table[index] = create_rows((meter,), start_ms)
    metering.table[index, METERING_START_MS] = start_ms
    set_opening(metering.table[index], start_ms, height, opening_registers_wh)
    batches = tuple(spans.copy() for spans in metering.usage.span_batches)
    for spans in batches:
        spans[:, METER] += spans[:, METER] >= index
    metering = replace_meters(metering, (*metering.meters[:index], meter, *metering.meters[index:]))
    return replace(metering, usage=replace(metering.usage, span_batches=batches))


def has_all_readings(topology: Topology, metering: Metering, interval: int) -> bool:
    awaited = np.flatnonzero(metering.reported_until_ms < (interval + 1) * INTERVAL_MS)
    departed_sites = topology.get_departed_sites(interval)
    return len(awaited) <= len(departed_sites) and departed_sites.issuperset(awaited.tolist())


def get_metered_rows_w(topology: Topology, position: ScheduledInterval, interval: int) -> Int64Array:
    """A correction may trade to a successor the energy that the former grid connection's meter measures."""
    rows_w = position.power_w.astype(np.int64)
    for site, first_interval in topology.members.takeover_intervals.items():
        rows_w[site] *= interval >= first_interval
    return rows_w


def close_interval(topology: Topology, metering: Metering, interval: int, energy: Series) -> Metering:
    """`energy` is that of the provisional run of `interval`. Suspend the meters whose work is over."""
    table, is_present = metering.table, np.ones(len(metering.meters), np.bool_)
    for site in topology.get_departed_sites(interval):
        end_interval, is_present[site] = topology.members.unmetered_intervals[site], False
        is_complete = table[site, BASE + TIME_MS] >= end_interval * INTERVAL_MS
        is_expired = interval >= end_interval + DEPARTED_BACKLOG_INTERVAL_COUNT
        if (is_complete or is_expired) and not table[site, IS_SUSPENDED]:
            table = table.copy() if table is metering.table else table
            table[site, IS_SUSPENDED] = True
    return replace(
        metering,
        table=table,
        usage=settle_spans(metering.usage, interval, is_present),
        last_interval=(
            energy.net_wh,
            energy.lacks_readings | (energy.is_inexact & (energy.net_wh != 0)).any(1),
        ),
        retired_meters=remove_expired_meters(metering.retired_meters, interval),
    )


def create_meter_flag(
    topology: Topology, meter: int, violation: Violation, height: int, clearance: Clearance = Clearance.RULING
) -> Flag:
    site, feeder = topology.get_meter_site(meter), topology.get_meter_feeder(meter)
    heights = (violation.first_height, height)
    return Flag(site, violation.rule, None, feeder, violation.numbers, heights, clearance)


def _select_accepted(
    meters: Int64Array, readings: ReadingColumns, spans: Int64Array, reasons: Int64Array
) -> AcceptedReadings:
    if (is_accepted := reasons == ACCEPTED).all():
        return AcceptedReadings(meters, readings, spans)
    return AcceptedReadings(meters[is_accepted], readings.select(is_accepted), spans[is_accepted])


def _list_rejections(
    topology: Topology,
    readings: ReadingColumns,
    meters: Int64Array,
    reasons: Int64Array,
    details: Int64Array,
) -> list[Rejection]:
    """The arrays are by reading. `details` has its meter's _DETAIL_COLUMNS."""
    rows, rejections = reasons != ACCEPTED, []
    columns = readings.indexes, readings.sequences, meters, reasons, details.clip(max=MAX_COUNTER)
    refusals = zip(*(column[rows].tolist() for column in columns), strict=True)
    for index, sequence, meter, reason, (next_sequence, min_time_ms, base_height) in refusals:
        is_replay = reason == Reason.REPLAY
        rejections.append(
            Rejection(
                index,
                topology.get_meter_site(meter),
                Reason(reason),
                next_sequence if is_replay else None,
                (base_height or None) if reason == Reason.IMPLAUSIBLE_REGISTER else None,
                min_time_ms=min_time_ms if is_replay and sequence >= next_sequence else None,
            )
        )
    return rejections


def _add_secrets(
    installed: tuple[Meter, ...], meters: Int64Array, entries: EntryTable, indexes: Int64Array
) -> tuple[Meter, ...]:
    if not len(meters):
        return installed
    updated = list(installed)
    for meter, index in zip(meters.tolist(), indexes.tolist(), strict=True):
        if not updated[meter].secret:
            updated[meter] = replace(updated[meter], secret=derive_salt(entries.get_entry_bytes(index)))
    return tuple(updated)
