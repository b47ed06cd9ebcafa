"""Rejects a vector that fits no convex cost.

An honest answer is a proximal point, so its gradient is a subgradient of one convex function throughout a
solve, and subgradients are monotone: (g - g_j) . (x - x_j) >= 0 for any two answers. The check allows 2 W
of error in each x, and the rounding of g. A site runs it too, before it signs.
"""

from functools import cached_property
from typing import Any, Final

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from gridquorum.market.core.arrays import Mask
from gridquorum.protocol.steps import StepBits, expand_steps
from gridquorum.protocol.units import ELECTRICITY, HEAT, PRICE_BITS, PRICE_SCALE, Int64Array

# A vector is compared with this many of the site's last accepted ones.
HISTORY_LENGTH: Final = 4
# The sum of 192 terms below this, with their allowances, fits int64.
MAX_TERM: Final = 1 << 54


class Answers(Struct, frozen=True, dict=True):
    """Vectors and their gradients, stacked by site. Where the bounds leave no choice, the step is 0."""

    power_w: Int64Array
    gradient: Int64Array
    step_bits: StepBits
    # By site: the largest magnitude in `gradient`.
    max_gradient: Int64Array

    @classmethod
    def create_held(cls, held_w: Int64Array) -> "Answers":
        """A held vector reveals no gradient."""
        shape = held_w.shape
        return cls(held_w, np.zeros(shape, np.int64), np.zeros(shape, np.uint8), np.zeros(shape[0], np.int64))

    @cached_property
    def total_w(self) -> Int64Array:
        total_w: Int64Array = self.power_w.sum(0)
        return total_w

    @cached_property
    def has_bid(self) -> Mask:
        """By site. A site whose bounds leave no choice has none."""
        return np.asarray((self.step_bits[:, ELECTRICITY, 0] | self.step_bits[:, HEAT, 0]) > 0)

    def select(self, sites: Mask | Int64Array) -> "Answers":
        return Answers(*(array[sites] for array in structs.astuple(self)))

    def copy(self) -> "Answers":
        return Answers(*(array.copy() for array in structs.astuple(self)))

    def assign(self, sites: Mask | Int64Array, rows: "Answers") -> None:
        """Only for a value that nothing else refers to yet."""
        for array, source in zip(structs.astuple(self), structs.astuple(rows), strict=True):
            array[sites] = source

    def replace_rows(self, sites: Mask | Int64Array, rows: "Answers") -> "Answers":
        replaced = self.copy()
        replaced.assign(sites, rows)
        return replaced


def compute_gradient(power_w: Any, reference_w: Any, step_bits: Any, prices: Any) -> Any:
    """Return the marginal costs that an answer reveals, given its request: of arrays, or of single values."""
    return (((reference_w - power_w) << (PRICE_BITS + 1) >> np.int64(step_bits)) - prices) * (step_bits > 0)


def derive_answers(
    power_w: Int64Array, reference_w: Int64Array, step_bits: StepBits, prices: Int64Array
) -> Answers:
    """For a site's own answers. A validator reads all bids with `bids.read_answers`."""
    gradient = compute_gradient(power_w, reference_w, step_bits, prices)
    return Answers(power_w, gradient, step_bits, np.abs(gradient).max((1, 2)))


def find_non_convex(answers: Answers, earlier: Answers) -> Mask:
    power_change_w = answers.power_w - earlier.power_w
    gradient_change = answers.gradient - earlier.gradient
    rounding = (_get_rounding(answers) + _get_rounding(earlier)) * (answers.step_bits > 0)
    is_non_convex = _is_sum_negative(gradient_change, power_change_w, rounding)
    max_gradient = (np.abs(gradient_change) + 2 * rounding).max((1, 2))
    may_overflow = max_gradient >= MAX_TERM // (np.abs(power_change_w).max((1, 2)) + 4)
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
