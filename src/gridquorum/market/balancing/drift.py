"""The balancing account: drift is counted from readings, and repaid as a shift of the balance target.

Drift is metered minus scheduled energy over all sites but the grid connection. Excess draw is positive and
gives a negative shift: all rows sum to the shift and the grid connection pays for leaving its row, so the
other sites draw less. Every function moves energy between the account's fields and keeps their sum.

Only a correction changes the interval in progress, so any other solve also plans the drift that the sites'
latest power causes until its end. The carried drift has the opposite sign until the readings catch up.
"""

from collections.abc import Collection, Sequence
from typing import Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.balancing import drift_trigger
from gridquorum.market.balancing.confirmed_drift import confirm_drift
from gridquorum.market.balancing.corrected_rows import CorrectedRows, SetPointChange
from gridquorum.market.balancing.drift_trigger import DriftTrigger, SiteArray
from gridquorum.market.balancing.power_bounds import bound_powers
from gridquorum.market.balancing.span_parts import SpanParts
from gridquorum.market.core.arithmetic import PPM, ZERO_PAIR, clip_magnitude, divide_evenly
from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.core.schedule import Correction
from gridquorum.market.core.scheduled_interval import Positions, ScheduledInterval
from gridquorum.market.metering.usage import END_MS, METER, START_MS
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import DriftAccount
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import (
    ELECTRICITY,
    INTERVAL_MS,
    MARKET_COUNT,
    MAX_POWER_W,
    QWH_PER_WH,
    VECTOR_SHAPE,
    Int64Array,
)

REPAYMENT_INTERVAL_COUNT: Final = 8
# Drift beyond what this many intervals can repay at the cap is written off.
MAX_CARRY_INTERVAL_COUNT: Final = 32
# Registers count whole Wh, so a shorter span does not show a power.
MIN_POWER_SPAN_MS: Final = 1000
# A meter whose latest reading precedes the interval by more than this has a backlog.
MAX_READING_LAG_MS: Final = 60_000


class Drift(Record, frozen=True):
    """Tuples are by market, and arrays by site and market."""

    accounts: tuple[DriftAccount, ...]
    # The interval in which drift is being counted, and each site's drift that counts in it.
    interval: int
    counted_qwh: SiteArray
    # What the site's latest power adds until the interval's end.
    projected_qwh: SiteArray
    # The sum of both, as the last solve planned it.
    planned_qwh: SiteArray
    # How much of its cap the site used in each earlier interval that feeds the same shifts, and in all.
    earlier_used_qwh: tuple[SiteArray, ...]
    used_qwh: SiteArray
    trigger: DriftTrigger
    corrected_rows: CorrectedRows
    # As of the latest plan or settled interval. Two consecutive headers would otherwise reveal one reading.
    published_accounts: tuple[DriftAccount, ...] = (DriftAccount(),) * MARKET_COUNT
    # Whether the last solve began with a shift.
    is_shift_requested: tuple[bool, ...] = (False,) * MARKET_COUNT
    # What all site meters and the grid's summed to in the last settled interval: losses and meter errors.
    grid_residual_qwh: int = 0
    # By the interval in which it was counted: what the sites' caps have written off, until it is checked.
    capped_qwh: dict[int, SiteArray] = field(default_factory=dict)


def create_drift(site_count: int) -> Drift:
    """The first block begins an interval, which sets the threshold."""
    zeros, accounts = np.zeros((site_count, MARKET_COUNT), np.int64), (DriftAccount(),) * MARKET_COUNT
    trigger = drift_trigger.create_trigger(site_count)
    return Drift(accounts, -1, zeros, zeros, zeros, (), zeros, trigger, CorrectedRows({}))


