"""Encodes the `Request` of every asked site, field by field."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from gridquorum.market.core.schedule import Correction
from gridquorum.market.credit.ranges import DRAW, SUPPLY, BidRanges
from gridquorum.market.exchange.update import Exchange
from gridquorum.market.solve.site_tracker import SiteTracker
from gridquorum.protocol.column_encoding import (
    Encoded,
    Numbers,
    PowerVectors,
    hash_leaves,
    hash_level,
    join_columns,
)
from gridquorum.protocol.encoding import encode_power_vector, encode_vector64
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import Request, SiteCorrection
from gridquorum.protocol.units import MARKET_COUNT, Int64Array


class RequestTerms(Struct, frozen=True):
    """By site: the fields that are the same in every round until a revision."""

    limits_and_salts: Encoded
    margins_and_corrections: Encoded
    stages_and_min_powers: Encoded


def encode_terms(
    limits: BidRanges,
    salts: Sequence[bytes],
    margins_w: dict[int, bytes],
    correction: Correction | None,
    stages: Encoded,
    later_bounds_w: Int64Array | None,
    min_power_w: dict[int, Int64Array],
) -> RequestTerms:
    """`margins_w` is by grid connection. A single-interval correction has `later_bounds_w`."""
    columns: list[Numbers | Encoded] = []
    undeclared_w = np.where(limits.is_new[:, None, None], limits.allowed_w, limits.metered_w)
    for range_w in (limits.allowed_w, undeclared_w):
        for market in range(MARKET_COUNT):
            # A SiteLimits has two tuples, of a Bounds per market.
            lengths = (2,) * (not columns) + (MARKET_COUNT,) * (market == 0) + (2,)
            columns += Numbers(range_w[:, market, DRAW], lengths), Numbers(range_w[:, market, SUPPLY])
    margins, corrections = _encode_by_site(margins_w, len(salts)), _encode_by_site({}, len(salts))
    min_powers = {site: encode_power_vector(power_w) for site, power_w in min_power_w.items()}
    if correction is not None:
        corrections = Encoded.from_values(
            SiteCorrection(
                correction.start_ms,
                expected_w,
                correction.is_single_interval,
                None if later_bounds_w is None else _encode_bounds(*later_bounds_w[site]),
            )
            for site, expected_w in enumerate(correction.expected_w.tolist())
        )
    return RequestTerms(
        join_columns(*columns, Encoded.from_values(salts)),
        join_columns(margins, corrections),
        join_columns(stages, _encode_by_site(min_powers, len(salts))),
    )


def _encode_by_site(values: dict[int, bytes], site_count: int) -> Encoded:
    """A site without an item of `values` has None."""
    indexes = np.zeros(site_count, np.int64)
    indexes[list(values)] = range(1, 1 + len(values))
    return Encoded.from_values((None, *values.values())).select(indexes)


def _encode_bounds(lower_w: Int64Array, upper_w: Int64Array) -> tuple[bytes, bytes]:
    return encode_power_vector(lower_w), encode_power_vector(upper_w)


def _encode_premiums(exchange: Exchange) -> Encoded:
    """Encode by site how far its prices are from the district's, once for each distinct pair of zones."""
    premiums = exchange.requests.zone_prices - exchange.requests.prices
    shape, site_zones = (len(premiums),) * MARKET_COUNT, exchange.zones.site_zones
    if not premiums.any():
        return Encoded.from_values([None]).select(np.zeros(len(site_zones), np.int64))
    pairs, site_pairs = np.unique(np.ravel_multi_index(tuple(site_zones.T), shape), return_inverse=True)
    vectors = premiums[np.transpose(np.unravel_index(pairs, shape)), range(MARKET_COUNT)]
    return Encoded.from_values(encode_vector64(item) if item.any() else None for item in vectors).select(
        site_pairs
    )


def build_request_document(
    sites: Int64Array, exchange: Exchange, tracker: SiteTracker, terms: RequestTerms
) -> Document:
    requests = exchange.requests
    leaves = join_columns(
        Numbers(sites, [len(Request.__struct_fields__)]),
        Numbers(tracker.heard_rounds[sites]),
        PowerVectors(requests.reference_w),
        Encoded.from_rows(requests.step_bits),
        terms.limits_and_salts.select(sites),
        _encode_premiums(exchange),
        Numbers(tracker.skipped_rounds[sites]),
        terms.margins_and_corrections.select(sites),
        Numbers(tracker.terms_rounds[sites]),
        terms.stages_and_min_powers.select(sites),
    )
    return Document(leaves, hash_leaves(leaves), hash_level)
