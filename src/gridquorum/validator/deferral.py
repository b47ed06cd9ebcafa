"""Chooses how much a step does, since a step costs more than recording a message.

Of a round's 110 messages, only the proposal and those that complete a certificate, the collection or a
batch's acknowledgements let the block advance. Timeouts, statuses and catching up need a full step, which
routine input defers. A deferral is short, so an input that is wrongly taken for routine only costs that time.
"""

from enum import Enum, auto
from math import inf
from typing import Final

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.client_messages import ClientMessage, Submit
from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.messages import (
    Acknowledgement,
    BatchMessage,
    BlockProposal,
    PeerMessage,
    Status,
)
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.voter import Voter

# Below collection.SLACK_MS, so a batch that shortens the window is seen before that window ends.
MAX_DEFERRAL_MS: Final = 10.0
_ROUTINE_TYPES: Final = (BatchMessage, Submit, Acknowledgement)


class StepKind(Enum):
    IDLE = auto()
    ADVANCE = auto()
    FULL = auto()


class StepDeferral:
    def __init__(self, simplex: Simplex, dissemination: Dissemination, voter: Voter) -> None:
        self._simplex = simplex
        self._dissemination = dissemination
        self._voter = voter
        # What the last step that was not idle has seen.
        self._progress: tuple[int, ...] | None = None
        self._full_step_ms = -inf
        self._has_input = False

    def record_message(self, message: PeerMessage | ClientMessage, now_ms: float) -> None:
        """Routine messages are those of a healthy round."""
        if type(message) in _ROUTINE_TYPES:
            is_routine = True
        elif isinstance(message, Vote):
            is_routine = message.statement.kind != VoteKind.NULLIFY
        elif isinstance(message, BlockProposal):
            is_routine = message.context.view == self._simplex.view
        else:
            is_routine = isinstance(message, Status) and message.complaint_term is None
        self.record_input(is_routine, now_ms)

    def record_input(self, is_routine: bool, now_ms: float) -> None:
        self._has_input = True
        if (due_ms := now_ms + MAX_DEFERRAL_MS if is_routine else now_ms) < self._full_step_ms:
            self._full_step_ms = due_ms

    def choose_step(self, timer: Timer) -> StepKind:
        """A step without new input has another cause, such as a timer or a lost connection."""
        has_input, self._has_input = self._has_input, False
        is_usual = self._dissemination.collection and not self._dissemination.has_fetched_batches
        if not (has_input and is_usual) or timer.has_passed(self._full_step_ms):
            return StepKind.FULL
        has_progress = self._voter.is_undecided or self._progress != self._get_progress(timer.now_ms)
        return StepKind.ADVANCE if has_progress else StepKind.IDLE

    def record_step(self, kind: StepKind, timer: Timer) -> None:
        self._progress = self._get_progress(timer.now_ms)
        if kind is not StepKind.FULL:
            timer.request_wake(self._full_step_ms)
        self._full_step_ms = timer.wake_ms

    def _get_progress(self, now_ms: float) -> tuple[int, ...]:
        collection, pool = self._dissemination.collection, self._dissemination.pool
        is_collecting = collection and collection.missing_sites and now_ms < collection.window_end_ms
        return (
            self._simplex.finalized.view,
            len(self._simplex.notarizations),
            len(pool.acknowledgements.attested),
            -1 if is_collecting else len(pool.batches),
            -1 if is_collecting or not collection else collection.precheck_count,
        )
