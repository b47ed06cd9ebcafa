"""`gridquorum demo`: a generated district with a load step and a leader crash."""

import datetime
from contextlib import closing
from pathlib import Path
from typing import Annotated
from zoneinfo import ZoneInfo

import typer

from gridquorum.cli.simulate import MAX_VALIDATOR_COUNT, run_or_exit
from gridquorum.config.process_settings import count_cores
from gridquorum.protocol.errors import ServiceError

# The least number of cores, the sites and the validators.
SIZES = ((24, 400, 31), (8, 120, 10), (1, 40, 4))
# Fewer cannot outlast the leader's crash.
MIN_VALIDATOR_COUNT = 4
MINUTE_COUNT = 60


def run_demo(
    output_directory: Annotated[
        Path | None, typer.Option(help="By default a new directory under ./output.")
    ] = None,
    site_count: Annotated[int | None, typer.Option("--sites", help="By default as the cores allow.")] = None,
    validator_count: Annotated[
        int | None,
        typer.Option(
            "--validators",
            min=MIN_VALIDATOR_COUNT,
            max=MAX_VALIDATOR_COUNT,
            help="By default as the cores allow.",
        ),
    ] = None,
) -> None:
    """Run a generated district for a simulated hour, through a load step and a leader crash."""
    from rich.console import Console

    from gridquorum.cli.demo_dashboard import DemoDashboard
    from gridquorum.cli.demo_display import LiveListener, print_summary
    from gridquorum.simulation.events import ValidatorFault
    from gridquorum.simulation.generator import generate_scenario
    from gridquorum.simulation.launcher.options import RunOptions
    from gridquorum.simulation.plot import draw_run
    from gridquorum.simulation.scenario import load_scenario
    from gridquorum.simulation.scenario_events import add_events, create_load_step

    console, core_count = Console(highlight=False, markup=False), count_cores()
    size = next(size for size in SIZES if core_count >= size[0])
    is_scaled_down = size != SIZES[0] and site_count is None and validator_count is None
    site_count = size[1] if site_count is None else site_count
    validator_count = validator_count or size[2]
    console.print(f"Birchmoor: {site_count:,} sites, {validator_count} validators", style="bold")
    if is_scaled_down:
        console.print(
            f"Scaled down for {core_count} cores. The full size, {SIZES[0][1]} sites and "
            f"{SIZES[0][2]} validators, runs on {SIZES[0][0]} or more."
        )

    directory = output_directory or Path("output", f"demo-{datetime.datetime.now():%Y%m%d-%H%M%S}")
    generate_scenario(directory / "scenario", site_count, day_count=1)
    load_step = create_load_step(load_scenario(directory / "scenario"), at_minute=1, duration_minutes=12)
    # Solve 3 is the one that the load step triggers.
    crash = ValidatorFault(at_solve=3, at_round=3, duration_minutes=5, mode="crash", count=1)
    scenario = add_events(directory / "scenario", [load_step, crash])
    options = RunOptions(
        directory, validator_count, minute_count=MINUTE_COUNT, reports_savings=True, reports_bills=True
    )
    shown_site = max(scenario.sites, key=lambda site: len(site.devices))
    with closing(DemoDashboard(console, directory, shown_site.id)) as dashboard:
        with console.status("starting") as status:
            report = run_or_exit(
                scenario, options, LiveListener(status, ZoneInfo(scenario.timezone), dashboard.open)
            )
        if not any(solve.outcome == "published" for solve in report.solves):
            raise ServiceError(f"no schedule was published; see {directory / 'report.json'}")
        print_summary(console, report)
        draw_run(scenario, report, directory, directory / "plan.png")
        console.print(f"Plot: {directory / 'plan.png'}\nSchedules and report: {directory}", soft_wrap=True)
        dashboard.serve_recording()
