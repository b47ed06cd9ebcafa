"""When a follower votes for a proposal. proposals.py says which blocks a leader may propose.

A proposal ages until this validator is in its view, and holds its batches and its parent's certificate. The
leader can delay each of those, but nothing after them, so no execution time makes a block unvotable.
"""

from collections import defaultdict
from collections.abc import Set
from dataclasses import dataclass
from functools import partial
from typing import Final

from gridquorum import market
from gridquorum.common.bounded_map import BoundedMap
from gridquorum.consensus.pacemaker import Pacemaker
from gridquorum.consensus.simplex import BlockId, Simplex
from gridquorum.protocol.units import IDLE_BLOCK_INTERVAL_MS
from gridquorum.protocol.votes import Statement, VoteKind
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.batches.pool import PooledBatch
from gridquorum.validator.chain import Chain
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from gridquorum.validator.execution import ExecutedBlock
from gridquorum.validator.executor import Executor
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import BlockProposal
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.proposals import IdleSpacing

MAX_PROPOSALS_PER_LEADER: Final = 4
MIN_FETCH_DELAY_MS: Final = 5.0
# If only this validator's clock is wrong, the others finalize a proposal within this time.
STALE_COMPLAINT_DELAY_MS: Final = 1000.0


@dataclass(slots=True)
class _Candidate:
    proposal: BlockProposal
    arrival_ms: float
    batches: list[PooledBatch] | None = None
    executed: ExecutedBlock | None = None
    # Whether it was complete within the permitted age.
    is_timely: bool = False


