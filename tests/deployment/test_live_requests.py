"""Real agents get a plan for each need, and report each fault, also after the district has been idle."""

import signal
import time
from contextlib import ExitStack, contextmanager

import pytest

from gridquorum.protocol.units import INTERVAL_MS
from tests.deployment import founders
from tests.deployment.processes import wait_until
from tests.deployment.test_live_health import District, format_interval_start

pytestmark = pytest.mark.district

# Longer than the period of an idle validator's statuses.
IDLE_S = 5
# Below the wait of a routine request, and far below the time until the next roll.
PLAN_TIMEOUT_S = 40


def send_limit(grid, limit_kw):
    """It applies to the next two intervals, in which the battery can keep it."""
    interval = grid.get_time_ms() // INTERVAL_MS
    limits_kw = [2000, limit_kw, limit_kw, *[2000] * 120]
    rows = (
        f"{founders.format_time((interval + index) * founders.INTERVAL_S)},{item}\n"
        for index, item in enumerate(limits_kw)
    )
    grid.send_request("forecast", f"timestamp,limit\n{''.join(rows)}".encode())


def wait_for_planned_draw(store, limit_kw):
    start = format_interval_start(store.get_time_ms() + INTERVAL_MS)

    def is_planned():
        rows = store.send_request("set-points")["schedule"]
        return any(row["start"] == start and abs(row["electricity_kw"] - limit_kw) < 1 for row in rows)

    wait_until(is_planned, PLAN_TIMEOUT_S)


@contextmanager
def pause_services(*services):
    """Their kernels still answer keepalive probes."""
    for service in services:
        service.process.send_signal(signal.SIGSTOP)
    yield
    for service in services:
        service.process.send_signal(signal.SIGCONT)


def test_each_limit_is_planned_despite_spent_allowances_and_faults_while_idle(root):
    devices_path = root / "grid/devices.toml"
    devices_path.write_text(
        devices_path.read_text().replace("max_import_kw = 2000", 'max_import_kw = "limit"')
    )
    with ExitStack() as stack:
        district = District(root, stack)
        grid, store, validators = district.grid, district.store, district.validators
        for service in (grid, store):
            service.start()
        send_limit(grid, 100)
        district.send_forecast(0.5)
        for validator in validators:
            validator.start()
        wait_until(lambda: store.get_status().get("solve"))
        wait_for_planned_draw(store, 100)

        # Each step is below the threshold of a forecast's change, and they outnumber the allowance.
        for limit_kw in range(97, 66, -3):
            send_limit(grid, limit_kw)
            wait_for_planned_draw(store, limit_kw)

        time.sleep(IDLE_S)
        with pause_services(validators[1]):
            send_limit(grid, 60)
            wait_for_planned_draw(store, 60)

        # The request is lost with the agent's process, so only its state directory has the need.
        time.sleep(IDLE_S)
        with pause_services(*validators):
            wait_until(lambda: "no_quorum" in grid.get_status()["problems"], PLAN_TIMEOUT_S)
            send_limit(grid, 50)
            grid.kill()
            for validator in validators:
                validator.kill()
        for service in (grid, *validators):
            service.start()
        wait_until(lambda: grid.get_status().get("is_connected"))
        wait_for_planned_draw(store, 50)
        for agent in (grid, store):
            wait_until(lambda agent=agent: not agent.get_status()["problems"])
