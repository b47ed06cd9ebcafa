"""The formulas of market/exchange/update.py in unbounded integers, with products for shifts."""

import numpy as np

from gridquorum.protocol.units import PRICE_SCALE

MAX_POWER_W = 2**35 - 1


def convert_exactly(array):
    return np.asarray(array).astype(object)


def clip(values, limit):
    return np.maximum(np.minimum(values, limit), -limit)


def get_steps(step_bits):
    return 2 ** convert_exactly(step_bits) // 2


def get_logarithm(values):
    return np.frompyfunc(lambda value: (int(value) ** 16).bit_length() - 1, 1, 1)(values)


def multiply(step_w, prices):
    return (step_w * prices + PRICE_SCALE // 2) // PRICE_SCALE


def get_max_differences(prices):
    return np.maximum(abs(prices) // 4, 2**30)


def divide(power_w, step_w, prices):
    limit = np.clip(abs(prices), 4 * PRICE_SCALE, get_max_differences(prices))
    return clip(clip(power_w, 2**37) * PRICE_SCALE // np.maximum(step_w, 1), limit) * (step_w > 0)


def compute_gradient(power_w, requests):
    step_w, offset_w = get_steps(requests.step_bits), convert_exactly(requests.reference_w) - power_w
    return (offset_w * PRICE_SCALE // np.maximum(step_w, 1) - requests.prices) * (step_w > 0)


def compute_next_round(exchange, power_w, previous, target_w, masks, step_scale, pace, min_weights):
    """Return the prices, references, steps, requested steps and weights. `pace` is a name."""
    is_accepted, has_previous, is_held, is_late = (mask[:, None, None] for mask in masks)
    requests, power_w, width_w = exchange.requests, *map(convert_exactly, (power_w, exchange.width_w))
    prices, gradient = convert_exactly(requests.prices), compute_gradient(power_w, requests)
    step_w, request_step_w = get_steps(exchange.step_bits), get_steps(requests.step_bits)
    probe_ratio = np.maximum(request_step_w, 1) // np.maximum(step_w, 1)
    is_following = ~(is_accepted | is_held | exchange.is_anchored)
    assumed_w = power_w + (requests.reference_w - power_w) // probe_ratio * is_following
    is_exhausted = prices * np.sign(power_w.sum(0) - target_w) >= exchange.max_price
    imbalance_w = (assumed_w.sum(0) - target_w) * ~is_exhausted
    imbalance_price = divide(imbalance_w, (step_w * ~is_held).sum(0), prices)

    def scale(price, step_w):
        return clip(step_w * clip(price, 2**29), 2**60) + 8 * PRICE_SCALE

    power_change_w = abs(power_w - previous.power_w) * has_previous
    cost_change, is_free = abs(gradient - previous.gradient) * has_previous, not exchange.is_anchored
    movement = (
        scale(3 * abs(gradient + prices + imbalance_price) * is_free, step_w) + power_change_w * PRICE_SCALE
    )
    resistance = scale(cost_change + abs(imbalance_price) * is_free, step_w)
    is_still, old_weights = (power_change_w <= 2).astype(bool), exchange.weights.logarithms
    weights = (
        old_weights
        + 2 * movement // ((movement + resistance) // 32)
        - 32
        - 16 * (is_still & has_previous) * is_free
    )
    ratio = 1 + scale(cost_change, request_step_w) // np.maximum(power_change_w * PRICE_SCALE, 1)
    slope_weights = old_weights + get_logarithm(probe_ratio) - get_logarithm(ratio) // 16 * 16
    weights = np.where((probe_ratio > 1) & ~is_still, np.maximum(weights, slope_weights), weights)
    weights = np.where(is_accepted, np.clip(weights, min_weights, 56), old_weights)

    if pace == "ANCHORED":
        width_w = np.where(is_late, (width_w + 15) // 16, width_w)
    offsets = get_logarithm(width_w) + get_logarithm(step_scale * 2**8) + 8
    offsets = offsets - get_logarithm(np.clip(abs(prices), PRICE_SCALE, 2**37 - 1))
    step_w, probe_w = (2 ** np.clip((offsets + item) // 16, 0, 35) * (width_w > 0) for item in (weights, 56))
    free_step_w = (step_w * ~is_held).sum(0)
    max_probe_w = 2 ** (get_logarithm(np.maximum(free_step_w // 2**exchange.probe_shift, 1)) // 16)
    request_step_w = np.maximum(
        step_w, np.minimum(probe_w, max_probe_w) * np.where(is_accepted, is_still, exchange.weights.is_rigid)
    )
    min_step_w = (
        768 * PRICE_SCALE // (abs(prices) + PRICE_SCALE // 25) * step_scale // exchange.full_step_scale
    )
    min_step_w = 2 ** (get_logarithm(np.maximum(min_step_w, 1)) // 16)
    request_step_w = np.maximum(request_step_w, min_step_w * (width_w > 0))

    def respond(prices, step_w, width_w):
        differences = clip(gradient + prices, get_max_differences(prices))
        return clip(multiply(step_w, differences), np.minimum(4 * width_w, MAX_POWER_W))

    response_w = respond(prices, step_w, convert_exactly(exchange.width_w)) * (is_accepted & ~is_held)
    next_prices = clip(
        prices + divide(-response_w.sum(0), free_step_w, prices) * ~is_exhausted, exchange.max_price
    )
    correction = divide(imbalance_w, free_step_w, prices) * (6 if pace == "ANCHORED" else 5) // 5
    relaxation_w = -(respond(next_prices, step_w, width_w) // 2) * is_accepted
    term_w = {
        "PLAIN": 0,
        "RELAXED": relaxation_w,
        "DAMPED": relaxation_w,
        "ANCHORED": respond(next_prices, request_step_w, width_w),
    }[pace]
    reference_w = assumed_w + (term_w - multiply(request_step_w, correction)) * ~is_held
    if pace == "DAMPED":
        max_deviations = (abs(next_prices) + PRICE_SCALE // 25) // 8 * (abs(next_prices) < exchange.max_price)
        deviations = clip(exchange.price_deviations[0] + next_prices - prices, max_deviations)
        changes = np.sign(deviations) * ((abs(deviations) - abs(deviations) // 8) // 8)
        next_prices = clip(next_prices - changes, exchange.max_price)
    return next_prices, clip(reference_w, MAX_POWER_W), step_w, request_step_w, weights
