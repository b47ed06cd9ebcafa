"""`gridquorum meter run` as a process, with real validators and a real broker."""

import asyncio
import datetime
import json
import time
import urllib.error
import urllib.request
from contextlib import ExitStack, closing

import pytest

from gridquorum.config.cards import read_meter_card
from gridquorum.config.client_config import read_client_config
from gridquorum.health.clock import BootClock
from gridquorum.meter.gateway import accept_registers, run_meter
from gridquorum.meter.service import MeterService
from gridquorum.network import SystemClock
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, Reading
from gridquorum.protocol.units import DAY_MS, INTERVAL_MS, MINUTE_MS
from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.deployment.processes import (
    Broker,
    Equipment,
    Service,
    is_listening,
    requires_mosquitto,
    wait_until,
)
from tests.deployment.replicas import create_reader, read_blocks
from tests.deployment.test_live_district import wait_until_healthy
from tests.equipment.devices import ModbusServer, create_meter_model, create_sunspec_image


def encode_registers(drawn_wh, time_s=None, **changes):
    message = {"electricity_drawn_wh": drawn_wh, "electricity_supplied_wh": 0, "heat_drawn_wh": 0}
    if time_s is not None:
        message["time"] = datetime.datetime.fromtimestamp(time_s, datetime.UTC).isoformat()
    return json.dumps({**message, "heat_supplied_wh": 0, **changes}).encode()


def send_request(port, token, path, data=None):
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}/{path}", data, {"Authorization": f"Bearer {token}"}
    )
    try:
        with urllib.request.urlopen(request) as response:
            return response.status, json.loads(response.read() or b"null")
    except urllib.error.HTTPError as error:
        with error:
            return error.code, json.load(error)


def load_credentials(config_path):
    return read_client_config(config_path).load_credentials(config_path)


async def read_saved_readings(root, min_height):
    with closing(create_reader(root, "auditor/auditor.key")) as reader:
        blocks = await read_blocks(reader, min_height)
    entries = {entry.digest: entry for block in blocks for entry in block.entries}
    return [entry.payload for entry in entries.values() if isinstance(entry.payload, Reading)]


@pytest.mark.district
@requires_mosquitto
def test_readings_by_http_and_mqtt_survive_a_crash_and_reach_the_ledger(root):
    broker_port, port = founders.find_free_ports(2)
    broker, meter = Broker(root, broker_port), Service("meter", root / "M-cold-store")
    tables = f'state_directory = "state"\n[http]\nport = {port}\n[mqtt]\nport = {broker_port}\n'
    meter.config.write_text(f'{meter.config.read_text()}\n{tables}topic_prefix = "gridquorum"\n')
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]
    with ExitStack() as stack:
        for service in (broker, meter, *validators):
            stack.callback(service.kill)
        broker.start()
        equipment = stack.enter_context(closing(Equipment(broker_port)))
        meter.start()
        wait_until(lambda: is_listening(port))
        token = (root / "M-cold-store/state/http.token").read_text().strip()
        assert send_request(port, "wrong", "registers", encode_registers(1))[0] == 401
        # 36 kW, and 360 kW from second 20 on.
        start_s = int(time.time()) - 40
        for second in range(30):
            data = encode_registers(10 * second + 90 * max(second - 20, 0), start_s + second)
            assert send_request(port, token, "registers", data) == (204, None)
        queued_count = send_request(port, token, "status")[1]["queued_reading_count"]
        assert 4 <= queued_count <= 8
        meter.kill()
        wait_until(lambda: equipment.outputs.get("status", 0) is None)
        meter.start()
        wait_until(lambda: equipment.get_status("queued_reading_count") == queued_count)
        assert equipment.send_input("registers", encode_registers(1500)) is None
        for validator in validators:
            run_command("validator", "init", validator.config)
            validator.start()
        wait_until(lambda: equipment.get_status("queued_reading_count") == 0)
        assert equipment.get_status("saved_height") and equipment.get_status("rejection") is None
        readings = asyncio.run(read_saved_readings(root, equipment.get_status("saved_height")))
        assert meter.stop() == 0
    readings.sort(key=lambda reading: reading.sequence)
    assert [reading.sequence - readings[0].sequence for reading in readings] == list(range(queued_count + 1))
    earlier, later, last = readings[-3:]
    assert (later.registers_wh[0] - earlier.registers_wh[0]) / (later.time_ms - earlier.time_ms) == 0.1
    assert last.registers_wh[0] == 1500


def test_reading_of_the_command_ends_the_correction_of_earlier_times(root, service):
    service, clock = service
    clock.time_ms = round(1000 * time.time()) - 5 * MINUTE_MS
    service.add_sample(None, (1000, 0, 0, 0))
    founders.sign_reading(root, "M-cold-store", 1001)
    paths, clock.time_ms = set((root / "M-cold-store/readings").iterdir()), clock.time_ms + 9 * MINUTE_MS
    card = read_meter_card(root / "M-cold-store/M-cold-store.meter.card")
    credentials = load_credentials(root / "M-cold-store/meter.toml")
    MeterService(credentials, root / "M-cold-store/meter.key", clock, card).confirm_clock()
    assert set((root / "M-cold-store/readings").iterdir()) == paths != set()


class LaggingClock(BootClock):
    def get_time_ms(self):
        return super().get_time_ms() - 5 * MINUTE_MS


