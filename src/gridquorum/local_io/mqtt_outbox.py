"""Queues publications, and releases them within the limits that a broker announces in its CONNACK."""

from bisect import bisect_right
from collections.abc import Callable
from itertools import count
from typing import Final, NamedTuple

import msgspec

MAX_IN_FLIGHT_COUNT: Final = 20
MAX_QUEUED_EVENT_COUNT: Final = 4096
# MQTT's own limit, which applies if the broker announces none.
MAX_PACKET_BYTES: Final = 268_435_455
# A fixed header with the longest length, the topic's length, the packet identifier and empty properties.
PUBLISH_OVERHEAD_BYTES: Final = 5 + 2 + 2 + 1
# Times stay whole, and a message keeps its first words.
MIN_TEXT_LENGTH: Final = 32
NULL_PAYLOAD: Final = b"null"
# As values. An empty payload removes a topic's retained message.
NULL: Final = msgspec.Raw(NULL_PAYLOAD)
DELETED: Final = msgspec.Raw(b"")
# A broker with a limit that it does not announce closes the connection. This many connections in a row
# must end on a large packet before the size is halved, since a link can also fail during one.
MIN_LOST_PACKET_COUNT: Final = 2
MIN_INFERRED_PACKET_BYTES: Final = 512


class BrokerLimits(NamedTuple):
    in_flight_count: int = MAX_IN_FLIGHT_COUNT
    packet_bytes: int = MAX_PACKET_BYTES


class Publication(NamedTuple):
    topic: str
    value: object
    # A retained value replaces a queued one on its topic. Any other publication is an event.
    is_retained: bool


class _SentPublication(NamedTuple):
    key: str | int
    publication: Publication
    packet_bytes: int


class MqttOutbox:
    """`send` publishes a topic, a payload and the retain flag with QoS 1, and returns the packet's id."""

    def __init__(self, send: Callable[[str, bytes, bool], int]) -> None:
        self._send = send
        # None without a connection.
        self._limits: BrokerLimits | None = None
        # In order of their arrival. The key is a retained value's topic, or an event's number.
        self._queued: dict[str | int, Publication] = {}
        self._event_numbers = count()
        self._in_flight: dict[int, _SentPublication] = {}
        self._max_acknowledged_bytes = self._lost_packet_count = 0
        self._inferred_packet_bytes = MAX_PACKET_BYTES
        # By topic, why its retained value is shortened, and why it is replaced by null.
        self.warnings: dict[str, str] = {}
        self.errors: dict[str, str] = {}

    def set_limits(self, limits: BrokerLimits | None) -> None:
        """Call when a connection begins or ends. Unacknowledged publications are sent again."""
        if self._limits is not None:
            self._infer_packet_size()
        unacknowledged = {item.key: item.publication for item in self._in_flight.values()}
        self._queued, self._in_flight, self._max_acknowledged_bytes = unacknowledged | self._queued, {}, 0
        self._limits = limits
        self._send_queued()

    def add_publication(self, publication: Publication) -> None:
        if publication.is_retained:
            self._queued[publication.topic] = publication
        else:
            number = next(self._event_numbers)
            self._queued[number] = publication
            self._queued.pop(number - MAX_QUEUED_EVENT_COUNT, None)
        self._send_queued()

    def acknowledge_packet(self, identifier: int) -> Publication | None:
        """Return None if `identifier` belongs to an earlier connection."""
        if (item := self._in_flight.pop(identifier, None)) is None:
            return None
        self._max_acknowledged_bytes = max(self._max_acknowledged_bytes, item.packet_bytes)
        self._send_queued()
        return item.publication

    def _infer_packet_size(self) -> None:
        """Call when a connection ends. Any other end lifts the limit, since the broker may have changed."""
        lost_bytes = max((item.packet_bytes for item in self._in_flight.values()), default=0)
        if lost_bytes <= max(self._max_acknowledged_bytes, 2 * MIN_INFERRED_PACKET_BYTES):
            self._lost_packet_count, self._inferred_packet_bytes = 0, MAX_PACKET_BYTES
            return
        self._lost_packet_count += 1
        if self._lost_packet_count >= MIN_LOST_PACKET_COUNT:
            self._inferred_packet_bytes = lost_bytes // 2

    def _send_queued(self) -> None:
        while self._queued and self._limits and len(self._in_flight) < self._limits.in_flight_count:
            key = next(iter(self._queued))
            topic, _, is_retained = publication = self._queued.pop(key)
            max_packet_bytes = min(self._limits.packet_bytes, self._inferred_packet_bytes)
            if (payload := self._encode_payload(publication, max_packet_bytes)) is not None:
                packet_bytes = PUBLISH_OVERHEAD_BYTES + len(topic.encode()) + len(payload)
                identifier = self._send(topic, payload, is_retained)
                self._in_flight[identifier] = _SentPublication(key, publication, packet_bytes)

    def _encode_payload(self, publication: Publication, packet_bytes: int) -> bytes | None:
        topic, value, is_retained = publication
        max_bytes = packet_bytes - PUBLISH_OVERHEAD_BYTES - len(topic.encode())
        self.warnings.pop(topic, None)
        self.errors.pop(topic, None)
        if len(payload := msgspec.json.encode(value)) <= max(max_bytes, 0):
            return payload
        kind = "inferred" if packet_bytes == self._inferred_packet_bytes else "maximum"
        limit_text = f"its {kind} packet size of {packet_bytes:,} bytes"
        value = msgspec.json.decode(payload)
        lengths = range(1, len(value)) if isinstance(value, list) else range(MIN_TEXT_LENGTH, max_bytes)
        if index := bisect_right(lengths, max_bytes, key=lambda length: len(_encode_prefix(value, length))):
            if isinstance(value, list):
                self.warnings[topic] = f"{limit_text} allows only the first {index} items on {topic}"
            return _encode_prefix(value, lengths[index - 1])
        if is_retained:
            self.errors[topic] = f"{limit_text} is too small for {topic}"
        # The broker would otherwise keep serving an outdated value.
        return NULL_PAYLOAD if len(NULL_PAYLOAD) <= max_bytes else None


def _encode_prefix(value: object, length: int) -> bytes:
    """Keep the first `length` items of a list, which is in order of time, or else that much of each text."""
    return msgspec.json.encode(value[:length] if isinstance(value, list) else _truncate_texts(value, length))


def _truncate_texts(value: object, length: int) -> object:
    if isinstance(value, dict):
        return {key: _truncate_texts(item, length) for key, item in value.items()}
    if isinstance(value, list):
        return [_truncate_texts(item, length) for item in value]
    return f"{value[: length - 3]}..." if isinstance(value, str) and len(value) > length else value
