"""A live site with no validator running, under a clock that the test sets."""

import asyncio
import dataclasses
import errno
import io
import json
import threading
import time
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pytest
from aiohttp.test_utils import TestClient, TestServer

from gridquorum.client import SubmitResult
from gridquorum.client.readings import format_reading, parse_reading
from gridquorum.config.cards import read_meter_card
from gridquorum.local_io.messages import decode_message
from gridquorum.network import SystemClock
from gridquorum.protocol.changes import AppliedChange, MeterExchange
from gridquorum.protocol.encoding import encode_vector32
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import SolveRequest
from gridquorum.protocol.units import INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.site.agent_store import MemorySolveStore
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Measurement
from gridquorum.site.control.records import Commitment, read_site_record, write_site_record
from gridquorum.site.live import ledger_reads
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.live.file_gateway import FileGateway
from gridquorum.site.live.forecasts import ForecastStore
from gridquorum.site.live.http_gateway import create_application
from gridquorum.site.live.messages import MAX_INPUT_BYTES, InputKind
from gridquorum.site.live.optimizer import OptimizerPlanner
from gridquorum.site.live.optimizer_process import load_optimizer
from gridquorum.site.live.site import LiveSite
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import Remainder
from tests.deployment import founders
from tests.deployment.founders import INTERVAL_S, create_forecast, format_time, run_command, sign_reading
from tests.network.support import wait_until

START = int(time.time()) // INTERVAL_S + 8
START_MS = START * INTERVAL_MS


class ManualClock(SystemClock):
    time_ms = START_MS

    def get_time_ms(self):
        return self.time_ms


@pytest.fixture
def setup(root):
    run_command("site", "init", root / "cold-store" / "site.toml")
    return load_site_setup(root / "cold-store" / "site.toml")


def run_with_site(setup, check, time_ms=START_MS):
    """Each call is one boot of the agent."""

    async def run():
        clock = ManualClock()
        clock.time_ms = time_ms
        with closing(LiveSite(setup, MemorySolveStore(), clock)) as site:
            result = check(site)
            return await result if asyncio.iscoroutine(result) else result

    return asyncio.run(run())


def send(site, kind, **fields):
    site.accept_input(InputKind(kind), "test", json.dumps(fields).encode())


def send_forecast(site, value=0.5):
    site.accept_input(InputKind.FORECAST, "test", create_forecast(START, value))


def get_current(site, device):
    set_point = site.set_points.devices[device][0]
    return set_point.source, set_point.controls_kw


def create_controller(setup, interval):
    forecasts = ForecastStore(setup, interval)
    if forecasts.forecast is None:
        forecasts.accept("test", create_forecast(START, 0.5), START)
    planner, directory = SitePlanner(setup.specification, forecasts.forecast, interval), setup.state_directory
    controller = Controller(planner, setup.device_names, read_site_record(directory), interval)
    controller.on_change = lambda: write_site_record(directory, controller.update_record())
    return controller


def test_last_good_forecast_survives_a_bad_one_and_a_restart(setup):
    def check(site):
        assert site.set_points.devices == {}
        send_forecast(site)
        with pytest.raises(InputError, match=r"test, line 3, .* 40,320 kW .* `scale_kw`"):
            send_forecast(site, 168)
        assert "40,320 kW" in site.get_status().input_errors["forecast"]

    run_with_site(setup, check)
    for day_count in (0, 30):
        time_ms = START_MS + (96 * day_count + 3) * INTERVAL_MS
        current = run_with_site(setup, lambda site: get_current(site, "lights"), time_ms)
        assert current == ("local", {"power_kw": 120})


def test_short_forecasts_are_completed_and_continue_each_other(setup):
    forecasts = ForecastStore(setup, START)
    today = (
        create_forecast(START - 40, 0.1, row_count=40)
        + create_forecast(START, 0.2, row_count=56).split(b"\n", 1)[1]
    )
    forecasts.accept("test", today.replace(b"0.1", b"unavailable", 1), START)
    assert forecasts.end_interval == START + 56
    assert list(forecasts.forecast.get_series("base", START + 1, 96)) == [0.2] * 56 + [0.1] * 39 + [0.2]

    with pytest.raises(InputError, match=r"the rows cover .* but the plan needs"):
        forecasts.accept("test", create_forecast(START + 58, 0.3, row_count=96), START + 1)
    forecasts.accept("test", create_forecast(START + 56, 0.3, row_count=96), START + 1)
    forecasts.accept("test", create_forecast(START, 0.4, row_count=4), START + 1)
    restarted = ForecastStore(setup, START + 1)
    assert restarted.end_interval == START + 152
    assert list(restarted.forecast.get_series("base", START + 2, 96)) == [0.4] * 2 + [0.2] * 52 + [0.3] * 42


