"""How far the standing answers are from an optimum, judged by the marginal costs that they reveal.

At an optimum the vectors balance, and each site's marginal cost equals the price. So one sum per market and
interval measures the distance: the *residual*, which is the imbalance plus each site's step times the
difference between its marginal cost and the price. Steps adapt to how freely a site moves, so

- the residual over the sum of the steps is the uncertainty of that price, and
- the residuals at a step scale of 1 are proportional to what the sites could gain by leaving the schedule.

The prices to publish are an *estimate*: a moving average of the mean marginal costs. Its distance from the
latest mean adds to the uncertainty, so a price that is still moving does not pass by chance.

journal/solve-phases.md and journal/probes-and-closing.md have the evidence for the constants.
"""

from operator import mul
from typing import Final

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from gridquorum.kernels import kernel
from gridquorum.market.core.arrays import Mask, Rows, RowZones, ZoneSums, clip_values
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.update import (
    MAX_PRICE,
    Exchange,
    Observation,
    average_costs,
    divide_by_steps,
    sum_responses,
)
from gridquorum.market.exchange.weights import (
    MIN_PERSISTENT_IMBALANCE_W,
    SCARCITY_PRICE,
    STEP_SCALE_BITS,
    compute_steps,
)
from gridquorum.market.exchange.zones import Congestion, multiply_by_total_steps
from gridquorum.protocol.steps import StepBits
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, PRICE_SCALE, Int64Array

