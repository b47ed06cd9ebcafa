"""The real agent's core in a simulation: a scenario's events act on its inputs, and on what it sends."""

import datetime
import random
from collections.abc import Callable, Mapping
from typing import Final

import numpy as np

from gridquorum.common.bounded_map import BoundedMap
from gridquorum.common.device_state import State
from gridquorum.network.clock import Clock
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.outcome import OpenSolve, Request
from gridquorum.protocol.units import INTERVAL_MS, FloatArray, Int64Array
from gridquorum.simulation.control import CorrectionInputs, DeviceState, FleetEnergies
from gridquorum.simulation.events import DeviceOutage, Event, SiteAttack, SiteSilent, SiteSlow
from gridquorum.simulation.physics.plant import SimulatedPlant
from gridquorum.simulation.site_attacks import Outgoing, create_adversary
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import SolveStore
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Measurement
from gridquorum.site.control.records import DeviceRecord, FleetRecord, SiteRecord
from gridquorum.site.devices.model import Pattern
from gridquorum.site.devices.switchable import SwitchableModel
from gridquorum.site.fleet.stays import FleetState
from gridquorum.site.fleet.timeline import FleetTimeline
from gridquorum.site.forecast import Forecast
from gridquorum.site.planner import LocalProblem, SitePlanner
from gridquorum.site.problem import W_PER_KW, DeviceInput
from gridquorum.site.specification import SiteSpecification

MAX_RECORDED_SOLVE_COUNT: Final = 16

# Returns what to send instead of an entry. A bid comes with the header and the request that it answers.
Fault = Callable[[Entry, Header | None, Request | None], list[Outgoing]]


def create_controller(
    site: SiteSpecification,
    forecast: Forecast,
    interval: int,
    states: list[State] | None = None,
    fleet_energies: FleetEnergies | None = None,
) -> Controller:
    """The scenario begins with `forecast`. The states are those of a run that resumes at `interval`."""
    devices = {
        str(index): DeviceRecord(device.type_name, states[index] if states else None)
        for index, device in enumerate(site.devices)
    }
    fleets = {
        str(index): FleetRecord(FleetState(interval * INTERVAL_MS, delivered_kwh=delivered_kwh))
        for index, delivered_kwh in (fleet_energies or {}).items()
    }
    record = SiteRecord(forecast.first_interval, devices=devices, fleets=fleets)
    return Controller(SitePlanner(site, forecast, interval), list(devices), record, interval, interval)


def project_fleet_energies(planner: SitePlanner, interval: int) -> FleetEnergies:
    """Return them at the start of `interval`, which the set-points must reach."""
    return {
        index: timeline.project_fleet(interval * INTERVAL_MS).delivered_kwh
        for index, timeline in enumerate(planner.timelines)
        if isinstance(timeline, FleetTimeline)
    }


