"""A column is converted by the unit that its file states, or refused if that is uncertain."""

import pytest

from gridquorum.protocol.errors import InputError
from tests.scenario.builders import (
    FREEZER,
    build_document,
    build_load,
    build_rows,
    build_scenario,
    format_rows,
)
from tests.scenario.test_profiles import respell_times

ROWS = build_rows()
PV = {"type": "pv", "profile": "x", "peak_kw": 100}
BOILER = {"type": "generator", "market": "heat", "max_kw": 9, "cost_per_kwh": "x"}
CURTAILABLE_LOAD = build_load(100, profile="x") | {
    "type": "curtailable_load",
    "min_fraction": 0.5,
    "cost_per_kwh": 1,
}


def read_column(directory, device, cells, name="x", unit=None, declared_unit=None, max_supply_kw=500):
    """`device` uses the column `name`, whose rows repeat `cells`."""
    rows = [[*ROWS[0], name], *([*row, str(cells[n % len(cells)])] for n, row in enumerate(ROWS[1:]))]
    if unit is not None:
        rows.insert(1, ["", "-", "EUR/kWh", "[€/kWh]", unit])
    document = build_document([device])
    document["sites"][1]["electricity"]["max_supply_kw"] = max_supply_kw
    if declared_unit:
        document["profiles"] = [{"path": "profiles.csv", "units": {name: declared_unit}}]
    scenario = build_scenario(directory, document, rows)
    assert scenario.forecast.columns["import_price"][0] == 0.2
    return list(scenario.forecast.columns[name][: len(cells)])


@pytest.mark.parametrize(
    "name",
    ["Outdoor temperature (°F)", "temp_degF", "T [deg. F]", "tempFahrenheit", "t ℉", "OAT ºF", "T (˚F)"],
)
@pytest.mark.parametrize("key", ["ambient_c", "max_c"])
def test_name_that_states_fahrenheit_is_converted(tmp_path, name, key):
    assert read_column(tmp_path, FREEZER | {key: name}, [32, 50], name) == pytest.approx([0, 10])


@pytest.mark.parametrize(
    ("name", "unit", "value"),
    [
        *((name, "fahrenheit", 50) for name in ("temp_f", "tmpf", "Temp (F)", "outdoorTempF", "OAT F")),
        *((name, "fahrenheit", 50) for name in ("temp_fahr", "Dry Bulb {F}", "Temp (oF)", "temp_f_avg")),
        *((name, "kelvin", 283.15) for name in ("t2m [K]", "temp_K", "temp_k_mean")),
        ("Temp °C (from °F)", "celsius", 10),
    ],
)
def test_name_that_suggests_another_temperature_scale_must_declare_it(tmp_path, name, unit, value):
    zone = FREEZER | {"ambient_c": name}
    with pytest.raises(InputError, match="would be read as degrees Celsius; declare its `units`"):
        read_column(tmp_path, zone, [value], name)
    assert read_column(tmp_path, zone, [value], name, declared_unit=unit) == pytest.approx([10])


@pytest.mark.parametrize(
    "name",
    [
        "roof",
        "ROOF",
        "tank",
        "Temp (°C)",
        "degrees_forecast",
        "ambient_c",
        "Hall F (°C)",
        "hall_f_c",
        "zone_f2",
    ],
)
def test_other_temperature_names_are_read_as_written(tmp_path, name):
    assert read_column(tmp_path, FREEZER | {"ambient_c": name}, [10], name) == [10]


@pytest.mark.parametrize(
    ("device", "key", "name"),
    [
        *(
            (build_load(1), "profile", name)
            for name in (
                *(
                    "load_w",
                    "Load W",
                    "sensor.house_power_w",
                    "powerW",
                    "Leistung in W",
                    "Load_GW",
                    "load_MWe",
                ),
                *("load_mwth", "load kVA", "Q [kvar]", "Current (A)", "Heat (BTU/h)", "heat_mmbtu", "therms"),
                *("Gas (m³)", "heat_GJ", "Wärme [MJ]", "Cooling (tons)", "Load (hp)", "load_MWe"),
            )
        ),
        *((build_load(4), "profile", name) for name in ("Load (%)", "load_pct", "occupancyPercent")),
        *(
            (BOILER, "cost_per_kwh", name)
            for name in (
                *("gas EUR/m3", "gas $/therm", "$ per MMBtu", "gas €/GJ", "price €/Wh", "diesel €/l"),
                *("price gr/kWh", "price (mills/kWh)"),
            )
        ),
        *((FREEZER, "ambient_c", name) for name in ("TG (0.1 °C)", "T [1/10 °C]", "temp_tenths", "temp_x10")),
    ],
)
def test_name_with_a_unit_that_is_not_converted_is_refused(tmp_path, device, key, name):
    with pytest.raises(InputError, match="declare its `units`, or convert it"):
        read_column(tmp_path, device | {key: name}, [8], name)


