"""Turns a site's readings into spans by the ledger's own functions, under the ledger's verdicts."""

import numpy as np

from gridquorum.audit.statement.collection import JudgedReading
from gridquorum.market.metering.advances import ADVANCE_COLUMN_COUNT, advance_meter, advance_suspended_meter
from gridquorum.market.metering.clock_checks import record_stale_delay
from gridquorum.market.metering.held_spans import Holds, expire_holds, pass_advances
from gridquorum.market.metering.meter_table import (
    BASE,
    IS_CLOCK_CONFIRMED,
    IS_SERVICED,
    LAST_REFUSED,
    METERING_START_MS,
    NEXT_SEQUENCE,
    RATINGS_W,
    SAMPLE_SIZE,
    TIME_MS,
    Meter,
    create_rows,
    rebase_meter,
)
from gridquorum.market.metering.register_checks import BELIEVED
from gridquorum.market.metering.spike_transfers import SpikeTransfers, add_transfers
from gridquorum.market.metering.usage import NO_SPANS
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import get_clock_step_ms
from gridquorum.protocol.units import Int64Array


class MeterReplay:
    """The readings may begin at any time, and may lack those within an interval that was measured exactly."""

    def __init__(self, metering_start_ms: int) -> None:
        self._metering_start_ms = metering_start_ms
        self._rows: dict[PublicKey, Int64Array] = {}
        self._service_counts: dict[PublicKey, int] = {}
        self._holds: Holds = {}
        self.transfers = SpikeTransfers()

    def get_table(self, card: MeterCard) -> Int64Array:
        """Return the ledger's table of meters for a district whose only meter has `card`."""
        return self._rows[card.key][None] if card.key in self._rows else create_rows((Meter(card),))

    def add_reading(self, card: MeterCard, judged: JudgedReading, is_clock_confirmed: bool) -> Int64Array:
        """Return the spans to bill. With `is_clock_confirmed`, an earlier reading may have been timely."""
        key, reading = judged.key, judged.reading
        if key not in self._rows:
            self._rows[key] = create_rows((Meter(card),))[0]
            self._rows[key][METERING_START_MS] = self._metering_start_ms
        row = self._rows[key]
        # A copy of a rejected reading has the same verdict, and no effect.
        if reading.sequence < row[NEXT_SEQUENCE] and not judged.is_believed:
            return NO_SPANS
        is_same_series = self._service_counts.get(key) == judged.service_count
        # An overtaken reading is accepted, and has no effect either.
        if (
            reading.sequence < row[NEXT_SEQUENCE]
            and is_same_series
            and reading.time_ms <= row[BASE + TIME_MS]
        ):
            return NO_SPANS
        row[NEXT_SEQUENCE] = reading.sequence + 1
        if key == card.key:
            row[RATINGS_W:IS_SERVICED] = card.rating_w
        if not is_same_series:
            self._service_counts[key] = judged.service_count
            rebase_meter(row, 0)
        advances = np.zeros((1, ADVANCE_COLUMN_COUNT), np.int64)
        if judged.rejection == Reason.STALE_READING:
            record_stale_delay(row, judged.arrival_ms - reading.time_ms)
            return NO_SPANS
        row[IS_CLOCK_CONFIRMED] |= is_clock_confirmed
        if judged.rejection == Reason.METER_SUSPENDED:
            advance_suspended_meter(row, reading.time_ms, judged.arrival_ms, advances[0])
        else:
            sample, new_row = np.array([reading.time_ms, 0, *reading.registers_wh], np.int64), row.copy()
            result = advance_meter(
                new_row,
                sample,
                get_clock_step_ms(reading),
                judged.arrival_ms,
                judged.is_believed,
                advances[0],
            )
            if (result == BELIEVED) == judged.is_believed:
                row[:] = new_row
            else:
                row[LAST_REFUSED : LAST_REFUSED + SAMPLE_SIZE] = sample
            if not judged.is_believed:
                return NO_SPANS
        self.transfers = add_transfers(self.transfers, advances, 1)
        self._holds, spans = pass_advances(self._holds, advances, [0], lambda _: key)
        return spans

    def release_spans(self, interval: int) -> Int64Array:
        """Return the held jumps that began before `interval`."""
        self._holds, spans = expire_holds(self._holds, interval, self._rows)
        return spans
