"""Decides whether this validator wants the current leader replaced."""

from collections import defaultdict
from math import isqrt
from typing import Final

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.consensus.pace import PaceMonitor, RoundTiming
from gridquorum.consensus.pacemaker import HEALTHY_BLOCK_COUNT, Pacemaker
from gridquorum.consensus.reputation import Reputation
from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.blocks import Block
from gridquorum.protocol.encoding import hash_record
from gridquorum.protocol.votes import Committee, VoteKind
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.chain import Chain
from gridquorum.validator.peers import STATUS_INTERVAL_MS, Peers
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.postponement import PostponementMonitor
from gridquorum.validator.voting.proposals import Proposer

# A rejoined validator votes from the next term, so it may end this one; a liar may not do so at will.
REJOIN_INTERVAL_MS: Final = 600_000
REJOIN_BURST: Final = 8


def is_term_sampled(committee: Committee, solve: int, term: int) -> bool:
    """Whether a term is among the one in sqrt(f) that are tried once a solve has been disrupted.

    Skipping a term costs a fraction of a timeout, and no fixed set of f leaders is then tried in full.
    """
    digest = hash_record(b"term", (committee.district, solve, term))
    return int.from_bytes(digest, "big") % max(isqrt(committee.max_faulty), 1) == 0


class LeaderMonitor:
    def __init__(
        self,
        index: int,
        simplex: Simplex,
        chain: Chain,
        dissemination: Dissemination,
        peers: Peers,
        pacemaker: Pacemaker,
        proposer: Proposer,
    ) -> None:
        self.pace = PaceMonitor(simplex.committee.max_faulty)
        self._postponement = PostponementMonitor(simplex.committee.max_faulty)
        self._index = index
        self._simplex = simplex
        self._chain = chain
        self._dissemination = dissemination
        self._peers = peers
        self._pacemaker = pacemaker
        self._proposer = proposer
        self._rejoin_budgets: defaultdict[int, TokenBucket] = defaultdict(
            lambda: TokenBucket(1 / REJOIN_INTERVAL_MS, REJOIN_BURST)
        )
        self._rejoin_term = -1
        self._reputation = Reputation(simplex.committee.size, simplex.committee.max_faulty)
        self._term, self._leader = simplex.term, simplex.leader
        self._is_leader_failing = False
        # The solve in which a leader that was up has been removed.
        self._disrupted_solve: int | None = None
        self._is_term_sampled = True

    def record_voting_floor(self, peer: int, view: int, now_ms: float) -> None:
        simplex = self._simplex
        is_waiting = view == simplex.committee.get_next_term_start(simplex.view)
        if (
            is_waiting
            and self._rejoin_term < simplex.term
            and self._rejoin_budgets[peer].try_spend(1, now_ms)
        ):
            self._rejoin_term = simplex.term

    def record_block(self, block: Block, now_ms: float) -> None:
        """Call before the batches of the finalized `block` leave the pool, and the next round opens."""
        context, collection, pacemaker = block.header.context, self._dissemination.collection, self._pacemaker
        is_current_term = self._simplex.committee.get_term(context.view) == self._term
        if not (collection and context.closes_round and is_current_term):
            return
        pool = self._dissemination.pool.batches
        # Any other batch never arrived here, or its faulty relay has evicted it.
        batches = [pool[batch.digest] for batch in block.batches if batch.digest in pool]
        self._postponement.record_round(collection.find_omitted_relays(batches))
        if collection.opened_ms >= self._proposer.term_start_ms:
            timing = RoundTiming(now_ms - collection.opened_ms, pacemaker.round_trip_ms)
            self.pace.record_round(timing, self.get_expected_round_ms(collection), pacemaker.timeout_ms)

    def get_expected_round_ms(self, collection: Collection) -> float:
        """An ordinary solve has no such limit, so that no site or relay can end an honest term in it."""
        if not collection.is_long_solve:
            return float("inf")
        estimate_ms = collection.end_ms - collection.opened_ms + self._pacemaker.allowance_ms
        return self.pace.get_expected_ms(estimate_ms, self._pacemaker.round_trip_ms)

    def detect_down_peers(self, timer: Timer) -> None:
        self._peers.update_down_indexes(STATUS_INTERVAL_MS + self._pacemaker.timeout_ms, timer.now_ms)

    def has_complaint(self, faulty_term: int, voting_floor: int | None, timer: Timer) -> bool:
        simplex, pacemaker = self._simplex, self._pacemaker
        if simplex.term != self._term:
            self._end_term()
        is_leader, self._is_leader_failing = simplex.leader == self._index, False
        if voting_floor is None or voting_floor > simplex.view:
            return is_leader
        if simplex.finalized.view <= self._chain.tip.context.view:
            self._watch_progress(timer)
        if simplex.term == self._rejoin_term or self._is_rotation_due() or self._is_leader_skipped():
            return True
        if is_leader:
            return False
        deadline_ms = pacemaker.get_deadline_ms()
        self._is_leader_failing = (
            simplex.term == faulty_term
            or self._dissemination.is_leader_censoring
            or self._postponement.is_leader_postponing
            or (deadline_ms is not None and timer.has_passed(deadline_ms))
        )
        # An honest leader can be slow, so that costs it no reputation.
        is_slow = self.pace.lateness_ms > pacemaker.timeout_ms
        return self._is_leader_failing or is_slow or self._leader in self._peers.down_indexes

    def _end_term(self) -> None:
        simplex, collection = self._simplex, self._dissemination.collection
        self._reputation.end_term(self._leader, self._term, self._is_leader_failing, self._is_term_healthy())
        self.pace.end_term(self._leader)
        self._postponement.end_term(self._leader)
        solve = collection.round_id[0] if collection else None
        was_removed = self._term in simplex.nullifications and self._term != self._rejoin_term
        if was_removed and self._leader not in self._peers.down_indexes:
            self._disrupted_solve = solve
        self._term, self._leader = simplex.term, simplex.leader
        self._is_term_sampled = (
            solve is None
            or solve != self._disrupted_solve
            or is_term_sampled(simplex.committee, solve, self._term)
        )

    def _is_leader_skipped(self) -> bool:
        """A complaint that few others share must not stand for a whole term."""
        is_skipped = not self._is_term_sampled or self._reputation.is_skipped(self._leader, self._term)
        return is_skipped and not self._is_term_healthy()

    def _is_term_healthy(self) -> bool:
        first_view = self._simplex.committee.get_term_start(self._term)
        return self._chain.tip.context.view >= first_view + HEALTHY_BLOCK_COUNT

    def _watch_progress(self, timer: Timer) -> None:
        if self._dissemination.collection is None:
            self._pacemaker.end_probation()
            self.pace.end_solve()
            self._postponement.end_solve()
        idle_since_ms = self._proposer.get_idle_since_ms(timer)
        self._dissemination.report_omissions(idle_since_ms, self._pacemaker.timeout_ms, timer)
        vote = self._simplex.own_votes.get(VoteKind.NOTARIZE)
        has_voted = vote is not None and vote.statement.view == self._simplex.view
        if has_voted or self._proposer.is_block_due(timer):
            self._pacemaker.expect_block(timer.now_ms)

    def _is_rotation_due(self) -> bool:
        """Between solves, a leader hands over while the rest of its term could still hold one."""
        term_length = self._simplex.committee.term_length
        return self._dissemination.collection is None and 2 * (self._simplex.view % term_length) > term_length
