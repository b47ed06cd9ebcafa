"""Runs a scenario from start-up to its report."""

import asyncio
import contextlib
import os
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any, Final

import uvloop
from msgspec import structs

from gridquorum.client import Observer, Reader, Verifier
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.keys import SEED_SIZE
from gridquorum.protocol.units import INTERVAL_MS, MARKETS
from gridquorum.simulation import control
from gridquorum.simulation.clock import SimulatedClock
from gridquorum.simulation.errors import SimulationError
from gridquorum.simulation.events import ValidatorFault
from gridquorum.simulation.founding import District
from gridquorum.simulation.history import History
from gridquorum.simulation.launcher.checkpoint import Checkpoint, read_checkpoint
from gridquorum.simulation.launcher.checkpointer import Checkpointer
from gridquorum.simulation.launcher.fleet import Fleet
from gridquorum.simulation.launcher.history_recorder import HistoryRecorder
from gridquorum.simulation.launcher.injector import Injector, check_events
from gridquorum.simulation.launcher.meter_feed import MeterFeed
from gridquorum.simulation.launcher.options import RunListener, RunOptions
from gridquorum.simulation.launcher.output import Output, mark_launcher_running
from gridquorum.simulation.launcher.pacer import Pacer, compute_end_time_ms
from gridquorum.simulation.launcher.recorder import Recorder
from gridquorum.simulation.launcher.replicas import compare_replicas
from gridquorum.simulation.launcher.savings import compute_savings
from gridquorum.simulation.report import (
    BillsReport,
    HaltReport,
    ProcessUsage,
    Report,
    ValidatorReport,
    convert_to_minute,
)
from gridquorum.simulation.scenario import Scenario

# The clock starts this long before the interval of the first solve, so that start-up cannot overrun it.
START_UP_TIMEOUT_MS: Final = 300_000
START_UP_POLL_S: Final = 0.02


def run_simulation(scenario: Scenario, options: RunOptions, listener: RunListener) -> Report:
    """Write the output directory and return the report. No process that was started survives the call.

    Raises InputError before anything starts, and SimulationError if a process dies.
    """
    check_events(scenario, options.validator_count)
    end_time_ms = compute_end_time_ms(scenario, options.minute_count)
    output = Output(options.output_directory, scenario)
    checkpoint = read_checkpoint(options.output_directory) if options.resumes else None
    if checkpoint is None:
        output.claim_directory()
    with mark_launcher_running(options.output_directory):
        return uvloop.run(_Run(scenario, options, listener, output, end_time_ms, checkpoint).supervise())


