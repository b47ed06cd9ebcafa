"""Checks that a batch's entries come from the keys that they name.

A bid passes with this validator's MAC, or else with its signature; every other entry needs its signature.
A dishonest site and relay can therefore make a bid pass at some validators only. That splits nothing:

- Authentication gates only acknowledgements and notarize votes. Execution never repeats it.
- A leader names a batch that a quorum has acknowledged, so f + 1 honest validators vote for the block. The
  others then follow, because one honest vote shows that each bid came from its site.
- A batch is reported as omitted only after all its signatures have been checked.
- The market checks the signatures of the bids that it publishes, and of those that it counts as violations.
"""

from collections.abc import Iterable
from contextlib import suppress
from hmac import compare_digest

from gridquorum.protocol.authenticators import MacKey, get_tag
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.encoding import Digest, PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.genesis import SiteCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid


class BatchAuthenticator:
    def __init__(self, key: SigningKey, district: Digest, sites: Iterable[SiteCard]) -> None:
        self._key = key
        self._district = district
        self._mac_keys: dict[PublicKey, MacKey] = {}
        self.set_sites(sites)

    def set_sites(self, sites: Iterable[SiteCard]) -> None:
        previous, self._mac_keys = self._mac_keys, {}
        for key in (site.bidding_key for site in sites):
            # Such a site cannot sign either, and must not keep the validator from starting.
            with suppress(VerificationError):
                self._mac_keys[key] = previous.get(key) or MacKey(self._key, key, self._district)

    def is_authentic(self, batch: Batch, tags: bytes = b"") -> bool:
        """Whether exactly the entries that the relay declared as forged fail. Without tags, by signature."""
        forged_indexes = tuple(
            index
            for index, entry in enumerate(batch.entries)
            if not (
                (
                    tags
                    and index not in batch.forged_indexes
                    and self._has_valid_tag(entry, get_tag(tags, index))
                )
                or entry.is_signature_valid(self._district)
            )
        )
        return forged_indexes == batch.forged_indexes

    def are_tagged_entries_signed(self, batch: Batch, tags: bytes) -> bool:
        """Complete the signature checks of a batch that was authentic with these tags."""
        return all(
            entry.is_signature_valid(self._district)
            for index, entry in enumerate(batch.entries)
            if index not in batch.forged_indexes and self._has_valid_tag(entry, get_tag(tags, index))
        )

    def _has_valid_tag(self, entry: Entry, tag: bytes) -> bool:
        mac_key = self._mac_keys.get(entry.public_key)
        return (
            mac_key is not None
            and isinstance(entry.payload, Bid)
            and compare_digest(mac_key.compute_tag(entry.digest), tag)
        )
