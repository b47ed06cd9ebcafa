"""The real site agent, with a scenario's events and a history of what it sent."""

import asyncio

from gridquorum.client import SubmitResult, VerifiedRequest, Verifier
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.payloads import Bid
from gridquorum.simulation.events import DeviceOutage, Event
from gridquorum.simulation.history import BidSigned, History
from gridquorum.simulation.simulated_core import SimulatedCore
from gridquorum.site.agent import RowCallback, SiteAgent
from gridquorum.site.agent_store import SolveRecorder


class SimulatedSite(SiteAgent):
    core: SimulatedCore

    def __init__(
        self,
        core: SimulatedCore,
        verifier: Verifier,
        recorder: SolveRecorder,
        on_row: RowCallback,
        on_adoption: RowCallback,
        events: dict[int, Event],
        history: History,
    ) -> None:
        """`events` are those that name this site, by their index in the scenario."""
        super().__init__(core, verifier, on_row, on_adoption, recorder)
        self._unstarted_events = dict(events)
        self._history = history
        if history.is_recording:
            self.client.on_bid_result = history.add_receipt

    def start_event(self, index: int) -> None:
        if event := self._unstarted_events.pop(index, None):
            self.core.start_event(index, event)

    def submit_bid(self, entry: Entry, request: VerifiedRequest) -> None:
        if isinstance(bid := entry.payload, Bid):
            self._start_round_faults(bid)
            if self._history.is_recording:
                position = bid.site, bid.solve, bid.round, request.header.context.height
                time_ms = self._history.get_time_ms()
                digests = request.header.digest, request.header.context.parent_digest
                self._history.add(BidSigned(time_ms, entry.digest, *position, *digests))
        self.submit_entry(entry)

    def submit_entry(self, entry: Entry) -> None:
        for item in self.core.apply_faults(entry, *self.client.request or (None, None)):
            if item.delay_ms:
                self._loop.call_later(item.delay_ms / 1000, self._send_entry, item.entry)
            else:
                self._send_entry(item.entry)

    def handle_result(self, entry: Entry, future: asyncio.Future[SubmitResult]) -> None:
        super().handle_result(entry, future)
        if not future.cancelled():
            self._history.add_receipt(entry, future.result())

    def _start_round_faults(self, bid: Bid) -> None:
        """The launcher's request could arrive after the site has answered the event's round."""
        for index, event in list(self._unstarted_events.items()):
            is_due = event.at_solve == bid.solve and (event.at_round or 0) <= bid.round
            if is_due and not isinstance(event, DeviceOutage):
                self.start_event(index)

    def _send_entry(self, entry: Entry) -> None:
        """An attack may send another type of entry than the one that it replaces."""
        if isinstance(entry.payload, Bid):
            self.client.submit_bid(entry)
        else:
            self._history.add_entry(entry)
            super().submit_entry(entry)
