"""The results of signature checks, by the entry's digest, which covers its key and its signature.

Kernels search and fill the cache, so that the threads that check a round's bids leave the GIL to the event
loop. A digest selects a bucket, in which a new result replaces the oldest one.
"""

import threading
from typing import Annotated, Final

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels import Indexes, Input, Output, kernel
from gridquorum.protocol.bulk_verification import NO_LANES, LaneFunction
from gridquorum.protocol.encoding import DIGEST_SIZE, Digest
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import BoolArray, EntryTable, check_signatures
from gridquorum.protocol.units import Int64Array

# A bid and a reading of every site add one result to the mean bucket, and replace one result in 10^5.
BUCKETS_PER_SITE: Final = 2
MIN_BUCKET_COUNT: Final = 2048
SLOT_COUNT: Final = 8
_WORD_COUNT: Final = DIGEST_SIZE // 8
_UNCHECKED, _INVALID, _VALID = range(3)
_FIRST_INDEX: Final = np.zeros(1, np.int64)

_Results = NDArray[np.uint8]
_Digests = Annotated[Int64Array, Input(np.int64, "entry", _WORD_COUNT)]


class SignatureCache:
    """Safe on any thread. An entry that is not cached is checked again, so no result depends on the cache."""

    def __init__(self, district: Digest, site_count: int, lanes: LaneFunction = NO_LANES) -> None:
        self._district = district
        self._lanes = lanes
        self.has_lanes = lanes != NO_LANES
        self._lock = threading.Lock()
        self._precheck_end = threading.Condition()
        self._bucket_count = self._precheck_count = 0
        self.set_site_count(site_count)

    def set_site_count(self, site_count: int) -> None:
        """If the cache has to grow, it starts empty, with a quarter more than `site_count` needs."""
        if (bucket_count := max(BUCKETS_PER_SITE * site_count, MIN_BUCKET_COUNT)) > self._bucket_count:
            self._bucket_count = bucket_count = bucket_count + bucket_count // 4 * bool(self._bucket_count)
            with self._lock:
                self._digests = np.zeros((bucket_count, SLOT_COUNT, _WORD_COUNT), np.int64)
                # By bucket: the result of each slot, and then the slot that is replaced next.
                self._results = np.zeros((bucket_count, SLOT_COUNT + 1), np.uint8)

    def is_valid(self, entry: Entry) -> bool:
        digests = _split_digests(entry.digest)
        if (result := self._get_results(digests, _FIRST_INDEX).item()) != _UNCHECKED:
            return bool(result == _VALID)
        is_valid = entry.is_signature_valid(self._district)
        self._add_results(digests, _FIRST_INDEX, np.array([is_valid]))
        return is_valid

    def count_unchecked(self, table: EntryTable, indexes: Int64Array) -> int:
        return self._get_results(_split_digests(table.digests), indexes).tobytes().count(_UNCHECKED)

    def check_signatures(
        self, table: EntryTable, indexes: Int64Array, _district: Digest | None = None
    ) -> BoolArray:
        """A SignatureChecker for this cache's district."""
        results = self._get_results(digests := _split_digests(table.digests), indexes)
        is_valid: BoolArray = results == _VALID
        if len(unchecked := indexes[is_unchecked := results == _UNCHECKED]):
            is_valid[is_unchecked] = checked = check_signatures(table, unchecked, self._district, self._lanes)
            self._add_results(digests, unchecked, checked)
        return is_valid

    def precheck_signatures(self, table: EntryTable) -> BoolArray:
        with self._precheck_end:
            self._precheck_count += 1
        try:
            return self.check_signatures(table, np.arange(len(table)))
        finally:
            with self._precheck_end:
                self._precheck_count -= 1
                if not self._precheck_count:
                    self._precheck_end.notify_all()

    def check_after_prechecks(
        self, table: EntryTable, indexes: Int64Array, district: Digest | None = None
    ) -> BoolArray:
        """A SignatureChecker for an execution, which would otherwise repeat the checks that are running."""
        with self._precheck_end:
            self._precheck_end.wait_for(lambda: not self._precheck_count)
        return self.check_signatures(table, indexes, district)

    def _get_results(self, digests: Int64Array, indexes: Int64Array) -> _Results:
        results = np.empty(len(indexes), np.uint8)
        with self._lock:
            _find_results(0, len(indexes), digests, indexes, self._digests, self._results, results)
        return results

    def _add_results(self, digests: Int64Array, indexes: Int64Array, is_valid: BoolArray) -> None:
        with self._lock:
            _store_results(0, 1, _FIRST_INDEX, digests, indexes, is_valid, self._digests, self._results)


def _split_digests(digests: bytes) -> Int64Array:
    return np.ndarray((len(digests) // DIGEST_SIZE, _WORD_COUNT), np.int64, digests)


def _select_bucket(digest: Int64Array, bucket_count: int) -> int:
    return int((digest[0] & 0xFFFFFFFF) * bucket_count >> 32)


@kernel
def _find_results(
    start: int,
    stop: int,
    digests: _Digests,
    indexes: Annotated[Int64Array, Indexes("row", "entry")],
    cached_digests: Annotated[Int64Array, Input(np.int64, "bucket", SLOT_COUNT, _WORD_COUNT)],
    cached_results: Annotated[_Results, Input(np.uint8, "bucket", SLOT_COUNT + 1)],
    results: Annotated[_Results, Output(np.uint8, "row")],
) -> None:
    for row in range(start, stop):
        digest, results[row] = digests[indexes[row]], _UNCHECKED
        bucket = _select_bucket(digest, len(cached_results))
        for slot in range(SLOT_COUNT):
            difference = 0
            for word in range(_WORD_COUNT):
                difference |= cached_digests[bucket, slot, word] ^ digest[word]
            if difference == 0:
                results[row] = cached_results[bucket, slot]


@kernel
def _store_results(
    start: int,
    stop: int,
    # Two results can share a bucket, so the range has one row, which no thread divides.
    single_row: Annotated[Int64Array, Input(np.int64, "row")],
    digests: _Digests,
    indexes: Annotated[Int64Array, Indexes("result", "entry")],
    is_valid: Annotated[BoolArray, Input(np.bool_, "result")],
    cached_digests: Annotated[Int64Array, Output(np.int64, "bucket", SLOT_COUNT, _WORD_COUNT)],
    cached_results: Annotated[_Results, Output(np.uint8, "bucket", SLOT_COUNT + 1)],
) -> None:
    for number in range(len(indexes)):
        digest = digests[indexes[number]]
        bucket = _select_bucket(digest, len(cached_results))
        slot = cached_results[bucket, SLOT_COUNT]
        for word in range(_WORD_COUNT):
            cached_digests[bucket, slot, word] = digest[word]
        cached_results[bucket, slot] = _VALID if is_valid[number] else _INVALID
        cached_results[bucket, SLOT_COUNT] = (slot + 1) % SLOT_COUNT
