"""The time by which a validator proposes and votes.

It is the median of the validators' clocks, so a minority's clocks can neither move nor halt the ledger.
Among the connected validators alone, that minority could be the majority. So each validator remembers the
median, and reports it as its *estimate*. An absent validator counts with the clock that is nearest to the
median of those estimates. All connected validators hold the same reports, and so arrive at one time.

Block times never decrease. If the ledger is ahead of that median, time continues from the latest blocks at
CATCH_UP_RATE until the clocks have caught up.
"""

from math import inf
from operator import attrgetter
from statistics import median_low
from typing import Final, NamedTuple

from gridquorum.health.clock import CLOCK_TOLERANCE_MS
from gridquorum.network.clock import Clock
from gridquorum.network.tcp import MAX_ROUND_TRIP_S
from gridquorum.protocol.votes import Committee
from gridquorum.validator.messages import Status

MAX_CLOCK_SKEW_MS: Final = 2 * CLOCK_TOLERANCE_MS
# Any slower, and the timeouts in block time would stretch a solve past its limit.
CATCH_UP_RATE: Final = 0.5
# A status that has waited in a buffer says little about its sender's present time. This is the most by
# which its round trip may exceed the link's.
MAX_SAMPLE_DELAY_MS: Final = 1000.0
MAX_SAMPLE_AGE_MS: Final = 5000.0
# Added to a sample's error, for the differences between right clocks.
SAMPLE_ERROR_MARGIN_MS: Final = 100.0


class _Sample(NamedTuple):
    """A peer's times, as offsets from this validator's monotonic clock."""

    expiry_ms: float
    clock_offset_ms: float
    ledger_offset_ms: float
    # Negative infinity without an estimate, since a step ahead cannot be undone.
    estimate_offset_ms: float
    # Half of the round trip, all of which one direction may take.
    error_ms: float = 0.0


class _Median:
    """The median of this validator's time and its peers', which are offsets from the monotonic clock."""

    def __init__(self, offsets_ms: list[float]) -> None:
        bounds_ms = [float("-inf"), *sorted(offsets_ms), float("inf")]
        index = len(offsets_ms) // 2
        self._lower_ms, self._upper_ms = bounds_ms[index], bounds_ms[index + 1]

    def get_time_ms(self, own_time_ms: int, now_ms: float) -> int:
        return round(min(max(own_time_ms, now_ms + self._lower_ms), now_ms + self._upper_ms))


