"""`gridquorum scenario`: generate and check scenario directories."""

from pathlib import Path
from typing import Annotated

import typer

MAX_PRINTED_WARNING_COUNT = 20

app = typer.Typer(help="Generate and check scenarios of a simulated district.", no_args_is_help=True)


@app.command("generate")
def run_generate(
    directory: Annotated[Path, typer.Argument(help="Where to write scenario.toml and profiles.csv.")],
    site_count: Annotated[int, typer.Option("--sites", help="Sites, including the grid connection.")] = 400,
    season: Annotated[str, typer.Option(help="winter, spring, summer or autumn.")] = "winter",
    day_count: Annotated[int, typer.Option("--days", help="Days that can be simulated.")] = 3,
    seed: Annotated[int, typer.Option(help="The same seed gives the same district.")] = 1,
    is_flat: Annotated[bool, typer.Option("--flat", help="Spread the supply over many equal sites.")] = False,
    has_feeder_limits: Annotated[
        bool, typer.Option("--feeder-limits", help="Give a fifth of the feeders a limit that binds.")
    ] = False,
    has_plant: Annotated[
        bool, typer.Option("--plant", help="Make engines and boilers switchable, and add batch processes.")
    ] = False,
    is_nested: Annotated[
        bool, typer.Option("--nested-feeders", help="Nest the feeders four levels deep, with limits on each.")
    ] = False,
) -> None:
    """Generate a district. Existing files are never overwritten."""
    from gridquorum.simulation.generator import generate_scenario

    generate_scenario(
        directory,
        site_count,
        season.lower(),
        day_count,
        seed,
        is_flat,
        has_feeder_limits,
        has_plant,
        is_nested,
    )
    typer.echo(f"Wrote a {site_count:,}-site, {day_count}-day {season.lower()} scenario to {directory}")


@app.command("check")
def run_check(
    directory: Annotated[Path, typer.Argument(help="The directory that holds scenario.toml.")],
) -> None:
    """Check a scenario. Exit 0 if it is valid, or 2 with the file, the line or site, and the cause."""
    from gridquorum.simulation.scenario import load_scenario
    from gridquorum.site.inputs.profiles import format_interval

    scenario = load_scenario(directory)
    print_warnings(scenario.warnings)
    coverage = f"first plan at {format_interval(scenario.start_interval)}"
    if scenario.end_interval is not None:
        coverage += f", profiles until {format_interval(scenario.end_interval)}"
    device_count = sum(len(site.devices) for site in scenario.sites)
    typer.echo(
        f"{scenario.name}: valid; {len(scenario.sites):,} sites, {device_count:,} devices, "
        f"{len(scenario.events):,} events, {coverage}"
    )


def print_warnings(warnings: tuple[str, ...]) -> None:
    for warning in warnings[:MAX_PRINTED_WARNING_COUNT]:
        typer.echo(f"warning: {warning}", err=True)
    if len(warnings) > MAX_PRINTED_WARNING_COUNT:
        typer.echo(f"warning: and {len(warnings) - MAX_PRINTED_WARNING_COUNT:,} more", err=True)
