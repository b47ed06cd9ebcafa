"""A validator that relays signatures which only crypto_mb accepts. Its argument is the config.

Each such entry has a batch that does not declare it as forged. Other batches have valid entries only.
"""

import asyncio
import itertools
import sys
from pathlib import Path

import uvloop

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import PAYLOAD_OFFSET, sign_entry
from gridquorum.validator.batches.relay import RelayedBatch
from gridquorum.validator.hosting.config import load_validator_setup
from gridquorum.validator.hosting.service import ValidatorService
from tests.validator.signature_cases import ORDER, decode_number, encode_number

PERIOD_S = 0.5


def add_order(data):
    """Return the entry with an unreduced S."""
    start = PAYLOAD_OFFSET - 32
    return (
        data[:start]
        + encode_number(decode_number(data[start:PAYLOAD_OFFSET]) + ORDER)
        + data[PAYLOAD_OFFSET:]
    )


async def relay_batches(process, key):
    node, sequences = process.node, itertools.count(1)
    for is_crafted in itertools.cycle((True, False)):
        await asyncio.sleep(PERIOD_S)
        entries = [
            sign_entry(Dispute(1, "text", next(sequences)), key, node.committee.district).data
            for _ in range(3)
        ]
        entries[0] = add_order(entries[0]) if is_crafted else entries[0]
        batch = Batch(node.index, next(sequences), tuple(entries))
        node.dissemination.publish(RelayedBatch(batch, [b""] * len(entries)), node.clock.get_monotonic_ms())
        process.notify_clock_change()


async def run_validator(config_path):
    service = ValidatorService(setup := load_validator_setup(Path(config_path)))
    await asyncio.gather(service.run(), relay_batches(service.process, setup.signing_key))


if __name__ == "__main__":
    uvloop.run(run_validator(*sys.argv[1:]))
