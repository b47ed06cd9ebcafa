"""A site's agent and a real broker, with no validator running."""

import datetime
import ipaddress
import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack, closing

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from gridquorum.client.meter import ReadingChain
from gridquorum.client.readings import format_reading
from gridquorum.config.client_config import read_client_config
from tests.deployment import founders
from tests.deployment.founders import INTERVAL_S, create_forecast, run_command
from tests.deployment.processes import TIMEOUT_S, Broker, Equipment, Service, requires_mosquitto, wait_until

pytestmark = requires_mosquitto
BACKLOG_COUNT = 300


@pytest.fixture
def broker(root):
    with ExitStack() as stack:
        stack.callback((broker := Broker(root, founders.find_free_ports(1)[0])).kill)
        yield broker


@pytest.fixture
def agent(root, broker):
    agent = Service("site", root / "cold-store")
    agent.config.write_text(founders.SITE_CONFIG + f"[mqtt]\nport = {broker.port}\n")
    run_command("site", "init", agent.config)
    yield agent
    agent.kill()


def create_readings(directory):
    credentials = read_client_config(directory / "meter.toml").load_credentials(directory / "meter.toml")
    start_ms = int(time.time() - BACKLOG_COUNT) * 1000
    return [
        format_reading(
            ReadingChain(credentials, directory / "meter.key").sign_reading(start_ms + 1000 * n, [n, 0, 0, 0])
        )
        for n in range(BACKLOG_COUNT)
    ]


def test_backlog_survives_a_crash_while_it_is_being_stored(root, broker, agent):
    broker.start()
    with closing(Equipment(broker.port)) as equipment:
        agent.start()
        wait_until(lambda: equipment.get_status("site"))
        assert agent.stop() == 0
        wait_until(lambda: equipment.outputs["status"] is None)
        for line in create_readings(root / "M-cold-store"):
            equipment.publish_input("reading", line)
        agent.start()
        while not equipment.results.qsize() > 20:
            assert agent.process.poll() is None
            time.sleep(0.001)
        agent.kill()
        agent.start()
        equipment.publish_input("state", "{}")
        wait_until(lambda: equipment.get_status("input_errors"))
        assert equipment.get_status("queued_reading_count") == BACKLOG_COUNT
        agent.kill()
        wait_until(lambda: equipment.outputs["status"] is None)


def test_refused_set_points_are_a_problem_until_the_broker_accepts_them(root, broker, agent):
    (root / "acl").write_text("topic gridquorum/in/#\ntopic gridquorum/out/+\ntopic read gridquorum/out/#\n")
    broker.config.write_text(
        f"{'' if os.geteuid() else 'user root'}\n{broker.config.read_text()}acl_file {root}/acl\n"
    )
    broker.start()
    with closing(Equipment(broker.port)) as equipment:
        agent.start()
        wait_until(lambda: equipment.get_status("site"))
        assert equipment.send_input("forecast", create_forecast(int(time.time() // INTERVAL_S), 0.5)) is None
        cause = "refused the publication on gridquorum/out/set-points/"
        wait_until(lambda: cause in str(equipment.get_status("problems")))
        (root / "acl").write_text("topic gridquorum/#\n")
        broker.process.send_signal(signal.SIGHUP)
        wait_until(lambda: cause not in str(equipment.get_status("problems")))
        wait_until(lambda: any(name.startswith("set-points/") for name in list(equipment.outputs)))


def write_certificate(directory, address):
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    name, day = x509.Name.from_rfc4514_string("CN=broker"), datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    addresses = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(address))])
    certificate, pem = (
        builder.add_extension(addresses, False).sign(key, hashes.SHA256()),
        serialization.Encoding.PEM,
    )
    (directory / "broker.crt").write_bytes(certificate.public_bytes(pem))
    (directory / "broker.key").touch(0o600)
    (directory / "broker.key").write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )


