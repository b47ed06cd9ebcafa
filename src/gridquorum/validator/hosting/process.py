"""Runs a Node on an event loop, with its disk, its connections and its maintenance."""

import asyncio
import os
import shutil
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Final, cast

from msgspec import structs

from gridquorum import network
from gridquorum.common.runtime import tune_runtime
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.kernels import load_kernels, set_thread_count
from gridquorum.network import Clock, Connection
from gridquorum.network.connection import INPUT_ERRORS
from gridquorum.network.relay_processes import RelayingListener, Setup
from gridquorum.protocol.client_messages import (
    ClientMessage,
    ServerMessage,
    StatusReport,
    StatusRequest,
)
from gridquorum.protocol.encoding import DIGEST_SIZE, PublicKey, encode, get_decoder
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.members import Members
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.signature_library import check_signature_library
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.store import Store, compute_store_limits
from gridquorum.validator.effects import Effects, Job
from gridquorum.validator.hosting.allocator import tune_allocator
from gridquorum.validator.hosting.client_links import MAX_BUFFERED_BYTES, PROOF_HISTORY_BYTES, ClientLinks
from gridquorum.validator.hosting.handover_exchange import HandoverExchange
from gridquorum.validator.hosting.health import HealthTracker
from gridquorum.validator.hosting.lane_library import choose_lane_function
from gridquorum.validator.hosting.maintenance import maintain_archive, write_snapshots
from gridquorum.validator.hosting.peer_links import PeerLinks
from gridquorum.validator.hosting.port_probe import PortProbe
from gridquorum.validator.hosting.stepper import Stepper
from gridquorum.validator.hosting.witness_links import WitnessLinks
from gridquorum.validator.hosting.workers import Workers, choose_worker_count
from gridquorum.validator.messages import HistoryRequest, SyncRequest
from gridquorum.validator.node import Node, NodeStatus
from gridquorum.validator.upgrades.earlier_release import EarlierRelease

HEALTH_POLL_SECONDS: Final = 0.25
# Like workers, they need idle cores. Four finish the handshakes of a city's restarted validator.
MAX_RELAY_PROCESS_COUNT: Final = 4

_decode_client_message: Final = get_decoder(ClientMessage)


@dataclass
class Statistics:
    round_count: int
    # Summed over those rounds.
    stage_totals_ms: dict[str, float]
    sent_bytes: int
    received_bytes: int


def initialize_data_directory(genesis: Genesis, data_directory: Path) -> None:
    """Prepare a validator's first boot. Running on an empty directory means that the disk was lost."""
    disk = FileDisk(data_directory)
    Store.create(disk, genesis.fingerprint)
    disk.close()
    load_kernels(data_directory)


