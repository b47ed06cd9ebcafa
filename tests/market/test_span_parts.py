"""A span's parts against a loop over Python integers, for energies whose products exceed int64 too."""

import random
from itertools import accumulate, groupby, pairwise

import numpy as np
import pytest

from gridquorum.market.balancing.span_parts import divide_spans
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MAX_POWER_W


def divide_step(step_wh, lengths_ms, rows_w):
    whole_ms = sum(lengths_ms)
    expected_wh = [
        max(step_wh, 0) * length_ms // whole_ms if row_w is None else max(row_w, 0) * length_ms // HOUR_MS
        for length_ms, row_w in zip(lengths_ms, rows_w, strict=True)
    ]
    filled_wh = max(min(step_wh, sum(expected_wh)), 0)
    totals_wh = [
        total_wh * filled_wh // max(sum(expected_wh), 1) + (step_wh - filled_wh) * total_ms // whole_ms
        for total_wh, total_ms in zip(accumulate(expected_wh), accumulate(lengths_ms), strict=True)
    ]
    return [later - earlier for earlier, later in pairwise([0, *totals_wh])]


@pytest.mark.parametrize("seed", range(5))
def test_parts_are_exact_at_every_magnitude(seed):
    generator = random.Random(seed)
    rows_w = [
        generator.choice([None, 0, generator.randrange(MAX_POWER_W) >> generator.randrange(35)])
        for _ in range(200)
    ]
    spans, expected_wh = [], []
    for meter in range(40):
        start_ms, end_ms = sorted(generator.sample(range(len(rows_w) * INTERVAL_MS), 2))
        step_wh = generator.choice([1, 1, -1]) * generator.getrandbits(generator.randrange(1, 56))
        spans.append((meter, start_ms, end_ms, step_wh, 0, 0, 0))
        intervals = range(start_ms // INTERVAL_MS, (end_ms - 1) // INTERVAL_MS + 1)
        # Adjacent intervals without a row are one part.
        intervals = [next(run) for _, run in groupby(intervals, lambda item: rows_w[item] is None or [item])]
        times_ms = [start_ms, *(interval * INTERVAL_MS for interval in intervals[1:]), end_ms]
        own_w = [rows_w[interval] for interval in intervals]
        parts_wh = divide_step(step_wh, np.diff(times_ms).tolist(), own_w)
        expected_wh += [part_wh for part_wh, row_w in zip(parts_wh, own_w, strict=True) if row_w is not None]

    def read_rows(interval, meters):
        return np.tile([rows_w[interval], 0], (len(meters), 1)) if interval in row_intervals else None

    row_intervals = np.flatnonzero([row_w is not None for row_w in rows_w])
    assert divide_spans(np.array(spans), row_intervals, read_rows).net_wh[:, 0].tolist() == expected_wh


def test_halt_of_any_length_is_one_part():
    last_interval, read_intervals = 1_000_000, []
    spans = np.array([(0, 0, (last_interval + 1) * INTERVAL_MS, 10**9, 0, 0, 0)])
    divide_spans(spans, np.array([0, last_interval]), lambda interval, _: read_intervals.append(interval))
    assert read_intervals == [0, 1, last_interval]
