"""`gridquorum site`: run a real site's agent."""

import typer

from gridquorum.cli.district import read_members
from gridquorum.cli.services import ConfigPath, LogFormat, LogFormatOption, run_service

app = typer.Typer(help="Run the agent of one site.", no_args_is_help=True)


@app.command("init")
def run_init(config_path: ConfigPath) -> None:
    """Check the config and the device file, and create the state directory with the HTTP token."""
    from gridquorum.config.key_files import KeyRole
    from gridquorum.config.toml_files import read_toml
    from gridquorum.protocol.members import Members
    from gridquorum.site.live.config import SiteConfig, load_site_setup
    from gridquorum.site.live.service import initialize_site

    credentials = read_toml(config_path, SiteConfig).load_credentials(config_path, KeyRole.BIDDING)
    members = Members(credentials.genesis)
    if credentials.key.public_key not in members.client_keys:
        members = read_members(config_path, credentials)
    setup = load_site_setup(config_path, members)
    initialize_site(setup)
    typer.echo(
        f"Initialized {setup.state_directory} for site {setup.specification.id}\n"
        f"Devices: {', '.join(setup.device_names) or 'none'}"
    )


@app.command("run")
def run_run(config_path: ConfigPath, log_format: LogFormatOption = LogFormat.TEXT) -> None:
    """Bid, follow the schedule and exchange data with the site's equipment, until SIGTERM or SIGINT."""
    from gridquorum.health.clock import BootClock
    from gridquorum.site.live.config import load_site_setup
    from gridquorum.site.live.service import run_site

    async def load_and_run() -> None:
        await run_site(load_site_setup(config_path), BootClock())

    run_service(load_and_run(), log_format)
