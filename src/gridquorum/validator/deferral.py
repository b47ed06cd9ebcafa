"""Lets most of a round's messages share a step, which costs more than recording one of them.

Of about 110 messages, only those that complete a certificate, the collection or a batch's acknowledgements
allow a decision. A deferral is short, so an input that is wrongly taken for routine only costs that time.
"""

from typing import Final

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.client_messages import ClientMessage, Submit
from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.messages import Acknowledgement, BatchMessage, CheckReport, PeerMessage, Status
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.voter import Voter

# Below collection.SLACK_MS, so a batch that shortens the window is seen before that window ends.
MAX_DEFERRAL_MS: Final = 10.0


def _is_routine(message: PeerMessage | ClientMessage) -> bool:
    if isinstance(message, Vote):
        return message.statement.kind != VoteKind.NULLIFY
    if isinstance(message, Status):
        return message.complaint_term is None
    return isinstance(message, (BatchMessage, Submit, Acknowledgement, CheckReport))


class StepDeferral:
    def __init__(self, simplex: Simplex, dissemination: Dissemination, voter: Voter) -> None:
        self._simplex = simplex
        self._dissemination = dissemination
        self._voter = voter
        # What the last step has seen and returned.
        self._progress: tuple[int, ...] | None = None
        self._wake_ms = 0.0
        self._has_input = False

    def record_input(self, message: PeerMessage | ClientMessage, now_ms: float) -> None:
        self._has_input = True
        self._wake_ms = min(self._wake_ms, now_ms + MAX_DEFERRAL_MS if _is_routine(message) else now_ms)

    def cancel_deferral(self) -> None:
        self._progress = None

    def record_step(self, timer: Timer) -> None:
        self._progress, self._wake_ms = self._get_progress(timer.now_ms), timer.wake_ms

    def defer_step(self, timer: Timer) -> bool:
        """Return whether the step can wait until `timer.wake_ms`. One without a new message cannot."""
        has_input, self._has_input = self._has_input, False
        return (
            has_input
            and self._progress is not None
            and self._progress == self._get_progress(timer.now_ms)
            and not timer.has_passed(self._wake_ms)
        )

    def _get_progress(self, now_ms: float) -> tuple[int, ...] | None:
        """Return None while any message may allow a decision."""
        collection, pool = self._dissemination.collection, self._dissemination.pool
        if collection is None or self._dissemination.has_fetched_batches or self._voter.is_undecided:
            return None
        is_collecting = collection.missing_sites and now_ms < collection.window_end_ms
        return (
            self._simplex.finalized.view,
            len(self._simplex.notarizations),
            len(pool.acknowledgements.attested),
            -1 if is_collecting else len(pool.batches),
        )
