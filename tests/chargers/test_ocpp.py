"""The agent's central system, over real sockets."""

import asyncio
import json
import logging
import ssl

import aiohttp
import pytest

from gridquorum.chargers import link
from gridquorum.chargers.samples import ALL_LOCATIONS, read_sample
from gridquorum.chargers.server import MAX_MESSAGE_BYTES
from gridquorum.config.times import format_time
from gridquorum.protocol.errors import InputError
from gridquorum.site.live.messages import InputKind
from gridquorum.site.live.ocpp_gateway import TRANSACTION_FILE_NAME
from tests.chargers.support import FLEET, OCPP, ManualClock, found_depot, run_agent
from tests.deployment.founders import run_command
from tests.gateway.support import write_certificate
from tests.network.support import wait_until


def run_depot(root, *checks, **options):
    """Each check gets a new boot of the agent."""
    path, clock = found_depot(root, **options), ManualClock()
    run_command("site", "init", path)

    async def run():
        for check in checks:
            async with run_agent(path, clock) as (site, client):
                await check(site, client)

    asyncio.run(run())


async def wait_for_problem(site, code):
    await wait_until(lambda: code in site.get_status().problems)
    return site.get_status().problems[code]


def get_vehicles(site):
    return site.set_points.chargers["ev_fleet"]


def test_vehicle_gets_a_profile_that_expires_and_is_renewed(tmp_path):
    async def check(site, client):
        a, _ = await client.boot_chargers("a", "b")
        assert (a.profiles[0]["connectorId"], a.get_limit("TxDefaultProfile")) == (0, 10_000)
        assert not a.has_earlier_default
        assert "validTo" not in a.profiles[0]["csChargingProfiles"]
        assert await a.start_transaction() == "Accepted"
        await a.wait_for_limit(100_000)
        assert a.find_profile()["transactionId"] == a.transaction_id
        expiry_ms = a.get_expiry_ms()
        assert 140_000 < expiry_ms - client.clock.get_time_ms() <= 300_000
        client.clock.time_ms += 150_000
        await wait_until(lambda: a.get_expiry_ms() > expiry_ms)
        await a.stop_transaction()
        await wait_until(lambda: not get_vehicles(site))
        assert site.get_status().problems == {}

    run_depot(tmp_path, check)


def test_limit_rises_only_after_the_other_charger_has_accepted_its_lower_one(tmp_path):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        await a.start_transaction("Long")
        await a.wait_for_limit(100_000, tolerance=1000)
        a.answer = None
        await b.start_transaction()
        await wait_until(lambda: a.unanswered_ids)
        await asyncio.sleep(0.3)
        assert a.get_limit() <= 20_000
        assert (b.get_limit() or 0) <= 20_000
        a.answer = "Accepted"
        await a.socket.send_json([3, a.unanswered_ids[0], {"status": "Accepted"}])
        await b.wait_for_limit(100_000)

    run_depot(tmp_path, check, ocpp="tags.Long = { energy_kwh = 400, stay_hours = 4 }" + OCPP)


def test_only_a_chargers_own_password_admits_it(tmp_path):
    async def check(site, client):
        password = client.read_password("a")
        for charger_id, credentials in [
            ("a", b"a:wrong"),
            ("b", b"a:" + password),
            ("b", b"b:" + password),
            ("<c>", b"c:"),
        ]:
            with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
                await client.connect_charger(charger_id, credentials)
        with pytest.raises(aiohttp.WSServerHandshakeError, match="400"):
            await client.connect_charger("a", protocols=["ocpp2.0.1"])
        charger = await client.connect_charger("a", b"a:" + bytes.fromhex(password.decode()))
        assert (await charger.send_boot())["status"] == "Accepted"
        client.clock.time_ms += 31_000
        assert "no link to b (it has called without its password)" in await wait_for_problem(
            site, "charger_unreachable"
        )
        assert "a charger has called as '<c>', which is not in `ocpp.chargers`" in site.get_status().warnings

    run_depot(tmp_path, check)
    assert (tmp_path / "depot/state/ocpp-passwords/a").stat().st_mode & 0o777 == 0o600


