"""Writes of set-points. The SunSpec offsets here are those of the published models, not of the driver."""

import asyncio

import msgspec
import pytest

from gridquorum.equipment import poller as poller_module
from gridquorum.equipment.config import EquipmentConfig
from gridquorum.equipment.driver import DeviceError
from gridquorum.equipment.factory import create_drivers
from gridquorum.equipment.identity_pins import IdentityPins
from gridquorum.equipment.poller import Poller
from gridquorum.equipment.register_map import Point
from tests.equipment.devices import (
    ModbusServer,
    create_common_model,
    create_model,
    create_sunspec_image,
    encode_words,
)
from tests.equipment.support import run_with_driver
from tests.network.support import wait_until

CONTROL = {
    "revert_timeout_s": {"address": 0, "data_type": "uint16"},
    "before": [{"address": 1, "data_type": "uint16", "value": 802}],
    "set_point_w": {"address": 2, "data_type": "int32", "word_order": "low_first", "scale": -10},
    "after": [{"address": 4, "data_type": "uint16", "value": 1}],
    "heartbeat": {"address": 5, "data_type": "uint16"},
}
MINUS_ONE, MINUS_TWO = encode_words("hh", -1, -2)
INVERTER = create_model(103, 50, {14: [4200, 1]})
NAMEPLATE = create_model(120, 26, {3: [5000, 1]})
IMMEDIATE_CONTROLS = create_model(123, 24, {23: [MINUS_TWO]})
DER_MEASUREMENT = create_model(701, 153, {10: [4200], 116: [1]})
DER_CONTROLS = create_model(704, 65, {54: [MINUS_ONE, 1]})
# Of the first model after the common one.
FIRST = 40_069


def create_config(server, device_type, **settings):
    return msgspec.convert({"type": device_type, "timeout_s": 30, **server.link, **settings}, EquipmentConfig)


def write_set_point(server, power_w, device_type, role="meter", **settings):
    config = create_config(server, device_type, **settings)
    driver = create_drivers("test", {"device": config}, {"device": role})["device"]

    async def read_and_write():
        snapshot = await driver.read_snapshot()
        await driver.write_set_point(power_w)
        return snapshot.values

    return run_with_driver(driver, read_and_write)


@pytest.mark.parametrize(("transport", "function"), [("tcp", 16), ("rtu_over_tcp", 6), ("serial", 16)])
def test_map_writes_its_timeout_first_and_its_enable_flag_after_the_set_point(transport, function):
    with ModbusServer(transport, dict.fromkeys(range(6), 0)) as server:
        write_set_point(server, 700_000, "modbus", control=CONTROL, write_function=function)
    assert server.writes == [
        (function, 0, [60]),
        (function, 1, [802]),
        (16, 2, encode_words("i", -70_000)[::-1]),
        (function, 4, [1]),
        (function, 5, [1]),
    ]


@pytest.mark.parametrize("stored", [0, 3600, 0xFFFF])
def test_device_that_does_not_store_the_timeout_gets_no_set_point(stored):
    with ModbusServer(holding=dict.fromkeys(range(6), stored)) as server:
        server.unchangeable_addresses = {0}
        with pytest.raises(DeviceError, match="its revert timeout reads"):
            write_set_point(server, 1000, "modbus", control=CONTROL)
    assert server.writes == [(16, 0, [60])]


@pytest.mark.parametrize(
    ("control", "settings", "expected"),
    [
        ({"set_point_w": CONTROL["set_point_w"]}, {}, "must end when the agent is gone"),
        (CONTROL | {"heartbeat": {"address": 3, "data_type": "uint16"}}, {}, "overlaps"),
        (CONTROL | {"heartbeat": {"address": 9, "data_type": "uint16", "table": "input"}}, {}, "input"),
        (CONTROL, {"period_s": 30}, "exceeds a third"),
    ],
)
def test_unsafe_map_is_refused(control, settings, expected):
    with pytest.raises(msgspec.ValidationError, match=expected):
        msgspec.convert({"type": "modbus", "host": "h", "control": control, **settings}, EquipmentConfig)


@pytest.mark.parametrize("data_type", ["int16", "uint16", "int32", "uint32", "int64", "uint64", "float32"])
@pytest.mark.parametrize("value", [-1e40, -500, 0, 500, 1e40])
def test_value_saturates_without_becoming_a_code_or_changing_its_sign(data_type, value):
    point = Point(address=0, data_type=data_type, scale=0.5, scale_factor_address=9)
    decoded = float(point.decode_value(point.encode_value(value, {9: 1}) | {9: 1}))
    expected = max(value, 0) if data_type.startswith("u") else value
    assert decoded == expected if abs(expected) < 1e9 else decoded / expected > 0


