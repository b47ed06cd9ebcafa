"""Options and helpers that the commands on an existing district share."""

import datetime
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.protocol.genesis import Genesis

FAILURE_EXIT_CODE = 1

Fingerprint = Annotated[
    str | None, typer.Option(metavar="HEX", help="The district's fingerprint, which the genesis must have.")
]


def load_genesis(path: Path, fingerprint: str | None) -> "Genesis":
    from gridquorum.protocol.genesis import Genesis
    from gridquorum.storage.record_files import read_record_file

    genesis = read_record_file(path, Genesis)
    check_fingerprint(genesis, fingerprint)
    return genesis


def check_fingerprint(genesis: "Genesis", fingerprint: str | None) -> None:
    actual = genesis.fingerprint.hex()
    if fingerprint is not None and "".join(fingerprint.lower().replace(":", "").split()) != actual:
        raise InputError(f"the genesis has fingerprint {actual}, but --fingerprint is {fingerprint}")


def format_time(time_ms: int) -> str:
    return datetime.datetime.fromtimestamp(time_ms // 1000, datetime.UTC).isoformat()


@contextmanager
def show_progress(description: str) -> Iterator[Callable[[float], None]]:
    """Yield a callback for the share that is done. The bar has no thread, so the caller may fork."""
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    with Progress(
        console=console, auto_refresh=False, transient=True, disable=not console.is_terminal
    ) as bar:
        task = bar.add_task(description, total=1)
        yield lambda share: bar.update(task, completed=share, refresh=True)