@pytest.mark.parametrize(
    "name",
    [
        "hall_w_kw",
        "W wing",
        "Hall (A) kW",
        "hp",
        "flow",
        "thermal",
        "lamps",
        "galley",
        "P90 % (kW)",
        "loadKW",
        "load_percentile_90",
        "Load 90th Percentile",
        "Kraków",
        "load_2w",
    ],
)
def test_load_whose_name_only_resembles_a_unit_is_read_as_written(tmp_path, name):
    assert read_column(tmp_path, build_load(1, profile=name), [80], name) == [80]


@pytest.mark.parametrize(("cell", "declared_unit"), [("80%", None), (0.8, None), (80, "percent")])
def test_percentage_that_is_certain_is_read_as_a_fraction(tmp_path, cell, declared_unit):
    load = build_load(100, profile="Load (%)")
    assert read_column(tmp_path, load, [cell], "Load (%)", declared_unit=declared_unit) == pytest.approx(
        [0.8]
    )


@pytest.mark.parametrize("code", [85, 99.9, 127, -88.8])
def test_error_code_between_ambient_temperatures_is_refused(tmp_path, code):
    with pytest.raises(InputError, match=r"line 3, .* a sensor's error code"):
        read_column(tmp_path, FREEZER | {"ambient_c": "x"}, [10, code])


@pytest.mark.parametrize("value", [283.15, -999, -99.9])
def test_impossible_ambient_temperature_is_refused(tmp_path, value):
    with pytest.raises(InputError, match=r"line 3, .* is not between -90 and 250 degrees Celsius"):
        read_column(tmp_path, FREEZER | {"ambient_c": "x"}, [10, value])


@pytest.mark.parametrize(
    ("device", "unit", "cell", "expected"),
    [
        *((build_load(1, profile="x"), unit, 80, 80) for unit in ("kW", "[kW]", "in kW", "kW_el", "", "-")),
        (build_load(1, profile="x"), "W", 80_000, 80),
        (build_load(1, profile="x"), "MW", 0.08, 80),
        (build_load(1, profile="x"), "(kWh)", 20, 80),
        (build_load(100, profile="x"), "p.u.", 0.8, 0.8),
        (PV, "%", 80, 0.8),
        (PV, "%", "80%", 0.8),
        (PV, "kW/kWp", 0.8, 0.8),
        *((FREEZER | {"ambient_c": "x"}, unit, 10, 10) for unit in ("°C", "oC", "Grad C")),
        (FREEZER | {"ambient_c": "x"}, "F", 50, 10),
        (FREEZER | {"ambient_c": "x"}, "K", 283.15, 10),
        (BOILER, "ct/kWh", 12, 0.12),
    ],
)
def test_row_of_units_converts_its_columns(tmp_path, device, unit, cell, expected):
    assert read_column(tmp_path, device, [cell], unit=unit) == pytest.approx([expected])


