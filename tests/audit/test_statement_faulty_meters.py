"""`statement` follows each base that the ledger drops, and each span that it holds back."""

import asyncio

import pytest

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.statement.table import read_statement
from gridquorum.client import ReadError, Verifier
from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.client_messages import Query
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.payloads import Reading, ReadingAfterGap
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from tests.audit.ledgers import write_copy
from tests.market.district import create_key
from tests.membership.changing_district import ChangingDistrict, create_meter_card

SITE, INTERVAL_COUNT = 1, 8
MINUTES = [minute for minute in range(15 * INTERVAL_COUNT + 2) if minute % 15 in (0, 1, 7, 13, 14)]


def list_readings(
    first_minute=0, delay=lambda _: 0, offset=lambda _: 0, extra_wh=lambda _: 0, heat_wh=lambda _: 0
):
    """Return each reading's minute of arrival, its own minute, and its registers."""
    return [
        (
            minute + delay(minute),
            minute - offset(minute),
            (5_000_001 + 601 * minute + extra_wh(minute), 0, heat_wh(minute), 0),
        )
        for minute in MINUTES
        if minute >= first_minute
    ]


def delay_until(first_minute, last_minute):
    return lambda minute: last_minute - minute if first_minute <= minute < last_minute else 0


READINGS_BY_FAULT = {
    "one slow reading": list_readings(60, offset=lambda minute: 45 * (minute == 60)),
    "constant delay": list_readings(60, offset=lambda minute: 45 * (minute < 75)),
    "constant delay, late start": list_readings(45, delay_until(45, 47), lambda minute: 40 * (minute < 75))[
        :2
    ]
    + list_readings(58, offset=lambda minute: 40 * (minute < 75)),
    "slow clock": list_readings(45, delay_until(45, 46), lambda minute: 40 * (minute < 75)),
    "first queue in parts": list_readings(
        0, lambda minute: delay_until(0, 43 if minute < 15 else 61)(minute)
    ),
    "first queue with a gap": [
        item for item in list_readings(0, delay_until(0, 61)) if not 16 < item[1] < 43
    ],
    "first queue with an idle gap": [
        item
        for item in list_readings(0, delay_until(0, 61), extra_wh=lambda minute: -16_000 * (minute > 16))
        if not 16 < item[1] < 43
    ],
    "signed step of the clock": [
        (*item, 30 * MINUTE_MS) if item[1] == 43 else item
        for item in list_readings(30, delay_until(30, 76), lambda minute: 30 * (minute < 43))
    ],
    "short outage": [item for item in list_readings() if not 44 < item[1] < 52],
    "undone high values": list_readings(extra_wh=lambda minute: 9_000 * (22 <= minute < 44)),
    "high values that end at a boundary": list_readings(extra_wh=lambda minute: 9_000 * (7 <= minute < 90)),
    "high values with a late fall": list_readings(
        delay=delay_until(52, 97), extra_wh=lambda minute: 9_000 * (22 <= minute < 59)
    ),
    "late high values": list_readings(
        delay=delay_until(16, 52), extra_wh=lambda minute: 9_000 * (22 <= minute < 74)
    ),
    "first heat value": list_readings(heat_wh=lambda minute: (70_000_123 + minute) * (minute >= 37)),
    "high boundary reading": list_readings(extra_wh=lambda minute: 9_000 * (minute == 45)),
    "high boundary reading, late successors": list_readings(
        delay=delay_until(46, 67), extra_wh=lambda minute: 9_000 * (minute == 45)
    ),
    "jump at a boundary": list_readings(extra_wh=lambda minute: 9_000 * (minute >= 45)),
    "jump before an outage": list_readings(
        delay=delay_until(46, 82), extra_wh=lambda minute: 9_000 * (minute >= 45)
    ),
    "rebase": list_readings(delay=delay_until(22, 61), extra_wh=lambda minute: -4_000_000 * (minute > 40)),
}


# No reading is near a boundary, so every bill is estimated.
OFFSET_READINGS = [item for item in list_readings() if item[1] % 15]


