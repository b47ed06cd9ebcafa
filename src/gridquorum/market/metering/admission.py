"""Where a block's readings enter: each goes to the installed or the retired meter whose key signed it."""

from itertools import repeat
from typing import NamedTuple

import numpy as np

from gridquorum.market.core.arrays import split_rows
from gridquorum.market.core.block import BlockInput
from gridquorum.market.metering.metering import (
    AcceptedReadings,
    Metering,
    apply_backlogs,
    apply_readings,
    is_backlog_reading,
    record_spans,
)
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entry_table import ReadingColumns
from gridquorum.protocol.outcome import Flag, Reason, Rejection
from gridquorum.protocol.units import Int64Array


class UnknownReading(NamedTuple):
    """A rejected reading whose key is no meter's."""

    entry_index: int
    key: PublicKey
    time_ms: int


class AdmittedReadings(NamedTuple):
    rejections: list[Rejection]
    unknown_readings: list[UnknownReading]
    # Of the meters that have been suspended.
    flags: list[Flag]
    # Of the retired meters, and then of the installed ones.
    accepted: list[AcceptedReadings]
    # Between the installed meters' readings, with the columns of `usage.py`.
    spans: Int64Array


def admit_readings(
    topology: Topology,
    metering: Metering,
    block: BlockInput,
    readings: ReadingColumns,
) -> tuple[Metering, AdmittedReadings]:
    """Apply the block's correctly signed `readings`."""
    keys, unknown_readings, rejections, accepted = split_rows(readings.public_keys), [], [], []
    meters = np.fromiter(map(metering.meter_by_key.get, keys, repeat(-1)), np.int64, len(keys))
    if unknown_rows := np.flatnonzero(meters < 0).tolist():
        is_backlog = np.zeros(len(keys), np.bool_)
        for row in unknown_rows:
            index, key = int(readings.indexes[row]), keys[row]
            if is_backlog_reading(metering, key, readings.times_ms[row]):
                is_backlog[row] = True
                continue
            rejections.append(Rejection(index, topology.site_by_key.get(key), Reason.WRONG_KEY))
            unknown_readings.append(UnknownReading(index, key, int(readings.times_ms[row])))
        if is_backlog.any():
            backlog = readings.select(is_backlog)
            metering, refusals, saved = apply_backlogs(
                topology, metering, backlog, block.time_ms, block.height
            )
            accepted.append(saved)
            rejections += refusals
        readings, meters = readings.select(meters >= 0), meters[meters >= 0]
    metering, refusals, flags, saved = apply_readings(
        topology, metering, block.entries, readings, meters, block.time_ms, block.height
    )
    metering, spans = record_spans(metering, saved)
    return metering, AdmittedReadings(
        rejections + refusals, unknown_readings, flags, [*accepted, saved], spans
    )


def find_meter_row(metering: Metering, key: PublicKey, reading_ms: int) -> Int64Array | None:
    """Return the table row of the meter that a reading goes to; None if `key` is no meter's."""
    if key in metering.meter_by_key:
        return np.asarray(metering.table[metering.meter_by_key[key]])
    if is_backlog_reading(metering, key, reading_ms):
        return np.asarray(metering.retired_meters[key].table[0])
    return None
