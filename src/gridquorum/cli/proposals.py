"""`gridquorum member propose`: write the proposal file of a change."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import typer

from gridquorum.cli.district import (
    DistrictPath,
    Fingerprint,
    KeyPath,
    find_feeder,
    find_site,
    load_credentials,
    load_members,
    read_members,
)
from gridquorum.cli.registers import OpeningRegisters, check_registers
from gridquorum.cli.times import get_time_ms, parse_past_time_ms, parse_time_ms
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import MAX_POWER_W

if TYPE_CHECKING:
    from gridquorum.config.client_config import Credentials
    from gridquorum.protocol.changes import ProposedChange
    from gridquorum.protocol.genesis import Bounds
    from gridquorum.protocol.members import Members
    from gridquorum.protocol.stored_parameters import ParameterValues

# Within the market's limit, also if the author's clock is ahead.
PROPOSAL_DAYS: Final = 14
MAX_POWER_KW: Final = MAX_POWER_W // 1000

app = typer.Typer(help="Write a proposal file for the validators' owners.", no_args_is_help=True)

OutputPath = Annotated[Path, typer.Option("--output", help="The proposal file to write.")]
LimitsOption = Annotated[
    tuple[float, float] | None, typer.Option(metavar="DRAW SUPPLY", help="The most that may flow in and out.")
]


@app.command("join")
def run_join(
    district_path: DistrictPath,
    card_path: Annotated[Path, typer.Option("--card", help="From `gridquorum card site`.")],
    output_path: OutputPath,
    timestamp: Annotated[
        str | None, typer.Option("--time", help="From when its energy is billed: ISO 8601 with an offset.")
    ] = None,
    opening_wh: OpeningRegisters = None,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose that a site joins. Without --time and --opening-wh, it is billed from the approval on."""
    from gridquorum.config.cards import read_card_of_type
    from gridquorum.protocol.changes import MeteredJoin, SiteJoin
    from gridquorum.protocol.genesis import SiteCard

    check_registers("--opening-wh", opening_wh)
    change = SiteJoin(read_card_of_type(card_path, SiteCard))
    if timestamp is not None and opening_wh is not None:
        change = MeteredJoin(change.card, parse_past_time_ms(timestamp), opening_wh)
    elif timestamp is not None or opening_wh is not None:
        raise InputError("--time and --opening-wh need each other")
    _write_proposal(load_members(district_path, fingerprint, key_path), change, output_path)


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
    credentials = load_credentials(district_path, fingerprint, key_path)
    members = read_members(district_path, credentials)
    names = [validator.name for validator in members.validators]
    if name not in names:
        raise InputError(f"the district has no validator {name!r}{suggest_name(name, names)}")
    seat = names.index(name)
    change = SeatReplacement(seat, members.validators[seat].signing_key, card)
    check_reachability(credentials, members, change)
    _write_proposal(members, change, output_path)