@pytest.mark.parametrize(
    ("device", "unit", "expected_message"),
    [
        (build_load(1, profile="x"), "kVA", "line 2, column 'x': .* 'kVA' is not a known unit"),
        (build_load(1, profile="x"), "mW", "'mW' is not a known unit"),
        (build_load(1, profile="x"), "°F", "states the unit `fahrenheit`, but `profile` is a power"),
        (build_load(4, profile="x"), "kWh", "which the scale 4 may convert too"),
        (FREEZER | {"ambient_c": "x"}, "EUR/MWh", "but `ambient_c` is a temperature"),
    ],
)
def test_uncertain_unit_must_be_declared(tmp_path, device, unit, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_column(tmp_path, device, [20], unit=unit)
    assert read_column(tmp_path, device, [20], unit=unit, declared_unit="kw") == [20]


@pytest.mark.parametrize("is_title", [True, False])
def test_fahrenheit_in_a_title_or_a_column_of_units_must_be_declared(tmp_path, is_title):
    def read_temperature(name, **source):
        rows = [[*ROWS[0], name, "unit"], *([*row, "50", "" if is_title else "°F"] for row in ROWS[1:])]
        document = build_document([FREEZER | {"ambient_c": name}])
        document["profiles"] = [{"path": "profiles.csv", **source}]
        title = [["All temperatures in degrees Fahrenheit"]] * is_title
        return build_scenario(tmp_path, document, title + rows).forecast.columns[name][0]

    with pytest.raises(InputError, match=f"line {1 if is_title else 2} mentions Fahrenheit"):
        read_temperature("outdoor")
    assert read_temperature("outdoor", units={"outdoor": "fahrenheit"}) == pytest.approx(10)
    assert read_temperature("outdoor (°C)") == 50


def test_name_in_watts_must_declare_its_unit(tmp_path):
    with pytest.raises(InputError, match="suggests watts"):
        read_column(tmp_path, build_load(1, profile="load_watts"), [80], "load_watts")


def test_grouped_number_with_three_decimals_shows_the_other_decimal_mark(tmp_path):
    rows = [[*ROWS[0], "x", "total"], *([*row, "1.250", '"1.234,567"'] for row in ROWS[1:])]
    with pytest.raises(InputError, match=r"since '1\.234,567' in line \d+ has the other decimal mark"):
        build_scenario(tmp_path, build_document([build_load(1, profile="x")]), rows)


def test_unit_that_contradicts_the_name_is_refused(tmp_path):
    with pytest.raises(InputError, match="contradicts the unit in the name"):
        read_column(tmp_path, FREEZER | {"ambient_c": "t_degF"}, [20], "t_degF", unit="°C")


def test_second_row_of_labels_is_refused_with_a_logger_s_remedy(tmp_path):
    header, *lines = format_rows(ROWS).splitlines(True)
    with pytest.raises(InputError, match=r"line 4: .* one row of units, .* `time_marks = .end.`"):
        build_scenario(
            tmp_path, profiles="".join(["TOA5,CR1000\n", header, "TS,,,\n", ",Avg,Smp,Smp\n", *lines])
        )


@pytest.mark.parametrize("time_name", ["timestamp", "Zeit"])
def test_row_of_units_states_the_time_zone(tmp_path, time_name):
    header, *lines = respell_times("{0:%d.%m.%Y %H:%M}", time_name, "Europe/Paris").splitlines(True)
    scenario = build_scenario(tmp_path, profiles="".join([header, "CET,-,EUR/MWh,EUR/MWh\n", *lines]))
    assert scenario.forecast.columns["base_load"][0] == 0.5
    assert scenario.forecast.columns["import_price"][0] == pytest.approx(0.0002)


@pytest.mark.parametrize("device", [PV, CURTAILABLE_LOAD, build_load(100, profile="x")])
def test_slightly_negative_profile_counts_as_zero(tmp_path, device):
    assert read_column(tmp_path, device, [-0.0003, 0.5, -0.04], max_supply_kw=0) == [0, 0.5, 0]
    with pytest.raises(InputError, match="line 4"):
        read_column(tmp_path, device, [-0.0003, 0.5, -0.5], max_supply_kw=0)


def test_load_of_a_site_that_can_supply_keeps_its_sign(tmp_path):
    assert read_column(tmp_path, build_load(100, profile="x"), [-0.01, 0.5]) == [-0.01, 0.5]


def test_solar_profile_above_its_peak_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"line 3, .* is it in kW or %"):
        read_column(tmp_path, PV, [0, 80])


@pytest.mark.parametrize(
    ("delimiter", "mark", "other_number"),
    [(",", ".", '"0,5"'), (";", ".", "12,25"), (";", ",", "0.5"), ("\t", ",", "1,234.5")],
)
@pytest.mark.parametrize("other_index", [0, 50, 95])
def test_number_is_ambiguous_if_any_column_has_the_other_decimal_mark(
    tmp_path, delimiter, mark, other_number, other_index
):
    def read_load(cell):
        rows = [[*ROWS[0], "other"], *([row[0], "2", f"0{mark}2", "0", "7"] for row in ROWS[1:])]
        rows[9][1], rows[1 + other_index][4] = cell, other_number
        return build_scenario(tmp_path, profiles=format_rows(rows, delimiter)).forecast.columns["base_load"][
            8
        ]

    with pytest.raises(
        InputError, match=rf"line 10, .* in line {other_index + 2} has the other decimal mark"
    ):
        read_load(f"1{mark}250")
    assert read_load(f"1{mark}25") == 1.25
