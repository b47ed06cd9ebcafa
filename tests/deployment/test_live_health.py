"""Trouble in a running district, as its status commands, logs and metrics report it."""

import json
import shutil
import socket
import sys
import time
from contextlib import ExitStack, closing

import pytest
from typer.testing import CliRunner

from gridquorum.cli.main import app
from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.protocol.units import DAY_MS, HOUR_MS, INTERVAL_MS, MINUTE_MS
from tests.deployment import founders
from tests.deployment.founders import create_forecast, run_command
from tests.deployment.processes import TIMEOUT_S, Service, is_listening, wait_until
from tests.deployment.test_meter_service import encode_registers, send_request
from tests.gateway.support import Api

pytestmark = pytest.mark.district


class OffsetService(Service):
    """Its wall clock is the true one plus `offset_ms`."""

    def __init__(self, directory, kind, arguments=None):
        super().__init__(kind, directory)
        self._offset_path = directory / "offset"
        arguments = arguments or [kind, "run", self.config]
        module = [sys.executable, "-m", "tests.deployment.offset_clock", self._offset_path]
        self._command = [*module, *arguments, "--log-format", "json"]
        self.offset_ms = 0
        self.step_clock(0)

    def get_time_ms(self):
        return int(time.time() * 1000) + self.offset_ms

    def step_clock(self, step_ms):
        self.offset_ms += step_ms
        (staged := self._offset_path.with_suffix(".new")).write_text(str(self.offset_ms))
        staged.replace(self._offset_path)

    def get_status(self):
        result = CliRunner().invoke(app, [self.config.stem, "status", str(self.config), "--json"])
        status = json.loads(result.stdout) if result.stdout else {"problems": {"down": ""}}
        assert result.exit_code == bool(status["problems"])
        return status

    def has_logged(self, code):
        return f'"problem": "{code}"' in self._log_path.read_text()


class Validator(OffsetService):
    def __init__(self, directory):
        super().__init__(directory, "validator")


class HttpService(OffsetService):
    def __init__(self, directory, kind, extra_config=""):
        super().__init__(directory, kind)
        self.port, self._token_path = founders.find_free_ports(1)[0], directory / "state/http.token"
        self.config.write_text(f"{self.config.read_text()}{extra_config}[http]\nport = {self.port}\n")

    def send_request(self, path, data=None):
        wait_until(lambda: is_listening(self.port))
        status, body = send_request(self.port, self._token_path.read_text().strip(), path, data)
        assert status < 300, body
        return body


