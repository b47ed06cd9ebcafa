"""A process that runs many sites' agents, each with its own key and connections.

They share the certificate checks and the sync of a solve's number: a real site has its own CPU and disk.
"""

import asyncio
import fcntl
import logging
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final

import numpy as np

from gridquorum.client import Reader, VerifiedRow, Verifier
from gridquorum.client.links import SITES_PER_KEEPALIVE_SECOND
from gridquorum.common.runtime import tune_runtime
from gridquorum.kernels import load_kernels
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.keys import SigningKey
from gridquorum.simulation import control
from gridquorum.simulation.channel import Address
from gridquorum.simulation.events import Event, ValidatorFault
from gridquorum.simulation.history import History, RowAccepted
from gridquorum.simulation.simulated_core import SimulatedCore, create_controller, project_fleet_energies
from gridquorum.simulation.site_setup import SiteHostSetup
from gridquorum.simulation.worker.controlled import ControlledProcess, measure_usage
from gridquorum.simulation.worker.replica_hash import hash_replica
from gridquorum.simulation.worker.simulated_site import SimulatedSite
from gridquorum.site.agent import PREPARATION_DELAY_S, SiteAgent
from gridquorum.site.agent_store import FileSolveStore, SolveRecorder
from gridquorum.site.savings import DayPlan, compare_costs, create_day_plan, get_day_number
from gridquorum.site.scipy_loading import load_scipy
from gridquorum.validator.limits import Limits

AUDIT_READ_TIMEOUT_S: Final = 30.0
TIMER_MARGIN_S: Final = 0.005
HISTORY_DELAY_S: Final = 0.5
POLL_S: Final = 1.0
# More handshakes at once delay each other past their timeouts, and are then repeated.
MAX_CONNECTING_SITE_COUNT: Final = 4
CONNECTION_POLL_S: Final = 0.01
CONNECTION_POLL_COUNT: Final = 100

# Before the worker forks, so that its processes share those pages.
load_scipy()


def run_process(launcher: Address, start: control.StartSiteHost, directory: Path) -> None:
    load_kernels()
    # One line per site and solve would take 2% of the process's time.
    logging.getLogger(SiteAgent.__module__).setLevel(logging.WARNING)
    SiteHost(start, directory).run(launcher)


def _open_solve_store(directory: Path, host: int) -> FileSolveStore:
    """A resumed run may divide the sites differently, so each host starts from the latest solve of any."""
    directory.mkdir(exist_ok=True)
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        solves = []
        for path in directory.glob("*.solve"):
            with closing(FileSolveStore(path)) as store:
                solves.append(store.read_solve() or 0)
        path = directory / f"site-host-{host:02}.solve"
        store = FileSolveStore(path) if path.exists() else FileSolveStore.create(path)
        if any(solves):
            store.write_solve(max(solves))
    return store


