"""Faults that act on a running validator's messages.

A Byzantine mode is a subclass of MessageFault in its own module, with an entry in FAULT_BY_MODE.
"""

from typing import Final

from gridquorum.network import Connection
from gridquorum.protocol.client_messages import ServerMessage
from gridquorum.protocol.keys import SigningKey
from gridquorum.validator.process import ValidatorProcess


class MessageFault:
    """Each filter returns what passes in place of its input. The base class changes nothing."""

    # Whether messages were dropped that a live TCP connection would have retransmitted.
    resets_connections = False

    def __init__(self, validator: ValidatorProcess, key: SigningKey, sites: tuple[int, ...]) -> None:
        self.validator, self.key, self.sites = validator, key, sites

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


class Partition(MessageFault):
    """Drops everything, while connections stay open, so only timeouts reveal it."""

    resets_connections = True

    def filter_to_peer(self, peer: int, frame: bytes) -> list[bytes]:
        return []

    def filter_from_peer(self, peer: int, frame: bytes) -> list[bytes]:
        return []

    def filter_to_client(self, connection: Connection, message: ServerMessage) -> list[ServerMessage]:
        return []

    def filter_from_client(self, connection: Connection, frame: bytes) -> list[bytes]:
        return []


FAULT_BY_MODE: Final[dict[str, type[MessageFault]]] = {"partition": Partition}
