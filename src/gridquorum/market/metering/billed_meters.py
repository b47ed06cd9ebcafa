"""Converts between installations with their anchors and the records in which a bill shows them."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import astuple

from gridquorum.market.metering.installations import (
    NO_INDEX,
    Anchors,
    Installations,
    decode_keys,
    select_rows,
)
from gridquorum.protocol.billed_meters import Anchor, BilledMeter
from gridquorum.protocol.units import MARKET_COUNT, Int64Array


def describe_meters(
    installations: Installations, anchors: Anchors, start_ms: int, sites: Int64Array
) -> defaultdict[int, list[BilledMeter]]:
    """Return by item of `sites` its installations that end after `start_ms`, or may have late energy."""
    is_billed = (installations.ends_ms > start_ms) | anchors.is_estimated.any(1)
    is_billed &= np.isin(installations.sites, sites)
    indexes, meters = np.flatnonzero(is_billed), defaultdict[int, list[BilledMeter]](list)
    billed = select_rows(installations, indexes)
    # Without the first and the last two, the columns are in the order of BilledMeter's fields.
    rows = zip(*(_convert_lists(column.tolist()) for column in astuple(billed)[2:-2]), strict=True)
    for row, (values, row_anchors) in enumerate(
        zip(rows, list_anchors(select_rows(anchors, indexes)), strict=True)
    ):
        fields: tuple[Any, ...] = (int(indexes[row]), billed.get_key(row), *values, row_anchors)
        meters[int(billed.sites[row])].append(BilledMeter(*fields))
    return meters


def list_anchors(anchors: Anchors) -> list[tuple[Anchor, ...]]:
    """Return them by installation and market."""
    rows = zip(*(_convert_lists(column.tolist()) for column in astuple(anchors)), strict=True)
    return [tuple(map(Anchor, *row)) for row in rows]


def load_meters(meters: Sequence[BilledMeter]) -> tuple[Installations, Anchors]:
    """Invert `describe_meters` for one site, which gets index 0. `meters` is not empty."""
    _, keys, *columns, rows = zip(*map(astuple, meters), strict=True)
    sites = np.zeros(len(meters), np.int64)
    arrays = [np.array(column, np.int64) for column in columns]
    # Its pages are relative to the opening registers.
    fields = (sites, sites + NO_INDEX, *arrays, decode_keys(keys), arrays[-2])
    cells = zip(*(astuple(anchor) for row in rows for anchor in row), strict=True)
    anchors = (array.reshape(len(meters), MARKET_COUNT, *array.shape[1:]) for array in map(np.array, cells))
    return Installations(*fields), Anchors(*anchors)


def _convert_lists(value: Any) -> Any:
    return tuple(map(_convert_lists, value)) if isinstance(value, list) else value
