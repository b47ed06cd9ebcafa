"""A live forecast is stored as its author meant it, or refused with the cause."""

import datetime
from dataclasses import replace
from zoneinfo import ZoneInfo

import pytest
from msgspec import structs

from gridquorum.protocol.errors import InputError
from gridquorum.site.forecasting.settings import ForecastSettings
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.live.forecasts import ForecastStore
from gridquorum.site.live.savings_log import _read_tariff
from gridquorum.site.specification import Tariff
from tests.deployment import founders
from tests.deployment.founders import INTERVAL_S, create_forecast, format_time, run_command

BERLIN = ZoneInfo("Europe/Berlin")
START = int(datetime.datetime(2027, 3, 27, tzinfo=BERLIN).timestamp()) // INTERVAL_S


def load_grid(root, old, new):
    (root / "grid/devices.toml").write_text(founders.GRID_DEVICES.replace(old, new))
    run_command("site", "init", root / "grid/site.toml")
    return load_site_setup(root / "grid/site.toml")


@pytest.fixture
def grid(root):
    return load_grid(root, "import_kw = 2000", 'import_kw = "base"')


def create_rows(value_by_interval):
    rows = (
        f"{format_time(interval * INTERVAL_S)},{value}\n" for interval, value in value_by_interval.items()
    )
    return ("timestamp,base\n" + "".join(rows)).encode()


def test_changed_row_holds_as_long_as_the_row_that_it_replaces(grid):
    ForecastStore(grid, START).accept(
        "test", create_rows(dict.fromkeys(range(START, START + 192, 4), 2000)), START
    )
    forecasts = ForecastStore(grid, START)
    forecasts.accept("test", create_rows({START + 9: 500}), START)
    forecasts.accept("test", create_rows({START + 12: 400}), START)
    assert list(forecasts.forecast.get_series("base", START + 8, 9)) == [
        2000,
        500,
        2000,
        2000,
        *[400] * 4,
        2000,
    ]


@pytest.mark.parametrize("cell", ["27.03.2027 03:00 - 27.03.2027 03:15", "27.03.2027 03:00-03:15"])
def test_changed_row_holds_only_until_the_end_that_it_states(grid, cell):
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), START)
    forecasts.accept("test", create_rows(dict.fromkeys(range(START, START + 192, 4), 2000)), START)
    forecasts.accept("test", f"timestamp,base\n{cell},400\n".encode(), START)
    assert list(forecasts.forecast.get_series("base", START + 11, 3)) == [2000, 400, 2000]


def test_few_rows_that_are_further_apart_than_usual_are_refused(grid):
    forecasts = ForecastStore(grid, START)
    forecasts.accept("test", create_forecast(START, 2000), START)
    with pytest.raises(InputError, match="a row every 15 minutes, so it is unclear"):
        forecasts.accept("test", create_rows({START + 8: 400, START + 12: 400}), START)


@pytest.mark.parametrize("cell", ['"1,200"', "", "#REF!", "-5"])
def test_unreadable_limit_of_the_interval_in_progress_is_refused(grid, cell):
    forecasts = ForecastStore(grid, START)
    forecasts.accept("test", create_forecast(START, 2000), START)
    with pytest.raises(InputError, match="test, line 2, column 'base'"):
        forecasts.accept("test", create_rows({START: cell}), START)


def test_long_forecast_is_kept_whole_or_refused(grid):
    values = {interval: 400 + interval % 1000 for interval in range(START, START + 401 * 96, 4)}
    with pytest.raises(InputError, match="the limit is 400 days"):
        ForecastStore(grid, START).accept("test", create_rows(values), START)
    month = dict(list(values.items())[: 31 * 24])
    ForecastStore(grid, START).accept("test", create_rows(month), START)
    forecast = ForecastStore(grid, START).forecast
    assert list(forecast.get_series("base", START + 4, 31 * 96 - 4)[::4]) == list(month.values())[1:]


@pytest.mark.parametrize("interval", [START - 1, START + 60])
def test_repeated_day_keeps_its_local_times_after_a_clock_change(grid, interval):
    def get_limit_kw(interval):
        return 1500 if 8 <= datetime.datetime.fromtimestamp(interval * INTERVAL_S, BERLIN).hour < 16 else 400

    forecasts = ForecastStore(replace(grid, timezone=BERLIN), interval)
    forecasts.accept("test", create_rows({n: get_limit_kw(n) for n in range(START, START + 96)}), interval)
    expected = list(map(get_limit_kw, range(START + 96, START + 4 * 96)))
    assert list(forecasts.forecast.get_series("base", START + 96, 3 * 96)) == expected


