"""A user's register map, over each Modbus transport."""

import asyncio
import time
from decimal import Decimal

import pytest

from gridquorum.equipment.driver import DeviceError, UnreachableError
from gridquorum.equipment.factory import create_drivers
from gridquorum.equipment.register_map import Point, plan_requests
from gridquorum.protocol.errors import InputError
from tests.equipment.devices import ModbusServer
from tests.equipment.support import create_config, create_driver, read_snapshot, run_with_driver

TRANSPORTS = ["tcp", "rtu_over_tcp", "serial"]
POINTS = {"drawn_wh": {"address": 0, "data_type": "uint32"}}


@pytest.mark.parametrize(
    ("data_type", "words", "settings", "expected"),
    [
        ("int16", [0xFFFE], {}, -2),
        ("uint16", [0xFFFE], {"scale": 0.1}, Decimal("6553.4")),
        ("int32", [0xFFFF, 0xFFFE], {}, -2),
        ("uint32", [1, 2], {}, 65_538),
        ("uint32", [1, 2], {"word_order": "low_first"}, 131_073),
        ("uint64", [1, 0, 0, 0x20], {"word_order": "low_first"}, 2**53 + 1),
        ("float32", [0x3FC0, 0], {"scale": 1000}, 1500),
        ("float64", [0xC000, 0, 0, 0], {}, -2),
        ("uint16", [123, 0xFFFE], {"scale_factor_address": 1}, Decimal("1.23")),
        ("uint16", [123, 0x8000], {"scale_factor_address": 1}, None),
        ("uint16", [123, 11], {"scale_factor_address": 1}, None),
        ("int16", [0x8000], {}, None),
        ("uint16", [0xFFFF], {"scale": 10}, None),
        ("int32", [0, 0x8000], {"word_order": "low_first"}, None),
        ("int32", [0x7FFF, 0xFFFF], {}, None),
        ("uint32", [0xFFFF] * 2, {"scale": 10}, None),
        ("int64", [0x8000, 0, 0, 0], {}, None),
        ("uint64", [0xFFFF] * 4, {}, None),
        ("float32", [0x7FC0, 0], {}, None),
        ("float32", [0x7F80, 0], {}, None),
        ("int16", [0xFFFF], {"not_available": (-1,)}, None),
        ("int16", [0xFFFF], {"not_available": (0xFFFF,)}, None),
    ],
)
def test_point_is_decoded(data_type, words, settings, expected):
    assert Point(address=0, data_type=data_type, **settings).decode_value(dict(enumerate(words))) == expected


def test_requests_cover_only_mapped_registers_within_the_size_limit():
    assert plan_requests([300, *range(130), 5]) == [range(125), range(125, 130), range(300, 301)]


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_map_with_gaps_and_both_tables_is_read(transport):
    points = {
        "drawn_wh": {"address": 10, "data_type": "uint32", "scale_factor_address": 900},
        "power_w": {"address": 10, "data_type": "int16", "table": "input"},
        "absent": ["supplied_wh"],
    }
    with ModbusServer(transport) as server:
        server.tables = {(7, 3): {10: 1, 11: 2, 900: 1}, (7, 4): {10: 0xFFFF}}
        snapshot = read_snapshot(server, "modbus", unit_id=7, points=points)
    assert snapshot.values == {"drawn_wh": 655_380, "power_w": -1, "supplied_wh": 0}


@pytest.mark.parametrize("transport", ["rtu_over_tcp", "serial"])
def test_rtu_frames_are_separated_by_three_and_a_half_characters(transport):
    points = {"drawn_wh": {"address": 0, "data_type": "uint16", "scale_factor_address": 9}}
    with ModbusServer(transport, {0: 5, 9: 0}) as server:
        read_snapshot(server, "modbus", points=points, baud_rate=1200)
    assert min(gap_s for _, gap_s in server.requests[1:]) >= 3.5 * 11 / 1200


def test_gateway_that_ignores_a_new_connections_requests_is_read():
    async def read_twice():
        with pytest.raises(UnreachableError):
            await driver.read_snapshot()
        server.connect_delay_s = time.monotonic() - server.connected_s
        return await driver.read_snapshot()

    with ModbusServer(holding={0: 0, 1: 5}) as server:
        server.connect_delay_s, driver = 600, create_driver(server, "modbus", points=POINTS, timeout_s=2)
        assert run_with_driver(driver, read_twice).values == {"drawn_wh": 5}


@pytest.mark.parametrize("request_count", [1, 2])
def test_value_whose_scale_factor_changes_during_the_poll_is_not_available(request_count):
    points = {"drawn_wh": {"address": 0, "data_type": "uint16", "scale_factor_address": 9}}
    with ModbusServer(holding={0: 50_000, 9: 0}) as server:
        responses = []

        def rescale_value(pdu):
            responses.append(pdu)
            if len(responses) == request_count:
                server.holding |= {0: 5_000, 9: 1}
            return pdu

        server.alter_response = rescale_value
        assert read_snapshot(server, "modbus", points=points).values == {"drawn_wh": None}


@pytest.mark.parametrize("transport", TRANSPORTS)
@pytest.mark.parametrize(
    "response",
    [None, b"\x03\x02\0\1", b"\x03\x03\0\1\2", b"\x03\x04\0", b"\x04\x04\0\1\0\2", b"\x63\0", b"\x83"],
)
def test_missing_or_malformed_response_is_a_device_error(transport, response):
    with ModbusServer(transport, {0: 0, 1: 5}) as server, pytest.raises(DeviceError):
        server.alter_response = lambda _: response
        read_snapshot(server, "modbus", points=POINTS, timeout_s=0.1)


@pytest.mark.parametrize(("code", "error_type"), [(2, DeviceError), (11, UnreachableError)])
def test_exception_response_names_its_code(code, error_type):
    with ModbusServer() as server, pytest.raises(DeviceError, match=f"exception {code} ") as raised:
        server.alter_response = lambda _: bytes([0x83, code])
        read_snapshot(server, "modbus", points=POINTS)
    assert raised.type is error_type


@pytest.mark.parametrize("transport", ["tcp", "serial"])
def test_device_that_is_gone_is_unreachable(transport, tmp_path):
    with ModbusServer(transport) as server:
        if transport == "serial":
            server.link["serial_port"] = str(tmp_path / "missing")
        driver = create_driver(server, "modbus", points=POINTS)
    with pytest.raises(UnreachableError, match=r"cannot (connect|open)"):
        run_with_driver(driver, driver.read_snapshot)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_units_behind_one_endpoint_share_a_connection(transport):
    with ModbusServer(transport) as server:
        server.tables = {(unit_id, 3): {0: 0, 1: unit_id} for unit_id in (1, 2)}
        configs = {f"{n}": create_config(server, "modbus", unit_id=n, points=POINTS) for n in (1, 2)}
        drivers = list(create_drivers("test", configs).values())
        snapshots = run_with_driver(
            drivers[0], lambda: asyncio.gather(*(driver.read_snapshot() for driver in drivers))
        )
    assert [snapshot.values["drawn_wh"] for snapshot in snapshots] == [1, 2]
    assert server.connection_count == (transport != "serial")
    configs["2"] = create_config(server, "modbus", points=POINTS, baud_rate=9600)
    with pytest.raises(InputError, match="`baud_rate` must be equal"):
        create_drivers("test", configs)
