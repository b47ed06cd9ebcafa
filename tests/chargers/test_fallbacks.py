"""The default profiles: what each charger has accepted, and the room that the others leave for it."""

import asyncio

import pytest

from tests.chargers.support import OCPP
from tests.chargers.test_ocpp import get_vehicles, run_depot, wait_for_problem
from tests.chargers.test_quirks import send_override, start_charging
from tests.known_bugs import mark_known_bug
from tests.network.support import wait_until

# Each fallback is 60 kW.
EQUAL_SHARES = OCPP.replace("fallback_kw = 10", "")


def assert_sum_holds(chargers, clock, max_w):
    """It must also hold if the agent sends nothing more."""
    for time_ms in range(clock.get_time_ms(), clock.get_time_ms() + 400_000, 1000):
        assert sum(item.compute_limit(time_ms) for item in chargers) <= max_w + 10


def test_vacant_charger_keeps_a_fallback_that_needs_no_clock_and_takes_no_room(tmp_path):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        b.max_period_count = 1
        await a.start_transaction()
        await a.wait_for_limit(100_000)
        for charger in (a, b):
            profile = charger.find_profile("TxDefaultProfile")
            assert profile["chargingProfileKind"] == "Relative"
            assert [item["limit"] for item in profile["chargingSchedule"]["chargingSchedulePeriod"]] == [
                60_000
            ]

    run_depot(tmp_path, check, ocpp=EQUAL_SHARES)


def test_renewal_that_stops_halfway_keeps_an_override(tmp_path):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        send_override(site, client.clock, 50, duration_s=3600)
        await a.start_transaction()
        await b.start_transaction("Parked")
        await client.wait_for_acceptance("a", 50_000)
        await client.wait_for_acceptance("b", 0)
        await wait_until(lambda: all(item.get_limit("TxDefaultProfile") == 25_000 for item in (a, b)))
        profile_count, b.answer = len(b.profiles), None
        client.clock.time_ms += 150_000
        await wait_until(lambda: b.unanswered_ids)
        await asyncio.sleep(0.3)
        del b.profiles[profile_count:]
        assert_sum_holds([a, b], client.clock, 50_000)

    run_depot(tmp_path, check, ocpp="tags.Parked = { energy_kwh = 0, stay_hours = 1 }" + EQUAL_SHARES)


@pytest.mark.parametrize(
    "max_stack_level",
    [
        "0",
        "3",
        pytest.param("many", marks=mark_known_bug("journal/bugs/bug-first-contact-clears-fallback.md")),
    ],
)
def test_clearing_an_earlier_default_profile_spares_the_fallback(max_stack_level, tmp_path):
    async def check(site, client):
        a = await client.connect_charger("a")
        a.max_stack_level = max_stack_level
        await a.send_boot()
        await wait_until(lambda: a.has_fallback and not a.has_earlier_default)
        assert not a.has_been_unlimited

    run_depot(tmp_path, check)


def test_charger_that_states_no_stack_level_is_cleared_and_gets_its_fallback_again(tmp_path):
    async def check(site, client):
        a = await client.connect_charger("a")
        a.max_stack_level = "many"
        await a.send_boot()
        await wait_until(lambda: a.has_fallback and not a.has_earlier_default)

    run_depot(tmp_path, check)


def test_boot_during_the_clearing_starts_it_again(tmp_path):
    async def check(site, client):
        a = await client.connect_charger("a")
        a.boots_before_clear = True
        await a.send_boot()
        await wait_until(lambda: client._depot.chargers["a"].default_profile.is_cleared)

    run_depot(tmp_path, check)


def test_charger_with_one_schedule_period_gets_an_overrides_fallback(tmp_path):
    async def check(site, client):
        a, _ = await start_charging(client)
        a.max_period_count = 1
        send_override(site, client.clock, 12, duration_s=60)
        await wait_until(lambda: a.get_limit("TxDefaultProfile") == 6000)
        await a.wait_for_limit(12_000)
        assert site.get_status().problems == {}
        client.clock.time_ms += 61_000
        await wait_until(lambda: a.get_limit("TxDefaultProfile") == 10_000)

    run_depot(tmp_path, check)


