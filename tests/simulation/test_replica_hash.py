"""The replica comparison must not request more than a validator's send buffer holds."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from gridquorum.simulation.control import HashReplica
from gridquorum.simulation.worker import replica_hash
from gridquorum.validator.hosting.client_links import CLIENT_LIMITS
from gridquorum.validator.limits import Limits


@pytest.mark.parametrize("site_count", [400, 4000, 10_000])
def test_concurrent_reads_of_full_blocks_fit_in_the_send_buffer(monkeypatch, site_count):
    pending_heights, pending_counts = set(), []

    async def read_height(reader, validator, height):
        pending_heights.add(height)
        await asyncio.sleep(0)
        pending_counts.append(len(pending_heights))
        pending_heights.remove(height)
        return SimpleNamespace(digest=bytes([height]), state_root=b""), b""

    monkeypatch.setattr(replica_hash, "_read_height", read_height)
    reader, block_bytes = SimpleNamespace(invalid_counts=Counter()), Limits(site_count, 31).max_block_bytes
    result = asyncio.run(replica_hash.hash_replica(reader, HashReplica(0, 20, 1), block_bytes))
    assert (len(pending_counts), result.block_digest) == (20, bytes([20]))
    # The buffer's size is checked before an answer is added to it.
    assert (max(pending_counts) - 1) * block_bytes <= CLIENT_LIMITS.max_send_buffer_size
