"""Decides when drift asks for a solve.

A site's *outlook* is its drift since the last solve that this solve did not plan, plus the drift that the
change of its power since then causes in the next 15 minutes. A solve is due when the sum of the outlooks
passes the threshold. An energy in quarter Wh is also the power in W that causes it in 15 minutes.

Each solve spends the allowance of the meters that caused it. A meter without allowance is left out of the sum
until it has one again, which takes ALLOWANCE_PERIOD_MS at most. It therefore delays no other meter's solve.
That wait leaves no time for a slow solve, which therefore ends it (see `solve/triggers.py`).
A meter with a backlog is left out in the same way, so that the backlog opens one solve and not one per block.

In a large district the solve waits a moment for the other readings of the same step.
"""

from typing import Annotated, Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import ZERO_PAIR
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_SITE
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, Int64Array

# Enough for ten steps, each of which may reach the ledger in two blocks.
ALLOWANCE_BURST_COUNT: Final = 24
# Leaves 15 of the promised 60 s for the solve.
ALLOWANCE_PERIOD_MS: Final = 45_000
SLOW_SOLVE_MS: Final = 15_000
# A backlog counts at the second multiple of this after its last part, so that many count together.
BACKLOG_PERIOD_MS: Final = 10_000
# A small fraction of what a second solve would cost; 0 below 1,000 sites.
GATHERING_MS_PER_THOUSAND_SITES: Final = 100
MAX_GATHERING_MS: Final = 3_000

SiteArray = Annotated[Int64Array, BY_SITE]


class DriftTrigger(Record, frozen=True):
    """Arrays are by site, and then by market."""

    # Metered minus scheduled power between the last two readings in this interval, now and at the last solve.
    power_w: SiteArray
    planned_power_w: SiteArray
    outlook_qwh: SiteArray
    # From this time on the site's meter has allowance for a solve.
    allowance_times_ms: SiteArray
    # From this time on it is taken to have no backlog.
    backlog_times_ms: SiteArray
    thresholds_qwh: tuple[int, ...] = ZERO_PAIR
    # The earliest time of a drift solve, which may have passed.
    due_ms: int | None = None


def create_trigger(site_count: int) -> DriftTrigger:
    zeros, times_ms = np.zeros((site_count, MARKET_COUNT), np.int64), np.zeros(site_count, np.int64)
    return DriftTrigger(zeros, zeros, zeros, times_ms, times_ms)


def get_gathering_ms(trigger: DriftTrigger) -> int:
    return min(len(trigger.power_w) // 1000 * GATHERING_MS_PER_THOUSAND_SITES, MAX_GATHERING_MS)


def reset_trigger(trigger: DriftTrigger, thresholds_qwh: tuple[int, ...]) -> DriftTrigger:
    """Begin an interval. Its roll plans all earlier drift, and its schedule outdates the powers."""
    zeros = np.zeros_like(trigger.power_w)
    return DriftTrigger(
        zeros, zeros, zeros, trigger.allowance_times_ms, trigger.backlog_times_ms, thresholds_qwh
    )


def record_backlogs(trigger: DriftTrigger, sites: Int64Array, time_ms: int) -> DriftTrigger:
    if not len(sites):
        return trigger
    times_ms = trigger.backlog_times_ms.copy()
    times_ms[sites] = (time_ms // BACKLOG_PERIOD_MS + 2) * BACKLOG_PERIOD_MS
    return replace(trigger, backlog_times_ms=times_ms)


def record_drift(
    trigger: DriftTrigger,
    sites: Int64Array,
    drift_qwh: Int64Array,
    durations_ms: Int64Array,
    site_power_w: Int64Array,
    time_ms: int,
) -> DriftTrigger:
    """Add the drift of distinct `sites`, over `durations_ms` of this interval, and their latest power."""
    planned_qwh = trigger.planned_power_w[sites] * durations_ms[:, None] // INTERVAL_MS
    power_w, outlook_qwh = trigger.power_w.copy(), trigger.outlook_qwh.copy()
    outlook_qwh[sites] += drift_qwh - planned_qwh + site_power_w - power_w[sites]
    power_w[sites] = site_power_w
    trigger = replace(trigger, power_w=power_w, outlook_qwh=outlook_qwh)
    return replace(trigger, due_ms=_find_due_ms(trigger, time_ms))


def record_solve(trigger: DriftTrigger, time_ms: int) -> DriftTrigger:
    """A solve of any trigger plans all drift. The largest outlooks up to half the threshold pay for it."""
    outlook_qwh = trigger.outlook_qwh * (trigger.allowance_times_ms <= time_ms)[:, None]
    is_charged = np.zeros(len(outlook_qwh), np.bool_)
    for market, threshold_qwh in enumerate(trigger.thresholds_qwh):
        if abs(total_qwh := int(outlook_qwh[:, market].sum())) > threshold_qwh:
            shares_qwh = outlook_qwh[:, market] * np.sign(total_qwh)
            order = np.argsort(-shares_qwh, kind="stable")
            is_charged[order[: np.argmax(2 * shares_qwh[order].cumsum() >= threshold_qwh) + 1]] = True
    full_ms = time_ms - (ALLOWANCE_BURST_COUNT - 1) * ALLOWANCE_PERIOD_MS
    return replace(
        trigger,
        planned_power_w=trigger.power_w,
        outlook_qwh=np.zeros_like(outlook_qwh),
        allowance_times_ms=trigger.allowance_times_ms.clip(full_ms) + ALLOWANCE_PERIOD_MS * is_charged,
        due_ms=None,
    )


def restore_allowances(trigger: DriftTrigger, time_ms: int) -> DriftTrigger:
    """Give each meter without allowance that for one solve."""
    trigger = replace(trigger, allowance_times_ms=trigger.allowance_times_ms.clip(max=time_ms))
    return replace(trigger, due_ms=_find_due_ms(trigger, time_ms))


def record_trades(trigger: DriftTrigger, is_traded: Mask, power_w: Int64Array, time_ms: int) -> DriftTrigger:
    """A correction has made `power_w` of the sites' deviations part of their rows.

    What remains, such as a step during its solve, is still to be planned.
    """
    power_w = trigger.power_w - power_w
    trigger = replace(
        trigger,
        power_w=power_w,
        planned_power_w=trigger.planned_power_w * ~is_traded,
        outlook_qwh=np.where(is_traded, power_w, trigger.outlook_qwh),
    )
    return replace(trigger, due_ms=_find_due_ms(trigger, time_ms))


def _find_due_ms(trigger: DriftTrigger, time_ms: int) -> int | None:
    times_ms, outlook_qwh = (
        np.maximum(trigger.allowance_times_ms, trigger.backlog_times_ms),
        trigger.outlook_qwh,
    )
    waiting = np.flatnonzero(times_ms > time_ms)
    waiting = waiting[np.argsort(times_ms[waiting], kind="stable")]
    current_qwh = np.einsum("sm->m", outlook_qwh) - outlook_qwh[waiting].sum(axis=0)
    totals_qwh = np.vstack((current_qwh, outlook_qwh[waiting])).cumsum(axis=0)
    candidates_ms = np.append(time_ms, times_ms[waiting])
    # Meters whose allowances return at the same time count together.
    is_due = (np.abs(totals_qwh) > trigger.thresholds_qwh).any(axis=1) & (
        np.diff(candidates_ms, append=0) != 0
    )
    if not is_due.any():
        return None
    gathered_ms = time_ms + get_gathering_ms(trigger)
    return max(int(candidates_ms[is_due][0]), min(trigger.due_ms or gathered_ms, gathered_ms))