@pytest.mark.parametrize("price", [999, -214748.3594])
def test_price_that_no_solve_reaches_is_refused(root, price):
    forecasts = ForecastStore(load_grid(root, "import_price = 0.2", 'import_price = "base"'), START)
    with pytest.raises(InputError, match="test, line 32, column 'base': no solve reaches"):
        forecasts.accept(
            "test", create_rows({START + n: price if n == 30 else 0.1 for n in range(99)}), START
        )


def test_format_of_the_forecasts_does_not_apply_to_a_plain_tariff(grid, tmp_path):
    declared = ForecastSettings(time_marks="end", units={"base": "kwh"})
    setup = replace(grid, config=structs.replace(grid.config, forecast=declared))
    (path := tmp_path / "tariff.csv").write_bytes(
        create_rows({START: 0.1, START + 1: 0.2}).replace(b"base", b"spot")
    )
    prices = _read_tariff(setup, Tariff("spot", 0.0), path, range(START, START + 2))
    assert list(prices.get_series("spot", START, 2)) == [0.1, 0.2]


def read_tariff_column(setup, path, name, interval_count=2):
    path.write_bytes(
        create_rows(dict.fromkeys(range(START, START + 100), 20)).replace(b"base", name.encode())
    )
    prices = _read_tariff(setup, Tariff(name, 0.0), path, range(START, START + interval_count))
    return prices.get_series(name, START, 1)[0]


@pytest.mark.parametrize(
    ("name", "unit", "expected_price"),
    [("price_eur_mwh", " EUR/MWh", 0.02), ("Price (pence)", " p/kWh", 0.2), ("price_p_kwh", " p/kWh", 0.2)],
)
def test_tariff_whose_name_suggests_another_unit_must_state_it(grid, tmp_path, name, unit, expected_price):
    with pytest.raises(InputError, match="would be read per kWh"):
        read_tariff_column(grid, tmp_path / "tariff.csv", name)
    assert read_tariff_column(grid, tmp_path / "tariff.csv", name + unit) == pytest.approx(expected_price)


def test_short_tariff_is_refused_with_the_end_of_the_last_day(grid, tmp_path):
    with pytest.raises(InputError, match="needs 2027-03-26T23:00Z to 2027-03-28T23:00Z"):
        read_tariff_column(grid, tmp_path / "tariff.csv", "spot", interval_count=192)


@pytest.mark.parametrize("night_kw", [0, 1999])
def test_past_rows_outside_the_range_of_later_rows_are_repeated(grid, night_kw):
    forecasts = ForecastStore(grid, START + 36)
    day_kw = [night_kw if 8 <= index < 24 else 20 for index in range(96)]
    forecasts.accept("test", create_rows(dict(enumerate(day_kw, START))), START + 36)
    # The next day has the clock change at 02:00.
    assert list(forecasts.forecast.get_series("base", START + 96, 24)) == day_kw[:8] + day_kw[12:28]


def declare_format(setup, **keys):
    return replace(setup, config=structs.replace(setup.config, forecast=ForecastSettings(**keys)))


@pytest.mark.parametrize("placeholder", ["n/a", -999, 999.9, 9999, -99999, 1e9, 0, 1999])
@pytest.mark.parametrize("is_first", [True, False])
def test_placeholders_in_past_rows_are_not_planned(grid, placeholder, is_first):
    if placeholder in (0, 1999):  # A night shift gives the same rows.
        grid = declare_format(grid, missing_values=(placeholder,))
    forecasts = ForecastStore(grid, START)
    if not is_first:
        forecasts.accept("test", create_forecast(START, 400, row_count=8), START)
    rows = {interval: placeholder if interval < START else 400 for interval in range(START - 96, START + 48)}
    forecasts.accept("test", create_rows(rows), START)
    assert set(forecasts.forecast.get_series("base", START, 200)) == {400}


@pytest.mark.parametrize("placeholder", [0, 1999])
def test_undeclared_placeholder_cannot_be_told_from_a_night_shift_and_is_reported(grid, placeholder):
    rows = {interval: placeholder if interval < START else 400 for interval in range(START - 96, START + 48)}
    (forecasts := ForecastStore(grid, START)).accept("test", create_rows(rows), START)
    assert set(forecasts.forecast.get_series("base", START + 48, 40)) == {placeholder}
    assert len(forecasts.warnings) == 1


