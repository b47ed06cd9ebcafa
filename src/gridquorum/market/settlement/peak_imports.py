"""How far the other meters confirm a grid connection's import, which may be billed as a peak.

A peak is never refunded, so an import waits for their late readings, and for a high value to be taken back.
"""

from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.tariffs import GridTerms
from gridquorum.market.metering import estimates
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.meter_table import GLITCH_START_MS, UNDONE_TIMES_MS, UNDONE_WH
from gridquorum.market.metering.metering import Metering
from gridquorum.market.metering.register_checks import MAX_GLITCH_MS, compute_rounding_wh
from gridquorum.market.metering.usage import METER, START_MS, Usage
from gridquorum.market.reconciliation.gap_checks import bound_import_wh
from gridquorum.market.settlement.positions import Position
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, QWH_PER_WH

# After this, a meter without readings counts with its whole connection, so that it withholds no charge.
MAX_WAIT_INTERVAL_COUNT: Final = HORIZON // 2
_SUPPLY_REGISTER: Final = 2 * ELECTRICITY + 1


class PeakLimits(NamedTuple):
    """What the district accepts of a grid connection's peak in one interval."""

    approved_micros_per_kw: int
    # The most that the other meters can have drawn, and by how much an honest meter's import may exceed it.
    drawn_w: int
    tolerance_w: int


class Import(Record, frozen=True):
    site: int
    interval: int
    terms: GridTerms
    limits: PeakLimits
    power_w: int


class Imports(Record, frozen=True):
    # Those that are not billed yet. They are billed in order, because a declared base follows earlier peaks.
    queue: tuple[Import, ...] = ()
    # By interval: the part of `drawn_w` that late readings have withdrawn, or still can.
    slacks_w: dict[int, int] = field(default_factory=dict)
    # Those of its intervals for which readings are still awaited.
    awaited_intervals: tuple[int, ...] = ()


def record_imports(
    topology: Topology, old: Imports, metering: Metering, position: Position, deliveries: IntervalEnergy
) -> tuple[Imports, dict[int, PeakLimits]]:
    """Add the imports and the late readings of `deliveries`. Also return its interval's limits by site."""
    slacks_w, limits_by_site = _correct_slacks(topology, old.slacks_w, metering, deliveries), {}
    micros_per_kw = topology.members.parameters.billing.peak_charge_micros_per_kw
    is_late = deliveries.uncovered_ms > 0
    is_late[topology.grid_sites] = False
    as_estimated = deliveries._replace(is_estimated=deliveries.is_estimated & ~is_late)
    for site in position.rents:
        drawn_wh, tolerance_wh = bound_import_wh(topology, deliveries, metering.table, site)
        # Later readings may show a finer resolution, so `confirm_import` adds the rounding.
        tolerance_wh -= _sum_rounding_wh(topology, metering)
        limits_by_site[site] = PeakLimits(micros_per_kw, QWH_PER_WH * drawn_wh, QWH_PER_WH * tolerance_wh)
        if is_late.any():
            estimated_wh, _ = bound_import_wh(topology, as_estimated, metering.table, site)
            slacks_w[deliveries.interval] = QWH_PER_WH * (drawn_wh - estimated_wh)
    queue = (*old.queue, *_iterate_imports(position, deliveries, limits_by_site))
    intervals = {item.interval for item in queue} | _find_awaited_intervals(metering, topology.grid_sites)
    awaited = _find_awaited_intervals(metering, topology.district_meters)
    intervals -= {item for item in awaited if deliveries.interval - item >= MAX_WAIT_INTERVAL_COUNT}
    slacks_w = {interval: slack_w for interval, slack_w in slacks_w.items() if interval in intervals}
    return Imports(queue, slacks_w, tuple(sorted(awaited.intersection(slacks_w)))), limits_by_site


