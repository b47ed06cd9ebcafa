"""What the agent writes to on/off plant that may have returned to its own control."""

from decimal import Decimal

import pytest

from gridquorum.equipment.driver import Snapshot
from gridquorum.site.live.equipment.gateway import EquipmentGateway
from tests.deployment import founders
from tests.deployment.test_derived_forecasts import load_site
from tests.deployment.test_live_site import START_MS, run_with_site, send_forecast

ENGINE = """
[[devices]]
name = "engine"
type = "generator"
market = "electricity"
max_kw = 100
cost_per_kwh = 0.1
min_on_kw = 40
min_up_minutes = 120
min_down_minutes = 60
"""
ENGINE_TABLE = """
[equipment.engine]
type = "modbus"
host = "127.0.0.1"
points.power_w = { address = 0, data_type = "float32" }
control.set_point_w = { address = 2, data_type = "float32" }
control.revert_timeout_s = { address = 4, data_type = "uint16" }
"""
TABLE = "equipment.engine"
BOOT_MS = START_MS + 900_000


def poll_engine(gateway, power_w):
    """Return the set-point that the poller would write next."""
    gateway._handle_snapshot(TABLE, Snapshot({"power_w": Decimal(power_w)}, {}))
    return gateway._get_set_point_w(TABLE)


@pytest.mark.parametrize(("downtime_s", "is_on"), [(50, True), (70, False)])
def test_first_poll_after_the_revert_timeout_decides_whether_a_unit_is_written_on(root, downtime_s, is_on):
    setup = load_site(root, devices=founders.STORE_DEVICES + ENGINE, config=ENGINE_TABLE)

    async def start_engine(site):
        send_forecast(site)
        site._clock.time_ms = BOOT_MS
        gateway = EquipmentGateway(site, site._clock)  # It is not run, so it opens no connection.
        poll_engine(gateway, 50_000)
        await site.wait_until_saved()
        gateway._handle_write(TABLE, poll_engine(gateway, 50_000))
        await site.wait_until_saved()

    async def list_writes_w(site):
        gateway = EquipmentGateway(site, site._clock)
        first_w = poll_engine(gateway, 0)
        await site.wait_until_saved()
        return first_w, poll_engine(gateway, 0)

    run_with_site(setup, start_engine)
    writes_w = run_with_site(setup, list_writes_w, BOOT_MS + 1000 * downtime_s)
    assert all(writes_w) if is_on else writes_w == (None, 0)