def test_status_warns_while_past_rows_fill_the_plan(grid):
    def send_rows(start, stop):
        ForecastStore(grid, START).accept("test", create_rows(dict.fromkeys(range(start, stop), 400)), START)
        return ForecastStore(grid, START).warnings

    assert send_rows(START, START + 48) == []
    (warning,) = send_rows(START - 96, START + 48)
    assert "'base'" in warning and "missing_values" in warning
    assert send_rows(START + 8, START + 9) == [warning]
    assert send_rows(START - 96, START + 97) == []


def test_declared_missing_value_is_an_empty_cell_but_a_planned_zero_is_data(grid):
    forecasts = ForecastStore(declare_format(grid, missing_values=(0, 1999)), START)
    with pytest.raises(InputError, match=r"line 3, .* '1999' is one of `missing_values`"):
        forecasts.accept("test", create_rows(dict(enumerate([400, 1999, 400], START))), START)
    forecasts.accept("test", create_rows(dict(enumerate([400, 0, 300, 1999], START))), START)
    assert list(forecasts.forecast.get_series("base", START, 4)) == [400, 0, 300, 300]


def test_past_number_that_later_rows_also_have_is_no_placeholder(grid):
    forecasts = ForecastStore(grid, START)
    rows = {interval: 999 if interval < START + 8 else 400 for interval in range(START - 96, START + 48)}
    forecasts.accept("test", create_rows(rows), START)
    assert set(forecasts.forecast.get_series("base", START + 48, 40)) == {999}


def test_row_across_the_autumn_clock_change_is_refused_for_its_true_duration(grid):
    start = int(datetime.datetime(2027, 10, 30, 12, tzinfo=BERLIN).timestamp()) // INTERVAL_S
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), start)
    forecasts.accept("test", create_rows(dict.fromkeys(range(start, start + 192, 4), 2000)), start)
    with pytest.raises(InputError, match="covers 120 minutes"):
        forecasts.accept("test", b"start,end,base\n2027-10-31T02:00+02:00,2027-10-31T03:00+01:00,400", start)


@pytest.mark.parametrize(
    "text",
    [
        "timestamp,base\n27.03.2027 10:00 - 12:00,400",
        "timestamp,base\n27.03.2027 10:00-12:00,400",
        "timestamp,base\n27.03.2027 10:00 - 28.03.2027 10:15,400",
        "timestamp,base\n27.03.2027 - 28.03.2027,400",
        "start,end,base\n27.03.2027 10:00,27.03.2027 12:00,400",
        "date,from,to,base\n27.03.2027,10:00,10:45,400",
        *(
            f"timestamp,{name},base\n27.03.2027 10:00,27.03.2027 12:00,400"
            for name in ("valid_until", "endtime", "stop", "valid_till", "expires")
        ),
        "start,end_utc,base\n2027-03-27T10:00Z,2027-03-27T12:00Z,400",
        "Start local (CET),End local (CET),base\n27.03.2027 11:00,27.03.2027 13:00,400",
        "start_local,end_utc,base\n2027-03-27T11:00+01:00,2027-03-27T12:00Z,400",
        "start,end,base\n2027-03-27T11:00+01:00,2027-03-28T11:00Z,400",
        "start,end,base\n27.03.2027 11:00+01:00,28.03.2027 13:00+02:00,400",
        "start,end,base\n2027-03-27T23:00Z,2027-03-29T00:00Z,400",
        "start,end,base\n2027-03-28T01:00+01:00,2027-03-28T04:00+02:00,400",
        "start,end,base\n27.03.2027 18:00,28.03.2027,400",
        "start,end,base\n27.03.2027,28.03.2027,400",
        "end,base,start\n27.03.2027 12:00,400,27.03.2027 10:00",
        "start_date,start_time,end_date,end_time,base\n27.03.2027,16:00,28.03.2027,17:00,400",
        "date,start_time,interval_end,base\n27.03.2027,10:00,12:00,400",
        "start,base,end\n27.03.2027 10:00,400,27.03.2027 12:00",
        "date,from,to,base\n"
        + "".join(f"27.03.2027,{n}:00,{n + 1 + n // 13}:00,400\n" for n in range(10, 14)),
        "timestamp,base\n27.03.2027 10:00 - 10:15,400\n27.03.2027 10:15 - 12:00,300",
    ],
)
def test_row_that_would_end_before_its_stated_end_is_refused(grid, text):
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), START - 1)
    forecasts.accept("test", create_forecast(START, 2000), START - 1)
    with pytest.raises(InputError, match=r"test, line \d: the row covers [\d,]+ minutes"):
        forecasts.accept("test", text.encode(), START - 1)


