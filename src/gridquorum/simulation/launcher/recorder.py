"""Follows the ledger as a client, times each solve, and writes its schedule."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final

from gridquorum.client import Reader, ReadError, Schedule
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.outcome import Flag, Reason, SolveEnd
from gridquorum.protocol.shared_limit import list_signed_cards
from gridquorum.protocol.units import MARKETS
from gridquorum.simulation import control
from gridquorum.simulation.clock import SimulatedClock
from gridquorum.simulation.launcher.checkpoint import Checkpoint
from gridquorum.simulation.launcher.fleet import Fleet
from gridquorum.simulation.launcher.injector import Injector
from gridquorum.simulation.launcher.meter_feed import MeterFeed
from gridquorum.simulation.launcher.options import RunListener, RunOptions
from gridquorum.simulation.launcher.output import Output
from gridquorum.simulation.launcher.remote import Remote
from gridquorum.simulation.report import (
    FailureReport,
    FlagReport,
    RejectionReport,
    SolveReport,
    convert_to_minute,
    is_sampled,
)

ROW_TIMEOUT_MS: Final = 60_000
# An honest site that resends or is slow causes these.
REDUNDANT_REASONS: Final = (Reason.DUPLICATE, Reason.SUPERSEDED)
# A slow bid that a relay has accepted before its solve ended is in one of the next blocks.
IN_FLIGHT_BLOCK_COUNT: Final = 3
POLL_S: Final = 0.005
READ_RETRY_DELAY_S: Final = 0.1


@dataclass
class _Timing:
    """On the launcher's monotonic clock."""

    start_ms: float = math.inf
    end_ms: float = math.inf
    row_times_ms: dict[int, float] = field(default_factory=dict)
    excused_sites: set[int] = field(default_factory=set)
    first_header: Header | None = None
    target_time_ms: int = 0
    binding_interval: int | None = None


