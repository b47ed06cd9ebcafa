"""Starts and ends a scenario's events."""

import asyncio
from collections.abc import Iterator
from typing import Final

from gridquorum.protocol.blocks import Header
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import MINUTE_MS
from gridquorum.protocol.votes import Committee
from gridquorum.simulation import control
from gridquorum.simulation.clock import SimulatedClock
from gridquorum.simulation.events import Event, LoadStep, SiteAttack, SiteSilent, ValidatorFault
from gridquorum.simulation.history import FaultEnd, FaultStart, History
from gridquorum.simulation.launcher.fleet import Fleet
from gridquorum.simulation.launcher.meter_feed import MeterFeed
from gridquorum.simulation.launcher.options import RunListener
from gridquorum.simulation.physics.meters import list_step_report_delays_ms
from gridquorum.simulation.report import EventReport, convert_to_minute
from gridquorum.simulation.scenario import Scenario
from gridquorum.validator.node import NodeStatus

MAX_NORMAL_LAG_BLOCK_COUNT: Final = 2
RECOVERY_POLL_S: Final = 0.05
# A status costs a site host a pass over its sites.
RECONNECTION_POLL_S: Final = 0.5
LOST_DISK_MODES: Final = ("wipe", "rollback")


def is_voting_at_tip(status: NodeStatus, height: int) -> bool:
    return status.is_serving and status.is_voting and status.height >= height - MAX_NORMAL_LAG_BLOCK_COUNT


def is_caught_up(status: NodeStatus, height: int) -> bool:
    return is_voting_at_tip(status, height) and status.has_history


def check_events(scenario: Scenario, validator_count: int) -> None:
    for number, event in enumerate(scenario.events, start=1):
        location = f"event {number} ({event.type_name})"
        if isinstance(event, ValidatorFault):
            needed_count = max(event.validators) + 1 if event.validators else event.count or 0
            if needed_count > validator_count:
                raise InputError(f"{location} needs {needed_count} validators; the run has {validator_count}")
            listed_count = len(set(event.validators)) if event.validators else needed_count
            if event.mode == "split" and 2 * listed_count > validator_count:
                raise InputError(f"{location}: a split names its smaller side, not {listed_count} validators")


