"""When the leader proposes which block.

A block with entries, or one that closes a round, extends the finalized tip. Any other block is empty and
opens a term, so however long finalization fails, an unfinalized chain holds one block's entries at most.
An empty proposal on a handover that is not finalized repeats that block, instead of extending it.
"""

from typing import Final

from gridquorum import market
from gridquorum.consensus.pacemaker import Pacemaker
from gridquorum.consensus.simplex import Simplex
from gridquorum.network.tcp import MAX_ROUND_TRIP_S
from gridquorum.protocol.blocks import Context
from gridquorum.protocol.units import IDLE_BLOCK_INTERVAL_MS
from gridquorum.protocol.votes import VoteKind
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.batches.pool import PooledBatch
from gridquorum.validator.chain import Chain
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from gridquorum.validator.messages import BlockProposal
from gridquorum.validator.peers import Peers
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.speculation import TimeAnnouncer

# Blocks that may come faster than IDLE_BLOCK_INTERVAL_MS.
IDLE_BLOCK_BURST: Final = 8
# Followers refuse an old block time, so on slow links the leader postdates a block by the delay beyond this.
MAX_AGE_AT_ARRIVAL_MS: Final = MAX_CLOCK_SKEW_MS // 2


class IdleSpacing:
    """A token bucket over the times of the finalized blocks that close no round."""

    def __init__(self, interval_ms: int) -> None:
        self.next_time_ms = 0
        self._interval_ms = interval_ms
        self._height = 0

    def record_block(self, context: Context) -> None:
        if context.height > self._height and not context.closes_round:
            self._height = context.height
            earliest_ms = context.time_ms - IDLE_BLOCK_BURST * IDLE_BLOCK_INTERVAL_MS
            self.next_time_ms = min(max(self.next_time_ms, earliest_ms), context.time_ms) + self._interval_ms


class Proposer:
    """The leader's duty. Followers evaluate it too, to know when a block is overdue."""

    def __init__(
        self, simplex: Simplex, chain: Chain, dissemination: Dissemination, pacemaker: Pacemaker, peers: Peers
    ) -> None:
        self.term_start_ms = 0.0
        self._simplex = simplex
        self._chain = chain
        self._dissemination = dissemination
        self._pacemaker = pacemaker
        self._peers = peers
        self._proposed_view = 0
        self._time_announcer = TimeAnnouncer()
        self._spacing = IdleSpacing(IDLE_BLOCK_INTERVAL_MS)
        self._idle_since_ms: float | None = None

    def record_block(self, context: Context) -> None:
        self._idle_since_ms = None
        self._spacing.record_block(context)

    def get_idle_since_ms(self, timer: Timer) -> float | None:
        """Since when the leader has been free to propose a block outside a solve, if it is."""
        if self._dissemination.collection or not timer.has_time_passed(self._spacing.next_time_ms):
            return None
        if self._idle_since_ms is None:
            self._idle_since_ms = timer.now_ms
        return self._idle_since_ms

    def is_block_due(self, timer: Timer) -> bool:
        """Whether an honest leader would have proposed by now, whatever sites and relays do."""
        if not self._simplex.can_extend(self._chain.tip_id):
            return True
        if collection := self._dissemination.collection:
            return timer.has_passed(collection.due_ms)
        is_entry_due = self._dissemination.has_obligations and self.get_idle_since_ms(timer) is not None
        return is_entry_due or self._is_market_due(timer)

    def create_proposal(self, timer: Timer) -> BlockProposal | None:
        simplex, view = self._simplex, self._simplex.view
        if view <= self._proposed_view or not simplex.can_vote(VoteKind.NOTARIZE):
            return None
        parents = ((item.view, self._chain.resolve(item.digest)) for item in simplex.list_parents())
        parent_view, parent = next((item for item in parents if item[1]), (0, None))
        batches: list[PooledBatch] | None = None
        if parent is self._chain.tip:
            batches = self._select_due_batches(timer)
        elif simplex.committee.is_term_start(view):
            batches = []
        if parent is None or batches is None:
            return None
        self._proposed_view = view
        self._dissemination.retain_proposed(batches)
        round_trip_ms = self._pacemaker.round_trip_ms
        if simplex.committee.is_term_start(view):
            # A sudden rise of the delay ends a term before the smoothed round trip has followed it.
            latest_ms = min(self._peers.get_latest_round_trip_ms(), 1000 * MAX_ROUND_TRIP_S)
            round_trip_ms = max(round_trip_ms, latest_ms)
        # One direction may take all of a supported round trip.
        delay_ms = (round_trip_ms + min(round_trip_ms, 1000 * MAX_ROUND_TRIP_S)) / 2
        time_ms = timer.time_ms + max(round(delay_ms) - MAX_AGE_AT_ARRIVAL_MS, 0)
        context = Context(
            simplex.committee.epoch,
            view,
            parent.context.height + 1,
            parent_view,
            parent.header.digest,
            max(time_ms, parent.context.time_ms + 1),
            closes_round=parent is self._chain.tip and self._dissemination.collection is not None,
        )
        proposal = BlockProposal(context, tuple(pooled.batch.digest for pooled in batches))
        return self._time_announcer.set_times(proposal, time_ms, self._chain.tip.context.time_ms)

    def _select_due_batches(self, timer: Timer) -> list[PooledBatch] | None:
        dissemination, collection = self._dissemination, self._dissemination.collection
        # With f validators down no relay withholds a batch, so acknowledgements would only add a delay.
        is_bare = collection is not None and self._pacemaker.is_quorum_bare
        batches = dissemination.predict_batches() if is_bare else dissemination.select_batches()
        if collection:
            is_due = self._is_round_complete(collection, batches, timer)
        else:
            is_due = self._is_market_due(timer) or (
                bool(batches) and self.get_idle_since_ms(timer) is not None
            )
        return batches if is_due else None

    def _is_round_complete(self, collection: Collection, batches: list[PooledBatch], timer: Timer) -> bool:
        pool, delay_ms = self._dissemination.pool, self._pacemaker.leader_timeout_ms / 2
        # A censor's successor has only one block for the reported batches, which it may have to fetch.
        is_fetching = not pool.confirmations.attested.keys() <= pool.batches.keys()
        if is_fetching and not timer.has_passed(self.term_start_ms + delay_ms):
            return False
        missing_count = len(collection.find_missing(batches))
        if missing_count == 0:
            return True
        if len(batches) == len(pool.batches):
            return timer.has_passed(collection.window_end_ms)
        if 2 * missing_count <= len(collection.awaited_sites):
            return timer.has_passed(collection.proposal_deadline_ms)
        # With most bids unacknowledged the followers are slow, or have yet to enter this term.
        deadline_ms = max(collection.proposal_deadline_ms, self.term_start_ms)
        return timer.has_passed(deadline_ms + delay_ms)

    def _is_market_due(self, timer: Timer) -> bool:
        return timer.has_time_passed(market.get_due_time_ms(self._chain.tip.state))
