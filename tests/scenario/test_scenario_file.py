"""The keys of scenario.toml, and the checks of devices against their profiles."""

import datetime
import io
import itertools
import re

import pytest
import tomli_w

from gridquorum.config.csv_files import write_csv
from gridquorum.protocol.errors import InputError
from gridquorum.simulation import events
from tests.scenario.builders import (
    BATTERY,
    FREEZER,
    GENERATOR,
    NIGHT_LOAD,
    build_document,
    build_load,
    build_rows,
    build_scenario,
)

TEXT = tomli_w.dumps(build_document())
SILENCE = {"type": "site_silent", "sites": ["plant"], "at_minute": 5}
HEAT_PUMP = {"type": "heat_pump", "max_kw": 10, "cop": 3}
BATCH = {
    "type": "batch_load",
    "market": "electricity",
    "power_kw": 10,
    "duration_minutes": 60,
    "window_start": datetime.time(23),
    "window_end": datetime.time(1),
}
CRASH = {"type": "validator_fault", "mode": "crash", "at_solve": 1, "at_round": 3}


def change_plant(**changes):
    document = build_document()
    document["sites"][1].update(changes)
    return document


def add_event(event):
    return build_document() | {"events": [event]}


INVALID_DOCUMENTS = {
    "unknown key `min_kw`; expected one of max_kw, cost_per_kwh, name": build_document(
        [{"type": "heat_dump", "max_kw": 9, "min_kw": 1}]
    ),
    "unknown key `stop_cost`; expected one of market": build_document([GENERATOR | {"stop_cost": 1}]),
    "`start_cost` needs `min_on_kw`": build_document([GENERATOR | {"start_cost": 0}]),
    "`initial_on` needs `min_on_kw`": build_document([HEAT_PUMP | {"initial_on": False}]),
    "but `min_on_kw` lets it stop": build_document([GENERATOR | {"min_kw": 1, "min_on_kw": 2}]),
    "`min_on_kw` = 11 exceeds `max_kw` = 10": build_document([HEAT_PUMP | {"min_on_kw": 11}]),
    "`min_on_kw`: expected `float` > 0": build_document([GENERATOR | {"min_on_kw": 0}]),
    "`min_up_minutes`: expected `int` that's a multiple of 15": build_document(
        [GENERATOR | {"min_on_kw": 1, "min_up_minutes": 20}]
    ),
    "`min_down_minutes`: expected `int` <= 1440": build_document(
        [GENERATOR | {"min_on_kw": 1, "min_down_minutes": 1455}]
    ),
    "`duration_minutes` = 135 exceeds the 120 minutes": build_document([BATCH | {"duration_minutes": 135}]),
    "`window_end` = 01:10:00 must be a local time": build_document(
        [BATCH | {"window_end": datetime.time(1, 10)}]
    ),
    "can never run, since it would draw at least 9,000 kW": build_document([BATCH | {"power_kw": 9000}]),
    "`max_kw` = 'rating' is not a column": build_document([GENERATOR | {"max_kw": "rating"}]),
    "expected a currency code of three capital letters": build_document() | {"currency": "eur"},
    "unknown key `sead`; did you mean 'seed'?": build_document() | {"sead": 1},
    "unknown key `forecast`": build_document() | {"forecast": 1},
    "site 'plant': unknown key `feder`; did you mean 'feeder'?": change_plant(feder="a"),
    "site 'plant', `heat`: unknown key `max_draw`": change_plant(heat={"max_draw": 1}),
    "site 'plant', device 1 (storage): unknown key `eficiency`": build_document([BATTERY | {"eficiency": 1}]),
    "device 1 (battery): unknown type 'battery'; expected one of fixed_load": build_document(
        [{"type": "battery"}]
    ),
    "device 1 (pv): missing key `profile`": build_document([{"type": "pv"}]),
    "`market`: unknown value 'gas'; expected one of electricity, heat": build_document(
        [build_load(1, "gas")]
    ),
    "`efficiency`: expected `float` <= 1.0 (the value is 95)": build_document([BATTERY | {"efficiency": 95}]),
    "`scale_kw`: expected `float`, got `str` (the value is '5')": build_document([build_load("5")]),
    "(the value is nan)": build_document([build_load(float("nan"))]),
    "`initial_kwh` = 101 exceeds `capacity_kwh`": build_document([BATTERY | {"initial_kwh": 101}]),
    "exceeds the 160 kWh that `max_kw` = 20 delivers": build_document([NIGHT_LOAD | {"energy_kwh": 161}]),
    "'baseload' is not a column in profiles.csv; did you mean 'base_load'?": build_document(
        [build_load(1, profile="baseload")]
    ),
    "write a constant without quotes": build_document([build_load(1, profile="0.5")]),
    "would supply 600 kW of electricity against a limit of 500 kW": build_document(
        [GENERATOR | {"min_kw": 600, "max_kw": 700}]
    ),
    "of heat against a limit of 0 kW (`heat.max_draw_kw`)": change_plant(
        heat={}, devices=[build_load(1, "heat")]
    ),
    "site 'grid': an earlier site has the same `id`": change_plant(id="grid"),
    "schedules reserve this `id`": change_plant(id="demand-response"),
    "site '=A1': `id` must not begin with": change_plant(id="=A1"),
    "`feeder` must not begin with": change_plant(feeder="a/b"),
    "site 'grid' is already the grid connection": build_document(build_document()["sites"][0]["devices"]),
    "did you mean 'Europe/London'?": build_document() | {"timezone": "Europe/Londn"},
    "`start`: expected `datetime` with a timezone": build_document(start=datetime.datetime(2027, 1, 11)),
    "must be on a 15-minute boundary": TEXT.replace("00:00:00", "00:05:00"),
    "event 1 (site_silent): unknown site 'plnt'; did you mean 'plant'?": add_event(
        SILENCE | {"sites": ["plnt"]}
    ),
    "event 1 (site_silent): an event needs one trigger": add_event(SILENCE | {"at_solve": 1, "at_round": 1}),
    "exclude each other": add_event(SILENCE | {"duration_minutes": 1, "duration_seconds": 1}),
    "needs exactly one of `validators` and `count`": add_event(CRASH),
    '"censor" needs `sites`': add_event(CRASH | {"mode": "censor", "count": 1}),
    "`validators`: expected `int` >= 0": add_event(CRASH | {"validators": [0, -1]}),
    "none of its sites has a device of type 'chp'": add_event(
        SILENCE | {"type": "device_outage", "device_type": "chp"}
    ),
    "(at line 1, column 5): 'name\\xa0= \"test\"'": TEXT.replace("name =", "name\N{NO-BREAK SPACE}="),
    "line 1: invalid UTF-8": TEXT.replace("test", "café").encode("cp1252"),
    "nested too deeply": "a = " + "[" * 100_000,
    "tables are nested too deeply": "a." * 100_000 + "a = 1",
    "the file is empty": "",
}


