"""The columns of the integer tables in layout 3. They never change.

Each class has the names of the module of release 0.3.0 in its docstring, whose source explains them. A group
of columns is given by its first one, or by a slice.
"""

from typing import Final


class MeterColumns:
    """Of `Metering.table` and `RetiredMeter.table`; from `market/metering/meter_table.py`."""

    # Within a sample.
    TIME_MS, HEIGHT, REGISTERS_WH, SAMPLE_SIZE = 0, 1, 2, 6
    NO_SAMPLE_MS: Final = -1
    # Within a link of the hash chain.
    SEQUENCE, LINK_HEIGHT, DIGEST, LINK_SIZE = 0, 1, 2, 6

    RATINGS_W, IS_SERVICED, IS_SUSPENDED, LAST_TIME_MS, LINK_COUNT = 0, 2, 3, 4, 5
    GLITCH_START_MS, GLITCH_FALL_COUNT = 6, 7
    BASE, PREVIOUS_BASE, LAST_REFUSED, LINKS, LINKS_END = 8, 14, 20, 26, 50
    RESOLUTIONS_WH, EXCESSES_WH, RISES_WH, SPIKES_WH, SPIKE_TIMES_MS = 50, 54, 58, 62, 78
    GLITCH_REGISTER, GLITCH_FALL_WH, GLITCH_DEFICIT_WH = 94, 95, 96
    GLITCH_POWER_W, GLITCH_CHANGE_W, GLITCH_SPAN_MS = 97, 98, 99
    UNDONE_WH, UNDONE_TIMES_MS, LAST_SPAN, SKIPPED_NUMBERS, RUN_START = 100, 104, 108, 116, 117
    REBASE_MS, IS_CLOCK_CONFIRMED, BASE_ARRIVAL_MS = 123, 124, 125
    LAST_DELAY_MS, DELAY_START_MS, DELAY_MS, METERING_START_MS = 126, 127, 128, 129
    # The verdicts are a ring. Each has 56 bits of a reading's digest, and in the low byte its reason plus 2.
    NEXT_SEQUENCE, VERDICT_COUNT, VERDICTS = 130, 131, 132
    VERDICT_MASK: Final = 0xFF
    ACCEPTED_VERDICT: Final = 1
    COLUMN_COUNT: Final = 196


class SpanColumns:
    """Of `Usage.span_batches` and `Hold.spans`; from `market/metering/usage.py`."""

    METER, START_MS, END_MS, STEPS_WH, IS_OUTAGE = 0, 1, 2, slice(3, 7), 7
    COLUMN_COUNT: Final = 8
    # `SpikeTransfers.pending` has this further column.
    SPIKE_INTERVAL: Final = 8


class EstimateColumns:
    """Of `Usage.estimates` and `SpikeTransfers.terms`; from `market/metering/estimates.py`."""

    METER, START_MS, END_MS, UNCOVERED_MS, EXPIRY_MS, IS_INTERPOLATED = 0, 1, 2, 3, 4, 5
    ADDER, DISTRICT_PRICE, SILENT_PREMIUM, GAP_PREMIUM = 6, 7, 8, 9
    ESTIMATED_WH, DUE_WH, DEVIATION_QWH = slice(10, 12), slice(12, 14), slice(14, 16)
    ROW_W, PRICES, PREMIUMS = slice(16, 18), slice(18, 20), slice(20, 22)
    RENT, PEAK_LIMITS = slice(22, 33), slice(33, 36)
    DISTRICT_GAP_WH, THROUGHPUT_WH, CONNECTION_WH, IS_CUT, IS_DRIFT_COUNTED = 36, 37, 38, slice(39, 41), 41
    COLUMN_COUNT: Final = 42
