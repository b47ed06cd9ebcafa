"""The results of signature checks, by the entry's digest, which covers its key and its signature."""

from collections.abc import Iterable
from typing import Final

import numpy as np

from gridquorum.protocol.bulk_verification import NO_LANES, LaneFunction
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import BoolArray, EntryTable, check_signatures
from gridquorum.protocol.units import Int64Array

# A bid and a reading. A result lasts for one to two generations.
GENERATION_ENTRIES_PER_SITE: Final = 2
_UNCHECKED: Final = -1


class SignatureCache:
    """Safe on any thread. An entry that is not cached is checked again, so no result depends on the cache."""

    def __init__(self, district: Digest, site_count: int, lanes: LaneFunction = NO_LANES) -> None:
        self._district = district
        self._lanes = lanes
        self.has_lanes = lanes != NO_LANES
        self._new: dict[Digest, bool] = {}
        self._old: dict[Digest, bool] = {}
        self.set_site_count(site_count)

    def set_site_count(self, site_count: int) -> None:
        self._generation_size = GENERATION_ENTRIES_PER_SITE * site_count

    def is_valid(self, entry: Entry) -> bool:
        if (is_valid := self._new.get(entry.digest, self._old.get(entry.digest))) is None:
            self.add_results([entry.digest], [is_valid := entry.is_signature_valid(self._district)])
        return is_valid

    def count_unchecked(self, table: EntryTable, indexes: Int64Array) -> int:
        return int(np.count_nonzero(self._get_results(table, indexes) == _UNCHECKED))

    def check_signatures(
        self, table: EntryTable, indexes: Int64Array, _district: Digest | None = None
    ) -> BoolArray:
        """A SignatureChecker for this cache's district."""
        results = self._get_results(table, indexes)
        if len(unchecked := indexes[is_unchecked := results == _UNCHECKED]):
            results[is_unchecked] = is_valid = check_signatures(table, unchecked, self._district, self._lanes)
            self.add_results(table.list_digests(unchecked), is_valid.tolist())
        return results > 0

    def add_results(self, digests: Iterable[Digest], results: Iterable[bool]) -> None:
        if len(self._new) >= self._generation_size:
            self._old, self._new = self._new, {}
        self._new.update(zip(digests, results, strict=True))

    def _get_results(self, table: EntryTable, indexes: Int64Array) -> Int64Array:
        digests = table.list_digests(indexes)
        old_results = map(self._old.get, digests, [_UNCHECKED] * len(digests))
        return np.fromiter(map(self._new.get, digests, old_results), np.int64, len(digests))
