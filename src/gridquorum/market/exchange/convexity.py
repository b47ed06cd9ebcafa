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

from gridquorum.market.arrays import Mask, reduce_by_site, split_sites, sum_products
from gridquorum.protocol.steps import StepBits, expand_steps
from gridquorum.protocol.units import PRICE_BITS, PRICE_SCALE, Int64Array

# A vector is compared with this many of the site's last accepted ones.
HISTORY_LENGTH: Final = 4
# The sum of 192 terms below this, with their allowances, fits int64.
_MAX_TERM: Final = 1 << 54
_MAX_INT32: Final = (1 << 31) - 1
# A round with more sites stores the earlier ones as int32, which costs a pass over each.
_MAX_WIDE_SITE_COUNT: Final = 10_000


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

    def select(self, sites: Mask | Int64Array) -> "Answers":
        return Answers(*(array[sites] for array in structs.astuple(self)))

    def copy(self) -> "Answers":
        return Answers(*(array.copy() for array in structs.astuple(self)))

    def assign(self, sites: Mask | Int64Array, rows: "Answers") -> None:
        """Only for a value that nothing else refers to yet."""
        for array, source in zip(structs.astuple(self), structs.astuple(rows), strict=True):
            array[sites] = source

    def narrow(self) -> "Answers":
        """Halve the arrays that fit int32. Only for an operand beside one that is still int64."""
        power_w, gradient = self.power_w, self.gradient
        if power_w.dtype == np.int64 and max(power_w.max(), -power_w.min()) <= _MAX_INT32:
            power_w = power_w.astype(np.int32)
        if self.max_gradient.max() <= _MAX_INT32:
            gradient = gradient.astype(np.int32, copy=False)
        return Answers(power_w, gradient, self.step_bits, self.max_gradient)

    def replace_rows(self, sites: Mask | Int64Array, rows: "Answers") -> "Answers":
        replaced = self.copy()
        replaced.assign(sites, rows)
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


def _compute_lenient_products(answers: Answers, earlier: Answers) -> Int64Array:
    """Most answers pass without allowances, and nearly all without the expensive one for rounding."""
    products = np.empty(len(answers.power_w), np.int64)
    for sites in split_sites(len(products)):
        gradient_change = earlier.gradient[sites] - answers.gradient[sites]
        block = sum_products(gradient_change, earlier.power_w[sites] - answers.power_w[sites])
        if block.min() < 0:
            block += 4 * reduce_by_site(np.add, np.abs(gradient_change, out=gradient_change))
        products[sites] = block
    return products


def _find_violations(answers: Answers, earlier: Answers, is_checked: Mask, width_w: Int64Array) -> Mask:
    may_overflow = answers.max_gradient + earlier.max_gradient > _MAX_TERM // (width_w + 4)
    is_suspect: Mask = is_checked & ((_compute_lenient_products(answers, earlier) < 0) | may_overflow)
    if is_suspect.any():
        is_suspect[is_suspect] = find_non_convex(answers.select(is_suspect), earlier.select(is_suspect))
    return is_suspect


class _Layer(Struct, frozen=True):
    """One round's answers. `sites` is sorted, and `serials` has each site's count after that round."""

    sites: Int64Array
    serials: Int64Array
    answers: Answers

    def find_recent(self, counts: Int64Array) -> Mask:
        return counts[self.sites] - self.serials < HISTORY_LENGTH


class AnswerHistory(Struct, frozen=True):
    """Each site's last accepted answers. They stay in their round's arrays, so a round copies none."""

    # By site: rises by 1 with each accepted answer.
    counts: Int64Array
    layers: tuple[_Layer, ...] = ()

    def find_violations(
        self, sites: Int64Array, answers: Answers, is_checked: Mask, width_w: Int64Array
    ) -> Mask:
        """The arguments have a row for each of the sorted `sites`. Vectors differ by at most `width_w`."""
        is_violation = np.zeros_like(is_checked)
        for layer in self.layers:
            is_recent = layer.find_recent(self.counts)
            if np.array_equal(layer.sites, sites):
                is_violation |= _find_violations(answers, layer.answers, is_checked & is_recent, width_w)
                continue
            layer_rows = np.searchsorted(layer.sites, sites).clip(0, len(layer.sites) - 1)
            rows = np.flatnonzero(is_checked & (layer.sites[layer_rows] == sites) & is_recent[layer_rows])
            if rows.size:
                earlier = layer.answers.select(layer_rows[rows])
                is_violation[rows] |= _find_violations(
                    answers.select(rows), earlier, is_checked[rows], width_w[rows]
                )
        return is_violation

    def append(self, sites: Int64Array, answers: Answers, is_accepted: Mask) -> "AnswerHistory":
        counts, layers = self.counts.copy(), []
        counts[sites] += is_accepted
        earlier = self.layers
        if len(sites) > _MAX_WIDE_SITE_COUNT:
            earlier = tuple(structs.replace(layer, answers=layer.answers.narrow()) for layer in earlier)
        for layer in (
            *earlier,
            _Layer(sites, np.where(is_accepted, counts[sites], -HISTORY_LENGTH), answers),
        ):
            rows = np.flatnonzero(layer.find_recent(counts))
            if 2 * len(rows) > len(layer.sites):
                layers.append(layer)
            elif rows.size:
                layers.append(_Layer(layer.sites[rows], layer.serials[rows], layer.answers.select(rows)))
        return AnswerHistory(counts, tuple(layers))

    def discard(self, is_discarded: Mask) -> "AnswerHistory":
        return AnswerHistory(self.counts + HISTORY_LENGTH * is_discarded, self.layers)
