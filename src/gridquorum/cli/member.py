"""`gridquorum member`: approve and list changes of membership."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final, Literal

import typer

from gridquorum.cli import proposals
from gridquorum.cli.district import (
    DistrictPath,
    Fingerprint,
    KeyPath,
    load_credentials,
    load_members,
    read_members,
)
from gridquorum.cli.registers import ClosingRegisters, OpeningRegisters, check_registers
from gridquorum.cli.submission import RejectedEntryError, submit_payload
from gridquorum.cli.times import get_time_ms, parse_past_time_ms
from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.protocol.members import Members

_APPROVAL_CAUSES: Final = {
    "WRONG_KEY": "an approval needs a validator's owner key",
    "OUT_OF_BOUNDS": "the proposal has expired, or its expiry is too far ahead",
    "RATE_LIMITED": "this owner has approved too many proposals that are still open",
    "INVALID_CHANGE": (
        "the change has been applied, no longer fits the members, conflicts with another approved change, "
        "or reuses a meter's key; if a meter exchange has claimed the joining meter's key, first approve "
        "with that key"
    ),
}
_SERVICE_CAUSES: Final = {
    "WRONG_KEY": (
        "--key is not an owner's of the meter or of a validator, or the card's key was used before; "
        "a site that has left can only record --closing-wh"
    ),
    "REPLAY": "this record has already taken effect, or another for this meter just has",
    "OUT_OF_BOUNDS": (
        "only a quorum can exceed the approved rating, or --time is in the future; a record with registers "
        "also needs a time in a day that is not final, and with the same key, after the last saved reading"
    ),
    "INVALID_CHANGE": (
        "another meter has the card's serial, so only the validators' owners can install it, "
        "or a record with other registers has just taken effect"
    ),
    "IMPLAUSIBLE_REGISTER": (
        "the meter's saved readings cannot lead to --closing-wh; give all four registers in Wh and with "
        "every digit, or leave the option out"
    ),
}
_REPEATED_SERVICE_CAUSES: Final = _SERVICE_CAUSES | {
    "INVALID_CHANGE": (
        "the record with this card and time has taken effect with other registers, which stand. Settle the "
        "difference with `member propose adjustment`. If the meter's readings are rejected, also sign a "
        "record with a later --time and the --opening-wh of that time"
    )
}

app = typer.Typer(help="Change a running district's members, terms and release.", no_args_is_help=True)
app.add_typer(proposals.app, name="propose")


@app.command("list")
def run_list(district_path: DistrictPath, key_path: KeyPath = None, fingerprint: Fingerprint = None) -> None:
    """List the current members and all changes, verified against the genesis."""
    from gridquorum.cli.member_text import describe_members

    typer.echo("\n".join(describe_members(load_members(district_path, fingerprint, key_path))))


@app.command("key")
def run_key(
    path: Annotated[Path, typer.Argument(help="The key file to create.")],
    role: Annotated[Literal["owner", "bidding", "auditor"], typer.Option()],
) -> None:
    """Make the successor of a key, and print its public half for `propose revoke --new-key`."""
    from gridquorum.config.genesis_file import format_fingerprint
    from gridquorum.config.key_files import KeyRole, write_key_file
    from gridquorum.protocol.keys import SigningKey

    key = SigningKey.generate()
    write_key_file(path, key, KeyRole(role))
    typer.echo(key.public_key.hex())
    typer.echo(f"Approvers will see this key as {format_fingerprint(key.public_key)}", err=True)


@app.command("approve")
def run_approve(
    district_path: DistrictPath,
    proposal_path: Annotated[Path, typer.Argument(metavar="PROPOSAL")],
    key_path: Annotated[Path, typer.Option("--key", help="A validator's owner key.")],
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
    fingerprint: Fingerprint = None,
) -> None:
    """Show a proposal, and sign a validator owner's approval. A quorum of approvals applies it."""
    from gridquorum.cli.member_text import describe_proposal
    from gridquorum.config.proposal_file import read_proposal_file
    from gridquorum.protocol.change_rules import find_change_error
    from gridquorum.protocol.payloads import ProposalApproval

    credentials = load_credentials(district_path, fingerprint, key_path)
    proposal = read_proposal_file(proposal_path, credentials.genesis.fingerprint)
    members = read_members(district_path, credentials)
    if any(applied.change == proposal.change for applied in members.changes):
        typer.echo("The change has been applied already")
        return
    if error := find_change_error(members, proposal.change, members.exchanged_keys):
        raise InputError(f"{proposal_path}: {error}")
    proposals.check_reachability(credentials, members, proposal.change)
    typer.echo(describe_proposal(members, proposal))
    if not is_confirmed:
        typer.confirm("Approve it? An approval cannot be withdrawn", abort=True)
    header = submit_payload(
        district_path, credentials, ProposalApproval(get_time_ms(), proposal), _APPROVAL_CAUSES
    ).header
    typer.echo(
        f"The approval is saved at height {header.context.height}; `member list` shows applied changes"
    )


