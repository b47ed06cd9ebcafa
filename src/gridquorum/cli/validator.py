"""`gridquorum validator`: run one validator and manage its disk."""

import shutil
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.cli.district import load_credentials, read_members
from gridquorum.cli.services import FAILURE_EXIT_CODE, ConfigPath, LogFormat, LogFormatOption, run_service
from gridquorum.protocol.errors import ServiceError

if TYPE_CHECKING:
    from gridquorum.protocol.genesis import Genesis
    from gridquorum.storage.disk import FileDisk

STATUS_POLL_S = 0.2

app = typer.Typer(help="Run one validator of a district.", no_args_is_help=True)


@app.command("init")
def run_init(
    config_path: ConfigPath,
    owner_key_path: Annotated[
        Path | None,
        typer.Option("--owner-key", help="For a successor, which reads its seat from the ledger."),
    ] = None,
) -> None:
    """Create the data directory, once per signing key. After a lost disk, use `run` alone."""
    from gridquorum.config.genesis_file import format_fingerprint
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import initialize_validator

    members = None
    if owner_key_path is not None:
        members = read_members(config_path, load_credentials(config_path, None, owner_key_path))
    setup = load_validator_setup(config_path, members)
    initialize_validator(setup)
    name, district = setup.card.name, format_fingerprint(setup.genesis.fingerprint)
    typer.echo(f"Initialized {setup.data_directory} for {name} of district {district}")


@app.command("run")
def run_run(config_path: ConfigPath, log_format: LogFormatOption = LogFormat.TEXT) -> None:
    """Run until SIGTERM or SIGINT."""
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import run_validator

    async def load_and_run() -> None:
        await run_validator(load_validator_setup(config_path))

    run_service(load_and_run(), log_format)


@app.command("status")
def run_status(
    config_path: ConfigPath,
    wait_s: Annotated[float, typer.Option("--wait", help="Seconds to wait for it to be healthy.")] = 0,
    is_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Ask the validator on this machine. Exit 0 if it is healthy, or 1 with each problem and its cure."""
    import msgspec

    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import query_health

    directory, deadline_s = load_validator_setup(config_path).data_directory, time.monotonic() + wait_s
    while True:
        is_last_attempt = time.monotonic() >= deadline_s
        try:
            health = query_health(directory)
            if not health.problems or is_last_attempt:
                break
        except ServiceError:
            if is_last_attempt:
                raise
        time.sleep(STATUS_POLL_S)
    if is_json:
        typer.echo(msgspec.json.encode(health))
    else:
        typer.echo(
            f"{health.name}: {'unhealthy' if health.problems else 'healthy'}, height {health.height:,}, "
            f"leader {health.leader}, schedule of solve {health.schedule_solve or 'none'}\n"
            f"Unreachable validators: {', '.join(health.unreachable_validators) or 'none'}"
        )
        for code, problem in health.problems.items():
            typer.echo(f"{code}: {problem}")
    raise typer.Exit(FAILURE_EXIT_CODE if health.problems else 0)


@app.command("disk")
def run_disk(config_path: ConfigPath) -> None:
    """Show the disk usage, and when the disk will be full at the ledger's mean rate of growth."""
    from gridquorum.protocol.units import DAY_MS, INTERVAL_MS
    from gridquorum.storage.disk import FileDisk
    from gridquorum.storage.inspection import measure_disk_usage
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import explain_storage_errors

    setup = load_validator_setup(config_path)
    with explain_storage_errors(setup.data_directory):
        usage = measure_disk_usage(FileDisk(setup.data_directory, is_owner=False))
    free_bytes = shutil.disk_usage(setup.data_directory).free
    present_count = usage.archive_segment_count - usage.moved_segment_count
    typer.echo(
        f"Archive: {_format_size(usage.archive_bytes)} in {present_count:,} segments; "
        f"{usage.moved_segment_count:,} more were moved away\n"
        f"Log and snapshots: {_format_size(usage.working_bytes)}\nFree: {_format_size(free_bytes)}"
    )
    age_days = (time.time() * 1000 - (setup.genesis.first_interval - 1) * INTERVAL_MS) / DAY_MS
    if present_count <= 0 or age_days <= 0:
        typer.echo("Forecast: none while the archive has no segment")
        return
    bytes_per_day = usage.archive_bytes / present_count * usage.archive_segment_count / age_days
    typer.echo(
        f"Forecast: {_format_size(bytes_per_day)} a day, full in {free_bytes / bytes_per_day:,.0f} days"
    )


@app.command("move-segments")
def run_move_segments(
    config_path: ConfigPath,
    destination: Annotated[Path, typer.Argument(help="A directory on other storage.")],
    below_height: Annotated[int, typer.Option(min=0, help="Move only segments that end below it.")],
) -> None:
    """Move old sealed segments away, after checking each copy. The validator may keep running."""
    from gridquorum.storage.disk import FileDisk
    from gridquorum.storage.offload import move_segments

    with _open_data_directory(config_path) as (disk, genesis), closing(FileDisk(destination)) as other_disk:
        _print_segments("Moved", move_segments(disk, other_disk, genesis.fingerprint, below_height))


@app.command("restore-segments")
def run_restore_segments(
    config_path: ConfigPath, source: Annotated[Path, typer.Argument(help="Where they were moved to.")]
) -> None:
    """Copy moved segments back. The validator may keep running."""
    from gridquorum.storage.disk import FileDisk
    from gridquorum.storage.offload import restore_segments

    with (
        _open_data_directory(config_path) as (disk, genesis),
        closing(FileDisk(source, is_owner=False)) as other_disk,
    ):
        _print_segments("Restored", restore_segments(disk, other_disk, genesis.fingerprint))


@contextmanager
def _open_data_directory(config_path: Path) -> Iterator[tuple["FileDisk", "Genesis"]]:
    """Without the directory's lock, so that the validator may keep running."""
    from gridquorum.storage.disk import FileDisk
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import explain_storage_errors

    setup = load_validator_setup(config_path)
    with (
        explain_storage_errors(setup.data_directory),
        closing(FileDisk(setup.data_directory, is_owner=False)) as disk,
    ):
        yield disk, setup.genesis


def _print_segments(verb: str, segments: list[range]) -> None:
    heights = f", heights {segments[0][0]:,} to {segments[-1][-1]:,}" if segments else ""
    typer.echo(f"{verb} {len(segments):,} segments{heights}")


def _format_size(byte_count: float) -> str:
    return f"{byte_count / 2**30:,.1f} GiB" if byte_count >= 2**30 else f"{byte_count / 2**20:,.1f} MiB"
