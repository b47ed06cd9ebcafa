"""A whole district in one process: the market, real site agents and the physics, without consensus.

Every block is final at once, and a round takes ROUND_MS of simulated time, or longer if every awaited site is
slow or silent. Validator faults have no effect.
"""

import dataclasses
from collections import Counter
from collections.abc import Callable
from functools import partial

from gridquorum import market
from gridquorum.meter.policy import READING_PERIOD_MS
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import Context, Header
from gridquorum.protocol.encoding import ZERO_DIGEST, decode, encode
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.final_bills import FinalBill
from gridquorum.protocol.outcome import DocumentKind, Flag, Reason, Request, ScheduleRow, SolveEnd
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.event_schedule import EventSchedule
from gridquorum.simulation.events import Event
from gridquorum.simulation.founding import found_district
from gridquorum.simulation.physics.district import PhysicalDistrict
from gridquorum.simulation.scenario import Scenario
from gridquorum.simulation.simulated_core import SimulatedCore, create_controller
from gridquorum.site.agent_store import MemorySolveStore

ROUND_MS = 100
MAX_ROUND_MS = 2000
VALIDATOR_COUNT = 4


class InProcessDistrict:
    """`on_block` gets each block's input and transition. The public lists record the run so far."""

    def __init__(
        self,
        scenario: Scenario,
        parameters: MarketParameters | None = None,
        reading_period_ms: int = READING_PERIOD_MS,
        on_block: Callable[[market.BlockInput, market.Transition], None] | None = None,
    ) -> None:
        addresses = [("127.0.0.1", 1 + index) for index in range(VALIDATOR_COUNT)]
        self.district = found_district(scenario, addresses, parameters or MarketParameters(), b"in process")
        self.physics = PhysicalDistrict(scenario, self.district, reading_period_ms)
        self.state = market.create_state(self.district.genesis)
        self.height = 0
        self.time_ms = (scenario.start_interval - 1) * INTERVAL_MS
        self.solve_ends: list[SolveEnd] = []
        self.flags: list[Flag] = []
        self.rejection_counts: Counter[tuple[int | None, Reason]] = Counter()
        self.broken_set_point_count = 0
        self.final_bills: list[FinalBill] = []
        self.bills: list[tuple[BillsSummary, list[Bill]]] = []
        self._scenario, self._reading_period_ms, self._on_block = scenario, reading_period_ms, on_block
        self._site_indexes = {site.id: index for index, site in enumerate(scenario.sites)}
        self._events = EventSchedule(scenario)
        self._queue: list[tuple[int, Entry]] = []
        self._rows: list[ScheduleRow] = []
        # The sites whose buildings have yet to get their latest set-points.
        self._changed_sites = set(range(len(scenario.sites)))
        self.agents = [self._create_agent(site) for site in range(len(scenario.sites))]
        for agent in self.agents:
            self.submit(agent.update_fallback())

    def get_time_ms(self) -> int:
        return self.time_ms

    def get_monotonic_ms(self) -> float:
        return self.time_ms

    def submit(self, entry: Entry | None, delay_ms: int = 0) -> None:
        """Queue a correctly signed entry for the first block after `delay_ms`."""
        if entry is not None:
            self._queue.append((self.time_ms + delay_ms, entry))

    def add_event(self, event: Event) -> None:
        """Add an event that the scenario lacks, so that several runs can share their beginning."""
        self._events.add_event(event)

    def run_until(self, minute: float) -> None:
        """Run until `minute` after the scenario's start, and on to the end of a solve that is open then."""
        end_ms = self._scenario.convert_minute_to_ms(minute)
        while self.time_ms < end_ms or market.get_open_round(self.state) is not None:
            self.time_ms = self._choose_block_time_ms(end_ms)
            entries = [reading.entry for reading in self.physics.advance(self.time_ms)]
            entries += [entry for due_ms, entry in self._queue if due_ms <= self.time_ms]
            self._queue = [item for item in self._queue if item[0] > self.time_ms]
            self._commit(entries)

    def _create_agent(self, site: int) -> SimulatedCore:
        scenario, key = self._scenario, self.district.keys.sites[site].bidding
        controller = create_controller(scenario.sites[site], scenario.forecast, scenario.start_interval)
        controller.on_change = partial(self._changed_sites.add, site)
        return SimulatedCore(
            self.district.genesis, site, key, controller, MemorySolveStore(), self, scenario.seed
        )

    def _choose_block_time_ms(self, end_ms: int) -> int:
        next_event_ms = self._events.get_next_time_ms() or end_ms
        if (open_round := market.get_open_round(self.state)) is not None:
            rounds = {open_round.round, *dict(open_round.repeated_rounds)}
            times_ms = (
                due_ms
                for due_ms, entry in self._queue
                if isinstance(bid := entry.payload, Bid)
                and bid.solve == open_round.solve
                and bid.round in rounds
                and bid.site in open_round.awaited_sites
            )
            return self.time_ms + min(
                max(min(times_ms, default=self.time_ms + MAX_ROUND_MS) - self.time_ms, ROUND_MS), MAX_ROUND_MS
            )
        next_reading_ms = (self.time_ms // self._reading_period_ms + 1) * self._reading_period_ms
        queued_ms = [due_ms for due_ms, _ in self._queue]
        return max(
            self.time_ms + 1,
            min(end_ms, next_event_ms, next_reading_ms, market.get_due_time_ms(self.state), *queued_ms),
        )

    def _commit(self, entries: list[Entry]) -> None:
        self.height += 1
        closes_round = market.get_open_round(self.state) is not None
        block = market.BlockInput(
            self.height, 0, self.time_ms, closes_round, EntryTable.from_entries(entries), view=self.height
        )
        state, is_retained, _ = market.filter_entries(self.state, block)
        if not is_retained.all():
            block = dataclasses.replace(block, entries=block.entries.select(is_retained.nonzero()[0]))
        transition = market.execute_block(state, block)
        self.state, outcome = transition.state, transition.outcome
        context = Context(
            0, self.height, self.height, self.height - 1, ZERO_DIGEST, self.time_ms, closes_round
        )
        header = Header(context, ZERO_DIGEST, ZERO_DIGEST, transition.state_root, False, (), encode(outcome))
        self.flags += outcome.flags
        self.rejection_counts.update((rejection.site, rejection.reason) for rejection in outcome.rejections)
        if outcome.solve_end is not None:
            self.solve_ends.append(outcome.solve_end)
        for kind, document in zip(outcome.document_kinds, transition.documents, strict=True):
            summary, *leaves = document.leaves
            if kind == DocumentKind.SCHEDULE:
                self._rows = [decode(leaf, ScheduleRow) for leaf in leaves]
            elif kind == DocumentKind.FINAL_BILLS:
                self.final_bills += [decode(leaf, FinalBill) for leaf in document.leaves]
            elif kind == DocumentKind.BILLS:
                self.bills.append((decode(summary, BillsSummary), [decode(leaf, Bill) for leaf in leaves]))
        self._events.observe_outcome(outcome, self.time_ms)
        for event, is_start in self._events.pop_changes(self.time_ms):
            self._change_event(event, is_start)
        self._run_agents(header)
        if self._on_block is not None:
            self._on_block(block, transition)

    def _change_event(self, event: Event, is_start: bool) -> None:
        (self.physics.start_event if is_start else self.physics.end_event)(event)
        for site in map(self._site_indexes.__getitem__, event.sites):
            if is_start:
                self.agents[site].start_event(id(event), event)
            else:
                self.agents[site].end_event(id(event))

    def _run_agents(self, header: Header) -> None:
        for site, agent in enumerate(self.agents):
            agent.advance_time()
            is_adopted = self._rows and agent.adopt_row(header, self._rows[site])
            entries = [agent.request_solve(header), agent.update_fallback() if is_adopted else None]
            entries += [agent.revise_tariff(), agent.declare_limits(header)]
            inclusion = market.get_request(self.state, site)
            request = None if inclusion is None else decode(inclusion.leaf, Request)
            if request is not None:
                entries += [*agent.answer_request(header, request), agent.update_tariff()]
            for entry in filter(None, entries):
                for item in agent.apply_faults(entry, header, request):
                    self.submit(*item)
        while self._changed_sites:
            site = self._changed_sites.pop()
            agent = self.agents[site]
            self.physics.buildings.adopt_set_points(site, agent.controller.interval, agent.compute_draw_w())
            self.broken_set_point_count += agent.pop_broken_count()
