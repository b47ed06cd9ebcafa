"""What this validator knows of the others: whether they are up, how far away, and how far ahead."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from operator import attrgetter
from statistics import median
from typing import Final

from gridquorum.protocol.votes import Committee, Statement, VoteKind
from gridquorum.validator.messages import Status

# Of a watched peer, and of any other; see heartbeat.py.
STATUS_INTERVAL_MS: Final = 200.0
IDLE_STATUS_INTERVAL_MS: Final = 4000.0
FORWARDING_MS: Final = 20_000.0
# A key counts as duplicated for this long after the latest evidence.
DUPLICATE_EXPIRY_MS: Final = 10_000.0
# On a busy machine, any relay is slow in a round now and then.
MIN_SLOW_ROUND_COUNT: Final = 2
# In blocks. A relay that is further behind, as after a pause, delivers stale requests until it catches up.
MAX_RELAY_LAG: Final = 3
# A validator that runs takes a step in every status interval.
_MIN_PAUSE_MS: Final = 3 * STATUS_INTERVAL_MS
_ROUND_TRIP_WEIGHT: Final = 0.25


def list_peers(index: int, size: int) -> list[int]:
    """The order in which to send. It starts at the successor, so that no peer is everyone's last."""
    return [(index + offset) % size for offset in range(1, size)]


@dataclass(slots=True)
class Peer:
    is_connected: bool = False
    heard_ms: float = float("-inf")
    fetched_ms: float = float("-inf")
    status: Status | None = None
    status_ms: float = 0.0
    # Smoothed, and the latest sample.
    round_trip_ms: float = 0.0
    latest_round_trip_ms: float = 0.0
    # The view that it has entered according to its latest vote, which nothing has checked.
    voting_view: int = 0
    # The latest rounds in a row in which it was a slow relay, of those that showed its pace.
    slow_round_count: int = 0
    is_port_unreachable: bool = False
    # The process that the one in `status` has replaced. After a restart, that one never returns.
    previous_instance: int | None = None
    duplicated_ms: float = float("-inf")
    # Since when this validator has been watching it; infinite if it is not.
    watched_ms: float = float("-inf")
    is_being_probed: bool = False

    def compute_silence_start_ms(self, received_ms: float) -> float:
        """Return the time from which a status is due within STATUS_INTERVAL_MS, after the latest message."""
        excused_ms = received_ms + IDLE_STATUS_INTERVAL_MS - STATUS_INTERVAL_MS
        return max(received_ms, min(excused_ms, self.watched_ms))

    def is_duplicated(self, now_ms: float) -> bool:
        return now_ms - self.duplicated_ms < DUPLICATE_EXPIRY_MS


