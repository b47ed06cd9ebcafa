"""`gridquorum site`: run a real site's agent."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.cli.district import load_credentials, read_members
from gridquorum.cli.probing import report_probes
from gridquorum.cli.services import ConfigPath, LogFormat, LogFormatOption, run_service
from gridquorum.cli.status import JsonOption, WaitOption, describe_health, report_status
from gridquorum.protocol.errors import InputError, ServiceError

if TYPE_CHECKING:
    from gridquorum.protocol.members import Members
    from gridquorum.site.live.config import SiteSetup

app = typer.Typer(help="Run the agent of one site.", no_args_is_help=True)


@app.command("init")
def run_init(config_path: ConfigPath) -> None:
    """Check the config and the device file, and create the state directory with the HTTP token."""
    from gridquorum.config.key_files import KeyRole
    from gridquorum.config.toml_files import read_toml
    from gridquorum.protocol.members import Members
    from gridquorum.site.live.config import SiteConfig
    from gridquorum.site.live.service import initialize_site

    credentials = read_toml(config_path, SiteConfig).load_credentials(config_path, KeyRole.BIDDING)
    members = Members(credentials.genesis)
    if credentials.key.public_key not in members.client_keys:
        members = read_members(config_path, credentials)
    setup = _load_setup(config_path, members, may_await_increase=False)
    initialize_site(setup)
    typer.echo(
        f"Initialized {setup.state_directory} for site {setup.specification.id}\n"
        f"Devices: {', '.join(setup.device_names) or 'none'}"
    )


@app.command("run")
def run_run(config_path: ConfigPath, log_format: LogFormatOption = LogFormat.TEXT) -> None:
    """Bid, follow the schedule and exchange data with the site's equipment, until SIGTERM or SIGINT."""
    import asyncio

    from gridquorum.health.clock import BootClock
    from gridquorum.site.live.service import run_site

    async def load_and_run() -> None:
        await run_site(await asyncio.to_thread(_load_setup, config_path), BootClock())

    run_service(load_and_run(), log_format)


@app.command("probe")
def run_probe(config_path: ConfigPath) -> None:
    """Print what the config's devices report, and write nothing. Exit 1 if the agent could not use it."""
    from gridquorum.site.live.equipment.drivers import SiteEquipment, check_values

    equipment = SiteEquipment.from_file(config_path)
    if not (drivers := equipment.create_drivers()):
        raise InputError(f"{config_path}: add a device as [equipment.NAME], or [local_meter]")
    report_probes(drivers, equipment.load_pins(is_read_only=True).guard_handler(check_values))


@app.command("status")
def run_status(config_path: ConfigPath, wait_s: WaitOption = 0, is_json: JsonOption = False) -> None:
    """Ask the agent on this machine. Exit 0 if it is healthy, or 1 with each problem and its remedy."""
    from gridquorum.config.client_config import resolve_path
    from gridquorum.config.toml_files import read_toml
    from gridquorum.health.status_socket import query_status
    from gridquorum.site.live.config import SiteConfig
    from gridquorum.site.live.messages import Status

    def describe_status(status: Status) -> Iterator[str]:
        schedule = f"of solve {status.solve}, until {status.schedule_expires}" if status.solve else "none"
        yield f"{status.site}: {describe_health(status)}, height {status.height:,}, schedule {schedule}"
        yield from (f"Refused {kind}: {error}" for kind, error in status.input_errors.items())
        yield from (f"Warning: {warning}" for warning in status.warnings)

    directory = resolve_path(config_path, read_toml(config_path, SiteConfig).state_directory)
    report_status(lambda: query_status(directory, Status, "site"), describe_status, wait_s, is_json)


@app.command("savings")
def run_savings(
    config_path: ConfigPath,
    import_price: Annotated[
        str | None,
        typer.Option(
            help="Per kWh from the utility: a number, or a column of --tariff. Not behind a shared limit."
        ),
    ] = None,
    export_price: Annotated[str, typer.Option(help="Per kWh to the utility, likewise.")] = "0",
    tariff_path: Annotated[Path | None, typer.Option("--tariff", help="A CSV file like a forecast.")] = None,
    day_count: Annotated[int, typer.Option("--days", min=1, help="How many of the latest days.")] = 30,
    is_json: Annotated[
        bool, typer.Option("--json", help="Print a JSON list with one object per day.")
    ] = False,
) -> None:
    """Compare the site's planned cost in the district with its cost alone, from this machine's data."""
    import msgspec

    from gridquorum.site.live.config import load_site_setup
    from gridquorum.site.live.savings_log import list_savings
    from gridquorum.site.specification import Tariff

    tariff = None
    if import_price is not None:
        tariff = Tariff(
            _parse_price("--import-price", import_price), _parse_price("--export-price", export_price)
        )
    days = list_savings(load_site_setup(config_path, may_await_increase=True), tariff, tariff_path, day_count)
    if is_json:
        typer.echo(msgspec.json.encode(days))
        return
    rows = [(day.start, day.cost, day.standalone_cost, day.peak_kw, day.standalone_peak_kw) for day in days]
    _, costs, standalone_costs, peaks_kw, standalone_peaks_kw = zip(*rows, strict=True)
    rows.append(("All", sum(costs), sum(standalone_costs), max(peaks_kw), max(standalone_peaks_kw)))
    typer.echo(
        f"{'24 hours from':25}{'Cost':>14}{'Cost alone':>14}{'Saving':>14}{'Peak kW':>11}{'Alone':>11}"
    )
    for start, cost, alone, peak_kw, alone_kw in rows:
        typer.echo(
            f"{start:25}{cost:14,.2f}{alone:14,.2f}{alone - cost:14,.2f}{peak_kw:11,.1f}{alone_kw:11,.1f}"
        )
    if congestion_cost := sum(day.congestion_cost for day in days):
        typer.echo(
            f"The cost includes {congestion_cost:,.2f} paid above the import price. If the connection was "
            "full, your statement returns most of that as rent."
        )


def _load_setup(
    config_path: Path, members: "Members | None" = None, may_await_increase: bool = True
) -> "SiteSetup":
    """Only a connection limit that differs from the stored card needs a validator."""
    from gridquorum.config.roster_file import write_roster_file
    from gridquorum.site.live.config import LimitMismatchError, load_site_setup

    try:
        return load_site_setup(config_path, members)
    except LimitMismatchError as mismatch:
        try:
            members = read_members(config_path, load_credentials(config_path, None, None))
        except (InputError, ServiceError) as error:  # The former, if the key is not in the genesis.
            if may_await_increase:
                return load_site_setup(config_path, members, may_await_increase)
            raise InputError(f"{mismatch}. No validator could show an increase: {error}") from error
    setup = load_site_setup(config_path, members, may_await_increase)
    if setup.state_directory.exists():
        write_roster_file(setup.state_directory, members)
    return setup


def _parse_price(option: str, text: str) -> float | str:
    from gridquorum.site.specification import MAX_MAGNITUDE

    try:
        price = float(text)
    except ValueError:
        return text
    if not abs(price) <= MAX_MAGNITUDE:
        raise InputError(f"{option} is {text}; expected a price per kWh")
    return price
