"""A live site under bursts of inputs, slow disks, edited device files and missed schedules."""

import asyncio
import dataclasses
import json
import os
import shutil
import threading
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from paho.mqtt.client import MQTTMessage

from gridquorum.cli.site import _load_setup
from gridquorum.client import ReadError, VerifiedRow
from gridquorum.local_io.config import HttpConfig, MqttConfig
from gridquorum.local_io.http import load_certificate
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.protocol.keys import SigningKey
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.records import read_site_record, write_site_record
from gridquorum.site.live import inbox as inbox_module
from gridquorum.site.live import ledger_reads
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.live.file_gateway import FileGateway
from gridquorum.site.live.messages import InputKind
from gridquorum.site.live.mqtt_gateway import MqttGateway
from gridquorum.site.live.service import initialize_site
from tests.client.fake_ledger import FIRST_INTERVAL, FakeLedger, create_genesis
from tests.deployment import founders
from tests.deployment.founders import create_forecast, format_time
from tests.deployment.test_live_site import (
    NOW,
    START,
    START_MS,
    get_current,
    run_with_site,
    send,
    send_forecast,
    setup,
)
from tests.deployment.test_mqtt import write_certificate
from tests.network.support import run_in_loop, wait_until
from tests.site.test_agent import create_core, open_round, publish_row

__all__ = ["setup"]

OVERRIDE = {"device": "freezer", "controls_kw": {"power_kw": 0}, "until": format_time(START_MS / 1000 + 3600)}
OVERRIDE_END = {"device": "freezer", "controls_kw": None}


def run_with_inbox(root, setup, check):
    async def run(site):
        send_forecast(site)
        await check(site, FileGateway(site, root / "exchange"), root / "exchange" / "inbox")

    run_with_site(setup, run)


def write_input(path, data):
    path.with_suffix(".tmp").write_bytes(data if isinstance(data, bytes) else json.dumps(data).encode())
    path.with_suffix(".tmp").rename(path)


@pytest.mark.parametrize("end_modified_s", [1, 0])
def test_files_with_equal_times_are_applied_in_the_order_of_their_numbers(
    root, setup, monkeypatch, end_modified_s
):
    list_files = inbox_module.Inbox._list_files
    monkeypatch.setattr(
        inbox_module.Inbox,
        "_list_files",
        lambda inbox: [item._replace(arrival_ns=1) for item in list_files(inbox)],
    )

    async def check(site, gateway, inbox):
        for name, message in (("override-9", OVERRIDE), ("override-10", OVERRIDE_END)):
            write_input(inbox / name, message)
            os.utime(inbox / name, (1, end_modified_s if message is OVERRIDE_END else 1))
        for _ in range(2):
            await gateway.scan_inbox()
        assert (get_current(site, "freezer")[0], list(inbox.iterdir())) == ("local", [])

    run_with_inbox(root, setup, check)


def test_file_without_a_kind_is_reported_until_an_input_is_accepted(root, setup, caplog):
    async def check(site, gateway, inbox):
        for name, kinds in (("1-override", ["file"]), ("override-1", [])):
            write_input(inbox / name, OVERRIDE)
            for _ in range(2):
                await gateway.scan_inbox()
            assert list(site.get_status().input_errors) == kinds
        assert "1-override: the name must begin with" in caplog.text

    run_with_inbox(root, setup, check)


def test_prepared_file_counts_from_its_arrival_and_not_from_its_modification(root, setup):
    async def check(site, gateway, inbox):
        write_input(root / "end.json", OVERRIDE_END)
        os.utime(root / "end.json", (1, 1))
        write_input(inbox / "override-start", OVERRIDE)
        await asyncio.sleep(0.02)
        (root / "end.json").rename(inbox / "override-end")
        for _ in range(2):
            await gateway.scan_inbox()
        assert (get_current(site, "freezer")[0], list(inbox.iterdir())) == ("local", [])

    run_with_inbox(root, setup, check)


def test_file_that_is_replaced_between_all_scans_is_taken(root, setup):
    async def check(site, gateway, inbox):
        for _ in range(3):
            await asyncio.sleep(0.02)
            write_input(inbox / "state.json", {"device": "freezer", "time": NOW, "temperature_c": -12})
            await gateway.scan_inbox()
        assert get_current(site, "freezer") == ("hard_limit", {"power_kw": 300})

    run_with_inbox(root, setup, check)


