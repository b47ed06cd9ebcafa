"""Times load steps until their schedules in simulated time, in districts whose rounds are slow.

    python -m benchmarks.slow_rounds [--round-ms 2000] [--supplier-ms 0] [--sites 20] [--seeds 12]

Each seed is a generated district with real agents. Three load steps and a plant's outage fall at random
into two minutes, so most of them meet an open solve. `--supplier-ms` delays the grid connection's bids.
"""

import argparse
import logging
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from gridquorum.meter.policy import POWER_SPAN_MS
from gridquorum.protocol.outcome import FailureCause, Trigger
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation import in_process
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSlow
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import load_scenario

FIRST_STEP_S, WINDOW_S, STEP_COUNT = 120, 120, 3
# Of the sites' planned draw.
STEP_FRACTION = 0.08


def add_events(district, scenario, random, supplier_ms):
    """Return by site the second and the power of its load step."""
    draws_w = district.state.schedule.plan.power_w[:, ELECTRICITY, 0]
    step_w = STEP_FRACTION * draws_w.clip(0).sum()
    steps = {}
    for site in np.argsort(-draws_w)[:STEP_COUNT].tolist():
        steps[site] = FIRST_STEP_S + random.uniform(0, WINDOW_S), step_w * random.choice([-1, 1])
        time_s, delta_w = steps[site]
        district.add_event(
            LoadStep((scenario.sites[site].id,), "electricity", delta_w / 1000, at_minute=time_s / 60)
        )
    centre = next(site for site in scenario.sites if site.kind == "energy_centre")
    outage_s = FIRST_STEP_S + random.uniform(0, WINDOW_S)
    district.add_event(DeviceOutage((centre.id,), "chp", at_minute=outage_s / 60))
    if supplier_ms:
        grid = scenario.sites[district.state.roster.topology.grid_sites[-1]]
        district.add_event(SiteSlow((grid.id,), at_minute=1.5, delay_ms=supplier_ms))
    return steps


def run_district(seed, options):
    """Return the steps' delays, the rounds and seconds of each published solve, and the failed solves."""
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as directory:
        generate_scenario(Path(directory), options.sites, ("winter", "summer")[seed % 2], seed=seed)
        scenario = load_scenario(Path(directory))
    steps, delays_s, solves, attempts = {}, {}, [], []

    def observe_block(block, transition):
        time_s, outcome = (block.time_ms - scenario.convert_minute_to_ms(0)) / 1000, transition.outcome
        if outcome.open_solve and not attempts:
            attempts.append(time_s)
        if (end := outcome.solve_end) is None or not attempts:
            return
        attempts.append(end.round_count)
        if end.failure is None:
            solves.append((sum(attempts[1:]), time_s - attempts[0]))
            planned_w = transition.state.balancing.drift.trigger.planned_power_w[:, ELECTRICITY]
            for site, (step_s, delta_w) in steps.items():
                is_traded = end.trigger == Trigger.CORRECTION and attempts[0] > step_s + POWER_SPAN_MS / 1000
                if time_s > step_s and (planned_w[site] / delta_w > 0.5 or is_traded):
                    delays_s.setdefault(site, time_s - step_s)
        if not end.is_retried or end.failure.cause == FailureCause.SUPERSEDED:
            attempts[:] = [time_s] * end.is_retried

    in_process.ROUND_MS = 50
    district = in_process.InProcessDistrict(scenario, on_block=observe_block)
    district.run_until(1)
    steps.update(add_events(district, scenario, np.random.default_rng(seed), options.supplier_ms))
    district.solve_ends.clear()
    solves.clear()
    in_process.ROUND_MS = options.round_ms
    for time_s in range(FIRST_STEP_S - 2, FIRST_STEP_S + WINDOW_S + 90):
        district.run_until(time_s / 60)
    failure_count = sum(bool(end.failure) and not end.is_retried for end in district.solve_ends)
    return [delays_s.get(site, np.inf) for site in steps], solves, failure_count


def format_percentiles(values):
    percentiles = np.percentile(values, (50, 90, 100), method="inverted_cdf")
    return f"{len(values)}, p50 / p90 / maximum " + " / ".join(f"{item:.1f}" for item in percentiles)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--round-ms", type=int, default=2000)
    parser.add_argument("--supplier-ms", type=int, default=0)
    parser.add_argument("--sites", type=int, default=20)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=12)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        results = list(pool.map(partial(run_district, options=options), seeds))
    delays_s = [item for delays_s, _, _ in results for item in delays_s]
    round_counts, durations_s = zip(*(item for _, solves, _ in results for item in solves), strict=True)
    print(f"Load steps: {format_percentiles(delays_s)} s; {sum(item > 40 for item in delays_s)} over 40 s")
    print(f"Published solves: {format_percentiles(durations_s)} s")
    print(f"Their rounds, with retries: {format_percentiles(round_counts)}; {sum(round_counts)} in all")
    print(f"Failed solves: {sum(count for _, _, count in results)}")


if __name__ == "__main__":
    main()
