"""`gridquorum trial`: a scenario as a real district, with each validator and agent its own process."""

import re
from pathlib import Path
from typing import Annotated

import typer

from gridquorum.cli.scenario import print_warnings
from gridquorum.cli.services import LogFormat, LogFormatOption, run_service
from gridquorum.cli.simulate import MinRoundCount, ValidatorCount
from gridquorum.protocol.errors import InputError

app = typer.Typer(help="Try a scenario as a real district, on the wall clock.", no_args_is_help=True)

TrialDirectory = Annotated[Path, typer.Argument(metavar="TRIAL", help="The directory of `trial found`.")]


@app.command("found")
def run_found(
    scenario_directory: Annotated[Path, typer.Argument(metavar="SCENARIO", help="Holds scenario.toml.")],
    directory: Annotated[Path, typer.Argument(metavar="TRIAL", help="Where to write the trial's files.")],
    hosts: Annotated[
        str, typer.Option(metavar="HOST,...", help="The validators' machines; validator i gets host i mod n.")
    ] = "127.0.0.1",
    validator_count: ValidatorCount = 31,
    first_port: Annotated[int, typer.Option(min=1, help="The first of the trial's ports.")] = 7400,
    lead_s: Annotated[
        int, typer.Option("--lead-seconds", min=0, help="The least time until the scenario's minute 0.")
    ] = 60,
    min_round_count: MinRoundCount = 0,
) -> None:
    """Move a scenario to the present, and create all its keys. Copy TRIAL to every machine."""
    from gridquorum.config.identifiers import is_host_valid
    from gridquorum.config.times import format_time
    from gridquorum.network import SystemClock
    from gridquorum.simulation.scenario import load_scenario
    from gridquorum.simulation.trial.founding import found_trial

    host_names = [host.strip() for host in hosts.split(",")]
    for host in host_names:
        if not is_host_valid(host):
            raise InputError(f"--hosts: {host!r} is not a host name or an IP address, without a port")
    scenario, start_ms = load_scenario(scenario_directory), SystemClock().get_time_ms() + 1000 * lead_s
    print_warnings(scenario.warnings)
    trial = found_trial(
        scenario, directory, host_names, validator_count, first_port, start_ms, min_round_count
    )
    if omitted_count := len(scenario.events) - len(trial.scenario.events):
        kept = "load steps and device outages with `at_minute`"
        print_warnings((f"{omitted_count} of the events are left out, since a trial has only {kept}",))
    typer.echo(
        f"Founded {len(scenario.sites)} sites and {validator_count} validators in {directory}\n"
        f"Minute 0, when the first schedule binds: {format_time(trial.scenario.convert_minute_to_ms(0))}"
    )


@app.command("run")
def run_run(
    directory: TrialDirectory,
    data_directory: Annotated[Path, typer.Option(help="For this share's configs, keys and state.")],
    validators: Annotated[
        str | None, typer.Option(metavar="INDEXES", help="Validators to run, from 0, such as 0-3,7.")
    ] = None,
    sites: Annotated[
        str | None, typer.Option(metavar="INDEXES", help="Sites to run, from 0, such as 0-39.")
    ] = None,
    log_directory: Annotated[
        Path | None, typer.Option(help="By default, logs in the data directory.")
    ] = None,
    log_format: LogFormatOption = LogFormat.TEXT,
) -> None:
    """Run this machine's share until SIGTERM or SIGINT. Without --validators and --sites, run everything."""
    from gridquorum.network import SystemClock
    from gridquorum.simulation.trial.founding import load_trial
    from gridquorum.simulation.trial.share import run_share

    trial = load_trial(directory)
    genesis, is_whole = trial.district.genesis, validators is None and sites is None
    validator_indexes, site_indexes = (
        list(range(count)) if is_whole else _parse_indexes(option, text, count)
        for option, text, count in (
            ("--validators", validators, len(genesis.validators)),
            ("--sites", sites, len(trial.scenario.sites)),
        )
    )
    log_directory = log_directory or data_directory / "logs"
    share = run_share(trial, validator_indexes, site_indexes, data_directory, log_directory, SystemClock())
    run_service(share, log_format)


@app.command("report")
def run_report(
    directory: TrialDirectory,
    log_directories: Annotated[
        list[Path], typer.Argument(metavar="LOGS...", help="Directories with the agents' logs, at any depth.")
    ],
    is_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Print the time from each solve's trigger, and from each load step, until every site's set-points."""
    import msgspec

    from gridquorum.config.times import format_time
    from gridquorum.simulation.trial.founding import load_trial
    from gridquorum.simulation.trial.timing import describe_durations, measure_trial

    scenario = load_trial(directory).scenario
    report = measure_trial(scenario, log_directories)
    if is_json:
        typer.echo(msgspec.json.encode(report))
        return
    typer.echo(f"Read the logs of {report.log_count} of {report.site_count} sites")
    for solve in report.solves:
        result = "no set-points"
        if solve.duration_seconds is not None:
            sites = f"{solve.site_count} sites, {solve.held_site_count} of them held"
            duration = f"{solve.round_count} rounds, {solve.duration_seconds:.3f} s"
            result = f"{duration} until the set-points of {sites}"
        typer.echo(f"{format_time(solve.start_ms)} solve {solve.solve} ({solve.trigger}): {result}")
    for step in report.load_steps:
        result = "no schedule yet"
        if step.duration_seconds is not None:
            result = f"{step.duration_seconds:.3f} s until the set-points of solve {step.solve}"
        typer.echo(f"{format_time(step.time_ms)} load step of {step.delta_kw:+,.0f} kW: {result}")
    # A district has no schedule to replace before minute 0.
    start_ms = scenario.convert_minute_to_ms(0)
    resolves = [solve for solve in report.solves if solve.start_ms >= start_ms]
    for name, timings in (("Re-solves", resolves), ("Load steps", report.load_steps)):
        if durations_s := [item.duration_seconds for item in timings if item.duration_seconds is not None]:
            typer.echo(f"{name} with set-points: {describe_durations(durations_s)}")


def _parse_indexes(option: str, text: str | None, count: int) -> list[int]:
    indexes: set[int] = set()
    for part in [] if text is None else text.split(","):
        match = re.fullmatch(r"([0-9]{1,9})(?:-([0-9]{1,9}))?", part.strip())
        if match is None or not int(match[1]) <= int(match[2] or match[1]) < count:
            raise InputError(f"{option}: {part!r} is not an index or a range within 0-{count - 1}")
        indexes.update(range(int(match[1]), int(match[2] or match[1]) + 1))
    return sorted(indexes)
