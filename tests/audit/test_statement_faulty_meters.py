"""`statement` recomputes the provisional and the final energy of a faulty meter."""

import pytest

from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.payloads import Reading, ReadingAfterGap
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from tests.audit.statements import (
    check_periods,
    check_statement,
    open_reader,
    read_site_statement,
    shorten_days,
    skip_intervals,
)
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
    district.last_digest = digest
    return district


def finalize_readings(district, readings):
    """Continue the site's readings on each boundary, until all of `readings` are in final days."""
    end_interval, sequence = district.get_interval(), len(readings)
    while not (reference := district.outcome.final_day) or reference.end_interval < end_interval:
        entries = []
        for interval in range(district.get_interval() + 1, district.get_interval() + 11) if readings else ():
            drawn_wh, *others_wh = readings[-1][2]
            registers_wh = (drawn_wh + 15 * 601 * (interval - end_interval), *others_wh)
            reading = Reading(sequence, interval * INTERVAL_MS, registers_wh, district.last_digest)
            entries.append(district.sign_with(reading, "meter", SITE))
            sequence, district.last_digest = sequence + 1, entries[-1].digest
        skip_intervals(district, 10, entries)


@pytest.mark.parametrize("fault", READINGS_BY_FAULT)
def test_statement_agrees_with_the_bills(fault, tmp_path, monkeypatch):
    # The faults then lie on both sides of a day's end.
    shorten_days(monkeypatch, 5)
    district = run_district(READINGS_BY_FAULT[fault], 43 if fault == "rebase" else None)
    last_bill, height = district.bills[-1][SITE], district.height
    assert (last_bill.metered_wh[0], last_bill.is_estimated) == (15 * 601, False)
    intervals = [bills[SITE].interval for bills in district.bills[3:]]
    finalize_readings(district, READINGS_BY_FAULT[fault])
    ledger = district.seal_ledger()
    for status, last_height in (("provisional", height), ("final", None)):
        reader = open_reader(tmp_path / status, ledger, SITE, last_height)
        statement = check_statement(reader, SITE)
        starts = sorted({row["interval_start"] for row in statement.rows})[: 1 + INTERVAL_COUNT]
        assert {row["status"] for row in statement.rows if row["interval_start"] in starts} == {status}
        check_periods(reader, SITE, statement, intervals)


@pytest.mark.parametrize(
    "readings",
    [
        OFFSET_READINGS,
        [item for item in OFFSET_READINGS if not 10 < item[1] < 70],
        [(max(arrival, 73), *rest) for arrival, *rest in OFFSET_READINGS],
        [],
        READINGS_BY_FAULT["high values that end at a boundary"],
    ],
    ids=["offset", "lost", "late", "silent", "spike"],
)
def test_statement_after_a_move_has_no_difference(readings, tmp_path, monkeypatch):
    shorten_days(monkeypatch, 3)
    district = run_district(readings, None)
    height = district.height
    finalize_readings(district, readings)
    ledger = district.seal_ledger()
    for status, last_height in (("provisional", height), ("final", None)):
        reader = open_reader(tmp_path / status, ledger, SITE, last_height)
        records, _ = read_site_statement(reader, SITE)
        assert status == "provisional" or len(records.days) >= 3
        for moved, first in zip(records.intervals[: INTERVAL_COUNT - 2], records.intervals[3:], strict=False):
            period, reader.moved_height = range(first.bill.interval, 1 << 40), 0
            _, whole = read_site_statement(reader, SITE, period)
            reader.moved_height = moved.height
            _, statement = read_site_statement(reader, SITE, period)
            assert (statement.differing_row_count, statement.total_micros) == (0, whole.total_micros)
            # Each day that begins after the move is recomputed.
            rows = [
                row for row in statement.rows if row["line"] == "deviation" and "recomputed_amount" in row
            ]
            later_days = [item for item in records.days if item.day.intervals.start > first.bill.interval - 2]
            assert {item.height for item in later_days} <= {int(row["height"]) for row in rows}
