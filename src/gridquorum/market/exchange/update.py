"""The exchange update in integers: relaxed ADMM with a step for each site, market and interval.

journal/exchange-algorithm.md has the evidence for the constants.
The limits below keep every intermediate value within int64.

Power is in W, and prices are in 2^-24 units of account per kWh. The reference z, step d and weight w exist
per site, market and interval. A site answers

    x = argmin  cost(x) / dt + price . x + sum((x - z)^2 / (2 d))

and validators compute, with sums over sites:

    g  = (z - x) / d - price                 # marginal cost, from the request that x answers
    s  = (sum(x) - target) / sum(d)
    a  = d |g + price + s| + |x - previous x| + 8
    b  = d |g - previous g| + d |s| + 8
    w  = clip(w 4^((a - b) / (a + b)), minimum, 5.7)
    d' = width * w * step_scale / max(1, |price|), rounded to a power of two
    price' = -sum(d' g) / sum(d')
    z' = x - 5/4 d' (sum(x) - target) / sum(d') - r d' (g + price')

With d' = d, r = 0 and 1 in place of 5/4, this is the exchange form of ADMM. r is 1/2 while searching after
round 1, and otherwise 0. width is the distance between the site's signed bounds. A price moves by the
imbalance over the sum of the steps, so the minimum weight halves wherever an imbalance persists, and a small
shortage soon reaches a costly device. At infeasible_price the price stays, and the imbalance counts as 0.

A cold solve starts from z = 0, w = 1 and starting_prices. A warm one starts from the last published vectors,
prices and weights, never from a failed solve.
"""

from typing import Annotated, Final, cast

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridquorum.kernels import kernel
from gridquorum.market.arrays import (
    Mask,
    NewRows,
    NewRowValues,
    RowMask,
    Rows,
    RowWidths,
    RowZones,
    StepRows,
    ZoneSums,
    ZoneValues,
    clamp,
    clip_values,
)
from gridquorum.market.columns import BY_SITE
from gridquorum.market.exchange import weights as weight_rules
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.weights import Logarithms
from gridquorum.market.exchange.zones import (
    MAX_IMBALANCE_W,
    ArrayT,
    Congestion,
    Premiums,
    Zones,
    find_congestion,
    multiply_by_total_steps,
)
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import StepBits, expand_steps
from gridquorum.protocol.units import (
    HORIZON,
    MARKET_COUNT,
    MAX_POWER_W,
    PRICE_BITS,
    PRICE_SCALE,
    VECTOR_SHAPE,
    Int64Array,
)

MAX_PRICE: Final = 1 << 34
MAX_PRICE_DIFFERENCE: Final = 1 << 30
# A round may change a price by this much, or by half of that price if that is more.
BASE_PRICE_CHANGE: Final = 4 * PRICE_SCALE
# A late answer revealed its cost under a smaller step, which must not multiply its share in the price.
MAX_RESPONSE_PER_WIDTH: Final = 4


class WarmStart(Record, frozen=True):
    first_interval: int
    prices: Int64Array
    reference_w: Annotated[Int64Array, BY_SITE]
    weights: Annotated[Logarithms, BY_SITE]
    premiums: Premiums = ()


class Requests(Struct, frozen=True):
    """What one round asks of the sites."""

    zone_prices: Int64Array
    reference_w: Int64Array
    step_bits: StepBits

    @property
    def prices(self) -> Int64Array:
        """The district's."""
        prices: Int64Array = self.zone_prices[0]
        return prices

    def select(self, sites: Mask | Int64Array) -> "Requests":
        return Requests(self.zone_prices, self.reference_w[sites], self.step_bits[sites])


class Exchange(Struct, frozen=True):
    requests: Requests
    zones: Zones
    width_w: Int64Array
    weights: Logarithms
    step_scale: int
    # The step scale of the first round.
    full_step_scale: int
    max_price: int
    # By zone, market and interval.
    total_step_w: Int64Array
    min_weights: Logarithms
    accepted_imbalance_w: Int64Array


class Responses(Struct, frozen=True):
    """How much less some sites would draw at given prices than they have answered. Sums are by zone."""

    step_w: Int64Array
    response_w: Int64Array
    # The sums of the responses' magnitudes, by zone and by site.
    residual_w: Int64Array
    site_residuals_w: Int64Array


