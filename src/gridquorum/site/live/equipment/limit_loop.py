"""Runs the site limiter whenever the local meter shows the effect of the latest set-points."""

from collections.abc import Mapping
from typing import Final

from gridquorum.equipment.driver import Snapshot
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.network import Clock
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.site_limit import SiteLimiter
from gridquorum.site.live.equipment.local_meter import LocalMeter, needs_sign_check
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


class LimitLoop:
    def __init__(self, site: LiveSite, clock: Clock) -> None:
        self._site, self._clock = site, clock
        self._meter = LocalMeter(is_sign_known=not needs_sign_check(site.setup.config.local_meter))
        self._limiter: SiteLimiter | None = None
        # The latest present set-points, and the monotonic time since which they have applied.
        self._present_kw: Mapping[str, float] = {}
        self._changed_ms = clock.get_monotonic_ms()
        # That of the meter's latest snapshot, until a step has used it.
        self._sample_ms: float | None = None
        # The monotonic time since which the meter has shown a power of unknown sign.
        self._unverified_ms: float | None = None

    def add_snapshot(self, snapshot: Snapshot) -> None:
        self._meter.add_snapshot(snapshot)
        self._sample_ms = self._clock.get_monotonic_ms()
        if self._meter.draw_kw is not None or not snapshot.values["power_w"]:
            self._unverified_ms = None
        elif self._unverified_ms is None:
            self._unverified_ms = self._sample_ms

    def run_step(self, controller: Controller, powers_kw: Mapping[str, float | None]) -> None:
        site, config, time_ms = self._site, self._site.setup.config, self._clock.get_time_ms()
        if self._limiter is None:
            limit = config.fallback_limit
            self._limiter = SiteLimiter(
                controller, (-limit.max_supply_kw, limit.max_draw_kw) if limit else None
            )
        is_failing = any(item.code in LEDGER_FAILURE_CODES for item in site.list_district_problems())
        if not self._limiter.is_active(is_failing):
            self._limiter.release_devices(time_ms)
        if (set_points := site.set_points).present_kw != self._present_kw:
            self._present_kw, self._changed_ms = set_points.present_kw, self._clock.get_monotonic_ms()
        sample_ms, self._sample_ms = self._sample_ms, None
        is_settled = sample_ms is not None and sample_ms - self._changed_ms >= 1000 * config.settling_time_s
        if is_settled and self._meter.draw_kw is not None:
            self._limiter.run_step(time_ms, is_failing, set_points, self._meter.draw_kw, powers_kw)

    def list_problems(self) -> list[Problem]:
        since_ms = self._unverified_ms
        if since_ms is not None and self._clock.get_monotonic_ms() - since_ms > MAX_UNVERIFIED_MS:
            return [Problem.from_code(ProblemCode.LOCAL_METER_UNVERIFIED)]
        is_exhausted = self._limiter is not None and self._limiter.is_exhausted
        return [Problem.from_code(ProblemCode.SITE_LIMIT_MISSED)] if is_exhausted else []
