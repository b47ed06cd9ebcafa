"""An agent derives the columns that its user does not send: loads, a supplier's prices and solar output."""

import datetime

import numpy as np
import pytest

from gridquorum.protocol.bills import Bill
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.live.forecasts import ForecastStore
from gridquorum.site.live.messages import InputKind
from tests.deployment import founders
from tests.deployment.founders import INTERVAL_S, create_forecast, format_time, run_command
from tests.deployment.test_live_site import START, START_MS, get_current, run_with_site, send, send_forecast

MIDSUMMER = int(datetime.datetime(2027, 6, 21, tzinfo=datetime.UTC).timestamp()) // INTERVAL_S
SECOND_LOAD = """
[[devices]]
name = "ovens"
type = "fixed_load"
market = "electricity"
profile = "ovens"
scale_kw = 1
"""
PV = '[[devices]]\nname = "roof"\ntype = "pv"\nprofile = "roof"\npeak_kw = 100\n'
SOLAR = "[forecast.solar.roof]\nlatitude_deg = 52\nlongitude_deg = 0\ntilt_deg = {}\nazimuth_deg = {}\n"
PRICES = "[forecast.prices.buy]\nadder_per_kwh = 0.03\nfactor = 1.2\n[forecast.prices.sell]\n"


def load_site(root, name="cold-store", devices=founders.STORE_DEVICES, config=""):
    (root / name / "devices.toml").write_text(devices)
    (root / name / "site.toml").write_text(founders.SITE_CONFIG + config)
    if not (root / name / "state").exists():
        run_command("site", "init", root / name / "site.toml")
    return load_site_setup(root / name / "site.toml")


def create_file(first_interval, **columns):
    rows = (
        ",".join([format_time((first_interval + index) * INTERVAL_S), *map(str, values)])
        for index, values in enumerate(zip(*columns.values(), strict=True))
    )
    return "\n".join([",".join(["timestamp", *columns]), *rows]).encode()


def record_bill(site, interval, power_kw, is_estimated=False):
    metered_wh = (round(250 * power_kw), 0)
    site.record_bill(Bill(0, interval, (0, 0), metered_wh, (0, 0), is_estimated, (), 0, 0))


def set_time(site, time_ms):
    site._clock.time_ms = time_ms
    site._update_predictions(site._advance_time())
    return site.set_points


def sum_other_draw_kw(site):
    battery, freezer = (get_current(site, name)[1] for name in ("battery", "freezer"))
    return battery["charge_kw"] - battery["discharge_kw"] + freezer["power_kw"]


def get_loads_kw(site, name="base", scale_kw=240):
    return scale_kw * site._forecasts.forecast.get_series(
        name, site._clock.time_ms // INTERVAL_MS + 1, HORIZON
    )


def test_site_without_a_forecast_plans_the_power_of_its_first_bill(root):
    def check(site):
        record_bill(site, START - 2, 500, is_estimated=True)
        assert "no_forecast" in site.get_status().problems
        record_bill(site, START - 1, 220)
        status = site.get_status()
        assert "no_forecast" not in status.problems and "send its `history`" in status.warnings[0]
        assert get_loads_kw(site) == pytest.approx(220)
        return get_current(site, "lights")

    setup = load_site(root)
    assert run_with_site(setup, check) == ("local", {"power_kw": 220})
    assert run_with_site(setup, lambda site: get_current(site, "lights")) == ("local", {"power_kw": 220})


