"""Assembles a genesis from a charter and cards. The order of the cards has no effect."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from gridquorum.config.cards import (
    CARD_SUFFIX,
    check_card,
    check_meter_rating,
    get_card_name,
    get_card_role,
    get_meter,
    list_card_keys,
    read_card_file,
)
from gridquorum.config.charter import Charter
from gridquorum.config.genesis_file import format_fingerprint
from gridquorum.config.parameter_table import check_parameter_ranges
from gridquorum.config.validation import suggest_name
from gridquorum.protocol.amount_limits import find_amount_error
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import (
    AuditorCard,
    Card,
    FeederCard,
    Genesis,
    SignedMeterCard,
    SiteCard,
    ValidatorCard,
)
from gridquorum.protocol.members import Members
from gridquorum.protocol.shared_limit import add_limit_card, find_shared_limit_error, list_signed_cards
from gridquorum.protocol.stored_parameters import load_parameters, store_parameters
from gridquorum.protocol.votes import MAX_VALIDATOR_COUNT


class LocatedCard(NamedTuple):
    location: str
    card: Card


def read_cards(paths: Iterable[Path]) -> list[LocatedCard]:
    """A directory stands for all card files below it."""
    cards: list[LocatedCard] = []
    for path in paths:
        files = [path]
        if path.is_dir():
            files = sorted(item for item in path.rglob("[!.]*") if item.suffix.lower() == CARD_SUFFIX)
        if not files:
            raise InputError(f"{path}: the directory holds no *{CARD_SUFFIX} file")
        cards += (LocatedCard(str(file), read_card_file(file)) for file in files)
    return cards


def assemble_genesis(charter: Charter, located_cards: Sequence[LocatedCard]) -> Genesis:
    """Each card must have passed `check_card`."""
    _check_membership(located_cards)
    cards = sorted((card for _, card in located_cards), key=get_card_name)
    feeder_ids = {card.feeder for card in cards if isinstance(card, FeederCard)}
    for name in charter.feeder_ids:
        if name not in feeder_ids:
            raise InputError(f"the charter's feeder {name!r} has no card{suggest_name(name, feeder_ids)}")
    stored_parameters = store_parameters(charter.parameter_values)
    sites = [card for card in cards if isinstance(card, SiteCard)]
    genesis = Genesis(
        name=charter.name,
        first_interval=charter.first_interval,
        validators=tuple(card for card in cards if isinstance(card, ValidatorCard)),
        sites=add_limit_card(sites, load_parameters(stored_parameters)),
        feeders=tuple(card for card in cards if isinstance(card, FeederCard)),
        auditor_keys=tuple(card.owner_key for card in cards if isinstance(card, AuditorCard)),
        stored_parameters=stored_parameters,
    )
    if error := find_shared_limit_error(genesis.sites, genesis.parameters):
        raise InputError(error)
    _check_card_limits(Members(genesis), located_cards)
    if error := find_amount_error(genesis.sites, genesis.parameters.billing):
        raise InputError(error)
    return genesis


def check_genesis(path: Path, genesis: Genesis) -> None:
    """Repeat the checks of the assembly on a genesis that somebody else assembled."""
    located_cards = _locate_cards(path, genesis)
    for location, card in located_cards:
        check_card(location, card)
    _check_membership(located_cards)
    if error := find_shared_limit_error(genesis.sites, genesis.parameters):
        raise InputError(f"{path}: {error}")
    if genesis.sites != add_limit_card(list_signed_cards(genesis.sites), genesis.parameters):
        raise InputError(f"{path}: the card of the `shared_limit` does not follow from the members' cards")


def check_founding_terms(path: Path, genesis: Genesis) -> None:
    """Refuse the limits and parameters that the assembly refuses. A district that has them can still run."""
    _check_card_limits(Members(genesis), _locate_cards(path, genesis))
    check_parameter_ranges(str(path), genesis.parameters)
    if error := find_amount_error(genesis.sites, genesis.parameters.billing):
        raise InputError(f"{path}: {error}")


def _locate_cards(path: Path, genesis: Genesis) -> list[LocatedCard]:
    cards: list[Card] = [*genesis.validators, *list_signed_cards(genesis.sites), *genesis.feeders]
    return [LocatedCard(f"{path}, {get_card_role(card)} {get_card_name(card)!r}", card) for card in cards]


def _check_membership(located_cards: Sequence[LocatedCard]) -> None:
    members = [item for item in located_cards if not isinstance(item.card, SignedMeterCard)]
    location_by_claim: dict[str, str] = {}
    for location, card in members:
        for claim in _list_claims(card):
            if claim in location_by_claim:
                raise InputError(f"{location}: {claim} is also in {location_by_claim[claim]}; keep only one")
            location_by_claim[claim] = location

    feeders = {card.feeder for _, card in members if isinstance(card, FeederCard)}
    meters = {get_meter(card) for _, card in members}
    for location, card in located_cards:
        for name in card.feeders if isinstance(card, SiteCard) else ():
            if name is not None and name not in feeders:
                raise InputError(f"{location}: feeder {name!r} has no card{suggest_name(name, feeders)}")
        if isinstance(card, SignedMeterCard) and card.meter not in meters:
            raise InputError(
                f"{location}: no site's or feeder's card has this meter with this key, rating and registers"
            )

    validator_count = sum(isinstance(card, ValidatorCard) for _, card in members)
    if not 1 <= validator_count <= MAX_VALIDATOR_COUNT:
        raise InputError(f"there are {validator_count} validator cards; expected 1 to {MAX_VALIDATOR_COUNT}")
    if not any(isinstance(card, SiteCard) for _, card in members):
        raise InputError("there is no site card")


def _check_card_limits(members: Members, located_cards: Sequence[LocatedCard]) -> None:
    """The sites' limits may add up to more than a check meter's rating: their peaks need not coincide."""
    check_meters = {
        card.feeder: (location, card.check_meter)
        for location, card in located_cards
        if isinstance(card, FeederCard)
    }
    for location, card in located_cards:
        if not isinstance(card, SiteCard):
            continue
        if not any(bounds.max_draw_w or bounds.max_supply_w for bounds in card.bounds):
            raise InputError(f"{location}: all connection limits are 0, so the site could never trade")
        for market, site_feeder in enumerate(members.get_site_feeders(card)):
            for feeder in members.list_feeder_path(site_feeder):
                check_meter_rating(*check_meters[members.feeders[feeder].feeder], card, market)


def _list_claims(card: Card) -> Iterator[str]:
    """Describe everything that no other card may have. Names that differ only in letter case collide."""
    yield f"{get_card_role(card)} {get_card_name(card).casefold()!r}"
    for key in list_card_keys(card):
        yield f"key {format_fingerprint(key)}"
    if meter := get_meter(card):
        yield f"meter {meter.serial.casefold()!r}"
    if isinstance(card, ValidatorCard):
        yield f"address {card.host.lower()}:{card.port}"
    if isinstance(card, SiteCard) and card.is_grid_connection:
        yield "a grid connection"
