"""The gap tests keep their baselines, or a theft in progress would become part of new ones."""

from typing import Any, Final, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import Array
from gridquorum.market.migration.layout_3 import Evidence, Monitor
from gridquorum.market.migration.layout_4 import GapMonitors, Glitch, LevelMonitor
from gridquorum.market.migration.step_3.feeders import ROOT, find_site_nodes
from gridquorum.market.migration.tables_3 import EstimateColumns, MeterColumns
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, Int64Array

RecordT = TypeVar("RecordT", Monitor, Evidence)

# The values of rules 4.
MAX_GLITCH_INTERVAL_COUNT: Final = 7
CUMULATIVE: Final = 1
_NODE_BITS: Final = 30
# The other fields of a monitor and of its evidence are by balance.
_FIELDS_BY_METER: Final = ("baseline_wh", "open_slack_wh", "is_lost", "misfits_wh")


class Level(NamedTuple):
    """The terms of the district's balance, or of the feeders' balances. Each is one meter in one balance."""

    keys: Int64Array
    meters: Int64Array
    nodes: Int64Array
    # By term and market.
    is_counted: Array


def migrate_gap_monitors(members: Members, old: layout_3.Metering) -> GapMonitors:
    checks, levels, node_count = old.gap_checks, [], 1 + len(members.feeders)
    old_levels = (checks.district, checks.district_evidence), (checks.feeders, checks.feeder_evidence)
    for level, (monitor, evidence) in zip(list_levels(members), old_levels, strict=False):
        has_estimate = np.isin(level.meters, old.usage.estimates[:, EstimateColumns.METER])
        levels.append(
            LevelMonitor(
                level.keys,
                _spend_open_slack(_copy_rows(monitor, level, node_count), level, has_estimate),
                _copy_rows(evidence, level, node_count),
                np.zeros((2, node_count, MARKET_COUNT), np.int64),
            )
        )
    loss_ppm, default_ppm = checks.feeder_loss_ppm, members.parameters.metering.feeder_loss_ppm
    return GapMonitors(tuple(levels), default_ppm if loss_ppm is None else loss_ppm)


def list_levels(members: Members) -> list[Level]:
    """A check meter counts in its feeder's balance and in the district's, which has none for heat."""
    site_count, feeders = len(members.sites), np.arange(len(members.feeders))
    site_nodes, grid_sites = find_site_nodes(members), members.list_grid_sites()
    site_nodes[grid_sites, ELECTRICITY] = ROOT
    meters = np.concatenate((np.arange(site_count), site_count + feeders, site_count + feeders))
    nodes = np.vstack((site_nodes, np.append(0 * feeders, 1 + feeders)[:, None].repeat(MARKET_COUNT, 1)))
    has_root_balance = (np.arange(MARKET_COUNT) == ELECTRICITY) & bool(grid_sites)
    rows, markets = ((nodes != ROOT) | has_root_balance).nonzero()
    meters, nodes = meters[rows], nodes[rows, markets]
    identities = np.where(meters < site_count, 2 * meters, 2 * (meters - site_count) + 1)
    keys, firsts, terms = np.unique(identities << _NODE_BITS | nodes, True, True)
    is_counted = np.zeros((len(keys), MARKET_COUNT), np.bool_)
    is_counted[terms, markets] = True
    all_terms = Level(keys, meters[firsts], nodes[firsts], is_counted)
    masks = [all_terms.nodes == ROOT, all_terms.nodes != ROOT][: 1 + bool(members.feeders)]
    return [Level._make(item[mask] for item in all_terms) for mask in masks]


def list_open_glitches(members: Members, table: Int64Array, first_interval: int) -> tuple[Glitch, ...]:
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
    largest_wh = np.zeros((1 + len(members.feeders), MARKET_COUNT), np.int64)
    for level in list_levels(members):
        np.maximum.at(largest_wh, level.nodes, spikes_wh[level.meters] * level.is_counted)
    return tuple(
        Glitch(node, market, (span, span), int(largest_wh[node, market]), is_exact=True)
        for node, market in np.argwhere(largest_wh).tolist()
    )


def _spend_open_slack(monitor: Monitor, level: Level, has_estimate: Array) -> Monitor:
    """Late energy may be that of a removed installation, so none is evidence on the earlier intervals."""
    slack_wh = np.zeros_like(monitor.baseline_slack_wh)
    np.add.at(slack_wh.swapaxes(0, 1), level.nodes, monitor.open_slack_wh.swapaxes(0, 1))
    excess_wh = monitor.excess_wh.copy()
    excess_wh[CUMULATIVE] = (excess_wh[CUMULATIVE] - slack_wh).clip(0)
    is_lost = monitor.is_lost | has_estimate[:, None]
    return replace(monitor, open_slack_wh=0 * monitor.open_slack_wh, is_lost=is_lost, excess_wh=excess_wh)


def _copy_rows(old: RecordT, level: Level, node_count: int) -> RecordT:
    """A balance of rules 3 has the index of its node."""
    values: dict[str, Any] = {}
    nodes = np.unique(level.nodes)
    for name in old.__struct_fields__:
        old_values: Array = getattr(old, name)
        if name in _FIELDS_BY_METER:
            values[name] = old_values[..., level.meters, :]
        else:
            values[name] = np.zeros((*old_values.shape[:-2], node_count, MARKET_COUNT), old_values.dtype)
            values[name][..., nodes, :] = old_values[..., nodes, :]
    return replace(old, **values)
