"""Times the re-solve of a generated district, and checks every schedule against a central solve.

Run it from the repository's root: python -m benchmarks.resolve --help
"""

import bisect
import math
import statistics
import tempfile
from contextlib import suppress
from itertools import groupby, pairwise
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.faults import (
    FAULT_HELP,
    INTERVAL_MINUTES,
    SITE_FAULT_HELP,
    Faults,
    SiteFaults,
    create_fault_events,
    create_site_events,
    get_min_round_count,
)
from benchmarks.waits import RoundWaits, format_distribution, print_round_waits, print_trigger_delays
from gridquorum import market
from gridquorum.audit.findings import FaultError
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.cli import simulate
from gridquorum.config.process_settings import count_cores
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.generator.feeders import LIMITED_FEEDER_SHARE
from gridquorum.simulation.launcher.options import RunOptions
from gridquorum.simulation.progress import PrintingListener
from gridquorum.simulation.run_audit import load_run
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_events import add_events, create_load_step
from gridquorum.validator.execution import reexecute_block
from tests.oracle.checker import check_run

# The rounds that a repeated fault forces must not turn such a district's active sets off.
ACTIVE_SET_SITE_COUNT = MarketParameters().active_set_min_site_count
CONGESTION_HELP = "Every feeder has a limit."


def get_feeder_options(is_congested, has_feeder_limits=False):
    """Return keyword arguments for `generate_scenario`."""
    return {
        "has_feeder_limits": has_feeder_limits or is_congested,
        "limited_feeder_share": 1.0 if is_congested else LIMITED_FEEDER_SHARE,
    }


