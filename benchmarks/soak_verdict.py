"""Prints a finished soak's time series, and compares it with the limits."""

import bisect
import json
import math
import statistics
import time
from collections import defaultdict
from itertools import pairwise

import numpy as np

from gridquorum.audit.data_directory import audit_data_directory
from gridquorum.audit.ledger import Reference
from gridquorum.client.relay_monitor import MAX_UNHEARD_ROUND_COUNT
from gridquorum.simulation.events import ValidatorFault
from gridquorum.simulation.run_audit import load_run
from tests.oracle.checker import check_run
from tests.oracle.run_files import get_state_path, read_json

DAY_MINUTES = 1440
WEEK_MINUTES = 7 * DAY_MINUTES
SAMPLES_FILE_NAME = "samples.jsonl"
MAX_VALIDATOR_MEMORY_MB = 300
MAX_ARCHIVE_MB_PER_DAY = 500
MAX_RESTART_S = 5
MAX_WIPE_S = 60
MIN_AUDIT_SPEED = 500
NEIGHBOR_ROLL_COUNT = 4
# The series' medians in the last week may exceed those in the first by these factors. The first day is left
# out, since buffers and caches fill during it. Wall-clock time also varies with the machine's other load.
MAX_GROWTH_BY_SERIES = {
    "rounds": 1.25,
    "re-solve s": 1.5,
    "CPU ms/round": 1.25,
    "validator MB": 1.1,
    "site host MB": 1.1,
    "launcher MB": 1.1,
}
MAX_CHANGE_BY_SERIES = {"cost gap %": 0.05, "charge %": 15, "zone °C": 1}


def judge_soak(directory, scenario_directory, scenario, job_count):
    """Return the problems."""
    run = load_run(directory)
    samples = [json.loads(line) for line in (directory / SAMPLES_FILE_NAME).read_text().splitlines()]
    # By name, the simulated minute and the value of each sample.
    series = defaultdict(list)
    add_solve_series(series, run.report)
    add_usage_series(series, samples)
    problems = check_schedules(series, directory, scenario_directory, scenario, run.report, job_count)
    print_series(series)
    problems += check_trends(series, run.report.simulated_minutes)
    problems += check_resources(samples) + check_ledger(run.report) + check_recoveries(scenario, run.report)
    problems += check_rejections(scenario, run.report)
    print_slowdowns(scenario, run.report)
    return problems + check_audit(run, job_count)


def add_solve_series(series, report):
    for solve in report.solves[1:]:
        if not solve.is_interrupted:
            series["rounds"].append((solve.start_minute, solve.round_count))
            series["re-solve s"].append((solve.start_minute, solve.duration_seconds))
    durations_s = [duration_s for _, duration_s in series["re-solve s"]]
    p50, p99, worst = np.percentile(durations_s, (50, 99, 100), method="inverted_cdf")
    drift_count = sum(solve.trigger == "drift" for solve in report.solves)
    print(f"{len(report.solves):,} solves ({drift_count:,} for drift) in {report.solves[-1].height:,} blocks")
    print(f"Re-solve: p50 {p50:.2f} s, p99 {p99:.2f} s, max {worst:.2f} s")


def add_usage_series(series, samples):
    """Of validator 0, which is never restarted."""
    samples = [sample for sample in samples if sample["validators"][0]["index"] == 0]
    for previous, sample in pairwise(samples):
        before, after = previous["validators"][0], sample["validators"][0]
        values = {
            "validator MB": after["memory_bytes"] / 1e6,
            "site host MB": max(host["memory_bytes"] for host in sample["site_hosts"]) / 1e6,
            "launcher MB": sample["launcher"]["memory_bytes"] / 1e6,
            "archive MB": sample["disk"]["archive_bytes"] / 1e6,
            "working MB": sample["disk"]["working_bytes"] / 1e6,
        }
        round_count, cpu_s = (after[key] - before[key] for key in ("round_count", "cpu_seconds"))
        if round_count > 0 and cpu_s > 0:  # The counters restart when the run is resumed.
            values["CPU ms/round"] = 1000 * cpu_s / round_count
        for name, value in values.items():
            series[name].append((sample["minute"], value))


