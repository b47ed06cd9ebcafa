"""Each site's last accepted answers, against which validators check the convexity of its next one."""

from typing import Annotated

import numpy as np
from msgspec import Struct

from gridquorum.kernels import Indexes, Input, kernel
from gridquorum.market.arrays import Mask, NewRowValues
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
        self, sites: Int64Array, answers: Answers, is_checked: Mask, width_w: Int64Array
    ) -> Mask:
        """The arguments have a row for each of the sorted `sites`. Vectors differ by at most `width_w`."""
        is_violation = np.zeros_like(is_checked)
        for layer in self.layers:
            layer_rows = np.arange(len(sites))
            if layer.sites is not sites:
                layer_rows = np.searchsorted(layer.sites, sites).clip(0, len(layer.sites) - 1)
            is_recent = (layer.sites[layer_rows] == sites) & layer.find_recent(self.counts)[layer_rows]
            rows = np.flatnonzero(is_checked & is_recent)
            is_violation[_find_violations(answers, rows, layer.answers, layer_rows[rows], width_w)] = True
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
    answers: Answers, rows: Int64Array, earlier: Answers, earlier_rows: Int64Array, width_w: Int64Array
) -> Int64Array:
    """Return those of `rows` that contradict their `earlier_rows`. Few need the exact check."""
    max_gradient = answers.max_gradient[rows] + earlier.max_gradient[earlier_rows]
    is_suspect = max_gradient > MAX_TERM // (width_w[rows] + 4)
    pairs = rows[~is_suspect], earlier_rows[~is_suspect]
    products = np.empty(len(pairs[0]), np.int64)
    vectors = answers.power_w, answers.gradient, earlier.power_w, earlier.gradient
    _compute_lenient_products(0, len(products), *pairs, *vectors, products)
    is_suspect[~is_suspect] = products < 0
    rows, earlier_rows = rows[is_suspect], earlier_rows[is_suspect]
    return rows[find_non_convex(answers.select(rows), earlier.select(earlier_rows))] if len(rows) else rows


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
