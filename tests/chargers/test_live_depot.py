"""A depot's agent and four validators as real processes."""

import asyncio
import json
from contextlib import ExitStack

import pytest

from gridquorum.network import SystemClock
from gridquorum.site.live.config import load_site_setup
from tests.chargers.support import OCPP, ChargerClient, create_session, found_depot
from tests.deployment.founders import run_command
from tests.deployment.processes import Service, is_listening, wait_until


def read_planned_kwh(root):
    """Return the energy of the depot's row in the published schedule, or None without one."""
    path = root / "depot/io/set-points.json"
    schedule = json.loads(path.read_text())["schedule"] if path.exists() else []
    return sum(item["electricity_kw"] for item in schedule) / 4 if schedule else None


@pytest.mark.district
def test_arrival_is_served_at_once_then_planned_and_survives_a_crash(tmp_path):
    ocpp = "tags.Long = { energy_kwh = 400, stay_hours = 4 }" + OCPP + '[files]\ndirectory = "io"\n'
    path = found_depot(tmp_path, ocpp=ocpp)
    validators = [Service("validator", tmp_path / f"validator-{index}") for index in range(4)]
    grid, depot = Service("site", tmp_path / "grid"), Service("site", tmp_path / "depot")

    async def charge(start):
        setup = load_site_setup(path)
        await asyncio.to_thread(wait_until, lambda: is_listening(setup.config.ocpp.port))
        async with create_session() as session:
            a, _ = await ChargerClient(session, setup, SystemClock()).boot_chargers("a", "b")
            if start:
                await a.start_transaction("Long")
            await a.wait_for_limit(100_000)
            await asyncio.to_thread(wait_until, lambda: 340 < (read_planned_kwh(tmp_path) or 0) < 430)
            return a.find_profile()["transactionId"]

    with ExitStack() as stack:
        for service in (grid, depot, *validators):
            run_command(service.config.stem, "init", service.config)
        for service in (grid, depot, *validators):
            stack.callback(service.kill)
            service.start()
        wait_until(lambda: read_planned_kwh(tmp_path) == 0)
        transaction_id = asyncio.run(charge(start=True))
        depot.kill()
        depot.start()
        assert asyncio.run(charge(start=False)) == transaction_id
        assert depot.stop() == 0
