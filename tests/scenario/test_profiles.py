"""A profile file gives the same values however it was saved, or an error that names the cause."""

import datetime
import itertools
from zoneinfo import ZoneInfo

import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.site.inputs import profile_table
from gridquorum.site.inputs.profile_cells import find_decimal_mark, parse_number
from tests.scenario.builders import (
    START,
    build_document,
    build_load,
    build_rows,
    build_scenario,
    format_rows,
    get_base_load,
)

LONDON = ZoneInfo("Europe/London")
ROWS = build_rows()
TEXT = format_rows(ROWS)
EXPECTED_BASE_LOAD = pytest.approx([get_base_load(index) for index in range(96)])
CLOCKS_FORWARD = datetime.datetime(2027, 3, 27, 12, tzinfo=datetime.UTC)
CLOCKS_BACK = datetime.datetime(2027, 10, 30, 12, tzinfo=datetime.UTC)


def respell_times(template, header="timestamp", zone="UTC", start=START):
    """`template` formats each interval's start and end."""
    times = [
        (start + datetime.timedelta(minutes=15 * index)).astimezone(ZoneInfo(zone)) for index in range(97)
    ]
    cells = [header, *(template.format(*pair) for pair in itertools.pairwise(times))]
    return format_rows([[cell, *row[1:]] for cell, row in zip(cells, ROWS, strict=True)])


