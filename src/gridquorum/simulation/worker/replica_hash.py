"""Hashes what one validator serves to an auditor."""

import asyncio
from hashlib import sha256
from typing import Final

from gridquorum.client import Reader, ReadError
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import encode
from gridquorum.simulation.control import HashReplica, ReplicaHash
from gridquorum.validator.hosting.client_links import count_concurrent_block_reads

# A validator that restored a snapshot serves older blocks only once it has fetched them.
BACKFILL_TIMEOUT_S: Final = 60.0
RETRY_DELAY_S: Final = 0.25


async def hash_replica(reader: Reader, request: HashReplica, max_block_bytes: int) -> ReplicaHash:
    read_count = count_concurrent_block_reads(max_block_bytes)
    content, tip = sha256(), None
    # Downwards, like a backfill, so that the timeout limits each of its steps and not its whole duration.
    all_heights = range(request.height, 0, -request.spacing)
    for start in range(0, len(all_heights), read_count):
        heights = all_heights[start : start + read_count]
        try:
            reads = await asyncio.gather(*(_read_height(reader, request.validator, h) for h in heights))
        except ReadError as error:
            return ReplicaHash(error=str(error))
        for header, data in reads:
            content.update(data)
            tip = tip or header
    if reader.invalid_counts[request.validator]:
        return ReplicaHash(error=f"validator {request.validator} served data that failed verification")
    return ReplicaHash(content.digest(), tip.digest, tip.state_root) if tip else ReplicaHash()


async def _read_height(reader: Reader, validator: int, height: int) -> tuple[Header, bytes]:
    loop = asyncio.get_running_loop()
    deadline_s = loop.time() + BACKFILL_TIMEOUT_S
    while True:
        try:
            block = (await reader.read_block(height, validator)).value
            reference, schedule = block.header.outcome.schedule, None
            if reference is not None and reference.height == height:
                schedule = (await reader.read_schedule(height, validator)).value
            return block.header, encode((block, schedule))
        except ReadError as error:
            if loop.time() > deadline_s:
                raise ReadError(f"height {height}: {error}") from error
            await asyncio.sleep(RETRY_DELAY_S)