def test_file_that_replaces_one_in_progress_is_kept_even_with_an_equal_time(root, setup, monkeypatch):
    async def check(site, gateway, inbox):
        def accept_and_replace(*arguments):
            accept_input(*arguments)
            write_input(inbox / "override.json", OVERRIDE_END)
            os.utime(inbox / "override.json", (1, 1))

        write_input(inbox / "override.json", OVERRIDE)
        os.utime(inbox / "override.json", (1, 1))
        accept_input, site.accept_input = site.accept_input, accept_and_replace
        for _ in range(2):
            await gateway.scan_inbox()
        site.accept_input = accept_input
        for _ in range(3):
            await gateway.scan_inbox()
        assert (get_current(site, "freezer")[0], list(inbox.iterdir())) == ("local", [])

    run_with_inbox(root, setup, check)


def test_refused_file_may_have_any_name(root, setup):
    async def check(site, gateway, inbox):
        for name in (b"state_K\xfchlraum.json", b"state" + 250 * b"x"):
            (inbox / os.fsdecode(name)).write_text("{")
            for _ in range(2):
                await gateway.scan_inbox()
            assert name[:7] in site.get_status().input_errors["state"].encode()
        assert list(inbox.iterdir()) == []

    run_with_inbox(root, setup, check)


def test_restarted_agent_serves_its_set_points_before_its_first_write(setup):
    def start(site):
        send_forecast(site)
        send(site, "override", **OVERRIDE)
        return site.set_points

    before = run_with_site(setup, start)
    assert run_with_site(setup, lambda site: site.saved_set_points) == before


def test_burst_of_inputs_shares_its_computations_and_writes(setup, monkeypatch):
    times_ms, compute_set_points = [], Controller.compute_set_points

    def count_computation(controller, time_ms):
        times_ms.append(time_ms)
        return compute_set_points(controller, time_ms)

    async def check(site):
        await site.save_input(InputKind.FORECAST, "test", create_forecast(START, 0.5))
        monkeypatch.setattr(Controller, "compute_set_points", count_computation)
        state = json.dumps({"device": "freezer", "time": NOW, "temperature_c": -17}).encode()
        await asyncio.gather(*(site.save_input(InputKind.STATE, "test", state) for _ in range(50)))
        assert (site.saved_set_points.devices["freezer"][0].source, len(times_ms)) == ("hard_limit", 1)

    run_with_site(setup, check)


def test_forecast_is_synced_off_the_event_loop(setup, monkeypatch):
    threads, sync_file = set(), os.fsync

    async def check(site):
        monkeypatch.setattr(
            os, "fsync", lambda file: threads.add(threading.current_thread()) or sync_file(file)
        )
        await site.save_input(InputKind.FORECAST, "test", create_forecast(START, 0.5))
        assert threads and threading.current_thread() not in threads
        assert (setup.state_directory / "forecast.json").exists()

    run_with_site(setup, check)


def test_edited_devices_wait_for_their_columns_while_the_others_keep_their_set_points(setup):
    def start(site):
        assert list(site.get_status().problems) == ["no_forecast"]
        send_forecast(site)
        send(site, "override", **OVERRIDE)
        assert site.get_status().problems == {}
        return site.set_points

    def check(site):
        assert site.saved_set_points == before
        assert "'new', 'sun'" in site.get_status().problems["no_forecast"]
        rows = create_forecast(START, 0.25).decode().splitlines()
        rows = [rows[0].replace("base", "new,sun"), *(f"{row},0.5" for row in rows[1:])]
        site.accept_input(InputKind.FORECAST, "test", "\n".join(rows).encode())
        assert get_current(site, "lights") == ("local", {"power_kw": 60})
        assert get_current(site, "freezer")[0] == "override"
        assert (len(site.set_points.devices), site.get_status().problems) == (4, {})

    before = run_with_site(setup, start)
    roof = '[[devices]]\nname = "roof"\ntype = "pv"\npeak_kw = 20\nprofile = "sun"\n'
    devices = founders.STORE_DEVICES.replace('"base"', '"new"')
    (setup.config_path.parent / "devices.toml").write_text(f"{devices}\n{roof}")
    run_with_site(load_site_setup(setup.config_path), check)


