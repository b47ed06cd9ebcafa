"""Bounds on what one relay or client can make a validator hold or check."""

from collections.abc import Callable, Iterable
from typing import Final, NamedTuple, cast

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT, Batch
from gridquorum.protocol.cases import Dispute, MeteredService, MeterService, Ruling
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.payloads import (
    BoundsChange,
    Fallback,
    FeederRestriction,
    ProposalApproval,
    SolveRequest,
    VoteEvidence,
)
from gridquorum.protocol.payments import PaymentBatch, Tariff, UtilityInvoice
from gridquorum.protocol.votes import compute_max_faulty
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS


def _get_kind(payload_type: type[Record]) -> int:
    return cast(int, payload_type.__struct_config__.tag)


# Budgets refill by one tick per finalized block and per TICK_MS, so they follow the pace of the rounds.
TICK_MS: Final = 100
MAX_BATCHES_PER_RELAY: Final = 128
MAX_WINDOW_BATCH_COUNT: Final = 16
_MIN_IDLE_BLOCK_WEIGHT: Final = 2048
_MIN_ROUND_WINDOW_WEIGHT: Final = 4
_EXECUTED_SITES_PER_MS: Final = 8
# In maximum block ages. With 400 sites that is 5 s, half of the 10 s in which a block is promised.
_MAX_WAIT_FACTOR: Final = 2.5
# A bid's entry, rounded up.
_BID_BYTES: Final = 1024
# Executing an entry of these types takes as long as this many other entries, in a small district.
_COSTLY_WEIGHTS: Final[dict[type[Record], int]] = {
    **dict.fromkeys((FeederRestriction, PaymentBatch, UtilityInvoice), 4),
    **dict.fromkeys((VoteEvidence, Proposal, ProposalApproval, MeterService, MeteredService), 16),
    Tariff: 64,
}
_EXTRA_WEIGHTS: Final = {_get_kind(item): weight - 1 for item, weight in _COSTLY_WEIGHTS.items()}
# Full windows take this share of the maximum block age to execute, which leaves as much for the due work.
_WINDOW_AGE_DIVISOR: Final = 8
# In pools and blocks a unit of weight counts as at least this, so their sizes also bound the execution time.
_MIN_BYTES_PER_WEIGHT: Final = 512
# The estimated costs of the largest valid block add up to this share of the maximum block age.
_BLOCK_AGE_DIVISOR: Final = 2


class _Cost(NamedTuple):
    fixed_ns: int
    per_site_ns: int = 0


_COSTS: Final[dict[type[Record], _Cost]] = {
    **dict.fromkeys((Fallback, BoundsChange), _Cost(50_000)),
    SolveRequest: _Cost(50_000, 1),
    FeederRestriction: _Cost(500_000, 5),
    Tariff: _Cost(8_000_000),
    **dict.fromkeys((Dispute, Ruling), _Cost(100_000, 20)),
    **dict.fromkeys((PaymentBatch, UtilityInvoice), _Cost(500_000, 100)),
    **dict.fromkeys((Proposal, ProposalApproval), _Cost(1_000_000, 500)),
    **dict.fromkeys((MeterService, MeteredService), _Cost(300_000, 175)),
}


def get_entry_weight(entry: Entry) -> int:
    return _COSTLY_WEIGHTS.get(type(entry.payload), 1)


def _sum_entry_weights(batch: Batch) -> int:
    kinds = batch.entry_kinds
    return len(kinds) + sum(weight * kinds.count(kind) for kind, weight in _EXTRA_WEIGHTS.items())


def compute_max_peer_frame_bytes(site_count: int) -> int:
    """A snapshot, or a sync response of several blocks, travels in one frame."""
    return 32_768 * site_count + (32 << 20)


class RelayBudget:
    """Limits a relay's entries, whose weight stands for CPU time, and their bytes, which fill blocks."""

    def __init__(self, entries: TokenBucket, size: TokenBucket) -> None:
        self._entries = entries
        self._size = size

    def has_credit(self, tick: float) -> bool:
        return self._entries.get_level(tick) > 0 and self._size.get_level(tick) > 0

    def try_spend(self, entry: Entry, tick: float) -> bool:
        size = len(entry.data)
        if self._size.get_level(tick) < size or not self._entries.try_spend(get_entry_weight(entry), tick):
            return False
        self._size.charge(size)
        return True

    def charge(self, batch: Batch) -> None:
        self._entries.charge(_sum_entry_weights(batch))
        self._size.charge(batch.size)


