"""When a solve re-dispatches the rest of the current interval, and what it asks for.

1. A limit is *threatened* if its own meter projects this interval's mean past it, and the sites' meters
   agree (see `topology/limit_flows.py`). Until that meter shows a correction, it is taken to have had effect.
   If the meter has signed no step by READING_TIMEOUT_MS, a load step may have cancelled it.
2. The solve plans from the current interval. A site's first value is its *expected* mean, plus what it
   changes in the rest of the interval. Behind a threatened limit the meter gives the expected mean, so the
   deviation becomes part of the trade. Elsewhere it is the row in force, and the deviation stays drift. A
   site without readings is expected to draw what the other meters cannot explain. A row in force can put an
   expected mean beyond its site's bid range, so only the first value may reach it.
3. The first interval's margin is what a limit's meter shows beyond the sites' expected means. If it exceeds a
   feeder's limit, the rows must sum to a flow in the other direction. Then, or if it exceeds the contract,
   the grid's becomes a shift, since the grid connection's row cannot be an export that it does not make.
4. If the first interval is infeasible, a retry corrects only the share that the failure has shown to be in
   reach. If the limit has fallen below the rows in force, the new rows may still pass it, but by less. Once
   the meters show that relief, the next correction fails for good, which reports the limit. The limit is then
   given up in that market, so that it cannot block the correction of another. That ends after GIVE_UP_MS, or
   when a site that can relieve it returns.
5. If any later interval is infeasible, a *single-interval* correction balances only the first. The sites bid
   0 in the others, and the result amends the schedule in force.
"""

from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.limits import list_current_limits
from gridquorum.market.balancing.margins import Margins, clip_margins
from gridquorum.market.balancing.projection import LimitMeters, project_limit_meters, project_site_deviations
from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.schedule import Correction
from gridquorum.market.credit.cases import get_flagged_sites
from gridquorum.market.credit.ranges import BidRanges, add_margin, clip_to_range, measure_range
from gridquorum.market.exchange.zones import LIMIT_SLACK_DIVISOR, MIN_TOLERANCE_W, UNLIMITED_W
from gridquorum.market.solve.failures import find_failing_excesses
from gridquorum.market.solve.solve import CorrectionTask, Solve
from gridquorum.market.state import State
from gridquorum.market.topology import limit_flows
from gridquorum.market.topology.limit_flows import DIRECTION_SIGNS, GRID_LIMIT, split_directions, sum_by_limit
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.outcome import SolveFailure
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, Int64Array

# From the block that opens the solve until the set-points are assumed to change.
LEAD_MS: Final = 3_000
# Later in the interval, a small excess would need a very large power.
MIN_REMAINING_MS: Final = 5_000
# By then a meter has signed the step that a correction has caused, and the ledger has the readings.
READING_TIMEOUT_MS: Final = 10_000
# A limit may be corrected this many times at once, and then once per period.
ALLOWANCE_BURST_COUNT: Final = 24
ALLOWANCE_PERIOD_MS: Final = 15_000
GIVE_UP_MS: Final = 300_000
MAX_RETRY_COUNT: Final = 3
MIN_SHARE_PPM: Final = 10_000
# The first retry, and each later one, leaves this fraction of the relief unused. Otherwise it would be
# feasible only at the maximum price.
RESERVE_DIVISORS: Final = (256, 16)
# A correction aims this fraction of the limit below it, and less in the interval's last FULL_GUARD_MS.
GUARD_DIVISOR: Final = 400
FULL_GUARD_MS: Final = 45_000


class _Projection(NamedTuple):
    """The current interval's means if no set-point changes."""

    # By site and market: the deviation from the row, and that of the latest power.
    deviations_w: Int64Array
    power_deviations_w: Int64Array
    # By limit and direction.
    flows_w: Int64Array


def find_due_correction(state: State, time_ms: int) -> CorrectionTask | None:
    """Apply rule 1."""
    if (watched := _project_open_limits(state, time_ms)) is None:
        return None
    (own, limits_w), interval = watched, time_ms // INTERVAL_MS
    own_w = own.unchanged_w
    if time_ms < get_reading_deadline_ms(state):
        # A mixed power understates the excess, and each small correction would mix the next one. So the
        # excess must outweigh that uncertainty.
        own_w = own.flows_w - (own.unchanged_w - own.flows_w) * own.is_mixed[:, None, None]
    is_threatened = own.is_known[:, None, None] & (own_w > limits_w)
    if is_threatened.any():
        is_threatened &= _project_interval(state, interval, time_ms).flows_w > limits_w
    return CorrectionTask(is_threatened) if is_threatened.any() else None


