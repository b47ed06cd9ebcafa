"""The columns of the integer tables in layout 4. They never change.

Each class has the names of the module of release 0.4.0 in its docstring, whose source explains them. A group
of columns is given by its first one.
"""

from typing import Final


class MeterColumns:
    """Of `Metering.table` and `RetiredMeter.table`; from `market/metering/meter_table.py`."""

    # Within a sample.
    TIME_MS, HEIGHT, REGISTERS_WH, OFFSETS_WH, SAMPLE_SIZE = 0, 1, 2, 6, 10
    NO_SAMPLE_MS: Final = -1
    # Within a register's history.
    LOAD_WH, LENGTH_MS, EXCESS_OVER_PREVIOUS_WH, UNSET_UNTIL_MS, IS_JUMP, IS_EXPLAINED = range(6)
    JUMP_MS, UNCOUNTED_WH, UNCOUNTED_MS, RISES_WH, RISE_TIMES_MS, HISTORY_SIZE = 6, 14, 15, 16, 20, 24

    RATINGS_W, CARD_RESOLUTIONS_WH, MAX_AGES_MS, IS_SERVICED, OPENING = 0, 2, 6, 10, 11
    IS_SUSPENDED, LAST_TIME_MS, LINK_COUNT, IS_REFUSED = 21, 22, 23, 24
    BASE, LATEST, RUN_START, LINKS, EXCESSES_WH, HISTORIES = 25, 35, 45, 55, 79, 83
    LAST_SPAN, POWER_BOUNDS_W, SKIPPED_NUMBERS, RUN_MIN_TIME_MS, REBASE_MS = 179, 186, 190, 191, 192
    METERING_START_MS, NEXT_SEQUENCE, VERDICT_COUNT, VERDICTS = 193, 194, 195, 196
    COLUMN_COUNT: Final = 260


class SpanColumns:
    """Of `Usage.span_batches`; from `market/metering/usage.py`."""

    METER, START_MS, END_MS, FIRST_STEP_WH = range(4)
    COLUMN_COUNT: Final = 7
