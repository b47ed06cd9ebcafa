"""Batches that await inclusion, and which validators vouch for each."""

from collections import OrderedDict
from collections.abc import Callable, Container, Iterable, Sequence, Set
from dataclasses import dataclass
from itertools import islice
from math import inf
from typing import Final

from gridquorum.common.bounded_map import BoundedMap
from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT, Batch
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.payloads import RequestId
from gridquorum.protocol.units import Int64Array
from gridquorum.protocol.votes import Committee
from gridquorum.validator.limits import MAX_BATCHES_PER_RELAY, Limits

MAX_ATTESTED_DIGESTS_PER_VALIDATOR: Final = 8 * MAX_BLOCK_BATCH_COUNT
ATTESTATION_BLOCK_COUNT: Final = 32
MAX_INCLUDED_DIGEST_COUNT: Final = 4 * MAX_BLOCK_BATCH_COUNT


@dataclass(slots=True)
class PooledBatch:
    batch: Batch
    # The relay whose quota this batch uses. None for a fetched one: those share the quota of a whole block.
    source: int | None
    # As `Limits.compute_charged_size` counts it.
    size: int
    is_authentic: bool
    bidders: dict[RequestId, set[int]]
    arrival_ms: float
    # Of the latest finalization that was known at its arrival. A laggard executes that block only later.
    arrival_view: int = -1
    # Blocks finalized without it since it arrived.
    omission_count: int = 0
    # None while some entries have passed by their MAC alone.
    has_valid_signatures: bool | None = None
    # The entries whose signatures have been checked, if the others are known to have passed by MAC.
    untagged_indexes: Int64Array | None = None

    def has_only_later_bids(self, view: float) -> bool:
        """Whether each entry is the bid of another site, for the request of a block after `view`."""
        site_count = sum(len(sites) for request_id, sites in self.bidders.items() if request_id[2] > view)
        return 0 < site_count == len(self.batch.entry_bytes)


class Attestations:
    """For each digest, the validators that have named it in recent blocks.

    A validator's oldest digests make room for its newest, since relays decide how many it has to name.
    """

    def __init__(self, threshold: int, validator_count: int) -> None:
        # The digests that threshold validators have named.
        self.attested: dict[Digest, None] = {}
        self._threshold = threshold
        self._capacity = max(MAX_ATTESTED_DIGESTS_PER_VALIDATOR, 2 * validator_count * MAX_BATCHES_PER_RELAY)
        self._validators: dict[Digest, set[int]] = {}
        # By validator, the block count at which it named each digest; oldest first.
        self._digests: list[OrderedDict[Digest, int]] = [OrderedDict() for _ in range(validator_count)]
        self._block_count = 0

    def get_validators(self, digest: Digest) -> Set[int]:
        return self._validators.get(digest, frozenset())

    def get_digests(self, validator: int) -> Container[Digest]:
        return self._digests[validator]

    def add(self, validator: int, digests: Sequence[Digest]) -> None:
        named = self._digests[validator]
        for digest in digests:
            named.setdefault(digest, self._block_count)
            validators = self._validators.setdefault(digest, set())
            validators.add(validator)
            if len(validators) == self._threshold:
                self.attested[digest] = None
        for digest in list(islice(named, max(len(named) - self._capacity, 0))):
            self._remove(validator, digest)

    def remove_digests(self, digests: Iterable[Digest]) -> None:
        for digest in digests if self._validators else ():
            self.attested.pop(digest, None)
            for validator in self._validators.pop(digest, ()):
                del self._digests[validator][digest]

    def record_block(self, included_digests: Iterable[Digest]) -> None:
        self.remove_digests(included_digests)
        self._block_count += 1
        expired_count = self._block_count - ATTESTATION_BLOCK_COUNT
        for validator, named in enumerate(self._digests if self._validators else ()):
            while named and named[digest := next(iter(named))] <= expired_count:
                self._remove(validator, digest)

    def _remove(self, validator: int, digest: Digest) -> None:
        del self._digests[validator][digest]
        validators = self._validators[digest]
        validators.remove(validator)
        if len(validators) < self._threshold:
            self.attested.pop(digest, None)
        if not validators:
            del self._validators[digest]


