"""The readings that the ledger has accepted, and the energy that follows from them."""

import math
from bisect import bisect_left, insort
from collections import namedtuple
from operator import attrgetter

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire
from tests.promises.checker.wire import INTERVAL_MS

# Of an interpolated energy: each boundary rounds the prior and two parts of two registers.
ROUNDING_WH = 6
# The sample age up to which a repeated value still counts as a reading.
MAX_CURRENT_AGE_MS = 5000

Reading = namedtuple("Reading", "time_ms height sequence registers_wh offsets_wh")
_get_time_ms = attrgetter("time_ms")


def decode_reading(entry, height):
    """Return None unless `entry` is a reading."""
    tag, sequence, *fields = decode(entry[96:])
    if tag not in wire.READING_TAGS:
        return None
    return Reading(fields[0], height, sequence, np.array(fields[1]), np.array(*fields[3:4] or [(0,) * 4]))


def compute_net_wh(steps_wh):
    return steps_wh[::2] - steps_wh[1::2]


def compute_steps_wh(earlier, later):
    """Return the advance of each register less its offset."""
    steps_wh = later.registers_wh - later.offsets_wh - earlier.registers_wh + earlier.offsets_wh
    return steps_wh % wire.REGISTER_MODULUS


class MeterReadings(list):
    """One meter's, in the order of time."""

    def select(self, max_height=math.inf, min_ms=0, end_ms=math.inf):
        first, end = (bisect_left(self, time_ms, key=_get_time_ms) for time_ms in (min_ms, end_ms))
        return MeterReadings(item for item in self[first:end] if item.height <= max_height)

    def find_reading(self, time_ms):
        index = bisect_left(self, time_ms, key=_get_time_ms)
        return self[index] if index < len(self) and self[index].time_ms == time_ms else None

    def measure_steps_wh(self, start_ms, end_ms):
        """Return by register, or None without a reading at each of both times."""
        first, last = self.find_reading(start_ms), self.find_reading(end_ms)
        return None if None in (first, last) else compute_steps_wh(first, last)

    def measure_interval_wh(self, interval):
        """Return the net energy by market, or None without a reading at each end of `interval`."""
        steps_wh = self.measure_steps_wh(interval * INTERVAL_MS, (interval + 1) * INTERVAL_MS)
        return None if steps_wh is None else compute_net_wh(steps_wh)

    def estimate_interval_wh(self, interval, get_row_w):
        """`get_row_w` returns an interval's power by market, or None if it expects the readings' mean."""
        start_wh, end_wh = (
            self._estimate_steps_wh(index * INTERVAL_MS, interval * INTERVAL_MS, get_row_w)
            for index in (interval, interval + 1)
        )
        return compute_net_wh(end_wh - start_wh)

    def _estimate_steps_wh(self, time_ms, origin_ms, get_row_w):
        """Return the advance from the first reading, or without one from `origin_ms`, until `time_ms`.

        Between two readings a register fills the rows in proportion, and its excess is spread evenly.
        Outside the readings it follows the rows.
        """
        if not self:
            return _sum_rows_wh(origin_ms, time_ms, get_row_w)
        index = bisect_left(self, time_ms, key=_get_time_ms)
        if index == 0:
            return -_sum_rows_wh(time_ms, self[0].time_ms, get_row_w)
        earlier = self[index - 1]
        known_wh = compute_steps_wh(self[0], earlier)
        if index == len(self):
            return known_wh + _sum_rows_wh(earlier.time_ms, time_ms, get_row_w)
        steps_wh, length_ms = compute_steps_wh(earlier, self[index]), self[index].time_ms - earlier.time_ms
        part_wh, whole_wh = (
            _sum_rows_wh(earlier.time_ms, end_ms, get_row_w, steps_wh / length_ms)
            for end_ms in (time_ms, self[index].time_ms)
        )
        filled_wh = np.minimum(steps_wh, whole_wh)
        excess_wh = (steps_wh - filled_wh) * (time_ms - earlier.time_ms) / length_ms
        return known_wh + filled_wh * part_wh / whole_wh.clip(1e-9) + excess_wh


def _sum_rows_wh(start_ms, end_ms, get_row_w, mean_wh_per_ms=0):
    total_wh = np.zeros(4)
    for interval in range(start_ms // INTERVAL_MS, -(-end_ms // INTERVAL_MS)):
        overlap_ms = min(end_ms, (interval + 1) * INTERVAL_MS) - max(start_ms, interval * INTERVAL_MS)
        if (row_w := get_row_w(interval)) is None:
            total_wh += mean_wh_per_ms * overlap_ms
        else:
            total_wh += np.outer(row_w, (1, -1)).ravel().clip(0) * overlap_ms / (4 * INTERVAL_MS)
    return total_wh


class Meters(dict):
    """By meter key: its `MeterReadings`."""

    def __init__(self, district, ledger):
        super().__init__({key: MeterReadings() for key in district.meter_cards})
        # By key: the height from which its energy depends on a validation that the checker does not repeat.
        self._irregular_heights = {
            key: 0
            for key, card in district.meter_cards.items()
            if ((np.array(card.ages_ms) > MAX_CURRENT_AGE_MS) & (np.repeat(card.ratings_w, 2) > 0)).any()
        }
        for height, block in ledger.blocks.items():
            for entry in block.list_accepted_entries():
                if entry[:32] in self and (reading := decode_reading(entry, height)):
                    self._add_reading(entry[:32], reading)

    def is_regular(self, key, height):
        """Whether no rated register is slow, and up to `height` none has had an offset or has fallen."""
        return height < self._irregular_heights.get(key, math.inf)

    def _add_reading(self, key, reading):
        last = self[key][-1] if self[key] else reading
        has_fallen = (compute_steps_wh(last, reading) > wire.REGISTER_MODULUS // 2).any()
        if reading.offsets_wh.any() or (has_fallen and reading.sequence > last.sequence):
            self._irregular_heights.setdefault(key, reading.height)
        insort(self[key], reading, key=_get_time_ms)
