"""The balancing account: drift is counted from readings, and repaid as a shift of the balance target.

Drift is metered minus scheduled energy over all sites but the grid connection. Excess draw is positive and
gives a negative shift: all rows sum to the shift and the grid connection pays for leaving its row, so the
other sites draw less. Every function moves energy between the account's fields and keeps their sum.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arithmetic import (
    PPM,
    clip_magnitude,
    divide_evenly,
    pack_array,
    pack_zeros,
    unpack_array,
)
from gridquorum.market.columns import PackedBySite
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.delivery import Span, get_net_wh
from gridquorum.market.metering.drift_detection import (
    Detector,
    get_min_drift_qwh,
    record_drift,
    update_threshold,
)
from gridquorum.market.settlement.positions import Position
from gridquorum.protocol.bills import DriftAccount
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import (
    ELECTRICITY,
    INTERVAL_MS,
    MARKET_COUNT,
    QWH_PER_WH,
    VECTOR_SHAPE,
    Int64Array,
)

REPAYMENT_INTERVAL_COUNT: Final = 8
# Drift that is counted in an interval is planned in it or in the next, so nine intervals feed one shift.
CAP_WINDOW_INTERVAL_COUNT: Final = REPAYMENT_INTERVAL_COUNT + 1
# Drift beyond what this many intervals can repay at the cap is written off.
MAX_CARRY_INTERVAL_COUNT: Final = 32
MAX_SHIFT_W: Final = (1 << 31) - 1
# Registers count whole Wh, so a shorter span does not show a power.
MIN_POWER_SPAN_MS: Final = 1000


class Drift(Record, frozen=True):
    """Tuples are by market, packed arrays by site and market."""

    accounts: tuple[DriftAccount, ...]
    # The interval in which drift is being counted, and each meter's drift that counts in it.
    interval: int
    packed_counted_qwh: PackedBySite
    # The magnitudes of that in the cap's earlier intervals, and their sum.
    packed_earlier_qwh: tuple[PackedBySite, ...]
    packed_used_qwh: PackedBySite
    detector: Detector
    # Whether the last solve began with a shift.
    is_shift_requested: tuple[bool, ...] = (False,) * MARKET_COUNT
    # What all site meters and the grid's summed to in the last settled interval: losses and meter errors.
    grid_residual_qwh: int = 0


def create_drift(topology: Topology) -> Drift:
    zeros = pack_zeros(topology.site_count * MARKET_COUNT)
    accounts = (DriftAccount(),) * MARKET_COUNT
    return Drift(accounts, topology.genesis.first_interval - 1, zeros, (), zeros, Detector({}))


def _compute_deviation_qwh(site: int, span: Span, positions: Mapping[int, Position]) -> list[int]:
    """Return metered minus scheduled energy in those parts of `span` that are scheduled and unsettled."""
    deviation_qwh = [0] * MARKET_COUNT
    intervals = range(span.start_ms // INTERVAL_MS, (span.end_ms - 1) // INTERVAL_MS + 1)
    for interval in intervals if len(intervals) <= len(positions) else positions:
        if interval in intervals and (position := positions.get(interval)):
            start_ms = interval * INTERVAL_MS
            scheduled = Span(start_ms, start_ms + INTERVAL_MS, tuple(position.power_w[site].tolist()))
            scheduled_qwh = scheduled.cut(span.start_ms, span.end_ms)
            for market, metered_wh in enumerate(get_net_wh(span.cut(start_ms, scheduled.end_ms))):
                deviation_qwh[market] += QWH_PER_WH * metered_wh - scheduled_qwh[market]
    return deviation_qwh


def count_drift(
    topology: Topology,
    drift: Drift,
    spans: Sequence[tuple[int, Span]],
    positions: Mapping[int, Position],
    flagged_sites: Collection[int],
    draw_w: Sequence[int],
) -> Drift:
    """Add the deviation of each site's spans, which are in order of time.

    What exceeds a site's cap, or comes from a flagged site, is written off.
    """
    parameters = topology.parameters
    last_spans = {site: index for index, (site, _) in enumerate(spans)}
    sites, last_indexes = list(last_spans), list(last_spans.values())
    deviations_qwh = np.array([_compute_deviation_qwh(*pair, positions) for pair in spans], np.int64)
    reported_qwh = np.zeros((topology.site_count, MARKET_COUNT), np.int64)
    np.add.at(reported_qwh, [site for site, _ in spans], deviations_qwh)
    reported_qwh = reported_qwh[sites]
    caps_w = [
        max(power_w * parameters.meter_shift_cap_ppm // PPM, parameters.min_meter_shift_cap_w)
        for power_w in draw_w
    ]
    used_qwh = unpack_array(drift.packed_used_qwh, MARKET_COUNT)[sites]
    counted_qwh = unpack_array(drift.packed_counted_qwh, MARKET_COUNT).copy()
    previous_qwh = counted_qwh[sites]
    limits_qwh = np.maximum(REPAYMENT_INTERVAL_COUNT * np.array(caps_w) - used_qwh, np.abs(previous_qwh))
    is_believed = np.array([[site not in flagged_sites] for site in sites])
    counted_qwh[sites] = np.clip(previous_qwh + reported_qwh * is_believed, -limits_qwh, limits_qwh)
    added = (counted_qwh[sites] - previous_qwh).sum(axis=0).tolist()
    lengths_ms = np.array([[max(span.end_ms - span.start_ms, MIN_POWER_SPAN_MS)] for _, span in spans])
    power_w = (deviations_qwh * INTERVAL_MS // lengths_ms)[last_indexes] * (
        counted_qwh[sites] != previous_qwh
    )
    accounts = tuple(
        replace(
            account,
            drift_qwh=account.drift_qwh + total_qwh,
            carried_qwh=account.carried_qwh + added_qwh,
            written_off_qwh=account.written_off_qwh + total_qwh - added_qwh,
        )
        for account, total_qwh, added_qwh in zip(
            drift.accounts, reported_qwh.sum(axis=0).tolist(), added, strict=True
        )
    )
    detector = record_drift(
        drift.detector, added, dict(zip(sites, map(tuple, power_w.tolist()), strict=True))
    )
    return replace(drift, accounts=accounts, packed_counted_qwh=pack_array(counted_qwh), detector=detector)


def begin_interval(topology: Topology, drift: Drift, interval: int, position: Position | None) -> Drift:
    """Move the cap's window on, set the threshold, and write off what cannot be carried."""
    counted_qwh = unpack_array(drift.packed_counted_qwh, MARKET_COUNT)
    earlier = (*drift.packed_earlier_qwh, pack_array(np.abs(counted_qwh)))[1 - CAP_WINDOW_INTERVAL_COUNT :]
    accounts = []
    for market, account in enumerate(drift.accounts):
        max_carry_qwh = MAX_CARRY_INTERVAL_COUNT * _get_shift_cap_w(
            topology, position.draw_w[market] if position else 0
        )
        accounts.append(
            _write_off(account, account.carried_qwh - clip_magnitude(account.carried_qwh, max_carry_qwh))
        )
    return replace(
        drift,
        accounts=tuple(accounts),
        interval=interval,
        packed_counted_qwh=pack_zeros(counted_qwh.size),
        packed_earlier_qwh=earlier,
        packed_used_qwh=pack_array(unpack_array(b"".join(earlier), counted_qwh.size).sum(axis=0)),
        detector=update_threshold(topology, drift.detector, counted_qwh.sum(axis=0).tolist(), position),
    )


