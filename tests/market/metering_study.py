"""Measures false flags and detection times. Too slow for the test suite; see docs/market.md.

python -m tests.market.metering_study {whole,metering} SCENARIO [--days N] [--seed N]
"""

import argparse
import random
import statistics
from collections import Counter
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.units import HORIZON, INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.simulation.events import DeviceOutage, LoadStep
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.meter_adversaries import ScaledMeter
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.planner import SitePlanner
from tests.market.metered_district import NOISE, MeteredDistrict

OUTAGE_TYPES = ("pv", "heat_pump", "chp", "curtailable_load", "thermal_zone", "fixed_load")
ATTACK_START_INTERVAL_COUNT = HORIZON + 37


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


def run_whole_district(scenario, day_count):
    events = draw_events(scenario, random.Random(scenario.seed), day_count, day_count)
    district = InProcessDistrict(replace(scenario, events=events), reading_period_ms=300_000)
    district.run_until(1440 * day_count)
    print("solves", Counter((end.trigger.name, end.failure is None) for end in district.solve_ends))
    print("flags", district.flags, "rejections", district.rejection_counts)
    print(district.state.accounts.drift.accounts)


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


def run_metering(scenario, day_count, factor, rank):
    """With a `factor`, a meter on every feeder lies: the site's with `rank`, or else the check meter."""
    events = draw_events(scenario, random.Random(scenario.seed), 10 * day_count, day_count)
    district = MeteredDistrict(replace(scenario, events=events))
    planners = [SitePlanner(site, scenario.forecast, scenario.start_interval) for site in scenario.sites]
    topology, liars, shares, first_flags = district.topology, {}, {}, {}

    def start_attacks():
        energy = np.abs(district.physics.compute_power_w()[:, 0])
        for feeder, sites in enumerate(topology.feeder_sites):
            ranked = sorted(sites, key=lambda site: -energy[site])
            liars[feeder] = (
                topology.site_count + feeder if rank is None else ranked[min(rank, len(sites) - 1)]
            )
            shares[feeder] = energy[liars[feeder]] / energy[sites].sum()
            district.physics.meters[liars[feeder]].adversaries.append(ScaledMeter(factor))

    def change_event(index):
        for event in events:
            if index == int(event.at_minute // 15):
                district.physics.start_event(event)
            if index == int((event.at_minute + event.duration_minutes) // 15) + 1:
                district.physics.end_event(event)
        if factor is not None and index == ATTACK_START_INTERVAL_COUNT:
            start_attacks()
        for flag in district.flags:
            first_flags.setdefault((flag.feeder, flag.site), (index - ATTACK_START_INTERVAL_COUNT) / 4)

    generator = np.random.default_rng(scenario.seed)
    for _ in range(day_count):
        run_day(district, planners, generator, change_event)
    wrong = [flag for flag in district.flags if not liars or flag.site not in (None, liars[flag.feeder])]
    print(f"{len(district.summaries)} intervals, {len(events)} events, wrong flags: {wrong}")
    for feeder in sorted(liars, key=shares.get):
        located = first_flags.get((feeder, liars[feeder]))
        detected = min((hours for (other, _), hours in first_flags.items() if other == feeder), default=None)
        print(f"share {shares[feeder]:.3f} detected {detected} h, named {located} h")
    if named := [first_flags[item] for item in liars.items() if item in first_flags]:
        print(
            f"named {len(named)} of {len(liars)}, median {statistics.median(named)} h, worst {max(named)} h"
        )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("mode", choices=("whole", "metering"))
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--factor", type=float, help="the lying meters' gain; without it all are honest")
    parser.add_argument("--rank", type=int, help="0 is a feeder's largest site; default: its check meter")
    arguments = parser.parse_args()
    scenario = replace(load_scenario(arguments.scenario), seed=arguments.seed, **NOISE)
    if arguments.mode == "whole":
        run_whole_district(scenario, arguments.days)
    else:
        run_metering(scenario, arguments.days, arguments.factor, arguments.rank)


if __name__ == "__main__":
    main()