@pytest.mark.parametrize("expected_message", INVALID_DOCUMENTS)
def test_invalid_document(tmp_path, expected_message):
    with pytest.raises(InputError) as raised:
        build_scenario(tmp_path, INVALID_DOCUMENTS[expected_message])
    assert str(raised.value).startswith(str(tmp_path / "scenario.toml"))
    assert expected_message in str(raised.value)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_defaults(tmp_path, encoding):
    scenario = build_scenario(tmp_path, TEXT.replace("\n", "\r\n").encode(encoding))
    assert (scenario.name, scenario.balance_tolerance_kw, scenario.seed) == ("test", 10, 0)
    assert (scenario.start_interval, scenario.end_interval) == (1_999_584, 1_999_680)
    assert (scenario.events, scenario.warnings, scenario.meter_noise_fraction) == ((), (), 0)


def test_every_event_type(tmp_path):
    tables = [
        SILENCE,
        SILENCE | {"type": "load_step", "market": "heat", "delta_kw": -5, "duration_minutes": 45},
        SILENCE | {"type": "device_outage", "device_type": "fixed_load"},
        SILENCE | {"type": "site_slow", "delay_ms": 200},
        SILENCE | {"type": "site_attack", "mode": "replay"},
        CRASH | {"count": 2, "duration_seconds": 1.5},
    ]
    assert build_scenario(tmp_path, build_document() | {"events": tables}).events == (
        events.SiteSilent(("plant",), at_minute=5),
        events.LoadStep(("plant",), "heat", -5, at_minute=5, duration_minutes=45),
        events.DeviceOutage(("plant",), "fixed_load", at_minute=5),
        events.SiteSlow(("plant",), 200, probability=1, at_minute=5),
        events.SiteAttack(("plant",), "replay", magnitude=1, at_minute=5),
        events.ValidatorFault("crash", count=2, at_solve=1, at_round=3, duration_seconds=1.5),
    )


@pytest.mark.parametrize(
    ("devices", "column_index", "cell", "expected_pattern"),
    [
        ([], 1, "168", r"\(2027-01-11T07:30Z\), site 'plant': .* 16,800 kW .* limit of 500 kW .*`scale_kw`"),
        ([{"type": "pv", "profile": "base_load", "peak_kw": 1}], 1, "-0.1", "must not be negative"),
    ],
)
def test_cell_that_contradicts_a_device(tmp_path, devices, column_index, cell, expected_pattern):
    rows = build_rows()
    rows[31][column_index] = cell
    with pytest.raises(InputError, match=rf"profiles\.csv, line 32, .*{expected_pattern}"):
        build_scenario(tmp_path, build_document(devices), rows)


def test_export_price_above_the_import_price_is_a_warning(tmp_path):
    rows = build_rows()
    rows[31][3] = "0.4"
    (warning,) = build_scenario(tmp_path, profiles=rows).warnings
    assert re.search(r"line 32, .*site 'grid', .*`export_price` 0.4 exceeds `import_price` 0.2", warning)


