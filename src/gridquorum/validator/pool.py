"""Batches that await inclusion, and which validators vouch for each."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Sequence, Set
from dataclasses import dataclass
from typing import Final

from gridquorum import market
from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT, Batch
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.votes import Committee
from gridquorum.validator.limits import BoundedMap

MAX_BATCHES_PER_RELAY: Final = 128
MAX_WITNESSED_DIGESTS_PER_VALIDATOR: Final = 8 * MAX_BLOCK_BATCH_COUNT
WITNESS_BLOCK_COUNT: Final = 32
MAX_INCLUDED_DIGEST_COUNT: Final = 4 * MAX_BLOCK_BATCH_COUNT

RoundId = tuple[int, int]


@dataclass(slots=True)
class PooledBatch:
    batch: Batch
    # The validator whose quota this batch uses: its relay, or the peer from which it was fetched.
    source: int
    size: int
    is_authentic: bool
    # By solve and round.
    bidders: dict[RoundId, set[int]]
    arrival_ms: float
    # Blocks finalized without it since it arrived.
    omission_count: int = 0
    # None while some entries have passed by their MAC alone.
    has_valid_signatures: bool | None = None


def find_bidders(batch: Batch, state: market.State) -> dict[RoundId, set[int]]:
    bidders = defaultdict(set)
    sites = state.roster.sites
    for index, entry in enumerate(batch.entries):
        bid = entry.payload
        if (
            isinstance(bid, Bid)
            and bid.site < len(sites)
            and sites[bid.site].bidding_key == entry.public_key
            and index not in batch.forged_indexes
        ):
            bidders[bid.solve, bid.round].add(bid.site)
    return dict(bidders)


def get_batch_size(batch: Batch) -> int:
    return sum(map(len, batch.entry_bytes))


class Witnesses:
    """For each digest, the validators that have named it in recent blocks."""

    def __init__(self, threshold: int) -> None:
        # The digests that threshold validators have named.
        self.attested: dict[Digest, None] = {}
        self._threshold = threshold
        self._validators: dict[Digest, set[int]] = {}
        self._digest_counts: Counter[int] = Counter()
        self._digests_by_block: deque[list[Digest]] = deque([[]])

    def get_validators(self, digest: Digest) -> Set[int]:
        return self._validators.get(digest, frozenset())

    def add(self, validator: int, digests: Sequence[Digest]) -> None:
        for digest in digests[: MAX_WITNESSED_DIGESTS_PER_VALIDATOR - self._digest_counts[validator]]:
            if digest not in self._validators:
                self._validators[digest] = set()
                self._digests_by_block[-1].append(digest)
            validators = self._validators[digest]
            if validator not in validators:
                validators.add(validator)
                self._digest_counts[validator] += 1
                if len(validators) == self._threshold:
                    self.attested[digest] = None

    def record_block(self, included_digests: Iterable[Digest]) -> None:
        self._digests_by_block.append([])
        expired = (
            self._digests_by_block.popleft() if len(self._digests_by_block) > WITNESS_BLOCK_COUNT else ()
        )
        for digest in (*included_digests, *expired):
            self.attested.pop(digest, None)
            self._digest_counts.subtract(self._validators.pop(digest, ()))


class BatchPool:
    def __init__(self, committee: Committee, max_bytes_per_source: int) -> None:
        # In order of arrival.
        self.batches: dict[Digest, PooledBatch] = {}
        self.acknowledgements = Witnesses(committee.quorum)
        self.omissions = Witnesses(committee.max_faulty + 1)
        self._max_bytes_per_source = max_bytes_per_source
        self._by_source: defaultdict[int, dict[Digest, int]] = defaultdict(dict)
        self._included: BoundedMap[Digest, None] = BoundedMap(MAX_INCLUDED_DIGEST_COUNT)

    def is_known(self, digest: Digest) -> bool:
        return digest in self.batches or digest in self._included

    def select_unincluded(self, digests: Iterable[Digest]) -> list[Digest]:
        return [digest for digest in digests if digest not in self._included]

    def add(self, pooled: PooledBatch) -> None:
        sizes = self._by_source[pooled.source]
        self.batches[pooled.batch.digest] = pooled
        sizes[pooled.batch.digest] = pooled.size
        while len(sizes) > MAX_BATCHES_PER_RELAY or sum(sizes.values()) > self._max_bytes_per_source:
            self.remove(next(iter(sizes)))

    def remove(self, digest: Digest) -> None:
        if pooled := self.batches.pop(digest, None):
            del self._by_source[pooled.source][digest]

    def record_block(self, batches: Iterable[Batch]) -> None:
        digests = [batch.digest for batch in batches]
        self.acknowledgements.record_block(digests)
        self.omissions.record_block(digests)
        for digest in digests:
            self._included.put(digest, None)
            self.remove(digest)
        for pooled in self.batches.values():
            pooled.omission_count += 1
