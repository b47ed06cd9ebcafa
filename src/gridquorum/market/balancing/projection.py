"""The current interval's means, as they will be if every meter keeps its latest power.

An interval's energy in quarter Wh is also its mean power in W.
"""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.balancing.balancing import BalancingInput
from gridquorum.market.balancing.drift import sum_deviations_qwh
from gridquorum.market.balancing.power_bounds import MeterPowers, bound_powers
from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.credit.cases import get_flagged_sites
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.metering.metering import NEVER_MS
from gridquorum.market.metering.readings import list_last_spans
from gridquorum.market.metering.usage import (
    BOUNDARY_TOLERANCE_MS,
    END_MS,
    START_MS,
)
from gridquorum.market.topology.limit_flows import (
    GRID_LIMIT,
    get_own_flows,
    list_limit_meters,
    split_directions,
    sum_by_limit,
)
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, QWH_PER_WH, Int64Array

# A site whose meter has missed two periodic readings has no known power.
MAX_READING_AGE_MS: Final = 150_000


class LimitMeters(NamedTuple):
    """By limit: what its own meter projects. The flows are by direction."""

    # If it keeps its latest power, and the least if the corrections that it has yet to show have had effect.
    unchanged_w: Int64Array
    flows_w: Int64Array
    # How far the true flow may be below those, and how far above.
    errors_w: Int64Array
    upper_errors_w: Int64Array
    # The part of both that no later reading removes.
    energy_errors_w: Int64Array
    # How far a flow must pass its limit to start a correction.
    min_excesses_w: Int64Array
    is_known: Mask
    # Whether its latest power is some mix of those before and after a correction.
    is_mixed: Mask