class DistrictClock:
    def __init__(self, local: Clock, committee: Committee) -> None:
        self.local = local
        self._min_sample_count = committee.quorum - 1
        self._validator_count = committee.size
        # By peer.
        self._samples: dict[int, _Sample] = {}
        # The latest median of the clocks minus the monotonic time, and the own clock's lead over it then.
        self._estimate_offset_ms, self._skew_ms = -inf, 0
        self._clock_median = self._ledger_median = _Median([])
        # A median within this of the own time may be due to the links' asymmetry alone.
        self._error_ms = 0.0
        self._expiry_ms = float("inf")
        # The least ledger time is this plus CATCH_UP_RATE times the monotonic time.
        self._floor_offset_ms = float("-inf")

    def get_monotonic_ms(self) -> float:
        return self.local.get_monotonic_ms()

    def get_time_ms(self) -> int:
        now_ms = self._update_medians()
        own_ms = self.get_own_time_ms()
        median_ms = self._ledger_median.get_time_ms(own_ms, now_ms)
        # The samples' errors would only add noise to clocks that agree.
        tolerance_ms = max(self._error_ms, CLOCK_TOLERANCE_MS // 2)
        return own_ms if abs(own_ms - median_ms) <= tolerance_ms else median_ms

    def get_own_time_ms(self) -> int:
        """Return the ledger time that this validator reports to its peers."""
        floor_ms = self._floor_offset_ms + CATCH_UP_RATE * self.local.get_monotonic_ms()
        return round(max(self.local.get_time_ms(), floor_ms))

    def get_median_clock_ms(self) -> int | None:
        """Return the median of the validators' clocks, whatever the ledger's time; None without a quorum."""
        now_ms = self._update_medians()
        if len(self._samples) < self._min_sample_count:
            return None
        own_ms = self.local.get_time_ms()
        median_ms = self._clock_median.get_time_ms(own_ms, now_ms)
        return own_ms if CLOCK_TOLERANCE_MS < abs(own_ms - median_ms) <= self._error_ms else median_ms

    def get_estimate_ms(self) -> int | None:
        """Return the latest median of the clocks, plus the time since; None if there has been none."""
        now_ms = self._update_medians()
        return None if self._estimate_offset_ms == -inf else round(now_ms + self._estimate_offset_ms)

    def estimate_skew_ms(self) -> int:
        """Return the own clock's latest known lead over the median, unless it has been corrected since."""
        if (estimate_ms := self.get_estimate_ms()) is None:
            return 0
        lead_ms = self.local.get_time_ms() - estimate_ms
        return min(self._skew_ms, 0, key=lambda skew_ms: abs(skew_ms - lead_ms))

    def restore_skew(self, skew_ms: int) -> None:
        """Call at the start, with the own clock's lead over the median before the restart."""
        self._skew_ms = skew_ms
        self._estimate_offset_ms = self.local.get_time_ms() - skew_ms - self.local.get_monotonic_ms()

    def list_peer_clocks_ms(self) -> list[int]:
        now_ms = self._update_medians()
        return [round(now_ms + sample.clock_offset_ms) for sample in self._samples.values()]

    def record_block(self, time_ms: int) -> None:
        """Some honest voter's time was within the skew, so no leader can push the floor past them all."""
        offset_ms = time_ms - MAX_CLOCK_SKEW_MS - CATCH_UP_RATE * self.local.get_monotonic_ms()
        self._floor_offset_ms = max(self._floor_offset_ms, offset_ms)

    def record_status(self, peer: int, status: Status, link_round_trip_ms: float, now_ms: float) -> None:
        round_trip_ms = inf if status.echo_us is None else now_ms - status.echo_us / 1000
        link_round_trip_ms = min(link_round_trip_ms, 1000 * MAX_ROUND_TRIP_S)
        if -MAX_SAMPLE_DELAY_MS <= round_trip_ms <= link_round_trip_ms + MAX_SAMPLE_DELAY_MS:
            offset_ms = status.time_ms - (now_ms - round_trip_ms / 2)
            self._samples[peer] = _Sample(
                now_ms + MAX_SAMPLE_AGE_MS,
                offset_ms,
                offset_ms + status.ledger_lead_ms,
                -inf if status.estimate_lead_ms is None else offset_ms + status.estimate_lead_ms,
                min(round_trip_ms, 1000 * MAX_ROUND_TRIP_S) / 2,
            )
            self._expiry_ms = now_ms

    def _update_medians(self) -> float:
        """Return the monotonic time."""
        if (now_ms := self.local.get_monotonic_ms()) < self._expiry_ms:
            return now_ms
        self._samples = {peer: sample for peer, sample in self._samples.items() if now_ms < sample.expiry_ms}
        self._expiry_ms = min((item.expiry_ms for item in self._samples.values()), default=inf)
        if len(self._samples) < self._min_sample_count:
            self._clock_median = self._ledger_median = _Median([])
            return now_ms
        clock_ms, samples = self.local.get_time_ms(), list(self._samples.values())
        self._error_ms = median_low([item.error_ms for item in samples] or [0.0]) + SAMPLE_ERROR_MARGIN_MS
        if absent_count := self._validator_count - 1 - len(samples):
            own = _Sample(inf, clock_ms - now_ms, self.get_own_time_ms() - now_ms, self._estimate_offset_ms)
            samples += absent_count * [self._choose_substitute([own, *samples])]
        self._clock_median = _Median([sample.clock_offset_ms for sample in samples])
        self._ledger_median = _Median([sample.ledger_offset_ms for sample in samples])
        median_ms = self._clock_median.get_time_ms(clock_ms, now_ms)
        self._estimate_offset_ms, self._skew_ms = median_ms - now_ms, clock_ms - median_ms
        return now_ms

    def _choose_substitute(self, samples: list[_Sample]) -> _Sample:
        """Return the one that stands for each absent validator.

        It is never behind half of all validators' clocks, which decides it while most have no estimate.
        """
        estimate_ms = median_low(sample.estimate_offset_ms for sample in samples)
        ordered = sorted(samples, key=attrgetter("clock_offset_ms"))
        candidates = ordered[-((self._validator_count + 1) // 2) :]
        return min(candidates, key=lambda sample: abs(sample.clock_offset_ms - estimate_ms))
