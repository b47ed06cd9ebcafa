"""`gridquorum card` and `gridquorum genesis`: found a district without a master key."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.protocol.genesis import Card, Genesis

DEFAULT_VALIDATOR_PORT = 7400
MAX_METER_RATING_KW = 10_000_000

card_app = typer.Typer(
    help="Make a party's private keys and its signed public card. Existing keys are reused.",
    no_args_is_help=True,
)
genesis_app = typer.Typer(help="Assemble and inspect a district's genesis file.", no_args_is_help=True)

Directory = Annotated[Path, typer.Argument(help="Where to keep the keys and write the card.")]
Name = Annotated[str, typer.Option(help="Unique in the district.")]
MeterCardPath = Annotated[Path, typer.Option("--meter-card", help="From `gridquorum card meter`.")]


@card_app.command("validator")
def run_validator_card(
    directory: Directory,
    name: Name,
    host: Annotated[str, typer.Option(help="The host name or IP address that all members connect to.")],
    port: Annotated[int, typer.Option(min=1, max=65535)] = DEFAULT_VALIDATOR_PORT,
) -> None:
    """Make owner.key, signing.key, tls.key and a validator's card."""
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import ValidatorCard, sign_card

    keys = [ensure_key_file(directory, role) for role in (KeyRole.OWNER, KeyRole.SIGNING, KeyRole.TLS)]
    owner, signing, tls = (key.public_key for key in keys)
    _write_card(directory, sign_card(ValidatorCard(name, owner, signing, tls, host, port), keys[0]))


@card_app.command("meter")
def run_meter_card(
    directory: Directory,
    serial: Name,
    electricity_kw: Annotated[int, typer.Option(min=0, max=MAX_METER_RATING_KW, help="The rating.")] = 0,
    heat_kw: Annotated[int, typer.Option(min=0, max=MAX_METER_RATING_KW, help="The rating.")] = 0,
) -> None:
    """Make meter.key and a meter's card. Run it on the meter's gateway, which the site does not control."""
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import MeterCard, SignedMeterCard, sign_card

    if not electricity_kw and not heat_kw:
        raise InputError("a meter needs a rating; pass --electricity-kw, --heat-kw or both")
    key = ensure_key_file(directory, KeyRole.METER)
    meter = MeterCard(serial, key.public_key, (1000 * electricity_kw, 1000 * heat_kw))
    _write_card(directory, sign_card(SignedMeterCard(meter), key))


@card_app.command("site")
def run_site_card(
    directory: Directory,
    devices_path: Annotated[Path, typer.Option("--devices", help="The site's private device file.")],
    meter_card_path: MeterCardPath,
) -> None:
    """Make owner.key, bidding.key and a site's card: its id, feeder, connection limits and meter."""
    from gridquorum.config.cards import read_meter_card
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.site.inputs.device_file import create_site_card, read_device_file

    site, meter = read_device_file(devices_path), read_meter_card(meter_card_path)
    owner, bidding = ensure_key_file(directory, KeyRole.OWNER), ensure_key_file(directory, KeyRole.BIDDING)
    _write_card(directory, create_site_card(site, owner, bidding.public_key, meter))


@card_app.command("feeder")
def run_feeder_card(directory: Directory, name: Name, meter_card_path: MeterCardPath) -> None:
    """Make owner.key and the card of a feeder with its check meter."""
    from gridquorum.config.cards import read_meter_card
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import FeederCard, sign_card

    meter, owner = read_meter_card(meter_card_path), ensure_key_file(directory, KeyRole.OWNER)
    _write_card(directory, sign_card(FeederCard(name, owner.public_key, meter), owner))


@card_app.command("auditor")
def run_auditor_card(directory: Directory, name: Name) -> None:
    """Make auditor.key and an auditor's card. An auditor may read every entry of the ledger."""
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import AuditorCard, sign_card

    key = ensure_key_file(directory, KeyRole.AUDITOR)
    _write_card(directory, sign_card(AuditorCard(name, key.public_key), key))


