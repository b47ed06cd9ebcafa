"""The polling engine with each driver."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace

import msgspec
import pytest

from gridquorum.equipment import poller as poller_module
from gridquorum.equipment.config import WRITES_PER_TIMEOUT, SunSpecEquipmentConfig
from gridquorum.equipment.driver import DeviceError, Snapshot, UnreachableError
from gridquorum.equipment.factory import create_drivers
from gridquorum.equipment.identity_pins import IdentityPins
from gridquorum.equipment.modbus_bus import ModbusBus
from gridquorum.equipment.poller import Poller
from tests.equipment.devices import (
    ModbusServer,
    P1Server,
    create_meter_model,
    create_sunspec_image,
    create_telegram,
)
from tests.equipment.support import create_config, create_driver, read_snapshot, run_with_driver
from tests.known_bugs import mark_known_bug
from tests.network.support import wait_until


@pytest.mark.parametrize("device_type", ["modbus", "sunspec", "p1"])
def test_outage_is_a_problem_until_the_poller_has_reconnected(device_type, monkeypatch):
    monkeypatch.setattr(poller_module, "RETRY_DELAY_S", 0.01)
    server = P1Server() if device_type == "p1" else ModbusServer()
    settings = {} if device_type == "p1" else {"period_s": 0.1, "timeout_s": 0.5}
    if device_type == "modbus":
        settings["points"] = {"drawn_wh": {"address": 40_048, "data_type": "uint32"}}

    def set_register(value_wh):
        server.holding = create_sunspec_image(create_meter_model(value_wh, 0))
        server.tables = {(1, 3): server.holding}
        server.data = create_telegram(f"1-0:1.8.0({value_wh}*Wh)")

    async def interrupt_device():
        values_wh = []
        poller = Poller({"electricity": driver}, lambda _, item: values_wh.append(item.values["drawn_wh"]))
        task = asyncio.create_task(poller.run())
        await wait_until(lambda: 5 in values_wh)
        server.is_dropping = True
        await wait_until(poller.list_problems)
        (problem,) = poller.list_problems()
        assert problem.code == "device_unreachable"
        assert problem.cause.startswith(f"[electricity] at 127.0.0.1 port {server.link['port']}")
        set_register(6)
        server.is_dropping = False
        await wait_until(lambda: 6 in values_wh and not poller.list_problems())
        assert task.cancel()
        await asyncio.wait([task])

    set_register(5)
    with server:
        run_with_driver(driver := create_driver(server, device_type, **settings), interrupt_device)


@pytest.mark.parametrize("device_type", ["modbus", "sunspec", "p1"])
def test_transformer_ratio_multiplies_any_meters_values(device_type):
    image = create_sunspec_image(create_meter_model(5, 0))
    points = {"points": {"drawn_wh": {"address": 40_048, "data_type": "uint32"}}}
    with P1Server() if device_type == "p1" else ModbusServer(holding=image) as server:
        server.data, settings = create_telegram("1-0:1.8.0(5*Wh)"), points if device_type == "modbus" else {}
        snapshot = read_snapshot(server, device_type, transformer_ratio=40, **settings)
    assert snapshot.values["drawn_wh"] == 200
    assert snapshot.moduli.get("drawn_wh") == (None if device_type == "p1" else 40 << 32)


def test_silent_units_do_not_delay_each_request_of_another(monkeypatch):
    monkeypatch.setattr(poller_module, "RETRY_DELAY_S", 0.01)
    points = {"drawn_wh": {"address": 0, "data_type": "uint16"}}

    async def count_timeouts():
        task = asyncio.create_task(Poller(drivers, lambda *_: None).run())
        await wait_until(lambda: len(server.requests) >= 10)
        first_index = len(server.requests)
        for _ in range(10):
            with suppress(UnreachableError):  # On a loaded machine.
                await answering_driver.read_snapshot()
        task.cancel()
        await asyncio.wait([task])
        return sum(unit_id > 1 for unit_id, _ in server.requests[first_index:])

    with ModbusServer(holding={0: 5}) as server:
        server.silent_unit_ids = set(range(2, 7))
        configs = {
            f"{unit_id}": create_config(
                server, "modbus", unit_id=unit_id, points=points, timeout_s=0.5, period_s=0.1
            )
            for unit_id in range(1, 7)
        }
        drivers = create_drivers("test", configs)
        answering_driver = drivers.pop("1")
        assert run_with_driver(answering_driver, count_timeouts) < 10


def test_set_point_that_is_not_renewed_in_time_is_a_problem():
    async def stall_reads():
        reads = asyncio.Queue()
        reads.put_nowait(Snapshot({}, {}))
        driver = SimpleNamespace(description="test", period_s=0.1, revert_timeout_s=0.3, close=lambda: None)
        driver.read_snapshot, driver.write_set_point = reads.get, lambda _: asyncio.sleep(0)
        poller = Poller({"battery": driver}, lambda *_: None, lambda _: 1000.0)
        task = asyncio.create_task(poller.run())
        await wait_until(poller.list_problems)
        task.cancel()
        assert "too slow to renew its set-point" in poller.list_problems()[0].cause

    asyncio.run(stall_reads())


def test_cancellation_ends_the_poller_at_any_point_of_a_request():
    async def cancel_repeatedly():
        for pass_count in range(120):
            task = asyncio.create_task(Poller({"device": driver}, lambda *_: None).run())
            for _ in range(pass_count % 60):
                await asyncio.sleep(0)
                time.sleep(0.0002)
            task.cancel()
            if (await asyncio.wait([task], timeout=20))[1]:
                driver.read_snapshot = None  # Ends it with an error.
                pytest.fail("the poller has ignored its cancellation")

    with ModbusServer(holding=create_sunspec_image(create_meter_model(5, 0))) as server:
        run_with_driver(driver := create_driver(server, "sunspec"), cancel_repeatedly)


def test_bus_that_another_driver_closes_while_it_connects_is_unreachable():
    async def close_during_read():
        task = asyncio.create_task(driver.read_snapshot())
        await asyncio.sleep(0)
        driver.close()
        with pytest.raises(UnreachableError):
            await task

    with ModbusServer(holding=create_sunspec_image(create_meter_model(5, 0))) as server:
        run_with_driver(driver := create_driver(server, "sunspec"), close_during_read)


@pytest.mark.parametrize(
    ("silent_count", "kind"),
    [
        (13, "store"),
        (40, "meter"),
        (40, "solar"),
        pytest.param(14, "store", marks=mark_known_bug("journal/bugs/bug-silent-units-stall-bus.md")),
    ],
)
def test_units_that_fall_silent_together_delay_no_write_beyond_its_revert_timeout(silent_count, kind):
    """The test counts the timeouts before the write. The unit that answers has a poll before that."""
    config, unit_ids = msgspec.convert({"type": "sunspec", "host": "unused"}, SunSpecEquipmentConfig), []
    other_ids, silent_ids = range(2, 2 + silent_count), set()

    async def send_request(*_, device_id, **__):
        unit_ids.append(device_id)
        if device_id in silent_ids:
            await asyncio.sleep(0.01)
            raise UnreachableError("no response")
        return SimpleNamespace(registers=[0])

    async def poll_and_write(bus):
        for _ in range(10):
            await bus.read_registers(1, "holding", range(1))
        await bus.write_registers(1, 6, 0, [1])

    async def write_after_reads():
        bus = ModbusBus(config)
        bus._send_request = send_request
        bus.solar_ids.update(other_ids if kind == "solar" else ())
        for unit_id in [1] if kind == "meter" else [1, *other_ids]:
            await bus.write_registers(unit_id, 6, 0, [1])
        unit_ids.clear()
        silent_ids.update(other_ids)
        reads = (bus.read_registers(item, "holding", range(1)) for item in other_ids)
        await asyncio.gather(*reads, poll_and_write(bus), return_exceptions=True)

    asyncio.run(write_after_reads())
    assert sorted(unit_ids) == [1] * 11 + list(other_ids)
    timeout_count = len(unit_ids) - unit_ids[::-1].index(1) - 11
    renewal_s = config.revert_timeout_s / WRITES_PER_TIMEOUT + timeout_count * config.timeout_s
    assert renewal_s <= config.revert_timeout_s


@pytest.mark.parametrize(
    "settings",
    [
        {"serial_registers": {"address": 10, "register_count": 1}},
        pytest.param({}, marks=mark_known_bug("journal/bugs/bug-reused-address-goes-unnoticed.md")),
    ],
)
def test_other_device_at_the_address_of_a_register_map_is_not_read(settings, tmp_path):
    settings, snapshots = settings | {"points": {"drawn_wh": {"address": 0, "data_type": "uint16"}}}, []
    with ModbusServer(holding={0: 5}) as server:
        pins = IdentityPins(tmp_path / "pins", {"device": create_config(server, "modbus", **settings)})
        handle_snapshot = pins.guard_handler(lambda _, snapshot: snapshots.append(snapshot))
        for serial_number in (0x4131, 0x4132):
            server.holding[10] = serial_number
            with suppress(DeviceError):
                handle_snapshot("device", read_snapshot(server, "modbus", **settings))
    assert len(snapshots) == 1