def is_correction_expected(state: State, time_ms: int) -> bool:
    """Whether the sites' unplanned drift would threaten a limit, once that limit's own meter shows it."""
    if (watched := _project_open_limits(state, time_ms)) is None:
        return False
    (own, limits_w), outlook_w = watched, state.accounts.metering.drift.trigger.outlook_qwh
    added_w = (
        split_directions(sum_by_limit(state.roster.topology, outlook_w))
        * (-time_ms % INTERVAL_MS)
        // INTERVAL_MS
    )
    return bool((own.is_known[:, None, None] & (added_w > 0) & (own.flows_w + added_w > limits_w)).any())


def get_reading_deadline_ms(state: State) -> int:
    """Return when a limit's meter must have shown the last correction; 0 if the interval has had none."""
    corrected_ms = state.accounts.metering.drift.corrected_rows.time_ms
    return corrected_ms and corrected_ms + READING_TIMEOUT_MS


def list_check_times_ms(state: State) -> list[int]:
    """Return the future times at which rule 1 can begin to apply without a new entry."""
    times_ms = [get_reading_deadline_ms(state), state.after_failure_ms]
    for by_limit in (state.correction_times_ms, *state.lost_limits_ms):
        times_ms += by_limit.values()
    return [item for item in times_ms if item > state.time_ms]


def open_correction(state: State, task: CorrectionTask, time_ms: int) -> tuple[State, CorrectionTask]:
    """Spend the limits' allowances. If rolls have failed, a whole day's plan would fail too."""
    times_ms, full_ms = (
        dict(state.correction_times_ms),
        time_ms - (ALLOWANCE_BURST_COUNT - 1) * ALLOWANCE_PERIOD_MS,
    )
    for limit in _list_threatened_limits(task):
        times_ms[limit] = max(times_ms.get(limit, 0), full_ms) + ALLOWANCE_PERIOD_MS
    is_outdated = state.schedule is not None and state.schedule.plan.first_interval < time_ms // INTERVAL_MS
    return replace(state, correction_times_ms=times_ms), replace(task, is_single_interval=is_outdated)


