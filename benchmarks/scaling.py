"""Prints how the re-solve's time, CPU, memory and traffic grow with the sites and with the validators.

Run it from the repository's root: python -m benchmarks.scaling --help
"""

import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.resolve import check_schedules
from gridquorum.cli.simulate import exit_with_failure
from gridquorum.simulation.report import Report
from gridquorum.validator.stages import Stage

DEFAULT_DISTRICTS = (
    *(f"{site_count}:31" for site_count in (12, 40, 100, 400, 1000, 4000)),
    *(f"400:{validator_count}" for validator_count in (4, 7, 16, 64, 100)),
)
DISTRICT_HELP = "SITES:VALIDATORS. Default: 12 to 4,000 sites with 31 validators, and 400 with 4 to 100."
EXECUTION_STAGES = (Stage.PREDICTION, Stage.EXECUTION)
HEADER = """\
                  cold  re-solves, s    rounds   round  per validator and round           peak   hosts
   sites    val.     s     p50     max     p50      ms exec ms  CPU ms  out kB   in kB      MB  CPU ms"""


def format_row(report):
    """Usage is the median over validators. CPU and traffic include the start and the time between solves."""
    cold, *solves = report.solves
    durations_s = [solve.duration_seconds for solve in solves]
    round_counts = [solve.round_count for solve in solves]
    total_round_count = cold.round_count + sum(round_counts)

    def get_median(get_total):
        return statistics.median(map(get_total, report.validator_usage))

    columns = (
        (report.site_count, 0),
        (report.validator_count, 0),
        (cold.duration_seconds, 2),
        (statistics.median(durations_s), 2),
        (max(durations_s), 2),
        (statistics.median(round_counts), 0),
        (1000 * sum(durations_s) / sum(round_counts), 0),
        (
            get_median(lambda usage: sum(map(usage.stage_totals_ms.get, EXECUTION_STAGES)))
            / total_round_count,
            1,
        ),
        (get_median(lambda usage: 1000 * usage.cpu_seconds) / total_round_count, 1),
        (get_median(lambda usage: usage.sent_bytes / 1000) / total_round_count, 0),
        (get_median(lambda usage: usage.received_bytes / 1000) / total_round_count, 0),
        (get_median(lambda usage: usage.peak_memory_bytes / 1e6), 0),
        (sum(1000 * usage.cpu_seconds for usage in report.site_host_usage) / total_round_count, 0),
    )
    return "".join(f"{value:8.{precision}f}" for value, precision in columns)


def run_district(district, directory, solve_count, seed):
    """Return the report, or None after printing why the run failed."""
    site_count, validator_count = district.split(":")
    options = {"sites": site_count, "validators": validator_count, "solves": solve_count, "seed": seed}
    command = [sys.executable, "-m", "benchmarks.resolve", "--no-check", f"--output-directory={directory}"]
    command += [f"--{name}={value}" for name, value in options.items()]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode:
        print(f"{district} failed: {result.stderr}", flush=True)
        return None
    return msgspec.json.decode((directory / "report.json").read_bytes(), type=Report)


def run_benchmark(
    districts: Annotated[list[str] | None, typer.Argument(help=DISTRICT_HELP)] = None,
    solve_count: Annotated[int, typer.Option("--solves", min=1, help="Re-solves after the cold one.")] = 6,
    seed: int = 1,
):
    """Exit 1 unless every solve is published and passes the check, which runs after all timing."""
    districts = list(dict.fromkeys(districts or DEFAULT_DISTRICTS))
    print(HEADER, flush=True)
    with tempfile.TemporaryDirectory(prefix="gridquorum-") as root, ThreadPoolExecutor(4) as pool:
        directories = []
        for district in districts:
            directory = Path(root) / district.replace(":", "-")
            if report := run_district(district, directory, solve_count, seed):
                print(format_row(report), flush=True)
                directories.append(directory)
        checks = [
            pool.submit(check_schedules, directory / "scenario", directory) for directory in directories
        ]
        problems = (
            [f"{len(districts) - len(directories)} runs failed"] if len(directories) < len(districts) else []
        )
        for directory, check in zip(directories, checks, strict=True):
            print(f"{directory.name}: {check.result()[1]}")
            problems += check.result()[0]
    if problems:
        exit_with_failure("\n".join(problems))


if __name__ == "__main__":
    typer.run(run_benchmark)