class Observation(Struct, frozen=True):
    """What a round has shown. A site that is neither accepted nor held is assumed to follow its request."""

    # Each site's last accepted answer.
    answers: Answers
    is_accepted: Mask
    is_held: Mask
    target_w: Int64Array
    # The rest is by zone, market and interval. This is the sum of the assumed vectors, and that of `answers`.
    flow_w: Int64Array
    accepted_flow_w: Int64Array
    congestion: Congestion
    # The sum of the steps of the sites that are not held. It and the following are a whole pool's.
    free_step_w: Int64Array
    # Where the price cannot move further against the imbalance. The imbalances below are 0 there, as if a
    # participant bought or sold any amount at the maximum price, which makes every exchange feasible.
    is_exhausted: Mask
    imbalance_w: Int64Array
    # The price change that would remove the imbalance if every site moved by its whole step.
    imbalance_price: Int64Array
    # That of `answers`, which an assumption about a missing site cannot hide.
    accepted_imbalance_w: Int64Array
    # How far the sites have moved between their last two answers, in total.
    movement_w: Int64Array
    # Adapted to this round's answers. `weights` is by site.
    weights: Logarithms
    min_weights: Logarithms


def get_starting_prices(parameters: MarketParameters) -> Int64Array:
    return np.repeat(np.array(parameters.starting_prices, np.int64), HORIZON).reshape(VECTOR_SHAPE)


def start_exchange(
    parameters: MarketParameters,
    width_w: Int64Array,
    warm_start: WarmStart | None,
    first_interval: int,
    zones: Zones,
) -> Exchange:
    width_w = weight_rules.limit_widths(width_w)
    if warm_start is None:
        prices, step_scale = zones.add_premiums(get_starting_prices(parameters), ()), parameters.cold_level
        reference_w = np.zeros((len(width_w), *VECTOR_SHAPE), np.int64)
        weights = np.zeros(reference_w.shape, np.int16)
    else:
        elapsed_count, step_scale = first_interval - warm_start.first_interval, parameters.warm_level
        prices = _align_intervals(zones.add_premiums(warm_start.prices, warm_start.premiums), elapsed_count)
        reference_w = _align_intervals(warm_start.reference_w, elapsed_count)
        reference_w[width_w[..., 0] == 0] = 0
        weights = _align_intervals(warm_start.weights, elapsed_count)
        weights.clip(*np.array(weight_rules.WARM_WEIGHT_RANGE, np.int16), out=weights)
    prices = clip_values(prices, parameters.infeasible_price)
    step_bits = weight_rules.compute_steps(width_w, weights, step_scale, prices, zones)
    return Exchange(
        Requests(prices, reference_w, step_bits),
        zones,
        width_w,
        weights,
        step_scale,
        step_scale,
        parameters.infeasible_price,
        zones.sum_steps(step_bits),
        np.full(zones.shape, weight_rules.MIN_WEIGHT, np.int16),
        np.zeros(zones.shape, np.int64),
    )


def _align_intervals(values: ArrayT, elapsed_count: int) -> ArrayT:
    """A plan's end is shaped by its terminal conditions, so the old last interval predicts the new one
    better than the same time of the day before."""
    aligned = cast(ArrayT, np.roll(values, -elapsed_count, -1))
    aligned[..., -1] = values[..., -1]
    return aligned


def observe_round(
    exchange: Exchange,
    target_w: Int64Array,
    answers: Answers,
    previous: Answers,
    is_accepted: Mask,
    has_previous: Mask,
    is_held: Mask,
    adapts_weights: bool,
) -> Observation:
    """`previous` has the accepted answers before `answers`, of the sites in `has_previous`."""
    requests, zones = exchange.requests, exchange.zones
    flow_w = accepted_flow_w = zones.split_total(answers.total_w, answers.power_w)

    def sum_offsets(is_selected: Mask) -> Int64Array:
        return zones.sum_rows(requests.reference_w, is_selected) - zones.sum_rows(
            answers.power_w, is_selected
        )

    flow_w = flow_w + sum_offsets(~(is_accepted | is_held))
    zone_step_w = exchange.total_step_w - zones.sum_steps(requests.step_bits, is_held)
    # An answer to this round's request is its price response away from the reference.
    response_w = sum_offsets(is_accepted & ~is_held) if zones.feeders else 0
    prices = requests.zone_prices
    congestion = find_congestion(zones, flow_w - response_w, zone_step_w, prices, target_w)
    free_step_w = congestion.sum_pool(zone_step_w)
    accepted_imbalance_w = congestion.compute_imbalances(accepted_flow_w, target_w)
    is_exhausted = _find_exhausted(exchange, congestion, accepted_imbalance_w, free_step_w)
    imbalance_w = congestion.compute_imbalances(flow_w, target_w) * ~is_exhausted
    accepted_imbalance_w *= ~is_exhausted
    imbalance_price = divide_by_steps(imbalance_w, free_step_w, congestion.share_pool(prices))
    weights, movement_w = exchange.weights, np.zeros(zones.shape, np.int64)
    min_weights = weight_rules.adapt_min_weights(
        exchange.min_weights, accepted_imbalance_w, exchange.accepted_imbalance_w, prices, imbalance_price
    )
    if adapts_weights:
        weights, movement_w = weight_rules.adapt_weights(
            weights,
            min_weights,
            requests.step_bits,
            prices,
            imbalance_price,
            answers,
            previous,
            is_accepted,
            has_previous,
            zones,
        )
    return Observation(
        answers,
        is_accepted,
        is_held,
        target_w,
        flow_w,
        accepted_flow_w,
        congestion,
        free_step_w,
        is_exhausted,
        imbalance_w,
        imbalance_price,
        accepted_imbalance_w,
        congestion.sum_pool(movement_w),
        weights,
        min_weights,
    )


