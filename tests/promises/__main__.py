"""Runs fault campaigns and judges their histories. Exits 0 if every promise was kept, and 1 if not."""

import argparse
import sys
from pathlib import Path

from gridquorum.config.process_settings import prepare_environment

prepare_environment()

from gridquorum.cli.simulate import create_worker_plan  # noqa: E402
from gridquorum.protocol.errors import InputError, SafetyError  # noqa: E402
from gridquorum.simulation.errors import SimulationError  # noqa: E402
from gridquorum.simulation.history import HISTORY_FILE_NAME  # noqa: E402
from tests.promises import campaigns  # noqa: E402
from tests.promises.checker.records import read_history  # noqa: E402
from tests.promises.checker.verdict import judge_history  # noqa: E402


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run campaigns one after another in one district, and check it")
    run.add_argument(
        "campaigns", nargs="+", help=f"{', '.join(campaigns.CAMPAIGNS)}, or one step, such as delay+crash"
    )
    run.add_argument("--output-directory", type=Path, required=True)
    run.add_argument("--sites", type=int, default=400)
    run.add_argument("--validators", type=int, default=31)
    run.add_argument("--solves", type=int, default=0, help="run at least this many solves")
    run.add_argument("--min-rounds", type=int, default=campaigns.DEFAULT_MIN_ROUND_COUNT)
    run.add_argument("--full-rounds", action="store_true", help="ask every site in every round")
    run.add_argument("--seed", type=int, default=1, help="of the generated district")
    run.add_argument("--plant", action="store_true", help="with on/off units and batch processes")
    run.add_argument("--nested-feeders", action="store_true", help="with limits on four levels")
    run.add_argument(
        "--mixed-verifiers", action="store_true", help="use `simd` in every second validator only"
    )
    run.add_argument("--reading-seconds", type=int, default=60, help="a divisor of 900")
    run.add_argument("--listen", metavar="HOST:PORT", help="wait for workers, as `gridquorum simulate` does")
    run.add_argument("--validator-hosts", type=int)
    run.add_argument("--site-hosts", type=int)
    run.set_defaults(outage=[], infeasible_intervals=[])
    check = commands.add_parser("check", help="check a recorded history")
    check.add_argument("output_directory", type=Path)
    check.add_argument(
        "--outage",
        nargs=2,
        type=float,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix times between which a fault from outside the run left no quorum; may be repeated",
    )
    check.add_argument(
        "--infeasible-intervals",
        nargs="+",
        type=int,
        default=[],
        metavar="INDEX",
        help="the intervals, counted from 0, that the scenario makes impossible to balance or to correct",
    )
    return parser.parse_args()


def run_campaigns(arguments):
    try:
        _, problems = campaigns.run_campaigns(
            arguments.campaigns,
            arguments.output_directory,
            arguments.sites,
            arguments.validators,
            arguments.solves,
            {"seed": arguments.seed, "has_plant": arguments.plant, "is_nested": arguments.nested_feeders},
            min_round_count=arguments.min_rounds,
            mixes_verifiers=arguments.mixed_verifiers,
            reading_period_ms=1000 * arguments.reading_seconds,
            max_step_ms=1000 * arguments.reading_seconds,
            forces_active_sets=not arguments.full_rounds,
            workers=create_worker_plan(arguments.listen, arguments.validator_hosts, arguments.site_hosts),
        )
    except (SimulationError, SafetyError) as error:
        return [str(error)]
    return problems


def main():
    arguments = parse_arguments()
    problems = run_campaigns(arguments) if arguments.command == "run" else []
    if (path := arguments.output_directory / HISTORY_FILE_NAME).exists():
        outages_ms = [(1000 * start_s, 1000 * end_s) for start_s, end_s in arguments.outage]
        verdict = judge_history(
            read_history(path), outages_ms, infeasible_intervals=arguments.infeasible_intervals
        )
        print(*verdict.describe(), sep="\n")
        problems += [f"{len(texts)} violations of `{name}`" for name, texts in verdict.violations.items()]
    else:
        problems.append(f"{path} does not exist")
    print(*(f"FAILED: {problem}" for problem in problems) if problems else ["PASSED"], sep="\n")
    return 1 if problems else 0


try:
    sys.exit(main())
except InputError as error:
    sys.exit(f"error: {error}")
