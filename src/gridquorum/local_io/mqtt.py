"""Accepts inputs and publishes outputs through a local MQTT broker."""

import asyncio
import logging
import sys
from collections.abc import Awaitable, Callable, Mapping
from enum import Enum, auto
from pathlib import Path
from typing import Any, Final, NamedTuple, TypeVar

from paho.mqtt.client import ConnectFlags, DisconnectFlags, MQTTMessage
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode
from paho.mqtt.subscribeoptions import SubscribeOptions

from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.local_io.config import MqttConfig
from gridquorum.local_io.delivery_log import DeliveryLog
from gridquorum.local_io.messages import InputHandler
from gridquorum.local_io.mqtt_client import RECONNECT_DELAY_S, create_client
from gridquorum.local_io.mqtt_outbox import (
    MAX_IN_FLIGHT_COUNT,
    MAX_PACKET_BYTES,
    NULL_PAYLOAD,
    BrokerLimits,
    MqttOutbox,
    Publication,
)
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.errors import InputError

REPUBLISH_DELAY_S: Final = 3
# A silent broker is reported within twice this period.
KEEPALIVE_S: Final = 10
MAX_UNACKNOWLEDGED_COUNT: Final = 64
# It applies only to QoS 0, since a broker limits its unacknowledged messages.
MAX_QUEUED_MESSAGE_COUNT: Final = 4096
AT_LEAST_ONCE: Final = 1
_UNLIMITED_SESSION_EXPIRY: Final = 0xFFFF_FFFF

T = TypeVar("T")

_logger: Final = logging.getLogger(__name__)


class MqttInput(NamedTuple):
    handle: InputHandler
    # The broker repeats a retained message at each connection, however old it is. Whether to use that.
    accepts_repetition: Callable[[], bool] = lambda: False
    # Whether a message that is published with the retain flag is used when it is new.
    accepts_retained: bool = True
    # Without a time of its own, an input that is delivered twice could undo a later one.
    has_time: bool = True
    # Whether to use a payload that has the packet identifier and the content of an earlier delivery.
    accepts_duplicate: Callable[[bytes], bool] = lambda _: False
    # If set, it takes such a repetition instead of `handle`.
    handle_repetition: InputHandler | None = None


class AbsoluteTopic(str):
    """The name of an output that is published outside the session's prefix."""


class _Event(Enum):
    NEW_SESSION = auto()
    RESUMED_SESSION = auto()
    # The broker has answered a request, so all that it had sent by then has arrived.
    ROUND_TRIP = auto()


