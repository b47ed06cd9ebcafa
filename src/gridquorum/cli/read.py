"""`gridquorum read`: prints verified prices, schedules, blocks and own entries."""

import sys
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from gridquorum.cli.district import (
    DistrictPath,
    Fingerprint,
    KeyPath,
    ReplicaAddress,
    SiteId,
    create_reader,
    find_feeder,
    load_credentials,
    run_reads,
)
from gridquorum.config.csv_files import write_csv
from gridquorum.protocol.errors import InputError, ServiceError

if TYPE_CHECKING:
    from gridquorum.client import Reader, Verified
    from gridquorum.protocol.members import Members


def run_read(
    subject: Annotated[
        Literal["prices", "schedule", "block", "entries"],
        typer.Argument(
            help="The prices or schedule in force as CSV; a block or the key's own entries as JSON."
        ),
    ],
    district_path: DistrictPath,
    key_path: KeyPath = None,
    site_id: SiteId = None,
    height: Annotated[int | None, typer.Option(min=1, max=1 << 59, help="By default the latest.")] = None,
    validator: Annotated[int | None, typer.Option(min=0, help="Ask only this validator.")] = None,
    proof_path: Annotated[
        Path | None, typer.Option("--proof-file", help="Save the height's proof, for `audit --compare`.")
    ] = None,
    feeder_name: Annotated[
        str | None, typer.Option("--feeder", help="Print the prices of this feeder.")
    ] = None,
    fingerprint: Fingerprint = None,
    replica: ReplicaAddress = None,
) -> None:
    """Read from the ledger, and verify the answer against the genesis."""
    from gridquorum.audit.formatting import format_block
    from gridquorum.audit.proof_file import write_proof_file
    from gridquorum.client.verifying_reader import describe_source
    from gridquorum.config.times import format_offset_time
    from gridquorum.protocol.rules import RULES_VERSION, describe_rules

    if feeder_name is not None and subject != "prices":
        raise InputError("--feeder applies only to `read prices`")
    credentials = load_credentials(district_path, fingerprint, key_path, site_id)
    reader = create_reader(district_path, credentials, replica)
    methods: dict[str, Callable[[int | None, int | None], Awaitable[Verified[Any]]]] = {
        "block": reader.read_block,
        "entries": reader.read_own_entries,
    }

    async def read_subject() -> "Verified[Any]":
        try:
            await _read_members(reader, validator)
            read_table = reader.read_schedule_summary if subject == "prices" else reader.read_schedule
            result = await methods.get(subject, read_table)(height, validator)
        except ValueError as error:
            raise InputError(f"--validator {validator} is not an available validator's index") from error
        if reader.members.is_outdated(result.proof.header.outcome.roster):
            await reader.read_members(result.height, validator)
        return result

    result = run_reads(reader, read_subject())
    header = result.proof.header
    time = format_offset_time(header.context.time_ms)
    typer.echo(
        f"Verified at height {result.height} ({time}), from {describe_source(result.validator)}", err=True
    )
    if header.rules_version < RULES_VERSION:
        typer.echo(f"Executing this height again needs {describe_rules(header.rules_version)}", err=True)
    if proof_path is not None:
        write_proof_file(proof_path, result.proof, result.result.handovers)
    if subject in methods:
        entries = dict(enumerate(result.value.entries)) if subject == "block" else result.value
        typer.echo(format_block(header, entries))
    elif result.value is None:
        raise ServiceError(f"no schedule has been published up to height {result.height}")
    else:
        write_csv(sys.stdout, _create_table(subject, reader.members, result, feeder_name))


async def _read_members(reader: "Reader", validator: int | None) -> None:
    """If `validator` fails, it may be a successor, to which only another one's handovers lead."""
    from gridquorum.client import ReadError

    try:
        await reader.read_members(None, validator)
    except ReadError:
        if validator is None:
            raise
        await reader.read_members()


def _create_table(
    subject: str, members: "Members", result: "Verified[Any]", feeder_name: str | None
) -> Iterator[Sequence[str]]:
    from msgspec.structs import replace

    from gridquorum.audit.formatting import escape_cell
    from gridquorum.client import Schedule
    from gridquorum.config.times import format_offset_time
    from gridquorum.protocol.units import HORIZON, INTERVAL_MS
    from gridquorum.simulation.launcher.output import PRICES, SCHEDULES, create_schedule_tables

    schedule = Schedule(result.value, ()) if subject == "prices" else result.value
    summary = schedule.summary
    if feeder_name is not None:
        prices = summary.compute_feeder_prices(members.feeder_parents).get(
            find_feeder(members, feeder_name), summary.prices
        )
        schedule = schedule._replace(summary=replace(summary, prices=prices))
    first_interval = summary.first_interval
    starts = [format_offset_time((first_interval + column) * INTERVAL_MS) for column in range(HORIZON)]
    site_ids = [escape_cell(card.site_id) for card in members.sites]
    tables = create_schedule_tables(schedule, site_ids, starts, members.genesis.parameters.account_unit)
    return tables[PRICES if subject == "prices" else SCHEDULES]
