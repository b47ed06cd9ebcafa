"""Derived forecasts survive a wrong clock, a long silence, edited files and impossible measurements."""

import re

import numpy as np
import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.site.live.forecasts import ForecastStore
from gridquorum.site.live.messages import InputKind
from tests.deployment.founders import GRID_DEVICES, INTERVAL_S, STORE_DEVICES, format_time
from tests.deployment.test_derived_forecasts import (
    MIDSUMMER,
    PRICES,
    PV,
    SECOND_LOAD,
    SOLAR,
    create_clear_day,
    create_document,
    create_file,
    create_series,
    get_loads_kw,
    load_site,
    record_bill,
    set_time,
    sum_other_draw_kw,
)
from tests.deployment.test_live_site import START, START_MS, get_current, run_with_site, send, send_forecast

DAY_MS = HORIZON * INTERVAL_MS


def send_history(site, values):
    site.accept_input(InputKind.HISTORY, "test", create_file(START - len(values), base=values))


@pytest.mark.parametrize("has_own_forecast", [False, True])
def test_agent_that_was_down_for_longer_than_its_history_keeps_predicting(root, has_own_forecast):
    def start(site):
        send_history(site, [0.5] * 8 * HORIZON)
        if has_own_forecast:
            site.accept_input(InputKind.FORECAST, "test", create_file(START, ovens=[30] * HORIZON))

    def check(site):
        for day in range(70, 74):
            set_time(site, START_MS + day * DAY_MS)
            assert get_loads_kw(site) == pytest.approx(120)
            assert "no_forecast" not in site.get_status().problems

    setup = load_site(root, devices=STORE_DEVICES + SECOND_LOAD * has_own_forecast)
    run_with_site(setup, start)
    run_with_site(setup, check, START_MS + 70 * DAY_MS)


@pytest.mark.parametrize("day_count", [-400, -3, 3, 400])
def test_wrong_clock_loses_no_history(root, day_count):
    setup = load_site(root)
    values = np.tile(np.repeat([0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8], HORIZON), 3)
    run_with_site(setup, lambda site: send_history(site, values))
    forecasts = ForecastStore(setup, START)
    expected = forecasts.forecast.get_series("base", START + 1, HORIZON)
    for interval in (START + day_count * HORIZON, START):
        forecasts.update_predictions(interval)
    assert forecasts.forecast.get_series("base", START + 1, HORIZON) == pytest.approx(expected)
    assert forecasts.warnings == []


@pytest.mark.parametrize("scale_kw", [1, 480])
def test_learned_load_keeps_its_power_when_its_scale_is_edited(root, scale_kw):
    def check(site):
        assert get_loads_kw(site, scale_kw=scale_kw) == pytest.approx(220)
        set_time(site, START_MS + DAY_MS)
        assert get_loads_kw(site, scale_kw=scale_kw) == pytest.approx(220)

    run_with_site(load_site(root), lambda site: record_bill(site, START - 1, 220))
    devices = STORE_DEVICES.replace("scale_kw = 240", f"scale_kw = {scale_kw}")
    run_with_site(load_site(root, devices=devices), check)


@pytest.mark.parametrize(("power_kw", "expected_kw"), [(-2500, -700), (2500, 1100)])
def test_predicted_load_is_one_that_the_site_can_carry(root, power_kw, expected_kw):
    """The bounds are the connection's limits plus the ratings of the battery and the freezer."""

    def check(site):
        with pytest.raises(InputError, match="cannot have a load of"):
            send_history(site, [power_kw / 240] * HORIZON)
        send_history(site, [1.5 * expected_kw / 240] * HORIZON)
        assert get_loads_kw(site) == pytest.approx(expected_kw)
        data = create_file(START + 1, base=get_loads_kw(site) / 240)
        site.accept_input(InputKind.FORECAST, "test", data)

    run_with_site(load_site(root), check)


def test_first_guess_does_not_take_a_site_s_own_supply_for_a_load(root):
    def check(site):
        record_bill(site, START - 1, -80)
        assert get_loads_kw(site) == pytest.approx(0)

    run_with_site(load_site(root), check)


