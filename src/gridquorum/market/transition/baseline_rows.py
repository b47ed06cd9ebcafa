"""Corrections are measured against rows, so an interval that no schedule covers gets a *baseline*.

Each site's baseline is its metered mean so far, less its share of any excess over a limit. It is traded at
the usual prices, and then binds like any other row. It is booked only once it makes a correction
due, and only if every meter proves its mean: a site would trade any error at the correction's price.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import count_baseline_drift
from gridquorum.market.balancing.corrections import find_due_correction
from gridquorum.market.balancing.limits import list_limits
from gridquorum.market.balancing.power_bounds import bound_powers
from gridquorum.market.balancing.projection import MAX_READING_AGE_MS
from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import sum_rows
from gridquorum.market.core.schedule import compute_draw_w
from gridquorum.market.core.tariffs import get_terms
from gridquorum.market.metering.readings import list_last_spans
from gridquorum.market.metering.usage import (
    END_MS,
    METER,
    START_MS,
    STEPS_WH,
    get_net_wh,
    list_spans,
    remove_time_before,
)
from gridquorum.market.settlement.positions import Position, create_baseline_position
from gridquorum.market.settlement.prices import get_usual_prices
from gridquorum.market.settlement.rent import Rent
from gridquorum.market.state import State
from gridquorum.market.topology.feeder_limits import UNLIMITED_W
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.market.topology.limit_flows import DIRECTION_SIGNS, split_directions
from gridquorum.protocol.units import ELECTRICITY, HEAT, HOUR_MS, INTERVAL_MS, MARKET_COUNT, Int64Array

# A mean is proved if its meter's error is within this fraction of it, or within this power.
MEAN_ERROR_DIVISOR: Final = 20
MIN_MEAN_ERROR_W: Final = 1_000


def book_due_baseline(state: State, time_ms: int) -> State:
    """A correction needs a schedule for the next interval, which it extends to the current one."""
    interval, settlement, topology = time_ms // INTERVAL_MS, state.settlement, state.roster.topology
    positions = settlement.positions
    if interval in positions or interval + 1 not in positions or interval < settlement.unsettled_interval:
        return state
    spans = _split_last_spans(state, list_spans(state.metering.usage, topology.member_sites))
    if not len(spans := remove_time_before(spans, np.full(len(spans), interval * INTERVAL_MS))):
        return state
    if (means_w := _measure_means(state, time_ms, spans)) is None:
        return state
    position = _create_position(state, interval, _limit_rows(state, interval, means_w))
    positions = dict(sorted((positions | {interval: position}).items()))
    baselines = settlement.baseline_positions | {interval: position}
    booked = replace(state, settlement=replace(settlement, positions=positions, baseline_positions=baselines))
    booked = replace(booked, balancing=count_baseline_drift(booked.balancing_input, spans, time_ms))
    return booked if find_due_correction(booked.balancing_input, time_ms) else state


def _split_last_spans(state: State, spans: Int64Array) -> Int64Array:
    """Drift takes a site's power from its last span, which may have been merged with earlier ones."""
    last = list_last_spans(state.metering.table, spans[:, METER])
    is_merged = (spans[:, END_MS] == last[:, END_MS]) & (spans[:, START_MS] < last[:, START_MS])
    earlier = spans.copy()
    earlier[is_merged, END_MS] = last[is_merged, START_MS]
    earlier[is_merged, STEPS_WH] -= last[is_merged, STEPS_WH]
    return np.concatenate((earlier, last[is_merged]))


def _measure_means(state: State, time_ms: int, spans: Int64Array) -> Int64Array | None:
    """Return None unless all are proved. A site that has left can trade nothing, and gets 0."""
    topology, metering = state.roster.topology, state.metering
    sites = np.setdiff1d(
        topology.member_sites, list(topology.members.get_exited_sites(time_ms // INTERVAL_MS))
    )
    net_wh, lengths_ms = (
        sum_rows(item, spans[:, METER], topology.site_count)[sites]
        for item in (get_net_wh(spans[:, STEPS_WH]), spans[:, [END_MS]] - spans[:, [START_MS]])
    )
    if not lengths_ms.all() or (metering.reported_until_ms[sites] < time_ms - MAX_READING_AGE_MS).any():
        return None
    means_w, connections_w = np.zeros((topology.site_count, MARKET_COUNT), np.int64), topology.connections_w
    means_w[sites] = net_wh * HOUR_MS // lengths_ms
    errors_w = bound_powers(metering.table, sites).energy_errors_qwh * INTERVAL_MS // lengths_ms
    errors_w *= connections_w[sites].any(2)
    if (errors_w > (np.abs(means_w[sites]) // MEAN_ERROR_DIVISOR).clip(MIN_MEAN_ERROR_W)).any():
        return None
    return np.asarray(means_w.clip(-connections_w[..., 0], connections_w[..., 1]))


def _limit_rows(state: State, interval: int, rows_w: Int64Array) -> Int64Array:
    """Scale the rows down until they keep every limit and balance, as a plan's do."""
    topology, tree = state.roster.topology, state.roster.topology.tree
    limits_w = np.full((tree.node_count, MARKET_COUNT, 2), UNLIMITED_W, np.int64)
    for limit, limit_w in list_limits(state.balancing_input, interval).items():
        limits_w[limit] = limit_w[..., 0]
    limits_w[ROOT, HEAT] = 0
    limits_w[ROOT] *= bool(topology.grid_sites)
    for nodes in (*reversed(tree.levels), np.array([ROOT], np.int64)):
        parts_w = split_directions(rows_w).clip(0)
        totals_w, shares_ppm = tree.sum_subtrees(parts_w), np.full(limits_w.shape, PPM, np.int64)
        excess_w = (totals_w - totals_w[..., ::-1] - limits_w).clip(0)
        shares_ppm[nodes] -= -(-excess_w * PPM // totals_w.clip(1))[nodes]
        shares_ppm = tree.spread_to_sites(tree.reduce_paths(np.minimum, shares_ppm))
        rows_w = (parts_w * shares_ppm // PPM) @ DIRECTION_SIGNS
    rows_w[topology.grid_sites[-1:], ELECTRICITY] = -rows_w[:, ELECTRICITY].sum()
    return rows_w


def _create_position(state: State, interval: int, rows_w: Int64Array) -> Position:
    topology, settlement = state.roster.topology, state.settlement
    prices = get_usual_prices(topology.members.parameters, settlement.price_history, interval)
    return replace(
        create_baseline_position(rows_w, prices),
        rents={site: Rent(0, get_terms(tariff, interval)) for site, tariff in settlement.tariffs.items()},
        draw_w=tuple(compute_draw_w(rows_w, topology.grid_sites).tolist()),
        unshifted_grid_w=int(rows_w[topology.grid_sites, ELECTRICITY].sum()),
    )
