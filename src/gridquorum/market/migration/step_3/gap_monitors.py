"""The gap tests keep their baselines, or a theft in progress would become part of new ones."""

from typing import Any, TypeVar

import numpy as np
from msgspec.structs import fields, replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_METER_AND_MARKET
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.validation import MAX_GLITCH_INTERVAL_COUNT
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import Layout
from gridquorum.market.migration.tables_3 import EstimateColumns, MeterColumns
from gridquorum.market.reconciliation.gap_monitors import GapMonitors, Level, LevelMonitor, list_levels
from gridquorum.market.reconciliation.gaps import CUMULATIVE, Monitor, create_monitor
from gridquorum.market.reconciliation.glitches import Glitch
from gridquorum.market.reconciliation.suspects import Evidence, create_evidence
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, Int64Array

RecordT = TypeVar("RecordT", Monitor, Evidence)


def migrate_gap_monitors(network: MeterNetwork, old: layout_3.Metering) -> GapMonitors:
    checks, levels = old.gap_checks, []
    old_levels = (checks.district, checks.district_evidence), (checks.feeders, checks.feeder_evidence)
    for level, (old_monitor, evidence) in zip(list_levels(network), old_levels, strict=False):
        shape = len(level.keys), network.node_count
        monitor = _copy_rows(create_monitor(*shape), old_monitor, level)
        has_estimate = np.isin(level.meters, old.usage.estimates[:, EstimateColumns.METER])
        levels.append(
            LevelMonitor(
                level.keys,
                _spend_open_slack(monitor, level, has_estimate),
                _copy_rows(create_evidence(*shape), evidence, level),
                np.zeros((2, network.node_count, MARKET_COUNT), np.int64),
            )
        )
    loss_ppm = checks.feeder_loss_ppm
    return GapMonitors(tuple(levels), network.parameters.feeder_loss_ppm if loss_ppm is None else loss_ppm)


def list_open_glitches(network: MeterNetwork, table: Int64Array, first_interval: int) -> tuple[Glitch, ...]:
    """A register may still fall by a recent spike, whose rise the first day does not show.

    So each balance excuses the largest spike of its meters, for as long as a glitch can last.
    """
    shape, span = (len(table), MARKET_COUNT, -1), (0, MAX_GLITCH_INTERVAL_COUNT)
    times_ms = table[:, MeterColumns.SPIKE_TIMES_MS : MeterColumns.GLITCH_REGISTER]
    is_recent = times_ms // INTERVAL_MS >= first_interval - MAX_GLITCH_INTERVAL_COUNT
    spikes_wh = np.maximum(
        (table[:, MeterColumns.SPIKES_WH : MeterColumns.SPIKE_TIMES_MS] * is_recent).reshape(shape).max(2),
        table[:, MeterColumns.RISES_WH : MeterColumns.SPIKES_WH].reshape(shape).max(2),
    )
    largest_wh = np.zeros((network.node_count, MARKET_COUNT), np.int64)
    for level in list_levels(network):
        np.maximum.at(largest_wh, level.nodes, spikes_wh[level.meters] * (level.signs != 0))
    return tuple(
        Glitch(node, market, (span, span), int(largest_wh[node, market]), is_exact=True)
        for node, market in np.argwhere(largest_wh).tolist()
    )


def _spend_open_slack(monitor: Monitor, level: Level, has_estimate: Mask) -> Monitor:
    """Late energy may be that of a removed installation, so none is evidence on the earlier intervals."""
    slack_wh = np.zeros_like(monitor.baseline_slack_wh)
    np.add.at(slack_wh.swapaxes(0, 1), level.nodes, monitor.open_slack_wh.swapaxes(0, 1))
    excess_wh = monitor.excess_wh.copy()
    excess_wh[CUMULATIVE] = (excess_wh[CUMULATIVE] - slack_wh).clip(0)
    is_lost = monitor.is_lost | has_estimate[:, None]
    return replace(monitor, open_slack_wh=0 * monitor.open_slack_wh, is_lost=is_lost, excess_wh=excess_wh)


def _copy_rows(empty: RecordT, old: Layout, level: Level) -> RecordT:
    """A balance of rules 3 has the index of its node."""
    values: dict[str, Any] = {}
    for field in fields(empty):
        values[field.name], old_values = getattr(empty, field.name).copy(), getattr(old, field.name)
        if BY_METER_AND_MARKET in field.type.__metadata__:
            values[field.name][:] = old_values[..., level.meters, :]
        else:
            nodes = np.unique(level.nodes)
            values[field.name][..., nodes, :] = old_values[..., nodes, :]
    return replace(empty, **values)
