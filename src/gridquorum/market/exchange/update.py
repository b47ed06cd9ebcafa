"""The exchange update in integers: relaxed ADMM with a step for each site, market and interval.

journal/exchange-algorithm.md and journal/probes-and-closing.md have the evidence for the constants.
The limits below keep every intermediate value within int64.

Power is in W, and prices are in 2^-24 units of account per kWh. The reference z, weight w, step d and
requested step D exist per site, market and interval. A site answers

    x = argmin  cost(x) / dt + price . x + sum((x - z)^2 / (2 D))

and validators compute, with sums over sites:

    g  = (z - x) / D - price                 # marginal cost, from the request that x answers
    s  = (sum(x) - target) / sum(d)
    a  = 3 d |g + price + s| + |x - previous x| + 8
    b  = d |g - previous g| + d |s| + 8
    w  = clip(w 4^((a - b) / (a + b)), minimum, maximum), and half of that where x did not move
    d' = width * w * step_scale / max(1, |price|), rounded to a power of two
    D' = d', or a probe where x did not move, and at least a minimum (see weights.py)
    price' = -sum(d' g) / sum(d')
    z' = x - D' (sum(x) - target) / sum(d') + the pace's term

With D' = d' = d and no further term, this is the exchange form of ADMM. A RELAXED round adds
-d' (g + price') / 2, which speeds up a site that is moving towards its optimum. An ANCHORED one adds
D' (g + price'), with which the site stays at x except for its share of the imbalance, and has 6/5 of that.
With linear costs, ADMM circles its optimum and hardly approaches it. A DAMPED round is a RELAXED one that
also moves the price towards its moving average, which is near the centre of that circle.
Except in a PLAIN round, price' or the share also makes up for the responses that the sites' last bids have
shown to be missing (see secants.py).

width is the distance between the site's signed bounds. A price moves by the imbalance over the sum of the
steps, so the minimum weight falls wherever an imbalance persists, and a small shortage soon reaches a costly
device. At its maximum the price stays, and the imbalance counts as 0.

A cold solve starts from z = 0, w = 1 and starting_prices. A warm one starts from the last published vectors,
prices and weights, never from a failed solve.
"""

