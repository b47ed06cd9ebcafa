"""Exchanged meters whose queued readings may still arrive.

A service record also revokes a stolen key. The old key therefore counts only for the time between its last
reading and the record's, only for a day, and its readings raise no flag.
"""

from typing import Final

from gridquorum.market.metering.meter_table import IS_SUSPENDED, LAST_TIME_MS
from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, Int64Array

RETIRED_BACKLOG_INTERVAL_COUNT: Final = HORIZON


class RetiredMeter(Record, frozen=True):
    # As in MeterService. Unlike the index, it does not change when a site joins.
    number: int
    # One row, with the columns of `meter_table.py`.
    table: Int64Array
    # The latest time that a reading may have. The successor's readings begin here.
    end_ms: int
    # Its key is revoked when this interval is settled.
    last_interval: int


RetiredMeters = dict[PublicKey, RetiredMeter]


def compute_last_interval(service_block_time_ms: int) -> int:
    return service_block_time_ms // INTERVAL_MS + RETIRED_BACKLOG_INTERVAL_COUNT


def retire_meter(
    retired: RetiredMeters, key: PublicKey, row: Int64Array, service: MeterService, time_ms: int
) -> RetiredMeters:
    """Add the meter with `key` and `row` that `service` replaces, if it can have a backlog."""
    if key == service.card.key or row[IS_SUSPENDED] or row[LAST_TIME_MS] >= service.time_ms:
        return retired
    meter = RetiredMeter(service.meter, row[None].copy(), service.time_ms, compute_last_interval(time_ms))
    return {**retired, key: meter}


def remove_expired_meters(retired: RetiredMeters, settled_interval: int) -> RetiredMeters:
    return {key: meter for key, meter in retired.items() if meter.last_interval > settled_interval}
