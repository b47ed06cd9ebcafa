"""Checks that a batch's entries come from the keys that they name.

A bid passes with this validator's MAC, or else with its signature; every other entry needs its signature.
A dishonest site and relay can therefore make a bid pass at some validators only. That splits nothing:

- Authentication gates only acknowledgements and notarize votes. Execution uses no MAC.
- A leader names a batch whose signatures it has checked, which passes everywhere, or one that a quorum has
  acknowledged. Then f + 1 honest validators vouch for it: by their vote, or else by an acknowledgement to
  everyone. The others follow, since an honest one is among any f + 1.
- A batch is reported as omitted only after all its signatures have been checked.
- The market checks the signature of every bid that it accepts or counts as a violation.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated, Final, NamedTuple

import numpy as np

from gridquorum.kernels import Input, Output, Sum, call_function, get_address, kernel
from gridquorum.protocol.authenticators import MAC_KEY_SIZE, TAG_SIZE, hash_mac_key
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.bulk_exchange import derive_shared_secrets
from gridquorum.protocol.encoding import DIGEST_SIZE, Digest
from gridquorum.protocol.entries import SIGNATURE_OFFSET
from gridquorum.protocol.entry_scanner import BID, KIND, SITE, START, VIEW, ByteArray, EntryData
from gridquorum.protocol.entry_table import EntryRows
from gridquorum.protocol.genesis import SiteCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.native_functions import get_sodium_address
from gridquorum.protocol.payloads import RequestId
from gridquorum.protocol.units import Int64Array
from gridquorum.validator.signatures.cache import SignatureCache

# A site's row holds its bidding key, its MAC key, and a 1 if it has one.
_KEY_SIZE: Final = SIGNATURE_OFFSET
_KEY_ROW_SIZE: Final = _KEY_SIZE + MAC_KEY_SIZE + 1
# What an entry is: no bid with its site's key, such a bid, or one that has a valid MAC too.
_OTHER, _UNTAGGED_BID, _TAGGED_BID = range(3)
_MAC_FUNCTION: Final = "crypto_generichash_blake2b"
_NO_INDEXES: Final = np.empty(0, np.int64)


class TagCheck(NamedTuple):
    # The sites that have a bid with their own key in the batch, unless the relay declared it as forged.
    bidders: dict[RequestId, set[int]]
    # The entries that do not pass by MAC.
    untagged_indexes: Int64Array


class BatchAuthenticator:
    def __init__(
        self, key: SigningKey, district: Digest, sites: Sequence[SiteCard], signatures: SignatureCache
    ) -> None:
        self._key = key
        self._signatures = signatures
        self._district = district
        self._site_keys: ByteArray = np.zeros((0, _KEY_ROW_SIZE), np.uint8)
        self.set_sites(sites)

    def set_sites(self, sites: Sequence[SiteCard]) -> None:
        known_rows = {row[:_KEY_SIZE]: row for row in map(bytes, self._site_keys)}
        new_keys = [site.bidding_key for site in sites if site.bidding_key not in known_rows]
        for key, secret in zip(new_keys, derive_shared_secrets(self._key, new_keys), strict=True):
            known_rows[key] = self._create_key_row(key, secret)
        rows = [known_rows[site.bidding_key] for site in sites]
        self._site_keys = np.frombuffer(b"".join(rows), np.uint8).reshape(-1, _KEY_ROW_SIZE)

    def check_tags(self, batch: Batch, tags: bytes) -> TagCheck:
        """A short tag never matches."""
        table, entry_count = batch.table, len(batch.entry_bytes)
        classes = np.empty(entry_count, np.uint8)
        _classify_entries(
            0,
            entry_count,
            table.data,
            table.rows,
            np.ndarray((entry_count, DIGEST_SIZE), np.uint8, table.digests),
            np.frombuffer(tags, np.uint8),
            self._site_keys,
            np.empty(TAG_SIZE, np.uint8),
            classes,
            get_sodium_address(_MAC_FUNCTION),
        )
        if not batch.forged_indexes and classes.tobytes().count(_TAGGED_BID) == entry_count:
            return TagCheck(_group_bidders(table.rows), _NO_INDEXES)
        classes[[index for index in batch.forged_indexes if index < entry_count]] = _OTHER
        return TagCheck(_group_bidders(table.rows[classes != _OTHER]), np.flatnonzero(classes != _TAGGED_BID))

    def compute_tags(self, digest: Digest, max_site_count: int) -> ByteArray:
        """Return the tag of `digest` by site; none if there are more sites than `max_site_count`."""
        keys = self._site_keys if len(self._site_keys) <= max_site_count else self._site_keys[:0]
        tags, compute_mac = np.zeros((len(keys), TAG_SIZE), np.uint8), get_sodium_address(_MAC_FUNCTION)
        _compute_tags(0, len(keys), keys, np.frombuffer(digest, np.uint8), tags, compute_mac)
        return tags

    def is_authentic(self, batch: Batch, untagged_indexes: Int64Array) -> bool:
        """Whether exactly the entries that the relay declared as forged fail their signature check."""
        if not len(untagged_indexes):
            return not batch.forged_indexes
        is_valid = self._signatures.check_signatures(batch.table, untagged_indexes)
        return tuple(untagged_indexes[~is_valid].tolist()) == batch.forged_indexes

    def is_refused_by_all(self, batch: Batch) -> bool:
        """Whether an entry that no MAC can excuse is forged. Such entries could make execution slow."""
        indexes = batch.remove_forged(np.flatnonzero(batch.table.rows[:, KIND] != BID))
        return not self._signatures.check_signatures(batch.table, indexes).all()

    def are_other_entries_signed(self, batch: Batch, untagged_indexes: Int64Array) -> bool:
        """Complete the signature checks of a batch that was authentic with these `untagged_indexes`."""
        indexes = np.delete(np.arange(len(batch.table)), untagged_indexes)
        return bool(self._signatures.check_signatures(batch.table, indexes).all())

    def _create_key_row(self, public_key: bytes, secret: bytes | None) -> bytes:
        # A site with an invalid key cannot sign either, and must not keep the validator from starting.
        if secret is None:
            return public_key.ljust(_KEY_ROW_SIZE, b"\0")
        return public_key + hash_mac_key(secret, (self._key.public_key, public_key), self._district) + b"\1"


def _group_bidders(rows: Int64Array) -> dict[RequestId, set[int]]:
    sites, solves, rounds, views = rows[:, SITE : VIEW + 1].T.tolist()
    if sites and solves.count(solves[0]) == rounds.count(rounds[0]) == views.count(views[0]) == len(sites):
        return {(solves[0], rounds[0], views[0]): set(sites)}
    bidders = defaultdict(set)
    for site, solve, number, view in zip(sites, solves, rounds, views, strict=True):
        bidders[solve, number, view].add(site)
    return dict(bidders)


@kernel
def _classify_entries(
    start: int,
    stop: int,
    data: EntryData,
    rows: EntryRows,
    digests: Annotated[ByteArray, Input(np.uint8, "row", DIGEST_SIZE)],
    tags: Annotated[ByteArray, Input(np.uint8, "tag byte")],
    site_keys: Annotated[ByteArray, Input(np.uint8, "site", _KEY_ROW_SIZE)],
    # Each range gets its own buffer.
    tag: Annotated[ByteArray, Sum(np.uint8, "own tag byte")],
    classes: Annotated[ByteArray, Output(np.uint8, "row")],
    compute_mac: int,
) -> None:
    for index in range(start, stop):
        classes[index], site = _OTHER, rows[index, SITE]
        if rows[index, KIND] != BID or site >= len(site_keys):
            continue
        if not _is_equal(data, rows[index, START], site_keys[site], _KEY_SIZE):
            continue
        classes[index] = _UNTAGGED_BID
        if site_keys[site, _KEY_ROW_SIZE - 1] and (index + 1) * TAG_SIZE <= len(tags):
            digest, key = get_address(digests[index]), get_address(site_keys[site]) + _KEY_SIZE
            status = call_function(
                compute_mac, get_address(tag), TAG_SIZE, digest, DIGEST_SIZE, key, MAC_KEY_SIZE
            )
            if status == 0 and _is_equal(tags, index * TAG_SIZE, tag, TAG_SIZE):
                classes[index] = _TAGGED_BID


@kernel
def _compute_tags(
    start: int,
    stop: int,
    site_keys: Annotated[ByteArray, Input(np.uint8, "row", _KEY_ROW_SIZE)],
    digest: Annotated[ByteArray, Input(np.uint8, DIGEST_SIZE)],
    tags: Annotated[ByteArray, Output(np.uint8, "row", TAG_SIZE)],
    compute_mac: int,
) -> None:
    for site in range(start, stop):
        tag, key = get_address(tags[site]), get_address(site_keys[site]) + _KEY_SIZE
        call_function(compute_mac, tag, TAG_SIZE, get_address(digest), DIGEST_SIZE, key, MAC_KEY_SIZE)


def _is_equal(data: ByteArray, start: int, expected: ByteArray, size: int) -> bool:
    """Its time does not depend on the first byte that differs."""
    difference = 0
    for offset in range(size):
        difference |= data[start + offset] ^ expected[offset]
    return difference == 0