from enum import Enum, auto
from typing import Annotated, Final, cast

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridquorum.kernels import kernel
from gridquorum.market.core.arrays import (
    Mask,
    NewRows,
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
from gridquorum.market.core.columns import BY_SITE
from gridquorum.market.core.schedule import Premiums
from gridquorum.market.exchange import weights as weight_rules
from gridquorum.market.exchange.congestion import (
    MAX_IMBALANCE_W,
    Congestion,
    find_congestion,
    multiply_by_total_steps,
)
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.secants import RecentBids, Resistances, compute_resistances
from gridquorum.market.exchange.weights import Logarithms, Weights
from gridquorum.market.exchange.zones import ArrayT, Zones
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
# See `solve/price_limits.py`.
RAISED_PRICE_FACTOR: Final = 64
# No larger difference from a price counts, unless it is within the price shifted by the second of these.
MAX_PRICE_DIFFERENCE: Final = 1 << 30
PRICE_DIFFERENCE_SHIFT: Final = 2
# A round may change a price by this much, or by that price if that is more.
BASE_PRICE_CHANGE: Final = 4 * PRICE_SCALE
# A late answer revealed its cost under a smaller step, which must not multiply its share in the price.
MAX_RESPONSE_PER_WIDTH: Final = 4
# In an anchored round, a late site's steps are shifted by this, so that punctual ones take its share.
LATE_STEP_SHIFT: Final = 4
# A congested feeder's pool has few sites, whatever the district's size.
FEEDER_PROBE_SHIFT: Final = 2
# A pool in which no site can move may keep an imbalance of this fraction of the tolerance.
POOL_RESIDUAL_DIVISOR: Final = 16
# In a search, this fraction of the standing sites' steps slows a price that only they would respond to.
STANDING_STEP_DIVISOR: Final = 8
# A DAMPED round moves a price by the second fraction towards its exponential average over the first number of
# rounds. That average is within the third fraction of the price's magnitude plus PRICE_FLOOR.
AVERAGE_ROUND_COUNT: Final = 8
PRICE_DAMPING_DIVISOR: Final = 8
MAX_DEVIATION_DIVISOR: Final = 8
# The sites' secants extend a change of the prices, or closing's pushes, in this many iterations. They add at
# most these fractions of a price's magnitude plus PRICE_FLOOR. Harder pushes would make closing oscillate.
EXTENSION_ITERATION_COUNT: Final = 8
SEARCH_EXTENSION_DIVISOR: Final = 8
CLOSING_EXTENSION_DIVISOR: Final = 64


class Pace(Enum):
    PLAIN = auto()
    RELAXED = auto()
    DAMPED = auto()
    ANCHORED = auto()


class WarmStart(Record, frozen=True):
    first_interval: int
    prices: Int64Array
    reference_w: Annotated[Int64Array, BY_SITE]
    weights: Annotated[Logarithms, BY_SITE]
    premiums: Premiums = ()
    # How many published solves in a row, up to this one, were provisional.
    overdue_count: int = 0
    # The steps so far, if this is an unfinished search and no published plan.
    step_count: int = 0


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
    weights: Weights
    # The requests' steps without their probes.
    step_bits: StepBits
    is_anchored: bool
    step_scale: int
    # The step scale of the first round.
    full_step_scale: int
    max_price: int
    max_residual_w: int
    probe_shift: int
    # By zone, market and interval.
    total_step_w: Int64Array
    min_weights: Logarithms
    accepted_imbalance_w: Int64Array
    # The requests' prices less their moving average over the DAMPED rounds; 0 after any other round.
    price_deviations: Int64Array
    # The steps of the sites that have no row; see `standing.py`.
    standing_step_w: Int64Array


class Responses(Struct, frozen=True):
    """How much less some sites would draw at given prices than they have answered. Sums are by zone."""

    step_w: Int64Array
    response_w: Int64Array


class Observation(Struct, frozen=True):
    """What a round has shown."""

    # Each site's last accepted answer.
    answers: Answers
    is_accepted: Mask
    is_held: Mask
    # Neither of these, and assumed to follow its request. In an anchored round it is assumed to stay.
    is_following: Mask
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
        prices = align_intervals(zones.add_premiums(warm_start.prices, warm_start.premiums), elapsed_count)
        reference_w = align_intervals(warm_start.reference_w, elapsed_count)
        reference_w[width_w[..., 0] == 0] = 0
        weights = align_intervals(warm_start.weights, elapsed_count)
        weights.clip(*np.array(weight_rules.WARM_WEIGHT_RANGE, np.int16), out=weights)
    max_price = parameters.infeasible_price
    if warm_start is not None and np.abs(prices).max() > max_price:
        max_price *= RAISED_PRICE_FACTOR
    prices = clip_values(prices, max_price)
    step_bits = weight_rules.compute_steps(width_w, weights, step_scale, prices, zones)
    total_step_w, is_rigid = zones.sum_steps(step_bits), np.ones(weights.shape, np.bool_)
    probe_shift = weight_rules.get_probe_shift(len(width_w))
    max_probe_w = np.broadcast_to(total_step_w.sum(0) >> probe_shift, zones.shape)
    request_bits = weight_rules.add_probes(
        step_bits, is_rigid, width_w, max_probe_w, step_scale, step_scale, prices, zones
    )
    return Exchange(
        Requests(prices, reference_w, request_bits),
        zones,
        width_w,
        Weights(weights, is_rigid, weights),
        step_bits,
        False,
        step_scale,
        step_scale,
        max_price,
        parameters.balance_tolerance_w // POOL_RESIDUAL_DIVISOR,
        probe_shift,
        total_step_w,
        np.full(zones.shape, weight_rules.MIN_WEIGHT, np.int16),
        *np.zeros((3, *zones.shape), np.int64),
    )


def align_intervals(values: ArrayT, elapsed_count: int) -> ArrayT:
    """A plan's end is shaped by its terminal conditions, so the old last interval predicts the new one
    better than the same time of the day before."""
    aligned = cast(ArrayT, np.roll(values, -elapsed_count, -1))
    aligned[..., -1] = values[..., -1]
    return aligned


def observe_round(
    exchange: Exchange, target_w: Int64Array, answers: Answers, is_accepted: Mask, is_held: Mask
) -> Observation:
    zones, prices = exchange.zones, exchange.requests.zone_prices
    accepted_flow_w = zones.split_total(answers.total_w, answers.power_w)
    flow_w = accepted_flow_w.copy()
    is_following = ~(is_accepted | is_held | exchange.is_anchored)
    if is_following.any():
        rows = answers.power_w, exchange.requests.reference_w, exchange.step_bits, exchange.requests.step_bits
        _sum_assumed_changes(0, len(is_following), zones.site_zones, is_following, *rows, flow_w)
    zone_step_w = exchange.total_step_w - zones.sum_steps(exchange.step_bits, is_held)
    response_w: Int64Array | int = 0
    if zones.feeders and not exchange.is_anchored:
        is_moving = is_accepted & ~is_held
        response_w = sum_responses(exchange, answers, prices, exchange.step_bits, is_moving).response_w
    congestion = find_congestion(
        zones, flow_w - response_w, zone_step_w, prices, target_w, exchange.max_residual_w
    )
    free_step_w = congestion.sum_pool(zone_step_w)
    accepted_imbalance_w = congestion.compute_imbalances(accepted_flow_w, target_w)
    is_exhausted = _find_exhausted(exchange, congestion, accepted_imbalance_w, free_step_w)
    imbalance_w = congestion.compute_imbalances(flow_w, target_w) * ~is_exhausted
    accepted_imbalance_w *= ~is_exhausted
    imbalance_price = divide_by_steps(imbalance_w, free_step_w, congestion.share_pool(prices))
    min_weights = weight_rules.adapt_min_weights(
        exchange.min_weights,
        accepted_imbalance_w,
        exchange.accepted_imbalance_w,
        prices,
        imbalance_price,
        np.minimum(free_step_w, MAX_POWER_W) * (exchange.full_step_scale // exchange.step_scale or 1),
        len(is_held),
    )
    return Observation(
        answers,
        is_accepted,
        is_held,
        is_following,
        target_w,
        flow_w,
        accepted_flow_w,
        congestion,
        free_step_w,
        is_exhausted,
        imbalance_w,
        imbalance_price,
        accepted_imbalance_w,
        min_weights,
    )


def adapt_exchange(
    exchange: Exchange,
    observation: Observation,
    previous: Answers,
    has_previous: Mask,
    is_adapted: Mask,
    max_weight: int = weight_rules.MAX_WEIGHT,
) -> Exchange:
    """`previous` has the accepted answers before the observed ones, of the sites in `has_previous`."""
    weights = weight_rules.adapt_weights(
        exchange.weights,
        observation.min_weights,
        exchange.step_bits,
        exchange.requests.zone_prices,
        observation.imbalance_price,
        observation.answers,
        previous,
        observation.is_accepted & is_adapted,
        has_previous,
        exchange.is_anchored,
        exchange.zones,
        max_weight,
    )
    return replace(exchange, weights=weights)


def _find_exhausted(
    exchange: Exchange, congestion: Congestion, imbalance_w: Int64Array, free_step_w: Int64Array
) -> Mask:
    prices = congestion.share_pool(exchange.requests.zone_prices)
    is_exhausted: Mask = (prices * np.sign(imbalance_w) >= exchange.max_price) | (free_step_w == 0)
    return is_exhausted


def update_exchange(
    exchange: Exchange,
    observation: Observation,
    step_scale: int,
    pace: Pace,
    is_late: Mask,
    recent: RecentBids | None = None,
) -> Exchange:
    """Return the next round's exchange. Without `recent` bids, every site responds by its steps.

    The new price is the mean of the sites' marginal costs, weighted by their new steps. With unchanged steps
    that is ADMM's multiplier update; with changed ones, it keeps the change itself from causing imbalance.
    """
    zones, prices, target_w = exchange.zones, exchange.requests.zone_prices, observation.target_w
    is_moving = observation.is_accepted & ~observation.is_held
    width_w, weights, is_anchored = exchange.width_w, exchange.weights, pace == Pace.ANCHORED
    if is_anchored:
        width_w = -(-width_w >> LATE_STEP_SHIFT * is_late[:, None, None])
    step_bits = weight_rules.compute_steps(width_w, weights.logarithms, step_scale, prices, zones)
    responses = sum_responses(exchange, observation.answers, prices, step_bits, is_moving)
    zone_response_w = responses.response_w
    zone_step_w = responses.step_w + zones.sum_steps(step_bits, ~(is_moving | observation.is_held))
    total_step_w = zone_step_w + zones.sum_steps(step_bits, observation.is_held)
    if pace in (Pace.RELAXED, Pace.DAMPED):
        zone_step_w = zone_step_w + exchange.standing_step_w // STANDING_STEP_DIVISOR
    expected_w = observation.flow_w - zone_response_w * (not is_anchored)
    congestion = find_congestion(zones, expected_w, zone_step_w, prices, target_w, exchange.max_residual_w)
    free_step_w = congestion.sum_pool(zone_step_w)
    accepted_imbalance_w = congestion.compute_imbalances(observation.accepted_flow_w, target_w)
    is_exhausted = _find_exhausted(exchange, congestion, accepted_imbalance_w, free_step_w)
    next_prices = average_costs(congestion, prices, zone_response_w, zone_step_w, is_exhausted)
    next_prices = clip_values(next_prices, exchange.max_price)
    imbalance_w = congestion.compute_imbalances(observation.flow_w, target_w) * ~is_exhausted
    correction = divide_by_steps(imbalance_w, free_step_w, congestion.share_pool(prices))
    extension = np.zeros_like(prices)
    if recent is not None and pace != Pace.PLAIN:
        bids = is_moving & ~is_late, zones.site_zones, observation.answers, step_bits
        resistances = compute_resistances(recent, *bids, free_step_w)
        pushes = correction if is_anchored else next_prices + correction
        extension = _extend_pushes(resistances, congestion, pushes, free_step_w * ~is_exhausted, is_anchored)
        extension = _limit_extension(extension, next_prices, is_anchored)
    if is_anchored:  # Some sites cannot move, and the price no longer makes up for them.
        correction = correction * 6 // 5 if recent is None else correction + extension
    max_probe_w = free_step_w >> np.where(
        congestion.find_feeder_pools(), FEEDER_PROBE_SHIFT, exchange.probe_shift
    )
    request_bits = weight_rules.add_probes(
        step_bits, weights.is_rigid, width_w, max_probe_w, step_scale, exchange.full_step_scale, prices, zones
    )
    answers, reference_w = observation.answers, np.empty(step_bits.shape, np.int64)
    has_term = (
        is_moving[:, None, None] & (pace in (Pace.RELAXED, Pace.DAMPED))
        | (answers.step_bits[:, :, :1] > 0) & is_anchored
    )
    last = answers.power_w, exchange.requests.reference_w, exchange.step_bits, exchange.requests.step_bits
    rows = observation.is_held, width_w * has_term, answers.gradient, step_bits, request_bits
    arguments = zones.site_zones, observation.is_following, *last, *rows, next_prices, correction, is_anchored
    _compute_references(0, len(step_bits), *arguments, reference_w)
    if not is_anchored:
        next_prices = clip_values(next_prices + extension, exchange.max_price)
    deviations = np.zeros_like(next_prices)
    if pace == Pace.DAMPED:
        next_prices, deviations = _damp_prices(exchange, congestion, next_prices)
    return replace(
        exchange,
        requests=Requests(next_prices, reference_w, request_bits),
        price_deviations=deviations,
        step_bits=step_bits,
        is_anchored=is_anchored,
        step_scale=step_scale,
        total_step_w=total_step_w,
        min_weights=observation.min_weights,
        accepted_imbalance_w=observation.accepted_imbalance_w,
    )


def _extend_pushes(
    resistances: Resistances,
    congestion: Congestion,
    pushes: Int64Array,
    step_w: Int64Array,
    is_anchored: bool,
) -> Int64Array:
    """Return what `pushes` lack to remove the imbalance, since the sites respond less than by `step_w`.

    Each iteration adds at most the first change once more, which limits the result where nobody responds.
    """
    extension = np.zeros_like(pushes)
    for _ in range(EXTENSION_ITERATION_COUNT):
        missing_w = resistances.sum_missing_responses(pushes + extension, not is_anchored)
        extension = divide_by_steps(congestion.sum_pool(missing_w), step_w, pushes)
    return extension


def _limit_extension(extension: Int64Array, prices: Int64Array, is_anchored: bool) -> Int64Array:
    divisor = CLOSING_EXTENSION_DIVISOR if is_anchored else SEARCH_EXTENSION_DIVISOR
    limits = (np.abs(prices) + weight_rules.PRICE_FLOOR) // divisor
    limited: Int64Array = np.maximum(np.minimum(extension, limits), -limits)
    return limited


def _damp_prices(
    exchange: Exchange, congestion: Congestion, prices: Int64Array
) -> tuple[Int64Array, Int64Array]:
    """Return `prices` moved towards their moving average, and their remaining deviations from it.

    A large move is no oscillation, so the average stays within a fraction of the price's scale.
    """
    max_deviations = (np.abs(prices) + weight_rules.PRICE_FLOOR) // MAX_DEVIATION_DIVISOR
    max_deviations *= np.abs(prices) < exchange.max_price
    deviations = exchange.price_deviations + prices - exchange.requests.zone_prices
    deviations = congestion.share_pool(deviations.clip(-max_deviations, max_deviations))
    # Rounding towards 0 leaves a converged price alone. Rounding down would keep it in a cycle.
    deviations -= np.sign(deviations) * (np.abs(deviations) // AVERAGE_ROUND_COUNT)
    changes = np.sign(deviations) * (np.abs(deviations) // PRICE_DAMPING_DIVISOR)
    prices = clip_values(congestion.order_prices(prices - changes), exchange.max_price)
    return prices, deviations - changes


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
    sums = np.zeros((2, *exchange.zones.shape), np.int64)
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
) -> None:
    for row in range(start, stop):
        if not is_counted[row]:
            continue
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            site_width_w = width_w[row, market, 0]
            for interval in range(HORIZON):
                index, zone_index = (row, market, interval), (zone, market, interval)
                bits = step_bits[index]
                response_w = _compute_response(gradient[index], prices[zone_index], bits, site_width_w)
                total_step_w[zone_index] += expand_steps(bits)
                total_response_w[zone_index] += response_w


@kernel
def _sum_assumed_changes(
    start: int,
    stop: int,
    zones: RowZones,
    is_following: RowMask,
    power_w: Rows,
    reference_w: Rows,
    step_bits: StepRows,
    request_bits: StepRows,
    flow_w: ZoneSums,
) -> None:
    for row in range(start, stop):
        for market in range(MARKET_COUNT * is_following[row]):
            for interval in range(HORIZON):
                index = (row, market, interval)
                change_w = _assume_change(
                    power_w[index], reference_w[index], step_bits[index], request_bits[index]
                )
                flow_w[zones[row, market], market, interval] += change_w


@kernel
def _compute_references(
    start: int,
    stop: int,
    zones: RowZones,
    is_following: RowMask,
    power_w: Rows,
    reference_w: Rows,
    step_bits: StepRows,
    request_bits: StepRows,
    is_held: RowMask,
    width_w: RowWidths,
    gradient: Rows,
    next_step_bits: StepRows,
    next_request_bits: StepRows,
    next_prices: ZoneValues,
    correction: ZoneValues,
    is_anchored: int,
    next_reference_w: NewRows,
) -> None:
    """`width_w` is 0 where the pace adds no term."""
    for row in range(start, stop):
        follows = is_following[row]
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            site_width_w, is_free = (
                width_w[row, market, 0],
                not is_held[row] and step_bits[row, market, 0] > 0,
            )
            for interval in range(HORIZON):
                index, zone_index = (row, market, interval), (zone, market, interval)
                bits = next_request_bits[index] if is_anchored else next_step_bits[index]
                response_w = _compute_response(gradient[index], next_prices[zone_index], bits, site_width_w)
                change_w = response_w if is_anchored else -(response_w >> 1)
                change_w -= _multiply_by_step(correction[zone_index], next_request_bits[index])
                if follows:
                    change_w += _assume_change(
                        power_w[index], reference_w[index], step_bits[index], request_bits[index]
                    )
                next_reference_w[index] = clamp(power_w[index] + change_w * is_free, MAX_POWER_W)


def _assume_change(power_w: int, reference_w: int, step_bits: int, request_bits: int) -> int:
    """A site follows its reference as far as its step would take it, but not its probe."""
    return (reference_w - power_w) >> (request_bits - step_bits)


def divide_by_steps(power_w: Int64Array, total_step_w: Int64Array, prices: Int64Array) -> Int64Array:
    """Return the limited price change that moves sites with these steps by power_w in total."""
    changes = np.empty_like(prices)
    _divide_by_steps(0, len(prices), power_w, total_step_w, prices, changes)
    return changes


@kernel
def _divide_by_steps(
    start: int, stop: int, power_w: Rows, total_step_w: Rows, prices: Rows, changes: NewRows
) -> None:
    for zone in range(start, stop):
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                index = (zone, market, interval)
                change = (clamp(power_w[index], MAX_IMBALANCE_W) << PRICE_BITS) // max(total_step_w[index], 1)
                limit = min(max(abs(prices[index]), BASE_PRICE_CHANGE), _get_max_difference(prices[index]))
                changes[index] = clamp(change, limit) * (total_step_w[index] > 0)


def _get_max_difference(price: int) -> int:
    return max(abs(price) >> PRICE_DIFFERENCE_SHIFT, MAX_PRICE_DIFFERENCE)


def _compute_response(gradient: int, price: int, bits: int, width_w: int) -> int:
    response_w = _multiply_by_step(clamp(gradient + price, _get_max_difference(price)), bits)
    return clamp(response_w, min(MAX_RESPONSE_PER_WIDTH * width_w, MAX_POWER_W))


def _multiply_by_step(price: int, bits: int) -> int:
    """Return the power in W, rounded to nearest so that a sum over sites has no bias.

    It saturates at 4 * MAX_POWER_W, beyond the limits that the callers apply to their results.
    """
    return ((clamp(price, 1 << 62 >> bits) << bits) + PRICE_SCALE) >> (PRICE_BITS + 1)
