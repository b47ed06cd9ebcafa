"""Seeded sequences of solves of districts with switchable units and batches."""

import tempfile
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.simulation.generator.files import START_BY_SEASON
from gridquorum.site import specification as spec
from tests.oracle.driver import Driver, load_district
from tests.oracle.parks import build_park, draw_batch, draw_switching
from tests.oracle.plant_rules import is_plant, is_switchable
from tests.oracle.stressed_districts import MIN_SITE_COUNT, draw_site_count
from tests.scenario.random_districts import RandomDistrict

FAMILIES = {
    "generated": "as from `scenario generate --plant`",
    "random": "any mix of devices and currencies, with units in any initial state",
    "parks": "small parks at their import limit, where both roundings of the relaxation are infeasible",
}
STEP_PROBABILITIES = {"r": 0.75, "d": 0.25}
OUTAGE_STEP_PROBABILITIES = {"r": 0.45, "d": 0.2, "o": 0.35}
SWITCHING_KEYS = (
    "min_on_kw",
    "start_cost",
    "running_cost_per_hour",
    "min_up_minutes",
    "min_down_minutes",
    "initial_on",
    "initial_state_minutes",
)


class Variant(NamedTuple):
    family: str = "generated"
    min_site_count: int = MIN_SITE_COUNT
    max_site_count: int = MIN_SITE_COUNT
    has_outages: bool = False
    has_identical_units: bool = False
    has_feeders: bool = False
    has_drift: bool = True
    is_nested: bool = False


class RandomPlantDistrict(RandomDistrict):
    """The boiler and the standby generator can modulate, so that it is nearly always feasible."""

    def _draw_device(self, power_kw):
        if self.random.random() < 0.15:
            return draw_batch(self.random, power_kw, self.random.choice(["electricity"] * 3 + ["heat"]))
        device = super()._draw_device(power_kw)
        if device["type"] in ("generator", "chp", "heat_pump"):
            device |= draw_switching(self.random, power_kw, self.currency)
            device["initial_on"] = self.random.random() < 0.4
            device["initial_state_minutes"] = self.random.choice([15, 60, 1440])
        return device


class PlantDistrict:
    """`convex_driver` has the same district and steps, but its units modulate and its batches can pause."""

    def __init__(self, seed, variant):
        self._random, self._variant = np.random.default_rng(seed), variant
        scenario, start_interval = self._create_scenario(seed)
        self.driver = Driver(scenario, start_interval)
        convex_sites = tuple(
            replace(site, devices=tuple(map(_relax_device, site.devices))) for site in scenario.sites
        )
        self.convex_driver = Driver(replace(scenario, sites=convex_sites), start_interval)

    def change_inputs(self):
        """Draw the next solve's inputs for both drivers, and return its key of KINDS."""
        probabilities = OUTAGE_STEP_PROBABILITIES if self._variant.has_outages else STEP_PROBABILITIES
        step = str(self._random.choice(list(probabilities), p=list(probabilities.values())))
        step = "c" if not self.driver.height else "r" if step == "d" and not self._variant.has_drift else step
        for driver in (self.driver, self.convex_driver):
            driver.change_inputs("r" if step == "o" else step)
        if step == "o" and (outage := self._draw_outage()):
            site, type_name = outage
            self.driver.toggle_outage(site, type_name)
            self.convex_driver.toggle_outage(site, type_name.replace("batch_load", "shiftable_load"))
        return step

    def _create_scenario(self, seed):
        variant = self._variant
        if variant.family == "parks":
            scenario = build_park(seed, variant.has_identical_units)
            return scenario, scenario.start_interval
        site_count = draw_site_count(self._random, variant.min_site_count, variant.max_site_count)
        if variant.family == "random":
            with tempfile.TemporaryDirectory() as directory:
                scenario = RandomPlantDistrict(seed).build(Path(directory), site_count)
            return scenario, scenario.start_interval
        name = f"{site_count}:{self._random.choice(list(START_BY_SEASON))}:{seed}:plant"
        name += ":flat" * variant.has_identical_units + ":limits" * variant.has_feeders
        scenario, start_interval = load_district(name + ":nested" * variant.is_nested)
        first = next(site for site in scenario.sites if site.kind == "energy_centre")
        sites = tuple(
            replace(first, id=site.id, feeder=site.feeder) if site.kind == first.kind else site
            for site in scenario.sites
        )
        return replace(scenario, sites=sites), start_interval

    def _draw_outage(self):
        """Return the outage in progress, or else a site and a device type, drawn by their planned energy."""
        driver = self.driver
        if driver.outages:
            return min(driver.outages)
        set_points_kw = driver.plant.list_set_points(range(driver.interval, driver.interval + 16))
        if not set_points_kw:
            return None
        weights = np.array([1 + power_kw.sum() for power_kw in set_points_kw.values()])
        site, index = list(set_points_kw)[self._random.choice(len(weights), p=weights / weights.sum())]
        return site, driver.scenario.sites[site].devices[index].type_name


def _relax_device(device):
    if not is_plant(device):
        return device
    if is_switchable(device):
        return replace(device, **dict.fromkeys(SWITCHING_KEYS))
    energy_kwh = device.power_kw * device.duration_minutes / 60
    return spec.ShiftableLoad(
        device.market, energy_kwh, device.power_kw, device.window_start, device.window_end, device.weekdays
    )
