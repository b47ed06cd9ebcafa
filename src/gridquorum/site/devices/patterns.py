"""The cheapest on/off pattern with minimum up and down times, by dynamic programming."""

from itertools import accumulate
from typing import NamedTuple

import numpy as np

from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.devices.model import Pattern


class PatternRules(NamedTuple):
    # Before the first interval.
    was_on: bool
    # Where the device must be on, and where it may be. They include any minimum time in progress.
    must_run: Pattern
    may_run: Pattern
    min_down_count: int
    min_up_count: int
    # If the first interval has begun, it does not count toward the minimum time of a switch in it.
    has_begun: bool = False


def find_cheapest_pattern(rules: PatternRules, on_costs: FloatArray, start_cost: float) -> Pattern:
    """The plan's end cuts minimum times. Of equal choices, it takes the later switch."""
    min_counts, switch_costs = (rules.min_down_count, rules.min_up_count), (0.0, start_cost)
    # By state, off or on: the cumulative cost, and the cumulative count of intervals that forbid it.
    costs = [0.0] * (HORIZON + 1), [0.0, *accumulate(on_costs.tolist())]
    forbidden = [[0, *accumulate(map(int, mask.tolist()))] for mask in (rules.must_run, ~rules.may_run)]
    # By state and index: the lowest cost from there on if a switch is allowed, and that choice's run.
    totals = [[0.0] * (HORIZON + 1) for _ in range(2)]
    runs = [[(0, 0)] * HORIZON for _ in range(2)]

    def compute_total(state: int, start: int, end: int) -> float:
        if forbidden[state][end] > forbidden[state][start]:
            return np.inf
        return costs[state][end] - costs[state][start] + totals[state][end]

    for index in reversed(range(HORIZON)):
        for state, other in ((0, 1), (1, 0)):
            end = min(index + min_counts[other] + (rules.has_begun and index == 0), HORIZON)
            stay_total = compute_total(state, index, index + 1)
            switch_total = switch_costs[other] + compute_total(other, index, end)
            totals[state][index] = min(stay_total, switch_total)
            runs[state][index] = (other, end) if switch_total < stay_total else (state, index + 1)
    pattern, state, index = np.zeros(HORIZON, bool), int(rules.was_on), 0
    while index < HORIZON:
        state, end = runs[state][index]
        pattern[index:end], index = state, end
    return pattern
