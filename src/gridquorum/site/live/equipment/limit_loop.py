"""Runs the site limiter whenever the local meter shows the effect of the latest set-points."""

from collections.abc import Mapping
from math import inf
from typing import Final

from gridquorum.equipment.driver import Snapshot
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.network import Clock
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import SetPoints
from gridquorum.site.control.present_power import UPPER_LIMIT_TYPES
from gridquorum.site.control.site_limit import SiteLimiter
from gridquorum.site.live.equipment.device_response import RESPONSE_TIMEOUT_MS, DevicePoll, DeviceResponse
from gridquorum.site.live.equipment.local_meter import LocalMeter
from gridquorum.site.live.site import LiveSite

# While the district has one of these, no correction can be relied on.
LEDGER_FAILURE_CODES: Final = frozenset(
    {
        ProblemCode.HALTED,
        ProblemCode.NO_QUORUM,
        ProblemCode.SOLVE_FAILED,
        ProblemCode.CORRECTION_FAILED,
        ProblemCode.SCHEDULE_STALE,
    }
)

# A register that counts whole kWh changes within this time at 12 kW.
MAX_UNVERIFIED_MS: Final = 300_000
# In the limiter's deadbands: a step while the meter's sign is unconfirmed, and the least that tests the sign.
TEST_STEP_DEADBAND_COUNT: Final = 10
MIN_TEST_DEADBAND_COUNT: Final = 4
# A reversed sign that hides an excess for this long is tested again. Each such test doubles the time.
FIRST_RETEST_MS: Final = 30_000


class LimitLoop:
    def __init__(self, site: LiveSite, clock: Clock) -> None:
        self._site, self._clock = site, clock
        self._meter = LocalMeter(site.setup.config.local_meter)
        self._limiter: SiteLimiter | None = None
        self._responses: dict[str, DeviceResponse] = {}
        # The monotonic time of the meter's snapshot that the latest step has used.
        self._step_ms = clock.get_monotonic_ms()
        # That of the meter's latest snapshot, until a step has used it.
        self._sample_ms: float | None = None
        # The monotonic time since which the meter has shown a power of unknown sign.
        self._unverified_ms: float | None = None
        # That since which a reversed sign has hidden an excess.
        self._hidden_ms: float | None = None
        self._retest_ms: int = FIRST_RETEST_MS

    def add_snapshot(self, snapshot: Snapshot) -> None:
        self._meter.add_snapshot(snapshot)
        self._sample_ms = self._clock.get_monotonic_ms()
        if self._meter.draw_kw is not None or not snapshot.values["power_w"]:
            self._unverified_ms = None
        elif self._unverified_ms is None:
            self._unverified_ms = self._sample_ms

    def run_step(self, controller: Controller, polls: Mapping[str, DevicePoll | None]) -> None:
        """`polls` has each polled device's latest poll, and None for one that ignores its set-points."""
        site, config, time_ms = self._site, self._site.setup.config, self._clock.get_time_ms()
        if (limiter := self._limiter) is None:
            limit = config.fallback_limit
            limiter = self._limiter = SiteLimiter(
                controller, (-limit.max_supply_kw, limit.max_draw_kw) if limit else None
            )
        is_failing = any(item.code in LEDGER_FAILURE_CODES for item in site.list_district_problems())
        if not limiter.is_active(is_failing):
            limiter.release_devices(time_ms)
        self._update_responses(limiter, set_points := site.set_points, polls)
        sample_ms, self._sample_ms = self._sample_ms, None
        if sample_ms is None or self._meter.draw_kw is None or not self._is_settled(sample_ms, polls):
            return
        self._step_ms, deadband_kw = sample_ms, limiter.deadband_kw
        draw_kw = self._meter.check_response()
        powers_kw = {
            name: poll and poll.power_kw
            for name, poll in polls.items()
            if poll is None or poll.power_kw is not None
        }
        shortfalls_kw = {name: item.shortfall_kw for name, item in self._responses.items()}
        max_step_kw = inf if self._meter.is_sign_confirmed else TEST_STEP_DEADBAND_COUNT * deadband_kw
        change_kw = limiter.run_step(
            time_ms, is_failing, set_points, draw_kw, powers_kw, shortfalls_kw, max_step_kw
        )
        if abs(change_kw) >= MIN_TEST_DEADBAND_COUNT * deadband_kw:
            self._meter.expect_change(change_kw)
        is_idle = not any(controller.get_adjustment(name, time_ms) for name in controller.record.devices)
        self._track_reversal(is_idle and not change_kw and limiter.is_excessive(is_failing, -draw_kw))

    def _track_reversal(self, is_hiding: bool) -> None:
        """A fluctuating load can mimic several responses, and no later step would then test the sign."""
        if not (is_hiding and self._meter.is_reversed):
            self._hidden_ms = None
        elif self._hidden_ms is None:
            self._hidden_ms = self._step_ms
        elif self._step_ms - self._hidden_ms >= self._retest_ms:
            self._meter.discard_reversal()
            self._retest_ms *= 2

    def list_problems(self) -> list[Problem]:
        since_ms = self._unverified_ms
        if since_ms is not None and self._clock.get_monotonic_ms() - since_ms > MAX_UNVERIFIED_MS:
            return [Problem.from_code(ProblemCode.LOCAL_METER_UNVERIFIED)]
        is_exhausted = self._limiter is not None and self._limiter.is_exhausted
        return [Problem.from_code(ProblemCode.SITE_LIMIT_MISSED)] if is_exhausted else []

    def _update_responses(
        self, limiter: SiteLimiter, set_points: SetPoints, polls: Mapping[str, DevicePoll | None]
    ) -> None:
        previous, self._responses = self._responses, {}
        for name, device in limiter.list_electrical_devices().items():
            response = self._responses[name] = previous.get(name) or DeviceResponse(
                isinstance(device, UPPER_LIMIT_TYPES), limiter.deadband_kw
            )
            response.update(self._clock.get_monotonic_ms(), set_points.present_kw[name], polls.get(name))

    def _is_settled(self, sample_ms: float, polls: Mapping[str, DevicePoll | None]) -> bool:
        """Set-points that keep changing delay a step only as long as the slowest response to one can take."""
        settling_ms = 1000 * self._site.setup.config.settling_time_s
        period_ms = max((poll.period_ms for poll in polls.values() if poll), default=0)
        # One poll writes the set-point, the next starts the timeout, and a third ends it.
        is_overdue = sample_ms - self._step_ms >= 3 * period_ms + RESPONSE_TIMEOUT_MS + 2 * settling_ms
        return is_overdue or all(
            item.end_ms is not None and sample_ms - item.end_ms >= settling_ms
            for item in self._responses.values()
        )
