"""What a validator's operator infers from the requests and bids on the ledger.

A bid x for reference z, step d and price p shows the marginal value p - (z - x) / d of the site's draw. Where
two consecutive bids differ but that value does not, the site's cost is linear, and the value is its slope.
"""

from collections import defaultdict

import numpy as np

from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.steps import expand_steps
from gridquorum.protocol.units import ELECTRICITY, PRICE_SCALE

ROUNDING_W = 1
MIN_MOVE_W = 200
MAX_SLOPE_ERROR = 2e-4
MIN_CLUSTER_SIZE = 3
# The operator's prior: curtailing production costs more than this per kWh.
MIN_CURTAILMENT_COST = 0.25


class Operator:
    """Pass `observe_block` to an in-process district. It uses only what every validator holds."""

    def __init__(self):
        # By site: the interval, power in W and slope of each linear piece of the electricity cost.
        self.pieces = defaultdict(list)
        self.published_prices = {}
        self._solve = None
        self._previous = {}

    def observe_block(self, block, transition):
        solve, self._solve = self._solve, transition.state.solve
        if transition.outcome.solve_end and (schedule := transition.state.schedule):
            prices = schedule.plan.prices[ELECTRICITY] / PRICE_SCALE
            self.published_prices.update(enumerate(prices, schedule.plan.first_interval))
        for bid in (entry.payload for entry in block.entries if isinstance(entry.payload, Bid)):
            if solve is not None and (bid.solve, bid.round) == (solve.number, solve.round):
                self._observe_bid(solve, bid)

    def estimate_curtailment_cost(self, site):
        slopes = [slope for _, _, slope in self.pieces[site] if slope > MIN_CURTAILMENT_COST]
        return _find_mode(slopes, MIN_CLUSTER_SIZE)

    def estimate_import_prices(self, site):
        slopes = defaultdict(list)
        for interval, power_w, slope in self.pieces[site]:
            if power_w < 0:
                slopes[interval].append(slope)
        return {interval: _find_mode(values, 1) for interval, values in slopes.items()}

    def _observe_bid(self, solve, bid):
        requests, index = solve.exchange.requests, (solve.leaf_indexes[bid.site], ELECTRICITY)
        power_w = decode_power_vector(bid.power_w)[ELECTRICITY].astype(float)
        step_w = np.maximum(expand_steps(requests.step_bits[index]), 1)
        value = requests.prices[ELECTRICITY] / PRICE_SCALE - (requests.reference_w[index] - power_w) / step_w
        error = ROUNDING_W / step_w
        previous, self._previous[bid.site] = self._previous.get(bid.site), (bid.solve, power_w, value, error)
        if previous is None or previous[0] != bid.solve:
            return
        _, previous_w, previous_value, previous_error = previous
        is_linear = (
            (np.abs(power_w - previous_w) >= MIN_MOVE_W)
            & (np.abs(value - previous_value) <= error + previous_error)
            & (error + previous_error <= MAX_SLOPE_ERROR)
        )
        for column in np.flatnonzero(is_linear):
            self.pieces[bid.site].append((solve.task.first_interval + column, power_w[column], value[column]))


def _find_mode(values, min_count):
    values = np.sort(values)
    counts = np.searchsorted(values, values + MAX_SLOPE_ERROR) - np.arange(len(values))
    return float(values[counts.argmax()]) if len(values) and counts.max() >= min_count else None
