"""A *shared limit*: the members keep their own connections and suppliers, and share only a capacity.

It takes the place of the grid connection, as a card that has no keys. So it has no agent, no meter and no
account. It supplies and takes energy at a price of 0 within the limits of the district's parameters, which
makes the district's price of electricity a pure congestion price.
"""

from collections.abc import Iterable, Sequence
from typing import Final

from gridquorum.protocol.genesis import UNUSABLE_KEY, Bounds, MeterCard, SiteCard
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import ELECTRICITY, MAX_POWER_W

SHARED_LIMIT_ID: Final = "shared-limit"
# The card's bounds exceed the members' by this fraction of their width, so that they never set a price.
BOUNDS_RESERVE_DIVISOR: Final = 8


def create_limit_card(cards: Iterable[SiteCard]) -> SiteCard:
    """Return the card of a limit that `cards` share. Its bounds cover the flow of all their connections."""
    bounds = [card.bounds[ELECTRICITY] for card in cards if not card.is_shared_limit]
    draw_w, supply_w = sum(item.max_draw_w for item in bounds), sum(item.max_supply_w for item in bounds)
    reserve_w = (draw_w + supply_w) // BOUNDS_RESERVE_DIVISOR
    electricity = Bounds(*(min(power_w + reserve_w, MAX_POWER_W) for power_w in (supply_w, draw_w)))
    meter = MeterCard(SHARED_LIMIT_ID, UNUSABLE_KEY, (0, 0))
    return SiteCard(
        SHARED_LIMIT_ID, UNUSABLE_KEY, UNUSABLE_KEY, meter, None, True, (electricity, Bounds(0, 0))
    )


def add_limit_card(cards: Sequence[SiteCard], parameters: MarketParameters) -> tuple[SiteCard, ...]:
    """Return the sites of a genesis, given those that have signed a card."""
    return (*cards, create_limit_card(cards)) if parameters.shared_limit.is_set else tuple(cards)


def list_signed_cards(cards: Iterable[SiteCard]) -> list[SiteCard]:
    return [card for card in cards if not card.is_shared_limit]


def find_shared_limit_error(cards: Sequence[SiteCard], parameters: MarketParameters) -> str | None:
    """Return None if a district can have these sites and parameters."""
    signed_cards, limit = list_signed_cards(cards), parameters.shared_limit
    if len(signed_cards) == len(cards):
        is_changed = limit != MarketParameters().shared_limit
        return "only a district that was founded with a `shared_limit` can set one" if is_changed else None
    if not limit.is_set:
        return "a `shared_limit` needs an import limit or an export limit above 0"
    for card in signed_cards:
        if card.is_grid_connection:
            return (
                f"site {card.site_id!r} has a `grid` device, but the members of a `shared_limit` have their "
                "own connections; give each site a `tariff` instead"
            )
        if card.site_id.casefold() == SHARED_LIMIT_ID:
            return f"the site id {card.site_id!r} is reserved for the `shared_limit`"
    if parameters.starting_prices[ELECTRICITY]:
        return "with a `shared_limit`, the first of `starting_prices` must be 0, since bills have no tariff"
    return None
