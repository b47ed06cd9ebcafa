"""Rejects a vector that fits no convex cost.

An honest answer is a proximal point, so its gradient is a subgradient of one convex function throughout a
solve, and subgradients are monotone: (g - g_j) . (x - x_j) >= 0 for any two answers. The check allows 2 W
of error in each x, and the rounding of g. A site runs it too, before it signs.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import Any, Final

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from gridquorum.market.arrays import Mask, reduce_by_site, split_sites, sum_products
from gridquorum.protocol.steps import StepBits, expand_steps
from gridquorum.protocol.units import PRICE_BITS, PRICE_SCALE, Int64Array

# A vector is compared with this many of the site's last accepted ones.
HISTORY_LENGTH: Final = 4
# The sum of 192 terms below this, with their allowances, fits int64.
_MAX_TERM: Final = 1 << 54


class Answers(Struct, frozen=True, dict=True):
    """Vectors and their gradients, stacked by site. Where the bounds leave no choice, the step is 0."""

    power_w: Int64Array
    gradient: Int64Array
    step_bits: StepBits
    # By site: the largest magnitude in `gradient`.
    max_gradient: Int64Array

    @cached_property
    def total_w(self) -> Int64Array:
        total_w: Int64Array = self.power_w.sum(0)
        return total_w

    def select(self, sites: Mask) -> "Answers":
        return Answers(*(array[sites] for array in structs.astuple(self)))

    def copy(self) -> "Answers":
        return Answers(*(array.copy() for array in structs.astuple(self)))

    def assign(self, sites: Mask, rows: "Answers") -> None:
        """Only for a value that nothing else refers to yet."""
        for array, source in zip(structs.astuple(self), structs.astuple(rows), strict=True):
            array[sites] = source

    def replace_sites(self, sites: Mask, source: "Answers") -> "Answers":
        if not sites.any():
            return self
        replaced = self.copy()
        replaced.assign(sites, source.select(sites))
        return replaced


def derive_answers(
    power_w: Int64Array, reference_w: Int64Array, step_bits: StepBits, prices: Int64Array
) -> Answers:
    """Return the marginal costs that vectors reveal, given the request. `prices` may be by site."""
    prices = np.broadcast_to(prices, power_w.shape)
    gradient, max_gradient = np.empty(power_w.shape, np.int64), np.empty(len(power_w), np.int64)
    is_fixed = step_bits[:, :, 0] == 0
    for sites in split_sites(len(power_w)):
        block = reference_w[sites] - power_w[sites]
        block <<= PRICE_BITS + 1
        block >>= step_bits[sites].astype(np.int64)
        np.subtract(block, prices[sites], out=gradient[sites])[is_fixed[sites]] = 0
        max_gradient[sites] = reduce_by_site(np.maximum, np.abs(gradient[sites], out=block))
    return Answers(power_w, gradient, step_bits, max_gradient)


def find_non_convex(answers: Answers, earlier: Answers) -> Mask:
    power_change_w = answers.power_w - earlier.power_w
    gradient_change = answers.gradient - earlier.gradient
    rounding = (_get_rounding(answers) + _get_rounding(earlier)) * (answers.step_bits > 0)
    is_non_convex = _is_sum_negative(gradient_change, power_change_w, rounding)
    max_gradient = (np.abs(gradient_change) + 2 * rounding).max((1, 2))
    may_overflow = max_gradient >= _MAX_TERM // (np.abs(power_change_w).max((1, 2)) + 4)
    if may_overflow.any():
        is_non_convex[may_overflow] = _is_sum_negative(
            *(array[may_overflow].astype(object) for array in (gradient_change, power_change_w, rounding))
        )
    return is_non_convex


def _get_rounding(answers: Answers) -> Int64Array:
    rounding: Int64Array = PRICE_SCALE // np.maximum(expand_steps(answers.step_bits), 1) + 1
    return rounding


def _is_sum_negative(gradient: NDArray[Any], power_w: NDArray[Any], rounding: NDArray[Any]) -> Mask:
    terms = gradient * power_w + 4 * np.abs(gradient) + 2 * rounding * (np.abs(power_w) + 4)
    return np.asarray(terms.sum((1, 2)) < 0, np.bool_)


def _compute_lenient_products(answers: Answers, slots: Sequence[Answers]) -> Int64Array:
    """Most answers pass without allowances, and nearly all without the expensive one for rounding."""
    products = np.empty((len(slots), len(answers.power_w)), np.int64)
    for sites in split_sites(len(answers.power_w)):
        power_w, gradient = answers.power_w[sites], answers.gradient[sites]
        for age, slot in enumerate(slots):
            gradient_change = slot.gradient[sites] - gradient
            power_change_w = slot.power_w[sites] - power_w
            block = sum_products(gradient_change, power_change_w)
            if block.min() < 0:
                block += 4 * reduce_by_site(np.add, np.abs(gradient_change, out=gradient_change))
            products[age, sites] = block
    return products


class AnswerHistory(Struct, frozen=True):
    """Each site's last accepted answers, newest first, and how many of them it has."""

    slots: tuple[Answers, ...]
    counts: Int64Array

    @classmethod
    def create(cls, held_w: Int64Array) -> "AnswerHistory":
        """The newest slot has a site's held vector until it has an answer."""
        shape, counts = held_w.shape, np.zeros(len(held_w), np.int64)
        held = Answers(held_w, np.zeros(shape, np.int64), np.zeros(shape, np.uint8), counts)
        return cls((held,) * HISTORY_LENGTH, counts)

    def find_violations(self, answers: Answers, is_checked: Mask, width_w: Int64Array) -> Mask:
        """A checked site's vectors must differ by at most its width_w."""
        is_violation = np.zeros_like(is_checked)
        max_gradient = _MAX_TERM // (width_w + 4) - answers.max_gradient
        slots = self.slots[: self.counts.max()]
        for age, products in enumerate(_compute_lenient_products(answers, slots)):
            slot = slots[age]
            is_suspect = (
                is_checked & (self.counts > age) & ((products < 0) | (slot.max_gradient > max_gradient))
            )
            if is_suspect.any():
                is_violation[is_suspect] |= find_non_convex(
                    answers.select(is_suspect), slot.select(is_suspect)
                )
        return is_violation

    def append(self, answers: Answers, is_accepted: Mask) -> "AnswerHistory":
        """Slots move on without a copy, unless a site that has answers in them is missing."""
        slots = [answers.replace_sites(~is_accepted, self.slots[0])]
        for age in range(1, HISTORY_LENGTH):
            slots.append(
                self.slots[age - 1].replace_sites(~is_accepted & (self.counts > age), self.slots[age])
            )
        return AnswerHistory(tuple(slots), self.counts + is_accepted)

    def discard(self, sites: Mask, held_w: Int64Array) -> "AnswerHistory":
        newest = self.slots[0].replace_sites(sites, AnswerHistory.create(held_w).slots[0])
        return AnswerHistory((newest, *self.slots[1:]), np.where(sites, 0, self.counts))
