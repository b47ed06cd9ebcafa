"""A client's connections, and its order of preference among the validators."""

import logging
import random
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from typing import Final, Protocol

from gridquorum.network import Connection, ConnectionLimits, Dialer, SystemClock
from gridquorum.network.tcp import MAX_ROUND_TRIP_S
from gridquorum.protocol.client_messages import Postponement, ServerMessage
from gridquorum.protocol.encoding import PublicKey, get_decoder
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.votes import Committee

# The largest update has a proof of several thousand headers, or a receipt for each meter of a simulation.
UPDATE_LIMITS: Final = ConnectionLimits(
    max_frame_size=16 << 20,
    bytes_per_second=16 << 20,
    frames_per_second=4096,
    max_send_buffer_size=4 << 20,
    accepts_compression=True,
    is_client=True,
)
# A third of all sites dial each validator, which would otherwise spend a core on their keepalive probes, and
# all its time on handshakes that they abandon. So the intervals and timeouts grow with the district.
SITES_PER_KEEPALIVE_SECOND: Final = 1000
# A handshake costs 1.3 ms. The first windows keep them to the 2,000 a second that a validator's relay
# processes can finish, and the second ones to a third of a core. Its own sites come back first.
# Each is per SITES_PER_KEEPALIVE_SECOND sites, so a small district has none.
RELAY_REDIAL_WINDOWS_S: Final = (0.15, 0.6)
STANDBY_REDIAL_WINDOWS_S: Final = (0.4, 4.5)
# Of a connection that is polled. Each standby has its turn within this time, up to 1,000 sites.
STANDBY_PROBE_IDLE_S: Final = 60
UNREACHABLE_TIMEOUT_MS: Final = 10_000
ISOLATED_TIMEOUT_MS: Final = 1000 * MAX_ROUND_TRIP_S

_logger: Final = logging.getLogger(__name__)
_decode_message: Final = get_decoder(ServerMessage)


def create_validator_order(validator_count: int, key: PublicKey, first_validator: int | None) -> list[int]:
    """Each key has its own order, so the clients of a failed validator scatter."""
    order = random.Random(key).sample(range(validator_count), validator_count)
    if first_validator is not None:
        order.remove(first_validator)
        order.insert(0, first_validator)
    return order


def get_round_trip_s(connections: Iterable[Connection]) -> float:
    """Return the shortest, which a faulty validator cannot inflate while an honest one is connected."""
    return min((connection.round_trip_s for connection in connections), default=0.0)


class LinkHandler(Protocol):
    def handle_connect(self, validator: int) -> None: ...

    def handle_message(self, validator: int, message: ServerMessage) -> None:
        """Raises VerificationError on invented data."""

    def handle_relay_change(self, previous_relay: int | None) -> None: ...

    def handle_disconnect(self, validator: int) -> None: ...


