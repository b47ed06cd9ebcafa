"""A meter's service and `meter probe` with simulated devices."""

import asyncio
import importlib.util
import json
from decimal import Decimal
from types import SimpleNamespace

import msgspec
import pytest
import tomli_w

from gridquorum.equipment.config import DeviceConfig
from gridquorum.equipment.driver import DeviceError, Snapshot
from gridquorum.meter.gateway import accept_registers, run_meter
from gridquorum.meter.polling import SampleAssembler
from gridquorum.network import SystemClock
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import MeterCard
from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.equipment.devices import (
    ModbusServer,
    create_common_model,
    create_meter_model,
    create_sunspec_image,
)

SUNSPEC = {"type": "sunspec", "host": "127.0.0.1"}
POINT = {"address": 0, "data_type": "uint32"}
MODBUS = {**SUNSPEC, "type": "modbus", "points": {"drawn_wh": POINT, "absent": ["supplied_wh"]}}


def write_config(directory, **tables):
    path = directory / "meter.toml"
    path.write_text(tomli_w.dumps({"genesis": "../genesis.json", "key": "meter.key", **tables}))
    return path


def create_snapshot(drawn_wh, supplied_wh=0):
    return Snapshot({"drawn_wh": drawn_wh and Decimal(drawn_wh), "supplied_wh": Decimal(supplied_wh)}, {})


def create_assembler(*markets):
    clock, samples = SimpleNamespace(time_ms=0), []
    clock.get_monotonic_ms = lambda: clock.time_ms
    card = MeterCard.create("M", bytes(32), (1000, 1000), (1,) * 4, (1000, 1000, 60_000, 60_000))
    configs = dict.fromkeys(markets, msgspec.convert(MODBUS, DeviceConfig))
    return SampleAssembler(configs, card, clock, lambda _, values: samples.append(values)), clock, samples


@pytest.mark.parametrize(("market", "expected"), [("electricity", [5, 6, 0, 0]), ("heat", [0, 0, 5, 6])])
def test_market_without_a_device_has_registers_of_zero(market, expected):
    assembler, _, samples = create_assembler(market)
    assembler.add_snapshot(market, create_snapshot("5.4", "5.6"))
    assert samples == [expected]


@pytest.mark.parametrize("value", [None, 2**32 - 1, -1, "1e30"])
def test_unusable_register_makes_no_sample(value):
    assembler, _, samples = create_assembler("electricity")
    with pytest.raises(DeviceError, match="`drawn_wh` is"):
        assembler.add_snapshot("electricity", create_snapshot(value))
    assert samples == []


def test_heat_registers_are_signed_only_within_their_cards_update_time():
    assembler, clock, samples = create_assembler("electricity", "heat")
    assembler.add_snapshot("electricity", create_snapshot(1))
    assembler.add_snapshot("heat", create_snapshot(9))
    for clock.time_ms in (2, 60_000, 60_001):
        assembler.add_snapshot("electricity", create_snapshot(clock.time_ms))
    assert samples == [[2, 0, 9, 0], [60_000, 0, 9, 0]]


def test_message_may_omit_only_the_registers_of_an_unrated_market():
    samples, data = [], json.dumps({"electricity_drawn_wh": 5, "electricity_supplied_wh": 0}).encode()
    accept_registers(lambda _, values: samples.append(values), "test", data, rating_w=(1000, 0))
    assert samples == [[5, 0, 0, 0]]
    with pytest.raises(InputError, match="missing key `heat_drawn_wh`"):
        accept_registers(samples.append, "test", data, rating_w=(1000, 1000))


def test_probe_prints_values_and_escapes_the_devices_text(tmp_path):
    image = create_sunspec_image(create_common_model(b"A\x1b[2J\nB"), create_meter_model(5_060_000, 0))
    with ModbusServer(holding=image) as server:
        path = write_config(tmp_path, electricity={"type": "sunspec", "timeout_s": 30, **server.link})
        lines = run_command("meter", "probe", path).splitlines()
        assert {r"  manufacturer: 'A\x1b[2J\nB'", "  drawn_wh: 5,060,000", "  power_w: -15,000"} <= set(lines)
        server.holding |= create_sunspec_image(create_common_model(), create_meter_model(5, 5, -0x8000))
        output = run_command("meter", "probe", path, exit_code=1)
    assert "drawn_wh: not available" in output and "device_data" in output


@pytest.mark.parametrize(
    ("table", "expected"),
    [
        ({**SUNSPEC, "type": "mbus"}, "expected one of modbus, sunspec, p1"),
        ({"type": "sunspec"}, "either `host` or `serial_port`"),
        ({"type": "sunspec", "serial_port": "COM3"}, "is not a path"),
        ({**SUNSPEC, "type": "p1"}, "needs `port`"),
        ({**SUNSPEC, "rtu_over_tcp": True, "unit_id": 0}, "broadcast"),
        ({**MODBUS, "points": {"drawn_wh": POINT}}, "needs `supplied_wh`"),
        ({**MODBUS, "points": {"drawn_wh": POINT, "absent": ["drawn_wh"]}}, "both mapped and `absent`"),
        ({**MODBUS, "points": {"drawn_wh": {**POINT, "data_type": "u32"}}}, "`data_type`: unknown value"),
        ({**MODBUS, "points": {"drawn_wh": {**POINT, "address": 65_535}}}, "after the last register"),
        ({**MODBUS, "points": {"drawn_wh": {**POINT, "scale": 0}}}, "not 0"),
    ],
)
def test_invalid_device_table_names_its_cause(tmp_path, table, expected):
    assert expected in run_command("meter", "probe", write_config(tmp_path, electricity=table), exit_code=2)


def test_missing_extra_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(importlib.util, "find_spec", lambda _: None)
    path = write_config(tmp_path, electricity=SUNSPEC)
    assert "install `gridquorum[equipment]`" in run_command("meter", "probe", path, exit_code=2)


def test_devices_must_be_those_of_the_markets_that_the_card_rates(tmp_path):
    founders.create_cards(tmp_path)
    founders.create_genesis(tmp_path)
    for tables, expected in [({}, r"add \[electricity\]"), ({"electricity": SUNSPEC}, r"remove \[heat\]")]:
        with pytest.raises(InputError, match=expected):
            asyncio.run(
                run_meter(write_config(tmp_path / "M-cold-store", heat=MODBUS, **tables), SystemClock())
            )