def plan_shift(
    topology: Topology, drift: Drift, positions: Mapping[int, Position], first_interval: int
) -> Int64Array:
    """Return a solve's target: the shifts in force less equal shares of the carried drift, capped."""
    shift_w = np.zeros(VECTOR_SHAPE, np.int64)
    for market, account in enumerate(drift.accounts):
        carried_qwh = account.carried_qwh if abs(account.carried_qwh) >= get_min_drift_qwh(topology) else 0
        for column, share_qwh in enumerate(divide_evenly(carried_qwh, REPAYMENT_INTERVAL_COUNT)):
            if position := positions.get(first_interval + column):
                cap_w = _get_shift_cap_w(topology, position.draw_w[market])
                shift_w[market, column] = clip_magnitude(position.shift_w[market] - share_qwh, cap_w)
    return shift_w


def record_shifts(drift: Drift, positions: Mapping[int, Position], shift_w: Int64Array) -> Drift:
    """Account for a newly published plan. A market whose shift was infeasible writes its drift off."""
    accounts = []
    for market, account in enumerate(drift.accounts):
        scheduled_qwh = -sum(position.shift_w[market] for position in positions.values())
        carried_qwh = account.carried_qwh + account.scheduled_qwh - scheduled_qwh
        account = replace(account, scheduled_qwh=scheduled_qwh, carried_qwh=carried_qwh)
        is_dropped = drift.is_shift_requested[market] and not shift_w[market].any()
        accounts.append(_write_off(account, carried_qwh if is_dropped else 0))
    return replace(drift, accounts=tuple(accounts))


def record_repayment(topology: Topology, drift: Drift, position: Position, metered_wh: Int64Array) -> Drift:
    """Account for a settled interval; `metered_wh` is by site and market.

    The grid's meter shows a repayment as less import than the last unshifted plan had. The interval's own
    new drift, and the losses as the previous interval showed them, are taken out first.
    """
    accounts = [
        replace(
            account, repaid_qwh=account.repaid_qwh - shift_w, scheduled_qwh=account.scheduled_qwh + shift_w
        )
        for account, shift_w in zip(drift.accounts, position.shift_w, strict=True)
    ]
    metered_qwh, members = QWH_PER_WH * metered_wh[:, ELECTRICITY], topology.member_sites
    if topology.grid_sites and position.shift_w[ELECTRICITY]:
        new_drift_qwh = int((metered_qwh[members] - position.power_w[members, ELECTRICITY]).sum())
        saved_import_qwh = int(metered_qwh[topology.grid_sites].sum()) - position.unshifted_grid_w
        account = accounts[ELECTRICITY]
        shown_qwh = saved_import_qwh + new_drift_qwh - drift.grid_residual_qwh
        accounts[ELECTRICITY] = replace(account, grid_repaid_qwh=account.grid_repaid_qwh + shown_qwh)
    return replace(drift, accounts=tuple(accounts), grid_residual_qwh=int(metered_qwh.sum()))


def _get_shift_cap_w(topology: Topology, draw_w: int) -> int:
    return min(draw_w * topology.parameters.shift_cap_ppm // PPM, MAX_SHIFT_W)


def _write_off(account: DriftAccount, energy_qwh: int) -> DriftAccount:
    return replace(
        account,
        carried_qwh=account.carried_qwh - energy_qwh,
        written_off_qwh=account.written_off_qwh + energy_qwh,
    )
