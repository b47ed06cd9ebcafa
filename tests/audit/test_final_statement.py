"""A statement across final days: their rows replace the provisional ones, and the site recomputes them."""

import asyncio
from decimal import Decimal
from functools import cache
from itertools import pairwise

import pytest

from gridquorum.audit.statement.collection import Collector
from gridquorum.audit.statement.summary import summarize_statement
from gridquorum.audit.statement.table import COLUMN_NAMES, create_statement
from gridquorum.protocol.bills import Line, LineKind
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import HORIZON
from tests.audit.ledgers import alter
from tests.audit.statements import (
    ALL_INTERVALS,
    check_periods,
    check_statement,
    finish_due_work,
    open_reader,
    read_site_statement,
    shorten_days,
    skip_intervals,
    sum_amounts_micros,
)
from tests.membership.changing_district import DRAWN_WH, ChangingDistrict

GRID, LATE_SITE, TIMELY_SITE = range(3)
LOSS_WH = 100


@cache
def get_ledger():
    """Two days of full length are final. One meter's readings of an hour miss their provisional bills."""
    district = ChangingDistrict()
    district.step_by_meter = dict.fromkeys((GRID, "check"), 2 * DRAWN_WH + LOSS_WH)
    district.run_solve()
    skip_intervals(district, 10)
    sign_readings, queue, key = district._sign_readings, [], district.members.sites[LATE_SITE].meter.key

    def queue_readings(time_ms):
        entries = sign_readings(time_ms)
        queue.extend(entry for entry in entries if entry.public_key == key)
        return [entry for entry in entries if entry.public_key != key]

    district._sign_readings = queue_readings
    skip_intervals(district, 4)
    district.commit(elapsed_ms=120_000)
    finish_due_work(district)
    district._sign_readings = sign_readings
    skip_intervals(district, 1, queue)
    provisional_height = district.height
    for _ in range(4):
        skip_intervals(district, HORIZON // 2)
    skip_intervals(district, 1)
    return district.seal_ledger(), provisional_height


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("final") / "copy"


def collect_records(directory, site):
    reader = open_reader(directory, get_ledger()[0], site)
    return reader.members, asyncio.run(
        Collector(reader, reader.members, site, lambda _: None).collect_records(ALL_INTERVALS)
    )


@pytest.mark.parametrize("site", [GRID, LATE_SITE, TIMELY_SITE])
def test_final_rows_sum_to_the_final_bills_and_are_recomputed(directory, site):
    reader = open_reader(directory, get_ledger()[0], site)
    statement, (_, records) = check_statement(reader, site), collect_records(directory, site)
    assert [len(item.day.intervals) for item in records.days] == [HORIZON, HORIZON]
    for day in records.days:
        rows = [row for row in statement.rows if row["height"] == str(day.height)]
        assert {row["status"] for row in rows} == {"final"}
        assert sum_amounts_micros(rows) == day.bill.total_micros
        metered_rows = [row for row in rows if (row["line"], row["market"]) == ("deviation", "electricity")]
        assert [1000 * Decimal(row["metered_kwh"]) for row in metered_rows] == list(
            day.bill.energies[0].metered_wh
        )
        assert site == GRID or all("recomputed_amount" in row for row in rows if row["line"] != "penalty")
        assert site == GRID or {"feeder_loss", "balancing"} <= {row["line"] for row in rows}
    provisional_rows = [row for row in statement.rows if row["status"] == "provisional"]
    assert provisional_rows == statement.rows[-len(provisional_rows) :]
    assert sum_amounts_micros(provisional_rows) == statement.provisional_micros != 0
    assert statement.first_provisional_interval == records.days[-1].day.intervals.stop
    assert "are provisional" in list(summarize_statement(reader.members, site, records, statement))[1]
    assert all(set(row) <= set(COLUMN_NAMES) for row in statement.rows)


def test_final_rows_replace_estimates_by_the_late_readings(directory, tmp_path):
    ledger, height = get_ledger()
    early = check_statement(open_reader(tmp_path / "early", ledger, LATE_SITE, height), LATE_SITE)
    assert {row["status"] for row in early.rows} == {"provisional"}
    starts = {row["interval_start"] for row in early.rows if row["is_estimated"] == "true"}
    _, final = read_site_statement(open_reader(directory, ledger, LATE_SITE), LATE_SITE)
    old, new = (
        [
            (row["status"], row["is_estimated"], Decimal(row["metered_kwh"]) * 1000 == DRAWN_WH)
            for row in statement.rows
            if row["interval_start"] in starts
            and (row["line"], row["market"]) == ("deviation", "electricity")
        ]
        for statement in (early, final)
    )
    assert len(starts) >= 3
    assert (old, new) == (
        [("provisional", "true", False)] * len(starts),
        [("final", "false", True)] * len(starts),
    )


def test_adjacent_periods_have_each_row_once(directory):
    ledger, _ = get_ledger()
    reader, first = open_reader(directory, ledger, TIMELY_SITE), ledger.genesis.first_interval
    _, whole = read_site_statement(reader, TIMELY_SITE)
    bounds = [0, first + 1, first + 40, first + HORIZON, first + 2 * HORIZON + 1, 1 << 40]
    parts = [read_site_statement(reader, TIMELY_SITE, range(*item))[1] for item in pairwise(bounds)]
    assert [row for part in parts for row in part.rows] == whole.rows
    assert sum(part.total_micros for part in parts) == whole.total_micros
    assert not any(part.differing_row_count or part.partly_recomputed_count for part in parts)


def test_day_after_a_move_is_recomputed_and_the_one_in_it_is_proved(directory):
    ledger, _ = get_ledger()
    reader, first = open_reader(directory, ledger, TIMELY_SITE), ledger.genesis.first_interval
    period = range(first + 70, 1 << 40)
    records, whole = read_site_statement(reader, TIMELY_SITE, period)
    reader.moved_height = records.intervals[12].height
    records, statement = read_site_statement(reader, TIMELY_SITE, period)
    assert [row["amount"] for row in statement.rows] == [row["amount"] for row in whole.rows]
    assert statement.differing_row_count == 0
    heights = {int(row["height"]) for row in statement.rows if "recomputed_metered_kwh" in row}
    assert records.days[0].height not in heights and records.days[1].height in heights
    assert "moved heights" in list(summarize_statement(reader.members, TIMELY_SITE, records, statement))[2]


@pytest.mark.parametrize(
    ("path", "expected_lines", "inconsistency_count"),
    [
        (("bill", "energies", 0, "metered_wh", 5), {"deviation"}, 0),
        (("bill", "energies", 0, "loss_pools", 0, "amount_micros"), {"feeder_loss"}, 0),
        (("day", "summary", "balancing_pool", "amount_micros"), {"balancing"}, 0),
        (("day", "summary", "rent_pool", "amount_micros"), {"rent"}, 0),
        # The account has not booked that amount.
        (("bill", "lines", 0, "amount_micros"), {"trade"}, 1),
    ],
)
def test_wrong_final_bill_is_a_difference(directory, path, expected_lines, inconsistency_count):
    members, records = collect_records(directory, TIMELY_SITE)
    name, *rest = path
    day = records.days[0]
    records.days[0] = day._replace(**{name: alter(getattr(day, name), rest, lambda value: value + 1000)})
    statement = create_statement(members, TIMELY_SITE, records, ALL_INTERVALS)
    lines = {row["line"] for row in statement.rows if Decimal(row.get("difference", 0))}
    assert (lines - {"deviation_adder", "missed_row"}, len(statement.inconsistencies)) == (
        expected_lines,
        inconsistency_count,
    )


@pytest.mark.parametrize("kind", [LineKind.FAILED_SOLVE, LineKind.WITHDRAWN_SUPPLY])
def test_provisional_penalty_that_the_final_run_drops_has_no_row(directory, kind):
    members, records = collect_records(directory, TIMELY_SITE)
    expected_rows, item = (
        create_statement(members, TIMELY_SITE, records, ALL_INTERVALS).rows,
        records.intervals[5],
    )
    records.intervals[5] = item._replace(
        bill=alter(item.bill, ["lines"], lambda lines: (*lines, Line(kind, None, 7)))
    )
    assert create_statement(members, TIMELY_SITE, records, ALL_INTERVALS).rows == expected_rows


def test_substitution_of_a_measured_value_is_a_difference(directory):
    members, records = collect_records(directory, TIMELY_SITE)
    bill = alter(records.days[1].bill, ("energies", 0, "metered_wh", 0), lambda energy_wh: energy_wh + 1)
    bill = alter(bill, ("energies", 0, "qualities"), lambda data: bytes([Quality.SUBSTITUTED]) + data[1:])
    records.days[1] = records.days[1]._replace(bill=bill)
    rows = create_statement(members, TIMELY_SITE, records, ALL_INTERVALS).rows
    assert [
        row["metered_kwh"] for row in rows if row.get("metered_kwh") != row.get("recomputed_metered_kwh")
    ] == ["10.001"]


def test_day_that_does_not_continue_its_predecessor_is_a_difference(directory):
    members, records = collect_records(directory, TIMELY_SITE)
    day = records.days[1]
    records.days[1] = day._replace(
        bill=alter(day.bill, ("meters", 0, "anchors", 0, "billed_wh"), lambda wh: wh + 1)
    )
    (text,) = create_statement(members, TIMELY_SITE, records, ALL_INTERVALS).inconsistencies
    assert text == f"the next day does not begin where the final bill of height {records.days[0].height} ends"


@pytest.mark.parametrize("silent_count", [4, 40])
def test_silent_meter_is_substituted_and_its_late_energy_is_recomputed(silent_count, tmp_path, monkeypatch):
    """The readings of the silence are lost. After 40 intervals, some days have passed their deadlines."""
    shorten_days(monkeypatch, 4)
    district = ChangingDistrict()
    district.step_by_meter = dict.fromkeys((GRID, "check"), 2 * DRAWN_WH + LOSS_WH)
    district.run_solve()
    skip_intervals(district, 6)
    drawn_wh, digest = district.meters.pop(LATE_SITE)
    for _ in range(silent_count // 4):
        skip_intervals(district, 4)
    district.meters[LATE_SITE] = drawn_wh + silent_count * DRAWN_WH, digest
    district.sequence_offsets[LATE_SITE] = -silent_count
    skip_intervals(district, 14)
    skip_intervals(district, 1)
    ledger = district.seal_ledger()
    for site in (GRID, TIMELY_SITE, LATE_SITE):
        statement = check_statement(reader := open_reader(tmp_path / "copy", ledger, site), site)
    records, _ = read_site_statement(reader, LATE_SITE)
    energies = [day.bill.energies[0] for day in records.days]
    assert any(Quality.SUBSTITUTED in item.qualities for item in energies)
    assert any(row["line"] == "correction" for row in statement.rows) == (silent_count == 40)
    check_periods(reader, LATE_SITE, statement, [day.day.intervals.start for day in records.days[1::3]])


def test_blackout_beyond_a_days_window_is_recomputed_from_the_next_reading(tmp_path, monkeypatch):
    shorten_days(monkeypatch, 4)
    district = ChangingDistrict()
    district.run_solve()
    skip_intervals(district, 6)
    meters, district.meters = district.meters, {}
    for _ in range(4):
        skip_intervals(district, 4)
    for name, (drawn_wh, digest) in meters.items():
        district.meters[name] = drawn_wh - district.step_by_meter.get(name, DRAWN_WH), digest
        district.sequence_offsets[name] = -16
    skip_intervals(district, 14)
    skip_intervals(district, 1)
    reader = open_reader(tmp_path / "copy", district.seal_ledger(), LATE_SITE)
    statement = check_statement(reader, LATE_SITE)
    records, _ = read_site_statement(reader, LATE_SITE)
    assert not any(records.days[2].bill.energies[0].metered_wh)
    assert not any(row["line"] == "correction" for row in statement.rows)
