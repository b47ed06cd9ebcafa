"""A whole district in one process: the market, real site agents and the physics, without consensus.

Every block is final at once, and a round takes ROUND_MS of simulated time. Validator faults have no effect.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Callable

from gridquorum import market
from gridquorum.meter.policy import READING_PERIOD_MS
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import Context, Header
from gridquorum.protocol.encoding import ZERO_DIGEST, decode, encode
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.outcome import DocumentKind, Flag, Reason, Request, ScheduleRow, SolveEnd
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.event_schedule import EventSchedule
from gridquorum.simulation.events import DeviceOutage, Event, SiteSilent, SiteSlow
from gridquorum.simulation.founding import found_district
from gridquorum.simulation.physics.district import PhysicalDistrict
from gridquorum.simulation.scenario import Scenario
from gridquorum.simulation.site_attacks import Outgoing, SiteAdversary, create_adversary
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import MemorySolveStore
from gridquorum.site.planner import SitePlanner

ROUND_MS = 100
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
        self.bills: list[tuple[BillsSummary, list[Bill]]] = []
        self._scenario, self._reading_period_ms, self._on_block = scenario, reading_period_ms, on_block
        self._site_indexes = {site.id: index for index, site in enumerate(scenario.sites)}
        self._events = EventSchedule(scenario)
        self._random = random.Random(scenario.seed)
        self._queue: list[tuple[int, Entry]] = []
        self._schedule: tuple[Header, list[ScheduleRow]] | None = None
        # By site, and then by the event's identity.
        self._adversaries: defaultdict[int, dict[int, SiteAdversary]] = defaultdict(dict)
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

    def _create_agent(self, site: int) -> AgentCore:
        scenario, key = self._scenario, self.district.keys.sites[site].bidding
        planner = SitePlanner(scenario.sites[site], scenario.forecast, scenario.start_interval)
        return AgentCore(
            self.district.genesis, site, key, planner, scenario.start_interval, MemorySolveStore(), self
        )

    def _choose_block_time_ms(self, end_ms: int) -> int:
        next_event_ms = self._events.get_next_time_ms() or end_ms
        if market.get_open_round(self.state) is not None:
            return self.time_ms + ROUND_MS
        next_reading_ms = (self.time_ms // self._reading_period_ms + 1) * self._reading_period_ms
        queued_ms = [due_ms for due_ms, _ in self._queue]
        return max(
            self.time_ms + 1,
            min(end_ms, next_event_ms, next_reading_ms, market.get_due_time_ms(self.state), *queued_ms),
        )

    def _commit(self, entries: list[Entry]) -> None:
        self.height += 1
        closes_round = market.get_open_round(self.state) is not None
        block = market.BlockInput(self.height, 0, self.time_ms, closes_round, entries)
        transition = market.execute_block(self.state, block)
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
                self._schedule = (header, [decode(leaf, ScheduleRow) for leaf in leaves])
                self.physics.adopt_schedule(self._schedule[1])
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
            if not is_start:
                self._adversaries[site].pop(id(event), None)
            elif adversary := create_adversary(event, self.agents[site]):
                self._adversaries[site][id(event)] = adversary
        if isinstance(event, DeviceOutage):
            interval = max(self.time_ms // INTERVAL_MS, self._scenario.start_interval)
            for site_id in event.sites:
                agent = self.agents[self._site_indexes[site_id]]
                agent.planner.set_outage(event.device_type, interval, is_start)
                self.submit(agent.sign_solve_request())

    def _run_agents(self, header: Header) -> None:
        requests = market.get_requests(self.state)
        silent_sites, delays_ms = set(), Counter[int]()
        for event in self._events.active_events:
            for site in map(self._site_indexes.__getitem__, event.sites):
                if isinstance(event, SiteSilent):
                    silent_sites.add(site)
                elif isinstance(event, SiteSlow) and self._random.random() < event.probability:
                    delays_ms[site] += round(event.delay_ms)
        for site, agent in enumerate(self.agents):
            if site in silent_sites:
                continue
            if self._schedule is not None and agent.row is not self._schedule[1][site]:
                agent.adopt_row(self._schedule[0], self._schedule[1][site])
                if fallback := agent.update_fallback():
                    self._send(site, Outgoing(fallback), header, None)
            if requests is not None:
                request = decode(requests.leaves[site], Request)
                for entry in agent.answer_request(header, request):
                    self._send(site, Outgoing(entry, delays_ms[site]), header, request)

    def _send(self, site: int, honest: Outgoing, header: Header, request: Request | None) -> None:
        items = [honest]
        for adversary in self._adversaries[site].values():
            items = [
                Outgoing(entry, item.delay_ms + delay_ms)
                for item in items
                for entry, delay_ms in adversary.replace_entry(item.entry, header, request)
            ]
        for item in items:
            self.submit(*item)
