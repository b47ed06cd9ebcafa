"""Checks a simulated run. Exits 0 if every schedule passes, 1 if not, and 2 on unreadable input."""

import argparse
import sys
from pathlib import Path

import numpy as np

from gridquorum.protocol.errors import InputError
from tests.oracle.checker import check_run
from tests.oracle.run_files import RunFileError

MAX_PRINTED_PROBLEM_COUNT = 10


def print_result(result):
    plant_text = "" if np.isnan(result.plant_gap) else f" ({result.plant_gap:+.2%} for any commitments)"
    print(
        f"solve {result.solve:4}  cost {result.cost:12,.2f}  optimum {result.optimal_cost:12,.2f}  "
        f"gap {result.cost_gap:+.4%}{plant_text}  imbalance {result.max_imbalance_kw:6.3f} kW  "
        f"deviation {result.max_deviation_kw * 1000:.2f} W  held {result.held_site_count}  "
        f"states checked {result.state_check_count}  problems {len(result.problems)}",
        *result.problems[:MAX_PRINTED_PROBLEM_COUNT],
        sep="\n    ",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.oracle", description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--jobs", type=int, default=1, help="schedules to check in parallel")
    parser.add_argument("--max-gap-percent", type=float, help="default 0.1")
    arguments = parser.parse_args()
    max_cost_gap = arguments.max_gap_percent and arguments.max_gap_percent / 100
    try:
        run = check_run(
            arguments.scenario_directory,
            arguments.output_directory,
            arguments.jobs,
            max_cost_gap,
            print_result,
        )
    except (InputError, RunFileError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    for problem in run.report_problems:
        print(problem)
    gaps = [abs(result.cost_gap) for result in run.schedules if not np.isnan(result.cost_gap)]
    largest_gap = max(gaps, default=0)
    print(f"{len(run.schedules)} schedules, {len(run.problems)} problems, largest gap {largest_gap:.4%}")
    return 1 if run.problems else 0


if __name__ == "__main__":
    sys.exit(main())
