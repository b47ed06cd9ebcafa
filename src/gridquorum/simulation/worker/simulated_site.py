"""The real site agent, with a scenario's faults and a record of the state that it planned from."""

import asyncio
import random
from collections import Counter
from functools import partial
from typing import Any, Final, NamedTuple

from gridquorum.client import SubmitResult, VerifiedRequest, Verifier
from gridquorum.common.bounded_map import BoundedMap
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.outcome import OpenSolve
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import Int64Array
from gridquorum.simulation.control import DeviceState
from gridquorum.simulation.events import DeviceOutage, Event
from gridquorum.simulation.history import BidSigned, History
from gridquorum.simulation.worker.site_faults import Forward, SiteFault, create_site_fault
from gridquorum.site.agent import RowCallback, SiteAgent
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import SolveRecorder
from gridquorum.site.devices import create_model
from gridquorum.site.devices.model import State
from gridquorum.site.planner import LocalProblem
from gridquorum.site.specification import Device

MAX_RECORDED_SOLVE_COUNT: Final = 16


class _PlanStart(NamedTuple):
    first_interval: int
    states: list[State]
    failed_types: frozenset[str]


class RecordingCore(AgentCore):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._outage_counts: Counter[str] = Counter()
        self._plan_starts: BoundedMap[int, _PlanStart] = BoundedMap(MAX_RECORDED_SOLVE_COUNT)

    def set_outage(self, device_type: str, interval: int, is_starting: bool) -> None:
        """Outages may overlap."""
        self._outage_counts[device_type] += 1 if is_starting else -1
        interval = max(interval, self.genesis.first_interval)
        self.planner.set_outage(device_type, interval, self._outage_counts[device_type] > 0)

    def describe_states(self, solve: int) -> list[DeviceState] | None:
        """Return None if the site did not plan in `solve`."""
        if (start := self._plan_starts.get(solve)) is None:
            return None
        devices = self.planner.specification.devices
        return [self._describe_state(*pair, start) for pair in zip(devices, start.states, strict=True)]

    def _describe_state(self, device: Device, state: State, start: _PlanStart) -> DeviceState:
        model = create_model(device, self.genesis.first_interval)
        description: DeviceState = {
            **model.describe_state(self.planner.forecast, start.first_interval, state)
        }
        if device.type_name in start.failed_types:
            description["out_of_service"] = True
        return description

    def _create_problem(self, solve: OpenSolve, limits_w: Int64Array | None) -> LocalProblem:
        states = self.planner.project_states(solve.first_interval)
        failed_types = frozenset(+self._outage_counts)
        self._plan_starts.put(solve.solve, _PlanStart(solve.first_interval, states, failed_types))
        return super()._create_problem(solve, limits_w)


class SimulatedSite(SiteAgent):
    def __init__(
        self,
        core: RecordingCore,
        verifier: Verifier,
        recorder: SolveRecorder,
        on_row: RowCallback,
        on_adoption: RowCallback,
        events: dict[int, Event],
        seed: int,
        history: History,
    ) -> None:
        """`events` are those that name this site, by their index in the scenario."""
        super().__init__(core, verifier, on_row, on_adoption, recorder)
        self.recording_core = core
        self._unstarted_events = dict(events)
        self._outages: dict[int, DeviceOutage] = {}
        self._faults: dict[int, SiteFault] = {}
        self._generator = random.Random(f"{seed}/{core.site}")
        self._history = history
        if history.is_recording:
            self.client.on_bid_result = history.add_receipt

    def start_event(self, index: int, interval: int) -> None:
        event = self._unstarted_events.pop(index, None)
        if isinstance(event, DeviceOutage):
            self._outages[index] = event
            self.recording_core.set_outage(event.device_type, interval, True)
            self.request_solve()
        elif event and (fault := create_site_fault(event, self, self._generator)):
            self._faults[index] = fault

    def end_event(self, index: int, interval: int) -> None:
        self._faults.pop(index, None)
        if outage := self._outages.pop(index, None):
            self.recording_core.set_outage(outage.device_type, interval, False)
            self.request_solve()

    def submit_bid(self, entry: Entry, request: VerifiedRequest) -> None:
        if isinstance(bid := entry.payload, Bid):
            self._start_round_faults(bid)
            if self._history.is_recording:
                position = bid.site, bid.solve, bid.round, request.header.context.height
                time_ms = self._history.get_time_ms()
                self._history.add(BidSigned(time_ms, entry.digest, *position, request.header.digest))
        self._apply_faults(entry)

    def submit_entry(self, entry: Entry) -> None:
        self._apply_faults(entry)

    def handle_result(self, entry: Entry, future: asyncio.Future[SubmitResult]) -> None:
        super().handle_result(entry, future)
        if not future.cancelled():
            self._history.add_receipt(entry, future.result())

    def _start_round_faults(self, bid: Bid) -> None:
        """The launcher's request could arrive after the site has answered the event's round."""
        for index, event in list(self._unstarted_events.items()):
            is_due = event.at_solve == bid.solve and (event.at_round or 0) <= bid.round
            if is_due and not isinstance(event, DeviceOutage):
                self.start_event(index, interval=0)

    def _apply_faults(self, entry: Entry) -> None:
        forward: Forward = self._send_entry
        for fault in self._faults.values():
            forward = partial(fault.submit, forward=forward)
        forward(entry)

    def _send_entry(self, entry: Entry) -> None:
        """An attack may send another type of entry than the one that it replaces."""
        if isinstance(entry.payload, Bid):
            self.client.submit_bid(entry)
        else:
            self._history.add_entry(entry)
            super().submit_entry(entry)
