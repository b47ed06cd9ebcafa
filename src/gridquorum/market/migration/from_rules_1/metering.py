"""The meters and the drift. The gap checks' baselines and the drift trigger start afresh."""

import numpy as np
from msgspec.structs import astuple, replace

from gridquorum.market.arithmetic import ZERO_PAIR, unpack_array
from gridquorum.market.members.roster import Roster
from gridquorum.market.metering.drift import Drift, create_drift
from gridquorum.market.metering.gap_checks import create_gap_checks
from gridquorum.market.metering.limit_flows import create_flow_errors
from gridquorum.market.metering.metering import Metering, get_reported_until_ms
from gridquorum.market.metering.readings import Glitch, Meter, Sample
from gridquorum.market.metering.usage import SPAN_COLUMN_COUNT, Usage
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.from_rules_1 import layout
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT


def migrate_account_fields(old: layout.State, roster: Roster) -> Fields:
    meters = tuple(map(_migrate_meter, old.accounts.meters))
    metering = Metering(
        meters,
        old.accounts.meter_by_key,
        np.array(list(map(get_reported_until_ms, meters)), np.int64),
        _migrate_usage(old.accounts),
        _migrate_drift(old.accounts.drift, len(roster.sites)),
        create_gap_checks(roster.topology),
        create_flow_errors(roster.topology),
        sum(meter.service_count for meter in meters),
    )
    # Meters get the whole timeout after the pause, to deliver what they have queued.
    return {"metering": metering, "settlement_deadline_ms": None}


def _migrate_meter(old: layout.Meter) -> Meter:
    glitch = old.suspect and Glitch(old.suspect.time_ms, copy_record(old.suspect, Sample), 1)
    return copy_record(old, Meter, glitch=glitch)


def _migrate_usage(old: layout.Accounts) -> Usage:
    usages = [meter.usage for meter in old.meters]
    spans = [
        (meter, span.start_ms, span.end_ms, *span.steps_wh)
        for meter, usage in enumerate(usages)
        for span in usage.spans
    ]
    no_estimate = layout.Estimate(old.unsettled_interval * INTERVAL_MS, ZERO_PAIR, ZERO_PAIR)
    estimates = [astuple(usage.estimate or no_estimate) for usage in usages]
    starts_ms, estimated_wh, prices = (np.array(column, np.int64) for column in zip(*estimates, strict=True))
    return Usage(
        (np.array(spans, np.int64).reshape(-1, SPAN_COLUMN_COUNT),),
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
