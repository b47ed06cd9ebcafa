"""An MQTT session's status while its broker changes its limits, is silent or sends invalid packets."""

import asyncio
import signal
from contextlib import asynccontextmanager, closing

import pytest

from gridquorum.local_io import mqtt
from gridquorum.local_io.config import MqttConfig
from tests.deployment import founders
from tests.deployment.processes import Broker, Equipment, requires_mosquitto
from tests.deployment.test_mqtt_limits import SET_POINTS, run_session
from tests.network.support import run_in_loop, wait_until

CONNACK = bytes.fromhex("2003000000")


@asynccontextmanager
async def connect_session(directory, port):
    inputs = {"state": mqtt.MqttInput(lambda *_: None)}
    session = mqtt.MqttSession(MqttConfig(port=port), directory / "site.toml", bytes(32), inputs, True)
    task = asyncio.create_task(session.run())
    try:
        yield session
        assert not task.done()
    finally:
        task.cancel()
        await asyncio.wait([task])


@requires_mosquitto
@run_in_loop
async def test_outputs_follow_the_limits_of_each_restart_of_the_broker(tmp_path):
    broker = Broker(tmp_path, founders.find_free_ports(1)[0])
    base_config = broker.config.read_text()
    outputs = {f"set-points/kühlung-{index}": SET_POINTS for index in range(25)}
    async with connect_session(tmp_path, broker.port) as session:
        session.set_outputs(outputs)
        for packet_bytes, in_flight_count in [(50_000, 20), (300, 1), (4000, 3), (50_000, 2)]:
            limits = f"max_packet_size {packet_bytes}\nmax_inflight_messages {in_flight_count}\n"
            broker.config.write_text(base_config + limits)
            broker.start()
            try:
                with closing(Equipment(broker.port)) as equipment:
                    await wait_until(lambda: len(equipment.outputs) == len(outputs))
                    for received in equipment.outputs.values():
                        assert received == SET_POINTS[: len(received)]
                        assert len(received) >= min(packet_bytes // 50, len(SET_POINTS))
                    assert session.list_problems() == []
                    assert bool(session.list_warnings()) == (packet_bytes < 50_000)
            finally:
                broker.kill()
            await wait_until(session.list_problems)


@requires_mosquitto
@run_in_loop
async def test_packet_size_is_inferred_with_mqtt_3(tmp_path):
    async with run_session(tmp_path, "max_packet_size 6000\n", protocol="3.1.1") as (session, equipment):
        session.set_outputs({"set-points/load": SET_POINTS})
        await wait_until(lambda: equipment.outputs.get("set-points/load") and not session.list_problems())
        assert "its inferred packet size" in session.list_warnings()[0]


@pytest.mark.parametrize(
    "packets",
    [
        pytest.param(bytes.fromhex("2003000500"), id="unknown CONNACK reason"),
        pytest.param(bytes.fromhex("2006000003210000"), id="Receive Maximum of 0"),
        pytest.param(bytes.fromhex("20050000027f00"), id="unknown property"),
        pytest.param(CONNACK + bytes.fromhex("900100"), id="truncated SUBACK"),
        pytest.param(CONNACK + bytes.fromhex("e0037f0000"), id="unknown DISCONNECT reason"),
        pytest.param(CONNACK + bytes.fromhex("e0018b"), id="server shutting down"),
        pytest.param(CONNACK + bytes.fromhex("0000"), id="reserved packet type"),
        pytest.param(b"HTTP/1.1 400 Bad Request\r\n" * 9, id="HTTP server"),
    ],
)
@run_in_loop
async def test_invalid_packet_is_reported_and_the_client_keeps_reconnecting(tmp_path, packets):
    writers = []

    async def answer_connect(reader, writer):
        await reader.read(1000)
        writer.write(packets)
        writers.append(writer)

    (port,) = founders.find_free_ports(1)
    async with await asyncio.start_server(answer_connect, "127.0.0.1", port):
        try:
            async with connect_session(tmp_path, port) as session:
                await wait_until(lambda: len(writers) > 1)
                assert [problem.code for problem in session.list_problems()] == ["no_broker"]
        finally:
            for writer in writers:
                writer.close()


@requires_mosquitto
@pytest.mark.parametrize("is_connected", [False, True])
@run_in_loop
async def test_paused_broker_is_reported(tmp_path, is_connected):
    """Its kernel accepts the connection, and acknowledges each segment."""
    broker = Broker(tmp_path, founders.find_free_ports(1)[0])
    broker.start()
    try:
        if not is_connected:
            broker.process.send_signal(signal.SIGSTOP)
        async with connect_session(tmp_path, broker.port) as session:
            if is_connected:
                await wait_until(lambda: session._published is not None)
                broker.process.send_signal(signal.SIGSTOP)
            session.set_outputs({"status": 1})
            await wait_until(session.list_problems)
            assert [problem.code for problem in session.list_problems()] == ["no_broker"]
    finally:
        broker.kill()