def test_site_id_stays_one_cell_where_spreadsheets_split_at_semicolons():
    file = io.StringIO()
    write_csv(file, [["a;=1+1;b", 1], ["plain", 2]])
    assert file.getvalue() == '"a;=1+1;b","1"\nplain,2\n'


def test_load_above_the_connection_limit_that_a_generator_covers(tmp_path):
    assert build_scenario(tmp_path, build_document([build_load(600), GENERATOR])).warnings == ()


def test_price_per_mwh_is_kept_with_a_warning(tmp_path):
    rows = build_rows()
    for index, row in enumerate(rows[1:]):
        row[2] = str(120 + index)
    scenario = build_scenario(tmp_path, profiles=rows)
    (warning,) = scenario.warnings
    assert "120 to 215 per kWh looks like a price per MWh" in warning
    assert scenario.forecast.columns["import_price"][0] == 120


@pytest.mark.parametrize(
    ("device", "expected_warning"),
    [
        (FREEZER | {"initial_c": -12}, "`initial_c` = -12 is outside the band -25 to -20"),
        (FREEZER | {"min_c": -19}, "`min_c` exceeds `max_c`"),
        (FREEZER | {"capacitance_kwh_per_k": 0.1}, "a time constant below one interval"),
        (BATTERY | {"initial_kwh": 100, "loss_per_hour": 0.6}, "no plan ends at `initial_kwh`"),
        ({"type": "pv", "profile": 80, "peak_kw": 1}, "is it in kW or %?"),
    ],
)
def test_warning(tmp_path, device, expected_warning):
    (warning,) = build_scenario(tmp_path, build_document([device])).warnings
    assert expected_warning in warning


@pytest.mark.parametrize(
    ("feeders", "expected"),
    [
        ([{"id": "feeder1"}], "feeder 'feeder1': no site has this `feeder`.*did you mean 'feeder-1'"),
        ([{"id": "feeder-1"}] * 2, "an earlier feeder has the same `id`"),
        ([{"id": "feeder-1", "electricity": {"max_kw": 1}}], "feeder-1.*max_kw"),
        ([{"id": "feeder-1", "electricity": {"max_draw_kw": -1}}], "feeder-1.*max_draw_kw"),
        ([{"id": "feeder-1", "heat": {"max_draw_kw": "pipe"}}], "feeder 'feeder-1', `heat`.*not a column"),
        ([{"id": "feeder-1", "heat": {"max_draw_kw": "export_price"}}], "line 2.*must not be negative"),
    ],
)
def test_invalid_feeder_is_named(tmp_path, feeders, expected):
    with pytest.raises(InputError, match=expected):
        build_scenario(tmp_path, build_document() | {"feeders": feeders})


def test_no_later_cell_begins_a_formula_where_spreadsheets_split_at_semicolons():
    write_csv(file := io.StringIO(), [[1, "a; =1+1;b", -2], [2, "plain", -2]])
    assert file.getvalue() == '"1","a;\' =1+1;b","-2"\n2,plain,-2\n'


def chain_feeders(*names):
    """Each feeder is the parent of the one before it."""
    return [{"id": name, "parent": parent} for name, parent in itertools.pairwise(names)]


@pytest.mark.parametrize(
    ("feeders", "expected"),
    [
        (chain_feeders("feeder-1", "ring"), "feeder 'feeder-1': its `parent` 'ring' is not among"),
        (chain_feeders("feeder-1", "feeder-1"), "feeder 'feeder-1': its parents form a cycle"),
        (chain_feeders("feeder-1", "a", "b", "a"), "feeder 'a': .* cycle: 'a' below 'b' below 'a'"),
        ([*chain_feeders("feeder-1", *"abcd"), {"id": "d"}], "feeder 'feeder-1' is on level 5 of at most 4"),
    ],
)
def test_invalid_feeder_tree_is_named(tmp_path, feeders, expected):
    with pytest.raises(InputError, match=expected):
        build_scenario(tmp_path, build_document() | {"feeders": feeders})


def test_unit_whose_minimum_load_exceeds_the_connection_needs_a_load_that_takes_the_rest(tmp_path):
    unit = GENERATOR | {"min_on_kw": 600, "max_kw": 700}
    (warning,) = build_scenario(tmp_path, build_document([unit])).warnings
    assert "(generator): it can never run, since it would supply at least 600 kW" in warning
    assert not build_scenario(tmp_path, build_document([unit, build_load(100)])).warnings


def test_bound_that_is_a_column_is_checked_against_the_other_bound(tmp_path):
    with pytest.raises(InputError, match=r"line 2, column 'base_load'.*`min_kw` 0.5 exceeds `max_kw` 0.2"):
        build_scenario(tmp_path, build_document([GENERATOR | {"min_kw": "base_load", "max_kw": 0.2}]))