def test_any_change_of_a_grid_limit_within_the_plan_asks_for_a_solve(root):
    (root / "grid/devices.toml").write_text(
        founders.GRID_DEVICES.replace("import_kw = 2000", 'import_kw = "base"')
    )
    setup = load_site_setup(root / "grid/site.toml")
    run_command("site", "init", setup.config_path)
    forecasts = ForecastStore(setup, START)
    forecasts.accept("test", create_forecast(START, 2000), START)
    assert not forecasts.accept("test", create_forecast(START, 2000), START)
    assert forecasts.accept("test", create_forecast(START + 80, 1990, row_count=4), START)
    assert list(forecasts.forecast.get_series("base", START + 79, 6)) == [2000, *[1990] * 4, 2000]
    assert forecasts.accept("test", create_forecast(START, 1500, row_count=1), START)
    assert list(forecasts.forecast.get_series("base", START, 2)) == [1500, 2000]


def test_forecast_that_cannot_be_planned_is_not_stored(setup, monkeypatch):
    def fail_solver(planner, first_interval):
        raise ArithmeticError("diverged")

    devices = founders.STORE_DEVICES.replace('"base"', "0.5").replace("ambient_c = 10", 'ambient_c = "base"')
    (setup.config_path.parent / "devices.toml").write_text(devices)
    setup = load_site_setup(setup.config_path)
    forecasts = ForecastStore(setup, START)
    forecasts.accept("test", create_forecast(START, 12), START)
    with pytest.raises(InputError, match=r"test, line 3, column 'base'.*: -999 is not between"):
        forecasts.accept("test", create_forecast(START, -999), START)
    monkeypatch.setattr(SitePlanner, "compute_fallback", fail_solver)
    with pytest.raises(InputError, match="no plan can be computed"):
        forecasts.accept("test", create_forecast(START, 13), START)
    assert ForecastStore(setup, START).forecast.get_series("base", START + 1, 1) == [12]


def test_schedule_and_state_survive_a_restart_until_the_schedule_ends(setup):
    controller = create_controller(setup, START)
    power_w = np.zeros(VECTOR_SHAPE, np.int32)
    power_w[0] = 300_000
    power_w[0, :2] = 0
    controller.adopt_commitment(Commitment(7, 1, START + 1, START + 1, encode_vector32(power_w)))
    battery = controller.compute_set_points(START_MS).devices["battery"]
    assert [(item.source, item.height) for item in battery] == [("local", None)] + [("schedule", 7)] * 96
    assert battery[-1].expires == format_time((START + 97) * INTERVAL_S)
    controller.set_interval(START + 2)
    stored_kwh = controller.record.devices["battery"].state
    assert stored_kwh < 170

    restarted = create_controller(setup, START + 2)
    assert restarted.record.devices["battery"].state == stored_kwh
    devices = restarted.compute_set_points(START_MS + 2 * INTERVAL_MS).devices
    assert {(items[0].source, items[0].height) for items in devices.values()} == {("schedule", 7)}
    lights_kw, battery_kw, freezer_kw = (items[0].controls_kw for items in devices.values())
    draw_kw = lights_kw["power_kw"] + freezer_kw["power_kw"] + battery_kw["charge_kw"]
    assert draw_kw == pytest.approx(battery_kw["discharge_kw"], abs=0.01)

    for interval in range(START + 97, START + 101):
        restarted.set_interval(interval)
        restarted.planner.record_state(2, interval, -19.0)
    restarted.set_interval(START + 101)
    set_points = restarted.compute_set_points(START_MS + 101 * INTERVAL_MS)
    freezer, _ = set_points.devices["freezer"]
    assert (freezer.source, freezer.controls_kw, set_points.schedule) == ("local", {"power_kw": 300}, [])