@pytest.mark.parametrize(
    ("role", "models", "power_w", "expected_values", "expected_writes"),
    [
        (
            "pv",
            [IMMEDIATE_CONTROLS, INVERTER, NAMEPLATE],
            20_000,
            [42_000],
            [(7, [60]), (5, [4000]), (9, [1])],
        ),
        (
            "pv",
            [IMMEDIATE_CONTROLS, INVERTER, NAMEPLATE],
            80_000,
            [42_000],
            [(7, [60]), (5, [10_000]), (9, [1])],
        ),
        (
            "pv",
            [
                DER_CONTROLS,
                DER_MEASUREMENT,
                INVERTER,
                create_model(702, 50, {2: [500], 26: [0xFFFF], 45: [2]}),
            ],
            20_000,
            [42_000],
            [(18, [0, 60]), (17, [0]), (15, [400]), (14, [1])],
        ),
        (
            "storage",
            [DER_CONTROLS, DER_MEASUREMENT, create_model(713, 7, {4: [555], 8: [MINUS_ONE]})],
            20_000,
            [55.5, -42_000],
            [(31, [0, 60]), (30, [0]), (23, [1]), (24, encode_words("i", -2000)), (22, [1])],
        ),
        (
            "generator",
            [DER_CONTROLS, create_model(113, 60, {22: encode_words("f", 42_000)})],
            20_000,
            [42_000],
            [(31, [0, 60]), (30, [0]), (23, [1]), (24, [0, 2000]), (22, [1])],
        ),
        (
            "storage",
            [
                create_model(124, 24, {2: [5000], 8: [0xFFFF], 18: [1], 25: [MINUS_TWO]}),
                INVERTER,
                create_model(802, 62, {11: [555], 56: [MINUS_ONE]}),
            ],
            -20_000,
            [55.5],
            [(15, [60]), (12, encode_words("hh", 4000, -4000)), (5, [3])],
        ),
    ],
)
def test_sunspec_device_gets_the_set_point_in_its_control_model(
    role, models, power_w, expected_values, expected_writes
):
    with ModbusServer(holding=create_sunspec_image(create_common_model(), *models)) as server:
        values = write_set_point(server, power_w, "sunspec", role)
    assert list(values.values()) == expected_values
    assert [(address - FIRST, words) for _, address, words in server.writes] == expected_writes


def test_sunspec_device_without_a_revert_timer_is_not_controlled():
    controls = create_model(123, 24, {7: [0xFFFF]})
    image = create_sunspec_image(create_common_model(), INVERTER, NAMEPLATE, controls)
    with ModbusServer(holding=image) as server, pytest.raises(DeviceError, match="704 or 123 with a revert"):
        write_set_point(server, 0, "sunspec", "pv")
    assert server.writes == []


def test_poller_repeats_a_set_point_and_never_writes_to_another_device_at_the_address(tmp_path, monkeypatch):
    monkeypatch.setattr(poller_module, "RETRY_DELAY_S", 0.01)
    models = IMMEDIATE_CONTROLS, INVERTER, NAMEPLATE

    def count_writes():
        return sum(address == FIRST + 5 for _, address, _ in server.writes)

    def create_poller(config):
        handler = IdentityPins(tmp_path / "pins", {"pv": config}).guard_handler(lambda *_: None)
        return Poller({"pv": driver}, handler, lambda _: 1000.0)

    async def run_until(poller, condition):
        task = asyncio.create_task(poller.run())
        await wait_until(condition)
        task.cancel()
        await asyncio.wait([task])

    async def replace_device():
        # The enable flag ends a set-point. If it were still in flight, it would reach the next device.
        await run_until(
            create_poller(config), lambda: count_writes() >= 3 and server.writes[-1][1] == FIRST + 9
        )
        server.holding |= create_sunspec_image(create_common_model(serial_number=b"S2\n"), *models)
        await run_until(poller := create_poller(config), poller.list_problems)
        assert "its serial number is 'S2', not 'S1'" in poller.list_problems()[0].cause
        assert server.holding[FIRST + 9] == 0
        await run_until(
            create_poller(msgspec.structs.replace(config, serial_number="S2")),
            lambda: server.holding[FIRST + 9],
        )

    with ModbusServer(holding=create_sunspec_image(create_common_model(), *models)) as server:
        config = create_config(server, "sunspec", period_s=0.1, revert_timeout_s=1)
        run_with_driver(driver := create_drivers("test", {"pv": config}, {"pv": "pv"})["pv"], replace_device)
