"""`delay`: leads and relays as slowly as it can without being replaced.

Its own pacemaker sees the same blocks as the followers' do, so it shows how late the leader may still be.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Final

from gridquorum.network import Connection
from gridquorum.protocol.client_messages import ReadResult, ServerMessage
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.votes import Vote
from gridquorum.simulation.byzantine.colluder import Colluder
from gridquorum.simulation.worker.message_fault import FaultContext
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.messages import BlockProposal, PeerMessage
from gridquorum.validator.timer import Timer

# The share of the budget up to which the leader lets its lateness grow; the rest covers noise.
LATENESS_SHARE: Final = 0.5
# A batch leaves this share of the way through the collection window.
WINDOW_SHARE: Final = 0.85
READ_DELAY_S: Final = 0.5
_LATENCY_WEIGHT: Final = 0.3


class Delayer(Colluder):
    def __init__(self, context: FaultContext) -> None:
        super().__init__(context)
        node = self.node
        # From a proposal to its finalization.
        self._latency_ms = node.pacemaker.allowance_ms
        self._work_ms = 0.0
        self._last_proposal: tuple[int, float] | None = None
        self._propose_honestly, self._relay_honestly = node.proposer.create_proposal, node.relay.take_batch
        self.override_method(node.proposer, "create_proposal", self._create_proposal)
        self.override_method(node.relay, "take_batch", self._take_batch)

    def rewrite_to_peer(self, peer: int, message: PeerMessage) -> list[PeerMessage]:
        """Votes under an honest leader come too late to be of use."""
        if isinstance(message, Vote) and not self.is_colluder_leading:
            delay_s = self.node.pacemaker.allowance_ms / 1000
            _call_later(delay_s, partial(self.context.send_to_peer, peer, encode(message)))
            return []
        return [message]

    def filter_to_client(self, connection: Connection, message: ServerMessage) -> list[ServerMessage]:
        if isinstance(message, ReadResult):
            _call_later(READ_DELAY_S, partial(self.context.send_to_client, connection, message))
            return []
        return [message]

    def get_paced_deadline_ms(self, collection: Collection) -> float:
        """Return the latest finalization that keeps the lateness of the rounds within its share."""
        expected_ms = self.node.leader_monitor.get_expected_round_ms(collection)
        return collection.opened_ms + expected_ms + self._get_credit_ms()

    def get_prompt_deadline_ms(self, collection: Collection) -> float:
        """Return the latest proposal that the followers do not report. It needs half a round trip."""
        pacemaker = self.node.pacemaker
        tolerance_ms = pacemaker.promptness.get_tolerance_ms(pacemaker.round_trip_ms, self._work_ms)
        return collection.end_ms + tolerance_ms - pacemaker.round_trip_ms / 2

    def _get_credit_ms(self) -> float:
        """Return the lateness that the next block may add."""
        pacemaker = self.node.pacemaker
        return (LATENESS_SHARE * pacemaker.budget_ms - pacemaker.lateness_ms) / 2

    def _create_proposal(self, timer: Timer) -> BlockProposal | None:
        pacemaker = self.node.pacemaker
        self._work_ms = self.node.stage_times.work_ms or self._work_ms
        if self._last_proposal and self.node.chain.tip.context.view >= self._last_proposal[0]:
            self._latency_ms += _LATENCY_WEIGHT * (timer.now_ms - self._last_proposal[1] - self._latency_ms)
            self._last_proposal = None
        if collection := self.node.dissemination.collection:
            due_ms = max(collection.due_ms, self.node.proposer.term_start_ms)
            latest_ms = due_ms + pacemaker.allowance_ms + self._get_credit_ms()
            deadline_ms = min(latest_ms, self.get_paced_deadline_ms(collection))
            if not timer.has_passed(
                min(deadline_ms - self._latency_ms, self.get_prompt_deadline_ms(collection))
            ):
                return None
        if proposal := self._propose_honestly(timer):
            self._last_proposal = (proposal.context.view, timer.now_ms)
        return proposal

    def _take_batch(self, collection: Collection | None, timer: Timer, tick: float) -> object:
        if collection is not None:
            window_ms = collection.window_end_ms - collection.opened_ms
            if not timer.has_passed(collection.opened_ms + WINDOW_SHARE * window_ms):
                return None
        return self._relay_honestly(collection, timer, tick)


def _call_later(delay_s: float, callback: Callable[[], None]) -> None:
    asyncio.get_running_loop().call_later(delay_s, callback)