def _find_exhausted(
    exchange: Exchange, congestion: Congestion, imbalance_w: Int64Array, free_step_w: Int64Array
) -> Mask:
    prices = congestion.share_pool(exchange.requests.zone_prices)
    is_exhausted: Mask = (prices * np.sign(imbalance_w) >= exchange.max_price) | (free_step_w == 0)
    return is_exhausted


def update_exchange(
    exchange: Exchange, observation: Observation, step_scale: int, is_relaxed: bool
) -> Exchange:
    """Return the next round's exchange.

    The new price is the mean of the sites' marginal costs, weighted by their new steps. With unchanged steps
    that is ADMM's multiplier update; with changed ones, it keeps the change itself from causing imbalance.
    """
    zones, prices, target_w = exchange.zones, exchange.requests.zone_prices, observation.target_w
    is_moving = observation.is_accepted & ~observation.is_held
    step_bits = weight_rules.compute_steps(exchange.width_w, observation.weights, step_scale, prices, zones)
    responses = sum_responses(exchange, observation.answers, prices, step_bits, is_moving)
    zone_response_w = responses.response_w
    zone_step_w = responses.step_w + zones.sum_steps(step_bits, ~(is_moving | observation.is_held))
    total_step_w = zone_step_w + zones.sum_steps(step_bits, observation.is_held)
    congestion = find_congestion(zones, observation.flow_w - zone_response_w, zone_step_w, prices, target_w)
    free_step_w = congestion.sum_pool(zone_step_w)
    accepted_imbalance_w = congestion.compute_imbalances(observation.accepted_flow_w, target_w)
    is_exhausted = _find_exhausted(exchange, congestion, accepted_imbalance_w, free_step_w)
    next_prices = average_costs(congestion, prices, zone_response_w, zone_step_w, is_exhausted)
    imbalance_w = congestion.compute_imbalances(observation.flow_w, target_w) * ~is_exhausted
    # Some sites cannot move, so the shares of the imbalance sum to 5/4 of it.
    correction = divide_by_steps(imbalance_w, free_step_w, congestion.share_pool(prices)) * 5 // 4
    if is_relaxed:
        correction += clip_values(next_prices - prices, MAX_PRICE_DIFFERENCE) >> 1
    answers, reference_w = observation.answers, np.empty(step_bits.shape, np.int64)
    masks = observation.is_accepted, observation.is_held
    rows = exchange.width_w, answers.power_w, answers.gradient, exchange.requests.reference_w, step_bits
    arguments = zones.site_zones, *masks, *rows, prices, correction, is_relaxed, reference_w
    _compute_references(0, len(step_bits), *arguments)
    return replace(
        exchange,
        requests=Requests(clip_values(next_prices, exchange.max_price), reference_w, step_bits),
        weights=observation.weights,
        step_scale=step_scale,
        total_step_w=total_step_w,
        min_weights=observation.min_weights,
        accepted_imbalance_w=observation.accepted_imbalance_w,
    )


def average_costs(
    congestion: Congestion, prices: Int64Array, response_w: Int64Array, step_w: Int64Array, is_exhausted: Mask
) -> Int64Array:
    """Return each pool's step-weighted mean marginal cost, given its zones' responses at their `prices`."""
    pool_prices = congestion.share_pool(prices)
    if congestion.zones.feeders:
        response_w = response_w + multiply_by_total_steps(pool_prices - prices, step_w)
    change = divide_by_steps(-congestion.sum_pool(response_w), congestion.sum_pool(step_w), pool_prices)
    return pool_prices + change * ~is_exhausted


