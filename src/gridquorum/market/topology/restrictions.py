"""The lower limits that a feeder's owner has announced for single intervals.

The members approve a feeder's limits, and its *firm* limits. Its owner chooses only between the two.
"""

from typing import Final

from msgspec import field

from gridquorum.market.core.allowance import Allowance
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.members import Members
from gridquorum.protocol.payloads import MAX_RESTRICTION_LEAD_COUNT, FeederRestriction
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT

# By feeder and market. Every restriction applies, but the solve for one beyond this is deferred.
RESTRICTION_ALLOWANCE: Final = Allowance(8, 60_000)


class Restriction(Record, frozen=True):
    """One feeder and market."""

    rate_debt_end_ms: int = 0
    bounds_by_interval: dict[int, Bounds] = field(default_factory=dict)


# By market, and then by feeder.
Restrictions = tuple[dict[int, Restriction], ...]


def is_signed_by_owner(members: Members, signer: PublicKey, payload: FeederRestriction) -> bool:
    return payload.feeder < len(members.feeders) and members.feeders[payload.feeder].owner_key == signer


def apply_restriction(
    members: Members, restrictions: Restrictions, payload: FeederRestriction, time_ms: int
) -> tuple[Restrictions, bool] | None:
    """Also return whether it is within the allowance. Return None if `payload` is not permitted."""
    last, interval = restrictions[payload.market].get(payload.feeder, Restriction()), time_ms // INTERVAL_MS
    if not _is_permitted(members, payload, interval):
        return None
    debt_end_ms, is_within_allowance = RESTRICTION_ALLOWANCE.try_spend(last.rate_debt_end_ms, time_ms)
    merged = last.bounds_by_interval | dict(enumerate(payload.list_bounds(), payload.first_interval))
    restriction = Restriction(debt_end_ms, {key: bounds for key, bounds in merged.items() if key >= interval})
    return tuple(
        restrictions[market] | ({payload.feeder: restriction} if market == payload.market else {})
        for market in range(MARKET_COUNT)
    ), is_within_allowance


def _is_permitted(members: Members, payload: FeederRestriction, interval: int) -> bool:
    revisions = members.feeder_limits.get(payload.feeder)
    firm_bounds = revisions[-1].firm_bounds[payload.market] if revisions else None
    return (
        firm_bounds is not None
        and payload.first_interval + len(payload.list_bounds()) <= interval + MAX_RESTRICTION_LEAD_COUNT
        and all(bounds.covers(firm_bounds) for bounds in payload.bounds)
    )
