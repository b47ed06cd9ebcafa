"""Each site's last accepted answers, against which validators check the convexity of its next one."""

from typing import Annotated

import numpy as np
from msgspec import Struct

from gridquorum.kernels import Indexes, Input, kernel
from gridquorum.market.core.arrays import Mask, NewRowValues, RowValues
from gridquorum.market.exchange.convexity import HISTORY_LENGTH, MAX_TERM, Answers, find_non_convex
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array

_AnswerRows = Annotated[Int64Array, Input(np.int64, "answer", *VECTOR_SHAPE)]
_EarlierRows = Annotated[Int64Array, Input(np.int64, "earlier", *VECTOR_SHAPE)]
_Locations = Annotated[Int64Array, Input(np.int64, "row", HISTORY_LENGTH)]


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
        is_violation, suspects = np.zeros(len(sites), np.bool_), np.empty(len(sites), np.int64)
        max_gradients = MAX_TERM // (width_w + 4) - answers.max_gradient[rows]
        keys = self.keys.take(sites, 0)
        arguments = keys, self.rows.take(sites, 0), rows, max_gradients, answers.power_w, answers.gradient
        for key in np.bincount(keys.ravel()).nonzero()[0].tolist():
            if (earlier := self.layers.get(key)) is None:
                continue
            earlier_arrays = earlier.power_w, earlier.gradient, earlier.max_gradient
            _find_suspects(0, len(sites), key, *arguments, *earlier_arrays, suspects)
            if len(indexes := (suspects >= 0).nonzero()[0]):
                pairs = answers.select(rows[indexes]), earlier.select(suspects[indexes])
                is_violation[indexes] |= find_non_convex(*pairs)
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

    def discard(self, is_discarded: Mask) -> "AnswerHistory":
        return AnswerHistory(self.keys * ~is_discarded[:, None], self.rows, self.layers)


@kernel
def _find_suspects(
    start: int,
    stop: int,
    key: int,
    keys: _Locations,
    earlier_rows: _Locations,
    rows: Annotated[Int64Array, Indexes("row", "answer")],
    max_gradients: RowValues,
    power_w: _AnswerRows,
    gradient: _AnswerRows,
    earlier_power_w: _EarlierRows,
    earlier_gradient: _EarlierRows,
    earlier_max_gradient: Annotated[Int64Array, Input(np.int64, "earlier")],
    suspects: NewRowValues,
) -> None:
    """Write the row in layer `key` of each earlier answer that needs the exact check, or else -1.

    The product is a lower bound of that check's sum, without the allowance for the rounding of gradients.
    With an earlier gradient above `max_gradients`, it may overflow.
    """
    for bid in range(start, stop):
        row, earlier_row, product = rows[bid], -1, 0
        for age in range(HISTORY_LENGTH):
            earlier_row = earlier_rows[bid, age] if keys[bid, age] == key else earlier_row
        suspects[bid] = -1
        if not 0 <= earlier_row < len(earlier_max_gradient):
            continue
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                index, earlier_index = (row, market, interval), (earlier_row, market, interval)
                change = gradient[index] - earlier_gradient[earlier_index]
                product += change * (power_w[index] - earlier_power_w[earlier_index]) + 4 * abs(change)
        if product < 0 or earlier_max_gradient[earlier_row] > max_gradients[bid]:
            suspects[bid] = earlier_row
