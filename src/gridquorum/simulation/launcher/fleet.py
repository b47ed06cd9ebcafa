"""Every process of a run: accepts their control connections, starts them, and advances their clocks."""

import asyncio
from collections.abc import Callable
from typing import Final

from msgspec import structs

from gridquorum.protocol.encoding import encode
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.simulation import control
from gridquorum.simulation.channel import Address, Channel
from gridquorum.simulation.clock import SimulatedClock
from gridquorum.simulation.control import Role
from gridquorum.simulation.errors import SimulationError
from gridquorum.simulation.founding import District, found_district
from gridquorum.simulation.launcher.checkpoint import Checkpoint
from gridquorum.simulation.launcher.options import RunOptions
from gridquorum.simulation.launcher.remote import VALIDATOR_REPLY_TIMEOUT_S, Remote, ResultT, collect_results
from gridquorum.simulation.launcher.validator_slot import ValidatorSlot
from gridquorum.simulation.launcher.workers import Workers
from gridquorum.simulation.scenario import Scenario
from gridquorum.simulation.site_setup import PlannerStates, create_setup, partition_sites
from gridquorum.validator.node import NodeStatus

WORKER_JOIN_TIMEOUT_S: Final = 600.0
SITE_HOST_REPLY_TIMEOUT_S: Final = 120.0
JOIN_POLL_S: Final = 0.01
# Below this, another process costs more in certificate checks than it saves in local steps.
MIN_SITES_PER_HOST: Final = 8