def test_charger_that_rejects_its_fallback_is_controlled_by_its_limits(tmp_path):
    async def check(site, client):
        a, b = await start_charging(client)
        await b.start_transaction("Slow")
        await client.wait_for_acceptance("b", 20_000)
        a.accepts_default = b.accepts_default = False
        send_override(site, client.clock, 110)
        assert "answers a TxDefaultProfile" in await wait_for_problem(site, "charger_uncontrolled")
        send_override(site, client.clock, 30)
        await wait_until(lambda: 25_000 <= a.get_limit() + b.get_limit() <= 30_010)

    run_depot(tmp_path, check, ocpp="timeout_s = 600" + EQUAL_SHARES)


def test_restarts_of_the_agent_and_the_charger_clear_no_fallback(tmp_path):
    async def start(site, client):
        (a,) = await client.boot_chargers("a")
        assert not a.has_earlier_default
        a.profiles.clear()
        a.has_earlier_default = True
        await a.send_boot()
        await wait_until(lambda: a.profiles)
        assert a.has_earlier_default
        await client.save_sessions()

    async def resume(site, client):
        a, b = await client.boot_chargers("a", "b")
        assert (a.has_earlier_default, b.has_earlier_default) == (True, False)
        # It is another device with the same id.
        await a.send_call("BootNotification", chargePointSerialNumber="\ud800")
        await wait_until(lambda: not a.has_earlier_default)
        await client.save_sessions()

    run_depot(tmp_path, start, resume)


def test_others_leave_room_for_the_rating_of_a_charger_without_a_fallback(tmp_path):
    async def start(site, client):
        (a,), b = await client.boot_chargers("a"), await client.connect_charger("b")
        b.disconnects_after_clear = True
        await b.send_boot()
        await asyncio.wait_for(b.receiver, 60)
        await a.start_transaction()
        await a.wait_for_limit(20_000)
        await client.save_sessions()

    async def resume(site, client):
        (a,) = await client.boot_chargers("a")
        await a.wait_for_limit(20_000)
        await client.boot_chargers("b")
        await a.wait_for_limit(100_000)

    run_depot(tmp_path, start, resume)


def test_others_leave_room_for_the_fallback_that_an_unreachable_charger_has_accepted(tmp_path):
    async def check(site, client):
        a, b = await start_charging(client)
        send_override(site, client.clock, 40)
        await wait_until(lambda: b.get_limit("TxDefaultProfile") == 20_000)
        # A link makes one call at a time, so this profile follows the fallback's acceptance.
        await b.start_transaction("Slow")
        await wait_until(b.find_profile)
        await b.stop_transaction()
        await a.wait_for_limit(40_000)
        await b.socket.close()
        await a.wait_for_limit(20_000)
        client.clock.time_ms += 31_000
        await wait_until(lambda: get_vehicles(site) == {"a": 20})
        # It has 0.3 kWh, and the rest of the override gives 3.2 kWh. Then b's fallback is 60 kW again, which
        # leaves 55 kW beside the reserve for pulses, or about 46 kWh in the remaining 50 minutes.
        assert "'a' will lack 50.3 kWh" in " ".join(site.get_status().warnings)
        controller = site.get_controller()
        assert controller.planner.timelines[0].project_model(controller.interval + 1).device.max_kw == 60
        send_override(site, client.clock, 30, duration_s=1200)
        await wait_until(lambda: a.get_limit("TxDefaultProfile") == 10_000)
        await client.save_sessions()

    async def resume(site, client):
        (a,) = await client.boot_chargers("a")
        send_override(site, client.clock, 35, duration_s=1200)
        await a.wait_for_limit(15_000)
        # The charger returns to its permanent fallback although the override lasts.
        client.clock.time_ms += 600_000
        await a.wait_for_limit(0)

    run_depot(tmp_path, check, resume, ocpp=EQUAL_SHARES)
