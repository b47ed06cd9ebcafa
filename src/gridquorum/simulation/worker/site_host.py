"""A process that runs many sites' agents, each with its own key and connections."""

import asyncio
import gc
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import Final

from gridquorum.client import Reader, VerifiedRow, Verifier
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation import control
from gridquorum.simulation.channel import Address
from gridquorum.simulation.events import Event, ValidatorFault
from gridquorum.simulation.history import History, RowAccepted
from gridquorum.simulation.site_setup import SiteHostSetup
from gridquorum.simulation.worker.controlled import ControlledProcess, measure_usage
from gridquorum.simulation.worker.replica_hash import hash_replica
from gridquorum.simulation.worker.simulated_site import RecordingCore, SimulatedSite
from gridquorum.site.agent import FALLBACK_DELAY_S
from gridquorum.site.agent_store import FileSolveStore

AUDIT_READ_TIMEOUT_S: Final = 30.0
TIMER_MARGIN_S: Final = 0.005
HISTORY_DELAY_S: Final = 0.5


def run_process(launcher: Address, start: control.StartSiteHost, directory: Path) -> None:
    SiteHost(start, directory).run(launcher)


class SiteHost(ControlledProcess):
    def __init__(self, start: control.StartSiteHost, directory: Path) -> None:
        super().__init__(control.ProcessHello(control.Role.SITES, start.index, 0))
        self._setup = setup = decode(start.setup, SiteHostSetup)
        self._verifier = Verifier(setup.genesis)
        self._sites: list[SimulatedSite] = []
        self._held_rows: defaultdict[int, dict[int, float]] = defaultdict(dict)
        self._fallback_time_s = 0.0
        self._history = History()
        self._history_chunks: list[bytes] = []
        forecast = setup.create_forecast()
        directory.mkdir(exist_ok=True)
        self._cores = [
            RecordingCore(
                setup.genesis,
                site.index,
                SigningKey(site.bidding_seed),
                setup.create_planner(site, forecast),
                setup.start_interval,
                (FileSolveStore.create if site.states is None else FileSolveStore)(
                    directory / f"site-{site.index:04}.solve"
                ),
                self.clock,
            )
            for site in setup.sites
        ]

    async def run_service(self) -> None:
        events_by_site_id: defaultdict[str, dict[int, Event]] = defaultdict(dict)
        for index, event in enumerate(self._setup.events):
            for site_id in () if isinstance(event, ValidatorFault) else event.sites:
                events_by_site_id[site_id][index] = event
        for core in self._cores:
            events = events_by_site_id[core.planner.specification.id]
            callbacks = partial(self._record_row, core.site), self._record_adoption
            site = SimulatedSite(core, self._verifier, *callbacks, events, self._setup.seed, self._history)
            self._sites.append(site)
        gc.freeze()

    async def handle_request(self, request: control.ProcessRequest) -> control.Result:
        interval = self.clock.get_time_ms() // INTERVAL_MS
        match request:
            case control.StartEvent():
                for site in self._sites:
                    site.start_event(request.event, interval)
            case control.EndEvent():
                for site in self._sites:
                    site.end_event(request.event, interval)
            case control.GetStatus():
                # Agents queue a new fallback shortly after they start or adopt a row.
                await asyncio.sleep(self._fallback_time_s - asyncio.get_running_loop().time())
                clients = [site.client for site in self._sites]
                return control.SiteHostStatus(
                    sum(len(client.links.connections) < client.links.width for client in clients),
                    sum(client.outbox.queued_count for client in clients),
                )
            case control.GetUsage():
                return measure_usage()
            case control.StartHistory():
                self._history.start(request.offset_ms, self._buffer_history)
            case control.StopHistory():
                self._history.stop()
                self._send_history()
                return measure_usage()
            case control.GetDeviceStates():
                states = {core.site: core.describe_states(request.solve) for core in self._cores}
                return control.DeviceStates({site: item for site, item in states.items() if item is not None})
            case control.GetPlannerStates():
                by_site = {core.site: core.planner.project_states(request.interval) for core in self._cores}
                return control.ProjectedStates(by_site)
            case control.HashReplica():
                reader = Reader(self._verifier, SigningKey(self._setup.auditor_seed), AUDIT_READ_TIMEOUT_S)
                try:
                    return await hash_replica(reader, request)
                finally:
                    reader.close()
        return None

    def _buffer_history(self, data: bytes) -> None:
        if not self._history_chunks:
            asyncio.get_running_loop().call_later(HISTORY_DELAY_S, self._send_history)
        self._history_chunks.append(data)

    def _send_history(self) -> None:
        self.notify(control.HistoryRecords(b"".join(self._history_chunks)))
        self._history_chunks.clear()

    def _record_row(self, site: int, row: VerifiedRow) -> None:
        if self._history.is_recording:
            position = row.header.context.height, row.header.digest
            self._history.add(RowAccepted(self._history.get_time_ms(), site, *position, encode(row.row)))
        if schedule := row.header.outcome.schedule:
            if not self._held_rows:
                asyncio.get_running_loop().call_soon(self._report_rows)
            self._held_rows[schedule.solve][site] = self.clock.get_monotonic_ms()

    def _record_adoption(self, row: VerifiedRow) -> None:
        self._fallback_time_s = asyncio.get_running_loop().time() + FALLBACK_DELAY_S + TIMER_MARGIN_S

    def _report_rows(self) -> None:
        for solve, times_ms in self._held_rows.items():
            self.notify(control.RowsHeld(solve, times_ms))
        self._held_rows.clear()