class Fleet:
    def __init__(self, options: RunOptions, clock: SimulatedClock) -> None:
        self.validators: list[ValidatorSlot] = []
        self.site_hosts: dict[int, Remote] = {}
        self.site_host_count = 0
        self.on_notification: Callable[[Remote, control.Notification], None] | None = None
        self.on_history: Callable[[bytes], object] | None = None
        # Fails with a SimulationError when a process dies.
        self.failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._options, self._clock = options, clock
        self._workers = Workers(options.workers)
        self._server: asyncio.Server | None = None
        self._connection_tasks: set[asyncio.Task[None]] = set()

    async def wait_for_workers(self) -> None:
        plan = self._options.workers
        host, port = plan.listen_address if plan else ("127.0.0.1", 0)
        try:
            self._server = await asyncio.start_server(self._accept, host, port, backlog=4096)
        except OSError as error:
            raise InputError(f"cannot listen on {host}:{port}: {error}") from error
        if self._workers.is_local:
            port = self._server.sockets[0].getsockname()[1]
            self._workers.start_local(port, self._options.output_directory)
        deadline_ms = self._clock.get_monotonic_ms() + 1000 * WORKER_JOIN_TIMEOUT_S
        while missing_count := self._workers.missing_count:
            if role := self._workers.find_exited_role():
                raise SimulationError(f"the {role} worker exited during start-up")
            if self._clock.get_monotonic_ms() > deadline_ms:
                raise SimulationError(f"{missing_count} workers did not join in {WORKER_JOIN_TIMEOUT_S:g} s")
            await asyncio.sleep(JOIN_POLL_S)

    async def start_district(
        self, scenario: Scenario, secret_seed: bytes, checkpoint: Checkpoint | None
    ) -> District:
        """Found the district on the workers' addresses. The sites stay idle until `send_site_clocks`."""
        workers, count = self._workers.list_workers(Role.VALIDATOR), self._options.validator_count
        required_ports = checkpoint.ports if checkpoint else [0] * count
        if len(required_ports) != count:
            raise InputError(f"the run to resume has {len(required_ports)} validators, not {count}")
        addresses: dict[int, Address] = {}
        for position, (hello, remote) in enumerate(workers):
            indexes = range(position, count, len(workers))
            ports = await remote.request(control.ReservePorts(tuple(required_ports[i] for i in indexes)))
            if not isinstance(ports, control.Ports):
                raise SimulationError(f"the validator worker on {hello.host} disconnected during start-up")
            addresses |= {index: (hello.host, port) for index, port in zip(indexes, ports.ports, strict=True)}
        parameters = MarketParameters(min_round_count=self._options.min_round_count)
        if self._options.forces_active_sets:
            parameters = structs.replace(parameters, active_set_min_site_count=0)
        district = found_district(scenario, [addresses[i] for i in range(count)], parameters, secret_seed)
        if checkpoint and checkpoint.district != district.genesis.fingerprint:
            raise InputError("the run to resume has another scenario, other options or other workers")
        disk = control.Disk.INTACT if checkpoint else control.Disk.INITIALIZED
        libsodium_indexes = range(0, count, 2) if self._options.mixes_verifiers else ()
        self.validators = [
            ValidatorSlot(
                index, district, workers[index % len(workers)][1], disk, index not in libsodium_indexes
            )
            for index in range(count)
        ]
        for slot in self.validators:
            slot.start_process()
        self._start_site_hosts(scenario, district, checkpoint.planner_states if checkpoint else None)
        return district

    def send_site_clocks(self) -> None:
        for remote in self.site_hosts.values():
            remote.send_clock()

    async def set_time(self, time_ms: int) -> None:
        """Validators go first, so that no entry is from their future."""
        self._clock.set_time(max(time_ms, self._clock.get_time_ms()))
        for slot in self.validators:
            if slot.remote:
                slot.remote.send_clock()
        await self.ask_validators(control.Ping(), control.Message)
        self.send_site_clocks()

    async def stop_time(self) -> None:
        """No roll then becomes due, however long the processes keep running."""
        self._clock.max_time_ms = time_ms = self._clock.get_time_ms()
        await self.set_time(time_ms)

    async def ask_validators(
        self, request: control.Message, result_type: type[ResultT]
    ) -> dict[int, ResultT]:
        """Return the results of the validators that are running and answer in time."""
        remotes = {slot.index: slot.remote for slot in self.validators if slot.remote}
        running = {i: remote for i, remote in remotes.items() if not self.validators[i].has_fault("pause")}
        return await collect_results(running, request, result_type, VALIDATOR_REPLY_TIMEOUT_S)

    async def get_node_statuses(self) -> dict[int, NodeStatus]:
        statuses = await self.ask_validators(control.GetStatus(), control.ValidatorStatus)
        return {index: status.node for index, status in statuses.items()}

    async def ask_site_hosts(
        self, request: control.Message, result_type: type[ResultT]
    ) -> dict[int, ResultT]:
        results = await collect_results(self.site_hosts, request, result_type, SITE_HOST_REPLY_TIMEOUT_S)
        if missing_hosts := sorted(self.site_hosts.keys() - results.keys()):
            # The worker's report of a dead process has the cause.
            await asyncio.wait([self.failure], timeout=VALIDATOR_REPLY_TIMEOUT_S)
            raise SimulationError(f"site hosts {missing_hosts} did not answer {type(request).__name__}")
        return results

    def fail(self, error: BaseException) -> None:
        if not self.failure.done():
            self.failure.set_exception(error)

    async def close(self) -> None:
        self.failure.cancel()
        await self._workers.stop()
        if self._server:
            self._server.close()
        for task in self._connection_tasks:
            task.cancel()
        await asyncio.gather(*self._connection_tasks, return_exceptions=True)

    def _start_site_hosts(self, scenario: Scenario, district: District, states: PlannerStates | None) -> None:
        workers = self._workers.list_workers(Role.SITES)
        # One core of each worker in turn, so that a small district still uses every machine.
        cores = [
            remote
            for core in range(max(hello.core_count for hello, _ in workers))
            for hello, remote in workers
            if core < hello.core_count
        ]
        self.site_host_count = min(len(cores), -(-len(scenario.sites) // MIN_SITES_PER_HOST))
        for index, sites in enumerate(partition_sites(scenario.sites, self.site_host_count)):
            cores[index].request(
                control.StartSiteHost(index, encode(create_setup(scenario, district, sites, states)))
            )

    def _accept(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        task = asyncio.create_task(self._serve(Channel(reader, writer)))
        self._connection_tasks.add(task)
        task.add_done_callback(self._finish_connection)

    def _finish_connection(self, task: asyncio.Task[None]) -> None:
        self._connection_tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self.fail(error)

    async def _serve(self, channel: Channel) -> None:
        try:
            hello = await channel.receive(control.WorkerHello | control.ProcessHello)
        except (EOFError, OSError, DecodeError):
            channel.close()
            return
        remote = Remote(channel, self._clock)
        if isinstance(hello, control.WorkerHello):
            await self._serve_worker(hello, remote)
        else:
            # The reply gives the first estimate of the process's clock.
            remote.request(control.Ping()).add_done_callback(lambda _: self._attach_process(hello, remote))
            await remote.receive_messages(self._handle_notification)

    async def _serve_worker(self, hello: control.WorkerHello, remote: Remote) -> None:
        previous = self._workers.get_remote(hello)
        if not self._workers.try_add(hello, remote):
            remote.close()
            return
        if previous:
            previous.close()
        for slot in self.validators:
            if slot.worker is previous:
                slot.worker = remote
                slot.start_process()
        await remote.receive_messages(self._handle_notification)
        # Losing another machine's validators is a fault that the district is built for.
        if self._workers.is_local or hello.role == Role.SITES:
            self.fail(SimulationError(f"the {hello.role} worker on {hello.host} has ended"))

    def _attach_process(self, hello: control.ProcessHello, remote: Remote) -> None:
        if hello.role == Role.SITES:
            self.site_hosts[hello.index] = remote
        elif hello.index < len(self.validators) and self.validators[hello.index].boot == hello.boot:
            self.validators[hello.index].attach(remote)

    def _handle_notification(self, remote: Remote, notification: control.Notification) -> None:
        if isinstance(notification, control.ProcessExit):
            self.fail(SimulationError(notification.description))
        elif isinstance(notification, control.PhaseReached):
            self.validators[notification.validator].handle_phase(notification.event)
        elif isinstance(notification, control.HistoryRecords):
            if self.on_history:
                self.on_history(notification.data)
        elif self.on_notification:
            self.on_notification(remote, notification)
