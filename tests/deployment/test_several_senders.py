"""One sender's file or format changes nothing that another sender has stated."""

import numpy as np
import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON
from gridquorum.site.forecast import Forecast
from gridquorum.site.live.forecasts import ForecastStore
from tests.deployment import founders
from tests.deployment.founders import INTERVAL_S, format_time
from tests.deployment.test_derived_forecasts import MIDSUMMER as START
from tests.deployment.test_derived_forecasts import PV, SOLAR, create_file, load_site

ENGINE = '[[devices]]\ntype = "generator"\nmarket = "electricity"\nmax_kw = 9\ncost_per_kwh = "buy"\n'
STEP_INTERVAL = START + 40


def load_store(root, config="", devices=founders.STORE_DEVICES):
    return ForecastStore(load_site(root, devices=devices, config=config), START)


def create_step(header, format_row):
    """The value rises from 0.5 to 1 in STEP_INTERVAL. `format_row` takes a start, an end and a value."""
    rows = (
        format_row(*(format_time(item * INTERVAL_S) for item in (n, n + 1)), 0.5 + 0.5 * (n >= STEP_INTERVAL))
        for n in range(START - 8, START + 2 * HORIZON)
    )
    return "\n".join([header, *rows]).encode()


def read_step(store, data):
    store.accept("test", data, START)
    return store.forecast.get_series("base", STEP_INTERVAL - 1, 2).tolist()


@pytest.mark.parametrize(
    ("config", "header", "row"),
    [
        ('time_marks = "end"', "start,end,base", "{0},{1},{2}"),
        ('time_marks = "end"', "timestamp,until,base", "{0},{1},{2}"),
        ('time_marks = "end"', "interval_start,base", "{0},{2}"),
        ('time_marks = "end"', "From (UTC);base", "{0};{2}"),
        ('time_marks = "end"', "timestamp,base", "{1},{2}"),
        ('time_marks = "start"', "end,base", "{1},{2}"),
        ('timezone = "Asia/Tokyo"', "Time (UTC),base", "{0:.19},{2}"),
        ('timezone = "Asia/Tokyo"', "All times in UTC\ntimestamp,base", "{0:.19},{2}"),
        ('timezone = "Asia/Tokyo"', "Timezone;UTC\ntimestamp;base", "{0:.19};{2}"),
        ('timezone = "UTC"', "timestamp,base,timezone", "{0:.19},{2},UTC"),
        ('timezone = "UTC"', "Time (UTC+0),base", "{0:.19},{2}"),
        ('units = { base = "kw" }', "Load in kW\nTotal energy (kWh);4800\ntimestamp;base", "{0};{2}"),
        ("", "Total energy (kWh);4800\ntimestamp;base", "{0};{2}"),
        *(
            ("", f"{title}\ntimestamp;base", "{0};{2}")
            for title in (
                "Annual consumption: 876 MWh",
                "Total energy;4800;kWh",
                "Energy in kWh;;4800",
                "Meter;Total (kWh)\nM-17;4800",
                "Site: Central WH",
                "Tariff;25;ct/kWh",
            )
        ),
        ("", "timestamp;base;Energy;Unit", "{0};{2};25;kWh"),
        ("", "timestamp;base;Unit;Energy;Unit", "{0};{2};kW;25;kWh"),
        ('units = { base = "kw" }', "Battery in kWh\ntimestamp;base", "{0};{2}"),
        *(
            ('timezone = "UTC"', f"{title}\ntimestamp;base", "{0:.19};{2}")
            for title in ("Local time (converted from CET)", "Time series: wet process line")
        ),
        ('units = { base = "kwh" }', "timestamp,base\n,kW", "{0},{2}"),
        ('units = { base = "kwh" }', "timestamp,base,unit", "{0},{2},kW"),
    ],
)
def test_what_a_file_states_comes_before_the_declared_format(root, config, header, row):
    assert read_step(load_store(root, f"[forecast]\n{config}\n"), create_step(header, row.format)) == [0.5, 1]


@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("timestamp;base;Unit", "{0};{2};kWh"),
        ("timestamp,Einheit,base", "{0},kWh,{2}"),
        ("timestamp,base,base unit,other,other unit", "{0},{2},kWh,7,bar"),
        ("Consumption in kWh\ntimestamp,base", "{0},{2}"),
        ("Unit:;kWh\ntimestamp;base", "{0};{2}"),
        *(
            (f"timestamp;base;{name}", "{0};{2};kWh")
            for name in ("Unit of measure", "Maßeinheit", "Value unit")
        ),
        *(
            (f"{title}\ntimestamp;base", "{0};{2}")
            for title in ("Units: kWh", "Lastgang kWh", "Werte in kWh.", "Consumption in kWh/15min")
        ),
    ],
)
def test_unit_in_a_column_or_a_title_is_applied(root, header, row):
    devices = founders.STORE_DEVICES.replace("scale_kw = ", "scale_kw = 1 #")
    assert read_step(load_store(root, devices=devices), create_step(header, row.format)) == [2, 4]


@pytest.mark.parametrize(("title", "factor"), [("cents per kWh", 0.01), ("EUR / MWh", 0.001), ("EUR/kWh", 1)])
def test_price_unit_in_a_title_is_applied(root, title, factor):
    store = load_store(root, devices=founders.STORE_DEVICES + ENGINE)
    store.accept("test", create_file(START, base=[0.5] * 200, buy=[0.2] * 200), START)
    store.accept("test", create_step(f"Prices in {title}\ntimestamp,buy", "{0},{2}".format), START)
    assert store.forecast.get_series("buy", STEP_INTERVAL, 1) == pytest.approx([factor])


