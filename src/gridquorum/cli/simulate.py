"""`gridquorum simulate` and `gridquorum worker`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal, NoReturn

import typer

from gridquorum.cli.district import parse_address
from gridquorum.cli.scenario import print_warnings
from gridquorum.cli.services import FAILURE_EXIT_CODE
from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.simulation.launcher.options import RunListener, RunOptions, WorkerPlan
    from gridquorum.simulation.report import Report
    from gridquorum.simulation.scenario import Scenario

MAX_VALIDATOR_COUNT = 256
WORKER_CONNECT_TIMEOUT_S = 600.0

ValidatorCount = Annotated[
    int, typer.Option("--validators", min=1, max=MAX_VALIDATOR_COUNT, help="Validator processes.")
]
MinRoundCount = Annotated[
    int, typer.Option("--min-rounds", min=0, max=1000, help="Postpone each solve's closing to this round.")
]
ListenAddress = Annotated[
    str | None,
    typer.Option("--listen", metavar="HOST:PORT", help="Wait here for workers, and start none locally."),
]
ValidatorHostCount = Annotated[
    int | None, typer.Option("--validator-hosts", min=1, help="With --listen: workers that run validators.")
]
SiteHostCount = Annotated[
    int | None, typer.Option("--site-hosts", min=1, help="With --listen: workers that run sites.")
]


def run_simulate(
    directory: Annotated[Path, typer.Argument(help="The directory that holds scenario.toml.")],
    output_directory: Annotated[Path, typer.Option(help="Where to write the schedules, report and ledger.")],
    validator_count: ValidatorCount = 31,
    solve_count: Annotated[
        int | None, typer.Option("--solves", min=1, help="Stop after this many solves; by default 1.")
    ] = None,
    minute_count: Annotated[
        int | None, typer.Option("--minutes", min=0, help="Stop this many simulated minutes after `start`.")
    ] = None,
    min_round_count: MinRoundCount = 0,
    listen_address: ListenAddress = None,
    validator_host_count: ValidatorHostCount = None,
    site_host_count: SiteHostCount = None,
    records_history: Annotated[
        bool, typer.Option("--record-history", help="Write what clients send and get back to history.bin.")
    ] = False,
    resumes: Annotated[
        bool,
        typer.Option("--resume", help="Continue the run in the output directory, with the same options."),
    ] = False,
) -> None:
    """Run a scenario with real validator processes, site agents and simulated meters."""
    from gridquorum.simulation.launcher.options import RunOptions
    from gridquorum.simulation.progress import PrintingListener
    from gridquorum.simulation.scenario import load_scenario

    if solve_count is not None and minute_count is not None:
        raise InputError("--solves and --minutes exclude each other")
    if resumes and records_history:
        raise InputError("--resume and --record-history exclude each other")
    if minute_count is None:
        solve_count = solve_count or 1
    workers = create_worker_plan(listen_address, validator_host_count, site_host_count)
    options = RunOptions(
        output_directory,
        validator_count,
        solve_count,
        minute_count,
        min_round_count,
        workers,
        records_history,
        resumes=resumes,
        reports_savings=True,
        reports_bills=True,
    )
    scenario = load_scenario(directory)
    print_warnings(scenario.warnings)
    report = run_or_exit(scenario, options, PrintingListener())
    if savings := report.savings:
        typer.echo(
            f"Planned for {24 * savings.day_count} hours, with and without cooperation (see savings.csv): "
            f"cost {savings.cost:,.2f} and {savings.standalone_cost:,.2f}; "
            f"peak {savings.peak_kw:,.0f} kW and {savings.standalone_peak_kw:,.0f} kW"
        )
    if (bills := report.bills) and bills.total_by_site:
        typer.echo(
            f"Billed {bills.final_interval_count} final intervals, and projected the final bills of "
            f"{bills.projected_interval_count} more (see bills.csv)"
        )
    if count := report.broken_set_point_count:
        typer.echo(f"warning: {count} set-points broke a minimum load, a minimum time or a run", err=True)
    published_count = sum(solve.outcome == "published" for solve in report.solves)
    typer.echo(
        f"{published_count} of {len(report.solves)} solves published; {len(report.validators)} replicas "
        f"identical; {report.wall_seconds:.1f} s; output in {output_directory}"
    )


def run_worker(
    launcher: Annotated[str, typer.Option(metavar="HOST:PORT", help="The launcher's --listen address.")],
    role: Annotated[Literal["validator", "sites"], typer.Option(help="What this worker runs.")],
    advertise: Annotated[str, typer.Option(metavar="NAME", help="This machine's name as others reach it.")],
    data_directory: Annotated[Path, typer.Option(help="Where to keep the ledger or site files, and logs.")],
    first_port: Annotated[
        int, typer.Option(min=0, max=65_535, help="Validators take free ports from here on; 0 for any.")
    ] = 7400,
) -> None:
    """Run this machine's part of a simulation. Restart it with the same options to rejoin the run."""
    from gridquorum.simulation.control import Role
    from gridquorum.simulation.worker.supervisor import Worker

    worker = Worker(parse_address("--launcher", launcher), Role(role), advertise, data_directory, first_port)
    worker.run(WORKER_CONNECT_TIMEOUT_S)


def create_worker_plan(
    listen_address: str | None, validator_host_count: int | None, site_host_count: int | None
) -> "WorkerPlan | None":
    from gridquorum.simulation.launcher.options import WorkerPlan

    if listen_address is None and validator_host_count is None and site_host_count is None:
        return None
    if listen_address is None or validator_host_count is None or site_host_count is None:
        raise InputError("--listen, --validator-hosts and --site-hosts must be given together")
    return WorkerPlan(parse_address("--listen", listen_address), validator_host_count, site_host_count)


def run_or_exit(scenario: "Scenario", options: "RunOptions", listener: "RunListener") -> "Report":
    """Return the report of a run that did what `options` ask, with identical replicas."""
    from gridquorum.config.process_settings import prepare_environment
    from gridquorum.simulation.errors import SimulationError
    from gridquorum.simulation.launcher.run import run_simulation

    prepare_environment()
    try:
        report = run_simulation(scenario, options, listener)
    except SimulationError as error:
        exit_with_failure(str(error))
    if not report.replicas_identical:
        errors = [f"validator {item.index}: {item.error}" for item in report.validators if item.error]
        exit_with_failure("\n".join(["the replicas are not identical; see report.json", *errors]))
    if report.halt:
        # Minutes pass without a ledger, so a halt that the scenario asked for completes such a run.
        if not (report.halt.is_caused_by_events and options.minute_count is not None):
            exit_with_failure(report.halt.message)
        typer.echo(f"warning: {report.halt.message}", err=True)
    elif len(report.solves) < (options.solve_count or 0):
        raise InputError(f"the profiles cover {len(report.solves)} solves, not {options.solve_count}")
    return report


def exit_with_failure(message: str) -> NoReturn:
    typer.echo(f"error: {message}", err=True)
    raise typer.Exit(FAILURE_EXIT_CODE)