class Injector:
    def __init__(
        self,
        scenario: Scenario,
        committee: Committee,
        fleet: Fleet,
        meters: MeterFeed,
        clock: SimulatedClock,
        listener: RunListener,
        history: History,
        awaits_recovery: bool,
    ) -> None:
        self.reports = [EventReport(event.type_name) for event in scenario.events]
        # The highest view that a header or a validator's status has shown.
        self.view = 0
        # With `awaits_recovery`: the solves that validator faults have skipped; see `_would_exceed_faults`.
        self.skipped_solve_count = self._latest_solve = 0
        self._awaits_recovery = awaits_recovery
        self._step_report_delays_ms = list_step_report_delays_ms(scenario)
        self._lost_disk_events: set[int] = set()
        self._scenario, self._committee, self._fleet = scenario, committee, fleet
        self._meters, self._clock, self._listener = meters, clock, listener
        self._site_indexes = {site.id: index for index, site in enumerate(scenario.sites)}
        self._history = history
        self._height = 0
        self._remaining_solve_counts: dict[int, int] = {}
        self._active: dict[int, Event] = {}
        self._timers: dict[int, asyncio.TimerHandle] = {}
        self._end_times_ms: dict[int, int] = {}
        self._start_times_ms: dict[int, int] = {}
        self._round_triggers: dict[int, tuple[int, int]] = {}
        self._recovery_tasks: set[asyncio.Task[None]] = set()
        self._step_report_times_ms: list[int] = []
        for index, event in enumerate(scenario.events):
            if event.at_minute is None:
                self._round_triggers[index] = (event.at_solve or 0, event.at_round or 0)
            else:
                self._start_times_ms[index] = self._scenario.convert_minute_to_ms(event.at_minute)

    @property
    def will_fault_end_in_wall_time(self) -> bool:
        return any(isinstance(self._active[index], ValidatorFault) for index in self._timers)

    @property
    def will_fault_end_in_simulated_time(self) -> bool:
        return any(isinstance(self._active[index], ValidatorFault) for index in self._end_times_ms)

    def restore(self, reports: list[EventReport], height: int) -> None:
        """Drop the events that have ended. The next `handle_time` starts those that were in force again."""
        self.reports, self._height = reports, height
        for index, report in enumerate(reports):
            if report.start_minute is not None:
                self._round_triggers.pop(index, None)
                self._start_times_ms[index] = self._scenario.convert_minute_to_ms(report.start_minute)
            if report.end_minute is not None:
                del self._start_times_ms[index]

    def list_due_times_ms(self, metered_ms: int) -> Iterator[int]:
        """Yield the simulated times that a skip must not pass, if the meters have run until `metered_ms`."""
        yield from self._start_times_ms.values()
        yield from self._end_times_ms.values()
        yield from (time_ms for time_ms in self._step_report_times_ms if time_ms > metered_ms)

    def get_excused_sites(self) -> set[int]:
        """Return the sites that are not responsive and honest now."""
        events = (event for event in self._active.values() if isinstance(event, SiteSilent | SiteAttack))
        return {self._site_indexes[site_id] for event in events for site_id in event.sites}

    def handle_time(self) -> None:
        """Apply what is due, in order, and each at its exact time as far as the meters can tell."""
        while due := [
            (time_ms, is_start, index)
            for is_start, times_ms in ((False, self._end_times_ms), (True, self._start_times_ms))
            for index, time_ms in times_ms.items()
            if time_ms <= self._clock.get_time_ms()
        ]:
            time_ms, is_start, index = min(due)
            del (self._start_times_ms if is_start else self._end_times_ms)[index]
            event = self._scenario.events[index]
            if is_start and isinstance(event, ValidatorFault) and event.next_solve_round:
                self._round_triggers[index] = (self._latest_solve + 1, event.next_solve_round)
            else:
                (self._start if is_start else self._end)(index, time_ms)

    def handle_header(self, header: Header) -> None:
        self._height, self.view = header.context.height, max(self.view, header.context.view)
        opened, end = header.outcome.open_solve, header.outcome.solve_end
        for index in list(self._remaining_solve_counts) if end and not end.is_retried else ():
            self._remaining_solve_counts[index] -= 1
            if not self._remaining_solve_counts[index]:
                del self._remaining_solve_counts[index]
                self._end(index, self._clock.get_time_ms())
        if opened is not None and opened.solve > self._latest_solve:
            self._latest_solve = opened.solve
            if self._awaits_recovery and self._would_exceed_faults(opened.solve):
                self.skipped_solve_count += 1
                # A site starts its own event in `at_solve`, so that one cannot be postponed.
                self._round_triggers = {
                    index: (solve + isinstance(self._scenario.events[index], ValidatorFault), round_number)
                    for index, (solve, round_number) in self._round_triggers.items()
                }
        for index, (solve, round_number) in list(self._round_triggers.items()):
            is_open = opened is not None and opened.solve == solve and opened.round >= round_number
            # A round is known to be the last only when its block is finalized.
            if is_open or (end is not None and end.solve == solve):
                del self._round_triggers[index]
                self.handle_time()
                self._start(index, self._clock.get_time_ms())

    async def wait_for_recoveries(self, timeout_s: float) -> None:
        if self._recovery_tasks:
            await asyncio.wait(self._recovery_tasks, timeout=timeout_s)

    def close(self) -> None:
        """Leave the faults as they are, and change nothing more."""
        for timer in self._timers.values():
            timer.cancel()
        for task in self._recovery_tasks:
            task.cancel()
        self._round_triggers.clear()
        self._remaining_solve_counts.clear()

    def _would_exceed_faults(self, solve: int) -> bool:
        """Whether `solve` would make validators unavailable or dishonest while others still lack their votes.

        Drift opens solves without a skip of time, and that halt would outlast a fault that ends with its
        solve. More lost disks are never postponed, since the ledger must resume after them.
        """
        events = (
            self._scenario.events[index] for index, key in self._round_triggers.items() if key[0] == solve
        )
        return bool(self._lost_disk_events) and any(
            isinstance(event, ValidatorFault) and (event.mode not in LOST_DISK_MODES or event.duration_solves)
            for event in events
        )

    def _start(self, index: int, time_ms: int) -> None:
        event = self._active[index] = self._scenario.events[index]
        report = self.reports[index]
        report.fired, report.start_height = True, self._height
        report.start_minute = convert_to_minute(time_ms, self._scenario.start_interval)
        sites = tuple(self._site_indexes[site_id] for site_id in event.sites)
        mode, phase = event.mode if isinstance(event, SiteAttack | ValidatorFault) else event.type_name, None
        if isinstance(event, ValidatorFault):
            report.validators, phase = self._select_validators(event), event.phase
            request = control.StartFault(index, mode, sites, tuple(report.validators), phase)
            for validator in report.validators:
                self._fleet.validators[validator].start_fault(request)
            if event.mode in LOST_DISK_MODES:
                self._lost_disk_events.add(index)
            if event.duration_solves is not None:
                self._remaining_solve_counts[index] = event.duration_solves
        else:
            self._notify_sites(control.StartEvent(index), time_ms)
            self._meters.physics.start_event(event)
        history = self._history
        height = self._height if isinstance(event, SiteAttack) and event.at_minute is None else 0
        history.add(
            FaultStart(history.get_time_ms(), index, mode, report.validators, sites, bool(phase), height)
        )
        self._await_step_reports(event, time_ms)
        if event.duration_minutes is not None:
            self._end_times_ms[index] = time_ms + round(event.duration_minutes * MINUTE_MS)
        elif event.duration_seconds is not None:
            loop = asyncio.get_running_loop()
            self._timers[index] = loop.call_later(event.duration_seconds, self._end_on_timer, index)
        report.description = _describe_event(event, report)
        self._listener.handle_message(f"started: {report.description}")

    def _end_on_timer(self, index: int) -> None:
        del self._timers[index]
        self.handle_time()
        self._end(index, self._clock.get_time_ms())

    def _end(self, index: int, time_ms: int) -> None:
        event, report = self._active.pop(index), self.reports[index]
        report.end_minute = convert_to_minute(time_ms, self._scenario.start_interval)
        report.end_height = self._height
        self._history.add(FaultEnd(self._history.get_time_ms(), index))
        if isinstance(event, ValidatorFault):
            slots = [self._fleet.validators[validator] for validator in report.validators]
            report.struck_validators = [slot.index for slot in slots if index in slot.struck_events]
            for slot in slots:
                slot.end_fault(index)
            recovery = asyncio.create_task(self._time_recovery(report))
            recovery.add_done_callback(lambda _: self._lost_disk_events.discard(index))
            for task in (recovery, asyncio.create_task(self._time_reconnection(report, recovery))):
                self._recovery_tasks.add(task)
                task.add_done_callback(self._recovery_tasks.discard)
        else:
            self._notify_sites(control.EndEvent(index), time_ms)
            self._meters.physics.end_event(event)
            self._await_step_reports(event, time_ms)
        self._listener.handle_message(f"ended: {_describe_event(event, report)}")

    def _await_step_reports(self, event: Event, time_ms: int) -> None:
        """A skip past the readings that follow a step's start or end would delay its solve."""
        if isinstance(event, LoadStep):
            pending_ms = [report_ms for report_ms in self._step_report_times_ms if report_ms > time_ms]
            self._step_report_times_ms = pending_ms + [
                time_ms + delay for delay in self._step_report_delays_ms
            ]

    async def _time_recovery(self, report: EventReport) -> None:
        start_ms, waiting = self._clock.get_monotonic_ms(), set(report.validators)
        non_voting = set(waiting)
        while waiting:
            await asyncio.sleep(RECOVERY_POLL_S)
            if any(self._fleet.validators[index].faults for index in waiting):
                return
            height, statuses = self._height, await self._fleet.get_node_statuses()
            waiting -= {index for index, status in statuses.items() if is_caught_up(status, height)}
            non_voting -= {index for index, status in statuses.items() if is_voting_at_tip(status, height)}
            if not non_voting and report.voting_seconds is None:
                report.voting_seconds = round((self._clock.get_monotonic_ms() - start_ms) / 1000, 3)
        report.recovery_seconds = round((self._clock.get_monotonic_ms() - start_ms) / 1000, 3)

    async def _time_reconnection(self, report: EventReport, recovery: asyncio.Task[None]) -> None:
        start_ms = self._clock.get_monotonic_ms()
        while report.voting_seconds is None and not recovery.done():
            await asyncio.sleep(RECOVERY_POLL_S)
        while not any(self._fleet.validators[index].faults for index in report.validators):
            hosts = await self._fleet.ask_site_hosts(control.GetStatus(), control.SiteHostStatus)
            if all(host.unconnected_validators.isdisjoint(report.validators) for host in hosts.values()):
                report.reconnection_seconds = round((self._clock.get_monotonic_ms() - start_ms) / 1000, 3)
                return
            await asyncio.sleep(RECONNECTION_POLL_S)

    def _notify_sites(self, request: control.Message, time_ms: int) -> None:
        for remote in self._fleet.site_hosts.values():
            remote.request(request)
        self._meters.advance(time_ms)

    def _select_validators(self, event: ValidatorFault) -> list[int]:
        if event.validators is not None:
            return sorted(set(event.validators))
        size, leader = self._committee.size, self._committee.get_leader(self.view)
        order = [(leader + (event.leader_offset or 0) + offset) % size for offset in range(size)]
        # A validator that is already down does not lead, so it comes last.
        return sorted(order, key=lambda index: not self._fleet.validators[index].is_available)[: event.count]


def _describe_event(event: Event, report: EventReport) -> str:
    if isinstance(event, ValidatorFault):
        return f"{event.mode} of validator {', '.join(map(str, report.validators))}"
    target = event.sites[0] if len(event.sites) == 1 else f"{len(event.sites)} sites"
    if isinstance(event, LoadStep):
        return f"load_step of {event.delta_kw * len(event.sites):,.0f} kW at {target}"
    return f"{event.type_name} at {target}"
