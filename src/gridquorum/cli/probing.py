"""What the `probe` commands share."""

from collections.abc import Mapping
from typing import TYPE_CHECKING

import typer

from gridquorum.cli.services import FAILURE_EXIT_CODE

if TYPE_CHECKING:
    from gridquorum.equipment.driver import Driver
    from gridquorum.equipment.poller import SnapshotHandler


def report_probes(drivers: "Mapping[str, Driver]", check_snapshot: "SnapshotHandler") -> None:
    import asyncio

    from gridquorum.equipment.probe import probe_devices

    results = asyncio.run(probe_devices(drivers, check_snapshot))
    for result in results:
        typer.echo("\n".join(result.format_lines()))
    if any(result.problem for result in results):
        raise typer.Exit(FAILURE_EXIT_CODE)
