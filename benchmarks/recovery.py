"""Measures how much a validator that restarts, or starts with an empty disk, slows a running solve.

Run it from the repository's root: python -m benchmarks.recovery --help
"""

import statistics
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.resolve import check_schedules
from benchmarks.waits import format_distribution
from gridquorum.cli import simulate
from gridquorum.simulation.events import ValidatorFault
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.launcher.options import RunOptions
from gridquorum.simulation.progress import PrintingListener
from gridquorum.simulation.scenario_events import add_events

# The solves of one cycle. A restart replays its log, and a wiped validator installs a snapshot.
MODES = ("healthy", "crash", "healthy", "wipe")
FAULT_ROUND = 3
DOWNTIME_S = 1.0
MAX_SLOWDOWN = 1.1


def run_benchmark(
    cycle_count: Annotated[int, typer.Option("--cycles", min=1, max=20, help="Each has four solves.")] = 3,
    site_count: Annotated[int, typer.Option("--sites")] = 400,
    validator_count: simulate.ValidatorCount = 31,
    min_round_count: simulate.MinRoundCount = 120,
    seed: int = 1,
):
    """Exit 1 if the median solve in which a follower fails and returns is over a tenth slower."""
    modes = MODES * cycle_count
    events = [
        ValidatorFault(
            mode=mode,
            count=1,
            leader_offset=validator_count - 1,
            at_solve=solve,
            at_round=FAULT_ROUND,
            duration_seconds=DOWNTIME_S,
        )
        for solve, mode in enumerate(modes, start=2)
        if mode != "healthy"
    ]
    with tempfile.TemporaryDirectory(prefix="gridquorum-") as name:
        directory, solve_count = Path(name), 1 + len(modes)
        scenario_directory = directory / "scenario"
        generate_scenario(scenario_directory, site_count, "winter", 1, seed)
        options = RunOptions(
            directory, validator_count, solve_count, min_round_count=min_round_count, awaits_recovery=True
        )
        report = simulate.run_or_exit(add_events(scenario_directory, events), options, PrintingListener())
        problems, summary = check_schedules(scenario_directory, directory)
    print(summary)
    rounds_ms = defaultdict(list)
    for mode, solve in zip(modes, report.solves[1:], strict=True):
        rounds_ms[mode].append(1000 * solve.duration_seconds / solve.round_count)
    for mode, values in rounds_ms.items():
        slowdown = statistics.median(values) / statistics.median(rounds_ms["healthy"])
        print(f"{mode}: {slowdown:.3f} times a healthy round; {format_distribution(values, ' ms', 1)}")
        problems += [f"{mode} slows a round by a factor of {slowdown:.3f}"] if slowdown > MAX_SLOWDOWN else []
    for event, result in zip(events, report.events, strict=True):
        print(f"Solve {event.at_solve}: voting {result.voting_seconds} s after the return from {event.mode}")
    if problems:
        simulate.exit_with_failure("\n".join(problems))


if __name__ == "__main__":
    typer.run(run_benchmark)
