"""Decides when simulated time is skipped, and when the run ends."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import Final

from gridquorum.meter.policy import POWER_SPAN_MS
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MINUTE_MS
from gridquorum.protocol.votes import Committee
from gridquorum.simulation import control
from gridquorum.simulation.clock import SimulatedClock
from gridquorum.simulation.launcher.fleet import Fleet
from gridquorum.simulation.launcher.injector import Injector, is_caught_up
from gridquorum.simulation.launcher.meter_feed import MeterFeed
from gridquorum.simulation.launcher.options import RunOptions
from gridquorum.simulation.launcher.recorder import Recorder
from gridquorum.simulation.report import HaltReport
from gridquorum.simulation.scenario import Scenario
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from gridquorum.validator.node import NodeStatus

# Within the validators' tolerance for a block's time, so it is safe while a block is in flight.
BACKLOG_STEP_MS: Final = MAX_CLOCK_SKEW_MS * 3 // 4
POLL_S: Final = 0.05
# On a slow machine a new reading is due before each block is final. After these blocks, new ones wait.
MAX_UNDRAINED_BLOCK_COUNT: Final = 3
RECOVERY_TIMEOUT_MS: Final = 10_000
# How long without a block counts as a halt: if the events leave no quorum, and if they do.
EVENT_HALT_TIMEOUT_MS: Final = 1000
HALT_TIMEOUT_MS: Final = 30_000
# A halt that no event explains may be a fault from outside, such as a machine that is rebooting.
PERMANENT_HALT_TIMEOUT_MS: Final = 120_000
# A run stops this long before a roll that its profiles do not cover.
COVERAGE_MARGIN_MS: Final = 30_000


def compute_end_time_ms(scenario: Scenario, minute_count: float | None) -> float:
    """Return when the run ends at the latest. Raise InputError if the profiles end too early."""
    start_ms = scenario.start_interval * INTERVAL_MS
    uncovered_ms = (scenario.end_interval - HORIZON) * INTERVAL_MS if scenario.end_interval else float("inf")
    if minute_count is not None and start_ms + minute_count * MINUTE_MS > uncovered_ms:
        raise InputError(
            f"the profiles cover the plans of {(uncovered_ms - start_ms) / MINUTE_MS:g} simulated minutes, "
            f"but the run is to last {minute_count:g}"
        )
    end_ms = float("inf") if minute_count is None else start_ms + minute_count * MINUTE_MS
    return min(end_ms, uncovered_ms - COVERAGE_MARGIN_MS)


@dataclass
class Pacer:
    options: RunOptions
    end_time_ms: float
    committee: Committee
    fleet: Fleet
    meters: MeterFeed
    injector: Injector
    recorder: Recorder
    clock: SimulatedClock
    # Set when a block is finalized, the meters' readings are saved, or a solve is recorded.
    changed: asyncio.Event
    # Awaited with the target time, and whether the district is idle.
    before_skip: Callable[[int, bool], Awaitable[None]]

    def __post_init__(self) -> None:
        self._progress = (-1, -1)
        self._progress_ms = 0.0
        # Of the latest solve, backlog or skip.
        self._busy_height = self.recorder.height
        self._recovery_start_ms: float | None = None

    async def run(self) -> HaltReport | None:
        """Return when the run is complete, or with the reason why the ledger will not resume."""
        while not self._has_all_solves():
            self.changed.clear()
            self.injector.handle_time()
            if self.recorder.is_solve_open or self.meters.has_backlog:
                self._busy_height = self.recorder.height
            if not self._is_idle():
                if self.recorder.height <= self._busy_height + MAX_UNDRAINED_BLOCK_COUNT:
                    self.meters.advance(self.clock.get_time_ms())
            elif (due_time_ms := await self._find_due_time_ms()) is not None:
                if self.clock.get_time_ms() >= self.end_time_ms:
                    return None
                await self._skip(min(due_time_ms, self.clock.get_time_ms() + self.options.max_step_ms))
                continue
            if halt := await self._handle_stall():
                return halt
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.changed.wait(), POLL_S)
        return None

    def _has_all_solves(self) -> bool:
        solve_count = self.options.solve_count
        is_reached = (
            solve_count is not None
            and len(self.recorder.solves) - self.injector.skipped_solve_count >= solve_count
        )
        return is_reached and not self.recorder.is_recording

    def _is_idle(self) -> bool:
        return not (self.recorder.is_solve_open or self.recorder.is_recording or self.meters.unsaved_count)

    async def _find_due_time_ms(self) -> int | None:
        """Return when the market next needs a block, or None unless the whole district is idle."""
        hosts = await self.fleet.ask_site_hosts(control.GetStatus(), control.SiteHostStatus)
        if any(host.pending_count for host in hosts.values()):
            return None
        statuses = await self.fleet.ask_validators(control.GetStatus(), control.ValidatorStatus)
        nodes = {index: status.node for index, status in statuses.items()}
        latest = max(statuses.values(), key=lambda status: status.node.height, default=None)
        if latest is None or self._is_recovery_awaited(nodes, latest.node.height):
            return None
        self.injector.view = max(self.injector.view, *(node.view for node in nodes.values()))
        is_idle = latest.node.height == self.recorder.height and self._is_idle()
        return latest.due_time_ms if is_idle and latest.due_time_ms > self.clock.get_time_ms() else None

    def _is_recovery_awaited(self, statuses: Mapping[int, NodeStatus], height: int) -> bool:
        """Skipped minutes would have let a returning validator reconnect and catch up, so wait for that."""
        now_ms, is_strict = self.clock.get_monotonic_ms(), self.options.awaits_recovery
        if is_strict and self.injector.will_fault_end_in_wall_time:
            return True
        healthy = [
            slot.index for slot in self.fleet.validators if not slot.faults and slot.worker.is_connected
        ]
        if all(
            (status := statuses.get(index))
            and is_caught_up(status, height)
            and status.connected_peer_count >= len(healthy) - 1
            for index in healthy
        ):
            self._recovery_start_ms = None
            return False
        self._recovery_start_ms = self._recovery_start_ms or now_ms
        return is_strict or now_ms - self._recovery_start_ms < RECOVERY_TIMEOUT_MS

    async def _skip(self, limit_ms: float, unchecked_ms: int = 0) -> None:
        """Do not stop for a boundary's readings within the next `unchecked_ms`."""
        # A roll awaits the meters' readings after its boundary, and a longer skip would open it without them.
        earliest_ms = self.meters.time_ms + unchecked_ms
        reading_ms = earliest_ms + INTERVAL_MS - (earliest_ms - POWER_SPAN_MS) % INTERVAL_MS
        due_times_ms = self.injector.list_due_times_ms(self.meters.time_ms)
        time_ms = int(min([limit_ms, reading_ms, self.end_time_ms, *due_times_ms]))
        # That time may have passed while the meters waited for their receipts.
        if time_ms > self.clock.get_time_ms():
            await self.before_skip(time_ms, self._is_idle())
            await self.fleet.set_time(time_ms)
        self.injector.handle_time()
        self.meters.advance(self.clock.get_time_ms())
        self._progress_ms, self._busy_height = self.clock.get_monotonic_ms(), self.recorder.height

    async def _handle_stall(self) -> HaltReport | None:
        now_ms, quorum = self.clock.get_monotonic_ms(), self.committee.quorum
        available_count = sum(slot.is_available for slot in self.fleet.validators)
        if self._progress != (self.recorder.height, available_count):
            self._progress, self._progress_ms = (self.recorder.height, available_count), now_ms
        stall_ms, is_caused_by_events = now_ms - self._progress_ms, available_count < quorum
        if stall_ms < (EVENT_HALT_TIMEOUT_MS if is_caused_by_events else HALT_TIMEOUT_MS):
            await self._speed_up_backlog()
            return None
        if self.injector.will_fault_end_in_wall_time:
            return None
        if self.injector.will_fault_end_in_simulated_time and self.clock.get_time_ms() < self.end_time_ms:
            # A halt has no rolls, so it can use a `max_step_ms` of several intervals.
            await self._skip(self.end_time_ms, max(self.options.max_step_ms - INTERVAL_MS, 0))
            return None
        if not is_caused_by_events and stall_ms < PERMANENT_HALT_TIMEOUT_MS:
            return None
        cause = f"no block was finalized for {stall_ms / 1000:.0f} s"
        if is_caused_by_events:
            cause = (
                f"{available_count} of {self.committee.size} validators are available, a quorum is {quorum}, "
                "and no fault ends within the run"
            )
        return HaltReport(
            f"the ledger is halted at height {self.recorder.height}: {cause}", is_caused_by_events
        )

    async def _speed_up_backlog(self) -> None:
        """After a halt, each meter saves one reading per block, and block time limits idle blocks."""
        header = self.recorder.header
        if header and not self.recorder.is_solve_open and self.meters.has_backlog:
            await self.fleet.set_time(header.context.time_ms + BACKLOG_STEP_MS)
