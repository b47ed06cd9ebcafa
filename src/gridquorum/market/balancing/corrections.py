"""When a solve re-dispatches the rest of the current interval, and what it asks for.

1. A limit is *threatened* if the lower bound of its own meter (see `power_bounds.py`) projects this
   interval's mean past it, and the sites' meters agree (see `topology/limit_flows.py`). A coarse meter's
   bound first rises by the sites' deviation, at most to the estimate. The estimate sizes the relief.
   Until that meter shows a correction, it is taken to have had effect.
   If the meter has signed no step by READING_TIMEOUT_MS, a load step may have cancelled it.
   While it sends a backlog, its latest reading is not its present power, so the next flight is awaited.
2. The solve plans from the current interval. A site's first value is its *expected* mean, plus what it
   changes in the rest of the interval. Behind a threatened limit the meter gives the expected mean, so the
   deviation becomes part of the trade. Elsewhere it is the row in force, and the deviation stays drift. A
   site without readings is expected to draw what the other meters cannot explain. A row in force can put an
   expected mean beyond its site's bid range, so only the first value may reach it.
3. The first interval's margin is what a limit's meter shows beyond the sites' expected means. If it exceeds a
   feeder's limit, the rows must sum to a flow in the other direction. Then, or if it exceeds the contract,
   the grid's becomes a shift, since the grid connection's row cannot be an export that it does not make.
4. If the first interval is infeasible, a release corrects only the share that the failure has shown to be in
   reach. If the limit has fallen below the rows in force, the new rows may still pass it, but by less. Once
   the meters show that relief, the next correction fails for good, which reports the limit. The limit is then
   given up in that market, so that it cannot block the correction of another. That ends after GIVE_UP_MS, or
   when a site that can relieve it returns. If such a site requests a solve, the limit is tried again as soon
   as no other correction is due.
5. If any later interval is infeasible, a *single-interval* correction balances only the first. The sites bid
   0 in the others, and the result amends the schedule in force.
6. A slow correction takes in new drift and newly threatened limits. It then trades the latest deviations
   behind all of its limits, and plans the other drift as a shift of the later intervals.
7. If wide bounds have sized a limit's relief, and its meter's upper bound and the sites' meters later show a
   surplus, the limit counts as threatened again. That correction returns the surplus. If nobody
   uses it, no further one follows.
"""

from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import Balancing, BalancingInput, stack_shifts_w
from gridquorum.market.balancing.drift import plan_shift
from gridquorum.market.balancing.limits import list_current_limits, list_watched_limits
from gridquorum.market.balancing.margins import Margins, clip_margins
from gridquorum.market.balancing.projection import (
    LimitMeters,
    limit_to_registers,
    project_limit_meters,
    project_site_deviations,
    project_site_errors,
)
from gridquorum.market.core.arithmetic import PPM, ZERO_PAIR
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.schedule import Correction, Schedule
from gridquorum.market.core.solve_task import CorrectionTask, SolveTask
from gridquorum.market.credit.ranges import BidRanges, add_margin, clip_to_range, measure_range
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.topology import limit_flows
from gridquorum.market.topology.feeder_limits import LIMIT_SLACK_DIVISOR, UNLIMITED_W
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.market.topology.limit_flows import DIRECTION_SIGNS, GRID_LIMIT, split_directions, sum_by_limit
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, MAX_POWER_W, Int64Array

# From the block that opens the solve until the set-points are assumed to change.
LEAD_MS: Final = 3_000
# Later in the interval, a small excess would need a very large power.
MIN_REMAINING_MS: Final = 5_000
# By then a meter has signed the step that a correction has caused, and the ledger has the readings.
READING_TIMEOUT_MS: Final = 10_000
# A limit may be corrected this many times at once, and then once per period.
ALLOWANCE_BURST_COUNT: Final = 24
ALLOWANCE_PERIOD_MS: Final = 15_000
# A correction aims this fraction of the limit below it, and less in the interval's last FULL_GUARD_MS.
GUARD_DIVISOR: Final = 400
FULL_GUARD_MS: Final = 45_000
# Relief beyond both this fraction of a limit and this mean power is worth a further solve.
SURPLUS_DIVISOR: Final = 100
MIN_SURPLUS_W: Final = 5_000


