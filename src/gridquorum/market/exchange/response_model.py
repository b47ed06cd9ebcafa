"""Predicts a slow site's answers from its signed ones, which every validator has already seen.

The model is a quadratic cost through the last signed vector x0 and its marginal values m0, within the site's
trading limits. With the *slope* S, by market and interval, it answers a request (p, z, D) with

    x = x0 + (z - x0 + D (m0 - p)) S / (S + D)

S begins as the site's step. Each further answer moves its logarithm halfway to that of the secant
|x0 - previous x0| / |m0 - previous m0|. journal/slow-supplier.md has the evidence for the constants.
"""

from typing import Final

import numpy as np
from msgspec import Struct

from gridquorum.market.core.arrays import clip_values
from gridquorum.market.exchange.congestion import multiply_by_total_steps
from gridquorum.market.exchange.convexity import Answers, derive_answers
from gridquorum.market.exchange.update import MAX_PRICE_DIFFERENCE
from gridquorum.market.exchange.weights import WEIGHT_DAMPING_W
from gridquorum.protocol.steps import MAX_STEP_BITS, StepBits, compute_step_bits, expand_steps
from gridquorum.protocol.units import MAX_POWER_W, Int64Array

# In octaves: the largest change of a slope by one answer, and its range relative to the site's width.
MAX_SLOPE_CHANGE: Final = 4
SLOPE_RANGE: Final = (-12, 6)
_SHARE_BITS: Final = 20


class ResponseModel(Struct, frozen=True):
    """Arrays have one row for each of the sorted `sites`."""

    sites: Int64Array
    signed: Answers
    # Twice the slopes' bit lengths.
    slope_logarithms: Int64Array

    @classmethod
    def create(cls, sites: Int64Array, signed: Answers, step_bits: StepBits) -> "ResponseModel":
        return cls(sites, signed, 2 * step_bits.astype(np.int64))

    @property
    def slope_w(self) -> Int64Array:
        return expand_steps((self.slope_logarithms >> 1).astype(np.uint8))

    def add_answers(self, signed: Answers, width_w: Int64Array) -> "ResponseModel":
        cost_change = np.minimum(np.abs(signed.gradient - self.signed.gradient), MAX_PRICE_DIFFERENCE)
        changes_w = (
            np.abs(signed.power_w - self.signed.power_w),
            multiply_by_total_steps(cost_change, self.slope_w),
        )
        actual_bits, predicted_bits = (_count_bits(item + WEIGHT_DAMPING_W) for item in changes_w)
        logarithms = self.slope_logarithms + clip_values(actual_bits - predicted_bits, 2 * MAX_SLOPE_CHANGE)
        min_bits, max_bits = ((_count_bits(width_w) + shift).clip(1, MAX_STEP_BITS) for shift in SLOPE_RANGE)
        return ResponseModel(self.sites, signed, logarithms.clip(2 * min_bits, 2 * max_bits))

    def predict_answers(
        self, reference_w: Int64Array, step_bits: StepBits, prices: Int64Array, limits_w: Int64Array
    ) -> Answers:
        """`prices` are by site. `limits_w` has the largest supply and draw by site and market."""
        signed_w, slope_w, step_w = self.signed.power_w, self.slope_w, expand_steps(step_bits)
        offsets = clip_values(self.signed.gradient + prices, MAX_PRICE_DIFFERENCE)
        change_w = clip_values(reference_w - signed_w - multiply_by_total_steps(offsets, step_w), MAX_POWER_W)
        shares = (slope_w << _SHARE_BITS) // (slope_w + step_w).clip(1) * (step_w > 0)
        power_w = signed_w + (change_w * shares + (1 << _SHARE_BITS - 1) >> _SHARE_BITS)
        # A correction's first value can be beyond the limits.
        power_w = power_w.clip(
            np.minimum(-limits_w[..., :1], signed_w), np.maximum(limits_w[..., 1:], signed_w)
        )
        return derive_answers(power_w, reference_w, step_bits, prices)


def _count_bits(values: Int64Array) -> Int64Array:
    return compute_step_bits(values).astype(np.int64)
