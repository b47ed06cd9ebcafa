"""`gridquorum validator`: initialize, run and query one validator."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.cli import validator_disk
from gridquorum.cli.district import load_credentials, read_members
from gridquorum.cli.services import ConfigPath, LogFormat, LogFormatOption, run_service
from gridquorum.cli.status import JsonOption, WaitOption, describe_health, report_status
from gridquorum.health.problems import ProblemCode
from gridquorum.protocol.errors import InputError, ServiceError

if TYPE_CHECKING:
    from gridquorum.protocol.members import Members
    from gridquorum.protocol.proofs import Proof
    from gridquorum.validator.hosting.health import Health

app = typer.Typer(help="Run one validator of a district.", no_args_is_help=True)
app.add_typer(validator_disk.app)


@app.command("init")
def run_init(
    config_path: ConfigPath,
    owner_key_path: Annotated[
        Path | None,
        typer.Option("--owner-key", help="For a successor, which reads its seat from the ledger."),
    ] = None,
    is_seat_only: Annotated[
        bool, typer.Option("--seat-only", help="For a successor that has run before, and so may have voted.")
    ] = False,
) -> None:
    """Create the data directory, once per signing key. After a lost disk, use `run` alone."""
    from gridquorum.config.durable_files import PRIVATE_MODE, create_file
    from gridquorum.config.genesis_file import format_fingerprint
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import initialize_validator

    if is_seat_only and owner_key_path is None:
        raise InputError("--seat-only needs --owner-key; a founder has its seat, and uses `validator run`")
    members, handovers = _read_seat(config_path, owner_key_path) if owner_key_path else (None, ())
    setup = load_validator_setup(config_path, members)
    if members is not None and (is_seat_only or not setup.may_be_new) and not setup.marker_path.exists():
        # With a marker, nothing declares that it has never voted.
        create_file(setup.marker_path, b"", PRIVATE_MODE)
    is_new = initialize_validator(setup, has_read_seat=members is not None, handovers=handovers)
    name, district = setup.card.name, format_fingerprint(setup.genesis.fingerprint)
    if is_new:
        typer.echo(f"Initialized {setup.data_directory} for {name} of district {district}")
    else:
        typer.echo(f"Stored the seat of {name} in {setup.marker_path}; back that up, and use `validator run`")


def _read_seat(config_path: Path, owner_key_path: Path) -> "tuple[Members, tuple[Proof, ...]]":
    """If no founder admits clients, as during a joint recovery, the members have only the handovers."""
    import asyncio

    from gridquorum.protocol.changes import AppliedChange
    from gridquorum.protocol.members import Members
    from gridquorum.validator.hosting.config import read_tls_key
    from gridquorum.validator.hosting.handover_exchange import fetch_handovers

    credentials, tls_key = load_credentials(config_path, None, owner_key_path), read_tls_key(config_path)
    members: Members | InputError | ServiceError
    try:
        members = read_members(config_path, credentials)
    except (InputError, ServiceError) as error:
        members = error
    # After the read, so that they are at least as recent.
    handovers = asyncio.run(fetch_handovers(credentials.genesis, credentials.read_handovers(), tls_key))
    if isinstance(members, Members):
        return members, handovers
    changes = (
        AppliedChange(header.context.height, header.context.time_ms, header.outcome.handover)
        for header in (proof.header for proof in handovers)
        if header.outcome.handover
    )
    known = Members(credentials.genesis, changes)
    # The proofs may all come from the handover file, and predate this seat.
    if not handovers or all(card.tls_key != tls_key.public_key for card in known.validators):
        raise members
    return known, handovers


@app.command("run")
def run_run(config_path: ConfigPath, log_format: LogFormatOption = LogFormat.TEXT) -> None:
    """Run until SIGTERM or SIGINT."""
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import run_validator

    async def load_and_run() -> None:
        await run_validator(load_validator_setup(config_path))

    run_service(load_and_run(), log_format)


@app.command("recover")
def run_recover(
    config_path: ConfigPath,
    height: Annotated[
        int, typer.Option(min=0, help="Of the last surviving block, as `loss_possible` names it.")
    ],
) -> None:
    """Agree to resume the ledger from a height, which discards any later block. For `loss_possible` only."""
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import accept_recovery

    accept_recovery(load_validator_setup(config_path).data_directory, height)
    typer.echo(f"Accepted height {height:,}; `validator status` names the validators that are still awaited")


@app.command("upgrade")
def run_upgrade(
    config_path: ConfigPath,
    earlier_directory: Annotated[
        Path, typer.Option("--from", help="The earlier release's virtual environment.")
    ],
) -> None:
    """Prepare a validator for this release, and rehearse the migration. The earlier one may keep running."""
    from gridquorum.config.installation import inspect_installation
    from gridquorum.protocol.rules import FIRST_RULES_VERSION, RULES_VERSION, describe_rules
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import explain_storage_errors
    from gridquorum.validator.upgrades.preparation import prepare_upgrade

    setup, rules = load_validator_setup(config_path), describe_rules(RULES_VERSION)
    with explain_storage_errors(setup.data_directory):
        height = prepare_upgrade(setup.data_directory, setup.genesis, earlier_directory)
    if height is None:
        typer.echo(f"The ledger is past the upgrade to {rules}; nothing to do")
        return
    typer.echo(f"The state at height {height} migrates to {rules}; the ledger is unchanged")
    if inspect_installation(earlier_directory).rules_version == FIRST_RULES_VERSION:
        typer.echo("At the agreed time, restart the validator with this release")
    else:
        typer.echo("The validator starts this release by itself when the approved upgrade takes effect")


@app.command("status")
def run_status(config_path: ConfigPath, wait_s: WaitOption = 0, is_json: JsonOption = False) -> None:
    """Ask the validator on this machine. Exit 0 if it is healthy, or 1 with each problem and its remedy."""
    from gridquorum.validator.hosting.config import load_validator_setup
    from gridquorum.validator.hosting.service import query_health

    directory = load_validator_setup(config_path).data_directory
    report_status(lambda: query_health(directory), _describe_status, wait_s, is_json)


def _describe_status(health: "Health") -> Iterator[str]:
    yield (
        f"{health.name}: {describe_health(health)}, height {health.height:,}, "
        f"leader {health.leader}, schedule of solve {health.schedule_solve or 'none'}"
    )
    yield f"Unreachable validators: {', '.join(health.unreachable_validators) or 'none'}"
    if health.missing_block_count and ProblemCode.CATCHING_UP not in health.problems:
        yield (
            f"Lacks {health.missing_block_count:,} old blocks that no reachable validator serves; "
            "`validator restore-segments` brings them back from other storage"
        )
    if health.duplicated_validators:
        yield f"Validators that run twice: {', '.join(health.duplicated_validators)}"
