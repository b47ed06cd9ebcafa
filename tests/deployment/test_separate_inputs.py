"""Inputs that come from several sources: forecast columns in separate files, and a charger's counter."""

import itertools
import random

import pytest
from aiohttp import FormData
from aiohttp.test_utils import TestClient, TestServer

from gridquorum.protocol.errors import InputError
from gridquorum.site.inputs.device_file import list_device_names
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.live.forecasts import ForecastStore
from gridquorum.site.live.http_gateway import create_application
from gridquorum.site.live.messages import InputKind
from gridquorum.site.specification import EvCharger, SiteSpecification
from tests.deployment import founders
from tests.deployment.founders import INTERVAL_S, format_time, run_command
from tests.deployment.test_forecast_updates import declare_format, load_grid
from tests.deployment.test_live_site import START, START_MS, run_with_site, send, send_forecast

GRID_DEVICES = founders.GRID_DEVICES.replace("import_price = 0.2", 'import_price = "price"').replace(
    "import_kw = 2000", 'import_kw = "limit"'
)
CHARGER = '[[devices]]\nname = "bay 3"\ntype = "ev_charger"\nmax_kw = 22\n'


@pytest.fixture
def grid(root):
    return load_grid(root, founders.GRID_DEVICES, GRID_DEVICES)


@pytest.fixture
def depot(root):
    (root / "cold-store/devices.toml").write_text(founders.STORE_DEVICES + CHARGER)
    run_command("site", "init", root / "cold-store/site.toml")
    return load_site_setup(root / "cold-store/site.toml")


def create_file(offsets, **value_by_name):
    cells = ",".join(map(str, value_by_name.values()))
    rows = (f"{format_time((START + offset) * INTERVAL_S)},{cells}" for offset in offsets)
    return "\n".join([",".join(["timestamp", *value_by_name]), *rows]).encode()


def send_file(setup, offsets, **value_by_name):
    """Each file meets a restarted agent."""
    return ForecastStore(setup, START).accept("test", create_file(offsets, **value_by_name), START)


def get_values(setup, name, count=192):
    return ForecastStore(setup, START).forecast.get_series(name, START + 1, count - 1).tolist()


@pytest.mark.parametrize("seed", range(3))
def test_each_column_has_the_last_value_that_any_file_gave_it(grid, seed):
    generator, expected = random.Random(seed), {"price": [0.2] * 192, "limit": [2000] * 192}
    send_file(grid, range(192), price=0.2, limit=2000)
    for _ in range(12):
        start = generator.randrange(190)
        stop = generator.randrange(start + 2, 193)
        cells = {"price": generator.randrange(6, 40) / 100, "limit": generator.randrange(2000)}
        name, other_name = generator.sample(sorted(cells), 2)
        other_column = generator.choice([{}, {other_name: ""}, {other_name: "n/a"}])
        send_file(grid, range(start, stop), **{name: cells[name]}, **other_column)
        expected[name][start:stop] = [cells[name]] * (stop - start)
        for name, values in expected.items():
            assert get_values(grid, name) == values[1:]


@pytest.mark.parametrize("files", list(itertools.permutations([{"price": 0.2}, {"limit": 1500}])))
def test_site_plans_once_all_columns_have_arrived(grid, files):
    def check(site):
        site.accept_input(InputKind.FORECAST, "test", create_file(range(100), **files[0]))
        assert site.set_points.devices == {}
        assert any(repr(*files[1]) in text for text in site.get_status().problems.values())
        site.accept_input(InputKind.FORECAST, "test", create_file(range(100), **files[1]))
        assert list(site.set_points.devices) == ["grid"]
        assert site.get_status().problems == {}

    run_with_site(grid, check)


def test_each_column_keeps_its_own_row_spacing_and_unit(grid):
    grid, hour = declare_format(grid, units={"price": "per_mwh"}), 8 - START % 4
    send_file(grid, range(hour - 8, 200, 4), price=200)
    send_file(grid, range(200), limit=2000)
    send_file(grid, [hour], price=300)
    assert send_file(grid, [hour], limit=500)
    assert get_values(grid, "price")[hour - 2 : hour + 4] == pytest.approx([0.2, *[0.3] * 4, 0.2])
    assert get_values(grid, "limit")[hour - 2 : hour + 1] == [2000, 500, 2000]


