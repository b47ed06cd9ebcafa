"""`gridquorum genesis`: assemble the founders' cards, and check the result."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.protocol.genesis import Genesis

app = typer.Typer(help="Assemble and inspect a district's genesis file.", no_args_is_help=True)


@app.command("create")
def run_create(
    charter_path: Annotated[Path, typer.Argument(metavar="CHARTER", help="The name, start and parameters.")],
    card_paths: Annotated[list[Path], typer.Argument(metavar="CARDS...", help="Files or directories.")],
    output_path: Annotated[Path, typer.Option("--output")] = Path("genesis.json"),
) -> None:
    """Assemble the genesis. The same charter and cards give the same file, in any order."""
    from gridquorum.config.assembly import assemble_genesis, read_cards
    from gridquorum.config.charter import read_charter
    from gridquorum.config.genesis_file import read_genesis_file, write_genesis_file
    from gridquorum.protocol.stored_parameters import RETIRED_DEFAULTS

    charter = read_charter(charter_path)
    for name in sorted(charter.parameter_values.keys() & RETIRED_DEFAULTS):
        typer.echo(f"{charter_path}: `{name}` has no effect in this release", err=True)
    genesis = assemble_genesis(charter, read_cards(card_paths))
    if output_path.exists() and read_genesis_file(output_path).fingerprint != genesis.fingerprint:
        raise InputError(f"{output_path}: holds a different genesis; remove it or pass another --output")
    write_genesis_file(output_path, genesis)
    _print_summary(genesis)


@app.command("show")
def run_show(path: Annotated[Path, typer.Argument(metavar="GENESIS")]) -> None:
    """Check every card in a genesis, and list its members, parameters and fingerprint."""
    from gridquorum.cli.member_text import describe_members
    from gridquorum.config.assembly import check_founding_terms, check_genesis
    from gridquorum.config.genesis_file import read_genesis_file
    from gridquorum.config.parameter_table import format_parameters
    from gridquorum.protocol.members import Members
    from gridquorum.protocol.stored_parameters import flatten_table

    genesis = read_genesis_file(path)
    check_genesis(path, genesis)
    typer.echo("\n".join(describe_members(Members(genesis))))
    parameters = format_parameters(dict(flatten_table(genesis.parameters)))
    typer.echo(f"\n{parameters}\nViews per term: {genesis.term_length}")
    _print_summary(genesis)
    # Last, because the members of a district that already runs still need the fingerprint.
    check_founding_terms(path, genesis)


def _print_summary(genesis: "Genesis") -> None:
    from gridquorum.config.genesis_file import format_fingerprint
    from gridquorum.config.times import format_time
    from gridquorum.protocol.shared_limit import list_signed_cards
    from gridquorum.protocol.units import INTERVAL_MS
    from gridquorum.protocol.votes import Committee

    committee = Committee.from_genesis(genesis)
    typer.echo(
        f"District {genesis.name!r}, first plan at {format_time(genesis.first_interval * INTERVAL_MS)}\n"
        f"Validators: {committee.size}, of which {committee.max_faulty} may fail. "
        f"Sites: {len(list_signed_cards(genesis.sites))}. Feeders: {len(genesis.feeders)}. "
        f"Auditors: {len(genesis.auditor_keys)}.\n"
        f"Fingerprint: {format_fingerprint(genesis.fingerprint)}"
    )
