"""Holds the connections of clients while the validator catches up, and closes them once it can serve.

If it closed them at once, a large district's clients would repeat their handshakes until then. Those that
fail under that load widen their redial windows, and return minutes after the validator.
"""

from typing import Final

from gridquorum.network import Connection
from gridquorum.protocol.client_messages import Postponement
from gridquorum.protocol.encoding import PublicKey, encode
from gridquorum.validator.node import Node

# The clients of a smaller district have no redial windows; see client/links.py.
MIN_SITE_COUNT: Final = 1000


class WaitingClients:
    def __init__(self, node: Node, max_count: int) -> None:
        self._node, self._max_count = node, max_count
        self._connections: dict[PublicKey, Connection] = {}

    def __len__(self) -> int:
        return len(self._connections)

    def postpone(self, connection: Connection) -> None:
        """Hold `connection`, or close it. Its handler must ignore its frames, and call `discard`."""
        key, is_full = connection.remote_key, len(self) >= self._max_count
        if is_full or key in self._connections or not self._is_catching_up():
            connection.close()
        else:
            self._connections[key] = connection
            connection.send(encode(Postponement()))

    def discard(self, connection: Connection) -> None:
        if self._connections.get(connection.remote_key) is connection:
            del self._connections[connection.remote_key]

    def release_if_due(self) -> None:
        if self._connections and not self._is_catching_up():
            self.release()

    def release(self) -> None:
        connections, self._connections = self._connections, {}
        for connection in connections.values():
            connection.close()

    def _is_catching_up(self) -> bool:
        """Until it has heard the witnesses, it needs their redials to ask them again."""
        node = self._node
        return (
            node.limits.site_count >= MIN_SITE_COUNT
            and node.witnesses.has_heard
            and not (node.recovery.is_ready and node.catch_up.is_near_tip)
        )
