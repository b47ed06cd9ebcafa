"""Which sites a round asks. A *full* round asks all. An *active* one asks a few; the others' answers stand.

1. Round 1 is full. The block that closes a full round selects the *active set*: the sites that have no
   accepted answer to that round, the members of congested feeders, dominant suppliers, the sites with the
   largest shares of the steps, and those whose marginal costs are furthest from the prices. If that is over
   half of the district, the next round is full too.
2. The error covers the standing answers at each round's prices. So the active set cannot end the search at
   prices that the others' signed marginal costs contradict, whoever is in it.
3. A full round follows once the standing answers cause a large error, unless the solve is CLOSING. A smaller
   one suffices after PROMPT_ROUND_COUNT active rounds, in which the set has done what it can. An
   overdue solve has time for few full rounds, so it first runs MIN_OVERDUE_ROUND_COUNT active ones.
4. A full round follows after MAX_ACTIVE_ROUND_COUNT active rounds in any case, and `phases.py` can demand it.

journal/active-sets.md has the evidence for the constants.
"""

from math import isqrt
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.accuracy import Accuracy
from gridquorum.market.exchange.standing import compute_step_shares, split_exchange
from gridquorum.market.solve.participation import MAX_ACTIVE_ROUND_COUNT
from gridquorum.market.solve.solve import Phase, Solve
from gridquorum.protocol.units import Int64Array

# The step shares select the square root of the site count plus one in the first of these many sites, but at
# most one in the second. The residuals select a third more than they do.
SELECTION_DIVISORS: Final = (100, 16)
# The standing answers' error that ends the active rounds: in the first PROMPT_ROUND_COUNT of them, and later.
PROMPT_ROUND_COUNT: Final = 5
STANDING_ERROR_PERCENTS: Final = (85, 35)
MIN_OVERDUE_ROUND_COUNT: Final = 8


def choose_asked_sites(solve: Solve, accuracy: Accuracy, is_counted: Mask) -> Solve:
    """Return the solve with the rows of the next round's sites. Its weights must be the adapted ones."""
    if (standing := solve.standing) is None:
        return _start_active_rounds(solve, accuracy, is_counted)
    round_count = solve.round - standing.full_round
    if solve.progress.phase == Phase.OVERDUE and round_count < MIN_OVERDUE_ROUND_COUNT:
        return solve
    max_error_percent = STANDING_ERROR_PERCENTS[round_count >= PROMPT_ROUND_COUNT]
    is_stale = solve.progress.phase != Phase.CLOSING and standing.measure_error(accuracy) > max_error_percent
    return include_all_sites(solve) if is_stale or round_count >= MAX_ACTIVE_ROUND_COUNT else solve


def include_all_sites(solve: Solve) -> Solve:
    if (standing := solve.standing) is None:
        return solve
    bids, skipped_rounds = solve.bids, solve.participation.skipped_rounds
    exchange = standing.merge_exchange(solve.exchange, bids.sites)
    answers = standing.answers.replace_rows(bids.sites, bids.answers)
    # An answer does not age while its site is not asked.
    accepted_rounds = np.maximum(bids.accepted_rounds, skipped_rounds * (bids.accepted_rounds > 0))
    bids = replace(bids.replace_rows(np.arange(solve.site_count), answers), accepted_rounds=accepted_rounds)
    return replace(solve, exchange=exchange, bids=bids, standing=None)


def _start_active_rounds(solve: Solve, accuracy: Accuracy, is_counted: Mask) -> Solve:
    sites = _select_sites(solve, accuracy, is_counted)
    if not 0 < 2 * len(sites) <= solve.site_count:
        return solve
    exchange, answers, standing = split_exchange(
        solve.exchange, solve.bids.answers, accuracy, is_counted, sites, solve.round
    )
    return replace(solve, exchange=exchange, bids=solve.bids.replace_rows(sites, answers), standing=standing)


def _select_sites(solve: Solve, accuracy: Accuracy, is_counted: Mask) -> Int64Array:
    bids = solve.bids
    is_congested = np.asarray(accuracy.congestion.sides.any((1, 2)))[solve.exchange.zones.site_zones]
    is_selected = ((bids.answered_rounds < solve.round) | is_congested) & ~bids.is_contained
    is_selected[accuracy.dominant_rows] = True
    site_count, (divisor, min_divisor) = solve.site_count, SELECTION_DIVISORS
    count = min(isqrt(site_count) + site_count // divisor, 1 + site_count // min_divisor)
    for scores, score_count in (
        (compute_step_shares(accuracy), count),
        (accuracy.site_residuals_w, count * 4 // 3),
    ):
        candidates = np.flatnonzero(is_counted & ~is_selected)
        ranking = candidates[np.argsort(-scores[candidates], kind="stable")]
        is_selected[ranking[:score_count]] = True
    return np.flatnonzero(is_selected)