def check_schedules(series, directory, scenario_directory, scenario, report, job_count):
    check = check_run(scenario_directory, directory, job_count)
    results, solves = check.schedules, {solve.solve: solve for solve in report.solves}
    for result in results:
        solve = solves[result.solve]
        states = read_json(get_state_path(directory, solve.solve))["sites"]
        values = {"cost gap %": 100 * abs(result.cost_gap), **summarize_states(scenario, states)}
        for name, value in values.items():
            series[name].append((solve.start_minute, value))
    largest_gap = max((abs(result.cost_gap) for result in results), default=np.nan)
    print(f"Checked {len(results)} schedules against the central solve: largest gap {largest_gap:.4%}")
    return check.problems if results else ["no schedule was sampled"]


def summarize_states(scenario, states):
    pairs = [
        pair
        for site in scenario.sites
        if site.id in states
        for pair in zip(site.devices, states[site.id], strict=True)
    ]
    charges = [state["stored_kwh"] / device.capacity_kwh for device, state in pairs if "stored_kwh" in state]
    temperatures_c = [state["temperature_c"] for _, state in pairs if "temperature_c" in state]
    return {"charge %": 100 * np.mean(charges), "zone °C": np.mean(temperatures_c)}


def compute_median(points, start_minute, end_minute):
    values = [value for minute, value in points if start_minute <= minute < end_minute]
    return statistics.median(values) if values else np.nan


