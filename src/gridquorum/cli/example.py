"""`gridquorum example`: copy an example out of the installed package."""

from pathlib import Path
from typing import Annotated, Final

import typer

from gridquorum.protocol.errors import InputError

EXAMPLES_DIRECTORY: Final = Path(__file__).parents[1] / "examples"


def run_example(
    name: Annotated[str, typer.Argument(help="business-park or energy-hub.")],
    directory: Annotated[Path, typer.Argument(help="A new or empty directory.")],
) -> None:
    """Copy a tutorial's scenario and configs. Existing files are never overwritten."""
    names = sorted(path.name for path in EXAMPLES_DIRECTORY.iterdir())
    if name not in names:
        raise InputError(f"unknown example {name!r}; expected one of {', '.join(names)}")
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty; pass a new or empty directory")
    # `copytree` would copy the modes too, and a read-only installation would give a read-only copy.
    source_directory = EXAMPLES_DIRECTORY / name
    for source in filter(Path.is_file, source_directory.rglob("*")):
        destination = directory / source.relative_to(source_directory)
        destination.parent.mkdir(parents=True, exist_ok=True)
        destination.write_bytes(source.read_bytes())
    typer.echo(f"Copied the example {name} to {directory}")