def confirm_import(
    topology: Topology, imports: Imports, metering: Metering, item: Import, interval: int
) -> tuple[int, bool]:
    """Return the confirmed power of `item` at the bills of `interval`, and whether that is final."""
    start_ms, undone_ms = item.interval * INTERVAL_MS, metering.table[:, UNDONE_TIMES_MS + _SUPPLY_REGISTER]
    is_undone = (start_ms < undone_ms) & (undone_ms <= start_ms + INTERVAL_MS + MAX_GLITCH_MS)
    # The sites of a feeder count too, because they bound a check meter without readings.
    is_undone[topology.grid_sites] = False
    undone_wh = int(metering.table[is_undone, UNDONE_WH + _SUPPLY_REGISTER].sum())
    drawn_w = item.limits.drawn_w - imports.slacks_w.get(item.interval, 0) + QWH_PER_WH * undone_wh
    is_awaited = item.interval in imports.awaited_intervals
    if item.power_w <= drawn_w + item.limits.tolerance_w + QWH_PER_WH * _sum_rounding_wh(topology, metering):
        return item.power_w, not is_awaited
    return drawn_w, not is_awaited and (interval - item.interval) * INTERVAL_MS >= MAX_GLITCH_MS


def record_peak_limits(usage: Usage, interval: int, limits_by_site: dict[int, PeakLimits]) -> Usage:
    """Keep the limits of `interval` with its estimates, so that late readings are billed as timely ones."""
    table, is_newest = usage.estimates.copy(), estimates.find_newest_rows(usage.estimates, interval)
    for site, limits in limits_by_site.items():
        table[is_newest & (table[:, METER] == site), estimates.PEAK_LIMITS] = limits
    return replace(usage, estimates=table)


def _correct_slacks(
    topology: Topology, old_slacks_w: dict[int, int], metering: Metering, deliveries: IntervalEnergy
) -> dict[int, int]:
    """Late readings that do not show an interval's exact energy withdraw nothing."""
    slacks_w, corrections = dict(old_slacks_w), deliveries.corrections
    meters, starts_ms = corrections.estimates[:, METER], corrections.estimates[:, START_MS]
    misses_boundaries = (deliveries.uncertain_ms > 0) & (deliveries.uncovered_ms == 0)
    is_inexact = (corrections.is_ended & ~corrections.is_measured) | misses_boundaries[meters]
    is_inexact |= metering.table[meters, GLITCH_START_MS] > starts_ms - INTERVAL_MS
    intervals = starts_ms // INTERVAL_MS
    is_relevant = np.isin(meters, topology.district_meters) & np.isin(intervals, list(slacks_w))
    for row in np.flatnonzero(is_relevant).tolist():
        slacks_w[int(intervals[row])] -= QWH_PER_WH * int(corrections.energy_wh[row, ELECTRICITY])
    for interval in set(intervals[is_relevant & is_inexact].tolist()):
        del slacks_w[interval]
    return slacks_w


def _sum_rounding_wh(topology: Topology, metering: Metering) -> int:
    meters = topology.district_meters + topology.grid_sites
    return int(compute_rounding_wh(metering.table[meters])[:, ELECTRICITY].sum())


def _find_awaited_intervals(metering: Metering, meters: list[int]) -> set[int]:
    rows = metering.usage.estimates
    is_awaited = estimates.find_awaited_rows(rows) & np.isin(rows[:, METER], meters)
    return set((rows[is_awaited, START_MS] // INTERVAL_MS).tolist())


def _iterate_imports(
    position: Position, deliveries: IntervalEnergy, limits_by_site: dict[int, PeakLimits]
) -> Iterator[Import]:
    """Yield the import of each interval that is now wholly covered."""
    corrections = deliveries.corrections
    rows = corrections.estimates
    is_covered = rows[:, estimates.RENT].any(1) & (rows[:, estimates.UNCOVERED_MS] == 0)
    for row, energy_wh in zip(rows[is_covered], corrections.energy_wh[is_covered], strict=True):
        power_w = row[estimates.ROW_W] + row[estimates.DEVIATION_QWH] + QWH_PER_WH * energy_wh
        terms = GridTerms(*row[estimates.RENT][1:].tolist())
        limits = PeakLimits(*row[estimates.PEAK_LIMITS].tolist())
        yield Import(
            int(row[METER]), int(row[START_MS]) // INTERVAL_MS, terms, limits, -int(power_w[ELECTRICITY])
        )
    for site, rent in position.rents.items():
        if not deliveries.uncovered_ms[site]:
            import_w = -QWH_PER_WH * int(deliveries.net_wh[site, ELECTRICITY])
            yield Import(site, deliveries.interval, rent.terms, limits_by_site[site], import_w)
