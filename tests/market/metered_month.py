"""An honest district for gain_study.py, with planners and meters but no solves."""

import random

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.units import HORIZON, INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.simulation.events import DeviceOutage, LoadStep
from gridquorum.site.planner import SitePlanner
from tests.market.metered_district import MeteredDistrict

OUTAGE_TYPES = ("pv", "heat_pump", "chp", "curtailable_load", "thermal_zone", "fixed_load")


def draw_events(scenario, generator, count, day_count):
    """Outages, which include shutdowns of a site's whole fixed load, and load steps."""
    events = []
    for site in generator.choices([site for site in scenario.sites if site.feeder], k=count):
        timing = {
            "at_minute": generator.uniform(0, 1440 * day_count),
            "duration_minutes": generator.uniform(5, 600),
        }
        types = [device.type_name for device in site.devices if device.type_name in OUTAGE_TYPES]
        if types and generator.random() < 0.5:
            events.append(DeviceOutage(sites=(site.id,), device_type=generator.choice(types), **timing))
        else:
            delta_kw = generator.uniform(-0.3, 0.3) * site.electricity.max_draw_kw
            events.append(LoadStep(sites=(site.id,), market="electricity", delta_kw=delta_kw, **timing))
    return tuple(events)


def run_day(district, planners, generator, change_event):
    """Each site answers a random daily price curve, whose rare spikes start standby generators."""
    first_interval = district.time_ms // INTERVAL_MS + 1
    hourly = generator.uniform(0.05, 0.3, 24) + 2.0 * (generator.random(24) < 0.005)
    prices = np.stack((np.repeat(hourly, 4), np.full(HORIZON, 0.07)))
    rows = []
    for planner in planners:
        problem = planner.create_problem(first_interval)
        step_w = np.tile(100 * problem.width_w + 1, HORIZON).astype(np.int64)
        plan = problem.solve_step(
            np.zeros(VECTOR_SHAPE, np.int32), step_w, (prices * PRICE_SCALE).astype(np.int64)
        )
        planner.adopt_plan(first_interval, plan)
        rows.append(plan.power_w)
    district.publish(np.array(rows), prices)
    for _ in range(HORIZON):
        change_event(len(district.summaries))
        district.run(1)
        district.bills[:] = district.bills[-1:]


def run_metering(scenario, day_count):
    events = draw_events(scenario, random.Random(scenario.seed), 10 * day_count, day_count)
    district = MeteredDistrict(replace(scenario, events=events))
    planners = [SitePlanner(site, scenario.forecast, scenario.start_interval) for site in scenario.sites]

    def change_event(index):
        for event in events:
            if index == int(event.at_minute // 15):
                district.physics.start_event(event)
            if index == int((event.at_minute + event.duration_minutes) // 15) + 1:
                district.physics.end_event(event)

    generator = np.random.default_rng(scenario.seed)
    for _ in range(day_count):
        run_day(district, planners, generator, change_event)
    print(f"{len(district.summaries)} honest intervals, {len(events)} events, flags: {district.flags}")
    return district
