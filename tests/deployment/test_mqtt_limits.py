"""An MQTT session under a broker's limits, and after the failure of its network thread."""

import asyncio
import json
import random
from contextlib import asynccontextmanager, closing

import pytest

from gridquorum.local_io import mqtt
from gridquorum.local_io.config import MqttConfig
from gridquorum.local_io.mqtt_outbox import BrokerLimits, MqttOutbox, Publication
from tests.deployment import founders
from tests.deployment.processes import Broker, Equipment, requires_mosquitto
from tests.deployment.test_mqtt import write_certificate
from tests.network.support import run_in_loop, wait_until

SET_POINTS = [{"start": index, "power_kw": 1.5 * index} for index in range(400)]


@asynccontextmanager
async def run_session(directory, broker_settings, **config):
    broker = Broker(directory, founders.find_free_ports(1)[0])
    broker.config.write_text(broker.config.read_text() + broker_settings)
    inputs = {"state": mqtt.MqttInput(lambda *_: None)}
    session = mqtt.MqttSession(
        MqttConfig(**{"port": broker.port, **config}), directory / "site.toml", bytes(32), inputs, True
    )
    broker.start()
    task = asyncio.create_task(session.run())
    try:
        with closing(Equipment(broker.port)) as equipment:
            yield session, equipment
    finally:
        task.cancel()
        await asyncio.wait([task])
        broker.kill()


@pytest.mark.parametrize("seed", range(20))
def test_outbox_delivers_every_event_and_latest_value_within_the_limits(seed):
    generator, in_flight, identifiers = random.Random(seed), {}, iter(range(1 << 20))
    limits, expected, delivered = None, {}, {}

    def send(topic, payload, is_retained):
        in_flight[identifier := next(identifiers)] = topic, json.loads(payload)
        assert len(in_flight) <= limits.in_flight_count
        assert len(payload) + len(topic) + 10 <= limits.packet_bytes
        return identifier

    def acknowledge_oldest():
        delivered.update([in_flight.pop(identifier := min(in_flight))])
        outbox.acknowledge_packet(identifier)

    outbox = MqttOutbox(send)
    for step in range(300):
        if (choice := generator.random()) < 0.1:
            in_flight.clear()
            connected = BrokerLimits(generator.randint(1, 5), generator.randint(50, 400))
            outbox.set_limits(limits := generator.choice([None, connected]))
        elif choice < 0.5 and in_flight:
            acknowledge_oldest()
        else:
            is_retained = generator.random() < 0.8
            topic = f"value/{generator.randrange(8)}" if is_retained else f"event/{step}"
            expected[topic] = list(range(step, step + generator.randint(1, 100)))
            outbox.add_publication(Publication(topic, expected[topic], is_retained))
    in_flight.clear()
    outbox.set_limits(limits := BrokerLimits(1, 100))
    while in_flight:
        acknowledge_oldest()
    assert delivered.keys() == expected.keys()
    assert all(value and value == expected[topic][: len(value)] for topic, value in delivered.items())


@requires_mosquitto
@pytest.mark.parametrize("maximum", [1, 7])
@run_in_loop
async def test_receive_maximum_limits_the_unacknowledged_outputs(tmp_path, maximum):
    async with run_session(tmp_path, f"max_inflight_messages {maximum}\n") as (session, equipment):
        identifiers, counts = set(), []
        publish, handle_puback = session._client.publish, session._handle_puback

        def record_publication(*arguments, **keywords):
            identifiers.add((message := publish(*arguments, **keywords)).mid)
            counts.append(len(identifiers))
            return message

        session._client.publish = record_publication
        session._handle_puback = lambda puback: (identifiers.discard(puback[0]), handle_puback(puback))
        session.set_outputs(outputs := {f"set-points/{index}": [index] for index in range(30)})
        await wait_until(lambda: equipment.outputs == outputs)
        assert max(counts) == maximum


