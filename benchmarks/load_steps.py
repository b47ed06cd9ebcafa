"""Generates a district whose load steps keep a `gridquorum trial` re-solving.

    python -m benchmarks.load_steps SCENARIO --seed 7 --steps 2:40 --steps 17:20 --steps 1:10

Each `--steps GAP:COUNT` appends COUNT steps, about GAP seconds apart. A step changes the draw by 2 to 4%,
on ten of the larger sites, and a later one takes it back.
"""

import argparse
import random
from pathlib import Path

from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_events import LOAD_STEP_SITE_COUNT, add_events
from gridquorum.site.planner import SitePlanner

FIRST_STEP_S = 10.0
# Steps of one sign in a row, so that those of a burst do not cancel.
RUN_LENGTH = 5
CANDIDATE_FRACTION = 0.25


def create_steps(scenario, phases, generator):
    consumers = [site for site in scenario.sites if site.feeder is not None]
    start = scenario.start_interval
    draws_kw = {
        site.id: SitePlanner(site, scenario.forecast, start).compute_fallback(start)[ELECTRICITY, 0] / 1000
        for site in consumers
    }
    total_kw = float(sum(max(draw_kw, 0) for draw_kw in draws_kw.values()))
    candidate_count = max(round(CANDIDATE_FRACTION * len(consumers)), LOAD_STEP_SITE_COUNT)
    candidates = sorted(draws_kw, key=draws_kw.get)[-candidate_count:]
    times_s = [FIRST_STEP_S]
    for gap_s, count in phases:
        for _ in range(count):
            times_s.append(times_s[-1] + gap_s * generator.uniform(0.5, 1.5))
    for index, time_s in enumerate(times_s):
        if index // RUN_LENGTH % 2 == 0:
            sites = generator.sample(candidates, min(LOAD_STEP_SITE_COUNT, len(candidates)))
            end_s = times_s[index + RUN_LENGTH] if index + RUN_LENGTH < len(times_s) else None
            yield LoadStep(
                at_minute=time_s / 60,
                duration_seconds=end_s and end_s - time_s,
                sites=tuple(sites),
                market="electricity",
                delta_kw=generator.uniform(0.02, 0.04) * total_kw / len(sites),
            )


def parse_phase(text):
    gap_s, count = text.split(":")
    return float(gap_s), int(count)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--season", default="winter")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--flat", action="store_true")
    parser.add_argument("--steps", type=parse_phase, action="append", required=True, metavar="GAP:COUNT")
    options = parser.parse_args()
    generate_scenario(options.scenario, options.sites, options.season, 1, options.seed, options.flat)
    steps = list(create_steps(load_scenario(options.scenario), options.steps, random.Random(options.seed)))
    add_events(options.scenario, steps)
    end_minute = max(step.at_minute + (step.duration_seconds or 0) / 60 for step in steps)
    print(f"The last step is at minute {end_minute:.1f}")


if __name__ == "__main__":
    main()
