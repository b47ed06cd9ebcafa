"""Each site's last accepted answers, against which validators check the convexity of its next one."""

from typing import Annotated

import numpy as np
from msgspec import Struct

from gridquorum.kernels import Indexes, Input, kernel
from gridquorum.market.core.arrays import Mask, NewRowValues, find_rows
from gridquorum.market.exchange.convexity import HISTORY_LENGTH, MAX_TERM, Answers, find_non_convex
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array

_AnswerRows = Annotated[Int64Array, Input(np.int64, "answer", *VECTOR_SHAPE)]
_EarlierRows = Annotated[Int64Array, Input(np.int64, "earlier", *VECTOR_SHAPE)]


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
        self, sites: Int64Array, rows: Int64Array, answers: Answers, width_w: Int64Array
    ) -> Mask:
        """Check the `rows` of `answers`, which are those of `sites`. Vectors differ by at most `width_w`."""
        is_violation, counts = np.zeros(len(sites), np.bool_), self.counts[sites]
        max_gradients = MAX_TERM // (width_w + 4) - answers.max_gradient[rows]
        for layer in self.layers:
            layer_rows = find_rows(layer.sites, sites)
            is_recent = (layer_rows >= 0) & (counts - layer.serials[layer_rows] < HISTORY_LENGTH)
            pairs = rows[is_recent], layer.answers, layer_rows[is_recent]
            is_violation[is_recent] |= _find_violations(answers, *pairs, max_gradients[is_recent])
        return is_violation

    def append(self, sites: Int64Array, answers: Answers, is_accepted: Mask) -> "AnswerHistory":
        counts, layers = self.counts.copy(), []
        counts[sites] += is_accepted
        for layer in (
            *self.layers,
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


def _find_violations(
    answers: Answers, rows: Int64Array, earlier: Answers, earlier_rows: Int64Array, max_gradients: Int64Array
) -> Mask:
    """Few pairs need the exact check. An earlier gradient above `max_gradients` does, as it may overflow."""
    is_suspect: Mask = earlier.max_gradient[earlier_rows] > max_gradients
    pairs = rows[~is_suspect], earlier_rows[~is_suspect]
    products = np.empty(len(pairs[0]), np.int64)
    vectors = answers.power_w, answers.gradient, earlier.power_w, earlier.gradient
    _compute_lenient_products(0, len(products), *pairs, *vectors, products)
    is_suspect[~is_suspect] = products < 0
    if is_suspect.any():
        suspects = answers.select(rows[is_suspect]), earlier.select(earlier_rows[is_suspect])
        is_suspect[is_suspect] = find_non_convex(*suspects)
    return is_suspect


@kernel
def _compute_lenient_products(
    start: int,
    stop: int,
    rows: Annotated[Int64Array, Indexes("row", "answer")],
    earlier_rows: Annotated[Int64Array, Indexes("row", "earlier")],
    power_w: _AnswerRows,
    gradient: _AnswerRows,
    earlier_power_w: _EarlierRows,
    earlier_gradient: _EarlierRows,
    products: NewRowValues,
) -> None:
    """A lower bound of the exact check's sum, without the allowance for the rounding of gradients."""
    for pair in range(start, stop):
        row, earlier_row, product = rows[pair], earlier_rows[pair], 0
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                index, earlier_index = (row, market, interval), (earlier_row, market, interval)
                change = gradient[index] - earlier_gradient[earlier_index]
                product += change * (power_w[index] - earlier_power_w[earlier_index]) + 4 * abs(change)
        products[pair] = product
