"""Plays every attack on one district, and prints the table of tests/attacks/README.md.

Run it from the repository's root: python -m benchmarks.attacks SCENARIO_DIRECTORY
It exits with 1 if a feasible solve failed, an honest site was flagged, a rejected value changed a price,
a failure named no attacker, or attackers gained by a detected lie or by a default.
"""

import argparse
import datetime
import json
import logging
import multiprocessing
import random
import sys
from pathlib import Path
from typing import get_args

import numpy as np
from msgspec.structs import replace

from gridquorum.simulation.events import AttackMode
from gridquorum.simulation.scenario import load_scenario
from tests.attacks.attack_run import HIDDEN_THEFT, INTERVAL_MINUTES, ObservedDistrict
from tests.attacks.payments import compute_payments
from tests.attacks.shells import SHELL_IDS, add_shells

GROUPS = ("centre", "largest", "10", "40")
# A number after the colon is the magnitude. Small attacks show what stays undetected.
MODES = (
    *get_args(AttackMode),
    "meter_scale:0.98",
    "false_cost:1",
    "phantom_ahead:0.1",
    "collude:0.3",
    HIDDEN_THEFT,
)
# These modes need a site without equipment. Its partner is another such site, or the energy centre.
SHELL_MODES = ("shell_trade", "shell_ahead", "shell_hold")
SHELL_GROUPS = ("two_shells", "centre_and_shell")
# The central solve takes far longer than a run.
MAX_JUDGED_FAILURE_COUNT = 2

# Set before the workers fork, so that each run continues from the same honest history.
district = arguments = None


def select_attackers(scenario, group):
    """Each numbered group has the energy centre, the largest other site, and random sites."""
    shells = [index for index, site in enumerate(scenario.sites) if site.id in SHELL_IDS]
    members = [index for index, site in enumerate(scenario.sites) if site.feeder and index not in shells]
    members.sort(
        key=lambda index: -sum(limit.upper_w - limit.lower_w for limit in scenario.sites[index].limits)
    )
    centre, largest, *others = members
    if not group.isdigit():
        named = {
            "centre": [centre],
            "largest": [largest],
            "two_shells": shells,
            "centre_and_shell": [centre, *shells[1:]],
        }
        return named[group]
    return [centre, largest, *random.Random(scenario.seed).sample(others, int(group) - 2)]


def remove_standby_plant(scenario):
    """The district then cannot do without the energy centre, so that some attacks make solves fail."""
    sites = [
        site
        if site.kind == "energy_centre"
        else replace(
            site, devices=tuple(device for device in site.devices if device.type_name != "generator")
        )
        for site in scenario.sites
    ]
    return replace(scenario, sites=tuple(sites))


def play_honestly():
    district.run_attack(None, [], arguments.attack_intervals, arguments.start_minute)
    prices = district.list_prices()
    return prices, district.compute_value(prices), compute_payments(district.state), describe_run(None, "0")


def play_attack(job):
    mode, group, prices, honest_value, honest_payments = job
    attackers = select_attackers(district.scenario, group)
    if mode == HIDDEN_THEFT:
        attackers.append(find_accomplice(district.scenario, attackers))
    name, _, magnitude = mode.partition(":")
    magnitude = float(magnitude) if magnitude else None
    district.run_attack(name, attackers, arguments.attack_intervals, arguments.start_minute, magnitude)
    gains_before_payments = district.compute_value(prices) - honest_value + honest_payments
    paying_gains = gains_before_payments - compute_payments(district.state)
    max_payments = {site: max(honest_payments[site], 0) for site in attackers}
    gains = gains_before_payments - compute_payments(district.state, max_payments)
    result = describe_run(mode, group)
    return result | {
        "paying_gain": round(paying_gains[attackers].sum()),
        "attacker_gain": round(gains[attackers].sum()),
        "detected_gain": round(gains[attackers].sum()) if result["rules"] else 0,
        "default_gain": round(gains[attackers].sum() - max(paying_gains[attackers].sum(), 0)),
        "worst_honest_gain": round(np.delete(gains, attackers).min()),
    }


def find_accomplice(scenario, attackers):
    """Return the smallest other site on the first attacker's feeder."""
    sites, feeder = scenario.sites, scenario.sites[attackers[0]].feeder
    neighbours = [
        index for index, site in enumerate(sites) if site.feeder == feeder and index not in attackers
    ]
    return min(neighbours, key=lambda index: sites[index].electricity.max_draw_kw)


