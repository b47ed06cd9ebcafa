"""What a site has signed that outlasts a solve: its bounds, its fallback and its requests for a re-solve."""

from typing import Final

from msgspec import structs

from gridquorum.market.core.allowance import Allowance
from gridquorum.protocol.encoding import Record, decode_power_vector
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.genesis import Bounds, SiteCard
from gridquorum.protocol.merkle import derive_salt
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import BoundsChange, Fallback, SolveRequest

Declaration = Fallback | BoundsChange | SolveRequest
# Requests within these allowances open a solve at once. Any other is deferred.
CHANGE_ALLOWANCE: Final = Allowance(6, 2 * 60 * 60 * 1000)
# The same bucket with a reserve, so that routine requests never delay the plan for an outage.
URGENT_ALLOWANCE: Final = CHANGE_ALLOWANCE._replace(burst_count=8)
# For a site that has missed the last solve. A site can miss each solve on purpose, so this has a limit too.
RETURN_ALLOWANCE: Final = Allowance(12, 5 * 60 * 1000)


class SiteDeclarations(Record, frozen=True):
    bounds: tuple[Bounds, Bounds]
    fallback: Fallback | None = None
    # When the site's requests for a solve no longer count against its next one.
    request_debt_end_ms: int = 0
    # For its requests; from the last entry, whose signature only validators and the site can read.
    salt: bytes = b""
    # Like `request_debt_end_ms`, for its requests after a missed solve.
    return_debt_end_ms: int = 0
    # The time of its latest request for a solve.
    request_time_ms: int | None = None

    def has_recent_request(self, time_ms: int, max_age_ms: int) -> bool:
        return self.request_time_ms is not None and time_ms < self.request_time_ms + max_age_ms


def apply_declaration(
    standing: SiteDeclarations, card: SiteCard, entry: Entry, declaration: Declaration
) -> tuple[SiteDeclarations, Reason | None]:
    standing = structs.replace(standing, salt=derive_salt(entry.data))
    if not _is_within_bounds(card, declaration):
        return standing, Reason.OUT_OF_BOUNDS
    if isinstance(declaration, Fallback):
        standing = structs.replace(standing, fallback=declaration)
    elif isinstance(declaration, BoundsChange):
        standing = structs.replace(standing, bounds=declaration.bounds)
    return standing, None


def charge_request(
    standing: SiteDeclarations, time_ms: int, is_urgent: bool, has_missed_solve: bool
) -> tuple[SiteDeclarations, bool]:
    """Also return whether the request is within its allowance."""
    if has_missed_solve and not is_urgent:
        end_ms, is_permitted = RETURN_ALLOWANCE.try_spend(standing.return_debt_end_ms, time_ms)
        return structs.replace(standing, return_debt_end_ms=end_ms), is_permitted
    allowance = URGENT_ALLOWANCE if is_urgent else CHANGE_ALLOWANCE
    end_ms, is_permitted = allowance.try_spend(standing.request_debt_end_ms, time_ms)
    return structs.replace(standing, request_debt_end_ms=end_ms), is_permitted


def _is_within_bounds(card: SiteCard, declaration: Declaration) -> bool:
    if isinstance(declaration, Fallback):
        # A BoundsChange may overtake an honest fallback, so a solve clips it to the bounds instead.
        power_w = decode_power_vector(declaration.power_w)
        extremes = zip(card.bounds, power_w.min(1).tolist(), power_w.max(1).tolist(), strict=True)
        return all(
            -item.max_supply_w <= min_w and max_w <= item.max_draw_w for item, min_w, max_w in extremes
        )
    if isinstance(declaration, BoundsChange):
        return all(
            bounds.max_draw_w <= limits.max_draw_w and bounds.max_supply_w <= limits.max_supply_w
            for bounds, limits in zip(declaration.bounds, card.bounds, strict=True)
        )
    return True
