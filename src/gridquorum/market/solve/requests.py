"""Encodes the `Request` of every asked site, field by field."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from gridquorum.market.core.schedule import Correction
from gridquorum.market.credit.ranges import DRAW, SUPPLY, BidRanges
from gridquorum.market.exchange.update import Exchange
from gridquorum.market.solve.site_tracker import SiteTracker
from gridquorum.protocol.column_encoding import Encoded, Numbers, PowerVectors, hash_leaves, join_columns
from gridquorum.protocol.encoding import encode_vector64
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import Request, SiteCorrection
from gridquorum.protocol.units import MARKET_COUNT, Int64Array


class RequestTerms(Struct, frozen=True):
    """By site: the fields that are the same in every round until a revision."""

    limits_and_salts: Encoded
    margins_and_corrections: Encoded
    stages: Encoded


def encode_terms(
    limits: BidRanges,
    salts: Sequence[bytes],
    margins_w: dict[int, bytes],
    correction: Correction | None,
    stages: Encoded,
) -> RequestTerms:
    """`margins_w` is by grid connection."""
    columns: list[Numbers | Encoded] = []
    undeclared_w = np.where(limits.is_new[:, None, None], limits.allowed_w, limits.metered_w)
    for range_w in (limits.allowed_w, undeclared_w):
        for market in range(MARKET_COUNT):
            # A SiteLimits has two tuples, of a Bounds per market.
            lengths = (2,) * (not columns) + (MARKET_COUNT,) * (market == 0) + (2,)
            columns += Numbers(range_w[:, market, DRAW], lengths), Numbers(range_w[:, market, SUPPLY])
    margin_indexes = np.zeros(len(salts), np.int64)
    margin_indexes[list(margins_w)] = range(1, 1 + len(margins_w))
    margins = Encoded.from_values((None, *margins_w.values())).select(margin_indexes)
    corrections = Encoded.from_values([None]).select(np.zeros_like(margin_indexes))
    if correction is not None:
        corrections = Encoded.from_values(
            SiteCorrection(correction.start_ms, expected_w, correction.is_single_interval)
            for expected_w in correction.expected_w.tolist()
        )
    return RequestTerms(
        join_columns(*columns, Encoded.from_values(salts)), join_columns(margins, corrections), stages
    )


def build_request_document(
    sites: Int64Array, exchange: Exchange, tracker: SiteTracker, terms: RequestTerms
) -> Document:
    requests = exchange.requests
    premiums = requests.zone_prices - requests.prices
    zone_premiums = Encoded.from_values(
        encode_vector64(premium) if is_congested else None
        for premium, is_congested in zip(premiums, np.asarray(premiums.any((1, 2))), strict=True)
    )
    leaves = join_columns(
        Numbers(sites, [len(Request.__struct_fields__)]),
        Numbers(tracker.heard_rounds[sites]),
        PowerVectors(requests.reference_w),
        Encoded.from_rows(requests.step_bits),
        terms.limits_and_salts.select(sites),
        zone_premiums.select(exchange.zones.site_zones),
        Numbers(tracker.skipped_rounds[sites]),
        terms.margins_and_corrections.select(sites),
        Numbers(tracker.terms_rounds[sites]),
        terms.stages.select(sites),
    )
    return Document(leaves, hash_leaves(leaves))
