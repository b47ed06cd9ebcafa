"""Runs forced rounds for each argument `VARIANTS[@LINK]`, and prints the time per round and its stages."""

import os
import pickle
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median

FIRST_ROUND = 30
STAGES = ("bids_relayed", "bids_collected", "executed", "notarize_sent", "notarized", "finalized")


def summarize_trace(directory, last_round):
    """A stage has the times of the median and of the last validator, from the round's first finalization."""
    traces = [pickle.loads(path.read_bytes()) for path in directory.iterdir()]
    times = defaultdict(dict)
    for index, (marks, _, _) in enumerate(traces):
        for round_index, stage, time_s in marks:
            times[round_index, stage].setdefault(index, 1000 * time_s)
    rounds = range(FIRST_ROUND + 1, last_round + 1)
    starts = {index: min(times[index - 1, "finalized"].values()) for index in (*rounds, rounds.stop)}
    cpu_ms = 1000 * median(sum(end[:2]) - sum(start[:2]) for _, start, end in traces) / len(rounds)
    sleep_count = median(end.ru_nvcsw - start.ru_nvcsw for _, start, end in traces) / len(rounds)
    durations = [starts[index + 1] - starts[index] for index in rounds]
    text = f"mean {sum(durations) / len(rounds):.1f} p50 {median(durations):.1f}"
    text += f" cpu {cpu_ms:.1f} sleeps {sleep_count:.0f} |"
    for stage in STAGES:
        samples = [[item - starts[index] for item in times[index, stage].values()] for index in rounds]
        if samples := [sample for sample in samples if sample]:
            text += f" {median(map(median, samples)):.1f}/{median(map(max, samples)):.1f}"
    return text


def run_variant(argument, options):
    variants, _, link = argument.partition("@")
    round_count = 70 if link else 130
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | {"VARIANTS": variants, "LINK": link, "TRACE": directory}
        environment |= {"TRACE_ROUNDS": str(round_count - 10), "PYTHONPATH": str(Path(__file__).parent)}
        command = [sys.executable, "-m", "benchmarks.resolve", "--solves", "0", "--seed", "21", *options]
        command += ["--min-rounds", str(round_count)]
        result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        if result.returncode:
            return f"failed: {result.stderr[-600:]}"
        return summarize_trace(Path(directory), round_count - 10)


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print(f"{argument:16}", run_variant(argument, os.environ.get("OPTIONS", "").split()), flush=True)