@pytest.mark.parametrize(
    ("address", "password", "expected"),
    [
        ("127.0.0.1", "right", "connected to MQTT broker"),
        ("127.0.0.1", "wrong", "Not authorized"),
        ("127.0.0.9", "right", "IP address mismatch"),
    ],
)
def test_tls_and_password(root, broker, agent, address, password, expected):
    write_certificate(root, address)
    (tls_port,) = founders.find_free_ports(1)
    subprocess.run(["mosquitto_passwd", "-c", "-b", root / "passwords", "agent", "right"], check=True)
    # Started by root, Mosquitto would change to a user that cannot read these files.
    broker.config.write_text(
        f"per_listener_settings true\n{'' if os.geteuid() else 'user root'}\n{broker.config.read_text()}"
        f"listener {tls_port} 127.0.0.1\npassword_file {root}/passwords\n"
        f"certfile {root}/broker.crt\nkeyfile {root}/broker.key\n"
    )
    founders.write_private_file(root / "password", password + " \r\n")
    settings = (
        f'port = {tls_port}\nca_file = "../broker.crt"\nusername = "agent"\npassword_file = "../password"'
    )
    agent.config.write_text(f"{founders.SITE_CONFIG}[mqtt]\n{settings}\n")
    broker.start()
    agent.start()
    wait_until(lambda: expected in json.dumps(agent.read_log()))
    if "connected" in expected:
        with closing(Equipment(broker.port)) as equipment:
            wait_until(lambda: equipment.get_status("site"))
            # It spans several TLS records.
            forecast = create_forecast(int(time.time() // INTERVAL_S), 0.5, row_count=3000)
            assert equipment.send_input("forecast", forecast) is None
    assert agent.stop() == 0


def test_retained_override_is_ignored_when_it_is_published_and_when_it_is_repeated(broker, agent):
    broker.start()
    agent.start()
    with closing(Equipment(broker.port)) as equipment:
        wait_until(lambda: equipment.get_status("site"))
        assert equipment.send_input("forecast", create_forecast(int(time.time() // INTERVAL_S), 0.5)) is None
        until = founders.format_time(time.time() + 600)
        override = json.dumps({"device": "freezer", "controls_kw": {"power_kw": 0}, "until": until})
        assert "retained override is ignored" in equipment.send_input("override", override, is_retained=True)
        assert agent.stop() == 0
        agent.start()
        assert "retained override is ignored" in equipment.results.get(timeout=TIMEOUT_S)["error"]
        assert equipment.outputs["set-points/freezer"][0]["source"] == "local"
        assert equipment.send_input("override", override) is None


@pytest.mark.parametrize("protocol", ["5", "3.1.1"])
def test_retained_forecast_starts_a_site_but_never_replaces_a_newer_one(broker, agent, protocol):
    agent.config.write_text(f'{agent.config.read_text()}protocol = "{protocol}"\n')
    interval = int(time.time() // INTERVAL_S)
    broker.start()
    with closing(Equipment(broker.port)) as equipment:
        equipment.publish_input("forecast", create_forecast(interval, 0.5), is_retained=True)
        agent.start()
        assert equipment.results.get(timeout=TIMEOUT_S)["error"] is None
        assert equipment.send_input("forecast", create_forecast(interval, 0.4), is_retained=True) is None
        assert equipment.send_input("forecast", create_forecast(interval, 0.25)) is None
        assert agent.stop() == 0
        agent.start()
        assert "repeated a retained forecast" in equipment.results.get(timeout=TIMEOUT_S)["error"]
    stored = json.loads((agent.config.parent / "state" / "forecast.json").read_text())
    assert stored["content"]["columns"]["base"][5] == 0.25


@pytest.mark.parametrize("protocol", ["5", "3.1.1"])
def test_override_that_a_crashed_broker_delivers_again_is_ignored(root, broker, agent, protocol):
    agent.config.write_text(f'{agent.config.read_text()}protocol = "{protocol}"\n')
    user = "" if os.geteuid() else "user root"
    broker.config.write_text(
        f"{user}\npersistence true\npersistence_location {root}/\n{broker.config.read_text()}"
    )
    until = founders.format_time(time.time() + 600)
    override = json.dumps({"device": "freezer", "controls_kw": {"power_kw": 0}, "until": until})
    broker.start()
    agent.start()
    with closing(Equipment(broker.port)) as equipment:
        wait_until(lambda: equipment.get_status("site"))
        assert equipment.send_input("forecast", create_forecast(int(time.time() // INTERVAL_S), 0.5)) is None
        assert agent.stop() == 0
        # More than the broker delivers at once.
        for kind, message in [("state", "{}")] * 70 + [("override", override)]:
            equipment.publish_input(kind, message)
        broker.process.send_signal(signal.SIGUSR1)
        wait_until((root / "mosquitto.db").exists)
        agent.start()
        assert [equipment.results.get(timeout=TIMEOUT_S) for _ in range(71)][-1]["error"] is None
        assert equipment.send_input("override", '{"device": "freezer", "controls_kw": null}') is None
    broker.kill()
    wait_until(lambda: "no_broker" in run_command("site", "status", agent.config, exit_code=1))
    agent.kill()
    broker.start()
    with closing(Equipment(broker.port)) as equipment:
        agent.start()
        assert "a second time" in [equipment.results.get(timeout=TIMEOUT_S) for _ in range(71)][-1]["error"]
        assert equipment.outputs["set-points/freezer"][0]["source"] == "local"
        assert equipment.send_input("override", override) is None


def test_removed_device_has_no_retained_set_points(broker, agent):
    broker.start()
    agent.start()
    with closing(Equipment(broker.port)) as equipment:
        wait_until(lambda: equipment.get_status("site"))
        assert equipment.send_input("forecast", create_forecast(int(time.time() // INTERVAL_S), 0.5)) is None
        wait_until(lambda: equipment.outputs.get("set-points/freezer"))
        assert agent.stop() == 0
        (agent.config.parent / "devices.toml").write_text(founders.STORE_DEVICES.replace("freezer", "cooler"))
        agent.start()
        wait_until(lambda: equipment.outputs.get("set-points/cooler"))
        assert equipment.outputs["set-points/freezer"] == []