class SiteHost(ControlledProcess):
    def __init__(self, start: control.StartSiteHost, directory: Path) -> None:
        super().__init__(control.ProcessHello(control.Role.SITES, start.index, 0))
        self._setup = setup = decode(start.setup, SiteHostSetup)
        self._verifier = Verifier(setup.genesis)
        # It lasts for the whole simulation, as an agent's stored proofs do.
        self._verifier.is_persistent = True
        self._sites: list[SimulatedSite] = []
        self._held_rows: defaultdict[int, dict[int, float]] = defaultdict(dict)
        self._fallback_time_s = 0.0
        self._day_plans: defaultdict[SimulatedCore, list[DayPlan]] = defaultdict(list)
        self._history = History()
        self._history_chunks: list[bytes] = []
        forecast = setup.create_forecast()
        self._store = _open_solve_store(directory, start.index)
        self._cores = [
            SimulatedCore(
                setup.genesis,
                site.index,
                SigningKey(site.bidding_seed),
                create_controller(
                    site.specification, forecast, setup.start_interval, site.states, site.fleet_energies
                ),
                self._store,
                self.clock,
                setup.seed,
                is_resumed=site.states is not None,
            )
            for site in setup.sites
        ]
        for core, site in zip(self._cores, setup.sites, strict=True):
            self._day_plans[core] = [decode(data, DayPlan) for data in site.day_plans]
        # The cores whose buildings have yet to get their latest set-points.
        self._changed_cores = set(self._cores)
        for core in self._cores:
            core.controller.on_change = partial(self._changed_cores.add, core)

    async def run_service(self) -> None:
        events_by_site_id: defaultdict[str, dict[int, Event]] = defaultdict(dict)
        for index, event in enumerate(self._setup.events):
            for site_id in () if isinstance(event, ValidatorFault) else event.sites:
                events_by_site_id[site_id][index] = event
        recorder = SolveRecorder(self._store)
        connecting_sites: list[SimulatedSite] = []
        for core in self._cores:
            await self._wait_for_connections(connecting_sites)
            events = events_by_site_id[core.planner.specification.id]
            callbacks = partial(self._record_row, core.site), partial(self._record_adoption, core)
            self._sites.append(
                SimulatedSite(core, self._verifier, recorder, *callbacks, events, self._history)
            )
            connecting_sites.append(self._sites[-1])
        tune_runtime()
        while True:
            self._poll_sites()
            await asyncio.sleep(POLL_S)

    async def handle_request(self, request: control.ProcessRequest) -> control.Result:
        match request:
            case control.StartEvent():
                for site in self._sites:
                    site.start_event(request.event)
                self._poll_sites()
            case control.EndEvent():
                for site in self._sites:
                    site.core.end_event(request.event)
                self._poll_sites()
            case control.GetStatus():
                # Agents queue a new fallback shortly after they start or adopt a row.
                await asyncio.sleep(self._fallback_time_s - asyncio.get_running_loop().time())
                self._poll_sites()
                return control.SiteHostStatus(
                    len(self._cores) - len(self._sites) + sum(map(self._is_connecting, self._sites)),
                    sum(site.client.outbox.queued_count + site.is_row_pending for site in self._sites),
                    frozenset().union(*(site.client.links.list_unconnected() for site in self._sites)),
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
                inputs = {core.site: core.correction_inputs.get(request.solve) for core in self._cores}
                return control.DeviceStates(
                    {site: item for site, item in states.items() if item is not None},
                    {site: item for site, item in inputs.items() if item is not None},
                )
            case control.GetPlannerStates():
                by_site = {core.site: core.planner.project_states(request.interval) for core in self._cores}
                day_plans = {core.site: list(map(encode, plans)) for core, plans in self._day_plans.items()}
                fleets = {
                    core.site: project_fleet_energies(core.planner, request.interval) for core in self._cores
                }
                return control.ProjectedStates(by_site, day_plans, fleets)
            case control.CompareCosts():
                return control.ComparedCosts(list(self._compare_costs(request.day)))
            case control.HashReplica():
                reader = Reader(self._verifier, SigningKey(self._setup.auditor_seed), AUDIT_READ_TIMEOUT_S)
                limits = Limits(len(self._setup.genesis.sites), self._verifier.committee.size)
                try:
                    return await hash_replica(reader, request, limits.max_block_bytes)
                finally:
                    reader.close()
        return None

    def _poll_sites(self) -> None:
        for site in self._sites:
            site.poll()
        if self._changed_cores:
            broken_count = sum(core.pop_broken_count() for core in self._changed_cores)
            self.notify(control.SetPointsChanged(dict(map(_encode_draw, self._changed_cores)), broken_count))
            self._changed_cores.clear()

    def _is_connecting(self, site: SimulatedSite) -> bool:
        """In a large district, a standby that has lost its connection may redial only after minutes."""
        spare_count = len(self._setup.genesis.sites) >= SITES_PER_KEEPALIVE_SECOND
        return len(site.client.links.connections) < max(site.client.links.width - spare_count, 1)

    async def _wait_for_connections(self, sites: list[SimulatedSite]) -> None:
        """Remove those of `sites` that have connected. The wait is bounded, since a validator may be down."""
        for _ in range(CONNECTION_POLL_COUNT):
            sites[:] = filter(self._is_connecting, sites)
            if len(sites) < MAX_CONNECTING_SITE_COUNT:
                return
            await asyncio.sleep(CONNECTION_POLL_S)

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

    def _compare_costs(self, day: int) -> Iterator[control.MemberCosts]:
        genesis = self._setup.genesis
        for core, plans in self._day_plans.items():
            tariff = core.planner.specification.tariff or self._setup.tariff
            for plan in plans:
                if tariff is not None and get_day_number(genesis, plan.first_interval) == day:
                    planner = core.planner
                    cost, standalone_cost, *series = compare_costs(
                        genesis.parameters, planner.specification, planner.forecast, tariff, plan
                    )
                    data = np.roll(np.array(series, "<f4"), plan.first_interval, axis=1).tobytes()
                    yield control.MemberCosts(core.site, cost, standalone_cost, data)

    def _record_adoption(self, core: SimulatedCore, row: VerifiedRow) -> None:
        if not core.genesis.sites[core.site].is_grid_connection:
            plans = self._day_plans[core]
            if plan := create_day_plan(
                core.genesis, core.planner, row, plans[-1].first_interval if plans else None
            ):
                plans[:] = [*(item for item in plans if item.first_interval < plan.first_interval), plan]
        self._fallback_time_s = asyncio.get_running_loop().time() + PREPARATION_DELAY_S + TIMER_MARGIN_S

    def _report_rows(self) -> None:
        for solve, times_ms in self._held_rows.items():
            self.notify(control.RowsHeld(solve, times_ms))
        self._held_rows.clear()


def _encode_draw(core: SimulatedCore) -> tuple[int, tuple[int, bytes]]:
    return core.site, (core.controller.interval, core.compute_draw_w().astype("<i8").tobytes())
