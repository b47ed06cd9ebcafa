"""Executes a round's block while the acknowledgements and the proposal are still under way.

A follower that holds all awaited bids can predict the block: the leader sorts its batches, and has announced
its time with the previous proposal. A prediction decides nothing. Its result is used only for a proposal with
the same context and batches, which passes all the usual checks.
"""

from typing import Final

from msgspec import structs

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import Context
from gridquorum.protocol.encoding import Digest
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.chain import Chain
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from gridquorum.validator.executor import Executor
from gridquorum.validator.messages import BlockProposal

# The leader keeps an announced time only if its clock is this close to it.
MAX_TIME_ERROR_MS: Final = 100
# A wrong prediction delays the real execution. Each costs this many right ones, and without credit a follower
# only predicts, so faulty relays or leaders can waste an execution in a quarter of the rounds at most.
MISS_COST: Final = 3
MAX_CREDIT: Final = 2 * MISS_COST
# The rounds of a larger district differ by over MAX_TIME_ERROR_MS, and a miss costs many message delays.
MAX_PREDICTING_SITE_COUNT: Final = 5000


class TimeAnnouncer:
    """The leader's part: it expects each round to last as long as the previous one.

    It expects at least MAX_TIME_ERROR_MS, which covers any quicker round, and a full one after those.
    """

    def __init__(self) -> None:
        self._proposal_time_ms = self._announced_time_ms = 0

    def set_times(self, proposal: BlockProposal, now_ms: int, tip_time_ms: int) -> BlockProposal:
        context = proposal.context
        is_close = abs(now_ms - self._announced_time_ms) <= MAX_TIME_ERROR_MS
        if context.closes_round and is_close and self._announced_time_ms > tip_time_ms:
            context = structs.replace(context, time_ms=self._announced_time_ms)
        duration_ms = now_ms - self._proposal_time_ms if context.closes_round else 0
        self._proposal_time_ms = now_ms
        self._announced_time_ms = max(now_ms + max(duration_ms, MAX_TIME_ERROR_MS), context.time_ms + 1)
        return BlockProposal(context, proposal.batch_digests, self._announced_time_ms)


class Speculator:
    def __init__(
        self, simplex: Simplex, chain: Chain, executor: Executor, dissemination: Dissemination
    ) -> None:
        self._simplex = simplex
        self._chain = chain
        self._executor = executor
        self._dissemination = dissemination
        self._latest_proposal: BlockProposal | None = None
        self._prediction: tuple[Context, tuple[Digest, ...]] | None = None
        self._credit = MISS_COST

    def receive(self, sender: int, proposal: BlockProposal) -> None:
        view, latest = proposal.context.view, self._latest_proposal
        # At most one prediction per view, whatever the leader repeats.
        if sender != self._simplex.leader or not self._simplex.view <= view <= self._simplex.view + 1:
            return
        if latest is not None and view <= latest.context.view:
            return
        if self._prediction is not None:
            is_hit = self._prediction == (proposal.context, proposal.batch_digests)
            self._credit = min(self._credit + 1, MAX_CREDIT) if is_hit else max(self._credit - MISS_COST, 0)
        self._latest_proposal, self._prediction = proposal, None

    def execute_prediction(self, time_ms: int) -> None:
        collection, latest, tip = self._dissemination.collection, self._latest_proposal, self._chain.tip
        if collection is None or collection.missing_sites or self._prediction or latest is None:
            return
        if len(tip.state.roster.sites) > MAX_PREDICTING_SITE_COUNT:
            return
        parent, view = tip.context, self._simplex.view
        # After a slow block the announced time has passed, and the leader chooses another.
        is_time_plausible = (
            parent.time_ms < latest.next_time_ms and abs(latest.next_time_ms - time_ms) <= MAX_CLOCK_SKEW_MS
        )
        if latest.context != parent or view != parent.view + 1 or not is_time_plausible:
            return
        context = Context(
            parent.epoch, view, parent.height + 1, parent.view, tip.header.digest, latest.next_time_ms, True
        )
        batches = tuple(pooled.batch for pooled in self._dissemination.predict_batches())
        self._prediction = (context, tuple(batch.digest for batch in batches))
        if self._credit >= MISS_COST:
            self._executor.execute_ahead(context, batches)
