"""A validator under the launcher's control."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from msgspec import structs

from gridquorum import market
from gridquorum.kernels import load_kernels
from gridquorum.network import Connection
from gridquorum.protocol.client_messages import ServerMessage, Update
from gridquorum.protocol.keys import SigningKey
from gridquorum.simulation import control
from gridquorum.simulation.bills import list_day_bills
from gridquorum.simulation.channel import Address
from gridquorum.simulation.worker.controlled import ControlledProcess, measure_usage
from gridquorum.simulation.worker.message_fault import FaultContext, MessageFault
from gridquorum.simulation.worker.phase_trigger import PhaseTrigger
from gridquorum.simulation.worker.validator_faults import FAULT_BY_MODE
from gridquorum.validator.hosting.lane_library import SWITCH_VARIABLE
from gridquorum.validator.hosting.process import ValidatorProcess, initialize_data_directory

T = TypeVar("T")


def run_process(launcher: Address, start: control.StartValidator, directory: Path, listen_host: str) -> None:
    # From a cache that all validators of the machine share.
    load_kernels()
    if not start.may_use_simd:
        os.environ[SWITCH_VARIABLE] = "0"
    if start.disk == control.Disk.INITIALIZED:
        initialize_data_directory(start.genesis, directory)
    ValidatorHost(start, directory, listen_host).run(launcher)


class SimulatedValidator(ValidatorProcess):
    """Passes every message through the active faults, and reports when solves begin and end."""

    def __init__(
        self, host: ControlledProcess, start: control.StartValidator, directory: Path, listen_host: str
    ) -> None:
        keys = SigningKey(start.signing_seed), SigningKey(start.tls_seed)
        super().__init__(start.genesis, start.index, *keys, directory, host.clock, listen_host)
        self._host = host
        self._faults: dict[int, MessageFault] = {}
        self._reported_height = self._reported_solve = 0

    def start_fault(self, request: control.StartFault) -> None:
        senders = super().send_to_peer, super().send_to_client
        context = FaultContext(self, self._signing_key, request, *senders, self._host.notify)
        fault_type = PhaseTrigger if request.phase else FAULT_BY_MODE[request.mode]
        self._faults[request.event] = fault_type(context)

    def end_fault(self, event: int) -> None:
        if fault := self._faults.pop(event, None):
            fault.close()
            for connection in self.peer_links.connections.values() if fault.resets_peer_connections else ():
                connection.close()
            for connection in self.client_links.connections if fault.resets_client_connections else ():
                connection.close()

    def send_to_peer(self, peer: int, frame: bytes) -> None:
        if not self._faults:
            super().send_to_peer(peer, frame)
            return
        for passed in self._filter(frame, lambda fault, item: fault.filter_to_peer(peer, item)):
            super().send_to_peer(peer, passed)

    def receive_from_peer(self, peer: int, frame: bytes) -> None:
        if not self._faults:
            super().receive_from_peer(peer, frame)
            return
        for passed in self._filter(frame, lambda fault, item: fault.filter_from_peer(peer, item)):
            super().receive_from_peer(peer, passed)

    def send_to_client(self, connection: Connection, message: ServerMessage) -> None:
        if isinstance(message, Update) and message.proof.header.context.height > self._reported_height:
            self._report_solves(message)
        for passed in self._filter(message, lambda fault, item: fault.filter_to_client(connection, item)):
            super().send_to_client(connection, passed)

    def receive_from_client(self, connection: Connection, frame: bytes) -> None:
        for passed in self._filter(frame, lambda fault, item: fault.filter_from_client(connection, item)):
            super().receive_from_client(connection, passed)

    def _filter(self, item: T, apply: Callable[[MessageFault, T], list[T]]) -> list[T]:
        items = [item]
        for fault in self._faults.values():
            items = [passed for item in items for passed in apply(fault, item)]
        return items

    def _report_solves(self, update: Update) -> None:
        """Runs before any client can learn of the block, so a solve's duration is not understated."""
        now_ms, header = self._host.clock.get_monotonic_ms(), update.proof.header
        self._reported_height = header.context.height
        if end := header.outcome.solve_end:
            self._host.notify(control.SolveFinalized(end.solve, True, now_ms))
        if (solve := header.outcome.open_solve) and solve.solve > self._reported_solve:
            self._reported_solve = solve.solve
            self._host.notify(control.SolveFinalized(solve.solve, False, now_ms))


class ValidatorHost(ControlledProcess):
    def __init__(self, start: control.StartValidator, directory: Path, listen_host: str) -> None:
        super().__init__(control.ProcessHello(control.Role.VALIDATOR, start.index, start.boot))
        self._validator = SimulatedValidator(self, start, directory, listen_host)

    async def run_service(self) -> None:
        await self._validator.run()

    async def handle_request(self, request: control.ProcessRequest) -> control.Result:
        validator = self._validator
        match request:
            case control.SetClock():
                validator.notify_clock_change()
            case control.StartFault():
                validator.start_fault(request)
            case control.EndEvent():
                validator.end_fault(request.event)
            case control.GetStatus():
                due_time_ms = market.get_due_time_ms(validator.node.chain.tip.state)
                return control.ValidatorStatus(validator.get_status(), due_time_ms)
            case control.GetBills():
                days = list_day_bills(validator.node.chain.tip.state, validator.node.store)
                return None if days is None else control.Bills(days)
            case control.GetUsage():
                statistics = validator.get_statistics()
                return structs.replace(
                    measure_usage(validator.list_relay_pids()),
                    sent_bytes=statistics.sent_bytes,
                    received_bytes=statistics.received_bytes,
                    round_count=statistics.round_count,
                    stage_totals_ms=statistics.stage_totals_ms,
                )
        return None