def test_running_site_moves_to_the_next_interval(setup):
    async def check(site):
        site.accept_input(InputKind.FORECAST, "test", create_forecast(START, 0.5))
        site.accept_input(InputKind.FORECAST, "test", create_forecast(START + 1, 0.25))
        assert get_current(site, "lights") == ("local", {"power_kw": 120})
        task = asyncio.create_task(site.keep_time())
        site._clock.time_ms += INTERVAL_MS
        await wait_until(lambda: site.set_points.devices["lights"][0].start != NOW)
        task.cancel()
        assert get_current(site, "lights") == ("local", {"power_kw": 60})

    run_with_site(setup, check)


def test_override_outranks_the_hard_limit_until_it_expires(setup):
    def measure(site, temperature_c):
        send(site, "state", device="freezer", time=format_time(START_MS / 1000), temperature_c=temperature_c)
        return get_current(site, "freezer")

    def check(site):
        send_forecast(site)
        assert measure(site, -18.1)[0] == "local"
        assert measure(site, -17.9) == ("hard_limit", {"power_kw": 300})
        assert measure(site, -18.1)[0] == "hard_limit"
        assert measure(site, -18.3)[0] == "local"
        measure(site, -17)
        send(
            site,
            "override",
            device="freezer",
            controls_kw={"power_kw": 0},
            until=format_time(START_MS / 1000 + 60),
        )

    run_with_site(setup, check)
    currents = [
        run_with_site(setup, lambda site: get_current(site, "freezer"), START_MS + elapsed_ms)
        for elapsed_ms in (59_000, 60_000, INTERVAL_MS)
    ]
    assert currents == [
        ("override", {"power_kw": 0}),
        ("hard_limit", {"power_kw": 300}),
        ("hard_limit", {"power_kw": 300}),
    ]


NOW = format_time(START_MS / 1000)


@pytest.mark.parametrize(
    ("kind", "fields", "expected"),
    [
        ("state", {"device": "frezer", "time": NOW}, "did you mean 'freezer'"),
        ("state", {"device": "freezer", "time": NOW, "temperature_c": -999}, "not between"),
        ("state", {"device": "freezer", "time": NOW, "stored_kwh": 1}, "has no `stored_kwh`"),
        (
            "state",
            {"device": "battery", "time": format_time(START_MS / 1000 - 3600), "stored_kwh": 1},
            "60 minutes old",
        ),
        ("override", {"device": "battery", "controls_kw": {"power_kw": 1}}, "charge_kw, discharge_kw"),
        ("override", {"device": "battery", "controls_kw": {"charge_kw": 201}}, "exceeds the device's 200 kW"),
        ("override", {"device": "battery", "controls_kw": {"charge_kw": 1}, "until": NOW}, "in the future"),
    ],
)
def test_invalid_input_is_refused(setup, kind, fields, expected):
    def check(site):
        send_forecast(site)
        with pytest.raises(InputError, match=expected):
            send(site, kind, **fields)

    run_with_site(setup, check)


def test_readings_are_chained_checked_and_queued_once(root, setup):
    lines = [sign_reading(root, "M-cold-store", drawn_wh) for drawn_wh in (5, 2**32 + 6)]
    first, second = (parse_reading("test", line, setup.genesis.fingerprint) for line in lines)
    assert second.reading.registers_wh == (2**32 + 6, 0, 0, 0)
    assert (second.reading.sequence, second.reading.previous_digest) == (
        first.reading.sequence + 1,
        first.entry.digest,
    )

    def check(site):
        site.accept_input(InputKind.READING, "test", "".join([*lines, lines[0]]).encode())
        for line, expected in ((sign_reading(root, "M-grid", 1), "this site's meter"), ("1,2", "not a line")):
            with pytest.raises(InputError, match=f"line 2: .*{expected}"):
                site.accept_input(
                    InputKind.READING, "test", (sign_reading(root, "M-cold-store", 2**32 + 7) + line).encode()
                )

    run_with_site(setup, check)
    assert run_with_site(setup, lambda site: site.get_status().queued_reading_count) == 2


def forward_readings(root, setup, monkeypatch, before_delivery=lambda submitted: None):
    """Return the entries of three readings, and those that a site without a forecast has submitted."""
    lines, submitted = [sign_reading(root, "M-cold-store", index) for index in range(3)], []

    async def submit_entry(entry):
        submitted.append(entry)
        return SubmitResult(1, 0, None)

    async def check(site):
        site.accept_input(InputKind.READING, "test", "".join(lines).encode())
        task = asyncio.create_task(site.submit_readings())
        await wait_until(lambda: not site.get_status().queued_reading_count)
        assert task.cancel()

    monkeypatch.setattr("gridquorum.site.live.site.Client", lambda *_: Mock(submit=submit_entry))
    before_delivery(submitted)
    run_with_site(setup, check)
    return [line.strip() for line in lines], list(map(format_reading, submitted))