def test_tls_and_limits_in_amperes(tmp_path):
    certificate, key = write_certificate(tmp_path)

    async def check(site, client):
        with pytest.raises(aiohttp.ClientError):
            await client.connect_charger("a")
        charger = await client.connect_charger(
            "a", scheme="wss", ssl=ssl.create_default_context(cafile=certificate)
        )
        await charger.start_transaction("SLOW")
        await charger.wait_for_limit(28.9, tolerance=0.2)
        assert charger.find_profile()["chargingSchedule"]["chargingRateUnit"] == "A"

    run_depot(tmp_path, check, ocpp=f'certificate = "{certificate}"\nprivate_key = "{key}"{OCPP}unit = "A"')


def test_transaction_survives_a_repeat_a_lost_link_and_restarts(tmp_path):
    first = {}

    async def start(site, client):
        a, _ = await client.boot_chargers("a", "b")
        await a.start_transaction()
        first.update(id=a.transaction_id, payload=a.start_payload)
        assert str(a.transaction_id) in (tmp_path / "depot/state" / TRANSACTION_FILE_NAME).read_text()
        # The old connection is still open, as after a lost link.
        again = await client.connect_charger("a")
        await again.start_transaction(**a.start_payload)
        assert again.transaction_id == first["id"]
        await again.wait_for_limit(100_000)
        await asyncio.wait_for(a.receiver, 60)
        again.profiles.clear()
        await again.send_boot()
        await again.wait_for_limit(100_000)
        await wait_until(lambda: again.get_limit("TxDefaultProfile") == 10_000)

    async def resume(site, client):
        a, _ = await client.boot_chargers("a", "b")
        await a.wait_for_limit(100_000)
        assert a.find_profile()["transactionId"] == first["id"]
        # This restart of the charger has ended the transaction without a StopTransaction.
        await a.send_status("Available")
        await wait_until(lambda: not get_vehicles(site))

    async def start_another(site, client):
        assert not get_vehicles(site)
        (a,) = await client.boot_chargers("a")
        await a.start_transaction()
        assert a.transaction_id > first["id"]

    run_depot(tmp_path, start, resume, start_another)


def test_queued_messages_leave_only_the_running_transaction_with_its_metered_energy(tmp_path):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        await a.send_status("Available")
        await a.start_transaction(age_s=7200)
        await b.send_status("Charging")
        await b.start_transaction(age_s=7200)
        await b.stop_transaction()
        await b.start_transaction(age_s=1800)
        await b.wait_for_limit(100_000)
        assert list(get_vehicles(site)) == ["b"]
        await a.stop_transaction()
        await b.send_sample({"value": "50", "unit": "kWh"})
        client.clock.time_ms += 61_000
        # 45 of 100 kWh are delivered, and 29 minutes at 100 kW give 48.3.
        await wait_until(lambda: any("'b' will lack 6.7 kWh" in item for item in site.get_status().warnings))

    run_depot(tmp_path, check)


def test_transaction_that_the_agent_does_not_know_is_adopted(tmp_path):
    async def check(site, client):
        a, _ = await client.boot_chargers("a", "b")
        a.transaction_id = 77
        await a.send_status("Charging")
        await a.send_power(10)
        await a.wait_for_limit(100_000)
        assert a.find_profile()["transactionId"] == 77

    run_depot(tmp_path, check)


def test_others_make_room_for_a_charger_that_exceeds_its_limit(tmp_path):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        await a.start_transaction()
        await b.start_transaction("Slow")
        await a.wait_for_limit(100_000)
        await b.wait_for_limit(20_000)
        # The agent must read the acceptance before the clock jumps past the grace time.
        await client.wait_for_acceptance("b", b.get_limit())
        client.clock.time_ms += 31_000
        await b.send_power(20.5)
        assert site.get_status().problems == {}
        await b.send_power(70)
        assert "b draws 70.0 kW at a limit of 20.0 kW" in await wait_for_problem(site, "charger_uncontrolled")
        await a.wait_for_limit(45_000)
        await b.send_power(20)
        await a.wait_for_limit(100_000)
        assert site.get_status().problems == {}

    run_depot(tmp_path, check)


