"""`gridquorum card`: make a party's private keys and its signed public card."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.protocol.genesis import Card

DEFAULT_VALIDATOR_PORT = 7400
MAX_METER_RATING_KW = 10_000_000

app = typer.Typer(
    help="Make a party's private keys and its signed public card. Existing keys are reused.",
    no_args_is_help=True,
)

Directory = Annotated[Path, typer.Argument(help="Where to keep the keys and write the card.")]
Name = Annotated[str, typer.Option(help="Unique in the district.")]
MeterCardPath = Annotated[Path, typer.Option("--meter-card", help="From `gridquorum card meter`.")]


@app.command("validator")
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


@app.command("meter")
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


@app.command("site")
def run_site_card(
    directory: Directory,
    devices_path: Annotated[Path, typer.Option("--devices", help="The site's private device file.")],
    meter_card_path: MeterCardPath,
) -> None:
    """Make owner.key, bidding.key and a site's card: its id, feeder, connection limits and meter."""
    from gridquorum.config.cards import read_meter_card
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.site.inputs.device_file import create_site_card, read_device_file
    from gridquorum.site.live.connection_limits import check_connection_limits

    site, meter = read_device_file(devices_path), read_meter_card(meter_card_path)
    check_connection_limits(devices_path, site)
    owner, bidding = ensure_key_file(directory, KeyRole.OWNER), ensure_key_file(directory, KeyRole.BIDDING)
    _write_card(directory, create_site_card(site, owner, bidding.public_key, meter))


@app.command("feeder")
def run_feeder_card(directory: Directory, name: Name, meter_card_path: MeterCardPath) -> None:
    """Make owner.key and the card of a feeder with its check meter."""
    from gridquorum.config.cards import read_meter_card
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import FeederCard, sign_card

    meter, owner = read_meter_card(meter_card_path), ensure_key_file(directory, KeyRole.OWNER)
    _write_card(directory, sign_card(FeederCard(name, owner.public_key, meter), owner))


@app.command("auditor")
def run_auditor_card(directory: Directory, name: Name) -> None:
    """Make auditor.key and an auditor's card. An auditor may read every entry of the ledger."""
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import AuditorCard, sign_card

    key = ensure_key_file(directory, KeyRole.AUDITOR)
    _write_card(directory, sign_card(AuditorCard(name, key.public_key), key))


def _write_card(directory: Path, card: "Card") -> None:
    from gridquorum.cli.member_text import describe_card
    from gridquorum.config.cards import write_card_file

    path = write_card_file(directory, card)
    typer.echo(f"{describe_card(card)}\nPublish {path}. The *.key files are private.")
