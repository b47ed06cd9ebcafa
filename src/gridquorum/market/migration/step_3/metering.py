"""The meters' chains, bases and unsettled spans. `tables_3.py` has the columns of the old tables."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_fields, copy_record
from gridquorum.market.migration.layout_4 import Metering, Usage
from gridquorum.market.migration.step_3.installations import DEFAULT_SAMPLE_AGE_MS, infer_resolutions_wh
from gridquorum.market.migration.tables_3 import MeterColumns as Old
from gridquorum.market.migration.tables_3 import SpanColumns as Span
from gridquorum.market.migration.tables_4 import MeterColumns as New
from gridquorum.market.migration.tables_4 import SpanColumns as NewSpan
from gridquorum.protocol.registers import MAX_GLITCH_MS, REGISTER_COUNT
from gridquorum.protocol.units import Int64Array

_NO_POWER_BOUNDS = (1, 0, 1, 0)
_RISE_SLOT_COUNT, _RISE_PERIOD_MS = 4, MAX_GLITCH_MS // 3
# The old and the new first column of each group that keeps its meaning, and its size.
_KEPT_COLUMNS = (
    (Old.RATINGS_W, New.RATINGS_W, 2),
    (Old.IS_SERVICED, New.IS_SERVICED, 1),
    (Old.IS_SUSPENDED, New.IS_SUSPENDED, 3),
    (Old.BASE, New.BASE, Old.SAMPLE_SIZE),
    (Old.BASE, New.LATEST, Old.SAMPLE_SIZE),
    (Old.RUN_START, New.RUN_START, Old.SAMPLE_SIZE),
    (Old.RUN_START + Old.TIME_MS, New.RUN_MIN_TIME_MS, 1),
    (Old.LINKS, New.LINKS, Old.LINKS_END - Old.LINKS),
    (Old.LAST_SPAN, New.LAST_SPAN, NewSpan.COLUMN_COUNT),
    (Old.SKIPPED_NUMBERS, New.SKIPPED_NUMBERS, 1),
    (Old.REBASE_MS, New.REBASE_MS, 1),
    (Old.METERING_START_MS, New.METERING_START_MS, Old.COLUMN_COUNT - Old.METERING_START_MS),
)


def migrate_metering(old: layout_3.State) -> Metering:
    metering = old.accounts.metering
    batches = tuple(spans[:, : NewSpan.COLUMN_COUNT].copy() for spans in metering.usage.span_batches)
    return copy_record(
        metering,
        Metering,
        table=_migrate_table(metering.table),
        usage=Usage(batches, metering.usage.silent_counts),
        retired_meters={
            key: replace(item, table=_migrate_table(item.table))
            for key, item in metering.retired_meters.items()
        },
        **copy_fields(old.accounts, Metering, "services"),
    )


def _migrate_table(old: Int64Array) -> Int64Array:
    """No card of layout 3 states its registers' facts, so each gets the inferred resolutions."""
    table = np.zeros((len(old), New.COLUMN_COUNT), np.int64)
    table[:, New.MAX_AGES_MS : New.IS_SERVICED] = DEFAULT_SAMPLE_AGE_MS
    table[:, New.OPENING + New.TIME_MS] = New.NO_SAMPLE_MS
    table[:, New.POWER_BOUNDS_W : New.SKIPPED_NUMBERS] = _NO_POWER_BOUNDS
    for old_column, column, count in _KEPT_COLUMNS:
        table[:, column : column + count] = old[:, old_column : old_column + count]
    for old_row, row in zip(old, table, strict=True):
        row[New.CARD_RESOLUTIONS_WH : New.MAX_AGES_MS] = infer_resolutions_wh(old_row)
        if old_row[Old.BASE + Old.TIME_MS] != Old.NO_SAMPLE_MS:
            _migrate_histories(old_row, row)
    return table


def _migrate_histories(old: Int64Array, row: Int64Array) -> None:
    """A recent spike still excuses a fall, and a glitch in progress still becomes a rollback."""
    base, span = old[Old.BASE :], old[Old.LAST_SPAN :]
    spikes_wh, times_ms = old[Old.SPIKES_WH : Old.GLITCH_REGISTER].reshape(2, REGISTER_COUNT, -1)
    for register in range(REGISTER_COUNT):
        history, column = row[New.HISTORIES + register * New.HISTORY_SIZE :], Old.REGISTERS_WH + register
        history[New.LOAD_WH] = max(span[Span.STEPS_WH][register], 0)
        history[New.LENGTH_MS] = span[Span.END_MS] - span[Span.START_MS]
        history[New.RISES_WH : New.HISTORY_SIZE] = np.append(spikes_wh[register], times_ms[register])
        _record_rise(history, old[Old.RISES_WH + register], base[Old.TIME_MS])
        if not (base[column] or base[Old.REGISTERS_WH + (register ^ 1)]):
            history[New.UNSET_UNTIL_MS] = base[Old.TIME_MS] + MAX_GLITCH_MS
    register, fall_wh = old[Old.GLITCH_REGISTER], old[Old.GLITCH_FALL_WH]
    row[New.IS_REFUSED] = old[Old.LAST_REFUSED + Old.TIME_MS] != Old.NO_SAMPLE_MS
    if row[New.IS_REFUSED] and fall_wh > 0:
        row[New.LATEST : New.LATEST + Old.SAMPLE_SIZE] = old[Old.LAST_REFUSED : Old.LINKS]
        origin_wh = base[Old.REGISTERS_WH + register]
        origin = base[Old.TIME_MS], base[Old.HEIGHT], origin_wh, origin_wh - fall_wh
        falls = fall_wh, old[Old.GLITCH_DEFICIT_WH], old[Old.GLITCH_FALL_COUNT]
        row[New.HISTORIES + register * New.HISTORY_SIZE :][New.JUMP_MS : New.UNCOUNTED_WH] = (
            old[Old.GLITCH_START_MS],
            *origin,
            *falls,
        )


def _record_rise(history: Int64Array, rise_wh: int, time_ms: int) -> None:
    slot = time_ms // _RISE_PERIOD_MS % _RISE_SLOT_COUNT
    rise = [New.RISES_WH + slot, New.RISE_TIMES_MS + slot]
    old_rise_wh, old_time_ms = history[rise]
    if old_time_ms // _RISE_PERIOD_MS != time_ms // _RISE_PERIOD_MS or rise_wh >= old_rise_wh:
        history[rise] = max(rise_wh, 0), time_ms