def create_load_steps(scenario, solve_count, step_count=1):
    """`step_count` load steps per interval, so that rolls and drift solves alternate. Their signs do too."""
    timings = (
        [(6, 4)]
        if step_count == 1
        else [(2 + 12 // step_count * index, 6 / step_count) for index in range(step_count)]
    )
    steps = [
        (INTERVAL_MINUTES * interval + start, duration)
        for interval in range(solve_count)
        for start, duration in timings
    ]
    return [create_load_step(scenario, *step, sign=(-1) ** index) for index, step in enumerate(steps)]


def list_load_step_delays_s(report):
    """Return the time from each load step until the sites held the first schedule that planned it."""
    solves = [solve for solve in report.solves if solve.outcome == "published"]
    target_minutes = [solve.target_minute for solve in solves]
    delays_s = []
    for event in report.events:
        if event.type == "load_step" and event.fired:
            for solve in solves[bisect.bisect_left(target_minutes, event.start_minute) :][:1]:
                delays_s.append(60 * (solve.start_minute - event.start_minute) + solve.duration_seconds)
    return delays_s


def print_usage(report):
    usages = [usage for usage in report.validator_usage if usage.round_count]
    if not usages:
        return
    print("Stages of a round in ms, mean over validators:")
    for stage in usages[0].stage_totals_ms:
        mean_ms = statistics.mean(usage.stage_totals_ms[stage] / usage.round_count for usage in usages)
        print(f"  {stage:20}{mean_ms:8.1f}")
    print("Per validator, with the work between solves included:")
    for name, unit, values in (
        ("CPU per round", " ms", [1000 * usage.cpu_seconds / usage.round_count for usage in usages]),
        ("sent per round", " kB", [usage.sent_bytes / 1000 / usage.round_count for usage in usages]),
        ("received per round", " kB", [usage.received_bytes / 1000 / usage.round_count for usage in usages]),
        ("peak memory", " MB", [usage.peak_memory_bytes / 1e6 for usage in usages]),
    ):
        print(f"  {name:20}median {statistics.median(values):.1f}{unit}, max {max(values):.1f}{unit}")
    round_count = sum(solve.round_count for solve in report.solves)
    host_ms = [1000 * usage.cpu_seconds / round_count for usage in report.site_host_usage]
    print(f"Site hosts' CPU per round: {sum(host_ms):.0f} ms in all, {max(host_ms):.1f} ms on the busiest")


def print_solves(report, healthy_count, minute_count):
    cold, *re_solves = report.solves
    print(f"Cold solve: {cold.duration_seconds:.2f} s, {cold.round_count} rounds")
    print("Load step to schedule:", format_distribution(list_load_step_delays_s(report), " s", 1))
    for trigger in ("roll", "drift"):
        durations_s = [solve.duration_seconds for solve in re_solves if solve.trigger == trigger]
        print(f"{trigger.capitalize()}:", format_distribution(durations_s, " s"))
    solves = re_solves or [cold]
    print("Rounds per solve:", format_distribution([solve.round_count for solve in solves], "", 0))
    round_ms = [1000 * solve.duration_seconds / max(solve.round_count, 1) for solve in solves]
    print("Round:", format_distribution(round_ms, " ms", 1))
    durations_s = [solve.duration_seconds for solve in re_solves]
    print_trigger_delays([report.solves], minute_count)
    if healthy_count:
        print("Before the faults:", format_distribution(durations_s[:healthy_count], " s"))
    print("Re-solve:", format_distribution(durations_s[healthy_count:], " s"))


def describe_terms(directory, report):
    """Return a line with the rounds of each leader of the slowest solve, by the times in their blocks."""
    genesis, _, directories = load_run(directory)
    solve = max(report.solves[1:] or report.solves, key=lambda item: item.duration_seconds)
    heights = range(max(solve.height - solve.round_count, 1), solve.height + 1)
    contexts = []
    for data_directory in directories.values():
        # A validator that was down may have yet to fetch the blocks that it missed.
        with suppress(FaultError):
            ledger = LedgerCopy(data_directory, genesis.fingerprint)
            contexts = [ledger.read_block(height).block.header.context for height in heights]
            break
    committee, terms = Epochs.from_genesis(genesis).committee, []
    for leader, pairs in groupby(pairwise(contexts), lambda pair: committee.get_leader(pair[1].view)):
        durations_ms = [context.time_ms - parent.time_ms for parent, context in pairs]
        median_ms, total_s = statistics.median(durations_ms), sum(durations_ms) / 1000
        terms.append(f"{leader}: {len(durations_ms)} in {total_s:.1f} s ({median_ms:.0f} ms)")
    return f"Blocks of solve {solve.solve} by leader, with their median: {'; '.join(terms)}"


def replay_round_waits(directory, scenario):
    """Return the `durations_ms` of RoundWaits. A header does not say whom its round awaits."""
    genesis, _, directories = load_run(directory)
    copies = (LedgerCopy(path, genesis.fingerprint) for path in directories.values())
    ledger, state, waits = (
        max(copies, key=lambda copy: copy.height),
        market.create_state(genesis),
        RoundWaits(scenario),
    )
    for height in range(1, ledger.height + 1):
        block = ledger.read_block(height).block
        state = reexecute_block(state, block).state
        waits.record_state(state)
    return waits.durations_ms


def check_schedules(scenario_directory, output_directory):
    """Return the problems and a summary."""
    check = check_run(scenario_directory, output_directory, count_cores())
    gap = max((abs(schedule.cost_gap) for schedule in check.schedules), default=0)
    summary = f"Checked {len(check.schedules)} schedules: {len(check.problems)} problems"
    summary += f", largest gap {gap:.4%}"
    if gaps := [schedule.plant_gap for schedule in check.schedules if not math.isnan(schedule.plant_gap)]:
        summary += (
            f"; above the bound for any commitments: mean {statistics.mean(gaps):.2%}, max {max(gaps):.2%}"
        )
    return check.problems, summary


def run_benchmark(
    solve_count: Annotated[int, typer.Option("--solves", min=0, help="Re-solves after the cold one.")] = 20,
    minute_count: Annotated[
        float | None,
        typer.Option("--minutes", min=0, help="Run for this simulated time, instead of a number of solves."),
    ] = None,
    site_count: Annotated[int, typer.Option("--sites")] = 400,
    validator_count: simulate.ValidatorCount = 31,
    min_round_count: simulate.MinRoundCount = 0,
    faults: Annotated[Faults, typer.Option(help=FAULT_HELP)] = "none",
    site_faults: Annotated[SiteFaults, typer.Option(help=SITE_FAULT_HELP)] = "none",
    is_repeated: Annotated[
        bool, typer.Option("--every-solve", help="Fault the next leaders anew in every re-solve.")
    ] = False,
    healthy_count: Annotated[
        int,
        typer.Option("--healthy-solves", min=0, help="With --every-solve: the re-solves before the faults."),
    ] = 0,
    step_count: Annotated[int, typer.Option("--steps-per-interval", min=1, max=4)] = 1,
    season: str = "winter",
    seed: int = 1,
    is_flat: Annotated[bool, typer.Option("--flat", help="As for `scenario generate`.")] = False,
    has_feeder_limits: Annotated[bool, typer.Option("--feeder-limits", help="Likewise.")] = False,
    has_plant: Annotated[bool, typer.Option("--plant", help="Likewise.")] = False,
    is_nested: Annotated[bool, typer.Option("--nested-feeders", help="Likewise.")] = False,
    is_congested: Annotated[bool, typer.Option("--congested", help=CONGESTION_HELP)] = False,
    sample_spacing: Annotated[
        int, typer.Option("--check-every", min=1, help="Write and check one of this many schedules.")
    ] = 1,
    replica_spacing: Annotated[
        int | None, typer.Option("--compare-every", min=1, help="Compare one of this many blocks.")
    ] = None,
    output_directory: Annotated[Path | None, typer.Option(help="Keep the run's files here.")] = None,
    is_checked: Annotated[
        bool, typer.Option("--check/--no-check", help="Without the check, run python -m tests.oracle later.")
    ] = True,
    listen_address: simulate.ListenAddress = None,
    validator_host_count: simulate.ValidatorHostCount = None,
    site_host_count: simulate.SiteHostCount = None,
):
    """Exit 1 unless every solve is published and passes the check."""
    if not (is_checked or output_directory):
        raise typer.BadParameter("--no-check needs --output-directory, so that the check can run later")
    if minute_count is not None:
        solve_count = int(minute_count // INTERVAL_MINUTES)
    with tempfile.TemporaryDirectory(prefix="gridquorum-") as temporary_directory:
        directory = output_directory or Path(temporary_directory)
        scenario_directory = directory / "scenario"
        try:
            workers = simulate.create_worker_plan(listen_address, validator_host_count, site_host_count)
            day_count = 1 + solve_count // HORIZON
            generate_scenario(
                scenario_directory,
                site_count,
                season,
                day_count,
                seed,
                is_flat,
                has_plant=has_plant,
                is_nested=is_nested,
                **get_feeder_options(is_congested, has_feeder_limits),
            )
            scenario = load_scenario(scenario_directory)
            events = create_load_steps(scenario, solve_count + 1, step_count)
            events += create_site_events(scenario, events, site_faults, seed)
            events += create_fault_events(
                scenario, solve_count + 1, validator_count, faults, is_repeated, 2 + healthy_count
            )
            options = RunOptions(
                directory,
                validator_count,
                solve_count + 1 if minute_count is None else None,
                minute_count,
                min_round_count=max(min_round_count, get_min_round_count(faults, is_repeated)),
                workers=workers,
                awaits_recovery=is_repeated,
                forces_active_sets=is_repeated
                and not min_round_count
                and site_count >= ACTIVE_SET_SITE_COUNT,
                sample_spacing=sample_spacing,
                replica_spacing=replica_spacing,
            )
            scenario = add_events(scenario_directory, events)
            report = simulate.run_or_exit(scenario, options, PrintingListener())
        except InputError as error:
            raise typer.BadParameter(str(error)) from error
        problems, summary = [], f"Not checked: run python -m tests.oracle {scenario_directory} {directory}"
        terms = "" if workers else describe_terms(directory, report)
        waits = None if workers or site_faults == "none" else replay_round_waits(directory, scenario)
        if is_checked:
            problems, summary = check_schedules(scenario_directory, directory)
    problems += [
        f"solve {solve.solve} failed"
        for solve in report.solves
        if solve.failure and solve.failure.cause != "superseded"
    ]
    problems += [f"solve {solve.solve} lacks rows" for solve in report.solves if solve.missing_row_count]
    print(f"\n{site_count} sites, {validator_count} validators, faults: {faults}, {season}, seed {seed}")
    print_usage(report)
    print(f"Wall time: {report.wall_seconds:.0f} s. {summary}")
    if terms:
        print(terms)
    if waits:
        print_round_waits([waits])
    print_solves(report, healthy_count, minute_count)
    if problems:
        simulate.exit_with_failure("\n".join(problems))


if __name__ == "__main__":
    typer.run(run_benchmark)
