"""What liable sites have paid for a gap. Amounts are in micros.

A ruling takes effect at once. Its restitution is kept, and is revised if another site is then ruled liable
for the same gap.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.packed_tables import PackedTable, read_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.anchors import MAX_BACKLOG_MS
from gridquorum.market.settlement.amounts import split_amount
from gridquorum.market.settlement.interval_terms import LiableCase
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import INTERVAL_MS, Int64Array

# An older restitution is no longer revised.
MAX_RESTITUTION_COUNT: Final = 256


class Restitution(Record, frozen=True):
    node: int
    # The intervals in which the gap was in doubt.
    first_interval: int
    end_interval: int
    # By market.
    amounts_micros: tuple[int, ...]
    # By site and market: its energy in those intervals.
    weights_wh: PackedTable
    liable_sites: tuple[int, ...]
    # As in `GapRuling`.
    case_count: int

    def compute_shares(self, site_count: int) -> Int64Array:
        sites, shares_micros = np.array(self.liable_sites), np.zeros(site_count, np.int64)
        shares_micros[sites] = split_liability(self.amounts_micros, read_rows(self.weights_wh, sites))
        return shares_micros


def split_liability(amounts_micros: Sequence[int], weights_wh: Int64Array) -> Int64Array:
    """No reading shows each liable site's part, so they share by `weights_wh`, by liable site and market."""
    return np.asarray(sum(map(split_amount, amounts_micros, weights_wh.clip(1).T)))


def list_sharing_cases(
    restitutions: Sequence[Restitution], cases: Sequence[LiableCase]
) -> list[list[LiableCase]]:
    """Return by restitution those of `cases`, which are ruled later, that were open when it was charged."""
    by_node: defaultdict[int, list[LiableCase]] = defaultdict(list)
    for case in cases:
        by_node[case.node].append(case)
    return [[case for case in by_node[item.node] if case.number <= item.case_count] for item in restitutions]


def select_recent(restitutions: Sequence[Restitution], interval: int) -> tuple[Restitution, ...]:
    """Return those that late energy can still reach at `interval`."""
    recent = [item for item in restitutions if (interval - item.end_interval) * INTERVAL_MS < MAX_BACKLOG_MS]
    return tuple(recent[-MAX_RESTITUTION_COUNT:])


def add_liable_sites(
    restitutions: Sequence[Restitution], cases: Sequence[LiableCase]
) -> tuple[Restitution, ...]:
    """Add the site of each of `cases` to the restitutions that were charged while it was open."""
    revised = []
    for item, sharing_cases in zip(restitutions, list_sharing_cases(restitutions, cases), strict=True):
        sites = {case.site for case in sharing_cases}
        revised.append(replace(item, liable_sites=tuple(sorted({*item.liable_sites, *sites}))))
    return tuple(revised)


def post_revisions(old: Sequence[Restitution], new: Sequence[Restitution], site_count: int) -> list[Posting]:
    """Return the lines that replace the shares of each item of `old` by those of its item in `new`."""
    return [
        Posting(
            LineKind.RESTITUTION, None, after.compute_shares(site_count) - before.compute_shares(site_count)
        )
        for before, after in zip(old, new, strict=True)
        if before != after
    ]
