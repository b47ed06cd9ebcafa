"""The meters' part of the market's state, and how a block's readings and an interval's end change it."""

from collections.abc import Collection, Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arrays import Mask
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering import drift as drift_rules
from gridquorum.market.metering import gap_checks, readings
from gridquorum.market.metering.drift import Drift, Positions, ScheduledInterval
from gridquorum.market.metering.gap_checks import Finding, GapChecks
from gridquorum.market.metering.limit_flows import FlowErrors, create_flow_errors, record_flow_errors
from gridquorum.market.metering.readings import Meter, Violation
from gridquorum.market.metering.usage import METER, Deliveries, Usage, add_spans, create_usage, settle_usage
from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.merkle import derive_salt
from gridquorum.protocol.outcome import Clearance, Flag, Rejection
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import INTERVAL_MS, Int64Array

# The reported time of a suspended meter, for which no interval waits.
NEVER_MS: Final = (1 << 63) - 1


class Metering(Record, frozen=True):
    meters: tuple[Meter, ...]
    meter_by_key: dict[PublicKey, int]
    # By meter: the time of its latest reading.
    reported_until_ms: Int64Array
    usage: Usage
    drift: Drift
    gap_checks: GapChecks
    flow_errors_w: FlowErrors
    # The sum of the meters' service counts.
    service_count: int = 0
    # For the audit, by meter: the net energy of the last settled interval, and whether it is estimated.
    last_interval: tuple[Int64Array, Mask] | None = None


class MeasuredInterval(NamedTuple):
    deliveries: Deliveries
    findings: list[Finding]
    # Their unexplained energy may still be corrected, or lead to a finding. None stands for the district.
    undecided_feeders: set[int | None]


def create_metering(topology: Topology) -> Metering:
    cards, interval = topology.meter_cards, topology.genesis.first_interval
    return Metering(
        tuple(map(Meter, cards)),
        {card.key: index for index, card in enumerate(cards)},
        np.zeros(len(cards), np.int64),
        create_usage(len(cards), interval),
        drift_rules.create_drift(topology.site_count),
        gap_checks.create_gap_checks(topology),
        create_flow_errors(topology),
    )


def apply_readings(
    topology: Topology,
    metering: Metering,
    entries: Sequence[tuple[int, Entry, Reading]],
    positions: Positions,
    flagged_sites: Collection[int],
    unsettled_interval: int,
    time_ms: int,
    height: int,
) -> tuple[Metering, list[Rejection], list[Flag]]:
    """Apply readings that installed meters have signed, each given with its index in the block."""
    meters, reported_until_ms = list(metering.meters), metering.reported_until_ms.copy()
    rejections, flags, rows = [], [], []
    # Sorted, so that the leader's order of batches cannot make a reading stale.
    for entry_index, entry, reading in sorted(entries, key=lambda item: item[2].sequence):
        index = metering.meter_by_key[entry.public_key]
        meter, reason, span, violation = readings.apply_reading(
            meters[index], reading, entry.digest, unsettled_interval, time_ms, height
        )
        if reason is not None:
            rejections.append(Rejection(entry_index, topology.get_meter_site(index), reason))
        elif not meter.secret:
            meter = replace(meter, secret=derive_salt(entry.data))
        if violation:
            flags.append(create_meter_flag(topology, index, violation, height))
        if span:
            rows.append((index, *span))
        meters[index], reported_until_ms[index] = meter, get_reported_until_ms(meter)
    drift, usage = metering.drift, add_spans(metering.usage, np.array(rows)) if rows else metering.usage
    if member_rows := [row for row in rows if topology.is_member_meter(row[METER])]:
        drift = drift_rules.count_drift(
            topology, drift, np.array(member_rows), positions, flagged_sites, time_ms
        )
    metering = replace(metering, meters=tuple(meters), reported_until_ms=reported_until_ms)
    return replace(metering, usage=usage, drift=drift), rejections, flags


def apply_service(
    topology: Topology, metering: Metering, index: int, service: MeterService, height: int
) -> Metering:
    meters, reported_until_ms = list(metering.meters), metering.reported_until_ms.copy()
    meters[index] = readings.apply_service(meters[index], service, height)
    reported_until_ms[index] = meters[index].last_time_ms
    return replace(
        replace_meters(metering, tuple(meters)),
        reported_until_ms=reported_until_ms,
        gap_checks=gap_checks.record_service(topology, metering.gap_checks, index),
        service_count=metering.service_count + 1,
    )


def replace_meters(metering: Metering, meters: tuple[Meter, ...]) -> Metering:
    """Install meters whose keys may have changed."""
    meter_by_key = {meter.card.key: index for index, meter in enumerate(meters)}
    return replace(metering, meters=meters, meter_by_key=meter_by_key)


def has_all_readings(topology: Topology, metering: Metering, interval: int) -> bool:
    awaited = np.flatnonzero(metering.reported_until_ms < (interval + 1) * INTERVAL_MS)
    departed_sites = topology.get_departed_sites(interval)
    return len(awaited) <= len(departed_sites) and departed_sites.issuperset(awaited.tolist())


def measure_interval(
    topology: Topology, metering: Metering, interval: int, position: ScheduledInterval, height: int
) -> tuple[Metering, MeasuredInterval]:
    """Take the oldest unsettled interval's energy from the meters, and check it."""
    meters, reported_until_ms = list(metering.meters), metering.reported_until_ms.copy()
    is_present = np.ones(len(meters), np.bool_)
    for site in topology.get_departed_sites(interval):
        meters[site] = replace(meters[site], is_suspended=True)
        reported_until_ms[site], is_present[site] = NEVER_MS, False
    scheduled_w = gap_checks.compute_feeder_flows(topology, position.power_w.astype(np.int64))
    prices = position.spread_prices(topology.meter_feeders)[0]
    usage, deliveries = settle_usage(metering.usage, interval, scheduled_w, prices, is_present)
    is_incomplete, is_suspended = usage.incomplete_counts > 0, reported_until_ms == NEVER_MS
    checks, findings, undecided_feeders = gap_checks.check_gaps(
        topology, metering.gap_checks, deliveries, scheduled_w, is_incomplete, is_suspended, height
    )
    errors_w = metering.flow_errors_w
    if any(position.draw_w):  # An interval without a plan has no forecast.
        errors_w = record_flow_errors(topology, errors_w, scheduled_w[: topology.site_count], deliveries)
    metering = replace(
        metering,
        meters=tuple(meters),
        reported_until_ms=reported_until_ms,
        usage=usage,
        drift=drift_rules.record_repayment(topology, metering.drift, position, deliveries.net_wh),
        gap_checks=checks,
        flow_errors_w=errors_w,
        last_interval=(deliveries.net_wh, deliveries.is_estimated),
    )
    return metering, MeasuredInterval(deliveries, findings, undecided_feeders)


def get_reported_until_ms(meter: Meter) -> int:
    return NEVER_MS if meter.is_suspended else meter.last_time_ms


def create_meter_flag(
    topology: Topology, meter: int, violation: Violation, height: int, clearance: Clearance = Clearance.RULING
) -> Flag:
    site, feeder = topology.get_meter_site(meter), topology.get_meter_feeder(meter)
    heights = (violation.first_height, height)
    return Flag(site, violation.rule, None, feeder, violation.numbers, heights, clearance)