@requires_mosquitto
@pytest.mark.parametrize("packet_bytes", [200, 1000, 10_240])
@run_in_loop
async def test_outputs_are_shortened_to_the_maximum_packet_size(tmp_path, packet_bytes):
    async with run_session(tmp_path, f"max_packet_size {packet_bytes}\n") as (session, equipment):
        status = {"height": 7, "problems": {"halted": "no block " * 2000}}
        session.set_outputs({"set-points/load": SET_POINTS, "status": status})
        await wait_until(lambda: equipment.get_status("height"))
        received = equipment.outputs["set-points/load"]
        assert received == SET_POINTS[: len(received)] and len(received) > packet_bytes / 50
        assert equipment.get_status("problems")["halted"].startswith("no block no block")
        assert session.list_problems() == []
        assert f"{packet_bytes:,} bytes allows only the first {len(received)}" in session.list_warnings()[0]

        session.set_outputs({"set-points/load": [SET_POINTS]})
        await wait_until(lambda: equipment.outputs["set-points/load"] is None)
        assert "is too small for gridquorum/out/set-points/load" in session.list_problems()[0].cause
        session.set_outputs({"set-points/load": SET_POINTS[:1]})
        assert session.list_problems() == session.list_warnings() == []


@requires_mosquitto
@run_in_loop
async def test_size_limit_that_the_broker_does_not_announce_is_inferred(tmp_path):
    async with run_session(tmp_path, "message_size_limit 5000\n") as (session, equipment):
        session.set_outputs({"set-points/load": SET_POINTS, "status": {"height": 7}})
        await wait_until(lambda: equipment.outputs.get("set-points/load") and not session.list_problems())
        received = equipment.outputs["set-points/load"]
        assert received == SET_POINTS[: len(received)] and len(received) > 50
        assert "its inferred packet size" in session.list_warnings()[0]


def test_only_consecutive_losses_of_a_large_packet_lower_the_size():
    sizes = []
    outbox = MqttOutbox(lambda _, payload, __: sizes.append(len(payload)) or len(sizes))
    for is_acknowledged in (False, True, False, False, True, True):
        outbox.add_publication(Publication("topic", SET_POINTS, True))
        outbox.set_limits(BrokerLimits())
        if is_acknowledged:
            outbox.acknowledge_packet(len(sizes))
        outbox.set_limits(None)
    assert [size == sizes[0] for size in sizes] == [True, True, True, True, False, True]


@requires_mosquitto
@run_in_loop
async def test_failed_network_thread_is_reported_and_restarted(tmp_path):
    async with run_session(tmp_path, "") as (session, equipment):
        session.set_outputs({"status": {"height": 1}})
        await wait_until(lambda: equipment.get_status("height"))
        on_publish, session._client.on_publish = session._client.on_publish, lambda *_: int("reason")
        session.set_outputs({"status": {"height": 2}})
        await wait_until(lambda: "network thread failed with ValueError" in str(session.list_problems()))
        session._client.on_publish = on_publish
        session.set_outputs({"status": {"height": 3}})
        await wait_until(lambda: equipment.get_status("height") == 3 and not session.list_problems())


@requires_mosquitto
@run_in_loop
async def test_renewed_ca_file_applies_to_the_next_connection(tmp_path):
    write_certificate(tmp_path, "127.0.0.1")
    (tmp_path / "broker.crt").rename(tmp_path / "ca.crt")
    write_certificate(tmp_path, "127.0.0.1")
    (port,) = founders.find_free_ports(1)
    # Started by root, Mosquitto would change to a user that cannot read these files.
    settings = f"user root\nlistener {port} 127.0.0.1\n"
    settings += f"certfile {tmp_path}/broker.crt\nkeyfile {tmp_path}/broker.key\n"
    async with run_session(tmp_path, settings, port=port, ca_file="ca.crt") as (session, equipment):
        session.set_outputs({"status": {"height": 1}})
        await wait_until(lambda: "CERTIFICATE_VERIFY_FAILED" in str(session.list_problems()))
        (tmp_path / "ca.crt").write_bytes((tmp_path / "broker.crt").read_bytes())
        await wait_until(lambda: equipment.get_status("height"))
