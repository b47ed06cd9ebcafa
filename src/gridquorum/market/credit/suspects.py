"""Which sites the retry of an infeasible solve limits or holds, and which sites a failure names.

A failed solve tests no promise, so being a suspect is no flag and costs no money. An honest site can be one,
so a retry never restores supply that a site withdraws after asking for a re-solve: that may be an outage.
A site that departs from its row without asking is a defaulter. An agent asks at an outage, or once held.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.arrays import Mask
from gridquorum.market.credit.conduct import DRAW, SUPPLY, Conduct, measure_range
from gridquorum.market.credit.trading_limits import clip_to_range
from gridquorum.market.exchange.convexity import find_non_convex
from gridquorum.market.exchange.weights import SCARCITY_PRICE
from gridquorum.market.solve.attendance import MAX_STALE_ROUND_COUNT
from gridquorum.market.solve.solve import Solve
from gridquorum.market.standing import Standing
from gridquorum.protocol.units import HORIZON, Int64Array

# Bounds the size of the block's header.
MAX_NAMED_SITE_COUNT: Final = 64
# A plan's mean draw has risen if it exceeds the last row's by the plausible range divided by these. A
# defaulter, unlike an accomplice, can undo its hold by asking for a re-solve.
ACCOMPLICE_RISE_DIVISOR: Final = 8
DEFAULTER_RISE_DIVISOR: Final = 16


class Diagnosis(NamedTuple):
    # By site, market and direction: where a vector adds to the imbalance beyond the site's plausible range.
    is_implausible: Mask
    # The sites that add to the imbalance and are violators, accomplices, defaulters, unreliable or limited.
    held_sites: tuple[int, ...]
    # Those of them that are defaulters.
    defaulters: tuple[int, ...]
    # By site: where the retry would hold it.
    held_w: Int64Array
    # Whether these measures could restore the balance, and dropping the demand-response shift could not.
    is_containable: bool
    # The suspects and violators, then the sites that moved towards the imbalance, then the silent ones.
    named_sites: tuple[int, ...]


def find_commitments(conduct: Conduct, standings: Sequence[Standing], first_interval: int) -> Mask:
    """Return where a site's last row binds it, by site and interval, with an axis for the markets between."""
    is_unchanged = conduct.signed_solves >= [standing.changed_solve for standing in standings]
    end_intervals = conduct.commitment_end_intervals * is_unchanged
    return np.asarray(first_interval + np.arange(HORIZON) < end_intervals[:, None, None])


def diagnose_failure(
    solve: Solve, conduct: Conduct, standing_w: Int64Array, is_committed: Mask, tolerance_w: int
) -> Diagnosis:
    """`standing_w` has the sites' last rows extended by their fallbacks, before any limit."""
    register, imbalance_w = solve.register, solve.imbalance_w
    power_w, plausible_w = register.answers.power_w.astype(np.int64), register.limits.plausible_w
    sign = _find_failing_signs(solve, tolerance_w)
    contained_w = clip_to_range(register.held_w, plausible_w)
    change_w = power_w - contained_w
    relief_w = (change_w * sign).clip(0)
    pushing_w = measure_range(np.where(power_w * sign > 0, power_w, 0))
    is_implausible = pushing_w > plausible_w

    is_violator = register.violation_counts > 0
    is_limited = ((conduct.suspect_end_intervals >= solve.task.first_interval) & (pushing_w > 0)).any((1, 2))
    # A site that reduces the imbalance in one failing interval has only shifted energy to the others.
    is_unhelpful = (change_w * sign >= -tolerance_w).all((1, 2)) & relief_w.any((1, 2))
    is_defaulter = is_unhelpful & _find_defaults(change_w, contained_w, is_committed, sign, plausible_w)
    is_disproved = is_violator | is_defaulter | _find_unreliable(solve)
    has_withdrawn = ((relief_w > 0) & (contained_w * sign < 0)).any((1, 2)) & ~is_disproved
    held_w = np.where(
        has_withdrawn[:, None, None], _trim_vectors(power_w, contained_w, pushing_w > 0), contained_w
    )
    # Only beside a proven violator, since a real rise in demand must make a solve fail.
    has_violator = find_proven_violators(solve, conduct).any()
    has_risen = _find_risen_draw(change_w, plausible_w, ACCOMPLICE_RISE_DIVISOR).any(1)
    is_accomplice = is_unhelpful & has_risen & has_violator
    is_held = ((power_w - held_w) * sign > 0).any((1, 2)) & (is_disproved | is_limited | is_accomplice)
    is_suspect = is_held | is_implausible.any((1, 2))
    # Otherwise the shortage is real or the shift's, and containing sites would only cost time.
    can_balance = relief_w[is_suspect].sum() >= (imbalance_w * sign - tolerance_w).clip(0).sum()
    exceeds_shift = ((imbalance_w + solve.task.shift_w) * sign > tolerance_w).any()

    movement_w = ((power_w - standing_w) * sign).clip(0).sum((1, 2))
    is_implicated = is_suspect | is_violator | is_limited
    is_silent = register.accepted_rounds == 0
    order = np.lexsort((-movement_w, ~is_implicated))
    is_named = is_implicated | is_silent | (movement_w > tolerance_w)
    named_sites = order[is_named[order]][:MAX_NAMED_SITE_COUNT]
    return Diagnosis(
        is_implausible,
        tuple(np.flatnonzero(is_held).tolist()),
        tuple(np.flatnonzero(is_defaulter).tolist()),
        held_w,
        bool(is_suspect.any() and can_balance and exceeds_shift),
        tuple(named_sites.tolist()),
    )


