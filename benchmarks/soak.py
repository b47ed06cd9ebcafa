"""Runs a generated district for days under rolling faults, and fails if anything grows or drifts.

Run it from the repository's root: python -m benchmarks.soak --help
"""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.soak_verdict import DAY_MINUTES, SAMPLES_FILE_NAME, judge_soak
from gridquorum.cli import simulate
from gridquorum.config.process_settings import count_cores
from gridquorum.meter.policy import POWER_SPAN_MS
from gridquorum.protocol.errors import InputError
from gridquorum.simulation.events import ValidatorFault
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.launcher.options import RunOptions
from gridquorum.simulation.launcher.output import CHECKPOINT_FILE_NAME, REPORT_FILE_NAME, VALIDATORS
from gridquorum.simulation.progress import PrintingListener
from gridquorum.simulation.report import MINUTE_MS
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_events import add_events, create_load_step
from gridquorum.simulation.worker.controlled import measure_usage
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.inspection import measure_disk_usage

FAULT_MODES = ("crash", "pause", "partition")
# A fault begins during the solve of a full hour, and ends during the second roll after it.
FAULT_DELAY_MINUTES = (POWER_SPAN_MS + 200) / MINUTE_MS
FAULT_DURATION_MINUTES = 30
# A wiped validator fetches the whole history, which outlasts the skipped hours between two faults.
FAULTS_PER_WIPE = 11
LOAD_STEP_SPACING_MINUTES = 420
LOAD_STEP_MINUTES = 20
SCENARIO_DIRECTORY_NAME = "scenario"


def create_events(scenario, day_count, validator_count, fault_spacing_hours):
    """Each fault hits f validators. Validator 0 is never restarted, so that a leak would show there."""
    minute_count, max_faulty = day_count * DAY_MINUTES, (validator_count - 1) // 3
    events = [
        create_load_step(scenario, minute + 6, LOAD_STEP_MINUTES, sign=(-1) ** number)
        for number, minute in enumerate(range(0, minute_count, LOAD_STEP_SPACING_MINUTES))
    ]
    for number, minute in enumerate(range(0, minute_count, 60 * fault_spacing_hours)[1:], start=1):
        mode = FAULT_MODES[number % len(FAULT_MODES)] if number % FAULTS_PER_WIPE else "wipe"
        first = (number + number // len(FAULT_MODES)) * max_faulty
        restarted = tuple(1 + (first + offset) % (validator_count - 1) for offset in range(max_faulty))
        target = {"validators": restarted} if mode in ("crash", "wipe") else {"count": max_faulty}
        timing = {"at_minute": minute + FAULT_DELAY_MINUTES, "duration_minutes": FAULT_DURATION_MINUTES}
        events.append(ValidatorFault(mode=mode, **timing, **target))
    return events


class SamplingListener(PrintingListener):
    def __init__(self, directory):
        self._directory = directory

    def handle_usage(self, minute, validators, site_hosts):
        disk = FileDisk(self._directory / VALIDATORS / "validator-00", is_owner=False)
        try:
            disk_usage = measure_disk_usage(disk)
        finally:
            disk.close()
        sample = {
            "minute": minute,
            "validators": validators,
            "site_hosts": site_hosts,
            "launcher": measure_usage(),
            "disk": disk_usage,
        }
        with (self._directory / SAMPLES_FILE_NAME).open("ab") as file:
            file.write(msgspec.json.encode(sample) + b"\n")


def run_soak(
    directory: Annotated[Path, typer.Argument(help="A soak in it is resumed, or only checked.")],
    day_count: Annotated[int, typer.Option("--days", min=1)] = 30,
    site_count: Annotated[int, typer.Option("--sites")] = 400,
    validator_count: Annotated[int, typer.Option("--validators", min=4)] = 4,
    reading_period_s: Annotated[int, typer.Option("--reading-seconds", help="A divisor of 900.")] = 60,
    step_s: Annotated[
        int | None, typer.Option("--step-seconds", min=4, help="4 gives a real ledger's number of blocks.")
    ] = None,
    fault_spacing_hours: Annotated[int, typer.Option("--fault-hours", min=1)] = 7,
    sample_spacing: Annotated[int, typer.Option(min=1, help="Check one of this many solves.")] = 50,
    season: str = "winter",
    seed: int = 1,
    job_count: Annotated[int | None, typer.Option("--jobs", min=1, help="For the checks.")] = None,
    listen_address: simulate.ListenAddress = None,
    site_host_count: simulate.SiteHostCount = None,
):
    """Exit 1 unless the run stays within every limit and its ledger audits clean.

    With --listen, then start one validator worker here, with --data-directory DIRECTORY/validators.
    """
    scenario_directory = directory / SCENARIO_DIRECTORY_NAME
    options = RunOptions(
        directory,
        validator_count,
        minute_count=day_count * DAY_MINUTES,
        workers=simulate.create_worker_plan(listen_address, 1 if listen_address else None, site_host_count),
        awaits_recovery=True,
        resumes=(directory / CHECKPOINT_FILE_NAME).exists(),
        reading_period_ms=1000 * reading_period_s,
        max_step_ms=1000 * min(step_s or reading_period_s, reading_period_s),
        sample_spacing=sample_spacing,
    )
    try:
        if not options.resumes:
            generate_scenario(scenario_directory, site_count, season, day_count, seed)
            scenario = load_scenario(scenario_directory)
            add_events(
                scenario_directory, create_events(scenario, day_count, validator_count, fault_spacing_hours)
            )
        scenario = load_scenario(scenario_directory)
        if not (directory / REPORT_FILE_NAME).exists():
            simulate.run_or_exit(scenario, options, SamplingListener(directory))
    except InputError as error:
        raise typer.BadParameter(str(error)) from error
    if problems := judge_soak(directory, scenario_directory, scenario, job_count or count_cores()):
        simulate.exit_with_failure("\n".join(problems))
    print("The soak passed")


if __name__ == "__main__":
    typer.run(run_soak)
