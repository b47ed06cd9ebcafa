"""Decides whether this validator wants the current leader replaced."""

from collections import defaultdict
from collections.abc import Sequence
from math import inf, isqrt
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
from gridquorum.validator.voting.postponement import POSTPONEMENT_CHARGE_SHARE, PostponementMonitor
from gridquorum.validator.voting.proposals import Proposer

# A rejoined validator votes from the next term, so it may end this one. A liar may not do so at will during a
# solve, where that costs time. An honest validator beyond that limit waits for the solve's end.
REJOIN_INTERVAL_MS: Final = 600_000
REJOIN_BURST: Final = 2
IDLE_REJOIN_INTERVAL_MS: Final = 10_000
IDLE_REJOIN_BURST: Final = 4
# During a solve, a peer is down once its status is overdue by an allowance, and at least by this.
MIN_SILENCE_MARGIN_MS: Final = 100.0
# A solve's first and last blocks keep a healthy validator's event loop busy for up to this long.
BUSY_MS_PER_SITE: Final = 0.06


def is_term_sampled(committee: Committee, solve: int, term: int) -> bool:
    """Whether a term is among the one in sqrt(f) that are tried of the f - 1 terms after a failed leader's.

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
        # For rounds that await at most half of the sites, and for the others, which cost several times more.
        self._paces = [PaceMonitor(simplex.committee.max_faulty) for _ in range(2)]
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
        self._idle_rejoin_budgets: defaultdict[int, TokenBucket] = defaultdict(
            lambda: TokenBucket(1 / IDLE_REJOIN_INTERVAL_MS, IDLE_REJOIN_BURST)
        )
        self._rejoin_term = -1
        self._reputation = Reputation(simplex.committee.size, simplex.committee.max_faulty)
        self._term, self._leader = simplex.term, simplex.leader
        self._is_leader_failing = False
        # The solve and the term in which a leader that was up has last been removed as faulty.
        self._disruption: tuple[int, int] | None = None
        self._is_term_skipped = False

    def record_voting_floor(self, peer: int, view: int | None, now_ms: float) -> None:
        simplex = self._simplex
        is_waiting = view == simplex.committee.get_next_term_start(simplex.view)
        budgets = self._rejoin_budgets if self._dissemination.collection else self._idle_rejoin_budgets
        if is_waiting and self._rejoin_term < simplex.term and budgets[peer].try_spend(1, now_ms):
            self._rejoin_term = simplex.term

    def record_blocks(self, blocks: Sequence[Block], work_ms: float, now_ms: float) -> None:
        """Call before the batches of the finalized `blocks` leave the pool, and the next round opens."""
        self._peers.own_height = self._chain.height
        context, collection = blocks[-1].header.context, self._dissemination.collection
        is_current_term = self._simplex.committee.get_term(context.view) == self._term
        charge_ms = -inf
        if collection and context.closes_round and is_current_term and len(blocks) == 1:
            self._pacemaker.postpone_block(collection.due_ms)
            charge_ms = self._judge_round(blocks[0], collection, work_ms, now_ms)
        if collection and context.closes_round and len(blocks) == 1:
            self._peers.record_relay_paces(collection.judge_relays())
        # A solve's last block checks every site's signature, so it says nothing about the next rounds.
        is_round = context.closes_round and blocks[-1].header.outcome.solve_end is None
        self._pacemaker.record_block(now_ms, work_ms, is_round, charge_ms)

    def _judge_round(self, block: Block, collection: Collection, work_ms: float, now_ms: float) -> float:
        """Return the round's lateness by the pace of a long solve, or for the bids that it has postponed."""
        pacemaker, pool, charge_ms = self._pacemaker, self._dissemination.pool.batches, -inf
        if pacemaker.is_quorum_bare:
            return charge_ms
        # Any other batch never arrived here, or its faulty relay has evicted it.
        missing_sites = collection.find_missing(
            pool[item.digest] for item in block.batches if item.digest in pool
        )
        if collection.opened_ms >= self._proposer.term_start_ms:
            duration_ms = now_ms - collection.opened_ms
            charge_ms = duration_ms - self.get_expected_round_ms(collection)
            self._get_pace(collection).record_round(RoundTiming(duration_ms, pacemaker.round_trip_ms))
            if block.header.outcome.solve_end is None and pacemaker.round_trip_ms:
                # The leader may have lacked the missing bids, or their acknowledgements.
                self._judge_proposal(
                    collection.due_ms if missing_sites else collection.end_ms, work_ms, now_ms
                )
        if self._postponement.judge_round(collection.find_omitted_relays(missing_sites)):
            return max(charge_ms, POSTPONEMENT_CHARGE_SHARE * pacemaker.full_budget_ms)
        return charge_ms

    def _judge_proposal(self, ready_ms: float, work_ms: float, now_ms: float) -> None:
        """A leader could be prompt for a few followers only, so its block's finalization counts too."""
        pacemaker, promptness = self._pacemaker, self._pacemaker.promptness
        pacemaker.record_pending_work(work_ms)
        delay_ms = max(promptness.proposal_ms, now_ms - pacemaker.allowance_ms) - ready_ms
        tolerance_ms = promptness.get_tolerance_ms(pacemaker.round_trip_ms, work_ms)
        promptness.record_round(self._chain.tip.context.view, delay_ms, tolerance_ms)

    def get_expected_round_ms(self, collection: Collection) -> float:
        """An ordinary solve has no such limit, since one follower and f faulty ones can enforce it."""
        if not collection.is_long_solve:
            return inf
        estimate_ms = collection.end_ms - collection.opened_ms + self._pacemaker.allowance_ms
        return self._get_pace(collection).get_expected_ms(estimate_ms, self._pacemaker.round_trip_ms)

    def _get_pace(self, collection: Collection) -> PaceMonitor:
        return self._paces[2 * len(collection.awaited_sites) > len(self._chain.tip.state.roster.sites)]

    def detect_down_peers(self, timer: Timer) -> None:
        """Between solves a delay matters less, and with little traffic TCP repairs a loss later."""
        pacemaker, peers = self._pacemaker, self._peers
        peers.max_busy_ms = BUSY_MS_PER_SITE * len(self._chain.tip.state.roster.sites)
        margin_ms = pacemaker.peak_allowance_ms if self._dissemination.collection else pacemaker.timeout_ms
        silence_ms = STATUS_INTERVAL_MS + max(margin_ms, peers.max_busy_ms, MIN_SILENCE_MARGIN_MS)
        peers.detect_own_pause(timer.now_ms)
        pacemaker.resumed_ms = peers.resumed_ms
        if timer.now_ms - peers.resumed_ms >= pacemaker.wait_limit_ms:
            silence_ms = min(silence_ms, pacemaker.wait_limit_ms)
        # A validator without workers is silent while it executes the proposal.
        silence_ms = max(silence_ms, pacemaker.execution_timeout_ms)
        peers.update_down_indexes(silence_ms, timer.now_ms)
        pacemaker.is_quorum_bare = 0 < self._simplex.committee.max_faulty <= len(peers.down_indexes)
        if leader := peers.by_index.get(self._simplex.leader):
            # Asks for a step at the time at which the leader will count as down.
            timer.has_passed(leader.compute_silence_start_ms(leader.heard_ms) + silence_ms)

    def find_complaint_terms(self, faulty_term: int, voting_floor: int | None, timer: Timer) -> range:
        """Return no term, or the current one and those after it that would be ended as they begin."""
        if not self._has_complaint(faulty_term, voting_floor, timer):
            return range(0)
        terms = range(self._term, self._term + self._simplex.committee.size)
        is_disrupting = self._is_leader_failing and not self._is_leader_down
        disrupted_term = self._term if is_disrupting else self._get_disrupted_term()
        tried_terms = (term for term in terms[1:] if self._is_term_tried(term, disrupted_term))
        return range(self._term, next(tried_terms, terms.stop))

    def _has_complaint(self, faulty_term: int, voting_floor: int | None, timer: Timer) -> bool:
        simplex, pacemaker = self._simplex, self._pacemaker
        if simplex.term != self._term:
            self._end_term()
        is_leader, self._is_leader_failing = simplex.leader == self._index, False
        if voting_floor is None or voting_floor > simplex.view:
            return is_leader
        if simplex.finalized.view <= self._chain.tip.context.view:
            self._watch_progress(timer)
        # A complaint that few others share must not stand for a whole term.
        is_skipped = self._is_term_skipped and not self._is_term_healthy()
        if (
            is_skipped
            or simplex.term == self._rejoin_term
            or self._is_rotation_due()
            or self._is_term_stuck()
        ):
            return True
        if is_leader:
            return False
        is_late = timer.has_passed(pacemaker.get_deadline_ms())
        is_dishonest = simplex.term == faulty_term or self._dissemination.is_leader_censoring
        # An honest leader can miss a long solve's pace, so that costs it no reputation.
        self._is_leader_failing = is_dishonest or (is_late and pacemaker.has_timed_out(timer.now_ms))
        return is_dishonest or is_late or self._is_leader_down or self._is_leader_reported

    def _end_term(self) -> None:
        simplex, collection = self._simplex, self._dissemination.collection
        self._reputation.end_term(self._leader, self._term, self._is_leader_failing, self._is_term_healthy())
        for pace in self._paces:
            pace.end_term(self._leader)
        self._postponement.end_term(self._leader)
        was_removed = self._term in simplex.nullifications and self._term != self._rejoin_term
        # Slow relays make f + 1 honest leaders in a row miss a long solve's pace. Skipping terms between
        # those would only bring the lead back to the faulty validators.
        is_at_fault = self._is_leader_failing or not (collection and collection.is_long_solve)
        if collection and was_removed and is_at_fault and not (self._is_leader_down or self._is_term_skipped):
            self._disruption = (collection.round_id[0], self._term)
        self._term, self._leader = simplex.term, simplex.leader
        self._is_term_skipped = self._is_skipped(self._term, self._get_disrupted_term())

    @property
    def _is_leader_down(self) -> bool:
        return self._leader in self._peers.down_indexes

    @property
    def _is_leader_reported(self) -> bool:
        view = self._pacemaker.promptness.late_view
        return view > 0 and 1 + self._peers.count_late_reports(view) >= self._simplex.committee.quorum

    def _get_disrupted_term(self) -> int | None:
        collection, disruption = self._dissemination.collection, self._disruption
        return (
            disruption[1] if collection and disruption and disruption[0] == collection.round_id[0] else None
        )

    def _is_term_tried(self, term: int, disrupted_term: int | None) -> bool:
        committee = self._simplex.committee
        is_down = committee.get_leader(committee.get_term_start(term)) in self._peers.down_indexes
        return not (is_down or self._is_skipped(term, disrupted_term))

    def _is_skipped(self, term: int, disrupted_term: int | None) -> bool:
        committee, collection = self._simplex.committee, self._dissemination.collection
        # With f validators down, the others are honest.
        if self._pacemaker.is_quorum_bare:
            return False
        is_disrupted = disrupted_term is not None and term - disrupted_term < committee.max_faulty
        if is_disrupted and collection and not is_term_sampled(committee, collection.round_id[0], term):
            return True
        return self._reputation.is_skipped(committee.get_leader(committee.get_term_start(term)), term)

    def _is_term_stuck(self) -> bool:
        """A bare quorum needs every finalize vote, and a validator that has voted nullify casts none."""
        nullifiers = self._simplex.tally.get_nullifiers(self._term)
        return self._pacemaker.is_quorum_bare and not nullifiers <= self._peers.down_indexes

    def _is_term_healthy(self) -> bool:
        first_view = self._simplex.committee.get_term_start(self._term)
        return self._chain.tip.context.view >= first_view + HEALTHY_BLOCK_COUNT

    def _watch_progress(self, timer: Timer) -> None:
        if self._dissemination.collection is None:
            self._pacemaker.end_solve()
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
