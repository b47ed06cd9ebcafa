"""`gridquorum card`: make a party's private keys, its signed public card and its config."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.registers import MAX_RESOLUTION_WH, MAX_SAMPLE_AGE_MS
from gridquorum.protocol.units import ELECTRICITY, HEAT, MARKETS

if TYPE_CHECKING:
    from gridquorum.config.key_files import KeyRole
    from gridquorum.protocol.genesis import Card

DEFAULT_VALIDATOR_PORT = 7400
MAX_METER_RATING_KW = 10_000_000
# By market. Heat meters commonly count whole kWh, and one with a battery may be read only once an hour.
DEFAULT_RESOLUTIONS_WH = (1, 1_000)
DEFAULT_SAMPLE_AGES_S = (1, 3_600)

app = typer.Typer(
    help="Make a party's private keys, signed public card and config. Existing keys and configs are kept.",
    no_args_is_help=True,
)

Directory = Annotated[Path, typer.Argument(help="Where to keep the keys and write the card.")]
Name = Annotated[str, typer.Option(help="Unique in the district.")]
MeterCardPath = Annotated[Path, typer.Option("--meter-card", help="From `gridquorum card meter`.")]
_PER_REGISTER = "Give it twice, for draw and then for supply, if they differ."


def _create_resolution_option(market: int) -> Any:
    text = f"The registers' smallest increment; default {DEFAULT_RESOLUTIONS_WH[market]}. {_PER_REGISTER}"
    return typer.Option(min=1, max=MAX_RESOLUTION_WH, help=text)


def _create_age_option(market: int) -> Any:
    text = f"The longest time between their updates; default {DEFAULT_SAMPLE_AGES_S[market]}. {_PER_REGISTER}"
    return typer.Option(min=0, max=MAX_SAMPLE_AGE_MS // 1000, help=text)


@app.command("validator")
def run_validator_card(
    directory: Directory,
    name: Name,
    host: Annotated[str, typer.Option(help="The host name or IP address that all members connect to.")],
    port: Annotated[int, typer.Option(min=1, max=65535)] = DEFAULT_VALIDATOR_PORT,
) -> None:
    """Make owner.key, signing.key, tls.key, validator.toml and a validator's card."""
    from gridquorum.config.default_configs import VALIDATOR_SETTINGS
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import ValidatorCard, sign_card

    _check_owner_key(directory, "validator")
    keys = [ensure_key_file(directory, role) for role in (KeyRole.OWNER, KeyRole.SIGNING, KeyRole.TLS)]
    owner, signing, tls = (key.public_key for key in keys)
    _write_card(directory, sign_card(ValidatorCard(name, owner, signing, tls, host, port), keys[0]))
    _write_config(directory / "validator.toml", KeyRole.SIGNING, VALIDATOR_SETTINGS)


@app.command("meter")
def run_meter_card(
    directory: Directory,
    serial: Name,
    electricity_kw: Annotated[int, typer.Option(min=0, max=MAX_METER_RATING_KW, help="The rating.")] = 0,
    heat_kw: Annotated[int, typer.Option(min=0, max=MAX_METER_RATING_KW, help="The rating.")] = 0,
    electricity_resolution_wh: Annotated[list[int] | None, _create_resolution_option(ELECTRICITY)] = None,
    heat_resolution_wh: Annotated[list[int] | None, _create_resolution_option(HEAT)] = None,
    electricity_update_s: Annotated[list[int] | None, _create_age_option(ELECTRICITY)] = None,
    heat_update_s: Annotated[list[int] | None, _create_age_option(HEAT)] = None,
) -> None:
    """Make meter.key, meter.toml and a meter's card. Run it on a gateway that the site does not control."""
    from gridquorum.config.default_configs import METER_SETTINGS
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import MeterCard, SignedMeterCard, sign_card

    if not electricity_kw and not heat_kw:
        raise InputError("a meter needs a rating; pass --electricity-kw, --heat-kw or both")
    ratings_w, resolutions_wh, ages_ms = (1000 * electricity_kw, 1000 * heat_kw), [], []
    options = (electricity_resolution_wh, electricity_update_s), (heat_resolution_wh, heat_update_s)
    for market, (given_wh, given_s) in enumerate(options):
        # The registers of a market without a rating never change.
        default_wh, default_s = (
            (DEFAULT_RESOLUTIONS_WH[market], DEFAULT_SAMPLE_AGES_S[market]) if ratings_w[market] else (1, 0)
        )
        prefix = f"--{MARKETS[market]}"
        resolutions_wh += _expand_to_registers(f"{prefix}-resolution-wh", given_wh or [default_wh])
        ages_ms += [
            1000 * age_s for age_s in _expand_to_registers(f"{prefix}-update-s", given_s or [default_s])
        ]
    key = ensure_key_file(directory, KeyRole.METER)
    meter = MeterCard.create(serial, key.public_key, ratings_w, resolutions_wh, ages_ms)
    _write_card(directory, sign_card(SignedMeterCard(meter), key))
    _write_config(directory / "meter.toml", KeyRole.METER, METER_SETTINGS)