@pytest.mark.district
def test_reading_of_a_wrong_clock_reaches_the_ledger_with_its_true_time(root):
    meter, (port,) = Service("meter", root / "M-cold-store"), founders.find_free_ports(1)
    meter.config.write_text(f"{meter.config.read_text()}[http]\nport = {port}\n")
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]

    def sign_offline_and_submit():
        wait_until(lambda: is_listening(port))
        token = (root / "M-cold-store/http.token").read_text().strip()
        start_ms = 1000 * time.time()
        assert send_request(port, token, "registers", encode_registers(1500)) == (204, None)
        end_ms = 1000 * time.time()
        for validator in validators:
            run_command("validator", "init", validator.config)
            validator.start()
        wait_until(lambda: send_request(port, token, "status")[1]["saved_height"])
        return start_ms, end_ms, send_request(port, token, "status")[1]["saved_height"]

    async def run_service():
        task = asyncio.create_task(run_meter(meter.config, LaggingClock()))
        try:
            start_ms, end_ms, height = await asyncio.to_thread(sign_offline_and_submit)
        finally:
            task.cancel()
        (reading,) = await read_saved_readings(root, height)
        assert start_ms - MAX_CLOCK_SKEW_MS < reading.time_ms < end_ms + MAX_CLOCK_SKEW_MS

    with ExitStack() as stack:
        for validator in validators:
            stack.callback(validator.kill)
        asyncio.run(run_service())


@pytest.mark.district
def test_command_submits_its_reading_with_the_validators_time(root, monkeypatch):
    validators, time_ns = (
        [Service("validator", root / f"validator-{index}") for index in range(4)],
        time.time_ns,
    )
    with ExitStack() as stack:
        for validator in validators:
            stack.callback(validator.kill)
            run_command("validator", "init", validator.config)
            validator.start()
        for validator in validators:
            wait_until_healthy(validator)
        start_ms = 1000 * time.time()
        with monkeypatch.context() as patch:
            patch.setattr(time, "time_ns", lambda: time_ns() - 30 * MINUTE_MS * 1_000_000)
            assert BootClock().get_time_ms() < start_ms - 29 * MINUTE_MS
            output = founders.sign_reading(root, "M-cold-store", 1500, "--submit")
        (reading,) = asyncio.run(read_saved_readings(root, int(output.split()[-1])))
    assert start_ms - MAX_CLOCK_SKEW_MS < reading.time_ms < 1000 * time.time() + MAX_CLOCK_SKEW_MS


def test_service_polls_its_meter_and_signs_no_value_that_is_not_available(root):
    meter, (port,) = Service("meter", root / "M-cold-store"), founders.find_free_ports(1)
    server = ModbusServer(holding=create_sunspec_image(create_meter_model(2**32 - 1, 7, exponent=1)))
    device = f'type = "sunspec"\nhost = "127.0.0.1"\nport = {server.link["port"]}\nperiod_s = 0.1\n'
    meter.config.write_text(f"{meter.config.read_text()}[http]\nport = {port}\n[electricity]\n{device}")
    with server, ExitStack() as stack:
        stack.callback(meter.kill)
        meter.start()
        wait_until(lambda: is_listening(port))
        token = (root / "M-cold-store/http.token").read_text().strip()

        def get_status():
            return send_request(port, token, "status")[1]

        wait_until(lambda: "device_data" in get_status()["problems"])
        assert send_request(port, token, "registers", encode_registers(1))[0] == 400
        assert get_status()["last_sample_time"] is None
        server.holding |= create_sunspec_image(create_meter_model(500, 7, exponent=1))
        wait_until(lambda: get_status()["queued_reading_count"])
        assert "device_data" not in get_status()["problems"]
        assert meter.stop() == 0
    readings = [parse_entry(path.read_bytes()).payload for path in (root / "M-cold-store/readings").iterdir()]
    assert {tuple(reading.registers_wh) for reading in readings} == {(5000, 70, 0, 0)}


class ManualClock:
    time_ms = 2_000_000 * INTERVAL_MS

    def get_time_ms(self):
        return self.time_ms

    def get_monotonic_ms(self):
        return 0


@pytest.fixture
def service(root):
    credentials = load_credentials(root / "M-cold-store/meter.toml")
    clock = ManualClock()
    card = read_meter_card(root / "M-cold-store/M-cold-store.meter.card")
    return MeterService(credentials, root / "M-cold-store/meter.key", clock, card), clock


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (b'{"electricity_drawn_wh": 1}', "electricity_supplied_wh"),
        (encode_registers(1, heat_drawn_kwh=2), "heat_drawn_kwh"),
        (encode_registers(-1), "electricity_drawn_wh"),
        (encode_registers("unavailable"), "electricity_drawn_wh"),
        (encode_registers(1, ManualClock.time_ms / 1000 + 3600), r"\+3,600 s"),
        (b"12345", "object|table"),
    ],
)
def test_invalid_message_names_its_cause_and_queues_nothing(service, data, expected):
    with pytest.raises(InputError, match=expected):
        accept_registers(service[0].add_sample, "test", data, rating_w=(1, 1))
    assert service[0].get_status().queued_reading_count == 0


def test_clock_that_was_a_day_ahead_does_not_block_later_readings(root, service):
    service, clock = service
    for offset_ms in (0, DAY_MS, 60_000):
        clock.time_ms = ManualClock.time_ms + offset_ms
        service.add_sample(None, [5, 0, 0, 0])
    paths = sorted((root / "M-cold-store/readings").iterdir())
    times_ms = [parse_entry(path.read_bytes()).payload.time_ms - ManualClock.time_ms for path in paths]
    assert times_ms == [0, 60_000, DAY_MS]


def test_config_without_an_input_is_refused(root):
    with pytest.raises(InputError, match=r"add \[http\] or \[mqtt\]"):
        asyncio.run(run_meter(root / "M-cold-store/meter.toml", SystemClock()))