@pytest.mark.parametrize(
    ("text", "interval_count"),
    [
        ("start,end,base\n27.03.2027 23:00,28.03.2027 00:00,400", 4),
        ("date,from,to,base\n27.03.2027,23:00,23:30,400", 2),
        ("date,from,to,valid_to,base\n27.03.2027,23:00,23:30,31.12.2027,400", 2),
        ("time,date,base\n23:00,27.03.2027,400", 1),
        ("date,weekday,to,from,base\n27.03.2027,Sat,23:30,23:00,400", 2),
        ("UTCTime,base\n27.03.2027 22:00,400", 1),
        ("time,zone_min_c,base\n27.03.2027 23:00,-22,400", 1),
        ("time,price offset,base\n27.03.2027 23:00,0.01,400\n27.03.2027 23:15,-0.01,400", 2),
        ("date,day,sunrise,time,base\n27.03.2027,Sat,06:00,23:00,400", 1),
        *((f"time,zone,base\n27.03.2027 23:00,{zone},400", 1) for zone in ("CET", "+01:00", "DE-LU")),
        ("end,base,start\n28.03.2027,400,27.03.2027 23:00", 4),
        ("start_date,start_time,end_date,end_time,base\n27.03.2027,23:00,28.03.2027,00:00,400", 4),
        ("start,end,base\n2027-03-28T00:00+02:00,2027-03-27T22:30Z,400", 2),
        ("start,end,base\n2027-03-27T22:00Z,2027-03-28T00:00+01:00,400", 4),
        ("timestamp,base\n27.03.2027 23:00 - 23:59,400", 4),
        ("start,end,base\n27.03.2027 11:00 PM,28.03.2027 12:00 AM,400", 4),
    ],
)
def test_row_holds_until_its_stated_end(grid, text, interval_count):
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), START)
    forecasts.accept("test", create_forecast(START, 2000), START)
    forecasts.accept("test", text.encode(), START)
    expected = [2000, *[400] * interval_count, 2000]
    assert list(forecasts.forecast.get_series("base", START + 91, interval_count + 2)) == expected


@pytest.mark.parametrize("zone", ["UTC", "Europe/London", "+02:00", "BST"])
def test_row_whose_zone_cell_contradicts_the_default_is_refused(grid, zone):
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), START)
    forecasts.accept("test", create_forecast(START, 2000), START)
    with pytest.raises(InputError, match="not Europe/Berlin time; declare the file's `timezone`"):
        forecasts.accept("test", f"Datum;von;Zeitzone;base\n27.03.2027;23:00;{zone};400".encode(), START)


@pytest.mark.parametrize("row_count", [12, 40])
def test_patch_does_not_change_how_long_a_single_row_holds(grid, row_count):
    forecasts, first = ForecastStore(grid, START), START - START % 4
    forecasts.accept("test", create_rows(dict.fromkeys(range(first, first + 200, 4), 2000)), START)
    forecasts.accept("test", create_forecast(START, 1000, row_count=row_count), START)
    forecasts.accept("test", create_rows({first + 60: 400}), START)
    assert list(forecasts.forecast.get_series("base", first + 60, 5)) == [400] * 4 + [2000]


def test_patch_keeps_each_column_to_its_own_end(root):
    devices = founders.GRID_DEVICES.replace("import_price = 0.2", 'import_price = "price"')
    setup = load_grid(root, founders.GRID_DEVICES, devices.replace("import_kw = 2000", 'import_kw = "base"'))

    def send_rows(count):
        rows = (
            f"{format_time((START + n) * INTERVAL_S)},{100 + n},{'0.2' * (n < 96)}\n" for n in range(count)
        )
        ForecastStore(setup, START).accept("test", f"timestamp,base,price\n{''.join(rows)}".encode(), START)

    send_rows(300)
    send_rows(8)
    forecasts = ForecastStore(setup, START)
    assert list(forecasts.forecast.get_series("base", START, 300)) == list(range(100, 400))
    assert forecasts.end_interval == START + 96