def begin_interval(topology: Topology, drift: Drift, interval: int, positions: Positions) -> Drift:
    """Move the caps' window on, set the threshold, and write off what cannot be carried."""
    counted_qwh, planned_qwh, draw_w = drift.counted_qwh, drift.planned_qwh, _get_draw_w(positions, interval)
    # The interval's last solve spread `planned_qwh`, and the next roll spreads the rest one interval later.
    used_qwh = np.abs((counted_qwh, planned_qwh, counted_qwh - planned_qwh)).max(axis=0)
    earlier = (*drift.earlier_used_qwh, used_qwh)[-REPAYMENT_INTERVAL_COUNT:]
    accounts = []
    for market, account in enumerate(drift.accounts):
        max_carry_qwh = MAX_CARRY_INTERVAL_COUNT * _get_shift_cap_w(topology, draw_w, market)
        kept_qwh = clip_magnitude(account.carried_qwh, max_carry_qwh)
        accounts.append(_write_off(account, account.carried_qwh - kept_qwh))
    zeros = np.zeros_like(used_qwh)
    offsets_w = {key: item for key, item in drift.corrected_rows.offsets_w.items() if key in positions}
    return replace(
        drift,
        accounts=tuple(accounts),
        interval=interval,
        counted_qwh=zeros,
        projected_qwh=zeros,
        planned_qwh=zeros,
        earlier_used_qwh=earlier,
        used_qwh=np.sum(earlier, axis=0),
        trigger=drift_trigger.reset_trigger(drift.trigger, compute_thresholds_qwh(topology, draw_w)),
        corrected_rows=CorrectedRows(offsets_w),
    )


