"""Decides when a site changes relay. It has no I/O.

Every change needs a round that the ledger shows as missed, so a standby cannot frame a working relay.

- Withheld: the relay never delivered the request of the missed round.
- Lost: a bid is still not on the ledger two rounds after the first request that followed it.
- Late: the site keeps missing rounds although it answers quickly. A relay that has just taken over may miss
  none, until all f + 1 candidates have been late, which shows that the cause is the site's own link.

Changing relay costs no duplicate. Only if the site stays unheard does one bid go to all f + 1 validators.
"""

from collections import deque
from dataclasses import dataclass
from enum import Enum, auto
from typing import Final

from gridquorum.protocol.payloads import RoundId

LOSS_ROUND_COUNT: Final = 2
MIN_LOSS_TIMEOUT_MS: Final = 120.0
MAX_UNHEARD_BID_COUNT: Final = 64
# A missed round adds 1 and a timely one takes off the credit, so one miss in five is tolerated.
MAX_LATENESS: Final = 1.5
MAX_LATENESS_ON_SLOW_LINK: Final = 4.0
NEW_RELAY_LATENESS: Final = 1.0
TIMELY_ROUND_CREDIT: Final = 0.25
# A site that is unheard for more rounds has lost bids, whichever relays it has tried meanwhile.
MAX_UNHEARD_ROUND_COUNT: Final = 3
# After this many consecutive timely rounds, a failure counts as the first again.
RECOVERY_ROUND_COUNT: Final = 8
# While even broadcasts go unheard, the relays are not at fault and broadcasts back off.
MIN_BROADCAST_BACKOFF_MS: Final = 250.0
MAX_BROADCAST_BACKOFF_MS: Final = 4000.0
# A default relay that keeps failing ends up disturbing fewer than one solve in a hundred.
MAX_RETURN_WAIT_SOLVE_COUNT: Final = 255


class RelayAction(Enum):
    KEEP = auto()
    CHANGE_RELAY = auto()
    CHANGE_RELAY_AND_BROADCAST = auto()


@dataclass(slots=True)
class _UnheardBid:
    round: int
    sent_ms: float
    # The first request after the bid was sent. Counting from it leaves out the site's own backlog.
    next_request_round: int | None = None


class ReturnPolicy:
    """Decides when a site gives its default relay another try. Each failure doubles the wait."""

    def __init__(self) -> None:
        self._wait_solve_count = 0
        self._return_solve = 0

    def record_failure(self, solve: int) -> None:
        if solve > self._return_solve + MAX_RETURN_WAIT_SOLVE_COUNT:
            self._wait_solve_count = 0
        self._return_solve = solve + self._wait_solve_count
        self._wait_solve_count = min(2 * self._wait_solve_count + 1, MAX_RETURN_WAIT_SOLVE_COUNT)

    def is_due(self, published_solve: int) -> bool:
        return published_solve >= self._return_solve


