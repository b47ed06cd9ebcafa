"""Gives the meters without readings what their balance leaves unexplained.

Two readings do not show when the energy between them flowed, so a site could draw at a high price and
withhold those between. The next meter up shows that energy. The silent meters of a balance share it by their
slack, and a gap that readings enclose keeps its total. A silent check meter passes its share on to its own
balance, so the meters are adjusted from the district downwards.

A gap that began in a final day keeps its total together with its late energy. So the late energy is what the
balances do not place in the open days.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.installations import NO_INDEX
from gridquorum.market.metering.network import MeterNetwork, add_by_node, spread_nodes
from gridquorum.market.metering.series import ABOVE, BELOW, Series
from gridquorum.market.reconciliation.glitches import Repair
from gridquorum.market.reconciliation.residuals import Residuals, find_gap_starts, sum_gaps
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import Int64Array

_FRACTION_BITS: Final = 20


class Adjustments(NamedTuple):
    series: Series
    residuals: Residuals
    # As `record_adjustments` takes them.
    moved_wh: Int64Array
    added_wh: Int64Array
    # By meter and market.
    late_wh: Int64Array


def adjust_series(
    network: MeterNetwork,
    residuals: Residuals,
    repairs: Sequence[Repair],
    has_case: Mask,
    meters: Int64Array,
    series: Series,
    late_wh: Int64Array,
) -> Adjustments:
    """Return the final series of the sorted `meters`. `has_case` is by node. `residuals` lack `repairs`."""
    moved_wh, added_wh = _share_excess(network, residuals, has_case, meters, series, late_wh)
    taken_wh = moved_wh.sum(2)
    upstream_nodes, changes_wh = network.upstream_nodes[meters], moved_wh + added_wh
    if meters[0] >= network.site_count:
        residuals = replace(residuals, excess_wh=residuals.excess_wh.copy())
        add_by_node(residuals.excess_wh, upstream_nodes, changes_wh)
    # An upstream meter's prior is already the other meters' energy.
    is_substituted = (changes_wh != 0) | series.is_unmeasured & (upstream_nodes != NO_INDEX)[..., None]
    quality = np.where(is_substituted, Quality.SUBSTITUTED, series.quality)
    for repair in repairs:
        row = min(int(np.searchsorted(meters, repair.meter)), len(meters) - 1)
        if meters[row] == repair.meter:
            moved_wh[row, repair.market] += repair.changes_wh
            quality[row, repair.market, repair.changes_wh != 0] = Quality.REPAIRED
    net_wh = series.net_wh + moved_wh + added_wh
    gross_wh = series.gross_wh - np.abs(series.net_wh) + np.abs(net_wh)
    moved_wh[..., 0] -= taken_wh
    series = series._replace(net_wh=net_wh, gross_wh=gross_wh, quality=quality)
    return Adjustments(series, residuals, moved_wh, added_wh, late_wh - taken_wh)


def find_continued_gaps(series: Series, late_wh: Int64Array) -> Mask:
    """Return by meter, market and interval the enclosed gap whose earlier part `late_wh` is."""
    is_continued = (late_wh != 0) & (series.quality[..., 0] == Quality.INTERPOLATED)
    is_continued &= ~series.has_reading[..., 0]
    return np.asarray(is_continued[..., None] & (find_gap_starts(series.is_open).cumsum(2) == 1))


def _share_excess(
    network: MeterNetwork,
    residuals: Residuals,
    has_case: Mask,
    meters: Int64Array,
    series: Series,
    late_wh: Int64Array,
) -> tuple[Int64Array, Int64Array]:
    nodes = network.downstream_nodes[meters]
    excess_wh = spread_nodes(residuals.excess_wh, nodes) * ~has_case[nodes, None] * series.is_unmeasured
    is_large = np.abs(excess_wh) > spread_nodes(residuals.threshold_wh, nodes)
    if not is_large.any():
        return np.zeros_like(excess_wh), np.zeros_like(excess_wh)
    # By ABOVE and BELOW.
    shares_wh = [
        np.minimum(
            slack_wh, _scale_values((sign * excess_wh).clip(0), slack_wh, spread_nodes(total_wh, nodes))
        )
        for sign, slack_wh, total_wh in zip((1, -1), series.slack_wh, residuals.slack_wh, strict=True)
    ]
    added_wh = (shares_wh[ABOVE] - shares_wh[BELOW]) * (is_large & (series.quality == Quality.ESTIMATED))
    # One large residual leaves many small opposite ones in the rest of its gap.
    is_moved = series.quality == Quality.INTERPOLATED
    is_moved &= sum_gaps((is_large & is_moved).astype(np.int64), series.is_open) > 0
    shares_wh = [item * is_moved for item in shares_wh]
    totals_wh = [sum_gaps(item, series.is_open) for item in shares_wh]
    # The late energy takes what the gap's intervals do not offset. Beside another silent meter, whose excess
    # this may be, it only shrinks.
    is_shared = (series.slack_wh != np.stack([spread_nodes(item, nodes) for item in residuals.slack_wh])).any(
        0
    )
    is_sole = sum_gaps((is_shared & is_moved).astype(np.int64), series.is_open) == 0
    surplus_wh, late_wh = totals_wh[ABOVE] - totals_wh[BELOW], late_wh[..., None]
    taken_wh = np.where(is_sole, surplus_wh, surplus_wh.clip(late_wh.clip(max=0), late_wh.clip(0)))
    taken_wh *= find_continued_gaps(series, late_wh[..., 0])
    rises_wh, falls_wh = (
        _scale_values(item, np.minimum(*totals_wh) + (sign * taken_wh).clip(0), total_wh)
        for sign, item, total_wh in zip((1, -1), shares_wh, totals_wh, strict=True)
    )
    remainders_wh = sum_gaps(rises_wh - falls_wh, series.is_open) - taken_wh
    return rises_wh - falls_wh - remainders_wh * find_gap_starts(series.is_open), added_wh


def _scale_values(values: Int64Array, parts: Int64Array, wholes: Int64Array) -> Int64Array:
    """Multiply by fractions of at most 1, to six digits."""
    fractions = (np.minimum(parts, wholes) << _FRACTION_BITS) // wholes.clip(1)
    return np.asarray(values * fractions >> _FRACTION_BITS)
