"""A whole district's physical side: buildings, feeders, the grid connection and every meter.

It is deterministic in the scenario's seed and the calls that it gets, and has no clock or I/O.
"""

import msgspec
import numpy as np

from gridquorum.meter.policy import READING_PERIOD_MS
from gridquorum.protocol.members import Members
from gridquorum.protocol.shared_limit import list_signed_cards
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, MARKETS, FloatArray
from gridquorum.simulation.events import Event, LoadStep, SiteAttack
from gridquorum.simulation.founding import District
from gridquorum.simulation.physics.buildings import Buildings, Disturbance
from gridquorum.simulation.physics.disturbances import ExtraLoad, PhantomSupplier
from gridquorum.simulation.physics.feeder_owners import FeederOwners
from gridquorum.simulation.physics.meter_adversaries import (
    ForgedMeter,
    MeterAdversary,
    ReversedMeter,
    ScaledMeter,
)
from gridquorum.simulation.physics.meters import (
    DueReading,
    MeterFleet,
    MeterStates,
    SimulatedMeter,
)
from gridquorum.simulation.scenario import Scenario

# After a restore, each meter skips more sequence numbers than it can have signed since the state was saved.
SKIPPED_SEQUENCE_COUNT = 100_000


class PhysicalState(msgspec.Struct, frozen=True):
    time_ms: int
    meters: MeterStates
    schedule: bytes


class PhysicalDistrict:
    """Call `advance` with the present time before any call that changes the district.

    Metering begins at the scenario's `start`. Submit each meter's readings in order.
    """

    def __init__(
        self, scenario: Scenario, district: District, reading_period_ms: int = READING_PERIOD_MS
    ) -> None:
        genesis, keys = district.genesis, district.keys
        self.buildings = Buildings(scenario)
        meter_keys = [site.meter for site in keys.sites] + [feeder.check_meter for feeder in keys.feeders]
        self.meters = [SimulatedMeter(key, genesis.fingerprint) for key in meter_keys]
        # A shared limit has no meter, so here the check meters follow the scenario's sites.
        cards = list_signed_cards(genesis.sites)
        meter_cards = [card.meter for card in cards] + [card.check_meter for card in genesis.feeders]
        self._fleet = MeterFleet(scenario, self.meters, meter_cards, reading_period_ms)
        self._owners = FeederOwners(scenario, district)
        self._scenario = scenario
        self._site_keys = keys.sites
        self._site_indexes = {site.id: index for index, site in enumerate(scenario.sites)}
        members = Members(genesis)
        # Rows of site, market and a feeder that carries its flow.
        covered = [
            (site, market, feeder)
            for site, card in enumerate(cards)
            for market, site_feeder in enumerate(members.get_site_feeders(card))
            for feeder in members.list_feeder_path(site_feeder)
        ]
        self._coverage = np.array(covered, np.intp).reshape(-1, 3).T
        self._site_feeders = [members.get_site_feeders(card)[ELECTRICITY] for card in cards]
        self._has_losses = np.array([feeder is not None for feeder in self._site_feeders])
        self._grid_sites = [index for index, card in enumerate(cards) if card.is_grid_connection]
        self._start_ms = scenario.start_interval * INTERVAL_MS
        self._time_ms = self._start_ms - 1
        # By the event's identity: a scenario may have equal events.
        self._disturbances: dict[int, list[Disturbance]] = {}
        self._adversaries: dict[int, dict[int, MeterAdversary]] = {}

    def advance(self, time_ms: int) -> list[DueReading]:
        """Run until `time_ms`, and return the readings and feeder restrictions that became due, in order."""
        readings = []
        if self._time_ms < self._start_ms <= time_ms:
            self._set_time(self._start_ms)
            readings += self._fleet.read_all(self._start_ms)
        while self._start_ms <= self._time_ms < time_ms:
            interval = self._time_ms // INTERVAL_MS
            end_ms = min(time_ms, (interval + 1) * INTERVAL_MS)
            readings += self._fleet.measure(self.compute_power_w(), self._time_ms, end_ms)
            self._set_time(end_ms)
        return readings + self._owners.advance(time_ms)

    def get_state(self) -> PhysicalState:
        return PhysicalState(self._time_ms, self._fleet.get_states(), self.buildings.encode_set_points())

    def restore_state(self, state: PhysicalState) -> None:
        """The events that were in force have to be started again."""
        self._time_ms = state.time_ms
        self._fleet.restore_states(state.meters, SKIPPED_SEQUENCE_COUNT)
        self.buildings.restore_set_points(state.time_ms // INTERVAL_MS, state.schedule)

    def start_event(self, event: Event) -> None:
        """Begin the event's physical effect, if it has one."""
        sites = [self._site_indexes[site_id] for site_id in event.sites]
        self._disturbances[id(event)] = self._create_disturbances(event, sites)
        self.buildings.disturbances += self._disturbances[id(event)]
        self._adversaries[id(event)] = {}
        if isinstance(event, SiteAttack) and event.mode == "check_meter_scale":
            for feeder in (item for site in sites if (item := self._site_feeders[site]) is not None):
                self._adversaries[id(event)][len(self._site_keys) + feeder] = ScaledMeter(event.magnitude)
        for site in sites:
            if isinstance(event, SiteAttack) and (adversary := self._create_adversary(event, site)):
                self._adversaries[id(event)][site] = adversary
        for site, adversary in self._adversaries[id(event)].items():
            self.meters[site].adversaries.append(adversary)

    def end_event(self, event: Event) -> None:
        """End the effect of the same object that `start_event` got."""
        for disturbance in self._disturbances.pop(id(event)):
            self.buildings.disturbances.remove(disturbance)
        for site, adversary in self._adversaries.pop(id(event)).items():
            self.meters[site].adversaries.remove(adversary)

    def get_check_meter(self, feeder: int) -> SimulatedMeter:
        """Append to its `adversaries` to make a feeder's check meter lie."""
        return self.meters[len(self._site_keys) + feeder]

    def compute_power_w(self) -> FloatArray:
        """Return the true power through every meter now, by meter and market."""
        sites_w = self.buildings.compute_power_w()
        losses_w = self._scenario.feeder_loss_fraction * np.abs(sites_w)
        feeders_w = np.zeros((len(self.meters) - len(sites_w), MARKET_COUNT))
        sites, markets, feeders = self._coverage
        np.add.at(feeders_w, (feeders, markets), (sites_w + losses_w)[sites, markets])
        total_loss_w = losses_w[self._has_losses, ELECTRICITY].sum()
        for grid in self._grid_sites:
            sites_w[grid, ELECTRICITY] -= sites_w[:, ELECTRICITY].sum() + total_loss_w
        return np.concatenate((sites_w, feeders_w))

    def _set_time(self, time_ms: int) -> None:
        self._time_ms = time_ms
        self.buildings.advance_interval(time_ms // INTERVAL_MS)

    def _create_disturbances(self, event: Event, sites: list[int]) -> list[Disturbance]:
        if isinstance(event, LoadStep):
            return [ExtraLoad(sites, MARKETS.index(event.market), 1000 * event.delta_kw)]
        if isinstance(event, SiteAttack) and event.mode == "phantom_supply":
            return [PhantomSupplier(sites, self.buildings)]
        return []

    def _create_adversary(self, event: SiteAttack, site: int) -> MeterAdversary | None:
        match event.mode:
            case "meter_scale":
                return ScaledMeter(event.magnitude)
            case "meter_rollback":
                return ReversedMeter()
            case "meter_forge":
                return ForgedMeter(self._site_keys[site].bidding)
        return None
