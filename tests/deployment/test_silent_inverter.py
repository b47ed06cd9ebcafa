"""Whether the status names a solar inverter that does not answer."""

import pytest

from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.site.live.equipment.gateway import EquipmentGateway
from tests.deployment import founders
from tests.deployment.test_derived_forecasts import load_site
from tests.deployment.test_live_site import START_MS, run_with_site, send, send_forecast

ROOF = '\n[[devices]]\ntype = "pv"\nname = "roof"\nprofile = "base"\npeak_kw = 50\n'
ROOF_TABLE = '[equipment.roof]\ntype = "sunspec"\nhost = "127.0.0.1"\n'


@pytest.mark.parametrize(("forecast", "is_problem"), [(0.05, False), (0.9, True)])
def test_only_a_low_forecast_excuses_a_silent_inverter(root, forecast, is_problem):
    async def list_problems(site):
        send_forecast(site, forecast)
        until = founders.format_time(START_MS / 1000 + 600)
        send(site, "override", device="roof", controls_kw={"power_kw": 2}, until=until)
        await site.wait_until_saved()
        gateway = EquipmentGateway(site, site._clock)  # It is not run, so it opens no connection.
        gateway._poller.problems["equipment.roof"] = Problem.from_code(ProblemCode.DEVICE_UNREACHABLE)
        return site.get_status().problems

    setup = load_site(root, devices=founders.STORE_DEVICES + ROOF, config=ROOF_TABLE)
    assert ("device_unreachable" in run_with_site(setup, list_problems)) == is_problem
