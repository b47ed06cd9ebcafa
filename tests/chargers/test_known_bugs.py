"""Open bugs of the agent's central system, over real sockets."""

from tests.chargers.test_fallbacks import EQUAL_SHARES
from tests.chargers.test_ocpp import run_depot
from tests.chargers.test_quirks import send_override, start_charging
from tests.known_bugs import mark_known_bug
from tests.network.support import wait_until


@mark_known_bug("journal/bugs/bug-new-vehicle-exceeds-fleet-limit.md")
def test_vehicle_that_plugs_in_keeps_the_sum_within_the_fleets_limit(tmp_path):
    async def check(site, client):
        a, b = await start_charging(client)
        assert a.get_limit() + b.get_limit("TxDefaultProfile") <= 100_010

    run_depot(tmp_path, check, fleet="max_kw = 100\ncharger_kw = 100\nmin_charging_kw = 5")


@mark_known_bug("journal/bugs/bug-charger-clock-shifts-profiles.md")
def test_limit_of_a_charger_with_a_slow_clock_expires_with_the_others(tmp_path):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        await b.start_transaction("Slow")
        await a.start_transaction(age_s=180)
        await wait_until(lambda: (a.get_limit() or 0) > 90_000)
        expiry_ms = b.get_expiry_ms()
        assert a.compute_limit(expiry_ms - 180_000) + b.compute_limit(expiry_ms) <= 120_010

    run_depot(tmp_path, check, ocpp=EQUAL_SHARES)


@mark_known_bug("journal/bugs/bug-charger-clock-shifts-profiles.md")
def test_fallback_during_an_override_survives_a_reset_of_the_chargers_clock(tmp_path):
    async def check(site, client):
        _, b = await start_charging(client)
        send_override(site, client.clock, 40)
        await wait_until(lambda: b.get_limit("TxDefaultProfile") == 20_000)
        assert b.compute_limit(0) <= 60_000

    run_depot(tmp_path, check, ocpp=EQUAL_SHARES)
