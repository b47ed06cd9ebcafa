"""A validator's connections to its peers, and the limits on what each peer may send."""

import logging
from collections.abc import Callable
from functools import partial
from typing import Final, get_args

from gridquorum import network
from gridquorum.network import Connection
from gridquorum.network.buffer_limit import BufferLimit
from gridquorum.network.connection import INPUT_ERRORS, TlsConnection
from gridquorum.protocol.blocks import Block, Context
from gridquorum.protocol.encoding import PublicKey, encode, get_decoder
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.votes import Certificate, Committee, Statement, Vote, VoteKind
from gridquorum.validator import messages
from gridquorum.validator.batches.segments import create_batch_compressor
from gridquorum.validator.catch_up import packing
from gridquorum.validator.catch_up.serving import PeerRequest
from gridquorum.validator.hosting.stepper import Stepper
from gridquorum.validator.hosting.throttle import (
    ALL_PEERS_CPU_SHARE,
    HANDSHAKE_CPU_S,
    Throttle,
    measure_cpu_s,
)
from gridquorum.validator.node import Node

PEER_BYTES_PER_SECOND: Final = 128 << 20
PEER_FRAMES_PER_SECOND: Final = 1000
# Holds the largest batch. A larger frame is read only from a peer that owes a response.
MAX_UNREQUESTED_FRAME_BYTES: Final = 2 << 20
# A peer's requests are ignored while this much is waiting to be sent to it.
MAX_BACKLOG_BYTES: Final = 2 << 20
# The buffers of all peers' connections together hold this many of the largest frame.
MAX_BUFFERED_FRAME_COUNT: Final = 3
VOTE_CPU_S: Final = 100e-6
# Statuses come more often, and the kernel gives up on one that stays unacknowledged.
PEER_PROBE_IDLE_S: Final = 10
# A peer that is paused for longer gets no new connection, whose greeting would cost more time.
MAX_ADMITTED_PAUSE_S: Final = 1.0

_REQUEST_TYPES: Final = get_args(PeerRequest)
_RESPONSE_TYPES: Final = (messages.SyncResponse, messages.HistoryResponse)
# Handling these changes the consensus state, the chain or the store.
_STATEFUL_TYPES: Final = (Vote, Certificate, messages.WitnessProof, *_RESPONSE_TYPES)

_VOTE_FIELDS: Final = (Statement(VoteKind.NOTARIZE, 0, 0, b""), 0, b"")
_VOTE_FRAME_STARTS: Final = (
    encode(Vote(*_VOTE_FIELDS))[:2],
    encode(messages.TaggedVote(*_VOTE_FIELDS, b""))[:2],
)
_RESPONSE_FRAME_STARTS: Final = (
    encode(messages.SyncResponse((), None, (), ()))[:2],
    encode(messages.HistoryResponse(()))[:2],
)
_PACKED_FRAME_START: Final = encode(packing.PackedResponse(messages.HistoryResponse(()), (), False))[:2]

_logger = logging.getLogger(__name__)
_decode_message: Final = get_decoder(messages.PeerMessage)
_decode_packed: Final = get_decoder(packing.PackedResponse)


