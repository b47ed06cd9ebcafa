"""Which sites a round asks. A *full* round asks all. An *active* one asks a few; the others' answers stand.

1. The first round is full. The block that closes a full round selects the *active set*: the sites that have
   no accepted answer to that round, the members of congested feeders, the wide sites, those with the largest
   shares of the steps, and those with the largest regrets. If that is over half of the district, the next
   round is full too.
2. The certificate covers the standing answers. So the active set cannot end the search at prices that the
   others' signed marginal values contradict, whoever is in it.
3. A full round follows after MAX_ACTIVE_ROUND_COUNT active rounds, and whenever `search.py` demands it.

journal/active-sets.md has the evidence for the constants.
"""

from math import isqrt
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.exchange.certificate import find_wide_sites
from gridquorum.market.exchange.congestion import Congestion
from gridquorum.market.exchange.standing import compute_step_shares, split_exchange
from gridquorum.market.exchange.weights import compute_steps
from gridquorum.market.solve.search_state import Evaluation, Search
from gridquorum.market.solve.site_tracker import MAX_ACTIVE_ROUND_COUNT
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# The step shares select the square root of the site count plus one in the first of these many sites, but at
# most one in the second. The regrets select a third more than they do.
SELECTION_DIVISORS: Final = (100, 16)


def choose_asked_sites(search: Search, evaluation: Evaluation) -> Search:
    """Return `search` with the rows of the next round's sites."""
    round_number, observation = evaluation.input.round, evaluation.observation
    if evaluation.needs_full_round or observation is None:
        return include_all_sites(search)
    if (standing := search.standing) is not None:
        is_expired = round_number - standing.full_round >= MAX_ACTIVE_ROUND_COUNT
        return include_all_sites(search) if is_expired else search
    sites = _select_sites(search, evaluation, observation.congestion)
    if not 0 < 2 * len(sites) <= search.site_count:
        return search
    exchange, answers, standing = split_exchange(search.exchange, search.answers, sites, round_number)
    return replace(search, sites=sites, exchange=exchange, answers=answers, standing=standing)


def include_all_sites(search: Search) -> Search:
    if (standing := search.standing) is None:
        return search
    return replace(
        search,
        sites=np.arange(search.site_count),
        exchange=standing.merge_exchange(search.exchange, search.sites),
        answers=standing.answers.replace_rows(search.sites, search.answers),
        standing=None,
    )


def _select_sites(search: Search, evaluation: Evaluation, congestion: Congestion) -> Int64Array:
    exchange, round_input = search.exchange, evaluation.input
    zones, prices = exchange.zones, exchange.requests.zone_prices
    is_congested = np.asarray(congestion.find_feeder_pools().any(2))
    is_selected = np.asarray(is_congested[zones.site_zones, range(MARKET_COUNT)].any(1))
    # An offer answers only the rounds that ask its site.
    is_selected |= (round_input.answered_rounds < round_input.round) | round_input.is_at_offer
    is_selected |= find_wide_sites(exchange.width_w[..., 0]).any(1)
    site_count, (divisor, min_divisor) = search.site_count, SELECTION_DIVISORS
    count = min(isqrt(site_count) + site_count // divisor, 1 + site_count // min_divisor)
    step_bits = compute_steps(
        exchange.width_w, exchange.weights.logarithms, exchange.step_scale, prices, zones
    )
    shares = compute_step_shares(step_bits, congestion)
    regrets = shares if evaluation.site_regrets is None else evaluation.site_regrets
    for scores, score_count in ((shares, count), (regrets, count * 4 // 3)):
        candidates = np.flatnonzero(~is_selected)
        ranking = candidates[np.argsort(-scores[candidates], kind="stable")]
        is_selected[ranking[:score_count]] = True
    return np.flatnonzero(is_selected & ~round_input.is_contained)