class ValidatorProcess:
    def __init__(
        self,
        genesis: Genesis,
        index: int,
        signing_key: SigningKey,
        tls_key: SigningKey,
        data_directory: Path,
        clock: Clock,
        listen_host: str,
        members: Members | None = None,
        earlier: EarlierRelease | None = None,
        handovers: Sequence[Proof] = (),
    ) -> None:
        """`members` has this validator's card, unless the genesis has it. `handovers` prove that seat."""
        check_signature_library()
        epochs = members.epochs if members else Epochs.from_genesis(genesis)
        committee = epochs.committee
        self._data_directory = data_directory
        self._disk = FileDisk(data_directory)
        store = Store.open(self._disk, genesis.fingerprint, compute_store_limits(len(genesis.sites)))
        nonce = os.urandom(DIGEST_SIZE)
        worker_count = choose_worker_count(len((members or genesis).sites), committee, index)
        load_kernels(data_directory)
        set_thread_count(1 + worker_count)
        self.workers = Workers(worker_count) if worker_count else None
        lanes = choose_lane_function()
        self.node = node = Node(
            genesis, index, signing_key, store, clock, nonce, earlier, worker_count, lanes
        )
        self._roster = node.chain.tip.state.roster
        self._tip_header = node.chain.tip.header
        self._retired_keys: set[bytes] = set()
        self._address = (listen_host, committee.cards[index].port)
        self._signing_key = signing_key
        self._tls_key = tls_key
        self._traffic = traffic = network.Traffic()
        self._stepper = stepper = Stepper(self._step, clock)
        self.peer_links = PeerLinks(node, signing_key, committee, stepper, traffic, self.receive_from_peer)
        self.client_links = ClientLinks(node, stepper, traffic, self.receive_from_client)
        self._witness_links = WitnessLinks(node, stepper, self.client_links.waiting)
        self.health = HealthTracker(node)
        self.is_listening = asyncio.Event()
        self.port_probe = PortProbe(node, signing_key, self.health)
        self._handovers = HandoverExchange(node, epochs, tls_key, stepper.queue_step)
        with suppress(VerificationError):
            for proof in handovers:
                node.witnesses.receive_proof(proof)
        self._known_epochs = node.handovers.epochs
        self._listener = self._create_listener(min(worker_count, MAX_RELAY_PROCESS_COUNT))

    async def run(self) -> None:
        """Run until cancelled. Any error, such as a failed sync, ends the run before another vote."""
        tune_allocator(len(self.node.genesis.sites))
        failure, listener = self._stepper.start(), self._listener
        await listener.start(*self._address)
        self.peer_links.connect_committee()
        tune_runtime()
        self._stepper.queue_step()
        self.is_listening.set()
        probe = asyncio.create_task(
            self.port_probe.run(
                lambda: listener.list_connections() + self.peer_links.list_dialed_connections()
            )
        )
        exchange = asyncio.create_task(self._handovers.run())
        tasks = (
            asyncio.create_task(write_snapshots(self.node)),
            asyncio.create_task(maintain_archive(self.node, lambda: self._stepper.is_running)),
        )
        for task in tasks:
            task.add_done_callback(self._stepper.report_task_error)
        try:
            while not (await asyncio.wait([failure], timeout=HEALTH_POLL_SECONDS))[0]:
                self.health.track_progress()
            failure.result()
        finally:
            self._stepper.stop()
            for task in (probe, exchange, *tasks):
                task.cancel()
            listener.close()
            self.peer_links.close()
            if self.workers:
                self.workers.close()
            self._disk.close()

    def get_status(self) -> NodeStatus:
        return self.node.get_status()

    def list_problems(self) -> list[Problem]:
        if self._handovers.is_replaced:
            # Its peers refuse it, so it cannot judge the ledger.
            return [Problem(ProblemCode.NO_SEAT, "this validator has been replaced")]
        errors = self._listener.start_errors if isinstance(self._listener, RelayingListener) else {}
        relay_problems = [
            Problem(ProblemCode.RELAY_PROCESS, f"relay process {index} cannot start: {error.strerror}")
            for index, error in sorted(errors.items())[:1]
        ]
        free_bytes = self._disk.measure_free_bytes()
        return self.health.list_problems(free_bytes) + self.client_links.list_problems() + relay_problems

    def get_statistics(self) -> Statistics:
        stage_times, traffic = self.node.stage_times, self._traffic
        totals_ms = {str(stage): total_ms for stage, total_ms in stage_times.totals_ms.items()}
        return Statistics(stage_times.round_count, totals_ms, traffic.sent_bytes, traffic.received_bytes)

    def list_relay_pids(self) -> list[int]:
        processes = self._listener.processes if isinstance(self._listener, RelayingListener) else {}
        return [process.pid for process in processes.values()]

    def notify_clock_change(self) -> None:
        self._stepper.queue_step()

    # All traffic passes through these four methods, so that a subclass can observe or alter it.

    def send_to_peer(self, peer: int, frame: bytes) -> None:
        self.peer_links.send_frame(peer, frame)

    def send_to_client(self, connection: Connection, message: ServerMessage) -> None:
        self.client_links.send_message(connection, message)

    def receive_from_peer(self, peer: int, frame: bytes) -> None:
        self.peer_links.deliver_frame(peer, frame)
        self._perform_input_effects()

    def receive_from_client(self, connection: Connection, frame: bytes) -> None:
        message = _decode_client_message(frame)
        if isinstance(message, StatusRequest):
            self.send_to_client(connection, self._create_status_report(message.request_id, message.is_brief))
        else:
            self.node.receive_from_client(connection, message)
            self._perform_input_effects()

    def _create_status_report(self, request_id: int, is_brief: bool = False) -> StatusReport:
        status = self.get_status()
        report = StatusReport(
            request_id,
            status.height,
            status.view,
            status.leader,
            status.is_voting,
            status.connected_peer_count,
            clock_ms=self.node.clock.local.get_time_ms(),
            clock_skew_ms=self.node.clock.estimate_skew_ms(),
            ledger=self.health.get_ledger_status(),
        )
        if is_brief:
            return report
        statistics, disk_usage = self.get_statistics(), shutil.disk_usage(self._data_directory)
        return structs.replace(
            report,
            round_count=statistics.round_count,
            stage_totals_ms=statistics.stage_totals_ms,
            # Compressed sizes would show a member whether its own entry repeats another site's bid.
            sent_bytes=self._traffic.sent_frame_bytes,
            received_bytes=self._traffic.received_frame_bytes,
            disk_used_bytes=disk_usage.used,
            disk_free_bytes=self._disk.measure_free_bytes(),
            problem_codes=tuple(problem.code for problem in self.list_problems()),
        )

    def _create_listener(self, process_count: int) -> network.Listener:
        district = self.node.committee.district
        if not process_count:
            return network.Listener(self._tls_key, district, self._authorize)
        max_buffered_size = MAX_BUFFERED_BYTES // process_count + 2 * self.node.limits.max_block_bytes
        setup = Setup(self._tls_key.seed, district, PROOF_HISTORY_BYTES, max_buffered_size)
        return RelayingListener(setup, process_count, self._authorize, self._traffic)

    def _authorize(self, key: PublicKey) -> tuple[network.ConnectionLimits, network.Handler] | None:
        peer = self.peer_links.find_peer(key)
        if peer is None:
            return (
                self._handovers.authorize(key)
                or self._witness_links.authorize(key)
                or self.client_links.authorize(key)
            )
        # Each pair shares one connection, which the higher index opens.
        return (self.peer_links if peer > self.node.index else self.port_probe).authorize(peer)

    def _step(self) -> float:
        if not self.node.recovery.is_ready:
            self.client_links.close_connections()
        self.client_links.waiting.release_if_due()
        wake_ms = self.node.step()
        # Input is read after each job. A slow validator may find that the others need no vote of it.
        if self._perform_effects():
            wake_ms = 0.0
        if self._tip_header is not self.node.chain.tip.header:
            self._follow_tip()
        if self._known_epochs is not self.node.handovers.epochs:
            self._known_epochs = self.node.handovers.epochs
            self.peer_links.connect_committee()
            self.client_links.waiting.release()
            # The successors can connect only from now on.
            self.port_probe.restart_greeting_timeout()
        return wake_ms

    def _follow_tip(self) -> None:
        self._tip_header, state = self.node.chain.tip.header, self.node.chain.tip.state
        retired_keys = state.metering.retired_meters.keys()
        if self._retired_keys != retired_keys or self._roster is not state.roster:
            self._retired_keys, self._roster = set(retired_keys), state.roster
            self.client_links.close_revoked_connections()
        self.client_links.release_bidders()

    def _perform_input_effects(self) -> None:
        """Jobs execute blocks and sync votes, and the remaining effects would be lost after an error."""
        try:
            self._perform_effects()
        except (DecodeError, *INPUT_ERRORS) as error:
            raise RuntimeError(f"an effect of the node failed: {error!r}") from error

    def _perform_effects(self) -> bool:
        """Return whether a job has finished."""
        has_finished_job = False
        while effects := self.node.take_effects():
            self._send_messages(effects)
            for job in effects.jobs:
                if self.workers:
                    self.workers.start_job(job, self._finish_job)
                else:
                    self.node.finish_job(job, job.run())
                    has_finished_job = True
        return has_finished_job

    def _finish_job(self, job: Job, result: object) -> None:
        if self._stepper.is_running:
            self.node.finish_job(job, result)
            self._perform_effects()
            self._stepper.queue_step()

    def _send_messages(self, effects: Effects) -> None:
        if down_indexes := self.node.peers.down_indexes:
            effects.postpone_messages(down_indexes)
        effects.advance_batches(self.node.simplex.leader)
        for peer, messages in effects.peer_messages:
            if peer is None:
                self._broadcast([encode(message) for message in messages])
                continue
            if isinstance(messages[0], (SyncRequest, HistoryRequest)):
                self.peer_links.expect_response(peer)
            self.send_to_peer(peer, encode(messages[0]))
        for client, message in effects.client_messages:
            self.send_to_client(cast(Connection, client), message)

    def _broadcast(self, frames: list[bytes]) -> None:
        for peer in (*self.node.peers.list_up(), *self.node.peers.down_indexes):
            if connection := self.peer_links.connections.get(peer) if len(frames) > 1 else None:
                connection.cork()
            for frame in frames:
                self.send_to_peer(peer, frame)
            if connection:
                connection.uncork()