class RelayMonitor:
    def __init__(self, candidate_count: int) -> None:
        self._candidate_count = candidate_count
        # Of the site's own link. No sooner can a request show that a bid has been heard.
        self.round_trip_ms = 0.0
        # Since the site last had RECOVERY_ROUND_COUNT timely rounds.
        self._change_count = 0
        self._round_id: RoundId = (-1, 0)
        self._request_ms = 0.0
        self._answer_duration_ms: float | None = None
        self._round_duration_ms = 0.0
        self._last_heard_round = 0
        # None gives a new relay one round to start delivering.
        self._delivered_round_id: RoundId | None = None
        self._unheard_bids: deque[_UnheardBid] = deque()
        self._lateness = 0.0
        self._timely_round_count = RECOVERY_ROUND_COUNT
        self._has_failed_recently = False
        self._next_broadcast_ms = 0.0
        self._broadcast_backoff_ms = MIN_BROADCAST_BACKOFF_MS

    def record_relay_change(self) -> None:
        self._delivered_round_id = None
        self._unheard_bids.clear()
        self._change_count += 1
        self._lateness = NEW_RELAY_LATENESS if self._change_count < self._candidate_count else 0.0

    def record_delivery(self, round_id: RoundId) -> None:
        """The relay itself has delivered the request of this round."""
        self._delivered_round_id = max(round_id, self._delivered_round_id or round_id)

    def record_bid(self, round_id: RoundId, now_ms: float) -> None:
        if round_id == self._round_id and self._answer_duration_ms is None:
            self._answer_duration_ms = now_ms - self._request_ms
        if round_id[0] == self._round_id[0] and len(self._unheard_bids) < MAX_UNHEARD_BID_COUNT:
            self._unheard_bids.append(_UnheardBid(round_id[1], now_ms))

    def judge_request(self, round_id: RoundId, last_heard_round: int, arrival_ms: float) -> RelayAction:
        """Call with the newest verified request, after reading everything that has arrived."""
        if round_id <= self._round_id:  # An abandoned block has asked for this round already.
            return RelayAction.KEEP
        solve, round_number = round_id
        was_answer_quick = self._advance_round(round_id, arrival_ms)
        is_lost = self._has_lost_bid(round_number, last_heard_round, arrival_ms)
        self._delivered_round_id = self._delivered_round_id or round_id
        if last_heard_round >= round_number - 1:
            self._lateness = max(0.0, self._lateness - TIMELY_ROUND_CREDIT)
            self._timely_round_count += 1
            if self._timely_round_count >= RECOVERY_ROUND_COUNT:
                self._has_failed_recently, self._change_count = False, 0
            return RelayAction.KEEP
        self._timely_round_count = 0
        if is_lost or self._delivered_round_id < (solve, round_number - 1):
            return self._judge_failure(arrival_ms)
        self._lateness += was_answer_quick
        is_link_slow = self._change_count >= self._candidate_count
        if self._lateness < (MAX_LATENESS_ON_SLOW_LINK if is_link_slow else MAX_LATENESS):
            return RelayAction.KEEP
        if round_number - 1 - last_heard_round > MAX_UNHEARD_ROUND_COUNT:
            self._has_failed_recently = True
            return self._judge_failure(arrival_ms)
        return RelayAction.CHANGE_RELAY

    def _advance_round(self, round_id: RoundId, arrival_ms: float) -> bool:
        """Return whether the site answered the previous request within half a typical round."""
        if round_id[0] == self._round_id[0]:
            duration_ms = (arrival_ms - self._request_ms) / (round_id[1] - self._round_id[1])
            self._round_duration_ms = (3 * (self._round_duration_ms or duration_ms) + duration_ms) / 4
        else:
            self._unheard_bids.clear()
            self._last_heard_round = 0
        answer_duration_ms, self._answer_duration_ms = self._answer_duration_ms, None
        self._round_id, self._request_ms = round_id, arrival_ms
        return answer_duration_ms is not None and answer_duration_ms < self._round_duration_ms / 2

    def _has_lost_bid(self, round_number: int, last_heard_round: int, arrival_ms: float) -> bool:
        if last_heard_round > self._last_heard_round:
            self._last_heard_round = last_heard_round
            self._next_broadcast_ms, self._broadcast_backoff_ms = 0.0, MIN_BROADCAST_BACKOFF_MS
        bids = self._unheard_bids
        while bids and bids[0].round <= last_heard_round:
            bids.popleft()
        for bid in bids:
            if bid.next_request_round is None and bid.sent_ms <= arrival_ms:
                bid.next_request_round = round_number
        if not bids or (first_round := bids[0].next_request_round) is None:
            return False
        is_old = arrival_ms - bids[0].sent_ms >= MIN_LOSS_TIMEOUT_MS + self.round_trip_ms
        return is_old and round_number >= first_round + LOSS_ROUND_COUNT

    def _judge_failure(self, now_ms: float) -> RelayAction:
        is_repeated, self._has_failed_recently = self._has_failed_recently, True
        if not is_repeated or now_ms < self._next_broadcast_ms:
            return RelayAction.CHANGE_RELAY
        self._next_broadcast_ms = now_ms + self._broadcast_backoff_ms
        self._broadcast_backoff_ms = min(2 * self._broadcast_backoff_ms, MAX_BROADCAST_BACKOFF_MS)
        return RelayAction.CHANGE_RELAY_AND_BROADCAST