@pytest.mark.parametrize(
    ("answer", "cause"), [("Rejected", "answers a TxProfile with Rejected"), (None, "does not answer")]
)
def test_others_make_room_for_a_charger_that_accepts_no_limit(tmp_path, answer, cause):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        await a.start_transaction()
        b.answer = answer
        await b.start_transaction("Slow")
        assert f"b {cause}" in await wait_for_problem(site, "charger_uncontrolled")
        await a.wait_for_limit(15_000)
        b.answer = "Accepted"
        await a.wait_for_limit(100_000)

    run_depot(tmp_path, check, ocpp="timeout_s = 2" + OCPP)


def test_unreachable_charger_keeps_its_room_until_its_profile_has_expired(tmp_path):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        await a.start_transaction()
        await a.wait_for_limit(100_000)
        await a.send_call("Heartbeat")
        await a.socket.close()
        await b.start_transaction()
        client.clock.time_ms += 31_000
        assert "no link to a;" in await wait_for_problem(site, "charger_unreachable")
        await b.wait_for_limit(15_000)
        client.clock.time_ms += 300_000
        await b.wait_for_limit(100_000)

    run_depot(tmp_path, check)


def test_vehicle_that_takes_less_than_its_limit_is_planned_at_its_own_power(tmp_path):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        await a.start_transaction()
        await a.wait_for_limit(100_000)
        await a.send_power(20)  # It is still ramping up.
        await asyncio.sleep(1.1)
        assert get_vehicles(site) == {"a": 100}
        client.clock.time_ms += 31_000
        await a.send_power(40)
        for power_kw in (40, 50):
            client.clock.time_ms += 31_000
            await a.send_power(power_kw)
            await wait_until(lambda expected={"a": power_kw}: get_vehicles(site) == expected)
        assert a.get_limit() == 100_000
        assert any("because of its 50 kW" in item for item in site.get_status().warnings)
        # Beside an uncontrolled vehicle its limit falls. It takes half of that too, which is no new maximum.
        await b.start_transaction("Slow")
        await b.wait_for_limit(20_000)
        b.answer = "Rejected"
        await b.send_boot()
        await a.wait_for_limit(20_000, tolerance=5000)
        await a.send_call("Heartbeat")
        await asyncio.sleep(0.2)
        client.clock.time_ms += 31_000
        await a.send_power(10)
        await b.stop_transaction()
        await wait_until(lambda: get_vehicles(site) == {"a": 50})

    run_depot(tmp_path, check)


def test_full_vehicle_yields_its_power_and_can_resume(tmp_path):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        await a.start_transaction()
        await a.wait_for_limit(100_000)
        await b.start_transaction()
        await a.send_status("SuspendedEV")
        await a.wait_for_limit(5000)
        await b.wait_for_limit(100_000)
        await b.stop_transaction()
        await a.send_status("Charging")
        await a.wait_for_limit(100_000)

    run_depot(tmp_path, check)


def test_trip_replaces_a_tags_needs_and_an_unknown_tag_is_refused(tmp_path):
    def send_state(site, clock, **values):
        message = {"device": "ev_fleet", "time": format_time(clock.get_time_ms()), **values}
        site.accept_input(InputKind.STATE, "test", json.dumps(message).encode())

    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        assert await b.send_call("Authorize", idTag="other") == {"idTagInfo": {"status": "Invalid"}}
        assert await b.start_transaction("other") == "Invalid"
        await a.start_transaction("Parked")
        await a.wait_for_limit(0)
        departure = format_time(client.clock.get_time_ms() + 1_800_000)
        send_state(site, client.clock, trips=[{"id_tag": "parked", "departure": departure, "energy_kwh": 50}])
        await a.wait_for_limit(100_000)
        assert list(get_vehicles(site)) == ["a"]
        with pytest.raises(InputError, match="send `trips` instead"):
            send_state(site, client.clock, vehicles=[])

    ocpp = 'tags.Parked = { energy_kwh = 0, departure = 06:00:00 }\n[[ocpp.chargers]]\nids = ["a", "b"]'
    run_depot(tmp_path, check, ocpp=ocpp)


