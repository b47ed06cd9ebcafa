"""Random sites with switchable devices, whose set-points drive plant that checks them.

`python -m tests.site.plant_sites FIRST_SEED COUNT` runs more seeds than the test does.
"""

import datetime
import logging
import sys

import msgspec
import numpy as np

from gridquorum.protocol.encoding import encode_power_vector, encode_vector64
from gridquorum.protocol.stages import CommitmentStage, RepairTerms, StageKind
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.simulation.physics.plant import SimulatedPlant
from gridquorum.site import specification as spec
from gridquorum.site.agent_history import StepInput
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Measurement
from gridquorum.site.control.records import Commitment, SiteRecord
from gridquorum.site.devices.switchable import SwitchableModel
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import Remainder
from gridquorum.site.staged_commitment import StagedCommitment
from tests.site.builders import STEP_W_FOR_PRICE_TAKER, create_vector
from tests.site.random_sites import START_INTERVAL as START
from tests.site.random_sites import create_random_device, create_random_forecast

FIRM = CommitmentStage(9, StageKind.FIRM)
STAGES = (CommitmentStage(1, StageKind.RELAX), CommitmentStage(2, StageKind.WAVE), FIRM)


def create_step(electricity=0.0, heat=0.0, step_w=STEP_W_FOR_PRICE_TAKER):
    prices = create_vector(np.rint(electricity * PRICE_SCALE), np.rint(heat * PRICE_SCALE))
    return StepInput(create_vector(), create_vector(step_w, step_w), prices)


def create_repair(number, max_draw_kw=1e6, max_supply_kw=1e6, price=0.1, excess_price=1.0):
    """The arguments are for electricity, and may be by interval."""
    limits_w = (create_vector(np.rint(1000 * item), 10**9) for item in (max_draw_kw, max_supply_kw))
    prices, excess_prices = (create_vector(np.rint(item * PRICE_SCALE)) for item in (price, excess_price))
    terms = RepairTerms(
        encode_vector64(prices), tuple(map(encode_vector64, limits_w)), (encode_vector64(excess_prices),) * 2
    )
    return CommitmentStage(number, StageKind.FIRM, repair=terms)


def answer_stages(planner, interval, step, stages=(FIRM,), **keys):
    """Return the plan behind the site's bid in the last of `stages`."""
    commitment = StagedCommitment(planner)
    for stage in stages:
        problem = commitment.apply_stage(planner.create_problem(interval, **keys), stage, step)
    return problem.solve_step(*step)


def create_switchable_device(rng, size_kw):
    def choose(*options):
        return options[rng.integers(len(options))]

    market, kw = choose("electricity", "heat"), size_kw * rng.uniform(0.3, 1)
    keys = {
        "min_on_kw": kw * choose(0.2, 0.5, 1),
        "start_cost": kw * choose(0, 0.02),
        "running_cost_per_hour": kw * choose(0, 0.02),
        "min_up_minutes": choose(15, 30, 120),
        "min_down_minutes": choose(15, 45, 90),
        "initial_on": choose(False, True),
        "initial_state_minutes": choose(15, 1440),
    }
    generator_keys = keys | {
        "max_kw": choose(kw, kw, "rating"),
        "cost_per_kwh": rng.uniform(0.05, 0.25),
        "quadratic_cost": choose(0, 0.05 / kw),
        "ramp_kw": choose(None, 0.1 * kw, 0.6 * kw),
    }
    start_hour = choose(23, 0, 1, 2)
    window = datetime.time(start_hour), datetime.time((start_hour + choose(3, 6, 24)) % 24)
    return choose(
        spec.Generator(market, **generator_keys),
        spec.Chp(heat_to_power_ratio=1.2, **generator_keys),
        spec.HeatPump(kw, "cop", **keys),
        spec.BatchLoad(market, kw, choose(15, 60, 150), *window),
    )


