"""Whether a proposed change is valid. The market applies only those that are."""

from collections.abc import Collection
from typing import Final, assert_never

from gridquorum.protocol.amount_limits import find_amount_error
from gridquorum.protocol.changes import (
    MAX_FEEDER_COUNT,
    Adjustment,
    ConnectionIncrease,
    FeederAddition,
    FeederInsertion,
    FeederLimits,
    GridReplacement,
    KeyReplacement,
    MeteredJoin,
    ParameterChange,
    ProposedChange,
    SeatReplacement,
    SiteExit,
    SiteJoin,
    Transfer,
    Upgrade,
)
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.epochs import MAX_HANDOVER_COUNT
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.feeder_parents import find_parent_error
from gridquorum.protocol.genesis import FeederCard, MeterCard, SiteCard, is_card_signed
from gridquorum.protocol.keys import is_key_valid
from gridquorum.protocol.members import Members, list_new_keys
from gridquorum.protocol.payments import MAX_PAYMENT_MICROS
from gridquorum.protocol.rules import RULES_VERSION, describe_rules
from gridquorum.protocol.shared_limit import find_shared_limit_error
from gridquorum.protocol.stored_parameters import DEFAULT_VALUES, replace_parameters
from gridquorum.protocol.units import INTERVAL_MS

# Founders and sites that have left count too, since every index has a row in the state.
MAX_SITE_COUNT: Final = 100_000
# The remaining handovers are kept for upgrades, one of which could raise the limit.
MAX_SEAT_HANDOVER_COUNT: Final = 500
# Every stored price and amount is in this unit.
PERMANENT_PARAMETERS: Final = ("account_unit_exponent",)

_UNSIGNED_CARD: Final = "the card's signature is invalid"


def find_change_error(
    members: Members, change: ProposedChange, unproven_keys: Collection[PublicKey]
) -> str | None:
    """Return None if the change can be applied to `members`.

    A meter exchange needs no quorum, so it must not block a change by naming one of its keys. A change may
    therefore take `unproven_keys`, which no meter has signed with. A client passes `members.exchanged_keys`.
    """
    if error := _find_subject_error(members, change):
        return error
    keys = list_new_keys(change)
    if isinstance(change, SeatReplacement) and keys[0] == members.validators[change.seat].owner_key:
        keys = keys[1:]
    if len(set(keys)) < len(keys) or any(
        key in members.used_keys and key not in unproven_keys for key in keys
    ):
        return "a new key is or was in use; keys are never reused"
    return None if all(map(is_key_valid, keys)) else "a new key is not a valid Ed25519 public key"


def _find_subject_error(members: Members, change: ProposedChange) -> str | None:
    match change:
        case MeteredJoin() if change.start_ms < members.genesis.first_interval * INTERVAL_MS:
            return "the site cannot be billed from before the district's first interval"
        case SiteJoin() | GridReplacement():
            return _find_join_error(members, change.card, isinstance(change, GridReplacement))
        case SiteExit():
            return _find_exit_error(members, change.site)
        case KeyReplacement():
            return _find_revocation_error(members, change)
        case SeatReplacement():
            return _find_seat_error(members, change)
        case Upgrade():
            return _find_upgrade_error(members, change)
        case ParameterChange():
            return _find_parameter_error(members, change)
        case FeederInsertion():
            return _find_feeder_error(members, change.card) or _find_insertion_error(members, change)
        case FeederAddition():
            return _find_feeder_error(members, change.card)
        case FeederLimits():
            return _find_limits_error(members, change)
        case ConnectionIncrease():
            return _find_increase_error(members, change.card)
        case Adjustment():
            return _find_adjustment_error(members, change)
    assert_never(change)


def _list_nonrecurring(adjustment: Adjustment) -> tuple[Transfer, ...]:
    return adjustment.nonrecurring.amounts if adjustment.nonrecurring else ()


def _are_amounts_valid(members: Members, items: tuple[Transfer, ...]) -> bool:
    sites = {item.site for item in items}
    return (
        len(sites) == len(items)
        and max(sites) < len(members.sites)
        and members.shared_limit_site not in sites
        and all(item.amount_micros for item in items)
    )


