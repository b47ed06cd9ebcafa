"""The results of signature checks, by the entry's digest, which covers its key and its signature."""

from collections.abc import Sequence
from typing import Final

from gridquorum.common.bounded_map import BoundedMap
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entries import Entry, SignatureChecker, check_signatures

# A reading and a bid, and as many again for check meters and entries that are slow to commit.
CACHED_ENTRIES_PER_SITE: Final = 4
# A long list is looked up slice by slice, so that it profits from checks that run at the same time.
SLICE_ENTRY_COUNT: Final = 2048


class SignatureCache:
    """Safe on any thread. An entry that is not cached is checked again, so no result depends on the cache."""

    def __init__(self, district: Digest, site_count: int, checker: SignatureChecker | None = None) -> None:
        self._district = district
        self._checker = checker or check_signatures
        self.set_site_count(site_count)

    def set_site_count(self, site_count: int) -> None:
        self._results: BoundedMap[Digest, bool] = BoundedMap(CACHED_ENTRIES_PER_SITE * site_count)

    def is_valid(self, entry: Entry) -> bool:
        if (is_valid := self._results.get(entry.digest)) is None:
            self._results.put(entry.digest, is_valid := entry.is_signature_valid(self._district))
        return is_valid

    def list_unchecked(self, entries: Sequence[Entry]) -> list[Entry]:
        return [entry for entry in entries if entry.digest not in self._results]

    def check_signatures(self, entries: Sequence[Entry], _district: Digest | None = None) -> list[bool]:
        """A SignatureChecker for this cache's district."""
        results: list[bool] = []
        for start in range(0, len(entries), SLICE_ENTRY_COUNT):
            part = entries[start : start + SLICE_ENTRY_COUNT]
            unchecked = self.list_unchecked(part)
            for entry, is_valid in zip(unchecked, self._checker(unchecked, self._district), strict=True):
                self._results.put(entry.digest, is_valid)
            results += map(self.is_valid, part)
        return results