class Voter:
    """Executes proposals, and votes notarize for a valid one of the current view."""

    def __init__(
        self,
        simplex: Simplex,
        chain: Chain,
        executor: Executor,
        dissemination: Dissemination,
        pacemaker: Pacemaker,
        limits: Limits,
    ) -> None:
        # The latest term whose leader sent an invalid proposal, or two for one view.
        self.faulty_term = -1
        self._simplex = simplex
        self._chain = chain
        self._executor = executor
        self._dissemination = dissemination
        self._pacemaker = pacemaker
        self._limits = limits
        # A leader can evict its own candidate, and must not get a second block of that view executed.
        self._executed_view = 0
        # Twice the leader's rate and burst, since a leader that has restarted has forgotten its own bucket.
        self._spacing = IdleSpacing(IDLE_BLOCK_INTERVAL_MS // 2)
        self._candidates: defaultdict[int, BoundedMap[int, _Candidate]] = defaultdict(
            lambda: BoundedMap(MAX_PROPOSALS_PER_LEADER)
        )

    @property
    def has_proposal(self) -> bool:
        """For a view after the tip's."""
        return max(self._candidates[self._simplex.leader], default=0) > self._chain.tip.context.view

    @property
    def is_undecided(self) -> bool:
        """Whether a proposal awaits its execution, or this validator's vote."""
        simplex = self._simplex
        for view, candidate in self._candidates[simplex.leader].items():
            if candidate.executed is None or (view == simplex.view and simplex.can_vote(VoteKind.NOTARIZE)):
                return True
        return False

    @property
    def is_lacking_ancestry(self) -> bool:
        """Whether this validator lacks certificates or blocks that it needs to vote or to propose."""
        simplex = self._simplex
        candidates = self._candidates[simplex.leader]
        if any(view > simplex.view for view in candidates):
            return True
        # A later nullification enters a term without those of the terms before it.
        if (candidate := candidates.get(simplex.view)) is None:
            return not simplex.list_parents()
        context = candidate.proposal.context
        if not simplex.can_extend(BlockId(context.parent_view, context.parent_digest)):
            return True
        return candidate.executed is None and self._find_parent(candidate.proposal) is None

    def start_epoch(self) -> None:
        """Drop the proposals that the previous committee made for later views."""
        self._candidates.clear()

    def start_term(self) -> None:
        """Drop the proposals of past terms. An executed one holds a whole market state."""
        first_view = self._simplex.committee.get_term_start(self._simplex.term)
        for candidates in self._candidates.values():
            for view in [view for view in candidates if view < first_view]:
                del candidates[view]

    def get_proposal(self, view: int) -> BlockProposal | None:
        candidate = self._candidates[self._simplex.committee.get_leader(view)].get(view)
        return candidate.proposal if candidate else None

    def receive(self, proposal: BlockProposal, now_ms: float) -> None:
        """The caller has authenticated `proposal` as that of its view's leader; see link_repair.py."""
        context = proposal.context
        if context.epoch != self._simplex.committee.epoch:
            return
        leader = self._simplex.committee.get_leader(context.view)
        candidates = self._candidates[leader]
        if context.view not in candidates:
            candidates.put(context.view, _Candidate(proposal, now_ms))
            if leader == self._simplex.leader:
                self._pacemaker.promptness.proposal_ms = now_ms
        elif candidates[context.view].proposal != proposal:
            self._reject(context.view)

    def check_proposal_age(self, timer: Timer) -> None:
        """Call before `execute_next`, and also while the executor is busy."""
        candidate = self._candidates[self._simplex.leader].get(self._simplex.view)
        if candidate is None or candidate.is_timely:
            return
        context, pool = candidate.proposal.context, self._dissemination.pool.batches
        # Without workers, the proposal has waited unread during the execution of its prediction.
        time_ms = timer.time_ms - self._executor.get_prediction_duration_ms(context)
        candidate.is_timely = (
            time_ms <= context.time_ms + self._limits.max_block_age_ms
            and self._has_time_come(candidate.proposal, timer)
            and self._simplex.can_extend(BlockId(context.parent_view, context.parent_digest))
            and (bool(candidate.batches) or all(key in pool for key in candidate.proposal.batch_digests))
        )

    def execute_next(self, timer: Timer) -> bool:
        """Start executing one proposal, and return whether there was one. A past view's saves a fetch."""
        candidates = self._candidates[self._simplex.leader]
        for view, candidate in list(candidates.items()):
            if (
                view <= self._chain.tip.context.view
                or self._simplex.committee.get_term(view) < self._simplex.term
            ):
                del candidates[view]
            elif self._executed_view < view <= self._simplex.view and self._execute(candidate, timer):
                self._executed_view = view
                return True
        return False

    def vote(self, timer: Timer) -> None:
        simplex = self._simplex
        candidate = self._candidates[simplex.leader].get(simplex.view)
        if not (candidate and candidate.executed and simplex.can_vote(VoteKind.NOTARIZE)):
            return
        context, digest = candidate.proposal.context, candidate.executed.header.digest
        parent, batches = BlockId(context.parent_view, context.parent_digest), candidate.batches or []
        voters = simplex.tally.get_signers(Statement(VoteKind.NOTARIZE, context.epoch, context.view, digest))
        if (
            candidate.is_timely
            and simplex.can_extend(parent)
            and self._has_time_come(candidate.proposal, timer)
            and self._dissemination.is_vouched_for(batches, context.view, voters)
            and (not context.closes_round or self._may_close_round(batches, len(voters), timer))
            and self._chain.resolve(digest)
        ):
            self._chain.append_to_log(digest)
            simplex.notarize(BlockId(context.view, digest), parent)

    def is_awaiting_bids(self, timer: Timer) -> bool:
        """Whether this view's proposal closes the round before the own window allows a vote for it."""
        candidate = self._candidates[self._simplex.leader].get(self._simplex.view)
        return (
            candidate is not None
            and candidate.batches is not None
            and candidate.proposal.context.closes_round
            and not self._may_close_round(candidate.batches, 0, timer)
        )

    def has_stale_proposal(self, timer: Timer) -> bool:
        """Whether this view's proposal has become too old for the own vote, which a quorum may need."""
        simplex = self._simplex
        candidate = self._candidates[simplex.leader].get(simplex.view)
        return (
            candidate is not None
            and not candidate.is_timely
            and simplex.can_vote(VoteKind.NOTARIZE)
            and self._has_expired(candidate, timer)
        )

    def is_quorum_unreachable(self, refusers: Set[int], down_indexes: Set[int], timer: Timer) -> bool:
        """Whether this view's proposal needs the vote of one of the `refusers`, for whom it is too old.

        Their claim counts only once the proposal has expired here too, so liars cannot end a healthy term.
        """
        simplex = self._simplex
        candidate = self._candidates[simplex.leader].get(simplex.view)
        if not (refusers and candidate and candidate.executed):
            return False
        epoch, digest = simplex.committee.epoch, candidate.executed.header.digest
        voters = simplex.tally.get_signers(Statement(VoteKind.NOTARIZE, epoch, simplex.view, digest))
        absent_count = len({*refusers, *down_indexes} - voters)
        return absent_count > simplex.committee.max_faulty and self._has_expired(candidate, timer)

    def _has_expired(self, candidate: _Candidate, timer: Timer) -> bool:
        return timer.has_passed(candidate.arrival_ms + STALE_COMPLAINT_DELAY_MS) and timer.has_time_passed(
            candidate.proposal.context.time_ms + self._limits.max_block_age_ms + 1
        )

    def _has_time_come(self, proposal: BlockProposal, timer: Timer) -> bool:
        """A leader cannot choose less than its parent's time, however far ahead that is."""
        time_ms, parent = proposal.context.time_ms, self._find_parent(proposal)
        is_earliest = parent is not None and time_ms == parent.context.time_ms + 1
        return is_earliest or timer.has_time_passed(time_ms - MAX_CLOCK_SKEW_MS)

    def _execute(self, candidate: _Candidate, timer: Timer) -> bool:
        proposal = candidate.proposal
        parent = self._find_parent(proposal)
        if parent is None:
            return False
        if not self._is_well_formed(proposal, parent) or self._is_premature(proposal, parent):
            self._reject(proposal.context.view)
            return False
        if self._is_repeated(parent):
            candidate.executed = parent
            return True
        candidate.batches = self._gather_batches(candidate, timer)
        # The market's work and its sums grow with the time since the parent, which the leader chooses.
        if candidate.batches is None or not self._has_time_come(proposal, timer):
            return False
        if sum(pooled.size for pooled in candidate.batches) > self._limits.max_block_bytes:
            self._reject(proposal.context.view)
            return False
        batches = tuple(pooled.batch for pooled in candidate.batches)
        callback = partial(self._record_execution, candidate)
        self._executor.execute_proposal(parent, proposal.context, batches, callback)
        return True

    def _record_execution(self, candidate: _Candidate, executed: ExecutedBlock) -> None:
        candidate.executed, timing = executed, self._executor.timing
        if executed.context.view == self._simplex.view:
            self._pacemaker.record_execution(timing.end_ms, timing.work_ms)

    def _find_parent(self, proposal: BlockProposal) -> ExecutedBlock | None:
        context = proposal.context
        if context.parent_digest == self._chain.tip.header.digest:
            return self._chain.tip
        parent = BlockId(context.parent_view, context.parent_digest)
        if self._is_leader_change(proposal) and self._simplex.can_extend(parent):
            return self._chain.resolve(context.parent_digest)
        return None

    def _is_repeated(self, parent: ExecutedBlock) -> bool:
        return parent.state.roster.committee.epoch > self._simplex.committee.epoch

    def _is_well_formed(self, proposal: BlockProposal, parent: ExecutedBlock) -> bool:
        context = proposal.context
        is_round_open = market.get_open_round(parent.state) is not None
        return (
            context.height == parent.context.height + 1
            and (context.parent_view == parent.context.view or self._is_repeated(parent))
            and context.time_ms > parent.context.time_ms
            and len(set(proposal.batch_digests)) == len(proposal.batch_digests)
            and (context.closes_round == is_round_open or self._is_leader_change(proposal))
        )

    def _is_leader_change(self, proposal: BlockProposal) -> bool:
        """A new leader may not know that the parent is finalized, and then it must not close the round."""
        is_empty = not (proposal.batch_digests or proposal.context.closes_round)
        return is_empty and self._simplex.committee.is_term_start(proposal.context.view)

    def _is_premature(self, proposal: BlockProposal, parent: ExecutedBlock) -> bool:
        """Whether an idle block comes faster than an honest leader's, which would bloat the ledger."""
        self._spacing.record_block(self._chain.tip.context)
        context = proposal.context
        return (
            not (context.closes_round or self._is_leader_change(proposal))
            and context.time_ms < self._spacing.next_time_ms
            and context.time_ms < market.get_due_time_ms(parent.state)
        )

    def _gather_batches(self, candidate: _Candidate, timer: Timer) -> list[PooledBatch] | None:
        pool, digests = self._dissemination.pool.batches, candidate.proposal.batch_digests
        missing_digests = [digest for digest in digests if digest not in pool]
        if not missing_digests:
            return [pool[digest] for digest in digests]
        # On a slow link the relay's own copy is still under way, and a fetch would load the leader's link.
        # Waiting past the window's end would let a withholding relay make an honest leader late.
        delay_ms = MIN_FETCH_DELAY_MS
        if collection := self._dissemination.collection:
            elapsed_ms = min(candidate.arrival_ms - collection.opened_ms, self._pacemaker.timeout_ms)
            delay_ms = max(delay_ms, min(elapsed_ms / 2, collection.window_end_ms - candidate.arrival_ms))
        if self._pacemaker.is_quorum_bare:
            # link_repair.py fetches sooner, and from other peers.
            delay_ms = max(delay_ms, self._pacemaker.allowance_ms)
        if timer.has_passed(candidate.arrival_ms + delay_ms):
            if self._dissemination.trusts_relays:
                # An honest leader may have to send this batch to everyone. The request ends that trust.
                self._pacemaker.expect_block(timer.now_ms)
                self._pacemaker.postpone_block(timer.now_ms + self._pacemaker.timeout_ms)
            retry_ms = self._pacemaker.timeout_ms / 2
            self._dissemination.request(missing_digests, self._simplex.leader, retry_ms, timer)
        return None

    def _may_close_round(self, batches: list[PooledBatch], vote_count: int, timer: Timer) -> bool:
        """With f + 1 votes an honest window has passed; relays can prolong this one by withholding bids."""
        collection = self._dissemination.collection
        return collection is not None and (
            vote_count > self._simplex.committee.max_faulty
            or not collection.find_missing(batches)
            or timer.has_passed(collection.window_end_ms)
        )

    def _reject(self, view: int) -> None:
        if self._simplex.committee.get_term(view) == self._simplex.term:
            self.faulty_term = self._simplex.term