@pytest.mark.parametrize(
    ("kind", "fields", "expected_kw"),
    [
        ("state", {"time": NOW, "in_service": False}, 0),
        (
            "state",
            {"time": NOW, "in_service": False, "expected_return": format_time(START_MS / 1000 + 60)},
            60,
        ),
        ("override", {"controls_kw": {"power_kw": 7}, "until": OVERRIDE["until"]}, 7),
    ],
)
def test_device_without_a_stored_definition_keeps_its_inputs_until_its_column_arrives(
    setup, kind, fields, expected_kw
):
    def start(site):
        send_forecast(site)
        send(site, kind, device="lights", **fields)

    def check(site):
        site.accept_input(InputKind.FORECAST, "test", create_forecast(START, 0.25).replace(b"base", b"new"))
        assert get_current(site, "lights")[1] == {"power_kw": expected_kw}

    run_with_site(setup, start)
    record = read_site_record(setup.state_directory)
    for device in record.devices.values():
        device.definition = None  # As in a record of 0.2.0.
    write_site_record(setup.state_directory, record)
    (setup.config_path.parent / "devices.toml").write_text(founders.STORE_DEVICES.replace('"base"', '"new"'))
    edited = load_site_setup(setup.config_path)
    assert "lights" not in run_with_site(edited, lambda site: site.set_points.devices, START_MS + 1_000_000)
    run_with_site(edited, check, START_MS + 1_000_000)


@pytest.mark.parametrize(
    ("inputs", "queued_count", "expected_source"),
    [
        pytest.param([OVERRIDE_END, OVERRIDE], 1, "local", id="new end with a reused identifier"),
        pytest.param([OVERRIDE_END | {"id": "a"}, OVERRIDE | {"id": "b"}], 1, "override", id="repeated end"),
        ([OVERRIDE_END | {"id": "a"}, OVERRIDE], 1, "override"),
        ([OVERRIDE | {"id": "a"}, OVERRIDE_END | {"id": "a"}], 1, "local"),
        ([OVERRIDE | {"id": "a"}, OVERRIDE_END], 0, "local"),
        ([OVERRIDE_END, OVERRIDE], 2, "override"),
        ([OVERRIDE_END, OVERRIDE_END, OVERRIDE], 3, "override"),
        ([OVERRIDE_END, OVERRIDE, OVERRIDE_END], 2, "local"),
        ([OVERRIDE, OVERRIDE_END], 1, "local"),
    ],
)
def test_overrides_that_a_restored_broker_has_queued(setup, inputs, queued_count, expected_source):
    async def check(site):
        send_forecast(site)
        session = MqttGateway(site, MqttConfig())._session
        for items in (inputs, inputs[:queued_count]):
            session._deliveries.record_connection(has_session=True)
            for packet_id, item in enumerate(items, 1):
                message = MQTTMessage(packet_id, b"gridquorum/in/override")
                message.qos, message.payload = 1, json.dumps(item).encode()
                await session._confirm_messages([(message, session._apply_message(message))])
        assert get_current(site, "freezer")[0] == expected_source

    run_with_site(setup, check)


def test_mqtt_session_outlasts_the_bidding_key(setup):
    async def get_client_identifier(site):
        identifier = MqttGateway(site, MqttConfig())._session._client._client_id
        await site.wait_until_saved()
        return identifier

    rotated = dataclasses.replace(setup, key=SigningKey.generate())
    expected = f"gridquorum{setup.key.public_key[:6].hex()}".encode()
    assert [run_with_site(item, get_client_identifier) for item in (setup, rotated)] == [expected] * 2


# A key that is not in the genesis gets an InputError if no validator answers.
@pytest.mark.parametrize("error_type", [None, ServiceError, InputError])
def test_agent_starts_within_its_card_while_a_higher_limit_awaits_approval(setup, monkeypatch, error_type):
    def read_members(*_):
        if error_type:
            raise error_type("no validator answers")
        return setup.members

    monkeypatch.setattr("gridquorum.cli.site.read_members", read_members)
    path = setup.config_path.parent / "devices.toml"
    path.write_text(founders.STORE_DEVICES.replace("900", "950"))
    raised = _load_setup(setup.config_path)
    assert raised.specification == setup.specification
    assert "raise-limit" in run_with_site(raised, lambda site: site.get_status().warnings[0])
    path.write_text(founders.STORE_DEVICES.replace("900", "850"))
    with pytest.raises(InputError, match="differs from the card"):
        _load_setup(setup.config_path)


