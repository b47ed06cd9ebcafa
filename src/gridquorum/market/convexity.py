"""Rejects a vector that fits no convex cost.

An honest answer is a proximal point, so its gradient is a subgradient of one convex function throughout a
solve, and subgradients are monotone: (g - g_j) . (x - x_j) >= 0 for any two answers. The check allows 2 W
of error in each x, and the rounding of g. A site runs it too, before it signs.
"""

from functools import cached_property
from typing import Any, Final

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gridquorum.market.arrays import Mask, divide_magnitudes, map_site_blocks, sum_products
from gridquorum.protocol.units import PRICE_BITS, PRICE_SCALE, Int64Array

# A vector is compared with this many of the site's last accepted ones.
HISTORY_LENGTH: Final = 4
# The sum of 192 terms below this, with their allowances, fits int64.
_MAX_TERM: Final = 1 << 54


class Answers(Struct, frozen=True, dict=True):
    """Vectors and their gradients, stacked by site. step_w is 0 where the bounds leave no choice."""

    power_w: Int64Array
    gradient: Int64Array
    step_w: Int64Array

    @cached_property
    def max_gradient(self) -> Int64Array:
        max_gradient: Int64Array = np.maximum(self.gradient.max((1, 2)), -self.gradient.min((1, 2)))
        return max_gradient

    def select(self, sites: Mask) -> "Answers":
        return Answers(self.power_w[sites], self.gradient[sites], self.step_w[sites])

    def replace_sites(self, sites: Mask, source: "Answers") -> "Answers":
        if not sites.any():
            return self
        replaced = Answers(self.power_w.copy(), self.gradient.copy(), self.step_w.copy())
        replaced.power_w[sites] = source.power_w[sites]
        replaced.gradient[sites] = source.gradient[sites]
        replaced.step_w[sites] = source.step_w[sites]
        return replaced


def derive_answers(
    power_w: Int64Array, reference_w: Int64Array, step_w: Int64Array, prices: Int64Array
) -> Answers:
    """Return the marginal costs that vectors reveal, given the request that they answer."""

    def compute_gradient(sites: slice) -> tuple[Int64Array]:
        offset_w = reference_w[sites] - power_w[sites]
        scaled_w = np.abs(offset_w)
        scaled_w <<= PRICE_BITS
        gradient = divide_magnitudes(scaled_w, np.maximum(step_w[sites], 1))
        gradient *= np.sign(offset_w)
        gradient -= prices
        gradient[step_w[sites, :, 0] == 0] = 0
        return (gradient,)

    (gradient,) = map_site_blocks(compute_gradient, len(power_w))
    return Answers(power_w, gradient, step_w)


def find_non_convex(answers: Answers, earlier: Answers) -> Mask:
    power_change_w = answers.power_w - earlier.power_w
    gradient_change = answers.gradient - earlier.gradient
    rounding = (_get_rounding(answers.step_w) + _get_rounding(earlier.step_w)) * (answers.step_w > 0)
    is_non_convex = _is_sum_negative(gradient_change, power_change_w, rounding)
    max_gradient = (np.abs(gradient_change) + 2 * rounding).max((1, 2))
    may_overflow = max_gradient >= _MAX_TERM // (np.abs(power_change_w).max((1, 2)) + 4)
    if may_overflow.any():
        is_non_convex[may_overflow] = _is_sum_negative(
            *(array[may_overflow].astype(object) for array in (gradient_change, power_change_w, rounding))
        )
    return is_non_convex


def _get_rounding(step_w: Int64Array) -> Int64Array:
    rounding: Int64Array = PRICE_SCALE // np.maximum(step_w, 1) + 1
    return rounding


def _is_sum_negative(gradient: NDArray[Any], power_w: NDArray[Any], rounding: NDArray[Any]) -> Mask:
    terms = gradient * power_w + 4 * np.abs(gradient) + 2 * rounding * (np.abs(power_w) + 4)
    return np.asarray(terms.sum((1, 2)) < 0, np.bool_)


def _compute_lenient_products(answers: Answers, earlier: Answers, sites: slice) -> Int64Array:
    """Most answers pass without allowances, and nearly all without the expensive one for rounding."""
    gradient_change = answers.gradient[sites] - earlier.gradient[sites]
    products = sum_products(gradient_change, answers.power_w[sites] - earlier.power_w[sites])
    if (is_negative := products < 0).any():
        products[is_negative] += 4 * np.abs(gradient_change[is_negative]).sum((1, 2))
    return products


class History(Struct, frozen=True):
    """Each site's last accepted answers, newest first, and how many of them it has."""

    slots: tuple[Answers, ...]
    counts: Int64Array

    @classmethod
    def create(cls, held_w: Int64Array) -> "History":
        """The newest slot has a site's held vector until it has an answer."""
        zeros = np.zeros_like(held_w)
        return cls((Answers(held_w, zeros, zeros),) * HISTORY_LENGTH, np.zeros(len(held_w), np.int64))

    def find_violations(self, answers: Answers, is_checked: Mask, width_w: Int64Array) -> Mask:
        """A checked site's vectors must differ by at most its width_w."""
        is_violation = np.zeros_like(is_checked)
        max_gradient = _MAX_TERM // (width_w + 4) - answers.max_gradient
        slots = self.slots[: self.counts.max()]

        def compute_products(sites: slice) -> list[Int64Array]:
            return [_compute_lenient_products(answers, slot, sites) for slot in slots]

        for age, products in enumerate(map_site_blocks(compute_products, len(is_checked))):
            slot = slots[age]
            is_suspect = (
                is_checked & (self.counts > age) & ((products < 0) | (slot.max_gradient > max_gradient))
            )
            if is_suspect.any():
                is_violation[is_suspect] |= find_non_convex(
                    answers.select(is_suspect), slot.select(is_suspect)
                )
        return is_violation

    def append(self, answers: Answers, is_accepted: Mask) -> "History":
        """Slots move on without a copy, unless a site that has answers in them is missing."""
        slots = [answers.replace_sites(~is_accepted, self.slots[0])]
        for age in range(1, HISTORY_LENGTH):
            slots.append(
                self.slots[age - 1].replace_sites(~is_accepted & (self.counts > age), self.slots[age])
            )
        return History(tuple(slots), self.counts + is_accepted)

    def discard(self, sites: Mask, held_w: Int64Array) -> "History":
        newest = self.slots[0].replace_sites(sites, History.create(held_w).slots[0])
        return History((newest, *self.slots[1:]), np.where(sites, 0, self.counts))
