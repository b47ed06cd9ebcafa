"""Real services report a correction that has failed."""

import json
import threading
from contextlib import ExitStack

import pytest

from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from tests.deployment.processes import wait_until
from tests.deployment.test_live_health import District, HttpService, wait_for_problem

pytestmark = pytest.mark.district

# More than the grid connection's limit and the cold store's flexibility together.
EXCESSIVE_DRAW_W = 3_000_000


def send_registers(meters, is_stopped):
    start_ms = meters["drawn"].get_time_ms()
    while not is_stopped.wait(0.2):
        energy_wh = (meters["drawn"].get_time_ms() - start_ms) * EXCESSIVE_DRAW_W / 3_600_000
        for direction, meter in meters.items():
            names = [f"{market}_{item}_wh" for market in ("electricity", "heat") for item in meters]
            registers = dict.fromkeys(names, 0) | {f"electricity_{direction}_wh": energy_wh}
            meter.send_request("registers", json.dumps(registers).encode())


def test_failed_correction_is_reported_after_a_later_schedule(root):
    with ExitStack() as stack:
        district, grid_meter = (
            District(root, stack),
            HttpService(root / "M-grid", "meter", 'state_directory = "state"\n'),
        )
        grid_meter.step_clock(district.grid.offset_ms)
        district.services.append(grid_meter)
        stack.callback(grid_meter.kill)
        district.start()
        district.step_clocks(INTERVAL_MS - MINUTE_MS + 30_000)
        meters, is_stopped = {"drawn": district.meter, "supplied": grid_meter}, threading.Event()
        (sender := threading.Thread(target=send_registers, args=(meters, is_stopped))).start()
        stack.callback(sender.join)
        stack.callback(is_stopped.set)
        assert "a shortage of" in district.wait_for_district_problem("correction_failed")
        solve = district.grid.get_status()["solve"]
        district.send_forecast(0.9)
        wait_until(lambda: district.grid.get_status()["solve"] > solve)
        wait_until(lambda: "solve_failed" not in district.validators[0].get_status()["problems"])
        for service in (district.grid, district.validators[0]):
            wait_for_problem(service, "correction_failed")
        assert any(line.get("trigger") == "correction" for line in district.validators[0].read_log())
