"""`gridquorum validator disk`, `move-segments`, `restore-segments` and `export-handovers`."""

import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.cli.services import ConfigPath
from gridquorum.config.durable_files import check_directory_owner
from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.protocol.genesis import Genesis
    from gridquorum.storage.disk import FileDisk

app = typer.Typer()


@app.command("disk")
def run_disk(config_path: ConfigPath) -> None:
    """Show the disk usage, and when the disk will be full at the ledger's mean rate of growth."""
    from gridquorum.protocol.units import DAY_MS, INTERVAL_MS
    from gridquorum.storage.disk import FileDisk
    from gridquorum.storage.inspection import estimate_history_bytes, measure_disk_usage
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import explain_storage_errors

    setup = load_validator_setup(config_path)
    with explain_storage_errors(setup.data_directory):
        disk = FileDisk(setup.data_directory, is_owner=False)
        usage, history_bytes = (
            measure_disk_usage(disk),
            estimate_history_bytes(disk, setup.genesis.fingerprint),
        )
    free_bytes = disk.measure_free_bytes()
    present_count = usage.archive_segment_count - usage.moved_segment_count
    typer.echo(
        f"Archive: {_format_size(usage.archive_bytes)} in {present_count:,} segments; "
        f"{usage.moved_segment_count:,} more were moved away\n"
        f"Log and snapshots: {_format_size(usage.working_bytes)}\nFree: {_format_size(free_bytes)}"
    )
    age_days = (time.time() * 1000 - (setup.genesis.first_interval - 1) * INTERVAL_MS) / DAY_MS
    if history_bytes <= 0 or age_days <= 0:
        typer.echo("Forecast: none while the archive has no segment")
        return
    bytes_per_day = history_bytes / age_days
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
        moved = move_segments(disk, other_disk, genesis.fingerprint, below_height, _print_incomplete_segment)
        _print_segments("Moved", moved)


@app.command("restore-segments")
def run_restore_segments(
    config_path: ConfigPath, source: Annotated[Path, typer.Argument(help="Where they were moved to.")]
) -> None:
    """Copy back the segments that were moved or lost. The validator may keep running."""
    from gridquorum.storage.archive import list_archive_segments
    from gridquorum.storage.disk import FileDisk
    from gridquorum.storage.offload import restore_segments
    from gridquorum.validator.hosting.health import MIN_HEALTHY_FREE_BYTES

    with (
        _open_data_directory(config_path) as (disk, genesis),
        closing(FileDisk(source, is_owner=False)) as other_disk,
    ):
        if not list_archive_segments(other_disk):
            raise InputError(f"{source} holds no moved segments; pass the destination of `move-segments`")
        restored = restore_segments(
            disk, other_disk, genesis.fingerprint, lambda: disk.measure_free_bytes() - MIN_HEALTHY_FREE_BYTES
        )
        _print_segments("Restored", restored)


@app.command("export-handovers")
def run_export_handovers(
    config_path: ConfigPath,
    output_path: Annotated[
        Path, typer.Option("--output", help="Clients look for genesis.handovers beside genesis.json.")
    ],
) -> None:
    """Write the proofs that lead clients to the founders' successors. The validator may keep running."""
    from gridquorum.audit.findings import FaultError
    from gridquorum.audit.handovers import find_handovers
    from gridquorum.audit.ledger_copy import LedgerCopy
    from gridquorum.config.handover_file import write_handover_file
    from gridquorum.protocol.errors import DecodeError, VerificationError
    from gridquorum.validator.hosting.config import load_validator_setup

    setup = load_validator_setup(config_path)
    try:
        copy = LedgerCopy(setup.data_directory, setup.genesis.fingerprint)
        epochs, handovers = find_handovers(setup.genesis, copy)
        epochs.get_committee(copy.read_block(copy.height).block.header)
    except (FaultError, DecodeError, VerificationError) as error:
        raise InputError(
            f"{setup.data_directory}: it lacks a block ({error}); use another validator's directory"
        ) from error
    write_handover_file(output_path, handovers)
    names = ", ".join(card.name for card in epochs.committee.cards)
    typer.echo(f"Wrote {output_path}, which names the validators at height {copy.height:,}: {names}")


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
        check_directory_owner(setup.data_directory)
        yield disk, setup.genesis


def _print_segments(verb: str, segments: list[range]) -> None:
    heights = f", heights {segments[0][0]:,} to {segments[-1][-1]:,}" if segments else ""
    typer.echo(f"{verb} {len(segments):,} segments{heights}")


def _print_incomplete_segment(heights: range) -> None:
    typer.echo(f"Kept heights {heights[0]:,} to {heights[-1]:,}, since this validator lacks some of them")


def _format_size(byte_count: float) -> str:
    return f"{byte_count / 2**30:,.1f} GiB" if byte_count >= 2**30 else f"{byte_count / 2**20:,.1f} MiB"
