"""Whether a proposed change of membership is valid. The market applies only those that are."""

from typing import Final

from gridquorum.protocol.changes import ProposedChange, SeatReplacement, SiteExit, SiteJoin
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.epochs import MAX_HANDOVER_COUNT
from gridquorum.protocol.genesis import SiteCard, is_card_signed
from gridquorum.protocol.keys import is_key_valid
from gridquorum.protocol.members import Members, list_site_keys

# A validator's limits on blocks, batches and frames follow from the genesis, and leave room for this many.
MAX_JOINED_SITE_COUNT: Final = 256


def find_change_error(members: Members, change: ProposedChange) -> str | None:
    """Return None if the change can be applied to `members`."""
    if isinstance(change, SiteJoin):
        return _find_join_error(members, change.card)
    if isinstance(change, SeatReplacement):
        return _find_seat_error(members, change)
    if isinstance(change, SiteExit):
        if change.site >= len(members.sites) or change.site in members.final_intervals:
            return "the site has left already, or never joined"
        return "the grid connection cannot leave" if members.sites[change.site].is_grid_connection else None
    if change.revoked_key not in members.replaceable_keys:
        return "the revoked key is no current owner, bidding or auditor key"
    if change.new_key is None and change.revoked_key not in members.auditor_keys:
        return "only an auditor's key can be revoked without a new key"
    return _find_key_error(members, [change.new_key] if change.new_key else [])


def _find_join_error(members: Members, card: SiteCard) -> str | None:
    if len(members.join_heights) >= MAX_JOINED_SITE_COUNT:
        return f"at most {MAX_JOINED_SITE_COUNT} sites can join after the founding"
    if card.is_grid_connection:
        return "only a founding site can be the grid connection"
    if any(card.site_id.casefold() == other.site_id.casefold() for other in members.sites):
        return f"the id {card.site_id!r} is or was another site's"
    if card.feeder is not None and all(card.feeder != other.feeder for other in members.feeders):
        return f"the district has no feeder {card.feeder!r}"
    if not is_card_signed(card):
        return "the card's signature is invalid"
    return _find_key_error(members, list_site_keys(card))


def _find_seat_error(members: Members, replacement: SeatReplacement) -> str | None:
    seat, card = replacement.seat, replacement.card
    if seat >= len(members.validators) or members.validators[seat].signing_key != replacement.revoked_key:
        return "the validator has been replaced already, or never had the seat"
    if len(members.epochs.handover_heights) >= MAX_HANDOVER_COUNT:
        return f"at most {MAX_HANDOVER_COUNT} validators can be replaced"
    for other in members.validators[:seat] + members.validators[seat + 1 :]:
        is_same_address = (card.host.lower(), card.port) == (other.host.lower(), other.port)
        if is_same_address or card.name.casefold() == other.name.casefold():
            return f"validator {other.name!r} has the same name or address"
    if not is_card_signed(card):
        return "the card's signature is invalid"
    owner_keys = [] if card.owner_key == members.validators[seat].owner_key else [card.owner_key]
    return _find_key_error(members, [*owner_keys, card.signing_key, card.tls_key])


def _find_key_error(members: Members, keys: list[PublicKey]) -> str | None:
    if len(set(keys) - members.used_keys) < len(keys):
        return "a new key is or was in use; keys are never reused"
    return None if all(map(is_key_valid, keys)) else "a new key is not a valid Ed25519 public key"
