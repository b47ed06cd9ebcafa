"""Finds every container that a Node holds and compares its length with a limit.

A container without an entry in the table gets a small default, so a new unbounded one fails under a flood.
"""

from collections import deque
from operator import gt, length_hint
from types import SimpleNamespace

from gridquorum.common.bounded_map import BoundedMap
from gridquorum.consensus.tally import MAX_VOTES_PER_SIGNER
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, MAX_BLOCK_BATCH_COUNT
from gridquorum.protocol.payloads import Bid
from gridquorum.validator.batches.fair_queue import MAX_QUEUED_ENTRIES_PER_KEY
from gridquorum.validator.batches.pool import (
    MAX_ATTESTED_DIGESTS_PER_VALIDATOR,
    MAX_BATCHES_PER_RELAY,
    PooledBatch,
)
from gridquorum.validator.chain import MAX_ABANDONED_BLOCK_COUNT
from tests.simulator.checkers import CheckError

MIN_DEFAULT_LIMIT = 40
# Its key and its signature.
MIN_ENTRY_BYTES = 96
# A walk costs as much as a dozen steps.
WALK_STEP_COUNT = 500
CONTAINER_TYPES = (dict, list, set, deque)
INSPECTED_PACKAGES = ("gridquorum.validator.", "gridquorum.consensus.")


def _create_limits(host):
    node = host.node
    size, tip_view = node.committee.size, node.chain.tip.context.view
    # Only a quorum can add a view, and Simplex needs its certificates and its block until a finalization.
    open_view_count = 1 + sum(view > tip_view for view in host.cluster.votes.views)
    batch_count = size * MAX_BATCHES_PER_RELAY + MAX_BLOCK_BATCH_COUNT
    digest_count = size * MAX_ATTESTED_DIGESTS_PER_VALIDATOR
    key_count = 3 * len(node.genesis.sites) + 2 * size
    queued_count = 2 * len(node.genesis.sites) * MAX_QUEUED_ENTRIES_PER_KEY
    return {
        "Simplex.notarizations": open_view_count,
        # A laggard keeps those above its tip. The others stay until its next full step.
        "Simplex.superseded_notarizations": open_view_count + MIN_DEFAULT_LIMIT,
        "Simplex.nullifications": open_view_count,
        "Chain": 2 * open_view_count + MAX_ABANDONED_BLOCK_COUNT,
        "Tally._signatures": size * MAX_VOTES_PER_SIGNER,
        "Tally._votes[]": MAX_VOTES_PER_SIGNER,
        "BatchPool.batches": batch_count,
        "BatchPool.unacknowledged": batch_count,
        "BatchPool.unreported": batch_count,
        "BatchPool._quotas": size + 1,
        "_Quota.sizes": MAX_BLOCK_BATCH_COUNT,
        "PooledBatch.bidders": MAX_BATCH_ENTRY_COUNT,
        "Dissemination": batch_count,
        "Attestations.attested": digest_count,
        "Attestations._validators": digest_count,
        "Attestations._digests[]": MAX_ATTESTED_DIGESTS_PER_VALIDATOR,
        "_Candidate.batches": MAX_BLOCK_BATCH_COUNT,
        "LinkRepair._announced_digests": MAX_BLOCK_BATCH_COUNT,
        "LinkRepair._fetches": MAX_BLOCK_BATCH_COUNT,
        "Limits._buckets": 3 * size + 2,
        "CheckQueue._waiting[]": node.limits.max_pool_bytes_per_relay // MIN_ENTRY_BYTES,
        "Collection._selected_digests": MAX_BLOCK_BATCH_COUNT,
        "Relay._window": node.limits.max_pool_batches_per_relay,
        "KeyQuotas": 2 * key_count,
        "ReadingOrder": key_count,
        "FairQueue._items": queued_count,
        "FairQueue._heap": queued_count,
        "FairQueue": key_count,
    }


def _iterate_containers(name, value, visited_ids, owner=None):
    """Yield each container's name, the container, and the object whose attribute it is, if any."""
    if id(value) in visited_ids:
        return
    visited_ids.add(id(value))
    if isinstance(value, CONTAINER_TYPES):
        yield name, value, owner
        children = [(f"{name}[]", item) for item in (value.values() if isinstance(value, dict) else value)]
        owner = None
    elif type(value).__module__.startswith(INSPECTED_PACKAGES):
        attributes = getattr(value, "__dict__", None) or getattr(value, "__slots__", ())
        children = [(f"{type(value).__name__}.{key}", getattr(value, key)) for key in attributes]
        owner = value
    else:
        return
    for child_name, child in children:
        if not isinstance(child, bytes | int | float | None):
            yield from _iterate_containers(child_name, child, visited_ids, owner)


class MemoryChecker:
    """Measures the node's lasting containers at every step, and walks the node for new ones now and then."""

    def __init__(self, host):
        self._host = host
        self._node = None
        self._step_count = 0
        # Parallel lists. An attribute is read anew each time, since it may have been reassigned.
        self._owners, self._attributes, self._limits = [], [], []

    def check_step(self):
        self._step_count += 1
        self._check_relay_window()
        lengths = map(length_hint, map(getattr, self._owners, self._attributes))
        is_walk_due = self._node is not self._host.node or self._step_count % WALK_STEP_COUNT == 0
        # Some limits grow with the open views, so only a walk decides.
        if is_walk_due or any(map(gt, lengths, self._limits)):
            self.check_all()

    def _check_relay_window(self):
        """The batches with entries other than bids have a lower limit than the whole window."""
        node = self._host.node
        window, limit = node.relay._window, node.limits.window_batch_count
        if len(window) > limit:
            count = sum(
                any(not isinstance(item.entry.payload, Bid) for item in batch.items.values())
                for batch in window.values()
            )
            if count > limit:
                raise CheckError(
                    f"{self._host.name} has {count} open batches of other entries; the limit is {limit}"
                )

    def check_all(self):
        self._check_relay_window()
        host = self._host
        self._node, limits = host.node, _create_limits(host)
        self._owners, self._attributes, self._limits = [], [], []
        default_limit = max(MIN_DEFAULT_LIMIT, host.node.committee.size, len(host.node.roster.sites))
        for name, container, owner in _iterate_containers("Node", host.node, set()):
            class_name, _, attribute = name.partition(".")
            if isinstance(container, BoundedMap):
                limit = container._capacity
            else:
                limit = limits.get(name) or limits.get(class_name, default_limit)
            if len(container) > limit:
                raise CheckError(f"{host.name} holds {len(container)} items in {name}; the limit is {limit}")
            if owner is None and (name in limits or isinstance(container, BoundedMap)):
                owner, attribute = SimpleNamespace(item=container), "item"
            if owner is not None and not isinstance(owner, PooledBatch):
                self._owners.append(owner)
                self._attributes.append(attribute)
                self._limits.append(limit)
