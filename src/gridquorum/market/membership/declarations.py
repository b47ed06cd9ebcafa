"""What a site has signed that outlasts a solve: its bounds, its fallback and its requests for a re-solve."""

from typing import Final

from msgspec import structs

from gridquorum.protocol.encoding import Record, decode_power_vector
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.genesis import Bounds, SiteCard
from gridquorum.protocol.merkle import derive_salt
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import BoundsChange, Fallback, SolveRequest

Declaration = Fallback | BoundsChange | SolveRequest
# A site may ask for this many solves at once, and then for one per period.
MAX_REQUEST_BURST_COUNT: Final = 6
REQUEST_PERIOD_MS: Final = 2 * 60 * 60 * 1000
# Only urgent requests have these in addition, so that routine ones never keep an outage from being planned.
RESERVED_REQUEST_COUNT: Final = 2


class SiteDeclarations(Record, frozen=True):
    bounds: tuple[Bounds, Bounds]
    fallback: Fallback | None = None
    # When the site's requests for a solve no longer count against its next one.
    request_debt_end_ms: int = 0
    # For its requests; from the last entry, whose signature only validators and the site can read.
    salt: bytes = b""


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


def limit_request_rate(
    standing: SiteDeclarations, time_ms: int, is_urgent: bool
) -> tuple[SiteDeclarations, Reason | None]:
    end_ms = max(standing.request_debt_end_ms, time_ms) + REQUEST_PERIOD_MS
    if end_ms > time_ms + (MAX_REQUEST_BURST_COUNT + is_urgent * RESERVED_REQUEST_COUNT) * REQUEST_PERIOD_MS:
        return standing, Reason.RATE_LIMITED
    return structs.replace(standing, request_debt_end_ms=end_ms), None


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