def test_malformed_messages_harm_neither_the_agent_nor_its_log(tmp_path, caplog):
    async def check(site, client):
        a, b = await client.boot_chargers("a", "b")
        for text in [
            "{",
            "[]",
            "[3]",
            "[" * 50_000,
            "[2," + "9" * 5000 + "]",
            '[3,"1",{}]',
            '[4,"x","y","z",{}]',
        ]:
            await a.socket.send_str(text)
        assert await a.send_call("Nothing") == "NotSupported"
        assert await a.send_call("StartTransaction", connectorId="1") in (
            "ProtocolError",
            "TypeConstraintViolation",
        )
        assert await a.start_transaction(connectorId=7) == "Invalid"
        assert (
            await a.start_transaction("\ud800\nERROR x", meterStart=10**400, timestamp="\ud800") == "Accepted"
        )
        assert await a.send_sample({"value": "nan"}, {"value": "1e999"}, {"value": "signed"}) == {}
        await a.wait_for_limit(100_000)
        with pytest.raises(aiohttp.ClientError):
            while True:
                await b.socket.send_str(" " * (MAX_MESSAGE_BYTES + 1))
                await asyncio.wait_for(asyncio.shield(b.receiver), 60)

    async def resume(site, client):
        assert list(get_vehicles(site)) == ["a"]

    with caplog.at_level(logging.INFO):
        run_depot(tmp_path, check, resume)
    messages = [item.getMessage() for item in caplog.records if item.name.startswith("gridquorum.chargers")]
    assert len(messages) == 2
    assert all(item.isprintable() for item in messages)


def test_flood_is_slowed_to_the_message_rate(tmp_path, monkeypatch):
    monkeypatch.setattr(link, "MAX_MESSAGE_BURST", 2)

    async def check(site, client):
        (a,), loop = await client.boot_chargers("a"), asyncio.get_running_loop()
        start_s = loop.time()
        for _ in range(12):
            await a.send_call("Heartbeat")
        assert loop.time() - start_s > 9 / link.MAX_MESSAGES_PER_S

    run_depot(tmp_path, check)


def test_200_chargers_share_the_fleets_limit(tmp_path):
    ids = [f"bay-{index}" for index in range(200)]

    async def check(site, client):
        chargers = await client.boot_chargers(*ids)
        fallbacks_w = [item.get_limit("TxDefaultProfile") for item in chargers]
        assert fallbacks_w == [5000] * 160 + [0] * 40
        await asyncio.gather(*(item.start_transaction() for item in chargers))

        def is_divided():
            limits_w = [item.get_limit() for item in chargers]
            return None not in limits_w and 790_000 <= sum(limits_w) <= 800_200

        await wait_until(is_divided)
        assert all(item.get_limit() == 0 or 5000 <= item.get_limit() <= 11_000 for item in chargers)

    ocpp = f"default_tag = {{ energy_kwh = 40, stay_hours = 10 }}\n[[ocpp.chargers]]\nids = {json.dumps(ids)}"
    run_depot(tmp_path, check, fleet="max_kw = 800\ncharger_kw = 11\nmin_charging_kw = 5", ocpp=ocpp)


@pytest.mark.parametrize(
    ("fleet", "ocpp", "message"),
    [
        (FLEET, 'host = "192.0.2.1"' + OCPP, "is not loopback, so set `certificate`"),
        (FLEET, OCPP.replace('"b"', '"A"'), "`ids` has 'A' more than once"),
        (FLEET, OCPP.replace('"b"', '"../b"'), "`ids`"),
        (FLEET, OCPP.replace("= 10\n", "= 70\n"), "add up to 140 kW, above the fleet's `max_kw` = 120"),
        (FLEET, 'device = "vans"' + OCPP, "`ocpp.device` must name one `ev_fleet`"),
        (FLEET.replace("= 5", "= 0"), OCPP + 'unit = "A"', "`min_charging_kw` to at least 4.14"),
    ],
)
def test_wrong_config_is_named(tmp_path, fleet, ocpp, message):
    assert message in " ".join(
        run_command("site", "init", found_depot(tmp_path, fleet, ocpp), exit_code=2).split()
    )


def test_sample_adds_up_phases_unless_it_has_a_total():
    phases = [
        {"value": "2.5", "measurand": "Power.Active.Import", "unit": "kW", "phase": f"L{n}"} for n in "123"
    ]
    registers = [{"value": "10", "phase": "L1"}, {"value": "31"}, {"value": "230", "measurand": "Voltage"}]
    value = {"timestamp": "1970-01-01T00:00:05Z", "sampled_value": phases + registers}
    assert read_sample(value, 1_800_000_000_000, ALL_LOCATIONS) == (1_800_000_000_000, 31, 7.5)
