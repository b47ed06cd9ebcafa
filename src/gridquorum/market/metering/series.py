"""The energy of some meters over consecutive intervals, and its packed form in the state."""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.packed_tables import PackedTable, pack_table, read_rows
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# The rows of a slack.
ABOVE, BELOW = range(2)
_FIELD_COUNT: Final = 6
# The low bits of a code are the quality, each further one is a mask, and the rest is `extrapolated_ms`.
_QUALITY_BITS: Final = 3
_MASKS: Final = slice(3, 9)
_TIME_SHIFT: Final = _QUALITY_BITS + _MASKS.stop - _MASKS.start


class Series(NamedTuple):
    """Arrays are by meter, market and interval."""

    net_wh: Int64Array
    # The magnitude of each installation's net energy.
    gross_wh: Int64Array
    quality: Int64Array
    # Whether no valid reading is near the interval's end.
    is_open: Mask
    # Whether none is on it, and whether one lies in or beside the interval.
    is_inexact: Mask
    has_reading: Mask
    # Whether no later reading can measure it.
    is_lost: Mask
    # Whether an installation ends in it, and whether that ends without exact registers.
    is_last: Mask
    is_unclosed: Mask
    # How far the true net energy can be above `net_wh`, and how far below.
    slack_above_wh: Int64Array
    slack_below_wh: Int64Array
    # The net change of the gateway's offsets that no later one takes back.
    offset_wh: Int64Array
    # The time before the first valid reading and after the last, in which the row stands in for them.
    extrapolated_ms: Int64Array

    @property
    def slack_wh(self) -> Int64Array:
        return np.stack((self.slack_above_wh, self.slack_below_wh))

    @property
    def is_unmeasured(self) -> Mask:
        return np.asarray((self.quality == Quality.INTERPOLATED) | (self.quality == Quality.ESTIMATED))

    @property
    def lacks_readings(self) -> Mask:
        """By meter, for one interval. An idle slow register with no energy expected lacks none."""
        return np.asarray(self.is_unmeasured.all(1) | (self.is_unmeasured & (self.net_wh != 0)).any(1))

    def get_interval(self, index: int) -> "Series":
        """Return arrays by meter and market."""
        return Series._make(item[..., index] for item in self)


class SeriesChunk(Record, frozen=True):
    meters: Int64Array
    # The rows are by interval and then by meter, the columns by market and then by field.
    table: PackedTable


def pack_series(meters: Int64Array, series: Series) -> SeriesChunk:
    codes = series.quality + sum(mask * (1 << bit) for bit, mask in enumerate(series[_MASKS], _QUALITY_BITS))
    counterflow_wh = series.gross_wh - np.abs(series.net_wh)
    fields = (
        series.net_wh,
        counterflow_wh,
        codes + (series.extrapolated_ms << _TIME_SHIFT),
        series.slack_above_wh,
        series.slack_below_wh,
        series.offset_wh,
    )
    columns = np.stack(fields).transpose(2, 0, 3, 1).reshape(MARKET_COUNT * _FIELD_COUNT, -1)
    return SeriesChunk(meters, pack_table(columns.T))


def unpack_series(chunk: SeriesChunk, indexes: range) -> Series:
    """Return the series of `chunk.meters` in the intervals with `indexes`."""
    return _create_series(_read_fields(chunk, np.arange(len(chunk.meters)), indexes))


def gather_series(chunks: tuple[SeriesChunk, ...], meters: Int64Array, indexes: range) -> Series:
    """Like `unpack_series`, for the sorted `meters` of any of `chunks`."""
    fields = np.zeros((_FIELD_COUNT, len(meters), MARKET_COUNT, len(indexes)), np.int64)
    for chunk in chunks if len(meters) else ():
        rows = np.searchsorted(meters, chunk.meters).clip(max=len(meters) - 1)
        if len(positions := np.flatnonzero(meters[rows] == chunk.meters)):
            fields[:, rows[positions]] = _read_fields(chunk, positions, indexes)
    return _create_series(fields)


def _read_fields(chunk: SeriesChunk, positions: Int64Array, indexes: range) -> Int64Array:
    rows = positions[:, None] + len(chunk.meters) * np.array(indexes)
    columns = read_rows(chunk.table, rows.ravel()).T
    return columns.reshape(MARKET_COUNT, _FIELD_COUNT, *rows.shape).transpose(1, 2, 0, 3)


def _create_series(fields: Int64Array) -> Series:
    net_wh, counterflow_wh, codes, above_wh, below_wh, offset_wh = np.ascontiguousarray(fields)
    masks = ((codes & 1 << _QUALITY_BITS + index) > 0 for index in range(_MASKS.stop - _MASKS.start))
    gross_wh = np.abs(net_wh) + counterflow_wh
    quality = codes & (1 << _QUALITY_BITS) - 1
    return Series._make(
        (net_wh, gross_wh, quality, *masks, above_wh, below_wh, offset_wh, codes >> _TIME_SHIFT)
    )
