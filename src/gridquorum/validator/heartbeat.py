"""What a validator tells its peers on connecting and periodically: its status, and its unsettled votes.

A peer gets a status in every STATUS_INTERVAL_MS if it *watches* this validator, and otherwise in every
IDLE_STATUS_INTERVAL_MS. A validator always watches the leader, and the peers that it takes to be down. It is
*alert* during a solve, and whenever it is not simply voting: it then watches all peers, and sends to all as
if they watched it. So a failure is noticed as quickly whenever a block could wait for that.
"""

from collections.abc import Iterable
from math import inf
from typing import Final

from msgspec.structs import replace

from gridquorum.consensus.pacemaker import Pacemaker
from gridquorum.consensus.simplex import Simplex
from gridquorum.health.clock import CLOCK_TOLERANCE_MS
from gridquorum.protocol.encoding import Digest, hash_record
from gridquorum.protocol.votes import Vote
from gridquorum.storage.store import Store
from gridquorum.validator.chain import Chain
from gridquorum.validator.district_clock import DistrictClock
from gridquorum.validator.effects import Outbox
from gridquorum.validator.messages import (
    HEARD_WITNESSES_FLAG,
    RECENT_WITNESS_FLAG,
    Greeting,
    Status,
    WitnessProof,
)
from gridquorum.validator.peers import IDLE_STATUS_INTERVAL_MS, STATUS_INTERVAL_MS, Peer, Peers
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.joint_recovery import JointRecovery, is_non_voting
from gridquorum.validator.voting.loss_recovery import LossRecovery
from gridquorum.validator.voting.witnesses import WitnessGate

# During a solve a peer gets one periodic status in this many; all of them would be a tenth of the messages.
ROUND_STATUS_SPACING: Final = 4
# A validator stays alert for this long after the cause has ended.
ALERT_DURATION_MS: Final = 2000.0