@app.command("revoke")
def run_revoke(
    district_path: DistrictPath,
    revoked: Annotated[str, typer.Option("--revoked-key", help="As `member list` prints it.")],
    output_path: OutputPath,
    successor: Annotated[str | None, typer.Option("--new-key", help="As `member key` prints it.")] = None,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose to revoke an owner, bidding or auditor key, or the meter key of a site that has left."""
    from gridquorum.config.genesis_file import matches_fingerprint
    from gridquorum.protocol.changes import KeyReplacement
    from gridquorum.protocol.encoding import PublicKey, decode, encode
    from gridquorum.protocol.errors import DecodeError

    try:
        new_key = None if successor is None else decode(encode(bytes.fromhex(successor)), PublicKey)
    except (ValueError, DecodeError):
        raise InputError(f"--new-key is {successor!r}; expected 64 hexadecimal digits") from None
    members = load_members(district_path, fingerprint, key_path)
    keys = [
        key
        for key in members.replaceable_keys | members.former_meter_keys
        if matches_fingerprint(key, revoked)
    ]
    if not keys:
        raise InputError(
            f"--revoked-key {revoked} is no current owner, bidding or auditor key, nor a leaver's meter key"
        )
    _write_proposal(members, KeyReplacement(keys[0], new_key), output_path)


@app.command("upgrade")
def run_upgrade(
    district_path: DistrictPath,
    installation: Annotated[Path, typer.Option("--release", help="The next release's virtual environment.")],
    output_path: OutputPath,
    start: Annotated[
        str | None, typer.Option("--start", help="Not before it: ISO 8601 with an offset.")
    ] = None,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose to go on with the next release. The ledger pauses until a quorum of validators runs it."""
    from gridquorum.config.installation import inspect_installation
    from gridquorum.protocol.changes import Upgrade
    from gridquorum.protocol.units import DAY_MS

    start_ms = 0 if start is None else parse_time_ms("--start", start)
    if start_ms > get_time_ms() + (PROPOSAL_DAYS - 1) * DAY_MS:
        raise InputError(f"--start is more than {PROPOSAL_DAYS - 1} days ahead, so the proposal would expire")
    release = inspect_installation(installation)
    upgrade = Upgrade(release.rules_version, release.name, max(start_ms, 0))
    _write_proposal(load_members(district_path, fingerprint, key_path), upgrade, output_path)


@app.command("parameters")
def run_parameters(
    district_path: DistrictPath,
    path: Annotated[Path, typer.Option("--file", help="TOML with a charter's `parameters` table.")],
    output_path: OutputPath,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose new values of market parameters. Those that the file omits stay as they are."""
    from gridquorum.config.parameter_table import read_parameter_file

    values, members = read_parameter_file(path), load_members(district_path, fingerprint, key_path)
    _write_parameter_proposal(members, values, output_path)


@app.command("shared-limit")
def run_shared_limit(
    district_path: DistrictPath,
    output_path: OutputPath,
    max_import_kw: Annotated[float | None, typer.Option(min=0, help="For all members together.")] = None,
    max_export_kw: Annotated[float | None, typer.Option(min=0, help="Likewise.")] = None,
    excess_price: Annotated[
        float | None, typer.Option(min=0, help="Per kWh beyond the limits. With 0, no plan passes them.")
    ] = None,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose new terms of the limit that the members share. Those that are omitted stay as they are."""
    import msgspec

    from gridquorum.config.shared_limit_table import SharedLimitTable

    members = load_members(district_path, fingerprint, key_path)
    if members.shared_limit_site is None:
        raise InputError("the district was not founded with a `shared_limit`")
    unit = members.parameters.account_unit
    terms = {
        "max_import_kw": max_import_kw,
        "max_export_kw": max_export_kw,
        "excess_price_per_kwh": excess_price,
    }
    current = msgspec.structs.asdict(SharedLimitTable.from_parameters(members.parameters))
    try:
        table = msgspec.convert(
            current | {key: item for key, item in terms.items() if item is not None}, SharedLimitTable
        )
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from error
    _write_parameter_proposal(members, table.convert_to_values(unit), output_path)


def _write_parameter_proposal(members: "Members", values: "ParameterValues", output_path: Path) -> None:
    from gridquorum.protocol.changes import ParameterChange
    from gridquorum.protocol.stored_parameters import flatten_table

    current = dict(flatten_table(members.parameters))
    changed = {name: value for name, value in sorted(values.items()) if value != current.get(name)}
    _write_proposal(members, ParameterChange(members.parameter_revision, changed), output_path)


@app.command("add-feeder")
def run_add_feeder(
    district_path: DistrictPath,
    card_path: Annotated[Path, typer.Option("--card", help="From `gridquorum card feeder`.")],
    output_path: OutputPath,
    parent_name: Annotated[str | None, typer.Option("--parent", help="The feeder above the new one.")] = None,
    child_names: Annotated[
        list[str] | None,
        typer.Option("--child", help="A feeder whose parent it becomes. Repeat it for each."),
    ] = None,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose a new feeder, which sites can then join, or a parent for existing ones."""
    from gridquorum.config.cards import read_card_of_type
    from gridquorum.protocol.changes import FeederAddition, FeederInsertion
    from gridquorum.protocol.genesis import FeederCard

    card = read_card_of_type(card_path, FeederCard)
    members = load_members(district_path, fingerprint, key_path)
    parent = None if parent_name is None else find_feeder(members, parent_name)
    children = tuple(sorted({find_feeder(members, name) for name in child_names or ()}))
    change = (
        FeederAddition(card) if parent is None and not children else FeederInsertion(card, parent, children)
    )
    _write_proposal(members, change, output_path)


@app.command("feeder-limits")
def run_feeder_limits(
    district_path: DistrictPath,
    name: Annotated[str, typer.Option("--feeder")],
    output_path: OutputPath,
    electricity_kw: LimitsOption = None,
    heat_kw: LimitsOption = None,
    firm_electricity_kw: LimitsOption = None,
    firm_heat_kw: LimitsOption = None,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose a feeder's limits, and the firm ones below which its owner cannot restrict it.

    A market without the first option has no limits. Without the second, its owner cannot restrict it.
    """
    from gridquorum.protocol.changes import FeederLimits

    bounds = (convert_limits("--electricity-kw", electricity_kw), convert_limits("--heat-kw", heat_kw))
    firm_bounds = (
        convert_limits("--firm-electricity-kw", firm_electricity_kw),
        convert_limits("--firm-heat-kw", firm_heat_kw),
    )
    members = load_members(district_path, fingerprint, key_path)
    feeder = find_feeder(members, name)
    revision = len(members.feeder_limits.get(feeder, ()))
    _write_proposal(members, FeederLimits(feeder, revision, bounds, firm_bounds), output_path)


@app.command("raise-limit")
def run_raise_limit(
    district_path: DistrictPath,
    card_path: Annotated[Path, typer.Option("--card", help="The site's new one, from `card site`.")],
    output_path: OutputPath,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose higher connection limits for a site."""
    from gridquorum.config.cards import read_card_of_type
    from gridquorum.protocol.changes import ConnectionIncrease
    from gridquorum.protocol.genesis import SiteCard

    card = read_card_of_type(card_path, SiteCard)
    _write_proposal(load_members(district_path, fingerprint, key_path), ConnectionIncrease(card), output_path)


@app.command("replace-grid")
def run_replace_grid(
    district_path: DistrictPath,
    card_path: Annotated[Path, typer.Option("--card", help="The successor's, from `card site`.")],
    output_path: OutputPath,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose that a new site takes over the grid connection, and that the present one leaves."""
    from gridquorum.config.cards import read_card_of_type
    from gridquorum.protocol.changes import GridReplacement
    from gridquorum.protocol.genesis import SiteCard

    card = read_card_of_type(card_path, SiteCard)
    _write_proposal(load_members(district_path, fingerprint, key_path), GridReplacement(card), output_path)


@app.command("adjustment")
def run_adjustment(
    district_path: DistrictPath,
    paying: Annotated[
        list[str], typer.Option("--pays", metavar="SITE=AMOUNT", help="Repeat it for each site.")
    ],
    receiving: Annotated[list[str], typer.Option("--receives", metavar="SITE=AMOUNT", help="Likewise.")],
    reason: Annotated[str, typer.Option(help="All members can read it. No two adjustments have the same.")],
    output_path: OutputPath,
    key_path: KeyPath = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Propose transfers between sites that amend earlier bills."""
    from gridquorum.cli.payments import parse_payment
    from gridquorum.protocol.changes import MAX_REASON_LENGTH, Adjustment, Transfer
    from gridquorum.protocol.payments import MAX_PAYMENT_COUNT

    if len(paying) + len(receiving) > MAX_PAYMENT_COUNT or len(reason) > MAX_REASON_LENGTH:
        raise InputError(
            f"an adjustment has at most {MAX_PAYMENT_COUNT} sites, "
            f"and a --reason of at most {MAX_REASON_LENGTH} characters"
        )
    members = load_members(district_path, fingerprint, key_path)
    payments = [parse_payment(members, "--pays", text, 1) for text in paying]
    payments += [parse_payment(members, "--receives", text, -1) for text in receiving]
    transfers = tuple(Transfer(item.site, item.amount_micros) for item in payments)
    _write_proposal(members, Adjustment(transfers, reason), output_path)


@app.command("earlier-defaults")
def run_earlier_defaults(
    directory: Annotated[
        Path, typer.Argument(help="A validator's data, with all heights since the founding.")
    ],
    genesis_path: Annotated[Path, typer.Option("--genesis", help="The genesis file.")],
    fingerprint: Annotated[
        str, typer.Option(help="The district's, from a source other than that validator.")
    ],
    output_directory: Annotated[Path, typer.Option(help="Where to write the proposal files.")],
) -> None:
    """Propose the adjustments that give defaults under release 0.2.0 the shares which its bills show."""
    from gridquorum.audit import earlier_defaults
    from gridquorum.audit.findings import FaultError
    from gridquorum.audit.ledger_copy import LedgerCopy
    from gridquorum.config.genesis_file import read_genesis_file

    genesis = read_genesis_file(genesis_path, fingerprint)
    try:
        copy = LedgerCopy(directory, genesis.fingerprint)
        members = earlier_defaults.read_members(genesis, copy)
        adjustments = earlier_defaults.list_adjustments(members, earlier_defaults.iterate_bills(copy))
    except FaultError as error:
        raise InputError(f"{directory}: height {error.fault.height}: {error}") from error
    if not adjustments:
        typer.echo(f"No adjustment is due at height {copy.height}")
    for number, adjustment in enumerate(adjustments, 1):
        _write_proposal(members, adjustment, output_directory / f"earlier-defaults-{number}.proposal")


def convert_limits(option: str, limits_kw: tuple[float, float] | None) -> "Bounds | None":
    from gridquorum.protocol.genesis import Bounds

    if limits_kw is None:
        return None
    if not all(0 <= limit_kw <= MAX_POWER_KW for limit_kw in limits_kw):
        raise InputError(f"{option} needs two numbers from 0 to {MAX_POWER_KW:,}")
    return Bounds(*(round(1000 * limit_kw) for limit_kw in limits_kw))


def check_reachability(credentials: "Credentials", members: "Members", change: "ProposedChange") -> None:
    """Refuse a `change` after which no validator that the files of `credentials` name would have a seat."""
    from gridquorum.protocol.changes import SeatReplacement
    from gridquorum.protocol.epochs import Epochs

    known = Epochs.from_genesis(credentials.genesis).follow_handovers(credentials.read_handovers()).committee
    cards = enumerate(zip(known.cards, members.validators, strict=True))
    known_seats = [seat for seat, (card, holder) in cards if card.tls_key == holder.tls_key]
    if isinstance(change, SeatReplacement) and known_seats == [change.seat]:
        raise InputError(
            f"validator {members.validators[change.seat].name!r} is the last founder, or the last validator "
            "in the handover file, with a seat; first give every party a new file from `gridquorum "
            "validator export-handovers`, or its commands and restarted services cannot connect"
        )


def _write_proposal(members: "Members", change: "ProposedChange", path: Path) -> None:
    from gridquorum.cli.member_text import describe_proposal
    from gridquorum.config.proposal_file import write_proposal_file
    from gridquorum.protocol.change_rules import find_change_error
    from gridquorum.protocol.changes import Proposal
    from gridquorum.protocol.units import DAY_MS

    if error := find_change_error(members, change, members.exchanged_keys):
        raise InputError(error)
    proposal = Proposal(change, get_time_ms() + PROPOSAL_DAYS * DAY_MS)
    write_proposal_file(path, members.genesis.fingerprint, proposal)
    typer.echo(f"{describe_proposal(members, proposal)}\nSend {path} to the validators' owners.")
