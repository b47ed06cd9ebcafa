"""Seeded sequences of solves, in which shortages, surpluses and outages enter and leave the horizon."""

import dataclasses
import math
import tempfile
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.units import HORIZON, MARKETS
from gridquorum.simulation.generator.files import START_BY_SEASON
from gridquorum.site import specification as spec
from tests.oracle.central import SOLVER_TOLERANCE, build_district
from tests.oracle.driver import Driver, load_district
from tests.oracle.nested_feeders import nest_feeders
from tests.oracle.program import InfeasibleError
from tests.scenario.random_districts import RandomDistrict, RigidDistrict

MIN_SITE_COUNT, MAX_SITE_COUNT = 12, 400
# Skews the sizes towards small districts, which are harder to solve and cheaper to check.
SIZE_EXPONENT = 4
STEP_PROBABILITIES = {"r": 0.55, "d": 0.25, "o": 0.2}
# With 1 to 3 solves per disturbance, a third of all solves have one.
DISTURBANCE_PROBABILITY = 0.24
FAILING_DEVICE_TYPES = ("chp", "storage", "heat_pump", "pv")


def draw_site_count(random, min_count, max_count):
    return round(min_count * (max_count / min_count) ** random.random() ** SIZE_EXPONENT)


class StressedDistrict:
    """A generated, random or rigid district, with a costly last resort for each market and direction.

    A disturbance is a load at the dispatchable suppliers, in proportion to their capacities: positive for
    a shortage and negative for a surplus. Its size is drawn around the most that the district can balance.
    """

    def __init__(self, seed, max_site_count=MAX_SITE_COUNT, is_nested=False):
        self._random = np.random.default_rng(seed)
        self._reserve_kw = self._draw_logarithmically(30, 500)
        self._capacities_kw = dict.fromkeys(MARKETS, 0.0)
        site_count = draw_site_count(self._random, MIN_SITE_COUNT, max_site_count)
        scenario, start_interval, currency = self._create_base(seed, site_count - 2)
        sites = (*map(self._add_disturbance_loads, scenario.sites), *self._create_reserves(currency))
        self._forecast = scenario.forecast
        scenario = replace(scenario, sites=sites, forecast=self._create_forecast())
        self.driver = Driver(
            nest_feeders(scenario, start_interval, seed) if is_nested else scenario, start_interval
        )
        self._disturbed_solve_count = 0

    @property
    def is_disturbed(self):
        return self._disturbed_solve_count > 0

    def change_inputs(self):
        """Draw the next solve's inputs, and return its key of KINDS."""
        driver, random = self.driver, self._random
        step = "c"
        if driver.height:
            step = str(random.choice(list(STEP_PROBABILITIES), p=list(STEP_PROBABILITIES.values())))
        driver.change_inputs("r" if step == "o" else step)
        if step == "o":
            self._toggle_outage()
        self._disturbed_solve_count = max(self._disturbed_solve_count - 1, 0)
        if not self.is_disturbed:
            driver.set_forecast(self._create_forecast())
            if random.random() < DISTURBANCE_PROBABILITY:
                self._start_disturbance()
        return step

    def _create_base(self, seed, site_count):
        if district_type := self._random.choice([None, None, RandomDistrict, RandomDistrict, RigidDistrict]):
            district = district_type(seed)
            with tempfile.TemporaryDirectory() as directory:
                scenario = district.build(Path(directory), site_count)
            return scenario, scenario.start_interval, district.currency
        season = self._random.choice(list(START_BY_SEASON))
        return *load_district(f"{site_count}:{season}:{seed}"), 1

    def _add_disturbance_loads(self, site):
        loads = []
        for device in site.devices:
            if isinstance(device, spec.Grid):
                market, capacity_kw = "electricity", device.max_import_kw
            elif isinstance(device, spec.Generator) and device.ramp_kw is None:
                market, capacity_kw = device.market, device.max_kw
            else:
                continue
            loads.append(spec.FixedLoad(market, f"{market}_disturbance", capacity_kw))
            self._capacities_kw[market] += capacity_kw
        return replace(site, devices=(*site.devices, *loads))

    def _create_reserves(self, currency):
        power_kw, limits = self._reserve_kw, spec.ConnectionLimits(math.ceil(2 * self._reserve_kw))
        costs = [currency * self._draw_logarithmically(0.5, 100) for _ in range(4)]
        loads = [spec.CurtailableLoad(market, 1.0, power_kw, 0.0, costs.pop()) for market in MARKETS]
        reserve_devices = (*loads, spec.HeatDump(power_kw, costs.pop()))
        # Without a heat connection, these two only dissipate electricity.
        load_bank_devices = (spec.HeatPump(power_kw, 1.0), spec.HeatDump(power_kw, costs.pop()))
        return (
            spec.SiteSpecification("reserve", "", "reserves", limits, limits, reserve_devices),
            spec.SiteSpecification("load-bank", "", "reserves", limits, devices=load_bank_devices),
        )

    def _create_forecast(self, market=None, intervals=(), share=0.0):
        forecast, columns = self._forecast, dict(self._forecast.columns)
        row_count = len(next(iter(columns.values())))
        is_disturbed = np.isin(forecast.first_interval + np.arange(row_count), intervals)
        for name in MARKETS:
            columns[f"{name}_disturbance"] = share * is_disturbed * (name == market)
        return dataclasses.replace(forecast, columns=columns)

    def _toggle_outage(self):
        """Restore the failed devices, or else fail those of one type at a site, by their power."""
        driver = self.driver
        powers_kw = {
            (index, device.type_name): getattr(device, "max_kw", None) or device.peak_kw
            for index, site in enumerate(driver.scenario.sites[:-2])
            for device in site.devices
            if device.type_name in FAILING_DEVICE_TYPES
        }
        if driver.outages:
            driver.toggle_outage(*min(driver.outages))
        elif powers_kw:
            weights = np.array(list(powers_kw.values()))
            driver.toggle_outage(
                *list(powers_kw)[self._random.choice(len(weights), p=weights / weights.sum())]
            )

    def _start_disturbance(self):
        """It enters the horizon, is announced inside it, or is about to leave it."""
        random, driver = self._random, self.driver
        market, sign = int(random.random() < 0.3), random.choice([1, 1, -1])
        offset = random.choice([HORIZON - 1, random.integers(HORIZON), 0])
        offsets = offset + np.arange(random.choice([1, 1, 2, 4, 12]))
        max_kw = self._find_max_disturbance_kw(market, sign, offsets[offsets < HORIZON])
        margins_kw = (
            self._reserve_kw - self._draw_logarithmically(2, self._reserve_kw),
            random.uniform(0, self._reserve_kw),
            self._draw_logarithmically(self._reserve_kw, max(max_kw, self._reserve_kw)),
            -self._draw_logarithmically(2, 500),
        )
        power_kw = max_kw - random.choice(margins_kw, p=[0.35, 0.2, 0.25, 0.2])
        share = sign * np.clip(power_kw / self._capacities_kw[MARKETS[market]], 0, 1)
        driver.set_forecast(self._create_forecast(MARKETS[market], driver.interval + offsets, share))
        self._disturbed_solve_count = random.integers(1, 4)

    def _find_max_disturbance_kw(self, market, sign, offsets):
        program, _, excesses_kw = build_district(self.driver.scenario, self.driver.describe_inputs())
        program.clear_costs()
        power_kw = program.add_variables(1, 0, self._capacities_kw[MARKETS[market]])
        program.add_cost(power_kw, -1.0)
        signs = sign * np.isin(np.arange(HORIZON), offsets)
        excesses_kw[market] += power_kw[np.zeros(HORIZON, int)] * signs
        for excess_kw in excesses_kw:
            program.require_zero(excess_kw)
        try:
            return float(power_kw.evaluate(program.solve(SOLVER_TOLERANCE))[0])
        except InfeasibleError:
            return 0.0

    def _draw_logarithmically(self, lowest, highest):
        return math.exp(self._random.uniform(math.log(lowest), math.log(highest)))