class Projection(NamedTuple):
    """The current interval's means if no set-point changes."""

    # By site and market: the deviation from the row, and that of the latest power.
    deviations_w: Int64Array
    power_deviations_w: Int64Array
    # By limit and direction.
    flows_w: Int64Array
    # The part of that which no error of the limit's own meter explains.
    proved_w: Int64Array
    # What a correction adds to its guard, since a smaller excess would start no further one.
    guards_w: Int64Array


def find_due_correction(inputs: BalancingInput, time_ms: int) -> CorrectionTask | None:
    """Apply rule 1."""
    if (watched := _project_open_limits(inputs, time_ms)) is None:
        return None
    (own, limits_w), interval = watched, time_ms // INTERVAL_MS
    own_w = own.unchanged_w
    if time_ms < get_reading_deadline_ms(inputs.balancing):
        # A mixed power understates the excess, and each small correction would mix the next one. So the
        # excess must outweigh that uncertainty.
        own_w = own.flows_w - (own.unchanged_w - own.flows_w) * own.is_mixed[:, None, None]
    is_threatened = own.is_known[:, None, None] & (own_w - own.min_excesses_w > limits_w)
    if is_threatened.any():
        is_threatened &= project_interval(inputs, interval, time_ms).proved_w > limits_w
    return CorrectionTask(is_threatened) if is_threatened.any() else None


def find_surplus_correction(inputs: BalancingInput, time_ms: int) -> CorrectionTask | None:
    """Apply rule 7."""
    balancing, interval = inputs.balancing, time_ms // INTERVAL_MS
    if not (balancing.estimated_limits and balancing.drift.corrected_rows.changes):
        return None
    if (watched := _project_open_limits(inputs, time_ms)) is None:
        return None
    own, limits_w = watched
    highest_w, is_surplus = limits_w - _get_min_surplus_w(limits_w), np.zeros(limits_w.shape, np.bool_)
    for key in balancing.estimated_limits:
        is_surplus[key] = own.is_known[key[0]] and limits_w[key] < UNLIMITED_W
    is_surplus &= own.unchanged_w + own.upper_errors_w < highest_w
    changes_w = sum_by_limit(inputs.topology, balancing.drift.corrected_rows.changes[-1].power_w)
    is_surplus &= np.abs(changes_w)[..., None] > MIN_SURPLUS_W
    if is_surplus.any():
        site_w = inputs.positions[interval].power_w + project_interval(inputs, interval, time_ms).deviations_w
        is_surplus &= split_directions(sum_by_limit(inputs.topology, site_w)) < highest_w
    return CorrectionTask(is_surplus) if is_surplus.any() else None