def test_readings_are_forwarded_before_the_first_forecast(root, setup, monkeypatch):
    lines, submitted_lines = forward_readings(root, setup, monkeypatch)
    assert submitted_lines == lines


@pytest.mark.parametrize("has_card", [True, False], ids=["configured card", "removed card"])
def test_new_meters_readings_wait_for_its_service_record(root, setup, monkeypatch, has_card):
    key, submitted_counts = setup.members.sites[setup.index].meter.key, []
    setup.members.used_keys.remove(key)

    def patch_reader(submitted):
        async def read_members():
            submitted_counts.append(len(submitted))
            return Mock(value=Mock(used_keys={key} if len(submitted_counts) == 20 else set()))

        monkeypatch.setattr(ledger_reads, "Reader", lambda *_: Mock(read_members=read_members))

    monkeypatch.setattr(ledger_reads, "METER_POLL_PERIOD_S", 0.005)
    setup = dataclasses.replace(setup, new_meter_key=key if has_card else None)
    lines, submitted_lines = forward_readings(root, setup, monkeypatch, patch_reader)
    assert (submitted_lines, submitted_counts) == (lines, [0] * 20)


def test_inbox_takes_only_finished_files(root, setup):
    async def check(site):
        gateway, inbox = FileGateway(site, root / "exchange"), root / "exchange" / "inbox"
        (inbox / "Forecast.csv").write_bytes(create_forecast(START, 0.5)[:-2])
        await gateway.scan_inbox()
        (inbox / "Forecast.csv").write_bytes(create_forecast(START, 0.5))
        (inbox / "state-1.json").write_text("{")
        (root / "exchange" / "refused").rmdir()
        await gateway.scan_inbox()
        assert site.set_points.devices == {}
        await gateway.scan_inbox()
        assert get_current(site, "lights") == ("local", {"power_kw": 120})
        assert list(inbox.iterdir()) == []
        assert "state-1.json" in (root / "exchange" / "refused" / "state.error").read_text()

    run_with_site(setup, check)


def test_http_needs_the_token(setup):
    async def check(site):
        async with TestClient(TestServer(create_application(site, "secret"), host="127.0.0.1")) as client:
            for headers in ({}, {"Authorization": "Bearer secre"}):
                assert (await client.get("/set-points", headers=headers)).status == 401
            client.session.headers["Authorization"] = "Bearer secret"
            assert (await client.post("/forecast", data=create_forecast(START, 0.25))).status == 204
            response = await client.post("/forecast", data=create_forecast(START - 100, 0.25, row_count=90))
            assert "the plan needs" in (await response.json())["error"]
            set_points = await (await client.get("/set-points")).json()
            assert set_points["devices"]["lights"][0]["controls_kw"] == {"power_kw": 60}

    run_with_site(setup, check)


def test_slow_disk_delays_the_answer_and_the_set_points_but_not_the_event_loop(setup, monkeypatch):
    is_disk_ready, errors = threading.Event(), []

    def fail_write(*_):
        raise OSError(errno.ENOSPC, "full")

    async def check(site):
        asyncio.get_running_loop().set_exception_handler(lambda _, item: errors.append(item["exception"]))
        monkeypatch.setattr(
            "gridquorum.config.delta_files.DeltaFileWriter.write_content", lambda *_: is_disk_ready.wait()
        )
        saving = asyncio.create_task(site.save_input(InputKind.FORECAST, "test", create_forecast(START, 0.5)))
        await wait_until(lambda: site.set_points.devices)
        is_early = saving.done() or site.saved_set_points.devices
        is_disk_ready.set()
        await saving
        assert not is_early and (saved := site.saved_set_points) is site.set_points
        monkeypatch.setattr("gridquorum.config.delta_files.DeltaFileWriter.write_content", fail_write)
        with pytest.raises(OSError, match="full"):
            await site.save_input(InputKind.FORECAST, "test", create_forecast(START, 0.25))
        assert site.saved_set_points is saved and errors

    run_with_site(setup, check)


