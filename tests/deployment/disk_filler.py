"""A validator that pads its batches: python -m tests.deployment.disk_filler CONFIG MEMBER_KEY

It signs entries with its own key, a colluding member's and a stranger's, forges some, and replays the other
members' entries. It prints the bytes that it has put into finalized blocks so far, before their filter.
"""

import asyncio
import itertools
import os
import sys
from pathlib import Path

import uvloop

from gridquorum.config.key_files import read_key_file
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.validator.batches.relay import RelayedBatch
from gridquorum.validator.hosting.config import load_validator_setup
from gridquorum.validator.hosting.service import ValidatorService

# In each batch: the entries of the validator, the member and the stranger, and the forged ones.
SIGNED_COUNTS, FORGED_COUNT = (40, 40, 4), 16
# The peers drop a batch beyond the relay's budget, which takes about this long to refill.
RETRY_MS = 2000


def sign_large_entry(key, sequence, district):
    """Its text does not compress."""
    text = "".join(chr(0x10000 + int.from_bytes(os.urandom(2))) for _ in range(990))
    return sign_entry(Dispute(1, text, sequence), key, district)


async def fill_blocks(process, keys):
    node, district, sequences = process.node, process.node.committee.district, itertools.count(1)
    own_keys, copies, proposed_bytes = {key.public_key for key in keys}, {}, 0
    commit = node.chain.commit

    def record_blocks(finalization):
        nonlocal proposed_bytes
        for executed in (blocks := commit(finalization)):
            batches = executed.proposed_block.batches
            proposed_bytes += sum(batch.size for batch in batches if batch.relay == node.index)
            for entry in executed.block.entries:
                if isinstance(entry.payload, Dispute) and entry.public_key not in own_keys:
                    copies[entry.data] = None
        print(proposed_bytes, flush=True)
        return blocks

    node.chain.commit = record_blocks
    while True:
        await asyncio.sleep(0.005)
        min_arrival_ms = node.clock.get_monotonic_ms() - RETRY_MS
        batches = node.dissemination.pool.batches.values()
        if any(item.source == node.index and item.arrival_ms > min_arrival_ms for item in batches):
            continue
        signed = [
            sign_large_entry(key, next(sequences), district).data
            for key, count in zip(keys, SIGNED_COUNTS, strict=True)
            for _ in range(count)
        ]
        forged = [data[:32] + os.urandom(64) + data[96:] for data in signed[:FORGED_COUNT]]
        entries = (*signed, *copies, *forged)
        forged_indexes = tuple(range(len(entries) - len(forged), len(entries)))
        batch = Batch(node.index, next(sequences), entries, forged_indexes)
        node.dissemination.publish(RelayedBatch(batch, [b""] * len(entries)), node.clock.get_monotonic_ms())
        process.notify_clock_change()


async def run_validator(config_path, member_key_path):
    service = ValidatorService(setup := load_validator_setup(Path(config_path)))
    keys = (setup.signing_key, read_key_file(Path(member_key_path)), SigningKey.generate())
    await asyncio.gather(service.run(), fill_blocks(service.process, keys))


if __name__ == "__main__":
    uvloop.run(run_validator(*sys.argv[1:]))