class _Run:
    def __init__(
        self,
        scenario: Scenario,
        options: RunOptions,
        listener: RunListener,
        output: Output,
        end_time_ms: float,
        checkpoint: Checkpoint | None,
    ) -> None:
        self._scenario, self._options, self._listener = scenario, options, listener
        self._output, self._end_time_ms = output, end_time_ms
        self._checkpoint = checkpoint
        self._secret_seed = checkpoint.secret_seed if checkpoint else os.urandom(SEED_SIZE)
        self._usage_hour = 0
        self._clock = SimulatedClock()
        self._start_ms = self._clock.get_monotonic_ms()
        self._changed = asyncio.Event()
        self._history = History()
        self._history_recorder: HistoryRecorder | None = None
        # Closes whatever follows or feeds the ledger.
        self._clients = contextlib.ExitStack()

    async def supervise(self) -> Report:
        self._fleet = fleet = Fleet(self._options, self._clock)
        asyncio.get_running_loop().set_exception_handler(self._handle_exception)
        task = asyncio.create_task(self._run())
        try:
            outcomes: list[asyncio.Future[Any]] = [task, fleet.failure]
            await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
            if fleet.failure.done():
                fleet.failure.result()
            return task.result()
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
            self._clients.close()
            if self._history_recorder:
                self._history_recorder.close()
            await fleet.close()

    async def _run(self) -> Report:
        scenario, options, fleet = self._scenario, self._options, self._fleet
        if options.workers:
            self._listener.handle_message("waiting for the workers")
        await fleet.wait_for_workers()
        checkpoint, first_solve_ms = self._checkpoint, (scenario.start_interval - 1) * INTERVAL_MS
        self._clock.set_time(
            checkpoint.resume_time_ms if checkpoint else first_solve_ms - START_UP_TIMEOUT_MS
        )
        self._start_up_deadline_ms = self._clock.get_time_ms() + START_UP_TIMEOUT_MS
        district = await fleet.start_district(scenario, self._secret_seed, checkpoint)
        if checkpoint is None:
            self._output.write_keys(district.keys)
            self._output.write_genesis(district.genesis)
        else:
            self._output.remove_report()
        await self._wait_for(self._list_unready_processes, "the validators to connect")
        if options.records_history:
            self._history_recorder = HistoryRecorder(options.output_directory, district, fleet, self._history)
        pacer = self._connect_clients(district)
        fleet.send_site_clocks()
        if checkpoint is None:
            await self._prepare_first_solve()
        else:
            # The events that were in force start again next, and a crash would stall the sites' start-up.
            await self._wait_for(
                partial(self._list_unready_sites, needs_fallbacks=False), "the sites to connect"
            )
        self._listener.handle_message(
            f"{options.validator_count} validators, and {len(scenario.sites):,} sites in "
            f"{fleet.site_host_count} processes, were ready after {self._get_wall_seconds():.1f} s"
        )
        self._listener.handle_district(district)
        try:
            async with asyncio.timeout(options.timeout_s):
                halt = await pacer.run()
        except TimeoutError:
            halt = HaltReport(f"the run exceeded its timeout of {options.timeout_s} s", False)
        if halt is None:
            await self._injector.wait_for_recoveries(options.reconnection_timeout_s)
            await fleet.stop_time()
            # Otherwise a run that extends this one would take its last solve for an interrupted one.
            await self._checkpointer.save(self._clock.get_time_ms(), is_idle=True)
        self._clients.close()
        if self._history_recorder:
            await self._history_recorder.stop_clients()
        report = await self._create_report(halt)
        if self._history_recorder:
            await self._history_recorder.record_ledger()
        self._output.write_report(report)
        return report

    async def _prepare_first_solve(self) -> None:
        await self._wait_for(
            partial(self._list_unready_sites, needs_fallbacks=True),
            "the sites to connect and to save their fallbacks",
        )
        # The pacer waits for the feeders' restrictions, so the first solve has them.
        self._meters.advance(self._clock.get_time_ms())
        events, slots = self._scenario.events, self._fleet.validators
        if any(isinstance(event, ValidatorFault) and event.mode == "rollback" for event in events):
            await asyncio.wait([slot.worker.request(control.CopyDisk(slot.index)) for slot in slots])

    def _connect_clients(self, district: District) -> Pacer:
        genesis, fleet, clock, wake = district.genesis, self._fleet, self._clock, self._changed.set
        verifier, key = Verifier(genesis), district.keys.auditor
        committee, reader = verifier.committee, Reader(verifier, key)
        period_ms = self._options.reading_period_ms
        self._meters = meters = MeterFeed(self._scenario, district, verifier, wake, self._history, period_ms)
        self._injector = injector = Injector(
            self._scenario,
            committee,
            fleet,
            meters,
            clock,
            self._listener,
            self._history,
            self._options.awaits_recovery,
        )
        self._recorder = recorder = Recorder(
            genesis, reader, fleet, meters, injector, self._output, clock, self._listener, self._options, wake
        )
        self._checkpointer = Checkpointer(self._options.output_directory, self._secret_seed, recorder)
        if self._checkpoint:
            self._checkpointer.restore(self._checkpoint)
        fleet.on_notification = recorder.handle_notification
        self._observer = Observer(verifier, key, self._handle_header, first_height=recorder.height + 1)
        for client in (reader, meters, injector, recorder, self._observer):
            self._clients.callback(client.close)
        return Pacer(
            self._options,
            self._end_time_ms,
            committee,
            fleet,
            meters,
            injector,
            recorder,
            clock,
            self._changed,
            self._prepare_skip,
        )

    async def _prepare_skip(self, time_ms: int, is_idle: bool) -> None:
        await self._checkpointer.save(time_ms, is_idle)
        minute = convert_to_minute(self._clock.get_time_ms(), self._scenario.start_interval)
        if is_idle and minute // 60 >= self._usage_hour:
            self._usage_hour = int(minute // 60) + 1
            self._listener.handle_usage(minute, *await self._measure_usage())

    async def _measure_usage(self) -> tuple[list[ProcessUsage], list[ProcessUsage]]:
        validators = await self._fleet.ask_validators(control.GetUsage(), control.Usage)
        site_hosts = await self._fleet.ask_site_hosts(control.GetUsage(), control.Usage)
        return _list_usage(validators), _list_usage(site_hosts)

    def _handle_header(self, header: Header) -> None:
        if self._history_recorder:
            self._history_recorder.handle_header(header)
        solve_count = self._options.solve_count
        if (
            header.outcome.solve_end
            and solve_count is not None
            and len(self._recorder.solves) - self._injector.skipped_solve_count >= solve_count
        ):
            return  # The ledger went on to another solve while the run's last one was being recorded.
        self._injector.handle_header(header)
        self._recorder.handle_header(header)
        self._listener.handle_header(header)
        self._changed.set()

    async def _wait_for(self, list_missing: Callable[[], Awaitable[list[str]]], description: str) -> None:
        """`list_missing` describes what is not ready yet."""
        while missing := await list_missing():
            if self._clock.get_time_ms() >= self._start_up_deadline_ms:
                timeout_s = START_UP_TIMEOUT_MS // 1000
                raise SimulationError(f"waited {timeout_s} s for {description}: {'; '.join(missing)}")
            await asyncio.sleep(START_UP_POLL_S)

    async def _list_unready_processes(self) -> list[str]:
        fleet, count = self._fleet, self._options.validator_count
        ready = {
            index
            for index, status in (await fleet.get_node_statuses()).items()
            if status.is_serving and status.connected_peer_count == count - 1
        }
        unready, host_count = sorted(set(range(count)) - ready), fleet.site_host_count - len(fleet.site_hosts)
        missing = [f"validators {unready} do not serve, or lack a peer"] if unready else []
        return missing + [f"{host_count} site hosts have not started"] * bool(host_count)

    async def _list_unready_sites(self, needs_fallbacks: bool) -> list[str]:
        statuses = (await self._fleet.ask_site_hosts(control.GetStatus(), control.SiteHostStatus)).values()
        missing = []
        if site_count := sum(status.unconnected_site_count for status in statuses):
            validators = sorted(set[int]().union(*(status.unconnected_validators for status in statuses)))
            missing.append(f"{site_count} sites lack connections, to validators {validators}")
        if needs_fallbacks and (entry_count := sum(status.pending_count for status in statuses)):
            missing.append(f"{entry_count} entries have no receipt")
        if needs_fallbacks and not (self._meters.is_connected and self._observer.links.relay is not None):
            missing.append("the launcher's meters or its observer have no relay")
        return missing

    async def _create_report(self, halt: HaltReport | None) -> Report:
        fleet, recorder, time_ms = self._fleet, self._recorder, self._clock.get_time_ms()
        validator_usage, site_host_usage = await self._measure_usage()
        spacing = self._options.sample_spacing
        height_spacing = self._options.replica_spacing or spacing
        height_count = -(-recorder.height // height_spacing)
        self._listener.handle_message(f"comparing the replicas at {height_count:,} heights")
        validators, are_identical = await compare_replicas(
            fleet, recorder.header, halt is not None, height_spacing, len(self._scenario.sites)
        )
        self._meters.energy.close_intervals(time_ms // INTERVAL_MS, self._output)
        savings = (
            await compute_savings(self._scenario, fleet, time_ms) if self._options.reports_savings else None
        )
        bills = await self._write_bills(validators) if self._options.reports_bills else None
        return Report(
            site_count=len(self._scenario.sites),
            validator_count=self._options.validator_count,
            solves=recorder.solves,
            events=self._injector.reports,
            rejections=recorder.list_rejections(is_redundant=False),
            redundant_entries=recorder.list_rejections(is_redundant=True),
            flags=recorder.flags,
            validators=validators,
            replicas_identical=are_identical,
            halt=halt,
            intervals=self._meters.energy.intervals,
            balancing_account=_describe_account(recorder.header),
            validator_usage=validator_usage,
            site_host_usage=site_host_usage,
            simulated_minutes=convert_to_minute(time_ms, self._scenario.start_interval),
            wall_seconds=round(self._get_wall_seconds(), 3),
            sample_spacing=spacing,
            broken_set_point_count=self._meters.broken_set_point_count,
            savings=savings,
            bills=bills,
        )

    async def _write_bills(self, validators: list[ValidatorReport]) -> BillsReport | None:
        """Ask the running honest `validators` in turn, since one that was wiped may lack the earlier days."""
        for validator in validators:
            remote = self._fleet.validators[validator.index].remote
            if remote and isinstance(result := await remote.request(control.GetBills()), control.Bills):
                return self._output.write_bills(result.days)
        return None

    def _get_wall_seconds(self) -> float:
        return (self._clock.get_monotonic_ms() - self._start_ms) / 1000

    def _handle_exception(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "exception" in context:
            self._fleet.fail(context["exception"])
        else:
            loop.default_exception_handler(context)


def _list_usage(usages: Mapping[int, control.Usage]) -> list[ProcessUsage]:
    return [ProcessUsage(index, **structs.asdict(usages[index])) for index in sorted(usages)]


def _describe_account(header: Header | None) -> dict[str, dict[str, float]]:
    return {
        market: account.convert_to_kwh()
        for market, account in zip(MARKETS, header.outcome.drift if header else (), strict=False)
    }
