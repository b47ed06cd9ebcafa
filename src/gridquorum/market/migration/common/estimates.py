"""The estimates of rules 1 and 2, which kept one sum and one mean price for each meter."""

import numpy as np

from gridquorum.market.migration.common.state import list_member_sites
from gridquorum.market.migration.copying import Array
from gridquorum.market.migration.layout_3 import Usage
from gridquorum.market.migration.tables_3 import EstimateColumns as Columns
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS


def migrate_usage(
    members: Members,
    unsettled_interval: int,
    span_batches: tuple[Array, ...],
    starts_ms: Array,
    estimated_wh: Array,
    prices: Array,
    due_wh: Array,
    incomplete_counts: Array,
) -> Usage:
    """The arrays are by meter. Bills have assumed `estimated_wh` from `starts_ms` on."""
    settled_ms = unsettled_interval * INTERVAL_MS
    table = np.zeros((len(starts_ms), Columns.COLUMN_COUNT), np.int64)
    table[:, Columns.METER], table[:, Columns.START_MS] = np.arange(len(starts_ms)), starts_ms
    table[:, Columns.END_MS], table[:, Columns.UNCOVERED_MS] = settled_ms, settled_ms - starts_ms
    table[:, Columns.ESTIMATED_WH], table[:, Columns.DUE_WH] = estimated_wh, due_wh
    table[:, Columns.PRICES], table[:, Columns.DISTRICT_PRICE] = prices, prices[:, ELECTRICITY]
    table[list_member_sites(members), Columns.ADDER] = (
        members.parameters.metering.deviation_adder_micros_per_kwh
    )
    table = table[(starts_ms < settled_ms) | due_wh.any(1)]
    # The earlier rules' spans lack IS_OUTAGE.
    span_batches = tuple(np.pad(spans, ((0, 0), (0, 1))) for spans in span_batches)
    return Usage(span_batches, table, starts_ms, incomplete_counts, incomplete_counts)