def compute_thresholds_qwh(topology: Topology, draw_w: Sequence[int]) -> tuple[int, ...]:
    share_ppm, min_qwh = topology.parameters.drift_threshold_ppm, _get_min_drift_qwh(topology)
    return tuple(max(power_w * share_ppm // PPM, min_qwh) for power_w in draw_w)


def count_drift(
    topology: Topology,
    drift: Drift,
    meter_table: Int64Array,
    spans: Int64Array,
    parts: SpanParts,
    positions: Positions,
    flagged_sites: Collection[int],
    time_ms: int,
) -> Drift:
    """Add member sites' spans, in order of time, and their unsettled `parts`.

    Drift of a flagged site or past a cap is written off.
    """
    start_ms, end_ms = drift.interval * INTERVAL_MS, (drift.interval + 1) * INTERVAL_MS
    sites, reversed_indexes, rows = np.unique(spans[::-1, METER], return_index=True, return_inverse=True)
    last_indexes, rows = len(spans) - 1 - reversed_indexes, rows[::-1]
    deviations_qwh, remainders_wms = (
        sum_rows(item, parts.span_indexes, len(spans)) for item in _compute_deviations(drift, parts)
    )
    last_spans = spans[last_indexes]
    is_believed = ~np.isin(sites, list(flagged_sites))[:, None]
    believed_qwh = sum_rows(deviations_qwh, rows, len(sites)) * is_believed

    old_qwh = drift.counted_qwh[sites]
    drift = _add_drift(topology, drift, positions, sites, believed_qwh, deviations_qwh.sum(axis=0))

    lengths_ms = (last_spans[:, END_MS] - last_spans[:, START_MS]).clip(MIN_POWER_SPAN_MS)
    is_current = is_believed & (last_spans[:, END_MS] > start_ms)[:, None]
    # Without the remainders, a first span of 4 s would add 112 W to every site's power on average.
    deviations_wms = deviations_qwh[last_indexes] * INTERVAL_MS - remainders_wms[last_indexes]
    elapsed_ms = (last_spans[:, END_MS] - start_ms).clip(MIN_POWER_SPAN_MS)
    rows_w = positions[drift.interval].power_w[sites].astype(np.int64) if drift.interval in positions else 0
    power_w, powers = deviations_wms // lengths_ms[:, None], bound_powers(meter_table, sites, rows_w)
    # A coarse meter's deviation is expected to be its mean so far, less what may be an error.
    proved_qwh = powers.remove_errors_qwh(drift.counted_qwh[sites])
    power_w += powers.estimate_errors_w(proved_qwh * INTERVAL_MS // elapsed_ms[:, None] - power_w)
    power_w = is_current * drift.corrected_rows.estimate_deviations_w(
        drift.interval, last_spans, power_w, drift.trigger.power_w[sites]
    )
    projected_qwh = drift.projected_qwh.copy()
    remaining_ms = (end_ms - last_spans[:, END_MS]).clip(0, INTERVAL_MS)
    projected_qwh[sites] = power_w * remaining_ms[:, None] // INTERVAL_MS
    overlaps_ms = spans[:, END_MS].clip(start_ms, end_ms) - spans[:, START_MS].clip(start_ms, end_ms)
    is_new = spans[:, START_MS] >= drift.corrected_rows.time_ms
    durations_ms = sum_rows(overlaps_ms * is_new, rows, len(sites)) * is_believed[:, 0]
    new_qwh = sum_rows(deviations_qwh * is_new[:, None], rows, len(sites)) * is_believed
    new_qwh = np.where(powers.is_coarse, proved_qwh - powers.remove_errors_qwh(old_qwh), new_qwh)
    lagging_sites = sites[last_spans[:, END_MS] < start_ms - MAX_READING_LAG_MS]
    trigger = drift_trigger.record_backlogs(drift.trigger, lagging_sites, time_ms)
    trigger = drift_trigger.record_drift(trigger, sites, new_qwh, durations_ms, power_w, time_ms)
    return replace(drift, projected_qwh=projected_qwh, trigger=trigger)


def sum_deviations_qwh(drift: Drift, parts: SpanParts) -> Int64Array:
    """Return each site's deviation in `parts`, which are all that it has in any corrected interval."""
    first_ms = np.full(len(drift.counted_qwh), INTERVAL_MS)
    np.minimum.at(first_ms, parts.meters, parts.from_ms)
    deviations_qwh, _ = _compute_deviations(drift, parts, first_ms[parts.meters])
    return sum_rows(deviations_qwh, parts.meters, len(drift.counted_qwh))


def record_correction(
    topology: Topology,
    drift: Drift,
    parts: SpanParts,
    old_position: ScheduledInterval,
    positions: Positions,
    correction: Correction,
    flagged_sites: Collection[int],
    time_ms: int,
) -> Drift:
    """Count the current interval's `parts` against the corrected rows. What was traded is no longer drift."""
    interval, position = drift.interval, positions[drift.interval]
    old_row_w, row_w = old_position.power_w.astype(np.int64), position.power_w.astype(np.int64)
    rest_ms = (interval + 1) * INTERVAL_MS - correction.start_ms
    changes_w = correction.compute_changes_w(row_w)
    traded_power_w = correction.power_w - drift.corrected_rows.get_rest_power_w(interval, old_row_w)
    old_qwh = sum_deviations_qwh(drift, parts)
    offsets_w, change = row_w - correction.power_w - changes_w, SetPointChange(time_ms, changes_w)
    added_shift_w = np.subtract(position.shift_w, old_position.shift_w)
    corrected_rows = drift.corrected_rows.add_correction(
        interval, offsets_w, change, added_shift_w, correction.set_points_w + changes_w
    )
    drift = replace(drift, corrected_rows=corrected_rows)
    new_qwh = sum_deviations_qwh(drift, parts._replace(rows_w=row_w[parts.meters]))
    counted_qwh = drift.counted_qwh
    is_traded = correction.expected_w != old_row_w
    # A part of the old deviation may have been written off.
    removed_qwh = np.where(is_traded, old_qwh.clip(counted_qwh.clip(max=0), counted_qwh.clip(0)), old_qwh)
    believed_qwh = new_qwh - removed_qwh
    believed_qwh[list(flagged_sites)] = 0
    sites = np.arange(len(row_w))
    if interval in drift.capped_qwh:
        drift = replace(
            drift, capped_qwh=drift.capped_qwh | {interval: drift.capped_qwh[interval] * ~is_traded}
        )
    drift = _add_drift(topology, drift, positions, sites, believed_qwh, (new_qwh - old_qwh).sum(axis=0))
    trigger = drift_trigger.record_trades(drift.trigger, is_traded, traded_power_w, time_ms)
    projected_qwh = np.where(is_traded, trigger.power_w * rest_ms // INTERVAL_MS, drift.projected_qwh)
    # A shift that a correction adds covers a flow outside the rows, so it repays no carried drift.
    accounts = tuple(map(_write_off, drift.accounts, added_shift_w.tolist()))
    return replace(drift, accounts=accounts, projected_qwh=projected_qwh, trigger=trigger)


def plan_shift(
    topology: Topology, drift: Drift, positions: Positions, time_ms: int, is_shifted: Mask | bool = True
) -> tuple[Drift, Int64Array]:
    """Return the target of a solve that starts now: the shifts in force less equal shares of new drift.

    `is_shifted` is by site and market. A correction trades the current interval's drift of the others.
    """
    limits_qwh = np.maximum(_compute_limits_qwh(topology, drift, positions), np.abs(drift.counted_qwh))
    planned_qwh = (drift.counted_qwh + drift.projected_qwh).clip(-limits_qwh, limits_qwh) * is_shifted
    projected_qwh = (planned_qwh - drift.counted_qwh).sum(axis=0).tolist()
    shift_w = np.zeros(VECTOR_SHAPE, np.int64)
    for market, account in enumerate(drift.accounts):
        new_qwh = account.carried_qwh + projected_qwh[market]
        new_qwh *= abs(new_qwh) >= _get_min_drift_qwh(topology)
        for column, share_qwh in enumerate(divide_evenly(new_qwh, REPAYMENT_INTERVAL_COUNT)):
            if position := positions.get(time_ms // INTERVAL_MS + 1 + column):
                min_w, max_w = _compute_shift_bounds(topology, position, market)
                shift_w[market, column] = min(max(position.shift_w[market] - share_qwh, min_w), max_w)
    return replace(
        drift,
        planned_qwh=planned_qwh,
        trigger=drift_trigger.record_solve(drift.trigger, time_ms),
        is_shift_requested=tuple(bool(row.any()) for row in shift_w),
    ), shift_w


def record_shifts(drift: Drift, positions: Positions, shift_w: Int64Array) -> Drift:
    """Account for a newly published plan. A market whose shift was infeasible writes its drift off."""
    accounts = []
    for market, account in enumerate(drift.accounts):
        scheduled_qwh = -sum(position.shift_w[market] for position in positions.values())
        carried_qwh = account.carried_qwh + account.scheduled_qwh - scheduled_qwh
        account = replace(account, scheduled_qwh=scheduled_qwh, carried_qwh=carried_qwh)
        is_dropped = drift.is_shift_requested[market] and not shift_w[market].any()
        accounts.append(_write_off(account, carried_qwh if is_dropped else 0))
    return replace(drift, accounts=tuple(accounts), published_accounts=tuple(accounts))


def restore_confirmed_drift(
    topology: Topology, drift: Drift, interval: int, row_w: Int64Array, meter_w: Int64Array, is_unknown: Mask
) -> Drift:
    """Carry what the caps have written off, as far as other meters confirm it in the settled `interval`.

    An interval's last readings are counted in a later one, whose remainder waits for its own settlement.
    """
    if not drift.capped_qwh:
        return drift
    items_qwh = np.stack(list(drift.capped_qwh.values()))
    capped_qwh, later_qwh = items_qwh.sum(0), items_qwh[np.array(list(drift.capped_qwh)) > interval].sum(0)
    checked_qwh, confirmed_qwh = confirm_drift(topology, capped_qwh, row_w, meter_w, is_unknown)
    rest_qwh = (capped_qwh - checked_qwh).clip(later_qwh.clip(max=0), later_qwh.clip(0))
    accounts = tuple(map(_write_off, drift.accounts, (-confirmed_qwh).tolist()))
    return replace(
        drift,
        accounts=accounts,
        published_accounts=accounts,
        capped_qwh={drift.interval: rest_qwh} if rest_qwh.any() else {},
    )


def count_late_drift(
    topology: Topology, drift: Drift, parts: SpanParts, positions: Positions, flagged_sites: Collection[int]
) -> Drift:
    """Add the drift of `parts` in settled intervals. It starts no solve, and the next one spreads it."""
    sites, late_qwh = np.unique(parts.meters), sum_deviations_qwh(drift, parts)
    believed_qwh = late_qwh[sites] * ~np.isin(sites, list(flagged_sites))[:, None]
    counted = _add_drift(topology, drift, positions, sites, believed_qwh, late_qwh.sum(0))
    # The other meters of a later interval cannot confirm what the caps write off.
    return replace(counted, capped_qwh=drift.capped_qwh)


def record_repayment(
    topology: Topology, drift: Drift, position: ScheduledInterval, meter_w: Int64Array
) -> Drift:
    """Account for a settled interval; `meter_w` has the mean powers by meter.

    The grid's meter shows a repayment as less import than the last unshifted plan had. The interval's own
    new drift, and the losses as the previous interval showed them, are taken out first.
    """
    accounts = [
        replace(
            account, repaid_qwh=account.repaid_qwh - shift_w, scheduled_qwh=account.scheduled_qwh + shift_w
        )
        for account, shift_w in zip(drift.accounts, position.shift_w, strict=True)
    ]
    members, metered_qwh = topology.member_sites, meter_w[: topology.site_count, ELECTRICITY]
    if topology.grid_sites and position.shift_w[ELECTRICITY]:
        new_drift_qwh = int((metered_qwh[members] - position.power_w[members, ELECTRICITY]).sum())
        saved_import_qwh = int(metered_qwh[topology.grid_sites].sum()) - position.unshifted_grid_w
        account = accounts[ELECTRICITY]
        shown_qwh = saved_import_qwh + new_drift_qwh - drift.grid_residual_qwh
        accounts[ELECTRICITY] = replace(account, grid_repaid_qwh=account.grid_repaid_qwh + shown_qwh)
    return replace(
        drift,
        accounts=tuple(accounts),
        published_accounts=tuple(accounts),
        grid_residual_qwh=int(metered_qwh.sum()),
    )


def _add_drift(
    topology: Topology,
    drift: Drift,
    positions: Positions,
    sites: Int64Array,
    believed_qwh: Int64Array,
    totals_qwh: Int64Array,
) -> Drift:
    """Add `totals_qwh` to the accounts. Only `believed_qwh`, within the caps of `sites`, is carried."""
    limits_qwh = _compute_limits_qwh(topology, drift, positions, sites)
    previous_qwh = drift.counted_qwh[sites]
    lowest_qwh = np.minimum(drift.planned_qwh[sites].clip(0) - limits_qwh, previous_qwh)
    highest_qwh = np.maximum(drift.planned_qwh[sites].clip(max=0) + limits_qwh, previous_qwh)
    counted_qwh = drift.counted_qwh.copy()
    counted_qwh[sites] = (previous_qwh + believed_qwh).clip(lowest_qwh, highest_qwh)
    added_qwh = (counted_qwh[sites] - previous_qwh).sum(axis=0)
    accounts = tuple(
        _write_off(
            replace(account, drift_qwh=account.drift_qwh + total, carried_qwh=account.carried_qwh + total),
            total - added,
        )
        for account, total, added in zip(drift.accounts, totals_qwh.tolist(), added_qwh.tolist(), strict=True)
    )
    if (excess_qwh := previous_qwh + believed_qwh - counted_qwh[sites]).any():
        capped_qwh = drift.capped_qwh.get(drift.interval, np.zeros_like(counted_qwh)).copy()
        capped_qwh[sites] += excess_qwh
        drift = replace(drift, capped_qwh=drift.capped_qwh | {drift.interval: capped_qwh})
    return replace(drift, accounts=accounts, counted_qwh=counted_qwh)


def _compute_shift_bounds(topology: Topology, position: ScheduledInterval, market: int) -> tuple[int, int]:
    """In a shortage or under congestion, the grid connection would buy a further shift back at a loss."""
    cap_w = _get_shift_cap_w(topology, position.draw_w, market)
    old_w = clip_magnitude(position.shift_w[market], cap_w)
    grid_w = position.congested_grid_w if market == ELECTRICITY else 0
    is_scarce = grid_w < 0 or 0 < position.price_caps[market] <= position.shadow_prices[market]
    return min(old_w, 0) if grid_w > 0 else -cap_w, max(old_w, 0) if is_scarce else cap_w


def _get_shift_cap_w(topology: Topology, draw_w: Sequence[int], market: int) -> int:
    """The members of a shared limit buy from their own suppliers, so the district has no energy to repay."""
    if market == ELECTRICITY and topology.shared_limit_site is not None:
        return 0
    return min(draw_w[market] * topology.parameters.shift_cap_ppm // PPM, MAX_POWER_W)


def _write_off(account: DriftAccount, energy_qwh: int) -> DriftAccount:
    return replace(
        account,
        carried_qwh=account.carried_qwh - energy_qwh,
        written_off_qwh=account.written_off_qwh + energy_qwh,
    )


def _get_draw_w(positions: Positions, interval: int) -> tuple[int, ...]:
    return positions[interval].draw_w if interval in positions else ZERO_PAIR


def _get_min_drift_qwh(topology: Topology) -> int:
    """Less than the balance tolerance for one interval would vanish in that tolerance."""
    return max(topology.members.parameters.balance_tolerance_w, 1)


def _compute_limits_qwh(
    topology: Topology, drift: Drift, positions: Positions, sites: Int64Array | slice = slice(None)
) -> Int64Array:
    """Return what is left of each site's cap."""
    parameters = topology.parameters
    caps_w = [
        max(power_w * parameters.meter_shift_cap_ppm // PPM, parameters.min_meter_shift_cap_w)
        for power_w in _get_draw_w(positions, drift.interval)
    ]
    return (REPAYMENT_INTERVAL_COUNT * np.array(caps_w, np.int64) - drift.used_qwh[sites]).clip(0)


def _compute_deviations(
    drift: Drift, parts: SpanParts, first_ms: Int64Array | int = 0
) -> tuple[Int64Array, Int64Array]:
    """Return each part's metered minus scheduled energy. Its site's readings begin at `first_ms`.

    The second array has the scheduled energy, in W ms, that rounding to quarter Wh has left out.
    """
    power_w, from_ms, to_ms = parts.rows_w, parts.from_ms[:, None], parts.to_ms[:, None]
    scheduled_qwh = power_w * to_ms // INTERVAL_MS - power_w * from_ms // INTERVAL_MS
    deviations_qwh = QWH_PER_WH * parts.net_wh - scheduled_qwh
    remainders_wms = power_w * (to_ms - from_ms) - scheduled_qwh * INTERVAL_MS
    # The first part is due a corrected row's whole offset, even if it begins within the interval.
    from_ms = from_ms * (parts.from_ms > first_ms)[:, None]
    for interval in drift.corrected_rows.offsets_w:
        rows = parts.intervals == interval
        deviations_qwh[rows] -= drift.corrected_rows.compute_offsets_qwh(
            interval, parts.meters[rows], from_ms[rows], to_ms[rows]
        )
    return deviations_qwh, remainders_wms
