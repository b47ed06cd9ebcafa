"""The faults that act on a running validator's messages, by `mode`."""

from typing import Final

from gridquorum.network import Connection
from gridquorum.protocol.client_messages import ServerMessage
from gridquorum.simulation.byzantine.censor import Censor
from gridquorum.simulation.byzantine.delayer import Delayer
from gridquorum.simulation.byzantine.equivocator import Equivocator
from gridquorum.simulation.byzantine.forger import Forger
from gridquorum.simulation.byzantine.tag_corrupter import TagCorrupter
from gridquorum.simulation.byzantine.withholder import Withholder
from gridquorum.simulation.worker.message_fault import MessageFault


class Split(MessageFault):
    """The event's validators reach each other and the clients. Only timeouts reveal that the rest is lost."""

    resets_peer_connections = True

    def filter_to_peer(self, peer: int, frame: bytes) -> list[bytes]:
        return [frame] if peer in self.context.request.validators else []

    def filter_from_peer(self, peer: int, frame: bytes) -> list[bytes]:
        return self.filter_to_peer(peer, frame)


class Partition(Split):
    """Drops everything."""

    resets_client_connections = True

    def filter_to_peer(self, peer: int, frame: bytes) -> list[bytes]:
        return []

    def filter_to_client(self, connection: Connection, message: ServerMessage) -> list[ServerMessage]:
        return []

    def filter_from_client(self, connection: Connection, frame: bytes) -> list[bytes]:
        return []


FAULT_BY_MODE: Final[dict[str, type[MessageFault]]] = {
    "partition": Partition,
    "split": Split,
    "equivocate": Equivocator,
    "withhold": Withholder,
    "censor": Censor,
    "delay": Delayer,
    "forge": Forger,
    "corrupt_tags": TagCorrupter,
}
