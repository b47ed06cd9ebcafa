"""Checks that a batch's entries come from the keys that they name.

A bid passes with this validator's MAC, or else with its signature; every other entry needs its signature.
A dishonest site and relay can therefore make a bid pass at some validators only. That splits nothing:

- Authentication gates only acknowledgements and notarize votes. Execution never repeats it.
- A leader names a batch that a quorum has acknowledged, so f + 1 honest validators vouch for it: by their
  vote, or else by an acknowledgement to everyone. The others follow, since an honest one is among any f + 1.
- A batch is reported as omitted only after all its signatures have been checked.
- The market checks the signatures of the bids that it publishes, and of those that it counts as violations.
"""

from collections.abc import Iterable
from contextlib import suppress
from hmac import compare_digest

from gridquorum.protocol.authenticators import TAG_SIZE, MacKey
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.encoding import Digest, PublicKey
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.genesis import SiteCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid
from gridquorum.validator.signatures.cache import SignatureCache


class BatchAuthenticator:
    def __init__(
        self, key: SigningKey, district: Digest, sites: Iterable[SiteCard], signatures: SignatureCache
    ) -> None:
        self._key = key
        self._signatures = signatures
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
        untagged_indexes = self.find_untagged(batch, tags)
        forged_indexes = tuple(
            index for index in untagged_indexes if not self._signatures.is_valid(batch.entries[index])
        )
        return forged_indexes == batch.forged_indexes

    def is_refused_by_all(self, batch: Batch) -> bool:
        """Whether an entry that no MAC can excuse is forged. Such entries could make execution slow."""
        declared_indexes = set(batch.forged_indexes)
        return not all(
            index in declared_indexes or isinstance(entry.payload, Bid) or self._signatures.is_valid(entry)
            for index, entry in enumerate(batch.entries)
        )

    def are_tagged_entries_signed(self, batch: Batch, tags: bytes) -> bool:
        """Complete the signature checks of a batch that was authentic with these tags."""
        untagged_indexes = set(self.find_untagged(batch, tags))
        return all(
            self._signatures.is_valid(entry)
            for index, entry in enumerate(batch.entries)
            if index not in untagged_indexes
        )

    def find_untagged(self, batch: Batch, tags: bytes) -> list[int]:
        """Return the indexes of the entries that do not pass by MAC. A short tag never matches."""
        get_mac_key = self._mac_keys.get
        expected_tags = [
            mac_key.compute_tag(entry.digest)
            if type(entry.payload) is Bid and (mac_key := get_mac_key(entry.public_key))
            else b""
            for entry in batch.entries
        ]
        if all(expected_tags) and not batch.forged_indexes and compare_digest(b"".join(expected_tags), tags):
            return []
        return [
            index
            for index, tag in enumerate(expected_tags)
            if index in batch.forged_indexes
            or not (tag and compare_digest(tag, tags[index * TAG_SIZE : (index + 1) * TAG_SIZE]))
        ]
