"""`gridquorum member propose`: write the proposal file of a change of membership."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import typer

from gridquorum.cli.district import DistrictPath, Fingerprint, KeyPath, find_site, load_members
from gridquorum.cli.times import get_time_ms
from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.protocol.changes import ProposedChange
    from gridquorum.protocol.members import Members

# Within the market's limit, also if the author's clock is ahead.
PROPOSAL_DAYS: Final = 14

app = typer.Typer(help="Write a proposal file for the validators' owners.", no_args_is_help=True)

OutputPath = Annotated[Path, typer.Option("--output", help="The proposal file to write.")]


@app.command("join")
def run_join(
    district_path: DistrictPath,
    card_path: Annotated[Path, typer.Option("--card", help="From `gridquorum card site`.")],
    output_path: OutputPath,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose that a site joins."""
    from gridquorum.config.cards import read_card_of_type
    from gridquorum.protocol.changes import SiteJoin
    from gridquorum.protocol.genesis import SiteCard

    card = read_card_of_type(card_path, SiteCard)
    _write_proposal(load_members(district_path, fingerprint, key_path), SiteJoin(card), output_path)


@app.command("leave")
def run_leave(
    district_path: DistrictPath,
    site_id: Annotated[str, typer.Option("--site")],
    output_path: OutputPath,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose that a site leaves."""
    from gridquorum.protocol.changes import SiteExit

    members = load_members(district_path, fingerprint, key_path)
    _write_proposal(members, SiteExit(find_site(members.sites, site_id)), output_path)


@app.command("replace-validator")
def run_replace_validator(
    district_path: DistrictPath,
    name: Annotated[str, typer.Option("--validator", help="The name of the one that leaves.")],
    card_path: Annotated[Path, typer.Option("--card", help="The successor's, from `card validator`.")],
    output_path: OutputPath,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose to give a validator's seat to a successor, which starts a new epoch."""
    from gridquorum.config.cards import read_card_of_type
    from gridquorum.config.validation import suggest_name
    from gridquorum.protocol.changes import SeatReplacement
    from gridquorum.protocol.genesis import ValidatorCard

    card = read_card_of_type(card_path, ValidatorCard)
    members = load_members(district_path, fingerprint, key_path)
    names = [validator.name for validator in members.validators]
    if name not in names:
        raise InputError(f"the district has no validator {name!r}{suggest_name(name, names)}")
    seat = names.index(name)
    _write_proposal(members, SeatReplacement(seat, members.validators[seat].signing_key, card), output_path)


@app.command("revoke")
def run_revoke(
    district_path: DistrictPath,
    revoked: Annotated[str, typer.Option("--revoked-key", help="As `member list` prints it.")],
    output_path: OutputPath,
    successor: Annotated[str | None, typer.Option("--new-key", help="As `member key` prints it.")] = None,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose to revoke an owner, bidding or auditor key."""
    from gridquorum.config.genesis_file import matches_fingerprint
    from gridquorum.protocol.changes import KeyReplacement
    from gridquorum.protocol.encoding import PublicKey, decode, encode
    from gridquorum.protocol.errors import DecodeError

    try:
        new_key = None if successor is None else decode(encode(bytes.fromhex(successor)), PublicKey)
    except (ValueError, DecodeError):
        raise InputError(f"--new-key is {successor!r}; expected 64 hexadecimal digits") from None
    members = load_members(district_path, fingerprint, key_path)
    keys = [key for key in members.replaceable_keys if matches_fingerprint(key, revoked)]
    if not keys:
        raise InputError(f"--revoked-key {revoked} is no current owner, bidding or auditor key")
    _write_proposal(members, KeyReplacement(keys[0], new_key), output_path)


def _write_proposal(members: "Members", change: "ProposedChange", path: Path) -> None:
    from gridquorum.cli.member_text import describe_proposal
    from gridquorum.config.proposal_file import write_proposal_file
    from gridquorum.protocol.change_rules import find_change_error
    from gridquorum.protocol.changes import Proposal
    from gridquorum.protocol.units import DAY_MS

    if error := find_change_error(members, change):
        raise InputError(error)
    proposal = Proposal(change, get_time_ms() + PROPOSAL_DAYS * DAY_MS)
    write_proposal_file(path, members.genesis.fingerprint, proposal)
    typer.echo(f"{describe_proposal(members, proposal)}\nSend {path} to the validators' owners.")
