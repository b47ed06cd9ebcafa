"""The meters' part of the market's state, and how a block's readings and an interval's end change it."""

from functools import cached_property
from typing import Annotated, Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_METER, Axis, add_rows
from gridquorum.market.core.scheduled_interval import ScheduledInterval
from gridquorum.market.membership.approvals import Approvals
from gridquorum.market.metering.deliveries import IntervalEnergy, create_usage, settle_usage
from gridquorum.market.metering.estimates import IS_DRIFT_COUNTED, DistrictMeters, Feeders, find_newest_rows
from gridquorum.market.metering.held_spans import Holds, expire_holds, pass_advances
from gridquorum.market.metering.meter_table import (
    BASE,
    CARD_RESOLUTIONS_WH,
    IS_SUSPENDED,
    LAST_TIME_MS,
    METERING_START_MS,
    NEXT_SEQUENCE,
    NO_SAMPLE_MS,
    POWER_BOUNDS_W,
    RATINGS_W,
    REBASE_MS,
    TIME_MS,
    Meter,
    create_rows,
    rebase_meter,
)
from gridquorum.market.metering.readings import ACCEPTED, Violation, judge_readings, predict_change
from gridquorum.market.metering.retired_meters import RetiredMeters, remove_expired_meters, retire_meter
from gridquorum.market.metering.spike_transfers import SpikeTransfers, add_transfers, settle_transfers
from gridquorum.market.metering.uninstalled_meters import UninstalledMeters
from gridquorum.market.metering.usage import BOUNDARY_TOLERANCE_MS, METER, START_MS, Usage, add_spans
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.encoding import MAX_COUNTER, PublicKey, Record
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import EntryTable, ReadingColumns
from gridquorum.protocol.merkle import derive_salt
from gridquorum.protocol.outcome import Clearance, Flag, Reason, Rejection
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, QWH_PER_WH, Int64Array

# The reported time of a suspended meter, for which no interval waits.
NEVER_MS: Final = (1 << 63) - 1
_ORDER_COLUMNS: Final = [NEXT_SEQUENCE, LAST_TIME_MS]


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
    holds: Holds = field(default_factory=dict)
    uninstalled_meters: UninstalledMeters = field(default_factory=UninstalledMeters)
    transfers: SpikeTransfers = field(default_factory=SpikeTransfers)
    # By meter number: the service records that have not taken effect.
    services: dict[int, Approvals] = field(default_factory=dict)

    @cached_property
    def reported_until_ms(self) -> Int64Array:
        """By meter: the time of its latest reading."""
        return np.where(self.table[:, IS_SUSPENDED], NEVER_MS, self.table[:, LAST_TIME_MS])


def create_metering(topology: Topology) -> Metering:
    cards, interval = topology.meter_cards, topology.genesis.first_interval
    return Metering(
        meters := tuple(map(Meter, cards)),
        {card.key: index for index, card in enumerate(cards)},
        create_rows(meters),
        create_usage(len(cards), interval),
    )


def apply_readings(
    topology: Topology,
    metering: Metering,
    entries: EntryTable,
    readings: ReadingColumns,
    meters: Int64Array,
    time_ms: int,
    height: int,
) -> tuple[Metering, list[Rejection], list[Flag], Int64Array]:
    """Apply the `readings` among `entries`, which `meters` have signed. The last result has their spans."""
    table, usage = metering.table.copy(), metering.usage
    verdicts = judge_readings(table, meters, readings, time_ms, height, topology.genesis.first_interval)
    reasons, spans, violations = verdicts.reasons, verdicts.spans, verdicts.violations
    rejections = _list_rejections(topology, readings, meters, reasons, table[:, _ORDER_COLUMNS][meters])
    held_meters = [metering.meter_by_key[key] for key in metering.holds if key in metering.meter_by_key]
    holds, billed_spans = pass_advances(
        metering.holds, verdicts.advances, held_meters, lambda meter: metering.meters[meter].card.key
    )
    usage = add_spans(usage, billed_spans)
    # A meter's first accepted reading gives it a base.
    rows = np.flatnonzero((reasons == ACCEPTED) & (metering.table[meters, BASE + TIME_MS] == NO_SAMPLE_MS))
    rows = rows[np.argsort(readings.sequences[rows], kind="stable")]
    installed = _add_secrets(metering.meters, meters[rows], entries, readings.indexes[rows])
    flags = [create_meter_flag(topology, meter, violation, height) for meter, violation in violations]
    transfers = add_transfers(metering.transfers, verdicts.advances, topology.site_count)
    metering = replace(metering, meters=installed, table=table, usage=usage, holds=holds, transfers=transfers)
    return metering, rejections, flags, spans


def is_backlog_reading(metering: Metering, key: PublicKey, reading_ms: int) -> bool:
    """Whether `key` is that of a retired meter which was still installed at `reading_ms`."""
    return key in metering.retired_meters and reading_ms <= metering.retired_meters[key].end_ms