@app.command("site")
def run_site_card(
    directory: Directory,
    devices_path: Annotated[Path, typer.Option("--devices", help="The site's private device file.")],
    meter_card_path: MeterCardPath,
    timezone: Annotated[
        str | None, typer.Option(help="The site's IANA time zone. With it, site.toml is written too.")
    ] = None,
) -> None:
    """Make owner.key, bidding.key and a site's card: its id, feeder, connection limits and meter."""
    from gridquorum.config.cards import read_meter_card
    from gridquorum.config.default_configs import format_site_settings
    from gridquorum.config.durable_files import PRIVATE_MODE
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.config.times import load_timezone
    from gridquorum.site.inputs.device_file import create_site_card, read_device_file
    from gridquorum.site.inputs.input_checks import describe_quoted_number, list_column_names
    from gridquorum.site.live.connection_limits import check_connection_limits

    site, meter = read_device_file(devices_path), read_meter_card(meter_card_path)
    check_connection_limits(devices_path, site)
    for name in sorted(list_column_names([site])):
        if hint := describe_quoted_number([name]):
            typer.echo(
                f"warning: {devices_path}: {name!r} is read as a forecast column's name{hint}", err=True
            )
    config_path = directory / "site.toml"
    if timezone is not None:
        load_timezone(config_path, timezone)
    _check_owner_key(directory, "site")
    owner, bidding = ensure_key_file(directory, KeyRole.OWNER), ensure_key_file(directory, KeyRole.BIDDING)
    _write_card(directory, create_site_card(site, owner, bidding.public_key, meter))
    if timezone is not None:
        # The agent refuses a device file that other users can read.
        devices_path.chmod(PRIVATE_MODE)
        _write_config(config_path, KeyRole.BIDDING, format_site_settings(directory, devices_path, timezone))


@app.command("feeder")
def run_feeder_card(directory: Directory, name: Name, meter_card_path: MeterCardPath) -> None:
    """Make owner.key and the card of a feeder with its check meter."""
    from gridquorum.config.cards import read_meter_card
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import FeederCard, sign_card

    _check_owner_key(directory, "feeder")
    meter, owner = read_meter_card(meter_card_path), ensure_key_file(directory, KeyRole.OWNER)
    _write_card(directory, sign_card(FeederCard(name, owner.public_key, meter), owner))


@app.command("auditor")
def run_auditor_card(directory: Directory, name: Name) -> None:
    """Make auditor.key, auditor.toml and an auditor's card. An auditor may read every entry of the ledger."""
    from gridquorum.config.key_files import KeyRole, ensure_key_file
    from gridquorum.protocol.genesis import AuditorCard, sign_card

    key = ensure_key_file(directory, KeyRole.AUDITOR)
    _write_card(directory, sign_card(AuditorCard(name, key.public_key), key))
    _write_config(directory / "auditor.toml", KeyRole.AUDITOR, "")


def _expand_to_registers(option: str, values: list[int]) -> list[int]:
    """Return the values of a market's two registers."""
    if len(values) > 2:
        raise InputError(f"{option} is given {len(values)} times; expected once, or for draw and for supply")
    return [values[0], values[-1]]


def _check_owner_key(directory: Path, role: str) -> None:
    """Owners keep that key elsewhere, and a new one would make their copy worthless."""
    from gridquorum.config.cards import CARD_SUFFIX
    from gridquorum.config.key_files import KeyRole

    signs = (
        *(card.name for card in directory.glob(f"*.{role}{CARD_SUFFIX}")),
        KeyRole.SIGNING.file_name,
        KeyRole.BIDDING.file_name,
    )
    path, names = directory / KeyRole.OWNER.file_name, {item.name for item in directory.glob("*")}
    if path.name not in names and (found := names.intersection(signs)):
        raise InputError(
            f"{path}: no such file, although the directory has {min(found)}; "
            "put the key back, or use an empty directory for a party with new keys"
        )


def _write_card(directory: Path, card: "Card") -> None:
    from gridquorum.cli.member_text import describe_card
    from gridquorum.config.cards import write_card_file

    path = write_card_file(directory, card)
    typer.echo(f"{describe_card(card)}\nPublish {path}. The *.key files are private.")


def _write_config(path: Path, role: "KeyRole", settings: str) -> None:
    from gridquorum.config.default_configs import write_default_config
    from gridquorum.config.genesis_file import GENESIS_FILE_NAME

    if write_default_config(path, role, settings):
        typer.echo(f"Wrote {path}, which expects {GENESIS_FILE_NAME} beside it.")
    else:
        typer.echo(f"{path} exists, and is unchanged.")
