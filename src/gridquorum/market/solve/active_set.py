"""Which sites a round asks. A *full* round asks all. An *active* one asks a few; the others' answers stand.

1. The first round is full. Each round of a search then selects the next one's *active set*: the sites that
   have no accepted answer to it, the members of congested feeders, the wide sites, those with the largest
   shares of the steps, and those with the largest regrets. If that is over half of the district, the next
   round is full. Closing and balancing keep their set.
2. The certificate covers the standing answers. So the active set cannot end the search at prices that the
   others' signed marginal values contradict, whoever is in it. Once only the standing answers fail it, or
   the prices have settled, the set also has every site that counts in its test 1.
3. A full round follows after MAX_ACTIVE_ROUND_COUNT active rounds, and whenever `search.py` demands it.
   While the bids fail test 1 or 2, one follows once the active rounds have taken as long as it does, unless
   the prices have settled and the standing answers pass.
4. In a long search, a set with less than half of the steps has failed to move the prices, so all are asked.

journal/active-set-per-round.md and journal/secants.md have the evidence for the constants.
"""

from math import isqrt
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask, find_highest
from gridquorum.market.exchange.certificate import Tolerances, find_wide_sites
from gridquorum.market.exchange.standing import SiteColumns, compute_step_shares
from gridquorum.market.exchange.update import Observation
from gridquorum.market.solve.search_state import LONG_STEP_COUNT, Evaluation, Phase, Search
from gridquorum.market.solve.site_tracker import MAX_ACTIVE_ROUND_COUNT
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# The step shares select the square root of the site count plus one in the first of these many sites, but at
# most one in the second.
SELECTION_DIVISORS: Final = (100, 20)
# From a cold start all sites have far to move, so it selects this multiple, within the same maximum.
COLD_SELECTION_FACTOR: Final = 2
# The regrets select this multiple of that number. After the search, the step shares select those too.
REGRET_SELECTION_FACTOR: Final = 3
# A large district's prices need this fraction of its sites to respond, so a search selects at least that many
# by their step shares. The regrets then select fewer, down to this multiple of the first number.
FLEXIBLE_SITE_DIVISOR: Final = 16
MIN_REGRET_FACTOR: Final = 2
# The set has all members of congested feeders, up to this fraction of the district. If there are more, as
# behind a congested transformer, the step shares and the regrets select that many more sites instead.
CONGESTED_SITE_DIVISOR: Final = 4
# However few sites a round asks, it takes about this fraction of a full round's time.
MIN_ROUND_COST_DIVISOR: Final = 6
# The prices have settled once a round has moved none by the first fraction of its scale, and no imbalance
# exceeds the second multiple of R.
SETTLED_PRICE_DIVISOR: Final = 128
SETTLED_IMBALANCE_FACTOR: Final = 4


def count_active_round(search: Search) -> Search:
    """Add the round that has just closed to the counts of rule 3."""
    if search.standing is None:
        return replace(search, active_round_count=0, active_bid_count=0)
    bid_count = search.active_bid_count + max(len(search.sites), search.site_count // MIN_ROUND_COST_DIVISOR)
    return replace(search, active_round_count=search.active_round_count + 1, active_bid_count=bid_count)


def have_prices_settled(
    tolerances: Tolerances, previous_prices: Int64Array, observation: Observation
) -> bool:
    """Whether answers to the next request are likely to pass test 1 until the search ends."""
    changes = np.maximum(np.abs(tolerances.prices - previous_prices), np.abs(observation.imbalance_price))
    is_small = np.abs(observation.imbalance_w) <= SETTLED_IMBALANCE_FACTOR * tolerances.max_imbalance_w
    return bool((is_small & (SETTLED_PRICE_DIVISOR * changes < tolerances.scales)).all())


def choose_asked_sites(search: Search, evaluation: Evaluation) -> Search:
    """Return `search` with the rows of the next round's sites."""
    is_expired = search.active_round_count >= MAX_ACTIVE_ROUND_COUNT
    if evaluation.needs_full_round or evaluation.observation is None or is_expired:
        return include_all_sites(search)
    if search.standing is not None and evaluation.site_regrets is None:
        return search
    round_input, columns = evaluation.input, search.rows.merge_columns()
    is_unanswered = np.zeros(search.site_count, np.bool_)
    is_unanswered[search.sites] = round_input.answered_rounds[search.sites] < round_input.round
    sites = _select_sites(search, columns, evaluation, evaluation.observation, is_unanswered)
    if not 0 < 2 * len(sites) <= search.site_count:
        return include_all_sites(search)
    asked = search.replace_rows(search.rows.select_sites(columns, sites))
    is_long = search.phase == Phase.SEARCHING and search.step_count >= LONG_STEP_COUNT
    if is_long and asked.exchange.total_step_w.sum() < asked.exchange.standing_step_w.sum():
        return include_all_sites(search)
    return asked


def include_all_sites(search: Search) -> Search:
    return search if search.standing is None else search.replace_rows(search.rows.include_all_sites())


def exclude_sites(search: Search, excluded_sites: Int64Array) -> Search:
    """Return `search` with the rows of all other sites."""
    sites = np.delete(np.arange(search.site_count), excluded_sites)
    if np.array_equal(sites, search.sites):
        return search
    return search.replace_rows(search.rows.select_sites(search.rows.merge_columns(), sites))


def _select_sites(
    search: Search,
    columns: SiteColumns,
    evaluation: Evaluation,
    observation: Observation,
    is_unanswered: Mask,
) -> Int64Array:
    round_input, regrets = evaluation.input, evaluation.site_regrets
    # An offer answers only the rounds that ask its site.
    is_selected = is_unanswered | round_input.is_at_offer
    is_selected[list(round_input.detached_sites)] = True
    is_selected |= find_wide_sites(columns.width_w[..., 0]).any(1)
    if regrets is not None and evaluation.needs_renewal:
        is_selected |= regrets.distant_counts > 0
    site_count, (divisor, min_divisor) = search.site_count, SELECTION_DIVISORS
    count = (isqrt(site_count) + site_count // divisor) * (COLD_SELECTION_FACTOR if search.is_cold else 1)
    count = min(count, max(site_count // min_divisor, 1))
    if columns.zones.feeders:
        is_congested = np.asarray(observation.congestion.find_feeder_pools().any(2))
        is_member = is_congested[columns.zones.site_zones, range(MARKET_COUNT)].any(1)
        if CONGESTED_SITE_DIVISOR * np.count_nonzero(is_member) <= site_count:
            is_selected |= is_member
        else:
            count += site_count // (CONGESTED_SITE_DIVISOR * (1 + REGRET_SELECTION_FACTOR))
    shares = compute_step_shares(columns, search.exchange, observation)
    selections = [(shares, (1 + REGRET_SELECTION_FACTOR) * count)]
    # After a failed closing the search must reach a smaller imbalance, which each round's new sites prevent.
    is_refining = search.max_imbalance_w is not None and evaluation.are_bids_optimal
    if regrets is not None and search.phase == Phase.SEARCHING and not is_refining:
        share_count = max(count, site_count // FLEXIBLE_SITE_DIVISOR)
        regret_count = max((1 + REGRET_SELECTION_FACTOR) * count - share_count, MIN_REGRET_FACTOR * count)
        selections = [(shares, share_count), (regrets.ranks, regret_count)]
    for scores, score_count in selections:
        (candidates,) = (~is_selected).nonzero()
        is_selected[candidates[find_highest(scores[candidates], score_count)]] = True
    return (is_selected & ~round_input.is_contained).nonzero()[0]