def test_http_refuses_a_large_input_and_reports_a_full_disk(setup, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "full")

    async def check(site):
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda _, item: errors.append(item["exception"]))
        monkeypatch.setattr("gridquorum.site.live.forecasts.replace_file", fail_write)
        async with TestClient(TestServer(create_application(site, "secret"), host="127.0.0.1")) as client:
            client.session.headers["Authorization"] = "Bearer secret"
            response = await client.post("/forecast", data=io.BytesIO(bytes(MAX_INPUT_BYTES + 1)))
            assert (response.status, await response.json()) == (413, {"error": "the input exceeds 4 MiB"})
            assert (await client.post("/forecast", data=create_forecast(START, 0.25))).status == 500
        assert [error.errno for error in errors] == [errno.ENOSPC]

    run_with_site(setup, check)


def test_config_errors(root):
    config = root / "cold-store" / "site.toml"
    for table, expected in (
        ('[http]\nhost = "0.0.0.0"', "is not loopback"),
        ('[mqtt]\nhost = "mqtt://broker:1883"', "is not a host name"),
        ('[mqtt]\npassword_file = "password"', "needs `username`"),
        ('[mqtt]\ntls = false\nca_file = "ca.pem"', "needs `tls`"),
    ):
        config.write_text(founders.SITE_CONFIG + table)
        assert expected in run_command("site", "init", config, exit_code=2)
    config.write_text(founders.SITE_CONFIG)
    for old, new, expected in (
        ("900", "950", "differs from the card"),
        ('"battery"', '"lights"', "both called"),
        ("battery", "a/b", "must not contain"),
    ):
        (config.parent / "devices.toml").write_text(founders.STORE_DEVICES.replace(old, new))
        assert expected in run_command("site", "init", config, exit_code=2)


OPTIMIZER_MODULE = """
import numpy as np

class Flat:
    def start_solve(self, first_interval, lower_kw, upper_kw):
        self.upper_kw = upper_kw[:, 0].tolist()
        return lambda reference_kw, step_kw, prices: reference_kw - step_kw * prices

    def compute_fallback(self, first_interval):
        return np.zeros((2, 96))

    def adopt_schedule(self, first_interval, power_kw):
        self.adopted = first_interval, power_kw[0, 0]
"""


def test_own_optimizer_answers_in_kw_within_the_limits(root, setup, monkeypatch):
    monkeypatch.syspath_prepend(root)
    (setup.config_path.parent / "flat_optimizer.py").write_text(OPTIMIZER_MODULE)
    (setup.config_path.parent / "devices.toml").write_text(founders.STORE_DEVICES.split("[[")[0])
    setup = load_site_setup(setup.config_path)
    with pytest.raises(InputError, match="has no method `start_solve`"):
        load_optimizer(setup.config_path, "builtins:object")
    optimizer = load_optimizer(setup.config_path, "flat_optimizer:Flat")
    planner = OptimizerPlanner(setup.specification, ForecastStore(setup, START).forecast, START, optimizer)
    problem, electricity = planner.create_problem(START + 1), np.array([[1] * 96, [0] * 96])
    plan = problem.solve_step(50_000 * electricity, 8000 * electricity, PRICE_SCALE // 4 * electricity)
    assert np.array_equal(plan.power_w, 48_000 * electricity)
    planner.follow_row(START + 1, plan.power_w, plan)
    assert optimizer.adopted == (START + 1, 48)
    assert optimizer.upper_kw == [900, 0]
    # Without `start_correction`, it signs its row in force and is not asked.
    remainder = Remainder(0.5, np.array([70_000, 0]))
    correction = planner.create_problem(START, scheduled_w=plan.power_w, remainder=remainder)
    plan = correction.solve_step(0 * electricity, 8000 * electricity, PRICE_SCALE * electricity)
    assert plan.power_w[0, :2].tolist() == [70_000, 48_000]
    # Its set-point stays, although the row now includes the deviation.
    correction = planner.create_problem(START + 1, scheduled_w=plan.power_w, remainder=remainder)
    assert correction.compute_rest_power_w(plan.power_w).tolist() == [48_000, 0]
    # Only the expected mean may exceed the trading limits.
    correction = planner.create_problem(
        START,
        scheduled_w=plan.power_w,
        trading_limits_w=np.array([[0, 40_000], [0, 0]]),
        remainder=remainder._replace(allowed_w=(70_000, 0)),
    )
    plan = correction.solve_step(0 * electricity, 8000 * electricity, PRICE_SCALE * electricity)
    assert plan.power_w[0, :2].tolist() == [70_000, 40_000]
    problem = planner.create_problem(START + 1, trading_limits_w=np.array([[0, 60_000], [0, 5000]]))
    assert optimizer.upper_kw == [60, 0]
    with pytest.raises(ServiceError, match=r"61 kW of electricity in column 0, outside .* 0 to 60 kW"):
        problem.solve_step(61_000 * electricity, electricity, 0 * electricity)


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (b'{"device": "freezer", "temperature": 1}', "did you mean 'temperature_c'"),
        (b'{"device": "freezer", "time": 1799403299}', "write a time such as 2027-"),
        (b'{"device": "freezer", "time": "2027-01-11T07:30:00"}', "write a time such as 2027-"),
        (b"[]", "expected `object`, got `array`"),
        (b"-21.4", "expected `object`, got `float`"),
        (b"", "expected one JSON object"),
    ],
)
def test_malformed_measurement_is_explained(data, expected):
    with pytest.raises(InputError, match=expected):
        decode_message("test", data, Measurement)