def print_series(series):
    print("Each day's medians:\n" + "".join(f"{name:>14}" for name in ("day", *series)))
    for day in range(int(series["rounds"][-1][0] // DAY_MINUTES) + 1):
        period = day * DAY_MINUTES, (day + 1) * DAY_MINUTES
        medians = (compute_median(points, *period) for points in series.values())
        print(f"{day + 1:14}" + "".join(f"{median:14.4g}" for median in medians))


def check_trends(series, minute_count):
    if minute_count < DAY_MINUTES + 2 * WEEK_MINUTES - 1:
        print("Trends are not checked: that needs 15 days")
        return []
    problems = []
    for name in (*MAX_GROWTH_BY_SERIES, *MAX_CHANGE_BY_SERIES):
        first = compute_median(series[name], DAY_MINUTES, DAY_MINUTES + WEEK_MINUTES)
        last = compute_median(series[name], minute_count - WEEK_MINUTES, minute_count)
        print(text := f"{name}: {first:.4g} in the first week, {last:.4g} in the last")
        if name in MAX_GROWTH_BY_SERIES:
            is_flat = last <= MAX_GROWTH_BY_SERIES[name] * first
        else:
            change = compute_weekly_change(series[name], minute_count)
            print(text := f"{name}: a change of {change:.4g} at equal times of day")
            is_flat = abs(change) <= MAX_CHANGE_BY_SERIES[name]
        problems += [] if is_flat else [text]
    return problems


def compute_weekly_change(points, minute_count):
    """Compare equal times of day: a week's few samples of a daily cycle have no stable median."""
    minutes, values = np.array(points).reshape(-1, 2).T
    is_first = (minutes >= DAY_MINUTES) & (minutes < DAY_MINUTES + WEEK_MINUTES)
    is_last = minutes >= minute_count - WEEK_MINUTES
    if not (is_first.any() and is_last.any()):
        return np.nan
    earlier = np.interp(minutes[is_last], minutes[is_first], values[is_first], period=DAY_MINUTES)
    return np.median(values[is_last] - earlier)


def check_limit(name, value, limit):
    print(text := f"{name}: {value:,.1f} (limit {limit:,})")
    return [] if value <= limit else [text]


def check_resources(samples):
    peak_bytes = max(usage["peak_memory_bytes"] for sample in samples for usage in sample["validators"])
    daily_bytes = samples[-1]["disk"]["archive_bytes"] * DAY_MINUTES / samples[-1]["minute"]
    problems = check_limit("Peak memory of a validator, MB", peak_bytes / 1e6, MAX_VALIDATOR_MEMORY_MB)
    return problems + check_limit("Archive, MB a day", daily_bytes / 1e6, MAX_ARCHIVE_MB_PER_DAY)


def check_ledger(report):
    solves = [solve for solve in report.solves if not solve.is_interrupted]
    problems = [f"solve {solve.solve} failed: {solve.failure}" for solve in solves if solve.failure]
    problems += [f"solve {solve.solve} lacks rows" for solve in solves if solve.missing_row_count]
    problems += [f"validator {item.index}: {item.error}" for item in report.validators if item.error]
    problems += [] if report.replicas_identical else ["the replicas are not identical"]
    problems += [report.halt.message] if report.halt else []
    return problems + [f"an honest party was flagged: {flag}" for flag in report.flags]


def check_rejections(scenario, report):
    """A relay that wakes from a pause forwards old readings, and the bids from before its sites left it."""
    pause_count = sum(
        len(result.validators)
        for event, result in zip(scenario.events, report.events, strict=True)
        if isinstance(event, ValidatorFault) and event.mode == "pause"
    )
    counts = {item.site_id: item.count for item in report.rejections if item.reason == "wrong_solve"}
    name = (
        f"Most `wrong_solve` rejections of one site ({sum(counts.values()):,} in all, {pause_count} pauses)"
    )
    # A header that packs its rejections names no sites. Those count as if one relay's sites had them all.
    packed_share = counts.pop(None, 0) / math.ceil(report.site_count / report.validator_count)
    max_count = max(*counts.values(), packed_share, 0)
    problems = check_limit(name, max_count, MAX_UNHEARD_ROUND_COUNT * pause_count)
    others = [item for item in report.rejections if item.reason not in ("replay", "wrong_solve")]
    return problems + [f"an honest entry was rejected: {item}" for item in others]


def check_recoveries(scenario, report):
    times_s = defaultdict(list)
    for event, result in zip(scenario.events, report.events, strict=True):
        if result.voting_seconds is not None:
            times_s[event.mode].append(result.voting_seconds)
    problems = []
    for mode, values in times_s.items():
        name = f"Slowest of {len(values)} returns from {mode} (median {statistics.median(values):.1f}), s"
        problems += check_limit(name, max(values), MAX_WIPE_S if mode == "wipe" else MAX_RESTART_S)
    return problems


def print_slowdowns(scenario, report):
    """Compare the time per round at and after each restart with that of the rolls before its fault."""
    rolls = [solve for solve in report.solves if solve.trigger == "roll" and not solve.is_interrupted]
    start_minutes = [round(solve.start_minute) for solve in rolls]
    rounds_s = [solve.duration_seconds / solve.round_count for solve in rolls]
    ratios = defaultdict(list)
    for event, result in zip(scenario.events, report.events, strict=True):
        if result.voting_seconds is not None and event.mode in ("crash", "wipe"):
            start, end = (
                bisect.bisect_left(start_minutes, round(minute))
                for minute in (result.start_minute, result.end_minute)
            )
            healthy_s = statistics.median(rounds_s[max(start - NEIGHBOR_ROLL_COUNT, 0) : start])
            for offset, round_s in enumerate(rounds_s[end : end + 1 + NEIGHBOR_ROLL_COUNT]):
                ratios[f"{'after' if offset else 'during'} a return from {event.mode}"].append(
                    round_s / healthy_s
                )
    for name, values in ratios.items():
        print(
            f"A round {name}: {statistics.median(values):.2f} times a healthy one (median of {len(values)})"
        )


def check_audit(run, job_count):
    """Of validator 0. The run has compared the others with it."""
    start_s = time.monotonic()
    reported = run.report.validators[0]
    reference = Reference("the report", reported.height, bytes.fromhex(reported.block_hash))
    findings = audit_data_directory(run.genesis, run.directories[0], [reference], job_count).findings
    elapsed_s = time.monotonic() - start_s
    speed = 60 * run.report.simulated_minutes / elapsed_s
    print(f"Audit: {dict(findings.counts)} in {elapsed_s:.0f} s, {speed:,.0f} times the time covered")
    problems = [f"audit: {fault}" for fault in findings.faults]
    return problems + ([] if speed >= MIN_AUDIT_SPEED else [f"the audit's speed is below {MIN_AUDIT_SPEED}"])