class MqttSession:
    """Subscribes to PREFIX/in/NAME, and publishes retained outputs on PREFIX/out/NAME.

    An input is acknowledged once it is durable, so a persistent session loses none in a crash.
    The client's callbacks run on its network thread, and only pass their arguments to the event loop.
    """

    def __init__(
        self,
        config: MqttConfig,
        config_path: Path,
        public_key: PublicKey,
        inputs: Mapping[str, MqttInput],
        is_persistent: bool,
        deliveries: DeliveryLog | None = None,
    ) -> None:
        """A persistent session needs `deliveries` if an input has no time."""
        self._deliveries = deliveries
        self._config, self._inputs, self._is_persistent = config, inputs, is_persistent
        self._name_by_topic = {f"{config.topic_prefix}/in/{name}": name for name in inputs}
        self._messages: asyncio.Queue[MQTTMessage | _Event] = asyncio.Queue()
        self._has_message_since_round_trip = False
        self._outputs: Mapping[str, object] = {}
        # By name, what this connection has published; None until it has subscribed.
        self._published: dict[str, object] | None = None
        self._reported_errors: set[str] = set()
        # Why inputs cannot arrive: the first error since the latest subscription.
        self._error: str | None = None
        # By topic, why the broker refused its latest publication.
        self._refusals: dict[str, str] = {}
        self._retry: asyncio.TimerHandle | None = None
        self.on_refusal_change: Callable[[], object] = lambda: None
        self._client = client = create_client(config, config_path, public_key, is_persistent)
        self._outbox = MqttOutbox(
            lambda topic, payload, is_retained: client.publish(topic, payload, AT_LEAST_ONCE, is_retained).mid
        )
        self._thread_errors: asyncio.Queue[Exception] = asyncio.Queue()
        client.will_set(self._get_output_topic("status"), NULL_PAYLOAD, AT_LEAST_ONCE, retain=True)
        loop = asyncio.get_running_loop()

        def call_soon(callback: Callable[[T], None], argument: T) -> None:
            loop.call_soon_threadsafe(callback, argument)

        def forward_connack(*arguments: Any) -> None:
            # The client would resend them at once, whatever the limits of this connection.
            client.drop_out_messages()
            call_soon(self._handle_connack, arguments[2:5])

        client.on_connect = forward_connack
        client.on_thread_error = lambda error: call_soon(self._thread_errors.put_nowait, error)
        client.on_unsubscribe = lambda *_: call_soon(self._messages.put_nowait, _Event.ROUND_TRIP)
        client.on_subscribe = lambda *arguments: call_soon(self._handle_suback, arguments[3])
        client.on_publish = lambda *arguments: call_soon(self._handle_puback, arguments[2:4])
        client.on_message = lambda *arguments: call_soon(self._queue_message, arguments[2])
        client.on_disconnect = lambda *arguments: call_soon(self._handle_disconnect, arguments[2:4])
        # The client passes no cause, but calls this while it handles the exception.
        client.on_connect_fail = lambda *_: call_soon(self._handle_error, str(sys.exception()))

    async def run(self) -> None:
        client = self._client
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._supervise_thread())
                await self._accept_inputs()
        finally:
            client.on_disconnect = client.on_publish = None
            # The broker discards the will after a DISCONNECT.
            client.publish(self._get_output_topic("status"), NULL_PAYLOAD, retain=True)
            client.disconnect()
            await asyncio.to_thread(client.loop_stop)

    def list_problems(self) -> list[Problem]:
        """Of several outputs with an error, name the first in their order."""
        errors = self._outbox.errors | self._refusals
        topics = [*map(self._get_output_topic, self._outputs), *errors] if errors else []
        if (error := self._error or next((errors[item] for item in topics if item in errors), None)) is None:
            return []
        return [Problem(ProblemCode.NO_BROKER, f"MQTT broker {self._config.host}: {error}")]

    def list_warnings(self) -> list[str]:
        """Return one for all shortened lists, since the status must fit in a packet too."""
        return [
            f"MQTT broker {self._config.host}: {item}" for item in sorted(self._outbox.warnings.values())[:1]
        ]

    def set_outputs(self, outputs: Mapping[str, object]) -> None:
        """Publish the values that have changed, and all of them after each reconnection."""
        self._outputs = outputs
        for name, value in outputs.items():
            if self._published is not None and value != self._published.get(name):
                self._published[name] = value
                self._publish(name, value, is_retained=True)

    async def _supervise_thread(self) -> None:
        """The client reconnects by itself, unless an exception ends its network thread."""
        client, config = self._client, self._config
        port = config.port or (8883 if config.has_tls else 1883)
        while True:
            if config.protocol == "5":
                properties = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
                properties.SessionExpiryInterval = self._is_persistent * _UNLIMITED_SESSION_EXPIRY
                properties.ReceiveMaximum = MAX_UNACKNOWLEDGED_COUNT
                client.connect_async(
                    config.host, port, KEEPALIVE_S, clean_start=not self._is_persistent, properties=properties
                )
            else:
                client.connect_async(config.host, port, KEEPALIVE_S)
            client.loop_start()
            self._handle_error(f"the client's network thread failed with {await self._thread_errors.get()!r}")
            await asyncio.sleep(RECONNECT_DELAY_S)
            await asyncio.to_thread(client.loop_stop)

    def _handle_connack(self, connack: tuple[ConnectFlags, ReasonCode, Properties]) -> None:
        flags, reason, properties = connack
        if reason.is_failure:
            hint = '; set `mqtt.protocol` = "3.1.1"' if reason == "Unsupported protocol version" else ""
            self._handle_error(f"it refused the connection: {reason}{hint}")
            return
        in_flight_count = min(getattr(properties, "ReceiveMaximum", MAX_IN_FLIGHT_COUNT), MAX_IN_FLIGHT_COUNT)
        packet_bytes = getattr(properties, "MaximumPacketSize", MAX_PACKET_BYTES)
        self._outbox.set_limits(BrokerLimits(in_flight_count, packet_bytes))
        self._messages.put_nowait(_Event.RESUMED_SESSION if flags.session_present else _Event.NEW_SESSION)
        if self._config.protocol == "5":
            # Without `retainAsPublished`, only a repetition has the retain flag.
            self._client.subscribe(
                [
                    (
                        topic,
                        SubscribeOptions(
                            AT_LEAST_ONCE, retainAsPublished=not self._inputs[name].accepts_retained
                        ),
                    )
                    for topic, name in self._name_by_topic.items()
                ]
            )
        else:
            self._client.subscribe([(topic, AT_LEAST_ONCE) for topic in self._name_by_topic])

    def _handle_suback(self, reasons: list[ReasonCode]) -> None:
        _logger.info("connected to MQTT broker %s", self._config.host)
        self._messages.put_nowait(_Event.ROUND_TRIP)
        self._error = None
        for topic, reason in zip(self._name_by_topic, reasons, strict=False):
            if reason.is_failure:
                self._error = f"it refused the subscription to {topic}"
                _logger.warning("the broker refused the subscription to %s; check its access control", topic)
        self._published, self._reported_errors, self._refusals = {}, set(), {}
        self.set_outputs(self._outputs)

    def _handle_puback(self, puback: tuple[int, ReasonCode]) -> None:
        identifier, reason = puback
        if (publication := self._outbox.acknowledge_packet(identifier)) is None:
            return
        was_refused = self._refusals.pop(topic := publication.topic, None) is not None
        if reason.is_failure:
            self._refusals[topic] = f"it refused the publication on {topic}: {reason}"
            loop = asyncio.get_running_loop()
            self._retry = self._retry or loop.call_later(REPUBLISH_DELAY_S, self._publish_refused_outputs)
        if was_refused != reason.is_failure:
            self.on_refusal_change()

    def _publish_refused_outputs(self) -> None:
        """The broker may have reloaded its access control."""
        self._retry = None
        for name, value in self._outputs.items():
            if self._get_output_topic(name) in self._refusals:
                self._publish(name, value, is_retained=True)

    def _handle_disconnect(self, disconnect: tuple[DisconnectFlags, ReasonCode]) -> None:
        flags, reason = disconnect
        has_reason = flags.is_disconnect_packet_from_server
        self._handle_error(
            f"it closed the connection: {reason}" if has_reason else "the connection was closed"
        )

    def _handle_error(self, cause: str) -> None:
        self._published, self._error = None, self._error or cause
        self._outbox.set_limits(None)
        if cause not in self._reported_errors:
            self._reported_errors.add(cause)
            _logger.warning("MQTT broker %s: %s; retrying", self._config.host, cause)

    def _queue_message(self, message: MQTTMessage) -> None:
        if message.qos or self._messages.qsize() < MAX_QUEUED_MESSAGE_COUNT:
            self._messages.put_nowait(message)
        else:
            _logger.warning("dropped a message on %s, since inputs arrive too fast; use QoS 1", message.topic)

    async def _accept_inputs(self) -> None:
        """All messages that have arrived are applied before any is awaited, so that they can share a sync."""
        while item := await self._messages.get():
            results: list[tuple[MQTTMessage, Awaitable[None] | str | None]] = []
            while isinstance(item, MQTTMessage):
                self._has_message_since_round_trip = True
                results.append((item, self._apply_message(item)))
                # A solve's rounds must go on.
                await asyncio.sleep(0)
                if self._messages.empty() or len(results) == MAX_UNACKNOWLEDGED_COUNT:
                    break
                item = self._messages.get_nowait()
            await self._confirm_messages(results)
            if isinstance(item, _Event) and self._deliveries is not None:
                self._handle_event(item, self._deliveries)

    def _apply_message(self, message: MQTTMessage) -> Awaitable[None] | str | None:
        """Return the cause if the input is refused, or else what its handler returns."""
        if (name := self._name_by_topic.get(message.topic)) is None:
            return None
        mqtt_input = self._inputs[name]
        if message.retain and not mqtt_input.accepts_retained:
            return f"a retained {name} is ignored; publish it without the retain flag"
        if message.retain and not mqtt_input.accepts_repetition():
            return f"the broker repeated a retained {name}, which is ignored since it may be out of date"
        may_be_repeated = message.qos and not message.retain and not mqtt_input.has_time
        is_duplicate = may_be_repeated and self._deliveries and not self._deliveries.try_add(message)
        if is_duplicate and not mqtt_input.accepts_duplicate(bytes(message.payload)):
            return f"the broker delivered this {name} a second time, and only the first delivery counts"
        try:
            handle = (message.retain and mqtt_input.handle_repetition) or mqtt_input.handle
            return handle(f"topic {message.topic}", bytes(message.payload))
        except InputError as error:
            return str(error)

    async def _confirm_messages(
        self, results: list[tuple[MQTTMessage, Awaitable[None] | str | None]]
    ) -> None:
        errors = [await _get_error(result) for _, result in results]
        if self._deliveries is not None:
            await self._deliveries.save_digests()
        for (message, _), error in zip(results, errors, strict=True):
            if name := self._name_by_topic.get(message.topic):
                self._publish("result", {"input": name, "error": error}, False)
            self._client.ack(message.mid, message.qos)

    def _handle_event(self, event: _Event, deliveries: DeliveryLog) -> None:
        if event is not _Event.ROUND_TRIP:
            deliveries.record_connection(has_session=event is _Event.RESUMED_SESSION)
        elif deliveries.expects_repetitions and self._has_message_since_round_trip:
            # The acknowledgements may release more of the broker's queue. This request changes nothing.
            self._client.unsubscribe(self._get_output_topic("result"))
        else:
            deliveries.expects_repetitions = False
        self._has_message_since_round_trip = False

    def _publish(self, name: str, value: object, is_retained: bool) -> None:
        self._outbox.add_publication(Publication(self._get_output_topic(name), value, is_retained))

    def _get_output_topic(self, name: str) -> str:
        return str(name) if isinstance(name, AbsoluteTopic) else f"{self._config.topic_prefix}/out/{name}"


async def _get_error(result: Awaitable[None] | str | None) -> str | None:
    """Wait until an input is durable. Return the cause if it is refused."""
    if result is None or isinstance(result, str):
        return result
    try:
        await result
    except InputError as error:
        return str(error)
    return None