def test_meter_that_the_ledger_has_installed_is_accepted_after_a_restart(root, setup):
    card = read_meter_card(founders.create_meter(root, "M-second"))
    change = AppliedChange(1, START_MS, MeterExchange(setup.index, card, 1, 1))
    line = sign_reading(root, "M-second", 0).encode()

    def send_reading(site):
        site.accept_input(InputKind.READING, "test", line)
        return site.get_status().queued_reading_count

    with pytest.raises(InputError, match="not signed by this site's meter"):
        run_with_site(setup, send_reading)
    run_with_site(setup, lambda site: site._record_members(Members(setup.genesis, [change])))
    assert run_with_site(setup, send_reading) == 1


def test_rejected_entry_is_a_problem_until_a_later_one_is_saved(setup):
    async def check(site):
        send_forecast(site)
        await asyncio.sleep(0)
        agent, results = site._agent, []
        agent.client.submit = lambda _: results.append(asyncio.Future()) or results[-1]
        for rejection, expected in ((Reason.WRONG_KEY, "solve request as wrong_key"), (None, "")):
            agent.submit_entry(agent.core.sign_payload(SolveRequest(setup.index, agent.core.take_sequence())))
            results[-1].set_result(SubmitResult(7, 0, rejection))
            await asyncio.sleep(0)
            message = site.get_status().problems.get("entry_rejected", "")
            assert expected in message and bool(message) == bool(expected)

    run_with_site(setup, check)


def test_entry_that_meets_a_full_queue_is_a_problem_until_it_is_submitted(setup, monkeypatch):
    async def check(site):
        with monkeypatch.context() as patch:
            patch.setattr("gridquorum.client.outbox.MAX_QUEUED_COUNT_PER_KEY", 0)
            send_forecast(site)
            await wait_until(lambda: "entry_queue_full" in site.get_status().problems)
        site._agent.client.submit = submit = Mock(wraps=site._agent.client.submit)
        site.get_controller()
        assert [type(call.args[0].payload).__name__ for call in submit.call_args_list] == ["Fallback"]
        assert "entry_queue_full" not in site.get_status().problems

    run_with_site(setup, check)


def test_power_of_an_engine_that_has_started_by_itself_begins_its_minimum_time(root):
    def check(site):
        send_forecast(site)
        send(site, "state", device="engine", time=format_time(START * INTERVAL_S), power_kw=19)
        assert get_current(site, "engine") == ("local", {"power_kw": 0})
        send(site, "state", device="engine", time=format_time(START * INTERVAL_S), power_kw=21)
        return site.wait_until_saved()

    path = root / "cold-store" / "devices.toml"
    engine = 'type = "generator"\nname = "engine"\nmarket = "electricity"\nmax_kw = 90\ncost_per_kwh = 0.3\n'
    path.write_text(f"{path.read_text()}[[devices]]\n{engine}min_on_kw = 40\nmin_up_minutes = 60\n")
    run_command("site", "init", root / "cold-store" / "site.toml")
    run_with_site(setup := load_site_setup(root / "cold-store" / "site.toml"), check)
    for interval_count, expected_kw in ((3, 40), (5, 0)):
        time_ms = START_MS + interval_count * INTERVAL_MS
        current = run_with_site(setup, lambda site: get_current(site, "engine"), time_ms)
        assert current == ("local", {"power_kw": expected_kw})