@pytest.mark.parametrize("row_count", [1, 3, 48])
@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("start_local,start_utc,end_local,end_utc", "{0:%F %R},{2:%FT%RZ},{1:%F %R},{3:%FT%RZ}"),
        ("start,end", "{2:%Y%m%dT%H%MZ},{3:%Y%m%dT%H%MZ}"),
        ("start,end", "{0:%FT%R%z},{1:%FT%R%z}"),
        ("start_local,end_utc", "{0:%FT%R%z},{3:%FT%RZ}"),
        ("timestamp,Hour ending", "{2:%FT%RZ},{1:%R}"),
    ],
)
def test_export_with_ends_is_read_across_a_clock_change(grid, header, row, row_count):
    forecasts, first = ForecastStore(replace(grid, timezone=BERLIN), START), START + 100
    forecasts.accept("test", create_rows(dict.fromkeys(range(START, START + 400, 4), 2000)), START)
    lines = [f"{header},base"]
    for interval in range(first, first + 4 * row_count, 4):
        zones, intervals = (BERLIN, datetime.UTC), (interval, interval + 4)
        times = [datetime.datetime.fromtimestamp(n * INTERVAL_S, zone) for zone in zones for n in intervals]
        lines.append(f"{row.format(*times)},400")
    forecasts.accept("test", "\n".join(lines).encode(), START)
    expected = [400] * 4 * row_count + [2000]
    assert list(forecasts.forecast.get_series("base", first, len(expected))) == expected


@pytest.mark.parametrize("spelling", ["{:+g}", "{:g}", "{:.1f}"])
@pytest.mark.parametrize("units_per_hour", [1, 60, 3600])
@pytest.mark.parametrize("offset_hours", [-5, 0, 1, 2, 5.5])
def test_numeric_utc_offset_is_checked_in_any_unit(grid, spelling, units_per_hour, offset_hours):
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), START)
    forecasts.accept("test", create_forecast(START, 2000), START)
    data = f"start,utc_offset,base\n27.03.2027 23:00,{spelling.format(offset_hours * units_per_hour)},400"
    if offset_hours == 1:
        forecasts.accept("test", data.encode(), START)
        assert list(forecasts.forecast.get_series("base", START + 91, 3)) == [2000, 400, 2000]
    else:
        with pytest.raises(InputError, match="declare the file's `timezone`"):
            forecasts.accept("test", data.encode(), START)


@pytest.mark.parametrize("name", ["offset", "time_offset", "time zone"])
def test_unsigned_number_in_another_column_is_no_utc_offset(grid, name):
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), START)
    forecasts.accept("test", create_forecast(START, 2000), START)
    forecasts.accept("test", f"start,{name},base\n27.03.2027 23:00,3,400".encode(), START)
    assert list(forecasts.forecast.get_series("base", START + 91, 3)) == [2000, 400, 2000]


def test_refusal_of_a_stated_end_names_its_column(grid):
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), START)
    forecasts.accept("test", create_forecast(START, 2000), START)
    with pytest.raises(InputError, match="remove the column 'contract end' if it is not the row's end"):
        forecasts.accept("test", b"start,contract end,base\n27.03.2027 23:00,31.12.2028,400", START)


AUTUMN = int(datetime.datetime(2027, 10, 31, tzinfo=datetime.UTC).timestamp()) // INTERVAL_S


def send_local_rows(grid, header, row, intervals):
    """Berlin's repeated hour is from AUTUMN to AUTUMN + 8. Return the values of the four hours around it."""
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), AUTUMN - 8)
    forecasts.accept("test", create_forecast(AUTUMN - 8, 2000), AUTUMN - 8)
    times = ([datetime.datetime.fromtimestamp(n * INTERVAL_S, BERLIN) for n in (i, i + 1)] for i in intervals)
    lines = (f"{row.format(*pair)},{400 + index}" for index, pair in enumerate(times))
    forecasts.accept("test", "\n".join([f"{header},base", *lines]).encode(), AUTUMN - 8)
    return list(forecasts.forecast.get_series("base", AUTUMN - 4, 16))


@pytest.mark.parametrize(("header", "row"), [("start", "{0:%d.%m.%Y %R}"), ("end", "{1:%d.%m.%Y %R}")])
def test_local_rows_may_begin_anywhere_in_a_repeated_hour(grid, header, row):
    for offset in range(-2, 10):
        values = send_local_rows(grid, header, row, range(AUTUMN + offset, AUTUMN + 48))
        assert values == [2000] * (offset + 4) + list(range(400, 412 - offset)), offset


