"""The current interval's means, as they will be if every meter keeps its latest power.

An interval's energy in quarter Wh is also its mean power in W.
"""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.balancing.balancing import BalancingInput
from gridquorum.market.balancing.coarse_power import compute_coarse_rounding_wh, select_power_w
from gridquorum.market.balancing.drift import sum_deviations_qwh
from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.credit.cases import get_flagged_sites
from gridquorum.market.metering.metering import NEVER_MS
from gridquorum.market.metering.readings import list_last_spans
from gridquorum.market.metering.usage import (
    BOUNDARY_TOLERANCE_MS,
    END_MS,
    START_MS,
    STEPS_WH,
    get_net_wh,
)
from gridquorum.market.topology.limit_flows import (
    get_own_flows,
    list_limit_meters,
    split_directions,
    sum_by_limit,
)
from gridquorum.protocol.registers import ROUNDING_ALLOWANCE_WH
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, QWH_PER_WH, Int64Array

# A site whose meter has missed two periodic readings has no known power.
MAX_READING_AGE_MS: Final = 150_000


class LimitMeters(NamedTuple):
    """By limit: what its own meter projects. The flows are by direction."""

    # If it keeps its latest power, and the least if the corrections that it has yet to show have had effect.
    unchanged_w: Int64Array
    flows_w: Int64Array
    # How much of a flow may be the rounding of its registers.
    resolution_w: Int64Array
    is_known: Mask
    # Whether its latest power is some mix of those before and after a correction.
    is_mixed: Mask


def project_limit_meters(inputs: BalancingInput, interval: int) -> LimitMeters:
    topology, metering, positions = inputs.topology, inputs.metering, inputs.positions
    drift = inputs.balancing.drift
    start_ms, end_ms, meters = (
        interval * INTERVAL_MS,
        (interval + 1) * INTERVAL_MS,
        list_limit_meters(topology),
    )
    last = list_last_spans(metering.table, np.array(meters, np.int64))
    is_known = (last[:, START_MS] >= start_ms - BOUNDARY_TOLERANCE_MS) & (last[:, END_MS] > start_ms)
    parts, meter_count = inputs.list_parts(meters, interval), len(metering.meters)
    energy_wh = sum_rows(parts.net_wh, parts.meters, meter_count)
    rest_ms = INTERVAL_MS - sum_rows(parts.to_ms - parts.from_ms, parts.meters, meter_count)[meters]
    lengths_ms = (last[:, END_MS] - last[:, START_MS]).clip(1)
    power_w = get_net_wh(last[:, STEPS_WH]) * is_known[:, None] * HOUR_MS // lengths_ms[:, None]
    if (rounding_wh := compute_coarse_rounding_wh(metering.table[meters]) * is_known[:, None]).any():
        row_w = positions[interval].power_w.astype(np.int64)
        site_w = drift.corrected_rows.get_rest_power_w(interval, row_w) + drift.trigger.power_w
        expected_w = get_own_flows(topology, sum_by_limit(topology, site_w))
        power_w = select_power_w(rounding_wh, power_w, lengths_ms, expected_w)
    means_w = QWH_PER_WH * energy_wh[meters] + power_w * rest_ms[:, None] // INTERVAL_MS
    resolution_w = ROUNDING_ALLOWANCE_WH * QWH_PER_WH * (1 + rest_ms // lengths_ms)
    flows_w = unchanged_w = split_directions(get_own_flows(topology, means_w))
    is_mixed = np.zeros_like(is_known)
    for change in drift.corrected_rows.changes:
        if (is_unaware := change.find_unaware_spans(last) & is_known).any():
            is_mixed |= is_unaware & (last[:, END_MS] > change.time_ms)
            relief_w = split_directions(sum_by_limit(topology, change.power_w)).clip(max=0)
            flows_w = (
                flows_w + relief_w * is_unaware[:, None, None] * (end_ms - change.time_ms) // INTERVAL_MS
            )
    return LimitMeters(unchanged_w, flows_w, resolution_w, is_known, is_mixed)


def project_site_deviations(inputs: BalancingInput, time_ms: int) -> tuple[Int64Array, Int64Array, Mask]:
    """Return by site the deviations of its mean and of its latest power, and whether they are unknown.

    Both are 0 for the grid connection, where they are unknown, and for a departed site without readings.
    """
    topology, metering = inputs.topology, inputs.metering
    drift, until_ms = inputs.balancing.drift, metering.reported_until_ms[: topology.site_count]
    is_unknown = (until_ms < time_ms - MAX_READING_AGE_MS) | (until_ms == NEVER_MS)
    is_unknown[list(get_flagged_sites(inputs.credit.cases))] = True
    is_unknown[topology.grid_sites] = False
    is_zero = is_unknown.copy()
    # After its final bill a site can buy no flow, so it must not explain one that a limit's meter invents.
    is_unknown[list(topology.get_departed_sites(time_ms // INTERVAL_MS))] = False
    parts = inputs.list_parts(topology.member_sites, time_ms // INTERVAL_MS)
    deviations_qwh = sum_deviations_qwh(drift, parts) + drift.projected_qwh
    # These assume the corrected power from the latest reading on, or the row if the interval has no reading.
    read_ms = np.where(until_ms > time_ms // INTERVAL_MS * INTERVAL_MS, until_ms, time_ms)
    read_ms[topology.grid_sites] = time_ms
    deviations_qwh = deviations_qwh - drift.corrected_rows.sum_premature_changes_qwh(read_ms)
    return deviations_qwh * ~is_zero[:, None], drift.trigger.power_w * ~is_zero[:, None], is_unknown
