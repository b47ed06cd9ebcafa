"""Open bugs of the agent's central system, over real sockets."""

import pytest

from gridquorum.config.times import format_time
from tests.chargers.test_ocpp import run_depot
from tests.chargers.test_quirks import POWER, start_charging
from tests.known_bugs import mark_known_bug


@mark_known_bug("journal/bugs/bug-new-vehicle-exceeds-fleet-limit.md")
def test_vehicle_that_plugs_in_keeps_the_sum_within_the_fleets_limit(tmp_path):
    async def check(site, client):
        a, b = await start_charging(client)
        assert a.get_limit() + b.get_limit("TxDefaultProfile") <= 100_010

    run_depot(tmp_path, check, fleet="max_kw = 100\ncharger_kw = 100\nmin_charging_kw = 5")


@pytest.mark.parametrize(
    "lag_s",
    [0, pytest.param(180, marks=mark_known_bug("journal/bugs/bug-slow-charger-clock-hides-power.md"))],
)
def test_power_of_a_charger_with_a_slow_clock_is_used(lag_s, tmp_path):
    async def check(site, client):
        a, _ = await start_charging(client)
        for _ in range(8):
            client.clock.time_ms += 31_000
            timestamp = format_time(client.clock.get_time_ms() - 1000 * lag_s)
            sample = {"timestamp": timestamp, "sampledValue": [POWER | {"value": "33"}]}
            await a.send_call(
                "MeterValues", connectorId=1, transactionId=a.transaction_id, meterValue=[sample]
            )
        assert client._depot.connectors["a"].session.measured_kw == 33

    run_depot(tmp_path, check)
