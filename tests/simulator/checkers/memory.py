"""Finds every container that a Node holds and compares its length with a limit.

A container without an entry in the table gets a small default, so a new unbounded one fails under a flood.
"""

from collections import deque

from gridquorum.consensus.tally import MAX_VOTES_PER_SIGNER
from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT
from gridquorum.validator.chain import MAX_ABANDONED_BLOCK_COUNT
from gridquorum.validator.limits import BoundedMap
from gridquorum.validator.pool import MAX_BATCHES_PER_RELAY, MAX_WITNESSED_DIGESTS_PER_VALIDATOR
from gridquorum.validator.relay import MAX_QUEUED_ENTRIES_PER_KEY
from tests.simulator.checkers import CheckError

MIN_DEFAULT_LIMIT = 40
CONTAINER_TYPES = (dict, list, set, deque)
INSPECTED_PACKAGES = ("gridquorum.validator.", "gridquorum.consensus.")


def _create_limits(host):
    node = host.node
    size, tip_view = node.committee.size, node.chain.tip.context.view
    # Only a quorum can add a view, and Simplex needs its certificates and its block until a finalization.
    open_view_count = 1 + sum(view > tip_view for view in host.cluster.votes.views)
    batch_count = size * MAX_BATCHES_PER_RELAY + MAX_BLOCK_BATCH_COUNT
    digest_count = size * MAX_WITNESSED_DIGESTS_PER_VALIDATOR
    return {
        "Simplex.notarizations": open_view_count,
        "Simplex.nullifications": open_view_count,
        "Chain": 2 * open_view_count + MAX_ABANDONED_BLOCK_COUNT,
        "Tally._signatures": size * MAX_VOTES_PER_SIGNER,
        "Tally._votes[]": MAX_VOTES_PER_SIGNER,
        "BatchPool.batches": batch_count,
        "BatchPool._by_source[]": MAX_BLOCK_BATCH_COUNT,
        "Dissemination": batch_count,
        "Witnesses.attested": digest_count,
        "Witnesses._validators": digest_count,
        "Witnesses._digests[]": MAX_WITNESSED_DIGESTS_PER_VALIDATOR,
        "_Candidate.batches": MAX_BLOCK_BATCH_COUNT,
        "Relay._queue": 2 * len(node.genesis.sites) * MAX_QUEUED_ENTRIES_PER_KEY,
    }


def _iterate_containers(name, value, visited_ids):
    if id(value) in visited_ids:
        return
    visited_ids.add(id(value))
    if isinstance(value, CONTAINER_TYPES):
        yield name, value
        children = [(f"{name}[]", item) for item in (value.values() if isinstance(value, dict) else value)]
    elif type(value).__module__.startswith(INSPECTED_PACKAGES):
        attributes = getattr(value, "__dict__", None) or getattr(value, "__slots__", ())
        children = [(f"{type(value).__name__}.{key}", getattr(value, key)) for key in attributes]
    else:
        return
    for child_name, child in children:
        if not isinstance(child, bytes | int | float | None):
            yield from _iterate_containers(child_name, child, visited_ids)


def check_memory(host):
    limits = _create_limits(host)
    default_limit = max(MIN_DEFAULT_LIMIT, host.node.committee.size, len(host.cluster.sites))
    for name, container in _iterate_containers("Node", host.node, set()):
        if isinstance(container, BoundedMap):
            limit = container._capacity
        else:
            limit = limits.get(name) or limits.get(name.partition(".")[0], default_limit)
        if len(container) > limit:
            raise CheckError(f"{host.name} holds {len(container)} items in {name}; the limit is {limit}")