class Links:
    """Dials the first `width` validators of `order`. The first connected one is the relay.

    The first `candidate_count` (f + 1) validators include an honest one. A relay that fails moves behind the
    other candidates, so it is not the relay again until all of them have failed too.
    """

    def __init__(
        self,
        committee: Committee,
        key: SigningKey,
        order: list[int],
        candidate_count: int,
        handler: LinkHandler,
        get_site_count: Callable[[], int],
    ) -> None:
        self._get_site_count = get_site_count
        self.order = list(order)
        self.candidate_count = candidate_count
        self.width = 0
        self.relay: int | None = None
        self.connections: dict[int, Connection] = {}
        # Per validator, the messages that were malformed or failed verification.
        self.invalid_counts: Counter[int] = Counter()
        self.committee, self._key, self._handler = committee, key, handler
        self._initial_order = order
        self._dialers: dict[int, Dialer] = {}
        self._unreachable_since_ms: dict[int, float] = {}
        self._clock = SystemClock()
        self._is_polled = False

    @property
    def keepalive_s(self) -> int:
        return 1 + self._get_site_count() // SITES_PER_KEEPALIVE_SECOND

    def reduce_probes(self) -> None:
        """Call if the connections are polled. The relay's then still closes as soon, if it fails."""
        self._is_polled = True
        self._set_probe_times(self.connections)

    def get_connections(self) -> list[Connection]:
        """Return the open connections, the relay's first."""
        return [self.connections[validator] for validator in self.order if validator in self.connections]

    def list_unconnected(self) -> list[int]:
        """Return the validators that are dialed, and have no connection."""
        return list(self._unreachable_since_ms)

    def set_width(self, width: int) -> None:
        """Narrowing keeps the relay."""
        if width < self.width and self.relay is not None:
            self.order.remove(self.relay)
            self.order.insert(0, self.relay)
        is_changed, self.width = width != self.width, width
        self._reconcile()
        self._set_probe_times([self.relay] if is_changed else [])

    def set_committee(self, committee: Committee) -> None:
        """Dial each successor instead of the validator that it has replaced."""
        pairs = enumerate(zip(self.committee.cards, committee.cards, strict=True))
        self.committee = committee
        self._reconcile({validator for validator, (old, new) in pairs if old != new})

    def demote_relay(self) -> None:
        if self.relay is not None:
            self._move(self.relay, self.candidate_count - 1)

    def promote(self, validator: int) -> None:
        self._move(validator, 0)

    def restore_order(self) -> None:
        candidates = self.order[: self.candidate_count]
        self.order[: self.candidate_count] = sorted(candidates, key=self._initial_order.index)

    def replace_unreachable(self) -> None:
        """Swap out validators that stay unreachable.

        Without any connection it happens sooner, since unseen handovers may have replaced the candidates.
        """
        now_ms = self._clock.get_monotonic_ms()
        kept: list[int] = []
        timeout_ms: float = UNREACHABLE_TIMEOUT_MS
        if not self.connections:
            # The default relay stays a candidate, so that sites spread evenly after an outage.
            kept, timeout_ms = self._initial_order[: min(self.candidate_count - 1, 1)], ISOLATED_TIMEOUT_MS
        for validator, since_ms in list(self._unreachable_since_ms.items()):
            opening_ms = 1000 * self._dialers[validator].opening_duration_s
            if validator in kept:
                self._unreachable_since_ms[validator] = now_ms
            elif now_ms - since_ms > timeout_ms * self.keepalive_s + opening_ms:
                self._move(validator, len(self.order))

    def add_connection(self, validator: int, connection: Connection) -> None:
        if validator not in self._dialers:
            connection.close()
            return
        self.connections[validator] = connection
        self._unreachable_since_ms.pop(validator, None)
        self._select_relay()
        self._set_probe_times([validator])
        self._handler.handle_connect(validator)

    def remove_connection(self, validator: int, connection: Connection) -> None:
        if self.connections.get(validator) is not connection:
            return
        del self.connections[validator]
        self._unreachable_since_ms[validator] = self._clock.get_monotonic_ms()
        if validator == self.relay:
            self.demote_relay()
        self._handler.handle_disconnect(validator)

    def receive_frame(self, validator: int, frame: bytes) -> None:
        """A postponed connection counts as closed, but its dialer waits until the validator closes it."""
        try:
            if not isinstance(message := _decode_message(frame), Postponement):
                self._handler.handle_message(validator, message)
            elif connection := self.connections.get(validator):
                self.remove_connection(validator, connection)
        except (DecodeError, VerificationError) as error:
            self.invalid_counts[validator] += 1
            if self.invalid_counts[validator] == 1:
                _logger.info("validator %d sent invalid data: %s", validator, error)
            self._move(validator, len(self.order))

    def _move(self, validator: int, index: int) -> None:
        self.order.remove(validator)
        self.order.insert(index, validator)
        self._reconcile()

    def _reconcile(self, replaced: Collection[int] = ()) -> None:
        dialed = self.order[: self.width]
        removed = [
            validator for validator in self._dialers if validator not in dialed or validator in replaced
        ]
        for validator in removed:
            self._dialers.pop(validator).close()
            self._unreachable_since_ms.pop(validator, None)
            if (connection := self.connections.pop(validator, None)) is not None:
                connection.close()
        for validator in dialed:
            if validator not in self._dialers:
                card, district = self.committee.cards[validator], self.committee.district
                handler = _ValidatorHandler(self, validator)
                self._dialers[validator] = Dialer(
                    card, self._key, district, self._get_limits(validator), handler
                )
                self._unreachable_since_ms[validator] = self._clock.get_monotonic_ms()
        self._select_relay()
        for validator in removed:
            self._handler.handle_disconnect(validator)

    def _get_limits(self, validator: int) -> ConnectionLimits:
        is_relay = validator == self._initial_order[0]
        min_s, max_s = RELAY_REDIAL_WINDOWS_S if is_relay else STANDBY_REDIAL_WINDOWS_S
        keepalive_s = self.keepalive_s
        windows_s = min_s * (keepalive_s - 1), max_s * (keepalive_s - 1)
        return UPDATE_LIMITS._replace(keepalive_s=keepalive_s, redial_windows_s=windows_s)

    def _set_probe_times(self, validators: Iterable[int | None]) -> None:
        """Losing a relay that has standbys can cost a round, so that one keeps all of its probes."""
        relay_idle_s = self.keepalive_s + (self.width == 1)
        for validator in validators if self._is_polled else ():
            if validator is not None and (connection := self.connections.get(validator)):
                idle_s = relay_idle_s if validator == self.relay else max(STANDBY_PROBE_IDLE_S, relay_idle_s)
                connection.set_probe_idle(idle_s)

    def _select_relay(self) -> None:
        previous_relay = self.relay
        self.relay = next((validator for validator in self.order if validator in self.connections), None)
        if self.relay != previous_relay:
            self._set_probe_times([previous_relay, self.relay])
            self._handler.handle_relay_change(previous_relay)


class _ValidatorHandler:
    def __init__(self, links: Links, validator: int) -> None:
        self._links, self._validator = links, validator

    def handle_connect(self, connection: Connection) -> None:
        self._links.add_connection(self._validator, connection)

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        if self._links.connections.get(self._validator) is connection:
            self._links.receive_frame(self._validator, frame)
        else:
            connection.close()

    def handle_disconnect(self, connection: Connection) -> None:
        self._links.remove_connection(self._validator, connection)