@dataclass
class Recorder:
    genesis: Genesis
    reader: Reader
    fleet: Fleet
    meters: MeterFeed
    injector: Injector
    output: Output
    clock: SimulatedClock
    listener: RunListener
    options: RunOptions
    on_change: Callable[[], None]

    def __post_init__(self) -> None:
        self.header: Header | None = None
        self.solves: list[SolveReport] = []
        self.flags: list[FlagReport] = []
        self._resume_time_ms = 0
        self._solve_end_height: int | None = None
        self.rejection_counts: Counter[tuple[int | None, Reason]] = Counter()
        self._timings: dict[int, _Timing] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._last_task: asyncio.Task[None] | None = None

    @property
    def height(self) -> int:
        return self.header.context.height if self.header else 0

    @property
    def is_solve_open(self) -> bool:
        return self.header is not None and self.header.outcome.open_solve is not None

    @property
    def is_recording(self) -> bool:
        return bool(self._tasks)

    def restore(self, checkpoint: Checkpoint) -> None:
        self.header, self.solves, self.flags = checkpoint.header, checkpoint.solves, checkpoint.flags
        self.rejection_counts.update(
            {(site, Reason(reason)): n for site, reason, n in checkpoint.rejection_counts}
        )
        self._resume_time_ms = checkpoint.resume_time_ms

    def list_rejections(self, is_redundant: bool) -> list[RejectionReport]:
        return [
            RejectionReport(self._get_site_id(site), reason.name.lower(), count)
            for (site, reason), count in self.rejection_counts.items()
            if (reason in REDUNDANT_REASONS) == is_redundant
        ]

    def handle_notification(self, remote: Remote, notification: control.Notification) -> None:
        if isinstance(notification, control.SolveFinalized):
            time_ms = remote.convert_time_ms(notification.monotonic_ms)
            self._record_time(notification.solve, notification.is_end, time_ms)
        elif isinstance(notification, control.SetPointsChanged):
            self.meters.adopt_set_points(notification)
        elif isinstance(notification, control.RowsHeld):
            # A later schedule replaces one whose row a site has not received yet.
            for solve, timing in self._timings.items():
                for site, time_ms in notification.monotonic_ms_by_site.items():
                    if solve <= notification.solve:
                        timing.row_times_ms.setdefault(site, remote.convert_time_ms(time_ms))

    def handle_header(self, header: Header) -> None:
        self.header, outcome, now_ms = header, header.outcome, self.clock.get_monotonic_ms()
        self.rejection_counts.update(
            (item.site, classify_rejection(item.reason, header.context.height, self._solve_end_height))
            for item in outcome.rejections
        )
        self.flags += [self._describe_flag(flag, header.context.height) for flag in outcome.flags]
        schedule = outcome.schedule
        if schedule and schedule.solve in self._timings:
            self._timings[schedule.solve].binding_interval = schedule.binding_interval
        if end := outcome.solve_end:
            self._solve_end_height = header.context.height
            self._record_time(end.solve, True, now_ms)
            self.solves.append(self._describe_solve(end, header))
            self._last_task = asyncio.create_task(self._finish_solve(self.solves[-1], self._last_task))
            self._tasks.add(self._last_task)
            self._last_task.add_done_callback(self._finish_task)
        if solve := outcome.open_solve:
            self._record_time(solve.solve, False, now_ms)
            timing = self._timings[solve.solve]
            timing.first_header = timing.first_header or header
            timing.target_time_ms = solve.target_time_ms
            timing.excused_sites |= self.injector.get_excused_sites()

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _record_time(self, solve: int, is_end: bool, time_ms: float) -> None:
        if solve not in self._timings and self.solves and solve <= self.solves[-1].solve:
            return  # A validator that is catching up.
        timing = self._timings.setdefault(solve, _Timing())
        if is_end:
            timing.end_ms = min(timing.end_ms, time_ms)
        else:
            timing.start_ms = min(timing.start_ms, time_ms)

    def _describe_solve(self, end: SolveEnd, header: Header) -> SolveReport:
        first_header = self._timings[end.solve].first_header
        if first_header is None or first_header.outcome.open_solve is None:
            raise ValueError(f"solve {end.solve} ended at height {header.context.height} without a start")
        failure = (
            None
            if end.failure is None
            else FailureReport(
                end.failure.cause.name.lower(),
                MARKETS[end.failure.market],
                self.output.format_interval(end.failure.interval),
                end.failure.imbalance_w / 1000,
                [self.genesis.sites[site].site_id for site in end.failure.sites],
                end.failure.feeder_name,
            )
        )
        return SolveReport(
            solve=end.solve,
            trigger=end.trigger.name.lower(),
            outcome="failed" if failure else "published",
            round_count=end.round_count,
            submission_count=end.submission_count,
            height=header.context.height,
            max_imbalance_kw=end.max_imbalance_w / 1000,
            start_minute=convert_to_minute(first_header.context.time_ms, self.genesis.first_interval),
            target_minute=convert_to_minute(
                self._timings[end.solve].target_time_ms, self.genesis.first_interval
            ),
            revisions=[revision.name.lower() for revision in end.revisions],
            first_interval_start=self.output.format_interval(first_header.outcome.open_solve.first_interval),
            failure=failure,
            is_interrupted=first_header.context.time_ms < self._resume_time_ms,
        )

    async def _finish_solve(self, report: SolveReport, previous_task: asyncio.Task[None] | None) -> None:
        timing = self._timings[report.solve]
        if not report.is_interrupted:
            end_ms = timing.end_ms if report.failure else await self._wait_for_rows(timing, report)
            report.duration_seconds = round((end_ms - timing.start_ms) / 1000, 4)
        if previous_task:
            await previous_task
        schedule = None if report.failure else await self._write_schedule(report)
        self.listener.handle_solve(report)
        while schedule:
            if timing.binding_interval is not None:
                self.meters.energy.add_schedule(schedule, timing.binding_interval)
                break
            await asyncio.sleep(POLL_S)
        del self._timings[report.solve]

    async def _wait_for_rows(self, timing: _Timing, report: SolveReport) -> float:
        sites = set(range(len(list_signed_cards(self.genesis.sites)))) - timing.excused_sites
        while missing_sites := sites - timing.row_times_ms.keys():
            if (now_ms := self.clock.get_monotonic_ms()) > timing.end_ms + ROW_TIMEOUT_MS:
                report.missing_row_count = len(missing_sites)
                return now_ms
            await asyncio.sleep(POLL_S)
        return max((timing.row_times_ms[site] for site in sites), default=timing.end_ms)

    async def _write_schedule(self, report: SolveReport) -> Schedule:
        schedule = await self._read_schedule(report.height)
        report.held_site_count = sum(row.is_held for row in schedule.rows)
        report.is_certified = schedule.summary.is_certified
        if not is_sampled(report.solve, self.options.sample_spacing):
            return schedule
        await self.output.write_schedule(schedule)
        results = await self.fleet.ask_site_hosts(control.GetDeviceStates(report.solve), control.DeviceStates)
        states = {site: item for result in results.values() for site, item in result.by_site.items()}
        corrections = {site: item for result in results.values() for site, item in result.corrections.items()}
        self.output.write_states(schedule, states, corrections)
        return schedule

    async def _read_schedule(self, height: int) -> Schedule:
        while True:
            # Asking a validator that the launcher itself has stopped would only cost a timeout.
            for slot in sorted(self.fleet.validators, key=lambda slot: bool(slot.faults)):
                try:
                    if (
                        slot.is_available
                        and (result := await self.reader.read_schedule(height, slot.index)).value
                    ):
                        return result.value
                except ReadError:
                    continue
            await asyncio.sleep(READ_RETRY_DELAY_S)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self.fleet.fail(error)
        self.on_change()

    def _get_site_id(self, site: int | None) -> str | None:
        return None if site is None else self.genesis.sites[site].site_id

    def _describe_flag(self, flag: Flag, height: int) -> FlagReport:
        feeder = None if flag.feeder is None else self.genesis.feeders[flag.feeder].feeder
        site_id = self._get_site_id(flag.site)
        return FlagReport(site_id, flag.rule, height, flag.validator, feeder, dict(flag.numbers))


def classify_rejection(reason: Reason, height: int, solve_end_height: int | None) -> Reason:
    """A bid that just misses its solve's last round is as harmless as one that misses any other."""
    is_in_flight = solve_end_height is not None and height - solve_end_height <= IN_FLIGHT_BLOCK_COUNT
    return Reason.SUPERSEDED if reason == Reason.WRONG_SOLVE and is_in_flight else reason
