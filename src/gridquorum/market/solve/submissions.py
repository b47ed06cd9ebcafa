"""A block's bids as columns, and the entries that a solve keeps of them."""

from typing import Final

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.block import Findings
from gridquorum.protocol.encoding import VECTOR32_SIZE, Digest
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import Int64Array

# A block's entries are kept as they are while the bids that are still needed fill this share of them.
_MIN_USED_SHARE_DIVISOR: Final = 4


class Submissions(Struct, frozen=True):
    """Bids with their sites' keys, in the block's order."""

    table: EntryTable
    indexes: Int64Array
    sites: Int64Array
    solves: Int64Array
    rounds: Int64Array
    has_notice: Mask
    is_relaxed: Mask

    def __len__(self) -> int:
        return len(self.indexes)

    def get_entry(self, row: int) -> Entry:
        return self.table[int(self.indexes[row])]

    def select(self, rows: Mask | Int64Array) -> "Submissions":
        return Submissions(self.table, *(column[rows] for column in astuple(self)[1:]))

    def keep(self, is_kept: Mask) -> "Submissions":
        return self if np.count_nonzero(is_kept) == len(is_kept) else self.select(is_kept)

    def reject(self, is_rejected: Mask, reason: Reason, findings: Findings) -> "Submissions":
        """Return the others."""
        if not np.count_nonzero(is_rejected):
            return self
        findings.reject_all(self.indexes[is_rejected].tolist(), self.sites[is_rejected].tolist(), reason)
        return self.select(~is_rejected)


class SiteEntries(Struct, frozen=True):
    """At most one entry of each site. They stay in their blocks' tables, so that a round copies none."""

    tables: tuple[EntryTable, ...]
    # By site: 1 plus the index of its table, or 0 for none, and the entry's index in it.
    table_numbers: Int64Array
    indexes: Int64Array

    @classmethod
    def create(cls, site_count: int) -> "SiteEntries":
        zeros = np.zeros(site_count, np.int64)
        return cls((), zeros, zeros)

    def get_entry(self, site: int) -> Entry:
        return self.tables[int(self.table_numbers[site]) - 1][int(self.indexes[site])]

    def get_digest(self, site: int) -> Digest:
        return self.tables[int(self.table_numbers[site]) - 1].get_digest(int(self.indexes[site]))

    def add(self, submissions: Submissions) -> "SiteEntries":
        """The sites of `submissions` are distinct. Their earlier entries are replaced."""
        numbers, indexes = self.table_numbers.copy(), self.indexes.copy()
        numbers[submissions.sites], indexes[submissions.sites] = len(self.tables) + 1, submissions.indexes
        tables, new_numbers = [], [0]
        counts = np.bincount(numbers, minlength=len(self.tables) + 2).tolist()
        for number, table in enumerate((*self.tables, submissions.table), 1):
            if 0 < _MIN_USED_SHARE_DIVISOR * VECTOR32_SIZE * counts[number] < len(table.data):
                (sites,) = (numbers == number).nonzero()
                tables.append(table.select(indexes[sites]))
                indexes[sites] = np.arange(len(sites))
            elif counts[number]:
                tables.append(table)
            new_numbers.append(len(tables))
        return SiteEntries(tuple(tables), np.array(new_numbers)[numbers], indexes)

    def discard(self, is_discarded: Mask) -> "SiteEntries":
        return SiteEntries(self.tables, self.table_numbers * ~is_discarded, self.indexes)
