"""Public cards: their files, and the checks that need only one card."""

from pathlib import Path
from typing import Final, assert_never

import msgspec

from gridquorum.config.durable_files import PUBLIC_MODE, replace_file
from gridquorum.config.identifiers import check_identifier, check_site_identity, is_host_valid
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import (
    AuditorCard,
    Card,
    CardT,
    FeederCard,
    MeterCard,
    SignedMeterCard,
    SiteCard,
    ValidatorCard,
    is_card_signed,
)
from gridquorum.protocol.keys import is_key_valid
from gridquorum.protocol.units import MARKETS

CARD_SUFFIX: Final = ".card"
# A file name has at most 255 bytes, with the role, the suffix and what marks a temporary file.
MAX_NAME_BYTES: Final = 200
_TYPE_BY_KIND: Final[dict[str, type[Card]]] = {
    "validator card": ValidatorCard,
    "site card": SiteCard,
    "feeder card": FeederCard,
    "auditor card": AuditorCard,
    "meter card": SignedMeterCard,
}
_KIND_BY_TYPE: Final[dict[type, str]] = {card_type: kind for kind, card_type in _TYPE_BY_KIND.items()}


def get_card_name(card: Card) -> str:
    match card:
        case ValidatorCard() | AuditorCard():
            return card.name
        case SiteCard():
            return card.site_id
        case FeederCard():
            return card.feeder
        case SignedMeterCard():
            return card.meter.serial
    assert_never(card)


def get_card_role(card: Card) -> str:
    return _KIND_BY_TYPE[type(card)].removesuffix(" card")


def get_meter(card: Card) -> MeterCard | None:
    if isinstance(card, FeederCard):
        return card.check_meter
    return card.meter if isinstance(card, SiteCard | SignedMeterCard) else None


def list_card_keys(card: Card) -> list[PublicKey]:
    match card:
        case ValidatorCard():
            return [card.owner_key, card.signing_key, card.tls_key]
        case SiteCard():
            return [card.owner_key, card.bidding_key, card.meter.key]
        case FeederCard():
            return [card.owner_key, card.check_meter.key]
    return [card.owner_key]


def check_card(location: str, card: Card) -> None:
    """Raise an InputError that begins with `location` unless `card` is valid by itself."""
    if not all(map(is_key_valid, list_card_keys(card))):
        raise InputError(f"{location}: a key is not a valid Ed25519 public key; ask its owner for a new card")
    if not is_card_signed(card):
        raise InputError(f"{location}: the signature is invalid, so the card was changed after it was made")
    if isinstance(card, SiteCard):
        check_site_identity(location, card.site_id, card.feeders, card.is_grid_connection)
        for market in range(len(MARKETS)):
            check_meter_rating(location, card.meter, card, market)
    else:
        check_identifier(location, "name", get_card_name(card))
    if meter := get_meter(card):
        check_identifier(location, "serial", meter.serial)
    if isinstance(card, ValidatorCard) and not is_host_valid(card.host):
        hint = "; pass only the host, and the port as --port" if card.host.count(":") == 1 else ""
        if card.host.startswith("["):
            hint = "; write an IPv6 address without brackets, and the port as --port"
        raise InputError(
            f"{location}: host {card.host!r} is not a host name or an IP address at which others can reach it"
            f"{hint}"
        )


def write_card_file(directory: Path, card: Card) -> Path:
    """Name the file after the card, so that all cards can be collected in one directory."""
    location = f"{get_card_role(card)} {get_card_name(card)!r}"
    try:
        msgspec.json.decode(msgspec.json.encode(card), type=type(card))
    except msgspec.ValidationError as error:
        raise InputError(f"{location}: {error}") from error
    check_card(location, card)
    if (size := len(get_card_name(card).encode())) > MAX_NAME_BYTES:
        raise InputError(
            f"{location}: the name has {size} bytes in UTF-8, and a card allows {MAX_NAME_BYTES}"
        )
    path = directory / f"{get_card_name(card)}.{get_card_role(card)}{CARD_SUFFIX}"
    replace_file(path, encode_versioned_file(_KIND_BY_TYPE[type(card)], card), PUBLIC_MODE)
    return path


def read_card_file(path: Path) -> Card:
    file = read_versioned_file(path, *_TYPE_BY_KIND)
    card: Card = file.decode_content(_TYPE_BY_KIND[file.kind])
    check_card(str(path), card)
    return card


def read_card_of_type(path: Path, card_type: type[CardT]) -> CardT:
    if not isinstance(card := read_card_file(path), card_type):
        raise InputError(f"{path}: holds a {get_card_role(card)} card; expected a {_KIND_BY_TYPE[card_type]}")
    return card


def read_meter_card(path: Path) -> MeterCard:
    return read_card_of_type(path, SignedMeterCard).meter


def check_meter_rating(location: str, meter: MeterCard, site: SiteCard, market: int) -> None:
    """`meter` is the site's own, or a check meter that covers the site in `market`."""
    bounds, rating_w = site.bounds[market], meter.rating_w[market]
    if (limit_w := max(bounds.max_draw_w, bounds.max_supply_w)) > rating_w:
        raise InputError(
            f"{location}: the meter is rated {rating_w / 1000:g} kW of {MARKETS[market]}, below the "
            f"connection limit of site {site.site_id!r}, {limit_w / 1000:g} kW, so true readings would be "
            f"refused; correct the card of meter {meter.serial!r}"
        )