def project_delivered_ranges(state: State, time_ms: int) -> Int64Array:
    """Return the range, with its margin, of the part of each current row that the site's meter projects."""
    topology, accounts = state.roster.topology, state.accounts
    position, flagged_sites = accounts.positions[time_ms // INTERVAL_MS], get_flagged_sites(accounts.cases)
    deviations_w, _, is_unknown = project_site_deviations(
        topology, accounts.metering, accounts.positions, accounts.unsettled_interval, flagged_sites, time_ms
    )
    row_w = (position.power_w * ~is_unknown[:, None])[..., None]
    # The projection assumes that a site follows a correction, so each would widen the next one's range.
    until_ms = accounts.metering.reported_until_ms[: topology.site_count]
    unmetered_w = accounts.metering.drift.corrected_rows.sum_unmetered_changes_w(until_ms)
    means_w = row_w, row_w + deviations_w[..., None], row_w + (deviations_w - unmetered_w)[..., None]
    delivered_w = np.min([measure_range(mean_w) for mean_w in means_w], 0)
    return add_margin(topology, delivered_w)


def plan_correction(
    state: State,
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
    topology, interval = state.roster.topology, time_ms // INTERVAL_MS
    position, projection = state.accounts.positions[interval], _project_interval(state, interval, time_ms)
    row_w, is_threatened = position.power_w.astype(np.int64), np.asarray(task.is_threatened.any(2))
    site_limits = 1 + topology.meter_feeders[: topology.site_count]
    # A feeder that is given up could not carry its sites' deviations.
    is_exhausted = _find_waiting_limits(state, time_ms)[site_limits]
    is_traded = is_threatened[site_limits] | (is_threatened[GRID_LIMIT] & ~is_exhausted)
    limits_w = list_current_limits(state, interval)
    shares_ppm = (
        _find_confirmed_shares(topology, projection, is_traded, row_w, limits_w) * task.share_ppm // PPM
    )
    expected_w = row_w + projection.deviations_w * shares_ppm // PPM
    range_w = np.maximum(ranges.held_w, np.minimum(measure_range(row_w[..., None]), bounds_w))
    expected_w = clip_to_range(expected_w[..., None], range_w)[..., 0]
    corrected_rows = state.accounts.metering.drift.corrected_rows
    power_w = corrected_rows.get_rest_power_w(interval, row_w)
    power_w = power_w + projection.power_deviations_w * shares_ppm // PPM

    finite_w = limits_w * (limits_w < UNLIMITED_W)
    scheduled_w, sums_w = (split_directions(sum_by_limit(topology, item)) for item in (row_w, expected_w))
    start_ms = time_ms + LEAD_MS
    guard_ms = min((interval + 1) * INTERVAL_MS - start_ms, FULL_GUARD_MS)
    excess_w = projection.flows_w + finite_w // GUARD_DIVISOR * guard_ms // FULL_GUARD_MS - scheduled_w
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
    returned_w *= is_threatened[GRID_LIMIT] | (time_ms >= get_reading_deadline_ms(state))
    grid_margins_w = margins_w[GRID_LIMIT] + split_directions(returned_w)
    is_beyond_limit = task.is_threatened[GRID_LIMIT] & (grid_margins_w > limits_w[GRID_LIMIT])
    shifted_w = grid_margins_w * is_beyond_limit
    if topology.grid_sites:
        # The rows clear a solve's slack too, which beside a limit of 0 would otherwise be an export.
        is_reversed = task.is_threatened & (margins_w > limits_w)
        reversed_w = ((margins_w + slack_w) * is_reversed)[1:, ELECTRICITY].sum(0)
        shifted_w[ELECTRICITY] = grid_margins_w[ELECTRICITY].clip(max=reversed_w).clip(shifted_w[ELECTRICITY])
    added_shift_w = returned_w - shifted_w @ DIRECTION_SIGNS
    margins_w[GRID_LIMIT] += split_directions(added_shift_w)
    margins = margins.replace_first_interval(limits_w, clip_margins(limits_w, margins_w, overloads_w))
    correction = Correction(start_ms, deadline_ms, expected_w, power_w, task.is_single_interval)
    if is_threatened[GRID_LIMIT, ELECTRICITY]:
        untraded_w = (projection.deviations_w * ~is_traded)[:, ELECTRICITY].tolist()
        correction = replace(
            correction, untraded_w={site: item for site, item in enumerate(untraded_w) if item}
        )
    margins = margins.remove_later_limits() if task.is_single_interval else margins
    return correction, margins, added_shift_w + position.shift_w


def may_retry_correction(task: CorrectionTask, interval: int, time_ms: int) -> bool:
    return task.retry_count < MAX_RETRY_COUNT and not _is_too_late(interval, time_ms)


def relax_correction(
    state: State, task: CorrectionTask, solve: Solve, failure: SolveFailure, time_ms: int
) -> tuple[State, CorrectionTask | None]:
    """Apply rules 4 and 5 to an infeasible solve. Return the task of the retry, if there is to be one."""
    retry, lost_limits = replace(task, retry_count=task.retry_count + 1), []
    limit, direction = (
        GRID_LIMIT if failure.feeder is None else 1 + failure.feeder,
        int(failure.imbalance_w > 0),
    )
    interval, min_share_ppm = solve.task.first_interval, MIN_SHARE_PPM
    # A store spreads a shortage over many intervals, of which `failure` names only the worst.
    later_w = find_failing_excesses(solve, state.roster.parameters.balance_tolerance_w)[..., 1:]
    if (failure.interval > interval or later_w.any()) and not solve.bids.is_single_interval:
        retry = replace(retry, is_single_interval=True)
    elif failure.interval == interval and task.is_threatened[limit, failure.market, direction]:
        row_w = state.accounts.positions[interval].power_w.astype(np.int64)
        scheduled_w = split_directions(sum_by_limit(state.roster.topology, row_w))
        limits_w = list_current_limits(state, interval)
        excesses_w = _project_interval(state, interval, time_ms).flows_w - np.minimum(scheduled_w, limits_w)
        excess_w = max(int(excesses_w[limit, failure.market, direction]), 1)
        guard_w = int(limits_w[limit, failure.market, direction]) // GUARD_DIVISOR
        # If only the guard is out of reach, even a small excess can be corrected.
        excess_w += guard_w * (abs(failure.imbalance_w) < guard_w)
        # The rows already leave room for flows that no site trades, so that share is no relief.
        key = limit, failure.market, direction
        expected_w = solve.correction.expected_w if solve.correction else row_w
        traded_w = split_directions(sum_by_limit(state.roster.topology, expected_w - row_w))[key]
        untraded_w = excess_w - int(traded_w) * PPM // task.share_ppm
        base_ppm = max(min(untraded_w, int((limits_w - scheduled_w)[key])), 0) * PPM // excess_w
        share_ppm = task.share_ppm - abs(failure.imbalance_w) * PPM // excess_w - base_ppm
        min_share_ppm += base_ppm
        expired_w = _compute_expired_relief_w(state.roster.topology, solve, failure, time_ms)
        share_ppm -= expired_w * PPM // excess_w
        share_ppm -= share_ppm // RESERVE_DIVISORS[task.share_ppm < PPM]
        retry, lost_limits = replace(retry, share_ppm=base_ppm + share_ppm), [[limit, failure.market]]
    else:
        retry = replace(retry, share_ppm=task.share_ppm // 2)
    is_retried = retry.share_ppm >= min_share_ppm and may_retry_correction(task, interval, time_ms)
    if not is_retried:
        lost_limits = lost_limits or np.argwhere(task.is_threatened.any(2)).tolist()
    end_ms = min(time_ms + (READING_TIMEOUT_MS if is_retried else GIVE_UP_MS), (interval + 1) * INTERVAL_MS)
    lost_limits_ms = tuple(dict(by_limit) for by_limit in state.lost_limits_ms)
    for limit, market in lost_limits:
        lost_limits_ms[market][limit] = end_ms
    return replace(state, lost_limits_ms=lost_limits_ms), retry if is_retried else None


def _compute_expired_relief_w(topology: Topology, solve: Solve, failure: SolveFailure, time_ms: int) -> int:
    """Return the part of the relief in `solve` that a retry lacks the time for, and a small reserve."""
    if (correction := solve.correction) is None:
        return 0
    sites = topology.member_sites if failure.feeder is None else topology.feeder_sites[failure.feeder]
    change_w = (correction.expected_w - solve.bids.answers.power_w[..., 0])[sites, failure.market]
    relief_w = int((change_w * np.sign(failure.imbalance_w)).clip(0).sum())
    rest_ms = max((correction.interval + 1) * INTERVAL_MS - correction.start_ms, 1)
    return relief_w * (time_ms + LEAD_MS - correction.start_ms) // rest_ms + MIN_TOLERANCE_W


def reopen_limits(state: State, solve: Solve, time_ms: int) -> State:
    """Stop giving up the limits that a site can relieve which has returned in the ended `solve`."""
    if solve.correction is not None and solve.failure_cause is not None:
        # Otherwise an intermittent site could make two infeasible limits reopen each other.
        return state
    topology, was_missing = state.roster.topology, ~state.is_site_expected
    if state.missed_solve is not None:
        was_missing[list(state.missed_solve.sites)] = True
    has_returned = was_missing & (solve.bids.accepted_rounds > 0)
    if not has_returned.any():
        return state
    limits = {GRID_LIMIT, *(1 + topology.meter_feeders[: topology.site_count][has_returned]).tolist()}
    # The grid connection balances the relief of every feeder.
    has_grid_returned = has_returned[topology.grid_sites].any()
    lost_limits_ms = tuple(
        {
            limit: min(end_ms, time_ms + 1) if has_grid_returned or limit in limits else end_ms
            for limit, end_ms in by_limit.items()
        }
        for by_limit in state.lost_limits_ms
    )
    return replace(state, lost_limits_ms=lost_limits_ms)


def _project_open_limits(state: State, time_ms: int) -> tuple[LimitMeters, Int64Array] | None:
    """Return the limits' meters, and the flows past which each could be corrected now; None if none could."""
    interval = time_ms // INTERVAL_MS
    if (
        interval not in state.accounts.positions
        or _is_too_late(interval, time_ms)
        or state.rolled_interval <= interval
    ):
        return None
    limits_w = list_current_limits(state, interval)
    limits_w[_find_waiting_limits(state, time_ms)] = UNLIMITED_W
    if (limits_w == UNLIMITED_W).all():
        return None
    own = _project_limit_meters(state, interval)
    return own, limits_w + own.resolution_w[:, None, None]


def _project_limit_meters(state: State, interval: int) -> LimitMeters:
    topology, accounts = state.roster.topology, state.accounts
    return project_limit_meters(
        topology, accounts.metering, accounts.positions, accounts.unsettled_interval, interval
    )


def _project_interval(state: State, interval: int, time_ms: int) -> _Projection:
    topology, accounts = state.roster.topology, state.accounts
    position, flagged_sites = accounts.positions[interval], get_flagged_sites(accounts.cases)
    deviations_w, power_deviations_w, is_unknown = project_site_deviations(
        topology, accounts.metering, accounts.positions, accounts.unsettled_interval, flagged_sites, time_ms
    )
    own = _project_limit_meters(state, interval)
    site_w = position.power_w + deviations_w
    own_w = own.flows_w
    if time_ms >= get_reading_deadline_ms(state):
        # The reading may be merely late, so only the sites' deviations can have cancelled the correction.
        limits_w = list_current_limits(state, interval)
        added_w = sum_by_limit(topology, deviations_w)
        if redispatch := accounts.credit.redispatches.get(interval):
            # The grid's margin has already taken this part of the untraded deviations.
            untraded_w, unused_w = (
                redispatch.compute_unused_relief(position.power_w, item)
                for item in (position.power_w, site_w)
            )
            added_w[GRID_LIMIT, ELECTRICITY] -= (untraded_w - unused_w).sum()
        cancelled_w = limits_w - limits_w // GUARD_DIVISOR + split_directions(added_w)
        own_w = cancelled_w.clip(own_w, own.unchanged_w)
    flows_w = limit_flows.confirm_flows(topology, own_w, ~own.is_known, site_w, is_unknown)
    deviations_w = deviations_w + limit_flows.attribute_flows(topology, flows_w, site_w, is_unknown)
    return _Projection(deviations_w, power_deviations_w, flows_w)


def _find_confirmed_shares(
    topology: Topology, projection: _Projection, is_traded: Mask, row_w: Int64Array, limits_w: Int64Array
) -> Int64Array:
    """Return the share of each deviation to trade, so that their sum passes no limit beyond its own meter.

    A meter could otherwise exaggerate a real step, and have an accomplice paid for the needless relief.
    """
    deviations_w = split_directions(projection.deviations_w * is_traded)
    sums_w = sum_by_limit(topology, split_directions(row_w) + deviations_w)
    unconfirmed_w = (sums_w - np.maximum(projection.flows_w, limits_w)).clip(0)
    totals_w = sum_by_limit(topology, deviations_w.clip(0)).clip(1)
    shares_ppm = PPM - np.minimum(unconfirmed_w, totals_w) * PPM // totals_w
    site_limits = 1 + topology.meter_feeders[: topology.site_count]
    by_direction = np.minimum(shares_ppm[site_limits], shares_ppm[GRID_LIMIT])
    return np.asarray((by_direction * (deviations_w > 0)).sum(2))


def _is_too_late(interval: int, time_ms: int) -> bool:
    return (interval + 1) * INTERVAL_MS - time_ms < LEAD_MS + MIN_REMAINING_MS


def _find_waiting_limits(state: State, time_ms: int) -> Mask:
    """Return by limit and market whether it has no allowance, or is given up."""
    is_waiting = np.zeros((1 + len(state.roster.topology.feeder_sites), MARKET_COUNT), np.bool_)
    for market, by_limit in enumerate(state.lost_limits_ms):
        items = (*state.correction_times_ms.items(), *by_limit.items())
        is_waiting[[limit for limit, end_ms in items if end_ms > time_ms], market] = True
    return is_waiting


def _list_threatened_limits(task: CorrectionTask) -> list[int]:
    return np.flatnonzero(task.is_threatened.any((1, 2))).tolist()
