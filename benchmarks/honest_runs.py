"""Counts the flags and limits that honest sites get in long runs across both clock changes.

Run it from the repository's root: python -m benchmarks.honest_runs [--sites 12] [--days 30] [--seeds 1 2]
"""

import argparse
import json
import logging
import multiprocessing
import sys
import tempfile
from collections import Counter
from pathlib import Path

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from tests.attacks.honest_run import add_disruptions

# The days from a generated season's start to the next clock change in London.
CLOCK_CHANGE_DAY_BY_SEASON = {"winter": 75, "autumn": 19}
SHUTDOWN_INTERVAL_COUNT = HORIZON + 36


def run_district(site_count, day_count, events_per_day, season, seed):
    start_day = max(CLOCK_CHANGE_DAY_BY_SEASON[season] - day_count // 2, 0)
    with tempfile.TemporaryDirectory() as directory:
        generate_scenario(Path(directory), site_count, season, start_day + day_count + 1, seed)
        scenario = load_scenario(Path(directory))
    scenario = add_disruptions(scenario, start_day, SHUTDOWN_INTERVAL_COUNT, 1440 * day_count, events_per_day)
    counts = Counter()

    def count_block(block, transition):
        bids = [entry.payload for entry in block.entries if isinstance(entry.payload, Bid)]
        counts.update(bids=len(bids), notices=sum(bid.has_notice for bid in bids))
        if (solve := transition.state.solve) is not None and solve.round == 1:
            is_limited = solve.register.limits.allowed_w < transition.state.roster.topology.connections_w
            counts.update(site_solves=site_count, limited_site_solves=int(is_limited.any((1, 2)).sum()))
            is_suspect = transition.state.conduct.suspect_end_intervals >= solve.task.first_interval
            counts.update(suspect_site_solves=int(is_suspect.any((1, 2)).sum()))

    district = InProcessDistrict(scenario, reading_period_ms=INTERVAL_MS, on_block=count_block)
    district.run_until(1440 * day_count)
    lines = (line for _, bills in district.bills for bill in bills for line in bill.lines)
    result = {
        "season": season,
        "seed": seed,
        "flags": Counter(flag.rule for flag in district.flags),
        "penalties": sum(line.kind == LineKind.PENALTY for line in lines),
        "solves": len(district.solve_ends),
        "failed_solves": sum(end.failure is not None and not end.is_retried for end in district.solve_ends),
        **counts,
    }
    print(json.dumps(result), flush=True)
    return not district.flags


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--events-per-day", type=int, default=24)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    sizes = (arguments.sites, arguments.days, arguments.events_per_day)
    jobs = [(*sizes, season, seed) for season in CLOCK_CHANGE_DAY_BY_SEASON for seed in arguments.seeds]
    with multiprocessing.get_context("fork").Pool(len(jobs)) as pool:
        sys.exit(0 if all(pool.starmap(run_district, jobs)) else "an honest site was flagged")


if __name__ == "__main__":
    main()
