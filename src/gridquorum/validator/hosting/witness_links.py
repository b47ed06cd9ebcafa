"""The connections of clients to a validator that does not serve yet. Each carries one witness's answer."""

import asyncio
from typing import Final

from gridquorum import network
from gridquorum.network import Connection
from gridquorum.protocol.client_messages import ClientMessage, WitnessAnswer
from gridquorum.protocol.encoding import PublicKey, encode, get_decoder
from gridquorum.protocol.proofs import MAX_PROOF_FRAME_BYTES
from gridquorum.validator.hosting.stepper import Stepper
from gridquorum.validator.hosting.waiting_clients import WaitingClients
from gridquorum.validator.node import Node

# Before its answer, a client may send its entries in flight.
WITNESS_LIMITS: Final = network.ConnectionLimits(
    max_frame_size=MAX_PROOF_FRAME_BYTES,
    bytes_per_second=512 << 10,
    frames_per_second=256,
    max_send_buffer_size=1024,
    is_client=True,
)
ANSWER_TIMEOUT_S: Final = 10.0

_decode_message: Final = get_decoder(ClientMessage)


class WitnessLinks:
    def __init__(self, node: Node, stepper: Stepper, waiting: WaitingClients) -> None:
        self._node, self._stepper, self._waiting = node, stepper, waiting
        self._timeouts: dict[Connection, asyncio.TimerHandle] = {}

    def authorize(self, key: PublicKey) -> tuple[network.ConnectionLimits, network.Handler] | None:
        is_asked = self._node.is_asking_witnesses and self._node.chain.tip.state.is_client(key)
        return (WITNESS_LIMITS, self) if is_asked else None

    def handle_connect(self, connection: Connection) -> None:
        self._timeouts[connection] = asyncio.get_running_loop().call_later(ANSWER_TIMEOUT_S, connection.close)
        connection.send(encode(self._node.witnesses.create_request()))

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        """The client sends its other messages again on its next connection."""
        if connection not in self._timeouts:
            return
        if isinstance(message := _decode_message(frame), WitnessAnswer) and self._stepper.is_running:
            self._stepper.queue_step()
            self._node.receive_from_client(connection, message)
            self._timeouts.pop(connection).cancel()
            # A witness that has only shown the end of an epoch must be asked again.
            if message.epoch < self._node.witnesses.known_epoch:
                connection.close()
            else:
                self._waiting.postpone(connection)

    def handle_disconnect(self, connection: Connection) -> None:
        if timeout := self._timeouts.pop(connection, None):
            timeout.cancel()
        self._waiting.discard(connection)
