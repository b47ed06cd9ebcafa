"""What a site bids for a battery that answers its polls, but stays at 0 kW."""

from decimal import Decimal

import numpy as np
import pytest

from gridquorum.equipment.driver import Snapshot
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.site.live.equipment.device_health import DeviceHealth
from gridquorum.site.live.equipment.gateway import EquipmentGateway
from gridquorum.site.problem import Remainder
from tests.deployment.test_derived_forecasts import load_site
from tests.deployment.test_live_site import START, START_MS, run_with_site, send_forecast

BATTERY_TABLE = '[equipment.battery]\ntype = "sunspec"\nhost = "127.0.0.1"\n'
BATTERY_INDEX = 1
POLL_PERIOD_S = 10


def solve_bid(site, price_per_kwh, remainder=None):
    """Only the present interval has `price_per_kwh`."""
    prices = np.full(VECTOR_SHAPE, round(0.1 * PRICE_SCALE))
    prices[ELECTRICITY, 0] = round(price_per_kwh * PRICE_SCALE)
    problem = site.get_controller().planner.create_problem(START, remainder=remainder)
    return problem.solve_step(np.zeros(VECTOR_SHAPE, np.int64), np.full(VECTOR_SHAPE, 10**7), prices)


async def poll_idle_battery(site, gateway, set_point_kw, duration_s):
    planner = site.get_controller().planner
    controls_kw = planner.list_controls(range(START, START + VECTOR_SHAPE[1]))
    controls_kw[BATTERY_INDEX][:, 0] = 0, -set_point_kw
    planner.restore_plan(controls_kw)
    site.get_controller().on_change()
    await site.wait_until_saved()
    if (actual_kw := site.saved_set_points.present_kw["battery"]) != set_point_kw:
        pytest.fail(f"the battery's set-point is {actual_kw} kW instead of {set_point_kw} kW")
    for _ in range(duration_s // POLL_PERIOD_S):
        site._clock.time_ms += 1000 * POLL_PERIOD_S
        gateway._handle_snapshot("equipment.battery", Snapshot({"power_w": Decimal(0)}, {}))
        gateway.supervise_devices()


@pytest.mark.parametrize(
    "phases",
    [
        pytest.param([(-60, 320)], id="after_five_minutes"),
        pytest.param([(-60, 90)], id="after_the_problem_is_reported"),
        pytest.param([(-60, 280), (0, 10), (-60, 280)], id="after_a_set_point_of_zero"),
    ],
)
def test_correction_bid_has_no_relief_from_a_battery_that_ignores_its_set_point(root, phases):
    """Each of `phases` is a set-point in kW and its duration in seconds."""

    async def compute_offered_discharge_kw(site):
        site._clock.get_monotonic_ms = site._clock.get_time_ms
        send_forecast(site)
        gateway = EquipmentGateway(site, site._clock)  # It is not run, so it opens no connection.
        for set_point_kw, duration_s in phases:
            await poll_idle_battery(site, gateway, set_point_kw, duration_s)
        if "device_not_following" not in site.get_status().problems:
            pytest.fail("the status lacks the problem `device_not_following`")
        fraction = 1 - (site._clock.time_ms - START_MS) / INTERVAL_MS
        expected_w = site.get_controller().planner.compute_draw_w(START)[:, 0]
        return solve_bid(site, 2.0, Remainder(fraction, expected_w)).get_controls()[BATTERY_INDEX][1, 0]

    discharge_kw = run_with_site(load_site(root, config=BATTERY_TABLE), compute_offered_discharge_kw)
    assert discharge_kw == pytest.approx(0, abs=0.1)


@pytest.mark.parametrize(("power_kw", "is_due"), [(0, True), (-60, False)])
def test_only_a_change_of_power_clears_the_time_that_a_device_has_ignored_set_points(power_kw, is_due):
    health, time_ms = DeviceHealth(0), 0
    for has_fault, polled_kw, duration_s in ((True, 0, 200), (False, power_kw, 600), (True, 0, 120)):
        for _ in range(duration_s):
            assert time_ms > 860_000 or not health.is_outage_due(time_ms)
            health.record_check(time_ms := time_ms + 1000, has_fault, polled_kw, tolerance_kw=20)
    assert health.is_outage_due(time_ms) == is_due