class Peers:
    def __init__(self, committee: Committee, index: int) -> None:
        self._committee = committee
        self.by_index = {peer: Peer() for peer in range(committee.size) if peer != index}
        self._send_order = list_peers(index, committee.size)
        self.own_height = 0
        # No shorter silence means anything.
        self.max_busy_ms = 0.0
        # Disconnected, or silent since `_silence_cutoff_ms`.
        self.down_indexes: frozenset[int] = frozenset()
        self._slow_relays: set[int] = set()
        self._lagging_relays: set[int] = set()
        # It never decreases, so a peer stays down until it is heard.
        self._silence_cutoff_ms = float("-inf")
        self._running_ms = self.resumed_ms = float("-inf")

    def list_connected(self) -> list[int]:
        return [index for index, peer in self.by_index.items() if peer.is_connected]

    def list_up(self) -> list[int]:
        """Return the peers that are not down, in the order of `list_peers`."""
        return [index for index in self._send_order if index not in self.down_indexes]

    def list_fetching(self, now_ms: float) -> list[int]:
        """These get each new certificate: faulty validators may be withholding their votes from them."""
        return [index for index, peer in self.by_index.items() if now_ms - peer.fetched_ms < FORWARDING_MS]

    def record_status(self, index: int, status: Status, now_ms: float) -> None:
        peer = self.by_index[index]
        if status.height < self.own_height - MAX_RELAY_LAG:
            self._lagging_relays.add(index)
        else:
            self._lagging_relays.discard(index)
        if peer.status and peer.status.instance != status.instance:
            if status.instance == peer.previous_instance:
                peer.duplicated_ms = now_ms
            peer.previous_instance, peer.is_port_unreachable = peer.status.instance, False
        peer.status, peer.status_ms = status, now_ms
        self.detect_own_pause(now_ms)
        if status.echo_us is not None and status.echo_us / 1000 >= self.resumed_ms:
            peer.latest_round_trip_ms = sample_ms = max(now_ms - status.echo_us / 1000, 0.0)
            # A pause of the peer yields huge samples, which must not stretch the timeouts for long.
            sample_ms = min(sample_ms, 4 * peer.round_trip_ms + STATUS_INTERVAL_MS)
            weight = _ROUND_TRIP_WEIGHT if peer.round_trip_ms else 1.0
            peer.round_trip_ms += weight * (sample_ms - peer.round_trip_ms)

    def record_vote(self, index: int, statement: Statement) -> None:
        self.by_index[index].voting_view = statement.view + (statement.kind == VoteKind.FINALIZE)

    def list_latest_voters(self) -> list[int]:
        """Return at least f + 1 of the connected peers, if there are as many, and so an honest one."""
        views = {index: self.by_index[index].voting_view for index in self.list_connected()}
        min_view = min(sorted(views.values())[-self._committee.max_faulty - 1 :], default=0)
        return [index for index, view in views.items() if view >= min_view]

    def get_echo_us(self, index: int, now_ms: float) -> int | None:
        peer = self.by_index[index]
        if peer.status is None:
            return None
        return min(peer.status.sent_us + int((now_ms - peer.status_ms) * 1000), (1 << 60) - 1)

    def get_quorum_round_trip_ms(self) -> float:
        """The round trip to the farthest of the nearest quorum, which f peers cannot inflate."""
        return self._select_quorum_time_ms(attrgetter("round_trip_ms"))

    def get_latest_round_trip_ms(self) -> float:
        """The same by each peer's latest sample, which follows a sudden rise at once."""
        return self._select_quorum_time_ms(attrgetter("latest_round_trip_ms"))

    def _select_quorum_time_ms(self, get_time_ms: Callable[[Peer], float]) -> float:
        times_ms = sorted(get_time_ms(peer) for peer in self.by_index.values() if peer.is_connected)
        return max(times_ms[: self._committee.quorum - 1], default=0.0)

    def get_median_round_trip_ms(self) -> float:
        """Of the peers that are up. Unlike the longest one, a few retransmissions do not inflate it."""
        return median([self.by_index[index].round_trip_ms for index in self.list_up()] or [0.0])

    def update_down_indexes(self, max_silence_ms: float, now_ms: float) -> None:
        self.detect_own_pause(now_ms)
        self._silence_cutoff_ms = max(self._silence_cutoff_ms, now_ms - max_silence_ms)
        self.down_indexes = self._find_silent(self._silence_cutoff_ms)

    def record_relay_paces(self, is_slow_by_relay: Mapping[int, bool]) -> None:
        for relay in is_slow_by_relay.keys() & self.by_index.keys():
            peer = self.by_index[relay]
            peer.slow_round_count = peer.slow_round_count + 1 if is_slow_by_relay[relay] else 0
        self._slow_relays = {
            index for index, peer in self.by_index.items() if peer.slow_round_count >= MIN_SLOW_ROUND_COUNT
        }

    def find_failing_relays(self, since_ms: float) -> frozenset[int]:
        """Return the peers whose sites need a standby: down, silent `since_ms`, slow or lagging.

        More than f of the last two kinds mean an overload, to which copies of their sites' bids would add.
        """
        late_relays = self._slow_relays | self._lagging_relays
        silent_relays = self._find_silent(min(since_ms, self._running_ms - self.max_busy_ms))
        return (
            silent_relays | late_relays if len(late_relays) <= self._committee.max_faulty else silent_relays
        )

    def count_late_reports(self, view: int) -> int:
        return sum(peer.status.late_view == view for peer in self.by_index.values() if peer.status)

    def find_refusers(self, view: int) -> set[int]:
        """Return the peers that are in `view`, and report its proposal as too old for their vote."""
        statuses = ((index, peer.status) for index, peer in self.by_index.items())
        return {index for index, status in statuses if status and status.late_view == status.view == view}

    def _find_silent(self, since_ms: float) -> frozenset[int]:
        """A silent majority means a local fault."""
        cutoff_ms = max(since_ms, self._silence_cutoff_ms)
        indexes = [
            index
            for index, peer in self.by_index.items()
            if not peer.is_connected
            or (peer.heard_ms <= cutoff_ms and peer.compute_silence_start_ms(peer.heard_ms) <= cutoff_ms)
        ]
        return frozenset(indexes if 2 * len(indexes) < self._committee.size else ())

    def list_ahead(self, height: int, view: float = float("inf")) -> list[int]:
        return [
            index
            for index, peer in self.by_index.items()
            if peer.voting_view > view
            or (peer.status and (peer.status.height > height or peer.status.view > view))
        ]

    def detect_own_pause(self, now_ms: float) -> None:
        """The statuses that have waited during a pause say nothing about the round trip."""
        if now_ms - self._running_ms > _MIN_PAUSE_MS:
            self.resumed_ms = now_ms
        self._running_ms = now_ms
