"""Holds a leader at one phase of a round, so that a crash or a pause hits exactly there."""

import signal
import time
from typing import Final

from gridquorum.network import Connection
from gridquorum.protocol.client_messages import EarlyRequest, ServerMessage, Update
from gridquorum.protocol.encoding import decode_union
from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.simulation import control
from gridquorum.simulation.worker.message_fault import FaultContext, MessageFault
from gridquorum.validator.messages import BatchMessage, BlockProposal, PeerMessage

POLL_S: Final = 0.001
_PHASE_BY_VOTE_KIND: Final = {VoteKind.NOTARIZE: "notarize", VoteKind.FINALIZE: "finalize"}


class PhaseTrigger(MessageFault):
    """Fires once, when the phase's message has reached half of the peers, or one client."""

    def __init__(self, context: FaultContext) -> None:
        super().__init__(context)
        self._sent_count = 0
        self._has_fired = False

    def filter_to_peer(self, peer: int, frame: bytes) -> list[bytes]:
        if self._is_armed and _get_phase(decode_union(frame, PeerMessage)) == self.context.request.phase:
            self._count_message(self.node.committee.size // 2)
        return [frame]

    def filter_to_client(self, connection: Connection, message: ServerMessage) -> list[ServerMessage]:
        is_announcement = isinstance(message, Update | EarlyRequest)
        if self._is_armed and is_announcement and self.context.request.phase == "announce":
            self._count_message(1)
        return [message]

    @property
    def _is_armed(self) -> bool:
        is_leader = self.node.simplex.leader == self.node.index
        return is_leader and self.node.dissemination.collection is not None and not self._has_fired

    def _count_message(self, max_count: int) -> None:
        self._sent_count += 1
        if self._sent_count <= max_count:
            return
        self._has_fired = True
        # Blocks until SIGKILL or SIGCONT. Raising SIGSTOP here could come after the launcher's SIGCONT.
        signals: list[int] = []
        signal.signal(signal.SIGCONT, lambda number, _: signals.append(number))
        self.context.notify(control.PhaseReached(self.context.request.event, self.node.index))
        while not signals:
            time.sleep(POLL_S)


def _get_phase(message: PeerMessage) -> str | None:
    match message:
        case BatchMessage():
            return "collect"
        case BlockProposal():
            return "propose"
        case Vote():
            return _PHASE_BY_VOTE_KIND.get(message.statement.kind)
    return None
