"""What a register's samples prove about its power, given their resolution and age.

A sample is the register's value at some time up to `max_age_ms` before the sample's own, rounded to
`resolution_wh`. Each pair of samples therefore bounds a constant power, and so does the intersection of all
those bounds. That is tighter than the bounds of the first and last sample, which the ledger can compute.
"""

from collections import deque
from itertools import pairwise
from statistics import median_low
from typing import Final, NamedTuple

from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MAX_POWER_W

# Each new sample is compared with this many before it, and with the span's first.
MAX_PAIRED_SAMPLE_COUNT: Final = 64
# The observed jitter is the JITTER_RANK-th largest of this many, so that a few load steps do not raise it.
JITTER_SAMPLE_COUNT: Final = 32
JITTER_RANK: Final = 5
# A register that is updated less often can look steady between its updates.
MAX_OBSERVED_AGE_MS: Final = 5_000
# The times between this many changes of a register show how often its meter updates it.
CHANGE_COUNT: Final = 6


class PowerBounds(NamedTuple):
    lower_w: int = -MAX_POWER_W
    upper_w: int = MAX_POWER_W

    @property
    def width_w(self) -> int:
        """Negative if no constant power explains the samples."""
        return self.upper_w - self.lower_w

    @property
    def magnitude_w(self) -> int:
        """The least absolute power within the bounds."""
        return max(self.lower_w, -self.upper_w, 0)

    def intersect(self, other: "PowerBounds") -> "PowerBounds":
        return PowerBounds(max(self.lower_w, other.lower_w), min(self.upper_w, other.upper_w))


class _Point(NamedTuple):
    time_ms: int
    # The advances of the two registers since the span's start.
    drawn_wh: int
    supplied_wh: int


class PowerTracker:
    """Bounds one market's net power in the span since the last signed sample."""

    def __init__(self, resolution_wh: int, max_age_ms: int) -> None:
        self._resolution_wh, self._max_age_ms = resolution_wh, max_age_ms
        # The times of the registers' latest changes.
        self._change_times_ms: deque[int] = deque(maxlen=CHANGE_COUNT)
        self._first = _Point(0, 0, 0)
        self._points: deque[_Point] = deque(maxlen=MAX_PAIRED_SAMPLE_COUNT)
        # The latest step between two samples, in Wh per ms, and how far each step was from its predecessor.
        self._rate: float | None = None
        self._jitters_wh: deque[float] = deque(maxlen=JITTER_SAMPLE_COUNT)
        self.bounds, self.signed_bounds = PowerBounds(), PowerBounds()

    def begin_span(self, time_ms: int) -> None:
        """The sample of `time_ms` has been signed, with `bounds`."""
        self.signed_bounds = self.bounds if self.bounds.width_w >= 0 else PowerBounds()
        self.bounds, self._first = PowerBounds(), _Point(time_ms, 0, 0)
        self._points.clear()

    def measure_bounds(self, time_ms: int, drawn_wh: int, supplied_wh: int) -> PowerBounds:
        """Return `bounds` with a further sample, whose registers have advanced so far in the span."""
        lower_w, upper_w = self.bounds
        register_count = 2 if drawn_wh and supplied_wh else 1
        for point in (self._first, *self._points):
            # A conversion of units may round by a further Wh, and an interpolation by a further unit.
            is_measured = time_ms % INTERVAL_MS and point.time_ms % INTERVAL_MS
            error_wh = (self._resolution_wh + (1 if is_measured else self._resolution_wh)) * register_count
            net_wh = drawn_wh - point.drawn_wh - (supplied_wh - point.supplied_wh)
            lower_w = max(lower_w, self._compute_lower_w(net_wh - error_wh, time_ms - point.time_ms))
            upper_w = min(upper_w, -self._compute_lower_w(-net_wh - error_wh, time_ms - point.time_ms))
        return PowerBounds(min(lower_w, MAX_POWER_W), max(upper_w, -MAX_POWER_W))

    def add_sample(self, time_ms: int, drawn_wh: int, supplied_wh: int) -> None:
        last = self._points[-1] if self._points else self._first
        net_wh, span_ms = drawn_wh - last.drawn_wh - (supplied_wh - last.supplied_wh), time_ms - last.time_ms
        if self._rate is not None:
            self._jitters_wh.append(abs(net_wh - self._rate * span_ms))
        self._rate, self.bounds = net_wh / span_ms, self.measure_bounds(time_ms, drawn_wh, supplied_wh)
        self._points.append(_Point(time_ms, drawn_wh, supplied_wh))
        if net_wh:
            self._record_change(time_ms)

    def _record_change(self, time_ms: int) -> None:
        """A card's default allows a heat meter an hour between updates. Most show that they need far less."""
        self._change_times_ms.append(time_ms)
        if len(self._change_times_ms) == CHANGE_COUNT:
            gap_ms = median_low(later - earlier for earlier, later in pairwise(self._change_times_ms))
            # A lower power makes the changes rarer, but not the updates.
            self._max_age_ms = min(self._max_age_ms, max(2 * gap_ms, MAX_OBSERVED_AGE_MS))

    def estimate_noise_wh(self, rate: float) -> float | None:
        """Return the samples' real error at `rate` Wh per ms, if it is under half of the declared one."""
        if len(self._jitters_wh) < 2 * JITTER_RANK or self._max_age_ms > MAX_OBSERVED_AGE_MS:
            return None
        noise_wh = self._resolution_wh + 2 * sorted(self._jitters_wh)[-JITTER_RANK]
        return noise_wh if 2 * noise_wh < self._resolution_wh + abs(rate) * self._max_age_ms else None

    def _compute_lower_w(self, energy_wh: int, span_ms: int) -> int:
        span_ms += self._max_age_ms if energy_wh > 0 else -self._max_age_ms
        return energy_wh * HOUR_MS // span_ms if span_ms > 0 else -MAX_POWER_W
