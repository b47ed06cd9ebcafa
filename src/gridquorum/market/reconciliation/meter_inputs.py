"""What measuring a window needs beside the readings, and the measurement of one group of meters."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gridquorum.market.core.packed_tables import PackedTable, read_rows
from gridquorum.market.metering.installations import Anchors, Installations, select_rows
from gridquorum.market.metering.measurement import (
    Measurement,
    combine_series,
    compute_rounding_wh,
    measure_installations,
)
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.pages import ReadingPages
from gridquorum.market.metering.series import Series
from gridquorum.market.metering.window import Window
from gridquorum.market.reconciliation.residuals import (
    DownstreamSums,
    add_downstream_meters,
    get_priors_wh,
    narrow_slack,
)
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import MARKET_COUNT, QWH_PER_WH, Int64Array


class PlannedInterval(Record, frozen=True):
    """What was in force at an interval's end. The tables' columns are by market."""

    # By site.
    rows_w: PackedTable
    # By node: the last billed prices, in micros per kWh.
    prices: PackedTable
    parameters: MeteringParameters
    # Of the interval's provisional bills.
    height: int
    # The nodes whose gap a ruling has judged during the interval.
    ruled_nodes: tuple[int, ...] = ()


class MeterInputs(NamedTuple):
    network: MeterNetwork
    installations: Installations
    window: Window
    # By item of `window.indexes`.
    plans: Sequence[PlannedInterval]

    def load_rows_wh(self, meters: Int64Array) -> Int64Array:
        """Return by meter, market and interval. A check meter's are 0."""
        rows_w = np.stack([read_rows(plan.rows_w, meters) for plan in self.plans], 2)
        return np.asarray(rows_w // QWH_PER_WH * (meters < self.network.site_count)[:, None, None])

    def find_installations(self, meters: Int64Array) -> tuple[Int64Array, Int64Array]:
        """Return the installations of the sorted `meters`, and the position of each one's meter."""
        installations, site_count = self.installations, self.network.site_count
        owners = installations.get_meters(site_count)
        indexes = np.flatnonzero(np.isin(owners, meters) & (installations.sites < site_count))
        return indexes, np.searchsorted(meters, owners[indexes])


class MeasuredMeters(NamedTuple):
    series: Series
    # With these meters added.
    sums: DownstreamSums
    rounding_wh: Int64Array
    # As `MeterInputs.find_installations` returns them, and their own measurement.
    installations: Int64Array
    positions: Int64Array
    measurement: Measurement


def measure_meters(
    inputs: MeterInputs,
    pages: ReadingPages,
    anchors: Anchors,
    sums: DownstreamSums,
    meters: Int64Array,
    rows_wh: Int64Array,
) -> MeasuredMeters:
    """`meters` is a sorted part of one of the network's levels, and `sums` has all earlier levels."""
    network, window = inputs.network, inputs.window
    indexes, positions = inputs.find_installations(meters)
    installations, limits_wh = (
        select_rows(inputs.installations, indexes),
        network.limits_wh[meters[positions]],
    )
    # Sites within their own connections can together exceed the grid's, so its meter's rating is the bound.
    is_grid = network.upstream_nodes[meters[positions]] == ROOT
    limits_wh = np.maximum(limits_wh, (installations.ratings_w // QWH_PER_WH * is_grid)[..., None])
    nodes = np.maximum(network.upstream_nodes, network.downstream_nodes)[meters[positions]]
    node_prices = np.stack(
        [read_rows(plan.prices, np.arange(network.node_count)) for plan in inputs.plans], 2
    )
    measurement = measure_installations(
        pages,
        installations,
        select_rows(anchors, indexes),
        indexes,
        window,
        get_priors_wh(network, sums, meters, rows_wh)[positions],
        limits_wh,
        node_prices[nodes, np.arange(MARKET_COUNT)],
    )
    # A departure's closing registers may be interpolated.
    is_latest = indexes == _find_latest_installations(indexes, positions)[positions]
    own = measurement.series
    own = own._replace(is_unclosed=own.is_unclosed | own.is_last & is_latest[:, None, None])
    series = narrow_slack(network, sums, meters, combine_series(own, positions, len(meters)))
    rounding_wh = np.zeros((len(meters), MARKET_COUNT), np.int64)
    is_installed = measurement.series.quality.any(2)
    np.maximum.at(rounding_wh, positions, compute_rounding_wh(installations, limits_wh) * is_installed)
    losses_ppm = np.array([plan.parameters.feeder_loss_ppm for plan in inputs.plans])
    sums = add_downstream_meters(network, sums, meters, series, rounding_wh, losses_ppm)
    return MeasuredMeters(series, sums, rounding_wh, indexes, positions, measurement)


def _find_latest_installations(indexes: Int64Array, positions: Int64Array) -> Int64Array:
    latest = np.zeros(positions.max(initial=0) + 1, np.int64)
    np.maximum.at(latest, positions, indexes)
    return latest