class PeerLinks:
    def __init__(
        self,
        node: Node,
        key: SigningKey,
        committee: Committee,
        stepper: Stepper,
        traffic: network.Traffic,
        receive: Callable[[int, bytes], None],
    ) -> None:
        """`receive` gets each frame, and is to pass it to `deliver_frame`."""
        self.connections: dict[int, Connection] = {}
        self._node = node
        self._key = key
        # The latest known: a successor connects to its own committee while it catches up with earlier ones.
        self._committee = self._initial_committee = committee
        self._stepper = stepper
        self._traffic = traffic
        self._receive = receive
        self._dialers: dict[int, network.Dialer] = {}
        self._compressor = create_batch_compressor()
        self._buffer_limit = BufferLimit()
        self._owed_response_counts = [0] * committee.size
        # At the latest request or response. A peer's snapshot may be far larger than the own one.
        self._max_response_bytes = 0
        node.catch_up.get_partial_bytes = self._get_partial_bytes
        cpu_share, site_count = ALL_PEERS_CPU_SHARE / committee.size, len(node.roster.sites) // committee.size
        self._throttles = [Throttle(cpu_share, site_count) for _ in committee.cards]
        self._limits = network.ConnectionLimits(
            MAX_UNREQUESTED_FRAME_BYTES,
            PEER_BYTES_PER_SECOND,
            PEER_FRAMES_PER_SECOND,
            node.limits.max_peer_frame_bytes,
            accepts_compression=True,
            accepts_deltas=True,
            probe_idle_s=PEER_PROBE_IDLE_S,
        )

    def find_peer(self, key: PublicKey) -> int | None:
        return next(
            (peer for peer, card in enumerate(self._committee.cards) if card.signing_key == key), None
        )

    def authorize(self, peer: int) -> tuple[network.ConnectionLimits, network.Handler]:
        return self._limits, _PeerHandler(self, peer)

    def connect_committee(self) -> None:
        """Dial the peers, and disconnect those that have been replaced."""
        previous_cards, node = self._committee.cards, self._node
        committee = self._committee = max(
            node.handovers.epochs.committee, self._initial_committee, key=lambda item: item.epoch
        )
        for peer, card in enumerate(committee.cards):
            if card != previous_cards[peer]:
                if dialer := self._dialers.pop(peer, None):
                    dialer.close()
                if connection := self.connections.pop(peer, None):
                    connection.close()
                    node.disconnect_peer(peer)
            if peer < node.index and peer not in self._dialers:
                handler = _PeerHandler(self, peer)
                self._dialers[peer] = network.Dialer(
                    card, self._key, committee.district, self._limits, handler
                )

    def close(self) -> None:
        for dialer in self._dialers.values():
            dialer.close()

    def list_dialed_connections(self) -> list[TlsConnection]:
        return [dialer.connection for dialer in self._dialers.values() if dialer.connection]

    def expect_response(self, peer: int) -> None:
        self._set_owed_count(peer, self._owed_response_counts[peer] + 1)

    def send_frame(self, peer: int, frame: bytes) -> None:
        if connection := self.connections.get(peer):
            if frame.startswith(_RESPONSE_FRAME_STARTS) and len(frame) >= packing.MIN_PACKED_FRAME_BYTES:
                frame = self._pack_frame(frame)
            max_size = self._node.limits.max_peer_frame_bytes + self._node.chain.snapshot_bytes
            connection.max_send_buffer_size = max_size = max(max_size, self._max_response_bytes)
            connection.send(frame, self._compressor, messages.get_batch_end(frame))
            self._buffer_limit.track(connection, MAX_BUFFERED_FRAME_COUNT * max_size)

    def deliver_frame(self, peer: int, frame: bytes) -> None:
        message = _decode_message(frame)
        if type(message) in _RESPONSE_TYPES:
            self._set_owed_count(peer, max(self._owed_response_counts[peer] - 1, 0))
        # A peer that asks without reading would fill a send buffer that is sized for a snapshot.
        if type(message) in _REQUEST_TYPES and self.connections[peer].get_unsent_size() > MAX_BACKLOG_BYTES:
            return
        try:
            self._node.receive_from_peer(peer, message)
        except VerificationError as error:
            _logger.warning("validator %d sent invalid data: %s", peer, error)
        except INPUT_ERRORS as error:
            if not isinstance(message, _STATEFUL_TYPES):
                raise
            # The change may be half done. A restart rebuilds that state from the disk.
            name = type(message).__name__
            raise RuntimeError(f"handling a {name} of validator {peer} failed: {error!r}") from error

    def add_connection(self, peer: int, connection: Connection) -> None:
        throttle, start_cpu_s = self._throttles[peer], measure_cpu_s(self._node)
        if throttle.get_pause_s() > MAX_ADMITTED_PAUSE_S:
            connection.close()
            return
        if previous := self.connections.get(peer):
            previous.close()
        self.connections[peer] = connection
        connection.traffic = self._traffic
        self._set_owed_count(peer, 0)
        if self._stepper.is_running:
            self._node.connect_peer(peer)
            self._stepper.queue_step()
        # This also pauses the new connection for the debt of earlier ones.
        throttle.charge(connection, b"", HANDSHAKE_CPU_S + measure_cpu_s(self._node) - start_cpu_s)

    def remove_connection(self, peer: int, connection: Connection) -> None:
        self._buffer_limit.remove(connection)
        if self.connections.get(peer) is connection:
            del self.connections[peer]
            self._node.disconnect_peer(peer)
            self._stepper.queue_step()

    def receive_frame(self, peer: int, connection: Connection, frame: bytes) -> None:
        if not self._stepper.is_running:
            return
        self._stepper.queue_step()
        # Most frames are votes, which cost one signature check at most. Measuring that takes system calls.
        if frame.startswith(_VOTE_FRAME_STARTS):
            self._throttles[peer].charge(connection, frame, VOTE_CPU_S)
            self._receive(peer, frame)
            return
        node, is_owing = self._node, self._owed_response_counts[peer]
        position, start_cpu_s = is_owing and self._get_progress(), measure_cpu_s(node)
        try:
            if frame.startswith(_PACKED_FRAME_START):
                packed, max_bytes = _decode_packed(frame), connection.max_frame_size
                frame = encode(packing.unpack_response(packed, self._find_parent, max_bytes))
            self._receive(peer, frame)
        finally:
            # Executing the blocks that this validator asked for is not the peer's cost.
            if not is_owing or position == self._get_progress():
                self._throttles[peer].charge(connection, frame, measure_cpu_s(node) - start_cpu_s)

    def _pack_frame(self, frame: bytes) -> bytes:
        response, parent = _decode_message(frame), None
        if isinstance(response, messages.SyncResponse):
            if response.snapshot or not response.finalized_blocks:
                return frame
            # The page continues the receiver's chain.
            parent = self._find_parent(response.finalized_blocks[0].block.header.context)
        return encode(packing.pack_response(response, parent))

    def _find_parent(self, context: Context) -> Block | None:
        stored = self._node.store.read_block(context.height - 1)
        return stored.block if stored and stored.block.header.digest == context.parent_digest else None

    def _get_partial_bytes(self, peer: int) -> int:
        connection = self.connections.get(peer)
        return connection.get_buffered_size() - connection.get_unsent_size() if connection else 0

    def _get_progress(self) -> tuple[int, ...]:
        return (self._node.chain.height, *self._node.store.gaps.boundaries)

    def _set_owed_count(self, peer: int, count: int) -> None:
        self._owed_response_counts[peer] = count
        if connection := self.connections.get(peer):
            self._max_response_bytes = max_bytes = self._node.catch_up.get_max_response_bytes()
            connection.max_frame_size = max_bytes if count else MAX_UNREQUESTED_FRAME_BYTES


class _PeerHandler:
    def __init__(self, links: PeerLinks, peer: int) -> None:
        self.handle_connect = partial(links.add_connection, peer)
        self.handle_frame = partial(links.receive_frame, peer)
        self.handle_disconnect = partial(links.remove_connection, peer)