def run_district(readings, service_minute):
    """Site 1's meter sends `readings`, and the others one at each boundary."""
    district, digest = ChangingDistrict(), ZERO_DIGEST
    del district.meters[SITE]
    district.run_solve()
    start_ms = (district.get_interval() + 1) * INTERVAL_MS
    for minute in sorted({*MINUTES, *range(2, MINUTES[-1], 15)}):
        time_ms = start_ms + minute * MINUTE_MS
        entries = district._sign_readings(time_ms) if minute % 15 == 0 else []
        if minute == service_minute:
            service = MeterService(1, SITE, 0, create_meter_card(SITE), start_ms + 40 * MINUTE_MS)
            entries += [district.sign_with(service, "owner", SITE), district.sign_with(service, "feeder", 0)]
        for sequence, (arrival_minute, own_minute, registers_wh, *step_ms) in enumerate(readings):
            if arrival_minute == minute:
                fields = sequence, start_ms + own_minute * MINUTE_MS, registers_wh, digest
                reading = ReadingAfterGap(*fields, *step_ms) if step_ms else Reading(*fields)
                entries.append(district.sign_with(reading, "meter", SITE))
                digest = entries[-1].digest
        district.commit(entries, elapsed_ms=time_ms - district.time_ms)
        while district.state.solve:
            district.run_solve()
        district.commit()
    return district


@pytest.mark.parametrize("fault", READINGS_BY_FAULT)
def test_statement_agrees_with_the_bills(fault, tmp_path):
    district = run_district(READINGS_BY_FAULT[fault], 43 if fault == "rebase" else None)
    last_bill = district.bills[-1][SITE]
    assert (last_bill.metered_wh[0], last_bill.is_estimated) == (15 * 601, False)
    write_copy(tmp_path, district.seal_ledger())
    reader = CopyReader(Verifier(district.genesis), create_key("owner", SITE), {0: tmp_path})
    intervals = [bills[SITE].interval for bills in district.bills[3:]]
    for period in (range(1 << 40), *(range(interval, interval + 1) for interval in intervals)):
        _, statement = asyncio.run(read_statement(reader, district.members, SITE, period, lambda _: None))
        assert statement.interval_count and statement.differing_row_count == 0


class MovedReader(CopyReader):
    moved_height = 0

    async def _request(self, validator, asked, height):
        result = await super()._request(validator, asked, height)
        header = result.proof.header
        source = header.outcome.schedule if asked is Query.OWN_ROW else header.context
        if source is not None and source.height <= self.moved_height:
            raise ReadError("the height has been moved")
        return result


@pytest.mark.parametrize(
    ("readings", "is_recomputed"),
    [
        (OFFSET_READINGS, True),
        ([item for item in OFFSET_READINGS if not 10 < item[1] < 70], False),
        ([(max(arrival, 73), *rest) for arrival, *rest in OFFSET_READINGS], False),
        ([], False),
    ],
    ids=["offset", "lost", "late", "silent"],
)
def test_estimated_bills_have_a_statement_after_a_move(readings, is_recomputed, tmp_path):
    district = run_district(readings, None)
    assert all(bills[SITE].is_estimated for bills in district.bills)
    write_copy(tmp_path, district.seal_ledger())
    reader = MovedReader(Verifier(district.genesis), create_key("owner", SITE), {0: tmp_path})
    whole, _ = asyncio.run(read_statement(reader, district.members, SITE, range(1 << 40), lambda _: None))
    for index, moved in enumerate(whole.intervals[:-3]):
        reader.moved_height = moved.height
        period = range(whole.intervals[index + 3].bill.interval, 1 << 40)
        _, statement = asyncio.run(read_statement(reader, district.members, SITE, period, lambda _: None))
        assert statement.differing_row_count == 0
        assert statement.total_micros == sum(item.bill.total_micros for item in whole.intervals[index + 3 :])
        if is_recomputed and len(whole.intervals) - index > 5:
            last_row = [row for row in statement.rows if row["line"] == "deviation"][-1]
            assert last_row["recomputed_metered_kwh"] == last_row["metered_kwh"]


def test_fall_whose_spike_is_in_moved_heights_is_no_difference(tmp_path):
    district = run_district(READINGS_BY_FAULT["high values that end at a boundary"], None)
    assert any(bills[SITE].correction_wh[0] < -5_000 for bills in district.bills)
    write_copy(tmp_path, district.seal_ledger())
    reader = MovedReader(Verifier(district.genesis), create_key("owner", SITE), {0: tmp_path})
    whole, _ = asyncio.run(read_statement(reader, district.members, SITE, range(1 << 40), lambda _: None))
    for moved, first in zip(whole.intervals, whole.intervals[3:], strict=False):
        reader.moved_height, period = moved.height, range(first.bill.interval, 1 << 40)
        _, statement = asyncio.run(read_statement(reader, district.members, SITE, period, lambda _: None))
        assert statement.differing_row_count == 0
