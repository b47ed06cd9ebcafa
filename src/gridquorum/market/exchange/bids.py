"""Reads the vectors of a round's bids against the requests that they answer."""

from typing import Annotated

import numpy as np

from gridquorum.kernels import Indexes, Input, Output, kernel
from gridquorum.market.core.arrays import ZoneValues
from gridquorum.market.exchange.convexity import Answers, compute_gradient
from gridquorum.market.exchange.update import Requests
from gridquorum.market.exchange.zones import Zones
from gridquorum.protocol.steps import StepBits
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array


def read_answers(
    answers: Answers, rows: Int64Array, requests: Requests, request_rows: Int64Array, zones: Zones
) -> Int64Array:
    """Complete the distinct `rows` of new `answers` from their vectors.

    Returns the vectors' ranges: by market, the largest supply and the largest draw.
    """
    range_w = np.empty((len(rows), MARKET_COUNT, 2), np.int64)
    inputs = answers.power_w, requests.reference_w, requests.step_bits, requests.zone_prices
    outputs = answers.gradient, answers.step_bits, answers.max_gradient, range_w
    _read_answers(0, len(rows), rows, request_rows, zones.site_zones, *inputs, *outputs)
    return range_w


@kernel
def _read_answers(
    start: int,
    stop: int,
    rows: Annotated[Int64Array, Indexes("row", "answer")],
    request_rows: Annotated[Int64Array, Indexes("row", "request")],
    zones: Annotated[Int64Array, Indexes("answer", "zone", MARKET_COUNT)],
    power_w: Annotated[Int64Array, Input(np.int64, "answer", *VECTOR_SHAPE)],
    reference_w: Annotated[Int64Array, Input(np.int64, "request", *VECTOR_SHAPE)],
    request_step_bits: Annotated[StepBits, Input(np.uint8, "request", *VECTOR_SHAPE)],
    prices: ZoneValues,
    gradient: Annotated[Int64Array, Output(np.int64, "answer", *VECTOR_SHAPE)],
    step_bits: Annotated[StepBits, Output(np.uint8, "answer", *VECTOR_SHAPE)],
    max_gradient: Annotated[Int64Array, Output(np.int64, "answer")],
    range_w: Annotated[Int64Array, Output(np.int64, "row", MARKET_COUNT, 2)],
) -> None:
    for bid in range(start, stop):
        row, request_row, largest = rows[bid], request_rows[bid], 0
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            min_w = max_w = 0
            for interval in range(HORIZON):
                index, request_index = (row, market, interval), (request_row, market, interval)
                value_w, bits = power_w[index], request_step_bits[request_index]
                cost = compute_gradient(
                    value_w, reference_w[request_index], bits, prices[zone, market, interval]
                )
                gradient[index], step_bits[index] = cost, bits
                min_w, max_w, largest = min(min_w, value_w), max(max_w, value_w), max(largest, abs(cost))
            range_w[bid, market, 0], range_w[bid, market, 1] = -min_w, max_w
        max_gradient[row] = largest