def test_title_that_may_mean_an_unused_column_is_refused(root):
    with pytest.raises(InputError, match="unclear which column"):
        read_step(load_store(root), create_step("Energy in kWh\ntimestamp,base,energy", "{0},{2},25".format))


def test_titles_with_two_units_are_refused(root):
    with pytest.raises(InputError, match="contradicts the unit"):
        read_step(
            load_store(root), create_step("Load in kW\nEnergy in kWh\ntimestamp,base", "{0},{2}".format)
        )


def test_column_of_changing_units_is_refused(root):
    data = create_step(
        "timestamp,base,unit", lambda start, _, value: f"{start},{value},{'kWh' if value < 1 else 'kW'}"
    )
    with pytest.raises(InputError, match="'kW' contradicts the unit in line 2"):
        read_step(load_store(root), data)


@pytest.mark.parametrize(
    "name",
    ["buy (EUR/MWh)", "Buy [ct/kWh]", "buy_eur_mwh", "buy_w", "buy in ct per kWh", "buy (EUR/MWh net)"],
)
def test_used_name_with_a_unit_is_not_ignored(root, name):
    store = load_store(root, devices=founders.STORE_DEVICES + ENGINE)
    store.accept("test", create_file(START, base=[0.5] * 200, buy=[0.2] * 200), START)
    with pytest.raises(InputError, match="name it 'buy'"):
        store.accept("test", create_file(START, base=[0.5] * 200, **{name: [90] * 200}), START)
    store.accept("test", create_file(START, base=[0.5] * 200, **{"buy (old)": [90] * 200}), START)


def test_time_marks_of_the_weather_shift_no_other_file(root):
    store = load_store(root, SOLAR.format(30, 180) + 'time_marks = "end"\n', founders.STORE_DEVICES + PV)
    store.accept("test", create_file(START, ghi=[0] * 44 + [500] * 4 + [0] * 150), START)
    assert store.forecast.get_series("ghi", START + 42, 2).tolist() == [0, 500]
    assert read_step(store, create_step("timestamp,base", "{0},{2}".format)) == [0.5, 1]


@pytest.fixture
def predicting_store(root):
    store = load_store(root, devices=founders.STORE_DEVICES + ENGINE)
    history = Forecast(START - 14 * HORIZON, {"base": np.full(14 * HORIZON, 0.5)}, store._setup.timezone)
    store.update_predictions(START, history)
    return store


def test_end_of_a_predicted_column_is_no_expiry(predicting_store):
    predicting_store.accept("test", create_file(START, buy=[0.2] * 200), START)
    predicting_store.accept("test", create_file(START + 1, base=[0.7]), START)
    assert predicting_store.end_interval == START + 200


def test_file_of_unknown_age_replaces_only_the_columns_that_have_ended(root):
    store = load_store(root, devices=founders.STORE_DEVICES + ENGINE)
    store.accept("test", create_file(START, buy=[0.2] * 200), START)
    store.accept("test", create_file(START, base=[0.5] * 4), START)
    store.accept("test", create_file(START, buy=[0.9] * 300, base=[0.7] * 300), START + 3, is_old=True)
    assert [store.forecast.get_series(name, START + 50, 1)[0] for name in ("buy", "base")] == [0.2, 0.7]


def test_warning_about_a_file_lasts_in_the_status_beside_a_predicted_load(root, predicting_store):
    predicting_store.accept("test", create_file(START, buy=[90.25] * 200), START)
    restarted = ForecastStore(predicting_store._setup, START)
    assert any("'buy'" in warning for warning in restarted.warnings)
    restarted.accept("test", create_file(START, buy=[0.2] * 200), START)
    assert restarted.warnings == []


def test_days_between_own_files_stay_predicted(predicting_store):
    store, day_count = predicting_store, 5
    for day, value in ((3, 0.2), (1, 0.1)):
        store.accept("test", create_file(START + day * HORIZON, base=[value] * HORIZON), START)
    store.accept("test", create_file(START, buy=[0.2] * 200), START)
    history = Forecast(START - 14 * HORIZON, {"base": np.full(14 * HORIZON, 0.7)}, store._setup.timezone)
    store.update_predictions(START, history)
    for item in (store, ForecastStore(store._setup, START)):
        values = item.forecast.get_series("base", START + 1, day_count * HORIZON)[::HORIZON]
        assert values == pytest.approx([0.7, 0.1, 0.7, 0.2, 0.7], abs=0.01)
        own_days = [
            day for day in range(day_count) if "base" in item.list_own_names(START + 1 + day * HORIZON)
        ]
        assert own_days == [1, 3]


def test_hours_before_an_own_file_follow_their_source(root):
    store = load_store(root, "[forecast.prices.buy]\nfactor = 2\n", founders.STORE_DEVICES + ENGINE)
    store.accept("test", create_file(START, base=[0.5] * 300, day_ahead_price=[0.1] * 300), START)
    store.accept("test", create_file(START + HORIZON, buy=[0.05] * HORIZON), START)
    store.accept("test", create_file(START, day_ahead_price=[0.2] * 300), START)
    values = store.forecast.get_series("buy", START + 1, 3 * HORIZON)[::HORIZON]
    assert values == pytest.approx([0.4, 0.05, 0.4])


def test_file_that_leaves_unknown_rows_before_it_is_refused(root):
    with pytest.raises(InputError, match="the plan needs"):
        load_store(root).accept("test", create_file(START + HORIZON, base=[0.5] * HORIZON), START)