def test_measured_load_leaves_out_the_set_points_and_overrides_of_other_devices(root):
    def check(site):
        record_bill(site, START - 1, 120)
        for interval in range(START, START + 3):
            set_time(site, interval * INTERVAL_MS)
            first_kw = sum_other_draw_kw(site)
            set_time(site, interval * INTERVAL_MS + INTERVAL_MS // 3)
            until = format_time((interval + 1) * INTERVAL_S)
            send(site, "override", device="freezer", controls_kw={"power_kw": 300}, until=until)
            mean_kw = (first_kw + 2 * sum_other_draw_kw(site)) / 3
            assert mean_kw > first_kw + 100
            set_time(site, (interval + 1) * INTERVAL_MS)
            record_bill(site, interval, 150 + mean_kw)
            assert get_loads_kw(site)[0] == pytest.approx(150, abs=0.01)

    run_with_site(load_site(root), check)


def test_new_measurement_leaves_the_interval_in_progress_unchanged(root):
    def check(site):
        record_bill(site, START - 1, 120)
        set_time(site, START_MS + INTERVAL_MS)
        other_kw = sum_other_draw_kw(site)
        set_time(site, START_MS + 2 * INTERVAL_MS + 200_000)
        record_bill(site, START + 1, 200 + other_kw)
        assert get_loads_kw(site)[0] == pytest.approx(200, abs=0.01)
        return get_current(site, "lights")[1]

    setup, time_ms = load_site(root), START_MS + 2 * INTERVAL_MS + 300_000
    assert run_with_site(setup, check) == {"power_kw": 120}
    assert run_with_site(setup, lambda site: get_current(site, "lights")[1], time_ms) == {"power_kw": 120}


def test_own_forecast_wins_column_by_column_and_until_its_end(root):
    def check(site):
        site.accept_input(InputKind.FORECAST, "test", create_forecast(START, 0.5, row_count=9))
        record_bill(site, START - 1, 200)
        assert get_loads_kw(site, "ovens", 1) == pytest.approx(80)
        site.accept_input(InputKind.HISTORY, "test", create_file(START - 200, base=[0.25] * 200))
        assert get_loads_kw(site) == pytest.approx([120] * 8 + [60] * 88)
        site.accept_input(InputKind.FORECAST, "test", create_file(START, ovens=[30] * 200))
        assert get_loads_kw(site, "ovens", 1) == pytest.approx(30)

    run_with_site(load_site(root, devices=founders.STORE_DEVICES + SECOND_LOAD), check)


def test_expired_forecast_gives_way_to_the_same_weekday(root):
    """The forecast ends on a Sunday. The meter is silent from then on."""
    monday = START + (4 * HORIZON - START) % (7 * HORIZON) + 7 * HORIZON
    weeks = ([0.75] * 5 * HORIZON + [0.25] * 2 * HORIZON) * 2

    def check(site):
        site.accept_input(InputKind.FORECAST, "test", create_forecast(monday - HORIZON, 0.25, HORIZON))
        history = create_file(monday - len(weeks), base=weeks[:-HORIZON])
        site.accept_input(InputKind.HISTORY, "test", history)
        assert site.get_status().warnings == []
        for day, expected_kw in enumerate([180] * 5 + [60] * 2):
            set_time(site, (monday + day * HORIZON) * INTERVAL_MS)
            assert get_loads_kw(site)[8:80] == pytest.approx(expected_kw, abs=3), day

    run_with_site(load_site(root), check, (monday - HORIZON) * INTERVAL_MS)


def test_history_is_read_like_a_meter_s_export(root):
    """It has hourly energies, a gap, a placeholder and rows that are too old."""
    start = START // 4 * 4 - 70 * HORIZON
    rows = [f"{format_time((start + 4 * hour) * INTERVAL_S)};0,5" for hour in range(69 * 24)]
    rows[-30:-20], rows[-5] = [], rows[-5].replace("0,5", "n/a")

    def check(site):
        site.accept_input(InputKind.HISTORY, "test", "\r\n".join(["Export", "Zeit;Base", *rows]).encode())
        assert get_loads_kw(site) == pytest.approx(120)

    run_with_site(load_site(root), check)


@pytest.mark.parametrize(
    ("data", "expected_message"),
    [
        (create_file(START - 9, power=[1] * 9), "has none of the load columns 'base'"),
        (create_file(START - 60 * HORIZON, base=[1] * 9), "has no row in the last 56 days"),
        (create_file(START + 1, base=[1] * 9), "has no row in the last 56 days"),
        (create_file(START - 9, base=["n/a"] * 9), "has no number"),
        (create_file(START - 9, base=[1, 120_000] * 4), "line 3, .* cannot have a load of 28,800,000"),
    ],
)
def test_unusable_history_is_refused(root, data, expected_message):
    def check(site):
        send_forecast(site)
        with pytest.raises(InputError, match=f"^export.*{expected_message}"):
            site.accept_input(InputKind.HISTORY, "export", data)
        assert get_loads_kw(site) == pytest.approx(120)

    run_with_site(load_site(root), check)


def create_series(prices, first_interval=MIDSUMMER, resolution="PT60M", count=HORIZON, **fields):
    """`prices` are by position."""
    fields = {
        "in_Domain.mRID": "zone",
        "currency_Unit.name": "EUR",
        "price_Measure_Unit.name": "MWH",
    } | fields
    start, end = (
        format_time(item * INTERVAL_S)[:-4] + "Z" for item in (first_interval, first_interval + count)
    )
    points = (
        f"<Point><position>{position}</position><price.amount>{price}</price.amount></Point>"
        for position, price in prices.items()
    )
    return (
        "<TimeSeries>"
        + "".join(f"<{tag}>{text}</{tag}>" for tag, text in ({"curveType": "A03"} | fields).items())
        + f"<Period><timeInterval><start>{start}</start><end>{end}</end></timeInterval>"
        + f"<resolution>{resolution}</resolution>{''.join(points)}</Period></TimeSeries>"
    )


def create_document(*series, kind="A44"):
    root = 'Publication_MarketDocument xmlns="urn:iec62325.351:tc57wg16:451-3:publicationdocument:7:3"'
    body = f"<{root}><type>{kind}</type>{''.join(series)}</Publication_MarketDocument>"
    return f'\ufeff<?xml version="1.0" encoding="utf-8"?>\n{body}'.encode()


@pytest.fixture
def grid(root):
    devices = founders.GRID_DEVICES.replace("= 0.2", '= "buy"').replace("= 0.05", '= "sell"')
    # The format of the user's own files does not apply to a document.
    return load_site(
        root, "grid", devices, '[forecast]\ntime_marks = "start"\nmissing_values = [0.1]\n' + PRICES
    )


def test_price_document_gives_the_supplier_s_prices(grid):
    second_auction = {"classificationSequence_AttributeInstanceComponent.position": 2}
    document = create_document(
        create_series({1: 999}, resolution="PT15M", **second_auction),
        create_series({1: 100, 2: -20.5, 4: 50}),
        create_series({1: 777}, **{"contract_MarketAgreement.type": "A07"}),
        create_series({1: 10, 2: 30}, MIDSUMMER + HORIZON, "PT15M"),
    )
    assert ForecastStore(grid, MIDSUMMER).accept("test", document, MIDSUMMER)
    forecasts = ForecastStore(grid, MIDSUMMER)
    expected = np.array([0.1] * 4 + [-0.0205] * 8 + [0.05] * 84 + [0.01, 0.03, 0.03])
    assert forecasts.forecast.get_series("sell", MIDSUMMER, 99) == pytest.approx(expected)
    assert forecasts.forecast.get_series("buy", MIDSUMMER, 99) == pytest.approx(1.2 * (expected + 0.03))
    assert (forecasts.missing_names, forecasts.end_interval) == (set(), MIDSUMMER + 2 * HORIZON)


def test_own_price_wins_over_a_later_document_until_its_end(grid):
    forecasts = ForecastStore(grid, MIDSUMMER)
    forecasts.accept("test", create_file(MIDSUMMER, buy=[0.4] * 8), MIDSUMMER)
    forecasts.accept("test", create_document(create_series({1: 70})), MIDSUMMER)
    assert forecasts.forecast.get_series("buy", MIDSUMMER, 10) == pytest.approx([0.4] * 8 + [0.12] * 2)
    assert forecasts.end_interval == MIDSUMMER + HORIZON


@pytest.mark.parametrize(
    ("document", "expected_message"),
    [
        (b"<a><Reason><text>No matching data found</text></Reason></a>", "answered 'No matching data found'"),
        (b"<html><body>Login", "no element found"),
        (create_document(kind="A65"), "expected A44"),
        (create_document(), "no day-ahead prices"),
        (create_document(create_series({2: 5})), "no price for 2027-06-21T00:00Z"),
        (create_document(create_series({1: 5}, curveType="A01")), "no price for 2027-06-21T01:00Z"),
        (create_document(create_series({1: "NaN"})), "no price for"),
        (create_document(create_series({1: 5}), create_series({1: 6})), "two prices"),
        (create_document(create_series({1: 5}), create_series({1: 5}, MIDSUMMER + 100)), "no price for"),
        (
            create_document(create_series({1: 5}), create_series({1: 5}, **{"in_Domain.mRID": "b"})),
            "one bidding",
        ),
        (create_document(create_series({1: 5}, resolution="P1D")), "expected PT15M"),
        (create_document(create_series({1: 5}, count=10**7)), "over 70,272 quarter-hours"),
        (create_document(create_series({1: 5}, **{"price_Measure_Unit.name": "KWH"})), "expected MWH"),
        (create_document(create_series({1: 10**6})), "no solve reaches"),
    ],
)
def test_unusable_price_document_is_refused(grid, document, expected_message):
    forecasts = ForecastStore(grid, MIDSUMMER)
    with pytest.raises(InputError, match=expected_message):
        forecasts.accept("test", document, MIDSUMMER)
    assert forecasts.forecast is None


def create_clear_day():
    """The irradiance on a horizontal plane at 52 degrees north, to within a few percent."""
    hour_angles = np.radians((np.arange(HORIZON) + 0.5) * 3.75 - 180)
    latitude, declination = np.radians([52, 23.44])
    sines = np.sin(latitude) * np.sin(declination) + np.cos(latitude) * np.cos(declination) * np.cos(
        hour_angles
    )
    return (1000 * sines.clip(0) ** 1.2).round(1)


def plan_solar_output(root, tilt_deg, azimuth_deg, irradiance):
    setup = load_site(root, devices=founders.STORE_DEVICES + PV, config=SOLAR.format(tilt_deg, azimuth_deg))
    forecasts = ForecastStore(setup, MIDSUMMER)
    forecasts.accept("test", create_file(MIDSUMMER, base=[0.5] * HORIZON, ghi=irradiance), MIDSUMMER)
    return forecasts.forecast.get_series("roof", MIDSUMMER, HORIZON)


def test_solar_output_follows_the_irradiance_and_the_array_s_direction(root):
    flat, east, west = (
        plan_solar_output(root, *angles, create_clear_day()) for angles in ((0, 0), (40, 90), (40, 270))
    )
    # Modules at 15 to 45 degrees Celsius, less losses of 14%.
    assert flat[24:72] / create_clear_day()[24:72] * 1000 == pytest.approx(0.84, abs=0.05)
    assert east.argmax() < flat.argmax() - 6 and west.argmax() > flat.argmax() + 6
    assert not flat[:12].any()


@pytest.mark.parametrize(
    ("irradiance", "expected_message"),
    [
        (create_clear_day() / 1000, "convert it to W/m2"),
        (create_clear_day() * 3.6, "no irradiance in W/m2"),
        (np.roll(create_clear_day(), 32), "at night; check the file's time zone"),
    ],
)
def test_impossible_irradiance_is_refused(root, irradiance, expected_message):
    with pytest.raises(InputError, match=f"^test: column 'ghi' is .*{expected_message}"):
        plan_solar_output(root, 30, 180, irradiance)


def test_settings_of_a_column_that_no_device_uses_are_refused(root):
    load_site(root)
    with pytest.raises(InputError, match=r"`forecast\.prices`: no device uses the column"):
        load_site(root, config=PRICES)


@pytest.mark.parametrize("terms", ["30", "-5"])
def test_adder_per_mwh_is_refused(root, terms):
    devices = founders.GRID_DEVICES.replace("= 0.2", '= "buy"')
    load_site(root, "grid", devices, "[forecast.prices.buy]\nadder_per_kwh = 30\nfactor = 0.006\n")
    with pytest.raises(InputError, match=r"`forecast\.prices\.buy`: `adder_per_kwh` .* per MWh"):
        load_site(root, "grid", devices, f"[forecast.prices.buy]\nadder_per_kwh = {terms}\n")