@pytest.mark.parametrize("change", ["lost_file", "renamed_column"])
def test_first_guess_leaves_out_the_set_points_of_a_running_site(root, change):
    def check(site):
        until = format_time((START + 3) * INTERVAL_S)
        send(site, "override", device="freezer", controls_kw={"power_kw": 300}, until=until)
        set_time(site, START_MS + INTERVAL_MS)
        other_kw = sum_other_draw_kw(site)
        set_time(site, START_MS + 2 * INTERVAL_MS)
        record_bill(site, START + 1, 150 + other_kw)
        assert get_loads_kw(site, name) == pytest.approx(150, abs=0.01)

    setup, name = load_site(root), "base"
    if change == "lost_file":
        run_with_site(setup, lambda site: record_bill(site, START - 1, 120))
        (setup.state_directory / "loads.json").unlink()
    else:
        run_with_site(setup, send_forecast)
        setup, name = load_site(root, devices=STORE_DEVICES.replace('"base"', '"other"')), "other"
    run_with_site(setup, check)


def test_load_that_follows_its_set_point_is_not_learned_from_the_meter(root):
    """The meter never shows more than the set-point, so a quiet interval would switch it off for good."""

    def check(site):
        record_bill(site, START - 1, 0)
        assert "no_forecast" in site.get_status().problems
        send_history(site, [0.5] * HORIZON)
        assert get_current(site, "lights")[1]["power_kw"] == pytest.approx(120, abs=0.01)

    devices = STORE_DEVICES.replace('"fixed_load"', '"curtailable_load"\ncost_per_kwh = 1\nmin_fraction = 0')
    run_with_site(load_site(root, devices=devices), check)


OWN_HEAT = """
[[devices]]
name = "radiators"
type = "fixed_load"
market = "heat"
profile = "heat"
scale_kw = 1

[[devices]]
name = "boiler"
type = "generator"
market = "heat"
max_kw = 100
cost_per_kwh = 0.1
"""


def test_load_that_cannot_draw_through_the_meter_is_not_learned_from_it(root):
    """Its measurement would be the boiler's set-point, which would then stay at 0."""

    def check(site):
        record_bill(site, START - 1, 120)
        assert "no forecast of 'heat'," in site.get_status().problems["no_forecast"]
        site.accept_input(InputKind.HISTORY, "test", create_file(START - HORIZON, heat=[40] * HORIZON))
        assert get_current(site, "boiler")[1]["power_kw"] == pytest.approx(40, abs=0.01)

    run_with_site(load_site(root, devices=STORE_DEVICES + OWN_HEAT), check)


@pytest.mark.parametrize("kind", ["state", "override"])
def test_load_that_is_stopped_does_not_accumulate_the_meter_s_error(root, kind):
    def check(site):
        record_bill(site, START - 1, 120)
        if kind == "state":
            send(site, kind, device="lights", in_service=False, time=format_time(START * INTERVAL_S))
        else:
            until = format_time((START + 20) * INTERVAL_S)
            send(site, kind, device="lights", controls_kw={"power_kw": 0}, until=until)
        set_time(site, START_MS)
        for interval in range(START, START + 6):
            other_kw = sum_other_draw_kw(site)
            set_time(site, (interval + 1) * INTERVAL_MS)
            record_bill(site, interval, 10 + other_kw)
        assert get_loads_kw(site) == pytest.approx(120)

    run_with_site(load_site(root), check)


def load_solar_site(root, config):
    return load_site(root, devices=STORE_DEVICES + PV, config=config)


def test_repeated_irradiance_does_not_refuse_a_longer_or_later_forecast(root):
    forecasts = ForecastStore(load_solar_site(root, SOLAR.format(30, 180)), MIDSUMMER)
    forecasts.accept("test", create_file(MIDSUMMER, ghi=create_clear_day()), MIDSUMMER)
    forecasts.accept("test", create_file(MIDSUMMER, base=[0.5] * 150 * HORIZON), MIDSUMMER)
    autumn = MIDSUMMER + 140 * HORIZON
    forecasts.accept("test", create_file(autumn, base=[0.4] * HORIZON), autumn)
    output = forecasts.forecast.get_series("roof", autumn, HORIZON)
    # The sun rises after 07:00 UTC.
    assert not output[:24].any() and output[48] > 0


def test_agent_starts_after_the_array_s_position_is_edited(root):
    config = SOLAR.format(30, 180)
    data = create_file(MIDSUMMER, base=[0.5] * HORIZON, ghi=create_clear_day())
    ForecastStore(load_solar_site(root, config), MIDSUMMER).accept("test", data, MIDSUMMER)
    setup = load_solar_site(root, config.replace("longitude_deg = 0", "longitude_deg = 90"))
    forecasts = ForecastStore(setup, MIDSUMMER)
    with pytest.raises(InputError, match="at night"):
        forecasts.accept("test", data, MIDSUMMER)
    forecasts.accept("test", create_file(MIDSUMMER, ghi=np.roll(create_clear_day(), -24)), MIDSUMMER)