def project_limit_meters(inputs: BalancingInput, time_ms: int) -> LimitMeters:
    topology, metering = inputs.topology, inputs.metering
    drift, interval = inputs.balancing.drift, time_ms // INTERVAL_MS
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
    powers = bound_powers(metering.table, np.array(meters, np.int64))
    power_w = powers.measured_w.clip(powers.lower_w, powers.upper_w)
    if (is_coarse := powers.is_coarse & is_known[:, None]).any():
        power_w = np.where(is_coarse, _estimate_coarse_powers(inputs, interval, powers, last), power_w)
    bounds_w = np.stack((powers.lower_w, power_w, powers.upper_w)) * is_known[:, None]
    lowest_w, means_w, highest_w = QWH_PER_WH * energy_wh[meters] + bounds_w * rest_ms[:, None] // INTERVAL_MS
    lowest_w, highest_w = (split_directions(get_own_flows(topology, item)) for item in (lowest_w, highest_w))
    flows_w = unchanged_w = split_directions(get_own_flows(topology, means_w))
    energy_errors_w = powers.energy_errors_qwh[..., None]
    errors_w = flows_w - np.minimum(lowest_w, highest_w) + energy_errors_w
    upper_errors_w = np.maximum(lowest_w, highest_w) - flows_w + energy_errors_w
    is_mixed, is_relieved = np.zeros_like(is_known), np.zeros(flows_w.shape, np.bool_)
    for change in drift.corrected_rows.changes:
        relief_w = split_directions(sum_by_limit(topology, change.power_w)).clip(max=0)
        is_relieved |= -relief_w > energy_errors_w
        is_unaware = change.find_unaware_spans(last) & is_known
        is_mixed |= is_unaware & (last[:, END_MS] > change.time_ms)
        flows_w = flows_w + relief_w * is_unaware[:, None, None] * (end_ms - change.time_ms) // INTERVAL_MS
    # A coarse meter can take minutes to prove an excess. So the deviation that the sites' meters show is
    # added to its lower bound, up to its estimate.
    steps_w = split_directions(sum_by_limit(topology, drift.trigger.power_w)) * rest_ms[:, None, None]
    steps_w = (steps_w // INTERVAL_MS * is_coarse[..., None]).clip(0, errors_w - energy_errors_w)
    # Once a real excess has been proved, the registers' energy is the best estimate of what remains.
    errors_w -= (energy_errors_w - MIN_TOLERANCE_W).clip(0) * is_relieved
    if topology.shared_limit_site is not None:
        key, is_known[GRID_LIMIT] = (GRID_LIMIT, ELECTRICITY), True
        flows_w[key], errors_w[key], upper_errors_w[key] = _project_shared_flow(inputs, time_ms)
        unchanged_w[key], steps_w[key] = flows_w[key], 0
    errors = errors_w, upper_errors_w, energy_errors_w, errors_w - steps_w
    return LimitMeters(unchanged_w, flows_w, *errors, is_known, is_mixed)


def _project_shared_flow(inputs: BalancingInput, time_ms: int) -> tuple[Int64Array, Int64Array, Int64Array]:
    """Return by direction a shared limit's flow, and how far the true one may be below and above that.

    A row stands in for whatever its site's meter does not prove, and for a silent or flagged meter.
    If each meter's full error counted, those of many quiet sites would hide one site's step.
    """
    interval = time_ms // INTERVAL_MS
    sites, gaps_w, powers = _bound_site_powers(inputs, interval, is_fine_counted=True)
    rows_w = split_directions(inputs.positions[interval].power_w[sites, ELECTRICITY].astype(np.int64))
    deviations_w = split_directions(project_site_deviations(inputs, time_ms)[0][sites, ELECTRICITY])
    rest_ms = ((interval + 1) * INTERVAL_MS - inputs.metering.reported_until_ms[sites]).clip(0, INTERVAL_MS)
    upper_errors_w = gaps_w[sites, ELECTRICITY] * rest_ms[:, None] // INTERVAL_MS
    upper_errors_w += powers.energy_errors_qwh[:, [ELECTRICITY]]
    errors_w = deviations_w.clip(0, upper_errors_w[:, ::-1])
    return (rows_w + deviations_w).sum(0), errors_w.sum(0), upper_errors_w.sum(0)


def project_site_errors(inputs: BalancingInput, time_ms: int) -> Int64Array:
    """Return by site and direction how far its projected mean may be below the true one.

    That is a coarse meter's error, or the last power of a site that has left and has no readings.
    """
    interval = time_ms // INTERVAL_MS
    sites, errors_w, powers = _bound_site_powers(inputs, interval)
    rest_ms = ((interval + 1) * INTERVAL_MS - inputs.metering.reported_until_ms[sites]).clip(0, INTERVAL_MS)
    errors_w[sites] = errors_w[sites] * rest_ms[:, None, None] // INTERVAL_MS
    errors_w[sites] += (powers.energy_errors_qwh * powers.is_coarse)[..., None]
    errors_w[sites] += _bound_departed_powers(inputs, time_ms, sites, powers)
    return errors_w


def limit_to_registers(inputs: BalancingInput, interval: int, range_w: Int64Array) -> Int64Array:
    """Limit each site's `range_w` to the mean power by which a coarse register has advanced in `interval`.

    The projection of such a register follows the row, even while it stands still.
    """
    site_count = inputs.topology.site_count
    parts = inputs.list_parts(inputs.topology.member_sites, interval)
    lengths_ms = sum_rows(parts.to_ms - parts.from_ms, parts.meters, site_count)[:, None]
    means_w = (
        QWH_PER_WH * sum_rows(parts.net_wh, parts.meters, site_count) * INTERVAL_MS // lengths_ms.clip(1)
    )
    is_limited = bound_powers(inputs.metering.table, np.arange(site_count)).is_coarse & (lengths_ms > 0)
    return np.where(is_limited[..., None], split_directions(means_w).clip(0, range_w), range_w)


def _bound_departed_powers(
    inputs: BalancingInput, time_ms: int, sites: Int64Array, powers: MeterPowers
) -> Int64Array:
    """Such a site can buy no flow, so a limit's meter alone must not raise its power beyond its last one."""
    topology, interval = inputs.topology, time_ms // INTERVAL_MS
    billed_sites = topology.members.get_exited_sites(interval) - topology.get_departed_sites(interval)
    is_bounded = np.isin(sites, list(billed_sites)) & _find_unread_sites(inputs, time_ms)[sites]
    power_w = powers.measured_w.clip(powers.lower_w, powers.upper_w)
    return np.asarray(split_directions(power_w).clip(0) * is_bounded[:, None, None])


def _find_unread_sites(inputs: BalancingInput, time_ms: int) -> Mask:
    """Return by site whether it is a member whose meter is silent or flagged, or sends a backlog."""
    until_ms = inputs.metering.reported_until_ms[: inputs.topology.site_count]
    is_unread = (until_ms < time_ms - MAX_READING_AGE_MS) | (until_ms == NEVER_MS)
    is_unread[list(get_flagged_sites(inputs.credit.cases))] = True
    is_unread[
        [meter for meter in inputs.balancing.list_backlog_meters(time_ms) if meter < len(is_unread)]
    ] = True
    is_unread[inputs.topology.grid_sites] = False
    return np.asarray(is_unread)


def _get_site_powers(inputs: BalancingInput, interval: int) -> Int64Array:
    drift, row_w = inputs.balancing.drift, inputs.positions[interval].power_w.astype(np.int64)
    return drift.corrected_rows.get_rest_power_w(interval, row_w) + drift.trigger.power_w


def _bound_site_powers(
    inputs: BalancingInput, interval: int, is_fine_counted: bool = False
) -> tuple[Int64Array, Int64Array, MeterPowers]:
    """Return the member sites, how far each site's power may pass its estimate by direction, and the bounds.

    A fine meter's errors are small or cancel, and would let a limit's false meter alone invent a flow.
    """
    sites, power_w = np.array(inputs.topology.member_sites, np.int64), _get_site_powers(inputs, interval)
    powers, errors_w = bound_powers(inputs.metering.table, sites), np.zeros((*power_w.shape, 2), np.int64)
    gaps_w = np.stack((power_w[sites] - powers.lower_w, powers.upper_w - power_w[sites]), -1)
    # After a correction, the estimate may be outside the bounds of an earlier span.
    errors_w[sites] = gaps_w.clip(
        0, ((powers.upper_w - powers.lower_w) * (powers.is_coarse | is_fine_counted))[..., None]
    )
    return sites, errors_w, powers


def _estimate_coarse_powers(
    inputs: BalancingInput, interval: int, powers: MeterPowers, last_spans: Int64Array
) -> Int64Array:
    """Return by limit the middle of that part of its meter's bounds which the sites' meters allow."""
    topology, (_, errors_w, _) = inputs.topology, _bound_site_powers(inputs, interval)
    bounds_w = sum_by_limit(topology, split_directions(_get_site_powers(inputs, interval)) + errors_w)
    for change in inputs.balancing.drift.corrected_rows.changes:
        undone_w = split_directions(-sum_by_limit(topology, change.power_w)).clip(0)
        bounds_w += undone_w * change.find_unaware_spans(last_spans)[:, None, None]
    first_w, second_w = (
        get_own_flows(topology, item).clip(powers.lower_w, powers.upper_w)
        for item in (-bounds_w[..., 0], bounds_w[..., 1])
    )
    return np.asarray((first_w + second_w) // 2)


def project_site_deviations(inputs: BalancingInput, time_ms: int) -> tuple[Int64Array, Int64Array, Mask]:
    """Return by site the deviations of its mean and of its latest power, and whether they are unknown.

    Both are 0 for the grid connection, where they are unknown, and for a departed site without readings.
    """
    topology, metering = inputs.topology, inputs.metering
    drift, until_ms = inputs.balancing.drift, metering.reported_until_ms[: topology.site_count]
    is_zero = _find_unread_sites(inputs, time_ms)
    is_unknown = is_zero.copy()
    # A site that has left can buy no flow, so `project_site_errors` bounds what it may explain.
    is_unknown[list(topology.members.get_exited_sites(time_ms // INTERVAL_MS))] = False
    parts = inputs.list_parts(topology.member_sites, time_ms // INTERVAL_MS)
    deviations_qwh = sum_deviations_qwh(drift, parts) + drift.projected_qwh
    # These assume the corrected power from the latest reading on, or the row if the interval has no reading.
    read_ms = np.where(until_ms > time_ms // INTERVAL_MS * INTERVAL_MS, until_ms, time_ms)
    read_ms[topology.grid_sites] = time_ms
    deviations_qwh = deviations_qwh - drift.corrected_rows.sum_premature_changes_qwh(read_ms)
    return deviations_qwh * ~is_zero[:, None], drift.trigger.power_w * ~is_zero[:, None], is_unknown
