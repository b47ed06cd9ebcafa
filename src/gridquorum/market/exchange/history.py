"""Each site's last accepted answers, against which validators check the convexity of its next one."""

from typing import Annotated, Final

import numpy as np
from msgspec import Struct

from gridquorum.kernels import Input, Output, kernel
from gridquorum.market.core.arrays import Mask, NewRows, RowValues
from gridquorum.market.exchange.answer_layers import copy_vector
from gridquorum.market.exchange.convexity import HISTORY_LENGTH, MAX_TERM, Answers, find_non_convex
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array

_AnswerRows = Annotated[Int64Array, Input(np.int64, "answer", *VECTOR_SHAPE)]
_EarlierRows = Annotated[Int64Array, Input(np.int64, "earlier", *VECTOR_SHAPE)]
_PAIR_BITS: Final = 32


class AnswerHistory(Struct, frozen=True):
    """Each site's last accepted answers. They stay in their round's arrays, so a round copies none."""

    # By site, from its latest answer on: the key of that answer's layer, or 0 for none, and its row there.
    keys: Int64Array
    rows: Int64Array
    layers: dict[int, Answers]

    @classmethod
    def create(cls, site_count: int) -> "AnswerHistory":
        zeros = np.zeros((site_count, HISTORY_LENGTH), np.int64)
        return cls(zeros, zeros, {})

    def find_violations(
        self, sites: Int64Array, rows: Int64Array, answers: Answers, width_w: Int64Array
    ) -> Mask:
        """Check the `rows` of `answers`, which are those of `sites`. Vectors differ by at most `width_w`."""
        is_violation, keys = np.zeros(len(sites), np.bool_), self.keys.take(sites, 0).ravel()
        # The pairs of an answer and an earlier one, sorted by the earlier one's layer.
        pairs = np.sort(keys << _PAIR_BITS | np.arange(len(keys))) & (1 << _PAIR_BITS) - 1
        bids, earlier_rows = pairs // HISTORY_LENGTH, self.rows.take(sites, 0).ravel()[pairs]
        max_gradients, is_suspect = MAX_TERM // (width_w + 4), np.empty(len(pairs), np.bool_)
        arguments = bids, earlier_rows, rows, max_gradients, answers.power_w, answers.gradient
        ends = np.bincount(keys, minlength=max(self.layers, default=0) + 1).cumsum().tolist()
        for key, earlier in self.layers.items():
            if (start := ends[key - 1]) == (stop := ends[key]):
                continue
            earlier_arrays = earlier.power_w, earlier.gradient, earlier.max_gradient
            _find_suspects(start, stop, *arguments, answers.max_gradient, *earlier_arrays, is_suspect)
            if len(indexes := is_suspect[start:stop].nonzero()[0]):
                suspects = bids[indexes := indexes + start]
                pair = answers.select(rows[suspects]), earlier.select(earlier_rows[indexes])
                is_violation[suspects] |= find_non_convex(*pair)
        return is_violation

    def append(self, sites: Int64Array, answers: Answers, is_accepted: Mask) -> "AnswerHistory":
        (accepted_rows,), new_key = is_accepted.nonzero(), max(self.layers, default=0) + 1
        keys, rows, sites = self.keys.copy(), self.rows.copy(), sites[accepted_rows]
        keys[sites, 1:], keys[sites, 0] = self.keys[sites, :-1], new_key
        rows[sites, 1:], rows[sites, 0] = self.rows[sites, :-1], accepted_rows
        layers, counts = {}, np.bincount(keys.ravel(), minlength=new_key + 1).tolist()
        for key, layer in (*self.layers.items(), (new_key, answers)):
            if 2 * counts[key] > len(layer.power_w):
                layers[key] = layer
            elif counts[key]:
                is_in_layer = keys == key
                layers[key], rows[is_in_layer] = layer.select(rows[is_in_layer]), np.arange(counts[key])
        return AnswerHistory(keys, rows, layers)

    def gather_answers(self, sites: Int64Array, count: int) -> tuple[Int64Array, Int64Array]:
        """Return the powers and gradients of the last `count` answers, by site and from the latest one on.

        A site with fewer repeats its earliest one, and a site without any has 0.
        """
        keys, rows = self.keys[sites, :count], self.rows[sites, :count]
        for age in range(1, count):
            is_missing = keys[:, age] == 0
            for locations in (keys, rows):
                locations[is_missing, age] = locations[is_missing, age - 1]
        keys, rows = keys.ravel(), rows.ravel()
        power_w, gradient = np.zeros((2, len(keys), *VECTOR_SHAPE), np.int64)
        for key in self.layers.keys() & set(keys.tolist()):
            layer = self.layers[key]
            _copy_answers(0, len(keys), key, keys, rows, layer.power_w, layer.gradient, power_w, gradient)
        return power_w.reshape(-1, count, *VECTOR_SHAPE), gradient.reshape(-1, count, *VECTOR_SHAPE)

    def discard(self, is_discarded: Mask) -> "AnswerHistory":
        return AnswerHistory(self.keys * ~is_discarded[:, None], self.rows, self.layers)


@kernel
def _find_suspects(
    start: int,
    stop: int,
    bids: RowValues,
    earlier_rows: RowValues,
    rows: Annotated[Int64Array, Input(np.int64, "bid")],
    max_gradients: Annotated[Int64Array, Input(np.int64, "bid")],
    power_w: _AnswerRows,
    gradient: _AnswerRows,
    max_gradient: Annotated[Int64Array, Input(np.int64, "answer")],
    earlier_power_w: _EarlierRows,
    earlier_gradient: _EarlierRows,
    earlier_max_gradient: Annotated[Int64Array, Input(np.int64, "earlier")],
    is_suspect: Annotated[Mask, Output(np.bool_, "row")],
) -> None:
    """Write whether each pair needs the exact check, which also raises the error for an index out of range.

    The product is a lower bound of that check's sum, without the allowance for the rounding of gradients.
    If the two answers' gradients together exceed `max_gradients`, it may overflow.
    """
    for pair in range(start, stop):
        bid, earlier_row, product, is_suspect[pair] = bids[pair], earlier_rows[pair], 0, True
        row = rows[bid] if 0 <= bid < len(rows) else -1
        if not (0 <= row < len(max_gradient) and 0 <= earlier_row < len(earlier_max_gradient)):
            continue
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                index, earlier_index = (row, market, interval), (earlier_row, market, interval)
                change = gradient[index] - earlier_gradient[earlier_index]
                product += change * (power_w[index] - earlier_power_w[earlier_index]) + 4 * abs(change)
        is_large = earlier_max_gradient[earlier_row] > max_gradients[bid] - max_gradient[row]
        is_suspect[pair] = product < 0 or is_large


@kernel
def _copy_answers(
    start: int,
    stop: int,
    key: int,
    keys: RowValues,
    earlier_rows: RowValues,
    earlier_power_w: _EarlierRows,
    earlier_gradient: _EarlierRows,
    power_w: NewRows,
    gradient: NewRows,
) -> None:
    for row in range(start, stop):
        if keys[row] == key and 0 <= earlier_rows[row] < len(earlier_power_w):
            copy_vector(earlier_power_w[earlier_rows[row]], power_w[row])
            copy_vector(earlier_gradient[earlier_rows[row]], gradient[row])
