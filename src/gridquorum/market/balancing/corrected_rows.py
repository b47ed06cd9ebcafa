"""What corrections have made of the rows: a corrected row is a mean, and no longer the power that is due."""

from typing import Final

import numpy as np
from msgspec import field

from gridquorum.market.balancing.drift_trigger import SiteArray
from gridquorum.market.core.arithmetic import ZERO_PAIR
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.schedule import RESPONSE_MS
from gridquorum.market.metering.usage import END_MS, METER, START_MS
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, Int64Array

MAX_CHANGE_COUNT: Final = 4


class SetPointChange(Record, frozen=True):
    """How one correction has changed each site's power."""

    time_ms: int
    power_w: SiteArray

    def find_unaware_spans(self, spans: Int64Array) -> Mask:
        """Return the spans that may show the old set-points, wholly or in part."""
        return (spans[:, START_MS] < self.time_ms) | (spans[:, END_MS] < self.time_ms + RESPONSE_MS)


class CorrectedRows(Record, frozen=True):
    # By corrected interval: each row less the power that is due from its last correction on.
    offsets_w: dict[int, SiteArray]
    # The latest in the current interval, oldest first.
    changes: tuple[SetPointChange, ...] = ()
    # By market: what they, and any earlier ones, have added to that interval's shift.
    added_shift_w: tuple[int, ...] = ZERO_PAIR
    # For the current interval, if it is corrected: the draw of each site's latest set-points.
    set_points_w: dict[int, SiteArray] = field(default_factory=dict)

    @property
    def time_ms(self) -> int:
        """When the last correction took effect; 0 if the current interval has had none."""
        return self.changes[-1].time_ms if self.changes else 0

    def add_correction(
        self,
        interval: int,
        offsets_w: Int64Array,
        change: SetPointChange,
        added_shift_w: Int64Array,
        set_points_w: Int64Array,
    ) -> "CorrectedRows":
        return CorrectedRows(
            self.offsets_w | {interval: offsets_w},
            (*self.changes, change)[-MAX_CHANGE_COUNT:],
            tuple((added_shift_w + self.added_shift_w).tolist()),
            {interval: set_points_w},
        )

    def get_rest_power_w(self, interval: int, row_w: Int64Array) -> Int64Array:
        """Return the power that is due in the rest of `interval`, whose rows are `row_w`."""
        return row_w - self.offsets_w.get(interval, 0)

    def get_set_points_w(self, interval: int, row_w: Int64Array) -> Int64Array:
        """Like `get_rest_power_w`, but without the deviations that corrections have traded."""
        return self.set_points_w.get(interval, self.get_rest_power_w(interval, row_w))

    def compute_offsets_qwh(
        self, interval: int, sites: Int64Array, from_ms: Int64Array, to_ms: Int64Array
    ) -> Int64Array:
        """Return what is due beyond the row between two times, which count from the start of `interval`.

        The first span is due the whole offset, which the later ones make up for.
        """
        offsets_w = self.offsets_w[interval][sites]
        before_qwh, after_qwh = (
            (time_ms > 0) * (offsets_w * (INTERVAL_MS - time_ms) // INTERVAL_MS)
            for time_ms in (from_ms, to_ms)
        )
        return after_qwh - before_qwh

    def sum_premature_changes_qwh(self, until_ms: Int64Array) -> Int64Array:
        """Return by site the energy of each later change between `until_ms` and its `time_ms`."""
        total_qwh = np.zeros((len(until_ms), MARKET_COUNT), np.int64)
        for change in self.changes:
            total_qwh += change.power_w * (change.time_ms - until_ms).clip(0)[:, None] // INTERVAL_MS
        return total_qwh

    def sum_unmetered_changes_w(self, until_ms: Int64Array) -> Int64Array:
        """Return by site what the changes that no reading up to `until_ms` can show add to its mean."""
        total_w = np.zeros((len(until_ms), MARKET_COUNT), np.int64)
        for change in self.changes:
            mean_w = change.power_w * (INTERVAL_MS - change.time_ms % INTERVAL_MS) // INTERVAL_MS
            total_w += mean_w * (until_ms < change.time_ms + RESPONSE_MS)[:, None]
        return total_w

    def estimate_deviations_w(
        self, interval: int, spans: Int64Array, measured_w: Int64Array, previous_w: Int64Array
    ) -> Int64Array:
        """Return each span's deviation in power, as far as the change of set-points does not explain it.

        A span around a correction has any mix of the old and the new set-points. Ignoring it would hide a
        load step until the meter's next periodic reading.
        """
        lowest_w, highest_w = previous_w, previous_w
        for change in self.changes:
            change_w = change.power_w[spans[:, METER]] * change.find_unaware_spans(spans)[:, None]
            lowest_w, highest_w = lowest_w - change_w.clip(0), highest_w - change_w.clip(max=0)
        unexplained_w = measured_w - measured_w.clip(lowest_w, highest_w)
        has_offset = (spans[:, START_MS] <= interval * INTERVAL_MS) & (interval in self.offsets_w)
        return np.where(has_offset[:, None], previous_w, previous_w + unexplained_w)
