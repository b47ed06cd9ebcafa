"""Tells a validator of the handovers that keep it from connecting to its peers.

Peers connect only to the keys of the latest committee that each of them knows. A validator that has lost its
disk may know none of the successors, and one that missed its own replacement is refused by all. So:

- A validator sends its handovers to each seat that is not connected. The receiver may not know the sender,
  which therefore uses a key that anyone can derive. A receiver accepts that key only while it starts, or
  has no quorum.
- A validator without a quorum asks its peers for theirs. It uses its TLS key, which displaces no peer link.
- A successor's `init` asks the founders in the same way, since they answer also while they admit no clients.

Each frame is one handover's proof, which the receiver checks from the genesis on.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import takewhile
from typing import Final

from gridquorum import network
from gridquorum.network import Connection, HandshakeError
from gridquorum.network.connection import HANDSHAKE_TIMEOUT_S
from gridquorum.network.dialer import MAX_BACKOFF_S, DialedConnection
from gridquorum.protocol.encoding import Digest, PublicKey, decode, encode, hash_record
from gridquorum.protocol.epochs import MAX_HANDOVER_COUNT, Epochs
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.genesis import Genesis, ValidatorCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.proofs import MAX_PROOF_FRAME_BYTES, Proof
from gridquorum.validator.node import Node

# A handover has a certificate of its own, so its proof has one header.
EXCHANGE_LIMITS: Final = network.ConnectionLimits(
    MAX_PROOF_FRAME_BYTES,
    bytes_per_second=4 << 20,
    frames_per_second=2 * MAX_HANDOVER_COUNT,
    max_send_buffer_size=8 << 20,
)
EXCHANGE_INTERVAL_S: Final = 2.0
CONNECT_TIMEOUT_S: Final = 3.0
# Both ends close the connection after this long, plus two round trips.
EXCHANGE_DURATION_S: Final = 1.5


class HandoverExchange:
    def __init__(
        self, node: Node, epochs: Epochs, tls_key: SigningKey, queue_step: Callable[[], None]
    ) -> None:
        """`epochs` are those of the roster with which this validator was initialized."""
        self._node, self._epochs, self._tls_key = node, epochs, tls_key
        self._queue_step = queue_step
        self._shared_key = SigningKey(hash_record(b"handover exchange", node.committee.district))

    @property
    def epochs(self) -> Epochs:
        return max(self._node.handovers.epochs, self._epochs, key=lambda epochs: epochs.committee.epoch)

    @property
    def is_replaced(self) -> bool:
        return self.epochs.committee.cards[self._node.index].tls_key != self._tls_key.public_key

    def authorize(self, key: PublicKey) -> tuple[network.ConnectionLimits, network.Handler] | None:
        if key == self._shared_key.public_key:
            # Until this validator may vote, the connected quorum may consist of outdated backups.
            is_current = self._has_quorum() and self._node.recovery.may_rejoin
            return None if is_current else (EXCHANGE_LIMITS, ExchangeHandler([], self._receive_frame))
        for committee in reversed(self._node.handovers.epochs.committees):
            if any(card.tls_key == key for card in committee.cards):
                # A replaced validator learns nothing after its own handover.
                frames = self._read_frames()[: committee.epoch + 1]
                return EXCHANGE_LIMITS, ExchangeHandler(frames, lambda connection, _: connection.close())
        return None

    async def run(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._request_handovers())
            while True:
                # As often as a dialer, and concurrently, to arrive within a starting peer's greeting timeout.
                await asyncio.sleep(MAX_BACKOFF_S)
                node, absent = self._node, self._list_absent_cards()
                has_successor = self.epochs.committee.cards != node.genesis.validators
                if absent and has_successor and (frames := self._read_frames()):
                    for card in absent:
                        tasks.create_task(self._exchange(card, self._shared_key, frames))

    async def _request_handovers(self) -> None:
        node = self._node
        while True:
            await asyncio.sleep(EXCHANGE_INTERVAL_S)
            cards, absent = self.epochs.committee.cards, self._list_absent_cards()
            if absent and not self._has_quorum():
                # A successor may need the proofs that a snapshot has skipped here.
                is_complete = len(self._read_frames()) == node.handovers.epochs.committee.epoch
                asked = absent if is_complete else [cards[index] for index in node.peers.by_index]
                await asyncio.gather(*(self._exchange(card, self._tls_key, []) for card in asked))

    def _list_absent_cards(self) -> list[ValidatorCard]:
        cards, peers = self.epochs.committee.cards, self._node.peers.by_index.items()
        return [cards[index] for index, peer in peers if not (peer.is_connected or self.is_replaced)]

    def _has_quorum(self) -> bool:
        """Validators that have lost votes may have lost handovers too."""
        node = self._node
        statuses = (node.peers.by_index[peer].status for peer in node.peers.list_connected())
        floors = [node.recovery.voting_floor, *(status.voting_floor for status in statuses if status)]
        return sum(floor is not None for floor in floors) >= node.committee.quorum

    def _read_frames(self) -> list[bytes]:
        """Return the proofs from the genesis on, up to the first that is missing."""
        handovers = self._node.handovers
        proofs = map(handovers.get_proof, range(handovers.epochs.committee.epoch))
        return [encode(proof) for proof in takewhile(bool, proofs)]

    async def _exchange(self, card: ValidatorCard, key: SigningKey, frames: list[bytes]) -> None:
        handler = ExchangeHandler(frames, self._receive_frame)
        # Proofs must reach every seat that a dialer can reach, and no other attempt waits for this one.
        timeout_s = HANDSHAKE_TIMEOUT_S if frames else CONNECT_TIMEOUT_S
        await open_exchange(card, key, self._node.committee.district, handler, timeout_s)

    def _receive_frame(self, connection: Connection, frame: bytes) -> None:
        try:
            self._node.witnesses.receive_proof(decode(frame, Proof))
        except VerificationError:
            connection.close()
        self._queue_step()


class ExchangeHandler:
    def __init__(self, frames: Sequence[bytes], receive: Callable[[Connection, bytes], None]) -> None:
        self._frames = frames
        self._receive = receive

    def handle_connect(self, connection: Connection) -> None:
        for frame in self._frames:
            connection.send(frame)
        asyncio.get_running_loop().call_later(
            EXCHANGE_DURATION_S + 2 * connection.round_trip_s, connection.close
        )

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        self._receive(connection, frame)

    def handle_disconnect(self, connection: Connection) -> None:
        pass


async def open_exchange(
    card: ValidatorCard,
    key: SigningKey,
    district: Digest,
    handler: ExchangeHandler,
    timeout_s: float = CONNECT_TIMEOUT_S,
) -> DialedConnection | None:
    """Return None if the validator is unreachable, or refuses `key`."""
    with suppress(HandshakeError, OSError):
        return await network.connect(card, key, district, EXCHANGE_LIMITS, handler, timeout_s)
    return None


async def fetch_handovers(genesis: Genesis, known: Sequence[Proof], tls_key: SigningKey) -> tuple[Proof, ...]:
    """Extend `known` by the verified proofs that its last committee sends to the holder of `tls_key`."""
    epochs, proofs = Epochs.from_genesis(genesis).follow_handovers(known), list(known)

    def receive_frame(connection: Connection, frame: bytes) -> None:
        nonlocal epochs
        try:
            epochs = epochs.follow_handovers([proof := decode(frame, Proof)])
        except VerificationError:
            connection.close()
            return
        if epochs.committee.epoch > len(proofs):
            proofs.append(proof)

    handler, district, cards = ExchangeHandler([], receive_frame), genesis.fingerprint, epochs.committee.cards
    for connection in await asyncio.gather(
        *(open_exchange(card, tls_key, district, handler) for card in cards)
    ):
        if connection is not None:
            await connection.closed.wait()
    return tuple(proofs)
