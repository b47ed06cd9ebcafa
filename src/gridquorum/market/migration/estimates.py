"""The estimates of rules 1 and 2, which kept one sum and one mean price for each meter."""

import numpy as np

from gridquorum.market.metering import estimates
from gridquorum.market.metering.usage import Usage
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, Int64Array


def migrate_usage(
    topology: Topology,
    unsettled_interval: int,
    span_batches: tuple[Int64Array, ...],
    starts_ms: Int64Array,
    estimated_wh: Int64Array,
    prices: Int64Array,
    due_wh: Int64Array,
    incomplete_counts: Int64Array,
) -> Usage:
    """The arrays are by meter. Bills have assumed `estimated_wh` from `starts_ms` on."""
    meters, settled_ms = np.arange(len(starts_ms)), unsettled_interval * INTERVAL_MS
    table = estimates.create_estimates(meters, starts_ms, settled_ms)
    table[:, estimates.ESTIMATED_WH], table[:, estimates.DUE_WH] = estimated_wh, due_wh
    table[:, estimates.PRICES], table[:, estimates.DISTRICT_PRICE] = prices, prices[:, ELECTRICITY]
    table[:, estimates.ADDER] = topology.parameters.deviation_adder_micros_per_kwh * topology.is_member_meter
    table = table[(starts_ms < settled_ms) | due_wh.any(1)]
    # The earlier rules' spans lack IS_OUTAGE.
    span_batches = tuple(np.pad(spans, ((0, 0), (0, 1))) for spans in span_batches)
    return Usage(span_batches, table, starts_ms, incomplete_counts, incomplete_counts)