def sum_responses(
    exchange: Exchange, answers: Answers, prices: Int64Array, step_bits: StepBits, is_counted: Mask
) -> Responses:
    """Sum the counted sites' responses to their zones' `prices`."""
    step_w, response_w, residual_w = np.zeros((3, *exchange.zones.shape), np.int64)
    sums = step_w, response_w, residual_w, np.zeros(len(step_bits), np.int64)
    rows = exchange.zones.site_zones, is_counted, exchange.width_w, answers.gradient, step_bits
    _sum_responses(0, len(step_bits), *rows, prices, *sums)
    return Responses(*sums)


@kernel
def _sum_responses(
    start: int,
    stop: int,
    zones: RowZones,
    is_counted: RowMask,
    width_w: RowWidths,
    gradient: Rows,
    step_bits: StepRows,
    prices: ZoneValues,
    total_step_w: ZoneSums,
    total_response_w: ZoneSums,
    total_residual_w: ZoneSums,
    site_residuals_w: NewRowValues,
) -> None:
    for row in range(start, stop):
        if not is_counted[row]:
            continue
        zone, site_residual_w = zones[row], 0
        for market in range(MARKET_COUNT):
            site_width_w = width_w[row, market, 0]
            for interval in range(HORIZON):
                index, zone_index = (row, market, interval), (zone, market, interval)
                bits = step_bits[index]
                response_w = _compute_response(gradient[index] + prices[zone_index], bits, site_width_w)
                total_step_w[zone_index] += expand_steps(bits)
                total_response_w[zone_index] += response_w
                total_residual_w[zone_index] += abs(response_w)
                site_residual_w += abs(response_w)
        site_residuals_w[row] = site_residual_w


@kernel
def _compute_references(
    start: int,
    stop: int,
    zones: RowZones,
    is_accepted: RowMask,
    is_held: RowMask,
    width_w: RowWidths,
    power_w: Rows,
    gradient: Rows,
    reference_w: Rows,
    step_bits: StepRows,
    prices: ZoneValues,
    correction: ZoneValues,
    is_relaxed: int,
    next_reference_w: NewRows,
) -> None:
    for row in range(start, stop):
        zone = zones[row]
        assumed_w = power_w if is_accepted[row] or is_held[row] else reference_w
        for market in range(MARKET_COUNT):
            if is_held[row] or step_bits[row, market, 0] == 0:
                for interval in range(HORIZON):
                    next_reference_w[row, market, interval] = assumed_w[row, market, interval]
                continue
            # A width of 0 leaves no response.
            site_width_w = width_w[row, market, 0] * is_relaxed * is_accepted[row]
            for interval in range(HORIZON):
                index, zone_index = (row, market, interval), (zone, market, interval)
                bits = step_bits[index]
                response_w = _compute_response(gradient[index] + prices[zone_index], bits, site_width_w)
                share_w = _multiply_by_step(correction[zone_index], bits) + (response_w >> 1)
                next_reference_w[index] = clamp(assumed_w[index] - share_w, MAX_POWER_W)


def divide_by_steps(power_w: Int64Array, total_step_w: Int64Array, prices: Int64Array) -> Int64Array:
    """Return the limited price change that moves sites with these steps by power_w in total."""
    change = (clip_values(power_w, MAX_IMBALANCE_W) << PRICE_BITS) // np.maximum(total_step_w, 1)
    limit = np.minimum(np.maximum(np.abs(prices) >> 1, BASE_PRICE_CHANGE), MAX_PRICE_DIFFERENCE)
    return np.where(total_step_w > 0, np.maximum(np.minimum(change, limit), -limit), 0)


def _compute_response(price_difference: int, bits: int, width_w: int) -> int:
    response_w = _multiply_by_step(clamp(price_difference, MAX_PRICE_DIFFERENCE), bits)
    return clamp(response_w, min(MAX_RESPONSE_PER_WIDTH * width_w, MAX_POWER_W))


def _multiply_by_step(price: int, bits: int) -> int:
    """Return the power in W, rounded to nearest so that a sum over sites has no bias.

    It saturates at 4 * MAX_POWER_W, beyond the limits that the callers apply to their results.
    """
    return ((clamp(price, 1 << 62 >> bits) << bits) + PRICE_SCALE) >> (PRICE_BITS + 1)
