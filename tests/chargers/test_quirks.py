"""The agent's central system with the quirks of real chargers and vehicles, over real sockets."""

import asyncio
import json
import ssl

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from gridquorum.config.times import format_time
from gridquorum.site.live.messages import InputKind
from gridquorum.site.live.ocpp_gateway import TRANSACTION_FILE_NAME
from tests.chargers.support import FLEET, OCPP
from tests.chargers.test_ocpp import get_vehicles, run_depot, wait_for_problem
from tests.gateway.support import write_certificate
from tests.network.support import wait_until

POWER = {"measurand": "Power.Active.Import", "unit": "kW"}
# No test polls it.
LOCAL_METER = '[local_meter]\ntype = "sunspec"\nhost = "127.0.0.1"'


def send_override(site, clock, power_kw, duration_s=600, device="ev_fleet", control="power_kw"):
    until = format_time(clock.get_time_ms() + 1000 * duration_s)
    message = {"device": device, "controls_kw": {control: power_kw}, "until": until}
    site.accept_input(InputKind.OVERRIDE, "test", json.dumps(message).encode())


async def start_charging(client):
    a, b = await client.boot_chargers("a", "b")
    await a.start_transaction()
    await a.wait_for_limit(100_000)
    await client.wait_for_acceptance("a", a.get_limit())
    return a, b


def test_override_limits_a_slow_vehicle_and_the_fallbacks(tmp_path):
    async def check(site, client):
        a, b = await start_charging(client)
        for _ in range(2):
            client.clock.time_ms += 31_000
            await a.send_power(15)
        await wait_until(lambda: get_vehicles(site) == {"a": 15})
        send_override(site, client.clock, 30)
        await a.wait_for_limit(30_000)
        send_override(site, client.clock, 12)
        await wait_until(lambda: a.get_limit("TxDefaultProfile") == b.get_limit("TxDefaultProfile") == 6000)
        _, later = b.find_profile("TxDefaultProfile")["chargingSchedule"]["chargingSchedulePeriod"]
        assert later == {"startPeriod": 900, "limit": 10_000}

    run_depot(tmp_path, check)


def test_connection_limits_a_slow_vehicle_and_the_fallbacks(tmp_path):
    async def check(site, client):
        a, _ = await client.boot_chargers("a", "b")
        assert a.get_limit("TxDefaultProfile") == 25_000
        await a.start_transaction()
        await a.wait_for_limit(50_000)
        await client.wait_for_acceptance("a", a.get_limit())
        for _ in range(2):
            client.clock.time_ms += 31_000
            await a.send_power(15)
        await wait_until(lambda: get_vehicles(site) == {"a": 15})
        await a.send_call("Heartbeat")
        assert a.get_limit() <= 50_010

    run_depot(tmp_path, check, ocpp=OCPP.replace("fallback_kw = 10", ""), max_draw_kw=50)


def test_limits_leave_the_connection_to_another_devices_override(tmp_path):
    async def check(site, client):
        a, _ = await start_charging(client)
        send_override(site, client.clock, 80, device="storage", control="charge_kw")
        await a.wait_for_limit(70_000)

    store = 'type = "storage"\nmarket = "electricity"\ncapacity_kwh = 200\ninitial_kwh = 0\nmax_kw = 80'
    run_depot(tmp_path, check, fleet=f"{FLEET}\n[[devices]]\n{store}", max_draw_kw=150)


def test_slow_vehicles_limit_stays_within_the_fallback_limit(tmp_path):
    async def check(site, client):
        a, _ = await start_charging(client)
        for _ in range(2):
            client.clock.time_ms += 31_000
            await a.send_power(15)
        await a.wait_for_limit(40_000)

    run_depot(tmp_path, check, ocpp=OCPP + "[fallback_limit]\nmax_draw_kw = 40\n" + LOCAL_METER)


def test_full_vehicle_and_its_limit_are_known_after_a_restart(tmp_path):
    async def start(site, client):
        a, _ = await start_charging(client)
        await a.send_status("SuspendedEV")
        path = tmp_path / "depot/state" / TRANSACTION_FILE_NAME
        await wait_until(lambda: '"is_declining":true' in path.read_text().replace(" ", ""))

    async def resume(site, client):
        a, _ = await client.boot_chargers("a", "b")
        await a.wait_for_limit(5000)

    run_depot(tmp_path, start, resume)


def test_paused_charger_with_an_auxiliary_load_resumes(tmp_path):
    async def check(site, client):
        a, _ = await start_charging(client)
        send_override(site, client.clock, 0, duration_s=50)
        await client.wait_for_acceptance("a", 0)
        client.clock.time_ms += 31_000
        await a.send_power(4.1)
        await wait_for_problem(site, "charger_uncontrolled")
        client.clock.time_ms += 31_000
        await a.wait_for_limit(100_000)

    run_depot(tmp_path, check)


def test_unused_fields_a_placeholder_id_and_inlet_values_hide_no_power(tmp_path):
    async def check(site, client):
        a, _ = await start_charging(client)
        a.transaction_id, frequency = 0, {"value": 50, "measurand": "Frequency", "unit": "Hz", "extra": None}
        inlet = POWER | {"value": "140", "location": "Inlet"}
        for values in ([inlet, POWER | {"value": "33"}], [inlet], [frequency, POWER | {"value": 33}]):
            client.clock.time_ms += 31_000
            assert await a.send_sample(*values) == {}
        await wait_until(lambda: get_vehicles(site) == {"a": 33})
        assert site.get_status().problems == {}
        data = [{"sampledValue": [frequency]}]
        assert await a.send_call("StopTransaction", transactionId=1, transactionData=data, vendor=1) == {}

    run_depot(tmp_path, check)