def apply_backlog(
    topology: Topology,
    metering: Metering,
    key: PublicKey,
    readings: ReadingColumns,
    time_ms: int,
    height: int,
) -> tuple[Metering, list[Rejection]]:
    """Apply `readings` of the retired meter with `key`, for which `is_backlog_reading` holds."""
    retired, rows = metering.retired_meters[key], np.zeros(len(readings.indexes), np.int64)
    table, index = retired.table.copy(), topology.members.get_meter_index(retired.number)
    # Its queue has caught up once it reaches the service record.
    time_ms = min(time_ms, retired.end_ms)
    reasons, advances, _ = judge_readings(
        table, rows, readings, time_ms, height, topology.genesis.first_interval
    )
    advances[:, METER] = index
    holds, spans = pass_advances(metering.holds, advances, [index], lambda _: key)
    return replace(
        metering,
        usage=add_spans(metering.usage, spans),
        holds=holds,
        transfers=add_transfers(metering.transfers, advances, topology.site_count),
        retired_meters={**metering.retired_meters, key: replace(retired, table=table)},
    ), _list_rejections(topology, readings, rows + index, reasons, table[:, _ORDER_COLUMNS][rows])


def is_reading_pending(row: Int64Array, entry: Entry, time_ms: int) -> bool:
    """`row` is that of the meter which has signed `entry`."""
    if (is_changed := predict_change(row, entry)) is not None:
        return is_changed
    table, reading = row[None].copy(), EntryTable.from_entries([entry]).read_readings()
    judge_readings(table, np.zeros(1, np.int64), reading, time_ms, 0)
    return bool((table != row).any())


def apply_service(
    metering: Metering, index: int, service: MeterService, time_ms: int, height: int
) -> Metering:
    """Forget the base and the chain, but no verdict. The time between the two bases stays estimated."""
    old, table = metering.meters[index], metering.table.copy()
    meter, row = Meter(service.card, old.service_count + 1, height, old.secret, service.time_ms), table[index]
    (new_row,) = create_rows((meter,), max(service.time_ms, row[LAST_TIME_MS], row[REBASE_MS]))
    # The ledger refused a suspended meter's readings, so that time was no silence.
    silent_counts = metering.usage.silent_counts.copy()
    silent_counts[index] *= not row[IS_SUSPENDED]
    if meter.card.key != old.card.key:
        row[:] = new_row
        row[NEXT_SEQUENCE] = metering.uninstalled_meters.get_next_sequence(meter.card.key)
    else:
        row[RATINGS_W:IS_SUSPENDED] = new_row[RATINGS_W:IS_SUSPENDED]
        row[CARD_RESOLUTIONS_WH:POWER_BOUNDS_W] = new_row[CARD_RESOLUTIONS_WH:POWER_BOUNDS_W]
        if row[IS_SUSPENDED] or row[REBASE_MS] or row[LAST_TIME_MS] >= service.time_ms:
            rebase_meter(row, new_row[LAST_TIME_MS])
        else:  # Queued readings from before the record still continue the base.
            row[REBASE_MS] = service.time_ms
    return replace(
        replace_meters(metering, (*metering.meters[:index], meter, *metering.meters[index + 1 :])),
        table=table,
        usage=replace(metering.usage, silent_counts=silent_counts),
        service_count=metering.service_count + 1,
        retired_meters=retire_meter(
            metering.retired_meters, old.card.key, metering.table[index], service, time_ms
        ),
    )


def replace_meters(metering: Metering, meters: tuple[Meter, ...]) -> Metering:
    """Install meters whose keys may have changed."""
    meter_by_key = {meter.card.key: index for index, meter in enumerate(meters)}
    return replace(metering, meters=meters, meter_by_key=meter_by_key)


def insert_meter(
    topology: Topology, metering: Metering, index: int, start_ms: int, unsettled_interval: int
) -> Metering:
    """Check meters follow the sites' meters, so a new site's meter moves theirs."""
    meter, metering = Meter(topology.meter_cards[index]), add_rows(metering, Axis.METER, index)
    # Both arrays are new.
    metering.table[index] = create_rows((meter,), start_ms)
    metering.table[index, METERING_START_MS] = start_ms
    metering.table[index, NEXT_SEQUENCE] = metering.uninstalled_meters.get_next_sequence(meter.card.key)
    metering.usage.covered_until_ms[index] = unsettled_interval * INTERVAL_MS
    estimates, *batches = (rows.copy() for rows in (metering.usage.estimates, *metering.usage.span_batches))
    holds = {key: replace(hold, spans=hold.spans.copy()) for key, hold in metering.holds.items()}
    for rows in (estimates, *batches, *(hold.spans for hold in holds.values())):
        rows[:, METER] += rows[:, METER] >= index
    metering = replace_meters(metering, (*metering.meters[:index], meter, *metering.meters[index:]))
    usage = replace(metering.usage, span_batches=tuple(batches), estimates=estimates)
    return replace(metering, holds=holds, usage=usage)


