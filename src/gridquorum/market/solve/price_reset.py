"""Resets a price that no site's cost supports, once, before the search ends.

If every site is at a bound, a whole range of prices is optimal, and the search stops anywhere in it:

1. After an overshoot. The price is reset if it has moved far, or at all where nothing is traded. A site
   that has converged stands still too, so a price stays if the imbalance has changed its sign near it.
2. At a scarcity price, if the marginal site is held and the others cannot remove a few watts. The price is
   reset, and the first round's imbalance stays if it is well within the tolerance.
3. With a premium at a limit that the sites keep, although their flow is that of the first round. Their last
   watts of room pass for rounding, and would never undo that premium. A correction has no time for this.

Rules 1 and 2 return to the price at which the solve began. Rule 3 returns to the price without the limit,
which at the grid connection is its tariff. If a cost does support the price, the search finds it again.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask, find_rows
from gridquorum.market.exchange.certificate import ROUNDING_W, Tolerances
from gridquorum.market.exchange.update import Observation
from gridquorum.market.exchange.weights import (
    MIN_PERSISTENT_IMBALANCE_W,
    MIN_WEIGHT,
    PRICE_FLOOR,
    SCARCITY_PRICE,
    compute_steps,
)
from gridquorum.market.solve.search_state import RoundInput, Search
from gridquorum.protocol.units import ELECTRICITY, HEAT, Int64Array

# A price has moved if it differs by this fraction of the first one and the floor, and far if by all of that.
MOVED_PRICE_DIVISOR: Final = 200
# A reversal supports the prices within this fraction of their scale.
REVERSAL_DISTANCE_DIVISOR: Final = 16
# The share of the tolerance that may stay to avoid a scarcity price, and to avoid any other.
SCARCE_SLACK_EIGHTHS: Final = 7
ORDINARY_SLACK_DIVISOR: Final = 16
# Only held sites with this fraction of a market's widths count as marginal at an ordinary price.
HELD_WIDTH_DIVISOR: Final = 8


def record_reversals(search: Search, observation: Observation) -> Search:
    exchange = search.exchange
    imbalances_w = exchange.accepted_imbalance_w[0], observation.accepted_imbalance_w[0]
    is_reversed = (np.minimum(*imbalances_w) < -ROUNDING_W) & (np.maximum(*imbalances_w) > ROUNDING_W)
    prices = np.where(is_reversed, exchange.requests.prices, search.reversal_prices)
    return replace(search, reversal_prices=prices)


def find_unsupported_prices(
    search: Search, tolerances: Tolerances, volume_w: Int64Array, round_input: RoundInput
) -> tuple[Mask, Int64Array]:
    """Return the prices to reset, and the imbalance to leave, by market and interval.

    `volume_w` is by zone.
    """
    first_prices, prices, exchange = search.first_prices[0], tolerances.prices[0], search.exchange
    distance, magnitude = np.abs(prices - first_prices), np.abs(first_prices) + PRICE_FLOOR
    has_moved = (distance > magnitude // MOVED_PRICE_DIVISOR) & ~tolerances.congestion.sides.any(0)
    is_rigid = exchange.weights.is_rigid[search.answers.has_bid].all(0)
    is_idle = volume_w.sum(0) <= MIN_PERSISTENT_IMBALANCE_W
    # A cold solve's first prices are only a guess.
    is_far = (distance > magnitude) & (not search.is_cold)
    is_supported = REVERSAL_DISTANCE_DIVISOR * np.abs(prices - search.reversal_prices) < tolerances.scales[0]
    is_reset = (
        has_moved & is_rigid & (is_idle | (is_far & ~is_supported)) & (np.abs(prices) < exchange.max_price)
    )
    slack_w, tolerance_w = np.zeros_like(first_prices), search.balance_tolerance_w
    if (imbalance_w := search.first_imbalance_w) is not None:
        is_scarce = (np.abs(prices) > SCARCITY_PRICE) & is_far
        held_width_w = exchange.width_w[~search.answers.has_bid].sum(0)
        held_width_w[HEAT] += exchange.width_w[round_input.is_at_offer[search.sites], HEAT].sum(0)
        is_wide = HELD_WIDTH_DIVISOR * held_width_w >= exchange.width_w.sum(0)
        ordinary_w = (is_rigid & is_wide) * (tolerance_w // ORDINARY_SLACK_DIVISOR)
        max_slack_w = np.where(is_scarce, tolerance_w * SCARCE_SLACK_EIGHTHS // 8, ordinary_w)
        slack_w = imbalance_w * (has_moved & (held_width_w > 0) & (np.abs(imbalance_w) <= max_slack_w))
    return is_reset | (slack_w != 0), slack_w


def measure_limited_flows(search: Search, observation: Observation, round_input: RoundInput) -> Int64Array:
    """Return by zone the flow beyond its upper limit, and in zone 0 the import that the sites need.

    Neither depends on which sites the round asks, if it asks the grid connection.
    """
    zones = search.exchange.zones
    flow_w: Int64Array = zones.tree.accumulate_subtrees(observation.accepted_flow_w) - zones.upper_w
    flow_w[0] = search.imbalance_w
    if (import_w := _get_import(search, round_input)) is not None:
        flow_w[0, ELECTRICITY] += import_w
    return flow_w


def remove_unsupported_premiums(
    search: Search, tolerances: Tolerances, observation: Observation, round_input: RoundInput
) -> Int64Array:
    """Return the prices of `tolerances` after rule 3."""
    prices, zones, offer = tolerances.prices, search.exchange.zones, round_input.grid_offer
    flow_w = measure_limited_flows(search, observation, round_input)
    premiums, is_kept = zones.compute_premiums(prices), search.find_excesses() == 0
    if offer is not None and (import_w := _get_import(search, round_input)) is not None:
        premium = prices[0, ELECTRICITY] - offer.get_marginal_costs(flow_w[0, ELECTRICITY])
        max_import_w = np.minimum(offer.max_import_w, offer.contract_w[1])
        max_export_w = np.minimum(offer.max_export_w, offer.contract_w[0])
        is_at_limit = import_w == np.where(premium > 0, max_import_w, -max_export_w)
        premiums[0, ELECTRICITY] = premium * is_at_limit
        is_kept[0] = search.imbalance_w * np.sign(premiums[0]) <= 0
    has_moved = MOVED_PRICE_DIVISOR * np.abs(prices - search.first_prices) > tolerances.scales
    is_unsupported = is_kept & has_moved & (flow_w == search.first_flow_w) & (not round_input.is_correction)
    is_unsupported &= np.abs(premiums) > tolerances.max_offsets
    # A price at the search's limit needs a release instead. Only a false tariff is beyond that limit.
    is_unsupported &= np.abs((prices, prices - premiums)).max(0) < search.exchange.max_price
    lowered: Int64Array = prices - zones.tree.reduce_paths(np.add, premiums * is_unsupported)
    return lowered


def _get_import(search: Search, round_input: RoundInput) -> Int64Array | None:
    """Return None unless the round asks a grid connection that has an offer."""
    if (offer := round_input.grid_offer) is None:
        return None
    (row,) = find_rows(search.sites, np.array([offer.site]))
    return None if row < 0 else -search.answers.power_w[row, ELECTRICITY]


def reset_prices(search: Search, is_reset: Mask, new_prices: Int64Array) -> Search:
    """Change the next requests, which ask all sites. A reset price gets a cold solve's weights."""
    exchange, requests = search.exchange, search.exchange.requests
    prices = np.where(is_reset, new_prices, requests.zone_prices)
    weights = replace(exchange.weights, logarithms=exchange.weights.logarithms * ~is_reset)
    step_bits = compute_steps(
        exchange.width_w, weights.logarithms, exchange.step_scale, prices, exchange.zones
    )
    step_bits = np.where(is_reset, step_bits, exchange.step_bits)
    requests = replace(
        requests,
        zone_prices=prices,
        reference_w=np.where(is_reset, search.answers.power_w, requests.reference_w),
        step_bits=np.where(is_reset, step_bits, requests.step_bits),
    )
    exchange = replace(
        exchange,
        requests=requests,
        weights=weights,
        step_bits=step_bits,
        total_step_w=exchange.zones.sum_steps(step_bits),
        price_deviations=np.zeros_like(prices),
        min_weights=np.where(is_reset, np.int16(MIN_WEIGHT), exchange.min_weights),
    )
    return replace(search, exchange=exchange, step_count=0)
