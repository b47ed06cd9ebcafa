"""The set-points and the status of a live site while a write of its state does not end."""

import threading

from gridquorum.site.control.records import TimedControls
from gridquorum.site.live import site as live_site
from tests.deployment.founders import format_time
from tests.deployment.test_live_equipment import run_in_background
from tests.deployment.test_live_site import START_MS, run_with_site, send, send_forecast, setup  # noqa: F401
from tests.network.support import wait_until


def test_no_set_point_outlives_its_expiry(setup, monkeypatch):  # noqa: F811
    monkeypatch.setattr(live_site, "TICK_S", 0.02)
    monkeypatch.setattr(live_site, "MAX_WRITE_S", 0.1)

    async def check(site):
        send_forecast(site)
        send(
            site,
            "override",
            device="battery",
            controls_kw={"discharge_kw": 77},
            until=format_time(START_MS / 1000 + 20),
        )
        await site.wait_until_saved()
        override, planned, *_ = site.saved_set_points.devices["battery"]
        assert site.saved_set_points.present_kw["battery"] == -77
        site._disk.start_operation((is_repaired := threading.Event()).wait)
        try:
            async with run_in_background(site.keep_time()):
                send(
                    site,
                    "override",
                    device="freezer",
                    controls_kw={"power_kw": 1},
                    until=format_time(START_MS / 1000 + 90),
                )
                site._clock.time_ms += 21_000
                await wait_until(lambda: override not in site.saved_set_points.devices["battery"])
                charge_kw, discharge_kw = planned.controls_kw.values()
                assert site.saved_set_points.present_kw["battery"] == charge_kw - discharge_kw
                assert site.saved_set_points.devices["freezer"][0].source != "override"
                assert "disk_stalled" in site.get_status().problems
                site._clock.time_ms += 3_600_000
                await wait_until(lambda: not site.saved_set_points.present_kw)
                is_repaired.set()
                await wait_until(lambda: site.saved_set_points.present_kw)
                await wait_until(lambda: "disk_stalled" not in site.get_status().problems)
        finally:
            is_repaired.set()

    run_with_site(setup, check)


def test_steps_of_the_limiter_do_not_wait_for_the_disk(setup, monkeypatch):  # noqa: F811
    monkeypatch.setattr(live_site, "TICK_S", 0.02)
    monkeypatch.setattr(live_site, "SLOW_WRITE_S", 0.05)

    def adjust_battery(site, power_kw):
        controls = TimedControls({"charge_kw": 0, "discharge_kw": power_kw}, START_MS + 300_000, START_MS)
        site.get_controller().set_adjustment("battery", controls if power_kw else None, START_MS)

    async def check(site):
        send_forecast(site)
        planned_kw = site.set_points.present_kw["battery"]
        adjust_battery(site, 77)
        await site.wait_until_saved()
        assert site.saved_set_points.present_kw["battery"] == -77
        site._disk.start_operation((is_repaired := threading.Event()).wait)
        try:
            async with run_in_background(site.keep_time()):
                adjust_battery(site, 33)
                await wait_until(lambda: site.saved_set_points.present_kw["battery"] == -33)
                adjust_battery(site, 0)
                await wait_until(lambda: site.saved_set_points.present_kw["battery"] == planned_kw)
        finally:
            is_repaired.set()

    run_with_site(setup, check)
