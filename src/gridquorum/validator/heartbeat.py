"""What a validator tells its peers on connecting and periodically: its status, and its unsettled votes."""

from typing import Final

from gridquorum.consensus.pacemaker import Pacemaker
from gridquorum.consensus.simplex import Simplex
from gridquorum.health.clock import CLOCK_TOLERANCE_MS
from gridquorum.protocol.encoding import Digest, hash_record
from gridquorum.protocol.votes import Vote
from gridquorum.storage.store import Store
from gridquorum.validator.chain import Chain
from gridquorum.validator.district_clock import DistrictClock
from gridquorum.validator.effects import Outbox
from gridquorum.validator.messages import Greeting, Status
from gridquorum.validator.peers import STATUS_INTERVAL_MS, Peers
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.joint_recovery import JointRecovery
from gridquorum.validator.voting.loss_recovery import LossRecovery
from gridquorum.validator.voting.witnesses import WitnessGate

# During a solve a peer gets one periodic status in this many; all of them would be a tenth of the messages.
ROUND_STATUS_SPACING: Final = 4


class Heartbeat:
    def __init__(
        self,
        index: int,
        nonce: Digest,
        simplex: Simplex,
        chain: Chain,
        store: Store,
        peers: Peers,
        joint_recovery: JointRecovery,
        loss_recovery: LossRecovery,
        witnesses: WitnessGate,
        pacemaker: Pacemaker,
        clock: DistrictClock,
        outbox: Outbox,
    ) -> None:
        self._index = index
        self._instance = int.from_bytes(hash_record(b"instance", nonce)[:6])
        self._simplex = simplex
        self._chain = chain
        self._store = store
        self._peers = peers
        self._joint_recovery = joint_recovery
        self._loss_recovery = loss_recovery
        self._witnesses = witnesses
        self._pacemaker = pacemaker
        self._clock = clock
        self._outbox = outbox
        self._complaint_terms = range(0)
        self._late_view = 0
        self._deadline_ms = 0.0
        self._clock_offset_ms = clock.local.get_time_ms() - clock.get_monotonic_ms()
        self._period_count = 0
        self._vote_ms = float("-inf")
        self._previous_votes: list[Vote] = []

    def greet(self, peer: int, now_ms: float) -> None:
        self._outbox.send(peer, Greeting(self._simplex.tally.get_latest_votes(peer)))
        self._send_status(peer, now_ms)
        for vote in self._list_unsettled_votes():
            self._outbox.send(peer, vote)

    def record_vote(self, now_ms: float) -> None:
        self._vote_ms = now_ms

    def step(self, complaint_terms: range, timer: Timer) -> None:
        is_periodic = timer.has_passed(self._deadline_ms)
        # A complaint about a past term needs no withdrawal.
        term, previous = self._simplex.term, self._complaint_terms
        is_changed = max(complaint_terms.stop, term) != max(previous.stop, term)
        late_view = self._pacemaker.promptness.late_view
        is_changed |= late_view > self._late_view
        self._complaint_terms, self._late_view = complaint_terms, late_view
        # The median follows a step of all clocks as soon as the peers have reported theirs.
        offset_ms = self._clock.local.get_time_ms() - self._clock.get_monotonic_ms()
        is_changed |= abs(offset_ms - self._clock_offset_ms) > CLOCK_TOLERANCE_MS / 2
        self._clock_offset_ms = offset_ms
        # A vote shows that this validator is up, like a status. No peer goes without both for an interval.
        has_voted = self._vote_ms + STATUS_INTERVAL_MS > timer.now_ms
        is_spaced = (
            has_voted and self._chain.tip.state.solve is not None and not (complaint_terms or is_changed)
        )
        if is_periodic or is_changed:
            peers = self._peers.list_connected()
            for peer in self._select_receivers(peers) if is_spaced else peers:
                self._send_status(peer, timer.now_ms)
        if is_periodic:
            self._deadline_ms = (self._vote_ms if is_spaced else timer.now_ms) + STATUS_INTERVAL_MS
            timer.request_wake(self._deadline_ms)
            self._pacemaker.round_trip_ms = self._peers.get_quorum_round_trip_ms()
            votes = self._list_unsettled_votes()
            for vote in votes:
                if vote in self._previous_votes:
                    self._outbox.broadcast(vote)
            self._previous_votes = votes

    def _select_receivers(self, peers: list[int]) -> list[int]:
        """Leave out most peers that keep pace with the rounds: they need no status to know that."""
        tip = self._chain.tip
        self._period_count += 1
        return [
            peer
            for peer in peers
            if self._peers.by_index[peer].voting_view < tip.context.view
            or (self._period_count + self._index + peer) % ROUND_STATUS_SPACING == 0
        ]

    def _list_unsettled_votes(self) -> list[Vote]:
        """Own votes that may still be needed. They come from the tally, which holds only synced ones."""
        simplex = self._simplex
        first_view = max(simplex.finalized.view + 1, simplex.committee.first_view)
        return [
            vote for vote in simplex.tally.get_latest_votes(self._index) if vote.statement.view >= first_view
        ]

    def _send_status(self, peer: int, now_ms: float) -> None:
        receiver, witnesses = self._peers.by_index[peer], self._witnesses
        status = Status(
            self._chain.height,
            self._simplex.view,
            min(self._complaint_terms, default=None),
            self._store.voting_floor,
            int(now_ms * 1000),
            self._peers.get_echo_us(peer, now_ms),
            self._clock.local.get_time_ms(),
            self._clock.get_own_time_ms(),
            self._instance,
            receiver.is_duplicated(now_ms),
            receiver.is_port_unreachable,
            len(self._chain.tip.state.roster.sites),
            max(len(self._complaint_terms) - 1, 0),
            self._late_view,
            self._chain.is_replay_pending,
            self._joint_recovery.is_loss_suspected,
            self._simplex.is_voting,
            has_heard_witnesses=witnesses.has_heard,
            known_epoch=witnesses.known_epoch,
            proof_height=witnesses.proof.header.context.height if witnesses.proof else 0,
            accepted_height=self._loss_recovery.accepted_height,
            surviving_view=self._loss_recovery.surviving_context.view,
            lost_handovers_digest=self._loss_recovery.lost_handovers_digest,
            recovery_signature=self._loss_recovery.signature,
        )
        self._outbox.send(peer, status)
