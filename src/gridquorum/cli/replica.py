"""`gridquorum replica`."""

from pathlib import Path
from typing import Annotated

import typer

from gridquorum.cli.district import DistrictPath, Fingerprint, KeyPath, load_credentials, read_members
from gridquorum.cli.services import LogFormat, LogFormatOption, run_service
from gridquorum.protocol.errors import InputError

DEFAULT_PORT = 7390


def run_replica(
    district_path: DistrictPath,
    data_directory: Annotated[
        Path, typer.Option(help="Empty, or a copy of a validator's. Created if missing.")
    ],
    key_path: KeyPath = None,
    host: Annotated[str, typer.Option(help="The address to listen on.")] = "0.0.0.0",
    port: Annotated[int, typer.Option(min=0, max=65_535, help="0 for any free port.")] = DEFAULT_PORT,
    fingerprint: Fingerprint = None,
    log_format: LogFormatOption = LogFormat.TEXT,
) -> None:
    """Keep a copy of the ledger with an auditor's key, and serve statements and history without voting."""
    from gridquorum.replica import service

    credentials = load_credentials(district_path, fingerprint, key_path)
    public_key = credentials.key.public_key
    # A founder's replica starts while no validator is up.
    is_founder = public_key in credentials.genesis.auditor_keys
    if not (is_founder or public_key in read_members(district_path, credentials).auditor_keys):
        raise InputError("a replica needs an auditor's key, since it reads every block")
    run_service(service.run_replica(credentials, data_directory, (host, port)), log_format)