@pytest.mark.parametrize(("lag_s", "is_queued"), [(0, False), (180, False), (7200, False), (900, True)])
def test_power_of_a_charger_with_a_slow_clock_is_used_unlike_a_queued_one(lag_s, is_queued, tmp_path):
    async def check(site, client):
        a, _ = await client.boot_chargers("a", "b")
        await a.start_transaction(age_s=lag_s)
        await wait_until(lambda: client._depot.connectors["a"].session.accepted)
        stated_ms = client.clock.get_time_ms() - 1000 * lag_s
        for _ in range(4):
            client.clock.time_ms += 12_000 if is_queued else 31_000
            stated_ms += 31_000
            sample = {"timestamp": format_time(stated_ms), "sampledValue": [POWER | {"value": "33"}]}
            await a.send_call(
                "MeterValues", connectorId=1, transactionId=a.transaction_id, meterValue=[sample]
            )
        assert client._depot.connectors["a"].session.measured_kw == (None if is_queued else 33)

    run_depot(tmp_path, check)


def test_calls_that_are_all_refused_are_a_problem(tmp_path):
    async def check(site, client):
        a, _ = await start_charging(client)
        for _ in range(3):
            assert (
                await a.send_call("MeterValues", connectorId="one", meterValue=[])
                == "TypeConstraintViolation"
            )
        assert "a sends only malformed MeterValues" in await wait_for_problem(site, "charger_uncontrolled")
        await a.send_power(100)
        assert site.get_status().problems == {}

    run_depot(tmp_path, check)


def test_late_sample_revives_no_transaction(tmp_path):
    async def check(site, client):
        a, _ = await start_charging(client)
        await a.send_status("Charging")
        await a.stop_transaction()
        await a.send_power(100)
        assert "start_ms" not in (tmp_path / "depot/state" / TRANSACTION_FILE_NAME).read_text()
        a.transaction_id = 77
        await a.send_power(100)
        await wait_until(lambda: get_vehicles(site))
        timestamp = format_time(client.clock.get_time_ms() - 5000)
        await a.send_call("StatusNotification", connectorId=1, status="Available", timestamp=timestamp)
        await wait_until(lambda: not get_vehicles(site))

    run_depot(tmp_path, check)


def test_plan_leaves_room_for_an_unreachable_charger_without_a_vehicle(tmp_path):
    async def check(site, client):
        (a,) = await client.boot_chargers("a")
        await a.start_transaction()
        client.clock.time_ms += 31_000
        await wait_until(lambda: 0 < get_vehicles(site).get("a", 0) <= 60)
        assert any("'a' will lack" in item for item in site.get_status().warnings)

    run_depot(tmp_path, check, ocpp=OCPP.replace("fallback_kw = 10", ""))


def test_limit_above_its_fallback_is_renewed_after_those_below_theirs(tmp_path):
    async def check(site, client):
        a, b = await start_charging(client)
        await b.start_transaction("Parked")
        await client.wait_for_acceptance("b", 0)
        expiry_ms, b.answer = b.get_expiry_ms(), None
        client.clock.time_ms += 150_000
        await wait_until(lambda: b.unanswered_ids)
        await asyncio.sleep(0.3)
        assert a.get_expiry_ms() == expiry_ms
        await b.socket.send_json([3, b.unanswered_ids[0], {"status": "Accepted"}])
        await wait_until(lambda: a.get_expiry_ms() > expiry_ms)

    run_depot(tmp_path, check, ocpp="tags.Parked = { energy_kwh = 0, stay_hours = 1 }" + OCPP)


def test_charger_with_only_the_rsa_cipher_suites_connects(tmp_path):
    certificate, key = write_certificate(tmp_path)
    template, rsa_key = (
        x509.load_pem_x509_certificate(certificate.read_bytes()),
        rsa.generate_private_key(65537, 2048),
    )
    validity = template.not_valid_before_utc, template.not_valid_after_utc
    builder = x509.CertificateBuilder(
        template.subject, template.subject, rsa_key.public_key(), 1, *validity, list(template.extensions)
    )
    pem = serialization.Encoding.PEM
    certificate.write_bytes(builder.sign(rsa_key, hashes.SHA256()).public_bytes(pem))
    key.write_bytes(
        rsa_key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )

    async def check(site, client):
        context, forward_secret = (
            ssl.create_default_context(cafile=certificate),
            "ECDHE-RSA-AES128-GCM-SHA256",
        )
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        for names in (["AES128-GCM-SHA256"], ["AES256-GCM-SHA384"], ["AES256-GCM-SHA384", forward_secret]):
            context.set_ciphers(":".join(names))
            charger = await client.connect_charger("a", scheme="wss", ssl=context)
            assert charger.socket.get_extra_info("cipher")[0] == names[-1]

    run_depot(tmp_path, check, ocpp=f'certificate = "{certificate}"\nprivate_key = "{key}"{OCPP}')


def test_boot_that_follows_an_acceptance_at_once_gets_the_limit_again(tmp_path):
    async def check(site, client):
        a, _ = await client.boot_chargers("a", "b")
        a.answer = None
        await a.start_transaction()
        await wait_until(lambda: a.unanswered_ids)
        a.profiles.clear()
        a.answer = "Accepted"
        # The agent reads the BootNotification while a thread validates the answer.
        await a.socket.send_json([3, a.unanswered_ids[0], {"status": "Accepted"}])
        await a.send_boot()
        await a.wait_for_limit(100_000)

    run_depot(tmp_path, check)
