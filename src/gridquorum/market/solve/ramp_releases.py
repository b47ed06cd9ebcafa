"""After a time without schedules, a ramp from the set-points in force could fail every solve."""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.solve.failures import find_failing_excesses
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.protocol.outcome import Revision
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# A site counts as ramping if its change is more than this fraction of the largest.
RAMPING_SITE_DIVISOR: Final = 8
# This many releases divide an imbalance among the sites that are still ramping.
SHARED_RAMP_RELEASE_COUNT: Final = 4


def relax_ramps(solve: Solve, tolerance_w: int) -> Task | None:
    """Return a task that lets generators begin beyond their ramps, if a ramp can be the cause.

    That is so where the first interval would fail without its shift, and some sites help more in the second.
    They share the imbalance, and then what is left of it. Since some may be unable to, the last release gives
    each all that is left.
    """
    excess_w, power_w = find_failing_excesses(solve, tolerance_w)[..., 0], solve.bids.answers.power_w
    shift_w, signs = solve.task.shift_w[:, 0], np.sign(excess_w[0])
    excess_w[0] = signs * (np.abs(excess_w[0]) + (shift_w * signs).clip(max=0)).clip(0)
    largest_w = excess_w[np.abs(excess_w).argmax(0), np.arange(MARKET_COUNT)]
    signs = np.sign(largest_w)
    task, help_w = solve.task, (power_w[..., 0] - power_w[..., 1]) * signs
    is_ramping = _find_large_changes(help_w)
    if task.unrelaxed_w is not None:
        # A site that has left its last share unused only seems to ramp, because of its load.
        has_used_share = _find_large_changes((task.unrelaxed_w - power_w[..., 0]) * signs)
        is_ramping &= has_used_share | (signs * task.ramp_excesses_w <= 0)
    site_counts, release_count = is_ramping.sum(0), task.revisions.count(Revision.RAMPS)
    if release_count > SHARED_RAMP_RELEASE_COUNT or not site_counts.any():
        return None
    # With no room to spare, the price would stay at its maximum.
    added_w = (largest_w + signs * tolerance_w) * (site_counts > 0)
    added_w //= site_counts.clip(1) if release_count < SHARED_RAMP_RELEASE_COUNT else 1
    electricity_w, heat_w = (added_w + task.ramp_excesses_w).tolist()
    return replace(
        task,
        ramp_excesses_w=(electricity_w, heat_w),
        unrelaxed_w=power_w[..., 0].astype(np.int64),
    )


def _find_large_changes(change_w: Int64Array) -> Mask:
    return np.asarray(change_w > np.maximum(change_w.max(0) // RAMPING_SITE_DIVISOR, MIN_TOLERANCE_W))