class PlantSite:
    """A controller whose devices are named by their indexes."""

    def __init__(self, specification, forecast):
        self.specification, self.forecast, self.time_ms = specification, forecast, START * INTERVAL_MS
        self.start_controller(SiteRecord())
        self.plants = {
            str(index): SimulatedPlant(item.model, forecast, self.time_ms, item.model.get_initial_state())
            for index, item in enumerate(self.planner.timelines)
            if isinstance(item.model, SwitchableModel)
        }

    @property
    def planner(self):
        return self.controller.planner

    @property
    def interval(self):
        return self.time_ms // INTERVAL_MS

    @property
    def broken_set_points(self):
        return {
            name: plant.broken_set_points for name, plant in self.plants.items() if plant.broken_set_points
        }

    def list_set_points(self, name="0"):
        set_points = self.controller.compute_set_points(self.time_ms).devices[name]
        return [item.controls_kw["power_kw"] for item in set_points]

    def wait(self, minutes, is_agent_down=False):
        """The agent sends its set-points now, and in each interval unless it is down."""
        end_ms = self.time_ms + round(minutes * 60_000)
        while self.time_ms < end_ms:
            for name, plant in self.plants.items():
                plant.set_set_points(dict(enumerate(self.list_set_points(name), self.interval)))
            self.time_ms = end_ms if is_agent_down else min(end_ms, (self.interval + 1) * INTERVAL_MS)
            for plant in self.plants.values():
                plant.advance(self.time_ms)
            if not is_agent_down:
                self.controller.set_time(self.time_ms)

    def restart(self, down_minutes=0):
        self.list_set_points()
        data = msgspec.json.encode(self.controller.update_record())
        self.wait(down_minutes, is_agent_down=True)
        self.start_controller(msgspec.json.decode(data, type=SiteRecord))

    def report(self, name="0", age_minutes=0, **values):
        time = datetime.datetime.fromtimestamp(self.time_ms / 1000 - 60 * age_minutes, datetime.UTC)
        if "in_service" in values:
            self.plants[name].is_in_service = values["in_service"]
        self.controller.apply_measurement("test", Measurement(name, time, **values), self.time_ms)

    def bid(self, step, stages=(FIRM,), is_correction=False):
        """Return the plan for the next interval on, or for the rest of the present one."""
        keys = {}
        if is_correction:
            expected_w = self.planner.compute_draw_w(self.interval)[:, 0]
            keys["remainder"] = Remainder(1 - self.time_ms % INTERVAL_MS / INTERVAL_MS, expected_w)
        plan = answer_stages(self.planner, self.interval + (not is_correction), step, stages, **keys)
        self.controller.freeze_inputs()
        self.controller.record_bid_patterns(plan.problem.first_interval, plan.problem.patterns)
        return plan

    def adopt_row(self, first_interval, power_w, plan=None):
        height = self.controller.record.height + 1
        row = Commitment(height, height, first_interval, first_interval, encode_power_vector(power_w))
        self.controller.adopt_commitment(row, plan)

    def adopt_plan(self, plan):
        self.adopt_row(plan.problem.first_interval, plan.power_w, plan)
        return plan

    def start_controller(self, record):
        planner = SitePlanner(self.specification, self.forecast, self.interval)
        names = [str(index) for index in range(len(self.specification.devices))]
        self.controller = Controller(planner, names, record, self.interval, 0, self.time_ms % INTERVAL_MS)
        self.controller.set_time(self.time_ms)


