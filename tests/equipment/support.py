import asyncio
from contextlib import closing

import msgspec
import uvloop

from gridquorum.equipment.config import DeviceConfig
from gridquorum.equipment.factory import create_drivers


def create_config(server, device_type, **settings):
    """The default timeout never expires on a loaded machine."""
    return msgspec.convert({"type": device_type, "timeout_s": 30, **server.link, **settings}, DeviceConfig)


def create_driver(server, device_type, **settings):
    return create_drivers("test", {"device": create_config(server, device_type, **settings)})["device"]


def run_with_driver(driver, function):
    """Run on the services' event loop, and fail if one of its callbacks raises."""

    async def run_function():
        contexts = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: contexts.append(context))
        try:
            with closing(driver):
                return await function()
        finally:
            assert contexts == []

    return uvloop.run(run_function())


def read_snapshot(server, device_type, **settings):
    driver = create_driver(server, device_type, **settings)
    return run_with_driver(driver, driver.read_snapshot)