def describe_run(mode, group):
    attackers, solves = set(district.attackers), district.solves
    feeders = {district.state.roster.topology.get_meter_feeder(site) for site in attackers}
    caught = [
        (minute, flag)
        for minute, flag in district.timed_flags
        if flag.site in attackers or (flag.site is None and flag.feeder in feeders)
    ]
    failed = [record for record in solves if record.failure is not None]
    return {
        "mode": mode,
        "group": group,
        "rules": list(dict.fromkeys(flag.rule for _, flag in caught)),
        "detection_minutes": round(caught[0][0] - arguments.start_minute, 2) if caught else None,
        "flagged_count": len({flag.site for _, flag in caught} - {None}),
        "honest_flag_count": len(district.timed_flags) - len(caught),
        "solve_count": len(solves),
        "failed_count": len(failed),
        "feasible_failed_count": sum(map(district.is_feasible, failed[:MAX_JUDGED_FAILURE_COUNT])),
        "unnamed_failed_count": sum(not attackers & set(record.failure.sites) for record in failed),
        "retry_count": sum(record.retry_count for record in solves),
        "max_round_count": max(record.round_count for record in solves),
        "max_duration_s": max(record.duration_ms for record in solves) / 1000,
        "rejecting_round_count": district.rejecting_round_count,
        "tainted_round_count": district.tainted_round_count,
    }


def list_faults(result):
    counts = ("honest_flag_count", "feasible_failed_count", "unnamed_failed_count", "tainted_round_count")
    return [
        f"{result['mode']}, {result['group']}: {key} = {result[key]}"
        for key in (*counts, "detected_gain", "default_gain")
        if result.get(key, 0) > 0
    ]


def format_row(mode, results):
    def join_values(key, specification):
        return " / ".join(format(item[key], specification) for item in results)

    rules = dict.fromkeys(f"`{rule}`" for item in results for rule in item["rules"])
    cells = (
        f"`{mode}`",
        ", ".join(rules) or "none",
        join_values("paying_gain", "+,"),
        join_values("attacker_gain", "+,"),
        f"{min(item['worst_honest_gain'] for item in results):+,}",
        join_values("failed_count", "d"),
    )
    return f"| {' | '.join(map(str, cells))} |"


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--start-hour", type=int, default=15, help="skips the scenario's first hours")
    parser.add_argument("--history-intervals", type=int, default=97, help="played honestly before an attack")
    parser.add_argument("--attack-intervals", type=int, default=10)
    parser.add_argument("--modes", nargs="+", default=MODES, help="MODE or MODE:MAGNITUDE")
    parser.add_argument("--groups", nargs="+", default=GROUPS, help="centre, largest or a number of sites")
    parser.add_argument("--without-standby", action="store_true", help="keeps only the centre's generators")
    parser.add_argument("--processes", type=int, default=8)
    parsed = parser.parse_args()
    parsed.start_minute = parsed.history_intervals * INTERVAL_MINUTES
    return parsed


def main():
    global district, arguments
    arguments = parse_arguments()
    logging.disable(logging.WARNING)
    scenario = load_scenario(arguments.scenario)
    if arguments.without_standby:
        scenario = remove_standby_plant(scenario)
    start = scenario.start + datetime.timedelta(hours=arguments.start_hour)
    district = ObservedDistrict(add_shells(replace(scenario, start=start)))
    district.run_until(arguments.start_minute - 1)
    with multiprocessing.get_context("fork").Pool(arguments.processes, maxtasksperchild=1) as pool:
        *honest, honest_result = pool.apply(play_honestly)
        print(json.dumps(honest_result), file=sys.stderr, flush=True)
        shell_modes = [mode for mode in arguments.modes if mode.partition(":")[0] in SHELL_MODES]
        tables = ((arguments.modes, arguments.groups), (shell_modes, SHELL_GROUPS))
        jobs = [(mode, group, *honest) for modes, groups in tables for mode in modes for group in groups]
        results = {}
        for result in pool.imap_unordered(play_attack, jobs):
            print(json.dumps(result), file=sys.stderr, flush=True)
            results[result["mode"], result["group"]] = result
    for modes, groups in tables:
        print(f"\nAttackers: {' / '.join(groups)}\n")
        print("| Mode | Flags | Gain if all pay | Gain | Worst other site | Failed solves |")
        print("| --- " * 6 + "|")
        for mode in modes:
            print(format_row(mode, [results[mode, group] for group in groups]))
    for key in ("solve_count", "failed_count", "retry_count", "rejecting_round_count"):
        print(f"\n{key}: {sum(result[key] for result in results.values())}", end="")
    print(f"\nLongest solve: {max(result['max_duration_s'] for result in results.values())} s")
    faults = [fault for result in (honest_result, *results.values()) for fault in list_faults(result)]
    sys.exit("\n".join(faults) or 0)


if __name__ == "__main__":
    main()
