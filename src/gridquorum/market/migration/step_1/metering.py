"""The meters and the drift. The gap checks' baselines and the drift trigger start afresh."""

from typing import Final

import numpy as np
from msgspec.structs import astuple

from gridquorum.market.migration import layout_1
from gridquorum.market.migration.common.estimates import migrate_usage
from gridquorum.market.migration.common.sequences import add_reading_verdicts
from gridquorum.market.migration.copying import Array, Fields, copy_record, unpack_array
from gridquorum.market.migration.layout_3 import (
    CorrectedRows,
    Drift,
    DriftTrigger,
    Evidence,
    GapChecks,
    Meter,
    Metering,
    Monitor,
    Usage,
)
from gridquorum.market.migration.tables_3 import EstimateColumns, SpanColumns
from gridquorum.market.migration.tables_3 import MeterColumns as Columns
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT

_FLOW_ERROR_INTERVAL_COUNT: Final = 32


def migrate_account_fields(old: layout_1.State, members: Members) -> Fields:
    meters = tuple(copy_record(meter, Meter) for meter in old.accounts.meters)
    usage, balance_count = _migrate_usage(old.accounts, members), 1 + len(members.feeders)
    # The new checks have not seen the gaps that the corrections of earlier estimates will offset.
    is_lost = np.zeros((len(meters), MARKET_COUNT), np.bool_)
    is_lost[usage.estimates[:, EstimateColumns.METER]] = True
    checks = GapChecks(
        _create_monitor(is_lost, balance_count),
        _create_monitor(is_lost, 1),
        _create_evidence(len(meters), balance_count),
        _create_evidence(len(meters), 1),
    )
    metering = Metering(
        meters,
        old.accounts.meter_by_key,
        add_reading_verdicts(np.stack(list(map(_migrate_readings, old.accounts.meters)))),
        usage,
        _migrate_drift(old.accounts.drift, len(members.sites)),
        checks,
        _create_zeros(balance_count, MARKET_COUNT, 2, _FLOW_ERROR_INTERVAL_COUNT),
        sum(meter.service_count for meter in meters),
    )
    # Meters get the whole timeout after the pause, to deliver what they have queued.
    return {"metering": metering, "settlement_deadline_ms": None}


def _migrate_readings(old: layout_1.Meter) -> Array:
    """Return the meter's row of the table."""
    row = _create_zeros(Columns.COLUMN_COUNT)
    row[: Columns.IS_SUSPENDED] = *old.card.specification, old.service_count > 0
    row[Columns.IS_SUSPENDED], row[Columns.LAST_TIME_MS] = old.is_suspended, old.last_time_ms
    for column, sample in (
        (Columns.BASE, old.base),
        (Columns.PREVIOUS_BASE, None),
        (Columns.LAST_REFUSED, old.suspect),
    ):
        if sample is None:
            row[column + Columns.TIME_MS] = Columns.NO_SAMPLE_MS
        else:
            row[column:][: Columns.SAMPLE_SIZE] = sample.time_ms, sample.height, *sample.registers_wh
    if old.suspect is not None:
        row[Columns.GLITCH_START_MS], row[Columns.GLITCH_FALL_COUNT] = old.suspect.time_ms, 1
    row[Columns.LINK_COUNT] = len(old.links)
    link_rows = row[Columns.LINKS : Columns.LINKS_END].reshape(-1, Columns.LINK_SIZE)
    for link, link_row in zip(old.links, link_rows, strict=False):
        link_row[:] = link.sequence, link.height, *np.frombuffer(link.digest, "<i8")
    return row


def _migrate_usage(old: layout_1.Accounts, members: Members) -> Usage:
    usages = [meter.usage for meter in old.meters]
    spans = [
        (meter, span.start_ms, span.end_ms, *span.steps_wh)
        for meter, usage in enumerate(usages)
        for span in usage.spans
    ]
    no_estimate = layout_1.Estimate(old.unsettled_interval * INTERVAL_MS, (0, 0), (0, 0))
    estimates = [astuple(usage.estimate or no_estimate) for usage in usages]
    starts_ms, estimated_wh, prices = (np.array(column, np.int64) for column in zip(*estimates, strict=True))
    return migrate_usage(
        members,
        old.unsettled_interval,
        (np.array(spans, np.int64).reshape(-1, SpanColumns.IS_OUTAGE),),
        starts_ms,
        estimated_wh,
        prices,
        np.zeros_like(estimated_wh),
        np.array([usage.incomplete_count for usage in usages], np.int64),
    )


def _migrate_drift(old: layout_1.Drift, site_count: int) -> Drift:
    zeros, times_ms = _create_zeros(site_count, MARKET_COUNT), _create_zeros(site_count)
    return copy_record(
        old,
        Drift,
        counted_qwh=unpack_array(old.packed_counted_qwh, MARKET_COUNT),
        projected_qwh=zeros,
        planned_qwh=zeros,
        earlier_used_qwh=tuple(unpack_array(packed, MARKET_COUNT) for packed in old.packed_earlier_qwh),
        used_qwh=unpack_array(old.packed_used_qwh, MARKET_COUNT),
        trigger=DriftTrigger(zeros, zeros, zeros, times_ms, times_ms, old.detector.threshold_qwh),
        corrected_rows=CorrectedRows({}),
        published_accounts=old.accounts,
    )


def _create_monitor(is_lost: Array, balance_count: int) -> Monitor:
    by_balance = _create_zeros(balance_count, MARKET_COUNT)
    return Monitor(
        baseline_wh=_create_zeros(3, *is_lost.shape),
        open_slack_wh=_create_zeros(2, *is_lost.shape),
        is_lost=is_lost,
        baseline_counts=by_balance,
        baseline_residual_wh=by_balance,
        baseline_slack_wh=_create_zeros(2, *by_balance.shape),
        excess_wh=_create_zeros(2, 2, 2, *by_balance.shape),
        alarm_wh=by_balance,
        is_ruled=by_balance > 0,
    )


def _create_evidence(meter_count: int, balance_count: int) -> Evidence:
    zeros = _create_zeros(balance_count, MARKET_COUNT)
    return Evidence(_create_zeros(2, meter_count, MARKET_COUNT), np.stack([zeros] * 3), zeros, zeros)


def _create_zeros(*shape: int) -> Array:
    return np.zeros(shape, np.int64)