@pytest.mark.parametrize(("cell", "expected_kw"), [("0.5", 120), ("9999", 60), ("n/a", 60)])
def test_first_forecast_applies_to_the_current_interval_if_its_value_is_valid(setup, cell, expected_kw):
    def check(site):
        data = create_forecast(START, 0.25).replace(b"0.25", cell.encode(), 1)
        site.accept_input(InputKind.FORECAST, "test", data)
        assert get_current(site, "lights") == ("local", {"power_kw": expected_kw})

    run_with_site(setup, check)


def test_small_changes_of_the_forecast_add_up_to_a_solve(setup):
    def check(site):
        send_forecast(site)
        site._controller.freeze_inputs()
        for value, needs_solve in ((0.52, False), (0.54, True)):
            send_forecast(site, value)
            assert site._controller.record.needs_solve == needs_solve

    run_with_site(setup, check)


def test_init_with_a_new_bidding_key_keeps_the_inputs(setup):
    run_with_site(setup, lambda site: (send_forecast(site), send(site, "override", **OVERRIDE)))
    key = SigningKey(bytes(32))
    setup.members.site_signers[setup.index].add(key.public_key)
    initialize_site(new_setup := dataclasses.replace(setup, key=key))
    assert run_with_site(setup, lambda site: get_current(site, "freezer")[0]) == "override"
    for other in (new_setup, dataclasses.replace(setup, index=1 - setup.index, key=SigningKey(b"1" * 32))):
        with pytest.raises(InputError, match="already initialized"):
            initialize_site(other)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_state_that_root_initializes_belongs_to_the_service(setup):
    directory = setup.state_directory
    shutil.rmtree(directory)
    os.chown(directory.parent, 1234, 1235)
    initialize_site(setup)
    assert {path.stat().st_uid for path in (directory, *directory.iterdir())} == {1234}


def test_site_that_stays_held_is_not_healthy(setup, monkeypatch):
    def check(site):
        send_forecast(site)
        ledger = FakeLedger(create_genesis([1] * 4))
        ledger.open_round()
        header, row = publish_row(ledger)
        site._record_adoption(site._controller.planner, VerifiedRow(header, row))
        assert site.get_status().problems == {}
        monkeypatch.setattr("gridquorum.site.live.site.MAX_HELD_MS", -1)
        assert list(site.get_status().problems) == ["site_held"]
        site._record_adoption(site._controller.planner, VerifiedRow(header, replace(row, round=3)))
        assert site.get_status().problems == {}

    run_with_site(setup, check)


def test_tls_key_that_others_can_read_is_refused(tmp_path):
    write_certificate(tmp_path, "127.0.0.1")
    (tmp_path / "broker.key").chmod(0o644)
    config = HttpConfig(certificate="broker.crt", private_key="broker.key")
    with pytest.raises(InputError, match="mode 0644"):
        load_certificate(config, tmp_path / "site.toml")


class FakeReader:
    """It has the rows of `publish_row`."""

    def __init__(self):
        self.rows, self.is_reachable = [], True

    async def read_own_row(self, height):
        if not self.is_reachable:
            raise ReadError("timed out")
        header, row = [item for item in self.rows if item[0].outcome.schedule.height <= height][-1]
        return SimpleNamespace(value=(None, row), proof=SimpleNamespace(header=header))

    def close(self):
        pass


@run_in_loop
async def test_agent_reads_the_schedule_that_it_has_missed(monkeypatch):
    ledger, reader, changed = FakeLedger(create_genesis([1] * 4)), FakeReader(), asyncio.Event()
    core = create_core(ledger)
    for offset in (0, 0, 1, 1):
        ledger.first_interval = FIRST_INTERVAL + offset
        open_round(ledger)
        reader.rows.append(publish_row(ledger))
    for index in (0, 3):
        core.adopt_row(*reader.rows[index])
    monkeypatch.setattr(ledger_reads, "Reader", lambda *_: reader)
    monkeypatch.setattr(ledger_reads, "RETRY_DELAY_S", 0.01)
    reads = ledger_reads.LedgerReads(None, 0, None)
    agent = SimpleNamespace(core=core, client=SimpleNamespace(verifier=None, header=None))
    reader.is_reachable = False
    changed.set()
    with closing(SimpleNamespace(close=asyncio.create_task(reads.run(agent, changed)).cancel)):
        await wait_until(lambda: reads.problems)
        reader.is_reachable = True
        await wait_until(lambda: not reads.problems)
    assert ([item.solve for item in core.controller.record.commitments], reads.problems) == ([2, 4], [])