EQUIVALENT_FILES = {
    "clean": TEXT,
    "excel": format_rows([[f'"{cell}"' for cell in row] for row in ROWS], newline="\r\n").encode("utf-8-sig"),
    "unicode_text": format_rows(ROWS, "\t", "\r\n").encode("utf-16"),
    "windows_title": ("Prévisions (°C)\n" + TEXT).encode("cp1252"),
    "old_mac": format_rows(ROWS, newline="\r"),
    "decimal_comma": format_rows(ROWS, ";").replace(".", ","),
    "quoted_decimal_comma": format_rows([[f'"{cell}"' for cell in row] for row in ROWS]).replace(".", ","),
    "spaces": format_rows(ROWS, " , "),
    "title_and_total": "sep=,\nForecast by timestamp\n\n" + TEXT + ",,,\nTotal,52.56,19.2,-4.8\n",
    "empty_rows_and_comments": format_rows([*ROWS[:9], [" "], ["# revised on 9 January"], *ROWS[9:]]),
    "trailing_delimiter": format_rows([ROWS[0], *([*row, ""] for row in ROWS[1:])]),
    "header_in_words": TEXT.replace("timestamp,base_load", "Timestamp,Base Load "),
    "unused_column": format_rows([["notes", *ROWS[0]], *(["n/a", *row] for row in ROWS[1:])]),
    "newest_first": format_rows([ROWS[0], *ROWS[:0:-1]]),
    "earlier_rows": format_rows([ROWS[0], ["2027-01-10T23:45:00Z", "9", "9", "9"], *ROWS[1:]]),
    "other_offset": build_rows(timezone=ZoneInfo("Asia/Kolkata")),
    "slashes_and_utc": TEXT.replace("2027-01-11T", "2027/01/11 ").replace("+00:00", " UTC"),
    "no_offset_while_local_time_is_utc": TEXT.replace("+00:00", ""),
    "another_name_for_the_time": TEXT.replace("timestamp", "Period start"),
    "time_is_not_the_first_column": format_rows([[*row[1:], row[0]] for row in ROWS]).replace(
        "timestamp", "t"
    ),
    "day_first": respell_times("{0:%d/%m/%Y %H:%M}"),
    "month_first": respell_times("{0.month}/{0.day}/{0:%y %I:%M %p}"),
    "start_and_end": respell_times("{1:%d.%m.%Y %H:%M},{0:%d.%m.%Y %H:%M}", "Datum bis,Datum von"),
    "range": respell_times("{0:%d.%m.%Y %H:%M} - {1:%d.%m.%Y %H:%M}", "MTU"),
    "zone_in_the_header": respell_times("{0:%d.%m.%Y %H:%M}", "MTU (CET/CEST)", "Europe/Paris"),
    "local_and_utc": respell_times("2027-01-11 09:00,{0:%Y-%m-%d %H:%M}", "datum_nl,datum_utc"),
    "date_and_time_apart": respell_times("{0:%d.%m.%Y},{0:%H:%M}", "Datum,Uhrzeit"),
    "named_end": respell_times("{1:%Y-%m-%dT%H:%MZ}", "period_end"),
    "end_at_hour_24": respell_times("{1:%d-%m-%Y %H:%M}", "PeriodEnd").replace(
        "12-01-2027 00", "11-01-2027 24"
    ),
    "faults_in_past_rows": [
        ROWS[0],
        *([f"2027-01-10T{time}Z", "unavailable", "", "1e999"] for time in ("08:00", "08:00", "23:00")),
        *ROWS[1:],
    ],
    "unpublished_last_rows": [*ROWS, *([row[0], "1", "-", ""] for row in build_rows(row_count=99)[97:])],
    "range_named_from_to": respell_times("{0:%d.%m.%Y %H:%M} - {1:%d.%m.%Y %H:%M}", "Zeitraum von - bis"),
    "range_without_spaces": respell_times("{0:%d/%m/%Y},{0:%H:%M}-{1:%H:%M}", "Date,Period"),
    "negative_offset_without_t": respell_times("{0:%Y-%m-%d %H:%M}-05:00", zone="America/New_York"),
    "end_at_midnight_of_the_same_date": respell_times("{0:%d/%m/%Y},{1:%H:%M}", "Date,End time"),
    "offset_in_the_header_is_the_local_one": respell_times("{0:%Y-%m-%d %H:%M}", "Time (UTC+0)"),
    "iana_zone_in_the_header": respell_times("{0:%d.%m.%Y %H:%M}", "Time (Asia/Tokyo)", "Asia/Tokyo"),
    "total_with_a_number": TEXT + "Total (24 h),52.56,19.2,-4.8\n",
    "past_rows_off_the_grid_or_cut_short": [
        ROWS[0],
        ["2027-01-10T08:37:12Z", "0", "0", "0"],
        ["2027-01-10T09:00Z", "0"],
        ["2027-01-10T10:00Z", "0", "5", "3", "1"],
        *ROWS[1:],
    ],
    "note_of_two_lines": [[*ROWS[0], "notes"], *([*row, '"one\nand two"'] for row in ROWS[1:])],
    "note_with_a_date_on_its_second_line": [
        [*ROWS[0], "notes"],
        *([*row, '"due\n10.01.2027"'] for row in ROWS[1:]),
    ],
    "word_that_is_also_a_zone": respell_times("{0:%d.%m.%Y %H:%M}", "Zeit (Ist)"),
    "unpublished_in_words": [
        *ROWS,
        *([row[0], "tbd", "k.A.", "unavailable"] for row in build_rows(row_count=99)[97:]),
    ],
    "formatted_numbers": TEXT.replace("0.2000", "£0.20").replace("-0.0500", "\N{MINUS SIGN}5%"),
}


def replace_cell(line_number, column_index, cell, rows=ROWS):
    rows = [list(row) for row in rows]
    rows[line_number - 1][column_index] = cell
    return rows