def _find_adjustment_error(members: Members, adjustment: Adjustment) -> str | None:
    lists = [items for items in (adjustment.transfers, _list_nonrecurring(adjustment)) if items]
    if not lists or not all(_are_amounts_valid(members, items) for items in lists):
        return "an adjustment needs distinct sites of the district, each with an amount above 0"
    unit = members.parameters.account_unit
    if total_micros := sum(item.amount_micros for item in adjustment.transfers):
        amount = unit.format_micros(abs(total_micros))
        return f"the sites would pay {amount} {'more' if total_micros > 0 else 'less'} than they receive"
    if not adjustment.reason.strip() or not adjustment.reason.isprintable():
        return "an adjustment needs a reason of printable characters"
    earlier = [applied.change for applied in members.changes if isinstance(applied.change, Adjustment)]
    if any(item.reason == adjustment.reason for item in earlier):
        return f"an adjustment with the reason {adjustment.reason!r} has been applied; each needs its own"
    # This keeps every account's sum within int64.
    paid_micros = sum(
        max(item.amount_micros, 0) for change in (*earlier, adjustment) for item in change.transfers
    )
    stated_micros = sum(
        abs(item.amount_micros) for change in (*earlier, adjustment) for item in _list_nonrecurring(change)
    )
    if paid_micros + stated_micros > MAX_PAYMENT_MICROS:
        return f"all adjustments together may transfer at most {unit.format_micros(MAX_PAYMENT_MICROS)}"
    return None


def _find_join_error(members: Members, card: SiteCard, replaces_grid: bool) -> str | None:
    if len(members.sites) >= MAX_SITE_COUNT:
        return f"a district has at most {MAX_SITE_COUNT:,} sites"
    if card.is_grid_connection and members.shared_limit_site is not None:
        return "the members of a shared limit have a `tariff` instead of a `grid` device"
    if card.is_grid_connection and not replaces_grid:
        return "a district has one grid connection; `member propose replace-grid` replaces it"
    if replaces_grid and (not card.is_grid_connection or card.feeder is not None):
        return "the grid connection's site needs a `grid` device, and no feeder"
    if members.find_site(card.site_id) is not None:
        return f"the id {card.site_id!r} is or was another site's"
    for name in card.feeders:
        if name is not None and name not in members.feeder_indexes:
            return f"the district has no feeder {name!r}"
    return _find_site_card_error(members, card)


def _find_site_card_error(members: Members, card: SiteCard) -> str | None:
    if not is_card_signed(card):
        return _UNSIGNED_CARD
    for market, site_feeder in enumerate(members.get_site_feeders(card)):
        for feeder in members.list_feeder_path(site_feeder):
            if error := _find_rating_error(members.feeders[feeder].check_meter, card, market):
                return f"{error}; a quorum can install a larger one with `member exchange-meter`"
    return find_amount_error([card], members.parameters.billing)


def _find_rating_error(meter: MeterCard, site: SiteCard, market: int) -> str | None:
    bounds, rating_w = site.bounds[market], meter.rating_w[market]
    if (limit_w := max(bounds.max_draw_w, bounds.max_supply_w)) <= rating_w:
        return None
    return (
        f"check meter {meter.serial!r} is rated {rating_w / 1000:g} kW, "
        f"below the limit of {limit_w / 1000:g} kW"
    )


def _find_exit_error(members: Members, site: int) -> str | None:
    if site >= len(members.sites) or site in members.final_intervals:
        return "the site has left already, or never joined"
    if site == members.shared_limit_site:
        return "the shared limit is no member; `member propose shared-limit` changes it"
    if members.sites[site].is_grid_connection:
        return "the grid connection cannot leave; `member propose replace-grid` replaces it"
    return None


def _find_revocation_error(members: Members, replacement: KeyReplacement) -> str | None:
    is_former_meter = replacement.revoked_key in members.former_meter_keys
    if replacement.revoked_key not in members.replaceable_keys and not is_former_meter:
        return "the revoked key is no current owner, bidding or auditor key, nor a former member's meter key"
    if replacement.new_key is None and not (
        is_former_meter or replacement.revoked_key in members.auditor_keys
    ):
        return "only an auditor's key, or a former member's meter key, can be revoked without a new key"
    return None


def _find_seat_error(members: Members, replacement: SeatReplacement) -> str | None:
    seat, card = replacement.seat, replacement.card
    if seat >= len(members.validators) or members.validators[seat].signing_key != replacement.revoked_key:
        return "the validator has been replaced already, or never had the seat"
    if len(members.epochs.handover_heights) >= MAX_SEAT_HANDOVER_COUNT:
        return f"at most {MAX_SEAT_HANDOVER_COUNT} validators can be replaced"
    for other in members.validators[:seat] + members.validators[seat + 1 :]:
        is_same_address = (card.host.lower(), card.port) == (other.host.lower(), other.port)
        if is_same_address or card.name.casefold() == other.name.casefold():
            return f"validator {other.name!r} has the same name or address"
    return None if is_card_signed(card) else _UNSIGNED_CARD


