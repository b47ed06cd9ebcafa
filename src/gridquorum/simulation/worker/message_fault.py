"""The seam at which a fault acts on a running validator."""

from collections.abc import Callable
from typing import NamedTuple

from gridquorum.network import Connection
from gridquorum.protocol.client_messages import ServerMessage
from gridquorum.protocol.keys import SigningKey
from gridquorum.simulation import control
from gridquorum.validator.hosting.process import ValidatorProcess


class FaultContext(NamedTuple):
    validator: ValidatorProcess
    key: SigningKey
    request: control.StartFault
    # These pass no filter.
    send_to_peer: Callable[[int, bytes], None]
    send_to_client: Callable[[Connection, ServerMessage], None]
    notify: Callable[[control.Notification], None]


class MessageFault:
    """Each filter returns what passes in place of its input. The base class changes nothing."""

    # Whether messages were dropped that a live TCP connection would have retransmitted.
    resets_peer_connections = False
    resets_client_connections = False

    def __init__(self, context: FaultContext) -> None:
        self.context, self.node = context, context.validator.node

    def filter_to_peer(self, peer: int, frame: bytes) -> list[bytes]:
        return [frame]

    def filter_from_peer(self, peer: int, frame: bytes) -> list[bytes]:
        return [frame]

    def filter_to_client(self, connection: Connection, message: ServerMessage) -> list[ServerMessage]:
        return [message]

    def filter_from_client(self, connection: Connection, frame: bytes) -> list[bytes]:
        return [frame]

    def close(self) -> None:
        """Called when the event ends."""
