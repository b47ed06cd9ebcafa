"""`gridquorum meter`: what a meter's gateway runs."""

import datetime
import time
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.cli.services import ConfigPath
from gridquorum.protocol.errors import InputError, ServiceError

if TYPE_CHECKING:
    from gridquorum.client import SubmitResult
    from gridquorum.config.client_config import Credentials
    from gridquorum.protocol.entries import Entry

SUBMIT_TIMEOUT_S = 30

app = typer.Typer(help="Sign a meter's readings.", no_args_is_help=True)

Register = Annotated[int, typer.Option(min=0, help="A cumulative register.")]


@app.command("sign")
def run_sign(
    config_path: ConfigPath,
    electricity_drawn_wh: Register,
    electricity_supplied_wh: Register,
    heat_drawn_wh: Register,
    heat_supplied_wh: Register,
    timestamp: Annotated[
        str | None, typer.Option("--time", help="ISO 8601 with an offset; default now.")
    ] = None,
    is_submitted: Annotated[bool, typer.Option("--submit", help="Also send it to the validators.")] = False,
) -> None:
    """Print one signed reading as a line of text, which the site's agent accepts."""
    import asyncio

    from gridquorum.client.meter import sign_reading
    from gridquorum.client.readings import format_reading
    from gridquorum.config.client_config import ClientConfig, resolve_path
    from gridquorum.config.key_files import KeyRole
    from gridquorum.config.toml_files import read_toml

    config = read_toml(config_path, ClientConfig)
    credentials = config.load_credentials(config_path, KeyRole.METER)
    registers_wh = [electricity_drawn_wh, electricity_supplied_wh, heat_drawn_wh, heat_supplied_wh]
    entry = sign_reading(
        credentials, resolve_path(config_path, config.key), parse_time(timestamp), registers_wh
    )
    typer.echo(format_reading(entry))
    if is_submitted:
        result = asyncio.run(_submit_entry(credentials, entry))
        if result.rejection is not None and not result.is_saved:
            raise ServiceError(
                f"height {result.height} rejected the reading: {result.rejection.name.lower()}"
            )
        typer.echo(f"Saved at height {result.height}", err=True)


def parse_time(text: str | None) -> int:
    from gridquorum.config.times import convert_to_ms
    from gridquorum.market.metering import MAX_CLOCK_SKEW_MS

    now_ms = time.time_ns() // 1_000_000
    if text is None:
        return now_ms
    try:
        timestamp = datetime.datetime.fromisoformat(text)
    except ValueError:
        timestamp = None
    if timestamp is None or timestamp.tzinfo is None:
        raise InputError(f"--time {text!r}: write ISO 8601 with an offset, such as 2027-01-11T07:30:00Z")
    # A reading from the future would block the chain until that time.
    if not 0 <= convert_to_ms(timestamp) <= now_ms + MAX_CLOCK_SKEW_MS:
        raise InputError(f"--time {text!r}: must be between 1970 and now")
    return convert_to_ms(timestamp)


async def _submit_entry(credentials: "Credentials", entry: "Entry") -> "SubmitResult":
    import asyncio
    from contextlib import closing

    from gridquorum.client import Client, Verifier

    with closing(Client(Verifier(credentials.genesis), credentials.key)) as client:
        try:
            return await asyncio.wait_for(client.submit(entry), SUBMIT_TIMEOUT_S)
        except TimeoutError as error:
            raise ServiceError(
                f"no receipt within {SUBMIT_TIMEOUT_S} s; check that the validators are reachable and know "
                "this meter. The next reading covers this one's energy"
            ) from error
