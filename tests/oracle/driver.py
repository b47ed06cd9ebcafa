"""Runs whole solves: the real market and site planners in one process, with exact meters."""

import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np
from msgspec import structs

from gridquorum import market
from gridquorum.market.core.solve_task import SolveTask
from gridquorum.market.solve import publication
from gridquorum.market.solve.controller import start_solve
from gridquorum.protocol.changes import FeederLimits
from gridquorum.protocol.encoding import decode, decode_power_vector, encode_power_vector
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Request, Revision, Trigger
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid, Fallback
from gridquorum.protocol.steps import decode_steps
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, VECTOR_SHAPE
from gridquorum.simulation.founding import District, found_district
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.physics.feeder_owners import FeederOwners
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.agent_history import SolveHistory, StepInput
from gridquorum.site.planner import SitePlanner
from gridquorum.site.staged_commitment import StagedCommitment
from tests.oracle.central import add_limit_site, solve_central
from tests.oracle.comparison import MAX_PRICE_ERROR, is_feasible
from tests.oracle.meters import ExactMeters
from tests.oracle.model import PlanInputs
from tests.oracle.plant_history import PlantHistory
from tests.oracle.plant_optimum import fix_commitments
from tests.oracle.plant_rules import find_commitment
from tests.oracle.program import InfeasibleError
from tests.scenario.random_districts import RandomDistrict
from tests.site.builders import set_outage

ROUND_MS = 50
SHIFT_INTERVAL_COUNT = 8
KINDS = {"c": "cold", "r": "roll", "d": "drift", "o": "outage"}
VARIANT_OPTIONS = {
    "flat": "is_flat",
    "limits": "has_feeder_limits",
    "plant": "has_plant",
    "nested": "is_nested",
}
FAULTS = {
    "none": "every site answers every round",
    "missing": "20% of the bids are lost at random",
    "silent": "10% of the sites never answer",
    "late": "10% of the sites and the energy centre answer 1 to 3 rounds late",
    "grid": "the grid connection misses 12 of every 30 rounds",
    "stalling": "in each warm solve, the site that has moved most stops answering after round 2",
    "restarting": "in each warm solve, 10% of the sites stop answering in one of the first 12 rounds",
}
# With these, the held rows can make a feasible solve fail.
STOPPING_FAULTS = ("stalling", "restarting")


class Result(NamedTuple):
    kind: str
    round_count: int
    is_published: bool
    execution_ms: list
    # By round: the share of the sites that it asked.
    asked_shares: list
    cost_gap: float = np.nan
    # What the sites would gain by leaving the schedule at its prices, relative to the cost like the gap.
    lost_opportunity: float = np.nan
    price_error: float = np.nan