def create_export(cells, delimiter):
    rows = (
        f"{format_time((START - 8 + index) * INTERVAL_S)}{delimiter}{cell}"
        for index, cell in enumerate(cells)
    )
    return "\n".join([delimiter.join(["timestamp", "base", "price"]), *rows]).encode()


@pytest.mark.parametrize(
    ("cells", "delimiter", "expected_message"),
    [
        (["1;0,25", "1.250;0,25"] * 4, ";", "line 3, .* thousands separator"),
        (["0,5;1", "1.250;1"] * 4, ";", "line 3, .* decimal mark"),
        (['1,"0,25"', '1.250,"0,25"'] * 4, ",", "line 3, .* decimal mark"),
        (["1,7", "0,5,7", "1,7", "1,7"] * 2, ",", "line 3: the row has 4 fields"),
        (["1;1", "0.5 kW;1"] * 4, ";", "line 3, .* not a number"),
    ],
)
def test_history_with_an_ambiguous_number_is_refused(root, cells, delimiter, expected_message):
    def check(site):
        with pytest.raises(InputError, match=expected_message):
            site.accept_input(InputKind.HISTORY, "test", create_export(cells, delimiter))

    run_with_site(load_site(root), check)


FIVE_MINUTE_ROWS = (f"{format_time((START - 20) * INTERVAL_S + 300 * n)},{n % 3}" for n in range(30))


@pytest.mark.parametrize(
    ("data", "expected_message"),
    [
        (
            "\n".join(["timestamp,base", *FIVE_MINUTE_ROWS]).encode(),
            "line 3: .* not the start of a 15-minute",
        ),
        (
            create_file(START - 9, base=[0.5] * 4)
            + create_file(START - 9, base=[0.1] * 4).removeprefix(b"timestamp,base"),
            "lines 2 and 6: both rows are the same instant",
        ),
        (create_file(START - 200, base=np.arange(200) / 100), "never falls, like a meter's register"),
    ],
    ids=["five_minutes", "two_meters", "register"],
)
def test_history_that_is_not_one_load_per_row_is_refused(root, data, expected_message):
    def check(site):
        with pytest.raises(InputError, match=expected_message):
            site.accept_input(InputKind.HISTORY, "test", data)

    run_with_site(load_site(root), check)


def test_history_may_repeat_rows_and_have_a_spreadsheet_s_errors(root):
    data = create_file(START - 9, base=[0.5, "#DIV/0!", "#N/A", 0.5])

    def check(site):
        site.accept_input(InputKind.HISTORY, "test", data + data.removeprefix(b"timestamp,base"))
        assert get_loads_kw(site) == pytest.approx(120)

    run_with_site(load_site(root), check)


def test_damaged_history_is_reported_with_its_file(root):
    setup = load_site(root)
    run_with_site(setup, lambda site: record_bill(site, START - 1, 120))
    path = setup.state_directory / "loads.json"
    path.write_bytes(re.sub(rb'"data":"....', b'"data":"', path.read_bytes()))
    with pytest.raises(InputError, match=r"loads\.json: the load history is damaged"):
        ForecastStore(setup, START)


def test_price_document_with_two_prices_for_one_position_is_refused(root):
    data = create_document(create_series({1: 100, "01": 50}))
    devices = GRID_DEVICES.replace("= 0.2", '= "buy"').replace("= 0.05", '= "sell"')
    with pytest.raises(InputError, match="`position` 1 twice"):
        ForecastStore(load_site(root, "grid", devices, PRICES), MIDSUMMER).accept("test", data, MIDSUMMER)


@pytest.mark.parametrize("azimuth_deg", [90, 180, 270])
def test_hourly_irradiance_gives_the_output_of_its_quarter_hours(root, azimuth_deg):
    """Held for an hour, a mean would be a beam far too strong for the low sun at one end of that hour."""
    setup, outputs = load_solar_site(root, SOLAR.format(90, azimuth_deg)), []
    for irradiance in (create_clear_day(), create_clear_day().reshape(-1, 4).mean(axis=1).repeat(4)):
        forecasts = ForecastStore(setup, MIDSUMMER)
        forecasts.accept("test", create_file(MIDSUMMER, base=[0.5] * HORIZON, ghi=irradiance), MIDSUMMER)
        outputs.append(forecasts.forecast.get_series("roof", MIDSUMMER, HORIZON))
    assert outputs[1] == pytest.approx(outputs[0], abs=0.06)


def test_history_may_quote_its_decimal_commas(root):
    def check(site):
        site.accept_input(InputKind.HISTORY, "test", create_export(['"0,5",1'] * 8, ","))
        assert get_loads_kw(site) == pytest.approx(120)

    run_with_site(load_site(root), check)
