"""Lets a successor answer for its seat in a joint recovery, if its handover is among the lost blocks.

The recovery needs every seat of the committee at the surviving height, but a replaced validator's keys are
destroyed. The seat cannot just be left out, since its successor may hold the latest blocks. So a successor
without its seat sends the proofs in its marker to each peer that refuses it. The receiver then connects to
the successor instead of the seat's holder, and fetches its blocks as it would any peer's. It does so only

- while its owner accepts the loss, which ends with its next vote;
- if it has never heard the holder, which may have later blocks too; and
- if the proofs name a successor for every seat that it has never heard.

A substitute casts no vote, so a quorum of the surviving committee's keys is still needed.
"""

import asyncio
from collections.abc import Sequence

from gridquorum import network
from gridquorum.network import Connection
from gridquorum.protocol.encoding import PublicKey, decode, encode, hash_record
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.genesis import ValidatorCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.proofs import Proof
from gridquorum.validator.hosting.handover_exchange import (
    EXCHANGE_INTERVAL_S,
    EXCHANGE_LIMITS,
    ExchangeHandler,
    HandoverExchange,
    open_exchange,
)
from gridquorum.validator.hosting.peer_links import PeerLinks
from gridquorum.validator.node import Node


class SeatSubstitution:
    def __init__(
        self, node: Node, links: PeerLinks, exchange: HandoverExchange, stored_handovers: Sequence[Proof]
    ) -> None:
        self._node, self._links, self._exchange = node, links, exchange
        self._frames = list(map(encode, stored_handovers))
        # Anyone can derive it. It differs from the exchange's, whose proofs come from a holder of the blocks.
        self._shared_key = SigningKey(hash_record(b"seat substitution", node.committee.district))
        # With the handovers that successors have proved.
        self._epochs = exchange.epochs

    def authorize(self, key: PublicKey) -> tuple[network.ConnectionLimits, network.Handler] | None:
        if key == self._shared_key.public_key and self._node.joint_recovery.is_loss_accepted:
            return EXCHANGE_LIMITS, ExchangeHandler([], self.receive_frame)
        return None

    async def run(self) -> None:
        """Run until cancelled."""
        while True:
            # A holder that runs has connected within the first interval.
            await asyncio.sleep(EXCHANGE_INTERVAL_S)
            self.update_substitutes()
            await self._send_proofs()

    def receive_frame(self, connection: Connection, frame: bytes) -> None:
        known = max(self._exchange.epochs, self._epochs, key=lambda epochs: epochs.committee.epoch)
        try:
            self._epochs = known.follow_handovers([decode(frame, Proof)])
        except VerificationError:
            connection.close()

    def update_substitutes(self) -> None:
        if not self._node.joint_recovery.is_loss_accepted:
            self._epochs = self._exchange.epochs
        self._links.set_substitutes(self._choose_substitutes())

    def _choose_substitutes(self) -> dict[int, ValidatorCard]:
        known, latest = self._exchange.epochs.committee, self._epochs.committee
        if latest.epoch <= known.epoch:
            return {}
        substituted_seats, peers = self._node.joint_recovery.substituted_seats, self._node.peers.by_index
        seats = [seat for seat, peer in peers.items() if peer.status is None or seat in substituted_seats]
        cards = {seat: latest.cards[seat] for seat in seats if latest.cards[seat] != known.cards[seat]}
        return cards if len(cards) == len(seats) else {}

    async def _send_proofs(self) -> None:
        node, cards = self._node, self._exchange.epochs.committee.cards
        if node.recovery.has_seat or node.committee.epoch >= len(self._frames):
            return
        handler = ExchangeHandler(self._frames, lambda connection, _: connection.close())
        absent = [cards[seat] for seat, peer in node.peers.by_index.items() if not peer.is_connected]
        key, district = self._shared_key, node.committee.district
        await asyncio.gather(*(open_exchange(card, key, district, handler) for card in absent))