class Driver:
    def __init__(self, scenario, start_interval, fault="none", **parameter_values):
        parameters = MarketParameters(**parameter_values)
        # Without surveyed losses the solves keep no margin, and compare with the optimum at the full limits.
        lossless = structs.replace(scenario, feeder_loss_fraction=0.0)
        district = found_district(lossless, [("localhost", 1)], parameters, b"benchmark")
        self.genesis = structs.replace(district.genesis, first_interval=start_interval)
        scenario = add_limit_site(scenario)
        self.scenario, self.fault, self.interval = scenario, fault, start_interval
        # A shared limit has none.
        self.keys = [keys.bidding for keys in district.keys.sites] + [None] * bool(scenario.shared_limit)
        self.planners = [SitePlanner(site, scenario.forecast, start_interval) for site in scenario.sites]
        for planner in self.planners:
            planner.account_unit_value = self.genesis.parameters.account_unit.value
        self.plant = PlantHistory(self.planners, start_interval)
        self.random = np.random.default_rng(scenario.seed)
        self.is_centre = np.array([site.kind == "energy_centre" for site in scenario.sites])
        self.is_grid = np.array([card.is_grid_connection for card in self.genesis.sites])
        self.is_faulty = (self.random.random(len(self.keys)) < 0.1) & ~self.is_centre & ~self.is_grid
        self.shift_w = np.zeros(VECTOR_SHAPE, np.int64)
        # The site index and device type of each outage.
        self.outages = set()
        self.state = market.create_state(self.genesis)
        self.meters = ExactMeters(self.genesis, district.keys)
        self.height, self.time_ms, self.round_ms = 0, 0, None
        self.problems, self.previous_w, self.solve_end = [], None, None
        # By site: the first round of the latest solve that it has not answered, if it has stopped.
        self.stop_rounds = np.full(len(self.keys), np.inf)
        # By site: whether the latest plan's proof covers its bid, so that it must be optimal however old.
        self.is_proved = np.zeros(len(self.keys), bool)
        # By index of a silent site: its last row, extended by its fallback, in the latest solve.
        self.silent_rows_w = {}
        # By site index: what the releases of the latest solve have taken off its fallback.
        self._fallback_cuts_w = {}
        self._owners = FeederOwners(scenario, District(self.genesis, district.keys))

    def run_step(self, step):
        self.change_inputs(step)
        return self.run_solve(step)

    def run_solve(self, step, is_repeat=False):
        if (roll_ms := (self.interval - 1) * INTERVAL_MS) > self.time_ms:
            if self.state.schedule is not None:
                # A schedule trades only the intervals that have not begun by the block after it.
                self._commit([], closes_round=False)
            self.state, self.time_ms = structs.replace(self.state, solve=None), roll_ms
        silent_sites = np.flatnonzero(self.is_faulty & (self.fault == "silent")).tolist()
        fallbacks_w = {site: self.planners[site].compute_fallback(self.interval) for site in silent_sites}
        self.silent_rows_w = {site: self._extend_row(site, power_w) for site, power_w in fallbacks_w.items()}
        fallbacks = [self._sign_fallback(site, power_w) for site, power_w in fallbacks_w.items()]
        restrictions = [item.entry for item in self._owners.advance(self.time_ms)]
        readings = self.meters.sign_readings(self.state, self.time_ms)
        self._commit([*fallbacks, *restrictions, *readings], closes_round=False)
        block = market.BlockInput(self.height, 0, self.time_ms, False, EntryTable.from_entries(()))
        parent = structs.replace(
            self.state, solve=None, is_repeat_due=is_repeat, is_outage_reported=step == "o"
        )
        trigger = Trigger.REQUEST if is_repeat else Trigger.DRIFT
        self.state = start_solve(
            parent, block, SolveTask(trigger, block.time_ms // INTERVAL_MS + 1, self.shift_w)
        )
        with (
            mock.patch.object(publication, "cap_prices", wraps=publication.cap_prices) as cap_prices,
            mock.patch.object(publication, "check_plan", wraps=publication.check_plan) as check_plan,
        ):
            result = Result(KINDS[step], *self._run_rounds())
        proof = check_plan.call_args.args[-1].search.proof if result.is_published else None
        self.is_proved = np.zeros(len(self.keys), bool) if proof is None else proof.is_tested
        # The last plan, with the prices that its search has found.
        self.uncapped_plan = cap_prices.call_args.args[-1] if result.is_published else None
        if not result.is_published:
            # A retry, or a release that is not justified, solves another problem than the oracle.
            self.state = structs.replace(parent, solve_count=self.state.solve_count)
        return result

    def _is_release_justified(self):
        """Whether the last release removes only scarce power, or leaves the oracle's problem as it is."""
        task = self.state.solve.task
        earlier_cuts_w, self._fallback_cuts_w = self._fallback_cuts_w, task.fallback_cuts_w
        if task.revisions[-1:] == (Revision.FALLBACKS,):
            return self._is_cut_justified(earlier_cuts_w)
        if task.revisions[-1:] != (Revision.SHIFT,):
            return True
        is_dropped = task.shift_w != self.shift_w
        if task.shift_w[is_dropped].any():
            return False
        return self._is_scarce(-self.shift_w * is_dropped, sum(earlier_cuts_w.values()))

    def _is_cut_justified(self, earlier_cuts_w):
        """A sizing search cuts nothing. The driver stops if the whole fallbacks are infeasible."""
        if not (self.silent_rows_w and self._fallback_cuts_w.keys() <= self.silent_rows_w.keys()):
            return False
        earlier_cut_w = sum(earlier_cuts_w.values(), np.zeros(VECTOR_SHAPE, np.int64))
        cut_w = sum(self._fallback_cuts_w.values()) - earlier_cut_w
        return is_feasible(self) and self._is_scarce(cut_w, earlier_cut_w)

    def _is_scarce(self, removed_w, earlier_cut_w):
        """Whether each nonzero draw in `removed_w` adds to a scarce optimal price, or to infeasibility.

        `earlier_cut_w` is the sum of the fallback cuts that the solve has made before.
        """
        parameters = self.genesis.parameters
        billing = parameters.billing
        scarcity_price = billing.price_cap_micros_per_kwh * billing.scarcity_cap_ppm / 1e12
        min_price = (1 - MAX_PRICE_ERROR) * scarcity_price * parameters.account_unit.value
        signs, target_w, is_removed = np.sign(removed_w), self.shift_w + earlier_cut_w, removed_w != 0
        # The prices that have made it scarce are those of the decisions that the sites hold.
        commitments = {
            (site.id, index): pattern
            for site, problem in zip(self.scenario.sites, self.problems, strict=False)
            for index, pattern in problem.patterns.items()
        }
        # Removing one draw can move a peak charge to the next interval, so the rest are tested again.
        while is_removed.any():
            # A solve's prices are optimal for some target within the tolerance, so this takes the scarcest.
            inputs = fix_commitments(self.scenario, self.describe_solved_inputs(), commitments)
            inputs.target_kw = target_w / 1000 - signs * is_removed * self.scenario.balance_tolerance_kw
            try:
                is_scarce = is_removed & (solve_central(self.scenario, inputs).prices * signs > min_price)
            except InfeasibleError:
                return True
            if not is_scarce.any():
                return False
            target_w, is_removed = target_w + removed_w * is_scarce, is_removed & ~is_scarce
        return True

    def create_problem(self, site):
        """The oracle knows no trading limits, so one that binds shows as a cost gap."""
        previous_w = None if self.previous_w is None else self.previous_w[site]
        limits_w = self.state.solve.bids.limits.allowed_w[site] * [-1, 1]
        return self.planners[site].create_problem(
            self.interval, np.sign(self.shift_w[ELECTRICITY]), previous_w, limits_w
        )

    def apply_stage(self, commitment, problem, stage, step):
        return commitment.apply_stage(problem, stage, step)

    def solve_step(self, site, reference_w, step_w, prices):
        return self.problems[site].solve_step(reference_w, step_w, prices)

    def change_inputs(self, step):
        """Apply a key of KINDS."""
        if step in "ro":
            self.interval += 1
            self.shift_w = np.pad(self.shift_w[:, 1:], ((0, 0), (0, 1)))
        if step == "o":
            for site in np.flatnonzero(self.is_centre).tolist():
                self.toggle_outage(site, "chp")
        if (schedule := self.state.schedule) is None:
            return
        self.previous_w = np.roll(schedule.plan.power_w, schedule.plan.first_interval - self.interval, 2)
        if step == "d":
            draw_w = schedule.plan.power_w[:, :, :SHIFT_INTERVAL_COUNT].clip(0).sum(0).mean(1)
            shares = self.random.uniform([0.005, 0], [0.04, 0.01]) * self.random.choice([-1, -1, 1], 2)
            self.shift_w = np.zeros(VECTOR_SHAPE, np.int64)
            self.shift_w[:, :SHIFT_INTERVAL_COUNT] = (draw_w * shares)[:, None]
            self.shift_w[ELECTRICITY] *= self.scenario.shared_limit is None

    def toggle_outage(self, site, device_type):
        self.outages ^= {(site, device_type)}
        set_outage(self.planners[site], device_type, self.interval, (site, device_type) in self.outages)

    def limit_feeder(self, feeder, limit_kw):
        """Limit its electricity in both directions."""
        name, limit_w = self.genesis.feeders[feeder].feeder, round(1000 * limit_kw)
        feeders = [item for item in self.scenario.feeders if item.id != name]
        feeders.append(FeederSpecification(name, FlowLimits(limit_w / 1000, limit_w / 1000)))
        self.scenario = structs.replace(self.scenario, feeders=tuple(feeders))
        limits = FeederLimits(feeder, 0, (Bounds(limit_w, limit_w), None))
        self.state.roster.members.feeder_limits[feeder] = [limits]

    def set_forecast(self, forecast):
        self.scenario = structs.replace(self.scenario, forecast=forecast)
        for planner in self.planners:
            planner.forecast = forecast

    def describe_inputs(self):
        """Return the current plan's inputs in the oracle's terms."""
        inputs = PlanInputs(self.interval, self.shift_w / 1000)
        inputs.account_unit_value = self.genesis.parameters.account_unit.value
        for index, site in enumerate(self.scenario.sites):
            inputs.states[site.id] = self._describe_states(index)
            if self.previous_w is not None:
                inputs.previous_kw[site.id] = self.previous_w[index] / 1000
        return inputs

    def describe_solved_inputs(self):
        """Return the inputs of the latest solve, which cannot dispatch a site that never answers."""
        inputs = self.describe_inputs()
        for site, row_w in self.silent_rows_w.items():
            inputs.held_kw[self.scenario.sites[site].id] = row_w / 1000
        return inputs

    def list_commitments(self, intervals=None):
        """Return where each unit and batch is on, by site id and device index; by default, in the plan."""
        sites, intervals = self.scenario.sites, intervals or range(self.interval, self.interval + HORIZON)
        return {
            (sites[site].id, index): find_commitment(sites[site].devices[index], power_kw)
            for (site, index), power_kw in self.plant.list_set_points(intervals).items()
        }

    def _describe_states(self, site):
        planner, descriptions = self.planners[site], []
        states, plant_states = (
            planner.project_states(self.interval),
            self.plant.get_states(site, self.interval),
        )
        for index, (device, state) in enumerate(zip(planner.specification.devices, states, strict=True)):
            model = planner.timelines[index].project_model(self.interval)
            description = plant_states.get(
                index, model.describe_state(planner.forecast, self.interval, state)
            )
            descriptions.append(description | {"out_of_service": (site, device.type_name) in self.outages})
        return descriptions

    def _run_rounds(self):
        outcome, _ = self._commit([], closes_round=False)
        plans, arrivals, execution_ms, asked_shares = {}, defaultdict(list), [], []
        self.problems, histories, self._fallback_cuts_w = [None] * len(self.keys), {}, {}
        self.solve_end, self.stop_rounds = None, np.full(len(self.keys), np.inf)
        commitments = [StagedCommitment(planner) for planner in self.planners]
        busy_until = np.zeros(len(self.keys), np.int64)
        while outcome.solve_end is None:
            solve = outcome.open_solve
            if solve.round == solve.revision_round:
                if solve.round > 1 and not self._is_release_justified():
                    return solve.round - 1, False, execution_ms, asked_shares
                self.shift_w = self.state.solve.task.shift_w
                for site in np.flatnonzero(self.state.solve.tracker.terms_rounds == solve.round).tolist():
                    self.problems[site] = self.create_problem(site)
                    histories.pop(site, None)
            asked_shares.append(len(self.state.solve.bids.sites) / len(self.keys))
            is_answering, delays = self._draw_faults(solve.round)
            for site in np.flatnonzero(is_answering & (busy_until < solve.round)).tolist():
                if self.keys[site] is None or (inclusion := market.get_request(self.state, site)) is None:
                    continue
                request = decode(inclusion.leaf, Request)
                vectors = decode_power_vector(request.reference_w), decode_steps(request.step_bits)
                prices = request.decode_prices(outcome)
                step = StepInput(*vectors, prices)
                if site not in histories:
                    self.problems[site] = self.apply_stage(
                        commitments[site], self.problems[site], request.stage, step
                    )
                    histories[site] = SolveHistory(solve.solve, self.problems[site])
                plan = plans[site, solve.round] = self.solve_step(site, *step)
                if not histories[site].try_add(solve.round, request.last_heard_round, step, plan):
                    raise RuntimeError(f"site {site} would withhold a non-convex bid in round {solve.round}")
                busy_until[site] = solve.round + delays[site]
                bid = Bid(
                    site,
                    solve.solve,
                    solve.round,
                    encode_power_vector(plan.power_w),
                    is_relaxed=plan.problem.is_relaxed,
                )
                arrivals[busy_until[site]].append(self._sign(bid))
            outcome, elapsed_ms = self._commit(arrivals.pop(solve.round, []), closes_round=True)
            execution_ms.append(elapsed_ms)
        self.solve_end, is_published = outcome.solve_end, outcome.solve_end.failure is None
        if is_published:
            published = self.state.schedule.plan
            for site, round_number in enumerate(published.rounds.tolist()):
                if round_number and self.keys[site] is not None:
                    self.planners[site].adopt_plan(self.interval, plans[site, round_number])
                elif self.keys[site] is not None:
                    # Like an agent, a site without a bid follows the row at which it is held.
                    self.planners[site].follow_row(self.interval, published.power_w[site], None)
        return outcome.solve_end.round_count, is_published, execution_ms, asked_shares

    def _draw_faults(self, round_number):
        count = len(self.keys)
        if self.previous_w is not None and (self.fault, round_number) == ("stalling", 3):
            power_w = self.state.solve.include_all_rows().bids.answers.power_w
            self.stop_rounds[np.abs(power_w - self.previous_w)[..., :-1].sum((1, 2)).argmax()] = round_number
        if self.previous_w is not None and (self.fault, round_number) == ("restarting", 1):
            is_restarting = self.random.random(count) < 0.1
            self.stop_rounds[is_restarting] = self.random.integers(1, 13, is_restarting.sum())
        is_answering = {
            "missing": self.random.random(count) >= 0.2,
            "silent": ~self.is_faulty,
            "grid": ~self.is_grid | ((round_number - 3) % 30 >= 12),
        }.get(self.fault, round_number < self.stop_rounds)
        is_late = (self.is_faulty | self.is_centre) & (self.fault == "late")
        return is_answering, self.random.integers(1, 4, count) * is_late

    def _extend_row(self, site, fallback_w):
        if (schedule := self.state.schedule) is None:
            return fallback_w
        row_w = schedule.plan.power_w[site, :, self.interval - schedule.plan.first_interval :]
        return np.hstack((row_w, fallback_w[:, row_w.shape[1] :]))

    def _sign_fallback(self, site, power_w):
        return self._sign(Fallback(site, self.height, self.interval, encode_power_vector(power_w)))

    def _sign(self, payload):
        return sign_entry(payload, self.keys[payload.site], self.genesis.fingerprint)

    def _commit(self, entries, closes_round):
        self.height += 1
        self.time_ms += self.round_ms or ROUND_MS
        block = market.BlockInput(
            self.height, 0, self.time_ms, closes_round, EntryTable.from_entries(entries)
        )
        start = time.thread_time()
        transition = market.execute_block(self.state, block)
        self.state = transition.state
        if flags := transition.outcome.flags:
            raise RuntimeError(f"an honest member was flagged at height {self.height}: {flags}")
        return transition.outcome, 1000 * (time.thread_time() - start)


def load_district(name):
    """Return the scenario and the interval to start in, which for a generated one depends on its seed."""
    if Path(name).is_dir():
        scenario = load_scenario(Path(name))
        return scenario, scenario.start_interval
    with tempfile.TemporaryDirectory() as directory:
        if name.startswith("random:"):
            scenario = RandomDistrict(int(name.removeprefix("random:"))).build(Path(directory))
            return scenario, scenario.start_interval
        site_count, season, seed, *variants = name.split(":")
        options = {VARIANT_OPTIONS[variant]: True for variant in variants}
        generate_scenario(Path(directory), int(site_count), season, seed=int(seed), **options)
        scenario = load_scenario(Path(directory))
    return scenario, scenario.start_interval + int(np.random.default_rng(int(seed)).integers(HORIZON))