class _Quota:
    """The pooled batches of one source, oldest first."""

    def __init__(self, max_count: int, get_max_size: Callable[[], int]) -> None:
        self.sizes: OrderedDict[Digest, int] = OrderedDict()
        self._max_count = max_count
        self._get_max_size, self._size = get_max_size, 0

    def has_room(self, size: int) -> bool:
        return len(self.sizes) < self._max_count and self._size + size <= self._get_max_size()

    def add(self, digest: Digest, size: int) -> None:
        self.sizes[digest] = size
        self._size += size

    def remove(self, digest: Digest) -> None:
        self._size -= self.sizes.pop(digest)


class BatchPool:
    def __init__(self, committee: Committee, limits: Limits) -> None:
        # In order of arrival; and those of them that this validator has yet to acknowledge, and to report.
        self.batches: dict[Digest, PooledBatch] = {}
        self.unacknowledged: dict[Digest, None] = {}
        self.unreported: OrderedDict[Digest, PooledBatch] = OrderedDict()
        self.acknowledgements = Attestations(committee.quorum, committee.size)
        self.omissions = Attestations(committee.max_faulty + 1, committee.size)
        self.confirmations = Attestations(committee.max_faulty + 1, committee.size)
        self._quotas: dict[int | None, _Quota] = {
            relay: _Quota(limits.max_pool_batches_per_relay, lambda: limits.max_pool_bytes_per_relay)
            for relay in range(committee.size)
        }
        self._quotas[None] = _Quota(MAX_BLOCK_BATCH_COUNT, lambda: limits.max_block_bytes)
        self._included: BoundedMap[Digest, None] = BoundedMap(MAX_INCLUDED_DIGEST_COUNT)
        # See `remove_proposed`.
        self._filtered: BoundedMap[Digest, None] = BoundedMap(MAX_INCLUDED_DIGEST_COUNT)

    def is_known(self, digest: Digest) -> bool:
        return digest in self.batches or digest in self._included

    def select_unproposed(self, digests: Iterable[Digest]) -> list[Digest]:
        """Leave out the batches of finalized proposals, also those that a filter has changed."""
        return [digest for digest in self.select_unincluded(digests) if digest not in self._filtered]

    def select_unincluded(self, digests: Iterable[Digest]) -> list[Digest]:
        return [digest for digest in digests if digest not in self._included]

    def add(self, pooled: PooledBatch) -> None:
        """Replace any copy: a leader can predict a relay's batch, and have that relay fetch it first."""
        digest, quota = pooled.batch.digest, self._quotas[pooled.source]
        if digest in self.batches:
            self.remove(digest)
        while quota.sizes and not quota.has_room(pooled.size):
            self.remove(next(iter(quota.sizes)))
        if quota.has_room(pooled.size):
            quota.add(digest, pooled.size)
            self.batches[digest] = self.unreported[digest] = pooled
            if pooled.is_authentic:
                self.unacknowledged[digest] = None

    def pin(self, pooled: PooledBatch) -> None:
        """Move a batch to the quota of fetched ones, where its relay cannot evict it, if that has room."""
        if self._quotas[None].has_room(pooled.size):
            self._quotas[pooled.source].remove(pooled.batch.digest)
            self._quotas[None].add(pooled.batch.digest, pooled.size)
            pooled.source = None

    def remove(self, digest: Digest) -> None:
        if pooled := self.batches.pop(digest, None):
            self._quotas[pooled.source].remove(digest)
            self.unacknowledged.pop(digest, None)
            self.unreported.pop(digest, None)

    def remove_proposed(self, batches: Iterable[Batch]) -> None:
        """Call for a finalized block whose filter has discarded entries of `batches`.

        The header does not name those batches, so a peer may not know of them, and may propose them again.
        """
        digests = [batch.digest for batch in batches]
        for attestations in (self.acknowledgements, self.omissions, self.confirmations):
            attestations.remove_digests(digests)
        for digest in digests:
            self._filtered.put(digest, None)
            self.remove(digest)

    def record_block(self, batches: Iterable[Batch], view: float = inf) -> None:
        """`view` is the block's. It has not omitted the later rounds' bids that a slow validator holds."""
        digests = [batch.digest for batch in batches]
        self.acknowledgements.record_block(digests)
        self.omissions.record_block(digests)
        self.confirmations.record_block(digests)
        for digest in digests:
            self._included.put(digest, None)
            self.remove(digest)
        for pooled in self.batches.values():
            pooled.omission_count += view > pooled.arrival_view and not pooled.has_only_later_bids(view)
