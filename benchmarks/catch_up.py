"""Measures how soon f validators vote again after a crash or a lost disk, while solves never pause.

Run it from the repository's root: python -m benchmarks.catch_up --help
"""

import statistics
import tempfile
from pathlib import Path
from random import Random
from typing import Annotated

import typer

from benchmarks.load_steps import create_steps
from gridquorum.cli import simulate
from gridquorum.protocol.votes import compute_max_faulty
from gridquorum.simulation.events import ValidatorFault
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.launcher.options import RunOptions
from gridquorum.simulation.progress import PrintingListener
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_events import add_events

STEP_GAP_S = 3.0
# A solve that opens later than this after the last one has left the validators a pause.
MAX_SOLVE_GAP_BLOCK_COUNT = 4
REPLICA_SPACING = 200


class BlockRecorder(PrintingListener):
    def __init__(self):
        super().__init__()
        # By height, each block's time and whether it leaves a solve open.
        self.blocks = {}

    def handle_header(self, header):
        super().handle_header(header)
        self.blocks[header.context.height] = header.context.time_ms, header.outcome.open_solve is not None

    def find_height_after(self, height, elapsed_s):
        end_ms = min(block[0] for key, block in self.blocks.items() if key >= height) + 1000 * elapsed_s
        return max(key for key, block in self.blocks.items() if block[0] <= end_ms)

    def list_rounds_ms(self, heights):
        pairs = ((self.blocks.get(height - 1), self.blocks.get(height)) for height in heights)
        return [block[0] - parent[0] for parent, block in pairs if parent and block and parent[1]]

    def count_pauses(self, heights):
        is_idle = bytes(not self.blocks.get(height, (0, True))[1] for height in heights)
        return sum(len(run) > MAX_SOLVE_GAP_BLOCK_COUNT for run in is_idle.split(b"\0"))


def run_benchmark(
    mode: Annotated[str, typer.Option(help="crash or wipe")] = "crash",
    site_count: Annotated[int, typer.Option("--sites")] = 400,
    validator_count: simulate.ValidatorCount = 31,
    min_round_count: simulate.MinRoundCount = 200,
    warmup_s: Annotated[float, typer.Option(help="Of continuous solves before the fault.")] = 120.0,
    downtime_s: float = 120.0,
    observation_s: Annotated[float, typer.Option(help="Of continuous solves after the return.")] = 60.0,
    max_voting_s: Annotated[float, typer.Option(help="From their start until all vote.")] = 10.0,
    seed: int = 1,
):
    """Exit 1 unless all of them vote at the tip within `--max-voting-s`, and the solves have not paused."""
    duration_s = warmup_s + downtime_s + observation_s
    fault = ValidatorFault(
        mode=mode,
        count=compute_max_faulty(validator_count),
        at_minute=warmup_s / 60,
        duration_seconds=downtime_s,
    )
    with tempfile.TemporaryDirectory(prefix="gridquorum-") as name:
        directory, listener = Path(name), BlockRecorder()
        generate_scenario(scenario_directory := directory / "scenario", site_count, "winter", 1, seed)
        phases = [(STEP_GAP_S, round(duration_s / STEP_GAP_S))]
        steps = create_steps(load_scenario(scenario_directory), phases, Random(seed))
        options = RunOptions(
            directory,
            validator_count,
            minute_count=duration_s / 60,
            min_round_count=min_round_count,
            awaits_recovery=True,
            replica_spacing=REPLICA_SPACING,
        )
        report = simulate.run_or_exit(add_events(scenario_directory, [fault, *steps]), options, listener)
    result = report.events[0]
    print(
        f"{len(result.validators)} validators missed heights {result.start_height} to {result.end_height}. "
        f"All voted after {result.voting_seconds} s, and held the history after {result.recovery_seconds} s."
    )
    if result.voting_seconds is None or result.voting_seconds > max_voting_s:
        simulate.exit_with_failure(f"they did not all vote within {max_voting_s} s")
    last_height, history_height = (
        listener.find_height_after(result.end_height, elapsed_s)
        for elapsed_s in (result.voting_seconds, result.recovery_seconds or duration_s)
    )
    for name, heights in (
        ("they were down", range(result.start_height, result.end_height)),
        ("they caught up", range(result.end_height, last_height + 1)),
        ("they fetched the history", range(last_height + 1, history_height + 1)),
    ):
        if rounds_ms := listener.list_rounds_ms(heights):
            print(f"While {name}, a round took {statistics.mean(rounds_ms):.0f} ms.")
    if pause_count := listener.count_pauses(range(result.start_height, last_height + 1)):
        simulate.exit_with_failure(f"the solves paused {pause_count} times; raise `--min-rounds`")


if __name__ == "__main__":
    typer.run(run_benchmark)