INVALID_FILES = {
    "line 32, column 'base_load': the cell is empty": replace_cell(32, 1, ""),
    "line 32, column 'base_load': 'NaN' is not a number": replace_cell(32, 1, "NaN"),
    "line 32, column 'base_load': '1_0' is not a number": replace_cell(32, 1, "1_0"),
    "line 32, column 'base_load': '1e999' exceeds": replace_cell(32, 1, "1e999"),
    "line 32, column 'import_price': '20p' is not a number": replace_cell(32, 2, "20p"),
    "line 32: the row has 5 fields where 4 are expected": replace_cell(32, 1, "0,53"),
    "line 32: the row has 6 fields where 5 are expected": replace_cell(
        32, 1, "0,53", [[*ROWS[0], "notes"], *([*row, ""] for row in ROWS[1:])]
    ),
    "line 97: the row has 2 fields where 4 are expected": TEXT[:-18],
    "'1,500' has a comma, but the file's decimal mark is a point": replace_cell(32, 1, '"1,500"'),
    "lines 41 and 42: 3 rows are missing between them, from 2027-01-11T10:00Z": ROWS[:41] + ROWS[44:],
    "lines 10 and 11: both rows are the same instant": ROWS[:10] + ROWS[9:],
    "line 3: the timestamp is not the start of a 15-minute interval": build_rows(step_minutes=5),
    "the rows are 120 minutes apart; expected 15, 30 or 60": build_rows(step_minutes=120),
    "line 2: '31.02.2027 00:00' is not a timestamp": replace_cell(2, 0, "31.02.2027 00:00"),
    'if these mark ends, declare `time_marks = "end"`': respell_times("{1:%Y-%m-%dT%H:%MZ}"),
    "lines 42 and 43: 3 rows are missing": ROWS[:42] + ROWS[45:46] + ROWS[49:],
    "line 3: 'UTC' is not a timestamp": [*ROWS[:2], ["UTC", "%", "EUR/MWh", "EUR/MWh"], *ROWS[2:]],
    "line 2: '' is not a timestamp": replace_cell(2, 0, ""),
    "line 9: '' is not a timestamp": replace_cell(9, 0, ""),
    "the rows cover 2027-01-11T00:00Z to 2027-01-11T23:45Z, but the plan needs": ROWS[:-1],
    "the rows cover 2027-01-11T00:15Z": build_rows(START + datetime.timedelta(minutes=15)),
    "line 1: columns 2 and 3 are both named 'base_load'": replace_cell(1, 2, "base_load"),
    "no CSV header with a `timestamp` column": [["time", "a", "b", "c"], *ROWS[1:]],
    "there are no rows below the header": ROWS[:1],
    "the file is empty": "",
    "line 100: a cell runs into the rows below it": replace_cell(
        100, 4, '"check', [[*row, "note"] for row in build_rows(row_count=120)]
    ),
    "line 98, column 'base_load': '#REF!' is not a number": [
        *ROWS,
        *([row[0], "#REF!", *row[2:]] for row in build_rows(row_count=99)[97:]),
    ],
    "the zone in 'Zeit (UTC+1)' is not Europe/London time": respell_times(
        "{0:%d.%m.%Y %H:%M}", "Zeit (UTC+1)"
    ),
    "the zone in 'Start (AEST)' is not Europe/London time": respell_times(
        "{0:%d/%m/%Y %H:%M}", "Start (AEST)"
    ),
    "line 97: '11/01/2027 00:00' follows the last hour": respell_times("{0:%d/%m/%Y},{1:%H:%M}", "Date,Time"),
}


@pytest.mark.parametrize("name", EQUIVALENT_FILES)
def test_equivalent_file(tmp_path, name):
    forecast = build_scenario(tmp_path, profiles=EQUIVALENT_FILES[name]).forecast
    assert forecast.first_interval == 1_799_625_600 // 900
    assert list(forecast.columns["base_load"]) == EXPECTED_BASE_LOAD
    assert list(forecast.columns["import_price"]) == [0.2] * 96
    assert list(forecast.columns["export_price"]) == [-0.05] * 96


@pytest.mark.parametrize("expected_message", INVALID_FILES)
def test_invalid_file(tmp_path, expected_message):
    with pytest.raises(InputError) as raised:
        build_scenario(tmp_path, profiles=INVALID_FILES[expected_message])
    assert str(raised.value).startswith(str(tmp_path / "profiles.csv"))
    assert expected_message in str(raised.value)