class Limits:
    """Limits that depend on the district's size. They grow as sites join, so read them at each use."""

    def __init__(self, site_count: int, validator_count: int) -> None:
        self._validator_count = validator_count
        self._buckets: list[tuple[TokenBucket, Callable[[], tuple[float, float]]]] = []
        self.set_site_count(site_count)

    def set_site_count(self, site_count: int) -> None:
        self.site_count, validator_count = site_count, self._validator_count
        # Four times an even share, for sites that fail over and for meters.
        self.relay_entries_per_tick = 4 * -(-site_count // validator_count) + 16
        self.relay_bytes_per_tick = _BID_BYTES * self.relay_entries_per_tick
        # A relay's window of unfinalized entries other than bids. All windows together hold a block that
        # takes about as long as a round, and during a solve as many entries as an active round.
        idle_block_weight = max(site_count, _MIN_IDLE_BLOCK_WEIGHT)
        self.idle_window_weight = idle_block_weight // validator_count
        self.round_window_weight = max(site_count // (8 * validator_count), _MIN_ROUND_WINDOW_WEIGHT)
        self.window_batch_count = min(MAX_BLOCK_BATCH_COUNT // (2 * validator_count), MAX_WINDOW_BATCH_COUNT)
        self.relay_entry_burst = site_count + 256
        # Bids, readings and fallbacks at once, and some of them twice.
        self._max_usual_block_weight = 4 * site_count + 1024
        self.max_block_bytes = 2 * _BID_BYTES * site_count + (2 << 20)
        # The full pools of f relays fit in one block beside a round's bids. Otherwise those relays could
        # make an honest leader omit batches, and its followers would replace it as a censor.
        max_faulty = max(compute_max_faulty(validator_count), 1)
        self.max_pool_bytes_per_relay = min(
            2 * _BID_BYTES * self.relay_entry_burst,
            (self.max_block_bytes - _BID_BYTES * site_count) // max_faulty,
        )
        self.max_pool_batches_per_relay = min(
            MAX_BATCHES_PER_RELAY, (MAX_BLOCK_BATCH_COUNT - 2 * validator_count) // max_faulty
        )
        # A proposal can wait unread while a signature of every site is checked.
        self.max_block_age_ms = MAX_CLOCK_SKEW_MS + site_count // _EXECUTED_SITES_PER_MS
        self.max_wait_ms = _MAX_WAIT_FACTOR * self.max_block_age_ms
        self.weight_unit_ns = 1_000_000 * self.max_block_age_ms // (_WINDOW_AGE_DIVISOR * idle_block_weight)
        self.max_peer_frame_bytes = compute_max_peer_frame_bytes(site_count)
        charges = {_get_kind(item): self._compute_charge(item) for item in (*_COSTLY_WEIGHTS, *_COSTS)}
        self._extra_charges = {
            kind: size - _MIN_BYTES_PER_WEIGHT
            for kind, size in charges.items()
            if size > _MIN_BYTES_PER_WEIGHT
        }
        for bucket, get_limits in self._buckets:
            bucket.set_limits(*get_limits())

    def estimate_cost_ns(self, payload_type: type[Record]) -> int:
        """Return the execution time of one entry, or 0 for a type that is executed in bulk."""
        cost = _COSTS.get(payload_type, _Cost(0))
        return cost.fixed_ns + cost.per_site_ns * self.site_count

    def get_entry_charge(self, entry: Entry) -> int:
        """Return the bytes that stand for its cost. A batch counts as their sum, or as its size if more."""
        return _MIN_BYTES_PER_WEIGHT + self._extra_charges.get(_get_kind(type(entry.payload)), 0)

    def compute_charged_size(self, batch: Batch) -> int:
        """Return what `batch` takes of a pool's quota and of a block."""
        kinds = batch.entry_kinds
        extra_bytes = sum(size * kinds.count(kind) for kind, size in self._extra_charges.items())
        return max(batch.size, _MIN_BYTES_PER_WEIGHT * len(kinds) + extra_bytes)

    def _compute_charge(self, payload_type: type[Record]) -> int:
        """Any entry must fit the half of a relay's quota that is not kept for bids."""
        budget_ns = 1_000_000 * self.max_block_age_ms // _BLOCK_AGE_DIVISOR
        cost_bytes = -(-self.max_block_bytes * self.estimate_cost_ns(payload_type) // budget_ns)
        weight_bytes = _MIN_BYTES_PER_WEIGHT * _COSTLY_WEIGHTS.get(payload_type, 1)
        return min(max(cost_bytes, weight_bytes), self.max_pool_bytes_per_relay // 2)

    def create_bucket(self, get_limits: Callable[[], tuple[float, float]]) -> TokenBucket:
        """`get_limits` returns its rate and capacity, and is called again when sites have joined."""
        self._buckets.append((bucket := TokenBucket(*get_limits()), get_limits))
        return bucket

    def get_usual_share(self, batches: Iterable[Batch]) -> float:
        """Return the share of a block's execution that counts as necessary. A leader can pad its blocks."""
        weight = sum(map(_sum_entry_weights, batches))
        return self._max_usual_block_weight / max(weight, self._max_usual_block_weight)

    def create_relay_budget(self, burst_factor: int) -> RelayBudget:
        return RelayBudget(
            self.create_bucket(lambda: (self.relay_entries_per_tick, burst_factor * self.relay_entry_burst)),
            self.create_bucket(
                lambda: (self.relay_bytes_per_tick, burst_factor * self.max_pool_bytes_per_relay / 2)
            ),
        )