def _get_flags(peer: Peer, now_ms: float) -> tuple[bool, bool, bool]:
    """Return what a status says about its receiver."""
    return peer.is_duplicated(now_ms), peer.is_port_unreachable, peer.watched_ms < inf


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
        self._broadcast_ms = float("-inf")
        self._previous_votes: list[Vote] = []
        self._previous_status: Status | None = None
        self._alert_end_ms = -inf
        self._leader = simplex.leader
        # By peer: the time and the flags of the latest status that it was sent.
        self._latest_sends: dict[int, tuple[float, tuple[bool, ...]]] = {}

    def greet(self, peer: int, now_ms: float) -> None:
        # First, since the greeting may complete the peer's quorum.
        for proof in self._witnesses.list_greeting_proofs(self._store):
            self._outbox.send(peer, WitnessProof(proof))
        self._outbox.send(peer, Greeting(self._simplex.tally.get_latest_votes(peer)))
        self._send_statuses(self._create_status(), [peer], now_ms)
        for vote in self._list_unsettled_votes():
            self._outbox.send(peer, vote)

    def record_broadcast(self, now_ms: float) -> None:
        """Call for a vote or a batch. Either shows that this validator is up, like a status."""
        self._broadcast_ms = now_ms

    def step(self, complaint_terms: range, refused_view: int, timer: Timer) -> None:
        """`refused_view` is that of a proposal that is too old for the own vote, or 0."""
        is_periodic = timer.has_passed(self._deadline_ms)
        # A complaint about a past term needs no withdrawal.
        term, previous = self._simplex.term, self._complaint_terms
        is_changed = max(complaint_terms.stop, term) != max(previous.stop, term)
        late_view = refused_view or self._pacemaker.promptness.late_view
        is_changed |= late_view > self._late_view
        self._complaint_terms, self._late_view = complaint_terms, late_view
        # The median follows a step of all clocks as soon as the peers have reported theirs.
        offset_ms = self._clock.local.get_time_ms() - self._clock.get_monotonic_ms()
        is_changed |= abs(offset_ms - self._clock_offset_ms) > CLOCK_TOLERANCE_MS / 2
        self._clock_offset_ms = offset_ms
        # No peer goes without both a status and a broadcast for an interval.
        has_broadcast = self._broadcast_ms + STATUS_INTERVAL_MS > timer.now_ms
        has_solve, now_ms = self._chain.tip.state.solve is not None, timer.now_ms
        is_spaced = has_broadcast and has_solve and not (complaint_terms or is_changed)
        # The ledger itself tells the peers of a solve, so its start costs no status.
        if has_solve:
            self._raise_alert(now_ms)
        # It may be the first that this validator learns of a new term.
        is_changed |= self._leader != self._simplex.leader and now_ms >= self._alert_end_ms
        self._leader = self._simplex.leader
        if is_periodic or is_changed:
            status, peers = self._create_status(), self._peers.list_connected()
            if is_changed or status != self._previous_status or self._is_unsettled(status):
                self._raise_alert(now_ms)
            self._previous_status = status
            if now_ms >= self._alert_end_ms:
                self._update_watches(now_ms)
                peers = [peer for peer in peers if self._is_idle_status_due(peer, now_ms)]
            self._send_statuses(status, self._select_receivers(peers) if is_spaced else peers, now_ms)
        if is_periodic:
            self._deadline_ms = (self._broadcast_ms if is_spaced else timer.now_ms) + STATUS_INTERVAL_MS
            timer.request_wake(self._deadline_ms)
            self._pacemaker.round_trip_ms = self._peers.get_quorum_round_trip_ms()
            self._pacemaker.median_round_trip_ms = self._peers.get_median_round_trip_ms()
            votes = self._list_unsettled_votes()
            for vote in votes:
                if vote in self._previous_votes:
                    self._outbox.broadcast(vote)
            self._previous_votes = votes

    def _raise_alert(self, now_ms: float) -> None:
        if now_ms >= self._alert_end_ms:
            for peer in self._peers.by_index.values():
                peer.watched_ms = min(peer.watched_ms, now_ms)
        self._alert_end_ms = now_ms + ALERT_DURATION_MS

    def _is_unsettled(self, status: Status) -> bool:
        """Whether the peers must act on `status`, or would extrapolate its times wrongly."""
        return (
            status.complaint_term is not None
            or not status.is_voting
            or is_non_voting(status.voting_floor, self._simplex.view)
            or status.is_loss_suspected
            or not self._chain.is_extendable
            or self._clock.get_own_time_ms() > self._clock.local.get_time_ms()
        )

    def _update_watches(self, now_ms: float) -> None:
        for index, peer in self._peers.by_index.items():
            is_watched = index == self._leader or index in self._peers.down_indexes or peer.is_being_probed
            peer.watched_ms = min(peer.watched_ms, now_ms) if is_watched else inf

    def _is_idle_status_due(self, index: int, now_ms: float) -> bool:
        """A peer that lags learns of that from a status."""
        peer, (sent_ms, flags) = self._peers.by_index[index], self._latest_sends[index]
        return (
            peer.status is None
            or peer.status.is_watching
            or max(peer.voting_view, peer.status.view) < self._chain.tip.context.view
            or flags != _get_flags(peer, now_ms)
            or now_ms + STATUS_INTERVAL_MS > sent_ms + IDLE_STATUS_INTERVAL_MS
        )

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

    def _create_status(self) -> Status:
        """Return the fields that are the same for all peers, and that no block or clock changes."""
        witnesses = self._witnesses
        return Status(
            height=0,
            view=0,
            complaint_term=min(self._complaint_terms, default=None),
            voting_floor=self._store.voting_floor,
            sent_us=0,
            echo_us=None,
            instance=self._instance,
            snapshot_mib=-(-self._chain.snapshot_bytes >> 20),
            skipped_term_count=max(len(self._complaint_terms) - 1, 0),
            late_view=self._late_view,
            is_replay_deferred=self._chain.is_replay_pending,
            is_loss_suspected=self._joint_recovery.is_loss_suspected,
            is_voting=self._simplex.is_voting,
            witness_flags=HEARD_WITNESSES_FLAG * witnesses.has_heard
            | RECENT_WITNESS_FLAG * witnesses.has_recent_answer,
            known_epoch=witnesses.known_epoch,
            proof_height=witnesses.proof.header.context.height if witnesses.proof else 0,
            accepted_height=self._loss_recovery.accepted_height,
            lost_handovers_digest=self._loss_recovery.lost_handovers_digest,
            recovery_signature=self._loss_recovery.signature,
        )

    def _send_statuses(self, common: Status, peers: Iterable[int], now_ms: float) -> None:
        time_ms, estimate_ms = self._clock.local.get_time_ms(), self._clock.get_estimate_ms()
        common = replace(
            common,
            height=self._chain.height,
            view=self._simplex.view,
            sent_us=int(now_ms * 1000),
            time_ms=time_ms,
            ledger_lead_ms=max(self._clock.get_own_time_ms() - time_ms, 0),
            estimate_lead_ms=None if estimate_ms is None else estimate_ms - time_ms,
            surviving_view=self._loss_recovery.surviving_context.view,
        )
        for peer in peers:
            receiver = self._peers.by_index[peer]
            is_duplicated, is_port_unreachable, is_watching = flags = _get_flags(receiver, now_ms)
            status = replace(
                common,
                echo_us=self._peers.get_echo_us(peer, now_ms),
                is_receiver_duplicated=is_duplicated,
                is_receiver_port_unreachable=is_port_unreachable,
                is_watching=is_watching,
            )
            self._outbox.send(peer, status)
            self._latest_sends[peer] = now_ms, flags