@pytest.mark.parametrize("start", [CLOCKS_FORWARD, CLOCKS_BACK])
def test_clock_change_is_neither_gap_nor_duplicate(tmp_path, start):
    scenario = build_scenario(tmp_path, build_document(start=start), build_rows(start, timezone=LONDON))
    assert list(scenario.forecast.columns["base_load"]) == EXPECTED_BASE_LOAD


def test_stale_offset_after_clock_change(tmp_path):
    text = format_rows(build_rows(CLOCKS_BACK, timezone=LONDON)).replace("+00:00", "+01:00")
    with pytest.raises(InputError, match=r"lines 50 and 54: .* same instant.* has a clock change"):
        build_scenario(tmp_path, build_document(start=CLOCKS_BACK), text)


def test_missing_offset_in_summer_time_is_ambiguous(tmp_path):
    text = format_rows(build_rows(CLOCKS_BACK)).replace("+00:00", "")
    with pytest.raises(InputError, match=r"line 2: .* could be UTC or Europe/London time"):
        build_scenario(tmp_path, build_document(start=CLOCKS_BACK), text)


@pytest.mark.parametrize("spacing", [2, 4])
def test_coarse_row_holds_for_each_of_its_intervals(tmp_path, spacing):
    scenario = build_scenario(
        tmp_path, profiles=build_rows(row_count=96 // spacing, step_minutes=15 * spacing)
    )
    expected = [get_base_load(index // spacing) for index in range(96)]
    assert list(scenario.forecast.columns["base_load"]) == pytest.approx(expected)


@pytest.mark.parametrize("start", [CLOCKS_FORWARD, CLOCKS_BACK])
@pytest.mark.parametrize("step", [1, -1])
def test_local_times_across_a_clock_change(tmp_path, start, step):
    header, *lines = respell_times("{0:%d.%m.%Y %H:%M}", "from", "Europe/London", start).splitlines(True)
    scenario = build_scenario(tmp_path, build_document(start=start), "".join([header, *lines[::step]]))
    assert list(scenario.forecast.columns["base_load"]) == EXPECTED_BASE_LOAD


@pytest.mark.parametrize("is_hourly_first", [True, False])
def test_spacing_may_change_within_a_file(tmp_path, is_hourly_first):
    hourly_indexes = range(48) if is_hourly_first else range(48, 96)
    rows = [row for index, row in enumerate(ROWS, start=-1) if index not in hourly_indexes or index % 4 == 0]
    expected = [get_base_load(index - index % 4 * (index in hourly_indexes)) for index in range(96)]
    assert list(build_scenario(tmp_path, profiles=rows).forecast.columns["base_load"]) == pytest.approx(
        expected
    )


def test_declared_format(tmp_path):
    source = {"path": "profiles.csv", "time_column": "when", "time_marks": "end", "timezone": "Asia/Tokyo"}
    source["units"] = {"base_load": "kwh", "import_price": "per_mwh", "export_price": "cent_per_kwh"}
    text = respell_times("2027-01-01,{1:%Y-%m-%d %H:%M}", "issued,when", "Asia/Tokyo")
    columns = build_scenario(tmp_path, build_document() | {"profiles": [source]}, text).forecast.columns
    assert list(columns["base_load"] / 4) == EXPECTED_BASE_LOAD
    assert (columns["import_price"][0], columns["export_price"][0]) == pytest.approx((0.0002, -0.0005))

    source["units"] = {"base_lod": "kwh"}
    with pytest.raises(
        InputError, match="`units` names 'base_lod', which is no column; did you mean 'base_load'"
    ):
        build_scenario(tmp_path, build_document() | {"profiles": [source]}, text)


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("Preis [€/MWh]", 0.0002),
        *((name, 0.002) for name in ("ct/kWh", "price_ct/kWh", "Eurocent/kWh", "price_p/kWh", "GBp/kWh")),
        ("Prix (c€/kWh)", 0.002),
        *((name, 0.2) for name in ("EUR/kWh", "GBP/kWh", "EUR contract/kWh", "recent/kWh")),
    ],
)
def test_unit_in_the_name_of_a_price(tmp_path, name, expected):
    document = build_document()
    document["sites"][0]["devices"][0]["import_price"] = name
    scenario = build_scenario(tmp_path, document, TEXT.replace("import_price", name))
    assert scenario.forecast.columns[name][0] == pytest.approx(expected)


def build_price_inputs(name):
    document = build_document()
    document["sites"][0]["devices"][0]["import_price"] = name
    return document, replace_cell(1, 2, name)


@pytest.mark.parametrize(
    "name",
    ["price_p_kwh", "p per kWh", "price_c_per_kwh", "Rp.kWh", "pris_øre", "Rate (p)", "rate_GBp", "eurocent"],
)
def test_price_whose_name_has_a_minor_unit_must_declare_it(tmp_path, name):
    document, rows = build_price_inputs(name)
    with pytest.raises(InputError, match=r"the column's name has .* declare its `units`"):
        build_scenario(tmp_path, document, rows)
    document["profiles"] = [{"path": "profiles.csv", "units": {name: "cent_per_kwh"}}]
    assert build_scenario(tmp_path, document, rows).forecast.columns[name][0] == pytest.approx(0.002)


@pytest.mark.parametrize(
    "name", ["price_gbp_kwh", "GBP per kWh", "price_p50", "zone_c", "Tariff (C)", "chp_kwh", "offshore_kwh"]
)
def test_price_whose_name_has_no_minor_unit_is_read_as_written(tmp_path, name):
    assert build_scenario(tmp_path, *build_price_inputs(name)).forecast.columns[name][0] == pytest.approx(0.2)


def test_warnings_for_end_stamps_and_energy(tmp_path):
    rows = build_rows(START - datetime.timedelta(hours=23, minutes=45), row_count=192)
    document = build_document([build_load(4, profile="Load (kWh)")])
    stamps, energy = build_scenario(tmp_path, document, replace_cell(1, 1, "Load (kWh)", rows)).warnings
    assert "if these mark ends" in stamps
    assert "suggests energy per row" in energy


def test_hourly_utc_day_in_summer_time_is_not_taken_for_end_stamps(tmp_path):
    start = datetime.datetime(2027, 6, 1, tzinfo=datetime.UTC)
    assert build_scenario(tmp_path, build_document(start=start), build_rows(start, 24, 60)).warnings == ()


def test_files_with_different_ranges_are_aligned(tmp_path):
    prices = build_rows(START - datetime.timedelta(hours=2), row_count=30, step_minutes=60)
    (tmp_path / "prices.csv").write_text(
        format_rows([[row[0], row[1], row[3]] for row in prices]).replace("base_load", "import_price")
    )
    document = build_document() | {"profiles": ["profiles.csv", "prices.csv"]}
    scenario = build_scenario(tmp_path, document, [row[:2] for row in build_rows(row_count=200)])
    assert scenario.end_interval == scenario.start_interval + 28 * 4
    assert list(scenario.forecast.columns["import_price"][3:5]) == [0.502, 0.503]

    with pytest.raises(InputError, match=r"prices\.csv: column 'import_price' is also in .*profiles\.csv"):
        build_scenario(tmp_path, document)


@pytest.mark.parametrize(
    ("cell", "decimal_mark", "expected"),
    [
        ("1,234.5", ".", 1234.5),
        ("-1.234,5", ",", -1234.5),
        ("1\N{NO-BREAK SPACE}234", ",", 1234),
        ("1,5E-3", ",", 0.0015),
    ],
)
def test_formatted_number(cell, decimal_mark, expected):
    assert find_decimal_mark(cell) in (decimal_mark, None)
    assert parse_number(cell, decimal_mark) == expected


def test_number_that_could_be_a_thousand_times_larger(tmp_path):
    rows = [ROWS[0], *([row[0], "1.250", "2", "1"] for row in ROWS[1:])]
    assert build_scenario(tmp_path, profiles=rows).forecast.columns["base_load"][0] == 1.25
    past_row = ["2027-01-10T08:00Z", "0.5", "2", "1"]
    dotted_rows = [rows[0], *([f"11.01.2027 {row[0][11:16]}", *row[1:]] for row in rows[1:])]
    for text in (format_rows([rows[0], past_row, *rows[1:]], ";"), format_rows(dotted_rows)):
        assert build_scenario(tmp_path, profiles=text).forecast.columns["base_load"][0] == 1.25
    remark = ["2027-01-10T08:00Z", "out since 10.01.2027", "2", "1"]
    for delimiter, past_rows in itertools.product(";\t|", ([], [remark])):
        with pytest.raises(InputError, match="could be a decimal mark or a thousands separator"):
            build_scenario(tmp_path, profiles=format_rows([rows[0], *past_rows, *rows[1:]], delimiter))


@pytest.mark.parametrize("header", ["Base Load", "base_load"])
@pytest.mark.parametrize("key", ["Base Load", "base_load", "BASE_LOAD"])
def test_declared_unit_applies_to_every_spelling_of_its_column(tmp_path, header, key):
    document = build_document() | {"profiles": [{"path": "profiles.csv", "units": {key: "kwh"}}]}
    columns = build_scenario(tmp_path, document, replace_cell(1, 1, header)).forecast.columns
    assert list(columns["base_load"] / 4) == EXPECTED_BASE_LOAD


@pytest.mark.parametrize(
    "name", ["Load (kWh)", "load_MW", "Load [W]", "consumptionKWh", "kWhImport", "loadMW"]
)
def test_load_whose_name_has_another_unit_must_declare_it(tmp_path, name):
    document, rows = build_document([build_load(1, profile=name)]), replace_cell(1, 1, name)
    with pytest.raises(InputError, match="declare its `units`"):
        build_scenario(tmp_path, document, rows)
    document["profiles"] = [{"path": "profiles.csv", "units": {name: "kw"}}]
    assert list(build_scenario(tmp_path, document, rows).forecast.columns[name]) == EXPECTED_BASE_LOAD


@pytest.mark.parametrize("time_name", ["timestamp", "Zeit"])
def test_used_name_in_another_encoding_says_so(tmp_path, time_name):
    document = build_document([build_load(1, profile="Wärme")])
    text = TEXT.replace("timestamp,base_load", f"{time_name},Wärme")
    with pytest.raises(InputError, match=r"line 1: .* save the file as UTF-8"):
        build_scenario(tmp_path, document, text.encode("cp1252"))


@pytest.mark.parametrize("start", [CLOCKS_FORWARD, CLOCKS_BACK])
@pytest.mark.parametrize("is_offset_of_the_start", [True, False])
def test_local_end_times_across_a_clock_change(tmp_path, start, is_offset_of_the_start):
    rows, step = [["end", *ROWS[0][1:]]], datetime.timedelta(minutes=15)
    for index, row in enumerate(ROWS[1:]):
        first, last = ((start + count * step).astimezone(LONDON) for count in (index, index + 1))
        rows.append([f"{first + step if is_offset_of_the_start else last:%d.%m.%Y %H:%M}", *row[1:]])
    scenario = build_scenario(tmp_path, build_document(start=start), rows)
    assert list(scenario.forecast.columns["base_load"]) == EXPECTED_BASE_LOAD


@pytest.mark.parametrize(
    ("limit_name", "limit", "expected_message"),
    [
        ("MAX_PROFILE_FILE_MIB", 0, "the limit is 0 MiB"),
        ("MAX_ROW_COUNT", 95, "more than 95 rows"),
        ("MAX_LINE_COUNT", 50, "more than 50 lines"),
        ("MAX_LINE_LENGTH", 20, "line 1: more than 20 characters"),
    ],
)
def test_size_limit(tmp_path, monkeypatch, limit_name, limit, expected_message):
    monkeypatch.setattr(profile_table, limit_name, limit)
    with pytest.raises(InputError, match=expected_message):
        build_scenario(tmp_path)
