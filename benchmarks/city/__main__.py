"""Run it from the repository's root: python -m benchmarks.city --help"""

from gridquorum.config.process_settings import prepare_environment

prepare_environment()

import signal  # noqa: E402
import time  # noqa: E402
import traceback  # noqa: E402
from contextlib import closing, contextmanager  # noqa: E402
from pathlib import Path  # noqa: E402
from typing import Annotated, Literal  # noqa: E402

import typer  # noqa: E402

from benchmarks.city.sample import SampleChecker  # noqa: E402
from benchmarks.city.verdict import RunRecord, judge_run, judge_schedules  # noqa: E402
from benchmarks.faults import INTERVAL_MINUTES, create_validator_faults  # noqa: E402
from benchmarks.resolve import print_usage  # noqa: E402
from gridquorum.cli import simulate  # noqa: E402
from gridquorum.common.runtime import tune_runtime  # noqa: E402
from gridquorum.protocol.errors import InputError  # noqa: E402
from gridquorum.simulation.errors import SimulationError  # noqa: E402
from gridquorum.simulation.events import ValidatorFaultMode  # noqa: E402
from gridquorum.simulation.generator import generate_scenario  # noqa: E402
from gridquorum.simulation.launcher.options import RunOptions  # noqa: E402
from gridquorum.simulation.launcher.run import run_simulation  # noqa: E402
from gridquorum.simulation.progress import PrintingListener  # noqa: E402
from gridquorum.simulation.scenario import load_scenario  # noqa: E402
from gridquorum.simulation.scenario_events import add_events, create_load_step  # noqa: E402

# Each load step's start and duration, in minutes from its interval's boundary.
HEALTHY_STEPS = ((3, 3), (9, 3))
# The second begins after the validators' return, and outlasts the run.
FAULTY_STEPS = ((2, 2), (7, 5))
FAULT_MINUTES, LAST_INTERVAL_MINUTES = 6, 9
# Round 1 asks every site, so each failed validator loses the bids of all the sites that it relays.
FAULT_ROUND = 1
RECONNECTION_TIMEOUT_S = 200
# For the start and the replicas' comparison, beyond --timeout-seconds.
OVERHEAD_TIMEOUT_S = 900
VERDICT_FILE_NAME = "verdict.txt"


class CityListener(PrintingListener):
    def __init__(self, run, checker):
        self._run, self._checker, self._start_s = run, checker, time.monotonic()

    def handle_message(self, text):
        super().handle_message(f"{time.monotonic() - self._start_s:6.0f} s  {text}")

    def handle_district(self, district):
        tune_runtime()

    def handle_solve(self, solve):
        self._run.solves.append(solve)
        super().handle_solve(solve)
        self._checker.start_check(solve)


@contextmanager
def record_errors(errors, timeout_s):
    """End the block after `timeout_s` or on SIGTERM, and append why it has ended early to `errors`."""
    numbers = (signal.SIGALRM, signal.SIGTERM)
    handlers = {number: signal.signal(number, signal.default_int_handler) for number in numbers}
    signal.alarm(timeout_s)
    try:
        yield
    except KeyboardInterrupt:
        errors.append("interrupted" if signal.alarm(0) else f"timed out after {timeout_s} s")
    except (InputError, SimulationError) as error:
        errors.append(str(error))
    except Exception:
        errors.append(traceback.format_exc())
    finally:
        signal.alarm(0)
        for number, handler in handlers.items():
            signal.signal(number, handler)


def create_events(scenario, run, faults):
    healthy_minutes = range(0, run.fault_minute, INTERVAL_MINUTES)
    steps = [(minute + start, duration) for minute in healthy_minutes for start, duration in HEALTHY_STEPS]
    steps += [(run.fault_minute + start, duration) for start, duration in FAULTY_STEPS]
    trigger = {
        "at_minute": run.fault_minute,
        "next_solve_round": FAULT_ROUND,
        "duration_minutes": FAULT_MINUTES,
    }
    events = [create_load_step(scenario, *step, sign=(-1) ** index) for index, step in enumerate(steps)]
    return events + create_validator_faults(scenario, run.validator_count, faults, [trigger])


def run_benchmark(
    output_directory: Annotated[Path, typer.Argument(help="Gets the scenario, the run and verdict.txt.")],
    site_count: Annotated[int, typer.Option("--sites")] = 40_000,
    validator_count: simulate.ValidatorCount = 31,
    faults: Annotated[Literal[ValidatorFaultMode, "mix"], typer.Option(help="As for resolve.")] = "crash",
    healthy_count: Annotated[
        int, typer.Option("--healthy-intervals", min=1, help="Each has a roll and four drift solves.")
    ] = 1,
    season: str = "winter",
    seed: int = 1,
    checks_all: Annotated[
        bool,
        typer.Option("--check-all", help="Not only the first roll and drift solve, and the faulty roll."),
    ] = False,
    replica_spacing: Annotated[
        int, typer.Option("--compare-every", min=1, help="Compare the tip, and one of this many blocks.")
    ] = 25,
    timeout_s: Annotated[
        int, typer.Option("--timeout-seconds", min=1, help="For all solves, and again for the check.")
    ] = 1200,
    listen_address: simulate.ListenAddress = None,
    validator_host_count: simulate.ValidatorHostCount = None,
    site_host_count: simulate.SiteHostCount = None,
):
    """Print a verdict, however the run ends. Exit 1 unless it meets every target."""
    run, errors = RunRecord(validator_count, INTERVAL_MINUTES * healthy_count), []
    scenario_directory = output_directory / "scenario"
    try:
        workers = simulate.create_worker_plan(listen_address, validator_host_count, site_host_count)
        generate_scenario(scenario_directory, site_count, season, 1 + healthy_count // 96, seed)
        events = create_events(load_scenario(scenario_directory), run, faults)
    except InputError as error:
        raise typer.BadParameter(str(error)) from error
    options = RunOptions(
        output_directory,
        validator_count,
        minute_count=run.fault_minute + LAST_INTERVAL_MINUTES,
        workers=workers,
        replica_spacing=replica_spacing,
        timeout_s=timeout_s,
        reconnection_timeout_s=RECONNECTION_TIMEOUT_S,
    )
    with closing(SampleChecker(run, scenario_directory, output_directory, checks_all)) as checker:
        listener = CityListener(run, checker)
        with record_errors(errors, timeout_s + OVERHEAD_TIMEOUT_S):
            run.report = run_simulation(add_events(scenario_directory, events), options, listener)
        run.error = errors.pop() if errors else None
        if run.report:
            print_usage(run.report)
        print(*(criteria := judge_run(run)), sep="\n")
        listener.handle_message(f"the workers are no longer needed; checking solves {list(checker.checks)}")
        results = []
        with record_errors(errors, timeout_s):
            for result in checker.iterate_results():
                results.append(result)
                listener.handle_message(f"solve {result.solve}: {len(result.problems)} problems")
        criteria.append(judge_schedules(run, len(checker.checks), results, errors.pop() if errors else None))
    failed_count = sum(not criterion.is_met for criterion in criteria)
    lines = [
        f"{site_count} sites, {validator_count} validators, faults: {faults}, {season}, seed {seed}",
        *map(str, criteria),
        f"VERDICT: {f'{failed_count} of {len(criteria)} criteria failed' if failed_count else 'pass'}\n",
    ]
    (output_directory / VERDICT_FILE_NAME).write_text("\n".join(lines))
    print("", *lines, sep="\n", end="")
    raise typer.Exit(int(failed_count > 0))


if __name__ == "__main__":
    typer.run(run_benchmark)