TARGET_ERROR_PERCENT: Final = 100
# A small district's rounds take less time, and one site's error weighs more in it. So each pair below goes
# from its first value to its second one with the square of the site count, up to LARGE_SITE_COUNT.
# A price's uncertainty may be its magnitude plus the floor, divided by the divisor.
PRICE_FLOORS: Final = (PRICE_SCALE // 25, PRICE_SCALE // 6)
PRICE_DIVISORS: Final = (96, 80)
LARGE_SITE_COUNT: Final = 120
# The residuals, and the imbalance, may be worth the traded value divided by these.
RESIDUAL_VALUE_DIVISORS: Final = (320, 110)
IMBALANCE_VALUE_DIVISOR: Final = 16_000
# At scarcity prices, the traded value can be many times what the sites spend.
SCARCE_IMBALANCE_VALUE_DIVISOR: Final = 32_000
CHEAP_IMBALANCE_VALUE_DIVISOR: Final = 8_000
# So may one interval's imbalance at the maximum price, which removing it could cost.
MAX_PRICE_VALUE_DIVISOR: Final = 300
# A higher maximum price counts as this one there, or it would prolong every ordinary closing.
MAX_REMOVAL_PRICE: Final = 256 * PRICE_SCALE
# A larger imbalance may hide that the steps overstate how far the sites can move. It is limited to the larger
# of these fractions of the balance tolerance and of its interval's traded volume.
IMBALANCE_TOLERANCE_DIVISOR: Final = 4
IMBALANCE_VOLUME_DIVISOR: Final = 4096
# A residual of this much, plus half a watt per site, is rounding. Where no site moves, and in the imbalance
# that is left at the end, so is MIN_PERSISTENT_IMBALANCE_W, which no price would remove.
MOVING_ROUNDING_W: Final = 4
# A round moves the estimate by this many eighths of its distance from the mean.
ESTIMATE_EIGHTHS: Final = 6
# A supplier is dominant where its signed bound is this share of all, and this many times the traded volume.
DOMINANT_SHARE_DIVISOR: Final = 4
DOMINANT_VOLUME_FACTOR: Final = 2
# A scarcity price is mostly a transfer between sites, while the cost target is relative to what they spend.
SCARCITY_VALUE_DIVISOR: Final = 32
# So only this fraction of a price beyond SCARCITY_PRICE widens its allowed uncertainty.
SCARCITY_UNCERTAINTY_DIVISOR: Final = 32
# Marginal costs this close to a price, relative to the maximum price, count as equal to it in a certificate.
CERTIFICATE_PRICE_DIVISOR: Final = 64


class AnswerSums(Struct, frozen=True):
    """All that the error depends on of some sites' answers. Arrays are by zone."""

    site_count: int
    # At which the sums were taken.
    step_scale: int
    prices: Int64Array
    # Of the steps, of the price responses and their magnitudes, and of the vectors' magnitudes.
    step_w: Int64Array
    response_w: Int64Array
    residual_w: Int64Array
    volume_w: Int64Array

    def combine(self, other: "AnswerSums", sign: int) -> "AnswerSums":
        """Add or subtract the sums of other sites, which were taken at the same step scale and prices."""
        sums = (
            mine + sign * theirs for mine, theirs in zip(astuple(self)[3:], astuple(other)[3:], strict=True)
        )
        return AnswerSums(self.site_count + sign * other.site_count, self.step_scale, self.prices, *sums)

    def extrapolate(self, step_scale: int, prices: Int64Array) -> "AnswerSums":
        """`residual_w` becomes an upper bound: a site's grows by at most its step times the price change."""
        step_w, response_w, residual_w = (
            values // self.step_scale * step_scale + values % self.step_scale * step_scale // self.step_scale
            for values in (self.step_w, self.response_w, self.residual_w)
        )
        change_w = multiply_by_total_steps(prices - self.prices, step_w)
        sums = step_w, response_w + change_w, residual_w + np.abs(change_w), self.volume_w
        return AnswerSums(self.site_count, step_scale, prices, *sums)


class Accuracy(Struct, frozen=True):
    congestion: Congestion
    # By zone: the step-weighted mean of the marginal costs, and the prices to publish.
    prices: Int64Array
    estimate: Int64Array
    # The largest ratio of a price's uncertainty, or of the residuals' value, to its target.
    error_percent: int
    is_imbalance_negligible: bool
    # Of all sites, at `prices`.
    sums: AnswerSums
    # By asked site: the sum of its price responses' magnitudes.
    site_residuals_w: Int64Array
    dominant_rows: Int64Array
    # By asked site: the steps of the adapted weights, at which `sums` were taken.
    step_bits: StepBits


def measure_accuracy(
    exchange: Exchange,
    observation: Observation,
    is_counted: Mask,
    max_supply_w: Int64Array,
    estimate: Int64Array,
    standing: AnswerSums | None = None,
) -> Accuracy:
    """A counted site's last answer stands in for a missing one, so omitting it cannot hide a disagreement.

    `max_supply_w` has the rows of `select_large_supplies`, and `estimate` is the last round's.
    `standing` has the sums of the sites
    that are not in `exchange`.
    """
    zones, congestion, answers = exchange.zones, observation.congestion, observation.answers
    prices, step_scale = exchange.requests.zone_prices, exchange.step_scale
    step_bits = compute_steps(exchange.width_w, exchange.weights.logarithms, step_scale, prices, zones)
    responses = sum_responses(exchange, answers, prices, step_bits, is_counted)
    response_w, total_step_w = responses.response_w, responses.step_w
    if standing is not None:
        at_request = standing.extrapolate(step_scale, prices)
        response_w, total_step_w = response_w + at_request.response_w, total_step_w + at_request.step_w
    mean_prices = average_costs(congestion, prices, response_w, total_step_w, observation.is_exhausted)
    sums, site_residuals_w = sum_answers(exchange, answers, mean_prices, step_bits, is_counted)
    if standing is not None:
        sums = sums.combine(standing.extrapolate(step_scale, mean_prices), 1)
    imbalance_w = observation.accepted_imbalance_w
    residual_w = congestion.sum_pool(sums.residual_w) + np.abs(imbalance_w)
    max_supply_w = max_supply_w * is_counted[:, None]
    dominant_rows, excess = _find_dominant_suppliers(observation, sums, max_supply_w, mean_prices)
    drift = np.abs(mean_prices - estimate)
    if not exchange.is_anchored:
        drift += excess
        change = (mean_prices - estimate) * ESTIMATE_EIGHTHS >> 3
        # Smaller steps make the mean swing more.
        estimate = estimate + change * (step_scale >> 2) // max(exchange.full_step_scale >> 2, 1)
        # The cap follows the averaging, which would lag behind it.
        max_change = estimate - mean_prices + 3 * _compute_max_uncertainties(mean_prices, sums) // 2
        _, estimate_excess = _find_dominant_suppliers(observation, sums, max_supply_w, estimate)
        estimate = estimate - np.minimum(estimate_excess, max_change.clip(0))
        estimate = np.where(observation.is_exhausted, congestion.share_pool(prices), estimate)
        estimate = congestion.order_prices(clip_values(estimate, exchange.max_price))
    is_rigid = np.asarray(exchange.weights.is_rigid[is_counted].all(0) | exchange.is_anchored)
    rounding_w = np.broadcast_to(_get_rounding_w(sums, is_rigid), drift.shape)
    rounding = divide_by_steps(rounding_w, congestion.sum_pool(sums.step_w), prices)
    drift = (drift - rounding).clip(0) >> 1
    error_percent = compute_error(congestion, mean_prices, sums, residual_w, drift, is_rigid)
    is_negligible = _is_negligible(
        congestion.count_pool_once(imbalance_w), estimate, sums, exchange.max_price
    )
    return Accuracy(
        congestion,
        mean_prices,
        estimate,
        error_percent,
        is_negligible,
        sums,
        site_residuals_w,
        dominant_rows,
        step_bits,
    )


def _is_negligible(imbalance_w: Int64Array, prices: Int64Array, sums: AnswerSums, max_price: int) -> bool:
    rounding_w, scarce_prices = _get_rounding_w(sums, False), prices * (np.abs(prices) > SCARCITY_PRICE)
    scarce_value = _multiply_exactly(scarce_prices, imbalance_w - imbalance_w.clip(-rounding_w, rounding_w))
    imbalance_w = _subtract_rounding(imbalance_w, sums)
    return _compute_traded_value(prices, sums) >= max(
        SCARCE_IMBALANCE_VALUE_DIVISOR * abs(scarce_value),
        IMBALANCE_VALUE_DIVISOR * abs(_multiply_exactly(prices, imbalance_w)),
        MAX_PRICE_VALUE_DIVISOR * min(max_price, MAX_REMOVAL_PRICE) * int(np.abs(imbalance_w).max()),
    )


def is_nearly_balanced(observation: Observation, accuracy: Accuracy, tolerance_w: int, factor: int) -> bool:
    """Whether the answers themselves, without the movement that their steps predict, support the prices.

    `factor` multiplies the allowed imbalance.
    """
    volume_w = accuracy.congestion.sum_pool(accuracy.sums.volume_w)
    max_imbalance_w = np.maximum(
        volume_w // IMBALANCE_VOLUME_DIVISOR,
        np.maximum(tolerance_w // IMBALANCE_TOLERANCE_DIVISOR, _get_rounding_w(accuracy.sums)),
    )
    return bool((np.abs(observation.accepted_imbalance_w) // factor <= max_imbalance_w).all())


def are_costs_at_prices(observation: Observation, accuracy: Accuracy, is_counted: Mask) -> bool:
    """Whether each counted site's marginal costs are within the allowed uncertainty of the prices to publish.

    The residual weighs a site by its step, so it hides one that is still moving beside larger steps. Those
    can overstate their sites' freedom: under a peak charge, an import moves in all intervals together only.
    """
    answers, zones = observation.answers, accuracy.congestion.zones
    step_bits = answers.step_bits[is_counted].astype(np.int64)
    differences = np.abs(answers.gradient[is_counted] + zones.spread(accuracy.estimate, is_counted))
    rounding = (MOVING_ROUNDING_W * 2 * PRICE_SCALE) >> step_bits
    max_differences = zones.spread(_compute_max_uncertainties(accuracy.estimate, accuracy.sums), is_counted)
    is_exempt = (step_bits == 0) | zones.spread(observation.is_exhausted, is_counted)
    return bool((is_exempt | (differences <= max_differences + rounding)).all())


def is_imbalance_cheap(observation: Observation, accuracy: Accuracy) -> bool:
    """Whether the imbalance is too little free energy to change the cost, at the prices to publish."""
    imbalance_w = accuracy.congestion.count_pool_once(observation.accepted_imbalance_w)
    value = abs(_multiply_exactly(accuracy.estimate, _subtract_rounding(imbalance_w, accuracy.sums)))
    return CHEAP_IMBALANCE_VALUE_DIVISOR * value <= _compute_traded_value(accuracy.estimate, accuracy.sums)


def _subtract_rounding(imbalance_w: Int64Array, sums: AnswerSums) -> Int64Array:
    rest_w: Int64Array = imbalance_w - imbalance_w.clip(-_get_rounding_w(sums), _get_rounding_w(sums))
    return rest_w


def select_large_supplies(max_supply_w: Int64Array) -> Int64Array:
    """Return all sites' bounds by market, with 0 for those that are too small to be dominant."""
    large_w: Int64Array = max_supply_w * (DOMINANT_SHARE_DIVISOR * max_supply_w >= max_supply_w.sum(0))
    return large_w


def _find_dominant_suppliers(
    observation: Observation, sums: AnswerSums, max_supply_w: Int64Array, prices: Int64Array
) -> tuple[Int64Array, Int64Array]:
    """Return their rows, and by zone how far `prices` exceed the lowest of their marginal costs.

    A site that could supply the district several times over would gain much from a slight excess, even if its
    steps are small. A peak charge, for one, lets a grid connection move in all intervals together only.
    """
    congestion, min_supply_w = observation.congestion, DOMINANT_VOLUME_FACTOR * sums.volume_w.sum(0)
    excess, dominant_rows = np.zeros_like(prices), set()
    for market, supply_w in enumerate(max_supply_w.T):
        for row in np.flatnonzero(supply_w > min_supply_w[market].min()).tolist():
            index = congestion.zones.site_zones[row], market
            difference = prices[index] + observation.answers.gradient[row, market]
            difference = difference.clip(0, MAX_PRICE) * (supply_w[row] > min_supply_w[market])
            excess[index] = np.maximum(excess[index], difference)
            dominant_rows.add(row)
    excess = np.where(congestion.sides, excess, excess.max(0, initial=0, where=congestion.sides == 0))
    return np.array(sorted(dominant_rows), np.int64), excess * ~observation.is_exhausted


def sum_answers(
    exchange: Exchange, answers: Answers, prices: Int64Array, step_bits: StepBits, is_counted: Mask
) -> tuple[AnswerSums, Int64Array]:
    """Also returns each site's sum of its price responses' magnitudes."""
    responses = sum_responses(exchange, answers, prices, step_bits, is_counted)
    volume_w = np.zeros(exchange.zones.shape, np.int64)
    _sum_magnitudes(0, len(step_bits), exchange.zones.site_zones, answers.power_w, volume_w)
    sums = responses.step_w, responses.response_w, responses.residual_w, volume_w
    return AnswerSums(len(step_bits), exchange.step_scale, prices, *sums), responses.site_residuals_w


@kernel
def _sum_magnitudes(start: int, stop: int, zones: RowZones, power_w: Rows, volume_w: ZoneSums) -> None:
    for row in range(start, stop):
        zone = zones[row]
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                volume_w[zone, market, interval] += abs(power_w[row, market, interval])


def compute_error(
    congestion: Congestion,
    prices: Int64Array,
    sums: AnswerSums,
    residual_w: Int64Array,
    drift: Int64Array,
    is_rigid: Mask | bool = True,
) -> int:
    """Return the error in percent that each pool's `residual_w` causes. `drift` adds to the uncertainty."""
    residual_w, magnitudes = (residual_w - _get_rounding_w(sums, is_rigid)).clip(0), np.abs(prices)
    uncertainties = divide_by_steps(residual_w, congestion.sum_pool(sums.step_w), prices) + drift
    errors = 100 * uncertainties // _compute_max_uncertainties(prices, sums)
    residual_value = _multiply_exactly(
        np.maximum(magnitudes, SCARCITY_PRICE), congestion.count_pool_once(residual_w)
    )
    residual_value = (residual_value << STEP_SCALE_BITS) // sums.step_scale
    divisor = _interpolate(RESIDUAL_VALUE_DIVISORS, sums.site_count)
    value_error_percent = 100 * divisor * residual_value // _compute_traded_value(prices, sums)
    return max(int(errors.max()), value_error_percent)


def _compute_max_uncertainties(prices: Int64Array, sums: AnswerSums) -> Int64Array:
    floor, divisor = (_interpolate(pair, sums.site_count) for pair in (PRICE_FLOORS, PRICE_DIVISORS))
    magnitudes = np.abs(prices)
    ordinary_prices = np.minimum(magnitudes, SCARCITY_PRICE)
    magnitudes = ordinary_prices + (magnitudes - ordinary_prices) // SCARCITY_UNCERTAINTY_DIVISOR
    uncertainties: Int64Array = (magnitudes + floor) // divisor
    return uncertainties


def _get_rounding_w(sums: AnswerSums, is_rigid: Mask | bool = True) -> Int64Array:
    return np.where(is_rigid, MIN_PERSISTENT_IMBALANCE_W, MOVING_ROUNDING_W) + sums.site_count // 2


def _compute_traded_value(prices: Int64Array, sums: AnswerSums) -> int:
    magnitudes = np.abs(prices)
    ordinary_prices = np.minimum(magnitudes, SCARCITY_PRICE)
    return 1 + _multiply_exactly(
        ordinary_prices + (magnitudes - ordinary_prices) // SCARCITY_VALUE_DIVISOR, sums.volume_w
    )


def is_infeasibility_proven(exchange: Exchange, observation: Observation, tolerance_w: int) -> bool:
    """Whether the answers show that the imbalance costs about the maximum price per kWh to remove.

    Marginal costs g are subgradients. So for any prices p, vectors that balance cost at least
    `p . imbalance - sum(width |g + p|)` more than these. At the maximum price that is a Farkas certificate:
    a site that could still help has a marginal cost far below the price, and makes the bound negative.
    """
    max_price, is_free = exchange.max_price, ~observation.is_held
    congestion = observation.congestion
    imbalance_w = congestion.compute_imbalances(observation.accepted_flow_w, observation.target_w)
    prices = np.where(
        observation.is_exhausted, max_price * np.sign(imbalance_w), exchange.requests.zone_prices
    )
    # Any price suits a cleared pool without a step, so its residual must not override its feeders' prices.
    is_cleared = (observation.free_step_w[0] == 0) & (np.abs(imbalance_w[0]) <= exchange.max_residual_w)
    lowest_prices = prices.max(0, where=congestion.sides < 0, initial=-max_price)
    highest_prices = prices.min(0, where=congestion.sides > 0, initial=max_price)
    pool_prices = exchange.requests.zone_prices[0].clip(lowest_prices, highest_prices)
    prices[0] = np.where(is_cleared, pool_prices, prices[0])
    prices, imbalance_w = congestion.order_prices(prices), congestion.count_pool_once(imbalance_w)
    differences = np.abs(observation.answers.gradient[is_free] + exchange.zones.spread(prices, is_free))
    differences = (differences - max_price // CERTIFICATE_PRICE_DIVISOR).clip(0, MAX_PRICE).sum(-1)
    max_saving = _multiply_exactly(differences, exchange.width_w[is_free])
    return 2 * (_multiply_exactly(prices, imbalance_w) - max_saving) >= max_price * tolerance_w


def _interpolate(targets: tuple[int, int], site_count: int) -> int:
    small, large = targets
    return small + (large - small) * min(site_count, LARGE_SITE_COUNT) ** 2 // LARGE_SITE_COUNT**2


def _multiply_exactly(first: Int64Array, second: Int64Array) -> int:
    product: int = sum(map(mul, first.ravel().tolist(), second.ravel().tolist()))
    return product
