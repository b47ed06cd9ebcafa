"""An MQTT session under a burst of messages, without a broker."""

import asyncio

from paho.mqtt.client import MQTTMessage

from gridquorum.local_io import mqtt
from gridquorum.local_io.config import MqttConfig
from tests.network.support import run_in_loop, wait_until


@run_in_loop
async def test_full_queue_drops_only_messages_with_qos_0(tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt, "MAX_QUEUED_MESSAGE_COUNT", 2)
    applied_ids, acknowledged_ids = [], []
    inputs = {"state": mqtt.MqttInput(lambda _, data: applied_ids.append(int(data)))}
    session = mqtt.MqttSession(MqttConfig(), tmp_path / "site.toml", bytes(32), inputs, False)
    monkeypatch.setattr(session._client, "ack", lambda message_id, _: acknowledged_ids.append(message_id))
    for index, qos in enumerate((0, 0, 0, 1, 0, 1)):
        message = MQTTMessage(index, b"gridquorum/in/state")
        message.qos, message.payload = qos, b"%d" % index
        session._queue_message(message)
    task = asyncio.create_task(session._accept_inputs())
    await wait_until(lambda: acknowledged_ids)
    task.cancel()
    assert applied_ids == acknowledged_ids == [0, 1, 3, 5]
