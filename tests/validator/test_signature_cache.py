"""The cache returns a result only for the digest that it was stored for."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np

from gridquorum.protocol.entry_table import EntryTable
from gridquorum.validator.signatures import cache
from gridquorum.validator.signatures.cache import SLOT_COUNT, SignatureCache


def create_table(digests):
    return EntryTable(np.zeros(0, np.uint8), np.zeros((len(digests), 0), np.int64), digests.tobytes())


def check_table(signatures, digests, is_valid, monkeypatch):
    """Return the results, and the indexes whose signatures were checked."""
    checked_indexes = []

    def check_signatures(_table, indexes, *_):
        checked_indexes.extend(indexes.tolist())
        return np.array(is_valid)[indexes]

    monkeypatch.setattr(cache, "check_signatures", check_signatures)
    results = signatures.check_signatures(create_table(digests), np.arange(len(digests)))
    return results.tolist(), checked_indexes


def test_digest_that_differs_in_any_bit_is_unchecked(monkeypatch):
    signatures, digest = SignatureCache(bytes(32), 1), np.random.default_rng(0).integers(256, size=(1, 32))
    digest = digest.astype(np.uint8)
    check_table(signatures, digest, [True], monkeypatch)
    others = digest ^ np.packbits(np.eye(256, dtype=np.uint8), 1)
    table = create_table(np.concatenate((digest, np.zeros_like(digest), others)))
    assert signatures.count_unchecked(table, np.arange(1)) == 0
    assert signatures.count_unchecked(table, np.arange(1, 258)) == 257


def test_full_bucket_replaces_its_oldest_results(monkeypatch):
    signatures, digests = SignatureCache(bytes(32), 1), np.full((SLOT_COUNT + 3, 32), 255, np.uint8)
    digests[:, -1], is_valid = range(len(digests)), [index % 3 > 0 for index in range(len(digests))]
    check_table(signatures, digests, is_valid, monkeypatch)
    assert check_table(signatures, digests, is_valid, monkeypatch) == (is_valid, [0, 1, 2])


def test_bids_and_readings_of_all_sites_are_kept_after_the_district_has_grown(monkeypatch):
    signatures, random = SignatureCache(bytes(32), 1), np.random.default_rng(0)
    signatures.set_site_count(20_000)
    digests = random.integers(256, size=(40_000, 32)).astype(np.uint8)
    is_valid = (random.random(len(digests)) < 0.5).tolist()
    check_table(signatures, digests, is_valid, monkeypatch)
    assert check_table(signatures, digests, is_valid, monkeypatch) == (is_valid, [])


def test_execution_waits_for_a_running_precheck_and_repeats_none_of_its_checks(monkeypatch):
    signatures, table = (
        SignatureCache(bytes(32), 1),
        create_table(np.arange(64, dtype=np.uint8).reshape(2, 32)),
    )
    has_started, may_end, calls = threading.Event(), threading.Event(), []

    def check_signatures(_table, indexes, *_):
        calls.append(indexes.tolist())
        has_started.set()
        may_end.wait(10)
        return indexes == 0

    monkeypatch.setattr(cache, "check_signatures", check_signatures)
    with ThreadPoolExecutor() as threads:
        threads.submit(signatures.precheck_signatures, table)
        has_started.wait(10)
        execution = threads.submit(signatures.check_after_prechecks, table, np.arange(2))
        wait([execution], 0.05)
        may_end.set()
    assert (execution.result().tolist(), calls) == ([True, False], [[0, 1]])