@app.command("exchange-meter")
def run_exchange_meter(
    district_path: DistrictPath,
    serial: Annotated[str, typer.Option(help="Of the installed meter, as `member list` prints it.")],
    timestamp: Annotated[str, typer.Option("--time", help="Of the exchange: ISO 8601 with an offset.")],
    key_path: Annotated[Path, typer.Option("--key", help="A site's, feeder's or validator's owner key.")],
    card_path: Annotated[
        Path | None, typer.Option("--meter-card", help="The new meter's; by default the installed one's.")
    ] = None,
    closing_wh: ClosingRegisters = None,
    opening_wh: OpeningRegisters = None,
    holder: Annotated[
        str | None, typer.Option(help="The meter's site or feeder, if several meters have the serial.")
    ] = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Sign a meter's exchange or rebase. The site's and the feeder's owner, or a quorum, sign equal ones."""
    from gridquorum.config.cards import read_meter_card
    from gridquorum.protocol.cases import MeteredService, MeterService
    from gridquorum.protocol.changes import TimedMeterExchange

    check_registers("--closing-wh", closing_wh)
    check_registers("--opening-wh", opening_wh)
    card, time_ms = card_path and read_meter_card(card_path), parse_past_time_ms(timestamp)
    credentials = load_credentials(district_path, fingerprint, key_path)
    members = read_members(district_path, credentials)
    number = _find_meter_number(members, serial, holder)
    card = card or members.list_meters()[members.get_meter_index(number)]
    _check_metered_time(members, number, time_ms)
    exchanges = (item.change for item in members.changes if isinstance(item.change, TimedMeterExchange))
    applied = [item for item in exchanges if (item.meter, item.card, item.time_ms) == (number, card, time_ms)]
    if applied and not (closing_wh or opening_wh):
        typer.echo("The record has already taken effect")
        return
    # The roster has no registers. With the applied record's count, the ledger only compares them.
    service_count = applied[-1].service_count - 1 if applied else members.service_counts.get(number, 0)
    # The clock orders one owner's records, so that the latest counts.
    service = MeterService(get_time_ms(), number, service_count, card, time_ms)
    if closing_wh or opening_wh:
        service = MeteredService(
            service.sequence, number, service_count, card, time_ms, closing_wh, opening_wh
        )
    causes = _REPEATED_SERVICE_CAUSES if applied else _SERVICE_CAUSES
    try:
        header = submit_payload(district_path, credentials, service, causes).header
    except RejectedEntryError as error:
        if not (applied and error.reason_name == "REPLAY"):
            raise
        typer.echo("The record has already taken effect")
        return
    typer.echo(f"The record is saved at height {header.context.height}; `member list` shows applied changes")


def _check_metered_time(members: "Members", number: int, time_ms: int) -> None:
    from gridquorum.config.times import format_time
    from gridquorum.protocol.units import INTERVAL_MS

    end_interval = members.unmetered_intervals.get(members.get_meter_index(number))
    if end_interval is not None and time_ms > (end_ms := end_interval * INTERVAL_MS):
        raise InputError(f"the site has left, so --time must be {format_time(end_ms)} or earlier")


def _find_meter_number(members: "Members", serial: str, holder: str | None) -> int:
    """A site that has left may have passed its meter on, so it counts only if no other has the serial."""
    from gridquorum.config.validation import suggest_name

    meters = members.list_meters()
    holders = [*(card.site_id for card in members.sites), *(card.feeder for card in members.feeders)]
    number_by_index = {members.get_meter_index(number): number for number in range(len(meters))}
    indexes = [i for i in number_by_index if meters[i].serial == serial and holder in (None, holders[i])]
    indexes = [index for index in indexes if index not in members.final_intervals] or indexes
    if not indexes:
        hint = f" of {holder!r}" if holder else suggest_name(serial, (meter.serial for meter in meters))
        raise InputError(f"--serial {serial!r} names no installed meter{hint}")
    if len(indexes) > 1:
        names = " and ".join(repr(holders[index]) for index in indexes)
        raise InputError(f"--serial {serial!r} names the meters of {names}; pass one of those as --holder")
    return number_by_index[indexes[0]]
