"""Rejects a vector that fits no convex cost.

An honest answer is a proximal point, so its gradient is a subgradient of one convex function throughout a
solve, and subgradients are monotone: (g - g_j) . (x - x_j) >= 0 for any two answers. The check allows 2 W
of error in each x, and the rounding of g. A site runs it too, before it signs.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from gridquorum.market.arrays import Mask
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import PRICE_BITS, PRICE_SCALE, Int64Array

# A vector is compared with this many of the site's last accepted ones.
HISTORY_LENGTH: Final = 4
# The sum of 192 terms below this, with their allowances, fits int64.
_MAX_TERM: Final = 1 << 54


class Answers(Record, frozen=True):
    """Vectors and their gradients, stacked by site. step_w is 0 where the bounds leave no choice."""

    power_w: Int64Array
    gradient: Int64Array
    step_w: Int64Array

    def select(self, rows: Int64Array | Mask) -> "Answers":
        return Answers(self.power_w[rows], self.gradient[rows], self.step_w[rows])


def derive_answers(
    power_w: Int64Array, reference_w: Int64Array, step_w: Int64Array, prices: Int64Array
) -> Answers:
    """Return the marginal costs that vectors reveal, given the request that they answer."""
    gradient = ((reference_w - power_w) << PRICE_BITS) // np.maximum(step_w, 1) - prices
    return Answers(power_w, np.where(step_w > 0, gradient, 0), step_w)


def find_non_convex(answers: Answers, earlier: Answers) -> Mask:
    power_change_w = answers.power_w - earlier.power_w
    gradient_change = answers.gradient - earlier.gradient
    rounding = _get_rounding(answers.step_w) + _get_rounding(earlier.step_w)
    is_non_convex = _is_sum_negative(gradient_change, power_change_w, rounding)
    max_gradient = (np.abs(gradient_change) + 2 * rounding).max((1, 2))
    may_overflow = max_gradient >= _MAX_TERM // (np.abs(power_change_w).max((1, 2)) + 4)
    if may_overflow.any():
        is_non_convex[may_overflow] = _is_sum_negative(
            *(array[may_overflow].astype(object) for array in (gradient_change, power_change_w, rounding))
        )
    return is_non_convex


def _get_rounding(step_w: Int64Array) -> Int64Array:
    return np.where(step_w > 0, PRICE_SCALE // np.maximum(step_w, 1) + 1, 0)


def _is_sum_negative(gradient: NDArray[Any], power_w: NDArray[Any], rounding: NDArray[Any]) -> Mask:
    terms = gradient * power_w + 4 * np.abs(gradient) + 2 * rounding * (np.abs(power_w) + 4)
    return np.asarray(terms.sum((1, 2)) < 0, np.bool_)


class History(Record, frozen=True):
    """Each site's last accepted answers, newest first, and how many of them it has."""

    slots: tuple[Answers, ...]
    counts: Int64Array

    @classmethod
    def create(cls, shape: tuple[int, ...]) -> "History":
        zeros = np.zeros(shape, np.int64)
        return cls((Answers(zeros, zeros, zeros),) * HISTORY_LENGTH, np.zeros(shape[0], np.int64))

    def find_violations(self, sites: Int64Array, answers: Answers) -> Mask:
        is_violation = np.zeros(len(sites), np.bool_)
        for age, slot in enumerate(self.slots):
            is_violation |= (self.counts[sites] > age) & find_non_convex(answers, slot.select(sites))
        return is_violation

    def append(self, sites: Int64Array, answers: Answers) -> "History":
        slots = []
        for slot in self.slots:
            updated = Answers(slot.power_w.copy(), slot.gradient.copy(), slot.step_w.copy())
            updated.power_w[sites] = answers.power_w
            updated.gradient[sites] = answers.gradient
            updated.step_w[sites] = answers.step_w
            slots.append(updated)
            answers = slot.select(sites)
        counts = self.counts.copy()
        counts[sites] += 1
        return History(tuple(slots), counts)