@pytest.mark.parametrize("zone", ["%Z", "%z"])
@pytest.mark.parametrize("row_count", [1, 4])
def test_zone_cells_settle_rows_within_a_repeated_hour(grid, zone, row_count):
    for offset in range(8):
        intervals = range(AUTUMN + offset, AUTUMN + offset + row_count)
        values = send_local_rows(grid, "start,zone", f"{{0:%d.%m.%Y %R,{zone}}}", intervals)
        assert values[offset + 3 : offset + 5 + row_count] == [2000, *range(400, 400 + row_count), 2000]


@pytest.mark.parametrize("label", ["CET", "Europe/Berlin"])
@pytest.mark.parametrize("row_count", [4, 12])
def test_zone_cell_that_is_the_same_all_year_moves_no_row(grid, label, row_count):
    intervals = range(AUTUMN - 2, AUTUMN - 2 + row_count)
    values = send_local_rows(grid, "start,zone", f"{{0:%d.%m.%Y %R}},{label}", intervals)
    assert values[2 : 3 + row_count] == [*range(400, 400 + row_count), 2000]


def test_rows_that_could_be_in_either_repeated_hour_are_refused(grid):
    with pytest.raises(InputError, match="occurs twice"):
        send_local_rows(grid, "start", "{0:%d.%m.%Y %R}", range(AUTUMN + 4, AUTUMN + 8))


@pytest.mark.parametrize("name", ["start", "end"])
@pytest.mark.parametrize(
    "cell", ["9999-12-31T23:45:00-05:00", "31/12/9999 00:00", "31.12.9999 23:45", "01.01.0001 00:00"]
)
def test_time_at_the_calendars_edge_is_refused(grid, name, cell):
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), START)
    forecasts.accept("test", create_forecast(START, 2000), START)
    with pytest.raises(InputError, match="line 2"):
        forecasts.accept("test", f"{name},base\n{cell},400".encode(), START)


def test_date_order_of_a_clock_changes_day_follows_the_plan(grid):
    zone = ZoneInfo("America/New_York")
    start = int(datetime.datetime(2027, 11, 7, tzinfo=zone).timestamp()) // INTERVAL_S
    forecasts = ForecastStore(replace(grid, timezone=zone), start - 1)
    times = (datetime.datetime.fromtimestamp((start + 4 * n) * INTERVAL_S, zone) for n in range(25))
    rows = (f"{time:%m/%d/%y %R},{400 + n}" for n, time in enumerate(times))
    forecasts.accept("test", "\n".join(["timestamp,base", *rows]).encode(), start - 1)
    assert list(forecasts.forecast.get_series("base", start, 100)[::4]) == list(range(400, 425))


@pytest.mark.parametrize("separator", [" ", ","])
@pytest.mark.parametrize("first_hour", [0, 1, 22])
def test_hour_24_is_a_start_only_in_a_file_that_has_hour_0(grid, separator, first_hour):
    forecasts = ForecastStore(replace(grid, timezone=BERLIN), START - 1)
    forecasts.accept("test", create_forecast(START - 1, 2000), START - 1)
    rows = (f"27.03.2027{separator}{hour:02}:00,{400 + hour}" for hour in range(first_hour, 25))
    data = "\n".join([f"Date{separator}Time,base", *rows]).encode()
    if first_hour:
        with pytest.raises(InputError, match='declare `time_marks = "end"`'):
            forecasts.accept("test", data, START - 1)
    else:
        forecasts.accept("test", data, START - 1)
        assert list(forecasts.forecast.get_series("base", START, 100)[::4]) == list(range(400, 425))


def test_any_change_of_a_stores_reserve_asks_for_a_solve_and_stays_a_level(root):
    store = 'type = "storage"\nmarket = "electricity"\ncapacity_kwh = 400\nmax_kw = 100\ninitial_kwh = 0'
    setup = load_grid(root, "[[devices]]", f'[[devices]]\n{store}\nmin_kwh = "base"\n\n[[devices]]')
    config = structs.replace(setup.config, forecast=ForecastSettings(units={"base": "kwh"}))
    forecasts = ForecastStore(replace(setup, config=config), START)
    forecasts.accept("test", create_forecast(START, 100), START)
    assert not forecasts.accept("test", create_rows({START + 50: 100}), START)
    assert forecasts.accept("test", create_rows({START + 50: 101}), START)
    assert list(forecasts.forecast.get_series("base", START + 49, 3)) == [100, 101, 100]
    with pytest.raises(InputError, match="`min_kwh` 401 exceeds `capacity_kwh`"):
        forecasts.accept("test", create_rows({START + 50: 401}), START)