class RandomPlantSite(PlantSite):
    """Each method named `run_...` is something that can happen to a site."""

    def __init__(self, seed):
        self.rng = rng = np.random.default_rng(seed)
        self.size_kw = size_kw = 10 ** rng.uniform(1, 3.5)
        devices = [create_switchable_device(rng, size_kw) for _ in range(rng.integers(1, 4))]
        others = (create_random_device(rng, size_kw / 2) for _ in range(rng.integers(3)))
        devices += [device for device in others if not isinstance(device, spec.Grid)]
        limit_kw = round(size_kw * rng.choice([0.8, 12, 12]), 3)
        limits, forecast = spec.ConnectionLimits(limit_kw, limit_kw), create_random_forecast(rng, 4 * HORIZON)
        forecast.columns["rating"] = size_kw * np.repeat(rng.choice([0, 0.6, 1, 1, 1], HORIZON // 2), 8)
        site = spec.SiteSpecification("site", electricity=limits, heat=limits, devices=tuple(devices))
        data = msgspec.json.encode(site, enc_hook=lambda number: number.item())
        super().__init__(msgspec.json.decode(data, type=spec.SiteSpecification), forecast)

    def simulate_events(self, count):
        events = [getattr(self, name) for name in dir(self) if name.startswith("run_")]
        for _ in range(count):
            self.wait(self.rng.choice([0.1, 2, 7, 15, 40]))
            events[self.rng.integers(len(events))]()
        self.wait(180)

    def run_committing_solve(self):
        self._check_followed(self.adopt_plan(self.bid(self._draw_step(), STAGES)))

    def run_keeping_solve(self):
        plan = self.bid(step := self._draw_step(), [None])
        self._check_followed(self.adopt_plan(self.bid(step) if plan.problem.is_relaxed else plan))

    def run_correction(self):
        if 0 < self.time_ms % INTERVAL_MS < 0.95 * INTERVAL_MS:
            self._check_followed(self.adopt_plan(self.bid(self._draw_step(), is_correction=True)))

    def run_late_row(self):
        plan = self.bid(self._draw_step())
        self.wait(15)
        self.adopt_plan(plan)

    def run_outage_during_solve(self):
        plan = self.bid(self._draw_step())
        self.run_outage_or_return()
        self.adopt_plan(plan)

    def run_held_row(self):
        power_w = np.rint(1000 * self.size_kw * self.rng.uniform(-0.8, 0.8, (2, 24))).astype(np.int64)
        self.adopt_row(self.interval + int(self.rng.integers(2)), np.repeat(power_w, 4, axis=1))

    def run_restart_during_solve(self):
        plan = self.bid(self._draw_step())
        self.restart()
        self.adopt_row(plan.problem.first_interval, plan.power_w)
        if not plan.problem.warnings:
            draw_w = self.planner.compute_draw_w(plan.problem.first_interval)
            assert np.abs(draw_w - plan.power_w).max() <= 5 + self.size_kw / 10

    def run_restart(self):
        self.restart(self.rng.choice([0, 3, 14, 70] if self.controller.has_schedule else [0, 3, 14]))

    def run_outage_or_return(self):
        name = str(self.rng.choice(list(self.plants)))
        self.report(name, in_service=not self.plants[name].is_in_service)

    def run_short_outage(self):
        self.run_outage_or_return()
        self.wait(0.5)
        for name in self.plants:
            self.report(name, in_service=True)

    def _draw_step(self):
        prices = np.repeat(self.rng.choice([-0.3, 0.05, 0.15, 0.8], (2, HORIZON // 2)), 2, axis=1)
        return create_step(*prices.reshape(VECTOR_SHAPE), step_w=round(self.size_kw * 1e4))

    def _check_followed(self, plan):
        """The limits on set-points would otherwise hide a plan that breaks a rule."""
        first_interval = plan.problem.first_interval
        set_points_kw = self.planner.list_controls(range(first_interval, first_interval + HORIZON))
        assert not plan.problem.is_relaxed
        for index in map(int, self.plants):
            assert np.abs(set_points_kw[index] - plan.get_controls()[index]).max() < 0.002


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    first_seed, seed_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + seed_count):
        print("seed", seed, flush=True)
        site = RandomPlantSite(seed)
        site.simulate_events(20)
        assert not site.broken_set_points, site.broken_set_points
