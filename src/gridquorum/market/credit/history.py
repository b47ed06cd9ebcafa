"""What each site's meter has shown in settled intervals, for the rules that compare bids with it.

Arrays are by site and market. Estimated intervals are no evidence, and leave the envelope unchanged.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from gridquorum.market.arithmetic import pack_array, pack_zeros, unpack_array
from gridquorum.market.columns import PackedBySite
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

RECENT_INTERVAL_COUNT: Final = 8


class IntervalRecord(Record, frozen=True):
    interval: int
    packed_promised_w: PackedBySite
    packed_delivered_w: PackedBySite
    packed_is_measured: PackedBySite

    @property
    def promised_w(self) -> Int64Array:
        return unpack_array(self.packed_promised_w, MARKET_COUNT)

    @property
    def delivered_w(self) -> Int64Array:
        return unpack_array(self.packed_delivered_w, MARKET_COUNT)

    @property
    def is_measured(self) -> NDArray[np.bool_]:
        """By site."""
        return np.frombuffer(self.packed_is_measured, np.bool_)


class MeterHistory(Record, frozen=True):
    packed_lowest_w: PackedBySite
    packed_highest_w: PackedBySite
    packed_measured_counts: PackedBySite
    # The latest scheduled intervals, oldest first.
    recent: tuple[IntervalRecord, ...] = ()

    @property
    def lowest_w(self) -> Int64Array:
        """The lowest mean power of any measured interval; at most 0."""
        return unpack_array(self.packed_lowest_w, MARKET_COUNT)

    @property
    def highest_w(self) -> Int64Array:
        """The highest mean power of any measured interval; at least 0."""
        return unpack_array(self.packed_highest_w, MARKET_COUNT)

    @property
    def measured_counts(self) -> Int64Array:
        """By site, the number of intervals behind the envelope."""
        return unpack_array(self.packed_measured_counts)


def create_history(site_count: int) -> MeterHistory:
    zeros = pack_zeros(site_count * MARKET_COUNT)
    return MeterHistory(zeros, zeros, pack_zeros(site_count))


def record_interval(
    history: MeterHistory,
    interval: int,
    promised_w: Int64Array,
    delivered_w: Int64Array,
    is_measured: NDArray[np.bool_],
) -> MeterHistory:
    record = IntervalRecord(interval, pack_array(promised_w), pack_array(delivered_w), is_measured.tobytes())
    measured_w = delivered_w * is_measured[:, None]
    return MeterHistory(
        pack_array(np.minimum(history.lowest_w, measured_w)),
        pack_array(np.maximum(history.highest_w, measured_w)),
        pack_array(history.measured_counts + is_measured),
        (*history.recent, record)[-RECENT_INTERVAL_COUNT:],
    )
