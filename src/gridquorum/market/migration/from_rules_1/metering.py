"""The meters and the drift. The gap checks' baselines and the drift trigger start afresh."""

import numpy as np
from msgspec.structs import astuple, replace

from gridquorum.market.balancing.drift import Drift, create_drift
from gridquorum.market.core.arithmetic import ZERO_PAIR, unpack_array
from gridquorum.market.membership.roster import Roster
from gridquorum.market.metering import meter_table
from gridquorum.market.metering.meter_table import Meter
from gridquorum.market.metering.metering import Metering
from gridquorum.market.metering.usage import IS_OUTAGE, METER, Usage
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.estimates import migrate_usage
from gridquorum.market.migration.from_rules_1 import layout
from gridquorum.market.migration.sequences import add_reading_verdicts
from gridquorum.market.reconciliation.gap_checks import create_gap_checks
from gridquorum.market.topology.limit_flows import create_flow_errors
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, Int64Array


def migrate_account_fields(old: layout.State, roster: Roster) -> Fields:
    meters = tuple(copy_record(meter, Meter) for meter in old.accounts.meters)
    usage, checks = _migrate_usage(old.accounts, roster), create_gap_checks(roster.topology)
    # The new checks have not seen the gaps that the corrections of earlier estimates will offset.
    is_lost = checks.feeders.is_lost.copy()
    is_lost[usage.estimates[:, METER]] = True
    metering = Metering(
        meters,
        old.accounts.meter_by_key,
        add_reading_verdicts(np.concatenate(list(map(_migrate_readings, old.accounts.meters, meters)))),
        usage,
        _migrate_drift(old.accounts.drift, len(roster.sites)),
        replace(
            checks,
            feeders=replace(checks.feeders, is_lost=is_lost),
            district=replace(checks.district, is_lost=is_lost),
        ),
        create_flow_errors(roster.topology),
        sum(meter.service_count for meter in meters),
    )
    # Meters get the whole timeout after the pause, to deliver what they have queued.
    return {"metering": metering, "settlement_deadline_ms": None}


def _migrate_readings(old: layout.Meter, meter: Meter) -> Int64Array:
    (row,) = rows = meter_table.create_rows((meter,), old.last_time_ms)
    row[meter_table.IS_SUSPENDED], row[meter_table.LINK_COUNT] = old.is_suspended, len(old.links)
    for column, sample in ((meter_table.BASE, old.base), (meter_table.LAST_REFUSED, old.suspect)):
        if sample is not None:
            row[column:][: meter_table.SAMPLE_SIZE] = sample.time_ms, sample.height, *sample.registers_wh
    if old.suspect is not None:
        row[meter_table.GLITCH_START_MS], row[meter_table.GLITCH_FALL_COUNT] = old.suspect.time_ms, 1
    for link, columns in zip(
        old.links,
        row[meter_table.LINKS : meter_table.LINKS_END].reshape(-1, meter_table.LINK_SIZE),
        strict=False,
    ):
        columns[:] = link.sequence, link.height, *np.frombuffer(link.digest, "<i8")
    return rows


def _migrate_usage(old: layout.Accounts, roster: Roster) -> Usage:
    usages = [meter.usage for meter in old.meters]
    spans = [
        (meter, span.start_ms, span.end_ms, *span.steps_wh)
        for meter, usage in enumerate(usages)
        for span in usage.spans
    ]
    no_estimate = layout.Estimate(old.unsettled_interval * INTERVAL_MS, ZERO_PAIR, ZERO_PAIR)
    estimates = [astuple(usage.estimate or no_estimate) for usage in usages]
    starts_ms, estimated_wh, prices = (np.array(column, np.int64) for column in zip(*estimates, strict=True))
    return migrate_usage(
        roster.topology,
        old.unsettled_interval,
        (np.array(spans, np.int64).reshape(-1, IS_OUTAGE),),
        starts_ms,
        estimated_wh,
        prices,
        np.zeros_like(estimated_wh),
        np.array([usage.incomplete_count for usage in usages], np.int64),
    )


def _migrate_drift(old: layout.Drift, site_count: int) -> Drift:
    drift = create_drift(site_count)
    return replace(
        drift,
        accounts=old.accounts,
        interval=old.interval,
        published_accounts=old.accounts,
        counted_qwh=unpack_array(old.packed_counted_qwh, MARKET_COUNT),
        earlier_used_qwh=tuple(unpack_array(packed, MARKET_COUNT) for packed in old.packed_earlier_qwh),
        used_qwh=unpack_array(old.packed_used_qwh, MARKET_COUNT),
        trigger=replace(drift.trigger, thresholds_qwh=old.detector.threshold_qwh),
        is_shift_requested=old.is_shift_requested,
        grid_residual_qwh=old.grid_residual_qwh,
    )