def has_all_readings(topology: Topology, metering: Metering, interval: int) -> bool:
    end_ms = (interval + 1) * INTERVAL_MS
    is_awaited = metering.reported_until_ms < end_ms
    for key, hold in metering.holds.items():
        if (meter := metering.meter_by_key.get(key)) is not None and not metering.table[meter, IS_SUSPENDED]:
            is_awaited[meter] |= hold.spans[0, START_MS] < end_ms
    awaited = np.flatnonzero(is_awaited)
    departed_sites = topology.get_departed_sites(interval)
    return len(awaited) <= len(departed_sites) and departed_sites.issuperset(awaited.tolist())


def get_metered_rows_w(topology: Topology, position: ScheduledInterval, interval: int) -> Int64Array:
    """A correction may trade to a successor the energy that the former grid connection's meter measures."""
    rows_w = position.power_w.astype(np.int64)
    for site, first_interval in topology.members.takeover_intervals.items():
        rows_w[site] *= interval >= first_interval
    return rows_w


def measure_interval(
    topology: Topology, metering: Metering, interval: int, rows_w: Int64Array
) -> tuple[Metering, IntervalEnergy]:
    """Take the oldest unsettled interval's energy from the meters. `rows_w` is from `get_metered_rows_w`."""
    departed_counts, site_count = np.zeros(len(metering.meters), np.int64), topology.site_count
    for site in topology.get_departed_sites(interval):
        departed_counts[site] = 1 + interval - topology.members.unmetered_intervals[site]
    site_feeders = topology.meter_feeders[:site_count]
    district = DistrictMeters(
        topology.district_meters,
        topology.grid_sites,
        topology.connections_w[:, ELECTRICITY].sum(1) // QWH_PER_WH,
    )
    feeders = Feeders(
        np.where(site_feeders < 0, -1, site_count + site_feeders),
        topology.parameters.feeder_loss_ppm,
        topology.parameters.meter_tolerance_ppm,
        district,
    )
    holds, spans = expire_holds(metering.holds, interval, {*metering.meter_by_key, *metering.retired_meters})
    usage, deliveries = settle_usage(
        add_spans(metering.usage, spans), interval, rows_w, departed_counts, feeders
    )
    if departed_counts.any():
        metering = replace(metering, table=metering.table.copy())
        metering.table[(departed_counts > 0) & ~deliveries.is_awaited, IS_SUSPENDED] = True
    metering = replace(
        metering,
        usage=_mark_counted_estimates(usage, metering.table, interval),
        holds=holds,
        last_interval=(deliveries.net_wh, deliveries.is_estimated),
        retired_meters=remove_expired_meters(metering.retired_meters, interval),
    )
    return metering, deliveries


def apply_transfers(
    topology: Topology, metering: Metering, deliveries: IntervalEnergy
) -> tuple[Metering, IntervalEnergy]:
    """Return the energy to bill. `metering` and `deliveries` are results of `measure_interval`."""
    site_table, unmetered_intervals = (
        metering.table[: topology.site_count],
        topology.members.unmetered_intervals,
    )
    transfers, estimates, deliveries = settle_transfers(
        metering.transfers, metering.usage.estimates, deliveries, site_table, unmetered_intervals
    )
    usage = replace(metering.usage, estimates=estimates)
    return replace(metering, usage=usage, transfers=transfers), deliveries


def _mark_counted_estimates(usage: Usage, table: Int64Array, interval: int) -> Usage:
    rows, end_ms = usage.estimates.copy(), (interval + 1) * INTERVAL_MS
    is_believed = table[rows[:, METER], BASE + TIME_MS] >= end_ms - BOUNDARY_TOLERANCE_MS
    rows[find_newest_rows(rows, interval) & is_believed, IS_DRIFT_COUNTED] = 1
    return replace(usage, estimates=rows)


def create_meter_flag(
    topology: Topology, meter: int, violation: Violation, height: int, clearance: Clearance = Clearance.RULING
) -> Flag:
    site, feeder = topology.get_meter_site(meter), topology.get_meter_feeder(meter)
    heights = (violation.first_height, height)
    return Flag(site, violation.rule, None, feeder, violation.numbers, heights, clearance)


def _list_rejections(
    topology: Topology,
    readings: ReadingColumns,
    meters: Int64Array,
    reasons: Int64Array,
    minimums: Int64Array,
) -> list[Rejection]:
    """The arrays are by reading. `minimums` has its meter's _ORDER_COLUMNS."""
    rows, rejections = reasons != ACCEPTED, []
    columns = readings.indexes, readings.sequences, meters, reasons, minimums.clip(max=MAX_COUNTER)
    refusals = zip(*(column[rows].tolist() for column in columns), strict=True)
    for index, sequence, meter, reason, (next_sequence, min_time_ms) in refusals:
        is_replay = reason == Reason.REPLAY
        rejections.append(
            Rejection(
                index,
                topology.get_meter_site(meter),
                Reason(reason),
                next_sequence if is_replay else None,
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