def find_proven_violators(solve: Solve, conduct: Conduct) -> Mask:
    """A retry contains its suspects like violators, although they may be honest."""
    is_violator, suspects = solve.register.violation_counts > 0, list(solve.task.suspects)
    is_violator[suspects] = conduct.uncovered_end_intervals[suspects] >= solve.task.first_interval
    return is_violator


def _find_failing_signs(solve: Solve, tolerance_w: int) -> Int64Array:
    """Return the imbalance's sign by market and interval, or 0 where it does not cause the failure.

    A solve fails as soon as one price is exhausted, when intervals at ordinary prices have not yet converged.
    """
    sign: Int64Array = np.sign(solve.imbalance_w) * (np.abs(solve.imbalance_w) > tolerance_w)
    is_scarce = solve.exchange.requests.prices * sign >= SCARCITY_PRICE
    return sign * is_scarce if is_scarce.any() else sign


def _find_unreliable(solve: Solve) -> Mask:
    """Return the sites that stopped answering, and those whose last answer contradicts their first.

    Admission compares only recent answers. An agent does not make this comparison, so it proves no violation.
    """
    register = solve.register
    is_unreliable = solve.round - register.accepted_rounds > MAX_STALE_ROUND_COUNT
    if solve.first_answers is not None:
        is_unreliable |= find_non_convex(register.history.slots[0], solve.first_answers)
    return is_unreliable & (register.accepted_rounds > 0)


def _find_risen_draw(change_w: Int64Array, plausible_w: Int64Array, divisor: int) -> Mask:
    """Return by site and market whether the plan draws far more energy."""
    return np.asarray(divisor * change_w.sum(-1) > HORIZON * plausible_w.max(-1))


def _find_defaults(
    change_w: Int64Array, row_w: Int64Array, is_committed: Mask, sign: Int64Array, plausible_w: Int64Array
) -> Mask:
    """Return the sites that add to a shortage mostly by withdrawing sold supply, or by far more mean draw.

    More draw in single intervals is no default: an honest site stores energy ahead of a shortage.
    """
    is_short = sign > 0
    added_w, sold_w = change_w.clip(0) * is_short, (-row_w).clip(0) * is_committed
    withdrawn_w = np.where(2 * added_w > sold_w, np.minimum(added_w, sold_w), 0)
    has_withdrawn = 2 * withdrawn_w.sum((1, 2)) > added_w.sum((1, 2))
    has_risen = added_w.any(-1) & _find_risen_draw(
        change_w * is_committed, plausible_w, DEFAULTER_RISE_DIVISOR
    )
    return np.asarray(has_withdrawn | has_risen.any(1))


def _trim_vectors(power_w: Int64Array, contained_w: Int64Array, is_pushing: Mask) -> Int64Array:
    """In each direction that adds to the imbalance, move towards `contained_w`, but not past 0."""
    is_trimmed = np.where(power_w > 0, is_pushing[..., DRAW, None], is_pushing[..., SUPPLY, None])
    return np.where(is_trimmed, contained_w.clip(np.minimum(power_w, 0), np.maximum(power_w, 0)), power_w)