class SimulatedCore(AgentCore):
    def __init__(
        self,
        genesis: Genesis,
        site: int,
        key: SigningKey,
        controller: Controller,
        store: SolveStore,
        clock: Clock,
        seed: int,
        is_resumed: bool = False,
    ) -> None:
        super().__init__(genesis, site, key, controller, store, clock)
        self._seed, self._is_resumed = seed, is_resumed
        # By the key of their event.
        self._faults: dict[int, Fault] = {}
        self._attack_keys: set[int] = set()
        self._silence_keys: set[int] = set()
        self._outages: dict[int, DeviceOutage] = {}
        # By solve, the first interval and the devices that it planned from.
        self._plan_starts: BoundedMap[int, tuple[int, list[DeviceInput]]] = BoundedMap(
            MAX_RECORDED_SOLVE_COUNT
        )
        # By solve and device index, the on/off values behind the latest bid.
        self._patterns: BoundedMap[int, Mapping[int, Pattern]] = BoundedMap(MAX_RECORDED_SOLVE_COUNT)
        self.correction_inputs: BoundedMap[int, CorrectionInputs] = BoundedMap(MAX_RECORDED_SOLVE_COUNT)
        self._plants = {
            index: SimulatedPlant(
                timeline.model,
                self.planner.forecast,
                controller.interval * INTERVAL_MS,
                timeline.project_state(self.planner.forecast, controller.interval),
            )
            for index, timeline in enumerate(self.planner.timelines)
            if isinstance(timeline.model, SwitchableModel)
        }

    def advance_time(self) -> None:
        """A resumed building has kept its set-points, so the first row applies from the interval's start."""
        time_ms = self.clock.get_time_ms()
        if self._is_resumed and self.row is None:
            time_ms -= time_ms % INTERVAL_MS
        if self._plants:
            self._send_set_points()
            for plant in self._plants.values():
                plant.advance(time_ms)
        self.controller.set_time(time_ms)

    def compute_draw_w(self) -> Int64Array:
        """Return what the devices draw from the current interval on. Plant refuses what it cannot follow."""
        planner, interval = self.planner, self.controller.interval
        draw_w, intervals = planner.compute_draw_w(interval), range(interval, planner.end_interval)
        for index, set_points_kw in self._send_set_points().items():
            errors_kw = self._plants[index].project_power_kw(intervals) - set_points_kw
            draw_kw = planner.timelines[index].model.compute_draw_kw(
                planner.forecast, interval, errors_kw[None]
            )
            draw_w += np.rint(W_PER_KW * draw_kw).astype(np.int64)
        return draw_w

    def pop_broken_count(self) -> int:
        """Return how many set-points the plant has refused in the intervals that have ended since."""
        count, interval = 0, self.controller.interval
        for plant in self._plants.values():
            ended = {item for item in plant.broken_set_points if item.interval < interval}
            plant.broken_set_points -= ended
            count += len(ended)
        return count

    def _send_set_points(self) -> dict[int, FloatArray]:
        """Return those of the plant, by device index."""
        planner, interval = self.planner, self.controller.interval
        planner.cover_intervals(interval + 1)
        set_points_kw = {}
        for index, plant in self._plants.items():
            (power_kw,) = planner.timelines[index].list_controls(
                planner.forecast, interval, planner.end_interval
            )
            plant.set_set_points(dict(enumerate(power_kw.tolist(), interval)))
            set_points_kw[index] = power_kw
        return set_points_kw

    def start_event(self, key: int, event: Event) -> None:
        if isinstance(event, DeviceOutage):
            self._outages[key] = event
            self._report_service(event.device_type)
        elif fault := self._create_fault(event):
            self._faults[key] = fault
            if isinstance(event, SiteAttack):
                self._attack_keys.add(key)
            elif isinstance(event, SiteSilent):
                self._silence_keys.add(key)

    def end_event(self, key: int) -> None:
        self._faults.pop(key, None)
        self._attack_keys.discard(key)
        self._silence_keys.discard(key)
        if outage := self._outages.pop(key, None):
            self._report_service(outage.device_type)

    def apply_faults(self, entry: Entry, header: Header | None, request: Request | None) -> list[Outgoing]:
        items = [Outgoing(entry)]
        for fault in self._faults.values():
            items = [
                Outgoing(replacement, item.delay_ms + delay_ms)
                for item in items
                for replacement, delay_ms in fault(item.entry, header, request)
            ]
        return items

    def describe_states(self, solve: int) -> list[DeviceState] | None:
        """Return None if the site did not plan in `solve`."""
        if (start := self._plan_starts.get(solve)) is None:
            return None
        patterns = self._patterns.get(solve) or {}
        return [
            {
                **model.describe_state(self.planner.forecast, start[0], state),
                **({"out_of_service": True} if outage_length else {}),
                **({"set_point_kw": controls_kw[0]} if controls_kw else {}),
                **(
                    {"commitment": "".join(map(str, patterns[index].astype(int)))}
                    if index in patterns
                    else {}
                ),
            }
            for index, (model, state, outage_length, controls_kw, _) in enumerate(start[1])
        ]

    def sign_bid(self, solve: OpenSolve, power_w: Int64Array) -> list[Entry]:
        if self._history is not None:
            self._patterns.put(solve.solve, self._history.problem.patterns)
        return super().sign_bid(solve, power_w)

    def _create_problem(self, solve: OpenSolve, request: Request, header: Header) -> LocalProblem:
        problem = super()._create_problem(solve, request, header)
        self._plan_starts.put(solve.solve, (solve.first_interval, list(problem.devices)))
        if problem.remainder is not None:
            margins_w = decode_power_vector(request.margins_w)[:, 0].tolist() if request.margins_w else [0, 0]
            inputs = (
                problem.first_fraction,
                problem.uncontrolled_kw.tolist(),
                [item / 1000 for item in margins_w],
            )
            self.correction_inputs.put(solve.solve, CorrectionInputs(*inputs))
        return problem

    def _request_solve_if_held(self, header: Header) -> bool:
        """An attacker sends what its mode says, and only `request_flood` asks for solves.

        A silent site asks once it is back, as a real agent's queued request arrives then.
        """
        return not (self._attack_keys or self._silence_keys) and super()._request_solve_if_held(header)

    def _create_fault(self, event: Event) -> Fault | None:
        if isinstance(event, SiteSilent):
            return lambda *_: []
        if isinstance(event, SiteSlow):
            generator = random.Random(f"{self._seed}/{self.site}/{event}")
            delay_ms, probability = round(event.delay_ms), event.probability
            return lambda entry, *_: [Outgoing(entry, delay_ms * (generator.random() < probability))]
        adversary = create_adversary(event, self)
        return None if adversary is None else adversary.replace_entry

    def _report_service(self, device_type: str) -> None:
        """Outages may overlap."""
        is_in_service = all(outage.device_type != device_type for outage in self._outages.values())
        time_ms = self.clock.get_time_ms()
        time = datetime.datetime.fromtimestamp(time_ms / 1000, datetime.UTC)
        self.advance_time()
        for index, (name, record) in enumerate(self.controller.record.devices.items()):
            if record.type_name == device_type:
                if index in self._plants:
                    self._plants[index].is_in_service = is_in_service
                measurement = Measurement(name, time, in_service=is_in_service)
                self.controller.apply_measurement("the scenario", measurement, time_ms)
