"""Exchanges inputs and outputs through the site's MQTT broker."""

import asyncio
import logging
import ssl
import sys
from collections.abc import Callable
from typing import Final, TypeVar

import msgspec
from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.reasoncodes import ReasonCode

from gridquorum.config.secret_files import read_secret
from gridquorum.protocol.errors import InputError
from gridquorum.site.live.config import MqttConfig, SiteSetup
from gridquorum.site.live.messages import InputKind
from gridquorum.site.live.site import LiveSite

RECONNECT_DELAY_S: Final = 1
# Only QoS 0 can reach it, since a broker limits its unacknowledged messages (Mosquitto to 20).
MAX_QUEUED_MESSAGE_COUNT: Final = 4096
AT_LEAST_ONCE: Final = 1
_ABSENT_STATUS: Final = b"null"

T = TypeVar("T")

_logger: Final = logging.getLogger(__name__)


class MqttGateway:
    """The session is persistent, and an input is acknowledged once it is durable, so a crash loses none.

    The client's callbacks run on its network thread, and only pass their arguments to the event loop.
    """

    def __init__(self, site: LiveSite, config: MqttConfig) -> None:
        self._site, self._config = site, config
        self._changed = site.subscribe()
        self._kind_by_topic = {f"{config.topic_prefix}/in/{kind}": kind for kind in InputKind}
        self._messages: asyncio.Queue[MQTTMessage] = asyncio.Queue(MAX_QUEUED_MESSAGE_COUNT)
        # By topic, what this connection has published; None until it has subscribed.
        self._published: dict[str, object] | None = None
        self._reported_errors: set[str] = set()
        self._client = client = _create_client(site.setup, config)
        client.will_set(self._get_output_topic("status"), _ABSENT_STATUS, AT_LEAST_ONCE, retain=True)
        loop = asyncio.get_running_loop()

        def call_soon(callback: Callable[[T], None], argument: T) -> None:
            loop.call_soon_threadsafe(callback, argument)

        client.on_connect = lambda *arguments: call_soon(self._handle_connack, arguments[3])
        client.on_subscribe = lambda *arguments: call_soon(self._handle_suback, arguments[3])
        client.on_message = lambda *arguments: call_soon(self._queue_message, arguments[2])
        client.on_disconnect = lambda *_: call_soon(self._handle_error, "the connection was closed")
        # The client passes no cause, but calls this while it handles the exception.
        client.on_connect_fail = lambda *_: call_soon(self._handle_error, str(sys.exception()))

    async def run(self) -> None:
        client, config = self._client, self._config
        client.connect_async(config.host, config.port or (8883 if config.has_tls else 1883))
        client.loop_start()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._publish_outputs())
                tasks.create_task(self._accept_inputs())
        finally:
            client.on_disconnect = None
            # The broker discards the will after a DISCONNECT.
            client.publish(self._get_output_topic("status"), _ABSENT_STATUS, retain=True)
            client.disconnect()
            await asyncio.to_thread(client.loop_stop)

    def _handle_connack(self, reason: ReasonCode) -> None:
        if reason.is_failure:
            self._handle_error(f"it refused the connection: {reason}")
        else:
            self._client.subscribe([(topic, AT_LEAST_ONCE) for topic in self._kind_by_topic])

    def _handle_suback(self, reasons: list[ReasonCode]) -> None:
        _logger.info("connected to MQTT broker %s", self._config.host)
        for topic, reason in zip(self._kind_by_topic, reasons, strict=False):
            if reason.is_failure:
                _logger.warning("the broker refused the subscription to %s; check its access control", topic)
        # By now the client has resent its unacknowledged outputs, so none can replace a newer one.
        self._published, self._reported_errors = {}, set()
        self._changed.set()

    def _handle_error(self, cause: str) -> None:
        self._published = None
        if cause not in self._reported_errors:
            self._reported_errors.add(cause)
            _logger.warning("MQTT broker %s: %s; retrying", self._config.host, cause)

    def _queue_message(self, message: MQTTMessage) -> None:
        try:
            self._messages.put_nowait(message)
        except asyncio.QueueFull:
            _logger.warning("dropped a message on %s, since inputs arrive too fast; use QoS 1", message.topic)

    async def _accept_inputs(self) -> None:
        while message := await self._messages.get():
            if kind := self._kind_by_topic.get(message.topic):
                self._publish("result", {"input": kind, "error": self._accept_message(kind, message)}, False)
            self._client.ack(message.mid, message.qos)
            # `get` does not yield while messages are queued, and a solve's rounds must go on.
            await asyncio.sleep(0)

    def _accept_message(self, kind: InputKind, message: MQTTMessage) -> str | None:
        """Return the cause if the input is refused."""
        # The broker repeats a retained message at each connection, which would undo a later change.
        if message.retain and kind is InputKind.OVERRIDE:
            return "a retained override is ignored; publish it without the retain flag"
        try:
            self._site.accept_input(kind, f"topic {message.topic}", bytes(message.payload))
        except InputError as error:
            return str(error)
        return None

    async def _publish_outputs(self) -> None:
        while await self._changed.wait():
            self._changed.clear()
            if self._published is None:
                continue
            set_points = self._site.set_points
            outputs: dict[str, object] = {
                f"set-points/{name}": item for name, item in set_points.devices.items()
            }
            outputs |= {"schedule": set_points.schedule, "status": self._site.get_status()}
            for name, value in outputs.items():
                if value != self._published.get(name):
                    self._published[name] = value
                    self._publish(name, value, is_retained=True)

    def _publish(self, name: str, value: object, is_retained: bool) -> None:
        self._client.publish(
            self._get_output_topic(name), msgspec.json.encode(value), AT_LEAST_ONCE, is_retained
        )

    def _get_output_topic(self, name: str) -> str:
        return f"{self._config.topic_prefix}/out/{name}"


def _create_client(setup: SiteSetup, config: MqttConfig) -> Client:
    # Every broker must accept an identifier of up to 23 letters and digits.
    identifier = f"gridquorum{setup.key.public_key[:6].hex()}"
    client = Client(CallbackAPIVersion.VERSION2, identifier, clean_session=False, manual_ack=True)
    client.reconnect_delay_set(RECONNECT_DELAY_S, RECONNECT_DELAY_S)
    password = config.password_file and read_secret(setup.resolve_path(config.password_file))
    client.username_pw_set(config.username, password)
    if config.has_tls:
        ca_path = config.ca_file and setup.resolve_path(config.ca_file)
        try:
            client.tls_set_context(ssl.create_default_context(cafile=ca_path))
        except OSError as error:
            raise InputError(f"{ca_path}: cannot load the certificates: {error}") from error
    return client