class District:
    """It starts one minute into an interval, so that no roll falls due unless a test steps the clocks."""

    def __init__(self, root, stack):
        self.validators = [Validator(root / f"validator-{index}") for index in range(4)]
        self.grid, self.store = (HttpService(root / name, "site") for name in ("grid", "cold-store"))
        self.meter = HttpService(root / "M-cold-store", "meter", 'state_directory = "state"\n')
        self._port, self._token_path = founders.find_free_ports(1)[0], root / "gateway.token"
        arguments = ["serve", root / "genesis.json", "--key", root / "auditor/auditor.key"]
        self.gateway = OffsetService(root / "auditor", "gateway", [*arguments, "--port", str(self._port)])
        self.services = [*self.validators, self.grid, self.store, self.meter, self.gateway]
        start_ms = read_genesis_file(root / "genesis.json").first_interval * INTERVAL_MS
        self.step_clocks(start_ms + MINUTE_MS - self.grid.get_time_ms())
        for service in self.services:
            stack.callback(service.kill)
        for service in (*self.validators, self.grid, self.store):
            run_command(service.config.stem, "init", service.config)

    def start(self):
        for service in self.services[4:]:
            service.start()
        self.send_forecast(0.5)
        for validator in self.validators:
            validator.start()
        wait_until(lambda: self.store.get_status().get("solve"))
        # A quorum solves without the last one, which would take a later clock step for its true time.
        wait_until(lambda: all(validator.get_status().get("schedule_solve") for validator in self.validators))

    def step_clocks(self, step_ms):
        for service in self.services:
            service.step_clock(step_ms)

    def send_forecast(self, value):
        self.store.send_request("forecast", create_forecast(self.store.get_time_ms() // INTERVAL_MS, value))

    def get_metrics(self):
        wait_until(lambda: is_listening(self._port))
        return Api(f"http://127.0.0.1:{self._port}/", self._token_path.read_text().strip()).get_metrics()

    def wait_for_metric(self, *key):
        """The gateway exports a metric only once it has read its first value."""
        return wait_until(lambda: key in (metrics := self.get_metrics()) and metrics)[key]

    def list_exported_problems(self):
        """Return pairs of the code and the validator, which is None for the district."""
        return {
            (labels[1], labels[3] if len(labels) == 4 else None)
            for (name, *labels), value in self.get_metrics().items()
            if name.endswith("_problem") and value
        }

    def wait_for_district_problem(self, code):
        """Return the validator's message, once every kind of service reports the problem."""
        for service in (self.validators[0], self.store, self.meter):
            wait_for_problem(service, code)
        for service in (self.store, self.meter):
            assert code in service.send_request("status")["problems"]
            text = CliRunner().invoke(app, [service.config.stem, "status", str(service.config)]).stdout
            assert "unhealthy" in text and f"\n{code}: " in text
        wait_until(lambda: (code, None) in self.list_exported_problems() and self.gateway.has_logged(code))
        return self.validators[0].get_status()["problems"][code]

    def wait_until_healthy(self):
        for service in (*self.validators, self.store, self.meter):
            wait_until(lambda service=service: not service.get_status()["problems"])
        wait_until(lambda: not self.list_exported_problems())

    def get_first_set_point(self):
        return self.store.send_request("set-points")["devices"]["lights"][0]


def wait_for_problem(service, code):
    wait_until(lambda: code in service.get_status()["problems"] and service.has_logged(code))


def format_interval_start(time_ms):
    return founders.format_time(time_ms // INTERVAL_MS * INTERVAL_MS / 1000)


@pytest.fixture
def district(root):
    with ExitStack() as stack:
        yield District(root, stack)


def test_clock_steps_are_reported_and_move_nothing(district):
    district.start()
    store, meter, validator = district.store, district.meter, district.validators[0]
    start = format_interval_start(store.get_time_ms())

    district.step_clocks(DAY_MS)
    for service in (*district.validators[:3], store, meter):
        service.kill()
        service.start()
    for service in (validator, store, meter):
        wait_for_problem(service, "clock_step")
    wait_until(lambda: ("clock_step", "validator-0") in district.list_exported_problems())
    meter.send_request("registers", encode_registers(1000))
    wait_until(lambda: meter.get_status()["saved_height"])
    assert meter.get_status()["rejection"] is None
    block_time_ms = 1000 * district.wait_for_metric("gridquorum_block_timestamp_seconds")
    assert format_interval_start(block_time_ms) == district.get_first_set_point()["start"] == start
    district.step_clocks(-DAY_MS)
    district.wait_until_healthy()

    # A step that is followed at once, until the validators contradict it.
    for service in (store, meter, validator):
        service.step_clock(INTERVAL_MS)
        wait_for_problem(service, "clock_skew")
    wait_until(lambda: district.get_first_set_point()["start"] == start)
    for service in (store, meter, validator):
        service.step_clock(-INTERVAL_MS)
    district.wait_until_healthy()

    # The same step on all machines leaves the ledger ahead, and it goes on solving.
    solve = store.get_status()["solve"]
    district.step_clocks(INTERVAL_MS)
    solve = wait_until(lambda: (latest := store.get_status()["solve"]) > solve and latest)
    district.step_clocks(-INTERVAL_MS)
    assert "15 min ahead" in district.wait_for_district_problem("ledger_time_ahead")
    # Set-points are served once they are on disk. The ledger stays ahead far beyond this timeout.
    wait_until(lambda: district.get_first_set_point()["start"] == start, timeout_s=5)
    district.send_forecast(0.9)
    wait_until(lambda: store.get_status()["solve"] > solve)


def test_site_that_starts_on_a_slow_clock_uses_the_validators_time(district):
    district.start()
    store, meter = district.store, district.meter
    start = format_interval_start(store.get_time_ms())
    for service in (store, meter):
        service.kill()
        (service.config.parent / "state/clock.json").unlink()
        service.step_clock(-2 * HOUR_MS)
        service.start()
        wait_for_problem(service, "clock_skew")
    wait_until(lambda: district.get_first_set_point()["start"] == start)
    meter.send_request("registers", encode_registers(1000))
    assert wait_until(lambda: meter.get_status()["last_sample_time"]) > start
    for service in (store, meter):
        service.step_clock(2 * HOUR_MS)
    district.wait_until_healthy()


def test_halt_failed_solve_and_stale_schedule_are_reported(district):
    district.start()
    district.step_clocks(3 * MINUTE_MS)
    district.wait_until_healthy()
    for validator in district.validators[2:]:
        validator.kill()
    assert "validator status" in district.wait_for_district_problem("halted")
    district.step_clocks(INTERVAL_MS)
    district.wait_for_district_problem("schedule_stale")
    for validator in district.validators[2:]:
        validator.start()
    district.wait_until_healthy()

    # The grid connection can no longer supply the cold store.
    devices_path = district.grid.config.parent / "devices.toml"
    for max_import_kw in (1, 2000):
        district.grid.kill()
        devices = founders.GRID_DEVICES.replace("max_import_kw = 2000", f"max_import_kw = {max_import_kw}")
        devices_path.write_text(devices)
        district.grid.start()
        wait_until(lambda: district.grid.get_status().get("is_connected"))
        district.step_clocks(INTERVAL_MS)
        if max_import_kw == 1:
            assert "a shortage of" in district.wait_for_district_problem("solve_failed")
            district.validators[0].kill()
            district.validators[0].start()
            wait_for_problem(district.validators[0], "solve_failed")
    district.wait_until_healthy()


def test_unreachable_port_and_duplicate_key_are_reported(district, root):
    first, *_, last = district.validators
    last.config.write_text(founders.VALIDATOR_CONFIG.replace("127.0.0.1", "127.0.0.2"))
    district.start()
    wait_for_problem(last, "port_unreachable")

    def count_reporting_peers():
        peers = district.validators[:3]
        return sum(peer.get_status()["unreachable_validators"] == ["validator-3"] for peer in peers)

    # The probes of f + 1 peers suffice for that problem, so the third may still be in progress.
    wait_until(lambda: count_reporting_peers() == 3)
    assert district.wait_for_metric("gridquorum_validator_up", "validator-3") == 0

    last.stop()
    ignore = shutil.ignore_patterns("*.sock", "log")
    shutil.copytree(last.config.parent, root / "standby", ignore=ignore)
    last.config.write_text(founders.VALIDATOR_CONFIG)
    last.start()
    district.wait_until_healthy()
    standby = Validator(root / "standby")
    standby.step_clock(last.offset_ms)
    with ExitStack() as stack:
        stack.callback(standby.kill)
        standby.start()
        for validator in (last, standby):
            wait_for_problem(validator, "duplicate_key")
        wait_until(
            lambda: "the other one answers" in standby.get_status()["problems"].get("duplicate_key", "")
        )
        for _ in range(20):
            assert not standby.get_status()["is_voting"]
            time.sleep(0.25)
        wait_until(lambda: first.get_status()["duplicated_validators"] == ["validator-3"])
        wait_until(lambda: ("duplicate_key", "validator-3") in district.list_exported_problems())


@pytest.mark.parametrize("index", [0, 4, 6], ids=["validator", "site", "meter"])
def test_service_tells_systemd_that_it_is_ready_and_alive(district, root, monkeypatch, index):
    with closing(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)) as manager:
        manager.bind("")
        manager.settimeout(TIMEOUT_S)
        monkeypatch.setenv("NOTIFY_SOCKET", "@" + manager.getsockname()[1:].decode())
        monkeypatch.setenv("WATCHDOG_USEC", "400000")
        service = district.services[index]
        service.start()
        wait_until(lambda: manager.recv(64) == b"READY=1")
        assert is_listening(
            service.port if index else read_genesis_file(root / "genesis.json").validators[0].port
        )
        assert [manager.recv(64) for _ in range(3)] == [b"WATCHDOG=1"] * 3
