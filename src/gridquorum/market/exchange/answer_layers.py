"""The answers of all sites in layers, so that renewing a few of them copies no others."""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

import numpy as np
from msgspec.structs import astuple

from gridquorum.kernels import Input, kernel
from gridquorum.market.core.arrays import NewRows, NewRowValues, NewStepRows, RowValues
from gridquorum.market.exchange.convexity import Answers
from gridquorum.protocol.steps import StepBits
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array

_LayerRows = Annotated[Int64Array, Input(np.int64, "layer", *VECTOR_SHAPE)]


class AnswerLayer(NamedTuple):
    """The first of a sequence has all sites. A later one replaces the earlier answers of its `sites`."""

    sites: Int64Array
    answers: Answers


def gather_answers(layers: Sequence[AnswerLayer], sites: Int64Array) -> Answers:
    """Return the latest answers of `sites`."""
    indexes, rows = _locate_answers(layers)
    gathered = [np.empty((len(sites), *item.shape[1:]), item.dtype) for item in astuple(layers[0].answers)]
    indexes, rows = indexes[sites], rows[sites]
    for index, layer in enumerate(layers):
        _copy_answers(0, len(sites), index, indexes, rows, *astuple(layer.answers), *gathered)
    return Answers(*gathered)


def _locate_answers(layers: Sequence[AnswerLayer]) -> tuple[Int64Array, Int64Array]:
    """Return by site the index of the layer with its latest answer, and its row there."""
    indexes, rows = np.zeros(len(layers[0].sites), np.int64), layers[0].sites.copy()
    for index, (sites, _) in enumerate(layers[1:], 1):
        indexes[sites], rows[sites] = index, np.arange(len(sites))
    return indexes, rows


@kernel
def _copy_answers(
    start: int,
    stop: int,
    layer_index: int,
    layer_indexes: RowValues,
    layer_rows: RowValues,
    power_w: _LayerRows,
    gradient: _LayerRows,
    step_bits: Annotated[StepBits, Input(np.uint8, "layer", *VECTOR_SHAPE)],
    max_gradient: Annotated[Int64Array, Input(np.int64, "layer")],
    new_power_w: NewRows,
    new_gradient: NewRows,
    new_step_bits: NewStepRows,
    new_max_gradient: NewRowValues,
) -> None:
    for row in range(start, stop):
        source = layer_rows[row]
        if layer_indexes[row] == layer_index and 0 <= source < len(max_gradient):
            copy_vector(power_w[source], new_power_w[row])
            copy_vector(gradient[source], new_gradient[row])
            copy_vector(step_bits[source], new_step_bits[row])
            new_max_gradient[row] = max_gradient[source]


def copy_vector(source: Int64Array | StepBits, target: Int64Array | StepBits) -> None:
    """For kernels."""
    for market in range(MARKET_COUNT):
        for interval in range(HORIZON):
            target[market, interval] = source[market, interval]