def _find_upgrade_error(members: Members, upgrade: Upgrade) -> str | None:
    if upgrade.rules_version != RULES_VERSION + 1:
        return (
            f"release {upgrade.release} has rules version {upgrade.rules_version}, "
            f"but an upgrade from {describe_rules(RULES_VERSION)} needs version {RULES_VERSION + 1}"
        )
    changes = (applied.change for applied in members.changes)
    if any(isinstance(change, Upgrade) and change.rules_version > RULES_VERSION for change in changes):
        return "the upgrade has been applied already"
    if len(members.epochs.handover_heights) >= MAX_HANDOVER_COUNT:
        return f"a ledger has at most {MAX_HANDOVER_COUNT} handovers"
    return None


def _find_parameter_error(members: Members, change: ParameterChange) -> str | None:
    if change.revision != members.parameter_revision:
        return "the parameters have changed since the proposal was written"
    for name in change.values:
        if name not in DEFAULT_VALUES or name in PERMANENT_PARAMETERS:
            return f"`{name}` is no parameter that can change"
    try:
        parameters = replace_parameters(members.parameters, change.values)
    except DecodeError as error:
        return str(error)
    if limit_error := find_shared_limit_error(members.sites, parameters):
        return limit_error
    if parameters.billing != members.parameters.billing:
        return find_amount_error(members.sites, parameters.billing)
    return "the parameters have these values already" if parameters == members.parameters else None


def _find_feeder_error(members: Members, card: FeederCard) -> str | None:
    if len(members.feeders) >= MAX_FEEDER_COUNT:
        return f"a district has at most {MAX_FEEDER_COUNT:,} feeders"
    if any(card.feeder.casefold() == other.feeder.casefold() for other in members.feeders):
        return f"the district has a feeder {card.feeder!r} already"
    return None if is_card_signed(card) else _UNSIGNED_CARD


def _find_insertion_error(members: Members, insertion: FeederInsertion) -> str | None:
    names = {None: None} | {index: card.feeder for index, card in enumerate(members.feeders)}
    children, card = set(insertion.children), insertion.card
    if not {insertion.parent, *children} <= names.keys() or len(children) < len(insertion.children):
        return "the parent and the children must be distinct feeders of the district"
    for child in insertion.children:
        if (parent := members.feeder_parents[child]) != insertion.parent:
            owner = "the district" if parent is None else repr(names[parent])
            return f"feeder {names[child]!r} is directly below {owner}, so its new parent must be too"
    parents = {
        other.feeder: card.feeder if index in children else names[members.feeder_parents[index]]
        for index, other in enumerate(members.feeders)
    }
    covered = {feeder for feeder in names if children.intersection(members.list_feeder_path(feeder))}
    errors = (
        _find_rating_error(card.check_meter, site, market)
        for site in members.sites
        for market, feeder in enumerate(members.get_site_feeders(site))
        if feeder in covered
    )
    return find_parent_error(parents | {card.feeder: names[insertion.parent]}) or next(
        filter(None, errors), None
    )


def _find_limits_error(members: Members, limits: FeederLimits) -> str | None:
    if limits.feeder >= len(members.feeders):
        return f"the district has no feeder {limits.feeder}"
    if limits.revision != len(members.feeder_limits.get(limits.feeder, ())):
        return "the feeder's limits have changed since the proposal was written"
    for bounds, firm_bounds in zip(limits.bounds, limits.firm_bounds, strict=True):
        if firm_bounds and not (bounds and bounds.covers(firm_bounds)):
            return "a market's firm limits need limits that are at least as high"
    return None


def _find_increase_error(members: Members, card: SiteCard) -> str | None:
    site = members.find_site(card.site_id)
    if site is None or site in members.final_intervals:
        return f"the district has no site {card.site_id!r}"
    current = members.sites[site]
    for name in ("site_id", "owner_key", "feeder", "is_grid_connection"):
        if getattr(card, name) != getattr(current, name):
            return f"the card's `{name}` differs from that of site {current.site_id!r}"
    if card.bounds == current.bounds or any(
        new.max_draw_w < old.max_draw_w or new.max_supply_w < old.max_supply_w
        for new, old in zip(card.bounds, current.bounds, strict=True)
    ):
        return "the card must raise a connection limit, and lower none"
    return _find_site_card_error(members, card)
