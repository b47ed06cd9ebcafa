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


def divide(power_w, step_w, prices):
    limit = np.clip(abs(prices) // 2, 4 * PRICE_SCALE, 2**30)
    return clip(clip(power_w, 2**37) * PRICE_SCALE // np.maximum(step_w, 1), limit) * (step_w > 0)


def compute_gradient(power_w, requests):
    step_w, offset_w = get_steps(requests.step_bits), convert_exactly(requests.reference_w) - power_w
    return (offset_w * PRICE_SCALE // np.maximum(step_w, 1) - requests.prices) * (step_w > 0)


def compute_next_round(exchange, power_w, previous, target_w, masks, step_scale, min_weights):
    """Return the prices, references, steps and weights after a relaxed round."""
    is_accepted, has_previous, is_held = (mask[:, None, None] for mask in masks)
    requests, power_w, width_w = (
        exchange.requests,
        convert_exactly(power_w),
        convert_exactly(exchange.width_w),
    )
    prices, step_w = convert_exactly(requests.prices), get_steps(requests.step_bits)
    gradient = compute_gradient(power_w, requests)
    assumed_w = np.where(is_accepted | is_held, power_w, convert_exactly(requests.reference_w))
    is_exhausted = prices * np.sign(power_w.sum(0) - target_w) >= 2**34
    imbalance_w = (assumed_w.sum(0) - target_w) * ~is_exhausted
    imbalance_price = divide(imbalance_w, (step_w * ~is_held).sum(0), prices)

    cost_change = abs(gradient - previous.gradient) * has_previous + abs(imbalance_price)
    movement = clip(step_w * clip(abs(gradient + prices + imbalance_price), 2**29), 2**60)
    movement += (abs(power_w - previous.power_w) * has_previous + 8) * PRICE_SCALE
    resistance = clip(step_w * clip(cost_change, 2**29), 2**60) + 8 * PRICE_SCALE
    weights = exchange.weights + 2 * movement // ((movement + resistance) // 32) - 32
    weights = np.where(is_accepted, np.clip(weights, min_weights, 40), exchange.weights)
    logarithms = get_logarithm(width_w) + weights + get_logarithm(step_scale * 2**8)
    logarithms -= get_logarithm(np.maximum(abs(prices), PRICE_SCALE))
    step_w = 2 ** np.clip((logarithms + 8) // 16, 0, 35) * (width_w > 0)

    response_w = multiply(step_w, clip(gradient + prices, 2**30))
    response_w = clip(response_w, np.minimum(4 * width_w, MAX_POWER_W)) * (is_accepted & ~is_held)
    free_step_w = (step_w * ~is_held).sum(0)
    price_change = divide(-response_w.sum(0), free_step_w, prices) * ~is_exhausted
    correction = divide(imbalance_w, free_step_w, prices) * 5 // 4 + price_change // 2
    reference_w = clip(assumed_w - (multiply(step_w, correction) + response_w // 2) * ~is_held, MAX_POWER_W)
    return clip(prices + price_change, 2**34), reference_w, step_w, weights
