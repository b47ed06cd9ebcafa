"""What the `status` commands share."""

import time
from collections.abc import Callable, Iterable, Mapping
from typing import Annotated, Protocol, TypeVar

import typer

from gridquorum.cli.services import FAILURE_EXIT_CODE
from gridquorum.protocol.errors import ServiceError

POLL_S = 0.2

WaitOption = Annotated[float, typer.Option("--wait", help="Seconds to wait for it to be healthy.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object.")]


class Status(Protocol):
    @property
    def problems(self) -> Mapping[str, str]: ...


StatusT = TypeVar("StatusT", bound=Status)


def report_status(
    query: Callable[[], StatusT], describe: Callable[[StatusT], Iterable[str]], wait_s: float, is_json: bool
) -> None:
    """Print the status, and exit 1 if it still has a problem after `wait_s`."""
    import msgspec

    deadline_s = time.monotonic() + wait_s
    while True:
        is_last_attempt = time.monotonic() >= deadline_s
        try:
            status = query()
            if not status.problems or is_last_attempt:
                break
        except ServiceError:
            if is_last_attempt:
                raise
        time.sleep(POLL_S)
    if is_json:
        typer.echo(msgspec.json.encode(status))
    else:
        typer.echo("\n".join([*describe(status), *map(": ".join, status.problems.items())]))
    raise typer.Exit(FAILURE_EXIT_CODE if status.problems else 0)


def describe_health(status: Status) -> str:
    return "unhealthy" if status.problems else "healthy"
