"""The polling engine with each driver."""

import asyncio
import time

import pytest

from gridquorum.equipment import poller as poller_module
from gridquorum.equipment.driver import UnreachableError
from gridquorum.equipment.poller import Poller
from tests.equipment.devices import (
    ModbusServer,
    P1Server,
    create_meter_model,
    create_sunspec_image,
    create_telegram,
)
from tests.equipment.support import create_driver, run_with_driver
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