@pytest.mark.parametrize(
    ("cells", "expected_message"),
    [
        ({"limit": -5}, "must not be negative"),
        ({"price": 999}, "no solve reaches"),
        ({"price": 0.2, "limt": 500}, "no device uses the column 'limt', and 'limit' is missing"),
        ({"tariff": 0.2}, "is not a column in"),
    ],
)
@pytest.mark.parametrize("is_first", [True, False])
def test_file_with_some_columns_is_checked(grid, cells, expected_message, is_first):
    if not is_first:
        send_file(grid, range(100), price=0.2, limit=2000)
    with pytest.raises(InputError, match=expected_message):
        send_file(grid, range(100), **cells)


def test_quoted_constant_is_named_by_the_status(root):
    setup = load_grid(root, "import_kw = 2000", 'import_kw = "2000"')
    (problem,) = run_with_site(setup, lambda site: site.get_status().problems.values())
    assert "write a constant without quotes" in problem


def test_upload_as_a_form_or_without_line_ends_is_explained(grid):
    async def check(site):
        data, headers = create_file(range(100), price=0.2, limit=2000), {"Authorization": "Bearer token"}
        (form := FormData()).add_field("file", data, filename="forecast.csv")
        async with TestClient(TestServer(create_application(site, "token"))) as client:
            for body in (form, data.replace(b"\n", b"")):
                response = await client.post("/forecast", data=body, headers=headers)
                assert response.status == 400
                assert "--data-binary" in (await response.json())["error"]

    run_with_site(grid, check)


def report(site, **fields):
    send(site, "state", device="bay 3", time=format_time(START_MS / 1000), **fields)


def create_sessions(arrival_minute, departure_minute, energy_kwh=55):
    arrival, departure = (format_time(START_MS / 1000 + 60 * n) for n in (arrival_minute, departure_minute))
    return [{"arrival": arrival, "departure": departure, "energy_kwh": energy_kwh}]


@pytest.mark.parametrize("delivered_kwh", [2871, 47.3, 1.5])
@pytest.mark.parametrize("order", ["counter first", "together", "counter last"])
def test_energy_that_the_charger_cannot_have_delivered_is_not_planned(depot, delivered_kwh, order):
    def check(site):
        send_forecast(site)
        sessions = create_sessions(-2, 240)
        if order == "counter first":
            report(site, delivered_kwh=delivered_kwh)
        if order == "together":
            with pytest.raises(InputError, match="lifetime counter"):
                report(site, sessions=sessions, delivered_kwh=delivered_kwh)
        report(site, sessions=sessions)
        if order == "counter last":
            with pytest.raises(InputError, match="lifetime counter"):
                report(site, delivered_kwh=delivered_kwh)
        assert get_remaining_kwh(site) == pytest.approx(55)
        report(site, sessions=sessions, delivered_kwh=0.7)
        assert get_remaining_kwh(site) == pytest.approx(54.3)

    run_with_site(depot, check)


def get_remaining_kwh(site):
    planner = site._controller.planner
    return 55 - planner.project_states(START)[-1]


@pytest.mark.parametrize(("departure_minute", "expected_kwh"), [(11, 0), (40, 5.5)])
def test_status_has_one_warning_for_a_short_stay(depot, departure_minute, expected_kwh):
    def check(site):
        send_forecast(site)
        report(site, sessions=create_sessions(1, departure_minute))
        assert site.set_points.devices["bay 3"]
        (warning,) = site.get_status().warnings
        assert "'bay 3'" in warning and f"gets {expected_kwh} of its 55 kWh" in warning

    run_with_site(depot, check)


def test_device_name_may_have_any_visible_text(tmp_path):
    def list_names(name):
        return list_device_names(tmp_path, SiteSpecification("site", devices=(EvCharger(11, name=name),)))

    for name in ("\N{WOMAN}\N{ZERO WIDTH JOINER}\N{FACTORY}", "hall\N{NO-BREAK SPACE}2"):
        assert list_names(name) == [name]
    for name in ("a\nb", "a\x85b", "a\uffff", "a\N{RIGHT-TO-LEFT OVERRIDE}b"):
        with pytest.raises(InputError, match="control character"):
            list_names(name)