@genesis_app.command("create")
def run_create(
    charter_path: Annotated[Path, typer.Argument(metavar="CHARTER", help="The name, start and parameters.")],
    card_paths: Annotated[list[Path], typer.Argument(metavar="CARDS...", help="Files or directories.")],
    output_path: Annotated[Path, typer.Option("--output")] = Path("genesis.json"),
) -> None:
    """Assemble the genesis. The same charter and cards give the same file, in any order."""
    from gridquorum.config.assembly import assemble_genesis, read_cards
    from gridquorum.config.charter import read_charter
    from gridquorum.config.genesis_file import read_genesis_file, write_genesis_file

    genesis = assemble_genesis(read_charter(charter_path), read_cards(card_paths))
    if output_path.exists() and read_genesis_file(output_path).fingerprint != genesis.fingerprint:
        raise InputError(f"{output_path}: holds a different genesis; remove it or pass another --output")
    write_genesis_file(output_path, genesis)
    _print_summary(genesis)


@genesis_app.command("show")
def run_show(path: Annotated[Path, typer.Argument(metavar="GENESIS")]) -> None:
    """Check every card in a genesis, and list its members, parameters and fingerprint."""
    from gridquorum.config.assembly import check_genesis
    from gridquorum.config.charter import format_parameters
    from gridquorum.config.genesis_file import format_fingerprint, read_genesis_file

    genesis = read_genesis_file(path)
    check_genesis(path, genesis)
    groups: list[tuple[Card, ...]] = [genesis.validators, genesis.sites, genesis.feeders]
    for cards in groups:
        for index, card in enumerate(cards):
            typer.echo(f"{index:4d} {describe_card(card)}")
    for index, key in enumerate(genesis.auditor_keys):
        typer.echo(f"{index:4d} auditor: key {format_fingerprint(key)}")
    typer.echo(f"\n{format_parameters(genesis.parameters)}\nViews per term: {genesis.term_length}")
    _print_summary(genesis)


def _write_card(directory: Path, card: "Card") -> None:
    from gridquorum.config.cards import write_card_file

    path = write_card_file(directory, card)
    typer.echo(f"{describe_card(card)}\nPublish {path}. The *.key files are private.")


def describe_card(card: "Card") -> str:
    from gridquorum.config.cards import get_card_name, get_card_role, get_meter
    from gridquorum.config.genesis_file import format_fingerprint
    from gridquorum.protocol.genesis import FeederCard, SiteCard, ValidatorCard
    from gridquorum.protocol.units import MARKETS

    parts = [f"key {format_fingerprint(card.owner_key)}"]
    if isinstance(card, ValidatorCard):
        parts.append(f"{card.host} port {card.port}")
    if isinstance(card, SiteCard):
        parts.append("grid connection" if card.is_grid_connection else f"feeder {card.feeder or 'none'}")
        for market, bounds in zip(MARKETS, card.bounds, strict=True):
            parts.append(f"{market} {-bounds.max_supply_w / 1000:g} to {bounds.max_draw_w / 1000:g} kW")
    if isinstance(card, SiteCard | FeederCard) and (meter := get_meter(card)):
        parts.append(f"meter {meter.serial} with key {format_fingerprint(meter.key)}")
    return f"{get_card_role(card)} {get_card_name(card)}: {', '.join(parts)}"


def _print_summary(genesis: "Genesis") -> None:
    from gridquorum.config.genesis_file import format_fingerprint
    from gridquorum.config.times import format_time
    from gridquorum.protocol.units import INTERVAL_MS
    from gridquorum.protocol.votes import Committee

    committee = Committee.from_genesis(genesis)
    typer.echo(
        f"District {genesis.name!r}, first plan at {format_time(genesis.first_interval * INTERVAL_MS)}\n"
        f"Validators: {committee.size}, of which {committee.max_faulty} may fail. "
        f"Sites: {len(genesis.sites)}. Feeders: {len(genesis.feeders)}. "
        f"Auditors: {len(genesis.auditor_keys)}.\n"
        f"Fingerprint: {format_fingerprint(genesis.fingerprint)}"
    )
