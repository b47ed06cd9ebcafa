"""A gap in a meter's readings that lasts beyond a final run's window, as in a blackout.

Without a later sample the rows stand in, but no more energy can have flowed than the reading after the gap
shows. If that is a small part of the rows, it counts as a sample at the window's end.
"""

from typing import Final

import numpy as np

from gridquorum.market.metering import pages as page_columns
from gridquorum.market.metering.installations import Installations
from gridquorum.market.metering.pages import MISSING_MS, ReadingPages, load_readings
from gridquorum.market.metering.samples import ValidSamples
from gridquorum.market.metering.validation import OFFSETS_WH, REGISTERS_WH, TIME_MS, TOTALS_WH
from gridquorum.market.metering.window import Window
from gridquorum.protocol.encoding import MAX_COUNTER
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, Int64Array

# A larger step may have flowed after the window. It stays estimated, so that a check meter can replace it.
MAX_STEP_DIVISOR: Final = 8


def close_long_gaps(
    samples: ValidSamples,
    pages: ReadingPages,
    installations: Installations,
    indexes: Int64Array,
    window: Window,
    priors_wh: Int64Array,
) -> ValidSamples:
    """`pages` is a result of `limit_pages`. The other arguments are those of `measure_installations`."""
    interval, end_ms = window.first_interval + len(window.indexes) + 1, len(window.indexes) * INTERVAL_MS
    if not window.lookahead_count or interval not in pages:
        return samples
    readings = load_readings(pages, range(interval, interval + 1), indexes, installations.page_bases_wh)[:, 0]
    registers_wh, offsets_wh = (
        readings[:, columns].reshape(-1, MARKET_COUNT, 2)
        for columns in (page_columns.REGISTERS_WH, page_columns.OFFSETS_WH)
    )
    has_sample, closing = samples.find_last(MAX_COUNTER)
    steps_wh = registers_wh - closing[..., REGISTERS_WH:OFFSETS_WH]
    remaining_ms = INTERVAL_MS * (np.array(window.indexes) + 1) - closing[..., [TIME_MS]]
    expected_wh = (np.abs(priors_wh) * (remaining_ms >= INTERVAL_MS)).sum(2)
    is_closed = has_sample & (readings[:, [page_columns.TIME_MS]] != MISSING_MS) & (samples.ends_ms > end_ms)
    # A fall or a new offset may be a glitch, which only the next day's samples can show.
    is_closed &= ((steps_wh >= 0) & (offsets_wh == closing[..., OFFSETS_WH : OFFSETS_WH + 2])).all(2)
    is_closed &= steps_wh.clip(0, expected_wh[..., None]).sum(2) < expected_wh // MAX_STEP_DIVISOR
    closing[..., TIME_MS], closing[..., REGISTERS_WH:OFFSETS_WH] = end_ms, registers_wh
    closing[..., TOTALS_WH : TOTALS_WH + 2] += steps_wh
    rows = np.insert(samples.rows, (samples.first_rows + samples.counts)[is_closed], closing[is_closed], 0)
    return samples._replace(rows=rows, counts=samples.counts + is_closed)
