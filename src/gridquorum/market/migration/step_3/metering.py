"""The meters' chains, bases and unsettled spans. `tables_3.py` has the columns of the old tables."""

import numpy as np

from gridquorum.market.metering import meter_table as new
from gridquorum.market.metering.meter_table import Meter, create_rows, locate_history
from gridquorum.market.metering.metering import Metering
from gridquorum.market.metering.retired_meters import RetiredMeter
from gridquorum.market.metering.rollbacks import record_rise
from gridquorum.market.metering.usage import SPAN_COLUMN_COUNT, Usage
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_fields, copy_record
from gridquorum.market.migration.step_3.installations import infer_resolutions_wh
from gridquorum.market.migration.tables_3 import MeterColumns as Old
from gridquorum.market.migration.tables_3 import SpanColumns as Span
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.registers import MAX_GLITCH_MS, REGISTER_COUNT
from gridquorum.protocol.units import Int64Array

# The old and the new first column of each group that keeps its meaning, and its size.
_KEPT_COLUMNS = (
    (Old.RATINGS_W, new.RATINGS_W, 2),
    (Old.IS_SERVICED, new.IS_SERVICED, 1),
    (Old.IS_SUSPENDED, new.IS_SUSPENDED, 3),
    (Old.BASE, new.BASE, Old.SAMPLE_SIZE),
    (Old.BASE, new.LATEST, Old.SAMPLE_SIZE),
    (Old.RUN_START, new.RUN_START, Old.SAMPLE_SIZE),
    (Old.RUN_START + Old.TIME_MS, new.RUN_MIN_TIME_MS, 1),
    (Old.LINKS, new.LINKS, Old.LINKS_END - Old.LINKS),
    (Old.LAST_SPAN, new.LAST_SPAN, SPAN_COLUMN_COUNT),
    (Old.SKIPPED_NUMBERS, new.SKIPPED_NUMBERS, 1),
    (Old.REBASE_MS, new.REBASE_MS, 1),
    (Old.METERING_START_MS, new.METERING_START_MS, Old.COLUMN_COUNT - Old.METERING_START_MS),
)


def migrate_metering(old: layout_3.State) -> Metering:
    metering = old.accounts.metering
    batches = tuple(spans[:, :SPAN_COLUMN_COUNT].copy() for spans in metering.usage.span_batches)
    return copy_record(
        metering,
        Metering,
        table=_migrate_table(metering.table),
        usage=Usage(batches, metering.usage.silent_counts),
        retired_meters={
            key: copy_record(item, RetiredMeter, table=_migrate_table(item.table))
            for key, item in metering.retired_meters.items()
        },
        **copy_fields(old.accounts, Metering, "services"),
    )


def _migrate_table(old: Int64Array) -> Int64Array:
    """No card of layout 3 states its registers' facts, so each gets the inferred resolutions."""
    table = create_rows((Meter(MeterCard("", bytes(32), (0, 0))),)).repeat(len(old), 0)
    for old_column, column, count in _KEPT_COLUMNS:
        table[:, column : column + count] = old[:, old_column : old_column + count]
    for old_row, row in zip(old, table, strict=True):
        row[new.CARD_RESOLUTIONS_WH : new.MAX_AGES_MS] = infer_resolutions_wh(old_row)
        if old_row[Old.BASE + Old.TIME_MS] != Old.NO_SAMPLE_MS:
            _migrate_histories(old_row, row)
    return table


def _migrate_histories(old: Int64Array, row: Int64Array) -> None:
    """A recent spike still excuses a fall, and a glitch in progress still becomes a rollback."""
    base, span = old[Old.BASE :], old[Old.LAST_SPAN :]
    spikes_wh, times_ms = old[Old.SPIKES_WH : Old.GLITCH_REGISTER].reshape(2, REGISTER_COUNT, -1)
    for register in range(REGISTER_COUNT):
        history, column = row[locate_history(register) :], Old.REGISTERS_WH + register
        history[new.LOAD_WH] = max(span[Span.STEPS_WH][register], 0)
        history[new.LENGTH_MS] = span[Span.END_MS] - span[Span.START_MS]
        history[new.RISES_WH : new.HISTORY_SIZE] = np.append(spikes_wh[register], times_ms[register])
        record_rise(history, old[Old.RISES_WH + register], base[Old.TIME_MS])
        if not (base[column] or base[Old.REGISTERS_WH + (register ^ 1)]):
            history[new.UNSET_UNTIL_MS] = base[Old.TIME_MS] + MAX_GLITCH_MS
    register, fall_wh = old[Old.GLITCH_REGISTER], old[Old.GLITCH_FALL_WH]
    row[new.IS_REFUSED] = old[Old.LAST_REFUSED + Old.TIME_MS] != Old.NO_SAMPLE_MS
    if row[new.IS_REFUSED] and fall_wh > 0:
        row[new.LATEST : new.LATEST + Old.SAMPLE_SIZE] = old[Old.LAST_REFUSED : Old.LINKS]
        origin_wh = base[Old.REGISTERS_WH + register]
        origin = base[Old.TIME_MS], base[Old.HEIGHT], origin_wh, origin_wh - fall_wh
        falls = fall_wh, old[Old.GLITCH_DEFICIT_WH], old[Old.GLITCH_FALL_COUNT]
        row[locate_history(register) :][new.JUMP_MS : new.UNCOUNTED_WH] = (
            old[Old.GLITCH_START_MS],
            *origin,
            *falls,
        )
