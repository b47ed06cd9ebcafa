"""Plays attacks through real validator processes, one mode per interval, and checks every solve.

Run it from the repository's root: python -m benchmarks.process_attacks [--attackers 10 40] [--modes MODE ...]
It exits with 1 if a solve took over 60 s, a failure was no infeasibility or named no attacker, an honest site
was flagged or lacks its row, or the replicas differ. Limits and cases of one mode last into the next ones of
its run.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from itertools import product
from pathlib import Path
from typing import get_args

from benchmarks.attacks import select_attackers
from gridquorum.simulation.events import AttackMode, SiteAttack
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_events import add_events
from tests.attacks.attack_run import INTERVAL_MINUTES, MAGNITUDE_BY_MODE
from tests.district.support import COMMAND

MAX_DURATION_S = 60
# Each attack begins this long before its interval's roll solve.
LEAD_MINUTES = 1


def run_district(directory, modes, group, arguments):
    """Return the attackers' specifications and the report."""
    scenario_directory, output_directory = directory / "scenario", directory / "output"
    generate_scenario(scenario_directory, arguments.sites, seed=arguments.seed)
    scenario = load_scenario(scenario_directory)
    attackers = [scenario.sites[site] for site in select_attackers(scenario, group)]
    events = [
        SiteAttack(
            tuple(site.id for site in attackers),
            mode,
            MAGNITUDE_BY_MODE.get(mode, 1.0),
            at_minute=INTERVAL_MINUTES * (index + 1) - LEAD_MINUTES,
            duration_minutes=INTERVAL_MINUTES,
        )
        for index, mode in enumerate(modes)
    ]
    add_events(scenario_directory, events)
    minutes = INTERVAL_MINUTES * (len(modes) + 1) - LEAD_MINUTES
    options = (
        "--output-directory",
        output_directory,
        "--validators",
        arguments.validators,
        "--minutes",
        minutes,
    )
    subprocess.run(
        [*COMMAND, "simulate", *map(str, (scenario_directory, *options))], check=True, stdout=sys.stderr
    )
    return attackers, json.loads((output_directory / "report.json").read_bytes())


def list_durations_s(solves):
    """A solve that follows a failure within its deadline is a retry, and counts with it."""
    durations_s, retry_end_minute = [], None
    for solve in solves:
        is_retry = retry_end_minute is not None and solve["start_minute"] < retry_end_minute
        durations_s.append(solve["duration_seconds"] + (durations_s[-1] if is_retry else 0))
        retry_end_minute = solve["start_minute"] + MAX_DURATION_S / 60 if solve["failure"] else None
    return durations_s


def check_report(modes, attackers, report):
    """Print one row per mode, and return the faults."""
    site_ids, feeders = {site.id for site in attackers}, {site.feeder for site in attackers}
    faults = [] if report["replicas_identical"] else ["the replicas differ"]
    for flag in report["flags"]:
        is_on_feeder = flag["site_id"] is None and flag["feeder"] in feeders
        if flag["site_id"] not in site_ids and not is_on_feeder and flag["rule"] != "district_gap":
            faults.append(f"an honest party was flagged: {flag}")
    for mode, event in zip(modes, report["events"], strict=True):
        start_minute = event["start_minute"]
        solves = [
            item for item in report["solves"] if 0 <= item["start_minute"] - start_minute < INTERVAL_MINUTES
        ]
        failures = [solve["failure"] for solve in solves if solve["failure"]]
        duration_s = max(list_durations_s(solves))
        end_height = event["end_height"] or float("inf")
        rules = {
            flag["rule"] for flag in report["flags"] if event["start_height"] < flag["height"] <= end_height
        }
        outcomes = " ".join(f"{solve['outcome']}:{solve['round_count']}" for solve in solves)
        print(
            f"| `{mode}` | {len(attackers)} | {outcomes} | {duration_s:.1f} | {', '.join(sorted(rules))} |",
            flush=True,
        )
        if duration_s > MAX_DURATION_S:
            faults.append(f"{mode}: a solve took {duration_s} s")
        if any(failure["cause"] != "infeasible" for failure in failures):
            faults.append(f"{mode}: a solve failed without being infeasible")
        if any(not site_ids & set(failure["site_ids"]) for failure in failures):
            faults.append(f"{mode}: a failure named no attacker")
        if any(solve["missing_row_count"] for solve in solves):
            faults.append(f"{mode}: an honest site lacks its row")
    return faults


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument(
        "--attackers", nargs="+", default=["centre", "10", "40"], help="centre, largest or a number of sites"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--modes", nargs="+", choices=get_args(AttackMode), default=get_args(AttackMode))
    parser.add_argument("--modes-per-run", type=int, default=1)
    arguments = parser.parse_args()
    print(
        "| Mode | Attackers | Outcome and rounds of each solve | Longest, s | Flags |\n" + "| --- " * 5 + "|"
    )
    faults = []
    for group, index in product(arguments.attackers, range(0, len(arguments.modes), arguments.modes_per_run)):
        modes = arguments.modes[index : index + arguments.modes_per_run]
        with tempfile.TemporaryDirectory() as directory:
            faults += check_report(modes, *run_district(Path(directory), modes, group, arguments))
    sys.exit("\n".join(faults) or 0)


if __name__ == "__main__":
    main()
