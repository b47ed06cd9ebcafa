"""Exchanges inputs and outputs through the site's MQTT broker."""

import asyncio
import logging
import ssl
from typing import Final

import aiomqtt
import msgspec

from gridquorum.config.secret_files import read_secret
from gridquorum.protocol.errors import InputError
from gridquorum.site.live.config import MqttConfig
from gridquorum.site.live.messages import InputKind
from gridquorum.site.live.site import LiveSite

RECONNECT_DELAY_S: Final = 1.0
# Above the 1,000 messages that Mosquitto holds for an absent client by default.
MAX_QUEUED_MESSAGE_COUNT: Final = 4096
AT_LEAST_ONCE: Final = 1

_logger: Final = logging.getLogger(__name__)


class MqttGateway:
    """The session is persistent, so the broker holds inputs while the agent is down."""

    def __init__(self, site: LiveSite, config: MqttConfig) -> None:
        self._site, self._config, self._prefix = site, config, config.topic_prefix
        self._changed = site.subscribe()
        self._kind_by_topic = {f"{self._prefix}/in/{kind}": kind for kind in InputKind}
        self._last_error: str | None = None
        setup = site.setup
        self._password = config.password_file and read_secret(setup.resolve_path(config.password_file))
        ca_path = config.ca_file and setup.resolve_path(config.ca_file)
        try:
            self._tls_context = ssl.create_default_context(cafile=ca_path) if config.has_tls else None
        except OSError as error:
            raise InputError(f"{ca_path}: cannot load the certificates: {error}") from error

    async def run(self) -> None:
        while True:
            try:
                await self._run_session()
            except* aiomqtt.MqttError as errors:
                if (cause := str(errors.exceptions[0])) != self._last_error:
                    _logger.warning("MQTT broker %s: %s; retrying", self._config.host, cause)
                self._last_error = cause
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def _run_session(self) -> None:
        config = self._config
        client = aiomqtt.Client(
            config.host,
            config.port or (8883 if config.has_tls else 1883),
            username=config.username,
            password=self._password,
            identifier=f"gridquorum{self._site.setup.key.public_key[:6].hex()}",
            clean_session=False,
            tls_context=self._tls_context,
            max_queued_incoming_messages=MAX_QUEUED_MESSAGE_COUNT,
        )
        async with client, asyncio.TaskGroup() as tasks:
            await client.subscribe([(topic, AT_LEAST_ONCE) for topic in self._kind_by_topic])
            _logger.info("connected to MQTT broker %s", config.host)
            self._last_error = None
            tasks.create_task(self._publish_outputs(client))
            async for message in client.messages:
                if kind := self._kind_by_topic.get(message.topic.value):
                    result = {"input": kind, "error": self._accept_message(kind, message)}
                    tasks.create_task(self._publish(client, "result", result, is_retained=False))

    def _accept_message(self, kind: InputKind, message: aiomqtt.Message) -> str | None:
        """Return the cause if the input is refused."""
        # The broker repeats a retained message at each connection, which would undo a later change.
        if message.retain and kind is InputKind.OVERRIDE:
            return "a retained override is ignored; publish it without the retain flag"
        try:
            self._site.accept_input(kind, f"topic {message.topic.value}", message.payload)
        except InputError as error:
            return str(error)
        return None

    async def _publish_outputs(self, client: aiomqtt.Client) -> None:
        published: dict[str, object] = {}
        while True:
            self._changed.clear()
            set_points = self._site.set_points
            outputs: dict[str, object] = {
                f"set-points/{name}": item for name, item in set_points.devices.items()
            }
            outputs |= {"schedule": set_points.schedule, "status": self._site.get_status()}
            for topic, value in outputs.items():
                if value != published.get(topic):
                    published[topic] = value
                    await self._publish(client, topic, value, is_retained=True)
            await self._changed.wait()

    async def _publish(self, client: aiomqtt.Client, topic: str, value: object, is_retained: bool) -> None:
        await client.publish(
            f"{self._prefix}/out/{topic}", msgspec.json.encode(value), AT_LEAST_ONCE, is_retained
        )