def _get_min_surplus_w(limits_w: Int64Array) -> Int64Array:
    return (limits_w // SURPLUS_DIVISOR).clip(MIN_SURPLUS_W)


def is_correction_expected(inputs: BalancingInput, time_ms: int) -> bool:
    """Whether the sites' unplanned drift would threaten a limit, once that limit's own meter shows it."""
    if (watched := _project_open_limits(inputs, time_ms)) is None:
        return False
    (own, limits_w), outlook_w = watched, inputs.balancing.drift.trigger.outlook_qwh
    added_w = (
        split_directions(sum_by_limit(inputs.topology, outlook_w)) * (-time_ms % INTERVAL_MS) // INTERVAL_MS
    )
    return bool(
        (
            own.is_known[:, None, None] & (added_w > 0) & (own.flows_w - own.errors_w + added_w > limits_w)
        ).any()
    )


def get_reading_deadline_ms(balancing: Balancing) -> int:
    """Return when a limit's meter must have shown the last correction; 0 if the interval has had none."""
    corrected_ms = balancing.drift.corrected_rows.time_ms
    return corrected_ms and corrected_ms + READING_TIMEOUT_MS


def list_check_times_ms(balancing: Balancing, time_ms: int) -> list[int]:
    """Return the future times at which rule 1 can begin to apply without a new entry."""
    times_ms = [get_reading_deadline_ms(balancing), balancing.after_failure_ms]
    for by_limit in (
        balancing.correction_times_ms,
        balancing.backlog_deadlines_ms,
        *balancing.lost_limits_ms,
    ):
        times_ms += by_limit.values()
    return [item for item in times_ms if item > time_ms]


def open_correction(
    inputs: BalancingInput, task: CorrectionTask, schedule: Schedule | None, time_ms: int
) -> tuple[Balancing, SolveTask]:
    """The solve begins with the current interval, and keeps the shifts in force."""
    balancing, interval = (
        _spend_allowances(inputs.balancing, task.is_threatened, time_ms),
        time_ms // INTERVAL_MS,
    )
    outlook_qwh = balancing.drift.trigger.outlook_qwh * _find_traded_sites(inputs, task, time_ms)
    task = replace(
        task,
        # If rolls have failed, a whole day's plan would fail too.
        is_single_interval=schedule is not None and schedule.plan.first_interval < interval,
        traded_qwh=tuple(outlook_qwh.sum(0).tolist()),
    )
    errors_w = project_limit_meters(inputs, time_ms).errors_w
    is_estimated = errors_w > _get_min_surplus_w(list_current_limits(inputs, interval))
    estimated_limits = [key for key in balancing.estimated_limits if not task.is_threatened[key]]
    estimated_limits += map(tuple, np.argwhere(task.is_threatened & is_estimated).tolist())
    balancing = replace(balancing, estimated_limits=tuple(estimated_limits))
    drift = replace(balancing.drift, is_shift_requested=(False,) * MARKET_COUNT)
    solve_task = SolveTask(Trigger.CORRECTION, interval, stack_shifts_w(inputs.positions, interval), task)
    return replace(balancing, drift=drift), solve_task


def has_new_drift(balancing: Balancing, task: CorrectionTask) -> bool:
    """Whether the drift that the open correction with `task` does not plan has passed the threshold."""
    trigger = balancing.drift.trigger
    return bool((np.abs(trigger.outlook_qwh.sum(0) - task.traded_qwh) > trigger.thresholds_qwh).any())


def extend_correction(
    inputs: BalancingInput, task: CorrectionTask, due: CorrectionTask | None, time_ms: int
) -> tuple[Balancing, SolveTask]:
    """Apply rule 6 to the open correction with `task`."""
    is_added = np.zeros_like(task.is_threatened) if due is None else due.is_threatened & ~task.is_threatened
    balancing, interval = _spend_allowances(inputs.balancing, is_added, time_ms), time_ms // INTERVAL_MS
    task = replace(task, is_threatened=task.is_threatened | is_added, traded_qwh=ZERO_PAIR)
    is_shifted = ~_find_traded_sites(inputs, task, time_ms)
    drift, later_w = plan_shift(inputs.topology, balancing.drift, inputs.positions, time_ms, is_shifted)
    shift_w = np.column_stack((inputs.positions[interval].shift_w, later_w[:, :-1]))
    # Only an ordinary solve writes off the drift whose shift is infeasible.
    drift = replace(drift, is_shift_requested=(False,) * MARKET_COUNT)
    return replace(balancing, drift=drift), SolveTask(Trigger.CORRECTION, interval, shift_w, task)


def project_delivered_ranges(inputs: BalancingInput, time_ms: int) -> Int64Array:
    """Return the range, with its margin, of the part of each current row that the site's meter projects."""
    topology = inputs.topology
    position = inputs.positions[time_ms // INTERVAL_MS]
    deviations_w, _, is_unknown = project_site_deviations(inputs, time_ms)
    row_w = (position.power_w * ~is_unknown[:, None])[..., None]
    # The projection assumes that a site follows a correction, so each would widen the next one's range.
    until_ms = inputs.metering.reported_until_ms[: topology.site_count]
    unmetered_w = inputs.balancing.drift.corrected_rows.sum_unmetered_changes_w(until_ms)
    means_w = row_w, row_w + deviations_w[..., None], row_w + (deviations_w - unmetered_w)[..., None]
    delivered_w = np.min([measure_range(mean_w) for mean_w in means_w], 0)
    return add_margin(topology, limit_to_registers(inputs, time_ms // INTERVAL_MS, delivered_w))


def plan_correction(
    inputs: BalancingInput,
    task: CorrectionTask,
    margins: Margins,
    ranges: BidRanges,
    bounds_w: Int64Array,
    time_ms: int,
    deadline_ms: int,
) -> tuple[Correction, Margins, Int64Array]:
    """Apply rules 2 and 3. The last result is the first interval's shift, by market.

    No expected mean exceeds `bounds_w`, or both its row and its held range.
    """
    topology, interval = inputs.topology, time_ms // INTERVAL_MS
    position, projection = inputs.positions[interval], project_interval(inputs, interval, time_ms)
    row_w, is_threatened = position.power_w.astype(np.int64), np.asarray(task.is_threatened.any(2))
    is_traded = _find_traded_sites(inputs, task, time_ms)
    limits_w = list_current_limits(inputs, interval)
    shares_ppm = (
        _find_confirmed_shares(topology, projection, is_traded, row_w, limits_w) * task.share_ppm // PPM
    )
    unclipped_w = row_w + projection.deviations_w * shares_ppm // PPM
    range_w = np.maximum(ranges.held_w, np.minimum(measure_range(row_w[..., None]), bounds_w))
    expected_w = clip_to_range(unclipped_w[..., None], range_w)[..., 0]
    corrected_rows = inputs.balancing.drift.corrected_rows
    power_w = corrected_rows.get_rest_power_w(interval, row_w)
    power_w = power_w + projection.power_deviations_w * shares_ppm // PPM

    finite_w = limits_w * (limits_w < UNLIMITED_W)
    scheduled_w, sums_w = (split_directions(sum_by_limit(topology, item)) for item in (row_w, expected_w))
    # A revision can come later than any opening. It then counts as a slow correction from the latest start.
    start_ms = min(time_ms + LEAD_MS, (interval + 1) * INTERVAL_MS - MIN_REMAINING_MS)
    guard_ms = min((interval + 1) * INTERVAL_MS - start_ms, FULL_GUARD_MS)
    excess_w = projection.flows_w + finite_w // GUARD_DIVISOR * guard_ms // FULL_GUARD_MS - scheduled_w
    excess_w += projection.guards_w * guard_ms // FULL_GUARD_MS
    # Of a limit that has fallen below the rows in force, what is out of reach stays exceeded.
    overloads_w = (scheduled_w - limits_w).clip(0) * (PPM - task.share_ppm * task.is_threatened) // PPM
    # A feeder that needs no relief must not have to clear a solve's slack, which would set its price.
    slack_w = (np.maximum(finite_w, -sums_w) // LIMIT_SLACK_DIVISOR).clip(MIN_TOLERANCE_W) + MIN_TOLERANCE_W
    slack_w[GRID_LIMIT] = 0
    margins_w = np.where(
        task.is_threatened,
        scheduled_w + excess_w * task.share_ppm // PPM - sums_w - overloads_w,
        np.minimum(projection.flows_w, limits_w - slack_w) - sums_w,
    )
    margins_w[GRID_LIMIT] += split_directions(np.array(position.shift_w, np.int64))
    # A negative margin returns the shift that earlier corrections have added for a flow which has ended.
    earlier_w = -split_directions(np.array(corrected_rows.added_shift_w, np.int64))
    returned_w = np.minimum(-(margins_w + overloads_w)[GRID_LIMIT], earlier_w).clip(0) @ DIRECTION_SIGNS
    # A reading that straddles the last correction understates the flow, so it shows no such end.
    returned_w *= is_threatened[GRID_LIMIT] | (time_ms >= get_reading_deadline_ms(inputs.balancing))
    grid_margins_w = margins_w[GRID_LIMIT] + split_directions(returned_w)
    is_beyond_limit = task.is_threatened[GRID_LIMIT] & (grid_margins_w > limits_w[GRID_LIMIT])
    shifted_w = grid_margins_w * is_beyond_limit
    if topology.grid_sites:
        # The rows clear a solve's slack too, which beside a limit of 0 would otherwise be an export.
        is_reversed = task.is_threatened & (margins_w > limits_w)
        reversed_w = _sum_feeder_flows(topology.tree, ((margins_w + slack_w) * is_reversed)[:, ELECTRICITY])
        shifted_w[ELECTRICITY] = grid_margins_w[ELECTRICITY].clip(max=reversed_w).clip(shifted_w[ELECTRICITY])
    # A schedule cannot state a shift beyond MAX_POWER_W.
    shift_w = (returned_w - shifted_w @ DIRECTION_SIGNS + position.shift_w).clip(-MAX_POWER_W, MAX_POWER_W)
    added_shift_w = shift_w - position.shift_w
    margins_w[GRID_LIMIT] += split_directions(added_shift_w)
    margins = margins.replace_first_interval(limits_w, clip_margins(limits_w, margins_w, overloads_w))
    set_points_w = corrected_rows.get_set_points_w(interval, row_w)
    correction = Correction(start_ms, deadline_ms, expected_w, power_w, set_points_w, task.is_single_interval)
    if is_threatened[GRID_LIMIT, ELECTRICITY]:
        untraded_w = (projection.deviations_w * ~is_traded + unclipped_w - expected_w)[
            :, ELECTRICITY
        ].tolist()
        correction = replace(
            correction, untraded_w={site: item for site, item in enumerate(untraded_w) if item}
        )
    margins = margins.remove_later_limits() if task.is_single_interval else margins
    return correction, margins, shift_w


def _sum_feeder_flows(tree: FeederTree, flows_w: Int64Array) -> Int64Array:
    """Return the sum over the feeders of `flows_w`, which is by node. A feeder's includes its children's."""
    flows_w = flows_w.copy()
    flows_w[GRID_LIMIT] = 0
    for parent, nodes in reversed(tree.families):
        flows_w[parent] = np.maximum(flows_w[parent], flows_w[nodes].sum(0))
    return np.asarray(flows_w[GRID_LIMIT])


def _project_open_limits(inputs: BalancingInput, time_ms: int) -> tuple[LimitMeters, Int64Array] | None:
    """Return the limits' meters, and the flows past which each could be corrected now; None if none could."""
    interval = time_ms // INTERVAL_MS
    if (
        interval not in inputs.positions
        or is_too_late(interval, time_ms)
        or inputs.rolled_interval <= interval
    ):
        return None
    limits_w = list_watched_limits(inputs, interval)
    limits_w[_find_waiting_limits(inputs, time_ms)] = UNLIMITED_W
    if backlog_meters := inputs.balancing.list_backlog_meters(time_ms):
        is_behind = np.isin(limit_flows.list_limit_meters(inputs.topology), backlog_meters)
        is_behind[GRID_LIMIT] &= bool(inputs.topology.grid_sites)
        limits_w[is_behind] = UNLIMITED_W
    if (limits_w == UNLIMITED_W).all():
        return None
    return project_limit_meters(inputs, time_ms), limits_w


def project_interval(inputs: BalancingInput, interval: int, time_ms: int) -> Projection:
    topology = inputs.topology
    position = inputs.positions[interval]
    deviations_w, power_deviations_w, is_unknown = project_site_deviations(inputs, time_ms)
    own = project_limit_meters(inputs, time_ms)
    site_w = position.power_w + deviations_w
    own_w, limits_w = own.flows_w, list_watched_limits(inputs, interval)
    if time_ms >= get_reading_deadline_ms(inputs.balancing):
        # The reading may be merely late, so only the sites' deviations can have cancelled the correction.
        added_w = sum_by_limit(topology, deviations_w)
        if redispatch := inputs.credit.ranges.redispatches.get(interval):
            # The grid's margin has already taken this part of the untraded deviations.
            untraded_w, unused_w = (
                redispatch.compute_unused_relief(position.power_w, item)
                for item in (position.power_w, site_w)
            )
            added_w[GRID_LIMIT, ELECTRICITY] -= (untraded_w - unused_w).sum()
        cancelled_w = limits_w - limits_w // GUARD_DIVISOR + split_directions(added_w)
        own_w = cancelled_w.clip(own_w, own.unchanged_w)
    proved_w, guards_w = own_w - own.min_excesses_w, (own.energy_errors_w - MIN_TOLERANCE_W).clip(0) // 2
    errors_w = limit_flows.add_unknown_errors(
        topology, site_w, is_unknown, project_site_errors(inputs, time_ms)
    )
    flows_w = limit_flows.confirm_flows(topology, own_w, ~own.is_known, site_w, errors_w)
    deviations_w = deviations_w + limit_flows.attribute_flows(topology, flows_w, site_w, errors_w)
    return Projection(deviations_w, power_deviations_w, flows_w, np.minimum(flows_w, proved_w), guards_w)


def _find_traded_sites(inputs: BalancingInput, task: CorrectionTask, time_ms: int) -> Mask:
    """Return by site and market whether its deviation is traded."""
    tree, is_waiting = inputs.topology.tree, _find_waiting_limits(inputs, time_ms)
    is_traded = np.asarray(task.is_threatened.any(2))
    for nodes in tree.levels:
        # A feeder that is given up could not carry its sites' deviations.
        is_traded[nodes] |= is_traded[tree.parents[nodes]] & ~is_waiting[nodes]
    return tree.spread_to_sites(is_traded)


def _find_confirmed_shares(
    topology: Topology, projection: Projection, is_traded: Mask, row_w: Int64Array, limits_w: Int64Array
) -> Int64Array:
    """Return the share of each deviation to trade, so that their sum passes no limit beyond its own meter.

    A meter could otherwise exaggerate a real step, and have an accomplice paid for the needless relief.
    """
    deviations_w = split_directions(projection.deviations_w * is_traded)
    sums_w = sum_by_limit(topology, split_directions(row_w) + deviations_w)
    unconfirmed_w = (sums_w - np.maximum(projection.flows_w, limits_w)).clip(0)
    totals_w = sum_by_limit(topology, deviations_w.clip(0)).clip(1)
    shares_ppm = PPM - np.minimum(unconfirmed_w, totals_w) * PPM // totals_w
    by_direction = topology.tree.spread_to_sites(topology.tree.reduce_paths(np.minimum, shares_ppm))
    return np.asarray((by_direction * (deviations_w > 0)).sum(2))


def is_too_late(interval: int, time_ms: int) -> bool:
    return (interval + 1) * INTERVAL_MS - time_ms < LEAD_MS + MIN_REMAINING_MS


def _find_waiting_limits(inputs: BalancingInput, time_ms: int) -> Mask:
    """Return by limit and market whether it has no allowance, or is given up."""
    is_waiting = np.zeros((inputs.topology.tree.node_count, MARKET_COUNT), np.bool_)
    for market, by_limit in enumerate(inputs.balancing.lost_limits_ms):
        items = (*inputs.balancing.correction_times_ms.items(), *by_limit.items())
        is_waiting[[limit for limit, end_ms in items if end_ms > time_ms], market] = True
    return is_waiting


def _spend_allowances(balancing: Balancing, is_threatened: Mask, time_ms: int) -> Balancing:
    times_ms = dict(balancing.correction_times_ms)
    full_ms = time_ms - (ALLOWANCE_BURST_COUNT - 1) * ALLOWANCE_PERIOD_MS
    for limit in np.flatnonzero(is_threatened.any((1, 2))).tolist():
        times_ms[limit] = max(times_ms.get(limit, 0), full_ms) + ALLOWANCE_PERIOD_MS
    requested_limits = tuple(limit for limit in balancing.requested_limits if not is_threatened[limit].any())
    return replace(balancing, correction_times_ms=times_ms, requested_limits=requested_limits)
